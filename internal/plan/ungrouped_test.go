package plan_test

import (
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/slicing"
)

// rareKeys has keys of one row and of several, with NULLs in every pattern.
const rareKeys = `CREATE TABLE t AS SELECT nullif(hash(range) % 300, 5)::INT AS k, DATE '2027-01-01' + (range % 4)::INT AS day,
	nullif(range % 5, 0) - 3 AS i, nullif(range % 3, 0) = 1 AS b, nullif(range % 7, 0) / 4 AS x, (nullif(range % 4, 1) / 8)::DECIMAL(9, 3) AS d,
	CASE WHEN range % 6 > 1 THEN 'text ' || hash(range) % 50 END AS s, CASE WHEN range % 11 > 2 THEN range END AS id,
	CASE WHEN range % 3 > 0 THEN {a: nullif(range % 2, 0)} END AS nested FROM range(600)`

func TestUngroupedMapsGiveWhatDuckDBDoes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, rareKeys)
	w.spread(t, "t", "rowid // 300", 1)
	for _, aggregates := range []string{
		"count(*), count(), count(i), count(nested), count(1), count(NULL), regr_count(i, x), count_if(b)",
		"sum(i), sum(b), sum(x), sum(x::FLOAT), sum(d), sum(2), sum(0.5), avg(i), avg(x), avg(d)",
		"min(i), max(x), min(d), max(s), min(day), bool_and(b), bool_or(b), any_value(k + 1), first(k * 2), max('a')",
		"arg_max(s, id), arg_min(nested, id), max_by(i, id::VARCHAR)",
		"count(*) FILTER (b), count(s) FILTER (i), sum(i) FILTER (b), avg(d) FILTER (b), max(s) FILTER (i > 0), count_if(b) FILTER (i > 0), arg_max(s, id) FILTER (b)",
		"count(DISTINCT s)",
	} {
		r := w.newRun(t, 1, 100_000)
		if !r.verify(t, "SELECT k, "+aggregates+" FROM t WHERE day > '2027-01-01' GROUP BY k", false) {
			t.Fatalf("DuckDB refuses %s", aggregates)
		}
		stage := &r.plan.Stages[0]
		recipe, why := slicing.RecipeOf(stage, 0, "")
		if stage.UngroupedOf(0) == nil || why == "" && recipe.Stage.UngroupedOf(0) == nil {
			t.Errorf("%s has no ungrouped Map, or its recipe has none", aggregates)
		}
	}
}

func TestAnUngroupedMapIsInNoName(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, rareKeys)
	w.spread(t, "t", "rowid // 300", 1)
	var names []piece.ID
	for _, scale := range []int64{1, 100_000} {
		r := w.newRun(t, 1, scale)
		r.verify(t, "SELECT k, sum(i) FROM t GROUP BY k", false)
		stage := &r.plan.Stages[0]
		recipe, why := slicing.RecipeOf(stage, 0, "")
		if names = append(names, stage.ID, recipe.ID); why != "" || (stage.UngroupedOf(0) != nil) != (scale > 1) {
			t.Fatalf("at scale %d it has %v: %s", scale, stage.Ungrouped, why)
		}
	}
	if !slices.Equal(names[:2], names[2:]) {
		t.Errorf("the stage or its recipe changed with the statistics: %v", names)
	}
}
