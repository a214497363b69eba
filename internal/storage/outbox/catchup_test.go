package outbox

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh/meshtest"
)

// replaceDisk gives a node an empty outbox, which tries once to catch up.
func (w *world) replaceDisk(node piece.Node) {
	if err := os.RemoveAll(w.folder(node)); err != nil {
		w.t.Fatal(err)
	}
	w.reopen(node)
	w.boxes[node].tryCatchUp(w.t.Context())
}

// reopen has a node forget all that is not on its disk. It stays up meanwhile, so that no test depends on how soon others notice.
func (w *world) reopen(node piece.Node) {
	box, read := w.boxes[node], w.mustOpen(nil, w.folder(node))
	box.mu.Lock()
	defer box.mu.Unlock()
	box.pendingNotices, box.delivered, box.caughtUp, box.seenEmpty = read.pendingNotices, read.delivered, read.caughtUp, read.seenEmpty
}

// stopSeenBy returns once a node knows that some others are down.
func (w *world) stopSeenBy(other piece.Node, nodes ...piece.Node) {
	for _, node := range nodes {
		w.Stop(node)
		meshtest.Eventually(w.t, "the node is known to be down", func() bool { return !slices.Contains(w.Mesh(other).Live(), node) })
	}
}

// holdsJobs has a node check its pointers once, and reports whether it still speaks for one.
func (w *world) holdsJobs(node piece.Node) bool {
	w.boxes[node].checkPointers(w.t.Context(), map[*pointer]bool{})
	return len(w.boxes[node].backlog().Tables) > 0
}

func TestALaterNoticeAtAKeeperWithANewDiskDoesNotEndAPointer(t *testing.T) {
	tier.Slow(t)
	w := start(t)
	keepers, other := w.keepBeside()
	w.stopSeenBy(other, keepers[1:]...)
	w.replaceDisk(keepers[0])
	w.keepAtOne("t", tabledb.GaveUp, time.Now())
	w.deliverAll(nil, keepers[0])
	if !w.holdsJobs(other) {
		t.Error("the first notice is only on absent nodes, and holds no job")
	}
}

func TestTwoKeepersWithNewDisksDoNotEndAPointer(t *testing.T) {
	tier.Slow(t)
	w := start(t)
	keepers, other := w.keepBeside()
	w.stopSeenBy(other, keepers[2])
	w.replaceDisk(keepers[0])
	w.replaceDisk(keepers[1])
	if !w.holdsJobs(other) {
		t.Error("the notice is only on an absent node, and holds no job")
	}
}

func TestKeepersWhoseNewDisksHaveCaughtUpEndAPointerAfterARestart(t *testing.T) {
	tier.Slow(t)
	w := start(t)
	for _, node := range nodesOfC {
		w.replaceDisk(node)
		w.boxes[node].catchUp(t.Context())
	}
	keepers, other := w.keepBeside()
	w.stopSeenBy(other, keepers[2])
	w.deliverAll(nil, keepers[:2]...)
	w.reopen(keepers[0])
	w.reopen(keepers[1])
	meshtest.Eventually(t, "the delivered notice holds no job", func() bool { return !w.holdsJobs(other) })
}

func TestASiteThatCannotRuleANoticeOutStillTellsOfOneThatItKnows(t *testing.T) {
	tier.Slow(t)
	w := start(t)
	keepers, other := w.keepBeside()
	w.stopSeenBy(other, keepers...)
	meshtest.Eventually(t, "the site tells of the notice before its survey is complete", func() bool {
		kept := errors.Is(Ask(t.Context(), w.Mesh(other), "c", "t"), ErrKept)
		_, incomplete := Tables(t.Context(), w.Mesh(other), "c")
		return kept && incomplete != nil
	})
	if err := Ask(t.Context(), w.Mesh(other), "c", "unloaded"); errors.Is(err, ErrKept) {
		t.Errorf("another table gives %v", err)
	}
}
