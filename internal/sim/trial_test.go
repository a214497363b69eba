package sim

import (
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

const (
	// endWithin is far longer than any job that a trial draws needs on healed links.
	endWithin = 4 * time.Minute
	// mournWithin is only for a job that fails for a lost split, since it first
	// waits five minutes for any dead node that may hold it.
	mournWithin = 7 * time.Minute
	tidyWithin  = 30 * time.Second
)

// firstCramped begins the seeds of worlds with more data, and limits so low
// that leads treat it as they would terabytes.
const firstCramped = 1_000_000_000

// firstHasty begins the seeds of cramped worlds whose maps are long, and whose jobs are
// large lone rollups: there pieces leave while others are still being mapped.
const firstHasty = 2 * firstCramped

// firstCrowded begins the seeds of cramped worlds whose nodes always say that they are short of disk.
const firstCrowded = 3 * firstCramped

// firstForgetful, added to any other seed, gives that seed's world with nodes that keep no work over a restart.
// Elsewhere most do keep it, so fewer maps are run again, and fewer reruns differ.
const firstForgetful = 10 * firstCramped

// A trial looks for bugs in the deciders. It is its world's kernel and witness.
//
// It draws a small cluster, a few jobs and a storm of faults from a seed. Its files
// hold toy rows, of which it keeps its own account, trusting no label, and it checks
// the design's rules at each task. Then it heals the faults, and demands that every
// job ends and leftovers go.
type trial struct {
	*world
	storm
	audit      audit
	programs   map[*query]*program
	files      map[piece.Hash]*content
	hasty      bool
	restarting bool
	asking     bool // every rollup has minimums that are worth outlines
	slight     bool // every row has few bytes
	copies     bool // the tables have copies by key
	// serials is set if real jobs make those copies. It numbers the rows, by their values.
	serials map[uint64]uint32
	// luck is the further time that jobs are given to end, if their routes are drawn at random.
	luck time.Duration
	// evictions is the percentage of paused tasks that their nodes have no memory to keep.
	evictions int
	// users submit the jobs. Without any, one nameless user does.
	users []string
	// largestFile is the most bytes that a task has written to one.
	largestFile int64
	// confine, if it is set, gives each program its regions. Blind leaves those out of its plan.
	confine func(*program)
	blind   bool
	// tamper may change what the deciders say, as a bug would.
	tamper func(decision any)
	// placement, if it is set, replaces the one that is drawn for each job.
	placement string
}

// newTrial writes all that happens to trace, unless that is nil.
func newTrial(seed uint64, trace io.Writer) *trial {
	w := &trial{world: newWorld(seed, trace), audit: newAudit(), programs: map[*query]*program{}, files: map[piece.Hash]*content{}, tamper: func(any) {}}
	w.kernel, w.witness = w, w
	// These are shorter than the longest fault, so that both a return and a repair are common.
	w.grace = []time.Duration{time.Second, 5 * time.Second, 15 * time.Second}[seed%3]
	w.pace = pace{tick: 200 * time.Millisecond, rest: time.Millisecond, plan: 10 * time.Millisecond}
	return w
}

// chaos plays the trial of a seed.
func chaos(seed uint64, trace io.Writer) *trial {
	forgetful := seed >= firstForgetful
	if forgetful {
		seed -= firstForgetful
	}
	w := newTrial(seed, trace)
	w.forgetful = forgetful
	w.drawLimits(seed)
	if seed >= firstTight && seed < firstRestarting {
		w.play(w.tight)
	} else {
		w.play(w.chaos)
	}
	return w
}

// drawLimits makes the world of the seed's kind.
func (w *trial) drawLimits(seed uint64) {
	w.asking = seed%firstWildRouter >= firstOutlined
	if seed >= firstCramped {
		batches := pick(w.rng, []int{2, 5, 100})
		w.rng.IntN(4) // once drew a limit that is gone; without it every seed would have another world
		w.limits = order.Limits{Batches: batches, Effort: pick(w.rng, []int{1, 4}), Window: pick(w.rng, []int{3, 8}), Early: 1}
	}
	w.hasty, w.crowded = seed >= firstHasty && seed < firstCrowded, seed >= firstCrowded && seed < firstTight
	w.restarting = seed >= firstRestarting
}

func (w *trial) chaos() {
	w.drawCluster()
	w.drawStorm()
	var dusk time.Duration
	if w.serials != nil {
		w.drawDay()
		dusk = w.storm.until / 3
	}
	for i := range 1 + w.rng.IntN(3) {
		w.after(dusk+w.between(0, w.storm.until/2), func() { w.drawJob(fmt.Sprint("job", i)) })
	}
	w.runUntil(math.MaxInt64, func() bool { return w.now > w.storm.until && w.storm.uncured == 0 })
	healed := w.now + w.luck
	w.runUntil(healed+endWithin, w.allEnded)
	late := slices.DeleteFunc(slices.Clone(w.queries), func(q *query) bool { return q.State.Ended() })
	if !w.runUntil(healed+mournWithin, w.allEnded) {
		w.violate("jobs do not end: %s", w.stuck())
	}
	for _, q := range late {
		if !w.namesLostSplit(q.Reason) {
			w.violate("jobs do not end in time: %s was %s only after %v, and not for a lost split", q.Name, q.State, endWithin)
		}
	}
	for _, s := range w.sites {
		for _, n := range s.nodes {
			n.scrub()
		}
	}
	// First all must go but finished jobs' wholes, and then those too.
	tidyBy := w.now + tidyWithin
	for _, w.tidying = range []bool{false, true} {
		if !w.runUntil(tidyBy, func() bool { return w.untidy() == "" }) {
			w.violate("disks are not tidied: %s", w.untidy())
		}
	}
}
