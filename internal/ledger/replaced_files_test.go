package ledger_test

import (
	"strings"
	"testing"

	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// M6006.
func TestACorrectionDoesNotStopTheLoadsOfItsGrowingFolder(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "wrong"))
	f.add("a", tabledb.Intent{Replace: []string{"day=1"}, DropUnmatched: true}, at(2, "day=1", "right"))
	tonight := at(3, "day=2", "new")
	for _, intent := range []tabledb.Intent{plainly, {Append: true}} {
		begun := ok(f.offer("a", intent, at(1, "day=1", "wrong"), tonight))
		f.same([]any{len(begun.Sources), begun.Sources[0].ID}, []any{1, tonight.ID})
		f.same(strings.Contains(strings.Join(begun.Notes, ""), "were replaced or reverted"), true)
	}
	f.same(len(ok(f.offer("a", plainly, at(1, "day=1", "right"), tonight)).Sources), 1) // copied over the original

	for _, doubtful := range []tabledb.Source{at(4, "day=1", "wrong"), at(4, "day=1", "right")} {
		f.is(errOf(f.offer("a", plainly, doubtful)), core.ErrInvalid)
	}
}
