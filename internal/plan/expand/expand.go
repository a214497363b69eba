// Package expand rewrites a query that uses views, macros and schemas as one that names only tables.
//
// That is done once, when a job is submitted. So the planner, the driver and the sites know
// nothing of definitions, and a job's meaning cannot change while it runs.
//
// The result must be what DuckDB would give, and its rules are not all the obvious ones:
//
//   - A view is bound when it is read, so it follows a table that was replaced, and fails if
//     one was dropped. It sees neither the WITH entries nor the columns of the query that reads it.
//     So each use becomes a WITH entry at the very top, and its tables are written with a schema.
//     As a subquery, a view whose column had gone could silently take a neighbour's of that name.
//   - A view looks for a name in its own schema, and then on the reader's search path. For a macro, public comes between.
//   - A macro is substituted, so it does see the caller's WITH entries. Where an argument's column
//     could be taken for one of the macro's own, DuckDB's choice depends on the clause in which
//     the call stands, and such a call is refused (macro.go).
//
// The package's test runs each case on DuckDB's own views and macros too.
package expand

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/plan/syntax"
)

// maxUses bounds definitions that each use the one before twice, which double the query at every level.
const maxUses = 2000

// A Request is a query, and the definitions that have been found for it so far.
type Request struct {
	SQL        string
	SearchPath []string
	// Known need not be complete: see Result.Asked.
	Known []ddl.Definition
	// User wrote the query, and Owners has those of the Known.
	User   string
	Owners map[ddl.Key]string
	// Loaded has names in public that are known to be loaded tables or jobs: see Result.Passed.
	Loaded []string
	// Parameters is set if the query is a macro's, in which these are not columns.
	Parameters []ddl.Parameter
	// Model may give one name another meaning, also in views and macros.
	Model ddl.Model
}

// A Result holds if none of the Asked keys has a definition, other than the Known.
// It also needs none of the
// Passed names to be a loaded table or a job. Otherwise add what was found to the Request, and ask again.
type Result struct {
	Asked []ddl.Key
	// Passed has the names that were found in a schema which the search path has after public.
	Passed []string
	// SQL is empty if the query needs no change. It calls each of the Tables by its key's String.
	SQL    string
	Tables []ddl.Key
	// Refusal is set if the query is wrong.
	Refusal string
}

type expander struct {
	Request
	ask     syntax.Ask
	known   map[ddl.Key]ddl.Definition
	asked   map[ddl.Key]bool
	read    map[string]ddl.Key // by the name that the result has for it
	views   []any              // WITH entries, each after those that it reads
	parsed  map[string]syntax.Node
	passed  []string
	uses    int
	changed bool
}

// A scope is what names mean at one place in a query.
type scope struct {
	// path is where tables and views are looked for, and macros where those are.
	path, macros []string
	ctes         map[string]bool
	// from has the items of each enclosing FROM, by the name that their columns are qualified with.
	from map[string][]ddl.Key
	// within lists the views and macros that are being expanded, the outermost first.
	within []ddl.Key
	inView bool
	// author is the query's user, or the owner of the view.
	author string
	// hasColumns is false if no name can be a column here.
	hasColumns bool
}

// Query expands a query. An error is one of ask's.
func Query(ask syntax.Ask, req Request) (res Result, err error) {
	e := &expander{Request: req, ask: ask, known: map[ddl.Key]ddl.Definition{}, asked: map[ddl.Key]bool{}, read: map[string]ddl.Key{}, parsed: map[string]syntax.Node{}}
	for _, d := range req.Known {
		e.known[d.Key()] = d
	}
	res.SQL, err = e.run()
	if refusal, refused := err.(*syntax.Refusal); refused {
		res.Refusal, err = refusal.Reason, nil
	}
	byName := func(a, b ddl.Key) int {
		return strings.Compare(fmt.Sprint(a.String(), a.Macro), fmt.Sprint(b.String(), b.Macro))
	}
	res.Passed = slices.Compact(slices.Sorted(slices.Values(e.passed)))
	res.Asked = slices.SortedFunc(maps.Keys(e.asked), byName)
	res.Tables = slices.DeleteFunc(slices.SortedFunc(maps.Values(e.read), byName), func(k ddl.Key) bool { return e.known[k].Kind != ddl.Table })
	return res, err
}

func (e *expander) run() (string, error) {
	tree, err := syntax.Parse(e.ask, e.SQL)
	if err != nil {
		return "", err
	}
	path := ddl.SearchPath(e.SearchPath)
	if err := e.visit(tree, scope{path: path, macros: path, author: e.User}); err != nil || !e.changed {
		return "", err
	}
	with := tree.Child("cte_map")
	with["map"] = slices.Insert(with.List("map"), 0, e.views...)
	if err := syntax.NestModifiers(e.ask, tree); err != nil {
		return "", err
	}
	return syntax.Print(e.ask, tree)
}

// parse gives a tree that the caller may change.
func (e *expander) parse(sql string) (tree syntax.Node, err error) {
	if e.parsed[sql] == nil {
		if e.parsed[sql], err = syntax.Parse(e.ask, sql); err != nil {
			return nil, err
		}
	}
	return e.parsed[sql].Clone(), nil
}

func refuse(format string, args ...any) error {
	return &syntax.Refusal{Reason: fmt.Sprintf(format, args...)}
}

// find looks for a name in each of some schemas.
func (e *expander) find(kind ddl.Kind, schemas []string, name string) (_ ddl.Definition, found bool) {
	pastPublic := false
	for _, schema := range schemas {
		key := e.Model.Resolve(ddl.KeyOf(kind, schema, name))
		e.asked[key] = true
		if d, found := e.known[key]; found {
			if pastPublic {
				e.passed = append(e.passed, key.Name)
			}
			return d, true
		}
		if pastPublic = pastPublic || key.Schema == ddl.Public && !key.Macro; pastPublic && slices.Contains(e.Loaded, key.Name) {
			break
		}
	}
	return ddl.Definition{}, false
}

// schemasOf gives those in which to look for the last name of a path. It gives none if the rest is not a schema's name.
func schemasOf(path, searched []string) []string {
	qualifier := path[:len(path)-1]
	if len(qualifier) > 0 && syntax.Fold(qualifier[0]) == ddl.Database {
		qualifier = qualifier[1:]
	}
	switch len(qualifier) {
	case 0:
		return searched
	case 1:
		return qualifier
	}
	return nil
}

func pathOf(n syntax.Node) []string { return n.Child("qualified_name").Texts("path") }

// visit expands a node and all below it. It goes on after a refusal, so that one answer asks for all that the query names.
func (e *expander) visit(n syntax.Node, s scope) error {
	switch {
	case n.Child("cte_map") != nil:
		return e.query(n, s)
	case n.Text("type") == "BASE_TABLE":
		return e.table(n, s)
	case n.Text("type") == "TABLE_FUNCTION":
		return e.tableCall(n, s)
	case n.Text("class") == "FUNCTION" || n.Text("class") == "WINDOW":
		return e.call(n, s)
	case n.Text("class") == "COLUMN_REF":
		return e.column(n, s)
	}
	return e.below(n, s)
}

// below visits a node's children, but for those in some fields.
func (e *expander) below(n syntax.Node, s scope, except ...string) (err error) {
	children := maps.Clone(n)
	for _, field := range except {
		delete(children, field)
	}
	for _, child := range childrenOf(children) {
		err = cmp.Or(err, e.visit(child, s))
	}
	return err
}

func childrenOf(n syntax.Node) (children []syntax.Node) {
	root := true
	n.Walk(func(m syntax.Node) bool {
		if !root {
			children = append(children, m)
			return false
		}
		root = false
		return true
	})
	return children
}

func (s scope) withCTE(name string) scope {
	s.ctes = maps.Collect(maps.All(s.ctes))
	s.ctes[syntax.Fold(name)] = true
	return s
}

// query follows the scopes of WITH entries as syntax.FreeTables does.
func (e *expander) query(n syntax.Node, s scope) (err error) {
	for _, cte := range n.Child("cte_map").Children("map") {
		err = cmp.Or(err, e.visit(cte.Child("value"), s))
		s = s.withCTE(cte.Text("key"))
	}
	if n.Text("type") == "RECURSIVE_CTE_NODE" {
		return cmp.Or(err, e.visit(n.Child("left"), s), e.below(n, s.withCTE(n.Text("cte_name")), "cte_map", "left"))
	}
	s = e.withFrom(s, n.Child("from_table"))
	s.hasColumns = s.hasColumns || n.Child("from_table").Text("type") != "EMPTY" ||
		n.Any(func(m syntax.Node) bool { return m.Text("alias") != "" || m.Text("class") == "LAMBDA" })
	for _, item := range n.Children("select_list") {
		err = cmp.Or(err, e.selectItem(item, s))
	}
	terms := slices.DeleteFunc(positionalTerms(n), func(term syntax.Node) bool { return term.Text("class") != "FUNCTION" })
	err = cmp.Or(err, e.below(n, s, "cte_map", "select_list"))
	for _, term := range terms {
		err = cmp.Or(err, e.keepAsExpression(term))
	}
	return err
}

// selectItem keeps the name of a column, which DuckDB takes from its SQL as that was written.
func (e *expander) selectItem(item syntax.Node, s scope) error {
	if !syntax.IsNamedBySQL(item) {
		return e.visit(item, s)
	}
	written, changed := item.Clone(), e.changed
	e.changed = false
	err := e.visit(item, s)
	if e.changed && err == nil {
		item["alias"], err = syntax.PrintExpression(e.ask, written)
	}
	e.changed = e.changed || changed
	return err
}

// withFrom adds the items of a FROM clause to a scope. Those that are not tables or views have a zero key.
func (e *expander) withFrom(s scope, from syntax.Node) scope {
	s.from = maps.Collect(maps.All(s.from))
	from.Walk(func(n syntax.Node) bool {
		name, key := n.Text("alias"), ddl.Key{}
		// A statement's own table has an alias only so that it can name piece.RowColumn.
		isTarget := slices.Contains(n.Texts("column_name_alias"), piece.RowColumn) && syntax.Fold(name) == syntax.Fold(n.Text("table_name"))
		if n.Text("type") == "BASE_TABLE" && (name == "" || isTarget) {
			name = n.Text("table_name")
			key, _ = e.resolve(n, s)
		}
		if name = syntax.Fold(name); name != "" && n.Text("class") == "" && !slices.Contains(s.from[name], key) {
			s.from[name] = append(slices.Clip(s.from[name]), key)
		}
		return n.Text("type") == "JOIN" || n.Text("type") == "PIVOT"
	})
	return s
}

// resolve gives the key of what a table reference means, which may be a loaded table or nothing at all.
// It gives false for a WITH entry, and for a name in another database.
func (e *expander) resolve(ref syntax.Node, s scope) (ddl.Key, bool) {
	path, name := pathOf(ref), ref.Text("table_name")
	schemas := schemasOf(path, s.path)
	if len(path) == 1 && s.ctes[syntax.Fold(name)] || schemas == nil {
		return ddl.Key{}, false
	}
	if d, found := e.find(ddl.Table, schemas, name); found {
		return d.Key(), true
	}
	return e.Model.Resolve(ddl.KeyOf(ddl.Table, schemas[len(schemas)-1], name)), true
}

func (e *expander) table(ref syntax.Node, s scope) error {
	key, ok := e.resolve(ref, s)
	switch d, defined := e.known[key]; {
	case !ok:
		return nil
	case e.Model.Is(key, ddl.Hidden):
		return refuse("%v", e.Model.Refusal())
	case d.Kind == ddl.View:
		return e.view(ref, d, s)
	case !defined && syntax.NamesRejects(ref):
		return e.rejects(ref)
	case !defined && key.Schema != ddl.Public:
		return refuse("Catalog Error: Table with name %s does not exist! `braid tables` lists those that do", key)
	}
	if other, seen := e.read[key.String()]; seen && other != key {
		return refuse("one query cannot read both %s and %q, whose names look alike; copy one under another name", key, key)
	}
	e.read[key.String()] = key
	if key.Schema != ddl.Public || key.Name != syntax.Fold(ref.Text("table_name")) { // the latter is a staged model
		syntax.Redirect(ref, key.String())
	} else if !s.inView && syntax.Fold(ref.Text("schema_name")) != ddl.Database {
		return nil
	}
	syntax.Qualify(ref, "main") // which no WITH entry can hide
	e.changed = true
	return nil
}

// rejects leaves a reference to a table's rejected lines to the planner. The job reads that table, and so needs its grant.
func (e *expander) rejects(ref syntax.Node) error {
	if d, defined := e.find(ddl.Table, []string{ddl.Public}, ref.Text("table_name")); defined {
		return refuse("%s is a %s made with SQL, and only a loaded or attached table has rejected lines", d.Key(), d.Kind)
	}
	e.changed = e.changed || ref.Text("catalog_name") != ""
	syntax.Qualify(ref, syntax.Rejects)
	return nil
}

// enter parses a definition that is about to be expanded in a scope.
func (e *expander) enter(d ddl.Definition, s *scope) (syntax.Node, error) {
	if e.uses++; e.uses > maxUses {
		return nil, refuse("the query uses views and macros more than %d times; keep some of them as tables", maxUses)
	}
	if slices.Contains(s.within, d.Key()) {
		return nil, refuse("%s %s is defined in terms of itself; replace it", d.Kind, d.Key())
	}
	s.within, e.changed = append(slices.Clip(s.within), d.Key()), true
	return e.parse(d.Query)
}

func (e *expander) view(ref syntax.Node, d ddl.Definition, reader scope) error {
	path, home := ddl.SearchPath(e.SearchPath), d.Key().Schema
	own := scope{path: append([]string{home}, path...), macros: append([]string{home, ddl.Public}, path...), within: reader.within, inView: true, author: e.Owners[d.Key()]}
	body, err := e.enter(d, &own)
	if err != nil {
		return err
	}
	if err := e.visit(body, own); err != nil {
		return refuse("%v (in view %s)", err, d.Key())
	}
	holder, err := e.parse("WITH v AS NOT MATERIALIZED (SELECT 1) SELECT 1")
	if err != nil {
		return err
	}
	// Beside a recursive entry, DuckDB would take a UNION for a recursive query, and give it its first branch's types.
	if body.Text("type") == "SET_OPERATION_NODE" {
		around, err := e.parse("FROM (SELECT 1)")
		if err != nil {
			return err
		}
		around.Child("from_table").Child("subquery")["node"], body = map[string]any(body), around
	}
	entry := holder.Child("cte_map").Children("map")[0]
	entry["key"] = fmt.Sprintf("view %d: %s", len(e.views)+1, d.Key())
	entry.Child("value")["query_node"] = map[string]any(body)
	e.views = append(e.views, map[string]any(entry))
	syntax.Redirect(ref, entry.Text("key"))
	return nil
}

// column turns schema.t.x into t.x where t has become an alias, which has no schema.
func (e *expander) column(n syntax.Node, s scope) error {
	path := n.Texts("column_names")
	skip := 1
	if len(path) > 3 && syntax.Fold(path[0]) == ddl.Database {
		skip = 2
	}
	if len(path) < skip+2 {
		return nil
	}
	written := ddl.KeyOf(ddl.Table, path[skip-1], path[skip])
	key := e.Model.Resolve(written)
	switch items := s.from[written.Name]; {
	case !slices.Contains(items, key) || key == written && key.Schema == ddl.Public && e.known[key].Kind != ddl.View:
		return nil
	case len(items) > 1:
		return refuse("%s is read beside something else named %s; give each an alias, and write %s with that", written, written.Name, strings.Join(path, "."))
	}
	n["column_names"], e.changed = n.List("column_names")[skip:], true
	return nil
}
