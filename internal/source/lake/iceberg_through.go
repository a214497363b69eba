package lake

import (
	"strconv"
	"strings"
	"time"
)

// throughKeys are the keys of a snapshot's summary under which Iceberg's Kafka sink gives the earliest of its partitions' newest record
// timestamps. Its first releases used the second.
var throughKeys = []string{"kafka.connect.valid-through-ts", "kafka.connect.vtts"}

const (
	// offsetsKey begins a key in each of a sink's commits. The rest is its control topic and its consumer group.
	offsetsKey = "kafka.connect.offsets."
	// A sink gives no time in a commit for which one of its partitions had no record, or one of its workers was late. After so many
	// commits in a row the partition is taken to be idle, since Kafka would have replaced the worker.
	idleAfter = 3
)

// sinksOf gives Snapshot.Sinks. Each sink speaks only for its own topics, and a compaction or another writer for none.
func sinksOf(snapshots []icebergSnapshot, id int64) map[string]time.Time {
	unseen, sinks, silences := map[int64]icebergSnapshot{}, map[string]time.Time{}, map[string]int{}
	for _, s := range snapshots {
		unseen[s.ID] = s
	}
	for s, found := unseen[id]; found; s, found = unseen[*s.Parent] {
		name, at := reportOf(s.Summary)
		if _, known := sinks[name]; !known && (name != "" || !at.IsZero()) {
			silences[name]++
			if !at.IsZero() || silences[name] == idleAfter {
				sinks[name] = at
			}
		}
		if delete(unseen, s.ID); s.Parent == nil {
			break
		}
	}
	return sinks
}

// reportOf gives the sink that made a commit and the time that it reports, as far as the summary has them.
func reportOf(summary map[string]any) (sink string, at time.Time) {
	for key := range summary {
		if name, isOffsets := strings.CutPrefix(key, offsetsKey); isOffsets {
			sink = max(sink, name)
		}
	}
	for _, key := range throughKeys {
		text, _ := summary[key].(string)
		if at, ok := parseThrough(text); ok {
			return sink, at
		}
	}
	return sink, time.Time{}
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
