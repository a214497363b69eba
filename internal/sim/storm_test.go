package sim

import (
	"slices"
	"time"
)

// A storm is a run's faults. Each run has its own few kinds, since a kind that is
// always there hides the bugs that need its absence.
type storm struct {
	w     *world
	kinds []fault
	// aims are the moments at which a fault may strike the node concerned.
	aims          []string
	left          int // faults
	uncured       int
	until         time.Duration
	laggy, crashy bool
	// fickle aims at rule 4: long plans whose reruns differ, and faults that hide
	// or lose a stage's output while later stages read it.
	fickle bool
}

// A fault strikes a node, or something of that node's, and returns its cure.
type fault struct {
	name   string
	strike func(n *node) (cure func())
}

func (w *trial) faults() []fault {
	return []fault{
		{"kill a node", (*node).kill},
		{"kill a lead", func(n *node) func() { return n.site.lead.kill() }},
		{"kill a site", wholeSite((*node).kill)},
		{"pause a node", (*node).pause},
		{"pause a lead", func(n *node) func() { return n.site.lead.pause() }},
		{"pause a site", wholeSite((*node).pause)},
		{"cut a node off", func(n *node) func() { return raise(&n.isolated) }},
		{"slow a node", func(n *node) func() { return raise(&n.slow) }},
		{"fill a disk", func(n *node) func() { return raise(&n.full) }},
		{"wipe a disk", (*node).wipe},
		{"rewind a disk", (*node).rewind},
		{"corrupt a disk", (*node).corrupt},
		{"double a lead", (*node).usurp},
		{"drain a node", func(n *node) func() { return raise(&n.draining) }},
		{"break a stream", (*node).hangUp},
		{"darken a site", func(n *node) func() { return raise(&n.site.dark) }},
		{"cut a link", (*node).cutLink},
		{"change a link's rate", (*node).swingLink},
		{"cancel a job", (*node).cancelJob},
		{"retry a job", (*node).retryJob},
		{"load late", w.loadLate},
	}
}

var moments = []string{"map", "excerpt", "combine", "reduce", "send", "relay", "arrival", "copy", "confirm", "publish", "reread"}

func (s *storm) raging() bool { return s.w != nil && s.w.now < s.until }

// lag is a message's extra delay.
func (s *storm) lag() time.Duration {
	if s.raging() && s.laggy && s.w.chance(3) {
		return s.w.between(0, 3*time.Second)
	}
	return 0
}

// crashes says whether the kernel dies. It does too seldom to fail a job.
func (s *storm) crashes() bool {
	if !s.raging() || !s.crashy || s.w.reached["fault: crash a kernel"] >= 5 || !s.w.chance(5) {
		return false
	}
	s.w.reach("fault: crash a kernel")
	return true
}

// evicts goes on after the storm, since nodes are no larger when the faults have healed.
func (w *trial) evicts() bool { return w.evictions > 0 && w.chance(w.evictions) }

func (s *storm) moment(n *node, name string) {
	if !s.raging() || !slices.Contains(s.aims, name) {
		return
	}
	if rare := name == "confirm" || name == "publish" || name == "relay" || name == "reread" || name == "early"; s.w.chance(4) || rare && s.w.chance(30) {
		s.w.reach("aimed at: " + name)
		s.w.after(s.w.between(0, pick(s.w.rng, []time.Duration{0, 5 * time.Millisecond, 200 * time.Millisecond})), func() { s.strike(n) })
	}
}

func (s *storm) strike(n *node) {
	if !s.raging() || s.left == 0 || len(s.kinds) == 0 {
		return
	}
	w, kind := s.w, pick(s.w.rng, s.kinds)
	s.left--
	w.say("FAULT %s: %s", kind.name, n.name)
	cure := kind.strike(n)
	if cure == nil {
		return
	}
	w.reach("fault: " + kind.name)
	w.rewire()
	s.uncured++
	w.after(w.between(0, pick(w.rng, []time.Duration{time.Second, 8 * time.Second, longestFault})), func() {
		s.uncured--
		w.say("CURED %s: %s", kind.name, n.name)
		cure()
		w.rewire()
	})
}

const longestFault = 25 * time.Second

func wholeSite(strike func(*node) func()) func(*node) func() {
	return func(n *node) func() {
		var cures []func()
		for _, each := range n.site.nodes {
			cures = append(cures, strike(each))
		}
		return func() {
			for _, cure := range cures {
				cure()
			}
		}
	}
}

// rewind takes a picture of the disk now, with the labels and memos of running jobs, and goes back to it later.
func (n *node) rewind() (cure func()) {
	old, notes := n.disk.clone(), n.notebook.clone()
	return func() {
		if restart := n.restore(old, notes); restart != nil {
			restart()
		}
	}
}

func (d disk) clone() disk {
	clone := disk{}
	for hash, s := range d {
		clone[hash] = &stored{s.File, slices.Clone(s.holds), s.corrupt}
	}
	return clone
}

func (n *node) scrub() {
	for _, file := range n.disk.sorted() {
		n.verify(file.Hash)
	}
}

func (n *node) usurp() (cure func()) {
	if n == n.site.lead || n.site.rival != nil {
		return nil
	}
	n.site.rival = n
	return func() { n.site.rival = nil }
}

func (n *node) hangUp() (cure func()) {
	mine := slices.DeleteFunc(slices.Clone(n.ends), func(e *end) bool { return e.node != n || !e.runs() })
	if len(mine) == 0 {
		return nil
	}
	pick(n.rng, mine).close()
	return nothing
}

func (n *node) anyLink() *link { return pick(n.rng, n.site.links) }

func (n *node) cutLink() (cure func()) {
	if l := n.anyLink(); l != nil {
		return raise(&l.cut)
	}
	return nil
}

func (n *node) swingLink() (cure func()) {
	l, factor := n.anyLink(), pick(n.rng, []float64{1.0 / 32, 0.25, 4})
	if l == nil {
		return nil
	}
	l.rate *= factor
	return func() { l.rate /= factor }
}

// cancelJob is often followed by a retry.
func (n *node) cancelJob() (cure func()) {
	if len(n.queries) == 0 {
		return nil
	}
	q := pick(n.rng, n.queries)
	n.cancel(q)
	return func() {
		if n.chance(70) {
			n.retry(q, n.site)
		}
	}
}

func (n *node) retryJob() (cure func()) {
	if len(n.queries) == 0 {
		return nil
	}
	n.retry(pick(n.rng, n.queries), n.site)
	return nothing
}

// loadLate adds a split that pinned jobs must not see.
func (w *trial) loadLate(n *node) (cure func()) {
	if n.site.dark > 0 || slices.ContainsFunc(n.site.nodes, func(m *node) bool { return !m.inTouch() }) {
		return nil
	}
	t := n.tables[pick(n.rng, tableNames)]
	t.version++
	w.drawSplit(t, n.site)
	return nothing
}
