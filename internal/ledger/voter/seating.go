package voter

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/base/piece"
)

const (
	// A member that is silent for deadAfter is replaced from its own site. One
	// that comes back before its successor has caught up keeps its seat.
	deadAfter = 5 * time.Second
	// After lostAfter, a learner at another site takes its vote, unless that site would then have half of them.
	lostAfter = time.Minute
	// A member that is catching up is given up when it has made no progress for so long.
	stuckAfter = 15 * time.Minute
)

type act int

const (
	add act = iota + 1
	promote
	remove
	handOver // the lead
)

func (a act) String() string { return [...]string{"", "add", "promote", "remove", "hand over"}[a] }

// A Step is one change of membership. Etcd makes one at a time.
type Step struct {
	Act    act
	Member Member
}

// health is what the leader knows of a member.
type health struct {
	Standing
	For     time.Duration // in this phase, and without progress
	Leader  bool
	Leaving bool // its node or its site is being drained, or has been removed
	// MayWitness says that it is leaving, but could be the learner that its site keeps; see witness.go.
	MayWitness bool
}

func (h health) gone() bool {
	switch h.Phase {
	case Silent:
		return h.For >= deadAfter
	case Checking, Learning:
		return h.For >= stuckAfter
	}
	return h.Phase != Serving
}

func (h health) lost() bool { return h.gone() && h.For >= lostAfter }

// prefer sorts members by the first of the traits that tells them apart.
func prefer(members []health, traits func(health) []bool) []health {
	return slices.SortedStableFunc(slices.Values(members), func(a, b health) int {
		return slices.CompareFunc(traits(a), traits(b), func(x, y bool) int { return cmp.Compare(rank(x), rank(y)) })
	})
}

func rank(good bool) int {
	if good {
		return 0
	}
	return 1
}

// seating decides the next change, if one is due, and which sites should get
// another member; adding one comes first, unless replacesVoter says otherwise. It never removes a dead voter before its successor
// can vote, and takes a live one away while another member is in doubt only if its site has too many votes.
func seating(sites []piece.Site, members []health) (step Step, short []piece.Site) {
	staying := slices.DeleteFunc(slices.Clone(members), func(h health) bool {
		// A node's old seat must not make up the numbers once its new one serves.
		return h.Leaving || h.gone() && slices.ContainsFunc(members, func(g health) bool { return g.Node == h.Node && g.Phase == Serving })
	})
	staying = prefer(staying, func(h health) []bool {
		return []bool{h.Leader, !h.gone() && (!h.Learner || h.Phase == Serving), !h.Learner, !h.gone()}
	})
	firsts, others := spread(staying, len(sites), func(h health) piece.Site { return h.Node.Site() })
	kept := slices.Concat(firsts, others)
	able := slices.DeleteFunc(slices.Clone(kept), func(h health) bool { return h.Learner && h.Phase != Serving })
	able = prefer(able, func(h health) []bool {
		return []bool{h.Leader, !h.lost(), slices.Contains(firsts, h), !h.Learner, !h.gone()}
	})
	voters := chooseVoters(able)
	needed := neededMembers(len(sites), members)
	if (len(sites) >= 3 || len(needed) > 0) && !balanced(voters) {
		// A voter that is leaving keeps its vote until a third site has a member that can take it or, if two stay, until both serve.
		leaving := slices.DeleteFunc(slices.Clone(members), func(h health) bool { return h.Learner || !h.Leaving })
		if with := chooseVoters(slices.Concat(able, leaving)); balanced(with) {
			voters = with
		}
	}
	if short = shortSites(sites, staying); len(voters) == 0 {
		return step, short
	}
	return nextStep(members, kept, voters, needed), short
}

// neededMembers are those that are leaving and cannot go yet, since the ledger would then be served at one site only.
// If just one site stays, the witness is the second; see witness.go.
func neededMembers(sites int, members []health) []health {
	served := map[piece.Site]bool{}
	for _, h := range members {
		if h.Phase == Serving && !h.Leaving {
			served[h.Node.Site()] = true
		}
	}
	if sites < 2 || len(served) >= 2 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(members), func(h health) bool { return !h.Leaving || h.gone() || served[h.Node.Site()] })
}

// nextStep leads from the present members towards those that should be kept, and those that should vote.
//
// Etcd changes one vote at a time, so every change passes through an even number of voters, and one of three sites may then
// have half. Of the steps that are due, the one is taken that avoids that if any does, and that ends it soonest.
func nextStep(members, kept, voters, needed []health) Step {
	calm := !slices.ContainsFunc(members, func(h health) bool { return h.Phase != Serving && !(h.Learner && h.gone()) })
	present := slices.DeleteFunc(slices.Clone(members), func(h health) bool { return h.Learner })
	rebalances := func(h health) bool {
		rest := votersAfter(Step{remove, h.Member}, present)
		return balanced(voters) && !balanced(present) && excess(rest) < excess(present) && mostVotersServe(rest)
	}
	var steps []Step
	offer := func(act act, among []health, due func(health) bool) {
		for _, h := range among {
			if due(h) && !(act == remove && slices.Contains(needed, h)) {
				steps = append(steps, Step{act, h.Member})
			}
		}
	}
	offer(remove, present, func(h health) bool { return h.gone() && !slices.Contains(voters, h) })
	offer(promote, voters, func(h health) bool { return h.Learner })
	if !slices.ContainsFunc(voters, func(h health) bool { return h.Leader || h.Learner }) {
		offer(handOver, voters, func(h health) bool { return h.Phase == Serving })
	}
	// One that is leaving goes first. It may be locked out at any moment, and must not be left with half of the votes.
	leavingFirst := prefer(present, func(h health) []bool { return []bool{h.Leaving} })
	offer(remove, leavingFirst, func(h health) bool { return !h.Leader && !slices.Contains(voters, h) && (calm || rebalances(h)) })
	// A successor that is no longer needed goes at once, since its snapshot may fill its site's link for minutes.
	complete := !slices.ContainsFunc(kept, func(h health) bool { return h.Phase != Serving })
	offer(remove, members, func(h health) bool {
		// A learner may have its site's only copy while the member that stays there is catching up, or has just fallen silent.
		awaited := slices.ContainsFunc(kept, func(g health) bool { return g.Node.Site() == h.Node.Site() && !g.gone() && g.Phase != Serving })
		surplus := !slices.Contains(kept, h) && (h.gone() || !awaited && (h.Leaving || h.Phase == Serving || complete))
		return h.Learner && (surplus || h.Phase == Vacant || h.Phase == Unfit)
	})
	switch {
	case len(steps) == 0:
		return Step{}
	case !balanced(voters): // there are too few sites for that
		return steps[0]
	}
	harm := func(s Step) int { return max(-1, excess(votersAfter(s, present))) }
	return slices.MinFunc(steps, func(a, b Step) int { return harm(a) - harm(b) })
}

// replacesVoter reports whether a step is one of the two that give the vote of a member that is gone to one that serves.
func replacesVoter(step Step, members []health) bool {
	return slices.ContainsFunc(members, func(h health) bool {
		return !h.Learner && h.gone() && (step.Act == promote || step == Step{remove, h.Member})
	})
}

func mostVotersServe(members []health) bool {
	voters := slices.DeleteFunc(slices.Clone(members), func(h health) bool { return h.Learner })
	half := len(voters) / 2
	return len(slices.DeleteFunc(voters, func(h health) bool { return h.Phase != Serving })) > half
}

func votersAfter(step Step, voters []health) []health {
	switch voters = slices.Clone(voters); step.Act {
	case promote:
		return append(voters, health{Standing: Standing{step.Member, Serving}})
	case remove:
		return slices.DeleteFunc(voters, func(h health) bool { return h.Member == step.Member })
	}
	return voters
}

// excess is how many more votes the site with most has than all the others together.
func excess(voters []health) int {
	votes, most := map[piece.Site]int{}, 0
	for _, h := range voters {
		votes[h.Node.Site()]++
		most = max(most, votes[h.Node.Site()])
	}
	return 2*most - len(voters)
}

// balanced says that the voters can go on without any one site.
func balanced(voters []health) bool { return excess(voters) < 0 }

// chooseVoters takes the first members, but gives no site half of the votes if three sites have any. A dark
// site then keeps its vote. It nearly always returns with its disk, and a site that had taken the vote over
// would end the ledger if it were lost.
func chooseVoters(able []health) []health {
	for n := votersAmong(len(able)); n >= 3; n -= 2 {
		var chosen []health
		votes := map[piece.Site]int{}
		for _, h := range able {
			if votes[h.Node.Site()]++; votes[h.Node.Site()] <= n/2 {
				chosen = append(chosen, h)
			}
		}
		if len(chosen) >= n {
			return chosen[:n]
		}
	}
	return able[:votersAmong(len(able))]
}

// shortSites lists the sites without a live member. If the cluster has too few,
// it lists all that have room, those that have lost one first.
func shortSites(sites []piece.Site, members []health) []piece.Site {
	live, gone, all := map[piece.Site]int{}, map[piece.Site]int{}, 0
	for _, h := range members {
		if h.gone() {
			gone[h.Node.Site()]++
		} else if live[h.Node.Site()]++; live[h.Node.Site()] <= perSite(len(sites)) {
			all++
		}
	}
	short := slices.DeleteFunc(slices.Clone(sites), func(site piece.Site) bool {
		return live[site] > 0 && (all >= enoughMembers || live[site] >= perSite(len(sites)))
	})
	slices.SortStableFunc(short, func(a, b piece.Site) int { return cmp.Or(gone[b]-gone[a], live[a]-live[b]) })
	return short
}
