package tabledb

import (
	"slices"
	"strconv"
	"testing"

	"github.com/zeebo/xxh3"
)

// rowsFrom is the fingerprint of a text file whose rows are some consecutive numbers.
func rowsFrom(first, count int) Fingerprint {
	hashes := make([]uint64, count)
	for i := range hashes {
		hashes[i] = xxh3.HashString(strconv.Itoa(first + i))
	}
	return Fingerprint{FirstRow: hashes[0], Sample: slices.Sorted(slices.Values(hashes))[:min(count, SampleRows)]}
}

func TestAGrownOrCorrectedFileSharesRowsAndTheNextFileDoesNot(t *testing.T) {
	for trial := range 50 {
		first := trial * 1_000_000
		for _, rows := range []int{1, 5, 100, 2000} {
			old := rowsFrom(first, rows)
			for _, grown := range []int{rows + 1, 2 * rows, 30 * rows} {
				if now := rowsFrom(first, grown); !now.SharesRows(old) || !old.SharesRows(now) {
					t.Errorf("%d rows from %d, grown to %d, are not recognised", rows, first, grown)
				}
				if rowsFrom(first+rows, grown).SharesRows(old) {
					t.Errorf("the %d rows after %d from %d are taken for those", grown, rows, first)
				}
			}
			if rows > 1 && !rowsFrom(first+1, rows).SharesRows(old) {
				t.Errorf("%d rows from %d, with the first one changed, are not recognised", rows, first)
			}
		}
	}
}
