package mesh

import (
	"cmp"
	"context"
	"slices"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
)

const (
	// askAgain is the pause while a better candidate makes up its mind.
	askAgain = 100 * time.Millisecond
	// startGrace is how long a node that has just started leaves the lead to
	// better candidates, which may be starting too.
	startGrace = 1500 * time.Millisecond
	// A node waits for a fitter one that does not take the lead for deferLimit, and deferStep longer for each that it
	// thinks fitter. They may disagree on who is fittest, and only a lead can tell them what they have missed.
	deferLimit, deferStep = 5 * time.Second, 250 * time.Millisecond
	// A search asks firstWave nodes at once, then twice as many, and so on. A
	// node asks at least quorumAsked before it takes the lead itself.
	firstWave   = 3
	quorumAsked = 9
)

// A claim is a node's answer to the question of who leads its site.
type claim struct {
	From      piece.Node
	Lead      Member // zero if it knows none
	Term      uint64
	Followers int // counted only by the lead itself
	// Content says that it has just heard from its lead.
	Content bool
	Keeper  LogKeeper
}

// A LogKeeper is the only voter of a site's log, as far as a node knows.
type LogKeeper struct {
	// Node is empty if the log has several.
	Node piece.Node
	// Edition rises with each change of the log's members.
	Edition uint64
}

// keeperOf goes by whichever of two nodes has heard more.
func keeperOf(a, b claim) piece.Node {
	if a.Keeper.Edition < b.Keeper.Edition {
		return b.Keeper.Node
	}
	return a.Keeper.Node
}

// ousts reports whether a node must stand aside for this lead, which it cannot reach. The site cannot load, or answer a job,
// without the keeper of its log, so that one stays, or comes back. Otherwise a node that stands aside goes on doing so.
func (c claim) ousts(own claim, isAside bool) bool {
	if keeper := keeperOf(c, own); c.Followers+own.Followers == 0 && (keeper == c.From || keeper == own.From) {
		return keeper == c.From
	}
	return isAside || c.beats(own)
}

func (c claim) leads() bool { return c.From != "" && c.From == c.Lead.Node }

// beats orders two leads, so that one that returns or was cut off gives way.
func (c claim) beats(other claim) bool {
	return cmp.Or(
		cmp.Compare(c.Followers, other.Followers),
		cmp.Compare(c.Term, other.Term),
		byFitness(other.Lead, c.Lead),
	) > 0
}

// byFitness orders the candidates for lead, the same way at every node.
func byFitness(a, b Member) int {
	return cmp.Or(
		falseFirst(a.WideAddr == "", b.WideAddr == ""),
		falseFirst(a.Draining, b.Draining),
		falseFirst(a.Voter, b.Voter),
		cmp.Compare(a.Node, b.Node),
	)
}

func (m *Mesh) claim() claim {
	c := claim{From: m.Self(), Keeper: *cmp.Or(m.LogKeeper.Load(), new(LogKeeper))}
	if r := m.currentLeadership(); r != nil {
		c.Followers = r.followers()
	} else {
		c.Content = m.hearsLead()
	}
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	c.Lead, c.Term = m.view.roster[m.view.lead].Member, m.view.term
	return c
}

func (m *Mesh) hearsLead() bool {
	s := m.following.Load()
	return s != nil && s.ended.Err() == nil && uptime()-time.Duration(s.heard.Load()) < stallLimit
}

// takePart follows the site's lead, or is it, for as long as the mesh runs.
func (m *Mesh) takePart() {
	patience := time.Now().Add(startGrace)
	var lost piece.Node        // the last lead, once it has failed to answer
	var deferred time.Duration // for how long it has waited for a fitter node that answers
	for duty := m.awaitDuty(); m.ctx.Err() == nil; duty = m.awaitDuty() {
		former, _ := m.Lead(m.Self().Site())
		lead, wait := m.search(former, lost)
		rank := slices.IndexFunc(slices.SortedFunc(slices.Values(m.Roster()), byFitness), func(c Member) bool { return c.Node == m.Self() })
		if deferred += askAgain; wait != forFitter {
			deferred = 0
		}
		switch {
		case lead != "":
			m.follow(lead)
			lost, patience = "", time.Time{}
		case wait == forHeard, wait == forFitter && deferred < deferLimit+time.Duration(rank)*deferStep, rank > 0 && time.Now().Before(patience):
			lost = former
			ctxtime.Sleep(m.ctx, askAgain)
		case duty.Err() == nil:
			m.lead(duty, former)
			lost, deferred = "", 0
		}
	}
}

// A waiting is a reason not to take the lead.
type waiting int

const (
	forNobody waiting = iota
	forFitter         // candidate
	forHeard          // a lead that others hear and this node cannot
)

// search returns a node that says it leads, or else for whom to wait.
func (m *Mesh) search(former, lost piece.Node) (lead piece.Node, wait waiting) {
	self := m.view.ownEntry()
	candidates := slices.DeleteFunc(m.Roster(), func(c Member) bool { return c.Node == m.Self() || c.Node == lost })
	slices.SortFunc(candidates, func(a, b Member) int {
		return cmp.Or(falseFirst(a.Node != former, b.Node != former), falseFirst(!a.Alive, !b.Alive), byFitness(a, b))
	})
	fitter := func(c Member) bool { return byFitness(c, self) < 0 }
	asked, anyAnswer := 0, false
	for size := firstWave; asked < len(candidates); size *= 2 {
		wave := candidates[asked:min(asked+size, len(candidates))]
		asked += len(wave)
		found, answered, content := m.canvass(m.ctx, wave, former)
		if found.leads() {
			return found.From, forNobody
		}
		if content {
			return "", forHeard
		} else if slices.ContainsFunc(answered, fitter) {
			return "", forFitter
		}
		anyAnswer = anyAnswer || len(answered) > 0
		if anyAnswer && asked >= quorumAsked && !slices.ContainsFunc(candidates[asked:], fitter) {
			break
		}
	}
	return "", forNobody
}

// canvass asks nodes who leads, and returns the first lead to say so itself.
// Others' word that it is the suspect is followed up only if they still hear it.
// Content says that some node is hearing from another lead.
func (m *Mesh) canvass(ctx context.Context, nodes []Member, suspect piece.Node) (lead claim, answered []Member, content bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		from Member
		claim
	}
	answers := make(chan answer, len(nodes))
	for _, node := range nodes {
		go func() {
			c := m.ask(ctx, node.Node)
			if named := c.Lead.Node; named != "" && !c.leads() && (named != suspect || c.Content) && named != m.Self() {
				m.view.meet(c.Lead)
				if own := m.ask(ctx, named); own.leads() {
					c = own
				}
			}
			answers <- answer{node, c}
		}()
	}
	for range nodes {
		if a := <-answers; a.leads() {
			return a.claim, nil, false
		} else if a.From != "" {
			answered = append(answered, a.from)
			content = content || a.Content && a.Lead.Node != m.Self()
		}
	}
	return claim{}, answered, content
}

func (v *view) ownEntry() Member {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.roster[v.self.Node].Member
}

// meet adds a node that was not in the roster, or has moved.
func (v *view) meet(member Member) {
	v.mu.Lock()
	defer v.mu.Unlock()
	member.Alive = v.roster[member.Node].Alive
	v.putMember(member)
}
