package plan_test

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// shuffle rewrites a query so that rows come in random order wherever docs/sql.md promises
// none. Permuting the tables is not enough for that, because DuckDB's joins, groups and
// windows give their rows an order of their own. What is promised is left alone, so
// an order that braid has lost is never excused.
//
// DuckDB refuses random() in some subqueries, such as those that GROUP BY repeats. Unless
// deep is set, only those in FROM and WITH are rewritten.
//
// Braid's groups give rows with equal keys one after the other, which an even shuffle
// hardly ever does. If clustered is set, a LIMIT or OFFSET without an order sees them so.
func shuffle(ask syntax.Ask, query syntax.Node, deep, clustered bool) syntax.Node {
	s := newShuffler(ask, deep, clustered)
	syntax.DropSchemas(query, tableNames) // a shuffled table is in no schema
	if s.query(query, nil) != inOrder {
		s.shuffleRows(query)
	}
	return query
}

// promisesOrder reports whether docs/sql.md promises any order of a query's output. It spoils the tree.
func promisesOrder(ask syntax.Ask, query syntax.Node) bool {
	return hasOrderBy(query) || newShuffler(ask, false, false).query(query, nil) == inOrder
}

func hasOrderBy(query syntax.Node) bool {
	return slices.ContainsFunc(query.Children("modifiers"), func(m syntax.Node) bool { return m["type"] == "ORDER_MODIFIER" })
}

func newShuffler(ask syntax.Ask, deep, clustered bool) shuffler {
	return shuffler{ask: ask, deep: deep, clustered: clustered, term: must(syntax.Parse(ask, "SELECT 1 ORDER BY random()")).Children("modifiers")[0].List("orders")[0]}
}

type shuffler struct {
	ask             syntax.Ask
	deep, clustered bool
	term            any // of an ORDER BY: random()
}

// A promise is what docs/sql.md says of the order of some rows.
type promise int

const (
	noOrder      promise = iota
	itemsInOrder         // the items of each unnested list are, for the functions that are listed there
	inOrder              // by an ORDER BY
)

var (
	positional   = syntax.Set("row_number ntile lag lead first_value last_value nth_value")
	readingItems = syntax.Set("list array_agg string_agg group_concat listagg first last row_number lag lead")
)

// own lists a query's nodes, and apart from them the queries directly within it.
func (s shuffler) own(query syntax.Node) (nodes, nested []syntax.Node) {
	query.Walk(func(n syntax.Node) bool {
		if len(nodes) > 0 && n["cte_map"] != nil {
			nested = append(nested, n)
			return false
		}
		nodes = append(nodes, n)
		return s.deep || n["subquery_type"] == nil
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
	nodes, nested := s.own(n)
	n["cte_map"] = plain(with)
	from := n.Child("from_table")
	rows := entries[from.Text("table_name")]
	for _, inner := range nested {
		isFrom := reflect.ValueOf(inner).Pointer() == reflect.ValueOf(from.Child("subquery").Child("node")).Pointer()
		if promised := s.query(inner, entries); isFrom {
			rows = promised
		}
	}
	if sorted := hasOrderBy(n); isSelect(n) {
		if rows = s.block(n, nodes, rows); !sorted && hasOrderBy(n) { // by random(), for a DISTINCT ON
			return noOrder
		}
	}
	return s.modifiers(n, rows)
}

// block rewrites a SELECT but for its ORDER BY and LIMIT. It is given the promise of its FROM.
func (s shuffler) block(n syntax.Node, nodes []syntax.Node, from promise) promise {
	grouped := len(n.List("group_sets")) > 0 || n["aggregate_handling"] == "FORCE_AGGREGATES"
	rows, followed := from, false // whether the result, and any function, have the order of the FROM
	distinct := false
	follows := func(function string) bool { return from == inOrder || from == itemsInOrder && readingItems[function] }
	for _, part := range nodes {
		switch name := part.Text("function_name"); {
		case part["type"] == "JOIN" && part["ref_type"] != "POSITIONAL":
			s.table(part.Child("left"))
			s.table(part.Child("right"))
		case part["type"] == "DISTINCT_MODIFIER":
			if rows, distinct = noOrder, true; len(part.List("distinct_on_targets")) > 0 {
				followed = s.distinctOn(n, from == inOrder && !grouped) || followed
			}
		case part["class"] == "WINDOW":
			sorts := len(part.List("orders")) > 0
			// DuckDB's sort by partition is not stable, so it keeps an order only by luck.
			if !sorts && !grouped && follows(name) && len(part.List("partitions")) == 0 {
				followed = true
			} else if !sorts {
				s.window(part)
			} else {
				s.breakWindowTies(part)
			}
			if sorts || from != inOrder || len(part.List("partitions")) > 0 {
				rows = noOrder
			}
		case rel.Orderly[name] && len(part.Child("order_bys").List("orders")) == 0 && follows(name) && !part.Flag("distinct"), name == "json_group_array" && from == inOrder:
			followed = true
		case rel.Orderly[name] && !part.Flag("distinct") && name != "mode":
			s.breakTies(part.Child("order_bys"))
		case part.Any(func(n syntax.Node) bool { return n["class"] == "SUBQUERY" }): // DuckDB would not know it again in an ORDER BY
		case rel.Orderly[name] && len(part.Child("order_bys").List("orders")) == 0: // DISTINCT can be ordered only by its argument
			part["order_bys"] = s.orderBy("x", part.Children("arguments")[0])
		}
	}
	if grouped || n["sample"] != nil {
		rows = noOrder
	}
	if rows == noOrder && !followed {
		s.table(n.Child("from_table"))
	}
	// An unnest without an aggregate in it may be a key, and then comes before the grouping.
	unnests := !distinct && slices.ContainsFunc(n.Children("select_list"), func(item syntax.Node) bool {
		calls := func(functions map[string]bool) bool {
			return item.Any(func(part syntax.Node) bool { return functions[part.Text("function_name")] })
		}
		return calls(rel.Expanders) && (!grouped || calls(rel.Aggregators))
	})
	if rows == noOrder && unnests {
		return itemsInOrder
	}
	return rows
}

// window makes a window without ORDER BY see its rows in random order. DuckDB allows
// random() only in the order of its arguments, which does not move a frame.
func (s shuffler) window(n syntax.Node) {
	name, arguments := n.Text("function_name"), n.Children("arguments")
	switch byRows := strings.HasSuffix(n.Text("start"), "ROWS") || strings.HasSuffix(n.Text("end"), "ROWS"); {
	case byRows && len(arguments) > 0:
		n["orders"] = s.orderBy("hash(getvariable('salt'), x)", arguments[0])["orders"]
	case (rel.Orderly[name] || positional[name]) && !n.Flag("distinct"):
		if !rel.Orderly[name] && !strings.HasSuffix(name, "_value") { // these have no frame until they have such an order
			n["exclude_clause"], n["start"], n["end"] = "NO_OTHER", "UNBOUNDED_PRECEDING", "UNBOUNDED_FOLLOWING"
		}
		n["arg_orders"] = slices.Concat(n.List("arg_orders"), []any{s.term})
	}
}

// breakWindowTies makes a function that counts rows see those that tie in its window's ORDER BY in random
// order. Shuffling its input is not enough, as DuckDB may sort that for another window first.
func (s shuffler) breakWindowTies(n syntax.Node) {
	if positional[n.Text("function_name")] && len(n.List("arg_orders")) == 0 && !n.Flag("ignore_nulls") {
		n["arg_orders"] = n.Clone().List("orders")
		s.window(n)
	} else if positional[n.Text("function_name")] && len(n.List("arg_orders")) > 0 { // an order of its own, which may have ties too
		n["arg_orders"] = slices.Concat(n.List("arg_orders"), []any{s.term})
	}
	// A frame of ROWS counts rows too. One more term would change only who is whose peer.
	byRows := strings.HasSuffix(n.Text("start"), "ROWS") || strings.HasSuffix(n.Text("end"), "ROWS")
	readsPeers := n["exclude_clause"] == "GROUP" || n["exclude_clause"] == "TIES"
	if arguments := n.Children("arguments"); byRows && !readsPeers && len(arguments) > 0 && rel.Aggregators[n.Text("function_name")] {
		n["orders"] = slices.Concat(n.List("orders"), syntax.Node(s.orderBy("hash(getvariable('salt'), x)", arguments[0])).List("orders"))
	}
}

// distinctOn reports whether a DISTINCT ON follows the order of its rows. If it has no order
// to follow, it is made to choose at random.
func (s shuffler) distinctOn(n syntax.Node, ordered bool) bool {
	modifiers := n.List("modifiers")
	if len(modifiers) > 1 && n.Children("modifiers")[1]["type"] == "ORDER_MODIFIER" {
		return false
	}
	if !ordered {
		n["modifiers"] = slices.Insert(modifiers, 1, any(map[string]any{"type": "ORDER_MODIFIER", "orders": []any{s.term}}))
	}
	return ordered
}

// modifiers rewrites a query's ORDER BY and LIMIT.
func (s shuffler) modifiers(n syntax.Node, rows promise) promise {
	modifiers := n.Children("modifiers")
	i := slices.IndexFunc(modifiers, func(m syntax.Node) bool { return m["type"] != "DISTINCT_MODIFIER" })
	switch {
	case i >= 0 && modifiers[i]["type"] == "ORDER_MODIFIER":
		s.shuffleRows(n)
		return inOrder
	case rows == noOrder, rows == itemsInOrder && i >= 0:
		s.shuffleRows(n)
		return noOrder
	}
	return rows
}

// shuffleRows puts a query's rows in random order before its LIMIT sees them, but for what its ORDER BY says.
func (s shuffler) shuffleRows(n syntax.Node) {
	isDistinct := func(m any) bool { return syntax.Node(m.(map[string]any))["type"] == "DISTINCT_MODIFIER" }
	distinct, last := rel.Part(n.List("modifiers"), isDistinct)
	var order syntax.Node
	if len(last) > 0 {
		order = last[0].(map[string]any)
	}
	switch terms := order.Children("orders"); {
	case len(terms) > 0 && terms[0].Child("expression").Flag("columns"): // ORDER BY ALL has no ties
	case len(terms) > 0 && isSelect(n):
		s.breakTies(order)
	case s.clustered && len(terms) == 0 && len(last) > 0:
		n["modifiers"] = append([]any{}, distinct...)
		outer := nest(s.ask, "FROM (FROM hole) ORDER BY hash(getvariable('salt'), #1), random()", n)
		outer["modifiers"] = slices.Concat(outer.List("modifiers"), last)
		overwrite(n, outer)
	case isSelect(n):
		n["modifiers"] = slices.Concat(distinct, []any{map[string]any{"type": "ORDER_MODIFIER", "orders": []any{s.term}}}, last)
	case !order.Any(func(part syntax.Node) bool { return part["class"] == "FUNCTION" }): // which would mean nothing outside
		// A set operation cannot be ordered by random(), so it becomes a subquery.
		n["modifiers"] = []any{}
		outer := nest(s.ask, "FROM (FROM (FROM hole) ORDER BY random())", n)
		outer["modifiers"] = append([]any{}, last...)
		overwrite(n, outer)
	}
}

// table shuffles a subquery or a WITH entry in a FROM.
func (s shuffler) table(ref syntax.Node) {
	if ref["type"] == "SUBQUERY" || isTable(ref) && ref["schema_name"] == "" {
		body := must(syntax.Parse(s.ask, "FROM t ORDER BY random()"))
		body["from_table"] = plain(ref.Clone())
		asSubquery(ref, nest(s.ask, "FROM (FROM hole)", body))
	}
}

// orderBy makes an ORDER BY in which x stands for a function's argument.
func (s shuffler) orderBy(term string, argument syntax.Node) map[string]any {
	return fill(s.ask, "SELECT 1 ORDER BY "+term, map[string]syntax.Node{"x": argument.Child("expression")}).Children("modifiers")[0]
}

func (s shuffler) breakTies(order syntax.Node) {
	order["orders"] = slices.Concat(order.List("orders"), []any{s.term})
}
