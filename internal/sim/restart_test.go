package sim

import (
	"strings"
	"testing"
	"time"

	"braid/internal/job"
	"braid/internal/lead"
	"braid/internal/order"
	"braid/internal/piece"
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
