package driver

import (
	"testing"
	"time"

	"braid/internal/ledger"
)

func TestBugM721(t *testing.T) {
	n, ctx := newNight(t), t.Context()
	run := n.Ledger.NewRun(ctx, "t")
	j, _ := n.run("FROM t, u")
	n.bring("p=3", 10, ledger.Intent{}, "INTEGER")
	n.bring("p=1", 100, ledger.Intent{Replace: []string{"p=1"}, DropUnmatched: true}, "INTEGER")
	n.tellLate("t", run, time.Time{})
	j = sure(n.Ledger.StartOverFor(ctx, j.Attempt, j.Epoch, "for a late load", map[string][]string{"t": {"p=3"}}))
	if _, got := n.pinAgain(j); got != "12 and 2" {
		t.Errorf("the replacement began after the pin and repeats nothing, and the job got: %s", got)
	}
}
