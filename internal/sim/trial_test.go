package sim

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"braid/internal/ledger"
	"braid/internal/order"
	"braid/internal/piece"
)

const (
	// endWithin is far longer than any job that a trial draws needs on healed links.
	endWithin = 4 * time.Minute
	// mournWithin is only for a job that fails for a lost split, since it first
	// waits five minutes for any dead node that may hold it.
	mournWithin = 7 * time.Minute
	tidyWithin  = 30 * time.Second
)

// Cramped is the first seed of worlds with more data, and limits so low
// that leads treat it as they would terabytes.
const Cramped = 1_000_000_000

// Hasty is the first seed of cramped worlds whose maps are long, and whose jobs are
// large lone rollups: there pieces leave while others are still being mapped.
const Hasty = 2 * Cramped

// Crowded is the first seed of cramped worlds whose nodes always say that they are short of disk.
const Crowded = 3 * Cramped

// A trial looks for bugs in the deciders. It is its world's kernel and witness.
//
// It draws a small cluster, a few jobs and a storm of faults from a seed. Its files
// hold toy rows, of which it keeps its own account, trusting no label, and it checks
// the design's rules at each task. Then it heals the faults, and demands that every
// job ends and leftovers go.
type trial struct {
	*world
	storm
	audit    audit
	programs map[*query]*program
	files    map[piece.Hash]*content
	hasty    bool
	// tamper may change what the deciders say, as a bug would.
	tamper func(decision any)
}

// newTrial writes all that happens to trace, unless that is nil.
func newTrial(seed uint64, trace io.Writer) *trial {
	w := &trial{world: newWorld(seed, trace), audit: newAudit(), programs: map[*query]*program{}, files: map[piece.Hash]*content{}, tamper: func(any) {}}
	w.kernel, w.witness = w, w
	w.pace = pace{tick: 200 * time.Millisecond, rest: time.Millisecond, plan: 10 * time.Millisecond}
	return w
}

// chaos plays the trial of a seed.
func chaos(seed uint64, trace io.Writer) *trial {
	w := newTrial(seed, trace)
	if seed >= Cramped {
		w.limits = order.Limits{Batches: pick(w.rng, []int{2, 5, 100}), Fan: pick(w.rng, []int{2, 2, 3, 4}), Effort: pick(w.rng, []int{1, 4}), Window: pick(w.rng, []int{3, 8}), Early: 1}
	}
	w.hasty, w.crowded = seed >= Hasty && seed < Crowded, seed >= Crowded
	w.play(w.chaos)
	return w
}

func (w *trial) chaos() {
	w.drawCluster()
	w.drawStorm()
	for i := range 1 + w.rng.IntN(3) {
		w.after(w.between(0, w.storm.until/2), func() { w.drawJob(fmt.Sprint("job", i)) })
	}
	w.runUntil(math.MaxInt64, func() bool { return w.now > w.storm.until && w.storm.uncured == 0 })
	healed := w.now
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

var tableNames = []string{"parcels", "scans"}

func (w *trial) drawCluster() {
	for _, name := range []string{"a", "b", "c", "d", "e"}[:pick(w.rng, []int{1, 2, 3, 3, 3, 4, 4, 4, 5})] {
		w.addSite(name, 1+w.rng.IntN(4), 1+w.rng.IntN(2))
	}
	if last := w.sites[len(w.sites)-1]; len(last.nodes) == 4 {
		last.uplink = 2e6
	}
	for _, name := range tableNames {
		w.tables[name] = &table{name: name, version: 1}
		for _, s := range w.sites {
			for range w.enlarged(pick(w.rng, []int{0, 1, 1, 2, 4})) {
				w.drawSplit(w.tables[name], s)
			}
		}
	}
	w.start(func(a, b *site) (float64, time.Duration) {
		return 250e3 * math.Pow(25, w.rng.Float64()), w.between(10*time.Millisecond, 300*time.Millisecond)
	})
}

func (w *trial) enlarged(n int) int {
	if w.limits.Fan > 0 {
		return 3 * n
	}
	return n
}

func (w *trial) drawSplit(t *table, at *site) {
	var rows []row
	for range 1 + w.rng.IntN(10) {
		rows = append(rows, row{key: w.rng.Uint32N(40), value: w.rng.Uint64()})
	}
	if w.hasty && w.chance(10) { // a hot range, which a head is likely to miss
		for key := range uint32(30) {
			rows = append(rows, row{key: 1000 + key, value: w.rng.Uint64()})
		}
	}
	w.load(t, at, w.write(rows, 200e3, 0).File, pick(w.rng, []int64{1e5, 5e5}))
}

func (w *trial) drawStorm() {
	s := &w.storm
	*s = storm{w: w.world, until: w.between(2*time.Second, 25*time.Second), left: 1 + w.rng.IntN(14)}
	w.reckless, s.laggy, s.crashy = w.chance(10), w.chance(25), w.chance(15)
	for range 1 + w.rng.IntN(6) {
		s.kinds = append(s.kinds, pick(w.rng, w.faults()))
		s.aims = append(s.aims, pick(w.rng, moments))
	}
	if s.fickle = w.chance(25); s.fickle {
		hiding := slices.DeleteFunc(w.faults(), func(f fault) bool {
			return !strings.HasSuffix(f.name, "a site") && !strings.HasSuffix(f.name, "a lead") && f.name != "kill a node"
		})
		s.kinds, s.aims, s.until = []fault{pick(w.rng, hiding), pick(w.rng, hiding), s.kinds[0]}, []string{"reread", s.aims[0]}, s.until+30*time.Second
	}
	if w.hasty {
		s.aims = append(s.aims, "head")
	}
	for range w.rng.IntN(8) {
		w.after(w.between(0, s.until), func() { s.strike(pick(w.rng, pick(w.rng, w.sites).nodes)) })
	}
	if w.chance(30) {
		w.after(w.between(0, s.until), w.scar)
	}
}

// scar makes one fault that is never cured, and that no job may wait for.
func (w *trial) scar() {
	s := pick(w.rng, w.sites)
	n := pick(w.rng, s.nodes)
	spare := !slices.ContainsFunc(n.disk.sorted(), func(f *stored) bool { return f.find(loads) >= 0 && s.keepers(loads, f.Hash) < 3 })
	switch l := n.anyLink(); w.rng.IntN(4) {
	case 0:
		if l != nil && len(w.sites) > 2 {
			w.say("SCAR the link from %s to %s is cut", l.from.name, l.to.name)
			w.reach("for good: a cut link")
			l.cut++
		}
	case 1:
		if len(s.nodes) > 2 && spare {
			w.say("SCAR %s is dead", n.name)
			w.reach("for good: a dead node")
			n.wipe()
		}
	case 2:
		if len(s.nodes) > 1 {
			w.say("SCAR %s is full", n.name)
			w.reach("for good: a full disk")
			n.full++
		}
	case 3:
		if len(w.sites) > 2 && !w.hasInput(s) {
			w.say("SCAR %s is dark", s.name)
			w.reach("for good: a dark site without input")
			s.dark++
		}
	}
	w.rewire()
}

func (w *trial) hasInput(s *site) bool {
	return slices.ContainsFunc(tableNames, func(name string) bool { return len(w.tables[name].pinned(math.MaxInt64, s)) > 0 })
}

func (w *trial) drawJob(name string) {
	q := &program{rethink: -1, scale: pick(w.rng, []int64{1000, 50_000})}
	shaky, steps := w.chance(30), pick(w.rng, []int{1, 1, 2, 2, 3, 4})
	if w.storm.fickle {
		shaky, steps = true, 3+w.rng.IntN(2)
	}
	for i := range steps {
		q.steps = append(q.steps, w.drawStep(i, shaky))
	}
	if w.chance(25) {
		q.rethink = w.rng.IntN(len(q.steps))
	}
	spec := ledger.Spec{Name: name, Priority: w.rng.IntN(2), Placement: pick(w.rng, []string{"priced", "priced", "matching", "single", "hash"})}
	if w.chance(15) {
		spec.Deadline = epoch.Add(w.now + w.between(2*time.Second, 20*time.Second))
	}
	if slices.ContainsFunc(q.steps, func(s *step) bool { return s.wholes != nil }) {
		w.repeatLater(*q, spec)
	}
	if w.hasty {
		hasten(q)
		spec.Placement = "priced"
	}
	w.submitProgram(q, spec, pick(w.rng, w.sites))
}

// hasten leaves a query only its first step, as a large rollup of one table.
func hasten(q *program) {
	s := q.steps[0]
	q.steps, q.rethink = q.steps[:1], min(q.rethink, 0)
	s.sides, s.single, s.rowBytes, s.partBytes = []side{{table: tableNames[0]}}, false, 100e3, s.partBytes*100e3/s.rowBytes
	if s.keys == 40 {
		s.keys = 0
	}
}

// repeatLater submits the same query again, whose wholes the sites may have by then.
func (w *trial) repeatLater(q program, spec ledger.Spec) {
	q.steps = slices.Clone(q.steps)
	for i, s := range q.steps {
		q.steps[i] = new(*s)
	}
	spec.Name, spec.Deadline = spec.Name+"-again", time.Time{}
	w.after(w.storm.until/2, func() { w.submitProgram(&q, spec, pick(w.rng, w.sites)) })
}

// drawStep makes a step that reads the one before it, in one way or another.
func (w *trial) drawStep(i int, shaky bool) *step {
	s := &step{
		number: uint64(i), keys: pick(w.rng, []uint64{3, 40, 40, 1000}), single: w.chance(15), rowBytes: pick(w.rng, []float64{500, 500, 30e3, 30e3, 80e3, 300e3}),
		shakyMap: shaky && w.chance(60), shakyReduce: shaky && w.chance(60), loose: w.chance(30), poisoned: w.chance(1),
	}
	s.partBytes = s.rowBytes * pick(w.rng, []float64{0.05, 1})
	for range pick(w.rng, []int{0, 1, 1, 1, 1, 1, 1, 2, 2, 2}) {
		if i > 0 && w.chance(50) {
			s.sides = append(s.sides, side{from: w.rng.IntN(i)})
		} else {
			s.sides = append(s.sides, side{table: pick(w.rng, tableNames)})
		}
	}
	switch way := w.rng.IntN(4); {
	case i == 0:
	case way == 0 || len(s.sides) == 0:
		s.wholes = []int{i - 1}
	case way == 1:
		s.sides[0].wholes = []int{i - 1}
	default:
		s.sides[0] = side{from: i - 1}
	}
	if i > 1 && shaky && w.chance(60) { // a second reader, which must see the same run as the first
		s.sides = append(s.sides, side{from: w.rng.IntN(i - 1)})
	}
	return s
}
