package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/sqltext"
	"braid/internal/plan/syntax"
	"braid/internal/serve/pgwire/value"
)

var (
	// keywords are the functions that SQL calls without brackets. DuckDB parses them as columns, and calls
	// a function of the same name if there is no such column. catalog.sql defines those.
	keywords = syntax.Set("current_user session_user current_role user current_schema current_catalog")
	// synonyms gives DuckDB's names for functions that take any number of arguments, which a macro cannot.
	synonyms = map[string]string{"json_build_object": "json_object", "json_build_array": "json_array"}
	// patterns gives the meaning of OPERATOR(pg_catalog.~) and its like. LIKE is ~~, and only Postgres's has an escape by default.
	patterns = map[string]string{
		"~~": `a LIKE b ESCAPE '\'`, "!~~": `a NOT LIKE b ESCAPE '\'`, "~~*": `a ILIKE b ESCAPE '\'`, "!~~*": `a NOT ILIKE b ESCAPE '\'`,
		"~": "regexp_matches(a, b)", "!~": "NOT regexp_matches(a, b)", "~*": "regexp_matches(a, b, 'i')", "!~*": "NOT regexp_matches(a, b, 'i')",
	}
	// typeNames gives DuckDB's types for those of Postgres that it lacks.
	typeNames = map[string]string{"oid": "UINTEGER", "name": "VARCHAR"}
	// references are the types that are a number and look like a name. Each has two macros, such as
	// regclass, which takes either, and regclass_name.
	references = syntax.Set("regclass regtype regnamespace")
	// procedures are the columns of type regproc. They hold names, and "-" in place of 0.
	procedures = syntax.Set("typinput typoutput typreceive typsend")
)

// findReads looks at a query as it was parsed, and renames the schema of its tables.
func findReads(tree syntax.Node) (reads Reads, err error) {
	syntax.RenameSchema(tree)
	var own string
	var tables []string
	freeTables(tree, func(ref syntax.Node) {
		name := syntax.Fold(ref.Text("table_name"))
		switch home := homeOf(ref); {
		case home == "":
			tables = append(tables, name)
		case defined[""][home+"."+name]:
			if own = name; historyRows[name] != nil && !slices.Contains(reads.History, name) {
				reads.History = append(reads.History, name)
			}
		default:
			err = refuse("Catalog Error: Table with name %s does not exist in braid's %s", name, ref.Text("schema_name"))
		}
	})
	switch {
	case own != "" && len(tables) > 0:
		err = cmp.Or(err, refuse("one query cannot read both the catalog's %s and %s, which is not in the catalog; ask for each by itself", own, tables[0]))
	case len(tables) > 0:
		reads.Source = Tables
	case own != "" || tree.Any(isPostgres):
		reads.Source = Catalog
	}
	return reads, err
}

// freeTables is syntax.FreeTables, and also visits pg_catalog.x where a WITH entry is named x.
func freeTables(tree syntax.Node, visit func(ref syntax.Node)) {
	var refs []syntax.Node
	syntax.FreeTables(tree, func(ref syntax.Node) {
		if ref.Text("schema_name") == "" {
			refs = append(refs, ref)
		}
	})
	tree.Walk(func(n syntax.Node) bool {
		if n.Text("type") == "BASE_TABLE" && n.Text("schema_name") != "" {
			refs = append(refs, n)
		}
		return true
	})
	for _, ref := range refs {
		visit(ref)
	}
}

// homeOf gives the schema of catalog.sql that a reference to a table is meant for, if any.
// As in Postgres, pg_catalog comes first on the search path.
func homeOf(ref syntax.Node) string {
	if schema := ref.Text("schema_name"); schema != "" {
		return homes[syntax.Fold(schema)]
	}
	if defined[""]["pg."+syntax.Fold(ref.Text("table_name"))] {
		return "pg"
	}
	return ""
}

// isPostgres reports whether an expression needs translating.
func isPostgres(n syntax.Node) bool {
	typ := syntax.Fold(n.Text("type_name"))
	return isMacro(n) || hasKeyword(n) || homes[syntax.Fold(n.Text("schema"))] != "" || references[typ] || typ == "regproc" || typeNames[typ] != ""
}

func isMacro(n syntax.Node) bool {
	return n.Text("class") == "FUNCTION" && defined["MACRO"]["pg."+syntax.Fold(n.Text("function_name"))]
}

// hasKeyword also finds the keyword in session_user() and in user.upper().
func hasKeyword(n syntax.Node) bool {
	return keywords[syntax.WordOf(n)] || keywords[syntax.Fold(n.Text("function_name"))] || keywords[syntax.Fold(n.Text("schema"))]
}

// check is the check that a job passes, less its objections to what translate will replace, and to parameters.
func check(sql string, tree syntax.Node, source Source) error {
	tree = tree.Clone()
	tree.Walk(func(n syntax.Node) bool {
		switch {
		case n.Text("class") == "PARAMETER":
			clear(n)
		case source != Catalog:
		case isMacro(n):
			n["function_name"] = "range" // which may be called anywhere
		case n.Text("type") == "BASE_TABLE" && homeOf(n) != "":
			n["schema_name"] = ""
		}
		return true
	})
	return syntax.Check(sql, tree)
}

// translate rewrites a query on Postgres's catalog as one on catalog.sql's.
func (d *database) translate(tree syntax.Node) (err error) {
	freeTables(tree, func(ref syntax.Node) { qualify(ref, "schema_name", homeOf(ref), ref.Text("table_name")) })
	for _, item := range outputs(tree) { // a client is shown the name
		if references[castType(item)] {
			err = cmp.Or(err, d.replace(item, "a::VARCHAR", item))
		}
	}
	err = cmp.Or(err, d.callOwnNames(tree))
	var nodes []syntax.Node
	tree.Walk(func(n syntax.Node) bool {
		if inner := n.Child("child"); references[castType(inner)] && slices.Contains([]string{"text", "varchar", "name"}, castType(n)) {
			inner["by_name"] = true
		}
		nodes = append(nodes, n)
		return true
	})
	for _, n := range slices.Backward(nodes) { // children first, so that no replacement is looked at again
		err = cmp.Or(err, d.translateNode(n))
	}
	return cmp.Or(err, d.orderColumns(tree))
}

// callOwnNames makes a call of the keyword in `upper(user) AS user`, which DuckDB would take for that column itself.
func (d *database) callOwnNames(tree syntax.Node) (err error) {
	tree.Walk(func(query syntax.Node) bool {
		for _, item := range query.Children("select_list") {
			word := syntax.Fold(item.Text("alias"))
			if !keywords[word] || syntax.MayName(query.Child("from_table"), word) || syntax.MayName(tree.Child("cte_map"), word) {
				continue
			}
			item.Walk(func(n syntax.Node) bool {
				if syntax.WordOf(n) == word {
					err = cmp.Or(err, d.replace(n, sqltext.Name(word)+"()"))
				}
				return n.Text("class") != "SUBQUERY"
			})
		}
		return true
	})
	return err
}

// orderColumns sorts a plain list of columns' names that asks for no order. Postgres happens to give
// them in their table's order, because it reads them by an index, and clients have come to count on that.
func (d *database) orderColumns(query syntax.Node) error {
	isName := func(item syntax.Node) bool { return slices.Contains(item.Texts("column_names"), "attname") }
	if len(query.List("modifiers"))+len(query.List("group_expressions")) > 0 || query.Text("aggregate_handling") != "STANDARD_HANDLING" ||
		!slices.ContainsFunc(query.Children("select_list"), isName) {
		return nil
	}
	var table string
	query.Child("from_table").Walk(func(n syntax.Node) bool {
		if n.Text("table_name") == "pg_attribute" && n.Text("schema_name") == "pg" && len(n.List("column_name_alias")) == 0 {
			table = sqltext.Name(cmp.Or(n.Text("alias"), "pg_attribute"))
		}
		return n.Text("type") == "JOIN" && n.Text("join_type") != "SEMI" && n.Text("join_type") != "ANTI"
	})
	if table == "" {
		return nil
	}
	ordered, err := syntax.Parse(d.Query, "SELECT 1 ORDER BY "+table+".attrelid, "+table+".attnum")
	query["modifiers"] = ordered.List("modifiers")
	return err
}

func (d *database) translateNode(n syntax.Node) error {
	switch n.Text("class") {
	case "COLUMN_REF":
		if path := n.Texts("column_names"); len(path) > 2 && homes[syntax.Fold(path[0])] != "" {
			n["column_names"] = n.List("column_names")[1:]
		}
	case "FUNCTION":
		return d.translateCall(n)
	case "TYPE":
		n["type_name"] = cmp.Or(typeNames[syntax.Fold(n.Text("type_name"))], n.Text("type_name"))
		qualify(n, "schema", "", n.Text("type_name"))
	case "CAST":
		return d.translateCast(n)
	case "COLLATE": // the catalog's only collation compares bytes
		if name := strings.TrimPrefix(syntax.Fold(n.Text("collation")), "pg_catalog."); name == "default" || name == "c" {
			return d.replace(n, "a", n.Child("child"))
		}
	case "COMPARISON":
		if path := n.Child("left").Texts("column_names"); len(path) > 0 && procedures[syntax.Fold(path[len(path)-1])] && constant(n.Child("right")) == "0" {
			return d.replace(n.Child("right"), "'-'")
		}
	case "SUBQUERY":
		return d.translateArray(anyOf(n))
	}
	return nil
}

func (d *database) translateCall(n syntax.Node) error {
	name, schema := syntax.Fold(n.Text("function_name")), syntax.Fold(n.Text("schema"))
	switch arguments := syntax.Arguments(n); {
	case schema != "" && homes[schema] == "": // such as x.lower()
		if isMacro(n) { // which check has let pass
			return refuse("%s() is Postgres's, and cannot be called as %s.%[1]s()", name, schema)
		}
	case isMacro(n):
		qualify(n, "schema", "pg", name)
	case patterns[name] != "" && len(arguments) == 2:
		return d.replace(n, patterns[name], arguments[0].Child("expression"), arguments[1].Child("expression"))
	default:
		n["function_name"] = cmp.Or(synonyms[name], n.Text("function_name"))
		qualify(n, "schema", "", n.Text("function_name"))
	}
	return nil
}

func (d *database) translateCast(n syntax.Node) error {
	switch typ := castType(n); {
	case references[typ] && n.Flag("by_name"):
		return d.replace(n, "pg."+typ+"_name(pg."+typ+"(a::VARCHAR))", n.Child("child"))
	case references[typ]:
		return d.replace(n, "pg."+typ+"(a::VARCHAR)", n.Child("child"))
	case typ == "list":
		return d.translateArray(n.Child("child"))
	case typ == "regproc":
		return d.replace(n, "replace(a::VARCHAR, 'pg_catalog.', '')", n.Child("child"))
	}
	return nil
}

// translateArray turns a string such as '{a,b}', which stands where an array must, into a list.
func (d *database) translateArray(n syntax.Node) error {
	if !strings.HasPrefix(constant(n), "{") {
		return nil
	}
	literal, err := value.List(constant(n), sqltext.Guess)
	if err != nil {
		return refuse("%.80q: %v", constant(n), err)
	}
	list, err := parseExpression(d.Query, literal)
	if err == nil {
		become(n, list)
	}
	return err
}

// sets finds the calls of set_config. Since the session carries them out, and not DuckDB,
// each must be sure to run exactly once.
func (p prepared) sets() (sets []Set, err error) {
	isSet := func(n syntax.Node) bool { return syntax.Fold(n.Text("function_name")) == "set_config" }
	once := p.tree.Child("from_table").Text("type") == "EMPTY" && p.tree.Child("where_clause") == nil
	rest := p.tree.Clone()
	for _, item := range rest.Children("select_list") {
		if !isSet(item) || !once {
			continue
		}
		probe, err := syntax.Parse(p.Query, "SELECT 1")
		if err != nil {
			return nil, err
		}
		var arguments []any
		for _, argument := range item.Children("arguments") {
			arguments = append(arguments, argument["expression"])
		}
		probe["select_list"] = arguments
		sql, err := syntax.Print(p.Query, probe)
		if err != nil {
			return nil, err
		}
		rows, err := p.Query(sql)
		if err != nil || len(rows) != 1 || len(rows[0]) != 3 {
			return nil, cmp.Or(err, refuse("set_config() takes a name, a value, and whether it is only for the transaction"))
		}
		local, err := p.Query("SELECT coalesce(nullif($1::VARCHAR, '')::BOOLEAN, false)", rows[0][2]) // drivers send it as t or 1, too
		if err != nil {
			return nil, err
		}
		sets, item["function_name"] = append(sets, Set{rows[0][0], rows[0][1], local[0][0] == "true"}), ""
	}
	if rest.Any(isSet) {
		return nil, refuse("set_config() works only as a column of a SELECT that has no FROM or WHERE; use SET")
	}
	return sets, nil
}

// columnNames gives the names that Postgres would give a query's columns, where they have no alias.
// It gives none if a star hides their number.
func columnNames(tree syntax.Node) (names []string) {
	for _, item := range tree.Children("select_list") {
		for item.Text("alias") == "" && item.Text("class") == "CAST" {
			item = item.Child("child")
		}
		name, path := "?column?", item.Texts("column_names")
		switch {
		case item.Text("class") == "STAR":
			return nil
		case item.Text("alias") != "":
			name = item.Text("alias")
		case len(path) > 0:
			name = syntax.Fold(path[len(path)-1])
		case item.Text("class") == "FUNCTION" && !item.Flag("is_operator"):
			name = strings.TrimSuffix(item.Text("function_name"), "_star")
		}
		names = append(names, name)
	}
	return names
}

// outputs lists the expressions whose values a client gets.
func outputs(query syntax.Node) []syntax.Node {
	items := query.Children("select_list")
	for _, branch := range append(query.Children("children"), query.Child("left"), query.Child("right")) {
		if branch != nil {
			items = append(items, outputs(branch)...)
		}
	}
	return items
}

// anyOf gives the array in x = ANY(array), which DuckDB parses as a subquery that unnests it.
func anyOf(n syntax.Node) syntax.Node {
	subquery := n.Child("subquery").Child("node")
	items := subquery.Children("select_list")
	if n.Text("subquery_type") != "ANY" || subquery.Child("from_table").Text("type") != "EMPTY" ||
		len(items) != 1 || items[0].Text("function_name") != "unnest" || len(items[0].Children("arguments")) != 1 {
		return nil
	}
	return items[0].Children("arguments")[0].Child("expression")
}

func castType(n syntax.Node) string { return syntax.Fold(n.Child("type_expr").Text("type_name")) }

func constant(n syntax.Node) string { return n.Child("literal").Text("text") }

// qualify puts a table, a function or a type in a schema, or in none.
func qualify(n syntax.Node, field, schema, name string) {
	path := []any{name}
	if schema != "" {
		path = []any{schema, name}
	}
	n[field], n["catalog"], n["catalog_name"], n["qualified_name"] = schema, "", "", map[string]any{"path": path}
}

// replace makes a node the expression of a template, in which the columns a and b stand for the operands.
func (d *database) replace(n syntax.Node, template string, operands ...syntax.Node) (err error) {
	if d.templates[template] == nil {
		if d.templates[template], err = parseExpression(d.Query, template); err != nil {
			return err
		}
	}
	made := d.templates[template].Clone()
	made.Walk(func(hole syntax.Node) bool {
		path := hole.Texts("column_names")
		if len(path) == 1 {
			become(hole, operands[path[0][0]-'a'])
		}
		return len(path) == 0
	})
	become(n, made)
	return nil
}

// become changes a node in place, and keeps its alias.
func become(n, other syntax.Node) {
	alias, other := n["alias"], maps.Clone(other)
	clear(n)
	maps.Copy(n, other)
	n["alias"] = alias
}

func parseExpression(ask syntax.Ask, sql string) (syntax.Node, error) {
	query, err := syntax.Parse(ask, "SELECT "+sql)
	if err != nil {
		return nil, err
	}
	return query.Children("select_list")[0], nil
}
