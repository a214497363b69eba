package lead

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"braid/internal/piece"
)

const (
	// resendAfter is how long a delivery may go unseen by the driver before it is
	// offered again. The receiver may have died with it.
	resendAfter = 4 * time.Second
	retryAfter  = 300 * time.Millisecond
	// fullFor is how long a node with a full disk is spared tasks.
	fullFor = 5 * time.Second
	// maxCrashes is enough that killed nodes do not fail a job, yet a query that
	// crashes the kernel ends.
	maxCrashes = 6
	// patience is how long a task waits for a node that has its input. Fetching
	// a split costs more than a small job's whole map of it.
	patience = 300 * time.Millisecond
	// littleInput is fetched without waiting.
	littleInput = 1 << 20
)

// Work is a task that is wanted, and whose inputs all exist.
type work struct {
	key    workKey
	stage  *stage
	inputs []piece.File
	fill   func(*Task)
	eager  bool   // all else waits for it, so it does not wait for a node that has its input
	done   func() // if it is set, follows a task that succeeds
	tries  *tries
}

type workKey struct {
	op    Op
	of    piece.ID
	index int
	round int
	run   piece.Fingerprint
	cover piece.Cover
	own   piece.Cover // the piles that a cut or a band reads
	file  piece.Hash
	to    piece.Site
}

// tries is the history of some work, for as long as it is wanted.
type tries struct {
	plan      int // the last that wanted it
	offered   bool
	since     time.Duration // it first was
	notBefore time.Duration
	started   int
	crashes   int
	failedOn  *node
	runs      []*run
	recipe    *piece.ID // of a map, once it has been worked out
}

// A run is a task on a node.
type run struct {
	id        uint64
	op        Op
	node      *node
	started   time.Duration
	cancelled bool
	aside     bool
	long      bool // it takes a slot for a job that is not small
	attempt   *attempt
	quota     *quota // that it counts against, if any
	ended     func(*run, Outcome)
}

// times has how long the latest few tasks of one sort took.
type times struct {
	latest []time.Duration
	median time.Duration
}

func (t *times) add(took time.Duration) {
	t.latest = append(t.latest[max(0, len(t.latest)-14):], took)
	t.median = slices.Sorted(slices.Values(t.latest))[len(t.latest)/2]
}

func (t *times) usual() time.Duration {
	if len(t.latest) == 0 {
		return 3 * time.Second
	}
	return t.median
}

func compareRuns(a, b *run) int { return cmp.Compare(a.id, b.id) }

func (l *Lead) sortedRuns(match func(*run) bool) (runs []*run) {
	for _, r := range l.runs {
		if match(r) {
			runs = append(runs, r)
		}
	}
	slices.SortFunc(runs, compareRuns)
	return runs
}

// dispatch starts every send, fills free slots by turns, and then races
// stragglers on the slots that are left.
func (l *Lead) dispatch(elapsed time.Duration) {
	var free []*node
	slots := 0
	for _, n := range l.nodes {
		if slots += n.slots; n.busy < n.slots && !l.spared(n) {
			free = append(free, n)
		}
	}
	l.forLinks.accrue(slots, elapsed)
	l.forOldest.accrue(slots, elapsed)
	for _, a := range l.attempts {
		l.startSends(a)
	}
	l.holdBack()
	defer l.overtake()
	if len(free) == 0 {
		return
	}
	for _, t := range l.turns() {
		if t.stepsOnly {
			free = l.offer(t, free, l.stepNode)
			continue
		}
		free = l.offer(t, free, l.localNode)
		free = l.offer(t, free, l.anyNode)
	}
	for _, a := range l.attempts {
		free = l.offer(turn{attempt: a}, free, l.rival)
	}
}

// offer starts each of the attempt's tasks for which choose finds a node, and
// returns the nodes that are still free.
func (l *Lead) offer(to turn, free []*node, choose func(work, *tries, []*node) *node) []*node {
	a := to.attempt
	for _, w := range a.wanted {
		if len(free) == 0 || to.quota.spent() {
			break
		}
		if !w.key.op.Computes() || a.heldBack && w.key.op == Map {
			continue
		}
		t := w.tries
		if !t.offered {
			t.offered, t.since = true, l.now
		}
		if l.now < t.notBefore || !to.stepsOnly && l.recall(a, w, t) {
			continue
		}
		if n := choose(w, t, free); n != nil {
			if r := l.startWork(a, w, t, n, l.task(a, w)); to.quota != nil {
				r.quota = to.quota
				r.quota.running++
			}
			if n.busy >= n.slots {
				free = slices.DeleteFunc(free, func(m *node) bool { return m == n })
			}
		}
	}
	return free
}

// localNode picks a free node that holds the task's largest input.
func (l *Lead) localNode(w work, t *tries, free []*node) *node {
	if len(t.runs) > 0 || len(w.inputs) == 0 || w.key.op > Cut && !w.eager {
		return nil
	}
	largest := slices.MaxFunc(w.inputs, func(a, b piece.File) int { return cmp.Compare(a.Size, b.Size) })
	if n := l.idlest(l.catalog.holders(largest.Hash), t.failedOn); n != nil || !w.eager {
		return n
	}
	return l.idlest(free, t.failedOn)
}

func (l *Lead) anyNode(w work, t *tries, free []*node) *node {
	if len(t.runs) > 0 {
		return nil
	}
	if w.key.op <= Cut && l.now-t.since < patience && w.bytes() > littleInput {
		return nil
	}
	// A task that failed on a node goes back there only if no other comes free.
	if l.now-t.notBefore > time.Second {
		return l.idlest(free, nil)
	}
	return l.idlest(free, t.failedOn)
}

// stepNode is anyNode for the tasks of groups that are under way.
func (l *Lead) stepNode(w work, t *tries, free []*node) *node {
	if w.key.op > Combine || w.key.op == Combine && w.eager || w.key.cover != 0 {
		return l.anyNode(w, t, free)
	}
	return nil
}

// rival picks a node to race a task that has taken far longer than its fellows.
func (l *Lead) rival(w work, t *tries, free []*node) *node {
	if len(t.runs) == 0 || len(t.runs) > 2 {
		return nil
	}
	last, usual := t.runs[len(t.runs)-1], w.stage.took[w.key.op].usual()
	if last.op == Recall {
		usual = 0
	}
	late := func(usual time.Duration) bool {
		return l.now-last.started >= time.Duration(len(t.runs))*(1500*time.Millisecond+3*usual)
	}
	if !late(usual) || !late(w.least()) {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(free), func(n *node) bool {
		return slices.ContainsFunc(t.runs, func(r *run) bool { return r.node == n })
	})
	return l.idlest(others, nil)
}

// least is the time that a huge task takes whatever its fellows did. Those that
// end first are the small ones, and would have all the others run three times.
func (w work) least() time.Duration {
	const huge, rate = 64 << 20, 16 << 20
	return time.Duration(w.bytes()-huge) / rate * time.Second
}

func (w work) bytes() (size int64) {
	for _, f := range w.inputs {
		size += f.Size
	}
	return size
}

// idlest picks the node with the most free slots, and of those the one that has
// waited longest for a task.
func (l *Lead) idlest(nodes []*node, but *node) (best *node) {
	for _, n := range nodes {
		if n == but || n.busy >= n.slots || l.spared(n) {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(n.busy-n.slots, best.busy-best.slots), cmp.Compare(n.lastRun, best.lastRun)) < 0 {
			best = n
		}
	}
	return best
}

func (l *Lead) startSends(a *attempt) {
	for _, w := range a.sends {
		t, carrier := w.tries, l.links.carriers[w.key.to]
		if len(t.runs) == 0 && l.now >= t.notBefore && carrier != nil {
			l.startWork(a, w, t, carrier, l.task(a, w))
		}
	}
}

func (l *Lead) task(a *attempt, w work) Task {
	task := Task{Op: w.key.op, Owner: a.owner, Inputs: l.catalog.inputs(w.inputs), Rank: a.rank}
	if task.Op.Computes() {
		task.Stage = w.stage.feed.Stage
	}
	w.fill(&task)
	return task
}

func (l *Lead) startWork(a *attempt, w work, t *tries, n *node, task Task) *run {
	task.Again = t.started > 0 || l.familiar(&task)
	if t.recipe != nil && *t.recipe != (piece.ID{}) {
		task.Recipe = t.recipe
	}
	t.started++
	r := l.start(n, task, a, func(r *run, o Outcome) {
		t.runs = slices.DeleteFunc(t.runs, func(s *run) bool { return s == r })
		if o.Remembered && task.Recipe != nil {
			l.hints.add(*task.Recipe, n.name)
		}
		if !r.cancelled {
			l.judge(w, t, r, o)
		}
		if o.Fault == None && w.done != nil {
			w.done()
		}
		t.notBefore = max(t.notBefore, a.standsUntil)
	})
	t.runs = append(t.runs, r)
	return r
}

// judge decides what the end of a task means for its work. Success needs no
// bookkeeping: the work stops being wanted once its outputs are in the catalog.
func (l *Lead) judge(w work, t *tries, r *run, o Outcome) {
	t.notBefore = l.now + retryAfter
	switch {
	case r.op == Recall, r.aside && o.Fault == Crashed: // no fault of the work's
		if o.Fault != None {
			t.notBefore = l.now
		}
		return
	case o.Fault == None && r.op == Send:
		t.notBefore = l.now + resendAfter
	case o.Fault == None:
		if w.stage.took[r.op].add(l.now - r.started); r.op == Reduce {
			r.attempt.noteEffort(w, l.now-r.started)
		}
	case (r.op == Pack || r.op == Unpack) && o.Fault >= Crashed:
		w.stage.goPlain(w.key.index)
	case o.Fault == Refused:
		r.attempt.report.Failure = o.Error
	case o.Fault == Crashed:
		if t.crashes++; t.crashes >= maxCrashes {
			r.attempt.report.Failure = fmt.Sprintf("%v of %q failed %d times, last on %s: %s",
				r.op, w.stage.feed.Stage.Title, t.crashes, r.node.name, o.Error)
		}
	}
	if o.Fault != None {
		t.failedOn = r.node
		clear(w.stage.plans) // they may rest on a file that only another job held
	}
	if r.op == Map && o.Fault <= Lost && len(w.stage.batches[w.key.index].inPlace) > 0 {
		w.stage.batches[w.key.index].unread = o.Error
	}
}

func (l *Lead) start(n *node, task Task, a *attempt, ended func(*run, Outcome)) *run {
	l.lastRun++
	task.ID = l.lastRun
	r := &run{id: task.ID, op: task.Op, node: n, started: l.now, attempt: a, ended: ended}
	l.runs[r.id] = r
	if r.aside = task.Aside; r.aside {
		n.aside = true
	} else if task.Op.Computes() {
		n.busy, n.lastRun = n.busy+1, r.id
		if r.long = a.rank.Work > smallWork; r.long {
			n.long++
		}
	}
	n.directive.Start = append(n.directive.Start, task)
	return r
}

// cancel asks a node to stop a task. Its slot is free once the node says so.
func (l *Lead) cancel(r *run) {
	if !r.cancelled {
		r.cancelled = true
		r.node.directive.Cancel = append(r.node.directive.Cancel, r.id)
	}
}

func (l *Lead) finish(r *run, o Outcome) {
	delete(l.runs, r.id)
	if r.aside {
		r.node.aside = false
	} else if r.op.Computes() {
		r.node.busy--
	}
	if r.long {
		r.node.long--
	}
	if r.quota != nil {
		r.quota.ended++
	}
	if o.Fault == Full {
		l.spare(r.node)
	}
	if r.attempt != nil {
		r.attempt.dirty = true
	}
	r.ended(r, o)
}
