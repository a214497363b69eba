package outbox

import (
	"os"
	"testing"

	"braid/internal/ledger/tabledb"
)

// 571efa79 wrote the file, for a load that failed while its site was cut off.
func TestALetterOfVersion1IsRead(t *testing.T) {
	content, err := os.ReadFile("testdata/letter.1")
	if err != nil {
		t.Fatal(err)
	}
	l, err := decode(content)
	if err != nil || l.User != "ada" || l.Table != "scans" || l.Stage != tabledb.GaveUp || len(l.Found) != 1 || l.Found[0].Partition != "day=1" {
		t.Errorf("got %+v, %v", l, err)
	}
}
