// Package partition reads a partition's name, such as day=2027-01-04/port=New%20York, as a set of columns with typed values.
//
// Writers spell one partition in many ways. They escape other characters, pad numbers, add a fraction to a time, and put the
// folders in another order or case. The ledger keeps each name as it was spelled, so compare names only through this package.
//
// Two names are one partition exactly if a query sees the same values in their rows. That depends on the columns' types:
// shop=007 and shop=7 are one partition of integers, and two of text. A value that cannot be read in its column's type
// equals only the same text, so a doubt never makes a drop or a replacement take more.
package partition

import (
	"regexp"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// Types has the kind of each of a table's columns, by its folded name. Any other column is text.
type Types map[string]Kind

// TypesOf gives the types by which a table with these columns reads its partitions.
func TypesOf(columns []piece.Column) Types {
	types := make(Types, len(columns))
	for _, c := range columns {
		types[sqltext.Fold(c.Name)] = kindOf(c.Type)
	}
	return types
}

// A Partition has a term for each folder, in the folders' order. That of files in no such folder is empty.
type Partition []Term

// A Term gives one column a value.
type Term struct {
	// Column is folded to lower case.
	Column string
	Value  Value
	// Spelled is the whole term as the name has it.
	Spelled string
}

// Parse reads a name.
func (t Types) Parse(name string) Partition {
	return parse(name, func(column, spelled string) Value { return t[column].read(spelled) })
}

// Key is the same for two names exactly if they are one partition.
func (t Types) Key(name string) string { return t.Parse(name).Key() }

// Guess reads each value as what it looks like, whatever its column's type. Names with the same guess are
// probably meant as one partition, which is a reason to refuse or to wait. It is never one to delete.
func Guess(name string) Partition {
	return parse(name, func(_, spelled string) Value { return guess(spelled) })
}

func parse(name string, read func(column, spelled string) Value) Partition {
	if name == "" {
		return nil
	}
	p := make(Partition, 0, strings.Count(name, "/")+1)
	for term := range strings.SplitSeq(name, "/") {
		column, value, _ := strings.Cut(term, "=")
		column = sqltext.Fold(column)
		p = append(p, Term{column, read(column, value), term})
	}
	return p
}

// Text is the value as the name has it, without its escapes.
func (t Term) Text() string {
	_, value, _ := strings.Cut(t.Spelled, "=")
	return Unescape(value)
}

var timeField = regexp.MustCompile(`(?i)(^|[^a-z])(year|yyyy|yy|yr|y|quarter|qtr|month|mon|mm|m|week|wk|ww|day|dd|d|doy|hour|hr|hh|h|minute|min|mi|second|sec|ss|time|hhmm)$|[a-z](?-i:Month|Week|Day|Hour|Minute)$`)

// IsTimeField reports whether a column is named for one field of a date or a time, as hour, event_month and hh are.
// There 07 is surely the number 7, where in another column it may be a code.
func IsTimeField(column string) bool { return timeField.MatchString(column) }

// Name is the term's column as the name has it.
func (t Term) Name() string {
	name, _, _ := strings.Cut(t.Spelled, "=")
	return name
}

// Key is the term in its one plain spelling.
func (t Term) Key() string { return t.Column + "=" + t.Value.spell() }

// Key is the partition's name in its one plain spelling, with the columns sorted. Do not store it, since a column's type can change.
func (p Partition) Key() string {
	keys := make([]string, len(p))
	for i, t := range p {
		keys[i] = t.Key()
	}
	slices.Sort(keys)
	return strings.Join(keys, "/")
}

// Term finds a column's term, by its name in any case.
func (p Partition) Term(column string) (Term, bool) {
	column = sqltext.Fold(column)
	for _, t := range p {
		if t.Column == column {
			return t, true
		}
	}
	return Term{}, false
}

// String is the name as it was spelled.
func (p Partition) String() string {
	terms := make([]string, len(p))
	for i, t := range p {
		terms[i] = t.Spelled
	}
	return strings.Join(terms, "/")
}

// In keeps the terms whose columns another partition has too.
func (p Partition) In(other Partition) Partition {
	return slices.DeleteFunc(slices.Clone(p), func(t Term) bool { _, has := other.Term(t.Column); return !has })
}

// HasColumnsOf reports whether the partition has each of another's columns.
func (p Partition) HasColumnsOf(other Partition) bool {
	return !slices.ContainsFunc(other, func(t Term) bool { _, has := p.Term(t.Column); return !has })
}

// Contains reports whether another partition has all of this one's terms, in any order. So day=4
// contains itself, day=4/hour=5 and region=eu/day=4. The empty partition contains all.
func (p Partition) Contains(other Partition) bool {
	return !slices.ContainsFunc(p, func(t Term) bool {
		its, has := other.Term(t.Column)
		return !has || its.Value != t.Value
	})
}

// Overlaps reports whether a row could be in both partitions: they give no column two values.
func (p Partition) Overlaps(other Partition) bool {
	return !slices.ContainsFunc(p, func(t Term) bool {
		its, has := other.Term(t.Column)
		return has && its.Value != t.Value
	})
}
