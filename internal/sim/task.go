package sim

import (
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

// fetchPatience is what a holder that does not answer costs a fetch.
const fetchPatience = time.Second

// copyRate is the bytes a second of a copy inside a site: a gigabit port's.
const copyRate = 115e6

// A run is a task on a node.
type run struct {
	*shift
	lead.Task
	over    bool
	queued  bool                // for a slot
	urgent  bool                // on its link
	brief   bool                // likewise
	fetched map[piece.Hash]bool // inputs that the node has for this task alone
	// overhead is the processor seconds that fetching and checking them takes.
	overhead float64

	// next is what it does when due comes. While it is suspended, due is the time left until then.
	next      func()
	due       time.Duration
	suspended bool
	timer     int // the only one that still counts
}

func (s *shift) begin(task lead.Task) {
	r := &run{shift: s, Task: task, fetched: map[piece.Hash]bool{}}
	s.runs[task.ID] = r
	if r.queued = true; task.Op.Computes() && !task.Aside {
		s.queue = append(s.queue, r)
		s.fillSlots()
	} else {
		r.start()
	}
}

// fillSlots starts the tasks that have waited longest, as a node's pool does.
func (s *shift) fillSlots() {
	s.queue = slices.DeleteFunc(s.queue, func(r *run) bool { return r.over })
	s.slotted = slices.DeleteFunc(s.slotted, func(r *run) bool { return r.over || r.suspended })
	for len(s.slotted) < s.slots && s.process.shift == s {
		at := slices.IndexFunc(s.queue, func(r *run) bool { return !r.suspended })
		if at < 0 {
			return
		}
		r := s.queue[at]
		s.queue, s.slotted = slices.Delete(s.queue, at, at+1), append(s.slotted, r)
		if r.queued = false; r.next == nil {
			r.start()
		} else {
			r.wakeAfter(r.due)
		}
	}
}

func (r *run) start() {
	s, task := r.shift, r.Task
	if r.queued = false; s.trace != nil {
		s.say("%s starts task %d: %s", s.name, task.ID, describeTask(task))
	}
	if task.Op == lead.Confirm {
		r.awaitConfirmation(r)
		reading := time.Millisecond
		if task.Durable { // a survivor reads a file at rest from its disk, where a job's new parts are still in memory
			reading += seconds(float64(r.Bytes()) / copyRate)
		}
		r.then(reading, r.confirm)
	} else if task.Op == lead.Trim {
		r.then(time.Millisecond, r.trim)
	} else if task.Op == lead.Reuse {
		r.then(time.Millisecond, func() { r.kernel.reuse(r) })
	} else if wait, fault := r.gather(); fault != lead.None {
		r.then(wait, func() { r.finish(fault) })
	} else {
		r.then(wait+r.duration(), r.work)
	}
	s.witness.began(r)
}

func (r *run) then(d time.Duration, do func()) {
	if r.slow > 0 {
		d = 40*d + time.Second
	}
	r.next = do
	r.wakeAfter(d)
}

func (r *run) wakeAfter(d time.Duration) {
	r.timer++
	timer := r.timer
	r.due = r.now + d
	r.process.after(d, func() {
		if !r.over && r.timer == timer {
			r.next()
		}
	})
}

// suspend is the lead's pause of one task, which keeps its work unless the node is short of memory.
func (r *run) suspend() {
	if r.suspended {
		return
	}
	r.say("%s pauses task %d", r.name, r.ID)
	r.reach("a task was paused")
	if r.suspended = true; !r.queued {
		r.due, r.timer = max(0, r.due-r.now), r.timer+1
	}
	if r.witness.evicts() {
		r.process.after(100*time.Millisecond, func() {
			if r.suspended {
				r.reach("a paused task was evicted")
				r.finish(lead.Evicted)
			}
		})
	}
}

func (r *run) resume() {
	if r.suspended {
		r.say("%s resumes task %d", r.name, r.ID)
		r.reach("a task was resumed")
		if r.fillSlots(); !r.queued {
			r.queued, r.shift.queue = true, append(r.shift.queue, r)
		}
		r.suspended = false
		r.fillSlots()
	}
}

// cancel may come too late, as it does when a task is already storing its files.
func (r *run) cancel() {
	if r.Op == lead.Send || r.suspended || r.queued || r.due-r.now > time.Minute || r.chance(80) {
		r.finish(lead.Lost)
	}
}

func (r *run) finish(fault lead.Fault) {
	if r.over {
		return
	}
	r.over = true
	delete(r.shift.runs, r.ID)
	if r.Op == lead.Send {
		r.site.links[r.byName[r.To].number].serve()
	}
	if r.process.shift == r.shift {
		outcome := lead.Outcome{Task: r.ID, Fault: fault, Remembered: r.remembered()}
		if fault == lead.Refused {
			outcome.Error = badRow
		}
		r.news.Outcomes = append(r.news.Outcomes, outcome)
		r.tell()
	}
	if r.trace != nil {
		r.say("%s ends task %d: %s", r.name, r.ID, [...]string{"done", "lost", "full", "crashed", "refused", "evicted"}[fault])
	}
	r.fillSlots()
}

// remembered reports whether the node knows what the task's recipe gives.
func (r *run) remembered() bool {
	if r.Recipe == nil {
		return false
	}
	_, known := r.process.memo[*r.Recipe]
	return known
}

func (r *run) allInputs() []lead.Input {
	inputs := slices.Clip(r.Inputs)
	for _, whole := range r.Wholes {
		inputs = append(inputs, whole.Parts...)
	}
	return inputs
}

// gather fetches the inputs that the node lacks.
func (r *run) gather() (wait time.Duration, fault lead.Fault) {
	wait = nearDelay
	for i, in := range r.allInputs() {
		isSplit := r.Op == lead.Map && i < len(r.Inputs) && r.Stage.Sides[r.Side].Scan != nil
		size := in.File.Size
		if r.Excerpt != nil {
			size = r.Bytes() / int64(len(r.Inputs))
		}
		// A copy and an excerpt are checked as they are read; all else when the task has run.
		if r.disk[in.File.Hash] != nil && (r.Op != lead.Copy && r.Excerpt == nil || r.verify(in.File.Hash)) {
			wait = max(wait, r.read(r.node, size, isSplit))
			continue
		}
		from := slices.IndexFunc(in.From, func(name piece.Node) bool {
			holder := r.nodes[name]
			if holder.process != nil && (!holder.running() || !joined(holder, r.node)) {
				wait = max(wait, fetchPatience)
			}
			return holder.running() && joined(holder, r.node) && holder.verify(in.File.Hash)
		})
		if from < 0 {
			return wait, lead.Lost
		} else if r.Excerpt == nil && !r.hasRoom(in.File) {
			return wait, lead.Full
		}
		wait = max(wait, r.read(r.nodes[in.From[from]], size, isSplit))
		if i >= len(r.Inputs) {
			r.hold(r.Owner, in.File, false)
		} else if r.Excerpt == nil {
			r.fetched[in.File.Hash] = true
		}
	}
	if r.Excerpt != nil && !r.hasRoom(piece.File{Size: r.Bytes()}) {
		return wait, lead.Full
	}
	return wait, lead.None
}

func (r *run) duration() time.Duration {
	if r.Op == lead.Copy {
		return time.Millisecond + seconds(float64(r.Bytes())/copyRate)
	} else if !r.Op.Computes() {
		return time.Millisecond
	}
	return r.kernel.duration(r)
}

func (r *run) work() {
	good := true
	for _, in := range r.allInputs() {
		good = (r.Excerpt != nil || r.fetched[in.File.Hash] || r.verify(in.File.Hash)) && good
	}
	switch {
	case !good:
		r.finish(lead.Lost)
	case r.Op == lead.Send:
		r.site.links[r.byName[r.To].number].enqueue(r)
	case r.Op == lead.Copy && !r.hasRoom(r.Inputs[0].File):
		r.finish(lead.Full)
	case r.Op == lead.Copy:
		r.reach("a file was copied inside a site")
		r.hold(r.Owner, r.Inputs[0].File, true)
		r.finish(lead.None)
	case r.full > 0:
		r.finish(lead.Full)
	case r.witness.crashes():
		r.finish(lead.Crashed)
	default:
		r.finish(r.kernel.run(r))
	}
}

func (r *run) confirm() {
	fault := lead.None
	for _, in := range r.Inputs {
		if r.verify(in.File.Hash) {
			r.hold(r.Owner, in.File, true)
			r.confirmed(r, in.File.Hash)
		} else {
			fault = lead.Lost
		}
	}
	r.finish(fault)
}

// trim refuses a decision from another session, as a node does. A task
// whose own session is over stands for one that was stopped in time.
func (r *run) trim() {
	if r.process.shift != r.shift || r.Session != r.session {
		r.finish(lead.Lost)
		return
	}
	if h, held := r.disk.hold(r.Owner, r.Inputs[0].File.Hash); held && h.Durable {
		r.reach("a surplus copy was deleted")
		r.drop(h)
		r.checkTrim(r, h)
	}
	r.finish(lead.None)
}

// badRow is the error of a task that the kernel refuses.
const badRow = "a row is at fault"
