package plan_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/slicing"
	"braid/internal/lab/tier"
	"braid/internal/plan"
)

// same calls a function that gives its argument. Spelled by its name, as runs and the oracle spell it, it is DuckDB's coalesce.
func same(source, typ, argument string) string {
	return piece.PythonFunction{Name: "coalesce", Source: source}.Call(typ, []string{argument})
}

// withoutPython lets tasks run a stage with no interpreter.
func withoutPython(stage *piece.Stage) *piece.Stage {
	if !stage.CallsPython() {
		return stage
	}
	plain := *stage
	plain.Reduce, plain.Sides, plain.Ungrouped = piece.WithPythonNames(stage.Reduce), slices.Clone(stage.Sides), nil
	for i, side := range stage.Sides {
		plain.Sides[i].Map = piece.WithPythonNames(side.Map)
	}
	return &plain
}

// callsOf counts the places in which a plan calls each function, by its source.
func callsOf(p *plan.Plan) map[string]int {
	counts := map[string]int{}
	for _, stage := range p.Stages {
		calls := piece.PythonIn(stage.Reduce)
		for _, side := range stage.Sides {
			calls = slices.Concat(calls, side.Python(), piece.PythonIn(side.Combine))
		}
		for _, f := range calls {
			counts[f.Source]++
		}
	}
	return counts
}

// Several rules read an input twice. Here every table's number comes from Python, and no rule's example may then call that twice.
func TestNoRuleRepeatsACallOfPython(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newShop(t)
	var entries []string
	for table, column := range map[string]string{"orders": "price", "bills": "amount", "customers": "credit"} {
		columns := w.describe(t, table).Columns
		typ := columns[slices.IndexFunc(columns, func(c piece.Column) bool { return c.Name == column })].Type
		entries = append(entries, fmt.Sprintf("%s AS (SELECT * REPLACE (%s AS %s) FROM main.%[1]s)", table, same(table, typ, column), column))
	}
	slices.Sort(entries)
	for _, rule := range plan.Rules {
		t.Run(rule.Name, func(t *testing.T) {
			t.Parallel()
			r := w.newRun(t, 1, cmp.Or(ruleTests[rule.Name].scale, usualScale))
			r.verify(t, "WITH "+strings.Join(entries, ", ")+" FROM ("+rule.Before+")", false)
			for table, count := range callsOf(r.plan) {
				if count > 1 {
					t.Errorf("the function over %s is called in %d places\n%s", table, count, piece.WithPythonNames(show(r.plan)))
				}
			}
		})
	}
}

func TestACallOfPythonIsMadeOnceAndWhereItsRowsLie(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newShop(t)
	for _, sql := range []string{
		"SELECT item, avg(@) AS a, stddev(@) AS s, max(@) AS m FROM orders WHERE @ > 10 AND @ < 900 GROUP BY item",
		"SELECT @ AS p, count(*) FROM orders WHERE p BETWEEN 5 AND 50 GROUP BY p",
		"SELECT sum(CASE @ WHEN 1 THEN 10 WHEN 2 THEN 20 ELSE coalesce(@, 0) END) AS s FROM orders",
		"SELECT id FROM orders ORDER BY @ DESC, id LIMIT 5",
		"SELECT id, sum(@) OVER (PARTITION BY item ORDER BY @, id) AS s FROM orders",
		"SELECT count(*) FROM orders, bills WHERE @ = bills.id AND batch = 3",
		"SELECT count(*) FROM orders LEFT JOIN bills ON bills.id = @",
		"SELECT count(*) FROM orders WHERE @ IN (SELECT id FROM bills)",
		"WITH scored AS (SELECT id, @ AS p FROM orders) SELECT count(*) FROM scored a JOIN scored b ON a.id = b.p",
		"SELECT sum(CASE WHEN item > 3 THEN @ END) AS s, avg(CASE WHEN item > 3 THEN @ END) AS a FROM orders",
	} {
		r := w.newRun(t, 1, usualScale)
		r.verify(t, strings.ReplaceAll(sql, "@", same("f", "BIGINT", "price::BIGINT")), false)
		inScan := slices.ContainsFunc(r.plan.Stages, func(stage piece.Stage) bool {
			return slices.ContainsFunc(stage.Sides, func(side piece.Side) bool { return side.Scan != nil && len(side.Python()) > 0 })
		})
		if callsOf(r.plan)["f"] != 1 || !inScan || slices.Contains(r.steps, "keep rows where they lie") && !strings.HasPrefix(sql, "WITH") || len(r.plan.Warnings) > 0 {
			t.Errorf("%s\n%s", sql, piece.WithPythonNames(show(r.plan)))
		}
	}
}

func TestAFilterAboveOneOfPythonStillPrunes(t *testing.T) {
	p, err := planLogs(t, "SELECT count(*) FROM (FROM logs WHERE "+same("f", "BOOLEAN", "hour > 3")+") WHERE day = '2027-01-04'")
	if check(t, err); !strings.Contains(p.Stages[0].Sides[0].Scan.Keep, "2027-01-04") {
		t.Error(piece.WithPythonNames(show(p)))
	}
}

func TestOnlyADeterministicFunctionHasSlices(t *testing.T) {
	recipes := map[piece.ID]bool{}
	for _, f := range []piece.PythonFunction{{}, {Deterministic: true}, {Deterministic: true, Source: "new"}, {Deterministic: true, Environment: "new"}} {
		p, err := planLogs(t, "SELECT sum("+f.Call("DOUBLE", []string{"day"})+") FROM logs")
		check(t, err)
		stage := &p.Stages[0]
		if why := slicing.WhyNot(stage, 0); (why == "") != f.Deterministic {
			t.Errorf("%+v has no slices because %q", f, why)
		}
		// A float sum that is loose would be left out of the fingerprints, by which two runs are told apart.
		if slices.ContainsFunc(stage.Sides[0].Columns, func(c piece.Column) bool { return c.Loose }) != f.Deterministic {
			t.Errorf("%+v sends %v", f, stage.Sides[0].Columns)
		}
		if recipe, why := slicing.RecipeOf(stage, 0, ""); why == "" {
			recipes[recipe.ID] = true
		}
	}
	if len(recipes) != 3 {
		t.Errorf("three functions have %d recipes", len(recipes))
	}
}
