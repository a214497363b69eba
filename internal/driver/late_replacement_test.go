package driver

import (
	"testing"
	"time"

	"braid/internal/ledger"
)

// replacement is a run of `braid load --replace`. All have the same arguments.
func (n night) replacement() ledger.Run {
	return ledger.Run{Announcement: n.Ledger.NewRun(n.Context(), "t"), Arguments: 1, Replaces: true}
}

// tellFound records the delayed notice of a run that has found a file in each of some partitions.
func (n night) tellFound(run ledger.Run, began time.Time, partitions ...string) {
	notice := ledger.Notice{Run: run, Table: "t", Loader: "a/0", Began: began, Delayed: true, Stage: ledger.Found}
	for _, partition := range partitions {
		notice.Found = append(notice.Found, ledger.Finding{Partition: partition, Files: []uint32{1}})
	}
	sure(0, n.Ledger.Announce(n.Context(), notice))
}

// replace commits a run with 100 rows for a partition, and records its success late.
func (n night) replace(run ledger.Run, began time.Time, partition string) {
	n.bringFor(run, partition, 100, ledger.Intent{Replace: []string{partition}, DropUnmatched: true}, "INTEGER")
	n.tellDone(run, began)
}

func (n night) tellDone(run ledger.Run, began time.Time) {
	sure(0, n.Ledger.Announce(n.Context(), ledger.Notice{Run: run, Table: "t", Loader: "a/0", Began: began, Delayed: true, Stage: ledger.Loaded}))
}

// startAgain starts a job again as its driver does when it hears of a late load.
func (n night) startAgain(j ledger.Job) ledger.Job {
	return sure(n.Ledger.StartOver(n.Context(), j.Attempt, j.Epoch, "for a late load"))
}

func (n night) wantOrRefused(j ledger.Job, want string) {
	n.Helper()
	if _, got := n.pinAgain(j); got != want && got != "refused" {
		n.Errorf("got %s, want %s or a refusal", got, want)
	}
}

func TestAnIdleRunBeforeAJobDoesNotGiveItALaterReplacement(t *testing.T) {
	n := newNight(t)
	idle, later := n.replacement(), n.replacement()
	j, _ := n.run("FROM t, u")
	n.tellDone(idle, j.Now.Add(-time.Hour))
	n.tellFound(later, j.Now.Add(time.Hour), "p=1")
	j = n.startAgain(j)
	n.replace(later, j.Now.Add(time.Hour), "p=1")
	n.wantOrRefused(j, "2 and 2")
}

func TestASlowClockDoesNotGiveAJobALaterReplacement(t *testing.T) {
	n := newNight(t)
	adding := ledger.Run{Announcement: n.Ledger.NewRun(t.Context(), "t"), Arguments: 2}
	j, _ := n.run("FROM t, u")
	later, bySlowClock := n.replacement(), j.Now.Add(-15*time.Second)
	n.tellFound(adding, bySlowClock.Add(-7*time.Second), "p=3")
	n.tellFound(later, bySlowClock, "p=1")
	j = n.startAgain(j)
	n.bringFor(adding, "p=3", 10, ledger.Intent{}, "INTEGER")
	n.tellDone(adding, bySlowClock.Add(-7*time.Second))
	n.replace(later, bySlowClock, "p=1")
	n.wantOrRefused(j, "12 and 2")
}

func TestAJobDoesNotLeaveOutAReplacementThatBeganBeforeItsPin(t *testing.T) {
	for name, c := range map[string]struct {
		began time.Duration // from the submission
		drops bool
	}{
		"it began while the job waited":  {time.Nanosecond, false},
		"another partition has gone too": {-time.Hour, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNight(t)
			run := n.replacement()
			j, _ := n.run("FROM t, u")
			n.tellFound(run, j.Now.Add(c.began), "p=1")
			j = n.startAgain(j)
			if c.drops {
				n.drop("t", "p=2")
			}
			n.replace(run, j.Now.Add(c.began), "p=1")
			n.wantOrRefused(j, "101 and 2")
		})
	}
}

func TestAJobFailsIfALateLoadThatAddsRowsMayBeLost(t *testing.T) {
	t.Run("its new partition has gone", func(t *testing.T) {
		n := newNight(t)
		run := n.replacement()
		j, _ := n.run("FROM t, u")
		n.tellFound(run, j.Now, "p=1")
		j = n.startAgain(j)
		n.replace(run, j.Now, "p=3")
		n.replace(ledger.Run{Arguments: 2, Replaces: true, Announcement: n.Ledger.NewRun(t.Context(), "t")}, j.Now, "p=1")
		n.drop("t", "p=3")
		n.wantOrRefused(j, "refused")
	})
	t.Run("it may be inside a replacement", func(t *testing.T) {
		n := newNight(t)
		run := n.replacement()
		run.Replaces = false
		j, _ := n.run("FROM t, u")
		n.tellFound(run, j.Now, "p=1")
		j = n.startAgain(j)
		n.replace(run, j.Now, "p=1")
		n.wantOrRefused(j, "refused")
	})
}
