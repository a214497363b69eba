package driver

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/ledger"
	"braid/internal/mesh/meshtest"
	"braid/internal/outbox"
	"braid/internal/piece"
)

// bring loads a new file into a partition of t. Its count of rows tells it apart.
func (n night) bring(partition string, rows int64, intent ledger.Intent, v string) ledger.Load {
	return n.bringFor(ledger.Run{}, partition, rows, intent, v)
}

func (n night) bringFor(run ledger.Run, partition string, rows int64, intent ledger.Intent, v string) ledger.Load {
	id := piece.Name(partition, rows)
	begun := sure(n.Ledger.BeginLoad(n.Context(), "t", "a/0", ledger.Offer{Run: run, Intent: intent, Sources: []ledger.Source{{ID: id, Partition: partition}}}))
	split := piece.Split{File: piece.File{Hash: sha256.Sum256(id[:]), Size: 1}, Rows: rows, Partition: partition}
	return sure(n.Ledger.CommitLoad(n.Context(), begun, []piece.Column{{Name: "p", Type: "INTEGER"}, {Name: "v", Type: v}}, []piece.Split{split}))
}

// tellLate records the delayed notice of a command that has left nothing open.
func (n night) tellLate(table string, run piece.Owner, began time.Time) {
	sure(0, n.Ledger.Announce(n.Context(), ledger.Notice{Run: ledger.Run{Announcement: run}, Table: table, Loader: "a/0", Began: began, Delayed: true, Stage: ledger.Loaded}))
}

// pinAgain gives the rows that each table has once the job is pinned again, as a site reads them.
func (n night) pinAgain(j ledger.Job) (ledger.Job, string) {
	ctx, cancel := context.WithTimeout(n.Context(), time.Minute)
	defer cancel()
	g := &gate{attempt: &attempt{term: n.term, record: j}, listed: listings{}}
	if _, err := g.pinned(ctx); errors.As(err, new(refusal)) {
		return j, "refused"
	} else if err != nil {
		return j, err.Error()
	}
	var sums []string
	for _, pin := range g.running.Pin {
		var rows int64
		for _, load := range sure(n.Ledger.PinnedBy(ctx, j.Attempt, pin)).Loads {
			if rows += load.Sum().Rows; sure(n.Ledger.Fate(ctx, load.ID)).Life == ledger.Dead {
				n.Errorf("rows of %s may be deleted while the job reads them", pin.Table)
			}
		}
		sums = append(sums, fmt.Sprint(rows))
	}
	return g.running, strings.Join(sums, " and ")
}

func (n night) drop(table, partition string) {
	sure(n.Ledger.DropAsOf(n.Context(), table, ledger.Selection{Partition: partition}, 0))
}

func TestAJobThatStartsAgainReadsItsFirstPinAndTheLoadsThatFitBesideIt(t *testing.T) {
	add := func(n night, partition string) { n.bring(partition, 10, ledger.Intent{Append: true}, "INTEGER") }
	replace := func(n night) {
		n.bring("p=1", 100, ledger.Intent{Replace: []string{"p=1"}, DropUnmatched: true}, "INTEGER")
	}
	for name, c := range map[string]struct {
		late      bool // the site has told late of a command from before the pin
		meanwhile func(night)
		want      string
	}{
		"a drop, and a late load that brought nothing": {true, func(n night) { n.drop("t", "p=1") }, "2 and 2"},
		"a drop, and a late load elsewhere":            {true, func(n night) { n.drop("t", "p=1"); add(n, "p=3") }, "12 and 2"},
		"a dropped column":                             {true, func(n night) { add(n, "p=3"); sure(0, n.Ledger.DropColumn(n.Context(), "t", "v", 0)) }, "12 and 2"},
		"another table that is dropped whole":          {true, func(n night) { add(n, "p=3"); n.drop("u", "") }, "12 and 2"},
		"a later replacement":                          {false, func(n night) { replace(n); add(n, "p=3") }, "12 and 2"},
		"a later drop and reload":                      {false, func(n night) { n.drop("t", "p=1"); add(n, "p=1") }, "2 and 2"},
		"a later load of a wider type":                 {false, func(n night) { n.drop("t", "p=1"); n.bring("p=3", 10, ledger.Intent{}, "BIGINT") }, "2 and 2"},
		"a late load that is the replacement":          {true, replace, "refused"},
		"a late load into what was dropped":            {true, func(n night) { n.drop("t", "p=1"); add(n, "p=1") }, "refused"},
		"a late load that went with the drop":          {true, func(n night) { add(n, "p=1"); n.drop("t", "p=1") }, "refused"},
		"the late load's table dropped whole":          {true, func(n night) { add(n, "p=3"); n.drop("t", "") }, "refused"},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newNight(t), t.Context()
			run := n.Ledger.NewRun(ctx, "t")
			j, _ := n.run("SELECT sum(t.v) FROM t, u")
			j = sure(n.Ledger.StartOver(ctx, j.Attempt, j.Epoch, "for a late load"))
			if c.meanwhile(n); c.late {
				n.tellLate("t", run, time.Time{})
			}
			if _, got := n.pinAgain(j); got != c.want {
				t.Errorf("got %s, want %s", got, c.want)
			}
		})
	}
}

func TestALoadThatWasAddedToAPinStartsTheJobNoMoreAndIsKeptToo(t *testing.T) {
	n, ctx := newNight(t), t.Context()
	run := n.Ledger.NewRun(ctx, "t")
	j, _ := n.run("FROM t, u")
	n.drop("t", "p=1")
	n.bring("p=3", 10, ledger.Intent{}, "INTEGER")
	n.tellLate("t", run, time.Time{})
	j, _ = n.pinAgain(sure(n.Ledger.StartOver(ctx, j.Attempt, j.Epoch, "for a late load")))
	tables := sure(n.Ledger.Input(ctx, j))
	if why := sure((&attempt{term: n.term, record: j}).overlooked(ctx, &inquiry{mesh: n.Mesh, began: time.Now(), all: tables, tables: tables}, []piece.Site{"a"})).Why(); why != "" {
		t.Errorf("it starts again once more, since %s", why)
	}
	n.drop("t", "p=3")
	if _, got := n.pinAgain(sure(n.Ledger.StartOver(ctx, j.Attempt, j.Epoch, "for another"))); got != "12 and 2" {
		t.Errorf("its third attempt has %s rows", got)
	}
}

// expiring pins a job on a table of three dates, the first of which then expires.
func (n night) expiring() (j ledger.Job, tables []ledger.Table, days []string) {
	for _, ago := range []int{20, 2, 1} {
		days = append(days, "day="+time.Now().UTC().AddDate(0, 0, -ago).Format(time.DateOnly))
		n.loadDay(days[len(days)-1], 1)
	}
	tables = []ledger.Table{sure(n.Ledger.Table(n.Context(), "d"))}
	sql := fmt.Sprintf("FROM d WHERE day BETWEEN '%s' AND '%s'", days[0][len("day="):], days[2][len("day="):])
	j = sure(n.Ledger.Submit(n.Context(), ledger.Spec{RequestID: sql, SQL: sql, Tables: []string{"d"}, Now: time.Now()}, "a", tables, true))
	sure(0, n.Ledger.Declare(n.Context(), "d", ledger.Declaration{Irregular: true}))
	sure(0, n.Ledger.Retain(n.Context(), "d", 10, true))
	sure(n.Ledger.Expire(n.Context(), time.Now()))
	return j, tables, days
}

func (n night) loadDay(day string, rows int64) {
	id := piece.Name(day, rows)
	source := ledger.Source{ID: id, Partition: day}
	source.Fingerprint.Name, source.Fingerprint.Paths = uint64(rows), []uint64{uint64(id[0])<<16 | uint64(id[1])<<8 | uint64(id[2])}
	begun := sure(n.Ledger.BeginLoad(n.Context(), "d", "a/0", ledger.Offer{Intent: ledger.Intent{Append: true}, Sources: []ledger.Source{source}}))
	split := piece.Split{File: piece.File{Hash: sha256.Sum256(id[:]), Size: 1}, Rows: rows, Partition: day}
	sure(n.Ledger.CommitLoad(n.Context(), begun, []piece.Column{{Name: "day", Type: "DATE"}}, []piece.Split{split}))
}

func TestAJobThatStartsAgainOutlivesAnExpiryUnlessThatTookTheLateLoad(t *testing.T) {
	for owed, want := range map[int]string{0: "refused", 2: "13"} {
		n := newNight(t)
		j, _, days := n.expiring()
		n.loadDay(days[2], 10)
		if _, got := n.pinAgain(sure(n.Ledger.StartOverFor(t.Context(), j.Attempt, j.Epoch, "for a late load", map[string][]string{"d": {days[owed]}}))); got != want {
			t.Errorf("for a late load of %s it got %s, want %s", days[owed], got, want)
		}
	}
}

func TestANewDriverKnowsHowOldThePinIs(t *testing.T) {
	n, ctx := newNight(t), t.Context()
	cluster := meshtest.Start(t, "a/0", "b/0", "c/0")
	for _, node := range []piece.Node{"a/0", "b/0", "c/0"} {
		outbox.Open(cluster.Mesh(node), t.TempDir()).Serve(nil)
	}
	n.Mesh = cluster.Mesh("a/0")
	j, tables := n.run("FROM t, u")
	first := &attempt{term: n.term, ctx: ctx, record: j}
	first.datePin(&inquiry{mesh: n.Mesh, began: time.Now().Add(-time.Hour), unheard: map[piece.Site]concern{"b": debtor}})

	j = sure(n.Ledger.Claim(ctx, j.ID, j.Epoch, "c"))
	q := &inquiry{mesh: n.Mesh, began: time.Now(), clocks: j.Clocks, all: tables, tables: tables}
	meshtest.Eventually(t, "a load from between the pin and the takeover counts as later", func() bool { return q.precedes(ctx, "b", time.Now().Add(-30*time.Minute)) })
	q.clocks["c"] = q.clocks["c"].Add(-5 * time.Hour) // as if that clock had since been set forward
	if q.precedes(ctx, "b", time.Now().Add(-2*time.Hour)) {
		t.Error("a load from before the pin counts as later")
	}
}

func TestANewDriverDoesNotStartAgainForASiteThatTheLastOneHadHeard(t *testing.T) {
	n, ctx := newNight(t), t.Context()
	run := n.Ledger.NewRun(ctx, "t")
	j, tables := n.run("FROM t, u")
	n.load("t", "p=3")
	n.tellLate("t", run, time.Now().Add(-time.Minute))
	for _, heard := range [][]piece.Site{nil, {"a"}} {
		j.Heard = heard
		q := &inquiry{mesh: n.Mesh, began: time.Now(), all: tables, tables: tables}
		if why := sure((&attempt{term: n.term, record: j}).overlooked(ctx, q, []piece.Site{"a"})).Why(); (why == "") != slices.Contains(heard, "a") {
			t.Errorf("having heard %v, the reason to start again is %q", heard, why)
		}
	}
}

func TestAJobHearsOfALateLoadForADateThatHasExpiredSinceItsPin(t *testing.T) {
	for name, c := range map[string]struct {
		ago   int
		file  uint64 // its name; the table has had the file 1
		hears bool
	}{
		"a new file of a pinned date":      {20, 2, true},
		"a loaded file of a pinned date":   {20, 1, false},
		"a file of a date that no job has": {30, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newNight(t), t.Context()
			run := n.Ledger.NewRun(ctx, "d")
			j, _, days := n.expiring()
			day := "day=" + sure(time.Parse("day="+time.DateOnly, days[0])).AddDate(0, 0, 20-c.ago).Format(time.DateOnly)
			notice := ledger.Notice{Run: ledger.Run{Announcement: run}, Table: "d", Loader: "a/0", Began: time.Now().Add(-time.Hour), Delayed: true, Stage: ledger.GaveUp}
			notice.Found = []ledger.Finding{{Partition: day, Files: []uint32{ledger.OwedName(day, c.file, 0)}}}
			sure(0, n.Ledger.Announce(ctx, notice))
			tables := sure(n.Ledger.Input(ctx, j))
			q := &inquiry{mesh: n.Mesh, began: time.Now(), all: tables, tables: tables}
			if why := sure((&attempt{term: n.term, record: j}).overlooked(ctx, q, []piece.Site{"a"})).Why(); (why != "") != c.hears {
				t.Errorf("the reason to start again is %q", why)
			}
		})
	}
}

func TestAKeptPartitionDoesNotCountAsSealedWhileALoadIntoItIsOwed(t *testing.T) {
	n, ctx := newNight(t), t.Context()
	j, _ := n.run("FROM t, u")
	kept := sure(n.Ledger.Input(ctx, j))[0]
	n.drop("t", "p=1")
	sure(0, n.Ledger.Declare(ctx, "t", ledger.Declaration{Sites: []piece.Site{"a"}, SealBy: []string{"p"}}))
	isSealed := func() bool {
		table, _, err := n.Ledger.Extend(ctx, kept, nil)
		return slices.Contains(sure(table, err).Seals, ledger.Seal{Site: "a", Partition: "p=1"})
	}
	if !isSealed() {
		t.Error("the job would wait for a seal that the drop may have taken")
	}
	begun := sure(n.Ledger.BeginLoad(ctx, "t", "a/0", ledger.Offer{Sources: []ledger.Source{{ID: piece.Name("owed"), Partition: "p=1"}}}))
	if isSealed() {
		t.Error("it counts as sealed while a load into it is open")
	}
	sure(0, n.Ledger.InterruptLoad(ctx, begun.ID))
	if isSealed() {
		t.Error("it counts as sealed though a load into it has failed")
	}
}

func TestARevertAtASiteThatToldLateIsNoLoadThatAJobHasMissed(t *testing.T) {
	n, ctx := newNight(t), t.Context()
	replacement := n.bring("p=1", 100, ledger.Intent{Replace: []string{"p=1"}, DropUnmatched: true}, "INTEGER")
	run := n.Ledger.NewRun(ctx, "t")
	j, tables := n.run("FROM t, u")
	sure(n.Ledger.Revert(ctx, "t", replacement.ID, "a/0", false))
	n.tellLate("t", run, time.Time{})
	q := &inquiry{mesh: n.Mesh, began: time.Now(), all: tables, tables: tables}
	if why := sure((&attempt{term: n.term, record: j}).overlooked(ctx, q, []piece.Site{"a"})).Why(); why != "" {
		t.Errorf("it starts again, since %s", why)
	}
	n.bring("p=3", 10, ledger.Intent{}, "INTEGER")
	if _, got := n.pinAgain(sure(n.Ledger.StartOver(ctx, j.Attempt, j.Epoch, "for a late load"))); got != "111 and 2" {
		t.Errorf("having started again for a real load, it got %s", got)
	}
}

func TestAJobThatStartsAgainOutlivesALaterReplacementAtTheLateSite(t *testing.T) {
	replacing := ledger.Intent{Replace: []string{"p=1"}, DropUnmatched: true}
	replace := func(n night) { n.bring("p=1", 100, replacing, "INTEGER") }
	for name, c := range map[string]struct {
		owed      string
		meanwhile func(n night, early ledger.Run)
		want      string
	}{
		"after the late load":                 {"p=3", func(n night, _ ledger.Run) { n.bring("p=3", 10, ledger.Intent{}, "INTEGER"); replace(n) }, "12 and 2"},
		"while that is owed elsewhere":        {"p=3", func(n night, _ ledger.Run) { replace(n); n.bring("p=3", 10, ledger.Intent{}, "INTEGER") }, "12 and 2"},
		"which may be its repeat":             {"p=1", func(n night, _ ledger.Run) { replace(n) }, "refused"},
		"while any partition may be owed":     {"", func(n night, _ ledger.Run) { replace(n) }, "refused"},
		"which is the late command's own one": {"p=1", func(n night, early ledger.Run) { n.bringFor(early, "p=1", 100, replacing, "INTEGER") }, "refused"},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newNight(t), t.Context()
			early := ledger.Run{Announcement: n.Ledger.NewRun(ctx, "t")}
			j, _ := n.run("FROM t, u")
			notice := ledger.Notice{Run: early, Table: "t", Loader: "a/0", Delayed: true, Stage: ledger.Found}
			notice.Found = []ledger.Finding{{Partition: c.owed, Files: []uint32{1}}}
			sure(0, n.Ledger.Announce(ctx, notice))
			j = sure(n.Ledger.StartOver(ctx, j.Attempt, j.Epoch, "for a late load"))
			c.meanwhile(n, early)
			notice.Delayed, notice.Stage = false, ledger.Loaded
			sure(0, n.Ledger.Announce(ctx, notice))
			if _, got := n.pinAgain(j); got != c.want {
				t.Errorf("got %s, want %s", got, c.want)
			}
		})
	}
}

func TestAJobThatStartsAgainForACommittedLoadOutlivesALaterReplacement(t *testing.T) {
	n, ctx := newNight(t), t.Context()
	run := n.Ledger.NewRun(ctx, "t")
	j, _ := n.run("FROM t, u")
	n.bring("p=3", 10, ledger.Intent{}, "INTEGER")
	n.tellLate("t", run, time.Time{})
	j = sure(n.Ledger.StartOverFor(ctx, j.Attempt, j.Epoch, "for a late load", map[string][]string{"t": {"p=3"}}))
	n.bring("p=1", 100, ledger.Intent{Replace: []string{"p=1"}, DropUnmatched: true}, "INTEGER")
	if _, got := n.pinAgain(j); got != "12 and 2" {
		t.Errorf("the replacement began after the job had started again, and the job got: %s", got)
	}
}
