package rel

// A condition such as value::INT > 5 fails on some rows, and its author may count on a join or a subquery to have
// dropped those. Yet it should filter rows where they lie. So it is tried twice: Early, where a row on which it
// fails is kept, and Late, on the rows that the query really shows it.

import (
	"regexp"
	"slices"
	"strings"

	"braid/internal/plan/syntax"
)

// The operators of Early and Late.
const (
	EarlyOp = "early"
	LateOp  = "late"
)

// Early holds if a condition holds or fails.
func Early(cond *Expr) *Expr { return Form(EarlyOp, "(try("+Hole+" IS TRUE) IS NOT FALSE)", cond) }

// Late is the condition itself, marked so that no task may try it on rows that a step below drops.
func Late(cond *Expr) *Expr { return Form(LateOp, Hole, cond) }

// IsLate reports whether Late made the condition.
func (e *Expr) IsLate() bool { return e.Op == LateOp }

// AsWritten undoes Early.
func (e *Expr) AsWritten() *Expr {
	if e.Op == EarlyOp {
		return e.Args[0]
	}
	return e
}

var (
	// partial functions are defined for only some values of their arguments' types.
	partial = syntax.Set(`strptime make_date make_time make_timestamp ln log log2 log10 sqrt asin acos unhex from_hex from_base64 decode
		->> from_json json json_extract json_extract_string json_extract_path json_extract_path_text json_value json_array_length json_keys json_type json_contains`)
	narrowing = regexp.MustCompile(`(?i) AS (U?(TINY|SMALL)?INT|U?INTEGER|UBIGINT)\)$`)
)

// MayFail reports whether e is of a kind that often fails on some rows. Nearly any arithmetic could overflow, but that is not counted.
func (e *Expr) MayFail() bool {
	isLoose := func(c *Column) bool {
		return c != nil && (c.Type == "VARCHAR" || c.Type == "JSON" || c.Type == "VARIANT" || strings.HasPrefix(c.Type, "UNION("))
	}
	switch {
	case e.Op == "try", e.Op == EarlyOp, len(e.Args) == 0, e.IsConstant():
		return false
	case partial[e.Op], e.Op == CastOp && (narrowing.MatchString(e.form) || slices.ContainsFunc(Uses(e), isLoose)):
		return true
	case mirrored[e.Op] != "", e.Op == InOp, e.Op == Between: // where text is cast to the number that it is compared with
		isNumber := func(arg *Expr) bool { return arg.Op == Literal && !arg.IsText() && arg.Value != "" }
		if slices.ContainsFunc(e.Args, isNumber) && slices.ContainsFunc(e.Args, func(arg *Expr) bool { return isLoose(arg.Column) }) {
			return true
		}
	}
	return slices.ContainsFunc(e.Args, (*Expr).MayFail)
}

var truths = syntax.Set("~~ !~~ ~~* !~~* contains starts_with regexp_matches regexp_full_match " + EarlyOp)

// MayFailAsCondition is MayFail, and also counts the cast of a condition's value to BOOLEAN.
func (t *Typist) MayFailAsCondition(cond *Expr) bool {
	if cond.MayFail() {
		return true
	}
	if cond.IsConstant() || truths[cond.Op] || mirrored[cond.Op] != "" || slices.Contains([]string{AndOp, OrOp, NotOp, InOp, Between, IsNull, IsNotNull, Same}, cond.Op) {
		return false
	}
	value := t.Name(cond)
	return t.Type(value) == nil && value.Type != "BOOLEAN"
}
