package attach

import (
	"testing"

	"braid/internal/decide/intact"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
	"braid/internal/source/origin"
)

// recordOfFormat3 has one file, with a version that lacks the inode, and a count of its markers.
func recordOfFormat3(t *testing.T, markers int) []record {
	stored := kv.Encode([]any{sourceID("/top/t/day=1/a.csv", "10@5"), "day=1", map[int]int{10: markers}})
	var s tabledb.Source
	if err := kv.Decode(stored, &s); err != nil {
		t.Fatal(err)
	}
	return []record{{sources: []tabledb.Source{s}}}
}

func surveyOf(version string, marked ...string) survey {
	s := survey{files: []file{{File: origin.File{Name: "/top/t/day=1/a.csv", Version: version}, Partition: "day=1", place: 1}}, markers: intact.Markers{}}
	for _, folder := range marked {
		s.markers[intact.Key(folder)] = 1
	}
	return s
}

func TestAFileThatWasRecordedWithoutItsInodeIsNotTakenForChanged(t *testing.T) {
	for version, want := range map[string]int{"10@5#77": 0, "10@6#77": 1} {
		found, records := surveyOf(version), recordOfFormat3(t, 1)
		found.keepRecordedVersions(records)
		change, _, unread := compare(found.files, records, nil)
		if len(change.Changed) != want || len(unread) != want || change.Sources[0].Fingerprint.Markers != 0 {
			t.Errorf("version %s changes %v, has %v read, and is recorded as %+v", version, change.Changed, unread, change.Sources)
		}
	}
}

func TestAListingWaitsForAMarkerThatWasOnlyCounted(t *testing.T) {
	for _, c := range []struct {
		had    int
		marked []string
		waits  bool
	}{
		{0, nil, false},
		{1, nil, true},
		{1, []string{"/top/"}, true},
		{1, []string{"/top/t/"}, false},
		{2, []string{"/top/t/"}, true},
		{2, []string{"/top/t/", "/top/t/day=1/"}, false},
	} {
		err := surveyOf("10@5#77", c.marked...).checkCountedMarkers(tabledb.Attachment{Location: "/top/t"}, recordOfFormat3(t, c.had))
		if (err != nil) != c.waits {
			t.Errorf("it had %d markers, has them in %v, and gives %v", c.had, c.marked, err)
		}
	}
}
