package voter

import (
	"context"
	"slices"
	"time"

	"braid/internal/mesh"
	"braid/internal/piece"
)

// A node that could not hold a seat is not asked again for so long.
const inviteAgainAfter = 10 * time.Second

// A steward does what seating says, for as long as its member leads.
type steward struct {
	*tenure
	child   *process
	since   map[Seat]phaseStart
	invited map[piece.Node]time.Time
}

type phaseStart struct {
	phase  Phase
	at     time.Time
	copied int64 // see answer.Copied
}

func newSteward(t *tenure, child *process) *steward {
	return &steward{tenure: t, child: child, invited: map[piece.Node]time.Time{}}
}

// act makes at most one change, and reports whether another may soon be due.
func (s *steward) act(ctx context.Context, answers map[Seat]answer) (busy bool) {
	report, err := s.child.call(ctx, "Report", struct{}{})
	if err != nil || !report.Leader {
		return false
	}
	members := s.assess(report.Roll, answers)
	step, short := seatingWithWitness(s.sitesThatAre(mesh.Serving), s.witnessSites(), members)
	for _, site := range short {
		if node, ok := s.candidate(ctx, site, members); ok {
			step = Step{add, Member{Seat: newSeat(), Node: node, Learner: true}}
			break
		}
	}
	if heir, found := s.soundHeir(report.Roll, answers); found {
		step = Step{handOver, heir}
	}
	if step.Act == 0 {
		return slices.ContainsFunc(members, func(h health) bool { return h.Phase == Learning && h.For < deadAfter })
	}
	if report, err = s.child.call(ctx, "Change", step); err == nil {
		s.learn(report.Roll)
	}
	if err == nil && step.Act == add {
		s.invited[step.Member.Node] = time.Now()
		ctx, cancel := context.WithTimeout(ctx, changeTimeout)
		defer cancel()
		_, err = mesh.Call[invitation, struct{}](ctx, s.mesh, step.Member.Node, joinMethod, &invitation{step.Member.Seat, report.Roll})
	}
	s.log.Info("ledger: change of members", "act", step.Act.String(), "member", step.Member.name(), "err", err)
	return true
}

// soundHeir finds a voter to lead in this member's place, if this one's disk is slow or hangs. Every write
// waits for the leader, and a steward never takes its own seat away.
func (s *steward) soundHeir(roll Roll, answers map[Seat]answer) (Member, bool) {
	if own := s.hear(greeting{}, roll); own.Phase != Unfit && !own.Slow {
		return Member{}, false
	}
	for _, m := range roll.voters() {
		if a := answers[m.Seat]; m.Seat != s.seat && a.Seat == m.Seat && good(a) && !s.leaving(m.Node) {
			return m, true
		}
	}
	return Member{}, false
}

func (s *steward) assess(roll Roll, answers map[Seat]answer) (members []health) {
	since := map[Seat]phaseStart{}
	for _, m := range roll.Members {
		phase := answers[m.Seat].phaseOf(m.Seat)
		if m.Seat == s.seat {
			phase = Serving
		}
		start, known := s.since[m.Seat]
		if copied := answers[m.Seat].Copied; !known || start.phase != phase || phase == Learning && copied > start.copied {
			start = phaseStart{phase, time.Now(), copied}
		}
		since[m.Seat] = start
		members = append(members, health{Standing{m, phase}, time.Since(start.at), m.Seat == s.seat, s.leaving(m.Node), s.mayWitness(m.Node)})
	}
	s.since = since
	return members
}

func (s *steward) leaving(node piece.Node) bool { return s.mesh.Standing(node) != mesh.Serving }

// candidate finds a node at the site that answers and has no live member. The
// site's lead comes last, so that one failure does not take both.
func (s *steward) candidate(ctx context.Context, site piece.Site, members []health) (piece.Node, bool) {
	if !s.mesh.Reachable(site) {
		return "", false
	}
	nodes := slices.Clone(s.mesh.Gateways(site))
	if lead, ok := s.mesh.Lead(site); ok {
		nodes = append(slices.DeleteFunc(nodes, func(n piece.Node) bool { return n == lead }), lead)
	}
	nodes = slices.DeleteFunc(nodes, func(n piece.Node) bool {
		return s.leaving(n) && !s.mayWitness(n) || time.Since(s.invited[n]) < inviteAgainAfter ||
			slices.ContainsFunc(members, func(h health) bool { return h.Node == n && h.Phase != Vacant && h.Phase != Unfit })
	})
	ctx, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	answers := s.greet(ctx, nodes, greeting{}, nil)
	// A node that has been tried goes after those that have not.
	slices.SortStableFunc(nodes, func(a, b piece.Node) int { return s.invited[a].Compare(s.invited[b]) })
	for _, node := range nodes {
		if answers[node].Phase != Silent {
			return node, true
		}
	}
	return "", false
}
