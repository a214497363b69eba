package load_test

import (
	"fmt"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/run/load"
)

// A load of one partition reads nothing from the ledger's leader. Its site then publishes it in one write, which a busy or dark site puts off.
// A node's upkeep can only add rounds, so the count is that of the best try.
func TestASmallLoadTakesOneRoundOfTheLedger(t *testing.T) {
	s := &site{t: t, pool: kernel.NewPool(kernel.Config{Dir: t.TempDir()})}
	t.Cleanup(s.pool.Close)
	s.Cluster = labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(3, 1), Env: []string{"BRAID_LOG=debug"}})
	try := 0
	for _, at := range []piece.Site{"a", "b"} { // at most one of them leads the ledger
		client := s.At(at)
		labtest.Eventually(t, func() error {
			try++
			dir := s.write(fmt.Sprintf("%s/bin=%d", t.TempDir(), try), "log.csv", fmt.Sprintf("site,kg\n%s,%d\n", at, try))
			rounds := s.Rounds(at, func() {
				done, err := load.Files(s.Context(), client, s.pool, load.Spec{Table: "t", Paths: []string{dir}, Loader: "dock"})
				if err != nil || done.Rows != 1 {
					t.Fatalf("a load at %s added %d rows: %v", at, done.Rows, err)
				}
			})
			if len(rounds) != 1 {
				return fmt.Errorf("a load at %s takes these rounds:\n%s", at, rounds)
			}
			return nil
		})
	}
}
