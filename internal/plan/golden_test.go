package plan_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/datadriven"

	"braid/internal/base/piece"
	"braid/internal/plan"
	"braid/internal/plan/rel"
)

// sketch makes a table of so many rows at each of three sites. A column is
// "name type distinct", and has ranges that follow the sites if its name is depot.
func sketch(name string, rows int64, columns ...string) plan.Table {
	table := plan.Table{Name: name, Sites: make([]plan.SiteStats, 3)}
	for _, column := range columns {
		var c piece.Column
		var distinct int64
		must(fmt.Sscan(column, &c.Name, &c.Type, &distinct))
		table.Columns = append(table.Columns, c)
		for i := range table.Sites {
			s := &table.Sites[i]
			s.Site, s.Rows = piece.Site(fmt.Sprint("site", i)), rows
			stats := piece.Stats{Column: c.Name, Distinct: min(distinct, rows), Bytes: 3 * rows}
			if c.Type == "UUID" {
				stats.Bytes = 16 * rows
			}
			if c.Name == "depot" {
				stats.Min, stats.Max = string(s.Site)+"-a", string(s.Site)+"-z"
			}
			s.Stats = append(s.Stats, stats)
		}
	}
	return table
}

var freight = []plan.Table{
	sketch("shipments", 4e6, "shipment BIGINT 4000000", "route INTEGER 5000", "depot VARCHAR 40", "grams BIGINT 900000", "price DECIMAL(12,2) 90000"),
	sketch("payments", 4e6, "shipment BIGINT 4000000", "card BIGINT 2000000", "amount DECIMAL(12,2) 90000", "disputed BOOLEAN 2"),
	sketch("routes", 2000, "route INTEGER 2000", "corridor VARCHAR 60"),
	sketch("scans", 4e6, "hour INTEGER 24", "scanner UUID 100000", "label UUID 4000000"),
}

// TestPlans keeps plans as transcripts. "plan" plans a query, for links of some mbps, and "mapped"
// plans it again after one side of a stage has been seen to have so many rows.
// Refresh them with -rewrite.
func TestPlans(t *testing.T) {
	var q plan.Query
	var last *plan.Plan
	datadriven.RunTest(t, "testdata/plans.txt", func(t *testing.T, d *datadriven.TestData) string {
		if d.Cmd == "plan" {
			q = plan.Query{SQL: d.Input, Now: now, Tables: freight, Observed: map[piece.ID]piece.Observed{}}
			var mbps int
			d.MaybeScanArgs(t, "mbps", &mbps)
			q.Rate = int64(mbps) * 1e6 / 8
		} else {
			var stage, side, rows int
			d.MaybeScanArgs(t, "side", &side)
			d.ScanArgs(t, "stage", &stage)
			d.ScanArgs(t, "rows", &rows)
			sides := make([]piece.ObservedSide, len(last.Stages[stage-1].Sides))
			for i := range sides {
				sides[i] = piece.ObservedSide{Rows: 12e6, Bytes: 72e6}
			}
			sides[side] = piece.ObservedSide{Rows: int64(rows), Bytes: 2 * int64(rows)}
			q.Observed[last.Stages[stage-1].ID] = piece.Observed{Sides: sides}
		}
		before := last
		last = must(plan.Make(t.Context(), pool, q))
		if before != nil && before.Stages[len(before.Stages)-1].ID == last.Stages[len(last.Stages)-1].ID {
			return "the same stages"
		}
		return show(last) + fmt.Sprint("expected: ", rel.Each(last.Demands, func(d piece.Demand) string {
			return fmt.Sprintf("(%d KB at site0, home %v)", d.Held["site0"]>>10, d.Home)
		}))
	})
}

func BenchmarkMake(b *testing.B) {
	const sql = "SELECT corridor, sum(grams) FROM shipments JOIN routes USING (route) WHERE price > %d GROUP BY ALL"
	for _, fresh := range []int{1, 0} {
		b.Run([]string{"again", "new query"}[fresh], func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				must(plan.Make(b.Context(), pool, plan.Query{SQL: fmt.Sprintf(sql, i*fresh), Now: now, Tables: freight}))
			}
		})
	}
}
