package plan

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/kernel"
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
	// Naming, if set, lists the columns of a partition, in order. The partitions that a filter names by them
	// are tried too, wherever in the query it stands. The answer then also has a list of those for each such filter.
	Naming []string
	// StandIns are tried too, by their statistics. One that passes is listed by its Partition.
	StandIns []piece.Split
	// Column, if set, leaves out the scans that do not read it.
	Column string
	// TrueRows leaves out all scans if the query reads only the table's rejected lines.
	TrueRows bool
	// Asked is for the partitions that the query asks for, and not for those that it may read. The answer then has a list for
	// each filter that can be followed down to the table, and for each scan whose filter none of those says more exactly.
	Asked bool
	// Beyond are those of the Partitions that lie far in the future. They serve Asked; see reach.Filter.Asking.
	Beyond []string
	// Ends is Asked for a search that asks again and again. Its answer has the same lists in the same order whatever the Partitions
	// are, so some may be empty. A filter that samples cannot decide gives two: what it is seen to pass, and what it may pass.
	Ends bool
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
	if q.TrueRows && !slices.ContainsFunc(plan.tables, func(t Table) bool { return t.hidesRejects && syntax.Fold(t.Name) == syntax.Fold(q.Table) }) {
		return nil
	}
	scans = rel.Keep(scans, func(n *rel.Node) bool {
		return q.Column == "" || slices.ContainsFunc(n.Out, func(c *rel.Column) bool { return syntax.Fold(c.Label) == syntax.Fold(q.Column) })
	})
	read := rel.Each(scans, func(n *rel.Node) []string {
		standIns := q.StandIns
		if scan := (&piece.Scan{Columns: n.Table.Columns, Keep: split.Keep(n)}); scan.Keep != "" && len(standIns) > 0 {
			standIns = passing(standIns, questionOf(scan).judge(d.ask, standIns))
		}
		filter := reach.OfScan(d.ask, n)
		return slices.Concat(filter.Passing(d.ask, n.Table.Columns, q.Partitions), q.named(d, filter, n.Table.Columns), rel.Each(standIns, partitionOf))
	})
	if !q.Asked && !q.Ends && len(q.Naming) == 0 || len(scans) == 0 {
		return read
	}
	tables := rel.Each(plan.scans, func(n *rel.Node) *rel.Table { return n.Table })
	filters, someUnfiltered := reach.Trace(d.ask, plan.tree, tables, q.Table)
	columns := scans[0].Table.Columns
	if !q.Asked && !q.Ends {
		return append(read, rel.Each(filters, func(filter reach.Filter) []string { return q.named(d, filter, columns) })...)
	}
	var asked PartitionAnswer
	replaced := map[int]bool{}
	for _, filter := range filters {
		var passed []string
		if q.Ends {
			var seen []string
			seen, passed = filter.Probing(d.ask, columns, q.Partitions)
			asked = append(asked, seen)
		} else {
			passed = filter.Asking(d.ask, columns, q.Partitions, q.Beyond)
		}
		asked = append(asked, passed)
		// Of "month = 1 AND day IN (VALUES (4))" only the month reaches the scan, but the query asks for one day.
		for i := 0; i < len(read) && len(passed) > 0 && filter.TakesValuesFromElsewhere(); i++ {
			replaced[i] = replaced[i] || isSubsequence(passed, read[i])
		}
	}
	for i, scan := range read {
		// Nothing tells which filter a scan belongs to. One that passes everything may be that of a reading which has none.
		if !replaced[i] || someUnfiltered && len(scan) == len(q.Partitions) {
			asked = append(asked, scan)
		} else if q.Ends {
			asked = append(asked, nil)
		}
	}
	return asked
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
			return syntax.Fold(c.Name) == syntax.Fold(column) && piece.IsInstantType(c.Type)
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

// named lists the partitions that a filter names and passes, and that have not been begun. Where it
// names only some of their columns, the others take the values that have been begun.
func (q PartitionQuestion) named(d *duck, filter reach.Filter, columns []piece.Column) []string {
	partitions, names, respelled := []string{""}, false, map[string]string{}
	for i, column := range q.Naming {
		var parts []string
		for _, partition := range q.Partitions {
			if have := strings.Split(partition, "/"); i < len(have) {
				parts = append(parts, have[i])
			}
		}
		if at := slices.IndexFunc(columns, func(c piece.Column) bool { return syntax.Fold(c.Name) == syntax.Fold(column) }); at >= 0 {
			typ := columns[at].Type
			if own := filter.Named(d.ask, piece.Column{Name: column, Type: typ}, parts, q.sequenceOf(column, typ, parts)); len(own) > 0 {
				maps.Copy(respelled, reach.Respelled(d.ask, piece.Column{Name: column, Type: typ}, parts))
				parts, names = own, true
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
	// A folder may spell a value otherwise than DuckDB does, as in month=01 or ts=2027-01-04T05:00:00.
	valuesOf := func(partition string) string {
		return canonical(strings.Join(rel.Each(strings.Split(partition, "/"), func(term string) string { return cmp.Or(respelled[term], term) }), "/"))
	}
	begun := rel.Each(q.Partitions, valuesOf)
	return filter.Passing(d.ask, columns, rel.Keep(partitions, func(p string) bool { return !slices.Contains(begun, valuesOf(p)) }))
}

// withinAYear matches a week or a day that is numbered after its year, such as 202653.
var withinAYear = regexp.MustCompile(`^20\d{4,5}$`)

// sequenceOf goes by a column's type, and by its begun terms. Numbers that only spell a date, or that have
// never followed each other, as those of depots may not, say nothing of the numbers between them.
func (q PartitionQuestion) sequenceOf(column, typ string, terms []string) reach.Sequence {
	if typ == "DATE" || typ == "VARCHAR" && len(terms) > 0 && len(rel.Keep(terms, isDay)) == len(terms) {
		return reach.Days
	}
	if !strings.HasSuffix(typ, "INT") && !strings.HasSuffix(typ, "INTEGER") || period.ColumnsOf(q.Partitions).Has(column) {
		return reach.NoSequence
	}
	numbers := map[int64]bool{}
	for _, term := range terms {
		_, value, _ := strings.Cut(term, "=")
		if withinAYear.MatchString(value) {
			return reach.NoSequence
		}
		if n, err := strconv.ParseInt(value, 10, 64); err == nil {
			if numbers[n] = true; numbers[n-1] || numbers[n+1] {
				return reach.Numbers
			}
		}
	}
	if len(numbers) > 1 {
		return reach.NoSequence
	}
	return reach.Numbers
}

func isDay(term string) bool {
	_, value, _ := strings.Cut(term, "=")
	_, err := time.Parse(time.DateOnly, value)
	return err == nil
}

func canonical(partition string) string {
	return fmt.Sprint(rel.Each(PartitionAsSplit(partition, nil).Stats, func(s piece.Stats) string {
		if n, err := strconv.ParseInt(s.Min, 10, 64); err == nil {
			return strconv.FormatInt(n, 10)
		}
		return s.Min
	}))
}
