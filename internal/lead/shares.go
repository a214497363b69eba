package lead

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// This file says who is entitled to a slot. The same order decides who is offered a
// free slot (turns.go) and who must give up a busy one (preempt.go):
//
//  1. the higher priority;
//  2. within a priority, the user who holds fewer slots, however many jobs each has;
//  3. among one user's jobs, the earlier deadline;
//  4. then jobs that finish tasks, before stalled jobs, which share what is left equally.

const (
	// usageWindow is the time constant of the average that says who has lately held
	// more slots. A user who had the only slot to itself gets it back from a newcomer
	// after 0.7 times this, which must be under five seconds.
	usageWindow = 6 * time.Second
	// demoteAfter is how long a job may hold slots without finishing a task, beyond three
	// times what its tasks are known to need. It is about when a task is first raced.
	demoteAfter = 10 * time.Second
)

// A usage is how many slots a user or a job holds.
type usage struct {
	held   int
	lately float64 // a moving average of held
}

func (u *usage) advance(elapsed time.Duration) {
	u.lately += (float64(u.held) - u.lately) * min(1, elapsed.Seconds()/usageWindow.Seconds())
}

// compare is negative if u should have the next slot before v. The average breaks
// ties, so that a slot which cannot be divided is shared over time.
func (u usage) compare(v usage) int {
	return cmp.Or(cmp.Compare(u.held, v.held), cmp.Compare(u.lately, v.lately))
}

// isOwedBy reports whether u should take one of v's slots. If that would only swap
// their positions, v's task must have had its turn first.
func (u usage) isOwedBy(v usage, hadTurn bool) bool {
	v.held--
	return u.held < v.held || hadTurn && u.compare(v) < 0
}

// A pool is one user's jobs of one priority, as in Spark's fair scheduler.
type pool struct {
	poolKey
	usage
	jobs     []*attempt // by rank
	forLinks quota
}

type poolKey struct {
	priority int
	user     string
}

func (p *pool) wantsSlots() bool { return slices.ContainsFunc(p.jobs, (*attempt).wantsSlots) }

// shares is the scheduler's account of the site's slots.
type shares struct {
	pools       []*pool // the highest priority first
	byKey       map[poolKey]*pool
	forStarving quota
}

// advance sorts the jobs, which are in order of rank, into their pools, and charges
// everyone for the time since the last decision.
func (s *shares) advance(jobs []*attempt, slots int, elapsed time.Duration) {
	for _, p := range s.pools {
		p.jobs, p.held = p.jobs[:0], 0
	}
	before := s.byKey
	s.pools, s.byKey = s.pools[:0], make(map[poolKey]*pool, len(before))
	for _, a := range jobs {
		key := poolKey{a.rank.Priority, a.rank.User}
		if a.pool = s.byKey[key]; a.pool == nil {
			if a.pool = before[key]; a.pool == nil {
				a.pool = &pool{poolKey: key}
			}
			s.pools, s.byKey[key] = append(s.pools, a.pool), a.pool
		}
		a.pool.jobs, a.pool.held = append(a.pool.jobs, a), a.pool.held+a.held
		a.advance(elapsed)
	}
	users := map[int]int{} // by priority
	for _, p := range s.pools {
		if p.wantsSlots() {
			users[p.priority]++
		}
	}
	for _, p := range s.pools {
		p.advance(elapsed)
		p.forLinks.accrue(linksShare*float64(slots)/float64(max(users[p.priority], 1)), elapsed)
	}
	s.forStarving.accrue(starvingShare*float64(slots), elapsed)
}

// A tenancy is one job's use of the site's slots.
type tenancy struct {
	pool *pool // as of the last decision
	usage
	slotted []*run // that hold a slot, the latest to get one last
	paused  int    // tasks

	// longestTask is the longest that one of its tasks took, or must take for its size.
	longestTask time.Duration
	// longestSlice is the longest that evictions have earned one of its tasks, or else 0.
	longestSlice time.Duration
	// fedAt is when it arrived, or last had a slot from the starving jobs' quota.
	fedAt time.Duration
}

// isStalled reports whether the job holds slots without finishing tasks, as a cross
// join does, or a mapper that loops or sleeps. An honest job with very long tasks looks
// the same until one ends, so a stalled job only goes behind its own user's other jobs.
// Since that costs little, it happens sooner than the doctor is told (limits.go).
func (a *attempt) isStalled() bool { return a.meter.fruitless > demoteAfter+3*a.longestTask }

// wantsSlots reports whether the job has a task that holds a slot or needs one.
func (a *attempt) wantsSlots() bool { return len(a.wanted) > len(a.sends) }

// compareUrgency orders one pool's jobs as far as that entitles one to another's slots.
// The rest of their rank only says who is offered a free one first.
func compareUrgency(a, b *attempt) int {
	if order := a.rank.CompareDeadlines(b.rank); order != 0 || a.isStalled() == b.isStalled() {
		return order
	}
	if a.isStalled() {
		return 1
	}
	return -1
}

// outranks reports whether the job is entitled to a slot that b holds.
func (a *attempt) outranks(b *attempt, hadTurn bool) bool {
	switch {
	case a.pool.priority != b.pool.priority:
		return a.pool.priority > b.pool.priority
	case a.pool != b.pool:
		return a.pool.isOwedBy(b.pool.usage, hadTurn)
	}
	urgency := compareUrgency(a, b)
	return urgency < 0 || urgency == 0 && a.isStalled() && a.isOwedBy(b.usage, hadTurn)
}

// compareEntitlement is positive if a should give up a slot before b does.
func compareEntitlement(a, b *attempt) int {
	return cmp.Or(cmp.Compare(b.pool.priority, a.pool.priority), a.pool.compare(b.pool.usage), compareUrgency(a, b), a.compare(b.usage))
}

// A quota is a share of the site's slots that is handed out before all others. It counts
// time, not tasks: a large job's tasks are far longer than a small one's, and a small
// site has no whole slot to give.
type quota struct {
	slots   float64
	running int
	ended   int     // since the last decision, but still counted as running
	credit  float64 // slot-seconds
}

func (q *quota) accrue(slots float64, elapsed time.Duration) {
	const most = 0.5 // what goes unused is not saved up
	q.slots = slots
	q.credit = min(most, q.credit+(q.slots-float64(q.running))*elapsed.Seconds())
	q.running, q.ended = q.running-q.ended, 0
}

// spent reports whether it may start no more tasks for now. No quota is no limit.
func (q *quota) spent() bool {
	return q != nil && (q.credit <= 0 || float64(q.running) >= math.Ceil(q.slots))
}
