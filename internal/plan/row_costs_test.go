package plan_test

import (
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/plan"
)

func TestMillionsOfRowsThatCompressToNothingGetMoreThanOneReducer(t *testing.T) {
	tables := []plan.Table{sketch("a", 1e6, "id BIGINT 1000000"), sketch("b", 1e5, "id BIGINT 100000")}
	for _, table := range tables {
		for _, site := range table.Sites {
			site.Stats[0].Bytes = 1000
		}
	}
	p := must(plan.Make(t.Context(), pool, plan.Query{SQL: "FROM a FULL JOIN b USING (id)", Now: now, Tables: tables}))
	if p.Stages[0].Single {
		t.Error(show(p))
	}
}

func TestFastLinksKeepOnlyTheFiltersThatSpareProcessors(t *testing.T) {
	tables := []plan.Table{
		sketch("sales", 4e6, "item BIGINT 4000000", "a BIGINT 1000", "b BIGINT 1000", "c BIGINT 1000", "d BIGINT 1000"),
		sketch("many", 18e5, "item BIGINT 1800000", "label UUID 1800000"),
		sketch("few", 1e5, "item BIGINT 100000", "label UUID 100000"),
	}
	for _, c := range []struct {
		table   string
		rate    int64
		filters bool
	}{{"many", 5e6, true}, {"many", 250e6, false}, {"few", 250e6, true}} {
		p := must(plan.Make(t.Context(), pool, plan.Query{SQL: "FROM " + c.table + " LEFT JOIN sales USING (item)", Now: now, Tables: tables, Rate: c.rate}))
		if slices.ContainsFunc(p.Stages, func(s piece.Stage) bool { return s.Filter != nil }) != c.filters {
			t.Errorf("%+v:\n%s", c, show(p))
		}
	}
}
