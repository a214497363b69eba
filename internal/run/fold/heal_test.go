package fold_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// foldedWorld has one load at site a, which is a fold of all its others.
func foldedWorld(t *testing.T, seed uint64) (*world, tabledb.Load) {
	w := newWorld(t, seed, map[string]int{})
	w.options = []string{""}
	for range 8 {
		w.load("a")
	}
	w.publish("a")
	h := w.history()
	must(w.merges("a").Fold(w.ctx, h, w.open("a"), h.Latest().Loads))
	return w, w.history().Latest().Loads[0]
}

// offerAgain begins a load at a site whose nodes have lost the splits of one load.
func (w *world) offerAgain(lost piece.Owner, sources []tabledb.Source) tabledb.Loading {
	isLost := func(_ context.Context, loads []tabledb.Load) (units []tabledb.LoadPartition, _ error) {
		for _, load := range tabledb.Except(loads, func(l tabledb.Load) bool { return l.ID != lost }) {
			for _, p := range load.Partitions {
				units = append(units, tabledb.LoadPartition{Load: lost, Partition: p.Name})
			}
		}
		return units, nil
	}
	return ok(w.books["a"].Log.BeginLoad(w.ctx, table, "a/0", tabledb.Offer{Sources: sources, Lost: isLost}))
}

func (w *world) commitAgain(begun tabledb.Loading) error {
	var splits []piece.Split
	for _, f := range w.files {
		if slices.ContainsFunc(begun.Sources, func(s tabledb.Source) bool { return s.ID == piece.Name(f.name) }) {
			splits = append(splits, w.store(f.partition, f.rows)...)
		}
	}
	_, err := w.books["a"].Log.CommitLoad(w.ctx, begun, columns, splits)
	return err
}

// M7053. Loaders bring any of the files, also twice, and the table has each row once all the while.
func TestALostFoldIsHealedByManyCommands(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, fold := foldedWorld(t, seed)
			for _, i := range w.rng.Perm(len(w.files)) {
				sources := sourcesOf([]file{w.files[i], w.files[w.rng.IntN(len(w.files))]})
				for begun := w.offerAgain(fold.ID, sources); begun.ID != ""; begun = w.offerAgain(fold.ID, begun.Later) {
					must(w.commitAgain(begun))
				}
				if h := w.history(); w.rng.IntN(2) == 0 {
					for _, lost := range w.merges("a").Healable(h) {
						must(w.merges("a").Heal(w.ctx, h, w.open("a"), lost))
					}
				}
				w.same("the table", w.scan(w.history().Latest().Loads), rowsOf(w.files))
			}
			h := w.history()
			parts := h.Latest().Replaced
			for _, lost := range w.merges("a").Healable(h) {
				must(w.merges("a").Heal(w.ctx, h, w.open("a"), lost))
			}
			loads := w.history().Latest().Loads
			if slices.ContainsFunc(loads, func(l tabledb.Load) bool { return !l.Healed || !l.AnswersTo(fold.ID) }) {
				t.Fatalf("the fold has not been healed: %v", loads)
			}
			w.same("the healed table", w.scan(loads), rowsOf(w.files))
			w.repeat("a")
			must(w.books["a"].ReleaseReplaced(w.ctx, time.Now().Add(time.Hour)))
			for _, part := range parts {
				if life := ok(w.books["a"].Fate(w.ctx, part.ID)).Life; life != ledger.Dead {
					t.Errorf("the files of a part stay as %v", life)
				}
			}
		})
	}
}

func TestOfTwoPartsWithOneFileOnlyTheFirstIsKept(t *testing.T) {
	w, fold := foldedWorld(t, 0)
	first, second := w.offerAgain(fold.ID, sourcesOf(w.files[:1])), w.offerAgain(fold.ID, sourcesOf(w.files[:2]))
	must(w.commitAgain(first))
	if err := w.commitAgain(second); !errors.Is(err, core.ErrChanged) {
		t.Errorf("the second got %v", err)
	}
	if life := ok(w.books["a"].Fate(w.ctx, first.ID)).Life; life != ledger.Kept || len(first.Notes) == 0 {
		t.Errorf("the first is %v, and its loader was told %q", life, first.Notes)
	}
}

// M7054.
func TestNoMemberIsTakenFromWhatAnEarlierReleaseLeftOfAMergedLoad(t *testing.T) {
	w, fold := foldedWorld(t, 0)
	members, merges := ok(w.merges("a").MembersOf(w.ctx, fold)), w.merges("a")
	separate := func(member piece.Owner) error {
		h := w.history()
		holder, _, err := merges.Holder(w.ctx, h.Latest(), member)
		must(err)
		return merges.Separate(w.ctx, h, holder, member, w.open("a"), w.open("a"))
	}
	must(separate(members[2].ID))
	must(separate(members[3].ID))
	h := w.history()
	rest, _, err := merges.Holder(w.ctx, h.Latest(), members[4].ID)
	must(err)
	rest.InOrder = false // as format 13 wrote it
	if err := merges.Separate(w.ctx, h, rest, members[4].ID, w.open("a"), w.open("a")); !errors.Is(err, core.ErrInvalid) {
		t.Errorf("got %v", err)
	}
}
