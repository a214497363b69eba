package outbox

import (
	"errors"
	"testing"
	"time"

	"braid/internal/ledger/tabledb"
	"braid/internal/mesh/meshtest"
)

func TestASiteAnswersThoughItKeepsARecentLetterOfALaterCommand(t *testing.T) {
	w := start(t)
	w.awaitAnswer("t", nil)
	box := w.boxes["c/1"]
	keep := func(stage tabledb.Stage) string {
		notice := PendingNotice{Notice: tabledb.Notice{Run: tabledb.Run{Announcement: tabledb.LoadID(tabledb.TableID("t"), 100)}, Table: "t", Stage: stage}}
		if err := box.store(notice); err != nil {
			t.Fatal(err)
		}
		return notice.fileName()
	}
	age := func(name string, kept time.Duration) {
		box.mu.Lock()
		defer box.mu.Unlock()
		notice := box.pendingNotices[name]
		notice.stored = time.Now().Add(-kept)
		box.pendingNotices[name] = notice
	}
	expect := func(what string, due int64, holds bool) {
		t.Helper()
		var err error
		meshtest.Eventually(t, "the site answers", func() bool {
			err = AskUpTo(t.Context(), w.Mesh("a/0"), "c", due, "t")
			return err == nil || errors.Is(err, ErrKept)
		})
		if (err != nil) != holds {
			t.Errorf("%s: got %v", what, err)
		}
	}
	search := keep(tabledb.Searching)
	age(search, -time.Hour) // however slow the machine is
	expect("a later command", 99, false)
	expect("one that may be earlier", 100, true)
	age(search, recentFor)
	expect("a later one that has met an outage", 99, true)
	age(search, -time.Hour)
	age(keep(tabledb.GaveUp), -time.Hour)
	expect("a later one that has failed", 99, true)
}
