package driver

import (
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh/meshtest"
)

// M3652
func TestAJobDoesNotCountAFileThatTwoSitesHaveConfirmed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		published []piece.Site
		owing     piece.Site
		sealed    bool
	}{
		"both are published":   {[]piece.Site{"b", "a"}, "a", false},
		"one is published":     {[]piece.Site{"a"}, "b", false},
		"the other is sealed":  {[]piece.Site{"a"}, "b", true},
		"neither is published": {},
	} {
		t.Run(name, func(t *testing.T) {
			n := nightWithTwins(t)
			if c.sealed {
				sure(0, n.books["b"].Log.Seal(t.Context(), "t", "day=2020-01-01"))
			}
			for _, site := range c.published {
				n.flush(site, "t")
			}
			n.answer("b/0")
			j, _ := n.run("FROM t, u")
			a := n.drive(j)
			if c.owing == "" {
				j = n.until(j, "it starts again", func(now ledger.Job) bool { return now.Attempt != a.record.Attempt })
				a.cancel()
				a = n.drive(j)
			}
			n.awaitWait(a, "site "+string(c.owing))
			meshtest.Eventually(t, "it names the twin", func() bool { return strings.Contains(a.unanswered().remedy, "has the same bytes as") })

			for _, site := range []piece.Site{"a", "b"} { // the user says that they are two files
				sure(0, n.books[site].Log.Forgo(t.Context(), "t", tabledb.Waiver{}))
			}
			if _, rows := n.finalInput(j); rows != "212 and 2" {
				t.Errorf("it reads %s rows", rows)
			}
		})
	}
}

// nightWithTwins has one file of 100 rows in the tails of both sites, beside 12 other rows.
func nightWithTwins(t *testing.T) night {
	n := newNight(t, "b/0")
	n.commit(n.begin("b", "t", "day=2020-01-01", 10, plain), 10)
	offer := tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name("twin"), Partition: "day=2020-01-01", Fingerprint: tabledb.Fingerprint{Content: piece.Name("rows")}}}}
	for _, site := range []piece.Site{"a", "b"} {
		n.commit(sure(n.books[site].Log.BeginLoad(t.Context(), "t", piece.Node(site+"/0"), offer)), 100)
	}
	return n
}

const twinWords = "site b has loaded a file into table t that another site has loaded too"

// M3652, M3860
func TestAJobThatHasWaitedForATwinReadsItOnceAfterOneLoadIsDropped(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(night, ledger.Job) ledger.Job{
		"a plain job": func(_ night, j ledger.Job) ledger.Job { return j },
		"it may be partial": func(n night, j ledger.Job) ledger.Job {
			return sure(n.Ledger.RetryPartial(n.Context(), j.Attempt, "a"))
		},
		"b is not one of the table's sites": func(n night, _ ledger.Job) ledger.Job {
			n.expect("a")
			j, _ := n.run("FROM u, t")
			return j
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := nightWithTwins(t)
			n.flush("a", "t")
			n.answer("b/0")
			j, _ := n.run("FROM t, u")
			a := n.drive(prepare(n, j))
			if n.awaitWait(a, twinWords); strings.Contains(a.unanswered().remedy, "allow-partial") {
				t.Errorf("its remedy is %q", a.unanswered().remedy)
			}
			tail := sure(n.books["b"].Log.Read(t.Context(), tabledb.TableID("t")))
			n.publishing(func() {
				sure(n.Ledger.DropAsOf(t.Context(), "t", tabledb.Selection{Load: tail.Loads[len(tail.Loads)-1].ID}, 0))
			})
			sure(0, n.books["b"].Log.Forgo(t.Context(), "t", tabledb.Waiver{}))
			n.flush("b", "t")
			if j, rows := n.finalInput(n.driveNext(a)); rows != "112 and 2" || len(j.Partial) > 0 {
				t.Errorf("it reads %s rows, without %v", rows, j.Partial)
			}
		})
	}
}

// M3652
func TestADriverThatTakesAJobOverComparesTheFilesOfAllItsCuts(t *testing.T) {
	t.Parallel()
	for _, isReportedAsRunning := range []bool{false, true} {
		n := nightWithTwins(t)
		j, pinned := n.run("FROM t, u")
		heard := ledger.Answers{Sites: []piece.Site{"b"}, Cuts: n.askSite("b", j).Cuts}
		sure(0, n.Ledger.Hear(t.Context(), j.Attempt, j.Epoch, heard, isReportedAsRunning))
		j = sure(n.Ledger.Claim(t.Context(), j.ID, j.Epoch, "a"))

		q := newInquiry(n.Mesh, j, pinned)
		q.hear("a", *n.askSite("a", j), true)
		if now := q.look(); now.awaited != "b" || len(q.answered().Sites) > 0 {
			t.Errorf("without site b's files, the driver waits for %q, and would record %v", now.awaited, q.answered())
		}
		n.answer("b/0")
		n.driveNext(n.drive(j))
	}
}
