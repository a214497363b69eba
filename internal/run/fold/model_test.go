package fold_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
)

const table = "t"

var columns = []piece.Column{{Name: "n", Type: "INTEGER"}}

func ok[T any](v T, err error) T {
	must(err)
	return v
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// A file is the model's unit. Each row of the test has a number of its own.
type file struct {
	name, partition string
	site            piece.Site
	load            piece.Owner
	rows            []int
}

// A world is a ledger with two sites' logs, and a plain list of the files that its table should have.
type world struct {
	t     *testing.T
	ctx   context.Context
	rng   *rand.Rand
	books map[piece.Site]*ledger.Ledger
	disks *ledgertest.Disks
	// options are those that a load may have.
	options []string

	mu     sync.Mutex
	splits map[piece.Hash][]int

	files []file
	// undo is the last replacement, with the files that it took out.
	undo     piece.Owner
	replaced []file
	pins     map[int64][]int
	// unitRows has the rows of every unit that has been published, as a slice of it would.
	unitRows map[piece.Unit][]int
	next     int
	reached  map[string]int
}

func newWorld(t *testing.T, seed uint64, reached map[string]int) *world {
	w := &world{t: t, ctx: t.Context(), rng: rand.New(rand.NewPCG(seed, 0)), books: map[piece.Site]*ledger.Ledger{},
		splits: map[piece.Hash][]int{}, pins: map[int64][]int{}, unitRows: map[piece.Unit][]int{}, reached: reached}
	member, authority, disks := ledgertest.Client(t), ok(pki.NewAuthority()), new(ledgertest.Disks)
	w.disks, w.options = disks, []string{"", "", "", "--null x"}
	for _, site := range sites {
		w.books[site] = ledgertest.Open(member, ok(authority.Issue(piece.Node(site+"/0"))), disks.At(site), len(sites))
		go ledgertest.Loader{Ledger: w.books[site]}.AnswerBarriers(w.ctx)
	}
	return w
}

var sites = []piece.Site{"a", "b"}

// store cuts rows into splits of any size.
func (w *world) store(partition string, rows []int) (splits []piece.Split) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for some := range slices.Chunk(rows, 1+w.rng.IntN(len(rows)+1)) {
		hash := sha256.Sum256(fmt.Append(nil, some))
		w.splits[hash], splits = some, append(splits, piece.Split{File: piece.File{Hash: hash, Size: 100}, Rows: int64(len(some)), Partition: partition})
	}
	return splits
}

func (w *world) splice(_ context.Context, _ piece.Owner, _ []piece.Column, stretches []tabledb.Stretch) ([]piece.Split, error) {
	var rows []int
	for _, s := range stretches {
		rows = append(rows, w.splits[s.Hash][s.From:s.Before]...)
	}
	return w.store("", rows), nil
}

func (w *world) merges(site piece.Site) tabledb.Merges {
	return tabledb.Merges{Ledger: &w.books[site].TableDB, Splice: w.splice}
}

func (w *world) history() tabledb.History { return ok(w.merges("a").Current(w.ctx, table)) }

type passAll struct{}

func (passAll) Columns() []string { return nil }
func (passAll) Judge(_ context.Context, splits []piece.Split) ([]piece.FilterMatch, error) {
	return make([]piece.FilterMatch, len(splits)), nil
}

// scan reads loads as a job does.
func (w *world) scan(loads []tabledb.Load) (rows []int) {
	for _, split := range ok(w.books["a"].Lists().Scan(w.ctx, loads, passAll{}, func(context.Context, *tabledb.ListError) bool { return false })) {
		if split.Mask == nil {
			rows = append(rows, w.splits[split.Hash]...)
			continue
		}
		for _, r := range split.Mask.Rows {
			w.reached["a masked split"]++
			rows = append(rows, w.splits[split.Hash][r.From:r.Before]...)
		}
	}
	return slices.Sorted(slices.Values(rows))
}

func sourcesOf(files []file) (sources []tabledb.Source) {
	for _, f := range files {
		sources = append(sources, tabledb.Source{ID: piece.Name(f.name), Partition: f.partition})
	}
	return sources
}

func day(ago int) string { return "day=" + time.Now().UTC().AddDate(0, 0, -ago).Format(time.DateOnly) }

// The last day is the one that expires. They are fixed, so that a test may run across midnight.
var days = []string{day(0), day(1), day(20)}

// commit loads some new files. A replacement has one partition.
func (w *world) commit(site piece.Site, replace string) []file {
	var files []file
	var splits []piece.Split
	for range 1 + w.rng.IntN(3) {
		f := file{name: fmt.Sprint("file", w.next), partition: days[w.rng.IntN(len(days))], site: site}
		if replace != "" {
			f.partition = replace
		}
		for range 1 + w.rng.IntN(4) {
			f.rows, w.next = append(f.rows, w.next), w.next+1
		}
		files, splits = append(files, f), append(splits, w.store(f.partition, f.rows)...)
	}
	offer := tabledb.Offer{Sources: sourcesOf(files), Intent: tabledb.Intent{Options: w.options[w.rng.IntN(len(w.options))]}}
	if replace != "" {
		offer.Replace, offer.DropUnmatched = []string{replace}, true
	}
	log := w.books[site].Log
	begun := ok(log.BeginLoad(w.ctx, table, piece.Node(site+"/0"), offer))
	ok(log.CommitLoad(w.ctx, begun, columns, splits))
	for i := range files {
		files[i].load = begun.ID
	}
	return files
}

// take removes files from the model.
func (w *world) take(goes func(file) bool) (gone []file) {
	gone = tabledb.Except(w.files, func(f file) bool { return !goes(f) })
	w.files = tabledb.Except(w.files, goes)
	return gone
}

func (w *world) load(site piece.Site) {
	w.files, w.undo = append(w.files, w.commit(site, "")...), ""
}

func (w *world) batch(site piece.Site) {
	log := w.books[site].Log
	s := ok(log.Publishing.Read(w.ctx, tabledb.TableID(table)))
	loads := s.Unpublished()
	loads = loads[w.rng.IntN(len(loads)/2+1):] // it may overlap an earlier batch, as one by a second lead would
	for _, alike := range tabledb.Alike(s.Table, loads) {
		if len(alike) > 1 {
			must(log.Batches().Make(w.ctx, w.splice, s.Table, alike))
		}
	}
}

func (w *world) publish(site piece.Site) {
	must(w.books[site].Log.Publishing.Flush(w.ctx, tabledb.TableID(table)))
}

func (w *world) trim(site piece.Site) {
	p := w.books[site].Log.Publishing
	s := ok(p.Read(w.ctx, tabledb.TableID(table)))
	must(p.Trim(w.ctx, s.Table.Id, s.Grant))
	for _, load := range s.Tail.Loads {
		if _, published := s.Table.Load(load.ID); !published && load.Positions.Last <= s.Grant.Published {
			w.reached["a member that has left the log"]++
			if life := ok(w.books[site].Fate(w.ctx, load.ID)).Life; life != ledger.Dead {
				w.t.Fatalf("the files of %s, which is in a batch, stay as %v", load.ID, life)
			}
		}
	}
}

func (w *world) open(site piece.Site) piece.Owner {
	return ok(w.books[site].BeginEmpty(w.ctx, table, piece.Node(site+"/0")))
}

func (w *world) fold(site piece.Site) {
	h := w.history()
	own := tabledb.Except(h.Latest().Loads, func(l tabledb.Load) bool { return l.Site != site || w.rng.IntN(5) == 0 })
	for _, alike := range tabledb.Alike(h, own) {
		if len(alike) > 1 {
			w.reached["a fold"]++
			must(w.merges(site).Fold(w.ctx, h, w.open(site), alike))
		}
	}
}

func (w *world) replace(site piece.Site) {
	partition := days[w.rng.IntN(2)]
	files := w.commit(site, partition)
	w.replaced = w.take(func(f file) bool { return f.site == site && f.partition == partition })
	if w.files, w.undo = append(w.files, files...), files[0].load; len(w.replaced) == 0 {
		w.undo = ""
	}
	w.fold(site)
	if w.undo != "" && w.rng.IntN(2) == 0 {
		w.reached["a revert"]++
		ok(w.books[site].Revert(w.ctx, table, w.undo, piece.Node(site+"/0"), true))
		w.take(func(f file) bool { return f.load == w.undo })
		w.files = append(w.files, w.replaced...)
	}
	if w.rng.IntN(2) == 0 {
		must(w.books[site].ReleaseReplaced(w.ctx, time.Now().Add(time.Hour)))
	}
}

func (w *world) drop(s tabledb.Selection, goes func(file) bool) {
	_, err := w.books["a"].DropAsOf(w.ctx, table, s, 0)
	if gone := w.take(goes); len(gone) > 0 || !errors.Is(err, core.ErrNotFound) {
		must(err)
	}
}

func (w *world) dropPartition(site piece.Site) {
	partition := days[w.rng.IntN(len(days))]
	w.publish(site)
	w.drop(tabledb.Selection{Site: site, Partition: partition}, func(f file) bool { return f.site == site && f.partition == partition })
}

func (w *world) dropLoad(piece.Site) {
	if len(w.files) == 0 {
		return
	}
	chosen := w.files[w.rng.IntN(len(w.files))]
	w.publish(chosen.site)
	h, merges := w.history(), w.merges(chosen.site)
	holder, merged, err := merges.Holder(w.ctx, h.Latest(), chosen.load)
	if must(err); merged {
		err := merges.Separate(w.ctx, h, holder, chosen.load, w.open(chosen.site), w.open(chosen.site))
		if record, _ := h.Load(holder.ID); errors.Is(err, core.ErrInvalid) && slices.ContainsFunc(record.Partitions, tabledb.Partition.IsReplaced) {
			return
		}
		must(err)
		w.reached["a member that is dropped"]++
		w.check()
	}
	w.drop(tabledb.Selection{Load: chosen.load}, func(f file) bool { return f.load == chosen.load })
}

func (w *world) expire(piece.Site) {
	for _, site := range sites {
		w.publish(site)
	}
	if !slices.ContainsFunc(w.files, func(f file) bool { return f.partition == days[0] }) {
		return // the newest date never expires
	}
	book := w.books["a"]
	must(book.Retain(w.ctx, table, 10, true))
	ok(book.Expire(w.ctx, time.Now()))
	must(book.Retain(w.ctx, table, 0, false))
	w.reached["an expired file"] += len(w.take(func(f file) bool { return f.partition == days[2] }))
}

// repeat offers a loaded file again, which must add nothing.
func (w *world) repeat(piece.Site) {
	if len(w.files) == 0 {
		return
	}
	f := w.files[w.rng.IntN(len(w.files))]
	begun := ok(w.books[f.site].Log.BeginLoad(w.ctx, table, piece.Node(f.site+"/0"), tabledb.Offer{Sources: sourcesOf([]file{f})}))
	if begun.ID != "" {
		w.t.Fatalf("%s would be loaded twice", f.name)
	}
}

func rowsOf(files []file) (rows []int) {
	for _, f := range files {
		rows = append(rows, f.rows...)
	}
	return slices.Sorted(slices.Values(rows))
}

func (w *world) same(what string, got, want []int) {
	w.t.Helper()
	if !slices.Equal(got, want) {
		w.t.Fatalf("%s has the rows\n%v, and not\n%v", what, got, want)
	}
}

// check reads the table as a job would, with every site's tail.
func (w *world) check() {
	h := w.history()
	published := h.Latest().Loads
	loads := slices.Clone(published)
	for _, site := range sites {
		loads = append(loads, ok(w.books[site].Log.Read(w.ctx, h.Id)).After(h.Grants.Of(site).Published)...)
	}
	w.same("the table", w.scan(loads), rowsOf(w.files))
	w.pins[h.Version] = w.scan(published)
	old := slices.Sorted(maps.Keys(w.pins))[w.rng.IntN(len(w.pins))]
	w.same(fmt.Sprint("version ", old), w.scan(h.At(old).Loads), w.pins[old])
	for _, load := range loads {
		fate := ok(w.books[load.Site].Fate(w.ctx, load.ID))
		if slices.ContainsFunc(ok(w.books[load.Site].Splits(w.ctx, load)), func(s piece.Split) bool { return !fate.Keeps(s.Hash) }) {
			w.t.Fatalf("a split of %s may be deleted", load.ID)
		}
	}
	w.checkMembers(published)
	w.checkUnits(published)
}

// checkMembers compares what `braid loads` would list.
func (w *world) checkMembers(loads []tabledb.Load) {
	for _, load := range loads {
		if load.Members < 2 {
			continue
		}
		for _, member := range ok(w.merges(load.Site).MembersOf(w.ctx, load)) {
			own := tabledb.Except(w.files, func(f file) bool { return f.load != member.ID })
			if sum := member.Sum(); sum.Files != len(own) || sum.Rows != int64(len(rowsOf(own))) {
				w.t.Fatalf("%s is listed with %+v, and has %v", member.ID, sum, own)
			}
		}
	}
}

// checkUnits has slices stand for some units. Those must have the rows that they had when they were first published.
func (w *world) checkUnits(loads []tabledb.Load) {
	for _, load := range loads {
		for _, p := range load.Partitions {
			if unit := ledger.UnitOf(load, p.Name); w.unitRows[unit] == nil && len(load.Folded) == 0 {
				w.unitRows[unit] = w.scan([]tabledb.Load{load.Only(func(own tabledb.Partition) bool { return own.Name == p.Name })})
			}
		}
	}
	var units []piece.Unit
	var sliced []int
	for _, load := range tabledb.Unfolded(loads) {
		for _, p := range load.Partitions {
			if unit := ledger.UnitOf(load, p.Name); w.unitRows[unit] != nil && w.rng.IntN(2) == 0 {
				units, sliced = append(units, unit), append(sliced, w.unitRows[unit]...)
			}
		}
	}
	within, without, err := ledger.DivideLoads(loads, units)
	must(err)
	slices.Sort(sliced)
	w.same("a new slice of some units", w.scan(within), sliced)
	w.same("a job that reads slices", slices.Sorted(slices.Values(append(w.scan(without), sliced...))), w.scan(loads))
}

func TestBatchesAndFoldsKeepEveryRowOnce(t *testing.T) {
	reached := map[string]int{}
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, seed, reached)
			steps := []func(piece.Site){w.batch, w.batch, w.batch, w.publish, w.publish, w.trim, w.fold, w.fold, w.repeat, w.repeat, w.replace, w.dropPartition, w.dropLoad, w.dropLoad, w.expire}
			w.load("a")
			for range 60 {
				site := sites[w.rng.IntN(len(sites))]
				for range w.rng.IntN(4) {
					w.load(site)
				}
				steps[w.rng.IntN(len(steps))](site)
				w.check()
			}
		})
	}
	for _, rare := range []string{"a masked split", "a member that has left the log", "a fold", "a revert", "a member that is dropped", "an expired file"} {
		if reached[rare] == 0 {
			t.Errorf("no seed came to %s", rare)
		}
	}
}

var seeds = flag.Int("seeds", 4, "how many stories to play")
