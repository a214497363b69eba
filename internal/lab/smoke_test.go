package lab_test

import (
	"fmt"
	"testing"

	"braid/internal/lab/labtest"
)

// This is the one real cluster of `make test`, so it must stay quick and small, and need no root.
func TestAJobOutlivesANodeAndASite(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 2))
	for i, site := range c.Sites {
		c.Load(site.Name, "scans", fmt.Sprintf("SELECT hash(range, %d) %% 5000 AS parcel, range %% 7 AS depot FROM range(20000)", i))
	}
	c.Load("b", "depots", "SELECT range AS depot, 'depot ' || range AS name FROM range(7)")
	job := c.Submit("a", "SELECT name, count(DISTINCT parcel) AS parcels, count(*) AS n FROM scans JOIN depots USING (depot) GROUP BY name")
	c.Fault("kill: b/1")
	c.Check(job)
	c.Fault("kill: a")
	c.Check(job)
}
