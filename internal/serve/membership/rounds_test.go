package membership_test

import (
	"fmt"
	"testing"

	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

// Three rounds fence out late copies of the call. One catches up with the ledger, and one looks for a removal by force meanwhile. The lead of the node's
// site catches up too, and reads the record of a log that has only two voters. A node's upkeep can only add rounds, so the count is that of the best try.
func TestADrainWithNothingToDoTakesSevenRoundsOfConsensus(t *testing.T) {
	t.Parallel()
	c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(1, 2), Env: []string{"BRAID_LOG=debug"}})
	for i := range 3 {
		c.Load("a", "t", fmt.Sprint(rows, " WHERE range % 3 = ", i))
	}
	c.Do("a", "drain", "a/1")
	labtest.Eventually(t, func() error {
		if rounds := c.Rounds("a", func() { c.Do("a", "drain", "a/1") }); len(rounds) != 7 {
			return fmt.Errorf("it takes these rounds:\n%s", rounds)
		}
		return nil
	})
}
