package bind

import (
	"fmt"
	"slices"

	"braid/internal/base/sqltext"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// A cte is one WITH entry, linked to those that it can see.
type cte struct {
	name   string
	entry  syntax.Node
	before *cte
	reuse  func() relation // once it is known to be shared
}

func with(n syntax.Node, ctes *cte) *cte {
	for _, entry := range n.Child("cte_map").Children("map") {
		ctes = &cte{name: syntax.Fold(entry.Text("key")), entry: entry.Child("value"), before: ctes}
	}
	return ctes
}

// find gives the entry that a table reference means, or nil.
func (c *cte) find(ref syntax.Node) *cte {
	for ; c != nil && ref.Text("schema_name") == ""; c = c.before {
		if c.name == syntax.Fold(ref.Text("table_name")) {
			return c
		}
	}
	return nil
}

// readCTE binds an entry afresh for each reader where that is only a scan.
// Other entries are computed once, so that all readers see the same rows.
func (b *binder) readCTE(c *cte) relation {
	if c.reuse != nil {
		return c.reuse()
	}
	body := c.entry.Child("query_node")
	if body.Text("type") == "RECURSIVE_CTE_NODE" {
		c.reuse = b.shareInOrder(b.recursive(c))
		return c.reuse()
	}
	r := b.query(body, c.before).renamed("", c.entry.Texts("aliases"))
	if b.reads[c.name] == 1 || isOnlyScan(r.node) {
		return r
	}
	c.reuse = b.shareInOrder(r)
	return c.reuse()
}

// isOnlyScan reports whether a tree is cheap to compute again, and sure to give the same rows.
func isOnlyScan(n *rel.Node) bool {
	return n.Op != rel.Join && n.Op != rel.Group && n.Op != rel.Window && n.Op != rel.Opaque && !n.Cuts() && len(n.PythonSQL()) == 0 && rel.All(n.Inputs, isOnlyScan)
}

// recursive binds "WITH RECURSIVE c AS (...) FROM c".
func (b *binder) recursive(c *cte) relation {
	if Collates(c.entry) {
		giveUp("a collation")
	}
	n, err := syntax.Parse(b.Ask, fmt.Sprintf("WITH %s AS (SELECT 1) FROM %[1]s", sqltext.Name(c.name)))
	must(err)
	n.Child("cte_map").Children("map")[0]["value"] = map[string]any(c.entry)
	r := b.newOpaque(n, c.before).finish("a recursive query")
	r.node = b.asTheyCome(r.node) // each step's rows follow those of the step before
	return r
}

// share returns a way to read the same rows many times.
func (b *binder) share(r relation) func() relation {
	shared := &rel.Shared{Node: r.node}
	b.shared = append(b.shared, shared)
	return func() relation {
		reader := relation{fields: slices.Clone(r.fields)}
		for i, f := range r.fields {
			reader.fields[i].column = b.Copy(f.column)
			if f.column.IsPosition() { // so that it is still known for one
				reader.fields[i].column.Def = rel.Position
			}
		}
		reader.node = &rel.Node{Op: rel.Reuse, Shared: shared, Out: reader.columns(), From: [][]*rel.Column{r.columns()}}
		reader.node.Sized()
		return reader
	}
}

// shareInOrder is share for rows that may have an order. Stored rows lose it, so
// each reader sorts them again; rewrite drops that where nothing depends on it.
func (b *binder) shareInOrder(r relation) func() relation {
	order, width := r.node.RowOrder(), len(r.fields)
	r.fields = slices.Concat(r.fields, unnamed(rel.Without(rel.Merge(rel.Uses(rel.Terms(order)...), positions(r.node)), r.columns())))
	read := b.share(r)
	return func() relation {
		reader, own := read(), slices.Clone(order)
		for i, o := range own {
			own[i].Expr = o.Expr.Rename(r.columns(), reader.columns())
		}
		return relation{rel.InOrder(reader.node, own), reader.fields[:width]}
	}
}
