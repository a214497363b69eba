package lead

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"braid/internal/base/piece"
)

// This file keeps the books of work and of the tasks that do it.

// Work is a need with its history. It lasts for as long as each new list has the need.
type Work struct {
	Note any
	need // as it was last listed
	job  *Job

	list     int // the last that had it
	wantedAt time.Duration
	runs     []*TaskRun // under way
	started  int
	crashes  int
	lost     time.Duration // the furthest that a task had got when it was ended for another job
}

// A TaskRun is a task on a node.
type TaskRun struct {
	Note      any
	id        uint64
	op        Op
	node      *Node
	bytes     int64      // of its input, if it computes
	to        piece.Site // if it sends a job's file
	cancelled bool
	paused    bool
	aside     bool
	queued    bool          // it waits at its node for the next slot that falls free
	since     time.Duration // it was started, or last paused or resumed
	ranBefore time.Duration // that moment
	attempt   *Job          // nil for a repair
	work      *Work         // nil for a repair or a confirmation
	ended     func(*TaskRun, Outcome)
}

// startWork is the only place where a job's task is made. It returns nil if that would break a rule.
func (l *Lead) startWork(w *Work, n *Node, way Way) *TaskRun {
	a, need := w.job, w.need
	task := Task{Op: w.key.op, Owner: a.owner, Inputs: l.catalog.inputs(w.inputs), Rank: a.rank, Aside: way == Aside}
	if task.Op.Computes() {
		task.Stage, task.Allowance = w.stage.feed.Stage, a.meter.allowance
	}
	task.Dense = w.stage.coding == Dense && (task.Op == Combine || task.Op == Pack || task.Op == MakeOutline || task.Op == Deliver)
	task.Quick = w.stage.coding == Quick && (task.Op == Combine || task.Op == Reduce)
	w.fill(&task)
	for _, whole := range task.Wholes {
		l.catalog.locate(whole.Parts)
	}
	if err := need.verify(&task); err != nil {
		a.failForBug(w.stage, "a "+task.Op.String(), err)
		return nil
	}
	// What follows the task's end must not refer to it, or the lead would hold every running combine's list of inputs.
	recipe := w.recipe()
	if recipe != (piece.ID{}) {
		task.Recipe = &recipe
	}
	if way == FromMemory {
		task.Op = Reuse
	}
	task.Again = w.started > 0 || l.familiar(&task)
	r := l.start(n, task, a, func(r *TaskRun, o Outcome) {
		w.runs = slices.DeleteFunc(w.runs, func(s *TaskRun) bool { return s == r })
		if o.Remembered && recipe != (piece.ID{}) {
			l.Scheduler.Hear(RecipeKnown{n, recipe})
		}
		if !r.cancelled {
			need.judge(r, o, l.now)
		}
		l.Scheduler.Hear(TaskEnded{r, o.Fault})
	})
	r.work, w.runs, w.started = w, append(w.runs, r), w.started+1
	return r
}

// failForBug fails the job, and returns why. A panic would not do: the next lead would
// make the same mistake, and one job would cost the site all its nodes.
func (a *Job) failForBug(st *Stage, what string, err error) string {
	a.dirty = true
	a.report.Failure = fmt.Sprintf("braid has a bug, so please report this: %s of %q could have given a wrong answer: %v", what, st.feed.Stage.Title, err)
	return a.report.Failure
}

// judge decides what the end of a task means for its job. Success needs no
// bookkeeping: the work stops being wanted once its outputs are in the catalog.
func (n need) judge(r *TaskRun, o Outcome, now time.Duration) {
	switch {
	case r.op == Reuse, r.aside && o.Fault == Crashed: // a short cut, whose failure is not the work's
		return
	case o.Fault == Evicted:
		r.work.lost = max(r.work.lost, r.Ran(now))
	case o.Fault != None:
		n.failed(r, o)
	case r.op != Send:
		r.attempt.meter.progressed()
		n.stage.took[r.op].add(r.Ran(now))
	}
	if r.op == Map && (o.Fault == None || o.Fault == Lost) {
		if b := n.stage.batches[n.key.index]; len(b.inPlace) > 0 {
			b.unread = o.Error
		}
	}
}

// failed fails the job only for a fault that lies in its own query or rows.
func (n need) failed(r *TaskRun, o Outcome) {
	w, st := r.work, n.stage
	clear(st.plans) // they may rest on a file that only another job held
	switch {
	case o.Fault != Crashed && o.Fault != Refused:
	case r.op == Pack || r.op == Unpack || r.op.IsAsking():
		if st.isUnder(n.key.of) {
			st.goPlain(n.key.index)
		}
	case r.op == Map && len(st.batches[n.key.index].slices) > 0 && (o.Fault == Refused || w.crashes+1 >= maxCrashes):
		b := st.batches[n.key.index]
		st.lack(b.slices)
		b.forsaken, r.attempt.dirty = true, true
	case o.Fault == Refused:
		r.attempt.report.Failure = o.Error
	default:
		if w.crashes++; w.crashes >= maxCrashes {
			r.attempt.report.Failure = fmt.Sprintf("%v of %q failed %d times, last on %s: %s", r.op, st.feed.Stage.Title, w.crashes, r.node.name, o.Error)
		}
	}
}

func (l *Lead) start(n *Node, task Task, a *Job, ended func(*TaskRun, Outcome)) *TaskRun {
	l.lastRun++
	task.ID = l.lastRun
	r := &TaskRun{id: task.ID, op: task.Op, node: n, since: l.now, aside: task.Aside, attempt: a, ended: ended}
	l.runs[r.id] = r
	if task.Op.Computes() {
		r.bytes, l.computing = task.Bytes(), append(l.computing, r)
	}
	if task.Op == Send && a != nil {
		r.to = task.To
		a.sent.add(task.To, task.Bytes())
	}
	if r.aside {
		n.aside = r
	} else if r.takesSlot() {
		if n.lastRun, r.queued = r.id, n.Idle() <= 0; r.queued {
			n.queued = append(n.queued, r)
		} else {
			r.occupy()
		}
	}
	n.directive.Start = append(n.directive.Start, task)
	return r
}

func (r *TaskRun) takesSlot() bool { return r.op.Computes() && !r.aside }

func (r *TaskRun) occupy() {
	n, a := r.node, r.attempt
	if n.Idle() <= 0 {
		panic(fmt.Sprintf("task %d is given a slot of %s, whose %d are all taken", r.id, n.name, n.slots))
	}
	n.slotted, a.slotted = append(n.slotted, r), append(a.slotted, r)
}

func (r *TaskRun) vacate() {
	n, a, is := r.node, r.attempt, func(s *TaskRun) bool { return s == r }
	n.slotted, a.slotted = slices.DeleteFunc(n.slotted, is), slices.DeleteFunc(a.slotted, is)
}

// advanceQueue gives a free slot to the task that has been queued longest, as the node itself has done already.
func (n *Node) advanceQueue(now time.Duration) {
	if len(n.queued) > 0 && n.Idle() > 0 {
		next := n.queued[0]
		n.queued, next.queued, next.since = n.queued[1:], false, now
		next.occupy()
	}
}

// cancel asks a node to stop a task. Its slot is free once the node says so.
func (r *TaskRun) cancel() {
	if !r.cancelled {
		r.cancelled = true
		r.node.directive.Cancel = append(r.node.directive.Cancel, r.id)
	}
}

func (l *Lead) finish(r *TaskRun, o Outcome) {
	delete(l.runs, r.id)
	if at, computes := slices.BinarySearchFunc(l.computing, r, compareRuns); computes {
		l.computing = slices.Delete(l.computing, at, at+1)
	}
	switch {
	case r.aside:
		r.node.aside = nil
	case r.paused:
		r.attempt.paused--
	case r.queued:
		r.node.queued = slices.DeleteFunc(r.node.queued, func(s *TaskRun) bool { return s == r })
	case r.takesSlot():
		r.vacate()
		r.node.advanceQueue(l.now)
	}
	if r.to != "" {
		r.attempt.sent.add(r.to, -o.Unsent)
	}
	if o.Fault == Full {
		l.spare(r.node)
	}
	if r.attempt != nil {
		r.attempt.dirty, r.attempt.cpu = true, r.attempt.cpu+o.CPU
	}
	r.ended(r, o)
}

func compareRuns(a, b *TaskRun) int { return cmp.Compare(a.id, b.id) }

func (l *Lead) sortedRuns(match func(*TaskRun) bool) (runs []*TaskRun) {
	for _, r := range l.runs {
		if match(r) {
			runs = append(runs, r)
		}
	}
	slices.SortFunc(runs, compareRuns)
	return runs
}

// times has how long the latest few tasks of one sort took.
type times struct {
	latest []time.Duration
	median time.Duration
}

func (t *times) add(took time.Duration) {
	t.latest = append(t.latest[max(0, len(t.latest)+1-timesKept):], took)
	t.median = slices.Sorted(slices.Values(t.latest))[len(t.latest)/2]
}
