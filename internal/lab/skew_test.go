package lab_test

import (
	"fmt"
	"slices"
	"testing"

	"braid/api"
	"braid/internal/lab/labtest"
)

// groupSizes runs and checks a job, and returns the bytes that met in each group of any stage.
func groupSizes(t *testing.T, c *labtest.Cluster, placement, sql string) (sizes []int64) {
	job, err := c.At("a").Submit(c.Context(), &api.SubmitRequest{Sql: sql, Placement: placement})
	c.Must(err)
	c.Check(job)
	explained, err := c.At("a").Explain(c.Context(), &api.ExplainRequest{Subject: &api.ExplainRequest_Job{Job: job.Id}})
	c.Must(err)
	for _, stage := range explained.Run.Stages {
		for _, g := range stage.Groups {
			var size int64
			for _, n := range g.BytesHeld {
				size += n
			}
			sizes = append(sizes, size)
		}
	}
	t.Logf("%d stages, %d groups, the largest of %d bytes: %s", len(explained.Run.Stages), len(sizes), slices.Max(sizes), sql)
	return sizes
}

func TestSkewOverfillsNoGroup(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	// Each hot key and the hot range have 800,000 rows or more, with 8 bytes of noise in each.
	const hot = 800_000 * 8

	// The hot range is in a's last splits, which are mapped last.
	for i, site := range c.Sites {
		for n := range 4 {
			c.Load(site.Name, "readings", fmt.Sprintf("SELECT hash(range, %d, %d) AS k, hash(-range, %[1]d, %[2]d) AS v FROM range(300000)", i, n))
		}
	}
	c.Load("a", "readings", "SELECT (range + (1::BIGINT << 60))::UBIGINT AS k, hash(range) AS v FROM range(900000)")

	for i, site := range c.Sites {
		c.Load(site.Name, "charges", fmt.Sprintf(`SELECT CASE range %% 5 WHEN 0 THEN 0 WHEN 1 THEN NULL ELSE hash(range) %% 1500000 END::BIGINT AS account,
			hash(range, %d) AS amount FROM range(1400000)`, i))
		c.Load(site.Name, "accounts", fmt.Sprintf("SELECT range AS account, hash(-range) AS cap FROM range(%d, 1500000, 3)", i))
	}
	for _, job := range []struct{ placement, sql string }{
		{"priced,cramped", "SELECT k, bit_xor(v) FROM readings GROUP BY k"},
		{"priced,no-copies", "SELECT count(*), count(cap), bit_xor(amount & cap), bit_xor(amount) FROM charges LEFT JOIN accounts USING (account)"},
		{"priced", "SELECT account, count(DISTINCT amount) FROM charges GROUP BY account"},
		{"priced", "SELECT account, median(amount) FROM charges GROUP BY account"},
	} {
		if largest := slices.Max(groupSizes(t, c, job.placement, job.sql)); largest > hot/2 {
			t.Errorf("one group has %d bytes, where all that is hot has %d: %s", largest, hot, job.sql)
		}
	}
}
