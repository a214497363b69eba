// Package million measures a table after a million small loads, which real processes would need hours to make.
//
// The ledger, the site's log, batches, publishing, trimming, folds and offers are braid's own code, on an etcd member in this process.
// Three things are not real. Splits have no bytes. Lists of files lie in memory. And only two loads of each batch pass through the site's
// log: the others are copies of one of those, each with a file, an id and a signature of its own.
package million

import (
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/fold"
)

var total = flag.Int("loads", 1_000_000, "how many small loads to make")

const (
	// A batch is a minute at one of seven sites that share 1,000 shippers, and a fold is an hour.
	shippers, batchesPerFold = 143, 60
	rowsPerFile              = 200
	timedLoads               = 200
)

var columns = []piece.Column{{Name: "v", Type: "BIGINT"}, {Name: "depot", Type: "BIGINT"}, {Name: "tag", Type: "VARCHAR"}}

func ok[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A site has one table, t, with a partition for each hour.
type site struct {
	ctx    context.Context
	member *clientv3.Client
	open   func() *ledger.Ledger
	lead   *ledger.Ledger
	minute int
	// files counts all so far, and inMinute those of this minute.
	files, inMinute int
}

func (s *site) partition() string {
	return time.Date(2026, 1, 1, 0, s.minute, 0, 0, time.UTC).Format("day=2006-01-02/hour=15")
}

// nextFile is named after its shipper and its minute, so each name comes again in every hour.
func (s *site) nextFile() tabledb.Source {
	s.files, s.inMinute = s.files+1, s.inMinute+1
	folder, name := fmt.Sprintf("/spool/%d/%s", s.files%shippers, s.partition()), fmt.Sprint("host", s.files%shippers, "-", s.minute%60, "-", (s.inMinute-1)/shippers)
	path := fmt.Sprintf("%s/%s.csv", folder, name)
	f := tabledb.Fingerprint{
		Content: piece.Name("bytes", path), Paths: []uint64{xxh3.HashString(path)}, Name: xxh3.HashString(name), FirstRow: xxh3.HashString("first" + path),
		RealFolder: uint32(xxh3.HashString(folder)), Stamp: xxh3.HashString("stamp" + path), Inode: uint32(s.files), Size: 5000,
	}
	for i := range uint64(tabledb.SampleRows) {
		f.Sample = append(f.Sample, i<<56|xxh3.HashStringSeed(path, i)>>8)
	}
	return tabledb.Source{ID: piece.Name(path), Partition: s.partition(), Path: path, Fingerprint: f}
}

func splitOf(id piece.Owner, rows int64) piece.Split {
	split := piece.Split{File: piece.File{Hash: sha256.Sum256([]byte(id)), Size: 10 * rows}, Rows: rows}
	for _, c := range columns {
		split.Stats = append(split.Stats, piece.Stats{Column: c.Name, Min: "1", Max: "99", Sketch: piece.NewSketch([]byte(id))})
	}
	return split
}

func splice(_ context.Context, id piece.Owner, _ []piece.Column, stretches []tabledb.Stretch) ([]piece.Split, error) {
	var rows int64
	for _, s := range stretches {
		rows += s.Len()
	}
	return []piece.Split{splitOf(id, rows)}, nil
}

func (s *site) load(node *ledger.Ledger) {
	begun := ok(node.Log.BeginLoad(s.ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{s.nextFile()}}))
	split := splitOf(begun.ID, rowsPerFile)
	split.Partition = s.partition()
	ok(node.Log.CommitLoad(s.ctx, begun, columns, []piece.Split{split}))
}

func (s *site) copyOf(load tabledb.Load) tabledb.Load {
	id, sources := tabledb.TableID("t"), []tabledb.Source{s.nextFile()}
	load.ID = tabledb.LoadID(id, load.Judged)
	load.Sources, load.Listing = tabledb.DraftSources(load.ID, sources).SourceList, kv.Encode(sources)
	return tabledb.Wrap(&s.lead.TableDB, new(kv.Txn)).PutCommitted(id, load) // which signs it; nothing is sent
}

// endMinute does what the site's lead does: it merges the tail with so many copies, publishes and trims that, and folds each hour.
func (s *site) endMinute(copies int) {
	id, p := tabledb.TableID("t"), s.lead.Log.Publishing
	standing := ok(p.Read(s.ctx, id))
	members := append([]tabledb.Load(nil), standing.Unpublished()...)
	for range copies {
		members = append(members, s.copyOf(members[len(members)-1]))
	}
	ok(0, s.lead.Log.Batches().Make(s.ctx, splice, standing.Table, members))
	ok(0, p.Flush(s.ctx, id))
	ok(0, p.Trim(s.ctx, id, ok(p.Read(s.ctx, id)).Grant))
	if s.minute, s.inMinute = s.minute+1, 0; s.minute%batchesPerFold != 0 {
		return
	}
	merges := tabledb.Merges{Ledger: &s.lead.TableDB, Splice: splice}
	h := ok(merges.Current(s.ctx, "t"))
	for _, loads := range fold.Due(h, "a", time.Now().Add(3*time.Hour)) {
		ok(0, merges.Fold(s.ctx, h, ok(s.lead.BeginEmpty(s.ctx, "t", "a/0")), loads))
	}
	ok(s.lead.Tidy(s.ctx))
	ok(s.member.Compact(s.ctx, ok(s.member.Get(s.ctx, "x")).Header.Revision, clientv3.WithCompactPhysical()))
}

func cpuOf(work func()) time.Duration {
	used := func() time.Duration {
		var usage syscall.Rusage
		ok(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	runtime.GC()
	before := used()
	work()
	return used() - before
}

func heapMB() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}

// measure has a node that has just started take some loads.
func (s *site) measure() {
	records, bytes := 0, 0
	for _, stored := range ok(s.member.Get(s.ctx, "\x00", clientv3.WithFromKey())).Kvs {
		if !strings.HasPrefix(string(stored.Key), "~log/") {
			records, bytes = records+1, bytes+len(stored.Key)+len(stored.Value)
		}
	}
	table := ok(s.lead.Table(s.ctx, "t"))
	var rows int64
	for _, load := range table.Loads {
		rows += load.Sum().Rows
	}
	if rows != int64(s.files)*rowsPerFile {
		panic(fmt.Sprintf("%d files have given %d rows", s.files, rows))
	}
	files, heap, node := s.files, heapMB(), s.open()
	first := cpuOf(func() { s.load(node) })
	later := cpuOf(func() {
		for range timedLoads {
			s.load(node)
		}
	})
	fmt.Printf("after %d loads: the table has %d records, and the ledger %d of %.2f MB; a new node's first load takes %v of CPU, and the next %v each; it then keeps %.0f MB\n",
		files, len(table.Loads), records, float64(bytes)/1e6, first.Round(time.Millisecond), (later / timedLoads).Round(10*time.Microsecond), heapMB()-heap)
	runtime.KeepAlive(node)
	s.endMinute(0)
}

// BenchmarkSmallLoads prints its figures at each power of ten. Run it with -benchtime 1x -timeout 1h.
func BenchmarkSmallLoads(b *testing.B) {
	member, self, disks := ledgertest.Client(b), ok(ok(pki.NewAuthority()).Issue("a/0")), new(ledgertest.Disks)
	s := &site{ctx: b.Context(), member: member, open: func() *ledger.Ledger { return ledgertest.Open(member, self, disks.At("a"), 1) }}
	s.lead = s.open()
	s.load(s.lead)
	for next := 100; next <= *total; next *= 10 {
		for s.files < next {
			s.load(s.lead)
			s.load(s.lead)
			s.endMinute(shippers - 2)
		}
		s.measure()
	}
}
