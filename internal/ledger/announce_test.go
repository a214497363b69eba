package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"braid/internal/ledger"
	"braid/internal/piece"
)

// owed lists the partitions of a site's failed loads of table t.
func (f fixture) owed(site piece.Site) (partitions []string) {
	for _, s := range ok(f.Table(f.ctx, "t")).Failures(site) {
		partitions = append(partitions, s.Partitions...)
	}
	return slices.Sorted(slices.Values(partitions))
}

// A command is a run of a loader at site a, which was given one folder.
type command struct {
	fixture
	notice ledger.Notice
}

func (f fixture) command(folder uint32) command {
	run := ledger.Run{Announcement: f.NewRun(f.ctx, "t"), Roots: []uint32{folder}, Arguments: folder}
	return command{f, ledger.Notice{Run: run, Table: "t", Loader: "a/0", Began: time.Now(), Searched: run.Roots}}
}

// tell says that the command has reached a stage, and has found a new file in each of some partitions.
func (c command) tell(stage ledger.Stage, partitions ...string) {
	c.notice.Stage = stage
	for _, name := range partitions {
		c.notice.Found = append(c.notice.Found, ledger.Finding{Partition: name, Files: []uint32{ledger.OwedName(name, uint64(c.notice.Arguments), 1)}})
	}
	ok(0, c.Announce(c.ctx, c.notice))
}

func TestALoaderThatIsKilledWhileItSearchesOwesEveryPartition(t *testing.T) {
	f := setUp(t)
	const day = "day=2027-01-04"
	f.load("t", "a", file{"x", day})
	seal := func() error { return f.Seal(f.ctx, "t", ledger.Seal{Site: "a", Partition: day}) }
	killed := f.command(1)
	killed.tell(ledger.Searching, "")
	f.is(seal(), ledger.ErrLoading)
	ok(0, f.InterruptLoad(f.ctx, killed.notice.Announcement))
	f.is(seal(), ledger.ErrInvalid)

	f.command(2).tell(ledger.Loaded, day)
	f.is(seal(), ledger.ErrInvalid)
	f.command(1).tell(ledger.Loaded, day)
	f.is(seal(), nil)
}

func TestNoticesMayComeLateTwiceAndOutOfOrder(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	open := func() (partitions []string) {
		for _, load := range ok(f.Table(f.ctx, "t")).Loading {
			partitions = append(partitions, fmt.Sprintf("%q", load.Partitions[0].Name))
		}
		return partitions
	}
	c := f.command(1)
	c.tell(ledger.Found, "day=2")
	c.tell(ledger.Searching, "")
	f.same(open(), []string{`"day=2"`})
	c.tell(ledger.GaveUp, "day=2")
	c.tell(ledger.Found, "day=2")
	f.same([][]string{open(), f.owed("a")}, [][]string{nil, {"day=2"}})

	ok(0, f.Forgo(f.ctx, "t", "a", nil))
	c.tell(ledger.GaveUp, "day=2") // from a node that was down
	f.same(len(f.owed("a")), 0)
}

func TestASuccessMakesGoodOnlyTheFailuresThatBeganBeforeIt(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	slow, next := f.command(1), f.command(1)
	next.tell(ledger.GaveUp, "day=2", "day=3")
	slow.tell(ledger.Loaded, "day=2", "day=3")
	f.same(f.owed("a"), []string{"day=2", "day=3"})
	f.command(1).tell(ledger.Loaded, "day=3")
	f.same(f.owed("a"), []string{"day=2"})
}

func TestFailuresTakeLittleRoomAndForgetNoPartition(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	var all []string
	for folder := range uint32(50) {
		var hours []string
		for hour := range 2000 {
			at := time.Date(1990+int(folder)/2, time.Month(1+6*(folder%2)), 1, hour, 0, 0, 0, time.UTC)
			hours = append(hours, at.Format("year=2006/month=01/day=02/hour=15"))
		}
		all = append(all, hours[0], hours[1000], hours[len(hours)-1])
		f.command(1+folder).tell(ledger.GaveUp, hours...)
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
	offer := ledger.Offer{Sources: []ledger.Source{{ID: piece.Name("x"), Partition: "day=1"}}, Run: c.notice.Run}
	ok(f.BeginLoad(f.ctx, "t", "a/0", offer))
	ok(f.commit(ok(f.BeginLoad(f.ctx, "t", "a/0", offer)), numbers))
	another := ok(f.begin("t", "a", file{"y", "day=1"}))
	c.tell(ledger.Loaded, "day=1")
	open := ok(f.Table(f.ctx, "t")).Loading
	f.same([]any{len(open), open[0].ID}, []any{1, another.ID})
}

func TestALoadThatOvertakesItsDelayedNoticeIsStillOverlookedByAnEarlierPin(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	pinned := ok(f.Table(f.ctx, "t")).Version
	overlooked := func(pinned int64, site piece.Site) (partitions []string) {
		now, began, err := f.DelayedPast(f.ctx, ledger.Table{Name: "t", Version: pinned}, []piece.Site{site})
		_, loads := ok(now, err).Overlooked(pinned, slices.Collect(maps.Keys(began)))
		for _, load := range loads {
			partitions = append(partitions, load.Partitions[0].Name)
		}
		return partitions
	}
	c := f.command(1)
	f.load("t", "a", file{"y", "day=2"})
	f.load("t", "b", file{"z", "day=3"})
	c.tell(ledger.Loaded, "day=2")
	f.same(len(overlooked(pinned, "a")), 0)

	c.notice.Delayed = true
	c.tell(ledger.Found, "day=2")
	f.same(overlooked(pinned, "a"), []string{"day=2"})
	f.same(len(overlooked(pinned, "b"))+len(overlooked(ok(f.Table(f.ctx, "t")).Version, "a")), 0)
}

func TestARepeatMakesGoodAFailureThatAClockHadPutInTheFuture(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	failed := f.command(1)
	failed.notice.Began = time.Now().Add(24 * time.Hour)
	failed.tell(ledger.GaveUp, "day=2")
	f.command(1).tell(ledger.Loaded, "day=2")
	f.same(len(f.owed("a")), 0)
}

func TestAFailureEndsItsOwnOpenLoadsSoThatTheyCanBeForgone(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	c := f.command(1)
	c.tell(ledger.Found, "day=2")
	ok(f.BeginLoad(f.ctx, "t", "a/0", ledger.Offer{Sources: []ledger.Source{{ID: piece.Name("y"), Partition: "day=2"}}, Run: c.notice.Run}))
	another := ok(f.begin("t", "a", file{"z", "day=3"}))
	c.tell(ledger.GaveUp, "day=2")
	f.same(f.owed("a"), []string{"day=2"})
	open := ok(f.Table(f.ctx, "t")).Loading
	f.same([]any{len(open), open[0].ID}, []any{1, another.ID})
}

func TestASilentLoadThatIsForgoneLeavesNoFailureUnlessItsLoaderReportsOne(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	begin := func(c command, partitions ...string) (open ledger.Loading) {
		c.tell(ledger.Found, partitions...)
		offer := ledger.Offer{Run: c.notice.Run}
		for _, name := range partitions {
			offer.Sources = append(offer.Sources, ledger.Source{ID: piece.Name(name), Partition: name})
		}
		return ok(f.BeginLoad(f.ctx, "t", "a/0", offer))
	}
	killed, failing := f.command(1), f.command(2)
	left, _, stalled := begin(killed, "day=2", "day=3"), begin(failing, "day=4"), begin(f.command(3), "day=5")
	forgone := []string{"day=2", "day=4", "day=5"}
	ok(0, f.Forgo(f.ctx, "t", "a", forgone, ok(f.OpenLoadsIn(f.ctx, "t", "a", forgone))...))
	ok(0, f.InterruptLoad(f.ctx, left.ID))
	ok(0, f.InterruptLoad(f.ctx, killed.notice.Announcement))
	f.same(f.owed("a"), []string{"day=3"})
	failing.tell(ledger.GaveUp, "day=4")
	f.same(f.owed("a"), []string{"day=3", "day=4"})
	f.same(ok(f.commit(stalled, numbers)).Partitions[0].Name, "day=5")
}

func TestASealOrAForgoThatWasSentBeforeALoadDoesNotApplyToIt(t *testing.T) {
	const day = "day=2027-01-04"
	seal := ledger.Seal{Site: "a", Partition: day}
	fail := func(f fixture) { f.command(1).tell(ledger.GaveUp, day) }
	for name, c := range map[string]struct {
		load    func(fixture)
		request func(fixture, context.Context) error
	}{
		"seal":         {func(f fixture) { f.load("t", "a", file{"y", day}) }, func(f fixture, ctx context.Context) error { return f.Seal(ctx, "t", seal) }},
		"seal despite": {fail, func(f fixture, ctx context.Context) error { return f.SealDespiteFailure(ctx, "t", seal) }},
		"forgo":        {fail, func(f fixture, ctx context.Context) error { return f.Forgo(ctx, "t", "a", nil) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			f.load("t", "a", file{"x", day})
			call := ledger.Call{ID: "1", Table: "t", Site: "a", Since: ok(f.Table(f.ctx, "t")).Version}
			c.load(f)
			overtaken, is := errors.AsType[ledger.OvertakenError](c.request(f, call.Within(f.ctx)))
			f.same(is, true)

			f.load("t", "a", file{"z", "day=2027-01-05"}) // loads of other days must not keep a client that is still there from getting through
			call.Since = overtaken.Revision
			f.is(c.request(f, call.Within(f.ctx)), nil)
		})
	}
}

// loadNamed loads a file that has the same name at every site.
func (f fixture) loadNamed(site piece.Site, partition string, name uint64) ledger.Load {
	source := ledger.Source{ID: piece.Name(site, partition, name), Partition: partition}
	source.Fingerprint = ledger.Fingerprint{Content: source.ID, Name: name, Paths: []uint64{xxh3.HashString(string(site) + partition)}}
	return ok(f.commit(ok(f.BeginLoad(f.ctx, "t", piece.Node(site+"/0"), ledger.Offer{Sources: []ledger.Source{source}})), numbers))
}

func TestASiteDoesNotOweTheFilesThatItHasHandedToAnHeir(t *testing.T) {
	f := setUp(t)
	f.handOver(f.loadNamed("a", "day=1", 1), "b")
	f.command(1).tell(ledger.GaveUp, "day=1", "day=2")
	f.same(f.owed("a"), []string{"day=2"})
}

func TestAnInheritedFileDoesNotStandForTheHeirsOwnOfThatName(t *testing.T) {
	f := setUp(t)
	f.handOver(f.loadNamed("b", "day=1", 1), "a")
	f.command(1).tell(ledger.GaveUp, "day=1")
	f.same(f.owed("a"), []string{"day=1"})

	f.command(1).tell(ledger.GaveUp, "day=2")
	f.handOver(f.loadNamed("b", "day=2", 1), "a")
	f.command(2).tell(ledger.Loaded, "day=3")
	f.same(f.owed("a"), []string{"day=1", "day=2"})
}

func TestAClockThatIsAheadDoesNotLetEarlierWorkMakeGoodALaterFailure(t *testing.T) {
	f := setUp(t)
	f.loadNamed("a", "day=1", 1)
	slow := f.command(1)
	slow.notice.Began = time.Now().Add(time.Hour)
	slow.tell(ledger.Found, "day=2")
	f.command(1).tell(ledger.GaveUp, "day=2")
	slow.tell(ledger.Loaded, "day=2")
	f.same(f.owed("a"), []string{"day=2"})

	corrected := f.command(1) // by its node's clock, it began before the file's first version was committed
	corrected.notice.Began = time.Now().Add(-time.Hour)
	corrected.notice.Found = []ledger.Finding{{Partition: "day=1", Files: []uint32{ledger.OwedName("day=1", 1, 0)}, Written: time.Now().Add(time.Minute)}}
	corrected.tell(ledger.GaveUp)
	f.same(f.owed("a"), []string{"day=1", "day=2"})
}

func TestARefusalOfLoadedFilesIsNotGivenUntilItsCommandOwesNothing(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "rows"))
	c := f.command(1)
	c.tell(ledger.Found, "day=2")
	copied := ledger.Offer{Sources: []ledger.Source{at(1, "day=1", "rows")}, Intent: ledger.Intent{Options: "--null NA"}, Run: c.notice.Run}
	ctx, cancel := context.WithCancel(f.ctx)
	f.kv.leaderless.Store(true)
	f.kv.overtake.Store(new(func() { cancel() })) // for longer than the request may take
	f.is(errOf(f.BeginLoad(ctx, "t", "a/0", copied)), ledger.ErrUnavailable)

	f.kv.leaderless.Store(false)
	ok(0, f.InterruptLoad(f.ctx, c.notice.Announcement)) // and for longer than a load may be idle
	f.is(errOf(f.BeginLoad(f.ctx, "t", "a/0", copied)), ledger.ErrInvalid)
	c.tell(ledger.Found, "day=2")
	c.tell(ledger.GaveUp, "day=2")
	f.same(len(f.owed("a"))+len(ok(f.Table(f.ctx, "t")).Loading), 0)
}

// A draining site can only refuse its loaders, which may try again and again.
func TestAnAnnouncementNeitherHoldsNorOutlivesASitesRemoval(t *testing.T) {
	f := setUp(t)
	f.load("t", "b", file{"x", "day=1"})
	ok(0, f.decrees().Put(f.ctx, "a", standing{1}))
	f.command(1).tell(ledger.Searching, "")
	f.same(ok(f.StakeOf(f.ctx, "a")), ledger.Stake{})
	f.is(f.removeIfEmpty("a"), nil)
	ok(0, f.ForgetSite(f.ctx, "a"))

	late := f.command(2).notice
	late.Found = []ledger.Finding{{Files: []uint32{1}}}
	f.is(f.Announce(f.ctx, late), ledger.ErrInvalid) // no lead there would ever give it up
	f.same(len(ok(f.Table(f.ctx, "t")).Loading), 0)
}

func TestARepeatMakesGoodAKilledLoadThatIsStillOpen(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	begin := func(c command, partitions ...string) ledger.Loading {
		c.tell(ledger.Found, partitions...)
		offer := ledger.Offer{Run: c.notice.Run}
		for _, name := range partitions {
			offer.Sources = append(offer.Sources, ledger.Source{ID: piece.Name(name), Partition: name})
		}
		return ok(f.BeginLoad(f.ctx, "t", "a/0", offer))
	}
	failing := f.command(1)
	killed, elsewhere, slow, _ := begin(f.command(1), "day=2", "day=3"), begin(f.command(2), "day=4"), begin(f.command(1), "day=5"), begin(failing, "day=6")
	f.command(1).tell(ledger.Loaded, "day=2", "day=4", "day=5", "day=6")                  // it found other files there
	f.same(ok(f.OpenLoadsIn(f.ctx, "t", "a", []string{"day=5"})), []piece.Owner{slow.ID}) // it may be running, so jobs go on waiting
	f.same(ok(f.commit(slow, numbers)).Partitions[0].Repeated, false)
	ok(0, f.ExpireLoad(f.ctx, killed.ID))
	ok(0, f.ExpireLoad(f.ctx, elsewhere.ID))
	f.same(f.owed("a"), []string{"day=3", "day=4"})
	failing.tell(ledger.GaveUp, "day=6")
	f.same(f.owed("a"), []string{"day=3", "day=4", "day=6"})
}

func TestAKilledLoadIsNotOwedAfterItsRepeatsRowsAreDropped(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	begin := func(c command) ledger.Loading {
		c.tell(ledger.Found, "day=2")
		return ok(f.BeginLoad(f.ctx, "t", "a/0", ledger.Offer{Run: c.notice.Run, Sources: []ledger.Source{{ID: piece.Name("y"), Partition: "day=2"}}}))
	}
	killed, repeat := begin(f.command(1)), f.command(1)
	ok(f.commit(begin(repeat), numbers))
	repeat.tell(ledger.Loaded, "day=2")
	ok(f.DropAsOf(f.ctx, "t", ledger.Selection{Partition: "day=2"}, 0))
	ok(0, f.ExpireLoad(f.ctx, killed.ID))
	f.same(len(f.owed("a"))+len(ok(f.Table(f.ctx, "t")).Loading), 0)
}

func TestASuccessMakesGoodOnlyTheCommandsWhoseSearchHadEnded(t *testing.T) {
	const day = "day=2027-01-04"
	announce := func(slow command) { slow.tell(ledger.Searching, "") }
	expire := func(slow command) { ok(0, slow.ExpireLoad(slow.ctx, slow.notice.Announcement)) }
	fail := func(slow command) { slow.tell(ledger.GaveUp, day) }
	die := func(slow command) { slow.tell(ledger.Found, day); expire(slow) }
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
			slow, quick := f.command(1), f.command(1)
			play := func(steps []func(command)) {
				for _, step := range steps {
					step(slow)
				}
			}
			play(story.searching)
			slow.notice.SearchEnded = quick.notice.Began.Add(time.Nanosecond) // so it may have met a file that the other has not
			play(story.beforeSuccess)
			quick.tell(ledger.Loaded, day)
			play(story.afterSuccess)
			f.same(f.owed("a"), []string{day})
			f.command(1).tell(ledger.Loaded, day)
			f.same(len(f.owed("a"))+len(ok(f.Table(f.ctx, "t")).Loading), 0)
		})
	}
}

func TestTheLateNoticesOfACommandThatWasMadeGoodOweNothing(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	killed := f.command(1)
	killed.tell(ledger.Searching, "")
	searchEnded := time.Now()
	f.command(1).tell(ledger.Loaded, "day=2")
	killed.tell(ledger.Searching, "")
	killed.notice.SearchEnded = searchEnded
	killed.tell(ledger.Found, "day=2")
	killed.tell(ledger.GaveUp, "day=2")
	f.same(len(f.owed("a"))+len(ok(f.Table(f.ctx, "t")).Loading), 0)
}

func TestALoadThatANodeWithASlowClockBeganIsNotMadeGoodByAnEarlierCommand(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	first, second := f.command(1), f.command(1)
	first.notice.Began = time.Now().Add(time.Hour)
	offer := ledger.Offer{Run: second.notice.Run, SearchEnded: first.notice.Began.Add(time.Second), Sources: []ledger.Source{{ID: piece.Name("y"), Partition: "day=2"}}}
	ok(0, f.AbandonLoad(f.ctx, ok(f.BeginLoad(f.ctx, "t", "a/0", offer)).ID))
	first.tell(ledger.Loaded, "day=2")
	f.same(f.owed("a"), []string{"day=2"})
}

func TestAFailureDoesNotTakeOverFromOneThatOverlappedIt(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	slow, quick := f.command(1), f.command(1)
	quick.notice.Found = []ledger.Finding{{Partition: "day=2", Files: []uint32{7}}} // the other had passed that folder before this came
	quick.tell(ledger.GaveUp)
	slow.notice.SearchEnded = time.Now()
	path := uint32(xxh3.HashString("a" + "day=2")) // which loadNamed gives its file
	slow.notice.Found = []ledger.Finding{{Partition: "day=2", Files: []uint32{ledger.OwedName("day=2", 1, 1)}, Paths: []uint32{path}, Changed: []int64{0}}}
	slow.tell(ledger.GaveUp)
	f.loadNamed("a", "day=2", 1)
	f.same(f.owed("a"), []string{"day=2"})
}

func TestManyDelayedNoticesTakeLittleRoomAndNoneSeemsLaterThanItWas(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	var pins []ledger.Table
	var commands []command
	for i := range 40 {
		c := f.command(uint32(1 + i))
		c.notice.Began, c.notice.Delayed = time.Unix(int64(i+i/20*86400), 0), true // in two outages, a day apart
		pins, commands = append(pins, ok(f.Table(f.ctx, "t"))), append(commands, c)
		c.tell(ledger.Searching, "")
	}
	for i, c := range commands {
		_, began, err := f.DelayedPast(f.ctx, pins[i], []piece.Site{"a"})
		if early := c.notice.Began.Sub(ok(began, err)["a"]); early < 0 || early > time.Minute {
			t.Errorf("command %d seems to have begun %v sooner than it did", i, early)
		}
	}
}

func TestADelayedNoticeThatSaysNothingNewLeavesTheTableAsItIs(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	c := f.command(1)
	c.tell(ledger.Loaded, "day=1")
	before := ok(f.Table(f.ctx, "t")).Version
	c.notice.Delayed = true
	c.tell(ledger.Found, "day=1")
	f.same(ok(f.Table(f.ctx, "t")).Version, before)
}

func TestManyLoadersThatWereGivenUpOweNothingOnceAllHaveSucceeded(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=0"})
	var slow []command
	for i := range 40 {
		slow = append(slow, f.command(uint32(1+i)))
		slow[i].tell(ledger.Found, fmt.Sprint("day=", i))
		ok(0, f.ExpireLoad(f.ctx, slow[i].notice.Announcement))
	}
	for i, c := range slices.Backward(slow) {
		f.same(slices.Contains(f.owed("a"), "day=0"), true)
		c.tell(ledger.Loaded, fmt.Sprint("day=", i))
	}
	f.same(len(f.owed("a")), 0)
}

// A node that was paused handles a request long after its loader has given up, and no outbox knew of it when the repeat succeeded.
func TestANoticeThatComesAfterItsRepeatHasSucceededOwesNothing(t *testing.T) {
	for _, stage := range []ledger.Stage{ledger.Searching, ledger.Found, ledger.GaveUp} {
		for _, dropped := range []bool{false, true} {
			t.Run(fmt.Sprintf("stage %d, dropped %t", stage, dropped), func(t *testing.T) {
				f := setUp(t)
				first := f.command(1)
				f.load("t", "a", file{"x", "day=1"})
				f.command(1).tell(ledger.Loaded, "day=1")
				if dropped {
					ok(f.DropAsOf(f.ctx, "t", ledger.Selection{}, 0))
					f.load("t", "b", file{"y", "day=1"})
				}
				first.tell(stage, "day=1")
				f.same(len(ok(f.Table(f.ctx, "t")).Loading), 0)
				ok(0, f.ExpireLoad(f.ctx, first.notice.Announcement))
				f.same(len(f.owed("a")), 0)
			})
		}
	}
}

func TestALateNoticeStillOwesWhatNoRepeatHasMadeGood(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	wider, slow, otherFolder, otherSite := f.command(1), f.command(1), f.command(1+256), f.command(1)
	otherSite.notice.Loader = "b/0"
	f.command(1).tell(ledger.Loaded, "day=2", "day=4", "day=5", "day=6", "day=7")
	wider.tell(ledger.GaveUp, "day=2", "day=3")
	slow.tell(ledger.Searching, "")
	slow.notice.SearchEnded = time.Now()
	slow.tell(ledger.GaveUp, "day=4")
	otherFolder.tell(ledger.GaveUp, "day=5")
	otherSite.tell(ledger.GaveUp, "day=6")
	f.command(1).tell(ledger.GaveUp, "day=7")
	f.same([][]string{f.owed("a"), f.owed("b")}, [][]string{{"day=3", "day=4", "day=5", "day=7"}, {"day=6"}})
}

func TestManyFailedCommandsOweNothingOnceEachHasBeenRepeated(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=0"})
	early := f.command(1)
	f.command(1).tell(ledger.GaveUp, "day=1", "day=99")
	for i := uint32(2); i <= 40; i++ {
		f.command(i).tell(ledger.GaveUp, fmt.Sprint("day=", i))
	}
	for i := uint32(2); i <= 40; i++ {
		f.command(i).tell(ledger.Loaded, fmt.Sprint("day=", i))
	}
	otherSite := f.command(1)
	otherSite.notice.Loader = "b/0"
	for _, c := range []command{early, otherSite, f.command(41)} {
		c.tell(ledger.Loaded, "day=1", "day=99")
	}
	f.command(1).tell(ledger.Loaded, "day=1")
	f.same(slices.Contains(f.owed("a"), "day=99"), true)
	f.command(1).tell(ledger.Loaded, "day=1", "day=99")
	f.same(len(f.owed("a")), 0)
}

func TestOnlyARepeatThatSeesTheSameDiskMakesGoodAFailure(t *testing.T) {
	const day = "day=2027-01-04"
	on := func(f fixture, places []uint32) command {
		c := f.command(1)
		c.notice.Places = places
		return c
	}
	dock := []uint32{1, 2, 3}
	stories := map[string]func(f fixture, failing command, succeed func()){
		"it failed": func(_ fixture, failing command, succeed func()) { failing.tell(ledger.GaveUp, day); succeed() },
		"it was killed": func(f fixture, failing command, succeed func()) {
			failing.tell(ledger.Found, day)
			succeed()
			ok(0, f.ExpireLoad(f.ctx, failing.notice.Announcement))
		},
		"its notice was late": func(_ fixture, failing command, succeed func()) { succeed(); failing.tell(ledger.GaveUp, day) },
		"so many failed that they were joined": func(f fixture, failing command, succeed func()) {
			failing.tell(ledger.GaveUp, day)
			var others []command
			for i := range uint32(34) {
				c := on(f, []uint32{100 + i})
				c.notice.Found = []ledger.Finding{{Partition: day, Files: []uint32{i}}}
				c.tell(ledger.GaveUp)
				others = append(others, c)
			}
			for _, c := range others {
				on(f, c.notice.Places).tell(ledger.Loaded, day)
			}
			f.same(len(f.owed("a")), 1)
			succeed()
		},
	}
	for name, story := range stories {
		for where, c := range map[string]struct {
			places []uint32
			owed   int
		}{"another machine": {[]uint32{4, 5, 6}, 1}, "a new container": {[]uint32{1, 5, 6}, 0}} {
			t.Run(name+", "+where, func(t *testing.T) {
				f := setUp(t)
				f.load("t", "a", file{"x", "day=2027-01-01"})
				story(f, on(f, dock), func() { on(f, c.places).tell(ledger.Loaded, day) })
				f.same(len(f.owed("a")), c.owed)
			})
		}
	}
}

func TestARepeatOnNewScratchSpaceMustFindTheFailedLoadsNames(t *testing.T) {
	const day, scratch = "day=2027-01-04", 7
	many := make([]uint32, 42)
	for i := range many {
		many[i] = uint32(100 - i)
	}
	for name, c := range map[string]struct {
		failed, found []uint32
		first, second uint32 // likenesses
		folder        uint32
		owed          int
	}{
		"the same names":           {many[:2], many[:2], scratch, scratch, 1, 0},
		"many, and one more":       {many[:41], many, scratch, scratch, 1, 0},
		"one name is missing":      {many[:2], many[1:3], scratch, scratch, 1, 1},
		"another folder":           {many[:2], many[:3], scratch, scratch, 2, 1},
		"another machine's disk":   {many[:2], many[:3], scratch, scratch + 1, 1, 1},
		"neither has any likeness": {many[:2], many[:3], 0, 0, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			f.load("t", "a", file{"x", "day=2027-01-01"})
			run := func(folder, place, likeness uint32, names []uint32, stage ledger.Stage) {
				try := f.command(folder)
				try.notice.Places, try.notice.Likeness, try.notice.Found = []uint32{place}, likeness, []ledger.Finding{{Partition: day, Files: names}}
				try.tell(stage)
			}
			run(1, 1, c.first, c.failed, ledger.GaveUp)
			run(c.folder, 2, c.second, c.found, ledger.Loaded)
			f.same(len(f.owed("a")), c.owed)
		})
	}
}
