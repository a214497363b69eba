package attach

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/intact"
	"braid/internal/ledger/tabledb"
	"braid/internal/source/origin"
)

// filesNamed takes the days of January that they are of, each followed by a name.
func filesNamed(names string) (files []file) {
	for name := range strings.FieldsSeq(names) {
		files = append(files, file{File: origin.File{Name: name, Size: 10}, Partition: "day=2027-01-0" + name[:1], place: intact.Key(name)})
	}
	return files
}

// listedBefore has a file of each of two days that a job has seen, and one of a third that only a listing ahead has.
func listedBefore() (tabledb.Attachment, []record, map[piece.ID]tabledb.Fingerprint) {
	var r record
	known := map[piece.ID]tabledb.Fingerprint{}
	for i, f := range filesNamed("1a 2a 3a") {
		s := f.source()
		s.Fingerprint.Ahead = int64(i)
		r.sources, known[s.ID] = append(r.sources, s), s.Fingerprint
	}
	return tabledb.Attachment{Listings: 2, Asked: 1}, []record{r}, known
}

func TestAListingAheadLeavesToJobsWhatCouldMakeThemWait(t *testing.T) {
	at, records, known := listedBefore()
	for names, want := range map[string]bool{"1a 2a 3a 3b": false, "1a 2a 3b": false, "2a 3a 3b": false, "1a 3a 3b": true, "1b 2a 3a": true, "1a 2a 4a": true} {
		a := audit{listed: filesNamed(names), known: known, lost: intact.Record{Unlisted: []string{"day=2027-01-04"}}}
		if a.disturbs(at, records) != want {
			t.Errorf("for the files %s, disturbs is not %v", names, want)
		}
	}
}

func TestFilesCountAsSeenOnlyOnceAJobHasListedThem(t *testing.T) {
	at, records, _ := listedBefore()
	fresh := filesNamed("4a")
	note := func(q Question) (tabledb.Listing, error) {
		listing := tabledb.Listing{Attachment: at, Sources: []tabledb.Source{fresh[0].source()}, Changed: []string{"day=2027-01-02", "day=2027-01-03"}}
		err := noteAhead(q, &listing, records, fresh)
		return listing, err
	}
	ahead, err := note(Question{Ahead: true, Least: 10})
	if err != nil || !isAhead(ahead.Attachment, ahead.Sources[0]) || !slices.Equal(ahead.Unseen, []string{"day=2027-01-03"}) {
		t.Errorf("a listing ahead gives %+v (%v)", ahead, err)
	}
	if _, err := note(Question{Ahead: true, Least: 11}); !errors.Is(err, errLeftToJobs) {
		t.Errorf("one that adds too little gives %v", err)
	}
	asked, err := note(Question{})
	if err != nil || !confirmsAhead(Question{}, at, records) || confirmsAhead(Question{}, asked.Attachment, records) || isAhead(asked.Attachment, asked.Sources[0]) {
		t.Errorf("a job's listing gives %+v (%v)", asked, err)
	}
}
