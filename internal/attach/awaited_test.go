package attach

import (
	"fmt"
	"testing"

	"braid/internal/ledger"
	"braid/internal/origin"
)

func listedIn(folder, partition string, marked ...string) file {
	f, has := file{File: origin.File{Name: folder + partition + "/0.csv"}, Partition: partition}, map[string]bool{}
	for _, folder := range marked {
		has[folder] = true
	}
	f.markers, f.markedIn = markersAbove(f.Name, has)
	return f
}

func TestMarkersThatARecordCannotNameAreStillAwaited(t *testing.T) {
	var many record
	for n := range mostAwaited + 1 {
		many.sources = append(many.sources, listedIn("/t/", fmt.Sprint("n=", n), "/t/").source())
	}
	var overflowed ledger.Attachment
	noteMarkers(&overflowed, nil, []record{many})
	for name, at := range map[string]ledger.Attachment{
		"too many":                   overflowed,
		"an earlier release's":       {Emptied: []string{"n=1"}},
		"an earlier release's 'all'": {Unfinished: []string{""}},
	} {
		for range 2 {
			if read := noteMarkers(&at, []file{listedIn("/t/", "n=1")}, nil); len(read) > 0 || len(at.Unfinished) == 0 || len(at.Awaited) > 2 {
				t.Errorf("%s: without the marker, %v are read, %v unfinished and %d awaited", name, read, at.Unfinished, len(at.Awaited))
			}
		}
		if read := noteMarkers(&at, []file{listedIn("/t/", "n=1", "/t/")}, nil); len(read) == 0 || len(at.Unfinished) > 0 {
			t.Errorf("%s: with the marker, %v are read, and %v unfinished", name, read, at.Unfinished)
		}
	}
}

func TestNoMarkerIsAwaitedThatHasMovedOrNeverWas(t *testing.T) {
	for name, c := range map[string]struct{ before, now []file }{
		"moved up":   {[]file{listedIn("/t/", "n=1", "/t/n=1/")}, []file{listedIn("/t/", "n=1", "/t/")}},
		"moved down": {[]file{listedIn("/t/", "n=1", "/t/")}, []file{listedIn("/t/", "n=1", "/t/n=1/")}},
		"a neighbour has none": {
			[]file{listedIn("/t/north/", "n=1", "/t/north/n=1/")},
			[]file{listedIn("/t/north/", "n=1", "/t/north/n=1/"), listedIn("/t/south/", "n=1"), listedIn("/t/north/", "n=2")},
		},
	} {
		var at ledger.Attachment
		if read := noteMarkers(&at, c.now, []record{{sources: []ledger.Source{c.before[0].source()}}}); len(read) != len(c.now) || len(at.Unfinished)+len(at.Awaited) > 0 {
			t.Errorf("%s: %v are read, %v unfinished and %v awaited", name, read, at.Unfinished, at.Awaited)
		}
	}
}
