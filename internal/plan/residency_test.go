package plan_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/slicing"
	"braid/internal/lab/tier"
	"braid/internal/plan"
)

func stayIn(table, column string, sites ...piece.Site) piece.Regions {
	return piece.Regions{Columns: map[string]piece.Region{column: {Tables: []string{table}, Sites: sites}}}
}

// abroad is a query of large tables at three sites, in which c.email and c.pay must stay at the first two.
func abroad(sql string) plan.Query {
	q := plan.Query{SQL: sql, Tables: slices.Clone(lineageTables)}
	q.Regions = map[string]piece.Regions{"C": stayIn("c", "email", "a", "b").And(stayIn("c", "pay", "a", "b"))}
	for i := range q.Tables {
		for _, site := range []piece.Site{"a", "b", "x"} {
			q.Tables[i].Sites = append(q.Tables[i].Sites, plan.SiteStats{Site: site, Rows: 1e8, Bytes: 1e9})
		}
	}
	return q
}

func TestARollupOfOtherColumnsIsPlannedAsWithoutTheRule(t *testing.T) {
	t.Parallel()
	q := abroad("SELECT id, count(*) FROM c JOIN o ON id = n GROUP BY id ORDER BY id")
	ruled := must(plan.Make(t.Context(), pool, q))
	q.Regions = nil
	free := must(plan.Make(t.Context(), pool, q))
	if !slices.EqualFunc(ruled.Stages, free.Stages, func(a, b piece.Stage) bool { return a.ID == b.ID && a.Reads.Restricts() }) {
		t.Errorf("got\n%swant\n%s", show(ruled), show(free))
	}
	if why := slicing.WhyNot(&ruled.Stages[0], 0); why != "" {
		t.Errorf("it has no slices, since %s", why)
	}
}

func TestEachStageSaysWhatLeavesTheRegion(t *testing.T) {
	t.Parallel()
	const stays = "values of c must stay at a, b, so it is reduced there"
	for sql, want := range map[string][]string{
		"SELECT id, n FROM c FULL JOIN o USING (email)": {stays + "; these may leave: id, n"},
		"SELECT email, count(*) FROM c GROUP BY 1":      {stays + ", and nothing leaves"},
		"SELECT count(DISTINCT email) FROM c":           {stays + "; these may leave: count", "it sends no restricted value"},
		"SELECT approx_count_distinct(email) n FROM c":  {stays + "; these may leave: n"},
		"SELECT id FROM c WHERE email LIKE 'a%'":        {"it sends no restricted value"},
		// The other site cannot be sent the average, so its rows come to it.
		"SELECT n FROM o WHERE n > (SELECT avg(pay) FROM c)": {stays + ", and nothing leaves", stays + "; these may leave: n"},
	} {
		p := must(plan.Make(t.Context(), pool, abroad(sql)))
		var got []string
		for _, stage := range p.Stages {
			got = append(got, job.Residency(&stage))
		}
		if !slices.EqualFunc(got, want, strings.HasPrefix) {
			t.Errorf("%s\ngot  %q\nwant %q", sql, got, want)
		}
		if why := slicing.WhyNot(&p.Stages[0], 0); !strings.Contains(why, "must stay") {
			t.Errorf("%s may have slices: %q", sql, why)
		}
	}
}

func TestASortIsCutOnlyByItsUnrestrictedLeadingColumns(t *testing.T) {
	t.Parallel()
	if stage := must(plan.Make(t.Context(), pool, abroad("FROM c ORDER BY id, email"))).Stages[0]; len(stage.Sides[0].Key) != 1 || stage.Hashed {
		t.Errorf("the key is %v", stage.Sides[0].Key)
	}
	if p := must(plan.Make(t.Context(), pool, abroad("FROM c ORDER BY email, id"))); !p.Stages[0].Single || len(p.Warnings) != 1 {
		t.Error(show(p))
	}
}

func TestAQueryThatNoPlacementSatisfiesIsRefused(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		sql   string
		sites []piece.Site // of o.email
		want  string
	}{
		{"SELECT count(*) FROM c JOIN o USING (email)", []piece.Site{"x", "y"}, "no site may hold values of c and o together"},
		{"SELECT c.email, o.email FROM c JOIN o ON id = n", []piece.Site{"b", "x"}, "kept at two sites, and values of c and o must stay at b"},
		{"SELECT count(*) FROM c JOIN o USING (email)", []piece.Site{"b", "x"}, ""},
		{"SELECT (SELECT count(DISTINCT email) FROM c), (SELECT count(DISTINCT email) FROM o)", []piece.Site{"x", "y"}, ""},
		{"SELECT count(DISTINCT email) FROM c UNION ALL SELECT count(DISTINCT email) FROM o", []piece.Site{"x", "y"}, ""},
		{"FROM (SELECT id, count(DISTINCT email) FROM c GROUP BY 1) JOIN (SELECT n, count(DISTINCT email) FROM o GROUP BY 1) ON id = n", []piece.Site{"x", "y"}, ""},
	} {
		for _, rows := range []int64{10, 1e8} {
			q := abroad(c.sql)
			q.Regions["o"] = stayIn("o", "email", c.sites...)
			for _, table := range q.Tables {
				for i := range table.Sites {
					table.Sites[i].Rows, table.Sites[i].Bytes = rows, 10*rows
				}
			}
			_, err := plan.Make(t.Context(), pool, q)
			if refusal, _ := errors.AsType[*plan.Refusal](err); c.want == "" && err != nil || c.want != "" && (refusal == nil || !strings.Contains(refusal.Reason, c.want)) {
				t.Errorf("%s, with %d rows: got %v, want %q", c.sql, rows, err, c.want)
			}
		}
	}
}

func TestAProgramOverARestrictedTableStaysInItsRegion(t *testing.T) {
	q := abroad("")
	q.Program = &piece.Program{Mapper: "cat"}
	if stage := must(plan.Make(t.Context(), pool, q)).Stages[0]; stage.Region.Allows("x") || stage.PartRegion.Allows("x") || !stage.Hashed {
		t.Errorf("%+v", stage)
	}
}

// The tests of marked values cannot see this, since a filter holds only hashes.
func TestAFilterOfRestrictedKeysStaysInTheRegion(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newShop(t)
	for _, sites := range [][]piece.Site{{"site0", "site1", "site2"}, {"site1", "site2"}} {
		r := w.newRun(t, 1, usualScale)
		r.regions = map[string]piece.Regions{"bills": stayIn("bills", "id", sites...)}
		r.verify(t, "SELECT max(note), count(*) FROM orders o RIGHT JOIN (FROM bills WHERE batch = 3) b ON o.id = b.id AND note < receipt", false)
		at := slices.IndexFunc(r.plan.Stages, func(s piece.Stage) bool { return s.Filter != nil })
		if (at >= 0) != (len(sites) == w.sites) || at >= 0 && (!r.plan.Stages[at].Single || r.plan.Stages[at].PartRegion.Allows("site3")) {
			t.Errorf("within %v:\n%s", sites, show(r.plan))
		}
	}
}
