package split

import (
	"fmt"

	"braid/internal/plan/rel"
)

// The parts of a position, from its lowest bits up. A part that outgrows its bits can give rows
// of two tasks the same number, which leaves open only the order between those tasks.
const (
	rowBits    = 28
	batchBits  = 20
	branchBits = 5
	shareBits  = 9
)

// project computes a Project where its rows lie.
func (s *splitter) project(n *rel.Node, f flow) flow {
	position := n.Position()
	if position == nil {
		return f.query(n.Out, computing(n.Out, n.Computed()), "").coalescing(n.Computed())
	}
	number := func() *rel.Expr { return rel.Position }
	if !f.isTogether() {
		// Each task numbers its own rows, in a range of its own. Only a map task knows which it is.
		branch := 0
		f, number = s.stored(f), func() *rel.Expr {
			branch++
			task := rel.SQL(fmt.Sprintf("((CAST(? AS BIGINT) %% %d * %d + %d) * %d + ? %% %d)",
				1<<shareBits, 1<<branchBits, branch%(1<<branchBits), 1<<batchBits, 1<<batchBits), home[0].Def, home[1].Def)
			return rel.SQL(fmt.Sprintf("? * %d + ?", 1<<rowBits), task, rel.Position)
		}
	}
	// In one select list, the numbering would come before an unnest.
	others := rel.Without(n.Out, []*rel.Column{position})
	return f.query(others, computing(others, n.Computed()), "").then(n.Out, func(rows string) string {
		return "SELECT " + defining(n.Out, func(c *rel.Column) *rel.Expr {
			if c == position {
				return number()
			}
			return nil
		}) + " FROM " + rows
	})
}
