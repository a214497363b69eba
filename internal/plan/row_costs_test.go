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

func TestARangeOfTimesIsSizedAlikeHoweverItsEndIsWritten(t *testing.T) {
	table := sketch("payments", 4e6, "paid_at TIMESTAMP 4000000")
	for _, site := range table.Sites {
		site.Stats[0].Min, site.Stats[0].Max = "2027-01-01 00:00:00", "2027-01-09 00:00:00"
	}
	guess := func(end string) int64 {
		sql := "FROM payments WHERE paid_at >= DATE '2027-01-02' AND paid_at < " + end
		return must(plan.Make(t.Context(), pool, plan.Query{SQL: sql, Now: now, Tables: []plan.Table{table}})).Stages[0].Bytes
	}
	want := guess("DATE '2027-01-04'")
	for _, end := range []string{
		"DATE '2027-01-02' + 2", "'2027-01-06'::DATE - 2", "DATE '2027-01-02' + INTERVAL 48 HOUR", "TIMESTAMP '2027-01-11' - INTERVAL '7 days'",
		"DATE '2027-01-02' + 3 - INTERVAL '1' DAY",
	} {
		if got := guess(end); got != want {
			t.Errorf("%s: %d bytes, not %d", end, got, want)
		}
	}
}
