package lead_test

import (
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

// A watched is the lead of one node, with a job of many maps that may run for a minute.
type watched struct {
	*lead.Lead
	now   time.Duration
	tasks []uint64 // that are running
	// These are the latest that the driver has heard.
	ran     time.Duration
	stall   order.Stall
	failure string
}

var aMinute = piece.Allowance{Own: piece.Limits{piece.Time: int64(time.Minute)}}

func newWatched(batches int, ran time.Duration) *watched {
	w := &watched{Lead: newLead(1)}
	w.Heard("a/0", lead.News{Slots: 4, Gained: []lead.Hold{{Owner: "load", File: splits[0].File, Durable: true}}})
	w.feed("job", batches, order.Orders{Allowance: aMinute, Ran: ran, Rank: piece.Rank{Work: 25, Seq: 2}})
	return w
}

func (w *watched) feed(job piece.Owner, batches int, o order.Orders) {
	many := make([]piece.Split, batches)
	for i := range many {
		many[i] = splits[0]
	}
	o.Attempt, o.Fresh, o.Feeds = job, true, []*order.Feed{feed}
	w.Ordered("b", o)
	w.Resolved(lead.Resolve{Attempt: job, Feed: feed}, [][]piece.Split{many}, nil)
}

// pass lets time go by, in which no task ends.
func (w *watched) pass(d time.Duration) {
	for end := w.now + d; w.now < end; w.now += lead.Tick {
		decisions := w.Decide(w.now)
		for _, d := range decisions.Directives {
			for _, task := range d.Start {
				w.tasks = append(w.tasks, task.ID)
			}
		}
		for _, r := range decisions.Reports {
			if r.Attempt != "job" {
				continue
			}
			if w.ran, w.failure = max(w.ran, r.Ran), w.failure+r.Failure; r.Stall != nil {
				w.stall = *r.Stall
			}
		}
	}
}

// expectFailureAfter checks that the job lasts just so much longer.
func (w *watched) expectFailureAfter(t *testing.T, d time.Duration) {
	t.Helper()
	if w.pass(d - time.Second); w.failure != "" {
		t.Fatalf("too soon, at %v: %s", w.now, w.failure)
	}
	if w.pass(2 * time.Second); strings.Count(w.failure, "time limit of 1m0s") != 1 {
		t.Fatalf("at %v the failure is %q", w.now, w.failure)
	}
}

func TestTasksThatRunAtOnceCountOnce(t *testing.T) {
	newWatched(100, 0).expectFailureAfter(t, time.Minute)
}

func TestWaitingIsNotRunningTime(t *testing.T) {
	w := newWatched(100, 0)
	w.pass(20 * time.Second)
	w.Left("a/0")
	w.pass(time.Hour)
	w.Heard("a/0", lead.News{Slots: 4, Gained: []lead.Hold{{Owner: "load", File: splits[0].File, Durable: true}}})
	w.expectFailureAfter(t, 40*time.Second)
}

func TestAJobWithAQuarterOfTheSlotsThatItWantsRunsAQuarterOfTheTime(t *testing.T) {
	w := newWatched(100, 0)
	w.feed("urgent", 3, order.Orders{Rank: piece.Rank{Priority: 1, Work: 25, Seq: 1}})
	w.expectFailureAfter(t, 4*time.Minute)
}

func TestALeadThatWasPausedChargesNobody(t *testing.T) {
	w := newWatched(1, 0)
	w.pass(20 * time.Second)
	w.now += time.Hour
	w.expectFailureAfter(t, 38*time.Second)
}

func TestRunningTimeOutlivesADriverAndALead(t *testing.T) {
	w := newWatched(1, 0)
	w.pass(22 * time.Second)
	w.ran = 0
	w.Ordered("c", order.Orders{Attempt: "job", Epoch: 1, Fresh: true, Recall: true, Allowance: aMinute})
	if w.pass(time.Second); w.ran.Round(time.Second) != 22*time.Second {
		t.Errorf("a new driver was told %v, want 22s", w.ran)
	}
	w.expectFailureAfter(t, 37*time.Second)
	newWatched(1, 22*time.Second).expectFailureAfter(t, 38*time.Second)
}

func TestAJobBehindOneThatHasStalledSaysSo(t *testing.T) {
	w := newWatched(100, 0)
	w.feed("hog", 100, order.Orders{Rank: piece.Rank{Priority: 1, Work: 25, Seq: 1}})
	if w.pass(14 * time.Second); w.stall != (order.Stall{}) {
		t.Errorf("too soon: %+v", w.stall)
	}
	if w.pass(2 * time.Second); !w.stall.Waits() || w.ran != 0 {
		t.Errorf("behind a hog, it has the stall %+v and has run for %v", w.stall, w.ran)
	}
}

func TestAPausedHogIsStillNamedButNotCharged(t *testing.T) {
	w := newWatched(4, 0)
	w.pass(20 * time.Second)
	w.feed("urgent", 100, order.Orders{Rank: piece.Rank{Priority: 1, Work: 25, Seq: 1}})
	for range 200 {
		if w.pass(time.Second); !w.stall.Holds() || w.failure != "" {
			t.Fatalf("at %v it has the stall %+v and the failure %q", w.now, w.stall, w.failure)
		}
	}
}

func TestAStallIsReportedUntilATaskSucceeds(t *testing.T) {
	w := newWatched(100, 0)
	if w.pass(14 * time.Second); w.stall.Tasks != 0 {
		t.Errorf("too soon: %+v", w.stall)
	}
	if w.pass(7 * time.Second); w.stall.Tasks != 4 || w.stall.For.Round(time.Second) != 20*time.Second || w.stall.Task != `a map of "rollup" on a/0` {
		t.Errorf("after 21 s: %+v", w.stall)
	}
	w.Heard("a/0", lead.News{Outcomes: []lead.Outcome{{Task: w.tasks[0], Fault: lead.Lost}}})
	if w.pass(time.Second); w.stall.Tasks == 0 {
		t.Error("a task that failed was taken for progress")
	}
	w.Heard("a/0", lead.News{Outcomes: []lead.Outcome{{Task: w.tasks[1]}}})
	if w.pass(time.Second); w.stall.Tasks != 0 {
		t.Errorf("after a task has succeeded: %+v", w.stall)
	}
}
