package sim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"braid/internal/lab/tier"
	"braid/internal/ledger"
)

// firstTight begins the seeds of worlds whose disks have room for only a few of their jobs at once.
//
// Each job is first run alone on disks without limit, to see what it needs. The disks are then cut down
// to what the largest needs, with a margin, and all are submitted again at once, in a storm. Their plans'
// guesses may be a hundred times too large or small. Every one must finish. One more job may be
// too large for the disks. It must end, and cost no other its answer.
const firstTight = 4 * firstCramped

// margin is how many times its peak a job is given. It may be placed worse than it was alone, and
// after a fault it may hold two layouts' files.
var margin = flag.Float64("margin", 2, "how many times the largest peak the tight seeds' disks have room for")

func (w *trial) tight() {
	jobs, peak := w.drawTightDisks()
	w.drawTightStorm()
	for i, p := range jobs {
		p.guess = int64(float64(peak) * pick(w.rng, []float64{0, 0.01, 1, 1, 100}))
		w.submitSoon(p, fmt.Sprint("job", i))
	}
	if w.chance(40) {
		w.submitSoon(w.drawTooLarge(), tooLarge)
	}
	w.runUntil(math.MaxInt64, func() bool { return w.now > w.storm.until && w.storm.uncured == 0 })
	if !w.runUntil(w.now+time.Duration(len(jobs))*endWithin/4, w.allEnded) {
		w.violate("jobs do not end: %s", w.stuck())
	}
}

// drawTightDisks draws a cluster and its jobs, and cuts the disks down. It also returns the most that a job took at any site.
func (w *trial) drawTightDisks() (jobs []*program, peak int64) {
	w.drawCluster()
	jobs = make([]*program, 6+w.rng.IntN(10))
	peaks, outputs := make([]int64, len(w.sites)), make([]int64, len(w.sites))
	for i := range jobs {
		jobs[i] = w.drawRollups(uint64(i))
		w.runAlone(jobs[i].clone(), fmt.Sprint("alone", i), peaks, outputs)
	}
	for i, s := range w.sites {
		for _, n := range s.nodes {
			// A site that did little for any job alone may be given some of its groups among others.
			room := int64(*margin*float64(max(peaks[i], slices.Max(peaks)/4))) + int64(len(jobs))*slices.Max(outputs)
			// With less than an eighth free, a disk would count as full whatever jobs do.
			n.size = n.disk.used() + max(room/int64(len(s.nodes))+w.largestFile, n.disk.used()/8)
		}
	}
	return jobs, slices.Max(peaks)
}

// drawRollups makes a program with much scratch and little output. Those with different numbers share no file.
func (w *trial) drawRollups(number uint64) *program {
	p := &program{rethink: -1, scale: 50_000}
	for i := range 1 + w.rng.IntN(2) {
		s := w.drawStep(i, false)
		s.rowBytes, s.partBytes, s.poisoned = pick(w.rng, []float64{30e3, 80e3}), 20e3, false
		s.number, s.loose = s.number+10*number, false
		p.steps = append(p.steps, s)
	}
	p.steps[len(p.steps)-1].partBytes = 500
	return p
}

func (p *program) clone() *program {
	q := *p
	q.steps = nil
	for _, s := range p.steps {
		q.steps = append(q.steps, new(*s))
	}
	return &q
}

// runAlone raises, for each site, the most that a job has taken while it ran and after.
func (w *trial) runAlone(p *program, name string, peaks, outputs []int64) {
	used := func(s *site) (bytes int64) {
		for _, n := range s.nodes {
			bytes += n.disk.used()
		}
		return bytes
	}
	var before []int64
	for _, s := range w.sites {
		before = append(before, used(s))
	}
	note := func(most []int64) {
		for i, s := range w.sites {
			most[i] = max(most[i], used(s)-before[i])
		}
	}
	// Tamper is called for every decision and every file that a task writes, so it misses no peak.
	w.tidying, w.tamper = true, func(any) { note(peaks) }
	defer func() { w.tidying, w.tamper = false, func(any) {} }()
	w.submitProgram(p, ledger.Spec{Name: name, Placement: "priced"}, w.sites[0])
	submitted := len(w.programs)
	if !w.runUntil(w.now+endWithin, func() bool { return len(w.queries) == submitted && w.allEnded() }) {
		w.violate("jobs do not end: %s", w.stuck())
	}
	w.runUntil(w.now+tidyWithin, func() bool { return w.untidy() == "" })
	note(outputs)
}

// drawTightStorm leaves out the faults that change what fits: a late load, and a filled disk, which the other trials have.
func (w *trial) drawTightStorm() {
	s := &w.storm
	*s = storm{w: w.world, until: w.now + w.between(5*time.Second, time.Minute), left: w.rng.IntN(10), laggy: w.chance(25)}
	faults := slices.DeleteFunc(w.faults(), func(f fault) bool { return f.name == "load late" || f.name == "fill a disk" })
	dark := slices.IndexFunc(faults, func(f fault) bool { return f.name == "darken a site" })
	s.kinds, s.aims = []fault{faults[dark], pick(w.rng, faults), pick(w.rng, faults)}, []string{pick(w.rng, moments)}
	for range w.rng.IntN(8) {
		w.after(w.between(0, s.until-w.now), func() { s.strike(pick(w.rng, pick(w.rng, w.sites).nodes)) })
	}
}

func (w *trial) submitSoon(p *program, name string) {
	spec := ledger.Spec{Name: name, Priority: w.rng.IntN(2), Placement: pick(w.rng, []string{"priced", "priced", "matching"})}
	w.after(w.between(0, 3*time.Second), func() { w.submitProgram(p, spec, pick(w.rng, w.sites)) })
}

// tooLarge names the job that cannot fit.
const tooLarge = "too-large"

// drawTooLarge makes a program whose maps or whose output fit on no disks.
func (w *trial) drawTooLarge() *program {
	s := &step{number: 1, sides: []side{{table: tableNames[0]}, {table: tableNames[1]}}, rowBytes: 500, partBytes: 500}
	fills := math.Inf(1) // the size of a row at which some site's maps just fill its disks
	for _, at := range w.sites {
		var free, rows float64
		for _, n := range at.nodes {
			free += float64(n.space().Free)
		}
		for _, name := range tableNames {
			for _, split := range w.tables[name].pinned(math.MaxInt64, at) {
				rows += float64(len(w.files[split.Hash].rows))
			}
		}
		fills = min(fills, free/max(rows, 1))
	}
	switch w.rng.IntN(3) {
	case 0: // each map fits, but not all
		s.rowBytes = 2 * fills
	case 1: // not even one
		s.rowBytes = 100 * fills
	case 2:
		s.partBytes = 20 * fills
	}
	return &program{rethink: -1, scale: 1000, steps: []*step{s}}
}

// mayNotFit allows the failure only of the job that was made too large.
func (w *trial) mayNotFit(q *query) bool { return q.Name == tooLarge }

// In these seeds a site has room for a job, but no one node has room for its next file.
func TestAJobIsCutFinerBeforeItIsSaidNotToFit(t *testing.T) {
	tier.Slow(t)
	defer func(was float64) { *margin = was }(*margin)
	*margin = 1.25
	for _, n := range []uint64{50118, 50254, 50796, 50851, 51082} {
		if violation := chaos(firstTight+n, nil).violation; violation != "" {
			t.Errorf("go test ./internal/sim -run 'Chaos$' -margin 1.25 -seed %d\n%s", firstTight+n, violation)
		}
	}
}

// In these seeds a stage goes through one reducer, and a site's share of it fits on a node only if none of its maps' files lie there.
func TestANodeIsClearedForTheCombineOfAStageWithOneReducer(t *testing.T) {
	defer func(was float64) { *margin = was }(*margin)
	for _, c := range []struct {
		n      uint64
		margin float64
	}{{50369, 1.25}, {50506, 1.25}, {60080, 2}, {60568, 2}, {7200802, 2}} {
		*margin = c.margin
		if violation := chaos(firstTight+c.n, nil).violation; violation != "" {
			t.Errorf("go test ./internal/sim -run 'Chaos$' -margin %v -seed %d\n%s", c.margin, firstTight+c.n, violation)
		}
	}
}
