package outbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/lab/tier"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

// A world is site a, which asks, and site c with four nodes, whose ledger is out of reach until it is opened.
type world struct {
	*meshtest.Cluster
	t     *testing.T
	dir   string
	boxes map[piece.Node]*Outbox

	mu       sync.Mutex
	answer   error
	recorded []PendingNotice
}

// runOfT has the form that NewRun gives for table t.
var runOfT = func() piece.Owner {
	table := piece.Name("t")
	return piece.Owner(fmt.Sprintf("load-%x-%s", table[:8], strings.Repeat("0", 18)))
}()

var nodesOfC = []piece.Node{"c/0", "c/1", "c/2", "c/3"}

func start(t *testing.T) *world {
	t.Parallel()
	w := &world{Cluster: meshtest.Start(t, append(slices.Clone(nodesOfC), "a/0")...), t: t, dir: t.TempDir(), boxes: map[piece.Node]*Outbox{}, answer: core.ErrUnavailable}
	for _, node := range nodesOfC {
		w.open(node)
		meshtest.Eventually(t, "each node knows the others", func() bool { return len(w.Mesh(node).Live()) == len(nodesOfC) })
	}
	for _, node := range nodesOfC {
		w.boxes[node].catchUp(t.Context())
	}
	return w
}

func (w *world) folder(node piece.Node) string { return filepath.Join(w.dir, string(node)) }

func (w *world) open(node piece.Node) {
	w.boxes[node] = w.mustOpen(w.Mesh(node), w.folder(node))
	w.boxes[node].Serve(func(_ context.Context, batch []PendingNotice) error {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.answer == nil {
			w.recorded = append(w.recorded, batch...)
		}
		return w.answer
	})
}

// deliverAll has the ledger give an answer from now on, and returns once some nodes have nothing left to tell it.
func (w *world) deliverAll(answer error, nodes ...piece.Node) {
	w.answer = answer
	ctx, stop := context.WithCancel(w.t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for _, node := range nodes {
		running.Go(func() { w.boxes[node].Run(ctx) })
		meshtest.Eventually(w.t, "the letters are delivered", func() bool { return len(w.boxes[node].waiting()) == 0 })
	}
}

// keep has c/0 keep a notice about table T, and lists the nodes that then have it on disk.
func (w *world) keep(stage tabledb.Stage) (keepers []piece.Node) {
	pendingNotice := PendingNotice{Notice: tabledb.Notice{Run: tabledb.Run{Announcement: runOfT}, Table: "T", Loader: "c/0", Stage: stage}}
	if err := w.boxes["c/0"].Keep(w.t.Context(), pendingNotice); err != nil {
		w.t.Fatal(err)
	}
	return slices.DeleteFunc(slices.Clone(nodesOfC), func(node piece.Node) bool { return len(w.mustOpen(nil, w.folder(node)).waiting()) == 0 })
}

func (w *world) awaitAnswer(table string, want error) {
	w.t.Helper()
	meshtest.Eventually(w.t, "the site answers", func() bool {
		err := Ask(w.t.Context(), w.Mesh("a/0"), "c", table)
		if err == nil && want != nil {
			w.t.Fatalf("site c says that it keeps nothing of table %s", table)
		}
		return errors.Is(err, want)
	})
}

func TestALetterOutlivesTwoOfItsThreeNodes(t *testing.T) {
	tier.Slow(t)
	w := start(t)
	keepers := w.keep(tabledb.GaveUp)
	if len(keepers) != 3 {
		t.Fatalf("the letter is on %v", keepers)
	}
	w.tend(nodesOfC[slices.IndexFunc(nodesOfC, func(node piece.Node) bool { return !slices.Contains(keepers, node) })])
	w.Stop(keepers[0])
	w.Stop(keepers[1])
	w.awaitAnswer("t", ErrKept)
	w.awaitAnswer("other", nil)
	w.deliverAll(nil, keepers[2])
	w.awaitAnswer("t", nil)
	if len(w.recorded) != 1 || !w.recorded[0].Delayed || len(w.mustOpen(nil, w.folder(keepers[2])).waiting()) > 0 {
		t.Errorf("the ledger got %+v, or the letter is still on disk", w.recorded)
	}
}

func TestASiteDoesNotAnswerWhileAllCopiesMayBeOnNodesThatHaveJustDied(t *testing.T) {
	w := start(t)
	keepers := w.keep(tabledb.GaveUp)
	for _, node := range keepers {
		w.Stop(node)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := Flush(ctx, w.Mesh("c/3"), "c", "t"); err == nil {
		t.Error("the last node has answered for its site")
	}
}

func TestARestartedNodeDeliversItsSoundLettersTheLatestStageFirst(t *testing.T) {
	w := start(t)
	for _, stage := range []tabledb.Stage{tabledb.Searching, tabledb.Found, tabledb.GaveUp} {
		w.keep(stage)
	}
	if err := os.Truncate(filepath.Join(w.folder("c/0"), string(runOfT)+".1"), 20); err != nil {
		t.Fatal(err)
	}
	w.Stop("c/0")
	w.Restart("c/0")
	w.open("c/0")
	w.deliverAll(nil, "c/0")
	if len(w.recorded) != 2 || w.recorded[0].Stage != tabledb.GaveUp || w.recorded[1].Stage != tabledb.Searching {
		t.Errorf("the ledger got %+v", w.recorded)
	}
}

func TestALetterThatTheLedgerRefusesHoldsNothing(t *testing.T) {
	w := start(t)
	w.deliverAll(Refusal{core.ErrInvalid}, w.keep(tabledb.GaveUp)...)
	w.awaitAnswer("t", nil)
}

func TestOneTablesLettersDoNotWaitForAnothers(t *testing.T) {
	w := start(t)
	box := w.boxes["c/0"]
	for i, table := range []string{"slow", "slow", "quick"} {
		notice := tabledb.Notice{Run: tabledb.Run{Announcement: piece.Owner(fmt.Sprint("load-", i))}, Table: table, Stage: tabledb.GaveUp}
		if err := box.store(PendingNotice{Notice: notice}); err != nil {
			t.Fatal(err)
		}
	}
	quick, order := make(chan bool), make(chan piece.Owner, 3)
	box.record = func(ctx context.Context, batch []PendingNotice) error {
		if batch[0].Table == "slow" {
			select {
			case <-quick:
			case <-ctx.Done():
				return core.ErrUnavailable
			}
		}
		for _, pendingNotice := range batch {
			order <- pendingNotice.Announcement
		}
		if batch[0].Table == "quick" {
			close(quick)
		}
		return nil
	}
	w.deliverAll(nil, "c/0")
	if got := fmt.Sprint([]piece.Owner{<-order, <-order, <-order}); got != "[load-2 load-0 load-1]" {
		t.Errorf("the letters were recorded in the order %s", got)
	}
}

func TestFlushGivesItsReasonThoughItsLastTryIsCutShort(t *testing.T) {
	w := start(t)
	w.keep(tabledb.GaveUp)
	w.awaitAnswer("t", ErrKept)
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	flushed := make(chan error, 1)
	box := w.boxes["c/0"]
	go func() { flushed <- Flush(ctx, w.Mesh("c/0"), "c", "t") }()
	for range 3 { // so that Flush has had a whole answer
		since := time.Now()
		meshtest.Eventually(t, "the site is asked again", func() bool {
			box.surveying.Lock()
			defer box.surveying.Unlock()
			return box.surveyed.After(since)
		})
	}
	box.surveying.Lock()
	defer box.surveying.Unlock()
	time.Sleep(2 * RetryEvery) // the next try begins, and hangs
	giveUp()
	if err := <-flushed; !errors.Is(err, ErrKept) {
		t.Errorf("got %v", err)
	}
}

// keepAtOne has only c/0 keep a notice, of a command that began at a time.
func (w *world) keepAtOne(table string, stage tabledb.Stage, began time.Time) {
	notice := tabledb.Notice{Run: tabledb.Run{Announcement: piece.Owner(fmt.Sprint("load-", began.UnixNano()))}, Table: table, Stage: stage}
	if err := w.boxes["c/0"].store(PendingNotice{Notice: notice}); err != nil {
		w.t.Fatal(err)
	}
}

func TestALetterDoesNotWaitForTheEndOfAnotherTablesBacklog(t *testing.T) {
	w := start(t)
	box, stuck := w.boxes["c/0"], make(chan bool, 1)
	box.record = func(_ context.Context, batch []PendingNotice) error {
		if batch[0].Table == "busy" {
			stuck <- true
			<-t.Context().Done()
		}
		return nil
	}
	w.keepAtOne("busy", tabledb.GaveUp, time.Now())
	ended := make(chan bool)
	go func() { box.Run(t.Context()); close(ended) }()
	t.Cleanup(func() { <-ended })
	<-stuck
	w.keepAtOne("quiet", tabledb.Loaded, time.Now())
	meshtest.Eventually(t, "only the busy table's letter is left", func() bool { return len(box.waiting()) == 1 })
}

func TestATablesLettersAreDeliveredTogether(t *testing.T) {
	w := start(t)
	var sizes []int
	w.boxes["c/0"].record = func(_ context.Context, batch []PendingNotice) error {
		sizes = append(sizes, len(batch))
		return nil
	}
	for i := range 40 {
		w.keepAtOne("t", tabledb.Stage(i%4), time.Unix(int64(i), 0))
	}
	if w.deliverAll(nil, "c/0"); !slices.Equal(sizes, []int{40}) {
		t.Errorf("the ledger got batches of %v", sizes)
	}
}

func TestALetterThatIsRefusedTakesNoOtherWithIt(t *testing.T) {
	w := start(t)
	recorded := 0
	w.boxes["c/0"].record = func(_ context.Context, batch []PendingNotice) error {
		if slices.ContainsFunc(batch, func(n PendingNotice) bool { return n.Stage == tabledb.Found }) {
			return Refusal{core.ErrInvalid}
		}
		recorded += len(batch)
		return nil
	}
	for i := range 9 {
		w.keepAtOne("t", tabledb.GaveUp, time.Unix(int64(10+i), 0))
	}
	w.keepAtOne("t", tabledb.Found, time.Unix(13, 1))
	if w.deliverAll(nil, "c/0"); recorded != 9 {
		t.Errorf("the ledger got %d of the 9 sound letters", recorded)
	}
}

func TestABatchHasOneUsersLettersAndIsBounded(t *testing.T) {
	var sizes []int
	for _, batch := range batchesOf([]PendingNotice{{size: batchBytes / 2}, {User: "ada"}, {Administrator: true}, {size: batchBytes / 2}, {size: 2 * batchBytes}, {User: "ada"}}) {
		sizes = append(sizes, len(batch))
	}
	if !slices.Equal(sizes, []int{2, 2, 1, 1}) {
		t.Errorf("the batches have %v letters", sizes)
	}
}

// startSmall gives site c only two nodes, and has c/0 keep a notice while c/1 is down.
func startSmall(t *testing.T) *world {
	t.Parallel()
	w := &world{Cluster: meshtest.Start(t, "c/0", "c/1"), t: t, dir: t.TempDir(), boxes: map[piece.Node]*Outbox{}, answer: core.ErrUnavailable}
	w.open("c/0")
	meshtest.Eventually(t, "c/1 knows c/0", func() bool { return len(w.Mesh("c/1").Live()) == 2 })
	w.Stop("c/1")
	if keepers := w.keep(tabledb.GaveUp); len(keepers) != 1 {
		t.Fatalf("the letter is on %v", keepers)
	}
	return w
}

func TestANodeThatHasJustStartedDoesNotAnswerForASmallSiteAlone(t *testing.T) {
	w := startSmall(t)
	w.Isolate("c/0")
	w.Restart("c/1")
	w.open("c/1")
	if err := Ask(t.Context(), w.Mesh("c/1"), "c", "t"); err == nil {
		t.Error("it says that the site keeps nothing, without having heard from the node that was up while it was down")
	}
}

func TestALetterIsCopiedToANodeThatComesBack(t *testing.T) {
	w := startSmall(t)
	ended := make(chan bool)
	go func(box *Outbox) { box.Run(t.Context()); close(ended) }(w.boxes["c/0"])
	t.Cleanup(func() { <-ended })
	w.Restart("c/1")
	w.open("c/1")
	meshtest.Eventually(t, "c/1 has the letter, so that c/0 may restart in turn", func() bool { return len(w.boxes["c/1"].waiting()) == 1 })
}

func TestALetterIsScarceOnlyIfMoreOfTheSitesNodesCouldKeepIt(t *testing.T) {
	pendingNotice := PendingNotice{Notice: tabledb.Notice{Run: tabledb.Run{Announcement: runOfT}, Stage: tabledb.GaveUp}}
	w := startSmall(t)
	if !w.boxes["c/0"].IsScarce(pendingNotice) {
		t.Error("one copy at a site of two nodes passes for enough")
	}
	w.Restart("c/1")
	w.open("c/1")
	meshtest.Eventually(t, "two copies are all that it can have", func() bool { return len(w.keep(tabledb.GaveUp)) == 2 && !w.boxes["c/0"].IsScarce(pendingNotice) })
}

func TestALetterIsScarceIfItsCopiesAreAllInHalfOfTheSite(t *testing.T) {
	t.Parallel()
	w := &world{Cluster: meshtest.Start(t, "c/0", "c/1", "c/2", "c/3", "c/4", "c/5"), t: t, dir: t.TempDir(), boxes: map[piece.Node]*Outbox{}, answer: core.ErrUnavailable}
	meshtest.Eventually(t, "c/0 knows the others", func() bool { return len(w.Mesh("c/0").Live()) == 6 })
	for i := range 3 {
		w.open(piece.Node(fmt.Sprint("c/", i)))
		w.Stop(piece.Node(fmt.Sprint("c/", i+3)))
	}
	pendingNotice := PendingNotice{Notice: tabledb.Notice{Run: tabledb.Run{Announcement: runOfT}, Stage: tabledb.GaveUp}}
	meshtest.Eventually(t, "three copies on one side of a cut are too few", func() bool { return len(w.keep(tabledb.GaveUp)) == 3 && w.boxes["c/0"].IsScarce(pendingNotice) })
}

// The notices are as 571efa79 wrote them, which could keep two of one command's search.
func TestLettersWithoutFilesAreDeliveredWithTheirPartitions(t *testing.T) {
	w := start(t)
	found := map[string]any{"Partition": "day=1", "Folder": "/in", "Files": []uint32{1}, "Written": time.Now(), "Unsure": true, "Paths": []uint32{2}, "Changed": []int64{3}}
	for name, stage := range map[string]tabledb.Stage{".0.1": tabledb.Searching, ".0.2": tabledb.Searching, ".2": tabledb.GaveUp} {
		body, err := mesh.Codec{}.Marshal(map[string]any{"Announcement": runOfT, "Roots": []uint32{1}, "Arguments": 1, "Table": "t", "Loader": "c/0", "Stage": stage,
			"Began": time.Now(), "SearchEnded": time.Now(), "Found": []any{found}, "Searched": []uint32{1}, "Delayed": true, "User": "ada"})
		if err == nil {
			err = pki.WriteSecret(filepath.Join(w.folder("c/0"), string(runOfT)+name), append([]byte(checksum(body)+"\n"), body...))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	w.Stop("c/0")
	w.Restart("c/0")
	w.open("c/0")
	w.deliverAll(nil, "c/0")
	if len(w.recorded) != 3 || w.recorded[0].Stage != tabledb.GaveUp || w.recorded[0].Found[0].Partition != "day=1" || len(w.mustOpen(nil, w.folder("c/0")).waiting()) > 0 {
		t.Errorf("the ledger got %+v, or a letter is still on disk", w.recorded)
	}
}
