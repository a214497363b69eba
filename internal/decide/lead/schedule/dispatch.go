package schedule

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

// A dispatcher starts and stops tasks.
type dispatcher struct {
	*site
	shares   shares
	memos    memos
	carriers carriers
	paces    paces
	// mostlyIdle says that over half of the slots are free, with no work left that has not begun.
	mostlyIdle bool
	// named counts the inputs of the tasks that this decision has started.
	named int
	// way says which slots are being handed out: the free ones, or those that are about to be (queue.go).
	way lead.Way
}

// dispatch starts every send, fills free slots by turns, races stragglers on the slots that
// are left, takes back slots that are owed to others, queues the next tasks, and lets small jobs run beside the slots.
func (d *dispatcher) dispatch(elapsed time.Duration) {
	var free []*lead.Node
	slots := 0
	d.named = 0
	for n := range d.Nodes().All() {
		slots += n.Slots()
		if d.isFree(n) {
			free = append(free, n)
		}
	}
	d.shares.advance(d.jobs, slots, elapsed)
	d.excuseQueued(+1)
	d.tidyPreemption()
	d.shelter()
	for _, a := range d.jobs {
		d.startSends(a)
	}
	if len(free) > 0 {
		free = d.fill(free)
	}
	d.preempt(free)
	d.queueAhead()
	d.overtake()
}

func (d *dispatcher) isFree(n *lead.Node) bool { return d.room(n) > 0 && !d.IsSpared(n) }

// room counts the node's slots of the sort that is being handed out.
func (d *dispatcher) room(n *lead.Node) int {
	if d.way != lead.Queued {
		return n.Idle()
	} else if n.Idle() > 0 {
		return 0
	}
	return d.opening(n)
}

// A chooser picks one of the free nodes for some work, or none.
type chooser func(*work, []*lead.Node) *lead.Node

// fill hands out the free slots, and returns the nodes that are still free.
func (d *dispatcher) fill(free []*lead.Node) []*lead.Node {
	// A job resumes what it has begun before it begins more, and moves a paused task only if it has nothing else to do.
	free = d.handOut(free, d.ownNode, d.localNode, d.anyNode, d.otherNode)
	idle := 0
	for _, n := range free {
		idle += n.Idle()
	}
	d.mostlyIdle = len(free) > 0 && 2*idle > d.Slots()
	for _, a := range d.jobs {
		for t := (&turn{job: a}); len(free) > 0 && d.give(t, d.rival, &free); {
		}
	}
	return free
}

// handOut gives the nodes' slots one by one to the jobs whose turn it is. The first and the last pass are only for paused tasks.
func (d *dispatcher) handOut(free []*lead.Node, passes ...chooser) []*lead.Node {
	for t := range d.turns() {
		onlyForPaused := t.pass == 0 || t.pass == len(passes)-1
		if onlyForPaused && t.Paused() == 0 || !d.give(t, passes[t.pass], &free) {
			t.endPass(len(passes))
		}
		if len(free) == 0 {
			return nil
		}
	}
	return free
}

// give starts one of a job's tasks, if it can, and takes its node off the list once that is full.
func (d *dispatcher) give(t *turn, choose chooser, free *[]*lead.Node) bool {
	r := d.offer(t, func(w *work) *lead.Node { return choose(w, *free) })
	if r != nil && !d.isFree(r.Node()) {
		*free = slices.DeleteFunc(*free, func(n *lead.Node) bool { return n == r.Node() })
	}
	return r != nil
}

// offer goes on through the job's work until choose finds a node with a free slot for
// some of it, and runs that there. It returns nil if there is no such work.
func (d *dispatcher) offer(to *turn, choose func(*work) *lead.Node) *task {
	for wanted := to.Wanted(); to.next < wanted.Len() && !to.quota.spent(); {
		w := workOf(wanted.At(to.next))
		to.next++
		if !w.offered {
			w.offered, w.offeredAt = true, d.now
		}
		if d.now < w.notBefore || d.named > mostNamed && w.Inputs().Len() > fewInputs || d.reuse(w) {
			continue
		}
		paused := w.pausedTask()
		if n := choose(w); n != nil {
			if r := d.occupy(w, paused, n); r != nil {
				r.long = !to.isSmall()
				to.count(1)
				d.charge(r, to.quota)
				return r
			}
		}
	}
	return nil
}

// occupy gives a slot to some work's paused task if that is on the node, and otherwise to a new one.
func (d *dispatcher) occupy(w *work, paused *task, n *lead.Node) *task {
	switch {
	case paused == nil:
	case paused.Node() != n:
		if w.mayMove(d.now) {
			d.propose.Stop(paused.TaskRun)
			w.moved = true
		}
	case d.propose.Resume(paused.TaskRun):
		return paused
	}
	return d.start(w, n, d.way)
}

// start returns nil if the lead refuses.
func (d *dispatcher) start(w *work, n *lead.Node, way lead.Way) *task {
	r := d.propose.Start(w.Work, n, way)
	if r == nil {
		return nil
	}
	d.named += w.Inputs().Len()
	if r.Note = (&task{TaskRun: r, work: w}); r.Op().Computes() {
		w.job.longestTask = max(w.job.longestTask, w.least())
	}
	return taskOf(r)
}

// ended decides when the task's work may be tried again, and notes what the task says of its job.
func (r *task) ended(fault lead.Fault, now time.Duration) {
	if r.leaveQuota(); !r.IsCancelled() {
		r.judge(fault, now)
	}
	w := r.work
	w.notBefore = max(w.notBefore, w.job.ListStandsUntil()) // the next list says whether it is still wanted
}

func (r *task) judge(fault lead.Fault, now time.Duration) {
	w, a := r.work, r.work.job
	if fault == lead.Full {
		a.disk.refuse(now, w)
	} else if fault == lead.None && r.Op() != lead.Send {
		a.disk.progressed(now)
	}
	switch w.notBefore = now + retryAfter; {
	case r.Op() == lead.Reuse, r.IsAside() && fault == lead.Crashed: // a short cut, whose failure is not the work's
		if fault != lead.None {
			w.notBefore = now
		}
	case fault == lead.Evicted:
		if w.notBefore = now; r.Ran(now) >= w.slice() {
			w.evictions++
			a.longestSlice = max(a.longestSlice, w.slice())
		}
	case fault != lead.None:
		if w.failedOn = r.Node(); fault == lead.Crashed {
			w.crashedOn = append(w.crashedOn, r.Node())
		}
	case r.Op() == lead.Send:
		w.notBefore = now + resendAfter
	default:
		a.longestTask = max(a.longestTask, r.Ran(now))
	}
}

func (w *work) isUnderWay() bool { return w.Runs().Len() > 0 }

// bulk lists the inputs by which a node is near to the work.
func (w *work) bulk() lead.List[piece.File] {
	if near := w.Near(); near.Len() > 0 {
		return near
	}
	return w.Inputs()
}

// largest is the input that is most worth not fetching. It is the zero file if there is none.
func (w *work) largest() (largest piece.File) {
	for f := range w.bulk().All() {
		if f.Size > largest.Size || largest == (piece.File{}) {
			largest = f
		}
	}
	return largest
}

// localNode picks a free node that holds the task's input.
func (d *dispatcher) localNode(w *work, _ []*lead.Node) *lead.Node {
	if w.isUnderWay() || w.Near().Len() == 0 {
		return nil
	}
	holders := d.Holders(w.largest().Hash)
	if !slices.ContainsFunc(holders, d.isFree) { // as for most work, at most decisions
		return nil
	}
	return d.idlest(d.untried(w, d.nearest(w, holders)), w.failedOn)
}

// nearest keeps those of the nodes that hold about as much of the work's input as any of them does. The home of a
// batch has all of it. So do the other holders of its splits if those are of one load, until a repair scatters them.
func (s *site) nearest(w *work, nodes []*lead.Node) (near []*lead.Node) {
	held, most := s.held(w, nodes)
	for i, n := range nodes {
		if most-held[i] <= max(littleInput, most/nearParts) {
			near = append(near, n)
		}
	}
	return near
}

// held gives the bytes of the work's bulk that each of the nodes has, and the most of those.
func (s *site) held(w *work, nodes []*lead.Node) (held []int64, most int64) {
	held = make([]int64, len(nodes))
	for f := range w.bulk().All() {
		for _, holder := range s.Holders(f.Hash) {
			if i := slices.Index(nodes, holder); i >= 0 {
				held[i] += f.Size
				most = max(most, held[i])
			}
		}
	}
	return held, most
}

// anyNode picks any free node, once the task has waited long enough for a local one.
func (d *dispatcher) anyNode(w *work, free []*lead.Node) *lead.Node {
	if waited := d.now - w.offeredAt; w.isUnderWay() || waited < mostPatience && waited < d.patience(w) {
		return nil
	}
	return d.idlest(d.untried(w, free), w.shunned(d.now))
}

// patience is how long work waits for a node that has its input, up to mostPatience. For a map that is as long as
// fetching it would take, so it loses at most twice what it would if it knew when a slot will be free.
func (s *site) patience(w *work) time.Duration {
	switch {
	case w.Bytes() <= littleInput || w.Near().Len() == 0:
		return 0
	case w.Op() == lead.Map:
		return max(leastPatience, time.Duration(w.Bytes())*fetchPace)
	}
	_, spared := s.held(w, s.Holders(w.largest().Hash))
	return time.Duration(min(spared, w.Bytes())) * nearPace
}

// shunned is the node that the work last failed on. It goes back there only if no other comes free for a while.
func (w *work) shunned(now time.Duration) *lead.Node {
	if now-w.notBefore > shunFor {
		return nil
	}
	return w.failedOn
}

// untried leaves out the nodes on which the work has crashed, while the site has any other. A node that
// kills its tasks is always the one that is free, and would use up all the crashes that a job is allowed.
// It also leaves out a node that has been cleared for a combine.
func (s *site) untried(w *work, nodes []*lead.Node) []*lead.Node {
	if w.job.disk.cleared != "" {
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *lead.Node) bool { return s.keepsOff(w, n) })
	}
	tried := func(n *lead.Node) bool { return slices.Contains(w.crashedOn, n) }
	if len(w.crashedOn) == 0 || !s.Nodes().Any(func(n *lead.Node) bool { return !tried(n) && !s.IsSpared(n) }) {
		return nodes
	}
	return slices.DeleteFunc(slices.Clone(nodes), tried)
}

// idlest picks the node with the most free slots, and of those the one that has
// waited longest for a task.
func (d *dispatcher) idlest(nodes []*lead.Node, but *lead.Node) (best *lead.Node) {
	for _, n := range nodes {
		if n == but || !d.isFree(n) {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(d.room(best), d.room(n)), cmp.Compare(n.LastStarted(), best.LastStarted())) < 0 {
			best = n
		}
	}
	return best
}

func (d *dispatcher) startSends(a *job) {
	for send := range a.Sends().All() {
		if w := workOf(send); !w.isUnderWay() && d.now >= w.notBefore {
			if carrier := d.carriers.take(send); carrier != nil {
				d.start(w, carrier, lead.OverLink)
			}
		}
	}
}

// reuse has a node give a map's output from memory, if one has it. A node that has
// forgotten says so, and the batch is mapped after all.
func (d *dispatcher) reuse(w *work) bool {
	if w.Op() != lead.Map || w.Started() > 0 {
		return false
	}
	if w.recipe == nil {
		w.recipe = new(w.Recipe())
	}
	n := d.Node(d.memos.find(*w.recipe))
	return n != nil && !d.IsSpared(n) && !d.keepsOff(w, n) && d.start(w, n, lead.FromMemory) != nil
}

// memos has the node that last remembered each recipe.
type memos struct{ recent, older map[piece.ID]piece.Node }

func (m *memos) add(recipe piece.ID, n piece.Node) {
	if m.recent == nil || len(m.recent) >= memosKept {
		m.recent, m.older = map[piece.ID]piece.Node{}, m.recent
	}
	m.recent[recipe] = n
}

func (m *memos) find(recipe piece.ID) piece.Node { return cmp.Or(m.recent[recipe], m.older[recipe]) }
