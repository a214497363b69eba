package schedule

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
	jobs         []*job // by rank
	forOverdue   quota
	forLinks     quota
	forOvertaken quota
	// forFeeder and then forBrief go before that, while large jobs have a long spell of work or small ones come in a burst.
	forFeeder   quota
	forBrief    quota
	inLongSpell bool
	feeder      *job // see feederAmong
	// tendedAt is when one of its jobs last had a slot from the neglected jobs' quota. A new pool joins at the back,
	// or users who come and go would always go before one who stays.
	tendedAt time.Duration
}

type poolKey struct {
	priority int
	user     string
}

func (p *pool) wantsSlots() bool { return slices.ContainsFunc(p.jobs, (*job).wantsSlots) }

// shares is the scheduler's account of the site's slots.
type shares struct {
	pools        []*pool // the highest priority first
	byKey        map[poolKey]*pool
	forStarving  quota
	forNeglected quota
}

// advance sorts the jobs, which are in order of rank, into their pools, and charges
// everyone for the time since the last decision.
func (s *shares) advance(jobs []*job, slots int, elapsed time.Duration) {
	for _, p := range s.pools {
		p.noteOvertaking(elapsed)
	}
	before := s.byKey
	s.pools, s.byKey = s.pools[:0], make(map[poolKey]*pool, len(before))
	for _, a := range jobs {
		key := poolKey{a.Rank().Priority, a.Rank().User}
		if a.pool = s.byKey[key]; a.pool == nil {
			a.pool = cmp.Or(before[key], &pool{poolKey: key, tendedAt: a.arrivedAt})
			a.pool.jobs, a.pool.held = a.pool.jobs[:0], 0
			s.pools, s.byKey[key] = append(s.pools, a.pool), a.pool
		}
		a.held = a.Slotted().Len()
		a.pool.jobs, a.pool.held = append(a.pool.jobs, a), a.pool.held+a.held
		a.advance(elapsed)
		if a.passedOver += elapsed; a.held > 0 || !a.wantsSlots() {
			a.passedOver = 0
		}
	}
	users := map[int]int{} // by priority
	for _, p := range s.pools {
		if p.wantsSlots() {
			users[p.priority]++
		}
	}
	for _, p := range s.pools {
		p.advance(elapsed)
		own := float64(slots) / float64(max(users[p.priority], 1))
		p.forOverdue.accrue(overdueShare*own, elapsed)
		p.forLinks.accrue(linksShare*own, elapsed)
		p.forOvertaken.accrue(overtakenShare*own, elapsed)
		p.forBrief.accrue(briefShare*own, elapsed)
		p.forFeeder.accrue(feederShare*own, elapsed)
		p.watchSupply(own)
		p.watchSpell(own)
	}
	s.forStarving.accrue(starvingShare*float64(slots), elapsed)
	s.forNeglected.accrue(neglectedShare*float64(slots), elapsed)
}

// noteOvertaking goes by who held the slots after the last decision, since a short task may have ended by this one.
func (p *pool) noteOvertaking(elapsed time.Duration) {
	var latest time.Duration
	for _, a := range p.jobs {
		if a.held > 0 {
			latest = max(latest, a.arrivedAt)
		}
	}
	for _, a := range p.jobs {
		if a.passedOver > 0 && latest >= a.arrivedAt+laterBy {
			a.overtaken += elapsed
		}
	}
}

// A tenancy is one job's use of the site's slots.
type tenancy struct {
	pool *pool // as of the last decision
	usage

	// longestTask is the longest that one of its tasks took, or must take for its size.
	longestTask time.Duration
	// longestSlice is the longest that evictions have earned one of its tasks, or else 0.
	longestSlice time.Duration
	// fedAt is when it arrived, or last had a slot from the starving jobs' quota.
	fedAt time.Duration
	// passedOver is how long it has wanted a slot and held none.
	passedOver time.Duration
	// overtaken is how long in all it has done so while one of its pool's jobs that came laterBy after arrivedAt held one.
	overtaken, arrivedAt time.Duration
	// canWait says that it is large, but that the links have enough to carry without it.
	canWait bool
}

// count notes that the job has taken a slot, or with -1 that it has left one.
func (a *job) count(slots int) {
	a.held, a.pool.held, a.passedOver = a.held+slots, a.pool.held+slots, 0
}

// isStalled reports whether the job holds slots without finishing tasks, as a cross
// join does, or a mapper that loops or sleeps. An honest job with very long tasks looks
// the same until one ends, so a stalled job only goes behind its own user's other jobs.
// Since that costs little, it happens sooner than the doctor is told (package explain).
func (a *job) isStalled() bool { return a.Activity().Fruitless > demoteAfter+slowFactor*a.longestTask }

// wantsSlots reports whether the job has a task that holds a slot or needs one.
func (a *job) wantsSlots() bool { return a.Wanted().Len() > 0 }

// compareUrgency orders one pool's jobs as far as that entitles one to another's slots.
// The rest of their rank only says who is offered a free one first.
func compareUrgency(a, b *job) int {
	if order := a.Rank().CompareDeadlines(b.Rank()); order != 0 || a.isStalled() == b.isStalled() {
		return order
	}
	if a.isStalled() {
		return 1
	}
	return -1
}

// outranks reports whether the job is entitled to a slot that b holds.
func (a *job) outranks(b *job, hadTurn bool) bool {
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
func compareEntitlement(a, b *job) int {
	return cmp.Or(cmp.Compare(b.pool.priority, a.pool.priority), a.pool.compare(b.pool.usage), compareUrgency(a, b), a.compare(b.usage))
}

// A quota is a share of the site's slots that is handed out before all others. It counts
// time, not tasks: a large job's tasks are far longer than a small one's, and a small
// site has no whole slot to give.
type quota struct {
	slots   float64
	running int
	ended   int     // since the last decision, but still counted as running
	excused int     // counted as running, but only queued for a slot or about to leave one (queue.go)
	credit  float64 // slot-seconds
}

func (q *quota) accrue(slots float64, elapsed time.Duration) {
	q.slots = slots
	q.credit = min(mostCredit, q.credit+(q.slots-float64(q.running-q.excused))*elapsed.Seconds())
	q.running, q.ended, q.excused = q.running-q.ended, 0, 0
}

// spent reports whether it may start no more tasks for now. No quota is no limit.
func (q *quota) spent() bool {
	return q != nil && (q.credit <= 0 || float64(q.running-q.excused) >= math.Ceil(q.slots))
}

// charge counts a task's slot against a quota, if there is one.
func (d *dispatcher) charge(r *task, q *quota) {
	if r.quota = q; q != nil {
		q.running++
	}
	if q == &d.shares.forStarving {
		r.work.job.fedAt = d.now
	} else if q == &d.shares.forNeglected {
		r.work.job.pool.tendedAt = d.now
	}
}

func (r *task) leaveQuota() {
	if r.quota != nil {
		r.quota.ended++
		r.quota = nil
	}
}
