package sim

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"braid/internal/ledger"
)

// This file draws a trial. Any change to the order of the draws gives every seed another story.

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
	if w.limits.Batches > 0 {
		return 3 * n
	}
	return n
}

func (w *trial) drawSplit(t *table, at *site) {
	var rows []row
	for range 1 + w.rng.IntN(10) {
		rows = append(rows, row{key: w.rng.Uint32N(40), value: w.rng.Uint64()})
	}
	if w.hasty && w.chance(10) { // a hot range, which a layout that is cut without this site misses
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
	if w.restarting {
		w.drawRestarts()
	}
	if w.hasty {
		s.aims = append(s.aims, "early")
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
	// A job whose region has two sites rightly waits for either, and for the link between them.
	roomy := len(w.sites) > 2 && w.confine == nil
	switch l := n.anyLink(); w.rng.IntN(4) {
	case 0:
		if l != nil && roomy {
			w.say("SCAR the link from %s to %s is cut", l.from.name, l.to.name)
			w.reach("for good: a cut link")
			l.cut++
		}
	case 1:
		if len(s.nodes) > 2 && spare {
			w.say("SCAR %s is dead", n.name)
			w.reach("for good: a dead node")
			n.deadForGood = n.wipe() != nil
		}
	case 2:
		if len(s.nodes) > 1 {
			w.say("SCAR %s is full", n.name)
			w.reach("for good: a full disk")
			n.full++
		}
	case 3:
		if roomy && !w.hasInput(s) {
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
	spec.Placement = cmp.Or(w.placement, spec.Placement)
	if w.users != nil {
		spec.User = pick(w.rng, w.users)
	}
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
	if w.slight {
		s.rowBytes = 100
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
