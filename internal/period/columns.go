package period

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// Columns are those, in lower case, that give the dates of a table's partitions. Nil allows any.
type Columns []string

// Has reports whether a column is listed.
func (c Columns) Has(column string) bool { return slices.Contains(c, strings.ToLower(column)) }

// Columns lists those of the period's Name.
func (p Period) Columns() (columns Columns) {
	for _, t := range p.terms {
		columns = append(columns, strings.ToLower(t.column))
	}
	return columns
}

// ColumnsOf decides which columns give the dates of a table's partitions. It is empty, and not nil, if none does.
//
// One name cannot show that store=20100315 is no date, but the other stores' numbers do. So a column must hold a date in
// most of the partitions that have it or, if only its digits suggest one, in all of them.
func ColumnsOf(partitions []string) Columns {
	partitions = slices.Compact(slices.Sorted(slices.Values(partitions)))
	counts := map[string]int{}
	for _, name := range partitions {
		for _, t := range Columns(nil).termsOf(name) {
			counts[t.column+"="+t.value]++
		}
	}
	dates, others, sure := map[string]int{}, map[string]int{}, map[string]bool{}
	for text, n := range counts {
		t := Columns(nil).termsOf(text)[0]
		column := strings.ToLower(t.column)
		if _, _, whole := t.date(); whole || t.isField() {
			dates[column] += n
			sure[column] = sure[column] || !whole || rankOf(t, whole, day) != bareNumber
		} else if t.value != "NULL" && t.value != "__HIVE_DEFAULT_PARTITION__" {
			others[column] += n
		}
	}
	possible := slices.DeleteFunc(slices.AppendSeq(Columns{}, maps.Keys(dates)), func(c string) bool { return others[c] > dates[c] || others[c] > 0 && !sure[c] })
	chosen := Columns{}
	for _, name := range partitions {
		p, _ := possible.Parse(name)
		for _, column := range p.Columns() {
			if !chosen.Has(column) {
				chosen = append(chosen, column)
			}
		}
	}
	return chosen
}

func (t term) isField() bool {
	for u := year; u <= minute; u++ {
		if _, _, ok := t.field(u); ok {
			return true
		}
	}
	return false
}

// LatestEnd is the time by which a partition has ended, whichever of its dates is meant. What only repeats a
// part of the date is no other date, and nor is a year alone, such as model_year=2027, beside a day.
func (c Columns) LatestEnd(partition string) (end time.Time, dated bool) {
	p, dated := c.Parse(partition)
	end = p.End
	for _, other := range readings(Columns(nil).termsOf(partition)) {
		if other.End.After(end) && !other.Contains(p) && (other.unit > year || p.unit < day) {
			end = other.End
		}
	}
	return end, dated
}

// HasColumnsOf reports whether two periods are named by the same columns.
func (p Period) HasColumnsOf(other Period) bool {
	return slices.EqualFunc(p.terms, other.terms, func(a, b term) bool { return a.column == b.column })
}

// ReadAlike reads a partition by the period's own columns if it has them, so that a seal of one of its two dates
// says nothing of the other. The result has no Name if the partition has no date.
func (p Period) ReadAlike(partition string) Period {
	other, dated := p.Columns().Parse(partition)
	if !dated {
		other, _ = Parse(partition)
	}
	return other
}
