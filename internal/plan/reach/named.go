package reach

// This file finds the values of a column that a filter names, where no calendar says which to try. It takes the filter's own constants,
// and keeps those that some part of the filter picks out: the part holds for them, and for none of the values around them. So it does not
// matter how the part is written, and a pattern or an open range, whose constants need not be anybody's partition, names nothing.

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"braid/internal/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

var (
	escaper      = strings.NewReplacer("%", "%25", "/", "%2F")
	wildcards    = regexp.MustCompile(`[^\pL\pN]`)
	valueClasses = syntax.Set("CONSTANT CAST FUNCTION OPERATOR CASE COLUMN_REF")
)

// Named lists, as column=value, the values that the filter names. Other conditions may yet rule some out.
// If the column holds days, a range with two ends names each day in it.
func (f Filter) Named(ask syntax.Ask, column piece.Column, holdsDays bool) []string {
	columns, all := []piece.Column{column}, allOf(f.conds...)
	n := naming{Filter: f, ask: ask, column: column}
	spelled := n.fitting(n.constantsIn(n.leaves(all)))
	if len(spelled) == 0 {
		return nil
	}
	var around []string
	if holdsDays {
		spelled, around = withDaysBetween(spelled), daysAround(spelled)
	} else {
		around = n.fitting(valuesAround(spelled))
	}
	terms := func(values []string) []string {
		return rel.Each(values, func(value string) string { return column.Name + "=" + escaper.Replace(value) })
	}
	candidates := terms(spelled)
	isCandidate := setOf(candidates)
	others := rel.Keep(terms(around), func(term string) bool { return !isCandidate[term] && len(factsOf(term, columnsByName(columns))) > 0 })
	var pickedBy func(part syntax.Node) []string
	pickedBy = func(part syntax.Node) []string {
		passed := Filter{[]syntax.Node{part}, f.constants}.Passing(ask, columns, slices.Concat(candidates, others))
		if slices.ContainsFunc(passed, func(term string) bool { return !isCandidate[term] }) {
			return slices.Concat(rel.Each(n.parts(part), pickedBy)...)
		}
		return passed
	}
	return pickedBy(all)
}

type naming struct {
	Filter
	ask    syntax.Ask
	column piece.Column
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
	isConstant := func(e syntax.Node) bool {
		return !slices.ContainsFunc(columnsOf(e), func(name string) bool { return !strings.HasPrefix(name, constantPrefix) })
	}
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
