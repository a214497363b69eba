package bind

import (
	"slices"
	"strings"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

func (b *binder) setOperation(n syntax.Node, ctes *cte) relation {
	branches := rel.Each(n.Children("children"), func(child syntax.Node) relation { return b.query(child, ctes) })
	kind, all := n.Text("setop_type"), n.Flag("setop_all")
	if kind == "UNION_BY_NAME" {
		b.alignByName(branches)
	}
	var r relation
	if strings.HasPrefix(kind, "UNION") {
		if r = b.union(branches); !all {
			r.node = b.newGroup(r.node, r.columns())
		}
	} else {
		r = b.compareBags(branches, kind, all)
	}
	k := &block{binder: b, tree: n, ctes: ctes, node: r.node}
	for _, f := range r.fields {
		k.items = append(k.items, item{name: f.name, expr: rel.Ref(f.column)})
	}
	return k.output(k.readModifiers())
}

// alignByName gives every branch the same fields in the same order.
func (b *binder) alignByName(branches []relation) {
	var names []field
	for _, branch := range branches {
		for _, f := range branch.fields {
			if f.name == "" {
				giveUp("UNION BY NAME of unnamed columns")
			}
			if len(lookup(names, "", f.name)) == 0 {
				names = append(names, f)
			}
		}
	}
	for i, branch := range branches {
		node, columns := b.compute(branch.node, rel.Each(names, func(name field) *rel.Expr {
			if found := lookup(branch.fields, "", name.name); len(found) > 0 {
				return rel.Ref(found[0].column)
			}
			return rel.Constant("NULL", "")
		})...)
		branches[i] = relation{node, slices.Clone(names)}
		for j, c := range columns {
			branches[i].fields[j].column = c
		}
	}
}

// union casts the branches to common types and puts their rows together.
func (b *binder) union(branches []relation) (r relation) {
	_, types, err := b.Describe(strings.Join(rel.Each(branches, func(branch relation) string {
		return rel.Stub(branch.columns())
	}), " UNION ALL "))
	must(err)
	r.node = &rel.Node{Op: rel.Union}
	for j, f := range branches[0].fields {
		c := b.Copy(f.column)
		c.Type, c.Local = types[j], false
		r.fields = append(r.fields, field{name: f.name, column: c})
	}
	for i, branch := range branches {
		var casts []*rel.Expr
		for j, c := range branch.columns() {
			casts = append(casts, rel.Cast(rel.Ref(c), types[j]))
			out := r.fields[j].column
			out.Distinct, out.Width = max(out.Distinct, c.Distinct, float64(i+1)), max(out.Width, c.Width)
		}
		node, columns := b.compute(branch.node, casts...)
		r.node.Inputs, r.node.From = append(r.node.Inputs, node), append(r.node.From, columns)
	}
	r.node.Out = r.columns()
	r.node.Sized()
	return r
}

// compareBags binds INTERSECT and EXCEPT: it counts each row on both sides.
func (b *binder) compareBags(branches []relation, kind string, all bool) relation {
	if len(branches) != 2 || kind != "INTERSECT" && kind != "EXCEPT" {
		giveUp("a set operation of this form")
	}
	width := len(branches[0].fields)
	for i, flags := range [][2]string{{"1", "0"}, {"0", "1"}} {
		node, columns := b.compute(branches[i].node, rel.SQL(flags[0]), rel.SQL(flags[1]))
		branches[i] = relation{node, append(slices.Clone(branches[i].fields), field{column: columns[0]}, field{column: columns[1]})}
	}
	r := b.union(branches)
	tally := "max"
	if all {
		tally = "sum"
	}
	columns := r.columns()
	left, right := b.newAggregate(tally, columns[width]), b.newAggregate(tally, columns[width+1])
	copies := rel.Call("least", rel.Ref(left.Out), rel.Ref(right.Out))
	if kind == "EXCEPT" {
		copies = rel.Infix("-", rel.Ref(left.Out), rel.Ref(right.Out))
	}
	node := rel.NewFilter(b.newGroup(r.node, columns[:width], left, right), rel.SQL("(? > 0)", copies))
	if all {
		node, _ = b.compute(node, rel.Call("unnest", rel.Call("range", rel.Cast(copies, "BIGINT"))))
	}
	return relation{node, r.fields[:width]}
}
