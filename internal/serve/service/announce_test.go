package service_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/zeebo/xxh3"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/load"
)

// try sends site a the last notice of a try at loading a folder into table t.
func (c *cluster) try(dir string, stage tabledb.Stage) {
	run := tabledb.Run{Announcement: must(c.ledger.Log.NewRun(c.ctx, "t", false)), LoaderName: "dock"}
	found := tabledb.Finding{Folder: dir, Unsearched: []tabledb.Unsearched{{Within: []uint64{xxh3.HashString(dir)}}}}
	notice := tabledb.Notice{Run: run, Table: "t", Loader: "a/0", Stage: stage, Found: []tabledb.Finding{found}}
	must(c.ledger.Log.Announce(c.ctx, notice))
}

// repeat loads a folder as the loader of try.
func (c *cluster) repeat(dir string, skipLoaded bool) {
	must(load.Files(c.ctx, c.admin("a"), c.pool, load.Spec{Table: "t", Paths: []string{dir}, Loader: "dock", SkipLoaded: skipLoaded}))
}

// owing counts the open and the failed loads of table t at site a.
func (c *cluster) owing() int {
	tail := must(c.ledger.Log.Read(c.ctx, tabledb.TableID("t")))
	return len(tail.Open) + min(1, len(tail.Owed.Partitions))
}

func TestASuccessMakesGoodItsLoadersEarlierTries(t *testing.T) {
	for name, story := range map[string]struct {
		play  func(c *cluster, dir string)
		owing int
	}{
		"killed": {play: func(c *cluster, dir string) {
			c.try(dir, tabledb.Searching)
			c.repeat(dir, false)
		}},
		"failed, and the repeat's rows are dropped": {play: func(c *cluster, dir string) {
			c.try(dir, tabledb.GaveUp)
			c.repeat(dir, false)
			must(c.ledger.DropAsOf(c.ctx, "t", tabledb.Selection{Partition: "day=0"}, 0))
		}},
		"the repeat skips every file": {play: func(c *cluster, dir string) {
			must(c.load("a", "t", days(c.t, 2)))
			c.try(dir, tabledb.Searching)
			c.try(dir, tabledb.GaveUp)
			c.repeat(dir, true)
		}},
		"a later try and another folder stay owed": {owing: 2, play: func(c *cluster, dir string) {
			c.try(c.t.TempDir(), tabledb.Searching)
			c.repeat(dir, false)
			c.try(dir, tabledb.GaveUp)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, "a/0", "a/1")
			story.play(c, days(t, 2))
			if got := c.owing(); got != story.owing {
				t.Errorf("%d loads are open or have failed, want %d", got, story.owing)
			}
		})
	}
}

func (c *cluster) command() *api.LoadCommand {
	return &api.LoadCommand{Id: string(must(c.ledger.Log.NewRun(c.ctx, "t", false))), Loader: "dock"}
}

func (c *cluster) tell(node piece.Node, command *api.LoadCommand, stage api.LoadStage) *api.Load {
	ctx, at := c.direct(node)
	found := []*api.FoundPartition{{Name: "day=7", Files: []*api.FoundFile{{Path: 1, Stamp: xxh3.HashString(command.Id)}}}}
	return must(at.AnnounceLoad(ctx, &api.AnnounceLoadRequest{Table: "t", Site: "a", Command: command, Stage: stage, Found: found}))
}

func TestASuccessThatIsReadLateDoesNotMakeGoodALaterCommand(t *testing.T) {
	for name, before := range map[string][]api.LoadStage{
		"its announcement is open":       {api.LoadStage_SEARCHING},
		"its announcement has ended":     {api.LoadStage_SEARCHING, api.LoadStage_LOADED},
		"it overtakes its first notices": nil,
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, "a/0", "a/1")
			must(c.load("a", "t", days(t, 1)))
			first, second := c.command(), c.command()
			c.tell("a/0", second, api.LoadStage_GAVE_UP)
			for _, stage := range before {
				c.tell("a/0", first, stage)
			}
			c.tell("a/1", first, api.LoadStage_LOADED) // this node was paused with the request unread
			if got := c.owing(); got != 1 {
				t.Errorf("%d loads are open or have failed, want the later one", got)
			}
		})
	}
}

func TestALoaderOfAnotherReleaseOwesItsPartitionsAndPaysNothing(t *testing.T) {
	c := start(t, "a/0")
	must(c.load("a", "t", days(t, 1)))
	run := func(stages ...api.LoadStage) {
		command := &api.LoadCommand{Id: string(must(c.ledger.Log.NewRun(c.ctx, "t", false)))}
		for _, stage := range stages {
			must(c.admin("a").AnnounceLoad(c.ctx, &api.AnnounceLoadRequest{Table: "t", Command: command, Stage: stage, Found: []*api.FoundPartition{{Name: "day=7"}}}))
		}
	}
	if run(api.LoadStage_SEARCHING, api.LoadStage_LOADED); c.owing() != 0 {
		t.Error("its success is owed")
	}
	run(api.LoadStage_SEARCHING, api.LoadStage_GAVE_UP)
	if run(api.LoadStage_SEARCHING, api.LoadStage_LOADED); c.owing() != 1 {
		t.Error("its failure is not owed")
	}
}

func TestALoaderIsToldToRunAgainIfAFailureCameTooLateForItToPay(t *testing.T) {
	c := start(t, "a/0", "a/1")
	failed, repeat := c.command(), c.command()
	c.tell("a/1", failed, api.LoadStage_GAVE_UP)
	again := c.tell("a/0", repeat, api.LoadStage_LOADED).Again
	if again == "" {
		t.Fatal("the loader was not told to run again, so jobs would wait for its next command")
	}
	if left := c.tell("a/0", &api.LoadCommand{Id: again, Loader: "dock"}, api.LoadStage_LOADED); len(left.Notes) > 0 || left.Again != "" || c.owing() > 0 {
		t.Errorf("the second run has left %+v", left)
	}
}

func TestALoadAFailureASealAndAForgoNeedNoWriteToTheLedger(t *testing.T) {
	c := start(t, "a/0", "a/1")
	dir, at := t.TempDir(), c.admin("a")
	write(dir, "day=2027-01-01/log.csv", "kg\n1\n")
	must(c.load("a", "t", dir))
	c.ledger.Log.InReach = func() bool { return false }
	c.refuses.Store(new(func(key string) bool { return !strings.HasPrefix(key, "~log/") }))

	write(dir, "day=2027-01-02/log.csv", "kg\n2\n")
	if done := must(c.load("a", "t", dir)); done.Files != 1 || done.Skipped != 1 {
		t.Errorf("the load gave %+v", done)
	}
	if again := must(c.load("a", "t", dir)); again.Files != 0 {
		t.Errorf("its repeat gave %+v", again)
	}
	c.tell("a/0", c.command(), api.LoadStage_GAVE_UP)
	must(0, at.Forgo(c.ctx, "t", nil))
	must(0, at.Seal(c.ctx, "t", "day=2027-01-02"))
	write(dir, "day=2027-01-02/late.csv", "kg\n3\n")
	_, err := c.load("a", "t", dir)
	wantCode(t, "a load into the sealed day", err, connect.CodeInvalidArgument)

	c.refuses.Store(nil)
	must(0, c.ledger.Log.Publisher.Flush(c.ctx, tabledb.TableID("t")))
	if table := must(c.ledger.Table(c.ctx, "t")); c.rows("t") != 2 || len(table.Seals) != 1 || len(table.FailedLoads) != 0 {
		t.Errorf("the ledger has %d rows, the seals %v and the failures %v", c.rows("t"), table.Seals, table.FailedLoads)
	}
}
