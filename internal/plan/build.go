package plan

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/bind"
	"braid/internal/plan/lineage"
	"braid/internal/plan/rel"
	"braid/internal/plan/rewrite"
	"braid/internal/plan/split"
	"braid/internal/plan/syntax"
)

// Rules lists all the rules of the planner: the logical ones, and then those that decide what crosses the links.
var Rules = slices.Concat(rewrite.Rules, split.Rules)

// A builder makes the plan of a query that DuckDB has accepted.
type builder struct {
	*duck
	Query
	tree    syntax.Node
	columns []piece.Column
}

// build splits the query. DuckDB then checks the result, and if it finds fault
// the query runs unsplit: a gap in the planner costs bytes, not the answer.
func (b builder) build() (*Plan, error) {
	tables := rel.Each(b.Tables, Table.shaped)
	plan, err := b.buildFrom(func(t *rel.Typist) (*rel.Query, error) { return bind.Query(t, b.tree, tables) })
	if err == nil {
		return plan, nil
	}
	reason, _, _ := strings.Cut(err.Error(), "\n")
	plan, err = b.buildFrom(func(t *rel.Typist) (*rel.Query, error) {
		return bind.Whole(t, b.tree, tables, "SQL that the planner could not take apart ("+reason+")")
	})
	if err != nil {
		return nil, &Refusal{Reason: "braid cannot run this query: " + err.Error()}
	}
	return plan, nil
}

func (b builder) buildFrom(bound func(*rel.Typist) (*rel.Query, error)) (*Plan, error) {
	typist := &rel.Typist{Ask: b.ask}
	q, err := bound(typist)
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(q.Columns, b.columns, func(got *rel.Column, want piece.Column) bool { return storable(got.Type) == want.Type }) {
		return nil, fmt.Errorf("the columns came out as %s", rel.Stub(q.Columns))
	}
	applied := rewrite.Query(typist, q)
	if times := slices.Contains(b.Forgo, piece.TimeFilters); (times || slices.Contains(b.Forgo, piece.FullSums)) && len(b.restricted()) == 0 {
		rewrite.SumFirst(typist, q, times, b.TimeZone)
	}
	plan := &Plan{tree: b.tree, tables: b.Tables, Columns: b.columns}
	q.Walk(func(n *rel.Node) {
		if n.Op == rel.Scan {
			plan.scans = append(plan.scans, n)
		}
	})
	graph := lineage.Trace(q)
	plan.Lineage = rel.Each(q.Columns, func(c *rel.Column) []Origin { return graph.Of(c) })
	job := split.Job{Query: q, Columns: b.columns, Rows: rowsBySite(b.Tables), Observed: b.Observed, Forgo: b.Forgo, Rate: b.Rate, KeySQL: b.keySQL, Folds: b.folds, TimeZone: b.TimeZone}
	job.Typist, job.PartitionBy = typist, b.PartitionBy
	job.Residency = split.Residency{Lineage: graph, Tables: b.restricted()}
	made := split.Stages(job)
	plan.Stages, plan.Warnings, plan.Demands = made.Stages, made.Warnings, made.Demands
	applied.Add(made.Applied...)
	plan.Rules = applied.Names(Rules)
	return plan, b.check(plan.Stages)
}

// nullType is the type of a bare NULL. A struct's field of that name has a space after it.
var nullType = regexp.MustCompile(`"NULL"($|[,)\[])`)

// storable gives a column that holds only NULLs the type that DuckDB stores it as.
func storable(typ string) string { return nullType.ReplaceAllString(typ, "INTEGER$1") }

// check has DuckDB bind all of the stages' SQL.
func (b builder) check(stages []piece.Stage) error {
	outputs := map[piece.ID][]piece.Column{}
	for _, stage := range stages {
		var queries []string
		add := func(sql string, wholes []piece.ID, views ...string) {
			for _, id := range wholes {
				views = append(views, emptyView(piece.WholeView(id), outputs[id]))
			}
			if len(views) > 0 {
				sql = "WITH " + strings.Join(views, ", ") + " FROM (" + sql + ")"
			}
			queries = append(queries, "("+sql+")")
		}
		var sides []string
		for i, side := range stage.Sides {
			input := outputs[side.From]
			if side.Scan != nil {
				input = side.Scan.Columns
			}
			add(untagged.Replace(side.Map), side.Wholes, emptyView("input", input))
			if side.Combine != "" {
				add(side.Combine, nil, emptyView("input", side.Columns))
			}
			sides = append(sides, emptyView(fmt.Sprint("side", i), side.Columns))
		}
		add(stage.Reduce, stage.Wholes, sides...)
		if _, err := b.ask("DESCRIBE SELECT 1 FROM " + strings.Join(queries, ", ")); err != nil {
			return err
		}
		outputs[stage.ID] = stage.Columns
	}
	return nil
}

var untagged = strings.NewReplacer("braid_share()", "0", "braid_batch()", "0")

func emptyView(name string, columns []piece.Column) string {
	return name + " AS (SELECT " + strings.Join(rel.Each(columns, func(c piece.Column) string {
		return fmt.Sprintf("CAST(NULL AS %s) AS %s", c.Type, sqltext.Name(c.Name))
	}), ", ") + ")"
}
