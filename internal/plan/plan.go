// Package plan turns one SELECT into stages.
//
// A query goes one way, through a package for each step: syntax has DuckDB parse
// it and refuses what a job may not do; bind makes it a tree of rel's operators;
// rewrite improves the tree; and split cuts it into stages. Those two work by
// named rules (see Rules, and package rule for how to add one). This package asks
// DuckDB on their behalf, and has it check the stages. It also says which splits
// a scan must read (Prune) and which partitions its filters reach (Partitions).
//
// All of that runs in a child process with limits on its CPU time and memory (see
// contained). A query that crashes the planner or passes a limit is refused.
//
// Planning is deterministic: the same Query gives the same stages on any node,
// and a stage is named by what it contains. The answer never depends on the
// statistics or on what was observed; only the bytes do.
package plan

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel"
	"braid/internal/plan/bind"
	"braid/internal/plan/lineage"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
	"braid/internal/plan/workaround"
)

// A Query is all that a plan is made from.
type Query struct {
	SQL    string
	Now    time.Time
	Tables []Table
	// TimeZone is the name of the zone in which the SQL computes, or empty for UTC.
	TimeZone string
	// User is the value of current_user.
	User string
	// MakesTable is set if the output is to be a created table, which must answer as DuckDB's would.
	MakesTable bool
	// PartitionBy names the columns by which the table that it makes or writes to is partitioned.
	PartitionBy []string
	// Target names the table that it writes to. It may read piece.RowColumn of that; see numberRows.
	Target string `json:",omitempty" cbor:",omitempty"`
	// Program, if set, runs over the only table, in place of the SQL.
	Program *piece.Program
	// Observed must keep the stages that later plans dropped: they are the
	// reason why those plans differ.
	Observed map[piece.ID]piece.Observed
	Forgo    []piece.Saving
	// Rate is a usual link's bytes a second, if it is known.
	Rate int64
	// Regions says where the values of the restricted ones among the Tables must stay, by their names.
	Regions map[string]piece.Regions
}

// A Plan is a job's stages, each after those that it reads. The last one's
// parts are the output.
type Plan struct {
	Stages   []piece.Stage
	Columns  []piece.Column
	Warnings []string
	// Rules names those of the package's Rules that shaped the plan.
	Rules []string
	// Demands has a guess for each stage of a query.
	Demands []piece.Demand
	// Lineage lists, for each of the Columns, the columns of the query's tables that its values are computed from.
	Lineage [][]Origin

	// These are only in the child that made the plan.
	scans  []*rel.Node
	tree   syntax.Node
	tables []Table
}

// An Origin is a column of one of a query's tables.
type Origin = lineage.Origin

// A Refusal is an error in the user's SQL, in words for that user.
type Refusal = syntax.Refusal

// Tables lists the tables that a query names, in lower case. It refuses what is
// not one safe SELECT.
func Tables(ctx context.Context, pool *kernel.Pool, sql string) ([]string, error) {
	return listTables(ctx, pool, sql)
}

var listTables = contained("plan.Tables", func(d *duck, sql string) ([]string, error) {
	tree, _, err := parse(d, sql)
	return tableNames(tree), err
})

// Make plans a query. An error that is the user's is a *Refusal.
func Make(ctx context.Context, pool *kernel.Pool, q Query) (*Plan, error) {
	if q.Program != nil { // which has no SQL to go wrong, and may have many bytes
		p := Stream(q.Tables[0], *q.Program)
		p.confineProgram(q)
		return p, p.confine(q)
	}
	return makePlan(ctx, pool, q)
}

var makePlan = contained("plan.Make", (*duck).plan)

func (d *duck) plan(q Query) (*Plan, error) {
	b, err := newBuilder(d, q)
	if err != nil {
		return nil, err
	}
	p, err := b.build()
	if err != nil {
		return nil, err
	}
	return p, p.confine(q)
}

// newBuilder checks a query, and fixes all that its answer depends on but its tables' rows.
func newBuilder(d *duck, q Query) (*builder, error) {
	if err := d.setTimeZone(q.TimeZone); err != nil {
		return nil, err
	}
	tree, sql, err := parse(d, q.SQL)
	if err != nil {
		return nil, err
	}
	names := tableNames(tree)
	tables, err := find(names, q.Tables)
	if err != nil {
		return nil, err
	}
	if sql, err = numberRows(d.ask, tree, sql, q.Target, tables); err != nil {
		return nil, err
	}
	columns, err := describe(d, sql, tables)
	if err != nil {
		return nil, err
	}
	if err := bind.CheckFieldNames(tree, names); err != nil {
		return nil, err
	}
	syntax.DropSchemas(tree, names)
	shown := tables // as the SQL reads them
	if tables, err = separateRejects(d.ask, tree, tables); err != nil {
		return nil, err
	}
	if err := applyCutoffs(d.ask, tree, tables); err != nil {
		return nil, err
	}
	if err := syntax.NestModifiers(d.ask, tree); err != nil {
		return nil, err
	}
	if err := d.fixReadings(tree, q, tables); err != nil {
		return nil, err
	}
	if err := syntax.CopyFoldedLists(d.ask, tree); err != nil {
		return nil, err
	}
	if err := d.refuseUnstorableVariants(sql, shown, columns); err != nil {
		return nil, err
	}
	if err := d.refuseWrongMidnights(sql, q.TimeZone, shown); err != nil {
		return nil, err
	}
	if err := d.restoreCollations(tree, tables); err != nil {
		return nil, err
	}
	if err := d.keepCollations(q, tree, tables, columns); err != nil {
		return nil, err
	}
	b := builder{duck: d, Query: q, tree: tree, columns: columns}
	stored := slices.Concat(rel.Each(tables, func(t Table) []piece.Column { return t.Columns })...)
	if err := workaround.Apply(d.askOver(tables), tree, q.TimeZone, stored...); err != nil {
		return nil, err
	}
	b.Tables = tables // only those that the query names
	return &b, nil
}

// parse gives a checked tree, and SQL for it that DuckDB can bind: the user's own, if that will do.
func parse(d *duck, sql string) (tree syntax.Node, _ string, err error) {
	if tree, err = syntax.Parse(d.ask, sql); err != nil {
		return nil, "", err
	}
	renamed := syntax.RenameSchema(tree)
	if err = syntax.Check(sql, tree); err != nil || !renamed {
		return tree, sql, err
	}
	if err := syntax.NestModifiers(d.ask, tree); err != nil {
		return nil, "", err
	}
	sql, err = syntax.Print(d.ask, tree)
	return tree, sql, err
}

func tableNames(tree syntax.Node) (names []string) {
	syntax.FreeTables(tree, func(ref syntax.Node) { names = append(names, syntax.Fold(ref.Text("table_name"))) })
	slices.Sort(names)
	return slices.Compact(names)
}

func find(names []string, all []Table) (tables []Table, err error) {
	for _, name := range names {
		i := slices.IndexFunc(all, func(t Table) bool { return syntax.Fold(t.Name) == name })
		if i < 0 || len(all[i].shown()) == 0 {
			return nil, &Refusal{Reason: fmt.Sprintf("Catalog Error: Table with name %s does not exist! `braid tables` lists those that do", name)}
		}
		tables = append(tables, all[i])
	}
	return tables, nil
}

// emptyViews is a script that makes a stand-in for each table.
func emptyViews(tables []Table) string {
	var script strings.Builder
	for _, t := range tables {
		fmt.Fprintf(&script, "CREATE OR REPLACE VIEW %s;", emptyView(sqltext.Name(t.Name), t.shown()))
	}
	return script.String()
}

var lineLabel = regexp.MustCompile(`(?m)^LINE \d+:`)

// describe has DuckDB bind the query as the user wrote it, over empty tables.
// That gives the output's names and types, or DuckDB's own complaint.
func describe(d *duck, sql string, tables []Table) (columns []piece.Column, err error) {
	rows, err := d.askAfter(emptyViews(tables)+emptyRejects(tables, sql), "DESCRIBE\n"+sql)
	if err != nil {
		return nil, &Refusal{Reason: lineLabel.ReplaceAllStringFunc(err.Error(), func(label string) string {
			line, _ := strconv.Atoi(label[len("LINE ") : len(label)-1])
			return fmt.Sprintf("%-*s", len(label), fmt.Sprintf("LINE %d:", line-1))
		})}
	}
	taken := map[string]bool{}
	for _, row := range rows {
		name := row[0]
		for n := 1; taken[syntax.Fold(name)]; n++ { // as DuckDB does when it writes a file
			name = fmt.Sprintf("%s_%d", row[0], n)
		}
		taken[syntax.Fold(name)] = true
		if what := unstorable(row[1]); what != "" {
			return nil, &Refusal{Reason: fmt.Sprintf("an output cannot hold %s, which DuckDB cannot write to Parquet and read back; "+
				"cast column %q to VARCHAR or JSON", what, name)}
		}
		column := piece.Column{Name: name, Type: storable(row[1])}
		if piece.IsRejectColumn(piece.Column{Name: syntax.Fold(name)}) { // whoever read the output would take its rows for rejected lines
			return nil, &Refusal{Reason: fmt.Sprintf("the name %s is reserved; give the column another with AS", name)}
		}
		if column.Type != row[1] {
			column.Declared = row[1]
		}
		columns = append(columns, column)
	}
	return columns, nil
}
