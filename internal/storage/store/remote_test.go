package store

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/mesh/meshtest"
)

func serveAll(t *testing.T, nodes ...piece.Node) (*meshtest.Cluster, map[piece.Node]*Store) {
	t.Parallel()
	c, stores := meshtest.Start(t, nodes...), map[piece.Node]*Store{}
	for _, node := range nodes {
		stores[node] = open(t, t.TempDir())
		Serve(c.Mesh(node), stores[node])
	}
	return c, stores
}

func TestFetchPassesOverBadAndPausedHolders(t *testing.T) {
	c, stores := serveAll(t, "a/0", "a/1", "a/2", "a/3", "a/4")
	h := put(t, stores["a/1"], "job", "rows", false)
	put(t, stores["a/3"], "job", "rows", false)
	put(t, stores["a/4"], "job", "rows", false)
	spoil(t, stores["a/1"], h)
	if err := stores["a/0"].Fetch(t.Context(), c.Mesh("a/0"), h, []piece.Node{"a/0", "a/1", "a/2"}); !errors.Is(err, ErrMissing) {
		t.Fatalf("with no good copy: %v", err)
	}
	c.Isolate("a/3")
	must(t, stores["a/0"].Fetch(t.Context(), c.Mesh("a/0"), h, []piece.Node{"a/2", "a/3", "a/4"}))
	must(t, stores["a/0"].Verify(h.Hash))
}

func TestConcurrentFetchesShareOneCopy(t *testing.T) {
	c, stores := serveAll(t, "a/0", "a/1")
	h := holdOf("job", "rows", false)
	var served atomic.Int32
	c.Mesh("a/1").Handle("GET "+filesPath+h.Hash.String(), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		served.Add(1)
		_, _ = io.WriteString(w, "rows")
	}))
	var wg sync.WaitGroup
	for range 20 {
		wg.Go(func() {
			if err := stores["a/0"].Fetch(t.Context(), c.Mesh("a/0"), h, []piece.Node{"a/1"}); err != nil {
				t.Error(err)
			}
		})
	}
	// The one fetch asks a second time if the holder is slow.
	if wg.Wait(); served.Load() > 2 {
		t.Errorf("the file was served %d times", served.Load())
	}
}

func TestBytesSpoiledOnTheWayAreRefused(t *testing.T) {
	c, stores := serveAll(t, "a/0", "a/1")
	h := holdOf("job", "rows", false)
	c.Mesh("a/1").Handle("GET "+filesPath+h.Hash.String(), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "rowz")
	}))
	if stores["a/0"].Fetch(t.Context(), c.Mesh("a/0"), h, []piece.Node{"a/1"}) == nil {
		t.Error("fetch took them")
	}
	r, err := Read(t.Context(), c.Mesh("a/0"), "a/1", h.File, 0)
	must(t, err)
	defer r.Close()
	if _, err := io.ReadAll(r); !errors.Is(err, ErrCorrupt) {
		t.Errorf("read gave %v", err)
	}
	if err := Push(t.Context(), c.Mesh("a/1"), "a/0", h, strings.NewReader("rowz")); !errors.Is(err, ErrCorrupt) {
		t.Errorf("push gave %v", err)
	}
	requireEmpty(t, stores["a/0"])
}

func TestOtherSitesMayReadButNotPush(t *testing.T) {
	c, stores := serveAll(t, "a/0", "a/1", "b/0")
	h := holdOf("load", "some rows", true)
	if Push(t.Context(), c.Mesh("b/0"), "a/1", h, strings.NewReader("some rows")) == nil {
		t.Error("a push from another site was taken")
	}
	must(t, Push(t.Context(), c.Mesh("a/0"), "a/1", h, strings.NewReader("some rows")))
	must(t, Push(t.Context(), c.Mesh("a/0"), "a/1", holdOf("load", "", true), strings.NewReader("")))
	if got := holds(stores["a/1"]); len(got) != 2 || !got[0].Durable {
		t.Errorf("holds are %v", got)
	}
	r, err := Read(t.Context(), c.Mesh("b/0"), "a/1", h.File, 5)
	must(t, err)
	defer r.Close()
	if raw, err := io.ReadAll(r); string(raw) != "rows" || err != nil {
		t.Errorf("read %q, %v", raw, err)
	}
}

func TestALateDeletionSparesACopyThatWasConfirmedSince(t *testing.T) {
	c, stores := serveAll(t, "a/0", "a/1")
	s, m := stores["a/1"], c.Mesh("a/0")
	var holds []Hold
	var hashes []piece.Hash
	for _, content := range []string{"surplus", "wanted by the time of the read", "confirmed after it", "made again after it"} {
		holds = append(holds, put(t, s, "job", content, true))
		hashes = append(hashes, holds[len(holds)-1].Hash)
	}
	_, err := DeleteSurplus(t.Context(), m, "job", map[piece.Node][]piece.Hash{"a/1": hashes}, func(ctx context.Context) ([]piece.Hash, error) {
		_, err := Vouch(ctx, m, "a/1", holds[2:3])
		must(t, s.Drop("job", hashes[3]))
		put(t, s, "job", "made again after it", true)
		return []piece.Hash{hashes[0], hashes[2], hashes[3]}, err
	})
	must(t, err)
	for i, hash := range hashes {
		if held := s.isDurable("job", hash); held != (i > 0) {
			t.Errorf("file %d is held: %v", i, held)
		}
	}
}

// BenchmarkFetch gives the processor time of a fetch, at both ends together, which the simulator charges.
func BenchmarkFetch(b *testing.B) {
	c, from, to := meshtest.Start(b, "a/0", "a/1"), open(b, b.TempDir()), open(b, b.TempDir())
	Serve(c.Mesh("a/0"), from)
	h := put(b, from, "job", strings.Repeat("rows", 2<<20), false)
	cpu := func() float64 {
		var used syscall.Rusage
		must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
		return float64(used.Utime.Nano() + used.Stime.Nano())
	}
	before := cpu()
	for b.Loop() {
		must(b, to.Fetch(b.Context(), c.Mesh("a/1"), h, []piece.Node{"a/0"}))
		must(b, to.Release(h.Owner, nil))
	}
	b.ReportMetric((cpu()-before)/float64(b.N)/float64(h.Size), "cpu-ns/B")
}

func TestAFileThatCannotBeOpenedIsNotCalledSound(t *testing.T) {
	c, stores := serveAll(t, "a/0", "a/1")
	s := stores["a/1"]
	h := put(t, s, "load", "split", true)
	must(t, errors.Join(os.Remove(s.path(h.Hash)), os.Symlink(s.path(h.Hash), s.path(h.Hash)))) // a loop gives an error that is not the file's
	if sound, err := Sound(t.Context(), c.Mesh("a/0"), "a/1", []piece.Hash{h.Hash}); err == nil {
		t.Errorf("the answer is %v", sound)
	}
}
