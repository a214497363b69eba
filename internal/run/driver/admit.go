package driver

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/ledger"
)

// This file says which of a site's planned jobs are driven now, and which stay queued. That only
// bounds the memory and the messages that a burst can take. Whether the disks have space for a
// job is for each site's lead to say (lead/schedule/admission.go), in an order that is fixed here.

const (
	// places is how many jobs run when all are alike. So many more are for jobs that look small,
	// so that they overtake in the queue too.
	places, smallPlaces = 32, 16
	// A job that is more urgent than some that run, or another user's, does not wait for one of them
	// to end. Beyond mostRunning, that holds only for each user's first job of each priority.
	mostRunning = 4 * places
	// So many more places are for the jobs that have been queued longest, once that is starvedAfter. A stream of
	// more urgent jobs would otherwise keep them from every site, and so from the quota that each has for starving jobs.
	// A job has such a place for as long again, and then counts as any other that runs, or two long ones would keep both.
	starvedPlaces, starvedAfter = places / 16, time.Minute
	// turnGap is how much later a job's turn for disk space is for each job of its user's that goes
	// before it. It should be longer than jobs take on average, so that a user with few jobs goes before
	// one with many. But no job is overtaken for longer than places times this, under three hours.
	turnGap = 5 * time.Minute
)

// An entrant is a planned job, running or not.
type entrant struct {
	*attempt
	// nth counts its user's jobs of its priority that go before it.
	nth int
}

type tenant struct {
	user     string
	priority int
}

var queued = waitInQueue("it is queued behind other jobs")

func rankOf(j ledger.Job) piece.Rank {
	rank := piece.Rank{Priority: j.Priority, Seq: j.Seq, User: j.User}
	if !j.Deadline.IsZero() {
		rank.Deadline = j.Deadline.Unix()
	}
	return rank
}

func tenantOf(a *attempt) tenant { return tenant{a.config.Rank.User, a.config.Rank.Priority} }

// admit starts the queued jobs that have a place. Jobs that wait for a dark site take
// none, or they could hold up all others. Those that wait for disk space keep theirs.
func (t *term) admit() {
	var entrants []entrant
	t.queued = map[tenant]int{}
	running, smallRoom, starvedRoom := 0, smallPlaces, starvedPlaces
	for _, a := range t.running {
		switch {
		case a.config == nil, a.heldUp:
			continue
		case a.overtook:
			smallRoom--
			continue
		case a.starvedAt != 0 && t.now()-a.starvedAt < starvedAfter:
			starvedRoom--
			continue
		case a.driver == nil:
			t.queued[tenantOf(a)]++
			a.queuedAt = cmp.Or(a.queuedAt, t.now())
		default:
			running++
		}
		entrants = append(entrants, entrant{attempt: a})
	}
	if len(t.queued) == 0 {
		return
	}
	sortFairly(entrants)
	for i, e := range entrants {
		switch {
		case e.driver != nil:
			continue
		case i < places && (running < mostRunning || e.nth == 0):
			running++
		case smallRoom > 0 && e.small:
			smallRoom, e.overtook = smallRoom-1, true
		default:
			continue
		}
		t.start(e.attempt)
	}
	t.admitStarved(entrants, starvedRoom, running >= mostRunning)
}

// admitStarved fills the extra places. Each goes to the job that has been queued longest, but first to one whose
// user has none of its priority running. Only such a one may have it if the site is full.
func (t *term) admitStarved(entrants []entrant, room int, full bool) {
	starved := slices.DeleteFunc(entrants, func(e entrant) bool { return e.driver != nil || t.now()-e.queuedAt < starvedAfter })
	if room <= 0 || len(starved) == 0 {
		return
	}
	slices.SortStableFunc(starved, func(a, b entrant) int { return cmp.Compare(a.queuedAt, b.queuedAt) })
	served := map[tenant]bool{}
	for _, a := range t.running {
		if a.driver != nil && !a.heldUp {
			served[tenantOf(a)] = true
		}
	}
	for ; room > 0 && len(starved) > 0; room-- {
		i := slices.IndexFunc(starved, func(e entrant) bool { return !served[tenantOf(e.attempt)] })
		if i < 0 && full {
			return
		}
		i = max(i, 0)
		a := starved[i].attempt
		a.starvedAt, served[tenantOf(a)], starved = t.now(), true, slices.Delete(starved, i, i+1)
		t.start(a)
	}
}

func (t *term) start(a *attempt) {
	a.config.Rank.Turn = t.turn(a, time.Now())
	a.query.Rate = t.atlas.UsualRate()
	a.driver, a.stirred = job.New(*a.config, t.now()), true
	a.notes.waitFor(t.now())
}

// sortFairly puts higher priorities first, and within one takes each user's next job in turn.
// A user's own jobs go by deadline, then those that run before those that do not, and then by the chains that wait for them.
func sortFairly(entrants []entrant) {
	waits := func(e entrant) int {
		if e.driver == nil {
			return 1
		}
		return 0
	}
	slices.SortFunc(entrants, func(a, b entrant) int {
		r, s := a.config.Rank, b.config.Rank
		return cmp.Or(r.CompareDeadlines(s), cmp.Compare(waits(a), waits(b)), cmp.Compare(s.Chain, r.Chain), cmp.Compare(r.Seq, s.Seq), cmp.Compare(a.record.ID, b.record.ID))
	})
	seen := map[tenant]int{}
	for i, e := range entrants {
		entrants[i].nth = seen[tenantOf(e.attempt)]
		seen[tenantOf(e.attempt)]++
	}
	slices.SortStableFunc(entrants, func(a, b entrant) int {
		return cmp.Or(cmp.Compare(b.config.Rank.Priority, a.config.Rank.Priority), cmp.Compare(a.nth, b.nth))
	})
}

// turn gives a job its place in the order for disk space. It is a time, so that the
// turns that different sites give can be compared. A wrong clock only makes them unfair.
func (t *term) turn(a *attempt, now time.Time) int64 {
	var last int64
	for _, b := range t.running {
		if b.driver != nil && !b.heldUp && tenantOf(b) == tenantOf(a) && b.config.Rank.CompareDeadlines(a.config.Rank) <= 0 {
			now, last = now.Add(turnGap), max(last, b.config.Rank.Turn)
		}
	}
	return max(now.UnixMilli(), last+1)
}
