package service_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/storage/store"
)

func TestASubmissionIsKnownByItsRequestID(t *testing.T) {
	c := start(t, "a/0", "b/0")
	must(c.load("a", "scans", write(t.TempDir(), "1.csv", "kg\n1\n")))
	req := &api.SubmitRequest{RequestId: "night-4", Name: "total", Sql: "SELECT sum(kg) FROM scans"}
	first := must(c.admin("b").Submit(c.ctx, req))
	if len(must(c.ledger.Job(c.ctx, tabledb.JobID(first.Id))).Pin) != 1 || first.State != api.State_WAITING || first.Driver != "b" {
		t.Errorf("got %v, want it pinned at once and driven from b", first)
	}
	if other := must(c.admin("b").Submit(c.ctx, &api.SubmitRequest{Name: req.Name, Sql: req.Sql})); other.Id == first.Id {
		t.Error("the same name and SQL were taken for a repeat")
	}
	must(0, c.admin("a").Drop(c.ctx, &api.DropRequest{Subject: &api.DropRequest_Table{Table: "scans"}}))
	if again := must(c.admin("a").Submit(c.ctx, req)); again.Id != first.Id || again.Attempt != first.Attempt {
		t.Errorf("a repeat at another site, after its table was dropped, gave %v", again)
	}
}

func TestAJobOnASealedTableWaitsEvenForItsFirstLoad(t *testing.T) {
	c := start(t, "a/0", "b/0")
	must(0, c.admin("a").Declare(c.ctx, &api.DeclareRequest{Table: "scans", Sites: []string{"a", "b"}, SealBy: []string{"day"}}))
	if j := must(c.admin("a").Submit(c.ctx, &api.SubmitRequest{Sql: "SELECT sum(kg) FROM scans"})); must(c.ledger.Job(c.ctx, tabledb.JobID(j.Id))).State != ledger.Waiting {
		t.Error("the job has been pinned")
	}
	_, err := c.admin("a").Submit(c.ctx, &api.SubmitRequest{Sql: "FROM scans, typo"})
	wantCode(t, "a job on it and an unknown table", err, connect.CodeInvalidArgument)
}

func TestALateCopyOfACancelOrRetryChangesNothing(t *testing.T) {
	c := start(t, "a/0")
	j := c.submit(c.admin("a"), "x")
	retried := must(c.admin("a").Retry(c.ctx, "x")).Job
	late := &api.ChangeRequest{Job: j.Id, Attempt: j.Attempt}
	ctx, node := c.direct("a/0")
	for _, change := range []*api.Change{must(node.Cancel(ctx, late)), must(node.Retry(ctx, late))} {
		if change.Changed || change.Job.Attempt != retried.Attempt || change.Job.State.Ended() {
			t.Errorf("got %v, want the second attempt untouched", change)
		}
	}
	c.publish(retried, c.nodes, []byte("rows"))
	for _, change := range []*api.Change{must(c.admin("a").Cancel(c.ctx, "x")), must(c.admin("a").Retry(c.ctx, "x"))} {
		if change.Changed || change.Job.State != api.State_FINISHED {
			t.Errorf("got %v, want finished to be final", change)
		}
	}
}

func TestAWaitOutlivesItsNodeAndKeepsToItsJob(t *testing.T) {
	c := start(t, "a/0", "a/1", "a/2", "b/0")
	j := c.submit(c.admin("b"), "x")
	var watching, done sync.WaitGroup
	for range 20 { // each picks a node at random
		watching.Add(1)
		done.Go(func() {
			seen := sync.OnceFunc(watching.Done)
			defer seen()
			if ended, err := c.admin("a").Wait(c.ctx, "x", func(*api.JobStatus) { seen() }); err != nil || ended.Id != j.Id || ended.State != api.State_FINISHED {
				t.Errorf("the wait gave %v, %v", ended, err)
			}
		})
	}
	watching.Wait()
	c.submit(c.admin("b"), "x")
	c.Stop("a/0")
	c.Stop("a/1")
	c.publish(j, []piece.Node{"a/2", "b/0"}, []byte("rows"))
	done.Wait()
}

func TestManyWatchersAskAnotherSiteNoMoreThanOne(t *testing.T) {
	tier.Slow(t)
	c := start(t, "a/0", "b/0")
	j, began := c.submit(c.admin("b"), ""), time.Now()
	ctx, stop := context.WithCancel(c.ctx)
	reports := make(chan struct{}, 1000)
	var waits sync.WaitGroup
	far := c.admin("a")
	for range 200 {
		waits.Go(func() {
			_, _ = far.Wait(ctx, j.Id, func(s *api.JobStatus) { // it ends by being stopped
				if s.Waiting == "osaka is dark" {
					reports <- struct{}{}
				}
			})
		})
	}
	for range 5 {
		<-reports
	}
	stop()
	waits.Wait()
	if asks, allowed := c.asks.Load(), 2+2*time.Since(began).Seconds(); float64(asks) > allowed {
		t.Errorf("%d asks crossed the link, and the limit was %.1f", asks, allowed)
	}
}

func TestGetPassesOverADarkSiteADeadNodeAndACorruptCopy(t *testing.T) {
	c := start(t, "a/0", "b/0", "c/0", "c/1", "c/2")
	contents := [][]byte{bytes.Repeat([]byte(rand.Text()), 50_000), []byte("second"), []byte("third")}
	manifest := c.publish(c.submit(c.admin("a"), "x"), []piece.Node{"b/0", "c/0", "c/1", "c/2"}, contents...)
	for _, part := range manifest.Parts {
		loan, _ := c.stores["c/1"].Borrow(part.Hash)
		path := loan.Path
		must(0, os.Chmod(path, 0o600))
		must(0, os.WriteFile(path, make([]byte, part.Size), 0o600))
	}
	c.Stop("b/0")
	c.Stop("c/2")
	dir := filepath.Join(t.TempDir(), "out")
	must(c.admin("a").Get(c.ctx, "x", dir))
	files := must(os.ReadDir(dir))
	if len(files) != len(contents) {
		t.Fatalf("got %v", files)
	}
	for i, file := range files {
		if !bytes.Equal(must(os.ReadFile(filepath.Join(dir, file.Name()))), contents[i]) {
			t.Errorf("%s is not part %d", file.Name(), i)
		}
	}
	must(c.admin("a").Get(c.ctx, "x", dir))
	// The folder of another output has the same names, and may have the same sizes.
	other := filepath.Join(dir, files[1].Name())
	must(0, os.WriteFile(other, []byte("SECOND"), 0o600))
	_, err := c.admin("a").Get(c.ctx, "x", dir)
	if err == nil || !strings.Contains(err.Error(), "not empty") || string(must(os.ReadFile(other))) != "SECOND" {
		t.Errorf("a get into another output's folder gave %v", err)
	}
}

func TestANameGivesAnOlderOutputOnlyIfAsked(t *testing.T) {
	c := start(t, "a/0", "b/0")
	old := c.submit(c.admin("a"), "x")
	c.publish(old, c.nodes, []byte("last night"))
	c.submit(c.admin("a"), "x")
	_, err := c.admin("b").Output(c.ctx, "x")
	wantCode(t, "the name of a running job", err, connect.CodeFailedPrecondition)
	if got := must(c.admin("b").FindOutput(c.ctx, &api.OutputRequest{Job: "x", LastFinished: true})); got.Job.Id != old.Id {
		t.Errorf("got job %s, want %s", got.Job.Id, old.Id)
	}
}

func TestAGetThatCannotFinishShowsNothing(t *testing.T) {
	c := start(t, "a/0", "b/0")
	j := c.submit(c.admin("a"), "x")
	manifest := c.publish(j, c.nodes, []byte("first"), []byte("second"))
	for _, s := range c.stores {
		must(0, s.Release(piece.Owner(j.Attempt), func(h store.Hold) bool { return h.File == manifest.Parts[0].File }))
	}
	parent := t.TempDir()
	hasty := must(client.New(c.profile("a", c.token), client.Options{Patience: time.Second}))
	defer hasty.Close()
	if _, err := hasty.Get(c.ctx, "x", filepath.Join(parent, "out")); !client.IsUnavailable(err) {
		t.Errorf("got %v, want it unavailable", err)
	}
	must(0, filepath.WalkDir(parent, func(path string, _ fs.DirEntry, err error) error {
		hidden, name := filepath.Split(strings.TrimPrefix(path, parent))
		if path != parent && !strings.HasPrefix(hidden+name, "/.braid-get-") || strings.HasSuffix(name, ".parquet") {
			t.Errorf("%s is left", path)
		}
		return err
	}))

	out := must(c.admin("a").Output(c.ctx, "x"))
	must(0, c.admin("b").Drop(c.ctx, &api.DropRequest{Subject: &api.DropRequest_Output{Output: "x"}}))
	wantCode(t, "a download whose output is dropped", c.admin("a").Save(c.ctx, out, filepath.Join(parent, "out")), connect.CodeNotFound)
	if left := must(os.ReadDir(parent)); len(left) > 0 {
		t.Errorf("%v is left, and can never be resumed", left)
	}
}

func TestAGetResumesAndNeverMixesTwoOutputs(t *testing.T) {
	c := start(t, "a/0", "b/0")
	admin, parent := c.admin("a"), t.TempDir()
	interrupt := func(contents ...[]byte) (piece.Owner, piece.Manifest, []string) {
		j := c.submit(admin, "x")
		manifest := c.publish(j, c.nodes, contents...)
		d := must(admin.Download(c.ctx, must(admin.Output(c.ctx, "x")), parent, "out"))
		if err := d.Close(context.Canceled); !strings.Contains(err.Error(), d.Dir) {
			t.Errorf("the error does not say what is kept: %v", err)
		}
		return piece.Owner(j.Attempt), manifest, d.Parts
	}
	want := func(contents ...[]byte) {
		t.Helper()
		must(admin.Get(c.ctx, "x", filepath.Join(parent, "out")))
		var got [][]byte
		for _, path := range must(filepath.Glob(filepath.Join(parent, "*", "*"))) { // hidden folders too
			got = append(got, must(os.ReadFile(path)))
		}
		if !slices.EqualFunc(got, contents, bytes.Equal) {
			t.Errorf("got %q, want %q", got, contents)
		}
		must(0, os.RemoveAll(filepath.Join(parent, "out")))
	}
	contents := [][]byte{[]byte("whole"), []byte("half there"), []byte("spoiled"), []byte("half spoiled"), []byte("too long")}
	owner, manifest, kept := interrupt(contents...)
	for i, text := range []string{"whole", "half", "SPOILED", "HALF", "too long by far"} {
		must(0, os.WriteFile(kept[i], []byte(text), 0o600))
	}
	for _, s := range c.stores { // so the first part can come only from the earlier try
		must(0, s.Release(owner, func(h store.Hold) bool { return h.File != manifest.Parts[0].File }))
	}
	want(contents...)

	interrupt([]byte("last"), []byte("night's"), []byte("rows"))
	c.publish(c.submit(admin, "x"), c.nodes, []byte("last"), []byte("night's rows are gone"))
	want([]byte("last"), []byte("night's rows are gone"))
}
