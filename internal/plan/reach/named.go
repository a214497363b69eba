package reach

// This file finds the values of a column that a filter names, where no calendar says which to try. It takes the filter's own constants,
// and keeps those that some part of the filter picks out: the part holds for them, and for none of the values around them or begun. So it
// does not matter how the part is written, and a pattern or an open range, whose constants need not be anybody's partition, names nothing.

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

var (
	escaper      = strings.NewReplacer("%", "%25", "/", "%2F")
	wildcards    = lazy.Regexp(`[^\pL\pN]`)
	shortNumber  = lazy.Regexp(`^[-+]?\d{0,40}\.?\d{1,40}([eE][-+]?\d\d?)?$`)
	valueClasses = syntax.Set("CONSTANT CAST FUNCTION OPERATOR CASE COLUMN_REF")
	opposites    = map[string]string{"+": "-", "-": "+", "*": "//"}
)

// A Sequence says which values of a column lie between two others.
type Sequence int

// A column that is no sequence has values at no known distance from each other.
const (
	NoSequence Sequence = iota
	Days
	Numbers
)

// Named lists, as column=value, the values that the filter names. Other conditions may yet rule some out.
// Begun has the column's values so far, in the same form. If they are a sequence, a range with two ends names each value in it.
func (f Filter) Named(ask syntax.Ask, column piece.Column, begun []string, sequence Sequence) []string {
	columns, all := []piece.Column{column}, allOf(f.conds...)
	n := naming{Filter: f, ask: ask, column: column}
	leaves := n.leaves(all)
	constants := n.constantsIn(leaves)
	spelled := n.fitting(constants)
	if len(spelled) == 0 {
		return nil
	}
	if solved := append(n.solved(leaves, spelled), n.interpolated(leaves, constants)...); len(solved) > 0 {
		spelled = n.fitting(append(solved, spelled...))
	}
	var around []string
	if sequence == Numbers {
		spelled = withNumbersBetween(spelled)
	}
	if sequence == Days {
		spelled, around = withDaysBetween(spelled), daysAround(spelled)
	} else {
		around = n.fitting(valuesAround(spelled))
	}
	candidates := n.terms(spelled)
	isCandidate := setOf(candidates)
	others := rel.Keep(n.terms(around), func(term string) bool { return !isCandidate[term] && len(factsOf(term, columnsByName(columns))) > 0 })
	unspelled := n.unspelled(begun, spelled)
	var pickedBy func(part syntax.Node) []string
	pickedBy = func(part syntax.Node) []string {
		passed := n.passing(part, slices.Concat(candidates, others))
		if !slices.ContainsFunc(passed, func(term string) bool { return !isCandidate[term] }) && (len(passed) == 0 || !n.holdsForAny(part, unspelled)) {
			return passed
		}
		// An optional filter that is switched off, as in 'all' = 'all' OR city = 'Paris', asks for no value in particular.
		if part.Text("type") == "CONJUNCTION_OR" && slices.ContainsFunc(part.Children("children"), func(e syntax.Node) bool { return isConstant(e) && n.holdsForAny(e, candidates[:1]) }) {
			return nil
		}
		return slices.Concat(rel.Each(n.parts(part), pickedBy)...)
	}
	return pickedBy(all)
}

// Respelled maps each of some terms, column=value, to the one that Named would give for its value. It leaves out those that the column cannot hold.
func Respelled(ask syntax.Ask, column piece.Column, terms []string) map[string]string {
	termsOf, columns := map[string][]string{}, columnsByName([]piece.Column{column})
	for _, term := range terms {
		for _, f := range factsOf(term, columns) {
			termsOf[f.values[0]] = append(termsOf[f.values[0]], term)
		}
	}
	list, _ := json.Marshal(slices.Sorted(maps.Keys(termsOf))) // strings cannot fail
	rows, _ := ask(fmt.Sprintf(`SELECT written, TRY_CAST(written AS %s)::VARCHAR AS v FROM (SELECT unnest(from_json($1::VARCHAR, '["VARCHAR"]')) AS written) WHERE v IS NOT NULL`, column.Type), string(list))
	respelled := map[string]string{}
	for _, row := range rows {
		for _, term := range termsOf[row[0]] {
			respelled[term] = column.Name + "=" + escaper.Replace(row[1])
		}
	}
	return respelled
}

type naming struct {
	Filter
	ask    syntax.Ask
	column piece.Column
}

func (n naming) passing(cond syntax.Node, terms []string) []string {
	return Filter{[]syntax.Node{cond}, n.constants}.Passing(n.ask, []piece.Column{n.column}, terms)
}

// holdsForAny is false where a condition passes only because it could not be evaluated, for then its opposite passes too.
func (n naming) holdsForAny(cond syntax.Node, terms []string) bool {
	passed := n.passing(cond, terms)
	return len(n.passing(not(cond), passed)) < len(passed)
}

// unspelled keeps the begun values that are none of the filter's constants, however their folders spell them, as in month=01.
func (n naming) unspelled(begun, spelled []string) []string {
	plain := func(value string) string { return strings.TrimLeft(value, "0") }
	isSpelled := setOf(rel.Each(spelled, plain))
	var values []string
	for _, term := range slices.Compact(slices.Sorted(slices.Values(begun))) {
		for _, f := range factsOf(term, columnsByName([]piece.Column{n.column})) {
			values = append(values, f.values[0])
		}
	}
	return n.terms(rel.Keep(n.fitting(values), func(value string) bool { return !isSpelled[plain(value)] }))
}

func (n naming) terms(values []string) []string {
	return rel.Each(values, func(value string) string { return n.column.Name + "=" + escaper.Replace(value) })
}

// solved gives the values that arithmetic on the column turns into the spelled ones, as 2 for batch + 1 = 3.
func (n naming) solved(conds []syntax.Node, spelled []string) (values []string) {
	typ, undone := strings.Replace(n.column.Type, "VARCHAR", "BIGINT", 1), map[string]bool{}
	allOf(conds...).Walk(func(e syntax.Node) bool {
		if sql := n.undo(e, "spelled"); sql != "" && sql != "spelled" {
			undone[sql] = true
		}
		return true
	})
	for sql := range undone {
		if query, err := syntax.Parse(n.ask, fmt.Sprintf("SELECT try(%s) FROM (SELECT TRY_CAST(unnest(%s) AS %s) AS spelled)", sql, sqltext.List(spelled), typ)); err == nil {
			values = append(values, n.valuesOf(query, "(SELECT list(q) FROM (%s) q)")...)
		}
	}
	return values
}

// interpolated does the same for a column of whole numbers where undo cannot, as for -batch = -2, batch + 0.5 = 2.5 or batch + batch = 4.
// It takes each piece of arithmetic for a straight line through its results for 0 and 1. A wrong guess fails the trial, like any other candidate.
func (n naming) interpolated(conds []syntax.Node, constants []string) (values []string) {
	if !strings.HasSuffix(n.column.Type, "INT") && !strings.HasSuffix(n.column.Type, "INTEGER") {
		return nil
	}
	name, lines := rowPrefix+syntax.Fold(n.column.Name), map[string]bool{}
	allOf(conds...).Walk(func(e syntax.Node) bool {
		if operator := e.Text("function_name"); opposites[operator] == "" && operator != "/" || !reads(e, name) {
			return true
		}
		if sql, err := syntax.PrintExpression(n.ask, e); err == nil {
			lines[sql] = true
		}
		return false
	})
	for sql := range lines {
		at := func(x int) string {
			return fmt.Sprintf("(SELECT (%s)::VARCHAR FROM (SELECT %d::BIGINT AS %s))", sql, x, sqltext.Name(name))
		}
		if query, err := syntax.Parse(n.ask, fmt.Sprintf("SELECT %s || ' ' || %s", at(0), at(1))); err == nil {
			for _, results := range n.valuesOf(query, "(SELECT list(q) FROM (%s) q)") {
				atZero, atOne, _ := strings.Cut(results, " ")
				values = append(values, crossings(exactly(atZero), exactly(atOne), constants)...)
			}
		}
	}
	return values
}

// crossings gives the whole numbers at which a straight line comes nearest to some constants. It computes exactly, since doubles skip numbers beyond 2^53.
func crossings(atZero, atOne *big.Rat, constants []string) (values []string) {
	if atZero == nil || atOne == nil || atZero.Cmp(atOne) == 0 {
		return nil
	}
	slope := new(big.Rat).Sub(atOne, atZero)
	for _, constant := range constants {
		if x := exactly(constant); x != nil {
			values = append(values, x.Quo(x.Sub(x, atZero), slope).FloatString(0))
		}
	}
	return values
}

// exactly gives nil for a text that is no number, or one so long that arithmetic on it would be slow.
func exactly(text string) *big.Rat {
	if text = strings.TrimSpace(text); !shortNumber.MatchString(text) {
		return nil
	}
	number, _ := new(big.Rat).SetString(text)
	return number
}

// undo writes the column's value, given that of an expression which adds, subtracts or multiplies it and constants. For any other it gives "".
func (n naming) undo(e syntax.Node, result string) string {
	operator, sides := e.Text("function_name"), operands(e)
	switch {
	case isColumn(e, rowPrefix+syntax.Fold(n.column.Name)):
		return result
	case e.Text("class") == "CAST":
		return n.undo(e.Child("child"), result)
	case opposites[operator] == "" || len(sides) != 2 || isConstant(sides[0]) == isConstant(sides[1]):
		return ""
	}
	inner, other, form := sides[0], sides[1], "(%[1]s "+opposites[operator]+" (%[2]s))"
	if isConstant(inner) {
		if inner, other = other, inner; operator == "-" {
			form = "((%[2]s) - %[1]s)"
		}
	}
	sql, err := syntax.PrintExpression(n.ask, other)
	if err != nil {
		return ""
	}
	return n.undo(inner, fmt.Sprintf(form, result, sql))
}

func isConstant(e syntax.Node) bool {
	return !slices.ContainsFunc(columnsOf(e), func(name string) bool { return !strings.HasPrefix(name, constantPrefix) })
}

// parts takes a condition apart by one step, and keeps what reads the column.
func (n naming) parts(cond syntax.Node) (parts []syntax.Node) {
	name, children := rowPrefix+syntax.Fold(n.column.Name), cond.Children("children")
	readsOthers := slices.ContainsFunc(columnsOf(cond), func(other string) bool { return other != name && !strings.HasPrefix(other, constantPrefix) })
	if half := len(children) / 2; cond.Text("type") == "CONJUNCTION_OR" && half > 1 { // so that a long list takes few trials
		parts = []syntax.Node{anyOf(children[:half]...), anyOf(children[half:]...)}
	} else if cond.Text("class") == "CONJUNCTION" {
		parts = children
	} else if !readsOthers {
		return nil
	} else if looser := (trial{ask: n.ask}).loosened(cond); looser != nil {
		parts = []syntax.Node{looser}
	} else if cond.Text("type") == "COMPARE_IN" {
		parts = []syntax.Node{anyOf(rel.Each(children[1:], func(value syntax.Node) syntax.Node { return compare("COMPARE_EQUAL", children[0], value) })...)}
	}
	return rel.Keep(parts, func(part syntax.Node) bool { return reads(part, name) })
}

func (n naming) leaves(cond syntax.Node) []syntax.Node {
	if parts := n.parts(cond); len(parts) > 0 || cond.Text("class") == "CONJUNCTION" {
		return slices.Concat(rel.Each(parts, n.leaves)...)
	}
	return []syntax.Node{cond}
}

// constantsIn evaluates the largest parts of some conditions that read no table, and takes lists and rows apart.
func (n naming) constantsIn(conds []syntax.Node) (values []string) {
	var constants []syntax.Node
	allOf(conds...).Walk(func(e syntax.Node) bool {
		if valueClasses[e.Text("class")] && isConstant(e) {
			constants = append(constants, e)
			return false
		}
		if query := e.Child("subquery"); e.Text("class") == "SUBQUERY" && isConstant(syntax.Node{"class": "SUBQUERY", "subquery": e["subquery"]}) {
			values = append(values, n.valuesOf(query.Child("node"), "(SELECT list(q) FROM (%s) q)")...)
		}
		return true
	})
	return append(values, n.evaluated(constants)...)
}

// evaluated leaves out only those expressions that are in error, which the job will report if it meets them.
func (n naming) evaluated(constants []syntax.Node) []string {
	query, err := syntax.Parse(n.ask, "SELECT 1")
	if err != nil || len(constants) == 0 {
		return nil
	}
	query["select_list"] = allOf(constants...)["children"]
	if values := n.valuesOf(query, "(SELECT q FROM (%s) q)"); values != nil || len(constants) == 1 {
		return values
	}
	half := len(constants) / 2
	return append(n.evaluated(constants[:half]), n.evaluated(constants[half:])...)
}

// valuesOf gives all the plain values in a query's rows, for each row of the joined constants. The form makes one value of the rows.
func (n naming) valuesOf(query syntax.Node, form string) (values []string) {
	sql, err := syntax.Print(n.ask, query)
	if err != nil {
		return nil
	}
	from := ""
	if constants := n.constantsOf(sql); constants != "" {
		from = fmt.Sprintf(" FROM (FROM %s LIMIT %d)", constants, mostConstantRows)
	}
	rows, _ := n.ask(fmt.Sprintf("SELECT DISTINCT to_json("+form+")::VARCHAR%s", sql, from))
	for _, row := range rows {
		var value any
		decoder := json.NewDecoder(strings.NewReader(row[0]))
		if decoder.UseNumber(); decoder.Decode(&value) == nil {
			values = append(values, plainValues(value)...)
		}
	}
	return values
}

func plainValues(value any) []string {
	switch v := value.(type) {
	case nil:
		return nil
	case []any:
		return slices.Concat(rel.Each(v, plainValues)...)
	case map[string]any:
		return plainValues(slices.Collect(maps.Values(v)))
	}
	return []string{fmt.Sprint(value)}
}

// fitting gives, in order and as DuckDB spells them, those of some values that the column can hold.
func (n naming) fitting(values []string) []string {
	if len(values) == 0 {
		return nil
	}
	list, _ := json.Marshal(values) // strings cannot fail
	rows, _ := n.ask(fmt.Sprintf(`SELECT v::VARCHAR FROM (SELECT DISTINCT TRY_CAST(unnest(from_json($1::VARCHAR, '["VARCHAR"]')) AS %s) AS v) WHERE v IS NOT NULL ORDER BY v`, n.column.Type), string(list))
	return slices.Concat(rows...)
}

// farAround is how many values after the last are tried, so that a condition which recurs, such as batch % 7 = 2, is seen to.
const farAround = 400

// valuesAround gives values that a range, a pattern or a function of the column would not tell from the given ones.
func valuesAround(values []string) []string {
	const changed = 8 // characters at the end, which reach from a time's offset to its minutes
	around := []string{"0", "1"}
	for i, value := range values {
		around = append(around, value+"0", "1"+value, strings.ToUpper(value), strings.ToLower(value), wildcards.ReplaceAllString(value, "1"))
		for at := max(0, len(value)-changed); at < len(value); at++ {
			around = append(around, value[:at]+"1"+value[at+1:])
		}
		if number, err := strconv.ParseInt(value, 10, 64); err == nil {
			for step := int64(-1); step <= 1 || i == len(values)-1 && step <= farAround; step++ {
				around = append(around, strconv.FormatInt(number+step, 10))
			}
		} else if letters := []rune(value); len(letters) > 1 { // the constant may be what is searched, as in contains('Rome,Oslo', city)
			around = append(around, string(letters[1:]), string(letters[:len(letters)-1]))
		}
	}
	return around
}

func daysAround(values []string) (around []string) {
	for i, value := range values {
		if date, err := time.Parse(time.DateOnly, value); err == nil {
			for step := -1; step <= 1 || i == len(values)-1 && step <= farAround; step++ {
				around = append(around, date.AddDate(0, 0, step).Format(time.DateOnly))
			}
		}
	}
	return around
}

// mostNumbers bounds the numbers that ranges name. An end that is farther off, such as 999999, is meant as no end.
const mostNumbers = 10_000

// withNumbersBetween fills the gaps between some sorted numbers.
func withNumbersBetween(values []string) (all []string) {
	for i, value := range values {
		all = append(all, value)
		first, errFirst := strconv.ParseInt(value, 10, 64)
		last, errLast := strconv.ParseInt(values[min(i+1, len(values)-1)], 10, 64)
		if gap := last - first; errFirst == nil && errLast == nil && gap > 0 && gap <= int64(mostNumbers-len(all)) {
			for number := first + 1; number < last; number++ {
				all = append(all, strconv.FormatInt(number, 10))
			}
		}
	}
	return all
}

// withDaysBetween fills each gap of up to ten years between some sorted days.
func withDaysBetween(values []string) []string {
	all := slices.Clone(values)
	for i := 1; i < len(values); i++ {
		first, errFirst := time.Parse(time.DateOnly, values[i-1])
		last, errLast := time.Parse(time.DateOnly, values[i])
		if errFirst == nil && errLast == nil && last.Sub(first) <= mostConstantRows*day {
			for date := first.Add(day); date.Before(last); date = date.Add(day) {
				all = append(all, date.Format(time.DateOnly))
			}
		}
	}
	return all
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}
