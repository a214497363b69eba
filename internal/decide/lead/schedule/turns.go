package schedule

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

// This file says who is offered slots, in what order. It follows shares.go, and then rank.
// But that alone would map the largest job last, and leave the links idle until then and the
// processors idle after; and it could starve a job. So quotas go before it.

// isSmall reports whether the job is over in a moment.
func (a *job) isSmall() bool { return a.Rank().Work <= piece.SmallWork }

// isBrief reports whether the job has less than a second of the whole cluster's work left.
func (a *job) isBrief() bool { return a.Rank().Work <= piece.LongWork && !a.isStalled() }

// wantsLinks reports whether the job can keep links busy.
func (a *job) wantsLinks() bool { return a.Rank().Work >= piece.LongWork }

// isAwaited reports whether other jobs wait for this one to end.
func (a *job) isAwaited() bool { return a.Rank().Chain > 0 && !a.isStalled() }

// isOverdue reports whether a short job has been passed over for too long. At a site whose slots are
// always full, a stream of still shorter jobs would otherwise hold it up until it was the oldest of all.
// Such jobs have a quota, and no more: in a burst all are overdue, and if they all took turns, all would end late.
// Long jobs have the links' quota instead.
func (a *job) isOverdue() bool {
	return a.passedOver >= overdueAfter && !a.wantsLinks() && !a.isStalled()
}

// isOvertaken reports whether a short job has waited for long behind jobs that came well after it. The overdue jobs'
// quota is too little at a small site, where each of its steps would wait for a turn of every other such job.
func (a *job) isOvertaken() bool {
	return a.overtaken >= overtakenAfter && !a.wantsLinks() && !a.isStalled()
}

// A turn is one job's chance at the slots. It lasts until its user sets done.
type turn struct {
	*job
	quota *quota

	pass, next int // how far it has got: through the ways to choose a node, and through the wanted work
	done       bool
}

// endPass goes back to the first of the job's work, unless that was the last of so many passes.
func (t *turn) endPass(passes int) {
	t.pass, t.next = t.pass+1, 0
	t.done = t.pass == passes
}

// turns yields the turn that is next in line, again and again until all are done. The
// caller must start one task for it or set done, since who is next depends on who holds what.
func (d *dispatcher) turns() iter.Seq[*turn] {
	return func(yield func(*turn) bool) {
		lines := []line{{turns: append(d.neglectedTurns(), d.starvingTurns()...)}}
		for pools := d.shares.pools; serve(lines, yield) && len(pools) > 0; {
			lines = lines[:0]
			for priority := pools[0].priority; len(pools) > 0 && pools[0].priority == priority; pools = pools[1:] {
				lines = append(lines, line{&pools[0].usage, pools[0].turns()})
			}
		}
	}
}

// A line is one user's turns that are not done yet.
type line struct {
	user  *usage
	turns []turn
}

// serve goes through the lines, always with the user who holds the fewest slots. It
// reports whether the caller wants more.
func serve(lines []line, yield func(*turn) bool) bool {
	for {
		var first *line
		for i := range lines {
			if at := &lines[i]; len(at.turns) > 0 && (first == nil || at.user.compare(*first.user) < 0) {
				first = at
			}
		}
		if first == nil {
			return true
		}
		if !yield(&first.turns[0]) {
			return false
		}
		if first.turns[0].done {
			first.turns = first.turns[1:]
		}
	}
}

// neglectedTurns offers a slot to each job that has long had none, pool by pool in turn, so that one pool's many jobs
// cannot use up another's turns, and within a pool the longest wait first. The starving jobs' quota would
// not do: it goes to the oldest job, which may be in no need, and every job behind that one could wait for as long as it lives.
func (d *dispatcher) neglectedTurns() (turns []turn) {
	for _, a := range protectedAmong(d.jobs) {
		if a.passedOver >= neglectedAfter && !a.needsLongTurns() {
			turns = append(turns, turn{job: a, quota: &d.shares.forNeglected})
		}
	}
	slices.SortStableFunc(turns, func(a, b turn) int {
		return cmp.Or(cmp.Compare(a.pool.tendedAt, b.pool.tendedAt), cmp.Compare(b.passedOver, a.passedOver))
	})
	return turns
}

func (d *dispatcher) starvingTurns() (turns []turn) {
	waiting := waitingAmong(protectedAmong(d.jobs))
	if len(waiting) < 2 {
		return nil
	}
	for _, a := range starvingAmong(waiting) {
		turns = append(turns, turn{job: a, quota: &d.shares.forStarving})
	}
	return turns
}

// protectedAmong lists the jobs that may not starve. Work that is done ahead may, for as long as another job wants a slot.
func protectedAmong(jobs []*job) []*job {
	isAhead := func(a *job) bool { return a.Rank().IsAhead() }
	if !slices.ContainsFunc(jobs, isAhead) || !slices.ContainsFunc(jobs, func(a *job) bool { return a.wantsSlots() && !isAhead(a) }) {
		return jobs
	}
	return slices.DeleteFunc(slices.Clone(jobs), isAhead)
}

// needsLongTurns reports whether a brief turn would be lost on the job, as it finishes no tasks or they are evicted when paused.
func (a *job) needsLongTurns() bool { return a.isStalled() || a.longestSlice > 0 }

// starvingAmong lists the jobs that need long turns and the oldest other one, beginning with the one that has waited longest for their quota.
func starvingAmong(waiting []*job) (starving []*job) {
	var oldest *job
	for _, a := range waiting {
		if a.needsLongTurns() {
			starving = append(starving, a)
		} else if oldest == nil || a.Rank().Seq < oldest.Rank().Seq {
			oldest = a
		}
	}
	if oldest != nil {
		starving = append(starving, oldest)
	}
	slices.SortStableFunc(starving, func(a, b *job) int { return cmp.Compare(a.fedAt, b.fedAt) })
	return starving
}

func waitingAmong(jobs []*job) []*job {
	return slices.DeleteFunc(slices.Clone(jobs), func(a *job) bool { return !a.wantsSlots() })
}

func (p *pool) turns() (turns []turn) {
	waiting := waitingAmong(p.jobs)
	slices.SortStableFunc(waiting, compareUrgency)
	for len(waiting) > 0 {
		n := 1
		for n < len(waiting) && compareUrgency(waiting[n], waiting[0]) == 0 {
			n++
		}
		turns, waiting = append(turns, p.turnsAmong(waiting[:n])...), waiting[n:]
	}
	return turns
}

// turnsAmong orders jobs that are equally urgent. Overdue jobs have their quota first, the oldest first. The links' quota goes to the job that
// feeds them, and then to the largest that they need. Every lead sees the same ranks, so all work on the same one.
// Overtaken jobs have a quota next, the oldest first, and the rest goes by rank.
//
// A job that others wait for has the links' quota before all but the overdue ones, the longest chain first. The jobs behind it cannot
// begin until it ends, and would otherwise run one after another on an idle cluster (journal/chains-first.md).
//
// What that quota leaves may be too little for the brief jobs, and they would then queue for as long as the large ones last.
// So in a long spell of large work they have a quota that goes first, and so have the small ones among them in a burst.
// The job that feeds the links keeps a smaller quota even then, since the night ends when the bytes have crossed.
func (p *pool) turnsAmong(peers []*job) (turns []turn) {
	if peers[0].isStalled() {
		slices.SortStableFunc(peers, func(a, b *job) int { return a.compare(b.usage) })
	}
	add := func(q *quota, jobs []*job) {
		for _, a := range jobs {
			turns = append(turns, turn{job: a, quota: q})
		}
	}
	overdue, feeder := oldestFirst(peers, (*job).isOverdue), only(peers, func(a *job) bool { return a == p.feeder })
	small := only(peers, func(a *job) bool { return a.isSmall() && !a.isStalled() })
	add(&p.forOverdue, overdue)
	add(&p.forLinks, only(peers, (*job).isAwaited))
	if p.inLongSpell || len(small) >= burstOf {
		add(&p.forFeeder, feeder)
	}
	if len(small) >= burstOf {
		add(&p.forBrief, small)
	}
	if p.inLongSpell {
		add(&p.forBrief, overdue)
		add(&p.forBrief, only(peers, func(a *job) bool { return a.isBrief() && !a.isOverdue() }))
	}
	add(&p.forLinks, feeder)
	add(&p.forLinks, only(largestFirst(peers), func(a *job) bool { return !a.canWait }))
	add(&p.forOvertaken, oldestFirst(peers, (*job).isOvertaken))
	add(nil, peers)
	return turns
}

func only(jobs []*job, keep func(*job) bool) (kept []*job) {
	for _, a := range jobs {
		if keep(a) {
			kept = append(kept, a)
		}
	}
	return kept
}

func oldestFirst(jobs []*job, keep func(*job) bool) []*job {
	kept := only(jobs, keep)
	slices.SortStableFunc(kept, func(a, b *job) int { return cmp.Compare(a.Rank().Seq, b.Rank().Seq) })
	return kept
}

// largestFirst lists the jobs that can keep links busy.
func largestFirst(jobs []*job) []*job {
	large := slices.DeleteFunc(slices.Clone(jobs), func(a *job) bool { return !a.wantsLinks() || a.isStalled() })
	slices.SortStableFunc(large, func(a, b *job) int { return b.Rank().Work - a.Rank().Work })
	return large
}

// watchSupply notes which large jobs the links do not need yet, because larger ones of the same deadline will keep them busy
// until the slots have done all the pool's work. To map those sooner would only hold up the small jobs (journal/feeding-links.md).
func (p *pool) watchSupply(slots float64) {
	var queued time.Duration
	for _, a := range p.jobs {
		queued, a.canWait = queued+a.Load(), false
	}
	p.feeder = feederAmong(p.jobs, queued, slots)
	supply := map[int64]float64{} // seconds, by deadline
	for _, a := range largestFirst(p.jobs) {
		rank := a.Rank()
		// A job that has finished no task may be large only by a wrong guess. One that later jobs keep overtaking has waited enough.
		a.canWait = supply[rank.Deadline]*slots > queued.Seconds() && a.longestTask > 0 && a.overtaken < overtakenAfter
		if !rank.Stalled && !a.IsRationed() { // or it keeps no link busy
			supply[rank.Deadline] += rank.LeastSeconds()
		}
	}
}

// feederAmong picks the job that is to keep the links busy while the slots work through their queue, or none. Its bytes must last for about that long.
// The largest such job may have many seconds to map before its first byte leaves. So until one of them is sending, the one with least
// to map goes first, as in Johnson's rule for two machines in a row (journal/first-bytes.md).
func feederAmong(jobs []*job, queued time.Duration, slots float64) (feeder *job) {
	for _, a := range largestFirst(jobs) {
		onLinks := a.Rank().LeastSeconds() - a.Load().Seconds()/slots
		switch {
		case a.Rank().Stalled || a.IsRationed() || onLinks <= feederLasts*(queued-a.Load()).Seconds()/slots:
		case a.isSending():
			return a
		case a.wantsSlots() && (feeder == nil || a.Load() < feeder.Load()):
			feeder = a
		}
	}
	return feeder
}

// isSending reports whether one of the job's stages has been divided into many groups, whose pieces may leave.
func (a *job) isSending() bool {
	return a.Stages().Any(func(st *lead.Stage) bool {
		_, few, laidOut := st.Exchange()
		return laidOut && !few && !st.IsResting()
	})
}

// watchSpell notes when large jobs' work has become long, and when it is over. Between
// their stages and their sites' turns the queue dips, which does not end the spell.
func (p *pool) watchSpell(slots float64) {
	var queued time.Duration
	large := false
	for _, a := range p.jobs {
		if a.Rank().Work > piece.LongWork && !a.canWait {
			queued, large = queued+a.Load(), true
		}
	}
	p.inLongSpell = large && (p.inLongSpell || queued.Seconds() >= longSpell.Seconds()*slots)
}
