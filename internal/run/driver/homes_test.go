package driver_test

import (
	"fmt"
	"slices"
	"testing"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger"
)

// homeless is the table whose slices choose their own homes.
const homeless = "readings"

func sitesOf(m piece.Manifest, key piece.Key) []piece.Site {
	var bounds piece.Bounds
	for _, part := range m.Parts[1:] {
		bounds = append(bounds, part.Range.From)
	}
	return m.Parts[bounds.Group(key)].Sites
}

func TestSlicesShareTheirHomesAndAJobReducesThere(t *testing.T) {
	t.Parallel()
	c := startSliced(t)
	for day, rows := range []int{60000, 30000, 4000} {
		for _, at := range []piece.Site{"a", "b", "c"} {
			c.Load(at, fmt.Sprintf("%s/day=2027-01-%02d", homeless, day+1), fmt.Sprintf(
				"SELECT (hash(range, %[1]d) %% 1000000)::BIGINT AS sensor, md5(range || '-%[1]d') AS note FROM range(%[2]d)", len(c.Data), rows))
		}
	}
	const sql = "SELECT sensor, count(*) AS n, max(note) AS note FROM " + homeless + " GROUP BY sensor"
	var manifests []piece.Manifest
	for day := 1; day <= 2; day++ {
		_, manifest, err := ledger.SlicesOf(c.book).Read(c.Context(), c.slice(sql, day)[0].Attempt)
		c.Must(err)
		manifests = append(manifests, manifest)
	}
	job := c.Submit("b", sql)
	c.check(job, 2)
	explained, err := c.At("b").Explain(c.Context(), &api.ExplainRequest{Subject: &api.ExplainRequest_Job{Job: job.Id}})
	c.Must(err)
	pairs := map[string]bool{}
	for _, g := range explained.Run.Stages[0].Groups {
		// These links are too fast for a copy to be worth packing, so that may go anywhere.
		first, second := sitesOf(manifests[0], g.FromKey), sitesOf(manifests[1], g.FromKey)
		if pairs[fmt.Sprint(first)] = true; !slices.Equal(first, second) || !slices.Contains(first, piece.Site(g.Reducer)) {
			t.Errorf("the keys from %x were reduced at %s, and the slices have them at %v and %v", g.FromKey, g.Reducer, first, second)
		}
	}
	if len(pairs) < 2 {
		t.Errorf("all keys have the homes %v", pairs)
	}
}
