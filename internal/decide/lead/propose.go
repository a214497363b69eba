package lead

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// This file is the only way in which a scheduler acts on a lead (rule 7).
//
// # Why no scheduler can change an answer
//
// A scheduler never makes a task. It picks among the Work that the lead has listed, and the lead fills
// in the task, with its inputs and the labels of its outputs, and verifies it (rules.go). So whatever a task
// writes is what its label says, wherever it runs, however often, and in whatever order. Every other proposal
// delays or stops work, or deletes scratch, and none reaches a synced file. A node that is slow or
// restarts does all of that too, and the rules must hold through it anyway. What a bad scheduler
// can do is waste time, keep a job waiting for ever, or fail one by warning that it cannot fit.
//
// The checks below keep the lead's own books right: a slot has one task, a task has one node, and
// no task is filled in from a list that orders or losses have made void.

// A Scheduler chooses what runs where and when. Package schedule has the real one.
type Scheduler interface {
	// Hear takes news as it arrives, between decisions.
	Hear(Event)
	// Admit is called first in each decision, to say what work each job may list.
	Admit(v View, p Proposals, elapsed time.Duration)
	// Dispatch is called once the lists are made, to start and stop tasks.
	Dispatch(v View, p Proposals, elapsed time.Duration)
}

// An Event is one of the types below: something that has happened, which the View alone would not show.
type Event any

type (
	// OrdersHeard is the first event of every job. Purged says that its driver has had its scratch here deleted.
	OrdersHeard struct {
		Job    *Job
		Purged bool
	}
	// FileMade says that a job has made or received a new file.
	FileMade struct{ Job *Job }
	// ParcelRefused says that a node had no space for a job's file from another site.
	ParcelRefused struct{ Job *Job }
	// TaskEnded follows every task that was started by a proposal.
	TaskEnded struct {
		Run   *TaskRun
		Fault Fault
	}
	// RecipeKnown says that a node can Reuse what a map of this recipe wrote.
	RecipeKnown struct {
		Node   *Node
		Recipe piece.ID
	}
	// LinkMeasured has a link's new measurement and the one before.
	LinkMeasured struct {
		To       piece.Site
		Was, Now order.Link
	}
)

// Proposals takes a scheduler's proposals one at a time, and carries out those that pass its
// checks, so that the View shows each before the next is made. A method that returns a
// result returns nil or false if it refuses. Decisions.Refusals then says why.
type Proposals struct{ l *Lead }

// accept refuses the proposal for the first of these reasons that is not empty.
func (p Proposals) accept(proposal string, reasons ...string) bool {
	why := cmp.Or(reasons...)
	if why != "" {
		p.l.out.Refusals = append(p.l.out.Refusals, proposal+": "+why)
	}
	return why == ""
}

func unless(ok bool, reason string) string {
	if ok {
		return ""
	}
	return reason
}

// A Way is how a task is run.
type Way uint8

const (
	InSlot     Way = iota
	Aside          // beside the node's slots, with little memory
	FromMemory     // a map's output, by a node that remembers its recipe; it takes no slot
	OverLink       // a send, by a carrier of the link
	Queued         // in the next of the node's slots to fall free, without waiting for another decision
)

// Start runs some work on a node. If it is being computed already, the tasks race: either's files
// are as good as the other's, and the loser is stopped once the work is wanted no more.
func (p Proposals) Start(w *Work, n *Node, way Way) *TaskRun {
	if !p.accept("start", p.checkNode(n), p.checkWork(w)) || !p.accept("start", p.checkWay(w, n, way)) {
		return nil
	}
	return p.l.startWork(w, n, way)
}

func (p Proposals) checkNode(n *Node) string {
	return unless(n != nil && p.l.node(n.name) == n, "the node is not connected")
}

// checkWork is what makes it safe to fill a task in long after it was listed. A list may be
// stale, for it may have work that is done or whose inputs are lost: that wastes a task. But what
// a task is filled in from, the stage's layout and the broadcast tables' parts, must be as it was
// when the work was listed. Whatever changes those makes the list due at once.
func (p Proposals) checkWork(w *Work) string {
	switch {
	case w == nil || p.l.byOwner[w.job.owner] != w.job || !w.IsWanted():
		return "the work is not wanted"
	case w.job.isDue(p.l.now):
		return "the job's work must be listed again"
	}
	return unless(len(w.runs) < MostRuns, "the work has as many tasks as it may")
}

func (p Proposals) checkWay(w *Work, n *Node, way Way) string {
	switch op := w.key.op; {
	case way == OverLink && op == Send:
		// Sends cannot race: the second would only queue behind the first, on the scarcest thing that there is.
		return cmp.Or(unless(slices.Contains(p.l.links.nodes(w.key.to), n), "the node does not carry the link"), unless(len(w.runs) == 0, "the file is on its way"))
	case way == FromMemory && op == Map:
		return unless(w.recipe() != piece.ID{}, "the map has no recipe")
	case way == Aside && op.Computes():
		return unless(n.aside == nil, "the node has a task beside its slots")
	case way == InSlot && op.Computes():
		return unless(n.Idle() > 0, "the node has no free slot")
	case way == Queued && op.Computes():
		return unless(len(n.queued) < n.slots, "the node has a task queued for every slot")
	}
	return "the work cannot be run that way"
}

func (p Proposals) isUnderWay(r *TaskRun) bool { return r != nil && p.l.runs[r.id] == r }

// Pause frees a task's slot at once, since a node obeys pauses before it starts anything. The
// task keeps its memory, unless its node runs short and ends it as Evicted. The tasks that
// are queued there are cancelled, or one of them would take the slot.
func (p Proposals) Pause(r *TaskRun) bool {
	unsent := func(t Task) bool { return t.ID == r.id }
	if !p.accept("pause", unless(p.isUnderWay(r) && r.takesSlot() && !r.paused && !r.queued, "the task holds no slot")) ||
		!p.accept("pause", unless(!slices.ContainsFunc(r.node.directive.Start, unsent), "its node has yet to hear of the task")) {
		return false
	}
	r.vacate()
	for _, next := range r.node.queued {
		next.cancel()
	}
	r.ranBefore, r.since, r.paused = r.Ran(p.l.now), p.l.now, true
	r.work.job.paused++
	d := &r.node.directive
	d.Pause, d.Resume = append(d.Pause, r.id), slices.DeleteFunc(d.Resume, func(id uint64) bool { return id == r.id })
	return true
}

// Resume gives a paused task a slot of its own node.
func (p Proposals) Resume(r *TaskRun) bool {
	if !p.accept("resume", unless(p.isUnderWay(r) && r.paused && r.node.Idle() > 0, "the task is not paused, or its node has no free slot")) {
		return false
	}
	r.since, r.paused = p.l.now, false
	r.work.job.paused--
	r.occupy()
	r.node.directive.Resume = append(r.node.directive.Resume, r.id)
	return true
}

// Stop cancels a task, which counts towards no limit on failures. Its slot is free once its node says so.
// If it is its work's first task and is paused, the work is at once as if it had not begun.
func (p Proposals) Stop(r *TaskRun) {
	if p.accept("stop", unless(p.isUnderWay(r), "the task has ended")) {
		if w := r.work; r.paused && !r.cancelled && w.runs[0] == r {
			w.runs, w.lost = w.runs[1:], max(w.lost, r.ranBefore)
		}
		r.cancel()
	}
}

// A Ration limits the work that a job may list, to save disk space. Maps that have begun go on under all but Nothing.
type Ration uint8

const (
	Unlimited  Ration = iota
	ProbesOnly        // no new map but a probe's first
	NoNewMaps
	Nothing // and its tasks are cancelled
)

// Ration holds until the next is proposed.
func (p Proposals) Ration(j *Job, to Ration) { j.ration, j.dirty, j.standsUntil = to, true, 0 }

// A Mode says what becomes of the output of a stage's maps.
type Mode uint8

const (
	Keep    Mode = iota
	Measure      // each batch is mapped once, for its size, and its file is deleted
	Halt         // as Measure, but no more is mapped
)

// SetMode takes one of the job's stages.
func (p Proposals) SetMode(j *Job, st *Stage, to Mode) { st.mode, j.dirty = to, true }

// A Coding trades processor time for bytes.
type Coding uint8

const (
	Tight Coding = iota // the usual one
	Dense               // far slower and smaller, for text
	Quick               // as within a site
)

// SetCoding says how the stage's files that may cross a link are coded. Two tasks for the same work
// may then write different bytes, but they write the same rows under the same label. Each file is checked against its own
// hash (rule 3), and a label's fingerprint is of rows, not of bytes (rule 4). An output's part is made of those rows, so its bytes
// stay as they were. A packed part names its bases by hash, and goes unpacked to a site that has others.
func (p Proposals) SetCoding(st *Stage, coding Coding) { st.coding = coding }

// Warn tells a job's driver how it stands for disk space. The driver may fail the job for it.
func (p Proposals) Warn(j *Job, of order.Shortage) { j.shortage, j.dirty = of, true }

// Evict deletes an owner's unsynced files, as a restart of every node would.
func (p Proposals) Evict(owner piece.Owner) { p.l.discardScratch(owner) }

// Carry gives the link to a site to some gateways, or to nobody.
func (p Proposals) Carry(to piece.Site, nodes ...*Node) {
	k := &p.l.links
	for i, n := range nodes {
		if !p.accept("carry", p.checkNode(n)) || !p.accept("carry", unless(slices.Contains(k.gateways, n.name), "the node is no gateway"),
			unless(slices.Index(nodes, n) == i, "the node is named twice"), unless(to != p.l.Site && slices.Contains(k.sites, to), "there is no such link")) {
			return
		}
	}
	k.give(to, nodes)
}

// Probe has the carriers measure the links to some sites, if those are idle, with up to so many bytes a second.
// Those that were fast are measured less often. Afresh says that only the last second's measurements still count.
// The filler counts in the job's cost, and not against its limit.
func (p Proposals) Probe(j *Job, sites []piece.Site, rate, fast int64, afresh bool) {
	if j != nil && len(sites) > 0 {
		p.l.links.probedFor = j.owner
	}
	for _, to := range sites {
		for _, n := range p.l.links.nodes(to) {
			d := &n.directive
			d.Probed, d.Probe, d.Fast, d.Afresh = append(d.Probed, to), rate, fast, afresh
		}
	}
}
