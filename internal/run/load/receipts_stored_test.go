package load

import (
	"slices"
	"testing"

	"braid/internal/base/piece"
)

// 571efa79 wrote the file.
func TestAReceiptOfVersion1IsRead(t *testing.T) {
	all := (&receiptBook{prefix: "testdata/receipts."}).read()
	if len(all) != 1 || all[0].Recipe != piece.Name("recipe") || !slices.Equal(all[0].Sources, []piece.ID{piece.Name("x")}) ||
		!all[0].Whole || all[0].Splits[0].Rows != 7 || all[0].Splits[0].Partition != "day=1" {
		t.Errorf("got %+v", all)
	}
}
