package syntax

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/ddl"
)

// FreeTables visits each reference to a table that the query does not define
// for itself with WITH.
func FreeTables(query Node, visit func(ref Node)) { freeTables(query, nil, visit) }

func freeTables(root Node, outer map[string]bool, visit func(Node)) {
	defined := map[string]bool{}
	maps.Copy(defined, outer)
	for _, cte := range root.Child("cte_map").Children("map") {
		freeTables(cte.Child("value"), defined, visit)
		defined[Fold(cte.Text("key"))] = true
	}
	rest := maps.Clone(root)
	delete(rest, "cte_map")
	if root.Text("type") == "RECURSIVE_CTE_NODE" {
		freeTables(root.Child("left"), defined, visit)
		delete(rest, "left")
		defined[Fold(root.Text("cte_name"))] = true
	}
	rest.Walk(func(n Node) bool {
		if n.Child("cte_map") != nil {
			freeTables(n, defined, visit)
			return false
		}
		if n.Text("type") == "BASE_TABLE" {
			schema := Fold(n.Text("schema_name"))
			if schema == "main" || schema == Rejects || !defined[Fold(n.Text("table_name"))] {
				visit(n)
			}
		}
		return true
	})
}

// Redirect makes a table reference read another table, under its old name.
func Redirect(ref Node, table string) {
	ref["alias"] = cmp.Or(ref.Text("alias"), ref.Text("table_name"))
	ref["catalog_name"], ref["schema_name"], ref["table_name"] = "", "", table
	ref["qualified_name"] = map[string]any{"path": []any{table}}
}

// Rejects is the schema in which a table's name stands for its rejected lines.
const Rejects = "rejects"

// NamesRejects reports whether a table reference is to those.
func NamesRejects(ref Node) bool { return Fold(ref.Text("schema_name")) == Rejects }

// Qualify puts a table reference in a schema.
func Qualify(ref Node, schema string) {
	ref["catalog_name"], ref["schema_name"] = "", schema
	ref["qualified_name"] = map[string]any{"path": []any{schema, ref["table_name"]}}
}

// KeepNames comes before Redirect. DuckDB names a column after its SQL, so one
// whose SQL names a table is given that name as an alias.
func KeepNames(ask Ask, query Node) (err error) {
	query.Any(func(n Node) bool {
		for _, item := range n.Children("select_list") {
			if err == nil && item.Any(namesTable) && IsNamedBySQL(item) {
				item["alias"], err = PrintExpression(ask, item)
			}
		}
		return err != nil
	})
	return err
}

func namesTable(n Node) bool { return n.Text("type") == "BASE_TABLE" }

// IsNamedBySQL reports whether an item of a select list is one column, whose name is the item's own text.
func IsNamedBySQL(item Node) bool {
	isMany := func(n Node) bool { return n.Flag("columns") || len(n.List("replace_list")) > 0 }
	return item.Text("alias") == "" && item.Text("class") != "COLUMN_REF" && !item.Any(isMany)
}

// PrintExpression gives the name that DuckDB gives an expression's column. It is not SQL that may be run.
func PrintExpression(ask Ask, e Node) (string, error) {
	query, err := Parse(ask, "SELECT 1")
	if err != nil {
		return "", err
	}
	query["select_list"] = []Node{e}
	sql, err := deserialize(ask, query)
	return strings.TrimPrefix(sql, "SELECT "), err
}

// DropSchemas turns main.t.x into t.x, for each of the tables, whose names are folded.
// A stage reads a table as a view of its own, which is in no schema.
func DropSchemas(query Node, tables []string) {
	query.Walk(func(n Node) bool {
		path := n.Texts("column_names")
		for _, schema := range []string{"memory.main", "main"} {
			if i := strings.Count(schema, ".") + 1; len(path) > i+1 && Fold(strings.Join(path[:i], ".")) == schema && slices.Contains(tables, Fold(path[i])) {
				n["column_names"] = n.List("column_names")[i:]
				break
			}
		}
		return true
	})
}

// Mentions returns a test of whether the query may read a column of a table
// that it names. It errs towards yes.
func Mentions(query Node) func(table, column string) bool {
	named, alone, aliases := map[string]bool{}, map[string]bool{}, map[string][]string{}
	all := query.Any(func(n Node) bool {
		path := n.Texts("column_names")
		for _, name := range append(n.Texts("using_columns"), path...) {
			named[Fold(name)] = true
		}
		if len(path) > 0 {
			alone[Fold(path[len(path)-1])] = true
		}
		if n.Text("class") == "FUNCTION" { // x.lower() reads x
			for _, name := range n.Child("qualified_name").Texts("path") {
				named[Fold(name)] = true
			}
			alone[Fold(n.Text("schema"))] = true
		}
		table := Fold(n.Text("table_name"))
		aliases[table] = append(aliases[table], Fold(cmp.Or(n.Text("alias"), table)))
		return n.Text("class") == "STAR" || n.Text("class") == "POSITIONAL_REFERENCE" || n.Text("type") == "PIVOT" ||
			n.Text("ref_type") == "NATURAL" || table != "" && len(n.List("column_name_alias")) > 0
	})
	return func(table, column string) bool {
		for _, alias := range aliases[Fold(table)] {
			if alone[alias] { // the whole row, as a struct
				return true
			}
		}
		return all || named[Fold(column)]
	}
}

// Tables lie in Database.Schema. Those are the names that Postgres clients are shown.
const Database, Schema = ddl.Database, ddl.Public

// RenameSchema turns public.t and braid.public.t into main.t, which is where DuckDB
// keeps tables, and does the same in columns' names. It reports whether it changed anything.
func RenameSchema(query Node) (changed bool) {
	tables := map[string]bool{}
	query.Walk(func(n Node) bool {
		if n.Text("type") != "BASE_TABLE" {
			return true
		}
		tables[Fold(n.Text("table_name"))] = true
		if database := Fold(n.Text("catalog_name")); Fold(n.Text("schema_name")) == Schema && (database == "" || database == Database) {
			Qualify(n, "main")
			changed = true
		}
		return true
	})
	query.Walk(func(n Node) bool {
		path := n.Texts("column_names")
		if len(path) > 3 && Fold(path[0]) == Database {
			path = path[1:]
		}
		if len(path) > 2 && Fold(path[0]) == Schema && tables[Fold(path[1])] {
			all := n.List("column_names")
			n["column_names"], changed = append([]any{"main"}, all[len(all)-len(path)+1:]...), true
		}
		return true
	})
	return changed
}
