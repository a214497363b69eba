// Package sim runs braid's real deciders in a modelled world.
//
// Packages job, lead, place and sample, and the ledger's record transitions, run
// as they do in a node. All around them is a model: nodes, disks, streams,
// links, the ledger's replication, the shells, and the kernel. One goroutine
// and one seeded generator drive it all, so a seed always gives the same run.
//
// Chaos looks for bugs. Its files hold toy rows, of which the world keeps its own
// account, trusting no label. It checks the design's rules at each task, deletion
// and ledger write. Then it heals the faults, and demands that every job ends and
// leftovers go.
//
// Predict says how long a night would take. Its files have only sizes, which
// package profile works out from a real run.
package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"braid/internal/lead"
	"braid/internal/ledger"
	"braid/internal/order"
	"braid/internal/piece"
)

// A Result is what one run showed.
type Result struct {
	// Violation is the first rule that was broken, or empty.
	Violation string
	// Reached counts faults by kind, and the rare things that they led to.
	Reached map[string]int
	Elapsed time.Duration // in the model
}

type world struct {
	rng   *rand.Rand
	trace io.Writer // nil for none
	// tamper may change what the deciders say, before the world acts on it.
	tamper func(decision any)
	Result

	now    time.Duration
	events events
	posted int64

	kernel  kernel
	pace    pace
	hasty   bool
	crowded bool
	lots    uint64 // drawn so far, one for each driver
	limits  order.Limits
	sites   []*site
	byName  map[piece.Site]*site
	nodes   map[piece.Node]*node
	ends    []*end

	tables  map[string]*table
	queries []*query
	log     []ledger.Job // every version of every record
	files   map[piece.Hash]*content
	audit   audit
	storm   storm
	// tidying empties the shelves, as dropping every output would.
	tidying bool
}

// A kernel stands for all that looks at rows. Chaos has toy rows, which show any
// wrong answer, and Predict has a profile, which shows how long things take.
type kernel interface {
	plan(q *query, observed map[piece.ID]piece.Observed) []piece.Stage
	// prune keeps those of a site's splits that a side's scan must read.
	prune(stage *piece.Stage, side int, at *site, all []piece.Split) []piece.Split
	duration(r *run) time.Duration
	run(r *run) lead.Fault
	recall(r *run)
	checkOutput(q *query, pins []ledger.Pin, m piece.Manifest)
}

// pace is how often the deciders are called.
type pace struct {
	tick time.Duration // when nothing has happened
	rest time.Duration // after something has
	plan time.Duration // that a plan takes
}

func newWorld(seed uint64, trace io.Writer) *world {
	return &world{
		rng: rand.New(rand.NewPCG(seed, 0)), trace: trace, tamper: func(any) {},
		Result: Result{Reached: map[string]int{}},
		byName: map[piece.Site]*site{}, nodes: map[piece.Node]*node{},
		tables: map[string]*table{}, files: map[piece.Hash]*content{}, audit: newAudit(),
	}
}

// play runs a script, and turns a decider's panic into a violation.
func (w *world) play(script func()) (result Result) {
	defer func() {
		if cause := recover(); cause != nil {
			w.violate("panic: %v\n%s", cause, debug.Stack())
		}
		w.Elapsed = w.now
		result = w.Result
	}()
	script()
	return
}

// runUntil looks at done once a second, and reports whether it came true in time.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	for w.Violation == "" && !done() {
		if w.now >= limit {
			return false
		}
		until := w.now + time.Second
		for w.Violation == "" && w.events[0].at <= until {
			e := heap.Pop(&w.events).(*event)
			w.now = e.at
			e.do()
		}
		w.now = until
	}
	return true
}

func (w *world) violate(format string, args ...any) {
	if w.Violation == "" {
		w.Violation = fmt.Sprintf("at %v: ", w.now.Round(time.Millisecond)) + fmt.Sprintf(format, args...)
		w.say("VIOLATION %s", w.Violation)
	}
}

func (w *world) say(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%8.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) reach(what string) { w.Reached[what]++ }

func (w *world) chance(percent int) bool { return w.rng.IntN(100) < percent }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.rng.Int64N(int64(most-least)+1))
}

func pick[T any](w *world, from []T) T { return from[w.rng.IntN(len(from))] }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

type event struct {
	at     time.Duration
	number int64 // orders events of one instant
	do     func()
}

type events []*event

func (q events) Len() int      { return len(q) }
func (q events) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *events) Push(e any)   { *q = append(*q, e.(*event)) }

func (q events) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].number < q[j].number
}

func (q *events) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (w *world) after(d time.Duration, do func()) {
	w.posted++
	heap.Push(&w.events, &event{w.now + d, w.posted, do})
}
