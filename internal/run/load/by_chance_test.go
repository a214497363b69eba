package load_test

import (
	"os"
	"testing"

	"braid/internal/run/load"
)

func TestAFileThatOnlyBeginsLikeLastNightsIsLoadedFromAnotherFolder(t *testing.T) {
	s, spec := startSite(t, 1), load.Spec{Table: "spool", Append: true}
	dir := s.write(t.TempDir(), "a.csv", numbered(0, 1))
	s.wantLoad(spec, dir, 1, "")
	s.Must(os.Remove(dir + "/a.csv"))
	s.wantLoad(spec, s.write(dir, "b.csv", numbered(0, 2)), 0, "move it to another folder")
	s.wantLoad(spec, s.write(t.TempDir(), "b.csv", numbered(0, 2)), 2, "")
}
