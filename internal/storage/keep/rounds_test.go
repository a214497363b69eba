package keep

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/ledgertest"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

// A rig is the keepers of three sites with a real ledger and no disks. The test plays their rounds, and counts their work.
type rig struct {
	t      testing.TB
	meshes *meshtest.Cluster
	book   *ledger.Ledger
	terms  map[piece.Site]*leadership
	policy Policy
	ahead  map[piece.Site]*atomic.Int64 // by how much each clock is

	records, located, shipped atomic.Int64 // read from the ledger; files looked for; files sent
	onShip                    func()

	mu      sync.Mutex
	stock   map[piece.Owner]int // at a
	version uint64
	lost    map[piece.Hash]bool // at a
}

type countingKV struct {
	clientv3.KV
	records *atomic.Int64
}

type countingTxn struct {
	clientv3.Txn
	records *atomic.Int64
}

func (kv countingKV) Txn(ctx context.Context) clientv3.Txn {
	return countingTxn{kv.KV.Txn(ctx), kv.records}
}
func (t countingTxn) If(c ...clientv3.Cmp) clientv3.Txn {
	return countingTxn{t.Txn.If(c...), t.records}
}
func (t countingTxn) Then(o ...clientv3.Op) clientv3.Txn {
	return countingTxn{t.Txn.Then(o...), t.records}
}

// Commit counts a read, and each record that the voter had to look at for it.
func (t countingTxn) Commit() (*clientv3.TxnResponse, error) {
	resp, err := t.Txn.Commit()
	if err == nil {
		for _, r := range resp.Responses {
			t.records.Add(1 + r.GetResponseRange().GetCount())
		}
	}
	return resp, err
}

func newRig(t testing.TB) *rig {
	r := &rig{
		t: t, meshes: meshtest.Start(t, "a/0", "b/0", "c/0"), terms: map[piece.Site]*leadership{}, policy: defaults, onShip: func() {},
		ahead: map[piece.Site]*atomic.Int64{}, stock: map[piece.Owner]int{}, version: 1, lost: map[piece.Hash]bool{},
	}
	member := ledgertest.Client(t)
	member.KV = countingKV{member.KV, &r.records}
	r.book = ledgertest.Open(member, r.meshes.Mesh("a/0").Identity(), new(ledgertest.Disks).At("a"), 3)
	for _, site := range sitesOf("abc") {
		r.start(site)
	}
	return r
}

func (r *rig) start(site piece.Site) {
	k := New(Config{
		Mesh: r.meshes.Mesh(piece.Node(site + "/0")), Ledger: r.book, Locate: r.locate,
		Links: func() map[piece.Site]order.Link { return nil }, Room: func() float64 { return 1 },
		Stock: func() (map[piece.Owner]int, uint64) {
			if site == "c" {
				return nil, 1
			}
			return r.stock, r.version
		},
		Ship: func(context.Context, piece.Owner, piece.File, piece.Site, bool) error {
			r.shipped.Add(1)
			r.onShip()
			return nil
		},
	})
	ahead := new(atomic.Int64)
	r.ahead[site], k.clock = ahead, func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	r.terms[site] = k.newTerm()
	k.term.Store(r.terms[site])
}

func (r *rig) locate(_ context.Context, _ *mesh.Mesh, site piece.Site, owned map[piece.Owner][]piece.Hash) (map[piece.Hash][]piece.Node, error) {
	holders := map[piece.Hash][]piece.Node{}
	for _, files := range owned {
		r.located.Add(int64(len(files)))
		for _, hash := range files {
			if site != "a" || !r.lost[hash] {
				holders[hash] = []piece.Node{piece.Node(site + "/0")}
			}
		}
	}
	return holders, nil
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func partOf(j ledger.Job, i int) piece.Hash { return sha256.Sum256(fmt.Append(nil, j.ID, i)) }

// publish adds outputs whose parts are all at a and b.
func (r *rig) publish(outputs, parts int, partSize int64) (last ledger.Job) {
	var publishing errgroup.Group
	publishing.SetLimit(8)
	before := len(r.stock)
	for n := range outputs {
		publishing.Go(func() error {
			j, err := r.book.Submit(r.t.Context(), ledger.Spec{RequestID: fmt.Sprint(before + n)}, "a", nil, true)
			if err != nil {
				return err
			}
			var m piece.Manifest
			var bounds piece.Bounds
			for i := 1; i < parts; i++ {
				bounds = append(bounds, fmt.Appendf(nil, "%05d", i))
			}
			for i := range parts {
				m.Parts = append(m.Parts, piece.Part{File: piece.File{Hash: partOf(j, i), Size: partSize}, Range: bounds.Range(i), Sites: sitesOf("ab")})
			}
			j, err = r.book.Publish(r.t.Context(), j.Attempt, j.Epoch, m, nil)
			r.mu.Lock()
			defer r.mu.Unlock()
			r.stock[j.Attempt], last = j.Output.FilesAt("a"), j
			return err
		})
	}
	r.must(publishing.Wait())
	for _, t := range r.terms {
		t.changes.Add(1)
	}
	return last
}

// play runs rounds of all duties at some sites, and says what they cost.
func (r *rig) play(rounds int, sites string) string {
	r.t.Helper()
	records, located, shipped := r.records.Load(), r.located.Load(), r.shipped.Load()
	for _, site := range slices.Repeat(sitesOf(sites), rounds) {
		t, ctx := r.terms[site], r.t.Context()
		r.must(t.audit(ctx, r.policy))
		r.must(t.watch(ctx, r.policy))
		r.must(t.expire(ctx, r.policy))
		r.must(t.adopt(ctx, r.policy))
		r.must(t.abandon(ctx, r.policy))
		for kind := range tasks {
			r.must(t.mend(ctx, kind))
		}
	}
	return fmt.Sprintf("%d records, %d files looked for, %d sent", r.records.Load()-records, r.located.Load()-located, r.shipped.Load()-shipped)
}

func TestAKeepersWorkDoesNotGrowWithHistory(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	costs := func(outputs int) (all []string) {
		j := r.publish(outputs, 3, 1)
		r.play(2+outputs/auditsEach, "abc")
		all = append(all, "idle: "+r.play(5, "abc"))

		r.version++
		all = append(all, "a node has died, and others have all its files: "+r.play(2, "abc"))

		r.lost[partOf(j, 1)], r.stock[j.Attempt] = true, 2
		r.version++
		r.terms["a"].auditor.toldAt = time.Time{}
		all = append(all, "a file is lost: "+r.play(1, "abc"))
		r.lost[partOf(j, 1)], r.stock[j.Attempt] = false, 3
		r.terms["a"].auditor.toldAt = time.Time{}
		r.play(2, "abc")

		located := r.located.Load()
		r.terms["a"] = r.terms["a"].newTerm()
		r.terms["a"].term.Store(r.terms["a"])
		r.play(2, "a")
		return append(all, fmt.Sprint("a new lead looks for ", r.located.Load()-located))
	}
	costs(1) // a keeper takes the outputs that it finds at its start on trust, and so has not cached them
	first, later := costs(3), costs(400)
	if !slices.Equal(first, later) || !strings.HasSuffix(later[2], " 1 sent") {
		t.Errorf("with 4 outputs: %q\nwith 404: %q\nwant the same, and the lost file sent once", first, later)
	}
	t.Logf("%q", later)
}

// BenchmarkIdleRounds plays one round, which comes every three seconds, at three sites with ninety nights of outputs.
func BenchmarkIdleRounds(b *testing.B) {
	r := newRig(b)
	r.publish(18_000, 1, 1)
	r.play(2, "abc")
	for b.Loop() {
		r.play(1, "abc")
	}
}

func TestCopyingStopsWhenTheSiteReturns(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	const parts = 40
	j := r.publish(1, parts, bytesUnderWay) // so one goes at a time
	r.terms["b"].term.Store(nil)
	if r.play(3, "a"); r.shipped.Load() != 0 {
		t.Fatalf("%d files were sent for a site that had only just gone dark", r.shipped.Load())
	}

	// A new lead does not begin the hours again.
	r.must(absences(r.book).Update(t.Context(), "b", func(old *Absence) (*Absence, error) {
		return &Absence{Since: old.Since.Add(-defaults.DarkSite)}, nil
	}))
	r.terms["a"] = r.terms["a"].newTerm()
	r.onShip = func() {
		if r.shipped.Load() == 5 {
			r.terms["b"].term.Store(r.terms["b"])
			r.terms["a"].learn(r.terms["a"].survey(t.Context(), r.policy, nil))
		}
	}
	r.play(2, "ab")
	j, err := r.book.Job(t.Context(), j.ID)
	r.must(err)
	if r.shipped.Load() != 5 || j.Output.FilesAt("c") != 5 {
		t.Errorf("b returned after 5 files, but %d were sent, and %d are named", r.shipped.Load(), j.Output.FilesAt("c"))
	}
	if left, err := absences(r.book).All(t.Context()); err != nil || len(left) > 0 {
		t.Errorf("b is back, and the ledger has the absences %v (%v)", left, err)
	}
}

func TestAKeeperDoesNotReportAllWellBeforeItHasLooked(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	expect := func(when string, want Shortage) {
		t.Helper()
		if got, err := Missing(t.Context(), r.meshes.Mesh("b/0"), "a"); got != want || err != nil {
			t.Errorf("%s, it reports %+v (%v), want %+v", when, got, err, want)
		}
	}
	expect("with no output", Shortage{})
	j := r.publish(1, 3, 1)
	r.version = 0
	r.play(1, "a")
	expect("before its lead has counted any file", Shortage{Counting: true})
	r.version = 1
	r.play(1, "a")
	expect("after its first audit", Shortage{})

	r.lost[partOf(j, 1)], r.stock, r.version = true, map[piece.Owner]int{j.Attempt: 2}, 2
	expect("between a loss and its next round", Shortage{Counting: true})
	r.play(1, "a")
	expect("after that round", Shortage{Files: 1})
}

func TestAnOutputExpiresOnlyWhenMostSitesClocksSaySo(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	j := r.publish(1, 1, 1)
	expect := func(when, ahead string, dropped bool) {
		t.Helper()
		for _, site := range sitesOf(ahead) {
			r.ahead[site].Store(int64(40 * day))
		}
		r.terms["a"].tidied = time.Time{}
		r.must(r.terms["a"].expire(t.Context(), r.policy))
		if j, err := r.book.Job(t.Context(), j.ID); err != nil || (j.Output.Dropped != "") != dropped {
			t.Errorf("%s, the output is %+v (%v)", when, j.Output, err)
		}
	}
	expect("with the clock of the site in charge ahead", "a", false)
	r.must(r.book.SetClock(t.Context(), core.Clock{Sites: sitesOf("abcde")}))
	expect("with two of five ahead, of which two have not been heard of", "b", false)
	expect("with three of five", "c", true)
}

// The ledger's time is ahead of this machine's, as it is of one whose clock is behind.
func TestWhatANodeWithASlowClockWritesDoesNotExpireOnArrival(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for _, ahead := range r.ahead {
		ahead.Store(int64(40 * day))
	}
	r.play(1, "a")
	j := r.publish(1, 1, 1)
	r.play(1, "a")
	if j, err := r.book.Job(t.Context(), j.ID); err != nil || j.Output.Dropped != "" {
		t.Errorf("the output is %+v (%v)", j.Output, err)
	}
}

// The clocks of this machine and of b are 40 days behind. That of c cannot be read.
func TestWhatASlowClockWritesOutlastsItsRepairThoughOnlyOneOtherAnswered(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.meshes.Stop("c/0")
	r.ahead["a"].Store(int64(40 * day))
	r.must(r.terms["a"].expire(t.Context(), r.policy))
	j := r.publish(1, 1, 1)
	r.ahead["b"].Store(int64(40 * day))
	r.must(r.terms["a"].expire(t.Context(), r.policy))
	if j, err := r.book.Job(t.Context(), j.ID); err != nil || j.Output.Dropped != "" {
		t.Errorf("the output is %+v (%v)", j.Output, err)
	}
}

func TestALoneSiteGoesByMostOfItsNodesClocks(t *testing.T) {
	t.Parallel()
	nodes := []piece.Node{"a/0", "a/1", "a/2"}
	c := meshtest.Start(t, nodes...)
	book := ledgertest.Open(ledgertest.Client(t), c.Mesh("a/0").Identity(), new(ledgertest.Disks).At("a"), 1)
	var wrong atomic.Int32
	for i, node := range nodes {
		New(Config{Mesh: c.Mesh(node)}).clock = func() time.Time {
			if int32(i) < wrong.Load() {
				return time.Now().Add(40 * day)
			}
			return time.Now()
		}
	}
	for range nodes {
		now, err := Now(t.Context(), c.Mesh("a/0"), book)
		if err != nil || (time.Until(now.At) > day) != (wrong.Load() >= 2) {
			t.Errorf("with %d of three clocks ahead, the time is %v (%v)", wrong.Load(), now.At, err)
		}
		wrong.Add(1)
	}
	c.Stop("a/1")
	c.Stop("a/2")
	if now, err := Now(t.Context(), c.Mesh("a/0"), book); err != ErrNoTime {
		t.Errorf("by one clock of three, the time is %v (%v)", now.At, err)
	}
}
