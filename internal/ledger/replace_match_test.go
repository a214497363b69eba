package ledger_test

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// exported describes files as a loader would. "logs/day=1/a.csv:0-100" has the rows from 0 to 99.
func exported(files string) (sources []tabledb.Source) {
	for word := range strings.FieldsSeq(files) {
		name, rows, _ := strings.Cut(word, ":")
		var from, to int
		ok(fmt.Sscanf(rows, "%d-%d", &from, &to))
		partition := slices.DeleteFunc(strings.Split(name, "/"), func(folder string) bool { return !strings.Contains(folder, "=") })
		s := at(xxh3.HashString(name), strings.Join(partition, "/"), rows)
		var hashes []uint64
		for row := from; row < to; row++ {
			hashes = append(hashes, xxh3.HashString(fmt.Sprint(row)))
		}
		s.Path, s.Fingerprint.Name, s.Fingerprint.Empty = "/"+name, xxh3.HashString(path.Base(name)), from == to
		if from < to {
			s.Fingerprint.FirstRow, s.Fingerprint.Sample = hashes[0], slices.Sorted(slices.Values(hashes))[:min(len(hashes), tabledb.SampleRows)]
		}
		if strings.HasPrefix(path.Base(name), "part-") {
			s.Fingerprint.Folder = xxh3.HashString(path.Dir(name))
		}
		sources = append(sources, s)
	}
	return sources
}

func TestAReplacementTakesOutOnlyWhatItMatchesOneToOne(t *testing.T) {
	f := setUp(t)
	const refused, passes = true, false
	const hours, depots = "l/day=1/hour=0/s:0-100 l/day=1/hour=1/s:100-200", "north/day=1/s:0-100 south/day=1/s:100-200"
	for name, c := range map[string]struct {
		loads, offer string // commas divide the loads, which are given --append
		refused      bool
	}{
		"a reused name":                     {"today:0-100, today:100-200, today:200-300", "today:201-301", refused},
		"a reused name in a partition":      {"l/day=1/b:0-100, l/day=1/b:100-200", "l/day=1/b:101-201", refused},
		"a reused name, all rows changed":   {"today:0-100, today:100-200", "today:500-600", refused},
		"nights with much the same rows":    {"l/day=1/b:0-100, l/day=1/b:5-105", "l/day=1/b:6-106", refused},
		"equal files":                       {"l/day=1/a:0-100 l/day=1/b:0-100", "l/day=1/a:0-100", refused},
		"a rotated log":                     {"l/log:100-200 l/log.1:0-100", "l/log:200-300 l/log.1:100-200", refused},
		"a spool of Spark's":                {"l/day=1/part-a:0-100, l/day=1/part-b:100-200", "l/day=1/part-c:101-201", refused},
		"an empty hour":                     {hours, "l/day=1/hour=0/s:1-101 l/day=1/hour=1/s:0-0", refused},
		"a missing hour":                    {hours, "l/day=1/hour=0/x:500-600 l/day=1/hour=0/y:600-700", refused},
		"a missing hour of Spark's":         {"l/day=1/hour=0/part-a:0-100 l/day=1/hour=1/part-a:100-200", "l/day=1/hour=0/part-b:0-50 l/day=1/hour=0/part-c:50-100", refused},
		"an empty file beside another":      {"l/day=1/a:0-100 l/day=1/b:100-200", "l/day=1/a:1-101 l/day=1/b:0-0", refused},
		"an empty file beside a new one":    {"l/day=1/a:0-100", "l/day=1/a:0-0 l/day=1/b:100-200", refused},
		"one depot from a new folder":       {depots, "fixed/day=1/s:500-600", refused},
		"one depot under new names":         {depots, "fixed/day=1/x:500-600 fixed/day=1/y:600-700", refused},
		"one depot's Spark job":             {"north/day=1/part-a:0-100 south/day=1/part-b:100-200", "fixed/day=1/part-c:0-50 fixed/day=1/part-d:50-100", refused},
		"a reused name, and then a new one": {"today:0-100, today:100-200", "fixed:500-600", refused},
		"one old name in a new folder":      {"n1/s:0-100 n1/x:100-200", "n2/s:500-600 n2/y:600-700", refused},

		"a snapshot":                      {"today:0-100", "today:500-600", passes},
		"a snapshot under a new name":     {"n1/s:0-100 n1/x:100-200", "n2/t:500-600 n2/y:600-700", passes},
		"a folder with fewer files":       {"l/day=1/a:0-100, l/day=1/b:100-200", "l/day=1/c:500-700", passes},
		"every night of a reused name":    {"today:0-100, today:100-200", "today:101-201 saved:0-100", passes},
		"every hour":                      {hours, "fixed/day=1/hour=0/s:1-101 fixed/day=1/hour=1/s:500-600 fixed/day=1/hour=2/s:0-0", passes},
		"a day by its hours":              {"l/day=1/all:0-200", hours, passes},
		"an hour that was empty before":   {"l/day=1/hour=0/s:0-100 l/day=1/hour=1/s:0-0", "l/day=1/hour=0/s:1-101", passes},
		"both depots from new folders":    {depots, "fixed/north/day=1/x:500-600 fixed/south/day=1/x:600-700", passes},
		"both depots in one file":         {"north/day=1/s:0-3 south/day=1/s:3-6", "fixed/day=1/all:0-7", passes},
		"a Spark rerun with fewer files":  {"l/day=1/part-a:0-100 l/day=1/part-b:100-200 l/day=1/part-c:200-300", "l/day=1/part-d:0-0 l/day=1/part-e:0-110", passes},
		"a Spark rerun in another folder": {"l/day=1/part-a:0-100 l/day=1/part-b:100-200", "rerun/day=1/part-c:500-700", passes},
	} {
		offer := func(files string, intent tabledb.Intent) (tabledb.Loading, error) {
			offer := tabledb.Offer{Sources: exported(files), Intent: intent}
			for _, s := range offer.Sources {
				offer.Present = append(offer.Present, s.Fingerprint.Paths...)
			}
			return f.BeginLoad(f.ctx, name, "a/0", offer)
		}
		for files := range strings.SplitSeq(c.loads, ",") {
			ok(f.commit(ok(offer(files, tabledb.Intent{Append: true})), numbers))
		}
		intent := tabledb.Intent{Replace: []string{""}}
		if strings.Contains(c.offer, "day=1") {
			intent.Replace = []string{"day=1"}
		}
		if _, err := offer(c.offer, intent); c.refused != errors.Is(err, core.ErrInvalid) || !c.refused && err != nil {
			t.Errorf("%s: got %v, want a refusal: %v", name, err, c.refused)
		}
		intent.DropUnmatched = true
		if _, err := offer(c.offer, intent); err != nil {
			t.Errorf("%s, with --drop-unmatched: %v", name, err)
		}
	}
}

func TestAnHourThatTurnsOutEmptyReplacesNothing(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, exported("l/day=1/hour=0/s:0-100 l/day=1/hour=1/s:100-200")...)
	begun := ok(f.offer("a", tabledb.Intent{Replace: []string{"day=1"}}, exported("l/day=1/hour=0/s:1-101 l/day=1/hour=1/s:500-501")...))
	f.is(errOf(f.CommitLoad(f.ctx, begun, numbers, []piece.Split{{File: piece.File{Size: 1}, Rows: 1, Partition: "day=1/hour=0"}})), core.ErrInvalid)
	f.same(f.rows("t"), 2)
}

func TestAReplacementSparesRowsThatCameAfterItsCommandBegan(t *testing.T) {
	slow := at(1, "day=1", "slow")
	for name, c := range map[string]struct {
		intent tabledb.Intent
		rival  tabledb.Source
		want   error
	}{
		"a load":                  {plainly, at(2, "day=1", "late"), core.ErrFenced},
		"a newer replacement":     {replacing, at(1, "day=1", "newer"), core.ErrFenced},
		"the same replacement":    {replacing, slow, nil},
		"a load of its very file": {plainly, slow, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			f.add("a", plainly, at(3, "day=1", "first"))
			command := f.command(1)
			command.tell(tabledb.Searching, "day=1")
			begin := func() error {
				return errOf(f.BeginLoad(f.ctx, "t", "a/0", tabledb.Offer{Run: command.notice.Run, Intent: replacing, Sources: []tabledb.Source{slow}}))
			}
			f.is(begin(), nil)
			f.add("a", c.intent, c.rival)
			f.is(begin(), c.want)
		})
	}
}

func TestAReplacementIsMatchedAgainAfterARevert(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, exported("l/day=1/a:0-100 l/day=1/b:100-200")...)
	mistake := f.add("a", replacing, exported("l/day=1/a:1-101")...)
	guarded := tabledb.Intent{Replace: []string{"day=1"}}
	begun := ok(f.offer("a", guarded, exported("l/day=1/a:2-102")...))
	ok(f.Revert(f.ctx, "t", mistake.ID, "a/0", false))
	f.is(errOf(f.commit(begun, numbers)), core.ErrChanged)
	f.is(errOf(f.offer("a", guarded, exported("l/day=1/a:2-102")...)), core.ErrInvalid)
}
