package publish_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/decide/await"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/publish"
)

var (
	id      = tabledb.TableID("t")
	numbers = []piece.Column{{Name: "n", Type: "BIGINT"}, {Name: "note", Type: "VARCHAR"}}
)

func ok[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A cluster has sites a and b, each with a row of table t in day=1. A site is dark for as long as nothing publishes for it.
type cluster struct {
	t      *testing.T
	ctx    context.Context
	member *clientv3.Client
	a, b   *ledger.Ledger
	disks  *ledgertest.Disks
}

func newCluster(t *testing.T) cluster { return newClusterWithin(t, 2*time.Minute) }

// newClusterWithin has a limit that only ends a test which hangs.
func newClusterWithin(t *testing.T, limit time.Duration) cluster {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	c, authority, disks := cluster{t: t, ctx: ctx, member: ledgertest.Client(t)}, ok(pki.NewAuthority()), new(ledgertest.Disks)
	c.a, c.b = ledgertest.Open(c.member, ok(authority.Issue("a/0")), disks.At("a"), 2), ledgertest.Open(c.member, ok(authority.Issue("b/0")), disks.At("b"), 2)
	c.disks = disks
	c.load(c.a, "first at a", "day=1")
	c.load(c.b, "first at b", "day=1")
	return c
}

// answering has sites answer barriers and publish nothing else, so that a test knows what their tails hold.
func (c cluster) answering(sites ...*ledger.Ledger) {
	for _, site := range sites {
		go ledgertest.Loader{Ledger: site}.AnswerBarriers(c.ctx)
	}
}

func keepSplits(_ context.Context, _ piece.Owner, _ []piece.Column, rows []tabledb.Stretch) (splits []piece.Split, _ error) {
	for _, r := range rows {
		splits = append(splits, r.Split)
	}
	return splits, nil
}

// leading runs a site's publisher. Its batches keep their members' splits.
func (c cluster) leading(site *ledger.Ledger) {
	ctx, cancel := context.WithCancel(c.ctx)
	done := make(chan struct{})
	c.t.Cleanup(func() { cancel(); <-done })
	go func() {
		defer close(done)
		publish.Config{Ledger: site, Splice: keepSplits}.Run(ctx)
	}()
}

// A row is one file, and its load.
type row struct {
	file, partition, n string
	columns            []piece.Column
	intent             tabledb.Intent
}

func (c cluster) try(ctx context.Context, site *ledger.Ledger, r row) (tabledb.Load, error) {
	offer := tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name(r.file), Partition: r.partition}}, Intent: r.intent}
	begun, err := site.Log.BeginLoad(ctx, "t", site.Self.Node(), offer)
	if err != nil || begun.ID == "" {
		return tabledb.Load{}, err
	}
	split := piece.Split{File: piece.File{Hash: sha256.Sum256([]byte(r.file)), Size: 1}, Rows: 1, Partition: r.partition, Stats: []piece.Stats{{Column: "n", Min: r.n, Max: r.n}}}
	return site.Log.CommitLoad(ctx, begun, r.columns, []piece.Split{split})
}

func (c cluster) load(site *ledger.Ledger, file, partition string) tabledb.Load {
	return ok(c.try(c.ctx, site, row{file: file, partition: partition, n: "1", columns: numbers}))
}

// inPieces publishes site b's second and third loads of day=1, after which a further one is no news.
func (c cluster) inPieces() {
	c.load(c.b, "second", "day=1")
	c.load(c.b, "third", "day=1")
	ok(0, c.b.Log.Publisher.Flush(c.ctx, id))
}

func (c cluster) table() tabledb.Table { return ok(c.a.Table(c.ctx, "t")) }

func (c cluster) published() (rows int64) {
	for _, load := range c.table().Loads {
		rows += load.Sum().Rows
	}
	return rows
}

// await returns once the table passes a test, and looks again at each of its versions.
func (c cluster) await(done func(tabledb.Table) bool) {
	for table := c.table(); !done(table); table = c.table() {
		c.awaitVersionAfter(table)
	}
}

func (c cluster) awaitVersionAfter(table tabledb.Table) {
	c.a.Store.Watch(c.ctx, tabledb.VersionPrefix, table.ReadAt, func(*clientv3.Event) bool { return true })
}

func (c cluster) same(got, want any) {
	c.t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		c.t.Fatalf("got %v, want %v", got, want)
	}
}

func (c cluster) refused(err error, words string) {
	c.t.Helper()
	if !errors.Is(err, core.ErrInvalid) || !strings.Contains(err.Error(), words) {
		c.t.Fatalf("got %v, want a refusal with %q", err, words)
	}
}

func errOf[T any](_ T, err error) error { return err }

func (c cluster) drop(s tabledb.Selection) (tabledb.Partition, error) {
	return c.a.DropAsOf(c.ctx, "t", s, 0)
}

func TestAQuietSitesLoadsAndSealsArePublishedAtOnce(t *testing.T) {
	c := newCluster(t)
	c.leading(c.b)
	c.load(c.b, "x", "day=2027-01-04")
	c.await(func(t tabledb.Table) bool { return len(t.Loads) == 3 })
	ok(0, c.b.Log.Seal(c.ctx, "t", "day=2027-01-04"))
	c.await(func(t tabledb.Table) bool { return len(t.Seals) == 1 })
}

func TestABusySiteSavesUpAllButNews(t *testing.T) {
	c := newCluster(t)
	c.inPieces()
	isDue := func() bool { return ok(c.b.Log.Publishing.Read(c.ctx, id)).IsDue(time.Now()) }
	for i := range 20 {
		c.load(c.b, fmt.Sprint(i), "day=1")
		c.same(isDue(), i < 17)
	}
	c.load(c.b, "x", "day=2")
	c.same(isDue(), true)
}

func TestABusySitePublishesAtOnceWhatMakesUpForADrop(t *testing.T) {
	c := newCluster(t)
	c.answering(c.a, c.b)
	const date = "day=2027-01-04"
	for i := range 25 {
		c.load(c.b, fmt.Sprint(i), date)
	}
	ok(c.drop(tabledb.Selection{Load: c.load(c.b, "wrong", date).ID}))
	for _, file := range []string{"right", "next"} {
		ok(0, c.b.Log.Publisher.Flush(c.ctx, id))
		c.load(c.b, file, date)
		s := ok(c.b.Log.Publishing.Read(c.ctx, id))
		c.same(s.IsDue(s.Tail.Loads[0].Committed), file == "right")
	}
}

func TestAFullBatchIsPublishedAsOneLoadAndOnlyOnceByTwoLeads(t *testing.T) {
	tier.Slow(t)
	c := newClusterWithin(t, 20*time.Minute) // under the race detector its loads need most of a minute of one core
	c.inPieces()
	for i := range 515 {
		c.load(c.b, fmt.Sprint(i), "day=1")
	}
	c.leading(c.b)
	c.leading(c.b)
	c.await(func(t tabledb.Table) bool { return len(t.Loads) > 5 })
	loads := c.table().Loads
	c.same([]any{len(loads), loads[4].Members + loads[5].Members, c.published()}, []any{6, 515, 519})
	c.same(c.load(c.b, "7", "day=1").ID, "")
}

func TestADarkSiteLoadsAndSealsWhileOthersChangeTheirOwnRowsAndAddColumns(t *testing.T) {
	c := newCluster(t)
	c.answering(c.a)
	c.load(c.b, "x", "day=2027-01-04")
	ok(0, c.b.Log.Seal(c.ctx, "t", "day=2027-01-04"))

	wider := append(slices.Clone(numbers), piece.Column{Name: "extra", Type: "INTEGER"})
	ok(c.try(c.ctx, c.a, row{file: "new column", partition: "day=2", n: "1", columns: wider}))
	wider[2].Type = "BIGINT"
	ok(c.try(c.ctx, c.a, row{file: "exact widening", partition: "day=2", n: "1", columns: wider}))
	c.load(c.a, "in the tail", "day=1")
	fix := ok(c.try(c.ctx, c.a, row{file: "fix", partition: "day=1", n: "1", columns: wider, intent: tabledb.Intent{Replace: []string{"day=1"}, DropUnmatched: true}}))
	c.same(c.published(), 4)
	c.same(ok(c.a.Revert(c.ctx, "t", fix.ID, "a/0", true)).Rows, 2)

	ok(0, c.b.Log.Publisher.Flush(c.ctx, id))
	c.same([]any{c.published(), len(c.table().Seals)}, []any{6, 1})
}

func TestARevertSeesItsSitesUnpublishedLoads(t *testing.T) {
	c := newCluster(t)
	c.answering(c.a)
	fix := ok(c.try(c.ctx, c.a, row{file: "fix", partition: "day=1", n: "1", columns: numbers, intent: tabledb.Intent{Replace: []string{"day=1"}, DropUnmatched: true}}))
	later := c.load(c.a, "later", "day=1")
	c.refused(errOf(c.a.Revert(c.ctx, "t", fix.ID, "a/0", true)), string(later.ID))
}

var doubles = row{file: "halves", partition: "day=1", n: "1.5", columns: []piece.Column{{Name: "n", Type: "DOUBLE"}}}

func TestAWideningByValuesSeesEverySitesUnpublishedLoads(t *testing.T) {
	c := newCluster(t)
	c.answering(c.a, c.b)
	ok(c.try(c.ctx, c.b, row{file: "id", partition: "day=1", n: "9007199254740993", columns: numbers}))
	c.refused(errOf(c.try(c.ctx, c.a, doubles)), "such as one near 9009999999999999")
	c.load(c.a, "both go on", "day=1")
	c.load(c.b, "both go on too", "day=1")
}

func TestWhatNeedsEverySiteIsRefusedByTheNameOfADarkOne(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, change := range map[string]func(cluster) error{
		"a widening by values": func(c cluster) error { return errOf(c.try(c.ctx, c.a, doubles)) },
		"a column's drop":      func(c cluster) error { return c.a.DropColumn(c.ctx, "t", "note", 0) },
		"a table's drop":       func(c cluster) error { return errOf(c.drop(tabledb.Selection{})) },
		"a residency rule": func(c cluster) error {
			return errOf(ledger.ResidencyOf(c.a).Restrict(c.ctx, "t", tabledb.Rule{Sites: []piece.Site{"a", "b"}, Columns: []string{"note"}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.answering(c.a)
			c.load(c.b, "x", "day=1")
			c.refused(change(c), "site b did not answer")
			c.load(c.a, "y", "day=1")
			c.same(c.table().Columns, numbers)

			c.answering(c.b)
			c.same(change(c), nil)
		})
	}
}

func TestADroppedColumnIsHiddenInUnpublishedLoadsToo(t *testing.T) {
	c := newCluster(t)
	c.answering(c.a, c.b)
	c.load(c.b, "x", "day=1")
	ok(0, c.a.DropColumn(c.ctx, "t", "note", 0))
	c.same([]any{c.published(), c.table().Loads[2].Hidden}, "[3 [note]]")
}

func TestADropTakesUnpublishedLoadsAndTheirFilesCountAsNewAtOnce(t *testing.T) {
	c := newCluster(t)
	c.answering(c.a, c.b)
	for _, s := range []tabledb.Selection{{Partition: "day=2"}, {Site: "b"}, {}} {
		load := c.load(c.b, "x", "day=2")
		ok(c.drop(s))
		c.same([]any{load.ID != "", ok(c.b.Fate(c.ctx, load.ID)).Life}, []any{true, ledger.Dead})
	}
	c.same(c.load(c.b, "x", "day=2").ID != "", true)
	c.same([]any{c.published(), c.table().Grants.Sites()}, "[1 [b]]")
}

func TestADropGoesOnWithoutADarkSiteWhoseUnpublishedLoadsStay(t *testing.T) {
	c := newCluster(t)
	c.a.InReach = func(site piece.Site) bool { return site == "a" }
	c.answering(c.a)
	wide := ok(c.try(c.ctx, c.a, row{file: "wide", partition: "day=2", n: "1", columns: []piece.Column{{Name: "n", Type: "HUGEINT"}}}))
	late := ok(c.try(c.ctx, c.b, row{file: "late", partition: "day=1", n: "99999999999999999999", columns: c.table().Columns}))
	c.same(ok(tabledb.Barriers{Ledger: &c.a.TableDB}.Flush(c.ctx)), "[b]") // as for a backup
	ok(c.drop(tabledb.Selection{Load: wide.ID}))
	ok(0, c.a.Declare(c.ctx, "t", tabledb.Declaration{Sites: []piece.Site{"a"}}))
	c.same(ok(c.drop(tabledb.Selection{Partition: "day=1"})).Rows, 2)
	c.same(ok(c.b.Fate(c.ctx, late.ID)).Life, ledger.Alive)

	ok(0, c.b.Log.Publisher.Flush(c.ctx, id))
	c.same([]any{c.published(), c.table().Columns[0].Type}, "[1 HUGEINT]")
}

func TestRetentionGoesOnWithoutADarkSiteAndItsTailExpiresWhenItArrives(t *testing.T) {
	c := newCluster(t)
	day := func(ago int) string { return "day=" + time.Now().UTC().AddDate(0, 0, -ago).Format(time.DateOnly) }
	for i, site := range []*ledger.Ledger{c.a, c.b} {
		c.load(site, fmt.Sprint("old", i), day(30))
		c.load(site, fmt.Sprint("new", i), day(0))
	}
	ok(0, c.a.Log.Publisher.Flush(c.ctx, id))
	ok(0, c.a.Retain(c.ctx, "t", 7, true))
	c.same(ok(c.a.Expire(c.ctx, time.Now()))["t"].Rows, 1)
	ok(0, c.b.Log.Publisher.Flush(c.ctx, id))
	c.same(ok(c.a.Expire(c.ctx, time.Now()))["t"].Rows, 1)
}

func TestASiteEndsAPauseThatNobodyUses(t *testing.T) {
	tier.Slow(t)
	c := newCluster(t)
	c.leading(c.b)
	g := c.table().Grants.Of("b")
	g.State = tabledb.GrantAsked // by a node that then dies
	ok(c.member.Txn(c.ctx).Then(kv.Putting(tabledb.GrantKey(id, "b"), g), kv.Putting(tabledb.VersionPrefix+id, true)).Commit())
	c.await(func(t tabledb.Table) bool { return t.Grants.Of("b").State == tabledb.GrantPaused })
	c.load(c.b, "x", "day=1")
	c.same(c.table().Grants.Of("b").State, tabledb.GrantOpen)
}

// M3651. Each failure is published, and so writes the grant.
func TestAPauseEndsThoughLoadersKeepFailingBecauseOfIt(t *testing.T) {
	tier.Slow(t)
	c := newCluster(t)
	c.leading(c.b)
	g := c.table().Grants.Of("b")
	g.State = tabledb.GrantAsked
	ok(c.member.Txn(c.ctx).Then(kv.Putting(tabledb.GrantKey(id, "b"), g), kv.Putting(tabledb.VersionPrefix+id, true)).Commit())
	c.await(func(t tabledb.Table) bool { return t.Grants.Of("b").State == tabledb.GrantPaused })
	for try := uint64(1); ; try++ {
		briefly, cancel := context.WithTimeout(c.ctx, time.Second)
		_, err := c.try(briefly, c.b, row{file: "x", partition: "day=1", n: "1", columns: numbers})
		if cancel(); err == nil {
			return
		} else if c.ctx.Err() != nil {
			t.Fatalf("the site is still paused: %v", err)
		}
		found := []tabledb.Finding{{Partition: "day=1", Listed: []tabledb.FoundFile{{Path: try}}}}
		run := tabledb.Run{Announcement: ok(c.b.Log.NewRun(c.ctx, "t", false))}
		ok(c.b.Log.Announce(c.ctx, tabledb.Notice{Run: run, Table: "t", Loader: "b/0", Stage: tabledb.GaveUp, Found: found}))
	}
}

// cutOff ends a commit at its write to the ledger, before or after that applies.
type cutOff struct {
	clientv3.KV
	applies bool
	die     func()
}

type cutOffTxn struct {
	clientv3.Txn
	kv     cutOff
	enters bool
}

func (kv cutOff) Txn(ctx context.Context) clientv3.Txn {
	return &cutOffTxn{Txn: kv.KV.Txn(ctx), kv: kv}
}

func (t *cutOffTxn) If(guards ...clientv3.Cmp) clientv3.Txn { t.Txn.If(guards...); return t }
func (t *cutOffTxn) Else(ops ...clientv3.Op) clientv3.Txn   { t.Txn.Else(ops...); return t }

func (t *cutOffTxn) Then(ops ...clientv3.Op) clientv3.Txn {
	t.enters = slices.ContainsFunc(ops, func(op clientv3.Op) bool {
		return op.IsPut() && strings.HasPrefix(string(op.KeyBytes()), tabledb.LoadPrefix)
	})
	t.Txn.Then(ops...)
	return t
}

func (t *cutOffTxn) Commit() (*clientv3.TxnResponse, error) {
	if !t.enters {
		return t.Txn.Commit()
	} else if t.kv.applies {
		ok(t.Txn.Commit())
	}
	t.kv.die()
	return nil, errors.New("the node has died")
}

func TestTheLeadSettlesALoadWhoseNodeDiedWithTheGateShut(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, applies := range []bool{false, true} {
		t.Run(fmt.Sprint(applies), func(t *testing.T) {
			c := newCluster(t)
			ctx, die := context.WithCancel(c.ctx)
			own := clientv3.NewCtxClient(c.ctx)
			own.KV, own.Watcher = cutOff{c.member.KV, applies, die}, c.member.Watcher
			wider := row{file: "new column", partition: "day=1", n: "1", columns: append(slices.Clone(numbers), piece.Column{Name: "extra", Type: "INTEGER"})}
			c.same(errors.Is(errOf(c.try(ctx, ledgertest.Open(own, c.b.Self, c.b.Files, 2), wider)), core.ErrUnavailable), true)
			claimed := ok(c.b.Log.Read(c.ctx, id)).Gate.Load
			c.same(ok(c.b.Fate(c.ctx, claimed)).Keeps(sha256.Sum256([]byte(wider.file))), true)

			c.leading(c.b)
			c.same(ok(c.try(c.ctx, c.b, wider)).ID == "", applies)
			c.same(c.published(), 3)
		})
	}
}

func (c cluster) batchAtB(files ...string) tabledb.Load {
	for _, file := range files {
		c.load(c.b, file, "day=2027-01-04")
	}
	s := ok(c.b.Log.Publishing.Read(c.ctx, id))
	ok(0, c.b.Log.Batches().Make(c.ctx, keepSplits, s.Table, s.Unpublished()))
	ok(0, c.b.Log.Publisher.Flush(c.ctx, id))
	loads := c.table().Loads
	return loads[len(loads)-1]
}

func TestEachLoadIsAPieceOfItsDateHoweverItIsPublished(t *testing.T) {
	const date = "day=2027-01-04"
	for name, publish := range map[string]func(c cluster, files []string){
		"in one write": func(c cluster, files []string) {
			for _, file := range files {
				c.load(c.b, file, date)
			}
		},
		"in one batch": func(c cluster, files []string) { c.batchAtB(files...) },
		"alone and in a batch": func(c cluster, files []string) {
			c.load(c.b, files[0], date)
			ok(0, c.b.Log.Publisher.Flush(c.ctx, id))
			c.batchAtB(files[1:]...)
		},
		"in a fold": func(c cluster, files []string) {
			c.batchAtB(files[0])
			c.batchAtB(files[1:]...)
			merges := tabledb.Merges{Ledger: &c.b.TableDB, Splice: keepSplits}
			h := ok(merges.Current(c.ctx, "t"))
			ok(0, merges.Fold(c.ctx, h, ok(c.b.BeginEmpty(c.ctx, "t", "b/0")), h.Latest().Loads[2:]))
		},
	} {
		for _, files := range [][]string{{"x", "y"}, {"x", "y", "z"}} {
			t.Run(fmt.Sprint(name, files), func(t *testing.T) {
				c := newCluster(t)
				publish(c, files)
				ok(0, c.b.Log.Publisher.Flush(c.ctx, id))
				ranks := map[int64]bool{}
				for _, site := range tabledb.HistoriesOf(tabledb.OutlineOf(c.table()).Table) {
					for _, d := range site.Deliveries {
						if d.Partition == date {
							ranks[d.Load] = true
						}
					}
				}
				isNews := tabledb.NewAt(c.table(), "b")(tabledb.Partition{Name: date, Rows: 1})
				c.same([]any{len(ranks), isNews}, []any{len(files), len(files) < await.ManyDeliveries})
			})
		}
	}
}

func TestJobsWaitAfterAWholeBatchIsDroppedUntilThatIsForgone(t *testing.T) {
	c := newCluster(t)
	c.answering(c.a, c.b)
	ok(c.drop(tabledb.Selection{Load: c.batchAtB("x", "y").ID}))
	c.load(c.b, "x", "day=2027-01-04")
	ok(0, c.b.Log.Publisher.Flush(c.ctx, id))
	c.same(c.table().Failures("b")[0].Partitions, "[day=2027-01-04]")
	ok(0, c.b.Log.Forgo(c.ctx, "t", tabledb.Waiver{}))
	c.same(len(c.table().Failures("b")), 0)
}

func TestABusySitesLastLoadsDoNotWaitForTheMinuteToEnd(t *testing.T) {
	c := newCluster(t)
	c.inPieces()
	for i := range 30 {
		c.load(c.b, fmt.Sprint(i), "day=1")
	}
	c.leading(c.b)
	c.await(func(t tabledb.Table) bool { return len(t.Loads) > 4 })
	c.same([]any{c.table().Loads[4].Members, ok(c.b.Log.Publishing.Read(c.ctx, id)).IsBusy(time.Now())}, []any{30, true})
}

func TestACommandOwesOnlyTheFilesThatNoBatchHasAndReadsNoOtherBatch(t *testing.T) {
	c := newCluster(t)
	var files []string
	for i := range 100 { // so that their list is a file
		files = append(files, fmt.Sprint(i))
	}
	c.batchAtB(files...)
	failWith := func(file string) []string {
		run := tabledb.Run{Announcement: ok(c.b.Log.NewRun(c.ctx, "t", false)), LoaderName: file}
		found := tabledb.Finding{Partition: "day=2027-01-04", Listed: []tabledb.FoundFile{{Name: file, Content: piece.Name(file)}}}
		ok(c.b.Log.Announce(c.ctx, tabledb.Notice{Run: run, Table: "t", Loader: "b/0", Stage: tabledb.GaveUp, Found: []tabledb.Finding{found}}))
		return ok(c.b.Log.Read(c.ctx, id)).Owed.Partitions
	}
	c.same(failWith("7"), "[]")
	reads := c.disks.Reads()
	c.same([]any{failWith("new"), c.disks.Reads()}, []any{"[day=2027-01-04]", reads})
}

func TestADropByIDTakesALoadThatWasPublishedAfterItsVersion(t *testing.T) {
	c := newCluster(t)
	c.answering(c.a, c.b)
	late := c.load(c.b, "confirmed in the dark", "day=1")
	c.same(ok(c.a.DropAsOf(c.ctx, "t", tabledb.Selection{Load: late.ID}, c.table().Version)).Rows, 1)
	c.same(c.published(), 2)
}
