// Package drift records which changes of type would alter none of a table's stored values.
//
// A column's bounds show that for numbers at the top level. They do not for an integer inside a STRUCT,
// or for a column that has only NULLs. So whoever converts a file lists the widenings that its values
// allow, and a table keeps those that all its loads have allowed. What is not listed is not allowed, so rows
// that nobody has looked at keep their types. See journal/type-drift.md.
//
// No value becomes text, even if it would be printed as before, since text is compared and sorted by other rules.
// Only a user who names the type can have that, for UUIDs.
package drift

import (
	"slices"
	"strconv"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// A Target is what a place may become.
type Target string

const (
	// Double is for nested integers that all lie within 2⁵³.
	Double Target = "DOUBLE"
	// Any is for a column that has only NULLs.
	Any Target = "ANY"
	// Text is a load's word that its user wants text in the place of a column's UUIDs. No table keeps it.
	Text Target = "TEXT"
)

const noType = `"NULL"`

// A Place is a column, or a field, an element or a map's value within one.
type Place struct {
	// Path has the quoted names that lead to it, in lower case, with an empty one for an element or a value. It is stored.
	Path string
	Type string
}

// PlaceOf gives the place that a whole column is.
func PlaceOf(c piece.Column) Place { return Place{strconv.Quote(strings.ToLower(c.Name)), c.Type} }

// WithInner spells the place's type with other types for the places just within it. A name is empty unless it is a field's.
func (p Place) WithInner(change func(name string, inner Place) string) string {
	within := func(name, typ string) string {
		return change(name, Place{p.Path + "." + strconv.Quote(strings.ToLower(name)), typ})
	}
	if element, isList := sqltext.Element(p.Type); isList {
		return within("", element) + p.Type[len(element):]
	} else if key, value, isMap := sqltext.MapOf(p.Type); isMap {
		return "MAP(" + key + ", " + within("", value) + ")"
	}
	var fields []string
	for _, f := range sqltext.Fields(p.Type) {
		fields = append(fields, f.Spelled+" "+within(f.Name, f.Type))
	}
	if len(fields) == 0 {
		return p.Type
	}
	return "STRUCT(" + strings.Join(fields, ", ") + ")"
}

// All lists the place, and then every place within it.
func (p Place) All() []Place {
	all := []Place{p}
	p.WithInner(func(_ string, inner Place) string {
		all = append(all, inner.All()...)
		return ""
	})
	return all
}

// To names a widening of the place.
func (p Place) To(target Target) string { return p.Path + " " + string(target) }

// Widenings are sorted, and each is from Place.To.
type Widenings []string

// Allow reports whether a place may become the target.
func (w Widenings) Allow(p Place, target Target) bool { return w.has(p.To(target)) }

func (w Widenings) has(widening string) bool {
	_, found := slices.BinarySearch(w, widening)
	return found
}

// AllowedBy gives the widenings of some columns that each of the lists has. Without lists there are no rows, which allow all.
func AllowedBy(columns []piece.Column, lists ...Widenings) Widenings {
	return choose(columns, func(_, p Place, target Target) bool {
		widening := p.To(target)
		return !slices.ContainsFunc(lists, func(w Widenings) bool { return !w.has(widening) })
	})
}

func choose(columns []piece.Column, keep func(column, p Place, target Target) bool) (kept Widenings) {
	for _, c := range columns {
		column := PlaceOf(c)
		for _, p := range column.All() {
			for _, target := range []Target{Double, Any} {
				if p.Suits(target, p == column) && keep(column, p, target) {
					kept = append(kept, p.To(target))
				}
			}
		}
	}
	slices.Sort(kept)
	return kept
}

// Suits reports whether the place's type is one of those that the target is for.
func (p Place) Suits(target Target, isColumn bool) bool {
	if target == Double {
		return !isColumn && (strings.HasSuffix(p.Type, "INT") || strings.HasSuffix(p.Type, "INTEGER"))
	}
	return isColumn && p.Type != noType
}

// A Schema is the columns of some rows, and the widenings that their values allow.
type Schema struct {
	Columns   []piece.Column
	Widenings Widenings
}

// Merge gives the widenings that two sets of rows allow together, once they have the agreed columns.
func Merge(agreed []piece.Column, a, b Schema) Widenings {
	if len(a.Widenings)+len(b.Widenings) == 0 {
		return nil
	}
	byA, byB := a.allows(), b.allows()
	return choose(agreed, func(column, p Place, target Target) bool { return byA(column, p, target) && byB(column, p, target) })
}

// allows is also true of a place in which the rows have no value.
func (s Schema) allows() func(column, p Place, target Target) bool {
	typed := map[string]bool{}
	for _, c := range s.Columns {
		for _, p := range PlaceOf(c).All() {
			typed[p.Path] = typed[p.Path] || p.Type != noType
		}
	}
	return func(column, p Place, target Target) bool {
		return !typed[p.Path] || s.Widenings.Allow(p, target) || s.Widenings.Allow(column, Any)
	}
}

// Toward gives a column's type with DOUBLE wherever another column has a float, as far as that is allowed.
func (w Widenings) Toward(own, other piece.Column) string {
	others := map[string]string{}
	for _, p := range PlaceOf(other).All() {
		others[p.Path] = p.Type
	}
	var widen func(string, Place) string
	widen = func(_ string, p Place) string {
		if theirs := others[p.Path]; (theirs == "DOUBLE" || theirs == "FLOAT") && w.Allow(p, Double) {
			return "DOUBLE"
		}
		return p.WithInner(widen)
	}
	return widen("", PlaceOf(own))
}

// WithText gives a column's type with VARCHAR for each UUID where another column has VARCHAR.
func WithText(own, other piece.Column) string {
	return sqltext.WithPaired(own.Type, other.Type, func(ours, theirs string) string {
		if ours == "UUID" && theirs == "VARCHAR" {
			return theirs
		}
		return ours
	})
}
