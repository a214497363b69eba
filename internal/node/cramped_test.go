package node_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"braid/api"
	"braid/internal/lab/labtest"
)

// With low limits a few megabytes go the way of terabytes: grown batches, several
// rounds of cuts, and a window of groups.
func TestACrampedJoinIsRight(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(2, 2))
	for i, site := range c.Sites {
		for _, table := range []string{"t", "u"} {
			c.Load(site.Name, table, fmt.Sprintf("SELECT range * 2 + %d AS k, md5(range || '%s') AS %[2]s_note FROM range(700000)", i, table))
		}
	}
	const join = "SELECT k % 1000 AS bucket, count(*) AS n, max(greatest(t_note, u_note)) AS note FROM t JOIN u USING (k) GROUP BY 1"
	job, err := c.At("a").Submit(c.Context(), &api.SubmitRequest{RequestId: rand.Text(), Sql: join, Placement: "priced,cramped"})
	c.Must(err)
	c.Check(job)
}
