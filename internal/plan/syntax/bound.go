package syntax

// A bound plan is the tree that DuckDB makes of a query once it has resolved its names and types.

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/lazy"
	"braid/internal/base/sqltext"
)

// notFinite matches the floats that DuckDB writes although JSON has none such.
var notFinite = lazy.Regexp(`"value":(NaN|-?Infinity)`)

// BoundPlan is DuckDB's plan for a query, before it is optimized. If DuckDB cannot give one, its flag "error" is set.
func BoundPlan(ask Ask, sql string) (bound Node, _ error) {
	rows, err := ask("SELECT json_serialize_plan(" + sqltext.Quote(sql) + ", optimize := false, skip_null := true)")
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(strings.NewReader(notFinite.ReplaceAllString(rows[0][0], `"value":0`)))
	decoder.UseNumber() // as in Parse, so that places in the SQL can be compared
	if err := decoder.Decode(&bound); err != nil {
		return nil, fmt.Errorf("read the bound plan: %w", err)
	}
	return bound, nil
}

// CountTypes counts the parts of a bound plan's type that have one of some names.
func CountTypes(typ Node, ids ...string) (found int) {
	typ.Walk(func(n Node) bool {
		if slices.Contains(ids, n.Text("id")) {
			found++
		}
		return true
	})
	return found
}

// HasCast reports whether a bound plan has a cast whose two types pass a test.
func HasCast(bound Node, test func(from, to Node) bool) bool {
	return bound.Any(func(n Node) bool {
		return n.Text("type") == "OPERATOR_CAST" && slices.ContainsFunc(n.Children("arguments"), func(from Node) bool {
			return test(from, n.Child("return_type"))
		})
	})
}
