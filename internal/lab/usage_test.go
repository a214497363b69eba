package lab_test

import (
	"testing"

	"braid/internal/lab/labtest"
)

// Tasks run in children that outlast them, and nobody waits for those once their node is killed.
func TestAKilledNodeKeepsItsTasksCPUTime(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(1, 1))
	c.Load("a", "t", "SELECT range AS k FROM range(200000)")
	c.Check(c.Submit("a", "SELECT max(md5(md5(k::VARCHAR))) AS m FROM t"))
	node := c.Nodes("a")[0]
	before := c.Usage()[node.Name].CPU
	c.Must(node.Kill())
	if after := c.Usage()[node.Name].CPU; before == 0 || after < before {
		t.Errorf("the node had used %v before it was killed, and %v after", before, after)
	}
}
