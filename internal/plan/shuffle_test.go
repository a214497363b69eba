package plan_test

import (
	"maps"
	"reflect"
	"slices"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// shuffle rewrites a query so that rows come in random order wherever docs/sql.md promises
// none. Permuting the tables is not enough for that, because DuckDB's joins, groups and
// windows give their rows an order of their own. What is promised is left alone, so
// an order that braid has lost is never excused.
func shuffle(ask syntax.Ask, query syntax.Node) syntax.Node {
	s := shuffler{ask: ask, term: must(syntax.Parse(ask, "SELECT 1 ORDER BY random()")).Children("modifiers")[0].List("orders")[0]}
	if s.query(query, nil) != inOrder {
		s.shuffleRows(query)
	}
	return query
}

type shuffler struct {
	ask  syntax.Ask
	term any // of an ORDER BY: random()
}

// A promise is what docs/sql.md says of the order of some rows.
type promise int

const (
	noOrder      promise = iota
	itemsInOrder         // the items of each unnested list are, for the functions that are listed there
	inOrder              // by an ORDER BY
)

var (
	expanding    = syntax.Set("unnest unlist generate_subscripts regexp_split_to_table")
	readingItems = syntax.Set("list array_agg string_agg group_concat listagg first last row_number lag lead")
)

// own lists a query's nodes, and apart from them the queries directly within it.
func own(query syntax.Node) (nodes, nested []syntax.Node) {
	query.Walk(func(n syntax.Node) bool {
		if len(nodes) > 0 && n["cte_map"] != nil {
			nested = append(nested, n)
			return false
		}
		nodes = append(nodes, n)
		return true
	})
	return nodes, nested
}

// query rewrites a query, given the promises of the WITH entries that it can see, and returns its own.
func (s shuffler) query(n syntax.Node, entries map[string]promise) promise {
	entries = maps.Collect(maps.All(entries))
	with := n.Child("cte_map")
	for _, entry := range with.Children("map") {
		entries[entry.Text("key")] = s.query(entry.Child("value").Child("query_node"), entries)
	}
	if !isQuery(n) { // a recursive one, which is left as it is
		return noOrder
	}
	n["cte_map"] = map[string]any{}
	nodes, nested := own(n)
	n["cte_map"] = plain(with)
	from := n.Child("from_table")
	rows := entries[from.Text("table_name")]
	for _, inner := range nested {
		isFrom := reflect.ValueOf(inner).Pointer() == reflect.ValueOf(from.Child("subquery").Child("node")).Pointer()
		if promised := s.query(inner, entries); isFrom {
			rows = promised
		}
	}
	if isSelect(n) {
		rows = s.block(n, nodes, rows)
	}
	return s.modifiers(n, rows)
}

// block rewrites a SELECT but for its ORDER BY and LIMIT. It is given the promise of its FROM.
func (s shuffler) block(n syntax.Node, nodes []syntax.Node, from promise) promise {
	grouped := len(n.List("group_sets")) > 0 || n["aggregate_handling"] == "FORCE_AGGREGATES"
	rows, followed := from, false // whether the result, and any function, have the order of the FROM
	follows := func(function string) bool { return from == inOrder || from == itemsInOrder && readingItems[function] }
	for _, part := range nodes {
		switch name := part.Text("function_name"); {
		case part["type"] == "JOIN" && part["ref_type"] != "POSITIONAL":
			s.table(part.Child("left"))
			s.table(part.Child("right"))
		case part["type"] == "DISTINCT_MODIFIER":
			rows, followed = noOrder, followed || from == inOrder && !grouped && len(part.List("distinct_on_targets")) > 0
		case part["class"] == "WINDOW":
			if followed = followed || !grouped && len(part.List("orders")) == 0 && follows(name); from != inOrder || len(part.List("partitions"))+len(part.List("orders")) > 0 {
				rows = noOrder
			}
		case rel.Orderly[name] && len(part.Child("order_bys").List("orders")) == 0 && follows(name), name == "json_group_array" && from == inOrder:
			followed = true
		case rel.Orderly[name] && !part.Flag("distinct") && name != "mode":
			s.breakTies(part.Child("order_bys"))
		}
	}
	if grouped || n["sample"] != nil {
		rows = noOrder
	}
	if rows == noOrder && !followed {
		s.table(n.Child("from_table"))
	}
	unnests := slices.ContainsFunc(n.Children("select_list"), func(item syntax.Node) bool {
		return item.Any(func(part syntax.Node) bool { return expanding[part.Text("function_name")] })
	})
	if rows == noOrder && unnests {
		return itemsInOrder
	}
	return rows
}

// modifiers rewrites a query's ORDER BY and LIMIT.
func (s shuffler) modifiers(n syntax.Node, rows promise) promise {
	modifiers := n.Children("modifiers")
	i := slices.IndexFunc(modifiers, func(m syntax.Node) bool { return m["type"] != "DISTINCT_MODIFIER" })
	switch {
	case i >= 0 && modifiers[i]["type"] == "ORDER_MODIFIER":
		if !isSelect(n) {
			s.shuffleRows(n)
		} else if !modifiers[i].Children("orders")[0].Child("expression").Flag("columns") { // ORDER BY ALL has no ties
			s.breakTies(modifiers[i])
		}
		return inOrder
	case rows == noOrder, rows == itemsInOrder && i >= 0:
		s.shuffleRows(n)
		return noOrder
	}
	return rows
}

// shuffleRows shuffles a query's rows before its ORDER BY and LIMIT see them.
func (s shuffler) shuffleRows(n syntax.Node) {
	isDistinct := func(m any) bool { return syntax.Node(m.(map[string]any))["type"] == "DISTINCT_MODIFIER" }
	distinct, last := rel.Part(n.List("modifiers"), isDistinct)
	n["modifiers"] = append([]any{}, distinct...)
	outer := nest(s.ask, "FROM (FROM (FROM hole) ORDER BY random())", n)
	outer["modifiers"] = append([]any{}, last...)
	overwrite(n, outer)
}

// table shuffles a subquery or a WITH entry in a FROM.
func (s shuffler) table(ref syntax.Node) {
	if ref["type"] == "SUBQUERY" || isTable(ref) && ref["schema_name"] == "" {
		bare := ref.Clone()
		bare["alias"], bare["column_name_alias"] = "", []any{}
		body := must(syntax.Parse(s.ask, "FROM t ORDER BY random()"))
		body["from_table"] = plain(bare)
		asSubquery(ref, nest(s.ask, "FROM (FROM hole)", body))
	}
}

func (s shuffler) breakTies(order syntax.Node) {
	order["orders"] = slices.Concat(order.List("orders"), []any{s.term})
}
