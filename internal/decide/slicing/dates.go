package slicing

// This file takes the terms on dates out of a Map. The planner writes a filtered scan in one way:
//
//	SELECT kg_2 FROM (SELECT "kg" AS kg_2, "day" AS day_3 FROM input) WHERE ((day_3 = '2027-01-04') AND (kg_2 > 5))
//
// A term is taken out only where it is a whole conjunct of that WHERE. There it sees just the table's rows, so it drops none
// of a unit that meets it. The same text anywhere else stays, and so does all of a Map that has any other form.

import (
	"slices"
	"strconv"
	"strings"

	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// withoutDates gives a side whose rows are the same for every unit that meets the terms in needs.
func withoutDates(side piece.Side, dated []string) (_ piece.Side, needs uint64) {
	scan, terms := *side.Scan, side.Scan.Terms
	// These only spare work that the Map's filter would undo.
	scan.Keep, scan.Terms = "", nil
	side.Scan = &scan
	f, ok := findFilter(side.Map, scan.Columns)
	if !ok {
		return side, 0
	}
	var kept []string
	for _, cond := range f.conjuncts {
		i := slices.IndexFunc(terms, func(t piece.Term) bool { return t.SQL == cond })
		if i >= 0 && f.picksDates(terms[i], scan.Columns, dated) {
			needs |= 1 << i
		} else {
			kept = append(kept, cond)
		}
	}
	if needs != 0 {
		side.Map, scan.Columns = f.keeping(kept, scan.Columns)
	}
	return side, needs
}

// A filter is a Map, taken apart at the SELECT that filters its scan.
type filter struct {
	before, after string   // all that is around that SELECT
	selected      string   // its select list
	aliases       []string // of the scan's columns
	conjuncts     []string
}

// noColumns is the select list of rows that are only counted.
const noColumns = "true AS present"

func findFilter(sql string, columns []piece.Column) (f filter, ok bool) {
	t := tokenize(sql)
	input := slices.Index(t.words, "input")
	// Each of the scan's columns takes four words: its name, AS, its alias, and a comma or FROM.
	scan := input - 4*len(columns) - 1
	if scan < 4 || slices.Contains(t.words[input+1:], "input") || !t.has(scan-2, "FROM", "(") || !t.has(input+1, ")", "WHERE", "(") {
		return f, false
	}
	for i := range columns {
		f.aliases = append(f.aliases, t.words[scan+3+4*i])
	}
	first, last := scan-3, t.closing(input+3)
	for first > 0 && t.words[first] != "SELECT" {
		first--
	}
	if last < 0 || last+1 < len(t.words) && !t.has(last+1, ")") || !t.has(first, "SELECT") || t.text(scan, input) != scanning(columns, f.aliases) {
		return f, false
	}
	f.before, f.selected, f.after = sql[:t.starts[first]], t.text(first+1, scan-3), sql[t.starts[last]+1:]
	isComputed := func(item string) bool { return !slices.Contains(f.aliases, item) }
	f.conjuncts = t.conjuncts(input+3, last)
	return f, f.selected == noColumns || !slices.ContainsFunc(strings.Split(f.selected, ", "), isComputed)
}

func scanning(columns []piece.Column, aliases []string) string {
	items := make([]string, len(columns))
	for i, c := range columns {
		items[i] = sqltext.Name(c.Name) + " AS " + aliases[i]
	}
	return "SELECT " + strings.Join(items, ", ") + " FROM input"
}

// picksDates reports whether a term is of the kind that changes from night to night. One such as
// paid_at IS NOT NULL or hour(paid_at) < 6 is not, and hardly any unit could be shown to meet it.
func (f filter) picksDates(term piece.Term, columns []piece.Column, dated []string) bool {
	words := tokenize(term.SQL).words
	for i, c := range columns {
		isDate := !term.Single && (c.Type == "DATE" || strings.HasPrefix(c.Type, "TIMESTAMP") || countsTime(c, words)) ||
			slices.ContainsFunc(dated, func(name string) bool { return sqltext.SameName(name, c.Name) })
		if !isDate && slices.Contains(words, f.aliases[i]) {
			return false
		}
	}
	return true
}

// countsTime reports whether a term takes a column for seconds since 1970, or for their thousandths, millionths or billionths.
// It then compares it with the epoch of a date, or with a whole quarter of an hour in this century.
func countsTime(c piece.Column, words []string) bool {
	const quarter, first, last = 15 * 60, 946_684_800, 4_102_444_800
	isTime := func(word string) bool {
		n, _ := strconv.ParseInt(word, 10, 64)
		for n > last && n%1000 == 0 {
			n /= 1000
		}
		return n >= first && n <= last && n%quarter == 0 || strings.HasPrefix(sqltext.Fold(word), "epoch")
	}
	return (c.Type == "BIGINT" || c.Type == "INTEGER") && slices.ContainsFunc(words, isTime)
}

// keeping writes the Map as the planner would for only some of the conjuncts, and gives the columns that it still scans.
func (f filter) keeping(conjuncts []string, columns []piece.Column) (sql string, scanned []piece.Column) {
	where := strings.Join(conjuncts, " AND ")
	if len(conjuncts) > 1 {
		where = "(" + where + ")"
	}
	var aliases []string
	read := tokenize(f.selected + " " + where).words
	for i, alias := range f.aliases {
		if slices.Contains(read, alias) {
			scanned, aliases = append(scanned, columns[i]), append(aliases, alias)
		}
	}
	if len(scanned) == 0 { // rows cannot be counted without a column
		scanned, aliases = columns[:1], f.aliases[:1]
	}
	switch sql = scanning(scanned, aliases); {
	case where != "":
		sql = "SELECT " + f.selected + " FROM (" + sql + ") WHERE " + where
	case f.selected != strings.Join(aliases, ", "):
		sql = "SELECT " + f.selected + " FROM (" + sql + ")"
	}
	return f.before + sql + f.after, scanned
}

// DateColumns picks, from the names of a table's partitions, the columns that give a date or a part of one.
// An hour is none: a job reads the same hours every night, and with that term in its recipe a slice may have any hours.
func DateColumns(partitions []string) (columns []string) {
	dating := period.ColumnsOf(partitions)
	for _, partition := range partitions {
		if p, ok := dating.Parse(partition); ok {
			clock := p.ClockColumns()
			columns = append(columns, slices.DeleteFunc(p.Columns(), func(c string) bool { return slices.Contains(clock, c) })...)
		}
	}
	slices.Sort(columns)
	return slices.Compact(columns)
}
