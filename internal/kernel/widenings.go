package kernel

// This file finds the changes of type that a split's values allow; see package drift.

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/drift"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// addWidenings lists none for a column that a folder gives, or whose type the user has named.
func (v converter) addWidenings(split *Converted) error {
	isEmpty := map[string]bool{}
	for _, s := range split.Stats {
		isEmpty[s.Column] = s.Nulls == split.Rows
	}
	for i, c := range v.Columns {
		if _, inFolder := v.fixed[strings.ToLower(c.Name)]; inFolder || v.declares(c.Name) {
			continue
		}
		column := drift.PlaceOf(c)
		if isEmpty[c.Name] && !v.hasBlanks[i] {
			split.Widenings = append(split.Widenings, column.To(drift.Any))
		}
		small, err := v.smallIntegers(split.Path, c)
		if err != nil {
			return err
		}
		split.Widenings = append(split.Widenings, small...)
	}
	slices.Sort(split.Widenings)
	return nil
}

// smallIntegers gives a widening for each place within a column whose integers a DOUBLE holds.
func (c clerk) smallIntegers(path string, column piece.Column) (found []string, _ error) {
	all, value := testsWithin(drift.PlaceOf(column), "whole"), sqltext.Name(column.Name)
	if len(all) == 0 {
		return nil, nil
	}
	if own, err := c.describe(ownRows(path)); err != nil {
		return nil, err
	} else if !slices.Contains(own, column) { // the list makes DuckDB read it whole, and find its fields by name; see readFields
		value = "[" + value + "][1]"
	}
	for some := range slices.Chunk(all, columnsAtOnce) {
		tests := join(some, func(_ int, t integerTest) string { return "bool_or(" + t.isLarge + ") IS TRUE" })
		rows, err := c.db.Select(fmt.Sprintf("SELECT %s FROM (SELECT %s AS whole %s)",
			tests, value, readParquet(literally([]string{path}), []piece.Column{column})))
		if err != nil {
			return nil, err
		}
		for i, t := range some {
			if rows[0][i] == "false" {
				found = append(found, t.place.To(drift.Double))
			}
		}
	}
	return found, nil
}

// An integerTest is SQL that is true of a row with an integer in some place that a DOUBLE may round.
type integerTest struct {
	place   drift.Place
	isLarge string
}

// testsWithin has one for each integer that lies within a place, given SQL for the place's value.
func testsWithin(p drift.Place, value string) (tests []integerTest) {
	p.WithInner(func(field string, inner drift.Place) string {
		each, list := fmt.Sprint("element", len(inner.Path)), value
		if _, isList := sqltext.Element(p.Type); !isList && strings.HasPrefix(p.Type, "MAP(") {
			list = "map_values(" + value + ")"
		} else if !isList {
			each, list = fmt.Sprintf("struct_extract(%s, %s)", value, sqltext.Quote(field)), ""
		}
		found := testsWithin(inner, each)
		if inner.Suits(drift.Double, false) {
			found = []integerTest{{inner, fmt.Sprintf("abs(%s::DOUBLE) >= %d", each, int64(1)<<53)}}
		}
		for _, t := range found {
			if list != "" {
				t.isLarge = fmt.Sprintf("list_contains(list_transform(%s, lambda %s: %s), true)", list, each, t.isLarge)
			}
			tests = append(tests, t)
		}
		return ""
	})
	return tests
}
