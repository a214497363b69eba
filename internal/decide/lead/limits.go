package lead

import (
	"cmp"
	"fmt"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// This file counts each job's running time, and fails a job that goes over its limit
// on time or on scratch. Limits are promises to users, so no scheduler has a say in them.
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
// a new lead loses at most the last few seconds. Where there is no other site, nodes save the count (restart.go).

// A meter is one attempt's use of the site's slots.
type meter struct {
	allowance piece.Allowance
	ran       time.Duration // the job's running time
	ranTold   time.Duration // the most that the driver is known to have
	stallTold order.Stall
	failed    bool // the present driver has been told of a limit
	Activity
}

// Activity is what a job's computing tasks are doing at the site.
type Activity struct {
	// Since a task of the job last succeeded here, it has held slots for Fruitless,
	// and has held or wanted them for Unserved.
	Fruitless, Unserved time.Duration

	Tasks   int // under way, paused or not
	Running int // those of them that the job is charged for
	Usable  int // slots that it has work for
	Oldest  *TaskRun
	Largest int64 // input of one of them, in bytes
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
		a.meter.Activity = Activity{Fruitless: a.meter.Fruitless, Unserved: a.meter.Unserved}
	}
	for _, r := range l.computing {
		if !r.cancelled {
			// A job is not charged for doing again what was lost for another's sake.
			r.attempt.meter.count(r, !r.paused && r.Ran(l.now) >= r.work.lost)
		}
	}
	slots := l.View().Slots()
	for _, a := range l.attempts {
		a.meter.Usable = min(len(a.wanted), slots)
		a.meter.advance(min(elapsed, longestStep))
	}
	stalls := l.Stalls(l.View())
	for _, a := range l.attempts {
		if a.meter.tell(&a.report, stalls[a], a.meter.exceeded(l.Site, l.catalog.usage[a.owner].Scratch)) {
			a.dirty = true
		}
	}
}

func (m *meter) count(r *TaskRun, charged bool) {
	if m.Tasks, m.Largest, m.Oldest = m.Tasks+1, max(m.Largest, r.bytes), cmp.Or(m.Oldest, r); charged {
		m.Running++
	}
}

func (m *meter) advance(elapsed time.Duration) {
	if m.Running+m.Usable > 0 {
		m.Unserved += elapsed
	}
	if m.Running > 0 {
		m.ran += elapsed * time.Duration(m.Running) / time.Duration(max(m.Usable, m.Running))
		m.Fruitless += elapsed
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
func (m *meter) progressed() { m.Fruitless, m.Unserved = 0, 0 }

// exceeded says which limit the job has gone over, if any. Time is judged only
// where a task runs, so a job whose work is done is never failed on its way out.
// Scratch has no default here: a job may take as much as fits.
func (m *meter) exceeded(site piece.Site, scratch int64) (why string) {
	if limit := cmp.Or(m.allowance.Limit(piece.Time), int64(defaultTime)); m.Running > 0 && int64(m.ran) > limit {
		usage := fmt.Sprintf("it has run for %s, not counting waits, and %s had not ended", piece.Time.Format(int64(m.ran)), m.Oldest)
		return m.allowance.Exceeded(piece.Time, limit, usage, "a whole night")
	}
	if limit := m.allowance.Limit(piece.Scratch); limit > 0 && scratch > limit {
		usage := fmt.Sprintf("its intermediate files take %s at site %s", piece.Scratch.Format(scratch), site)
		return m.allowance.Exceeded(piece.Scratch, limit, usage, "")
	}
	return ""
}
