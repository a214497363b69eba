package split

// This file has a small stage tell the planner its values, and turns those into conditions.

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
)

// A partSummary is what summarySQL gives for one part.
type partSummary struct {
	Rows    int64
	Columns map[string]*valueSet // by their names in the stage
}

// A valueSet describes a column's values other than NULL.
type valueSet struct {
	// Values has them all, in order, or else only the least and the greatest. One that cannot be written as a literal is nil.
	Values []*string
	// Bounds says that it is only those two, and Dense that every value between them is there.
	Bounds, Dense bool
}

// summarySQL writes a piece.Stage.Summary of some of a stage's columns.
func summarySQL(columns []piece.Column) string {
	sets := rel.Each(columns, func(c piece.Column) string {
		dense := "false"
		if rel.IsInteger(c.Type) || c.Type == "DATE" {
			dense = "count(*) > 2 AND max(v) - (count(*) - 1)::INTEGER = min(v)"
		}
		bounds := fmt.Sprintf("count(*) > %d OR %s", maxSummarized, dense)
		literal := fmt.Sprintf("if(TRY_CAST(x::VARCHAR AS %s) = x AND strlen(x::VARCHAR) <= %d AND NOT contains(x::VARCHAR, chr(0)), x::VARCHAR, NULL)", c.Type, maxLiteralBytes)
		return fmt.Sprintf("'%[1]s': (SELECT {'Values': list_transform(if(Bounds, ends, listed), lambda x: %[2]s), 'Bounds': Bounds, 'Dense': Dense} FROM "+
			"(SELECT %[3]s AS Bounds, %[4]s AS Dense, [min(v), max(v)] AS ends, min(v, %[5]d) AS listed FROM (SELECT DISTINCT %[1]s AS v FROM part WHERE %[1]s IS NOT NULL)))",
			c.Name, literal, bounds, dense, maxSummarized)
	})
	return "SELECT to_json({'Rows': (SELECT count(*) FROM part), 'Columns': {" + strings.Join(sets, ", ") + "}})"
}

// A finding is what a finished stage has told of its rows.
type finding struct {
	rows int64
	sets map[*rel.Column][]valueSet // one for each part; only for the columns that all of them describe
}

// findingOf reads a stage's summaries. Its columns have other names in the query, which are given in the same order.
func findingOf(seen piece.Observed, stored []piece.Column, columns []*rel.Column) finding {
	f := finding{sets: map[*rel.Column][]valueSet{}}
	parts := make([]partSummary, len(seen.Summaries))
	for i, text := range seen.Summaries {
		if json.Unmarshal([]byte(text), &parts[i]) != nil {
			return finding{}
		}
		f.rows += parts[i].Rows
	}
	for i, c := range columns {
		sets := rel.Each(parts, func(part partSummary) *valueSet { return part.Columns[stored[i].Name] })
		if len(sets) > 0 && rel.All(sets, func(set *valueSet) bool { return set != nil && !slices.Contains(set.Values, nil) }) {
			f.sets[c] = rel.Each(sets, func(set *valueSet) valueSet { return *set })
		}
	}
	return f
}

// constant gives a column's value in the only row, or NULL if there is none. It gives nil if that is not known.
func (f finding) constant(c *rel.Column) *rel.Expr {
	if f.rows > 1 || f.sets[c] == nil {
		return nil
	}
	for _, set := range f.sets[c] {
		if len(set.Values) > 0 {
			return rel.Cast(rel.Text(*set.Values[0]), c.Type)
		}
	}
	return rel.Cast(rel.SQL("NULL"), c.Type)
}

// never is the condition of an empty set.
var never = rel.Constant("false", "false")

// among gives conditions that an operand meets if its value is one of the key's. If they are exact, it meets them only then.
func (f finding) among(operand *rel.Expr, key *rel.Column) (conds []*rel.Expr, exact bool) {
	if f.sets[key] == nil {
		return nil, false
	}
	literal := func(value *string) *rel.Expr {
		if key.Type == "VARCHAR" { // only bare text is compared with a split's bounds
			return rel.Text(*value)
		}
		return rel.Cast(rel.Text(*value), key.Type)
	}
	sets := rel.Keep(f.sets[key], func(set valueSet) bool { return len(set.Values) > 0 })
	var listed, choices []*rel.Expr
	exact = true
	for _, set := range sets {
		if values := rel.Each(set.Values, literal); set.Bounds || len(listed)+len(values) > maxSummarized {
			choices = append(choices, rel.And(rel.Infix(">=", operand, values[0]), rel.Infix("<=", operand, values[len(values)-1])))
			exact = exact && set.Dense
		} else {
			listed = append(listed, values...)
		}
	}
	switch {
	case len(sets) == 0:
		return []*rel.Expr{never}, true
	case len(listed) == 1:
		choices = append(choices, rel.Infix("=", operand, listed[0]))
	case len(listed) > 1:
		choices = append(choices, rel.In(operand, listed...))
	}
	return rel.Conjuncts(rel.Or(choices...)), exact
}
