package reach

// This file writes a query's expressions in terms of a table's columns and of constants.

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"braid/internal/base/sqltext"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

const (
	constantPrefix = "constant:"
	// mostConstantRows is ten years of days. A longer series is a job's own work, and not the planner's.
	mostConstantRows = 3660
)

func isKnown(value syntax.Node) bool { return !reads(value, unknownName) }

func readsRow(value syntax.Node) bool {
	return slices.ContainsFunc(columnsOf(value), func(name string) bool { return strings.HasPrefix(name, rowPrefix) })
}

// resolve copies an expression, with a view's values in place of the columns that it reads.
func (t *tracer) resolve(e syntax.Node, fields []field, v view, s scope) syntax.Node {
	valueOf := func(path []string) syntax.Node {
		if i := lookup(fields, path); i >= 0 {
			return v.values[i]
		} else if i := lookup(s.outer, path); i >= 0 {
			return s.values[i]
		}
		return nil
	}
	var rewrite func(any) any
	rewrite = func(part any) any {
		if list, isList := part.([]any); isList {
			return rel.Each(list, rewrite)
		}
		object, isObject := part.(map[string]any)
		if !isObject {
			return part
		}
		n, copied := syntax.Node(object), map[string]any{}
		switch class, name := n.Text("class"), syntax.Fold(n.Text("function_name")); {
		case class == "COLUMN_REF":
			if value := valueOf(n.Texts("column_names")); value != nil {
				return map[string]any(value)
			}
			return map[string]any(unknown())
		case class == "WINDOW" || class == "STAR" || class == "POSITIONAL_REFERENCE" || rel.Aggregators[name] || rel.Expanders[name]:
			return map[string]any(unknown())
		case class == "SUBQUERY":
			query := t.standalone(n.Child("subquery"), s.ctes)
			if query == nil {
				return map[string]any(unknown())
			}
			t.correlate(query, nil, valueOf)
			copied["subquery"] = map[string]any(query)
		}
		for key, value := range object {
			if copied[key] == nil {
				copied[key] = rewrite(value)
			}
		}
		return copied
	}
	value, size := syntax.Node(rewrite(map[string]any(e)).(map[string]any)), 0
	if e.Text("class") == "COLUMN_REF" {
		return value
	}
	if value["alias"] = ""; e.Text("alias") != "" && value.Any(func(syntax.Node) bool { size++; return size > largestValue }) {
		return unknown()
	}
	return value
}

// correlate puts values in place of the outer columns that a standalone subquery reads, as that of "day = ANY ([first, last])" does.
// Inner has the names that hide those.
func (t *tracer) correlate(query syntax.Node, inner []field, valueOf func(path []string) syntax.Node) {
	isOuter := func(n syntax.Node) bool {
		return n.Text("class") == "COLUMN_REF" && lookup(inner, n.Texts("column_names")) < 0 && valueOf(n.Texts("column_names")) != nil
	}
	if !query.Any(isOuter) {
		return
	}
	if query.Text("type") == "SELECT_NODE" {
		inner = slices.Concat(inner, t.from(query.Child("from_table"), scope{}.with(query)).fields)
	}
	atTop := true
	query.Walk(func(n syntax.Node) bool {
		nested := !atTop && n.Text("type") == "SELECT_NODE"
		if atTop = false; nested {
			t.correlate(n, inner, valueOf)
		} else if isOuter(n) {
			value, alias := valueOf(n.Texts("column_names")), n.Text("alias")
			clear(n)
			maps.Copy(n, value.Clone())
			n["alias"] = alias
			return false
		}
		return !nested
	})
}

// constant makes a relation of a part of a FROM that reads no table.
func (t *tracer) constant(ref syntax.Node, s scope) (_ relation, ok bool) {
	if ref.Text("type") == "EMPTY" {
		return relation{}, false
	}
	query := t.standalone(selectAll(t.ask, ref), s.ctes)
	if query == nil {
		return relation{}, false
	}
	sql, err := syntax.Print(t.ask, query)
	if err != nil {
		return relation{}, false
	}
	columns, err := t.ask("DESCRIBE " + sql)
	if err != nil {
		return relation{}, false
	}
	r, prefix := unfollowed(rel.Each(columns, func(row []string) string { return row[0] })...), fmt.Sprint(constantPrefix, len(t.constants), ":")
	var names []string
	for i := range columns {
		r.views[0].values[i], names = columnRef(prefix+strconv.Itoa(i)), append(names, sqltext.Name(prefix+strconv.Itoa(i)))
	}
	t.constants = append(t.constants, constant{prefix, fmt.Sprintf("(%s) AS %s(%s)", sql, sqltext.Name(prefix), strings.Join(names, ", "))})
	return r, true
}

// selectAll makes a query of a part of a FROM. It gives nil if DuckDB cannot be asked.
func selectAll(ask syntax.Ask, ref syntax.Node) syntax.Node {
	query, err := syntax.Parse(ask, "FROM t")
	if err != nil {
		return nil
	}
	query["from_table"] = map[string]any(ref)
	return query
}

// standalone copies a query with its WITH entries written out. It gives nil if the query reads a table, or may take long.
func (t *tracer) standalone(query syntax.Node, ctes *cte) syntax.Node {
	if query == nil || t.readsTable(query, ctes) {
		return nil
	}
	query, rows := t.writtenOut(query, ctes), 1
	if query.Any(func(n syntax.Node) bool {
		if n.Text("type") == "TABLE_FUNCTION" {
			rows *= max(1, rowsOf(t.ask, n))
		}
		return rows > mostConstantRows || n.Text("type") == "RECURSIVE_CTE_NODE"
	}) {
		return nil
	}
	return query
}

// readsTable also says yes once the steps are used up, which bounds writtenOut.
func (t *tracer) readsTable(query syntax.Node, ctes *cte) (yes bool) {
	syntax.FreeTables(query, func(ref syntax.Node) {
		if c := ctes.find(ref); c == nil || yes || t.steps > mostSteps {
			yes = true
		} else {
			t.steps++
			yes = t.readsTable(c.entry.Child("query_node"), c.before)
		}
	})
	return yes
}

func (t *tracer) writtenOut(query syntax.Node, ctes *cte) syntax.Node {
	query = query.Clone()
	var refs []syntax.Node
	syntax.FreeTables(query, func(ref syntax.Node) { refs = append(refs, ref) })
	for _, ref := range refs {
		c := ctes.find(ref)
		names, own := ref.List("column_name_alias"), c.entry.List("aliases")
		if ref.Text("alias") == "" {
			ref["alias"] = ref["table_name"]
		}
		ref["type"], ref["column_name_alias"] = "SUBQUERY", append(names, own[min(len(names), len(own)):]...)
		ref["subquery"] = map[string]any{"node": map[string]any(t.writtenOut(c.entry.Child("query_node"), c.before)), "named_param_map": []any{}}
	}
	return query
}

// rowsOf counts the rows of a part of a FROM, as far as one more than mostConstantRows.
func rowsOf(ask syntax.Ask, ref syntax.Node) int {
	sql, err := syntax.Print(ask, selectAll(ask, ref))
	if err != nil {
		return mostConstantRows + 1
	}
	return countRows(ask, sql)
}

// countRows does the same for a query.
func countRows(ask syntax.Ask, sql string) int {
	rows, err := ask(fmt.Sprintf("SELECT count(*)::VARCHAR FROM (%s LIMIT %d)", sql, mostConstantRows+1))
	if err != nil {
		return mostConstantRows + 1
	}
	n, _ := strconv.Atoi(rows[0][0])
	return n
}
