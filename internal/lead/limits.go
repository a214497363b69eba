package lead

import (
	"cmp"
	"fmt"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
)

// This file counts each job's running time, fails a job that goes over its limit
// on time or on scratch, and notices one that holds slots without progress.
//
// Running time passes only while a job's tasks run. A job that has a tenth of the
// slots that it could use is waiting for the rest, so its time passes at a tenth
// of the clock's speed. The count is thus about what the job would have taken on
// an idle cluster with endless links, and other jobs cannot use it up.
//
// Every lead advances its own count, and tells the driver now and then. The
// driver tells all sites the highest that it has heard, and they take that if it
// is above their own, as with a Lamport clock. So work that sites do at once
// counts once, and work that they do in turn adds up. No count ever passes the
// time that has really gone by. And since every site has a copy, a new driver or
// a new lead loses at most the last few seconds, provided that there is another site.

const (
	// defaultTime is the whole of the longest night that braid is built for, so no
	// job of such a night can reach it.
	defaultTime = 6 * time.Hour
	// longestStep bounds the time that counts between two decisions. A longer gap means
	// that the lead itself was paused, and does not know what ran meanwhile.
	longestStep = 2 * time.Second
	// A job has stalled at a site when its tasks have run for stallAfter, and for as
	// long again as their input takes at stallRate, and none has ended. That rate, in
	// bytes a second, is far below that of any ordinary task, so a hot key is no stall.
	stallAfter, stallRate = 15 * time.Second, 2 << 20
)

// A meter is one attempt's use of the site's slots.
type meter struct {
	allowance piece.Allowance
	ran       time.Duration // the job's running time
	ranTold   time.Duration // the most that the driver is known to have
	// Since a task of the job last succeeded here, it has held slots for fruitless,
	// and has held or wanted them for unserved.
	fruitless, unserved time.Duration
	stallTold           order.Stall
	failed              bool // the present driver has been told of a limit

	// These are of the present decision.
	tasks   int // under way, paused or not
	running int // those of them that the job is charged for
	usable  int // slots that it has work for
	oldest  *run
	largest int64 // input of one of them, in bytes
}

// ordered takes the limits and the running time that come with all orders.
func (m *meter) ordered(o order.Orders) {
	if o.Fresh {
		m.ranTold, m.stallTold, m.failed = 0, order.Stall{}, false
	}
	m.allowance, m.ranTold = o.Allowance, max(m.ranTold, o.Ran)
}

// enforceLimits charges each attempt for the time since the last decision, and
// adds to its report what its driver should know.
func (l *Lead) enforceLimits(elapsed time.Duration) {
	for _, a := range l.attempts {
		a.meter.tasks, a.meter.running, a.meter.oldest, a.meter.largest = 0, 0, nil, 0
	}
	for _, r := range l.runs {
		if r.attempt != nil && r.op.Computes() && !r.cancelled {
			r.attempt.meter.count(r, !r.paused && !r.isCatchingUp(l.now))
		}
	}
	slots, hogged := l.slots(), false
	for _, a := range l.attempts {
		a.meter.usable = min(len(a.wanted)-len(a.sends), slots)
		a.meter.advance(min(elapsed, longestStep))
		hogged = hogged || a.meter.isStalled() && a.meter.running > 0
	}
	for _, a := range l.attempts {
		if a.meter.tell(&a.report, a.meter.stall(hogged), a.meter.exceeded(l.Site, l.catalog.usage[a.owner].Scratch)) {
			a.dirty = true
		}
	}
}

func (m *meter) count(r *run, charged bool) {
	if m.tasks, m.largest = m.tasks+1, max(m.largest, r.bytes); charged {
		m.running++
	}
	if m.oldest == nil || r.id < m.oldest.id {
		m.oldest = r
	}
}

func (m *meter) advance(elapsed time.Duration) {
	if m.running+m.usable > 0 {
		m.unserved += elapsed
	}
	if m.running > 0 {
		m.ran += elapsed * time.Duration(m.running) / time.Duration(max(m.usable, m.running))
		m.fruitless += elapsed
	}
	// The driver's count came during the time just added, and may include some of it.
	m.ran = max(m.ran, m.ranTold)
}

// tell adds to the report whatever is worth a message, and reports whether anything was.
func (m *meter) tell(r *order.Report, stall order.Stall, failure string) (news bool) {
	if m.ran >= m.ranTold+order.RanStep {
		r.Ran, m.ranTold, news = m.ran, m.ran, true
	}
	if was := m.stallTold; stall.Holds() != was.Holds() || stall.Waits() != was.Waits() || stall.For >= was.For+order.RanStep {
		r.Stall, m.stallTold, news = new(stall), stall, true
	}
	if failure != "" && !m.failed {
		r.Failure, m.failed, news = cmp.Or(r.Failure, failure), true, true
	}
	return news
}

// progressed notes that a task has succeeded.
func (m *meter) progressed() { m.fruitless, m.unserved = 0, 0 }

// isStalled stays true while the job's tasks are paused, so that the doctor names it all along.
func (m *meter) isStalled() bool {
	return m.tasks > 0 && m.fruitless >= stallAfter+time.Duration(m.largest/stallRate)*time.Second
}

// stall takes whether a stalled job holds slots here. Waiting for slots is no trouble otherwise.
func (m *meter) stall(hogged bool) order.Stall {
	switch {
	case m.isStalled():
		return order.Stall{Tasks: m.tasks, For: m.fruitless, Task: m.oldest.describe()}
	case hogged && m.running == 0 && m.usable > 0 && m.unserved >= stallAfter:
		return order.Stall{For: m.unserved}
	}
	return order.Stall{}
}

// exceeded says which limit the job has gone over, if any. Time is judged only
// where a task runs, so a job whose work is done is never failed on its way out.
// Scratch has no default here: a job may take as much as fits.
func (m *meter) exceeded(site piece.Site, scratch int64) (why string) {
	if limit := cmp.Or(m.allowance.Limit(piece.Time), int64(defaultTime)); m.running > 0 && int64(m.ran) > limit {
		usage := fmt.Sprintf("it has run for %s, not counting waits, and %s had not ended", piece.Time.Format(int64(m.ran)), m.oldest.describe())
		return m.allowance.Exceeded(piece.Time, limit, usage, "a whole night")
	}
	if limit := m.allowance.Limit(piece.Scratch); limit > 0 && scratch > limit {
		usage := fmt.Sprintf("its intermediate files take %s at site %s", piece.Scratch.Format(scratch), site)
		return m.allowance.Exceeded(piece.Scratch, limit, usage, "")
	}
	return ""
}

// describe names a computing task for people.
func (r *run) describe() string { return fmt.Sprintf("a %v of %q on %s", r.op, r.title, r.node.name) }

// diskSize estimates the size of all the site's disks, taking absent nodes to be like the
// others, so that the figure holds while nodes come and go. It is 0 if no node is here.
func (l *Lead) diskSize() (bytes int64) {
	for _, n := range l.nodes {
		bytes += n.diskSize
	}
	return bytes / int64(max(len(l.nodes), 1)) * int64(max(len(l.roster), len(l.nodes)))
}
