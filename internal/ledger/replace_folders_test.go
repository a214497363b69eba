package ledger_test

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func TestAFolderStandsOnlyForOneThatItWritesAgain(t *testing.T) {
	f := setUp(t)
	const refused, passes = true, false
	const batches, hourly = "batch1/day=1/part-a:0-100, batch2/day=1/part-b:100-200", "l/day=1/part-a:0-100, l/day=1/part-b:100-200, l/day=1/part-c:200-300"
	behindLink := regexp.MustCompile(`batch\d`)
	for name, c := range map[string]struct {
		loads, offer string // commas divide the loads
		spool        bool   // files leave their folder once they are loaded
		refused      bool
	}{
		"one night from another folder":     {"l/n1:0-100, l/n2:100-200", "fixed/n2:500-600", false, refused},
		"one night of a single load":        {"l/n1:0-100 l/n2:100-200", "fixed/n2:500-600", false, refused},
		"one night and the next":            {"l/n1:0-100 l/n2:100-200", "fixed/n2:500-600 fixed/n3:600-700", false, refused},
		"the last batch behind a link":      {batches, "batch2/day=1/part-c:100-201", false, refused},
		"the last batch, all rows changed":  {batches, "batch2/day=1/part-c:500-600 batch2/day=1/part-d:600-700", false, refused},
		"the first batch behind a link":     {batches, "batch1/day=1/part-c:500-600", false, refused},
		"a third batch behind a link":       {batches, "batch3/day=1/part-c:500-600 batch3/day=1/part-d:600-700", false, refused},
		"one file of a batch behind a link": {"batch1/day=1/part-a:0-100 batch1/day=1/part-b:100-200", "batch2/day=1/part-c:100-201", false, refused},
		"one hour's file under a new name":  {hourly, "l/day=1/part-fixed:100-201", false, refused},
		"new names, and a file is empty":    {"l/a1:0-100 l/b1:100-200", "l/a2:500-600 l/b2:0-0", false, refused},
		"new parts, and two are empty":      {"l/part-a:0-100 l/part-b:100-200 l/part-c:200-300", "l/part-d:0-101 l/part-e:0-0 l/part-f:1-1", false, refused},
		"a spool's last run in two files":   {"l/part-a:0-100, l/part-b:100-200", "l/part-c:500-550 l/part-d:550-600", true, refused},

		"every night from another folder":   {"l/n1:0-100, l/n2:100-200", "fixed/n1:500-600 fixed/n2:600-700", false, passes},
		"the next batch behind a link":      {"batch1/day=1/part-a:0-100 batch1/day=1/part-b:100-200", "batch2/day=1/part-c:500-600", false, passes},
		"both batches by their own paths":   {batches, "one/day=1/part-c:500-600 two/day=1/part-d:600-700", false, passes},
		"Spark's hours by their day":        {"l/day=1/hour=0/part-a:0-100 l/day=1/hour=1/part-b:100-200", "l/day=1/part-c:500-700", false, passes},
		"a Spark rerun of several loads":    {hourly, "l/day=1/part-d:0-101 l/day=1/part-e:500-700", false, passes},
		"an export that has an empty file":  {"l/a1:0-100 l/b1:100-200 l/c1:0-0", "l/a2:500-700 l/c2:1-1", false, passes},
		"part files and others in a folder": {"l/part-a:0-100 l/b:100-200", "l/part-c:500-700", false, passes},
	} {
		offer := func(files string, intent tabledb.Intent) (tabledb.Loading, error) {
			offer := tabledb.Offer{Sources: exported(files), Intent: intent}
			for i, s := range offer.Sources {
				offer.Sources[i].Path = behindLink.ReplaceAllString(s.Path, "latest")
				if c.spool {
					offer.Present = append(offer.Present, s.Fingerprint.Paths...)
				}
			}
			return f.BeginLoad(f.ctx, name, "a/0", offer)
		}
		for files := range strings.SplitSeq(c.loads, ",") {
			ok(f.commit(ok(offer(files, tabledb.Intent{Append: c.spool})), numbers))
		}
		intent := tabledb.Intent{Replace: []string{exported(c.offer)[0].Partition}}
		if _, err := offer(c.offer, intent); c.refused != errors.Is(err, core.ErrInvalid) || !c.refused && err != nil {
			t.Errorf("%s: got %v, want a refusal: %v", name, err, c.refused)
		}
		intent.DropUnmatched = true
		if _, err := offer(c.offer, intent); err != nil {
			t.Errorf("%s, with --drop-unmatched: %v", name, err)
		}
	}
}

func TestAReplacementTellsTextFilesBehindALinkApart(t *testing.T) {
	f := setUp(t)
	in := func(folder uint32, file string) tabledb.Source {
		s := exported("latest/day=1/" + file)[0]
		s.Fingerprint.RealFolder = folder
		return s
	}
	replace := tabledb.Intent{Replace: []string{"day=1"}}
	f.add("a", plainly, in(1, "a:0-100"))
	f.add("a", replace, in(2, "b:100-200"))
	f.add("a", plainly, in(3, "c:200-300"))
	f.is(errOf(f.offer("a", replace, in(3, "d:300-400"))), core.ErrInvalid)
}

func TestAReplacementThatIsAnnouncedLateSparesOnlyNewerRows(t *testing.T) {
	f := setUp(t)
	before := f.command(1)
	f.add("a", plainly, at(2, "day=1", "other"))
	replace := func(c command) error {
		c.tell(tabledb.Searching, "day=1")
		return errOf(f.BeginLoad(f.ctx, "t", "a/0", tabledb.Offer{Run: c.notice.Run, Intent: replacing, Sources: []tabledb.Source{at(1, "day=1", "slow")}}))
	}
	f.is(replace(before), core.ErrFenced)
	f.is(replace(f.command(1)), nil)
}
