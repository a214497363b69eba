package driver

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

func TestAJobIsReportedAsWaitingUntilItsSitesHaveAnswered(t *testing.T) {
	n := newNight(t, "b/0")
	n.expect("a", "b")
	j, _ := n.run("FROM t, u")
	a := n.drive(j)
	j = n.until(j, "site a is heard", func(j ledger.Job) bool { return len(j.Heard) == 1 })
	if why := a.unanswered().why; j.Reported().State != ledger.Waiting || !strings.HasPrefix(why, "site b has yet to say") {
		t.Fatalf("the job is %s, since %q", j.Reported().State, why)
	}

	a.cancel()
	j = sure(n.Ledger.Claim(t.Context(), j.ID, j.Epoch, "a"))
	if asked := n.drive(j).inquiry.sites; len(asked) != 1 || asked[0] != "b" {
		t.Errorf("its next driver asks %v", asked)
	}
	n.drop("t", "p=1")
	n.answer("b/0")
	if j, rows := n.finalInput(j); rows != "2 and 2" || j.Try() != 1 {
		t.Errorf("attempt %d reads %s rows", j.Try(), rows)
	}
}

func TestAJobWithdrawsADoubtThatItsLastPinDoesNotBearOut(t *testing.T) {
	n, ctx := newNight(t), t.Context()
	spec := ledger.Spec{RequestID: "r", SQL: "FROM t", Tables: []string{"t"}, Now: time.Now()}
	spec.Warnings = []string{"its input x may be out of date", doubtOf("t", []string{"no site has loaded day=2027-01-04 yet"})}
	j := sure(n.Ledger.Submit(ctx, spec, "a", nil, false))
	n.drive(j)
	if j, _ = n.finalInput(j); len(j.Warnings) != 1 || j.Warnings[0] != spec.Warnings[0] {
		t.Errorf("it warns of %q", j.Warnings)
	}
}

func TestAJobWaitsForASiteThatHasNeverHadItsTableOnceThatSaysItIsLoading(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	n := newNight(t, "b/0")
	n.answer("b/0")
	begun := n.begin("b", "t", "p=1", 10, tabledb.Intent{})
	j, _ := n.run("FROM t, u")
	a := n.drive(j)
	n.awaitWait(a, "site b is still loading p=1")
	time.Sleep(strangerPatience + 2*lookEvery)
	if j = sure(n.Ledger.Job(t.Context(), j.ID)); j.Reported().State != ledger.Waiting {
		t.Errorf("the job is %s", j.Reported().State)
	}
	n.commit(begun, 10)
	if _, rows := n.finalInput(n.driveNext(a)); rows != "12 and 2" {
		t.Errorf("it reads %s rows", rows)
	}
}

func TestTheLedgerShowsASitesFirstLoadForAsLongAsThatIsOpen(t *testing.T) {
	n := newNight(t, "b/0")
	concern := func(sql string) concern {
		n.flush("b", "t")
		j, _ := n.run(sql)
		return newInquiry(n.Mesh, j, sure(n.Ledger.Input(t.Context(), j))).unheard["b"]
	}
	begun := n.begin("b", "t", "p=1", 10, plain)
	if got := concern("FROM t, u"); got != debtor {
		t.Errorf("during its first load, the site is of concern %v", got)
	}
	sure(0, n.books["b"].Log.AbandonLoad(t.Context(), begun.ID))
	sure(0, n.books["b"].Log.Forgo(t.Context(), "t", tabledb.Waiver{}))
	if got := concern("FROM u, t"); got != stranger {
		t.Errorf("after it has given that up, the site is of concern %v", got)
	}
}

func TestASiteThatAnswersAfterAJobRunsStartsItAgainWithWhatItHadPinned(t *testing.T) {
	n := newNight(t, "b/0")
	n.answer("b/0")
	n.bring("p=2", 100, tabledb.Intent{})
	j, _ := n.run("FROM t, u")
	n.askSite("a", j)
	sure(0, n.Ledger.Hear(t.Context(), j.Attempt, j.Epoch, ledger.Answers{Sites: []piece.Site{"a"}}, true))
	n.drop("u", "p=1")
	n.commit(n.begin("b", "t", "p=3", 10, tabledb.Intent{}), 10)
	j, rows := n.finalInput(n.driveNext(n.drive(sure(n.Ledger.Job(t.Context(), j.ID)))))
	if rows != "112 and 2" || len(j.Warnings) != 1 {
		t.Errorf("it reads %s rows, and warns of %q", rows, j.Warnings)
	}
}

func TestAFailureGivesWayToASiteThatHasTheJobPinnedAgain(t *testing.T) {
	n := newNight(t)
	j, _ := n.run("FROM t, u")
	n.replace()
	n.drive(j).fail("a bad row")
	if j = sure(n.Ledger.Job(t.Context(), j.ID)); j.State != ledger.Waiting || len(j.Pin)+len(j.Kept) > 0 {
		t.Fatalf("the job is %s, and holds %v and %v", j.State, j.Pin, j.Kept)
	}
	n.drive(j).fail("a bad row")
	if j = sure(n.Ledger.Job(t.Context(), j.ID)); j.State != ledger.Failed || j.Reason != "a bad row" {
		t.Errorf("with its sites' answers, the job is %s: %s", j.State, j.Reason)
	}
}

func TestALoadThatFailsWhileAJobWaitsForAnotherSiteHoldsIt(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, repeated := range []bool{false, true} {
		n := newNight(t, "b/0")
		n.expect("a", "b")
		j, _ := n.run("FROM t, u")
		a := n.drive(j)
		n.awaitAnswer(a, "a")
		heard := time.Now()
		meshtest.Eventually(t, "site b has failed to answer", func() bool {
			a.inquiry.mu.Lock()
			defer a.inquiry.mu.Unlock()
			return a.inquiry.heldAt.After(heard)
		})
		if n.failToBring("p=1", 10); repeated {
			n.bring("p=1", 10, tabledb.Intent{})
		}
		n.answer("b/0")
		j = n.until(j, "it starts again or runs", func(j ledger.Job) bool { return !j.Asking })
		if j.State != ledger.Waiting || len(j.Kept)+len(j.Warnings) > 0 {
			t.Errorf("the job is %s, keeps %v and warns of %q", j.State, j.Kept, j.Warnings)
		}
	}
}

// M2205
func TestAJobThatHasWaitedForOneSiteNeedsASecondAnswerOfAnotherThatHasGoneDark(t *testing.T) {
	t.Parallel()
	n := newNight(t, "b/0")
	n.commit(n.begin("b", "t", "p=1", 10, plain), 10)
	j, pinned := n.run("FROM t, u")
	q := newInquiry(n.Mesh, j, pinned)
	q.hear("b", cutAnswer{}, true)
	n.cluster.Cut("a", "b")
	meshtest.Eventually(t, "site b counts as dark", func() bool { return !n.Mesh.Reachable("b") })
	q.hold("a", wait{why: "a load is open"})
	q.hear("a", cutAnswer{}, true)
	if now := q.look(); now.final || now.awaited != "b" {
		t.Errorf("the job's input is final (%v), or it waits for %q", now.final, now.awaited)
	}
}

func TestAPinnedJobFailsAtItsDeadlineIfASiteStaysSilent(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	n := newNight(t, "b/0")
	n.expect("a", "b")
	spec := ledger.Spec{RequestID: "r", SQL: "FROM t", Tables: []string{"t"}, Now: time.Now(), Deadline: time.Now()}
	j := sure(n.Ledger.Submit(t.Context(), spec, "a", []tabledb.Table{sure(n.Ledger.Table(t.Context(), "t"))}, true))
	n.drive(j)
	j = n.until(j, "it has ended", func(j ledger.Job) bool { return j.State.Ended() })
	if j.Reported().State != ledger.Failed || !strings.HasPrefix(j.Reason, "the deadline passed while site b has yet to say") {
		t.Errorf("the job is %s: %s", j.Reported().State, j.Reason)
	}
}

// The records were written by commit 571efa79, in a ledger that began as a night does.
func TestAJobThatWasOpenAtTheUpgradeReadsOneWholeVersionOfEachTable(t *testing.T) {
	t.Parallel()
	var jobs map[string]map[string][]byte
	sure(0, json.Unmarshal(sure(os.ReadFile("testdata/open_jobs.json")), &jobs))
	for name, records := range jobs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNight(t)
			for key, value := range records {
				sure(n.etcd.Put(t.Context(), key, string(value)))
			}
			j, want := sure(n.Ledger.Job(t.Context(), ledger.IDOf("", "FROM t, u"))), "12 and 3"
			n.load("u", "p=3")
			n.bring("p=3", 10, tabledb.Intent{})
			if len(j.Outdated) == 0 {
				n.drop("t", "p=1")
				(&attempt{term: n.term, ctx: t.Context(), record: j}).prepare(false)
				j, want = sure(n.Ledger.Job(t.Context(), j.ID)), "11 and 3"
			}
			if j.State != ledger.Waiting || j.HasOldPin() {
				t.Fatalf("the job has not gone back to the gate: %+v", j)
			}
			n.drive(j)
			if _, rows := n.finalInput(j); rows != want {
				t.Errorf("it reads %s rows, want %s", rows, want)
			}
		})
	}
}

// expect declares which sites load table t.
func (n night) expect(sites ...piece.Site) {
	n.publishing(func() { sure(0, n.Ledger.Declare(n.Context(), "t", tabledb.Declaration{Sites: sites})) })
}

// awaitAnswer waits until a job has heard a site. Until then its status may name that site, and not one that stays silent.
func (n night) awaitAnswer(a *attempt, site piece.Site) {
	n.Helper()
	meshtest.Eventually(n, "site "+string(site)+" is heard", func() bool {
		return !slices.Contains(a.inquiry.sites, site) || slices.Contains(a.inquiry.answered().Sites, site)
	})
}

// awaitWait waits until a job's status has some words.
func (n night) awaitWait(a *attempt, words string) {
	n.Helper()
	meshtest.Eventually(n, "the job says: "+words, func() bool { return strings.Contains(a.unanswered().why, words) })
}

// failToBring leaves the debt that bring pays.
func (n night) failToBring(partition string, rows int64) {
	sure(0, n.Ledger.Log.AbandonLoad(n.Context(), n.begin("a", "t", partition, rows, tabledb.Intent{}).ID))
}

// replace leaves 100 rows in the first partition of t.
func (n night) replace() {
	n.bring("p=1", 100, tabledb.Intent{Replace: []string{"p=1"}, DropUnmatched: true})
}

func (n night) until(j ledger.Job, what string, holds func(ledger.Job) bool) ledger.Job {
	n.Helper()
	meshtest.Eventually(n, what, func() bool {
		j = sure(n.Ledger.Job(n.Context(), j.ID))
		return holds(j)
	})
	return j
}

// driveNext waits until a job has another attempt, and drives that.
func (n night) driveNext(first *attempt) ledger.Job {
	n.Helper()
	j := n.until(first.record, "it starts again", func(now ledger.Job) bool { return now.Attempt != first.record.Attempt })
	first.cancel()
	n.drive(j)
	return j
}

// finalInput waits until a job is reported as running, and gives the rows of each table as a site reads them.
func (n night) finalInput(j ledger.Job) (ledger.Job, string) {
	n.Helper()
	j = n.until(j, "it runs", func(j ledger.Job) bool { return j.Reported().State == ledger.Running })
	return j, n.rowsPinnedBy(j)
}

func TestADarkSiteThatLoadsATableIsAwaitedThoughItHoldsNoneOfItsRows(t *testing.T) {
	for name, table := range map[string]tabledb.Table{
		"it is declared, and has sealed an empty partition": {Declaration: tabledb.Declaration{Sites: []piece.Site{"b"}}, Seals: []tabledb.Seal{{Site: "b"}}},
		"its rows lie at an heir":                           {Loads: []tabledb.Load{{Site: "a", Loader: "b/0"}}},
		"its first load is open":                            {Grants: tabledb.Grants{{Site: "b", State: tabledb.GrantEnded, Opening: true}}},
		"its first load has failed":                         {FailedLoads: []tabledb.FailedLoad{{Site: "b", Partitions: []string{""}}}},
		"its rows were dropped":                             {Losers: []piece.Site{"b"}},
		"its rows have expired":                             {LastDropped: map[piece.Site]string{"b": "day=2027-01-04"}},
	} {
		if got := concernOf("b", mesh.Serving, table, ledger.Job{}); got != debtor {
			t.Errorf("%s, and it is of concern %v", name, got)
		}
		if concernOf("b", mesh.Serving, table, ledger.Job{Spec: ledger.Spec{AllowPartial: true}}) == debtor {
			t.Errorf("%s, and it holds a job that may be partial", name)
		}
		if concernOf("b", mesh.Draining, table, ledger.Job{}) == debtor {
			t.Errorf("%s, and it holds jobs after its drain", name)
		}
		if table.Sites = []piece.Site{"a"}; concernOf("b", mesh.Serving, table, ledger.Job{}) == debtor {
			t.Errorf("%s, and it holds jobs though the table's sites leave it out", name)
		}
	}
}
