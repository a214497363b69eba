package bind

// A recursive WITH may have no end of its own, and count on a LIMIT above it. DuckDB then stops it once that has
// its rows. A stage cannot stop an earlier one, so the recursion and the LIMIT must be in one piece of SQL.

import (
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/syntax"
)

// limitedRecursion binds a query whose LIMIT may be what ends a recursive entry, and reports false for any
// other. DuckDB gets it together with the entries through which the recursion's rows flow.
func (b *binder) limitedRecursion(n syntax.Node, outer *cte) (relation, bool) {
	if !slices.ContainsFunc(n.Children("modifiers"), isLimit) {
		return relation{}, false
	}
	return b.cutShort(n, outer, func() syntax.Node { return n })
}

func isLimit(m syntax.Node) bool { return m.Text("type") == "LIMIT_MODIFIER" && m["limit"] != nil }

// probedRecursion is limitedRecursion for the query of an EXISTS, which needs only its first row.
func (b *binder) probedRecursion(n syntax.Node, outer *cte) (relation, bool) {
	if slices.ContainsFunc(n.Children("modifiers"), isLimit) {
		return b.limitedRecursion(n, outer)
	}
	return b.cutShort(n, outer, func() syntax.Node {
		first, err := syntax.Parse(b.Ask, "SELECT 1 LIMIT 1")
		must(err)
		limited := n.Clone()
		modifiers := limited.Children("modifiers")
		if i := slices.IndexFunc(modifiers, func(m syntax.Node) bool { return m["offset"] != nil }); i >= 0 {
			modifiers[i]["limit"] = first.Children("modifiers")[0]["limit"]
		} else {
			limited["modifiers"] = first["modifiers"]
		}
		return limited
	})
}

// cutShort binds the limited form of a query, if the query passes on a recursive entry's rows.
func (b *binder) cutShort(n syntax.Node, outer *cte, limited func() syntax.Node) (relation, bool) {
	ctes, within := with(n, outer), &trail{entries: map[*cte]bool{}}
	if !within.fromClause(n, ctes, false) || Collates(n) {
		return relation{}, false
	}
	r, err := attempt(func() relation { return b.withEntries(limited(), ctes, within) }) // which fails if the query reads an outer row
	return r, err == nil
}

// withEntries makes one Opaque node of a query and some of the entries that it can see.
func (b *binder) withEntries(n syntax.Node, ctes *cte, within *trail) relation {
	o := b.newOpaque(n, nil)
	o.tree["cte_map"] = map[string]any{"map": []any{}}
	mentions := []func(table, column string) bool{o.mentions}
	for c := ctes; c != nil; c = c.before {
		if within.entries[c] {
			mentions = append(mentions, b.newOpaque(c.entry, nil).mentions)
		}
	}
	o.mentions = func(table, column string) bool {
		return slices.ContainsFunc(mentions, func(mentions func(string, string) bool) bool { return mentions(table, column) })
	}
	// Each entry gets a WITH of its own, since a recursive one would change the types of a UNION beside it.
	for o.ctes = ctes; o.ctes != nil; o.ctes = o.ctes.before {
		if c := o.ctes; within.entries[c] {
			around, err := syntax.Parse(b.Ask, fmt.Sprintf("WITH %s AS (SELECT 1) FROM (SELECT 1)", sqltext.Name(c.name)))
			must(err)
			entry := c.entry.Clone()
			must(syntax.KeepNames(b.Ask, entry))
			around.Child("cte_map").Children("map")[0]["value"] = map[string]any(entry)
			around.Child("from_table").Child("subquery")["node"], o.tree = map[string]any(o.tree), around
		} else {
			o.cutTables(func(ref syntax.Node) bool { return c.find(ref) == c })
		}
	}
	r := o.keepOrder(o.finish("a recursive query under a LIMIT"))
	// A join must have all of one side before it gives a row, and that is the right one unless DuckDB turns the join round.
	if within.onRight {
		o.node.SQL = piece.ReorderJoins + " " + o.node.SQL
	} else {
		o.node.SQL = piece.KeepJoinSides + " " + o.node.SQL
	}
	r.node = b.asTheyCome(r.node)
	return r
}

// A trail gathers the entries whose rows a query passes on as they come, back to a recursive one.
type trail struct {
	entries map[*cte]bool
	onRight bool // of some join
}

// fromClause reports whether a query passes on a recursive entry's rows. Ctes includes its own entries.
//
// A join's other input may be large, and would have to go to one reducer. So past a join, only a recursion
// counts that has neither a WHERE nor a join to end it.
func (t *trail) fromClause(n syntax.Node, ctes *cte, joined bool) bool {
	switch {
	case hasOrderBy(n), len(n.List("group_sets")) > 0, n.Text("aggregate_handling") == "FORCE_AGGREGATES":
		return false
	case n.Text("type") == "SET_OPERATION_NODE":
		return slices.ContainsFunc(n.Children("children"), func(branch syntax.Node) bool { return t.fromClause(branch, with(branch, ctes), true) })
	}
	return t.table(n.Child("from_table"), ctes, joined)
}

func (t *trail) table(ref syntax.Node, ctes *cte, joined bool) bool {
	switch ref.Text("type") {
	case "JOIN":
		if t.table(ref.Child("left"), ctes, true) {
			return true
		}
		found := t.table(ref.Child("right"), ctes, true)
		t.onRight = t.onRight || found
		return found
	case "SUBQUERY":
		body := ref.Child("subquery").Child("node")
		return t.fromClause(body, with(body, ctes), joined)
	case "BASE_TABLE":
		c := ctes.find(ref)
		if c == nil {
			return false
		}
		if _, seen := t.entries[c]; !seen {
			body := c.entry.Child("query_node")
			if body.Text("type") == "RECURSIVE_CTE_NODE" {
				t.entries[c] = !joined || !body.Child("right").Any(func(n syntax.Node) bool { return n["where_clause"] != nil || n.Text("type") == "JOIN" })
			} else {
				t.entries[c] = t.fromClause(body, with(body, c.before), joined)
			}
		}
		return t.entries[c]
	}
	return false
}
