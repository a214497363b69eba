package reach

// This file tries a condition on a range of times, as a partition of an Iceberg table is, by a few samples of the range.

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"braid/internal/base/lazy"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
	"braid/internal/plan/workaround"
)

const day = 24 * time.Hour

var (
	ofTheDay    = syntax.Set("date year month day dayofmonth dayofweek dayofyear isodow isoyear week weekday weekofyear yearweek quarter dayname monthname last_day")
	byPart      = syntax.Set("date_trunc datetrunc date_part datepart")
	partsOfDate = syntax.Set("year quarter month week day dow isodow doy")
	dateFormat  = lazy.Regexp(`^([^%]|%-?[YymdjaAbB])*$`)
	// timeFormat gives text that sorts as the times do.
	timeFormat = lazy.Regexp(`^%Y([^%]?%m([^%]?%d([^%]?%H([^%]?%M([^%]?%S)?)?)?)?)?$`)
	datePrefix = lazy.Regexp(`^[0-9-]{1,10}%$`)
	sinceEpoch = syntax.Set("epoch epoch_ms epoch_us epoch_ns")
	// sinceEver are the parts of a time that never begin again.
	sinceEver   = syntax.Set("year epoch")
	differences = syntax.Set("date_diff datediff date_sub datesub")
)

// operands lists those of a cast or a call.
func operands(e syntax.Node) (all []syntax.Node) {
	if e.Text("class") == "CAST" {
		return []syntax.Node{e.Child("child")}
	}
	for _, argument := range e.Children("arguments") {
		all = append(all, argument.Child("expression"))
	}
	return all
}

func reads(e syntax.Node, column string) bool { return slices.Contains(columnsOf(e), column) }

func isColumn(e syntax.Node, column string) bool {
	return workaround.Unwrapped(e).Text("class") == "COLUMN_REF" && reads(e, column)
}

func castsTo(e syntax.Node) string { return strings.ToUpper(e.Child("type_expr").Text("type_name")) }

func literal(e syntax.Node) string { return e.Child("literal").Text("text") }

// showsAtSamples reports whether a condition that holds anywhere in a range must hold at its start, its middle or its end.
func showsAtSamples(cond syntax.Node, column string, length time.Duration) bool {
	compared := cond
	if cond.Text("type") == "OPERATOR_NOT" { // the opposite of a bound is a bound too
		compared = cond.Children("children")[0]
	}
	switch compared.Text("type") {
	case "COMPARE_LESSTHAN", "COMPARE_LESSTHANOREQUALTO", "COMPARE_GREATERTHAN", "COMPARE_GREATERTHANOREQUALTO":
		left, right := compared.Child("left"), compared.Child("right")
		if keepsOrder(left, column) && !reads(right, column) || keepsOrder(right, column) && !reads(left, column) {
			return true
		}
	}
	// A day in UTC overlaps at most three local ones, and a sample falls in each.
	steady := length <= day
	cond.Walk(func(e syntax.Node) bool {
		steady = steady && !isColumn(e, column)
		return steady && !isSteady(e, column, length)
	})
	return steady
}

// isSteady reports whether an expression is a function of the column's date or, within an hour, of its hour.
func isSteady(e syntax.Node, column string, length time.Duration) bool {
	name, args := syntax.Fold(e.Text("function_name")), operands(e)
	switch {
	case len(args) == 1 && isColumn(args[0], column):
		return castsTo(e) == "DATE" || ofTheDay[name] || name == "hour" && length <= time.Hour
	case len(args) > 1 && isText(args[0], column):
		return takesOnlyTheDate(name, args[1:])
	case len(args) == 2 && byPart[name] && isColumn(args[1], column):
		return partsOfDate[syntax.Fold(literal(args[0]))] || syntax.Fold(literal(args[0])) == "hour" && length <= time.Hour
	}
	return len(args) == 2 && name == "strftime" && isColumn(args[0], column) && literal(args[1]) != "" && dateFormat.MatchString(literal(args[1]))
}

func isText(e syntax.Node, column string) bool {
	return (castsTo(e) == "VARCHAR" || castsTo(e) == "TEXT") && isColumn(e.Child("child"), column)
}

// takesOnlyTheDate reports whether a function of a time's text, with these further arguments, looks at no more than its first ten characters.
func takesOnlyTheDate(function string, args []syntax.Node) bool {
	switch function {
	case "~~": // LIKE
		return datePrefix.MatchString(literal(args[0]))
	case "starts_with", "prefix":
		return datePrefix.MatchString(literal(args[0]) + "%")
	}
	length, isPrefix := prefixTaken(function, args)
	return isPrefix && length <= len(time.DateOnly)
}

// prefixTaken says how many characters a function takes from the start of a text, given its further arguments.
func prefixTaken(function string, args []syntax.Node) (length int, isPrefix bool) {
	length, err := strconv.Atoi(literal(args[len(args)-1]))
	fromStart := function == "left" || (function == "substr" || function == "substring") && len(args) == 2 && literal(args[0]) == "1"
	return length, fromStart && err == nil && length >= 0
}

// keepsOrder reports whether an expression never falls as the column rises, or else never rises.
func keepsOrder(e syntax.Node, column string) bool {
	e = workaround.Unwrapped(e)
	name, args := syntax.Fold(e.Text("function_name")), operands(e)
	switch {
	case e.Text("type") == "OPERATOR_COALESCE": // no row in a range lacks its time
		return isColumn(e.Children("children")[0], column)
	case len(args) == 1 && (castsTo(e) == "DATE" || castsTo(e) == "BIGINT" || strings.HasPrefix(castsTo(e), "TIMESTAMP") || name == "date" || name == "year"):
		return keepsOrder(args[0], column)
	case len(args) == 2 && (name == "date_trunc" || name == "datetrunc" || name == "time_bucket" || name == "timezone"):
		return !reads(args[0], column) && keepsOrder(args[1], column)
	case len(args) == 3 && name == "time_bucket": // with a zone, an origin or an offset
		return !reads(args[0], column) && keepsOrder(args[1], column) && !reads(args[2], column)
	case len(args) == 2 && (name == "date_part" || name == "datepart"):
		return sinceEver[syntax.Fold(literal(args[0]))] && keepsOrder(args[1], column)
	case len(args) == 1 && sinceEpoch[name], len(args) == 2 && name == "strftime" && timeFormat.MatchString(literal(args[1])):
		return keepsOrder(args[0], column)
	case len(args) == 3 && differences[name] && !reads(args[0], column):
		return eitherKeepsOrder(args[1], args[2], column)
	case len(args) == 2 && (name == "+" || name == "-" || name == "date_add"):
		return eitherKeepsOrder(args[0], args[1], column)
	case len(args) == 2 && (name == "/" || name == "//"):
		return keepsOrder(args[0], column) && !reads(args[1], column)
	case len(args) > 1 && isText(args[0], column):
		_, isPrefix := prefixTaken(name, args[1:])
		return isPrefix
	}
	return isColumn(e, column)
}

// eitherKeepsOrder reports whether one of two operands keeps the order, and the other does not read the column.
func eitherKeepsOrder(a, b syntax.Node, column string) bool {
	return !reads(b, column) && keepsOrder(a, column) || !reads(a, column) && keepsOrder(b, column)
}

// asBounds writes =, IN or BETWEEN as bounds, of which each may hold at another end of a range. It gives nil for any other condition.
func asBounds(cond syntax.Node, column string) syntax.Node {
	switch children := cond.Children("children"); {
	case cond.Text("type") == "COMPARE_EQUAL":
		return between(cond.Child("left"), cond.Child("right"), cond.Child("right"))
	case cond.Text("type") == "COMPARE_BETWEEN":
		return between(cond.Child("input"), cond.Child("lower"), cond.Child("upper"))
	case cond.Text("type") == "COMPARE_IN" && keepsOrder(children[0], column):
		return anyOf(rel.Each(children[1:], func(value syntax.Node) syntax.Node { return between(children[0], value, value) })...)
	}
	return nil
}
