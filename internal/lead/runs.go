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
	// maxCrashes is enough that killed nodes do not fail a job, yet a query that
	// crashes the kernel ends.
	maxCrashes = 6
)

// A run is a task on a node.
type run struct {
	id        uint64
	op        Op
	node      *node
	title     string // of its stage, if it computes
	bytes     int64  // of its input, if it computes
	cancelled bool
	paused    bool
	since     time.Duration // it was started, or last paused or resumed
	ranBefore time.Duration // that moment
	aside     bool
	long      bool     // it takes a slot for a job that is not small
	attempt   *attempt // nil for a repair
	tries     *tries   // of its work, if it has any
	quota     *quota   // that it counts against, if any
	ended     func(*run, Outcome)
}

// tries is the history of some work, for as long as it is wanted.
type tries struct {
	plan      int           // the last that wanted it
	wantedAt  time.Duration // by the first
	offered   bool
	since     time.Duration // it first was
	notBefore time.Duration
	started   int
	crashes   int
	evictions int           // of runs that had had a whole time slice
	lost      time.Duration // the furthest that a run had got when it was ended for another job
	moved     bool          // a paused run was given up for another node
	failedOn  *node         // last
	runs      []*run        // under way
	recipe    *piece.ID     // of a map, once it has been worked out
}

func (l *Lead) task(a *attempt, w work) Task {
	task := Task{Op: w.key.op, Owner: a.owner, Inputs: l.catalog.inputs(w.inputs), Rank: a.rank}
	if task.Op.Computes() {
		task.Stage, task.Allowance = w.stage.feed.Stage, a.meter.allowance
	}
	w.fill(&task)
	return task
}

func (l *Lead) startWork(a *attempt, w work, n *node, task Task) *run {
	t := w.tries
	task.Again = t.started > 0 || l.familiar(&task)
	if w.key.op == Map {
		if recipe := w.recipe(); recipe != (piece.ID{}) {
			task.Recipe = &recipe
		}
	}
	t.started++
	r := l.start(n, task, a, func(r *run, o Outcome) {
		t.runs = slices.DeleteFunc(t.runs, func(s *run) bool { return s == r })
		if o.Remembered && task.Recipe != nil {
			l.hints.add(*task.Recipe, n.name)
		}
		if !r.cancelled {
			l.judge(w, r, o)
		}
		if o.Fault == None && w.done != nil {
			w.done()
		}
		t.notBefore = max(t.notBefore, a.standsUntil) // the next plan says whether it is still wanted
	})
	r.tries, t.runs = t, append(t.runs, r)
	if task.Op.Computes() {
		a.longestTask = max(a.longestTask, w.least())
	}
	return r
}

// judge decides what the end of a task means for its work. Success needs no
// bookkeeping: the work stops being wanted once its outputs are in the catalog.
func (l *Lead) judge(w work, r *run, o Outcome) {
	t := w.tries
	t.notBefore = l.now + retryAfter
	if o.Fault == Full {
		r.attempt.disk.refuse(l.now, t)
	} else if o.Fault == None && r.op != Send {
		r.attempt.disk.progressed(l.now)
	}
	switch {
	case r.op == Reuse, r.aside && o.Fault == Crashed: // a short cut, whose failure is not the work's
		if o.Fault != None {
			t.notBefore = l.now
		}
		return
	case o.Fault == Evicted:
		if t.notBefore, t.lost = l.now, max(t.lost, r.ran(l.now)); r.ran(l.now) >= t.slice() {
			t.evictions++
			r.attempt.longestSlice = max(r.attempt.longestSlice, t.slice())
		}
	case o.Fault != None:
		w.failed(r, o)
	case r.op == Send:
		t.notBefore = l.now + resendAfter
	default:
		a, took := r.attempt, r.ran(l.now)
		a.meter.progressed()
		a.longestTask = max(a.longestTask, took)
		w.stage.took[r.op].add(took)
	}
	if r.op == Map && (o.Fault == None || o.Fault == Lost) {
		if b := w.stage.batches[w.key.index]; len(b.inPlace) > 0 {
			b.unread = o.Error
		}
	}
}

// failed fails the job only for a fault that lies in its own query or rows.
func (w work) failed(r *run, o Outcome) {
	t, st := w.tries, w.stage
	t.failedOn = r.node
	clear(st.plans) // they may rest on a file that only another job held
	switch {
	case o.Fault != Crashed && o.Fault != Refused:
	case r.op == Pack || r.op == Unpack:
		if st.isUnder(w.key.of) {
			st.goPlain(w.key.index)
		}
	case o.Fault == Refused:
		r.attempt.report.Failure = o.Error
	default:
		if t.crashes++; t.crashes >= maxCrashes {
			r.attempt.report.Failure = fmt.Sprintf("%v of %q failed %d times, last on %s: %s", r.op, st.feed.Stage.Title, t.crashes, r.node.name, o.Error)
		}
	}
}

func (l *Lead) start(n *node, task Task, a *attempt, ended func(*run, Outcome)) *run {
	l.lastRun++
	task.ID = l.lastRun
	r := &run{id: task.ID, op: task.Op, node: n, since: l.now, aside: task.Aside, attempt: a, ended: ended}
	l.runs[r.id] = r
	if task.Op.Computes() {
		r.title, r.bytes = task.Stage.Title, task.Bytes()
	}
	if r.aside {
		n.aside = r
	} else if r.takesSlot() {
		n.lastRun = r.id
		r.occupy()
	}
	n.directive.Start = append(n.directive.Start, task)
	return r
}

func (r *run) takesSlot() bool { return r.op.Computes() && !r.aside }

func (r *run) occupy() {
	n, a := r.node, r.attempt
	if n.idle() <= 0 {
		panic(fmt.Sprintf("task %d is given a slot of %s, whose %d are all taken", r.id, n.name, n.slots))
	}
	n.slotted, a.slotted = append(n.slotted, r), append(a.slotted, r)
	a.held, a.pool.held = a.held+1, a.pool.held+1
	if r.long = !a.isSmall(); r.long {
		n.long++
	}
}

func (r *run) vacate() {
	n, a, is := r.node, r.attempt, func(s *run) bool { return s == r }
	n.slotted, a.slotted = slices.DeleteFunc(n.slotted, is), slices.DeleteFunc(a.slotted, is)
	a.held, a.pool.held = a.held-1, a.pool.held-1
	if r.long {
		n.long--
	}
	r.leaveQuota()
}

// charge counts a task's slot against a quota, if there is one.
func (l *Lead) charge(r *run, q *quota) {
	if r.quota = q; q != nil {
		q.running++
	}
	if q == &l.shares.forStarving {
		r.attempt.fedAt = l.now
	}
}

func (r *run) leaveQuota() {
	if r.quota != nil {
		r.quota.ended++
		r.quota = nil
	}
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
	switch {
	case r.aside:
		r.node.aside = nil
	case r.paused:
		r.attempt.paused--
	case r.takesSlot():
		r.vacate()
	}
	if o.Fault == Full {
		l.spare(r.node)
	}
	if r.attempt != nil {
		r.attempt.dirty = true
	}
	r.ended(r, o)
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
