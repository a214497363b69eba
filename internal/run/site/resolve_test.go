package site

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/base/splitlist"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
)

var firstNight = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// loadNight commits one night's splits, which follow each other in time and each have keys from all over.
func loadNight(b *testing.B, book *ledger.Ledger, columns []piece.Column, night, count int) {
	day, random := firstNight.AddDate(0, 0, night), rand.New(rand.NewPCG(1, uint64(night)))
	partition := "day=" + day.Format(time.DateOnly)
	at := func(i int) string {
		return day.Add(time.Duration(i) * (24 * time.Hour / time.Duration(count))).Format("2006-01-02 15:04:05.999999")
	}
	begun := ok(ledgertest.Loader{Ledger: book}.BeginLoad(b.Context(), "scans", "a/0", tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name(night), Partition: partition}}}))
	var pages []piece.File
	var splits []piece.Split
	for i := range count {
		stats := []piece.Stats{{Column: "day", Min: day.Format(time.DateOnly), Max: day.Format(time.DateOnly)}, {Column: "scanned_at", Min: at(i), Max: at(i + 1)}}
		for _, c := range columns[len(stats):] {
			stats = append(stats, piece.Stats{Column: c.Name, Min: fmt.Sprint(random.IntN(1e4)), Max: fmt.Sprint(1e9 - random.IntN(1e4)), Distinct: random.Int64N(5e5), Bytes: random.Int64N(2e6)})
		}
		file := piece.File{Hash: sha256.Sum256(fmt.Append(nil, night, i)), Size: 8e6 + random.Int64N(1e5)}
		if splits = append(splits, piece.Split{File: file, Rows: 507_904, Partition: partition, Stats: stats}); len(splits) == splitlist.PageSplits {
			pages, splits = append(pages, ok(book.Lists().PutPage(b.Context(), begun.ID, columns, splits))), nil
		}
	}
	ok(ledgertest.Loader{Ledger: book}.CommitListed(b.Context(), begun, ok(book.Lists().Write(b.Context(), begun.ID, columns, pages, splits))))
}

// BenchmarkFindSplits is a lead's work between a feed and its splits, with the lists in memory. The
// largest table at the largest site has 8,400 splits a night, or 269,000 if they are all small.
func BenchmarkFindSplits(b *testing.B) {
	for _, c := range []struct{ nights, splits, columns int }{{1, 8400, 10}, {90, 8400, 10}, {1, 269_000, 100}} {
		b.Run(fmt.Sprintf("nights=%d,splits=%d,columns=%d", c.nights, c.splits, c.columns), func(b *testing.B) {
			disks, pool := new(ledgertest.Disks), kernel.NewPool(kernel.Config{Dir: b.TempDir()})
			defer pool.Close()
			book := ledgertest.Open(ledgertest.Client(b), ok(ok(pki.NewAuthority()).Issue("a/0")), disks.At("a"), 1)
			columns := []piece.Column{{Name: "day", Type: "DATE"}, {Name: "scanned_at", Type: "TIMESTAMP"}}
			for len(columns) < c.columns {
				columns = append(columns, piece.Column{Name: fmt.Sprint("k", len(columns)), Type: "BIGINT"})
			}
			for night := range c.nights {
				loadNight(b, book, columns, night, c.splits)
			}
			loads, tonight := ok(book.Table(b.Context(), "scans")).Loads, firstNight.AddDate(0, 0, c.nights-1).Format(time.DateOnly)
			for _, q := range []struct {
				name, filter string
				jobs         int
			}{
				{"tonight", "day = '@'", 20}, {"an-hour", "scanned_at >= '@ 23:00:00'", 20}, {"tonight-by-key", "day = '@' AND k2 > #", 20},
				{"tonight-by-rare-key", "day = '@' AND k2 < 1000 + #", 20}, {"all", "true", 1}, {"all-by-rare-key", "k2 < 1000 + #", 1}, {"all-by-key", "k2 > #", 1},
			} {
				b.Run(q.name, func(b *testing.B) {
					find := func(job int) int {
						filter := strings.NewReplacer("@", tonight, "#", fmt.Sprint(job)).Replace(q.filter)
						p := ok(plan.Make(b.Context(), pool, plan.Query{SQL: "SELECT sum(k3) FROM scans WHERE " + filter, Tables: []plan.Table{{Name: "scans", Columns: columns}}}))
						return len(ok(book.Lists().Scan(b.Context(), loads, plan.NewPruner(pool, p.Stages[0].Sides[0].Scan), func(context.Context, *tabledb.ListError) bool { return false })))
					}
					reads := disks.Reads()
					splits := find(0)
					reads = disks.Reads() - reads
					for round := 1; b.Loop(); round++ {
						var jobs sync.WaitGroup
						for job := range q.jobs {
							jobs.Go(func() { find(round*q.jobs + job) })
						}
						jobs.Wait()
					}
					b.ReportMetric(float64(splits), "splits/job")
					b.ReportMetric(float64(reads), "files/job")
				})
			}
		})
	}
}
