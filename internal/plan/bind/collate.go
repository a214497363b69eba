package bind

// A column's collation is not part of its type's name, so it would be lost between stages. The binder therefore follows
// a collation only on a key of GROUP BY, which the same SELECT may also give as an item, and sort by. It groups and
// sorts by the collation's key, such as lower(x), and gives the least of a group's spellings.

import (
	"slices"
	"strings"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

func isCollate(n syntax.Node) bool { return n.Text("class") == "COLLATE" }

// collations counts those in a tree, but for those of keys of GROUP BY. A query can read such a key only by repeating its COLLATE.
func collations(n syntax.Node) (count int) {
	n.Walk(func(m syntax.Node) bool {
		if syntax.MentionsCollation(m) {
			count++
		}
		count -= len(rel.Keep(m.Children("group_expressions"), isCollate))
		return true
	})
	return count
}

// Collates reports whether a value in a query may have a collation.
func Collates(n syntax.Node) bool { return collations(n) > 0 }

// collatesBeyondTerms is Collates, but passes over the query's own items and terms of ORDER BY.
func collatesBeyondTerms(n syntax.Node) bool {
	terms := n.Children("select_list")
	for _, modifier := range n.Children("modifiers") {
		for _, order := range modifier.Children("orders") {
			terms = append(terms, order.Child("expression"))
		}
	}
	if len(n.List("group_expressions")) == 0 && !groupsByAll(n) {
		terms = nil
	}
	return collations(n) > len(rel.Keep(terms, isCollate))
}

// collatedKeys reads the places of a block where a collated key may stand.
type collatedKeys struct{ *block }

// term reads a whole item, or a whole term of GROUP BY or ORDER BY. For a collated one it gives the column of the group's spelling.
func (k collatedKeys) term(n syntax.Node) *rel.Expr {
	if !isCollate(n) {
		return k.expr(n)
	}
	text := k.expr(n.Child("child"))
	if k.outer != nil || text.IsConstant() || text.Expands() || !text.Within(k.node.Out) {
		giveUp("a collation")
	}
	key := collationKey(text, n.Text("collation"))
	for _, a := range k.aggregates {
		if other := k.sortKeys[a.Out]; other != nil && other.Equal(key) && a.Args[0].Equal(text) {
			return rel.Ref(a.Out)
		}
	}
	typed := k.Name(text)
	if must(k.Type(typed)); typed.Type != "VARCHAR" {
		giveUp("a collation")
	}
	spelling := &rel.Aggregate{Out: k.Column(typed.Label, nil), Function: "min", Args: []*rel.Expr{text}}
	k.aggregates, k.sortKeys[spelling.Out] = append(k.aggregates, spelling), key
	return rel.Ref(spelling.Out)
}

// groupTerm is term for GROUP BY, which may name a collated item by its alias.
func (k collatedKeys) groupTerm(n syntax.Node) *rel.Expr {
	if n.Text("class") == "COLUMN_REF" {
		if e := k.column(n.Texts("column_names")); k.isCollated(e) {
			return e
		}
	}
	return k.term(n)
}

// collationKey gives what DuckDB compares in place of a text. It applies nocase and noaccent from the right, and any other after them.
func collationKey(text *rel.Expr, collation string) *rel.Expr {
	var last []string
	for _, name := range slices.Backward(strings.Split(syntax.Fold(collation), ".")) {
		switch {
		case name == "nocase":
			text = rel.Call("lower", text)
		case name == "noaccent":
			text = rel.Call("strip_accents", text)
		case name == "nfc":
			last = append(last, "nfc_normalize")
		case name == "binary", name == "c", name == "posix":
		case simpleName.MatchString(name):
			last = append(last, "collate_"+name)
		default:
			giveUp("a collation")
		}
	}
	for _, function := range last {
		text = rel.Call(function, text)
	}
	return text
}

func (b *binder) isCollated(e *rel.Expr) bool { return b.sortKeys[e.Column] != nil }

// sortKey gives what a term is compared by.
func (b *binder) sortKey(e *rel.Expr) *rel.Expr {
	if b.isCollated(e) {
		return b.sortKeys[e.Column]
	}
	return e
}

// sortByCollations puts collations' keys in the ORDER BY. It gives up if anything else would compare a collated value.
func (k collatedKeys) sortByCollations(sets [][]int, m modifiers) {
	for _, a := range k.aggregates {
		if key := k.sortKeys[a.Out]; key != nil && (!slices.Contains(k.groups, key) || len(sets) > 1 || k.setID != nil || m.distinct) {
			giveUp("a collation")
		}
	}
	for i, o := range m.order {
		m.order[i].Expr = k.sortKey(o.Expr)
	}
}
