package outbox

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh/meshtest"
)

func TestBugM620(t *testing.T) {
	w := &world{Cluster: meshtest.Start(t, "c/0", "c/1", "c/2"), t: t, dir: t.TempDir(), boxes: map[piece.Node]*Outbox{}, answer: core.ErrUnavailable}
	for _, node := range []piece.Node{"c/0", "c/1", "c/2"} {
		w.open(node)
		meshtest.Eventually(t, "the nodes know each other", func() bool { return len(w.Mesh(node).Live()) == 3 })
	}
	w.Isolate("c/0")
	meshtest.Eventually(t, "c/0 is missed", func() bool { return w.Mesh("c/1").WentDown("c/0") && len(w.Mesh("c/0").Live()) == 1 })
	w.keep(tabledb.GaveUp)
	if Ask(t.Context(), w.Mesh("c/1"), "c", "t") == nil {
		t.Error("the site says that it owes nothing, while a node that is cut off keeps a failed load's notice")
	}
}
