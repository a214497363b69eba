package ledger_test

import (
	"fmt"
	"testing"

	"braid/internal/ledger"
	"braid/internal/piece"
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
		f.is(errOf(f.offer([]piece.Site{"a", "b"}[i%2], plainly, s)), ledger.ErrInvalid)
	}
}

func TestARevertDoesNotBringBackAFileThatIsNowElsewhere(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "x"), at(2, "day=1", "stray"))
	fix := f.add("a", replacing, at(1, "day=1", "x"))
	f.add("b", plainly, at(3, "day=1", "another site's"))
	for site, partition := range map[piece.Site]string{"a": "day=2", "b": "day=1"} {
		moved := f.add(site, plainly, at(4, partition, "stray"))
		f.is(errOf(f.Revert(f.ctx, "t", fix.ID, "a/0", false)), ledger.ErrInvalid)
		ok(f.DropAsOf(f.ctx, "t", ledger.Selection{Load: moved.ID}, 0))
	}
	f.same(ok(f.Revert(f.ctx, "t", fix.ID, "a/0", false)).Rows, 2)
}

func TestALoadBeginsAgainIfItsFilesWereAttachedWhileItRan(t *testing.T) {
	f := setUp(t)
	source := ledger.Source{ID: piece.Name("x")}
	here := ok(f.offer("a", ledger.Intent{Append: true}, source))
	elsewhere, stranger := ok(f.offer("b", plainly, source)), ok(f.offer("b", plainly, at(1, "", "y")))
	ok(f.list(ledger.Attachment{}, "x"))
	f.is(errOf(f.commit(here, numbers)), ledger.ErrChanged)
	f.is(errOf(f.commit(elsewhere, numbers)), ledger.ErrChanged)
	ok(f.commit(stranger, numbers))
	f.same(f.rows("t"), 2)
}
