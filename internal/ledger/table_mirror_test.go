package ledger_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
)

// A randomHistory makes every kind of change to table t. Refusals are steps too.
type randomHistory struct {
	fixture
	*rand.Rand
	open    []tabledb.Loading
	member  *clientv3.Client
	restore func() *clientv3.Client
}

func (h *randomHistory) site() piece.Site { return []piece.Site{"a", "b"}[h.IntN(2)] }

// offer draws its hashes from few values, so that some files resemble loaded ones.
func (h *randomHistory) offer() (offer tabledb.Offer) {
	day := january(1 + h.IntN(9))
	for range []int{1, 1, 1, 1, 2, 20}[h.IntN(6)] {
		print := tabledb.Fingerprint{Content: piece.Name(h.IntN(300)), Paths: []uint64{2 + h.Uint64N(300)}, Sample: []uint64{1000 + h.Uint64N(300)}}
		offer.Sources = append(offer.Sources, tabledb.Source{ID: piece.Name(h.Int()), Partition: day, Fingerprint: print})
	}
	if offer.Append = h.IntN(4) > 0; h.IntN(10) == 0 {
		offer.Replace = []string{day, january(1 + h.IntN(9))}
	}
	return offer
}

func (h *randomHistory) step() {
	site, day := h.site(), january(1+h.IntN(9))
	var some tabledb.Load
	if loads := ok(h.Table(h.ctx, "t")).Loads; len(loads) > 0 {
		some = loads[len(loads)-1-h.IntN(min(3, len(loads)))]
	}
	switch kind := h.IntN(40); {
	case kind < 14 || kind < 28 && len(h.open) == 0:
		if begun, err := h.BeginLoad(h.ctx, "t", piece.Node(site+"/0"), h.offer()); err == nil && begun.ID != "" {
			h.open = append(h.open, begun)
		}
	case kind < 28:
		h.Shuffle(len(h.open), func(i, j int) { h.open[i], h.open[j] = h.open[j], h.open[i] })
		if kind == 14 || errOf(h.commit(h.open[0], []piece.Column{numbers[0], {Name: "extra", Type: "INTEGER"}})) != nil {
			_ = h.AbandonLoad(h.ctx, h.open[0].ID)
		}
		h.open = h.open[1:]
	case kind == 28:
		_ = h.SealDespiteFailure(h.ctx, "t", tabledb.Seal{Site: site, Partition: day})
	case kind == 29:
		_, _ = h.DropAsOf(h.ctx, "t", tabledb.Selection{Partition: day}, 0)
	case kind == 30:
		ok(0, ledger.DropByAmendment(h.ctx, h.Ledger, "t", day))
	case kind == 31:
		ok(h.Tidy(h.ctx))
	case kind == 32:
		_ = h.DropColumn(h.ctx, "t", "extra", 0)
	case kind < 35 && some.Replacing:
		_, _ = h.at(some.Site).Revert(h.ctx, "t", some.ID, piece.Node(some.Site+"/0"), true)
	case kind < 35 && some.Site == "a":
		_ = h.at("b").CommitMove(h.ctx, some, ok(h.BeginEmpty(h.ctx, "t", "b/0")))
	case kind < 38:
		n := tabledb.Notice{Run: tabledb.Run{Announcement: h.NewRun(h.ctx, "t")}, Table: "t", Loader: piece.Node(site + "/0"), Found: []tabledb.Finding{{Partition: day}}}
		ok(h.Announce(h.ctx, n))
		n.Stage = tabledb.Stage(1 + h.IntN(3))
		ok(h.Announce(h.ctx, n))
	default:
		ok(0, h.SetClock(h.ctx, core.Clock{At: time.Now()})) // a revision that is not the table's
	}
}

// backUpOrRestore leaves every node running, with what it has read.
func (h *randomHistory) backUpOrRestore() {
	if h.restore == nil {
		h.restore = ledgertest.Backup(h.t, h.member)
		return
	}
	h.member, h.restore = h.restore(), nil
	h.kv.KV = h.member.KV
	h.sites.moveTo(h.member)
}

func TestAMirrorThatFollowsChangesEqualsATableMadeFromScratch(t *testing.T) {
	tier.Slow(t)
	for _, seed := range []uint64{1, 2, rand.Uint64()} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := setUp(t)
			h := &randomHistory{fixture: f, Rand: rand.New(rand.NewPCG(seed, 0)), member: f.kv.member}
			f.load("t", "a", file{"first", january(20)})
			followers := map[int]*ledger.Ledger{1: f.Ledger, 3: f.at("b"), 11: f.at("b")} // by the steps between their readings
			for _, l := range followers {
				ledger.TreatAsLarge(l, "t")
			}
			var kept [][2]tabledb.Table // as they were read, to see that no later version has changed them
			for step := range 200 {
				if step%40 == 39 {
					h.backUpOrRestore()
				} else {
					h.step()
				}
				site, offer, back := h.site(), h.offer(), h.Int64N(12)
				for every, l := range followers {
					if step%every != 0 {
						continue
					}
					now := ok(l.Table(f.ctx, "t"))
					f.same(now.Version, ok(f.kv.Get(f.ctx, "version/"+idOfT())).Kvs[0].ModRevision)
					for _, got := range []tabledb.Table{now, ok(l.Pinned(f.ctx, tabledb.Pin{Table: "t", Version: now.Version - back}))[0]} {
						want := ok(ledger.FromScratch(f.ctx, l, "t", got.Version))
						if kept = append(kept, [2]tabledb.Table{got, want}); ledger.Difference(f.ctx, l, got, want, site, offer, now.Version-back) != "" {
							t.Fatalf("step %d: %s", step, ledger.Difference(f.ctx, l, got, want, site, offer, now.Version-back))
						}
					}
				}
			}
			for _, pair := range kept {
				f.same(len(pair[0].Loads) == 0 || reflect.DeepEqual(pair[0].Loads, pair[1].Loads), true)
			}
		})
	}
}

// A batcher loads five-minute batches into table t as `braid load` does. A second node reads the table after each write, as every lead does.
type batcher struct {
	ctx          context.Context
	loader, lead *ledger.Ledger
	count        int
}

func (b *batcher) load(day string) tabledb.Load {
	b.count++
	name, n := fmt.Sprint("batch", b.count), uint64(b.count)<<8
	split := piece.Split{File: piece.File{Hash: hash(name), Size: 1}, Rows: 1, Partition: day}
	var columns []piece.Column
	for i := range 12 {
		columns = append(columns, piece.Column{Name: fmt.Sprint("c", i), Type: "BIGINT"})
		split.Stats = append(split.Stats, piece.Stats{Column: columns[i].Name, Min: "1", Max: fmt.Sprint(n), Sketch: piece.NewSketch([]byte(name))})
	}
	source := tabledb.Source{ID: piece.Name(name), Partition: day, Fingerprint: tabledb.Fingerprint{Content: piece.Name(name), Paths: []uint64{n}, Sample: []uint64{n + 1}}}
	notice := tabledb.Notice{Run: tabledb.Run{Announcement: ok(b.loader.Log.NewRun(b.ctx, "t", false))}, Table: "t", Loader: "a/0"}
	notice.Found = []tabledb.Finding{{Partition: day, Listed: []tabledb.FoundFile{{Path: n}}}}
	tell := func(stage tabledb.Stage) {
		notice.Stage = stage
		ok(b.loader.Log.Announce(b.ctx, notice))
		ok(b.lead.Fate(b.ctx, notice.Announcement))
	}
	tell(tabledb.Searching)
	tell(tabledb.Found)
	begun := ok(b.loader.Log.BeginLoad(b.ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{source}, Run: notice.Run}))
	ok(b.lead.Fate(b.ctx, begun.ID))
	load := ok(ledgertest.Loader{Ledger: b.loader}.CommitLoad(b.ctx, begun, columns, []piece.Split{split}))
	ok(b.lead.Fate(b.ctx, begun.ID))
	tell(tabledb.Loaded)
	return load
}

// It is not parallel, since it counts what the process allocates.
func TestOneMoreLoadTakesNoMoreWorkInALargeTable(t *testing.T) {
	tier.Slow(t)
	member, authority, disks := ledgertest.Client(t), ok(pki.NewAuthority()), new(ledgertest.Disks)
	counted := &flakyKV{KV: member.KV}
	member.KV = counted
	b := &batcher{ctx: t.Context(), loader: ledgertest.Open(member, ok(authority.Issue("a/0")), disks.At("a"), 2)}
	b.lead = ledgertest.Open(member, ok(authority.Issue("b/0")), disks.At("b"), 2)
	like, have := b.load("day=2023-12-31"), 0
	work := func(size int, day string) (keys int64, allocated uint64) {
		ok(0, ledger.Age(b.ctx, b.loader, "t", like, have, size))
		have = size
		b.load(day)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		keys = -counted.walked.Load()
		for range 5 {
			b.load(day)
		}
		runtime.ReadMemStats(&after)
		return keys + counted.walked.Load(), after.TotalAlloc - before.TotalAlloc
	}
	fewKeys, fewBytes := work(200, "day=2025-01-01")
	keys, bytes := work(3000, "day=2025-01-02")
	t.Logf("five loads had the voter go through %d and %d keys, and allocated %d and %d bytes", fewKeys, keys, fewBytes, bytes)
	if keys > fewKeys || bytes > fewBytes*3/2 {
		t.Error("they take more work after 3,000 loads than after 200")
	}
}

// BenchmarkMicroBatches gives the mean cost of a site's loads over one day. The node and its voter are in this process. See bench/cliffs/README.md.
func BenchmarkMicroBatches(bench *testing.B) {
	const aDay = 288
	member, authority, disks := ledgertest.Client(bench), ok(pki.NewAuthority()), new(ledgertest.Disks)
	b := &batcher{ctx: bench.Context(), loader: ledgertest.Open(member, ok(authority.Issue("a/0")), disks.At("a"), 2)}
	b.lead = b.loader
	cpu := func() time.Duration {
		var usage syscall.Rusage
		ok(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	heapMB := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc >> 20)
	}
	like, have := b.load("day=2023-12-31"), 0
	for i, size := range []int{200, 3000, 26_000, 182_000} {
		ok(0, ledger.Age(b.ctx, b.loader, "t", like, have, size))
		have = size
		day, began := fmt.Sprint("day=2025-01-0", i+1), time.Now()
		b.load(day)
		caughtUp, spent := time.Since(began), cpu()
		for range aDay {
			b.load(day)
		}
		each := (cpu() - spent) / aDay
		began = time.Now()
		ok(b.lead.Table(b.ctx, "t")).Holdings()
		bench.Logf("%d loads: catching up %v, CPU for one more %v, first statistics %v, heap %d MB", size, caughtUp, each, time.Since(began), heapMB())
	}
	with := heapMB()
	runtime.KeepAlive(b)
	b.loader, b.lead = nil, nil
	bench.Logf("of that heap, %d MB are the node's, and the rest the voter's", with-heapMB())
}
