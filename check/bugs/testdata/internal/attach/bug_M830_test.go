package attach

import (
	"testing"

	"braid/internal/ledger"
)

// A table had a marker at its top, and one day had its own as well. One job has overwritten it all, and left only the first.
func TestBugM830(t *testing.T) {
	const backfilled, nightly = "day=2024-03-01", "day=2024-03-02"
	old := record{sources: []ledger.Source{listedIn("/t/", backfilled, "/t/").source(), listedIn("/t/", nightly, "/t/", "/t/"+nightly+"/").source()}}
	now := []file{listedIn("/t/", backfilled, "/t/"), listedIn("/t/", nightly, "/t/")}
	for i := range now {
		now[i].Version = "written again"
	}
	var at ledger.Attachment
	if noteMarkers(&at, now, []record{old}); len(at.Unfinished) > 0 {
		t.Errorf("the overwrite has finished, and jobs wait for %v", at.Unfinished)
	}
}
