package outbox

import (
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

// keepBeside has a notice kept, and also gives the one node that has only a pointer to it.
func (w *world) keepBeside() (keepers []piece.Node, other piece.Node) {
	meshtest.Eventually(w.t, "a node has a pointer", func() bool {
		keepers = w.keep(tabledb.GaveUp)
		i := slices.IndexFunc(nodesOfC, func(node piece.Node) bool { return len(w.boxes[node].pointers.all()) > 0 })
		other = nodesOfC[max(i, 0)]
		return i >= 0
	})
	return keepers, other
}

func TestANodeThatStartsFirstSpeaksForANoticeThatOnlyAbsentNodesKeep(t *testing.T) {
	tier.Slow(t)
	w := start(t)
	keepers, other := w.keepBeside()
	for _, node := range nodesOfC {
		w.Stop(node)
	}
	w.Restart(other)
	w.open(other)
	if kept := w.boxes[other].backlog(); !slices.Equal(kept.Tables, []string{"t"}) {
		t.Errorf("%v keep a notice of t, and %s knows of %v", keepers, other, kept.Tables)
	}
}

func TestAPointerGoesWithItsNotice(t *testing.T) {
	tier.Slow(t)
	w := start(t)
	keepers, other := w.keepBeside()
	w.deliverAll(nil, keepers...)
	ended := make(chan bool)
	go func() { w.boxes[other].Run(t.Context()); close(ended) }()
	t.Cleanup(func() { <-ended })
	meshtest.Eventually(t, "the pointer has gone", func() bool { return len(w.boxes[other].pointers.all()) == 0 })
	if left := w.mustOpen(nil, w.folder(other)).pointers.all(); len(left) > 0 {
		t.Errorf("the disk still has %v", left)
	}
}

// tend has a node look after its pointers until the test ends.
func (w *world) tend(node piece.Node) {
	box, ended := w.boxes[node], make(chan bool)
	go func() { box.tendPointers(w.t.Context()); close(ended) }()
	w.t.Cleanup(func() { <-ended })
}

func TestANoticeGoesToOtherRacksFirst(t *testing.T) {
	var roster []mesh.Member
	for _, node := range []piece.Node{"x1", "x2", "x3", "y1", "y2", "z1", "z2"} {
		roster = append(roster, mesh.Member{Node: node, Rack: string(node[:1]), Alive: node != "z1"})
	}
	if got := nextKeepers("x2", roster)[:copies]; !slices.Equal(got, []piece.Node{"x2", "y1", "z2"}) {
		t.Errorf("it goes to %v", got)
	}
}
