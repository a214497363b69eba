package driver

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"braid/internal/base/codec"
	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/ledger/tabledb"
)

func TestWaitsOverlapAndLeaveOutInterruptions(t *testing.T) {
	b, c := piece.Cause{Kind: piece.ForDark, Site: "b"}, piece.Cause{Kind: piece.ForDark, Site: "c"}
	n := &notes{submitted: -10 * time.Second}
	n.waitFor(0, b, c, b)
	n.waitFor(5*time.Second, c)
	n.waitFor(7*time.Second, queued.causes...)
	n = n.paused(7500 * time.Millisecond)
	n.waitFor(20*time.Second, b)
	for range 2 {
		if got := fmt.Sprint(n.history(23 * time.Second).Waits); got != "[{{dark b   } 10000 33000 8000} {{dark c   } 10000 17000 7000}]" {
			t.Errorf("the waits are %s", got)
		}
	}
}

func TestAHistoryStaysSmallAndKeepsWhatTookLongest(t *testing.T) {
	size := func(h piece.History) int { return len(sure(codec.Canonical.Marshal(piece.Histories{h}))) }
	small := &notes{epoch: 1, cpu: 40}
	small.advance(20*time.Millisecond, []job.Begun{{Title: "aggregate scans by route"}})
	small.advance(400*time.Millisecond, []job.Begun{{Done: true}})
	if h := small.history(time.Second); size(h) > 50 || fmt.Sprint(h.Stages) != "[{aggregate scans by route 20 400 400}]" {
		t.Errorf("a small job's history takes %d bytes: %v", size(h), h)
	}
	var large notes
	var now time.Duration
	for i := range 300 {
		stage := job.Begun{ID: piece.Name(fmt.Sprint(i)), Title: fmt.Sprint(i, strings.Repeat("é", 500))}
		large.waitFor(now, piece.Cause{Kind: piece.ForLink, Site: piece.Site(fmt.Sprint("site-", i)), To: "rotterdam"})
		large.advance(now, []job.Begun{stage})
		now, stage.Done = now+time.Duration(i)*time.Second, true
		large.advance(now, []job.Begun{stage})
	}
	h := large.history(now)
	if size(h) > 2100 || h.Waits[0].Cause.Site != "site-288" || !strings.HasPrefix(h.Stages[0].Title, "284é") {
		t.Errorf("a large job's history takes %d bytes: %v", size(h), h)
	}
}

func TestEachDriversHistoryCountsOnce(t *testing.T) {
	waited := func(kind piece.CauseKind, until piece.Millis) []piece.Wait {
		return []piece.Wait{{Cause: piece.Cause{Kind: kind}, Began: 1, Ended: until, Length: until - 1}}
	}
	first, second := piece.History{Epoch: 1, CPU: 5, Waits: waited(piece.ForInput, 60)}, piece.History{Epoch: 3, CPU: 7, Waits: waited(piece.ForUnknown, 100)}
	all := piece.Histories{}.With(second).With(first).With(second).With(piece.History{Epoch: 1})
	if h := all.Joined(); h.CPU != 12 || len(h.Waits) != 2 || h.Waits[1].Length != 40 {
		t.Errorf("together they are %v", h)
	}
	for epoch := range int64(50) {
		all = all.With(piece.History{Epoch: 4 + epoch, CPU: 1})
	}
	if len(all) != 4 || all[3].Epoch != 53 {
		t.Errorf("after fifty retries the record has %v", all)
	}
}

func TestOnlyADriverThatWasNotTakenOverRecordsACancelledJobsHistory(t *testing.T) {
	n := newNight(t)
	n.ctx, n.began = t.Context(), time.Now().Add(-time.Minute)
	for takenOver, want := range map[bool]int{false: 1, true: 0} {
		j, _ := n.run(fmt.Sprint("SELECT ", takenOver))
		e := &entry{record: j, attempt: &attempt{term: n.term, record: j, cancel: func() {}, notes: notes{epoch: j.Epoch}}}
		if e.attempt.notes.waitFor(0, piece.Cause{Kind: piece.ForDark, Site: "b"}); takenOver {
			sure(n.Ledger.Claim(n.ctx, j.ID, j.Epoch, "b"))
		}
		n.settle(e, sure(n.Ledger.Cancel(n.ctx, j.Attempt, "not wanted")))
		n.work.Wait()
		if waits := sure(n.Ledger.Job(n.ctx, j.ID)).Histories.Joined().Waits; len(waits) != want {
			t.Errorf("taken over: %v; the waits are %v", takenOver, waits)
		}
	}
}

func TestATableNamesTheSiteThatLacksItsNewestDate(t *testing.T) {
	n := newNight(t, "b/0")
	table := tabledb.Table{Name: "scans"}
	for site, newest := range map[piece.Site]int{"a": 1, "b": 2} {
		for back := newest; back < 5; back++ {
			table.Loads = append(table.Loads, tabledb.Load{Site: site, Since: 1, Partitions: []tabledb.Partition{{Name: "day=" + daysAgo(back), Rows: 1}}})
		}
	}
	if late := LateSites(n.Mesh, table, time.Now()); len(late) != 1 || !strings.HasPrefix(late["b"], "site b has not loaded day=") {
		t.Errorf("the late sites are %v", late)
	}
}
