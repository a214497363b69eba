package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
)

// firstRestarting begins the seeds of cramped worlds in which sites and the whole cluster
// keep restarting, often from old disks. Half of them have long plans whose reruns differ.
const firstRestarting = 5 * firstCramped

func restartFaults() []fault {
	return []fault{
		{"restart the cluster", (*node).restartCluster},
		{"restart a site unevenly", func(n *node) func() { return n.restartUnevenly(n.site.nodes) }},
		{"rewind a site", wholeSite((*node).rewind)},
	}
}

func (w *trial) drawRestarts() {
	s := &w.storm
	s.kinds, s.left = append(restartFaults(), s.kinds[0], fault{"wipe a disk", (*node).wipe}), s.left+4
	s.aims = append(s.aims, "arrival", "confirm")
	s.fickle = s.fickle || w.chance(33)
}

func (n *node) restartCluster() (cure func()) {
	var all []*node
	for _, s := range n.sites {
		all = append(all, s.nodes...)
	}
	return n.restartUnevenly(all)
}

// restartUnevenly brings some of the nodes back later than the rest, and some too late to be waited for.
func (w *world) restartUnevenly(nodes []*node) (cure func()) {
	var cures []func()
	for _, n := range nodes {
		restart, late := n.kill(), pick(w.rng, []time.Duration{0, 0, 0, 3 * time.Second, 9 * time.Second})
		cures = append(cures, func() {
			w.after(late, func() {
				restart()
				w.rewire()
			})
		})
	}
	return func() {
		for _, cure := range cures {
			cure()
		}
	}
}

// A node that trusted a hash alone would offer what it finds as work of the layout and the run that the job has now.
func TestReusingStaleFilesIsCaught(t *testing.T) {
	tier.Slow(t)
	for name, relabel := range map[string]func(label *lead.Label, was, now *order.Layout){
		"under another run": func(label *lead.Label, was, now *order.Layout) {
			if was.ID == now.ID && label.Kind == lead.Piece && now.Open&label.Cover == 0 {
				label.Run = now.Run(label.Cover)
			}
		},
		"under another layout": func(label *lead.Label, was, now *order.Layout) {
			if was.ID != now.ID && label.Kind == lead.Piece && label.Group < now.Groups() && (now.Whole() &^ now.Open).Contains(label.Cover) {
				label.Of, label.Run = now.ID, now.Run(label.Cover)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			const patience = 1000
			for seed := uint64(firstRestarting); seed < firstRestarting+patience; seed++ {
				w := newTrial(seed, nil)
				w.drawLimits(seed)
				if w.tamper = relabelFound(relabel); seed%2 == 1 { // the real router seldom gives a layout up
					w.wildRouter, w.luck = w.newWildRouter, time.Hour
				}
				if violation := w.play(w.chaos); strings.Contains(violation, "rules 2 and 4") {
					t.Logf("seed %d: %s", seed, violation)
					return
				}
			}
			t.Errorf("%d seeds showed nothing", patience)
		})
	}
}

// relabelFound gives relabel each found label, with the layout that it names and the latest of that stage.
func relabelFound(relabel func(label *lead.Label, was, now *order.Layout)) func(any) {
	byID, latest := map[piece.ID]*order.Layout{}, map[piece.ID]*order.Layout{}
	return func(decision any) {
		switch d := decision.(type) {
		case *job.Decisions:
			for _, o := range d.Orders {
				for _, layout := range o.Layouts {
					byID[layout.ID], latest[layout.Stage] = layout, layout
				}
			}
		case foundLabels:
			for i := range d {
				if was := byID[d[i].Label.Of]; was != nil {
					relabel(&d[i].Label, was, latest[was.Stage])
				}
			}
		}
	}
}

// A restartCost is what one job took.
type restartCost struct {
	took  time.Duration
	bytes float64 // on all links
	maps  int     // that were run again
}

// playRestart runs one large job, whose reruns may differ. Unless at is 0, it kills the nodes of so many sites then. They
// come back after two seconds, but for each site's last, which is so much later.
func playRestart(t *testing.T, seed uint64, shaky bool, at time.Duration, sites int, late time.Duration) (cost restartCost) {
	const submitted = 3 * time.Second
	w := newTrial(seed, nil)
	w.limits = order.Limits{Batches: 100, Effort: 4, Window: 64}
	violation := w.play(func() {
		w.drawCluster()
		q := &program{rethink: -1, scale: 50_000}
		for i, from := range []side{{table: "scans"}, {from: 0}}[:1+seed%2] {
			q.steps = append(q.steps, &step{number: uint64(i), sides: []side{from}, keys: 1000, rowBytes: 500e3, partBytes: 500e3, shakyMap: shaky})
		}
		w.after(submitted, func() { w.submitProgram(q, ledger.Spec{Name: "rollup", Placement: "priced"}, w.sites[0]) })
		for _, s := range w.sites[max(0, len(w.sites)-sites):] {
			for i, n := range s.nodes {
				down := 2 * time.Second
				if i > 0 && i == len(s.nodes)-1 {
					down += late
				}
				w.after(submitted+at, func() { n.stop(true); w.rewire() })
				w.after(submitted+at+down, func() { n.start(); w.rewire() })
			}
		}
		if !w.runUntil(time.Hour, func() bool { return len(w.queries) > 0 && w.allEnded() }) {
			w.violate("jobs do not end: %s", w.stuck())
		}
	})
	if violation != "" {
		t.Errorf("seed %d: %s", seed, violation)
	}
	for _, s := range w.sites {
		for _, l := range s.links {
			if l != nil {
				cost.bytes += l.carried
			}
		}
	}
	cost.took, cost.maps = w.now-submitted, w.reached["a batch was mapped again"]
	return cost
}

func TestARestartNearAJobsEndCostsLittle(t *testing.T) {
	tier.Slow(t)
	const everySite = 100
	cases := []struct {
		name  string
		shaky bool
		sites int
		late  time.Duration
	}{
		{"a site", false, 1, 0},
		{"the cluster", false, everySite, 0},
		{"the cluster, with late nodes", false, everySite, 4 * time.Second},
		{"the cluster, with late nodes and reruns that differ", true, everySite, 4 * time.Second},
	}
	for _, c := range cases {
		var calm, restarted restartCost
		for seed := range uint64(20) {
			was := playRestart(t, seed, c.shaky, 0, 0, 0)
			now := playRestart(t, seed, c.shaky, was.took*85/100, c.sites, c.late)
			calm = restartCost{calm.took + was.took, calm.bytes + was.bytes, calm.maps + was.maps}
			restarted = restartCost{restarted.took + now.took, restarted.bytes + now.bytes, restarted.maps + now.maps}
		}
		t.Logf("%s: %.2f times the bytes and %.2f times the %v; %d maps ran again",
			c.name, restarted.bytes/calm.bytes, float64(restarted.took)/float64(calm.took), calm.took.Round(time.Second), restarted.maps-calm.maps)
		if restarted.bytes > 1.15*calm.bytes {
			t.Errorf("%s: that is over 1.15 times the bytes", c.name)
		}
	}
}

// A taskCounter is a kernel that counts the tasks which have made their files.
type taskCounter struct {
	*trial
	made map[*node]*taskCounts
}

type taskCounts [lead.Unpack + 1]int

func (c *taskCounts) add(other *taskCounts, sign int) {
	for op, count := range other {
		c[op] += sign * count
	}
}

func (c *taskCounts) String() string {
	return fmt.Sprintf("%d maps, %d combines, %d reduces", c[lead.Map], c[lead.Combine], c[lead.Reduce])
}

func (k taskCounter) run(r *run) lead.Fault {
	fault := k.trial.run(r)
	if fault == lead.None {
		k.made[r.node][r.Op]++
	}
	return fault
}

// playDeath runs a job of 600 maps, and for odd seeds a second stage, on three sites of twenty nodes. Unless at is 0, one
// node dies for good then. It returns the tasks of all nodes, and those of that one.
func playDeath(t *testing.T, seed uint64, at time.Duration) (took time.Duration, all, victim *taskCounts) {
	const submitted = 3 * time.Second
	w := newTrial(seed, nil)
	k := taskCounter{w, map[*node]*taskCounts{}}
	w.kernel, w.tables["scans"] = k, &table{name: "scans", version: 1}
	for _, name := range []string{"a", "b", "c"} {
		s := w.addSite(name, 20, 2)
		for _, n := range s.nodes {
			k.made[n] = new(taskCounts)
		}
		for range 200 {
			rows := make([]row, 20)
			for i := range rows {
				rows[i] = row{key: w.rng.Uint32(), value: w.rng.Uint64()}
			}
			w.load(w.tables["scans"], s, w.write(rows, 200e3, 0).File, 500_000)
		}
	}
	dying := pick(w.rng, w.sites).nodes[pick(w.rng, []int{0, 1, w.rng.IntN(20), w.rng.IntN(20)})] // the first leads
	violation := w.play(func() {
		w.start(func(a, b *site) (float64, time.Duration) { return 10e6, 50 * time.Millisecond })
		q := &program{rethink: -1, scale: 50_000}
		for i, from := range []side{{table: "scans"}, {from: 0}}[:1+seed%2] {
			q.steps = append(q.steps, &step{number: uint64(i), sides: []side{from}, keys: 1000, rowBytes: 100e3, partBytes: 100e3})
		}
		w.after(submitted, func() { w.submitProgram(q, ledger.Spec{Name: "rollup", Placement: "priced"}, w.sites[0]) })
		if at > 0 {
			w.after(submitted+at, func() { dying.stop(true); w.rewire() })
		}
		if !w.runUntil(time.Hour, func() bool { return len(w.queries) > 0 && w.allEnded() }) {
			w.violate("jobs do not end: %s", w.stuck())
		}
	})
	if violation != "" {
		t.Errorf("seed %d: %s", seed, violation)
	}
	all = new(taskCounts)
	for _, made := range k.made {
		all.add(made, 1)
	}
	return w.now - submitted, all, k.made[dying]
}

// Combines are left out of the test, since their number follows the routes, which a death changes.
func TestANodesDeathCostsAboutItsOwnTasks(t *testing.T) {
	tier.Slow(t)
	var extra, own taskCounts
	for seed := range max(2, *seeds/500) {
		took, calm, _ := playDeath(t, seed, 0)
		for _, percent := range []time.Duration{30, 60, 85} {
			_, all, victim := playDeath(t, seed, took*percent/100)
			all.add(calm, -1)
			if all[lead.Map]+all[lead.Reduce] > 2*(victim[lead.Map]+victim[lead.Reduce]) {
				t.Errorf("seed %d: a death at %d%% of %v cost %v, and the node had done %v", seed, percent, calm, all, victim)
			}
			extra.add(all, 1)
			own.add(victim, 1)
		}
	}
	t.Logf("the deaths cost %v, and the nodes had done %v", &extra, &own)
}
