package ledger_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
	"braid/internal/ledger/core"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
)

// between is a filter on one column of whole numbers.
type between struct {
	column   string
	from, to int
}

func (b between) Columns() []string { return []string{b.column} }

func (b between) Judge(_ context.Context, splits []piece.Split) (verdicts []piece.FilterMatch, _ error) {
	verdicts = make([]piece.FilterMatch, len(splits))
	for i, s := range splits {
		j := slices.IndexFunc(s.Stats, func(c piece.Stats) bool { return c.Column == b.column && !c.Inexact })
		if j < 0 {
			continue
		}
		c := s.Stats[j]
		if verdicts[i].Skip = c.Nulls >= s.Rows || ok(strconv.Atoi(c.Max)) < b.from || ok(strconv.Atoi(c.Min)) > b.to; verdicts[i].Skip {
			continue
		}
		if c.Nulls == 0 && b.from <= ok(strconv.Atoi(c.Min)) && ok(strconv.Atoi(c.Max)) <= b.to {
			verdicts[i].Meets = 1
		}
	}
	return verdicts, nil
}

func bounded(column string, low, high int) piece.Stats {
	return piece.Stats{Column: column, Min: strconv.Itoa(low), Max: strconv.Itoa(high), Distinct: 1}
}

var timed = []piece.Column{{Name: "day", Type: "INTEGER"}, {Name: "at", Type: "BIGINT"}}

// daySplits follow each other in time. A day has a million moments.
func daySplits(day, count int) (splits []piece.Split) {
	for i := range count {
		splits = append(splits, piece.Split{
			File: piece.File{Hash: hash(fmt.Sprint(day, " ", i)), Size: 100}, Rows: 10, Partition: fmt.Sprint("day=", day),
			Stats: []piece.Stats{bounded("day", day, day), bounded("at", day*1e6+i, day*1e6+i+1)},
		})
	}
	return splits
}

// filesOf makes sources whose fingerprints do not compress, as real ones do not.
func filesOf(day, count int) (sources []tabledb.Source) {
	for i := range count {
		sources = append(sources, at(uint64(day*1e6+i+1)*0x9e3779b97f4a7c15, fmt.Sprint("day=", day), fmt.Sprint(day, " ", i)))
	}
	return sources
}

// manyFiles are too many for their list to be in the ledger.
const manyFiles = 200

func (f fixture) loadSplits(columns []piece.Column, sources []tabledb.Source, splits []piece.Split) tabledb.Load {
	return ok(f.CommitLoad(f.ctx, ok(f.offer("a", plainly, sources...)), columns, splits))
}

func noRetry(context.Context, *tabledb.ListError) bool { return false }

func (f fixture) scan(filter between) ([]piece.Split, error) {
	return f.Lists().Scan(f.ctx, ok(f.Table(f.ctx, "t")).Loads, filter, noRetry)
}

func (f fixture) ledgerBytes() int {
	f.trimLogs()
	return f.bytesWithLogs()
}

func (f fixture) bytesWithLogs() (bytes int) {
	for _, kv := range ok(f.kv.Get(f.ctx, "", clientv3.WithPrefix())).Kvs {
		bytes += len(kv.Key) + len(kv.Value)
	}
	return bytes
}

func TestTheLedgerDoesNotGrowWithSplitsOrFiles(t *testing.T) {
	f := setUp(t)
	random, columns, more := rand.NewChaCha8([32]byte{}), slices.Clone(timed), []piece.Stats{}
	for len(columns) < 100 {
		name, sketch := fmt.Sprint("column_", len(columns)), make(piece.Sketch, 64)
		ok(random.Read(sketch))
		columns = append(columns, piece.Column{Name: name, Type: "VARCHAR"})
		more = append(more, piece.Stats{Column: name, Min: fmt.Sprint("a", random.Uint64()), Max: fmt.Sprint("z", random.Uint64()), Sketch: sketch})
	}
	var costs, logged []int
	for day, count := range []int{1, manyFiles, 3000} { // the first pays for the table's head
		splits, before := daySplits(day, count), f.ledgerBytes()
		for i := range splits {
			splits[i].Stats = append(splits[i].Stats, more...)
		}
		f.loadSplits(columns, filesOf(day, count), splits)
		untrimmed := f.bytesWithLogs()
		costs = append(costs, f.ledgerBytes()-before)
		logged = append(logged, untrimmed-f.bytesWithLogs())
	}
	if logged[2] > logged[1]+500 || logged[2] > 16<<10 {
		t.Errorf("loads of 1, %d and 3,000 splits and files cost their site's log %v bytes", manyFiles, logged)
	}
	// The reference night has 35 such loads, and a budget of 5 MB.
	if t.Logf("the loads cost %v bytes", costs); costs[2] > costs[1]+500 || costs[2] > 16<<10 {
		t.Errorf("loads of 1, %d and 3,000 splits and files cost the ledger %v bytes", manyFiles, costs)
	}
}

func TestAJobReadsNoMoreListsAsNightsAreKept(t *testing.T) {
	f := setUp(t)
	const splits = 3*splitlist.PageSplits + 10
	for day := range 8 {
		f.loadSplits(timed, filesOf(day, 1), daySplits(day, splits))
		for _, c := range []struct {
			filter        between
			splits, reads int
		}{
			{between{"day", day, day}, splits, 1},                   // the index alone
			{between{"at", day*1e6 + 1500, day*1e6 + 1600}, 102, 2}, // and one page
			{between{"at", day * 1e6, 1e9}, splits, 1},              // no page, since none has a split to skip
			{between{"day", 99, 99}, 0, 0},
			{between{"day", 0, 99}, (day + 1) * splits, day + 1},
		} {
			before := f.disks.Reads()
			f.same([]any{c.filter, len(ok(f.scan(c.filter))), f.disks.Reads() - before}, []any{c.filter, c.splits, c.reads})
		}
	}
	// A load of two days far apart is not read for those in between.
	f.loadSplits(timed, slices.Concat(filesOf(10, 1), filesOf(20, 1)), slices.Concat(daySplits(10, 1), daySplits(20, 1)))
	before := f.disks.Reads()
	f.same([]any{len(ok(f.scan(between{"day", 15, 15}))), f.disks.Reads() - before}, []any{0, 0})
}

func TestPruningByLoadsAndPagesKeepsJustWhatJudgingEachSplitWould(t *testing.T) {
	f := setUp(t)
	random := rand.New(rand.NewPCG(3, 4))
	var all []piece.Split
	for load, size := range []int{1, 700, splitlist.PageSplits, 30, 2500, 512} {
		days := []int{2 * load, 2*load + 1}
		splits := slices.Concat(daySplits(days[0], size), daySplits(days[1], size))
		switch odd := &splits[random.IntN(len(splits))]; load % 3 {
		case 1:
			odd.Stats = nil
		case 2:
			odd.Stats[1] = piece.Stats{Column: "at", Nulls: odd.Rows}
		}
		id := f.loadSplits(timed, slices.Concat(filesOf(days[0], 1), filesOf(days[1], 1)), splits).ID
		for _, s := range splits {
			s.Owner = id
			all = append(all, s)
		}
	}
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: "day=8"}, 0))
	all = slices.DeleteFunc(all, func(s piece.Split) bool { return s.Partition == "day=8" })
	compare := func(filter between) {
		var want []piece.Split
		for i, verdict := range ok(filter.Judge(f.ctx, all)) {
			if s := all[i]; !verdict.Skip {
				s.Stats, s.Meets = nil, verdict.Meets
				want = append(want, s)
			}
		}
		got := ok(f.scan(filter))
		for i := 0; i < min(len(got), len(want)) && filter.column == "at"; i++ {
			want[i].Meets &= got[i].Meets // a page that is not read may miss a term that its splits meet
		}
		if len(got) != len(want) || len(got) > 0 && !reflect.DeepEqual(got, want) {
			t.Fatalf("%+v keeps %d splits, want %d, or not the same ones", filter, len(got), len(want))
		}
	}
	for day := range 12 {
		compare(between{"day", day, day + random.IntN(2)})
		from := day*1e6 + random.IntN(1500)
		compare(between{"at", from, from + []int{0, 600, 2e6}[day%3]})
	}
	// A column that was dropped reads as NULL, whatever its old bounds say.
	f.is(f.DropColumn(f.ctx, "t", "at", 0), nil)
	for i := range all {
		all[i].Stats, all[i].Hidden = nil, []string{"at"}
	}
	compare(between{"at", 0, 5})
}

func TestALostListIsNeverAnEmptyOne(t *testing.T) {
	f := setUp(t)
	load := f.loadSplits(timed, filesOf(1, 1), daySplits(1, splitlist.PageSplits+1))
	_, files, _ := f.Lists().Stored(f.ctx, load)
	fate := ok(f.Fate(f.ctx, load.ID))
	f.same([]any{len(files), load.Splits.Files, fate.Keeps(files[0].Hash), fate.Keeps(files[1].Hash), len(fate.Files)}, []any{2, 2, true, true, splitlist.PageSplits + 3})
	page, index := ok(f.disks.At("a").Get(f.ctx, "", files[0], "a")), ok(f.disks.At("a").Get(f.ctx, "", files[1], "a"))

	f.disks.Erase("a")
	f.is(errOf(f.Splits(f.ctx, load)), tabledb.ErrListLost)
	f.is(errOf(f.scan(between{"day", 1, 1})), tabledb.ErrListLost)
	f.is(errOf(f.Fate(f.ctx, load.ID)), tabledb.ErrListLost) // so nothing is deleted

	// The files come back one by one, and the scan goes on from where it was.
	back, before := map[piece.File][]byte{files[0]: page, files[1]: index}, f.disks.Reads()
	splits := ok(f.Lists().Scan(f.ctx, []tabledb.Load{load}, between{"at", 1e6 + 2, 2e6}, func(ctx context.Context, lost *tabledb.ListError) bool {
		return f.disks.At("a").Put(ctx, lost.Load, back[lost.File]) == nil
	}))
	f.same([]any{len(splits), f.disks.Reads() - before}, []any{splitlist.PageSplits, 4})
}

func TestALongListOfFilesOutlivesItsSite(t *testing.T) {
	f := setUp(t)
	files := filesOf(1, manyFiles)
	old := f.add("a", plainly, files...)
	list, isFile := old.Sources.File()
	f.same([]any{isFile, f.blobs(), ok(f.at("b").Fate(f.ctx, old.ID)).Files}, []any{true, 0, map[piece.Hash]bool{list.Hash: true}})

	f.disks.Erase("a")
	f.is(errOf(f.offer("b", plainly, files[77])), core.ErrInvalid)
	restored := slices.Clone(files)
	for i := range restored {
		restored[i] = at(uint64(i+1), "day=1", fmt.Sprint(1, " ", i))
	}
	f.is(errOf(f.offerLost(restored[1:]...)), core.ErrInvalid)
	begun := ok(f.offerLost(restored...))
	ok(f.commit(begun, numbers))
	f.same([]any{begun.Heals, f.rows("t"), ok(f.offer("a", plainly, files...)).ID, ok(f.offer("a", plainly, restored...)).ID}, []any{true, manyFiles, "", ""})
}

func TestNoFileIsTakenForNewWhileAListOfFilesCannotBeRead(t *testing.T) {
	f := setUp(t)
	files, appending := filesOf(1, manyFiles), tabledb.Intent{Append: true}
	old := f.add("a", plainly, files...)
	f.disks.Erase("a")
	f.disks.Erase(ledgertest.MirrorSite)
	f.is(errOf(f.offer("a", plainly, files...)), tabledb.ErrListLost)
	f.is(errOf(f.offer("a", appending, files...)), tabledb.ErrListLost)
	// Another partition's files need only the loader's word, and the error names both remedies.
	_, err := f.offer("a", plainly, filesOf(2, 1)...)
	f.same([]bool{strings.Contains(err.Error(), "--append"), strings.Contains(err.Error(), "--load "+string(old.ID))}, []bool{true, true})
	f.add("a", appending, filesOf(2, 1)...)
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Load: old.ID}, 0))
	f.add("a", plainly, files...)
	f.same(f.rows("t"), manyFiles+1)
}

func TestAListThatCannotBeDecodedCountsAsLost(t *testing.T) {
	f := setUp(t)
	splits, deep := daySplits(1, 1), piece.Field{Name: "k", Type: "BIGINT"}
	for range 200 { // more levels than a list may have
		deep = piece.Field{Name: "k", Type: piece.ListField, Fields: []piece.Field{deep}}
	}
	splits[0].Origin = &piece.Origin{Name: "file", InPlace: true, Table: &piece.TableFile{Schema: &piece.Schema{Fields: []piece.Field{deep}}}}
	load := f.loadSplits(timed, filesOf(1, 1), splits)
	_, _, err := f.Lists().Stored(f.ctx, load)
	f.is(err, tabledb.ErrListLost)
	f.is(errOf(f.scan(between{"day", 1, 1})), splitlist.ErrMalformed) // for which a job fails at once
}
