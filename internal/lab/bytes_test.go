package lab_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"braid/api"
	"braid/internal/base/piece"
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
	// bit_xor leaves nothing to compress, however many rows go into it.
	return jobBytes(t, c, "a", "SELECT k, bit_xor(v) AS digest FROM "+table+" GROUP BY k")
}

// carried is the bytes of all links so far.
func carried(c *labtest.Cluster) (all float64) {
	bytes, err := c.Network.Bytes()
	c.Must(err)
	for _, n := range bytes {
		all += float64(n)
	}
	return all
}

// jobBytes runs and checks a job, and returns what the links carried meanwhile.
func jobBytes(t *testing.T, c *labtest.Cluster, at piece.Site, sql string) float64 {
	return requestBytes(t, c, at, &api.SubmitRequest{Sql: sql})
}

func requestBytes(t *testing.T, c *labtest.Cluster, at piece.Site, request *api.SubmitRequest) float64 {
	before, began := carried(c), time.Now()
	job, err := c.At(at).Submit(c.Context(), request)
	c.Must(err)
	job = c.Wait(job)
	bytes := carried(c) - before
	t.Logf("%.2f MB in %v on %d nodes a site: %s", bytes/1e6, time.Since(began), c.Sites[0].Nodes, request.Sql)
	c.Check(job)
	return bytes
}

func TestASmallTableCrossesOnceForAllJobsUntilItChanges(t *testing.T) {
	t.Parallel()
	c := labtest.StartShaped(t, labtest.Sites(3, 2), 10, 10)
	const ports = "SELECT range AS port, hash(range) AS tariff, hash(-range) AS dues FROM range(%d, %d)"
	for i, site := range c.Sites {
		c.Load(site.Name, "ports", fmt.Sprintf(ports, i*30_000, (i+1)*30_000))
		c.Load(site.Name, "calls", fmt.Sprintf("SELECT range %% 99000 AS port, hash(range, %d) AS vessel FROM range(1500000)", i))
	}
	const copies = 2 * 90_000 * 16 // bytes of noise, to the two other sites
	for _, job := range []struct {
		at           piece.Site
		load, sql    string
		sendsTheCopy bool
	}{
		{"a", "", "SELECT max(xor(vessel, tariff) & dues) FROM calls JOIN ports USING (port)", true},
		{"b", "", "SELECT vessel % 3, min(vessel & tariff), max(dues) FROM ports p, calls c WHERE c.port = p.port GROUP BY 1", false},
		{"c", "SELECT range AS port, 7::UBIGINT AS tariff, 1::UBIGINT AS dues FROM range(-9000, 99000, 9)",
			"SELECT count(*), max(xor(vessel, tariff) & dues) FROM calls JOIN ports USING (port)", true},
	} {
		if job.load != "" {
			c.Load(job.at, "ports", job.load)
		}
		if bytes := jobBytes(t, c, job.at, job.sql); bytes > copies*0.8 != job.sendsTheCopy {
			t.Errorf("%.0f bytes crossed, and the copies alone are %d: %s", bytes, copies, job.sql)
		}
	}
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

func TestExplainForeseesTheBytesAndTheOneReducer(t *testing.T) {
	t.Parallel()
	c := labtest.StartShaped(t, labtest.Sites(3, 1), 10, 10)
	const loads, rows = 8, 40_000 // every load has keys of its own, in the same range as the others'
	for i, site := range c.Sites {
		for load := range loads {
			c.Load(site.Name, "events", fmt.Sprintf("SELECT hash(range, %d, %d) AS k, hash(range, %[2]d, %[1]d, 0) AS v FROM range(%[3]d)", i, load, rows))
		}
	}
	explain := func(sql string) (bytes float64, warnings []string) {
		explanation, err := c.At("a").Explain(c.Context(), &api.ExplainRequest{Subject: &api.ExplainRequest_Sql{Sql: sql}})
		c.Must(err)
		for _, link := range explanation.Expected {
			bytes += float64(link.Bytes)
		}
		return bytes, explanation.Warnings
	}
	const rollup = "SELECT k, bit_xor(v) FROM events GROUP BY k"
	expected, warnings := explain(rollup)
	if sent := jobBytes(t, c, "a", rollup); expected < sent/2 || expected > sent*2 || len(warnings) > 0 {
		t.Errorf("explain expected %.0f bytes and warned of %q; %.0f crossed", expected, warnings, sent)
	}
	if _, warnings := explain("SELECT rank() OVER (ORDER BY v) FROM events"); !strings.Contains(fmt.Sprint(warnings), "one reducer") {
		t.Errorf("a window over all rows gave the warnings %q", warnings)
	}
}
