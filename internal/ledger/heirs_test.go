package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func TestAnHeirThatHasHandedRowsOnStillKnowsTheirFiles(t *testing.T) {
	f := setUp(t)
	file, appending := at(1, "day=1", "x"), tabledb.Intent{Append: true}
	inherited := f.handOver(f.add("a", plainly, file), "b")
	f.same(ok(f.offer("b", appending, file)).ID, "")
	f.handOver(tabledb.Load{ID: inherited}, "c")
	for _, site := range []piece.Site{"a", "b", "c"} {
		f.same(ok(f.offer(site, appending, file)).ID, "")
	}
	f.add("b", tabledb.Intent{Append: true}, at(1, "day=1", "of b"))
	f.add("b", replacing, at(1, "day=1", "of b, fixed"))
	f.same(f.rows("t"), 2)
}

// A drainedWorld has three sites, whose folders have the same paths and other bytes.
type drainedWorld struct {
	fixture
	*rand.Rand
	files map[piece.ID]tabledb.Source // all that there ever were, by ID
	want  map[siteDay][]tabledb.Source
	undo  map[piece.Owner]replaced
}

type siteDay struct {
	site piece.Site
	day  string
}

type replaced struct {
	siteDay
	before []tabledb.Source
}

func (w drainedWorld) someSite() piece.Site { return piece.Site(rune('a' + w.IntN(3))) }

func (w drainedWorld) newFile(place siteDay, i int) tabledb.Source {
	s := at(uint64(place.day[4])*100+uint64(i), place.day, fmt.Sprint(len(w.files)))
	w.files[s.ID] = s
	return s
}

// load offers a site's own files of a day, with at most one changed or added. It may be refused.
func (w drainedWorld) load(place siteDay) {
	files, intent := slices.Clone(w.want[place]), tabledb.Intent{Append: w.IntN(2) == 0}
	if w.IntN(2) == 0 {
		intent.Replace = []string{place.day}
	}
	if change := w.IntN(3); change == 0 || len(files) == 0 {
		files = append(files, w.newFile(place, len(files)))
	} else if change == 1 && intent.Replace != nil {
		files[0] = w.newFile(place, 0)
	}
	begun, err := w.offer(place.site, intent, files...)
	if errors.Is(err, core.ErrInvalid) && !intent.Append {
		return
	}
	if w.is(err, nil); begun.ID != "" {
		w.undo[ok(w.commit(begun, numbers)).ID] = replaced{place, w.want[place]}
	}
	w.want[place] = files
}

func (w drainedWorld) heal(load tabledb.Load) {
	offer := tabledb.Offer{Lost: func(context.Context, []tabledb.Load) ([]tabledb.LoadPartition, error) {
		return []tabledb.LoadPartition{{Load: load.ID, Partition: load.Partitions[0].Name}}, nil
	}}
	for _, s := range ok(w.Sources(w.ctx, load)) {
		if !s.Fingerprint.Tombstone {
			offer.Sources = append(offer.Sources, w.files[s.ID])
		}
	}
	begun := ok(w.BeginLoad(w.ctx, "t", piece.Node(load.Site+"/0"), offer))
	w.same(begun.Heals, true)
	ok(w.commit(begun, numbers))
}

func (w drainedWorld) step(loads []tabledb.Load) {
	place, action := siteDay{w.someSite(), fmt.Sprint("day=", w.IntN(2))}, w.IntN(12)
	if action < 5 || len(loads) == 0 {
		w.load(place)
		return
	}
	switch load := loads[w.IntN(len(loads))]; {
	case action < 7 && load.Site != place.site:
		w.handOver(load, place.site)
	case action < 9 && load.Sum().Rows > 0:
		w.heal(load)
	case action < 11:
		id := append(slices.Clone(load.Was), load.ID)[0]
		if old, found := w.undo[id]; found && errOf(w.at(old.site).Revert(w.ctx, "t", id, piece.Node(old.site+"/0"), false)) == nil {
			w.want[old.siteDay] = old.before
			delete(w.undo, id)
		}
	case errOf(w.DropAsOf(w.ctx, "t", tabledb.Selection{Site: place.site, Partition: place.day}, 0)) == nil:
		delete(w.want, place)
		ok(w.Tidy(w.ctx))
	}
}

// miscounted gives how much too often each file counts, by its site and id.
func (w drainedWorld) miscounted(table tabledb.Table) map[string]int {
	surplus := map[string]int{}
	for _, load := range table.Loads {
		for _, s := range ok(w.Sources(w.ctx, load)) {
			if !s.Fingerprint.Tombstone {
				surplus[fmt.Sprint(load.Origin(), s.ID)]++
			}
		}
	}
	for place, files := range w.want {
		for _, s := range files {
			surplus[fmt.Sprint(place.site, s.ID)]--
		}
	}
	maps.DeleteFunc(surplus, func(_ string, n int) bool { return n == 0 })
	return surplus
}

func TestEachSitesFilesCountOnceThroughMovesHealsAndReverts(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := drainedWorld{setUp(t), rand.New(rand.NewPCG(seed, 0)), map[piece.ID]tabledb.Source{}, map[siteDay][]tabledb.Source{}, map[piece.Owner]replaced{}}
			var table tabledb.Table
			for step := range 80 {
				w.step(table.Loads)
				table = ok(w.Table(w.ctx, "t"))
				if wrong := w.miscounted(table); len(wrong) > 0 {
					t.Fatalf("after step %d these files count too often or too seldom: %v", step, wrong)
				}
			}
		})
	}
}
