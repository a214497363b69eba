package plan

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"braid/internal/kernel"
	"braid/internal/period"
	"braid/internal/piece"
	"braid/internal/plan/reach"
	"braid/internal/plan/rel"
	"braid/internal/plan/split"
	"braid/internal/plan/syntax"
)

// maxNamed bounds the partitions that a filter can name: ten years of days.
const maxNamed = 3660

// A PartitionQuestion asks which partitions of a table a query's filters reach.
type PartitionQuestion struct {
	Table string
	// Partitions are tried on the filters. One may give only some of the table's
	// partition columns, and then passes unless its values are ruled out.
	Partitions []string
	// Naming, if set, lists the columns of a partition, in order. The partitions
	// that a filter names by them are tried too.
	Naming []string
	// StandIns are tried too, by their statistics. One that passes is listed by its Partition.
	StandIns []piece.Split
	// Column, if set, leaves out the scans that do not read it.
	Column string
	// Asked is for the partitions that the query asks for, and not for those that it may read. The answer then has a list for
	// each filter that can be followed down to the table, and for each scan whose filter none of those says more exactly.
	Asked bool
	// Ranked and Due serve Asked where a filter must be scanned for the times at which it holds; see reach.Focus.
	Ranked, Due []string
}

// A PartitionAnswer lists, for each scan of the table, the partitions that its filter may pass.
type PartitionAnswer [][]string

// Partitions plans a query and answers the questions, in order.
func Partitions(ctx context.Context, pool *kernel.Pool, q Query, asked []PartitionQuestion) ([]PartitionAnswer, error) {
	return answerAll(ctx, pool, partitionQuestions{q, asked})
}

type partitionQuestions struct {
	Query Query
	Asked []PartitionQuestion
}

var answerAll = contained("plan.Partitions", func(d *duck, in partitionQuestions) ([]PartitionAnswer, error) {
	plan, err := d.plan(in.Query)
	if err != nil {
		return nil, err
	}
	return rel.Each(in.Asked, func(q PartitionQuestion) PartitionAnswer { return q.answer(d, plan) }), nil
})

func (q PartitionQuestion) answer(d *duck, plan *Plan) PartitionAnswer {
	scans := rel.Keep(plan.scans, func(n *rel.Node) bool { return syntax.Fold(n.Table.Name) == syntax.Fold(q.Table) })
	partitionOf := func(s piece.Split) string { return s.Partition }
	if len(scans) == 0 { // a program has no filter
		return PartitionAnswer{slices.Concat(q.Partitions, rel.Each(q.StandIns, partitionOf))}
	}
	scans = rel.Keep(scans, func(n *rel.Node) bool {
		return q.Column == "" || slices.ContainsFunc(n.Out, func(c *rel.Column) bool { return syntax.Fold(c.Label) == syntax.Fold(q.Column) })
	})
	read := rel.Each(scans, func(n *rel.Node) []string {
		standIns := q.StandIns
		if scan := (&piece.Scan{Columns: n.Table.Columns, Keep: split.Keep(n)}); scan.Keep != "" && len(standIns) > 0 {
			standIns = passing(standIns, questionOf(scan).judge(d.ask, standIns))
		}
		tried := slices.Concat(q.Partitions, named(d, n, q.Naming, q.Partitions))
		return append(reach.OfScan(d.ask, n).Passing(d.ask, n.Table.Columns, tried), rel.Each(standIns, partitionOf)...)
	})
	if !q.Asked || len(scans) == 0 {
		return read
	}
	var asked PartitionAnswer
	tables := rel.Each(plan.scans, func(n *rel.Node) *rel.Table { return n.Table })
	for _, filter := range reach.Trace(d.ask, plan.tree, tables, q.Table) {
		passed, named := filter.Naming(d.ask, scans[0].Table.Columns, q.Partitions, reach.Focus{Ranked: q.Ranked, Due: q.Due})
		asked = append(asked, named...)
		// Of "month = 1 AND day IN (VALUES (4))" only the month reaches the scan, but the query asks for one day.
		if asked = append(asked, passed); filter.TakesValuesFromElsewhere() && len(passed) > 0 {
			read = rel.Keep(read, func(scan []string) bool { return !isSubsequence(passed, scan) })
		}
	}
	return append(asked, read...)
}

func isSubsequence(some, all []string) bool {
	for _, name := range all {
		if len(some) > 0 && some[0] == name {
			some = some[1:]
		}
	}
	return len(some) == 0
}

// PartitionAsSplit describes a partition as a split of one row.
func PartitionAsSplit(partition string, columns []piece.Column) piece.Split {
	s := piece.Split{Rows: 1, Partition: partition}
	for part := range strings.SplitSeq(partition, "/") {
		column, value, _ := strings.Cut(part, "=")
		if plain, err := url.PathUnescape(value); err == nil {
			value = plain
		}
		isInstant := slices.ContainsFunc(columns, func(c piece.Column) bool {
			return syntax.Fold(c.Name) == syntax.Fold(column) && c.Type == "TIMESTAMP WITH TIME ZONE"
		})
		if p, dated := period.Parse("ts=" + value); dated && isInstant { // the loader has read it as UTC, whatever the job's zone
			value = p.Start.Format("2006-01-02 15:04:05.999999-07")
		}
		if value != "NULL" && value != "__HIVE_DEFAULT_PARTITION__" {
			s.Stats = append(s.Stats, piece.Stats{Column: column, Min: value, Max: value})
		}
	}
	return s
}

// named lists the partitions that a scan's filter names. Where it names only
// some of their columns, the others take the values that have been begun.
func named(d *duck, scan *rel.Node, by, begun []string) []string {
	partitions, names := []string{""}, false
	for i, column := range by {
		values := namedValues(d, scan, column)
		names = names || len(values) > 0
		parts := rel.Each(values, func(value string) string { return column + "=" + value })
		for _, partition := range begun {
			if have := strings.Split(partition, "/"); len(values) == 0 && i < len(have) {
				parts = append(parts, have[i])
			}
		}
		var longer []string
		for _, part := range slices.Compact(slices.Sorted(slices.Values(parts))) {
			for _, before := range partitions[:min(len(partitions), maxNamed)] {
				longer = append(longer, strings.TrimPrefix(before+"/"+part, "/"))
			}
		}
		partitions = longer
	}
	if !names {
		return nil
	}
	// A folder may spell a value otherwise than DuckDB does, as in month=01.
	spelled := rel.Each(begun, canonical)
	return rel.Keep(partitions, func(p string) bool { return !slices.Contains(spelled, canonical(p)) })
}

func canonical(partition string) string {
	return fmt.Sprint(rel.Each(PartitionAsSplit(partition, nil).Stats, func(s piece.Stats) string {
		if n, err := strconv.ParseInt(s.Min, 10, 64); err == nil {
			return strconv.FormatInt(n, 10)
		}
		return s.Min
	}))
}

// namedValues lists the values that a filter gives a column by = or IN, or the
// days between two bounds. Some may yet be excluded by other conditions.
func namedValues(d *duck, scan *rel.Node, column string) (values []string) {
	i := slices.IndexFunc(scan.Out, func(c *rel.Column) bool { return syntax.Fold(c.Label) == syntax.Fold(column) })
	if i < 0 {
		return nil
	}
	c := scan.Out[i]
	evaluate := func(constants ...*rel.Expr) (values []string) {
		rows, _ := d.ask(fmt.Sprintf("SELECT * FROM unnest([%s]) t(v) WHERE v IS NOT NULL",
			rel.List(rel.Each(constants, func(e *rel.Expr) *rel.Expr { return rel.Call("try", rel.Cast(e, c.Type)) }))))
		return slices.Concat(rows...) // none if the filter is in error, which the job will report
	}
	var from, to []string
	for _, cond := range slices.Concat(rel.Each(scan.Conds, (*rel.Expr).Bounds)...) {
		if constants := equalTo(cond, c); len(constants) > 0 {
			return evaluate(constants...)
		}
		if compared, op, constant := cond.Comparison(); compared == c && op[0] == '>' {
			from = append(from, evaluate(constant)...)
		} else if compared == c && op != "<>" {
			to = append(to, evaluate(constant)...)
		}
	}
	if len(from) == 0 || len(to) == 0 {
		return nil
	}
	return days(slices.Max(from), slices.Min(to))
}

// equalTo lists the constants of which a condition says that c is one.
func equalTo(cond *rel.Expr, c *rel.Column) (constants []*rel.Expr) {
	if compared, op, constant := cond.Comparison(); compared == c && op == "=" {
		return []*rel.Expr{constant}
	}
	switch {
	case cond.Op == rel.InOp && cond.Args[0].Column == c:
		return rel.Keep(cond.Args[1:], (*rel.Expr).IsConstant)
	case cond.Op == rel.OrOp, cond.Op == rel.AndOp:
		for _, part := range cond.Args {
			constants = append(constants, equalTo(part, c)...)
		}
	}
	return constants
}

func days(from, to string) (all []string) {
	first, errFirst := time.Parse(time.DateOnly, from)
	last, errLast := time.Parse(time.DateOnly, to)
	if errFirst != nil || errLast != nil || last.After(first.AddDate(0, 0, maxNamed)) {
		return nil
	}
	for day := first; !day.After(last); day = day.AddDate(0, 0, 1) {
		all = append(all, day.Format(time.DateOnly))
	}
	return all
}
