package lab_test

import (
	"fmt"
	"testing"
	"time"

	"braid/internal/lab/labtest"
)

// rollupBytes loads a table of so many rows and keys at each site, and returns
// the wide-area bytes of a rollup over it. Each node sees every key.
func rollupBytes(t *testing.T, c *labtest.Cluster, table string, rows, keys int) float64 {
	for _, site := range c.Sites {
		for n := range site.Nodes {
			noise := fmt.Sprintf("hash('%s %s ' || range)", table, site.Node(n))
			c.Load(site.Name, table, fmt.Sprintf("SELECT range %% %d AS k, %s AS v FROM range(%d)", keys, noise, rows/site.Nodes))
		}
	}
	carried := func() (all float64) {
		bytes, err := c.Network.Bytes()
		c.Must(err)
		for _, n := range bytes {
			all += float64(n)
		}
		return all
	}
	// bit_xor leaves nothing to compress, however many rows go into it.
	before, began := carried(), time.Now()
	job := c.Wait(c.Submit("a", "SELECT k, bit_xor(v) AS digest FROM "+table+" GROUP BY k"))
	bytes := carried() - before
	t.Logf("%s: %d nodes and %d rows a site, %d keys: %.2f MB in %v", table, c.Sites[0].Nodes, rows, keys, bytes/1e6, time.Since(began))
	c.Check(job)
	return bytes
}

// What counts gives four times the bytes, and what does not gives the same; the line is at twice.
func TestARollupsBytesFollowItsKeysAndNotItsRowsOrNodes(t *testing.T) {
	t.Parallel()
	const rows, keys = 800_000, 200_000
	small := labtest.StartShaped(t, labtest.Sites(3, 1), 10, 10)
	rollupBytes(t, small, "warm_up", rows, keys) // a new cluster spends bytes on measuring its links
	plain := rollupBytes(t, small, "plain", rows, keys)
	if ratio := rollupBytes(t, small, "more_keys", rows, 4*keys) / plain; ratio < 2 {
		t.Errorf("four times the keys sent %.1f times the bytes", ratio)
	}
	if ratio := rollupBytes(t, small, "more_rows", 4*rows, keys) / plain; ratio > 2 {
		t.Errorf("four times the rows sent %.1f times the bytes", ratio)
	}
	small.Close()
	large := labtest.StartShaped(t, labtest.Sites(3, 4), 10, 10)
	rollupBytes(t, large, "warm_up", rows, keys)
	if ratio := rollupBytes(t, large, "more_nodes", rows, keys) / plain; ratio > 2 {
		t.Errorf("four times the nodes sent %.1f times the bytes", ratio)
	}
}
