package lead

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// batchesFor names the batches that a job over some of a table's splits gets. Those lie on eight nodes in turn.
func batchesFor(t *testing.T, from, before int, rows int64) (names []string) {
	var splits []piece.Split
	for i := from; i < before; i++ {
		splits = append(splits, piece.Split{File: piece.File{Hash: sha256.Sum256(fmt.Append(nil, i)), Size: 1}, Rows: rows, Home: uint32(1 + i%8)})
	}
	st := &Stage{feed: &order.Feed{Stage: &piece.Stage{Sides: []piece.Side{{Scan: &piece.Scan{}}}}}}
	st.batchSplits(0, splits)
	if err := st.verifyBatches([][]piece.Split{splits}); err != nil {
		t.Fatal(err)
	}
	for _, b := range st.batches {
		if names = append(names, fmt.Sprint(b.splits)); b.rows > max(2*anchoredRows+rows, rows) {
			t.Errorf("a batch has %d rows", b.rows)
		}
	}
	return names
}

func TestJobsOverOverlappingPeriodsShareMostOfTheirBatches(t *testing.T) {
	for _, rows := range []int64{100_000, 500_000} {
		one, other := batchesFor(t, 0, 4000, rows), batchesFor(t, 1003, 4500, rows)
		if each := 4000 * rows / int64(len(one)); each < anchoredRows*3/4 || each > anchoredRows*3/2 {
			t.Errorf("splits of %d rows make batches of %d", rows, each)
		}
		shared := len(slices.DeleteFunc(other, func(name string) bool { return !slices.Contains(one, name) }))
		if overlap := len(one) * 3 / 4; shared < overlap*8/10 {
			t.Errorf("with splits of %d rows, %d batches are shared of about %d", rows, shared, overlap)
		}
	}
}

func TestASmallShareKeepsATaskForEachSplit(t *testing.T) {
	if batches := len(batchesFor(t, 0, 100, 500_000)); batches != 100 {
		t.Errorf("100 splits on eight nodes make %d batches", batches)
	}
}
