package dml

// This file rewrites an INSERT's list of VALUES.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"braid/internal/base/lazy"
	"braid/internal/base/sqltext"
)

// fromValues is fromQuery for VALUES. It casts each value by itself, as DuckDB does.
// So a column of text takes (1), (2.5) as '1' and '2.5', and not as '1.0'.
func (t table) fromValues(open []int) (assigned map[int]string, rest string, err error) {
	var places []int
	for _, row := range t.Values {
		if places, err = t.filled(t.Into.Names, len(row), open); err != nil || len(row) == 0 {
			return map[int]string{}, "", err
		}
	}
	if assigned, rest, ok := t.packed(places); ok {
		return assigned, rest, nil
	}
	rows := list(t.Values, func(row []string) string {
		return "(" + list(places, func(i int) string { return t.cast(row[slices.Index(places, i)], i) }) + ")"
	})
	name := func(i int) string { return own(i) }
	return valuesOf(places, name), fmt.Sprintf(" FROM (VALUES %s) AS %s(%s)", rows, own("rows"), list(places, name)), nil
}

// packed writes each column as one string of JSON, if all values are literals. The planner takes about
// half a millisecond for each expression of a query, which would make a list of some thousand rows slow.
func (t table) packed(places []int) (assigned map[int]string, rest string, ok bool) {
	var lists []string
	assigned = map[int]string{}
	for at, i := range places {
		var types []string
		texts, kinds := make([]*string, len(t.Values)), make([]int, len(t.Values))
		for r, row := range t.Values {
			text, typ := literal(row[at])
			if typ == "" {
				return nil, "", false
			} else if !slices.Contains(types, typ) {
				types = append(types, typ)
			}
			texts[r], kinds[r] = text, slices.Index(types, typ)
		}
		lists = append(lists, unnested(texts, "VARCHAR", t.name(i)), unnested(kinds, "INTEGER", own("kind", i)))
		assigned[i] = "CASE"
		for kind, typ := range types {
			value := "CAST(" + t.name(i) + " AS " + typ + ")"
			if typ == untyped {
				value = "NULL"
			}
			assigned[i] += fmt.Sprintf(" WHEN %s = %d THEN %s", own("kind", i), kind, t.cast(value, i))
		}
		assigned[i] += " END"
	}
	return assigned, " FROM (SELECT " + strings.Join(lists, ", ") + ")", true
}

func unnested(items any, typ, name string) string {
	text, _ := json.Marshal(items) // strings and numbers cannot fail
	return fmt.Sprintf(`unnest(from_json(%s, '["%s"]')) AS %s`, sqltext.Quote(string(text)), typ, name)
}

// untyped stands for the type of a bare NULL, which can be cast to any other.
const untyped = "NULL"

const (
	quotedText = `'((?:[^']|'')*)'`
	typeName   = `(\w+(?: with time zone)?(?:\(\d+(?:, ?\d+)?\))?(?:\[\])*)`
)

var (
	nullLiteral   = lazy.Regexp(`(?i)^null(?:::` + typeName + `)?$`)
	textLiteral   = lazy.Regexp(`(?i)^` + quotedText + `(?:::` + typeName + `)?$`)
	timeLiteral   = lazy.Regexp(`(?i)^(date|time|timestamp|timestamptz)\s+` + quotedText + `$`)
	numberLiteral = lazy.Regexp(`^-?(\d+)(?:\.(\d+))?([eE][-+]?\d{1,2})?$`)
)

// literal gives a text, or nil for NULL, that has an expression's value when it is cast to the type. The type is empty if it is no literal.
func literal(expression string) (text *string, typ string) {
	for strings.HasPrefix(expression, "(") && strings.HasSuffix(expression, ")") { // as around a parameter's value
		expression = expression[1 : len(expression)-1]
	}
	unquoted := func(inside string) *string { return new(strings.ReplaceAll(inside, "''", "'")) }
	if found := nullLiteral.FindStringSubmatch(expression); found != nil {
		return nil, cmp.Or(found[1], untyped)
	} else if found := textLiteral.FindStringSubmatch(expression); found != nil {
		return unquoted(found[1]), cmp.Or(found[2], "VARCHAR")
	} else if found := timeLiteral.FindStringSubmatch(expression); found != nil {
		return unquoted(found[2]), found[1]
	} else if word := sqltext.Fold(expression); word == "true" || word == "false" {
		return &word, "BOOLEAN"
	}
	return &expression, numberType(expression)
}

// numberType is the type that DuckDB gives a number as it is written, or empty for other text and the rarer forms.
func numberType(text string) string {
	found := numberLiteral.FindStringSubmatch(text)
	whole, err := strconv.ParseInt(strings.TrimPrefix(text, "-"), 10, 64)
	switch {
	case found == nil:
	case found[3] != "":
		return "DOUBLE"
	case found[2] != "" && len(found[1]+found[2]) <= 38:
		return fmt.Sprintf("DECIMAL(%d,%d)", len(found[1]+found[2]), len(found[2]))
	case err == nil && whole <= math.MaxInt32:
		return "INTEGER"
	case err == nil:
		return "BIGINT"
	}
	return ""
}
