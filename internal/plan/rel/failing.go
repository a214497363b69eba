package rel

// A condition such as value::INT > 5 fails on some rows, and its author may count on a join or a subquery to have
// dropped those. Yet it should filter rows where they lie. So it is tried twice: Early, where a row on which it
// fails is kept, and Late, on the rows that the query really shows it.

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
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

// uncaught has, by function, the arguments whose bad values raise a kind of error that try() lets through:
// a pattern that ends with its escape character, an unknown time zone, or a unit or period that does not fit.
var uncaught = map[string][]int{
	"like_escape": {1}, "not_like_escape": {1}, "ilike_escape": {1}, "not_ilike_escape": {1}, "timezone": {0}, "make_timestamptz": {6}, "time_bucket": {0, 2},
	"date_part": {0}, "datepart": {0}, "date_trunc": {0}, "datetrunc": {0}, "date_diff": {0}, "datediff": {0}, "date_sub": {0}, "datesub": {0},
}

// EscapesTry reports whether e may fail even as Early.
func (e *Expr) EscapesTry() bool {
	return e.Any(func(call *Expr) bool {
		parsesZone := strings.HasSuffix(call.Op, "strptime") && strings.Contains(call.String(), "%Z")
		return parsesZone || slices.ContainsFunc(uncaught[call.Op], func(i int) bool { return i < len(call.Args) && !call.Args[i].IsConstant() })
	})
}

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
	// total functions have a value for all arguments of the types that DuckDB binds them to.
	total = syntax.Set(`~~ !~~ ~~* !~~* ^@ || contains starts_with ends_with prefix suffix concat concat_ws lower upper lcase ucase trim ltrim rtrim
		length len strlen strpos instr position replace reverse split_part string_split md5 sha256 hash isnan isinf isfinite floor ceil ceiling sign
		year quarter month week day dayofweek dayofyear hour minute second row struct_pack struct_extract`)
	// guided functions are total if all arguments but the first are constants, such as a pattern. A bad one fails on every row.
	guided = syntax.Set("regexp_matches regexp_full_match regexp_extract regexp_replace substring substr left right")
	// calendrical functions are total if their unit or format, which is the argument that is text, is a constant.
	calendrical = syntax.Set("date_part date_trunc strftime")
	// unifying operators first cast all their operands to one type.
	unifying = syntax.Set("= <> < <= > >= coalesce least greatest nullif list_value " + InOp + " " + Between)
	// integerDigits has the most digits that a value of each type has.
	integerDigits = map[string]int{
		"TINYINT": 3, "UTINYINT": 3, "SMALLINT": 5, "USMALLINT": 5, "INTEGER": 10, "UINTEGER": 10, "BIGINT": 19, "UBIGINT": 20, "HUGEINT": 39,
	}
)

// MayFail reports whether e might fail on some rows. It says no only of what it knows, since
// a wrong yes merely has an expression computed twice.
func (t *Typist) MayFail(e *Expr) bool {
	switch {
	case e.Column != nil, e.IsConstant(), e.Op == "try", e.Op == EarlyOp:
		return false
	case slices.ContainsFunc(e.Args, t.MayFail):
		return true
	}
	return !t.isTotal(e)
}

// MayFailAsCondition is MayFail, and also counts the cast of a condition's value to BOOLEAN.
func (t *Typist) MayFailAsCondition(cond *Expr) bool {
	return t.MayFail(cond) || !t.isTruth(cond)
}

func (t *Typist) isTruth(e *Expr) bool {
	return e.IsConstant() || mirrored[e.Op] != "" || slices.Contains([]string{AndOp, OrOp, NotOp, InOp, Between, IsNull, IsNotNull, Same, EarlyOp}, e.Op) ||
		t.typeOf(e) == "BOOLEAN"
}

// isTotal reports whether an expression's own operator has a value for all that its arguments can be.
func (t *Typist) isTotal(e *Expr) bool {
	switch {
	case total[e.Op], e.Op == IsNull, e.Op == IsNotNull, strings.HasPrefix(e.form, "TRY_CAST("), strings.HasPrefix(e.form, "("+Hole+")."):
		return true
	case guided[e.Op]:
		return All(e.Args[1:], (*Expr).IsConstant)
	case calendrical[e.Op]:
		return All(e.Args, func(arg *Expr) bool { return arg.IsConstant() || family(t.typeOf(arg)) == "instant" })
	case e.Op == AndOp, e.Op == OrOp, e.Op == NotOp:
		return All(e.Args, t.isTruth)
	case unifying[e.Op], e.Op == Same:
		return t.areAlike(e.Args)
	case e.Op == CastOp:
		return holdsAll(t.typeOf(e), t.typeOf(e.Args[0]))
	case strings.HasPrefix(e.form, "CASE WHEN "):
		var values []*Expr
		for i, before := range strings.Split(e.form, Hole)[:len(e.Args)] {
			if !strings.HasSuffix(before, "WHEN ") {
				values = append(values, e.Args[i])
			} else if !t.isTruth(e.Args[i]) {
				return false
			}
		}
		return t.areAlike(values)
	case e.Op == "round": // to tens or more, it can overflow
		places, err := strconv.Atoi(e.Args[len(e.Args)-1].Value)
		return len(e.Args) == 1 || err == nil && places >= 0
	case e.Op == "/":
		return IsFloat(t.typeOf(e))
	case e.Op == "%", e.Op == "//":
		divisor, _ := strconv.Atoi(e.Args[1].Value)
		return divisor > 0
	case e.Op == "+", e.Op == "-", e.Op == "*":
		// DuckDB gives a DECIMAL result all the digits that it can need, unless those would pass 18 or 38.
		typ := t.typeOf(e)
		width := wholeDigits(typ) + placesOf(typ)
		return IsFloat(typ) || IsDecimal(typ) && width != 18 && width != 38
	}
	return false
}

// holdsAll reports whether every value of one type can be cast to another.
func holdsAll(to, from string) bool {
	switch {
	case to == "" || from == "":
		return false
	case to == from, to == "VARCHAR", family(to) == "instant" && family(from) == "instant":
		return true
	case family(from) != "number" || IsFloat(from):
		return from == "FLOAT" && to == "DOUBLE"
	case IsDecimal(to):
		return wholeDigits(to) >= wholeDigits(from) && placesOf(to) >= placesOf(from)
	}
	return IsFloat(to) || IsInteger(to) && !strings.HasPrefix(to, "U") && wholeDigits(to) > wholeDigits(from)+min(1, placesOf(from))
}

// wholeDigits counts the digits that an integer or a DECIMAL may have before the point.
func wholeDigits(typ string) int {
	var width int
	_, _ = fmt.Sscanf(typ, "DECIMAL(%d", &width)
	return cmp.Or(integerDigits[typ], width-placesOf(typ))
}

// areAlike reports whether values are of one kind, so that none is parsed to be compared with another.
// A string literal takes the others' type, and if it cannot, it fails on every row.
func (t *Typist) areAlike(values []*Expr) bool {
	var kinds []string
	var whole, places int
	for _, value := range values {
		if _, err := strconv.ParseFloat(value.Value, 64); err == nil && !value.IsText() {
			before, after, _ := strings.Cut(value.Value, ".")
			kinds, whole, places = append(kinds, "number"), max(whole, len(before)), max(places, len(after))
		} else if !value.IsText() {
			typ := t.typeOf(value)
			kinds, whole, places = append(kinds, cmp.Or(family(typ), typ)), max(whole, wholeDigits(typ)), max(places, placesOf(typ))
		}
	}
	if places > 0 && whole+places > 38 { // no DECIMAL holds them all
		return false
	}
	kinds = slices.Compact(slices.DeleteFunc(kinds, func(kind string) bool { return kind == `"NULL"` }))
	return len(kinds) <= 1 && !slices.Contains(kinds, "") && !slices.Contains(kinds, "VARIANT")
}

// typeOf is empty if DuckDB cannot type the expression by itself.
func (t *Typist) typeOf(e *Expr) string {
	if e.Column != nil {
		return e.Column.Type
	}
	if _, types, err := t.Describe(fmt.Sprintf("SELECT %s FROM (%s)", e, Stub(Uses(e)))); err == nil && len(types) == 1 {
		return types[0]
	}
	return ""
}
