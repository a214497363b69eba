package rel

import (
	"fmt"
	"strings"
)

const choice = "CASE WHEN " + Hole + " THEN " + Hole + " ELSE " + Hole + " END"

// Choose is a CASE with one condition.
func Choose(cond, then, otherwise *Expr) *Expr { return Form("", choice, cond, then, otherwise) }

// IsChoice reports whether e has the arguments of Choose, and their meaning.
func (e *Expr) IsChoice() bool {
	return e.form == choice || strings.EqualFold(e.Op, "if") && len(e.Args) == 3
}

// Struct packs columns into fields that are named by their places.
func Struct(columns []*Column) *Expr {
	fields := make([]string, len(columns))
	for i := range fields {
		fields[i] = fmt.Sprintf("v%d: ?", i)
	}
	return SQL("{"+strings.Join(fields, ", ")+"}", Refs(columns)...)
}

// Field takes one out of what Struct has packed.
func Field(packed *Expr, place int) *Expr { return SQL(fmt.Sprint("(?).v", place), packed) }
