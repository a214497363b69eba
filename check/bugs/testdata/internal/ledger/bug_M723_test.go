package ledger_test

import (
	"testing"

	"braid/internal/ledger"
)

func TestBugM723(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	first := f.command(1)
	f.command(1).tell(ledger.Loaded, "day=2")
	f.command(17).tell(ledger.Loaded, "day=3") // it takes the repeat's slot
	first.tell(ledger.GaveUp, "day=2")
	if owed := f.owed("a"); len(owed) > 0 {
		t.Errorf("%v is owed, though the command was repeated with success", owed)
	}
}
