package attach

import (
	"fmt"
	"slices"
	"testing"

	"braid/internal/ledger"
)

func TestFoldersThatARecordCannotNameAreStillAwaited(t *testing.T) {
	var old record
	var north []file
	for n := range mostVanished + 1 {
		partition := fmt.Sprint("n=", n)
		north = append(north, listedIn("/t/north/", partition, "/t/north/"))
		old.sources = append(old.sources, north[n].source(), listedIn("/t/south/", partition, "/t/south/").source())
	}
	var at ledger.Attachment
	for _, records := range [][]record{{old}, nil} {
		noteFolders(&at, at, north, north, map[string]bool{"/t/north/": true}, records)
		if short := (ledger.Table{}).PartlyBack(at); !slices.Equal(short, []string{""}) {
			t.Fatalf("without the second folder, %d partitions are awaited, and not all", len(short))
		}
	}
	if noteFolders(&at, at, north, north, map[string]bool{"/t/north/": true, "/t/south/": true}, nil); len(at.Folders) > 0 {
		t.Errorf("with both folders, %v are awaited", at.Folders)
	}
}
