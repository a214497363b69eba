package lake

import (
	"maps"
	"testing"
	"time"
)

func TestValidThroughIsTheNearestAncestors(t *testing.T) {
	says := func(id, parent int64, key, text string) icebergSnapshot {
		return icebergSnapshot{ID: id, Parent: &parent, Summary: map[string]any{key: text}}
	}
	snapshots := []icebergSnapshot{
		says(1, 0, "kafka.connect.vtts", "1700000000000"), says(2, 1, throughKeys[0], "2024-01-05T01:00+01:00"), says(3, 2, "operation", "replace"),
		says(4, 3, throughKeys[0], "2024-01-05T00:05:01.5Z"), says(5, 3, throughKeys[0], "2199-01-05T00:00Z"), says(6, 7, "", ""), says(7, 6, throughKeys[0], "soon"),
	}
	midnight := time.Date(2024, 1, 5, 0, 0, 0, 0, time.UTC)
	for id, want := range map[int64]time.Time{1: time.Unix(1700000000, 0), 2: midnight, 3: midnight, 4: midnight.Add(301500 * time.Millisecond), 5: midnight, 6: {}, 8: {}} {
		if got := sinksOf(snapshots, id)[""]; !got.Equal(want) {
			t.Errorf("snapshot %d: got %v, want %v", id, got, want)
		}
	}
}

func TestEachSinkSpeaksForItselfUntilItStopsGivingTimes(t *testing.T) {
	var snapshots []icebergSnapshot
	at := func(hour int) time.Time { return time.Date(2024, 1, 5, hour, 0, 0, 0, time.UTC) }
	for _, c := range []struct {
		sink string
		hour int
		want map[string]time.Time
	}{
		{"slow", 1, map[string]time.Time{"slow": at(1)}},
		{"quick", 9, map[string]time.Time{"slow": at(1), "quick": at(9)}},
		{"slow", 0, map[string]time.Time{"slow": at(1), "quick": at(9)}},
		{"slow", 0, map[string]time.Time{"slow": at(1), "quick": at(9)}},
		{"slow", 0, map[string]time.Time{"slow": {}, "quick": at(9)}},
		{"slow", 2, map[string]time.Time{"slow": at(2), "quick": at(9)}},
	} {
		parent, summary := int64(len(snapshots)), map[string]any{offsetsKey + c.sink: "{}"}
		if c.hour > 0 {
			summary[throughKeys[0]] = at(c.hour).Format(time.RFC3339)
		}
		snapshots = append(snapshots, icebergSnapshot{ID: parent + 1, Parent: &parent, Summary: summary})
		if got := sinksOf(snapshots, parent+1); !maps.EqualFunc(got, c.want, time.Time.Equal) {
			t.Errorf("after commit %d the sinks have %v, and not %v", parent+1, got, c.want)
		}
	}
}
