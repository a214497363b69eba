package plan_test

import (
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/plan"
)

const cheapest = "(SELECT item, min(price) AS least FROM orders GROUP BY item)"

func TestAStagingJobIsDividedOnlyIfSlicesHaveMostOfIt(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newShop(t)
	for _, c := range []struct {
		sql, partition string
		kept           float64
		want           string
	}{
		{sql: "SELECT item, shelf AS place, note FROM orders WHERE price > 10", kept: 0.9, want: "place"},
		{sql: "SELECT item, shelf, note FROM orders WHERE price > 10", kept: 0.5},
		{sql: "SELECT item, shelf + 1 FROM orders", kept: 0.9},
		{sql: "SELECT shelf, note, price - least FROM orders JOIN " + cheapest + " USING (item)", kept: 0.9, want: "shelf"},
		{sql: "SELECT shelf, note, price - least FROM orders JOIN " + cheapest + " USING (item)", kept: 0.5},
		{sql: "SELECT shelf, note, item FROM orders", partition: "item", kept: 0.9},
		{sql: "SELECT shelf, note, item FROM orders WHERE item = 3", partition: "item", kept: 0.9, want: "shelf"},
	} {
		q := plan.Query{SQL: c.sql, Now: now, Tables: scaled(w.tables, usualScale), PartitionBy: []string{c.partition}}
		p, forgo, err := plan.ForSlices(t.Context(), pool, q, func(*piece.Stage, int) float64 { return c.kept })
		check(t, err)
		if got := p.Stages[len(p.Stages)-1].DividedBy; got != c.want || slices.Contains(forgo, piece.AtHome) != (got != "") {
			t.Errorf("with %v in slices it is divided by %q, not %q, and forgoes %v: %s\n%s", c.kept, got, c.want, forgo, c.sql, show(p))
		}
		r := w.newRun(t, 1, usualScale)
		r.forgo = forgo
		r.verify(t, c.sql, false)
	}
}

// Iceberg tables and outputs have no counts of distinct values.
func TestAStagingJobThatJoinsASmallTableIsDividedWithoutStatistics(t *testing.T) {
	t.Parallel()
	table := func(name string, rows int64, columns ...piece.Column) plan.Table {
		return plan.Table{Name: name, Columns: columns, Sites: []plan.SiteStats{{Site: "a", Rows: rows, Bytes: 20 * rows}, {Site: "b", Rows: rows, Bytes: 20 * rows}}}
	}
	region := piece.Column{Name: "region", Type: "VARCHAR"}
	payments := table("payments", 1e6, piece.Column{Name: "card", Type: "BIGINT"}, region)
	payments.Copied = map[string]float64{"card": 0.95}
	p, err := plan.Make(t.Context(), pool, plan.Query{
		SQL: "SELECT card, rate FROM payments JOIN regions USING (region)", Now: now,
		Tables: []plan.Table{payments, table("regions", 4, region, piece.Column{Name: "rate", Type: "DOUBLE"})},
	})
	check(t, err)
	if last := p.Stages[len(p.Stages)-1]; last.DividedBy != "card" || last.Bytes < 2e6 {
		t.Errorf("its two million rows are guessed at %d bytes, and divided by %q\n%s", last.Bytes, last.DividedBy, show(p))
	}
}

func TestAStagingJobFollowsACopyThatIsBehindAndPrefersItsFirstColumn(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		shipment, card float64
		want           string
	}{{0.1, 0, ""}, {0.3, 0, "shipment"}, {0.85, 0.96, "shipment"}, {0.4, 0.96, "card"}} {
		payments := sketch("payments", 4e6, "shipment BIGINT 4000000", "card BIGINT 2000000")
		payments.Copied = map[string]float64{"shipment": c.shipment, "card": c.card}
		p := must(plan.Make(t.Context(), pool, plan.Query{SQL: "FROM payments", Now: now, Tables: []plan.Table{payments}}))
		if got := p.Stages[0].DividedBy; got != c.want {
			t.Errorf("%+v: it is divided by %q", c, got)
		}
	}
}
