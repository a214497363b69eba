package plan_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/slicing"
	"braid/internal/lab/tier"
	"braid/internal/plan"
)

func (r *run) tellOfCopies() {
	for i, table := range r.query.Tables {
		r.query.Tables[i].Copied = map[string]float64{}
		for _, key := range r.copied[table.Name] {
			r.query.Tables[i].Copied[key] = 0.95
		}
	}
}

// copyFor gives no names unless a side can read a copy of its table.
func (r *run) copyFor(stage *piece.Stage, side int) (slicing.Recipe, piece.Stored) {
	scan, key := stage.Sides[side].Scan, stage.LeadingColumn(side)
	if slicing.WhyNoCopy(stage, side) != "" || !slices.Contains(r.copied[scan.Table], key) {
		return slicing.Recipe{}, nil
	}
	columns := r.tables[slices.IndexFunc(r.tables, func(t plan.Table) bool { return t.Name == scan.Table })].Columns
	described, _ := slicing.CopyOf(columns, key, piece.Regions{})
	stored, _ := slicing.CopiedBy(described, columns, columns).StoredFor(scan)
	return slicing.CopyRecipe(scan.Table, described, "test"), stored
}

// The tables have NULL, repeated and hot keys, and keys that are floats, decimals and text.
func TestRandomQueriesWithRandomCopies(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for seed := *randomSeed + 2000; seed < *randomSeed+2000+max(*randomWorlds/4, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			w, shelf, copied := randomWorld(t, random), newShelf(), map[string][]string{}
			for _, table := range tableNames {
				copied[table] = slices.DeleteFunc(strings.Fields("id k j m f s d b"), func(string) bool { return random.IntN(3) == 0 })
			}
			for i := range uint64(queriesPerWorld) {
				g := &generator{Rand: rand.New(rand.NewPCG(seed, i+1))}
				query, ordered := g.job()
				r := w.newRun(t, seed<<16+i, one(g, int64(1e4), 1e5, 1e6, 1e8))
				r.forgiving, r.shelf, r.copied = true, shelf, copied
				r.verify(t, query, ordered)
			}
			if t.Logf("%d slices of copies were read", shelf.read); shelf.failed > 0 {
				t.Errorf("%d could not be made", shelf.failed)
			}
		})
	}
}

func TestAKeyIsTracedToItsTablesColumns(t *testing.T) {
	t.Parallel()
	w := newShop(t)
	for sql, want := range map[string]string{
		"SELECT item, note, count(*) FROM orders GROUP BY item, note":                                           "[[item note]]",
		"SELECT item, max(price) FROM (SELECT note AS item, price FROM orders) GROUP BY item":                   "[[note]]",
		"SELECT id, max(price) FROM (SELECT id + 1 AS id, price FROM orders) GROUP BY id":                       "[[]]",
		"SELECT k, count(*) FROM (SELECT note AS k FROM orders UNION ALL SELECT receipt FROM bills) GROUP BY k": "[[note] [receipt]]",
		"SELECT note, receipt FROM orders FULL JOIN bills ON shelf = amount":                                    "[[shelf] [amount]]",
		"SELECT note, receipt FROM orders FULL JOIN bills ON note = amount::VARCHAR":                            "[[note] []]",
		"SELECT v.k, price, max(note) FROM orders JOIN (VALUES (1::BIGINT), (2)) v(k) ON k = id GROUP BY ALL":   "[[id price]]",
		"SELECT v.k, price, max(note) FROM orders LEFT JOIN (VALUES (1::BIGINT)) v(k) ON k = id GROUP BY ALL":   "[[ price]]",
	} {
		p := must(plan.Make(t.Context(), pool, plan.Query{SQL: sql, Now: now, Tables: intermixed(scaled(w.tables, 1e6))}))
		if got := fmt.Sprint(p.Stages[0].KeyColumns); got != want {
			t.Errorf("%s\nhas the key %s, not %s\n%s", sql, got, want, show(p))
		}
	}
}

func TestAPlanCountsOnCopies(t *testing.T) {
	t.Parallel()
	w := newShop(t)
	for _, c := range []struct {
		name, sql string
		copied    map[string][]string
		// leading has the first column of the key of each side that scans.
		leading string
	}{
		{"no Bloom filter", "SELECT note, receipt FROM orders JOIN (FROM bills WHERE batch < 3) USING (id)",
			map[string][]string{"orders": {"id"}, "bills": {"id"}}, "id id"},
		{"the copied pair first", "SELECT note, receipt FROM orders o FULL JOIN bills b ON price = amount AND o.id = b.id",
			map[string][]string{"orders": {"id"}}, "id id"},
		{"no threshold", "SELECT shelf, max(note) FROM orders GROUP BY shelf HAVING count(*) >= 50", map[string][]string{"orders": {"shelf"}}, "shelf"},
		{"distinct values at their homes", "SELECT item, region, count(DISTINCT note) FROM orders GROUP BY ALL", map[string][]string{"orders": {"note"}}, "note"},
		{"a broadcast that keeps the later copy", `SELECT id, max(note || name) FROM orders JOIN (FROM customers WHERE credit < 900) c ON shelf = c.customer GROUP BY id`,
			map[string][]string{"orders": {"shelf", "id"}}, "customer id"},
	} {
		r := &run{copied: c.copied, query: plan.Query{SQL: c.sql, Now: now, Tables: intermixed(scaled(w.tables, 200))}}
		r.tellOfCopies()
		p, _, err := plan.ForSlices(t.Context(), pool, r.query, func(*piece.Stage, int) float64 { return 0 })
		check(t, err)
		var leading []string
		for _, stage := range p.Stages {
			for i, side := range stage.Sides {
				if side.Scan != nil {
					leading = append(leading, stage.LeadingColumn(i))
				}
			}
		}
		if got := strings.Join(leading, " "); got != c.leading {
			t.Errorf("%s: its scans are divided by %q, not %q\n%s", c.name, got, c.leading, show(p))
		}
	}
}
