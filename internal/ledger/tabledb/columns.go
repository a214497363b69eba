package tabledb

import (
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"braid/internal/base/drift"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/ledger/core"
)

// Agree returns a table's columns after a load. The table gains the columns that
// it lacks, and a type widens where DuckDB would widen it to read both. A STRUCT
// gains fields in the same way. Any other difference is refused.
func Agree(table, load []piece.Column) ([]piece.Column, error) {
	agreed := slices.Clone(table)
	for _, c := range load {
		i := slices.IndexFunc(agreed, func(d piece.Column) bool { return strings.EqualFold(c.Name, d.Name) })
		if i < 0 {
			// Bounds and drops go by lower case, in which a few more names are one, such as İl and il.
			if j := slices.IndexFunc(agreed, func(d piece.Column) bool { return lowerAlike(c.Name, d.Name) }); j >= 0 {
				return nil, fmt.Errorf("%w: the columns %q and %q have one name in lower case; rename one of them", core.ErrInvalid, agreed[j].Name, c.Name)
			}
			agreed = append(agreed, c)
			continue
		}
		wide, ok := widen(agreed[i].Type, c.Type)
		if !ok {
			return nil, fmt.Errorf("%w: column %q is %s in the table but %s in these files; load it as %s, or into another table",
				core.ErrInvalid, c.Name, agreed[i].Type, c.Type, agreed[i].Type)
		}
		agreed[i].Type = wide
	}
	return agreed, nil
}

func lowerAlike(a, b string) bool {
	a, b = strings.ToLower(a), strings.ToLower(b)
	return a == b
}

// agreed is the head once the table has taken in a load of this schema.
func (h History) agreed(own drift.Schema, load Load) (Head, error) {
	if err := CheckSpelling(own.Columns, h.Latest().Columns); err != nil { // another load may have brought a column since this one chose its names
		return h.Head, err
	}
	if !load.Healed {
		return h.widened(own, load.Stats, h.Attachments)
	}
	// Its rows are the lost ones, in their old types. They have allowed whatever the table has become since, and still do.
	own.Widenings = drift.AllowedBy(own.Columns)
	healed, err := h.widened(own, load.Stats, h.Attachments)
	healed.Widenings = h.Widenings
	return healed, err
}

// widened is the head with columns that can hold these too, if that changes no value which the table has or can have back.
func (h History) widened(own drift.Schema, stats []piece.Stats, attached []Attachment) (Head, error) {
	now := h.Latest()
	table := drift.Schema{Columns: now.Columns, Widenings: now.Widenings}
	both, err := AgreeByValues(table, own)
	if err == nil { // another load may have widened a column since this one chose its types
		err = CheckWidening(Drifted(own, both.Columns), both.Columns, stats)
	}
	if err != nil {
		return h.Head, err
	}
	if slices.Equal(both.Columns, now.Columns) {
		h.Widenings = both.Widenings
		return h.Head, nil
	}
	agreed, drifted := both.Columns, Drifted(table, both.Columns)
	needsAll := !slices.Equal(drifted, now.Columns) // a load that is yet to be published may have ended that widening
	for narrow, wide := range pairs(drifted, agreed) {
		needsAll = needsAll || mayLoseSome(narrow, wide)
	}
	if needsAll {
		if _, err := h.Whole(); err != nil {
			return h.Head, err
		}
	}
	loads := slices.Clone(now.Loads)
	for _, load := range now.Replaced {
		if slices.ContainsFunc(load.Partitions, func(p Partition) bool { return p.Replaced.By != "" }) {
			loads = append(loads, h.HideDropped(load, h.Version))
		}
	}
	for _, load := range loads {
		if err := CheckWidening(drifted, agreed, load.Stats); err != nil {
			return h.Head, err
		}
	}
	for _, at := range attached {
		if err := refuseLoss(at, agreed); err != nil {
			return h.Head, err
		}
	}
	wide := h.reshaped(agreed)
	wide.Widenings = both.Widenings
	return wide, nil
}

// PartitionedBy lists, in lower case, the columns that all the partitions of the loads have, and all the others too.
// Files that lie in no partition do not count.
func PartitionedBy(loads []Load, others ...string) (columns []string) {
	layouts := map[string]bool{}
	names := ScopeOf(others)
	for i := range loads {
		for _, p := range loads[i].Partitions {
			names[p.Name] = true
		}
	}
	for name := range names {
		layouts[layout(name)] = true
	}
	delete(layouts, "")
	for i, each := range slices.Sorted(maps.Keys(layouts)) {
		has := strings.Split(each, "/")
		if i == 0 {
			columns = slices.Clone(has)
		}
		columns = slices.DeleteFunc(columns, func(column string) bool { return !slices.Contains(has, column) })
	}
	return columns
}

type integer struct {
	name   string
	bits   int // without the sign
	signed bool
	digits int
}

// integers rise in size.
var integers = []integer{
	{"TINYINT", 7, true, 3}, {"UTINYINT", 8, false, 3}, {"SMALLINT", 15, true, 5}, {"USMALLINT", 16, false, 5},
	{"INTEGER", 31, true, 10}, {"UINTEGER", 32, false, 10}, {"BIGINT", 63, true, 19}, {"UBIGINT", 64, false, 20},
	{"HUGEINT", 127, true, 39},
}

// ladders list types of which each can stand for those before it.
var ladders = [][]string{
	{"FLOAT", "DOUBLE"},
	{"DATE", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP", "TIMESTAMP_NS"},
}

const (
	maxDigits = 38
	// doubleDigits always come back from a DOUBLE.
	doubleDigits = 15
	// maxFields stops a STRUCT whose keys are really data from growing with every night's load.
	maxFields = 1000
	// unknown is the type of a column that has held no value yet.
	unknown = `"NULL"`
	// noKeys is the type of an object that has always been empty.
	noKeys = `MAP("NULL", "NULL")`
)

func widen(a, b string) (string, bool) {
	switch {
	case a == b, b == unknown, b == noKeys && isObject(a):
		return a, true
	case a == unknown, a == noKeys && isObject(b):
		return b, true
	}
	if wide, ok := widenNested(a, b); ok {
		return wide, true
	}
	for _, ladder := range ladders {
		if i, j := slices.Index(ladder, a), slices.Index(ladder, b); i >= 0 && j >= 0 {
			return ladder[max(i, j)], true
		}
	}
	if x, y := integerOf(a), integerOf(b); x != nil && y != nil {
		for _, z := range integers {
			if z.bits >= max(x.bits, y.bits) && z.signed == (x.signed || y.signed) {
				return z.name, true
			}
		}
	}
	wholeA, scaleA, exactA := digitsOf(a)
	wholeB, scaleB, exactB := digitsOf(b)
	if exactA && exactB {
		whole, scale := max(wholeA, wholeB), max(scaleA, scaleB)
		return fmt.Sprintf("DECIMAL(%d,%d)", whole+scale, scale), whole+scale <= maxDigits
	}
	return "DOUBLE", numeric(a) && numeric(b)
}

func isObject(typ string) bool {
	_, _, isMap := sqltext.MapOf(typ)
	return isMap || len(sqltext.Fields(typ)) > 0
}

// widenNested widens two lists, maps or structs, part by part.
func widenNested(a, b string) (string, bool) {
	// No statistics are kept of what is nested, so they cannot show that a DOUBLE holds the exact numbers stored so far,
	// or a TIMESTAMP_NS the dates. For integers, Drifted may have shown it before this.
	part := func(a, b string) (string, bool) {
		wide, ok := widen(a, b)
		_, _, wasExact := digitsOf(a)
		return wide, ok && !(wasExact && wide == "DOUBLE") && !mayLose(a, wide)
	}
	if strings.HasSuffix(a, "[]") && strings.HasSuffix(b, "[]") {
		wide, ok := part(strings.TrimSuffix(a, "[]"), strings.TrimSuffix(b, "[]"))
		return wide + "[]", ok
	}
	keyA, valueA, isMap := sqltext.MapOf(a)
	if keyB, valueB, _ := sqltext.MapOf(b); isMap && keyA == keyB {
		wide, ok := part(valueA, valueB)
		return "MAP(" + keyA + ", " + wide + ")", ok
	}
	fields, more := sqltext.Fields(a), sqltext.Fields(b)
	if len(fields) == 0 || len(more) == 0 {
		return "", false
	}
	had, ok := len(fields), true
	for _, field := range more {
		if i := slices.IndexFunc(fields, func(f sqltext.Field) bool { return strings.EqualFold(f.Name, field.Name) }); i < 0 {
			fields = append(fields, field)
		} else if fields[i].Type, ok = part(fields[i].Type, field.Type); !ok {
			return "", false
		}
	}
	var spelled []string
	for _, field := range fields {
		spelled = append(spelled, field.Spelled+" "+field.Type)
	}
	return "STRUCT(" + strings.Join(spelled, ", ") + ")", len(fields) <= max(had, maxFields)
}

// CheckWidening refuses to make a DOUBLE of a column of exact numbers, if the statistics show one that would be rounded.
// Otherwise one stray 1.5 among 64-bit ids would change ids that were loaded long ago. Likewise it refuses nanoseconds for
// a column with a date such as 9999-12-31, which could then no longer be read.
func CheckWidening(before, after []piece.Column, stats []piece.Stats) error {
	for own, wide := range pairs(before, after) {
		for part, widePart := range parts(own, wide) {
			if part != own && mayLose(part.Type, widePart.Type) { // no statistics are kept of what is nested
				return fmt.Errorf("%w: column %q would change from %s to %s, which may not hold all its values; give it one type", core.ErrInvalid, own.Name, own.Type, wide.Type)
			}
		}
	}
	for _, s := range stats {
		named := func(c piece.Column) bool { return strings.EqualFold(c.Name, s.Column) }
		i, j := slices.IndexFunc(before, named), slices.IndexFunc(after, named)
		if i < 0 || j < 0 || before[i].Type == after[j].Type {
			continue
		}
		if s.Withheld && mayLoseSome(before[i], after[j]) {
			return fmt.Errorf("%w: column %q would change from %s to %s, which may not hold all its values; add --type '%[2]s=%[3]s' to keep its type",
				core.ErrInvalid, s.Column, before[i].Type, after[j].Type)
		}
		for _, bound := range []string{s.Min, s.Max} {
			for part, wide := range parts(before[i], after[j]) { // a nested column has statistics if it holds a very far date
				if bound != "" && part.Type != wide.Type && !keeps(part.Type, wide.Type, bound) {
					if strings.HasSuffix(bound, "infinity") {
						bound = "any that may lie short of its " + bound
					} else if numeric(part.Type) { // a load's bounds are rounded
						bound = "one near " + bound
					}
					return fmt.Errorf("%w: column %q would change from %s to %s, which cannot hold all its values, such as %s; add --type '%[2]s=%[3]s' to keep its type",
						core.ErrInvalid, s.Column, before[i].Type, after[j].Type, bound)
				}
			}
		}
	}
	return nil
}

// CheckSpelling refuses splits in which a job would not find a column or a field under the table's name for it.
func CheckSpelling(splits, table []piece.Column) error {
	for own, its := range pairs(splits, table) {
		for part, named := range parts(own, its) {
			if !sqltext.SameName(part.Name, named.Name) {
				return fmt.Errorf("%w: some files spell %q as %q; add those of one spelling first, and then the others", core.ErrInvalid, named.Name, part.Name)
			}
		}
	}
	return nil
}

// pairs gives each of some columns with its namesake among others.
func pairs(some, others []piece.Column) iter.Seq2[piece.Column, piece.Column] {
	return func(yield func(a, b piece.Column) bool) {
		for i, c := range some {
			if i >= len(others) || others[i].Name != c.Name { // or else they are in one order, as they mostly are
				i = slices.IndexFunc(others, func(d piece.Column) bool { return strings.EqualFold(c.Name, d.Name) })
			}
			if i >= 0 && !yield(c, others[i]) {
				return
			}
		}
	}
}

// parts gives two columns, and then each element, value or field within the first with its place in the second.
func parts(a, b piece.Column) iter.Seq2[piece.Column, piece.Column] {
	return func(yield func(a, b piece.Column) bool) {
		if !yield(a, b) || a.Type == b.Type {
			return
		}
		for x, y := range pairs(inner(a.Type), inner(b.Type)) {
			for x, y := range parts(x, y) {
				if !yield(x, y) {
					return
				}
			}
		}
	}
}

// inner gives a STRUCT's fields, or a list's element or a map's value as one without a name.
func inner(typ string) (columns []piece.Column) {
	if element, ok := sqltext.Element(typ); ok {
		return []piece.Column{{Type: element}}
	} else if _, value, ok := sqltext.MapOf(typ); ok {
		return []piece.Column{{Type: value}}
	}
	for _, field := range sqltext.Fields(typ) {
		columns = append(columns, piece.Column{Name: field.Name, Type: field.Type})
	}
	return columns
}

// mayLose reports whether some value of one type would change in a wider one, or lie outside its range.
func mayLose(narrow, wide string) bool {
	whole, scale, exact := digitsOf(narrow)
	return exact && whole+scale > doubleDigits && wide == "DOUBLE" || wide == "TIMESTAMP_NS" && narrow != wide && narrow != unknown
}

// mayLoseSome is for a column whose bounds are not known. Some dates lie beyond every TIMESTAMP.
func mayLoseSome(narrow, wide piece.Column) bool {
	for a, b := range parts(narrow, wide) {
		if mayLose(a.Type, b.Type) || strings.HasPrefix(b.Type, "TIMESTAMP") && a.Type != b.Type && a.Type != unknown {
			return true
		}
	}
	return false
}

// keeps reports whether every value of one type, up to the bound, is the same in a wider type.
func keeps(narrow, wide, bound string) bool {
	const doubleBits = 53
	const firstNanoYear, endNanoYear, endMicroYear = 1678, 2262, 290_000
	_, scale, exact := digitsOf(narrow)
	value, _ := strconv.ParseFloat(bound, 64)
	digits, _, _ := strings.Cut(bound, "-")
	year, _ := strconv.Atoi(digits)
	switch {
	case wide == "TIMESTAMP_NS": // a bound of infinity has no year, and shows nothing of the dates within it
		return firstNanoYear <= year && year < endNanoYear && !strings.Contains(bound, "(BC)")
	case strings.HasPrefix(wide, "TIMESTAMP"): // a DATE reaches further, either way
		return year < endMicroYear && !(narrow == "DATE" && strings.HasSuffix(bound, "infinity"))
	case wide != "DOUBLE" || !exact:
		return true
	case scale > 0:
		return math.Abs(value) < math.Pow10(doubleDigits-scale)
	}
	return math.Abs(value) < 1<<doubleBits
}

func integerOf(name string) *integer {
	if i := slices.IndexFunc(integers, func(n integer) bool { return n.name == name }); i >= 0 {
		return &integers[i]
	}
	return nil
}

// digitsOf counts an exact type's digits before and after the point.
func digitsOf(name string) (whole, scale int, ok bool) {
	if n := integerOf(name); n != nil {
		return n.digits, 0, true
	}
	var width int
	_, err := fmt.Sscanf(name, "DECIMAL(%d,%d)", &width, &scale)
	return width - scale, scale, err == nil && strings.HasSuffix(name, ")")
}

func numeric(name string) bool {
	_, _, exact := digitsOf(name)
	return exact || name == "FLOAT" || name == "DOUBLE"
}
