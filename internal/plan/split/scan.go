package split

import (
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/rel"
)

// filteredScan gives the rows of a Scan, or of a Filter of one. All conditions go into one WHERE, since slices look for their dates there.
func (s *narrower) filteredScan(n *rel.Node) flow {
	scan, conds := n, []*rel.Expr(nil)
	if n.Op == rel.Filter {
		scan, conds = n.Inputs[0], n.Conds
	}
	w := s.narrow(scan)
	f := s.scan(scan, w.keep).needing(w.wholes)
	size := n.SizeFrom(f.size).Times(rel.Exactly(w.passes))
	if conds = distinctConds(slices.Concat(conds, w.conds)); len(conds)+len(w.lookups) > 0 {
		f.branches[0].scan.Terms = terms(conds)
		f = filtered(f, n.Out, slices.Concat(conds, w.lookups))
	}
	f.size = size
	return f
}

// scan skips the splits in which no row can meet its own conditions, or those that were found while the job ran.
func (s *narrower) scan(n *rel.Node, found []*rel.Expr) flow {
	source := &piece.Scan{Table: n.Table.Name, Keep: Keep(n, found...), TimeZone: s.TimeZone}
	if Keep(n) != "" {
		s.applied.Add(splitPruning)
	}
	var renames []string
	for _, c := range n.Out {
		source.Columns = append(source.Columns, piece.Column{Name: c.Label, Type: c.Type})
		renames = append(renames, sqltext.Name(c.Label)+" AS "+c.Name)
	}
	if len(n.Out) == 0 {
		source.Columns, renames = n.Table.Columns[:1], []string{list(nil)}
	}
	source.Numbered = n.Table.Numbered && slices.ContainsFunc(source.Columns, func(c piece.Column) bool { return c.Name == piece.RowColumn })
	source.Restricted = s.restricts(source)
	f := flow{branches: []branch{{scan: source, rows: "input"}}, size: n.Size}
	return f.query(n.Out, strings.Join(renames, ", "), "").scanning()
}

func distinctConds(all []*rel.Expr) (conds []*rel.Expr) {
	for _, cond := range all {
		if !slices.ContainsFunc(conds, cond.Equal) {
			conds = append(conds, cond)
		}
	}
	return conds
}
