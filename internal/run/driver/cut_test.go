package driver

import (
	"context"
	"crypto/sha256"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
)

var plain tabledb.Intent

// askSite is one question to a site.
func (n night) askSite(site piece.Site, j ledger.Job) *cutAnswer {
	question := questionFor(site, j, sure(n.Ledger.Input(n.Context(), j)))
	return sure(cutter{n.books[site], n.Pool, n.Mesh}.answer(n.Context(), &question))
}

func TestAJobReadsEachConfirmedLoadOnceWheneverThatIsPublished(t *testing.T) {
	t.Parallel()
	for publishedAt := range 4 {
		n := newNight(t)
		var j ledger.Job
		for step, do := range []func(){
			func() { n.bring("p=1", 10, plain) },
			func() { n.bring("p=2", 100, plain); j, _ = n.run("FROM t, u") },
			func() { n.askSite("a", j) },
			func() { n.bring("p=2", 1000, plain) },
		} {
			if do(); step == publishedAt {
				n.flush("a", "t")
			}
		}
		n.drive(j)
		j, rows := n.finalInput(j)
		if rows != "112 and 2" || j.Try() != 1 {
			t.Errorf("published after step %d, attempt %d reads %s rows", publishedAt, j.Try(), rows)
		}
		n.flush("a", "t")
		var unread int64
		for _, load := range sure(n.Ledger.Table(t.Context(), "t")).Loads {
			if len(load.AddedSince(j.Pin[0].Version)) > 0 && !j.ReadInTail("t", load) {
				unread += load.Sum().Rows
			}
		}
		if unread != 1000 {
			t.Errorf("published after step %d, its record says that it has not read %d rows", publishedAt, unread)
		}
	}
}

func TestACutReadsTheBatchesThatItsSiteHadMadeInThePlaceOfTheirLoads(t *testing.T) {
	t.Parallel()
	n, ctx := newNight(t), t.Context()
	log := n.Ledger.Log
	merge := func(from, before int) {
		s := sure(log.Publishing.Read(ctx, tabledb.TableID("t")))
		sure(0, log.Batches().Make(ctx, func(_ context.Context, id piece.Owner, _ []piece.Column, rows []tabledb.Stretch) ([]piece.Split, error) {
			split := piece.Split{File: piece.File{Hash: sha256.Sum256([]byte(id)), Size: 1}}
			for _, stretch := range rows {
				split.Rows += stretch.Len()
			}
			return []piece.Split{split}, nil
		}, s.Table, s.Unpublished()[from:before]))
	}
	for _, rows := range []int64{10, 20, 40, 80, 160} {
		n.bring("p=1", rows, plain)
	}
	merge(0, 3)
	j, _ := n.run("FROM t, u")
	n.askSite("a", j)
	n.bring("p=1", 5000, plain)
	merge(3, 5) // too late: the input never changes
	n.flush("a", "t")

	key, splits := sitelog.CutKey{TableID: tabledb.TableID("t"), Name: j.Pin[0].CutName}, []int64{}
	loads := sure(sitelog.CutsOf(log).Loads(ctx, key))
	for _, load := range loads {
		splits = append(splits, sure(n.Ledger.Splits(ctx, load))[0].Rows)
	}
	if rows := n.rowsPinnedBy(j); !slices.Equal(splits, []int64{70, 80, 160}) || rows != "312 and 2" {
		t.Errorf("the job reads %s rows, and splits of %v in the tail", rows, splits)
	}

	sure(0, log.Change(ctx, key.TableID, func(t *tabledb.LogTxn) error {
		_, err := tabledb.TrimBatches(t.Txn.Txn, key.TableID, loads[0].Positions.Last)
		return err
	}))
	if answer := n.askSite("a", j); len(answer.Outdated) == 0 {
		t.Error("the job goes on although the log has lost a batch of its cut")
	}
}

func TestAJobKeepsItsAttemptWhenASiteReturnsWithNewRows(t *testing.T) {
	t.Parallel()
	n := newNight(t, "b/0")
	n.commit(n.begin("b", "t", "p=1", 10, plain), 10)
	j, _ := n.run("FROM t, u")
	n.awaitAnswer(n.drive(j), "a")
	n.bring("p=1", 5000, plain)
	n.commit(n.begin("b", "t", "p=1", 100, plain), 100)
	n.commit(n.begin("b", "t", "p=3", 200, plain), 200)
	n.flush("b", "t")
	n.answer("b/0")
	if j, rows := n.finalInput(j); rows != "312 and 2" || j.Try() != 1 {
		t.Errorf("attempt %d reads %s rows", j.Try(), rows)
	}
}

func TestAJobWaitsOnlyForTheLoadsThatWereOpenWhenItFirstAskedAndThatItMayRead(t *testing.T) {
	t.Parallel()
	n := newNight(t)
	n.begin("a", "t", "p=2", 5000, plain)
	awaited := n.begin("a", "t", "p=1", 10, plain)
	j, _ := n.run("FROM t, u WHERE t.p = 1")
	first := n.drive(j)
	n.awaitWait(first, "site a is still loading p=1 of table t")
	first.cancel()
	n.begin("a", "t", "p=1", 100, plain)
	n.drive(sure(n.Ledger.Claim(t.Context(), j.ID, j.Epoch, "a")))
	n.commit(awaited, 10)
	if j, rows := n.finalInput(j); rows != "12 and 2" || j.Try() != 1 {
		t.Errorf("attempt %d reads %s rows", j.Try(), rows)
	}
}

func TestAJobWaitsForADebtThatTheLedgerHasNotHeardOf(t *testing.T) {
	t.Parallel()
	n := newNight(t)
	n.failToBring("p=1", 10)
	if other, _ := n.run("FROM t, u WHERE t.p = 2"); n.askSite("a", other).Why != "" {
		t.Error("a job on another partition waits")
	}
	j, _ := n.run("FROM t, u")
	a := n.drive(j)
	if n.awaitWait(a, "site a gave up a load of p=1"); !strings.Contains(a.unanswered().remedy, "braid forgo") {
		t.Errorf("its remedy is %q", a.unanswered().remedy)
	}
	n.bring("p=1", 10, plain)
	if j, rows := n.finalInput(j); rows != "12 and 2" || j.Try() != 1 {
		t.Errorf("attempt %d reads %s rows", j.Try(), rows)
	}
}

func TestAJobThatMayBePartialRecordsTheLoadThatItDoesNotWaitFor(t *testing.T) {
	t.Parallel()
	n, ctx := newNight(t), t.Context()
	n.failToBring("p=1", 10)
	j, _ := n.run("FROM t, u")
	j = sure(n.Ledger.RetryPartial(ctx, j.Attempt, "a"))
	n.drive(j)
	if j, rows := n.finalInput(j); rows != "2 and 2" || len(j.Partial) != 1 || !strings.Contains(j.Partial[0].Why, "gave up") {
		t.Errorf("it reads %s rows, without %v", rows, j.Partial)
	}
}

func TestAJobIsPinnedAgainForALoadThatDoesNotFitItsVersion(t *testing.T) {
	t.Parallel()
	add := func(n night, partition string) { n.bring(partition, 10, tabledb.Intent{Append: true}) }
	for name, c := range map[string]struct {
		meanwhile func(night)
		want      string
		try       int
	}{
		"a replacement (M680)":                {night.replace, "101 and 2", 2},
		"a replacement follows a load (M721)": {func(n night) { add(n, "p=3"); n.replace() }, "111 and 2", 2},
		"a load goes into what was dropped":   {func(n night) { n.drop("t", "p=1"); add(n, "p=1") }, "11 and 2", 2},
		"a load has a new column": {func(n night) {
			n.commit(n.begin("a", "t", "p=1", 10, plain), 10, piece.Column{Name: "w", Type: "INTEGER"})
		}, "12 and 2", 2},
		"another table has lost rows": {func(n night) { add(n, "p=3"); n.drop("u", "p=1") }, "12 and 2", 1},
		"the log has let a load go": {func(n night) {
			add(n, "p=1")
			n.flush("a", "t")
			sure(0, n.Ledger.Log.Publishing.Trim(n.Context(), tabledb.TableID("t"), sure(n.Ledger.Table(n.Context(), "t")).Grants.Of("a")))
		}, "12 and 2", 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNight(t)
			j, _ := n.run("FROM t, u")
			c.meanwhile(n)
			if first := n.drive(j); c.try > 1 {
				n.driveNext(first)
			}
			if j, rows := n.finalInput(j); rows != c.want || j.Try() != c.try || len(j.Warnings) > 0 {
				t.Errorf("attempt %d reads %s rows, and warns of %q; want %s", j.Try(), rows, j.Warnings, c.want)
			}
		})
	}
}

func TestASiteThatNeverStopsReplacingStartsAJobAgainOnlyOnce(t *testing.T) {
	t.Parallel()
	n, ctx := newNight(t), t.Context()
	j, _ := n.run("FROM t, u")
	n.replace()
	n.bring("p=2", 10, plain)
	first := n.drive(j)
	j = n.until(j, "it starts again", func(j ledger.Job) bool { return j.Try() == 2 })
	first.cancel()
	j = sure(n.Ledger.Pin(ctx, j.Attempt, j.Epoch, []tabledb.Table{sure(n.Ledger.Table(ctx, "t")), sure(n.Ledger.Table(ctx, "u"))}))
	n.bring("p=1", 1000, tabledb.Intent{Replace: []string{"p=1"}, DropUnmatched: true})
	n.bring("p=1", 5000, plain)
	if asked := n.drive(j).inquiry.sites; len(asked) != 1 || asked[0] != "a" {
		t.Errorf("the second attempt asks %v", asked)
	}
	if j, rows := n.finalInput(j); rows != "111 and 2" || j.Try() != 2 {
		t.Errorf("attempt %d reads %s rows", j.Try(), rows)
	}
	if again := sure(j.Retry("a", "nonce", n.Ledger.Now())); len(again.Overtook) > 0 {
		t.Error("`braid retry` would pass over the loads that began before it")
	}
}

func TestAJobDoesNotReadOneSitesRowsOfADateThatTheGateHasNotSeen(t *testing.T) {
	t.Parallel()
	d, ctx := newDiary(t), t.Context()
	d.add("c", 1, 0)
	spec := d.gate(0, "SELECT sum(v) FROM logs").record.Spec
	spec.RequestID = "pinned"
	j := sure(d.Ledger.Submit(ctx, spec, "a", []tabledb.Table{d.table()}, true))
	begun := sure(d.begin("b", "day="+daysAgo(0)+"/hour=00"))
	sure(0, d.confirm(begun, 1))
	if answer := d.askSite("b", j); len(answer.Outdated) != 1 {
		t.Errorf("only site b has today, and answers %+v", answer)
	}
	if loads := d.table().Loads; loads[len(loads)-1].ID != begun.ID {
		t.Error("the job's next pin would lack that load too")
	}
}

func TestACutStaysForAsLongAsAJobMayReadIt(t *testing.T) {
	t.Parallel()
	n, ctx := newNight(t), t.Context()
	n.bring("p=1", 10, plain)
	j, _ := n.run("FROM t, u")
	n.askSite("a", j)
	n.flush("a", "t")
	j = sure(n.Ledger.Reread(ctx, j, nil, "a site was dark"))
	old, sweep := map[sitelog.CutKey]bool{}, func(old map[sitelog.CutKey]bool) int {
		sure(0, sweepCutsOnce(ctx, n.Ledger, old))
		sure(0, sweepCutsOnce(ctx, n.Ledger, old))
		return len(sure(sitelog.CutsOf(n.Ledger.Log).All(ctx)))
	}
	n.bring("p=1", 100, plain)
	if left := sweep(old); left != 2 || n.rowsPinnedBy(j) != "12 and 2" {
		t.Errorf("%d cuts are left, and the next attempt reads %s rows", left, n.rowsPinnedBy(j))
	}
	if oldest := sure(ledger.TailsPinned(ctx, n.Ledger, "T", "a"))[j.Pin[0].CutName]; oldest != j.Pin[0].Published["a"] {
		t.Errorf("the log may lose its loads up to %d", oldest)
	}
	sure(n.Ledger.Cancel(ctx, j.Attempt, "enough"))
	if left := sweep(old); left != 0 {
		t.Errorf("%d cuts outlive their job", left)
	}
}

func TestAJobStartsAgainIfASiteHasLostItsCut(t *testing.T) {
	t.Parallel()
	n, ctx := newNight(t), t.Context()
	j, _ := n.run("FROM t, u")
	first := n.drive(j)
	j, _ = n.finalInput(j)
	first.cancel()
	n.bring("p=1", 10, plain)
	sure(0, sitelog.CutsOf(n.Ledger.Log).Delete(ctx, []sitelog.CutKey{{TableID: tabledb.TableID("t"), Name: j.Pin[0].CutName}}))
	n.driveNext(n.drive(sure(n.Ledger.Claim(ctx, j.ID, j.Epoch, "a"))))
	if j, rows := n.finalInput(j); rows != "12 and 2" || len(j.Warnings) != 1 {
		t.Errorf("it reads %s rows, and warns of %q", rows, j.Warnings)
	}
}

func TestOnlyALargeTailThatDoublesItsPartitionsHasAJobPlannedAgain(t *testing.T) {
	load := func(partition string, bytes int64) []tabledb.Load {
		return []tabledb.Load{{Partitions: []tabledb.Partition{{Name: partition, Bytes: bytes}}}}
	}
	for name, c := range map[string]struct {
		tail, pinned []tabledb.Load
		want         bool
	}{
		"it is small":                    {load("p=1", largeTail-1), load("p=1", 1), false},
		"its partition has as much":      {load("p=1", largeTail), load("p=1", largeTail), false},
		"only other partitions have any": {load("p=1", largeTail), load("p=2", 9*largeTail), true},
	} {
		if got := outweigh(c.tail, tabledb.Table{Loads: c.pinned}); got != c.want {
			t.Errorf("%s, and planning again is %v", name, got)
		}
	}
}

func TestOnlyAJobThatMayBePartialLeavesOutADarkSiteThatHasJustAGrant(t *testing.T) {
	table := tabledb.Table{Name: "t", Grants: tabledb.Grants{{Site: "a"}, {Site: "b"}}}
	sites := someSites{"a": {reachable: true}}
	for _, partial := range []bool{false, true} {
		var v MissingInput
		Inspection{Spec: ledger.Spec{AllowPartial: partial}, sites: viewOf(sites)}.noteDarkGrants(&v, table)
		without := v.shortfalls(sites.Reachable)
		if leftOut := len(without) == 1 && without[0].Site == "b" && without[0].LeftOut; leftOut != partial || len(without) > 1 {
			t.Errorf("with AllowPartial=%v it goes without %v", partial, without)
		}
	}
}

func TestAJobStartsAgainForATailThatADrainedSiteHasHandedOver(t *testing.T) {
	t.Parallel()
	n, ctx := newNight(t, "b/0"), t.Context()
	n.commit(n.begin("b", "t", "p=1", 10, plain), 10)
	n.commit(n.begin("b", "t", "p=1", 100, plain), 100)
	j, tables := n.run("FROM t, u")
	j.Cuts = n.askSite("b", j).Cuts
	tables[0].Loads = nil // as when an heir has all its published rows
	handed := func() []string {
		return sure(handedOver(ctx, n.Ledger, j, tables, func(s piece.Site) bool { return s == "b" }))
	}
	if got := handed(); len(got) > 0 {
		t.Errorf("it starts again for %v, though only the site has its tail", got)
	}
	n.publishing(func() { sure(0, tabledb.Barriers{Ledger: &n.Ledger.TableDB}.End(ctx, "b")) })
	if got := handed(); len(got) != 1 || got[0] != "t" {
		t.Errorf("it starts again for %v", got)
	}
}
