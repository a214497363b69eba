package voter

// This file decides which of a site's nodes hold its log.
//
// Unlike the ledger, a site's log may have two voters. Each then has every write, so either can go on alone (succession.go).
// That is also why a dead voter loses its seat at once, even if no node can take it: a site of three nodes can then lose a second.

import (
	"cmp"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

// A roster is a site's nodes that have not been removed. A site that is being drained keeps its log, so only a node's own drain counts.
type roster []mesh.Member

func rosterOf(m *mesh.Mesh) roster {
	r := roster(m.Roster())
	for i := range r {
		r[i].Alive = r[i].Alive || r[i].Node == m.Self()
	}
	// If just one node stays, one that is being drained serves as the second until it is removed. The other can then go on alone.
	if i := slices.IndexFunc(r, func(m mesh.Member) bool { return m.Draining && m.Alive }); i >= 0 && r.wanted() == 1 {
		r[i].Draining = false
	}
	return r
}

// wanted is how many voters the log should have.
func (r roster) wanted() int {
	staying := count(r, func(m mesh.Member) bool { return !m.Draining })
	if staying >= 7 {
		return 5
	}
	return max(1, min(staying, 3))
}

func (r roster) find(node piece.Node) mesh.Member {
	if i := slices.IndexFunc(r, func(m mesh.Member) bool { return m.Node == node }); i >= 0 {
		return r[i]
	}
	return mesh.Member{Node: node}
}

// rackMates counts the others that could fail together with a node.
func (r roster) rackMates(node piece.Node, among []piece.Node) int {
	rack := r.find(node).Rack
	if rack == "" {
		return 0
	}
	return count(among, func(other piece.Node) bool { return other != node && r.find(other).Rack == rack })
}

// free lists the live nodes that could join some members, the best first. The lead and the ledger's voter have enough to do.
func (r roster) free(members []piece.Node, lead piece.Node) (nodes []piece.Node) {
	able := slices.DeleteFunc(slices.Clone(r), func(m mesh.Member) bool { return !m.Alive || m.Draining || slices.Contains(members, m.Node) })
	mates, rackSizes := map[piece.Node]int{}, map[string]int{}
	for _, m := range able {
		mates[m.Node] = r.rackMates(m.Node, members)
	}
	for _, m := range r {
		if m.Rack != "" { // if one rack must have most votes, it is the largest
			rackSizes[m.Rack]++
		}
	}
	slices.SortStableFunc(able, func(a, b mesh.Member) int {
		return cmp.Or(mates[a.Node]-mates[b.Node], rackSizes[b.Rack]-rackSizes[a.Rack], rank(a.Node != lead)-rank(b.Node != lead), rank(!a.Voter)-rank(!b.Voter))
	})
	for _, m := range able {
		nodes = append(nodes, m.Node)
	}
	return nodes
}

// founders are a new log's voters.
func (r roster) founders(lead piece.Node) (nodes []piece.Node) {
	for free := r.free(nil, lead); len(free) > 0 && len(nodes) < r.wanted(); free = r.free(nodes, lead) {
		nodes = append(nodes, free[0])
	}
	if len(nodes) == 0 { // all are being drained
		return []piece.Node{lead}
	}
	return nodes
}

// seating decides the next change, or else whether a learner should be added. To move a seat, it adds a voter and then removes one.
func (r roster) seating(members []health) (step Step, short bool) {
	var staying []piece.Node
	var voters, learners []health
	for _, h := range members {
		switch {
		case !h.Leader && h.gone(), h.Learner && h.Leaving:
			return Step{remove, h.Member}, false
		case h.Learner && h.Phase == Serving:
			step = Step{promote, h.Member}
		case h.Learner:
			learners = append(learners, h)
		default:
			if voters = append(voters, h); !h.Leaving {
				staying = append(staying, h.Node)
			}
		}
	}
	if step.Act != 0 || len(voters) == 0 {
		return step, false
	}
	taken := slices.Clone(staying)
	for _, h := range learners {
		taken = append(taken, h.Node)
	}
	// A learner that makes no progress, as on a disk that hangs, must not keep another node from trying.
	stuck := slices.IndexFunc(learners, func(h health) bool { return h.For >= deadAfter })
	coming := count(learners, func(h health) bool { return h.For < deadAfter })
	free := r.free(taken, "")
	switch {
	case len(free) > 0 && len(staying)+coming < r.wanted():
		return Step{}, true
	case stuck >= 0 && len(staying) >= r.wanted() && learners[stuck].For >= lostAfter:
		return Step{remove, learners[stuck].Member}, false
	case len(learners) == 0:
		return r.trimming(voters, staying, free)
	}
	return Step{}, false
}

// trimming takes away a vote that is leaving or surplus, or else asks for a learner in an emptier rack. It waits while any voter is in doubt.
func (r roster) trimming(voters []health, staying, free []piece.Node) (_ Step, short bool) {
	if len(staying) == 0 || slices.ContainsFunc(voters, func(h health) bool { return h.Phase != Serving }) {
		return Step{}, false
	}
	last := slices.MaxFunc(voters, func(a, b health) int {
		return cmp.Or(rank(!a.Leaving)-rank(!b.Leaving), r.rackMates(a.Node, staying)-r.rackMates(b.Node, staying), rank(a.Leader)-rank(b.Leader))
	})
	switch {
	case !last.Leaving && len(staying) <= r.wanted():
		return Step{}, len(free) > 0 && r.rackMates(free[0], staying) < r.rackMates(last.Node, staying)
	case last.Leader:
		heir := slices.IndexFunc(voters, func(h health) bool { return !h.Leader && !h.Leaving })
		return Step{handOver, voters[heir].Member}, false
	}
	return Step{remove, last.Member}, false
}

func count[T any](items []T, counts func(T) bool) (n int) {
	for _, item := range items {
		if counts(item) {
			n++
		}
	}
	return n
}

func (s *steward) planAtSite(members []health) (Step, []piece.Site) {
	step, short := rosterOf(s.mesh).seating(members)
	if short {
		return step, []piece.Site{s.mesh.Self().Site()}
	}
	return step, nil
}

// freeAtSite are the few nodes that are worth asking. Those that failed lately must not hide the rest.
func (s *steward) freeAtSite(members []health) []piece.Node {
	var taken []piece.Node
	for _, h := range members {
		if !h.Leaving {
			taken = append(taken, h.Node)
		}
	}
	lead, _ := s.mesh.Lead(s.mesh.Self().Site())
	free := slices.DeleteFunc(rosterOf(s.mesh).free(taken, lead), s.invitedLately)
	return free[:min(len(free), enoughMembers)]
}

// isShort reports whether the log has fewer voters than its site could give it, or just one, as it has when a second node joins.
func (s *steward) isShort() bool {
	memberList, _ := s.known()
	return len(memberList.voters()) < max(2, rosterOf(s.mesh).wanted())
}
