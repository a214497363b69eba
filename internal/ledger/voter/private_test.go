package voter

import (
	"os"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
)

func TestAPrivateVoterIsReplacedThoughEveryOpenNodeOfItsSiteHasASeat(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, successor := range map[string]piece.Node{"by itself with an empty disk": "a/2", "by another private node": "a/1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, "a/0", "a/1", "a/2", "b/0", "b/1", "c/0")
			c.Member("a/1").WideAddr, c.Member("a/2").WideAddr = "", ""
			c.start("a/0", "a/2", "b/0", "b/1", "c/0")
			c.settle("c/0", 5)
			c.kill("a/2")
			c.check(os.RemoveAll(c.data("a/2")))
			c.until("the open node leads its site", func() bool { lead, _ := c.Mesh("c/0").Lead("a"); return lead == "a/0" })
			c.start(successor)
			c.settle("c/0", 5)
		})
	}
}
