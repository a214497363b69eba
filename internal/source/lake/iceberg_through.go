package lake

import (
	"strconv"
	"time"
)

// throughKeys are the keys of a snapshot's summary under which Iceberg's Kafka sink says that no earlier record is still to come. Its first releases used the second.
var throughKeys = []string{"kafka.connect.valid-through-ts", "kafka.connect.vtts"}

// validThrough gives the time that a snapshot states or, since a compaction states none, that its nearest ancestor does.
func validThrough(snapshots []icebergSnapshot, id int64) time.Time {
	unseen := map[int64]icebergSnapshot{}
	for _, s := range snapshots {
		unseen[s.ID] = s
	}
	for s, found := unseen[id]; found; s, found = unseen[*s.Parent] {
		for _, key := range throughKeys {
			text, _ := s.Summary[key].(string)
			if at, ok := parseThrough(text); ok {
				return at
			}
		}
		if delete(unseen, s.ID); s.Parent == nil {
			break
		}
	}
	return time.Time{}
}

// parseThrough reads milliseconds, or a time as Java prints it: without seconds if those are zero. One that lies
// over a day ahead comes from a wrong clock, and would release every job.
func parseThrough(text string) (time.Time, bool) {
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		at, err = time.Parse("2006-01-02T15:04Z07:00", text)
	}
	if millis, notNumber := strconv.ParseInt(text, 10, 64); notNumber == nil {
		at, err = time.UnixMilli(millis), nil
	}
	return at.UTC(), err == nil && at.Year() >= 1970 && time.Until(at) < 24*time.Hour
}
