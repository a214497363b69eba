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
	"braid/internal/storage/outbox"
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
		t.Errorf("nothing was delayed, and attempt %d reads %s rows", j.Try(), rows)
	}
}

func TestAJobDropsAProvisionalPinWholeForADelayedNotice(t *testing.T) {
	t.Parallel()
	add := func(n night, partition string) { n.bring(partition, 10, tabledb.Intent{Append: true}) }
	replace := func(n night) { n.bring("p=1", 100, tabledb.Intent{Replace: []string{"p=1"}, DropUnmatched: true}) }
	for name, c := range map[string]struct {
		meanwhile func(night)
		want      string
	}{
		"the late load is a replacement (M680)":    {replace, "101 and 2"},
		"a replacement follows a late load (M721)": {func(n night) { add(n, "p=3"); replace(n) }, "111 and 2"},
		"a late load goes into what was dropped":   {func(n night) { n.drop("t", "p=1"); add(n, "p=1") }, "11 and 2"},
		"another table has lost rows":              {func(n night) { add(n, "p=3"); n.drop("u", "p=1") }, "12 and 1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNight(t)
			j, _ := n.run("FROM t, u")
			c.meanwhile(n)
			n.tellLate(n.Ledger.NewRun(t.Context(), "t"), tabledb.Loaded)
			j, rows := n.finalInput(n.startedAgain(j))
			if rows != c.want || j.Try() != 2 || len(j.Warnings) > 0 {
				t.Errorf("attempt %d reads %s rows, and warns of %q; want %s", j.Try(), rows, j.Warnings, c.want)
			}
		})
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

func TestANoticeFromBeforeTheSubmissionDropsNoPin(t *testing.T) {
	n := newNight(t)
	n.tellLate(n.Ledger.NewRun(t.Context(), "t"), tabledb.Loaded)
	j, _ := n.run("FROM t, u")
	n.drive(j)
	if j, _ = n.finalInput(j); j.Try() != 1 {
		t.Errorf("the job is at attempt %d", j.Try())
	}
}

// The pin has seen the open load, but the gate has not waited for it (M555).
func TestAJobWaitsForALoadWhoseNoticeComesBetweenItsFirstLookAndItsPin(t *testing.T) {
	n, ctx := newNight(t), t.Context()
	j := sure(n.Ledger.Submit(ctx, ledger.Spec{RequestID: "r", SQL: "FROM t", Tables: []string{"t"}, Now: time.Now()}, "a", nil, false))
	run := n.Ledger.NewRun(ctx, "t")
	n.tellLate(run, tabledb.Searching)
	j = n.startedAgain(sure(n.Ledger.Pin(ctx, j.Attempt, j.Epoch, []tabledb.Table{sure(n.Ledger.Table(ctx, "t"))})))
	g := &gate{attempt: &attempt{term: n.term, record: j}, listed: listings{}}
	if _, _, w, err := g.input(ctx, n.Ledger); err != nil || !strings.Contains(w.why, "still loading") {
		t.Errorf("the job waits for %q: %v", w.why, err)
	}
}

// Its loader may have overtaken the notice, so that the ledger has the load and no mark of a delay.
func TestAPinStaysProvisionalWhileASiteKeepsANoticeOfItsTable(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	n, ctx := newNight(t, "b/0"), t.Context()
	box, err := outbox.Open(n.cluster.Mesh("b/0"), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	box.Serve(nil)
	notice := tabledb.Notice{Run: tabledb.Run{Announcement: n.Ledger.NewRun(ctx, "t")}, Table: "t", Loader: "b/0", Stage: tabledb.Searching}
	sure(0, box.Keep(ctx, outbox.PendingNotice{Notice: notice}))
	j, _ := n.run("FROM t, u")
	a := n.drive(j)
	n.awaitAnswer(a, "a")
	time.Sleep(strangerPatience + 2*lookEvery)
	if j = sure(n.Ledger.Job(ctx, j.ID)); j.Reported().State != ledger.Waiting || !strings.HasPrefix(a.unanswered().why, "site b") {
		t.Errorf("the job is %s, and waits since %q", j.Reported().State, a.unanswered().why)
	}
}

func TestASiteThatAnswersAfterThePinIsFinalStartsTheJobAgainWithWhatItHadPinned(t *testing.T) {
	n := newNight(t)
	j, _ := n.run("FROM t, u")
	sure(0, n.Ledger.Hear(t.Context(), j.Attempt, j.Epoch, nil, true))
	n.drop("u", "p=1")
	n.bring("p=3", 10, tabledb.Intent{})
	n.tellLate(n.Ledger.NewRun(t.Context(), "t"), tabledb.Loaded)
	j, rows := n.finalInput(n.startedAgain(sure(n.Ledger.Job(t.Context(), j.ID))))
	if rows != "12 and 2" || len(j.Warnings) != 1 {
		t.Errorf("it reads %s rows, and warns of %q", rows, j.Warnings)
	}
}

func TestAFailureOnAProvisionalPinCountsOnlyOnceThatIsFinal(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	n := newNight(t, "b/0")
	n.expect("a", "b")
	j, _ := n.run("FROM t, u")
	n.drive(j).fail("a bad row")
	if j = sure(n.Ledger.Job(t.Context(), j.ID)); j.State != ledger.Waiting || len(j.Pin)+len(j.Kept) > 0 {
		t.Fatalf("the job is %s, and holds %v and %v", j.State, j.Pin, j.Kept)
	}
	a := n.drive(j)
	n.awaitAnswer(a, "a")
	if why := a.unanswered().why; !strings.Contains(why, "site b") || !strings.Contains(why, "a bad row") {
		t.Errorf("it waits since %q", why)
	}
	n.answer("b/0")
	a.fail("a bad row")
	if j = sure(n.Ledger.Job(t.Context(), j.ID)); j.State != ledger.Failed || j.Reason != "a bad row" {
		t.Errorf("with its sites' answers, the job is %s: %s", j.State, j.Reason)
	}
}

func TestAProvisionalJobFailsAtItsDeadlineIfASiteStaysSilent(t *testing.T) {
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
	sure(0, n.Ledger.Declare(n.Context(), "t", tabledb.Declaration{Sites: sites}))
}

// answer lets a node say that its site keeps no notice.
func (n night) answer(node piece.Node) {
	box, err := outbox.Open(n.cluster.Mesh(node), n.TempDir())
	if err != nil {
		n.Fatal(err)
	}
	box.Serve(nil)
}

// awaitAnswer waits until a job has heard a site. Until then its status may name that site, and not one that stays silent.
func (n night) awaitAnswer(a *attempt, site piece.Site) {
	n.Helper()
	meshtest.Eventually(n, "site "+string(site)+" is heard", func() bool {
		return !slices.Contains(a.inquiry.sites, site) || slices.Contains(a.inquiry.answers(), site)
	})
}

// tellLate records a notice that site a had kept.
func (n night) tellLate(run piece.Owner, stage tabledb.Stage) {
	notice := tabledb.Notice{Run: tabledb.Run{Announcement: run}, Table: "t", Loader: "a/0", Delayed: true, Stage: stage}
	if stage == tabledb.Searching {
		notice.Found = []tabledb.Finding{{Unsearched: []tabledb.Unsearched{{}}}}
	}
	sure(n.Ledger.Announce(n.Context(), notice))
}

func (n night) until(j ledger.Job, what string, holds func(ledger.Job) bool) ledger.Job {
	n.Helper()
	meshtest.Eventually(n, what, func() bool {
		j = sure(n.Ledger.Job(n.Context(), j.ID))
		return holds(j)
	})
	return j
}

// startedAgain drives a job until it has another attempt, and then drives that unless it has to wait.
func (n night) startedAgain(j ledger.Job) ledger.Job {
	n.Helper()
	first := n.drive(j)
	j = n.until(j, "it starts again", func(now ledger.Job) bool { return now.Attempt != j.Attempt })
	if first.cancel(); len(sure(n.Ledger.Table(n.Context(), "t")).Loading) == 0 {
		n.drive(j)
	}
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
		"its first load is open":                            {Loading: []tabledb.Load{{Site: "b"}}},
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
