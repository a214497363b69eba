package voter

import (
	"context"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

// A node that could not hold a seat is not asked again for so long.
const inviteAgainAfter = 10 * time.Second

// A steward keeps track of the members, and does what seating says while its own member leads.
type steward struct {
	*tenure
	child   *process
	since   map[MemberID]phaseStart
	invited map[piece.Node]time.Time
	acting  bool // its member led after the last round
}

type phaseStart struct {
	phase  Phase
	at     time.Time
	copied int64 // see answer.Copied
}

func newSteward(t *tenure, child *process) *steward {
	return &steward{tenure: t, child: child, invited: map[piece.Node]time.Time{}}
}

// attend takes in a round of greetings, and reports whether a change may soon be due.
func (s *steward) attend(ctx context.Context, memberList MemberList, answers map[MemberID]answer) (busy bool) {
	acted := s.acting
	if s.set(func() { s.acting = s.leader }); !acted || !s.acting {
		s.doubtPast(s.assess(memberList, answers))
	}
	return s.acting && s.act(ctx, answers)
}

// doubtPast limits what a new leader takes from its time as a follower, in which it may itself have been cut off. It may
// replace a silent member from that member's own site at once, if most voters serve without it. All longer waits begin anew.
func (s *steward) doubtPast(members []health) {
	earliest := time.Now().Add(-deadAfter)
	if s.acting && !mostVotersServe(members) {
		earliest = time.Now()
	}
	for seat, start := range s.since {
		if start.at.Before(earliest) {
			s.since[seat] = phaseStart{start.phase, earliest, start.copied}
		}
	}
}

// act makes the next change, and reports whether another may soon be due.
func (s *steward) act(ctx context.Context, answers map[MemberID]answer) (busy bool) {
	report, err := s.child.call(ctx, "Report", struct{}{})
	if err != nil || !report.Leader {
		return false
	}
	select {
	case s.leading <- report.MemberList:
	default:
	}
	members := s.assess(report.MemberList, answers)
	if heir, found := s.soundHeir(report.MemberList, answers); found {
		s.change(ctx, Step{handOver, heir})
		return true
	}
	step, short := s.plan(members)
	// The quorum may not last, and a new learner adds nothing to it for many seconds. See journal/short-quorum.md.
	if replacesVoter(step, members) {
		if s.replaceVoter(ctx, step, answers) {
			return true
		}
		step, busy = Step{}, true // a learner that etcd will not promote must not keep other sites from getting one
	}
	for _, site := range short {
		if node, ok := s.candidate(ctx, site, members); ok {
			step = Step{add, Member{Seat: newSeat(), Node: node, Learner: true}}
			break
		}
	}
	if step.Act == 0 {
		return busy || slices.ContainsFunc(members, func(h health) bool { return h.Phase == Learning && h.For < deadAfter })
	}
	s.change(ctx, step)
	return true
}

func (s *steward) plan(members []health) (Step, []piece.Site) {
	if s.config.group == siteGroup {
		return s.planAtSite(members)
	}
	return seatingWithWitness(s.sitesThatAre(mesh.Serving), s.witnessSites(), members)
}

// replaceVoter takes both steps of a replacement without a round of greetings between them, since the first alone gains nothing.
// The second is safe on old answers if the voters are even: the quorum does not grow with one more.
func (s *steward) replaceVoter(ctx context.Context, first Step, answers map[MemberID]answer) (done bool) {
	memberList, done := s.change(ctx, first)
	if !done || len(memberList.voters())%2 == 1 {
		return done
	}
	members := s.assess(memberList, answers)
	if second, _ := s.plan(members); second.Act == promote || replacesVoter(second, members) {
		_, done = s.change(ctx, second)
	}
	return done
}

// change takes one step, and gives the member list after it.
func (s *steward) change(ctx context.Context, step Step) (_ MemberList, done bool) {
	report, err := s.child.call(ctx, "Change", step)
	if err == nil {
		s.learn(report.MemberList)
	}
	if err == nil && step.Act == remove && s.config.group == siteGroup { // it may be asked at once, but after the others
		s.invited[step.Member.Node] = time.Now().Add(-inviteAgainAfter)
	}
	if err == nil && step.Act == add {
		s.invited[step.Member.Node] = time.Now()
		err = s.invite(ctx, step.Member, report.MemberList)
	}
	s.log.Info("ledger: change of members", "act", step.Act.String(), "member", step.Member.name(), "err", err)
	return report.MemberList, err == nil
}

// soundHeir finds a voter to lead in this member's place, if this one's disk is slow or hangs. Every write
// waits for the leader, and a steward never takes its own seat away.
func (s *steward) soundHeir(memberList MemberList, answers map[MemberID]answer) (Member, bool) {
	if own := s.hear(greeting{}, memberList); own.Phase != Unfit && !own.Slow {
		return Member{}, false
	}
	for _, m := range memberList.voters() {
		if a := answers[m.Seat]; m.Seat != s.seat && a.Seat == m.Seat && good(a) && !s.leaving(m.Node) {
			return m, true
		}
	}
	return Member{}, false
}

func (s *steward) assess(memberList MemberList, answers map[MemberID]answer) (members []health) {
	since := map[MemberID]phaseStart{}
	for _, m := range memberList.Members {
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

func (s *steward) leaving(node piece.Node) bool {
	if s.config.group == siteGroup {
		return s.mesh.Standing(node) == mesh.Removed || rosterOf(s.mesh).find(node).Draining
	}
	return s.mesh.Standing(node) != mesh.Serving
}

func (s *steward) invitedLately(node piece.Node) bool {
	return time.Since(s.invited[node]) < inviteAgainAfter
}

// candidate finds a node at the site that answers and has no live member. The site's lead comes after its gateways, so that
// one failure does not take both. A private node is reached only through those, so it is asked only to succeed a voter that is gone.
func (s *steward) candidate(ctx context.Context, site piece.Site, members []health) (piece.Node, bool) {
	if s.config.group == siteGroup {
		return s.firstFree(ctx, s.freeAtSite(members), members)
	} else if !s.mesh.Reachable(site) {
		return "", false
	}
	nodes := slices.Clone(s.mesh.Gateways(site))
	lead, hasLead := s.mesh.Lead(site)
	if hasLead {
		nodes = append(slices.DeleteFunc(nodes, func(n piece.Node) bool { return n == lead }), lead)
	}
	lostVoter := slices.ContainsFunc(members, func(h health) bool { return h.Node.Site() == site && !h.Learner && h.gone() })
	if node, found := s.firstFree(ctx, nodes, members); found || !lostVoter || !hasLead {
		return node, found
	}
	asking, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	live, err := mesh.Call[struct{}, []piece.Node](asking, s.mesh, lead, liveMethod, &struct{}{})
	if err != nil { // the next round asks again
		return "", false
	}
	return s.firstFree(ctx, slices.DeleteFunc(*live, func(n piece.Node) bool { return slices.Contains(nodes, n) }), members)
}

// someLive names enough of this site's live nodes that some have no member.
func (v *Voter) someLive(context.Context, *struct{}) (*[]piece.Node, error) {
	live := slices.DeleteFunc(v.mesh.Live(), func(n piece.Node) bool { return v.mesh.Standing(n) != mesh.Serving })
	return new(live[:min(len(live), 2*enoughMembers)]), nil
}

func (s *steward) firstFree(ctx context.Context, nodes []piece.Node, members []health) (piece.Node, bool) {
	nodes = slices.DeleteFunc(nodes, func(n piece.Node) bool {
		return s.leaving(n) && !s.mayWitness(n) || s.invitedLately(n) ||
			slices.ContainsFunc(members, func(h health) bool { return h.Node == n && h.Phase != Vacant && h.Phase != Unfit })
	})
	ctx, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	answers := s.greet(ctx, nodes, greeting{}, nil)
	// A node that has been tried goes after those that have not.
	slices.SortStableFunc(nodes, func(a, b piece.Node) int { return s.invited[a].Compare(s.invited[b]) })
	if s.config.group == siteGroup { // one that has yet to give up its last seat may be waiting for its disk
		isRid := func(n piece.Node) bool { return answers[n].Seat == 0 || answers[n].Lost }
		slices.SortStableFunc(nodes, func(a, b piece.Node) int { return rank(isRid(a)) - rank(isRid(b)) })
	}
	for _, node := range nodes {
		if answers[node].Phase != Silent {
			return node, true
		}
	}
	return "", false
}
