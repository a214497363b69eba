package service_test

import (
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"braid/api"
	"braid/client"
	"braid/internal/ledger"
	"braid/internal/load"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
	"braid/internal/outbox"
	"braid/internal/piece"
)

// keepTry has site a keep the last notice of a try at loading a folder into table t, as it does while it is cut off.
func (c *cluster) keepTry(dir string, stage ledger.Stage) {
	c.keepRun(c.ledger.NewRun(c.ctx, "t"), dir, stage)
}

// keepRun takes the try's id. A site that is cut off gives all its tries ids of one version, so only their times show their order.
func (c *cluster) keepRun(id piece.Owner, dir string, stage ledger.Stage) {
	root := uint32(load.PathHash(dir))
	run := ledger.Run{Announcement: id, Roots: []uint32{root}, Arguments: root}
	notice := ledger.Notice{Run: run, Table: "t", Loader: "a/0", Stage: stage, Began: time.Now(), Found: []ledger.Finding{{Folder: dir, Files: []uint32{1}, Unsure: true}}}
	must(0, c.boxes["a/0"].Keep(c.ctx, outbox.Letter{Notice: notice, User: "admin", Administrator: true}))
}

// deliver runs the outboxes until the test ends.
func (c *cluster) deliver() {
	ctx, stop := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	c.t.Cleanup(func() { stop(); running.Wait() })
	for _, box := range c.boxes {
		running.Go(func() { box.Run(ctx) })
	}
}

// owing counts the open and the failed loads of table t, once the ledger has all of site a's notices.
func (c *cluster) owing() int {
	must(0, outbox.Flush(c.ctx, c.Mesh("a/0"), "a", "t"))
	table := must(c.ledger.Table(c.ctx, "t"))
	return len(table.Loading) + len(table.Failures("a"))
}

func TestASuccessMakesGoodTheEarlierTriesWhoseNoticesItOvertook(t *testing.T) {
	for name, story := range map[string]struct {
		play  func(c *cluster, dir string)
		owing int
	}{
		"killed": {play: func(c *cluster, dir string) {
			c.keepTry(dir, ledger.Searching)
			must(c.load("a", "t", dir))
		}},
		"failed, and the repeat's rows are dropped": {play: func(c *cluster, dir string) {
			c.keepTry(dir, ledger.GaveUp)
			must(c.load("a", "t", dir))
			must(c.ledger.DropAsOf(c.ctx, "t", ledger.Selection{Partition: "day=0"}, 0))
		}},
		"the repeat skips every file": {play: func(c *cluster, dir string) {
			must(c.load("a", "t", days(c.t, 2)))
			c.keepTry(dir, ledger.Searching)
			c.keepTry(dir, ledger.GaveUp)
			must(load.Files(c.ctx, c.admin("a"), c.pool, load.Spec{Table: "t", Paths: []string{dir}, SkipLoaded: true}))
		}},
		"a later try and another folder stay owed": {owing: 2, play: func(c *cluster, dir string) {
			c.keepTry(c.t.TempDir(), ledger.Searching)
			must(c.load("a", "t", dir))
			c.keepTry(dir, ledger.GaveUp)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, "a/0", "a/1")
			story.play(c, days(t, 2))
			c.deliver()
			if got := c.owing(); got != story.owing {
				t.Errorf("%d loads are open or have failed, want %d", got, story.owing)
			}
		})
	}
}

func TestASuccessThatWaitsForASlowNodeDoesNotMakeGoodALaterTry(t *testing.T) {
	c := start(t, "a/0", "a/1")
	must(c.load("a", "t", days(t, 1)))
	dir, id := t.TempDir(), c.ledger.NewRun(c.ctx, "t")
	tryLater := sync.OnceFunc(func() { c.keepRun(id, dir, ledger.GaveUp) })
	for _, node := range c.nodes { // the method makes this pattern win over the outbox's own
		c.Mesh(node).Handle("POST /call/outbox.List", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			tryLater()
			w.WriteHeader(http.StatusServiceUnavailable)
		}))
	}
	c.keepTry(dir, ledger.Searching)
	root := uint32(load.PathHash(dir))
	command := &api.LoadCommand{Id: string(c.ledger.NewRun(c.ctx, "t")), Began: timestamppb.Now(), Roots: []uint32{root}, Arguments: root}
	success := &api.AnnounceLoadRequest{Table: "t", Command: command, Stage: api.LoadStage_LOADED, Found: []*api.FoundPartition{{Name: "day=0"}}}
	must(c.admin("a").AnnounceLoad(c.ctx, success))
	c.deliver()
	if got := c.owing(); got != 1 {
		t.Errorf("%d loads are open or have failed, want the later one", got)
	}
}

// refuseBehindANotice has a copy of a loaded file refused, while the site keeps the notice of an earlier try at its folder.
// It counts the loads that are owed afterwards.
func (c *cluster) refuseBehindANotice(meanwhile func(dir string, id piece.Owner)) int {
	must(c.load("a", "t", days(c.t, 1)))
	copied := c.t.TempDir()
	write(copied, "day=9/log.csv", "kg\n0\n")
	write(copied, "day=0/log.csv", "kg\n0\n")
	c.keepTry(copied, ledger.Searching)
	before, id, refusal := must(c.ledger.Table(c.ctx, "t")).Version, c.ledger.NewRun(c.ctx, "t"), make(chan error, 1)
	go func() { _, err := c.load("a", "t", copied); refusal <- err }()
	meshtest.Eventually(c.t, "the ledger has refused the load", func() bool {
		table := must(c.ledger.Table(c.ctx, "t"))
		return table.Version > before && len(table.Loading) == 0
	})
	meanwhile(copied, id)
	if c.deliver(); <-refusal == nil {
		c.t.Error("the copy was loaded")
	}
	return c.owing()
}

func TestARefusalOfLoadedFilesMakesGoodTheEarlierTriesWhoseNoticesItOvertook(t *testing.T) {
	if got := start(t, "a/0").refuseBehindANotice(func(string, piece.Owner) {}); got != 0 {
		t.Errorf("%d loads are open or have failed", got)
	}
}

func TestARefusalOfLoadedFilesDoesNotMakeGoodATryThatBeganAfterItsCommand(t *testing.T) {
	c := start(t, "a/0")
	if got := c.refuseBehindANotice(func(dir string, id piece.Owner) { c.keepRun(id, dir, ledger.GaveUp) }); got != 1 {
		t.Errorf("%d loads are open or have failed, want the later one", got)
	}
}

// darkCommand is that of a loader which has asked a node for its id while the table's version was that of some id, as at a site that is cut off.
func (c *cluster) darkCommand(node piece.Node, id piece.Owner) *api.LoadCommand {
	ctx, at := c.direct(node)
	given := must(at.AnnounceLoad(ctx, &api.AnnounceLoadRequest{Table: "t", Site: "a"}))
	return &api.LoadCommand{Id: string(id), Began: given.Time, Roots: []uint32{1}, Arguments: 1}
}

func (c *cluster) tell(node piece.Node, command *api.LoadCommand, stage api.LoadStage) {
	ctx, at := c.direct(node)
	found := []*api.FoundPartition{{Name: "day=7", Files: []uint32{1}}}
	must(at.AnnounceLoad(ctx, &api.AnnounceLoadRequest{Table: "t", Site: "a", Command: command, Stage: stage, Found: found}))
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
			first, second := c.darkCommand("a/0", c.ledger.NewRun(c.ctx, "t")), c.darkCommand("a/0", c.ledger.NewRun(c.ctx, "t"))
			c.tell("a/0", second, api.LoadStage_GAVE_UP)
			for _, stage := range before {
				c.tell("a/0", first, stage)
			}
			c.tell("a/1", first, api.LoadStage_LOADED) // this node was paused with the request unread
			c.deliver()
			if got := c.owing(); got != 1 {
				t.Errorf("%d loads are open or have failed, want the later one", got)
			}
		})
	}
}

func TestALoaderGoesByTheSitesTimeAndNotByOneNodesClock(t *testing.T) {
	c := start(t, "a/0")
	must(c.load("a", "t", days(t, 1)))
	ahead := time.Now().Add(time.Hour) // a node whose clock was wrong has given this to a loader
	must(mesh.Call[time.Time, time.Time](c.ctx, c.Mesh("a/0"), "a/0", "outbox.Clock", &ahead))
	dir := write(t.TempDir(), "day=7/log.parquet", "this is no Parquet")
	if _, err := c.load("a", "t", dir); err == nil {
		t.Fatal("the bad file was loaded")
	}
	c.deliver()
	if c.owing() != 1 {
		t.Fatal("the failure is not owed")
	}
	// The site's time now only moves by a nanosecond whenever it is given: once before the loader's search, and once after.
	if at := must(c.ledger.Table(c.ctx, "t")).Failures("a")[0].At; at.Sub(ahead) < 2*time.Nanosecond {
		t.Errorf("the failure counts from %v, want a time after its search, and after the earlier command's %v", at, ahead)
	}
	write(dir, "day=7/log.csv", "kg\n70\n")
	must(0, os.Remove(filepath.Join(dir, "day=7/log.parquet")))
	if must(c.load("a", "t", dir)); c.owing() != 0 {
		t.Error("a repeat has not made the failure good")
	}
}

// slowTimekeeper has a/1 answer for the site's time as a function says, and gives a client of a/0.
func (c *cluster) slowTimekeeper(answer func(context.Context) time.Time) *client.Client {
	c.Mesh("a/1").Handle("POST /call/outbox.Clock", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("Content-Type", r.Header.Get("Content-Type"))
		_, _ = w.Write(must(mesh.Codec{}.Marshal(answer(r.Context()))))
	}))
	profile := c.profile("a", c.token)
	profile.Addresses = profile.Addresses[:1]
	return c.connect(profile)
}

func TestALoaderIsRecordedBeforeItWaitsForASilentNodesTime(t *testing.T) {
	c := start(t, "a/0", "a/1")
	must(c.load("a", "t", days(t, 1)))
	at := c.slowTimekeeper(func(ctx context.Context) time.Time { <-ctx.Done(); return time.Time{} })
	c.deliver()
	// The time takes two seconds to give. A busy machine may make any one loader too slow.
	meshtest.Eventually(t, "a loader that is killed sooner has left a sign", func() bool {
		ctx, kill := context.WithTimeout(c.ctx, 1900*time.Millisecond)
		defer kill()
		_, err := load.Files(ctx, at, c.pool, load.Spec{Table: "t", Paths: []string{t.TempDir()}})
		return err != nil && c.owing() > 0
	})
}

func TestALoaderThatWasAnsweredInAHurryRecordsTheSitesTimeBeforeItSearches(t *testing.T) {
	c := start(t, "a/0", "a/1")
	must(c.load("a", "t", days(t, 1)))
	var latest atomic.Pointer[time.Time]
	latest.Store(new(time.Now()))
	at := c.slowTimekeeper(func(context.Context) time.Time { time.Sleep(400 * time.Millisecond); return *latest.Load() })
	// A busy machine may make any one loader do without a/1's answer.
	meshtest.Eventually(t, "a search is recorded as later than the time that only a/1 knew", func() bool {
		ahead := latest.Load().Add(time.Minute)
		latest.Store(&ahead)
		ended := make(chan error, 1)
		go func() {
			_, err := load.Files(c.ctx, at, c.pool, load.Spec{Table: "t", Paths: []string{t.TempDir()}})
			ended <- err
		}()
		seen := false
		for ; len(ended) == 0; time.Sleep(20 * time.Millisecond) {
			seen = seen || slices.ContainsFunc(must(c.ledger.Table(c.ctx, "t")).Loading, func(l ledger.Load) bool { return !l.Searched && l.Began.After(ahead) })
		}
		return seen
	})
}

func TestALoaderOfAnEarlierReleaseIsRefusedAndStillOwed(t *testing.T) {
	c := start(t, "a/0")
	must(c.load("a", "t", days(t, 1)))
	command := c.darkCommand("a/0", c.ledger.NewRun(c.ctx, "t"))
	command.Began = nil
	c.tell("a/0", command, api.LoadStage_SEARCHING)
	c.tell("a/0", command, api.LoadStage_GAVE_UP)
	ctx, at := c.direct("a/0")
	if _, err := at.AnnounceLoad(ctx, &api.AnnounceLoadRequest{Table: "t", Site: "a", Command: command, Stage: api.LoadStage_LOADED, Found: []*api.FoundPartition{{Name: "day=7"}}}); err == nil {
		t.Error("a success that cannot be ordered against failures was taken")
	}
	repeat := c.darkCommand("a/0", c.ledger.NewRun(c.ctx, "t")) // which finds no file, and so is taken
	repeat.Began = nil
	must(at.AnnounceLoad(ctx, &api.AnnounceLoadRequest{Table: "t", Site: "a", Command: repeat, Stage: api.LoadStage_LOADED, Searched: repeat.Roots}))
	if c.deliver(); c.owing() != 1 {
		t.Error("the failure is not owed")
	}
}

func TestALoaderOfAnEarlierReleaseThatFindsNoFileOwesNothing(t *testing.T) {
	c := start(t, "a/0")
	must(c.load("a", "t", days(t, 1)))
	command := c.darkCommand("a/0", c.ledger.NewRun(c.ctx, "t"))
	command.Began = nil
	c.tell("a/0", command, api.LoadStage_SEARCHING)
	ctx, at := c.direct("a/0")
	_, err := at.AnnounceLoad(ctx, &api.AnnounceLoadRequest{Table: "t", Site: "a", Command: command, Stage: api.LoadStage_LOADED})
	if c.deliver(); err != nil || c.owing() != 0 {
		t.Errorf("its end gave %v, and %d loads are owed", err, c.owing())
	}
}
