package split

import (
	"fmt"
	"math"
	"slices"

	"braid/internal/piece"
	"braid/internal/plan/rel"
)

// printsAKey is the number of fingerprints for each key. Twice as many cost each
// key a bit, and halve the keys that leave home for a collision.
const printsAKey = 64

// homeKeys groups a scan's rows without moving the keys that only one site has.
// The sites first exchange fingerprints of their keys, and learn those that two
// of them have. Only keys with such a fingerprint are exchanged, so a collision
// costs bytes and nothing else. Splits never move, so both stages see the same sites.
func (s *splitter) homeKeys(n *rel.Node, b bundle, f flow) (flow, bool) {
	groups := f.size // statistics cannot tell whether sites share keys, so hope that they do not
	if s.forgoes(piece.HomeKeys) || !b.summed || len(n.Sets) > 0 || n.Bar != nil || len(f.branches) > 1 || f.branches[0].scan == nil ||
		s.moved(b.bytes()) < 8*stageBytes || slices.ContainsFunc(n.Keys, func(c *rel.Column) bool { return !rel.IsPlain(c.Type) }) {
		return flow{}, false
	}
	v := sieve{size: 1 << int(math.Round(math.Log2(min(groups.Rows*printsAKey, 1<<60))))}
	print := &rel.Column{Name: "print", Type: "BIGINT", Shape: rel.Shape{Width: 1.5}}
	seen := []*rel.Column{print, {Name: "first_share", Type: "INTEGER"}, {Name: "last_share", Type: "INTEGER"}}
	const merged = "SELECT print, min(first_share) AS first_share, max(last_share) AS last_share FROM %s GROUP BY print"
	prints := f.query(seen, fmt.Sprintf("DISTINCT %s AS print, braid_share() AS first_share, braid_share() AS last_share", v.hash(n.Keys)), "")
	shared := s.exchange(prints, "find the keys that two sites have", seen[:1], fmt.Sprintf(merged, "input")).then(seen[:1], func(rows string) string {
		return fmt.Sprintf("SELECT print FROM ("+merged+") WHERE first_share < last_share ORDER BY print", rows)
	})
	shared.size = groups.AtMost(1e6)
	g := s.gather(&shared, "", nil, false)
	if g.large {
		return flow{}, false
	}
	site := &rel.Column{Name: home[0].Name, Type: home[0].Type, Shape: home[0].Shape,
		Def: rel.Form("", "CASE WHEN "+rel.Hole+" IN (FROM "+g.whole.rows+") THEN -1 ELSE braid_share() END", v.hash(n.Keys))}
	by, states := slices.Concat([]*rel.Column{site}, n.Keys), statesOf(b.aggregates)
	columns := slices.Concat(by, stateColumns(states))
	tagged := b.needing(g.whole.wholes).query(columns, computing(columns, by[:1]), "")
	f = s.exchange(tagged, groupStep(n.Keys), by, "SELECT "+merging(by, states)+" FROM input"+groupBy(by, nil))
	return grouped(n, f, (*rel.Aggregate).Merged), true
}
