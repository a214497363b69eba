package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
)

// at is a file with some content, at a path.
func at(path uint64, partition, content string) tabledb.Source {
	return tabledb.Source{ID: piece.Name(path, content), Partition: partition, Fingerprint: tabledb.Fingerprint{Content: piece.Name(content), Paths: []uint64{path}}}
}

func (f fixture) offer(site piece.Site, intent tabledb.Intent, sources ...tabledb.Source) (tabledb.Loading, error) {
	return f.BeginLoad(f.ctx, "t", piece.Node(site+"/0"), tabledb.Offer{Sources: sources, Intent: intent})
}

func (f fixture) add(site piece.Site, intent tabledb.Intent, sources ...tabledb.Source) tabledb.Load {
	return ok(f.commit(ok(f.offer(site, intent, sources...)), numbers))
}

// offerLost offers files at a site whose nodes have nothing, as far as its lead can see.
func (f fixture) offerLost(sources ...tabledb.Source) (tabledb.Loading, error) {
	return f.BeginLoad(f.ctx, "t", "a/0", tabledb.Offer{Sources: sources, Lost: func(_ context.Context, loads []tabledb.Load) (lost []tabledb.LoadPartition, _ error) {
		for _, load := range loads {
			for _, p := range load.Partitions {
				lost = append(lost, tabledb.LoadPartition{Load: load.ID, Partition: p.Name})
			}
		}
		return lost, nil
	}})
}

var (
	plainly   = tabledb.Intent{}
	replacing = tabledb.Intent{Replace: []string{"day=1"}, DropUnmatched: true}
)

func TestOfTwoLoadsThatRaceWithLikeFilesOnlyOneIsCommitted(t *testing.T) {
	f := setUp(t)
	first := ok(f.offer("a", plainly, at(1, "day=1", "x")))
	rivals := []tabledb.Loading{
		ok(f.offer("a", plainly, at(2, "day=1", "x"))), ok(f.offer("a", plainly, at(1, "day=1", "grown"))),
		ok(f.offer("a", plainly, at(2, "day=2", "x"))), ok(f.offer("b", plainly, at(1, "day=1", "x"))),
		ok(f.offer("a", tabledb.Intent{Append: true}, at(1, "day=1", "x"))), ok(f.offer("a", replacing, at(1, "day=1", "x"))),
	}
	stranger := ok(f.offer("b", plainly, at(1, "day=1", "y")))
	ok(f.commit(first, numbers))
	for _, rival := range rivals {
		f.is(errOf(f.commit(rival, numbers)), core.ErrChanged)
	}
	ok(f.commit(stranger, numbers))
	f.same(f.rows("t"), 2)
}

func TestALoadBeginsAgainIfFilesThatItPassedOverAreDropped(t *testing.T) {
	f := setUp(t)
	retired, old, fresh := at(1, "day=0", "retired"), at(2, "day=1/hour=1", "old"), at(3, "day=1/hour=2", "fresh")
	for _, c := range []struct {
		drop  tabledb.Selection
		fresh tabledb.Source
		want  error
	}{
		{tabledb.Selection{Partition: "day=1"}, fresh, core.ErrChanged},
		{tabledb.Selection{}, at(4, "day=2", "next"), core.ErrChanged},
		{tabledb.Selection{Partition: "day=0"}, fresh, nil},
	} {
		f.add("a", plainly, retired, old)
		begun := ok(f.offer("a", plainly, retired, old, c.fresh))
		ok(f.DropAsOf(f.ctx, "t", c.drop, 0))
		ok(f.Tidy(f.ctx))
		f.is(errOf(f.commit(begun, numbers)), c.want)
	}
}

func TestOnlyARerunWithAllItsPathsSupersedesAKilledLoad(t *testing.T) {
	f := setUp(t)
	ok(0, f.Declare(f.ctx, "t", tabledb.Declaration{Sites: []piece.Site{"a"}, SealBy: []string{"day"}}))
	f.command(1).begin("day=1/n=1", "day=1/n=2")
	f.command(1).succeed("day=1/n=1", "day=1/n=2", "day=1/n=3")
	f.is(f.Seal(f.ctx, "t", tabledb.Seal{Site: "a", Partition: "day=1"}), nil)

	f.command(1).begin("day=2/n=1", "day=2/n=2")
	f.command(1).succeed("day=2/n=1")
	f.is(f.Seal(f.ctx, "t", tabledb.Seal{Site: "a", Partition: "day=2"}), core.ErrLoading)
}

func TestASiteThatMayOnlyHealOpensNoOtherLoad(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "x"))
	leaving := errors.New("the site is leaving")
	f.is(errOf(f.BeginLoad(f.ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{at(2, "day=2", "y")}, OnlyHeal: leaving})), leaving)
	table := ok(f.Table(f.ctx, "t"))
	f.same([]int{len(table.Loads), len(table.Loading)}, []int{1, 0})
	f.same(f.owed("a"), []string{"day=2"})

	f.add("b", plainly, at(2, "day=2", "y"))
	f.same(f.owed("a"), []string{"day=2"})
	ok(0, f.Forgo(f.ctx, "t", "a", tabledb.Waiver{}))
	f.same(f.owed("a"), []string{})
}

func TestAReplacementSparesALoadThatEndedWhileItRan(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "x"))
	begun := ok(f.offer("a", replacing, at(1, "day=1", "fixed")))
	f.add("a", plainly, at(2, "day=1", "hourly"))
	f.is(errOf(f.commit(begun, numbers)), core.ErrFenced)
	f.add("a", replacing, at(1, "day=1", "fixed"), at(2, "day=1", "hourly"))
	f.same(f.rows("t"), 2)
}

func TestAReplacementIsOneVersionAndItsOldRowsStayForADay(t *testing.T) {
	f := setUp(t)
	old := f.add("a", plainly, at(1, "day=1", "x"), at(2, "day=1", "y"), at(3, "day=2", "z"))
	before := f.submit("before", "", "t")
	begun := ok(f.offer("a", replacing, at(1, "day=1", "fixed")))
	f.loseNextAnswer(func() {})
	fix := ok(f.commit(begun, numbers))
	during := f.submit("during", "", "t")
	f.loseNextAnswer(func() {})
	f.same(ok(f.Revert(f.ctx, "t", fix.ID, "a/0", false)).Rows, 2)
	f.same([]any{rowsOf(ok(f.Pinned(f.ctx, before.Pin...))[0]), rowsOf(ok(f.Pinned(f.ctx, during.Pin...))[0]), f.rows("t")}, []any{3, 2, 3})
	f.is(errOf(f.Revert(f.ctx, "t", "", "a/0", false)), core.ErrNotFound)
	f.is(f.ReleaseReplaced(f.ctx, time.Now().Add(time.Minute)), nil)
	f.same(f.life(fix.ID), ledger.Kept)
	ok(f.publish(before))
	ok(f.publish(during))
	f.same(f.life(fix.ID), ledger.Dead)

	fix = f.add("a", replacing, at(1, "day=1", "fixed"))
	keeps := func() bool { return ok(f.Fate(f.ctx, old.ID)).Keeps(hash(at(1, "", "x").ID.String())) }
	f.is(f.ReleaseReplaced(f.ctx, time.Now().Add(-tabledb.RevertFor)), nil)
	ok(f.Tidy(f.ctx))
	f.same(keeps(), true)
	f.is(f.ReleaseReplaced(f.ctx, time.Now().Add(time.Minute)), nil)
	f.same(keeps(), false)
	f.is(errOf(f.Revert(f.ctx, "t", fix.ID, "a/0", false)), core.ErrNotFound)
	f.same(f.rows("t"), 2)
}

func TestAReplacementIsRememberedOnceItsOldRowsAreLetGo(t *testing.T) {
	f := setUp(t)
	version := func() int64 { return ok(f.Table(f.ctx, "t")).Version }
	f.add("a", plainly, at(1, "day=1", "x"), at(3, "day=2", "z"))
	first := version()
	f.add("a", replacing, at(1, "day=1", "fixed"))
	second := version()
	mistake := f.add("a", tabledb.Intent{Replace: []string{"day=2"}}, at(3, "day=2", "wrong"))
	third := version()
	ok(f.Revert(f.ctx, "t", mistake.ID, "a/0", false))
	f.is(f.ReleaseReplaced(f.ctx, time.Now().Add(time.Minute)), nil)
	for pinned, want := range map[int64][]string{first: {"day=1"}, second: nil, third: {"day=2"}, version(): nil} {
		removed, all := ok(f.Table(f.ctx, "t")).RemovedSince(pinned).Partitions()
		f.same([]any{removed, all}, []any{want, false})
	}

	f.add("a", tabledb.Intent{Replace: []string{"day=2"}}, at(3, "day=2", "right")) // of the rows that the revert brought back
	f.is(f.ReleaseReplaced(f.ctx, time.Now().Add(time.Minute)), nil)
	removed, _ := ok(f.Table(f.ctx, "t")).RemovedSince(second).Partitions()
	f.same(removed, []string{"day=2"})
}

func TestHealingWhatWasOnlyOutOfReachDoublesNothing(t *testing.T) {
	f := setUp(t)
	old := f.add("a", plainly, at(1, "day=1", "x"), at(2, "day=1", "x"), at(3, "day=2", "y"))
	running := f.submit("r", "", "t")
	restored := []tabledb.Source{at(11, "day=1", "x"), at(12, "day=1", "x"), at(14, "day=3", "new")}
	begun, rival := ok(f.offerLost(restored...)), ok(f.offerLost(restored...))
	f.same([]any{begun.Heals, len(begun.Sources), len(begun.Later)}, []any{true, 2, 1})

	other := begun
	other.SourcesHash[0]++
	f.is(errOf(f.commit(other, numbers)), core.ErrInvalid)
	f.is(errOf(f.CommitLoad(f.ctx, begun, numbers, []piece.Split{{Partition: "day=1", Rows: 3}})), core.ErrInvalid)

	seen := ok(f.Table(f.ctx, "t")).Version
	f.loseNextAnswer(func() {})
	ok(f.commit(begun, numbers))
	f.is(errOf(f.commit(rival, numbers)), core.ErrChanged)
	pinned := ok(f.Pinned(f.ctx, running.Pin...))[0]
	f.same([]any{f.rows("t"), rowsOf(pinned), pinned.Loads[0].ID}, []any{3, 3, old.ID})

	// A drop that was sent before the healing means these rows too.
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: "day=1"}, seen))
	f.same(f.rows("t"), 1)
}

func TestAReplacementThatWasHealedIsRevertedByEitherID(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "x"), at(2, "day=1", "y"), at(3, "day=2", "z"))
	for i := range 2 {
		fixed := at(1, "day=1", fmt.Sprint("fixed ", i))
		fix := f.add("a", replacing, fixed)
		begun := ok(f.offerLost(fixed, at(3, "day=2", "z")))
		f.same([]any{len(begun.Sources), len(begun.Later)}, []any{1, 1})
		healed := ok(f.commit(begun, numbers))
		ok(f.Tidy(f.ctx))
		f.same(ok(f.Revert(f.ctx, "t", []piece.Owner{fix.ID, healed.ID}[i], "a/0", false)).Rows, 2)
		f.same(f.rows("t"), 3)
	}
}

func TestRowsThatMovedToAnHeirAreKnownThereAndKeepTheirColumnDropped(t *testing.T) {
	f := setUp(t)
	both := append([]piece.Column{{Name: "note", Type: "VARCHAR"}}, numbers...)
	ok(f.commit(ok(f.offer("a", plainly, at(1, "day=1", "x"))), both))
	fix := ok(f.commit(ok(f.offer("a", replacing, at(1, "day=1", "fixed"))), both))
	f.is(f.DropColumn(f.ctx, "t", "note", 0), nil)
	f.is(f.at("b").CommitMove(f.ctx, fix, ok(f.BeginEmpty(f.ctx, "t", "b/0"))), nil)

	f.same(ok(f.Splits(f.ctx, ok(f.Table(f.ctx, "t")).Loads[0]))[0].Hidden, "[note]")
	f.same(ok(f.offer("b", plainly, at(1, "day=1", "fixed"))).ID, "")
	f.is(errOf(f.offer("b", plainly, at(2, "day=1", "fixed"))), core.ErrInvalid)
	f.same(ok(f.offer("a", plainly, at(1, "day=1", "fixed"))).ID, "")
	f.is(errOf(f.offer("a", plainly, at(2, "day=1", "fixed"))), core.ErrInvalid)
	f.is(errOf(f.Revert(f.ctx, "t", fix.ID, "a/0", false)), core.ErrNotFound)
}

func TestALateCopyOfAColumnsDropSparesItsNamesake(t *testing.T) {
	f := setUp(t)
	both := append([]piece.Column{{Name: "note", Type: "VARCHAR"}}, numbers...)
	ok(f.commit(ok(f.offer("a", plainly, at(1, "", "x"))), both))
	seen := ok(f.Table(f.ctx, "t")).Version
	f.is(f.DropColumn(f.ctx, "t", "note", seen), nil)
	ok(f.commit(ok(f.offer("a", plainly, at(2, "", "y"))), both))
	f.is(f.DropColumn(f.ctx, "t", "note", seen), nil)
	f.same(len(ok(f.Table(f.ctx, "t")).Columns), 2)
}

// night is one partition's files. They are too many for the load's marks to name them all.
func night(n int) (sources []tabledb.Source) {
	for i := range 40 {
		sources = append(sources, at(uint64(n*100+i)*0x9e3779b97f4a7c15, fmt.Sprint("day=", n), fmt.Sprint(n, " ", i)))
	}
	return sources
}

func TestALoadReadsABoundedPartOfALongHistory(t *testing.T) {
	f := setUpWithin(t, 10*time.Minute)
	const nights = 130
	for n := range nights {
		f.add("a", plainly, night(n)...)
	}
	cold, before := f.at("a"), f.kv.calls.Load()+int64(f.disks.Reads())
	ok(ledgertest.Loader{Ledger: cold}.BeginLoad(f.ctx, "t", "a/0", tabledb.Offer{Sources: night(nights)}))
	if calls := f.kv.calls.Load() + int64(f.disks.Reads()) - before; calls >= nights-10 {
		t.Errorf("a load made %d calls to the ledger or reads of lists after %d nights", calls, nights)
	}
	// The oldest folder is still known under another date, and any one file of a recent one.
	renamed := night(0)
	for i := range renamed {
		renamed[i].Partition = "day=999"
	}
	f.is(errOf(f.offer("a", plainly, renamed...)), core.ErrInvalid)
	for _, s := range night(nights - 50) {
		f.is(errOf(f.offer("b", plainly, s)), core.ErrInvalid)
	}
}

// BenchmarkNinetiethNight begins a load of 20,000 text files, at a node that has read nothing yet.
func BenchmarkNinetiethNight(b *testing.B) {
	const files, rowsPerFile = 20_000, 1_000_000
	member, self := ledgertest.Client(b), ok(ok(pki.NewAuthority()).Issue("a/0"))
	random, disks := rand.New(rand.NewPCG(1, 1)), new(ledgertest.Disks)
	offer := func(night int) (o tabledb.Offer) {
		for i := range files {
			s := at(random.Uint64(), fmt.Sprint("day=", night), fmt.Sprint(night, " ", i))
			s.Fingerprint.Name, s.Fingerprint.FirstRow = random.Uint64(), random.Uint64()
			for row, hash := 0, uint64(0); row < tabledb.SampleRows; row++ {
				hash += random.Uint64N(math.MaxUint64 / rowsPerFile)
				s.Fingerprint.Sample = append(s.Fingerprint.Sample, hash)
			}
			o.Sources = append(o.Sources, s)
		}
		return o
	}
	for night := 1; night <= 90; night++ {
		book, o, began := ledgertest.Open(member, self, disks.At("a"), 1), offer(night), time.Now()
		begun := ok(ledgertest.Loader{Ledger: book}.BeginLoad(b.Context(), "t", "a/0", o))
		if night == 1 || night == 10 || night == 90 {
			b.ReportMetric(time.Since(began).Seconds(), fmt.Sprint("s/night-", night))
		}
		b.ReportMetric(float64(ok(ledgertest.Loader{Ledger: book}.CommitLoad(b.Context(), begun, numbers, nil)).Sources.Size)/files, "B/file")
	}
}

func TestAReplacementSparesThePartitionsFilesInAFolderThatItWasNotGiven(t *testing.T) {
	f := setUp(t)
	in := func(folder, name, content string) tabledb.Source {
		path := "/data/" + folder + "/day=1/" + name
		s := at(xxh3.HashString(path), "day=1", content)
		s.Path, s.Fingerprint.Name = path, xxh3.HashString(name)
		return s
	}
	north, south, replace := in("north", "0.csv", "n"), in("south", "0.csv", "s"), tabledb.Intent{Replace: []string{"day=1"}}
	f.add("a", plainly, north, south)
	for _, alone := range []tabledb.Source{north, in("north", "0.csv", "fixed"), in("north", "1.csv", "written again")} {
		f.is(errOf(f.offer("a", replace, alone)), core.ErrInvalid)
		ok(f.offer("a", replacing, alone))
	}
	ok(f.offer("a", replace, in("north", "0.csv", "fixed"), south))
	ok(f.offer("a", replace, in("north", "0.csv", "fixed"), in("north", "moved.csv", "s")))
	f.is(errOf(f.offer("a", replace, in("corrected", "all.csv", "both"))), core.ErrInvalid)
	ok(f.offer("a", replacing, in("corrected", "all.csv", "both")))
}

func TestHealingManyLoadsOffersEachFileOnlyTwice(t *testing.T) {
	f := setUp(t)
	var all []tabledb.Source
	for day := range 6 {
		f.add("a", plainly, filesOf(day, 2)...)
		all = append(all, filesOf(day, 2)...)
	}
	twins := []tabledb.Source{at(1, "day=9", "equal"), at(2, "day=9", "equal")}
	f.add("a", plainly, twins[0])
	f.add("a", tabledb.Intent{Append: true}, twins[1])
	f.add("a", plainly, filesOf(10, 1)...)
	first := ok(f.offerLost(slices.Concat(all, twins, filesOf(10, 1), filesOf(11, 1))...))
	ok(f.commit(first, numbers))
	f.same(first.LaterHeals, []int{2, 2, 2, 2, 2, 2})
	later := first.Later
	for _, files := range first.LaterHeals {
		begun := ok(f.offerLost(later[:files]...))
		f.same([]any{begun.Heals, len(begun.Sources), len(begun.Later)}, []any{true, files, 0})
		ok(f.commit(begun, numbers))
		later = later[files:]
	}
	f.same([]any{len(later), f.rows("t")}, []any{3, 15}) // the twins, and the new file
}
