package attach

import (
	"path"
	"slices"
	"testing"

	"braid/internal/ledger"
	"braid/internal/load"
)

// An earlier release listed both files of a marked day. Neither has changed, but this release passes over the second.
func TestBugM924(t *testing.T) {
	const day = "day=2024-03-01"
	plain := listedIn("/t/", day, "/t/"+day+"/")
	hidden := plain
	hidden.Name = "/t/" + day + "/_a=1.csv"
	old := record{sources: []ledger.Source{plain.source(), hidden.source()}}
	listed := slices.DeleteFunc([]file{plain, hidden}, func(f file) bool { return load.IsHiddenFile(path.Base(f.Name)) })
	if thinned := new(lister).thinned(ledger.Attachment{}, ledger.Table{}, listed, []record{old}); len(thinned) > 0 {
		t.Errorf("no file has gone, and jobs wait for %v", thinned)
	}
}
