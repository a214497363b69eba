package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
)

// BenchmarkHundredLoadsANight gives, on some nights, the time of one load and of what a job reads after it.
// Run with -bench HundredLoads -benchtime 1x. Its voter is in the same process.
func BenchmarkHundredLoadsANight(b *testing.B) {
	const loads = 100
	ctx, book := b.Context(), ledgertest.Open(ledgertest.Client(b), ok(ok(pki.NewAuthority()).Issue("a/0")), new(ledgertest.Disks).At("a"), 1)
	var columns []piece.Column
	for i := range 12 {
		columns = append(columns, piece.Column{Name: fmt.Sprint("c", i), Type: "BIGINT"})
	}
	for night := 1; night <= 90; night++ {
		day := "day=" + time.Date(2024, 1, night, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
		var loading, reading time.Duration
		measured := night == 1 || night == 10 || night == 90
		for i := range loads {
			name, began := fmt.Sprint(night, "-", i), time.Now()
			split := piece.Split{File: piece.File{Hash: hash(name), Size: 1}, Rows: 1, Partition: day}
			for _, c := range columns {
				split.Stats = append(split.Stats, piece.Stats{Column: c.Name, Min: fmt.Sprint(i), Max: fmt.Sprint(night * i * 1000), Sketch: piece.NewSketch([]byte(name))})
			}
			begun := ok(ledgertest.Loader{Ledger: book}.BeginLoad(ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name(name), Partition: day}}}))
			ok(ledgertest.Loader{Ledger: book}.CommitLoad(ctx, begun, columns, []piece.Split{split}))
			if loading += time.Since(began); measured {
				began = time.Now()
				ok(book.Table(ctx, "t")).Holdings()
				reading += time.Since(began)
			}
		}
		if measured {
			b.Logf("night %d: a load %v, the table and its statistics %v", night, loading/loads, reading/loads)
		}
	}
}
