package voter

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"braid/internal/mesh/meshtest"
	"braid/internal/piece"
)

func TestARestoreThatFailsOrIsCutShortLeavesTheLedgersLastCopy(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir := filepath.Join(t.TempDir(), "ledger")
	must(Found(dir, []piece.Node{"a/0"}))
	v, err := Start(meshtest.Start(t, "a/0").Mesh("a/0"), Config{Dir: dir})
	must(err)
	err = v.Backup(t.Context(), io.Discard) // it waits until the member serves
	v.Close()
	must(err)

	// By such a name a folder can be neither deleted nor renamed, as if it were a mount point.
	if Restore(dir+"/.", "", "a/0", nil) == nil {
		t.Fatal("the restore did not fail")
	}
	if seat, _, err := readSeat(dir, "a/0"); seat == 0 {
		t.Fatalf("the restore failed, and has taken the member's seat (%v)", err)
	}
	must(os.Rename(dir, dir+replacedSuffix))
	must(Restore(dir, "", "a/0", nil))
}
