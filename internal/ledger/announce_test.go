package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// owed lists the partitions of a site's failed loads of table t.
func (f fixture) owed(site piece.Site) (partitions []string) {
	for _, s := range ok(f.Table(f.ctx, "t")).Failures(site) {
		partitions = append(partitions, s.Partitions...)
	}
	return slices.Sorted(slices.Values(partitions))
}

// A command is a run of a loader at site a, which was given one folder. That has one file in each partition.
type command struct {
	fixture
	notice tabledb.Notice
	folder uint64
	// bytes stands for what the files hold. Each command finds others, as if they were mended, unless a test says otherwise.
	bytes string
}

func (f fixture) command(folder uint64) command {
	run := tabledb.Run{Announcement: f.NewRun(f.ctx, "t"), LoaderName: "dock"}
	return command{f, tabledb.Notice{Run: run, Table: "t", Loader: "a/0", Covered: []uint64{folder}}, folder, string(run.Announcement)}
}

func (c command) source(partition string) tabledb.Source {
	s := at(xxh3.HashStringSeed(partition, c.folder), partition, c.bytes+partition)
	s.Fingerprint.Stamp, s.Path = xxh3.HashString(c.bytes), fmt.Sprintf("/%d/%s/a.csv", c.folder, partition)
	return s
}

// tell says that the command has reached a stage, and has found its file in each of some partitions, or has yet to search those.
func (c command) tell(stage tabledb.Stage, partitions ...string) tabledb.Balance {
	return ok(c.Announce(c.ctx, c.noticeOf(stage, partitions...)))
}

func (c command) noticeOf(stage tabledb.Stage, partitions ...string) tabledb.Notice {
	c.notice.Stage = stage
	for _, name := range partitions {
		s, found := c.source(name), tabledb.Finding{Partition: name, Folder: fmt.Sprint("/", c.folder)}
		file := tabledb.FoundFile{Path: s.Fingerprint.Paths[0], Stamp: s.Fingerprint.Stamp, Name: s.Path}
		if stage == tabledb.Loaded {
			file.Content = s.Fingerprint.Content
		}
		if stage == tabledb.Searching {
			found.Unsearched = []tabledb.Unsearched{{Within: []uint64{c.folder}}}
		} else {
			found.Listed = []tabledb.FoundFile{file}
		}
		c.notice.Found = append(c.notice.Found, found)
	}
	return c.notice
}

// begin has the command find its files, and offer them.
func (c command) begin(partitions ...string) tabledb.Loading {
	c.tell(tabledb.Found, partitions...)
	offer := tabledb.Offer{Run: c.notice.Run}
	for _, name := range partitions {
		offer.Sources = append(offer.Sources, c.source(name))
	}
	return ok(c.BeginLoad(c.ctx, "t", c.notice.Loader, offer))
}

func (c command) succeed(partitions ...string) tabledb.Balance {
	ok(c.commit(c.begin(partitions...), numbers))
	return c.tell(tabledb.Loaded, partitions...)
}

// expire gives up every open load, as the site does once their loaders have been silent.
func (f fixture) expire() {
	for _, open := range f.loading() {
		ok(0, f.InterruptLoad(f.ctx, open.ID))
	}
}

func TestALoaderThatIsKilledWhileItSearchesOwesEveryPartition(t *testing.T) {
	f := setUp(t)
	const day = "day=2027-01-04"
	f.load("t", "a", file{"x", day})
	seal := func() error { return f.Seal(f.ctx, "t", tabledb.Seal{Site: "a", Partition: day}) }
	killed := f.command(1)
	killed.tell(tabledb.Searching, "")
	f.is(seal(), core.ErrLoading)
	ok(0, f.InterruptLoad(f.ctx, killed.notice.Announcement))
	f.is(seal(), core.ErrInvalid)

	f.command(2).tell(tabledb.Loaded, day)
	f.is(seal(), core.ErrInvalid)
	f.command(1).tell(tabledb.Loaded, day)
	f.is(seal(), nil)
}

func TestNoticesMayComeLateTwiceAndOutOfOrder(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	open := func() (partitions []string) {
		for _, load := range f.loading() {
			partitions = append(partitions, fmt.Sprintf("%q", load.Partitions[0].Name))
		}
		return partitions
	}
	c := f.command(1)
	c.tell(tabledb.Found, "day=2")
	c.tell(tabledb.Searching, "")
	f.same(open(), []string{`"day=2"`})
	c.tell(tabledb.GaveUp, "day=2")
	c.tell(tabledb.Found, "day=2")
	f.same([][]string{open(), f.owed("a")}, [][]string{nil, {"day=2"}})

	ok(0, f.Forgo(f.ctx, "t", "a", tabledb.Waiver{}))
	c.tell(tabledb.GaveUp, "day=2") // from a node that was down
	f.same(len(f.owed("a")), 0)
}

func TestASuccessMakesGoodOnlyTheFailuresThatBeganBeforeIt(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	slow, next := f.command(1), f.command(1)
	next.tell(tabledb.GaveUp, "day=2", "day=3")
	again := f.command(1)
	again.notice.Announcement = slow.tell(tabledb.Loaded, "day=2", "day=3").Again
	f.same(f.owed("a"), []string{"day=2", "day=3"})
	f.same(again.tell(tabledb.Loaded, "day=3").Again, "")
	f.same(f.owed("a"), []string{"day=2"})
}

func TestFailuresTakeLittleRoomAndForgetNoPartition(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	var all []string
	for folder := range uint64(50) {
		var hours []string
		for hour := range 2000 {
			at := time.Date(1990+int(folder)/2, time.Month(1+6*(folder%2)), 1, hour, 0, 0, 0, time.UTC)
			hours = append(hours, at.Format("year=2006/month=01/day=02/hour=15"))
		}
		all = append(all, hours[0], hours[1000], hours[len(hours)-1])
		f.command(1+folder).tell(tabledb.GaveUp, hours...)
	}
	owed := f.owed("a")
	if size := len(strings.Join(owed, "")); size > 24<<10 {
		t.Errorf("the names take %d bytes", size)
	}
	for _, hour := range all {
		if !slices.ContainsFunc(owed, func(name string) bool { return strings.HasPrefix(hour, name) }) {
			t.Errorf("%s is not owed", hour)
		}
	}
}

func TestASuccessEndsItsOwnLoadsWhoseBeginningWentUnanswered(t *testing.T) {
	f := setUp(t)
	c := f.command(1)
	offer := tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name("x"), Partition: "day=1"}}, Run: c.notice.Run}
	ok(f.BeginLoad(f.ctx, "t", "a/0", offer))
	ok(f.commit(ok(f.BeginLoad(f.ctx, "t", "a/0", offer)), numbers))
	another := ok(f.begin("t", "a", file{"y", "day=1"}))
	c.tell(tabledb.Loaded, "day=1")
	open := f.loading()
	f.same([]any{len(open), open[0].ID}, []any{1, another.ID})
}

func TestAFailureEndsItsOwnOpenLoadsSoThatTheyCanBeForgone(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	c := f.command(1)
	c.tell(tabledb.Found, "day=2")
	ok(f.BeginLoad(f.ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name("y"), Partition: "day=2"}}, Run: c.notice.Run}))
	another := ok(f.begin("t", "a", file{"z", "day=3"}))
	c.tell(tabledb.GaveUp, "day=2")
	f.same(f.owed("a"), []string{"day=2"})
	open := f.loading()
	f.same([]any{len(open), open[0].ID}, []any{1, another.ID})
}

func TestASilentLoadThatIsForgoneLeavesNoFailureUnlessItsLoaderReportsOne(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	killed, failing := f.command(1), f.command(2)
	left, _, stalled := killed.begin("day=2", "day=3"), failing.begin("day=4"), f.command(3).begin("day=5")
	forgone := tabledb.Waiver{Partitions: []string{"day=2", "day=4", "day=5"}}
	ok(0, f.Forgo(f.ctx, "t", "a", forgone, ok(f.OpenLoadsIn(f.ctx, "t", "a", forgone))...))
	ok(0, f.InterruptLoad(f.ctx, left.ID))
	ok(0, f.InterruptLoad(f.ctx, killed.notice.Announcement))
	f.same(f.owed("a"), []string{"day=3"})
	failing.tell(tabledb.GaveUp, "day=4")
	f.same(f.owed("a"), []string{"day=3", "day=4"})
	f.same(ok(f.commit(stalled, numbers)).Partitions[0].Name, "day=5")
}

func TestASealOrAForgoThatWasSentBeforeALoadDoesNotApplyToIt(t *testing.T) {
	const day = "day=2027-01-04"
	seal := tabledb.Seal{Site: "a", Partition: day}
	fail := func(f fixture) { f.command(1).tell(tabledb.GaveUp, day) }
	for name, c := range map[string]struct {
		load    func(fixture)
		request func(fixture, context.Context) error
	}{
		"seal":         {func(f fixture) { f.load("t", "a", file{"y", day}) }, func(f fixture, ctx context.Context) error { return f.Seal(ctx, "t", seal) }},
		"seal despite": {fail, func(f fixture, ctx context.Context) error { return f.SealDespiteFailure(ctx, "t", seal) }},
		"forgo":        {fail, func(f fixture, ctx context.Context) error { return f.Forgo(ctx, "t", "a", tabledb.Waiver{}) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			f.load("t", "a", file{"x", day})
			call := core.Call{ID: "1", Table: "t", Site: "a", Since: int64(f.tail("a").Position)}
			c.load(f)
			overtaken, is := errors.AsType[core.OvertakenError](c.request(f, call.Within(f.ctx)))
			f.same(is, true)

			f.load("t", "a", file{"z", "day=2027-01-05"}) // loads of other days must not keep a client that is still there from getting through
			call.Since = overtaken.Revision
			f.is(c.request(f, call.Within(f.ctx)), nil)
		})
	}
}

func TestOtherLoadersFailuresDoNotKeepTurningAForgoBack(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	f.command(1).tell(tabledb.GaveUp, "day=2")
	call := core.Call{ID: "1", Table: "t", Site: "a", Since: int64(f.tail("a").Position)}
	distant, beside := f.command(2), f.command(3)
	distant.notice.Loader, beside.notice.LoaderName = "b/0", "gate"
	distant.tell(tabledb.GaveUp, "day=2")
	beside.tell(tabledb.GaveUp, "day=3")

	f.is(f.Forgo(call.Within(f.ctx), "t", "a", tabledb.Waiver{Partitions: []string{"day=2"}}), nil)
	f.same([][]string{f.owed("a"), f.owed("b")}, [][]string{{"day=3"}, {"day=2"}})
	_, overtaken := errors.AsType[core.OvertakenError](f.Forgo(call.Within(f.ctx), "t", "a", tabledb.Waiver{}))
	f.same([]any{overtaken, f.owed("a")}, []any{true, []string{"day=3"}})
}

func TestASiteDoesNotOweTheFilesThatItHasHandedToAnHeir(t *testing.T) {
	f := setUp(t)
	c := f.command(1)
	f.handOver(f.add("a", plainly, c.source("day=1")), "b")
	c.tell(tabledb.GaveUp, "day=1", "day=2")
	f.same(f.owed("a"), []string{"day=2"})
}

func TestAnInheritedFileDoesNotStandForTheHeirsOwnOfThatName(t *testing.T) {
	f := setUp(t)
	f.handOver(f.add("b", plainly, f.command(1).source("day=1")), "a")
	f.command(1).tell(tabledb.GaveUp, "day=1")
	f.same(f.owed("a"), []string{"day=1"})

	f.command(1).tell(tabledb.GaveUp, "day=2")
	f.handOver(f.add("b", plainly, f.command(1).source("day=2")), "a")
	f.command(2).tell(tabledb.Loaded, "day=3")
	f.same(f.owed("a"), []string{"day=1", "day=2"})
}

func TestARefusalOfLoadedFilesIsNotGivenUntilItsCommandOwesNothing(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "rows"))
	c := f.command(1)
	c.tell(tabledb.Found, "day=2")
	copied := tabledb.Offer{Sources: []tabledb.Source{at(1, "day=1", "rows")}, Intent: tabledb.Intent{Options: "--null NA"}, Run: c.notice.Run}
	ctx, cancel := context.WithCancel(f.ctx)
	f.kv.leaderless.Store(true)
	f.kv.overtake.Store(new(func() { cancel() })) // for longer than the request may take
	f.is(errOf(f.BeginLoad(ctx, "t", "a/0", copied)), core.ErrUnavailable)

	f.kv.leaderless.Store(false)
	ok(0, f.InterruptLoad(f.ctx, c.notice.Announcement)) // and for longer than a load may be idle
	f.is(errOf(f.BeginLoad(f.ctx, "t", "a/0", copied)), core.ErrInvalid)
	c.tell(tabledb.Found, "day=2")
	c.tell(tabledb.GaveUp, "day=2")
	f.same(len(f.owed("a"))+len(f.loading()), 0)
}

// A draining site can only refuse its loaders, which may try again and again.
func TestAnAnnouncementHoldsNoDrainAndDoesNotOutliveASitesRemoval(t *testing.T) {
	f := setUp(t)
	f.load("t", "b", file{"x", "day=1"})
	ok(0, f.statusChanges().Put(f.ctx, "a", standing{1}))
	killed := f.command(1)
	killed.tell(tabledb.Searching, "")
	f.same(ok(f.StakeOf(f.ctx, "a")), ledger.Stake{})
	ok(0, f.Forgo(f.ctx, "t", "a", tabledb.Waiver{}, killed.notice.Announcement))
	f.is(f.removeIfEmpty("a"), nil)
	ok(0, f.ForgetSite(f.ctx, "a"))

	late := f.command(2).notice
	late.Found = []tabledb.Finding{{Listed: []tabledb.FoundFile{{Path: 1}}}}
	f.is(errOf(f.Announce(f.ctx, late)), core.ErrInvalid)                               // no lead there would ever give it up
	isKilled := func(l tabledb.Load) bool { return l.ID == killed.notice.Announcement } // it goes with the site's log
	f.same([]int{len(ok(f.OpenLoads(f.ctx))), len(slices.DeleteFunc(f.loading(), isKilled))}, []int{0, 0})
}

func TestARepeatMakesGoodAKilledLoadThatIsStillOpen(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	failing := f.command(1)
	killed, elsewhere, slow, _ := f.command(1).begin("day=2", "day=3"), f.command(2).begin("day=4"), f.command(1).begin("day=5"), failing.begin("day=6")
	f.command(1).tell(tabledb.Loaded, "day=2", "day=4", "day=5", "day=6") // it found other bytes there
	f.same(len(ok(f.OpenLoadsIn(f.ctx, "t", "a", tabledb.Waiver{Partitions: []string{"day=2", "day=5", "day=6"}}))), 0)
	f.same(ok(f.commit(slow, numbers)).Partitions[0].Name, "day=5")
	ok(0, f.InterruptLoad(f.ctx, killed.ID))
	ok(0, f.InterruptLoad(f.ctx, elsewhere.ID))
	failing.tell(tabledb.GaveUp, "day=6")
	f.same(f.owed("a"), []string{"day=3", "day=4"})
	f.expire()
	f.same(f.owed("a"), []string{"day=3", "day=4"})
}

func TestAKilledLoadIsNotOwedAfterItsRepeatsRowsAreDropped(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	killed := f.command(1).begin("day=2")
	f.command(1).succeed("day=2")
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: "day=2"}, 0))
	ok(0, f.InterruptLoad(f.ctx, killed.ID))
	f.same(len(f.owed("a"))+len(f.loading()), 0)
}

func TestASuccessMakesGoodOnlyTheCommandsWhoseSearchHadEnded(t *testing.T) {
	const day = "day=2027-01-04"
	announce := func(slow command) { slow.tell(tabledb.Searching, "") }
	expire := func(slow command) { ok(0, slow.InterruptLoad(slow.ctx, slow.notice.Announcement)) }
	fail := func(slow command) { slow.tell(tabledb.GaveUp, day) }
	die := func(slow command) { slow.tell(tabledb.Found, day); expire(slow) }
	for name, story := range map[string]struct{ searching, beforeSuccess, afterSuccess []func(command) }{
		"it fails first":                       {[]func(command){announce}, []func(command){fail}, nil},
		"it fails afterwards":                  {[]func(command){announce}, nil, []func(command){fail}},
		"it is killed afterwards":              {[]func(command){announce}, nil, []func(command){die}},
		"it is given up, and fails first":      {[]func(command){announce, expire}, []func(command){fail}, nil},
		"it is given up, and fails afterwards": {[]func(command){announce, expire}, nil, []func(command){fail}},
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			f.load("t", "a", file{"x", day})
			slow := f.command(1)
			play := func(steps []func(command)) {
				for _, step := range steps {
					step(slow)
				}
			}
			play(story.searching)
			quick := f.command(1) // the slow one may yet meet a file that this has not
			play(story.beforeSuccess)
			quick.tell(tabledb.Loaded, day)
			play(story.afterSuccess)
			f.same(f.owed("a"), []string{day})
			f.command(1).tell(tabledb.Loaded, day)
			f.same(len(f.owed("a"))+len(f.loading()), 0)
		})
	}
}

func TestTheLateCopyOfANoticeThatWasMadeGoodOwesNothing(t *testing.T) {
	for _, stage := range []tabledb.Stage{tabledb.Searching, tabledb.Found} {
		t.Run(fmt.Sprint("stage ", stage), func(t *testing.T) {
			f := setUp(t)
			f.load("t", "a", file{"x", "day=1"})
			killed := f.command(1)
			killed.tell(stage, "day=2")
			f.command(1).tell(tabledb.Loaded, "day=2")
			killed.tell(tabledb.Searching, "day=2")
			killed.tell(stage, "day=2")
			f.same(len(f.owed("a"))+len(f.loading()), 0)
		})
	}
}

func TestAFailureDoesNotTakeOverFromOneThatOverlappedIt(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	slow, quick := f.command(1), f.command(1)
	quick.tell(tabledb.GaveUp, "day=2")
	slow.tell(tabledb.GaveUp, "day=2")
	f.add("a", plainly, slow.source("day=2"))
	f.same(f.owed("a"), []string{"day=2"})
	f.add("a", tabledb.Intent{Append: true}, quick.source("day=2"))
	f.same(len(f.owed("a")), 0)
}

func TestALateNoticeThatSaysNothingNewLeavesTheTableAsItIs(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	c := f.command(1)
	c.tell(tabledb.Loaded, "day=1")
	before := []any{f.table().Version, f.tail("a").Changed}
	c.tell(tabledb.Found, "day=1")
	f.same([]any{f.table().Version, f.tail("a").Changed}, before)
}

func TestManyLoadersThatWereGivenUpOweNothingOnceAllHaveSucceeded(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=0"})
	var slow []command
	for i := range 40 {
		slow = append(slow, f.command(uint64(1+i)))
		slow[i].tell(tabledb.Found, fmt.Sprint("day=", i))
		ok(0, f.InterruptLoad(f.ctx, slow[i].notice.Announcement))
	}
	for i, c := range slices.Backward(slow) {
		f.same(slices.Contains(f.owed("a"), "day=0"), true)
		c.tell(tabledb.Loaded, fmt.Sprint("day=", i))
	}
	f.same(len(f.owed("a")), 0)
}

// A node that was paused handles a request long after its loader has given up, and the repeat has succeeded.
func TestANoticeThatComesAfterItsRepeatOwesOnlyWhatTheTableLacks(t *testing.T) {
	for stage, owed := range map[tabledb.Stage]int{tabledb.Searching: 1, tabledb.Found: 0, tabledb.GaveUp: 0} {
		t.Run(fmt.Sprint("stage ", stage), func(t *testing.T) {
			f := setUp(t)
			first, repeat := f.command(1), f.command(1)
			repeat.bytes = first.bytes
			repeat.succeed("day=1")
			for folder := range uint64(20) { // M723: no later success may crowd that one out
				f.command(2 + folder).succeed("day=2")
			}
			first.tell(stage, "day=1")
			f.expire()
			f.same(len(f.owed("a")), owed)
			f.command(1).tell(tabledb.Loaded, "day=1")
			f.same(len(f.owed("a")), 0)
		})
	}
}

func TestALateNoticeStillOwesWhatNoRepeatHasLoaded(t *testing.T) {
	f := setUp(t)
	repeat, wider, newer, otherFolder, otherSite := f.command(1), f.command(1), f.command(1), f.command(2), f.command(1)
	wider.bytes, otherFolder.bytes, otherSite.bytes, otherSite.notice.Loader = repeat.bytes, repeat.bytes, repeat.bytes, "b/0"
	repeat.succeed("day=2", "day=4", "day=5", "day=6")
	wider.tell(tabledb.GaveUp, "day=2", "day=3")
	newer.tell(tabledb.GaveUp, "day=4")
	otherFolder.tell(tabledb.GaveUp, "day=5")
	otherSite.tell(tabledb.GaveUp, "day=6")
	f.same([][]string{f.owed("a"), f.owed("b")}, [][]string{{"day=3", "day=4", "day=5"}, {"day=6"}})
}

func TestManyFailedCommandsOweNothingOnceEachHasBeenRepeated(t *testing.T) {
	tier.Slow(t)
	f := setUp(t)
	f.load("t", "a", file{"x", "day=0"})
	early := f.command(1)
	f.command(1).tell(tabledb.GaveUp, "day=1", "day=99")
	for i := uint64(2); i <= 600; i++ { // M723
		f.command(i).tell(tabledb.GaveUp, fmt.Sprint("day=", i))
	}
	for i := uint64(2); i <= 600; i++ {
		f.command(i).tell(tabledb.Loaded, fmt.Sprint("day=", i))
	}
	otherSite := f.command(1)
	otherSite.notice.Loader = "b/0"
	for _, c := range []command{early, otherSite, f.command(41)} {
		c.tell(tabledb.Loaded, "day=1", "day=99")
	}
	f.command(1).tell(tabledb.Loaded, "day=1")
	f.same(slices.Contains(f.owed("a"), "day=99"), true)
	f.command(1).tell(tabledb.Loaded, "day=1", "day=99")
	f.same(len(f.owed("a")), 0)
}

func TestOnlyItsOwnLoaderMakesGoodAFailureWithOtherBytes(t *testing.T) {
	const day = "day=2027-01-04"
	for name, fail := range map[string]func(command){
		"it failed":                   func(c command) { c.tell(tabledb.GaveUp, day) },
		"it was killed in its search": func(c command) { c.tell(tabledb.Searching, day) },
		"it was killed after that":    func(c command) { c.tell(tabledb.Found, day) },
		"it was killed as it loaded":  func(c command) { c.begin(day) },
	} {
		for loader, owed := range map[string]int{"another machine": 1, "dock": 0} {
			t.Run(name+", "+loader, func(t *testing.T) {
				f := setUp(t)
				f.load("t", "a", file{"x", "day=2027-01-01"})
				fail(f.command(1))
				next := f.command(1)
				next.notice.LoaderName = loader
				next.succeed(day)
				f.same(f.Seal(f.ctx, "t", tabledb.Seal{Site: "a", Partition: day}) == nil, owed == 0)
				f.expire()
				f.same(len(f.owed("a")), owed)
			})
		}
	}
}

func TestALoaderThatIsKilledAfterItsCommitOwesNothing(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=0"})
	first, c := f.command(1), f.command(1)
	first.bytes = c.bytes
	first.tell(tabledb.GaveUp, "day=1")
	ok(0, f.AbandonLoad(f.ctx, c.begin("day=1", "day=2").ID))
	f.same(f.owed("a"), []string{"day=1", "day=2"})
	ok(f.commit(c.begin("day=1", "day=2"), numbers))
	f.same(len(f.owed("a")), 0)
	f.expire()
	f.same(len(f.owed("a")), 0)
}

func TestASuccessThatIsReadAfterItsRowsWereDroppedDoesNotPayForThem(t *testing.T) {
	f := setUp(t)
	slow := f.command(1)
	ok(f.commit(slow.begin("day=1", "day=2"), numbers))
	f.dropRows(tabledb.Selection{Partition: "day=1"})
	reload := f.command(1)
	reload.bytes = slow.bytes
	reload.tell(tabledb.GaveUp, "day=1")
	slow.tell(tabledb.Loaded, "day=1", "day=2")
	f.same(f.owed("a"), []string{"day=1"})
}

func TestASuccessTellsWhatItsPartitionsAreStillOwedAndOneLoaderCanBeForgone(t *testing.T) {
	f := setUp(t)
	other := f.command(2)
	other.notice.LoaderName = "yard"
	other.tell(tabledb.GaveUp, "day=1", "day=2")
	f.command(3).tell(tabledb.GaveUp, "day=2")
	f.same(f.command(1).succeed("day=1", "day=3").Owing, "[loader yard owes 1 file of day=1, /2/day=1/a.csv]")
	f.is(f.Forgo(f.ctx, "t", "a", tabledb.Waiver{Loader: "yrd"}), core.ErrInvalid)
	ok(0, f.Forgo(f.ctx, "t", "a", tabledb.Waiver{Loader: "yard"}))
	f.same(f.table().Failures("a")[0].Owing, "[loader dock owes 1 file of day=2, /3/day=2/a.csv]")
}

func TestADebtThatWasSettledDoesNotComeBackWithALaterFailure(t *testing.T) {
	const day = "day=2027-01-04"
	for name, settle := range map[string]func(f fixture){
		"sealed, and the day dropped": func(f fixture) {
			ok(0, f.SealDespiteFailure(f.ctx, "t", tabledb.Seal{Site: "a", Partition: day}))
			f.dropRows(tabledb.Selection{Partition: day})
		},
		"the table dropped": func(f fixture) { f.dropRows(tabledb.Selection{}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			f.load("t", "a", file{"x", day}, file{"y", "day=2027-01-03"})
			f.command(1).tell(tabledb.GaveUp, day)
			settle(f)
			f.command(2).tell(tabledb.GaveUp, day)
			f.command(2).succeed(day)
			f.same(len(f.owed("a")), 0)
		})
	}
}
