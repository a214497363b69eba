package voter

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/piece"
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
// another member; adding one comes first. It never takes a live voter away while
// another member is in doubt, and never removes a dead one before its successor
// can vote.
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
	if short = shortSites(sites, staying); len(voters) == 0 {
		return step, short
	}
	calm := !slices.ContainsFunc(members, func(h health) bool { return h.Phase != Serving && !(h.Learner && h.gone()) })

	first := func(act act, among []health, due func(health) bool) {
		if i := slices.IndexFunc(among, due); i >= 0 && step.Act == 0 {
			step = Step{act, among[i].Member}
		}
	}
	first(remove, members, func(h health) bool { return !h.Learner && h.gone() && !slices.Contains(voters, h) })
	first(promote, voters, func(h health) bool { return h.Learner })
	if !voters[0].Leader {
		first(handOver, voters, func(h health) bool { return h.Phase == Serving })
	}
	first(remove, members, func(h health) bool { return !h.Learner && !h.Leader && calm && !slices.Contains(voters, h) })
	first(remove, members, func(h health) bool {
		surplus := !slices.Contains(kept, h) && (h.gone() || h.Leaving || h.Phase == Serving)
		return h.Learner && (surplus || h.Phase == Vacant || h.Phase == Unfit)
	})
	return step, short
}

// chooseVoters takes the first members, but gives no site half of the votes if three sites have any. A dark
// site then keeps its vote. It nearly always returns with its disk, and a site that had taken the vote over
// would end the ledger if it were lost.
func chooseVoters(able []health) []health {
	for n := votersAmong(len(able)); n >= 3; n -= 2 {
		var balanced []health
		votes := map[piece.Site]int{}
		for _, h := range able {
			if votes[h.Node.Site()]++; votes[h.Node.Site()] <= n/2 {
				balanced = append(balanced, h)
			}
		}
		if len(balanced) >= n {
			return balanced[:n]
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
