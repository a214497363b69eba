package lake

import (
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
		if got := validThrough(snapshots, id); !got.Equal(want) {
			t.Errorf("snapshot %d: got %v, want %v", id, got, want)
		}
	}
}
