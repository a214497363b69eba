// Package sim runs braid's real deciders in a modelled world.
//
// Packages job, lead, place and sample, and the ledger's record transitions, run
// as they do in a node. All around them is a model: nodes, disks, streams,
// links, the ledger's replication, and the shells. One goroutine and one seeded
// generator drive it all, so a seed always gives the same run. The world knows
// nothing of rows: what tasks cost and write is up to the kernel that it is given.
//
// Predict says how long a night would take, after the day in which its tables are copied. Its kernel has only sizes, which
// package profile works out from a real run.
//
// The tests use the same world to look for bugs in the deciders, with a kernel of
// toy rows and a storm of faults. Start at trial_test.go.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/decide/permit"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

type world struct {
	rng     *rand.Rand
	tears   *rand.Rand // decides what a power cut spoils
	trace   io.Writer  // nil for none
	kernel  kernel
	witness witness
	settings

	now    time.Duration
	events events
	posted int64 // events so far

	sites  []*site
	byName map[piece.Site]*site
	nodes  map[piece.Node]*node
	ends   []*end

	hardware Hardware
	inside   Inside

	tables  map[string]*table
	slices  []*slice // those that have been published
	queries []*query
	byID    map[tabledb.JobID]*query
	log     []ledger.Job    // every version of every record
	logged  []time.Duration // when each was written

	// violation is the first rule that was broken, or empty.
	violation string
	// reached counts the rare things that happened.
	reached map[string]int
	// lost says when a fault destroyed a site's last synced copy of a file.
	lost map[copyAt]time.Duration
	// destroyed says when a fault last took each copy, and vouched when its node last read it back for a lead.
	destroyed map[copyOn]time.Duration
	vouched   map[vouch]time.Duration
}

func newWorld(seed uint64, trace io.Writer) *world {
	return &world{
		rng: rand.New(rand.NewPCG(seed, 0)), tears: rand.New(rand.NewPCG(seed, 1)), trace: trace, witness: nobody{},
		byName: map[piece.Site]*site{}, nodes: map[piece.Node]*node{}, tables: map[string]*table{}, byID: map[tabledb.JobID]*query{},
		reached: map[string]int{}, lost: map[copyAt]time.Duration{}, destroyed: map[copyOn]time.Duration{}, vouched: map[vouch]time.Duration{},
	}
}

type settings struct {
	pace   pace
	limits order.Limits
	rules  permit.Rules
	// grace is how long leads expect an absent node back, unless it is 0.
	grace time.Duration
	// crowded has every node say that it is short of disk.
	crowded bool
	// forgetful has every node lose all its unsynced files and notes when it restarts, as after an upgrade.
	forgetful bool
	// reckless lets a fault destroy the last copy of a split.
	reckless bool
	// tidying has leads give up the small tables that they keep for later jobs, as
	// dropping every output would.
	tidying bool
	// wildScheduler, if it is set, makes each lead's scheduler. Its proposals may be refused.
	wildScheduler func() lead.Scheduler
	// wildRouter does the same for each driver's router.
	wildRouter func(*rules.View) job.Router
	// small has every job taken for one that reads little.
	small bool
	// offer, if it is set, finds the slices for a stage.
	offer func(*piece.Stage, []tabledb.Pin) []job.Offer
}

// pace is how often the deciders are called.
type pace struct {
	tick  time.Duration // when nothing has happened
	rest  time.Duration // after something has
	plan  time.Duration // that a plan takes
	solve time.Duration // that a matching takes, if it is not solved within a decision
}

// play runs a script and returns the violation, if any. A decider's panic is one.
func (w *world) play(script func()) (violation string) {
	defer func() {
		if cause := recover(); cause != nil {
			w.violate("panic: %v\n%s", cause, debug.Stack())
		}
		violation = w.violation
	}()
	script()
	return
}

func (w *world) violate(format string, args ...any) {
	if w.violation == "" {
		w.violation = fmt.Sprintf("at %v: ", w.now.Round(time.Millisecond)) + fmt.Sprintf(format, args...)
		w.say("VIOLATION %s", w.violation)
	}
}

func (w *world) say(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%8.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) reach(what string) { w.reached[what]++ }

func (w *world) chance(percent int) bool { return w.rng.IntN(100) < percent }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.rng.Int64N(int64(most-least)+1))
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }
