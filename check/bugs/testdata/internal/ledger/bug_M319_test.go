package ledger_test

import (
	"testing"
	"time"

	"braid/internal/ledger"
)

// A loader reports its success to a paused node, gives up on that one, and tells another. The first then wakes, and reads the request.
func TestBugM319(t *testing.T) {
	f := setUp(t)
	const day = "day=2027-01-04"
	f.load("t", "a", file{"x", day})
	first, second := f.command(1), f.command(1)
	second.notice.Began = first.notice.Began.Add(time.Second)
	first.tell(ledger.Searching, "")
	second.tell(ledger.GaveUp, day)
	first.tell(ledger.Loaded, day)
	first.notice.Began, first.notice.Delayed = first.notice.Began.Add(time.Minute), true
	if first.tell(ledger.Loaded, day); len(f.owed("a")) == 0 {
		t.Error("the later command's files are no longer owed")
	}
}
