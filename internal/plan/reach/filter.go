// Package reach finds which partitions of a table a query's filters reach, so that a job can wait for them.
//
// It answers two questions, and errs in both towards more waiting. OfScan gives what a scan may read: a partition is
// let off only if a condition that holds for all of the scan's rows is seen to fail on it. Trace gives the dates that the
// query asks for, wherever its filters stand and whether or not they could be pushed down. Those are needed even if
// no site has them yet.
//
// A filter is tried as the user wrote it, on the values in a partition's name. Any part of it that reads
// something else, or that DuckDB cannot evaluate, counts as true.
package reach

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// A Filter is some conditions that one reading of a table must all meet.
type Filter struct {
	// conds read the table's columns by rowColumn, those of constants, and unknown.
	conds     []syntax.Node
	constants []constant
}

// A constant is a part of a FROM that reads no table, such as a WITH entry of parameters.
type constant struct {
	prefix string // of its columns' names
	sql    string // with an alias that gives them those names
}

const rowPrefix, unknownName = "row:", "unknown:"

func rowColumn(name string) syntax.Node { return columnRef(rowPrefix + syntax.Fold(name)) }

// unknown stands for any value that cannot be followed to a partition's name.
func unknown() syntax.Node { return columnRef(unknownName) }

func columnRef(name string) syntax.Node {
	return syntax.Node{"class": "COLUMN_REF", "type": "COLUMN_REF", "alias": "", "column_names": []any{name}}
}

// OfScan gives the filter that a scan applies.
func OfScan(ask syntax.Ask, scan *rel.Node) (f Filter) {
	for _, cond := range scan.Conds {
		named := cond.Replace(func(e *rel.Expr) *rel.Expr {
			if e.Column == nil {
				return nil
			}
			return rel.Form("", sqltext.Name(rowPrefix+syntax.Fold(e.Column.Label)))
		})
		if query, err := syntax.Parse(ask, "SELECT "+named.String()); err == nil {
			f.conds = append(f.conds, query.Children("select_list")...)
		}
	}
	return f
}

// TakesValuesFromElsewhere reports whether the filter has a subquery or a joined constant, which the optimizer
// may have left above the scan.
func (f Filter) TakesValuesFromElsewhere() bool {
	return slices.ContainsFunc(f.conds, func(cond syntax.Node) bool {
		return cond.Any(func(n syntax.Node) bool { return n.Text("class") == "SUBQUERY" }) ||
			slices.ContainsFunc(columnsOf(cond), func(name string) bool { return strings.HasPrefix(name, constantPrefix) })
	})
}

// columnsOf lists the names that an expression reads, apart from its subqueries' own.
func columnsOf(e syntax.Node) (names []string) {
	e.Walk(func(n syntax.Node) bool {
		switch n.Text("class") {
		case "COLUMN_REF":
			names = append(names, strings.Join(n.Texts("column_names"), "."))
		case "SUBQUERY":
			names = slices.Concat(names, columnsOf(n.Child("child")), rel.Keep(columnsOf(n.Child("subquery")), func(name string) bool {
				return name == unknownName || strings.HasPrefix(name, rowPrefix) || strings.HasPrefix(name, constantPrefix)
			}))
			return false
		}
		return true
	})
	return names
}

// A fact is what a partition's name says of one column.
type fact struct {
	column piece.Column
	// values has the one value or, under Iceberg's hidden partitioning, the start, the middle and the end of a range.
	values []string
	// length is that of the range, up to two days.
	length time.Duration
}

// factsOf reads a partition's name. A NULL gives no fact, which errs towards reading it.
func factsOf(partition string, columns map[string]piece.Column) (facts []fact) {
	for term := range strings.SplitSeq(partition, "/") {
		name, value, _ := strings.Cut(term, "=")
		if plain, err := url.PathUnescape(value); err == nil {
			value = plain
		}
		c, known := columns[syntax.Fold(name)]
		source, hidden := columns[syntax.Fold(name[:max(0, strings.LastIndex(name, "_"))])]
		const layout = "2006-01-02 15:04:05.999999-07"
		switch {
		case value == "NULL" || value == "__HIVE_DEFAULT_PARTITION__":
		case known && piece.IsInstantType(c.Type): // the loader has read it as UTC, whatever the job's zone
			if p, dated := period.Parse("ts=" + strings.ReplaceAll(value, "/", "%2F")); dated {
				facts = append(facts, fact{column: c, values: []string{p.Start.Format(layout)}})
			}
		case known:
			facts = append(facts, fact{column: c, values: []string{value}})
		case hidden: // ts_day=2027-01-04 says that ts lies within that day, in UTC
			if p, dated := period.Parse(term); dated {
				length := p.End.Sub(p.Start)
				values := []string{p.Start.Format(layout), p.Start.Add(length / 2).Format(layout), p.End.Add(-time.Microsecond).Format(layout)}
				facts = append(facts, fact{source, values, min(length, 2*day)})
			}
		}
	}
	return facts
}

// A batch is the partitions whose names give the same columns.
type batch struct {
	facts  map[string]fact // of the first, by rowColumn
	places []int
	rows   [][]string
	// selected makes columns of a row's values.
	selected, names []string
	// undecided says that a condition on a range had to count as true.
	undecided bool
}

func (b *batch) add(place int, facts []fact) {
	var row []string
	for _, f := range facts {
		name := rowPrefix + syntax.Fold(f.column.Name)
		_, repeated := b.facts[name]
		for i, value := range f.values {
			if row = append(row, value); !repeated {
				b.names = append(b.names, sample(name, i))
				b.selected = append(b.selected, f.read(fmt.Sprintf("facts[%d]", len(row)))+" AS "+sample(name, i))
			}
		}
		if !repeated {
			b.facts[name] = f
		}
	}
	b.places, b.rows = append(b.places, place), append(b.rows, row)
}

// read gives NULL for a value that does not fit its column, or that the column would round. A failed load may have such a value.
func (f fact) read(text string) string {
	value, finer := fmt.Sprintf("TRY_CAST(%s AS %s)", text, f.column.Type), ""
	switch typ := f.column.Type; {
	case len(f.values) > 1:
		return value
	case typ == "DATE":
		finer = "TIMESTAMP"
	case strings.HasPrefix(typ, "DECIMAL(") && strings.HasSuffix(typ, ")"), strings.HasSuffix(typ, "INT"), strings.HasSuffix(typ, "INTEGER"):
		finer = "DECIMAL(38,18)"
	default:
		return value
	}
	return fmt.Sprintf("CASE WHEN TRY_CAST(%s AS %s) <> TRY_CAST(%s AS %[2]s) THEN NULL ELSE %[3]s END", text, finer, value)
}

// sample names one of a fact's values in SQL.
func sample(column string, i int) string {
	return sqltext.Name(column + strings.Repeat("'", i))
}

// Passing keeps the partitions that the filter is not seen to rule out. A name may give only some of the table's partition columns.
func (f Filter) Passing(ask syntax.Ask, columns []piece.Column, partitions []string) []string {
	passed, _ := f.try(ask, columns, partitions, false)
	return passed
}

func columnsByName(columns []piece.Column) map[string]piece.Column {
	byName := map[string]piece.Column{}
	for _, c := range columns {
		byName[syntax.Fold(c.Name)] = c
	}
	return byName
}

// try also reports whether a condition on a range was undecided. If it is probing those, a partition that fails may yet be read; see Asking.
func (f Filter) try(ask syntax.Ask, columns []piece.Column, partitions []string, probing bool) (passed []string, undecided bool) {
	if len(f.conds) == 0 {
		return slices.Clone(partitions), false
	}
	byName, batches := columnsByName(columns), map[string]*batch{}
	for place, partition := range partitions {
		facts := factsOf(partition, byName)
		shape := strings.Join(rel.Each(facts, func(f fact) string { return sqltext.Name(f.column.Name) + f.length.String() }), "")
		if batches[shape] == nil {
			batches[shape] = &batch{facts: map[string]fact{}}
		}
		batches[shape].add(place, facts)
	}
	ruledOut := map[int]bool{}
	for _, shape := range slices.Sorted(maps.Keys(batches)) {
		for _, place := range (trial{ask, f, batches[shape], probing}).ruledOut() {
			ruledOut[place] = true
		}
		undecided = undecided || batches[shape].undecided
	}
	for place, partition := range partitions {
		if !ruledOut[place] {
			passed = append(passed, partition)
		}
	}
	return passed, undecided
}

// A trial tries a filter on a batch.
type trial struct {
	ask syntax.Ask
	Filter
	*batch
	probing bool
}

// ruledOut gives the places of the partitions that fail the filter. If DuckDB cannot evaluate all of
// it, it goes without just the conditions that are at fault.
func (t trial) ruledOut() (places []int) {
	all := allOf(t.conds...)
	rows, err := t.evaluate(t.mayHold(all, func(string) bool { return true }))
	if err != nil {
		rows, err = t.evaluate(t.mayHold(all, func(test string) bool { _, err := t.evaluate(test); return err == nil }))
	}
	for _, row := range rows {
		if i, notNumber := strconv.Atoi(row[0]); err == nil && notNumber == nil {
			places = append(places, t.places[i-1])
		}
	}
	return places
}

// evaluate lists, counting from 1, the rows for which a test fails with every row of the constants. A
// value that does not fit its column's type proves nothing.
func (t trial) evaluate(test string) ([][]string, error) {
	if test == "true" {
		return nil, nil
	}
	unfit := rel.Keep(t.names, func(name string) bool { return strings.Contains(test, name) })
	from := fmt.Sprintf(`(SELECT %s FROM unnest(from_json($1::VARCHAR, '[["VARCHAR"]]')) WITH ORDINALITY partitions(facts, place))`,
		strings.Join(append([]string{"place AS " + sqltext.Name(rowPrefix)}, t.selected...), ", "))
	if constants := t.constantsOf(test); constants != "" {
		from += ", " + constants
	}
	if strings.Contains(test, probeShare) {
		from += ", " + probeShares
	}
	rows, _ := json.Marshal(rel.Each(t.rows, func(row []string) []string { return append(row, "") })) // strings cannot fail
	passes := strings.Join(append(unfit, "("+test+")"), " IS NULL OR ")
	return t.ask(fmt.Sprintf("SELECT %s::VARCHAR FROM %s GROUP BY %[1]s HAVING NOT bool_or(%[3]s)", sqltext.Name(rowPrefix), from, passes), string(rows))
}

// constantsOf lists, as a FROM does, the constants that some SQL reads.
func (f Filter) constantsOf(sql string) string {
	read := rel.Keep(f.constants, func(c constant) bool { return strings.Contains(sql, `"`+c.prefix) })
	return strings.Join(rel.Each(read, func(c constant) string { return c.sql }), ", ")
}

// mayHold writes a test that is false only if no row of a partition meets a condition. It has only the parts that are usable.
func (t trial) mayHold(cond syntax.Node, usable func(test string) bool) string {
	parts := func() []string {
		return rel.Each(cond.Children("children"), func(part syntax.Node) string { return t.mayHold(part, usable) })
	}
	switch cond.Text("type") {
	case "CONJUNCTION_AND":
		if known := rel.Without(parts(), []string{"true"}); len(known) > 0 {
			return "(" + strings.Join(known, " AND ") + ")"
		}
		return "true"
	case "CONJUNCTION_OR":
		if all := parts(); !slices.Contains(all, "true") {
			return "(" + strings.Join(all, " OR ") + ")"
		}
		return "true"
	}
	var ranges []string
	for _, name := range rel.Merge(columnsOf(cond)) {
		if f, given := t.facts[name]; !given && !strings.HasPrefix(name, constantPrefix) {
			if parts := t.loosened(cond); parts != nil {
				return t.mayHold(parts, usable)
			}
			return "true"
		} else if f.length > 0 {
			ranges = append(ranges, name)
		}
	}
	if len(ranges) > 1 {
		return "true"
	} else if len(ranges) == 1 && !showsAtSamples(cond, ranges[0], t.facts[ranges[0]].length) {
		return t.mayHoldWithin(cond, ranges[0], usable)
	}
	if test := t.holds(cond, ranges); usable(test) {
		return test
	}
	return "true"
}

// holds tries a condition on a partition's values, and on each sample of its range if it has one. An error counts as true.
func (t trial) holds(cond syntax.Node, ranges []string) string {
	sql, err := syntax.PrintExpression(t.ask, cond)
	if err != nil {
		return "true"
	}
	sql = "((" + sql + ") IS TRUE)"
	if !cond.Any(func(n syntax.Node) bool { return n.Text("class") == "SUBQUERY" }) { // which try does not take
		sql = "coalesce(try" + sql + ", true)"
	}
	tests := []string{sql}
	for _, name := range ranges {
		for i := 1; i < len(t.facts[name].values); i++ {
			tests = append(tests, strings.ReplaceAll(sql, sample(name, 0), sample(name, i)))
		}
	}
	return "(" + strings.Join(tests, " OR ") + ")"
}
