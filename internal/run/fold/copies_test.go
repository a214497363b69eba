package fold_test

import (
	"errors"
	"testing"

	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
)

func TestNothingIsMergedWhileItsSiteIsANodeShort(t *testing.T) {
	w := newWorld(t, 0, map[string]int{})
	for range 12 {
		w.load("a")
	}
	w.disks.SetNodeDown("a", true)
	log := w.books["a"].Log
	s := ok(log.Publishing.Read(w.ctx, tabledb.TableID(table)))
	batched := log.Batches().Make(w.ctx, w.splice, s.Table, tabledb.Alike(s.Table, s.Unpublished())[0])
	w.publish("a")
	h := w.history()
	folded := w.merges("a").Fold(w.ctx, h, w.open("a"), tabledb.Alike(h, h.Latest().Loads)[0])
	if !errors.Is(batched, ledgertest.ErrNodeDown) || !errors.Is(folded, ledgertest.ErrNodeDown) {
		t.Errorf("a batch got %v, and a fold %v", batched, folded)
	}
	if n := len(w.history().Latest().Loads); n != 12 {
		t.Errorf("the table has %d loads", n)
	}
	w.check()
	w.disks.SetNodeDown("a", false)
	if w.fold("a"); w.reached["a fold"] == 0 {
		t.Error("nothing was folded once the node was back")
	}
	w.check()
}
