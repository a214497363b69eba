package load_test

import (
	"strings"
	"sync"
	"testing"

	"braid/internal/run/load"
)

func TestASecondRunReplacesNothing(t *testing.T) {
	s := startSite(t, 1)
	dir := s.write(t.TempDir(), "day=1/a.csv", "k\n1\n")
	spec := load.Spec{Table: "t", Paths: []string{dir}, Loader: "dock", Replace: true}
	slow := spec
	// A failure of the same loader, after this command has searched, is what makes it run again.
	failMeanwhile := sync.OnceFunc(func() {
		early := spec
		early.Paths = []string{dir + "/day=1/b.csv"}
		if _, err := load.Files(s.Context(), s.At("a"), s.pool, early); err == nil {
			t.Error("a missing file was loaded")
		}
		s.write(dir, "day=1/b.csv", "k\n10\n")
	})
	slow.Progress = func(load.Progress) { failMeanwhile() }
	if _, err := load.Files(s.Context(), s.At("a"), s.pool, slow); err == nil || !strings.Contains(err.Error(), "the replacement was made, but") {
		t.Fatalf("the second run should be refused, and gave %v", err)
	}
	_, err := load.Files(s.Context(), s.At("a"), s.pool, spec)
	if s.Must(err); s.query("SELECT sum(k) AS k FROM t") != "k\n11\n" {
		t.Error("running the command again did not load both files")
	}
}
