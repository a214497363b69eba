package load_test

import (
	"fmt"
	"strings"
	"testing"

	"braid/internal/run/load"
)

func TestAFileThatAloneLacksItsLastLineBreakIsRefused(t *testing.T) {
	s := startSite(t, 1)
	s.mustLoad("never", s.write(t.TempDir(), "a.csv", "k\n1", "b.csv", "k\n2", "c.csv", "k\n3\n"), nil)

	dir := s.write(t.TempDir(), "a.csv", "k\n100\n", "b.csv", "k\n200\n")
	s.mustLoad("t", dir, nil)
	spec := load.Spec{Table: "t", Paths: []string{s.write(dir, "c.csv", "k\n3")}}
	if _, err := load.Files(s.Context(), s.At("a"), s.pool, spec); !strings.Contains(fmt.Sprint(err), "c.csv: it does not end with a line break") {
		t.Fatalf("the cut file gave %v", err)
	}
	spec.Text.TrustRows = true
	_, err := load.Files(s.Context(), s.At("a"), s.pool, spec)
	if s.Must(err); s.query("SELECT sum(k) AS k FROM t") != "k\n303\n" {
		t.Error("--trust-rows did not load just the new file")
	}
}

func TestAFileThatLacksTheLastLineBreakOfItsSitesEarlierFilesIsRefused(t *testing.T) {
	s := startSite(t, 1)
	spec := load.Spec{Table: "t"}
	s.wantLoad(spec, s.write(t.TempDir(), "a.csv", "k\n100\n"), 1, "")
	cut := s.write(t.TempDir(), "b.csv", "k\n25")
	s.wantLoad(spec, cut, 0, "as this site's earlier files do")
	trusting := spec
	trusting.Text.TrustRows = true
	s.wantLoad(trusting, cut, 1, "")
	s.wantLoad(spec, s.write(t.TempDir(), "c.csv", "k\n300\n"), 1, "")
	s.wantLoad(spec, s.write(t.TempDir(), "d.csv", "k\n400"), 1, "")
}
