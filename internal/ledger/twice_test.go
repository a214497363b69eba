package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func TestACopyOfAnyFileOfAnyLoadIsRefused(t *testing.T) {
	f := setUp(t)
	small, large := night(0), night(1)
	for i := range 160 {
		large = append(large, at(uint64(i+1)*0x2545f4914f6cdd1d, "day=1", fmt.Sprint("more ", i)))
	}
	f.add("a", plainly, small...)
	f.add("a", plainly, large...)
	for n := range 101 {
		f.add("a", plainly, night(2+n)...)
	}
	for i, s := range append(small[:6:6], large[:6]...) {
		s.Partition, s.Fingerprint.Paths = "day=999", []uint64{7}
		f.is(errOf(f.offer([]piece.Site{"a", "b"}[i%2], plainly, s)), core.ErrInvalid)
	}
}

// withRows gives each file many rows of its own.
func withRows(sources []tabledb.Source) []tabledb.Source {
	for i, s := range sources {
		for row := range tabledb.SampleRows {
			sources[i].Fingerprint.Sample = append(sources[i].Fingerprint.Sample, xxh3.HashString(fmt.Sprint(s.ID, row))>>8)
		}
		slices.Sort(sources[i].Fingerprint.Sample)
	}
	return sources
}

func TestAChangedCopyOfAFileOfAnyLoadIsRefused(t *testing.T) {
	f := setUp(t)
	old := [][]tabledb.Source{withRows(filesOf(1, 3)), withRows(filesOf(2, 40)), withRows(filesOf(3, manyFiles))}
	for _, sources := range old {
		f.add("a", plainly, sources...)
	}
	for n := range 101 {
		f.add("a", plainly, withRows(night(4+n))...)
	}
	for _, sources := range old {
		changed := at(7777, "day=999", "changed")
		changed.Fingerprint.Sample = sources[1].Fingerprint.Sample
		f.is(errOf(f.offer("a", tabledb.Intent{Replace: []string{"day=999"}}, changed)), core.ErrInvalid) // under the wrong day
		changed.Partition = sources[1].Partition
		f.is(errOf(f.offer("b", plainly, changed)), core.ErrInvalid) // at the wrong site
	}
}

func TestARevertDoesNotBringBackAFileThatIsNowElsewhere(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "x"), at(2, "day=1", "stray"))
	fix := f.add("a", replacing, at(1, "day=1", "x"))
	f.add("b", plainly, at(3, "day=1", "another site's"))
	for site, partition := range map[piece.Site]string{"a": "day=2", "b": "day=1"} {
		moved := f.add(site, plainly, at(4, partition, "stray"))
		f.is(errOf(f.Revert(f.ctx, "t", fix.ID, "a/0", false)), core.ErrInvalid)
		ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Load: moved.ID}, 0))
	}
	f.same(ok(f.Revert(f.ctx, "t", fix.ID, "a/0", false)).Rows, 2)
}

func TestALoadBeginsAgainIfItsFilesWereAttachedWhileItRan(t *testing.T) {
	f := setUp(t)
	source := tabledb.Source{ID: piece.Name("x")}
	here := ok(f.offer("a", tabledb.Intent{Append: true}, source))
	elsewhere, stranger := ok(f.offer("b", plainly, source)), ok(f.offer("b", plainly, at(1, "", "y")))
	ok(f.list(tabledb.Attachment{}, "x"))
	f.is(errOf(f.commit(here, numbers)), core.ErrChanged)
	f.is(errOf(f.commit(elsewhere, numbers)), core.ErrChanged)
	ok(f.commit(stranger, numbers))
	f.same(f.rows("t"), 2)
}
