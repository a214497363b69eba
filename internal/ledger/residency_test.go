package ledger_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func (f fixture) residency() ledger.Residency { return ledger.ResidencyOf(f.Ledger) }

// restrict keeps columns of a table at sites a and b.
func (f fixture) restrict(table string, columns ...string) error {
	return errOf(f.residency().Restrict(f.ctx, table, tabledb.Rule{Sites: []piece.Site{"b", "a"}, Columns: columns}))
}

func (f fixture) regionsOf(j ledger.Job) piece.Regions {
	return ledger.RegionsOf(ok(f.residency().Rules(f.ctx)), ok(f.Job(f.ctx, j.ID)))
}

// stores reports whether any record has some text.
func (f fixture) stores(text string) bool {
	f.trimLogs()
	return strings.Contains(fmt.Sprintf("%s", ok(f.kv.member.Get(f.ctx, "", clientv3.WithPrefix())).Kvs), text)
}

// loadPeople loads a row of table t whose email is "secret". As text, its bounds would be cut short even without a rule.
func (f fixture) loadPeople(name, partition, typeOfN string) (tabledb.Load, error) {
	begun, err := f.begin("t", "a", file{name, partition})
	if err != nil {
		return tabledb.Load{}, err
	}
	split := piece.Split{File: piece.File{Hash: hash(name), Size: 100}, Rows: 1, Partition: partition, Stats: []piece.Stats{
		{Column: "n", Min: "1", Max: "1"}, {Column: "EMail", Min: "secret", Max: "secret", Distinct: 1, Sketch: piece.NewSketch([]byte{1})},
	}}
	return f.CommitLoad(f.ctx, begun, []piece.Column{{Name: "n", Type: typeOfN}, {Name: "EMail", Type: "BLOB"}}, []piece.Split{split})
}

func TestARuleOnlyGainsColumnsAndOutlivesItsTable(t *testing.T) {
	f := setUp(t)
	rule := func() tabledb.Rule { return ok(f.residency().Rules(f.ctx)).ByTable["t"] }
	f.is(errOf(f.residency().Restrict(f.ctx, "t", tabledb.Rule{Sites: []piece.Site{"a", "a"}})), core.ErrInvalid)
	f.is(f.restrict("T", "Email"), nil)
	ok(f.loadPeople("one", "", "BIGINT"))
	f.is(f.restrict("t", "emial"), core.ErrInvalid)
	f.is(f.restrict("t", "n"), nil)
	f.is(f.Declare(f.ctx, "t", tabledb.Declaration{}), nil)
	f.dropRows(tabledb.Selection{})
	f.same(rule(), "{[a b] [email n]}")
	f.is(f.restrict("t"), nil)
	f.is(f.restrict("t", "n"), nil)
	f.same(rule(), "{[a b] []}")
	f.is(f.residency().End(f.ctx, "T"), nil)
	f.same(rule(), "{[] []}")
}

func TestAFirstLoadMustHaveTheColumnsOfItsRule(t *testing.T) {
	f := setUp(t)
	f.is(f.restrict("t", "emial"), nil)
	f.is(errOf(f.loadPeople("one", "", "BIGINT")), core.ErrInvalid)
	f.same(f.stores("secret"), false)
}

func TestRestrictedBoundsAreOnlyInTheListsOfTheRegion(t *testing.T) {
	f := setUp(t)
	f.is(f.restrict("t", "email"), nil)
	load := ok(f.loadPeople("one", "day=1", "BIGINT"))
	f.same(f.stores("secret"), false)
	f.same(load.Stats, []piece.Stats{{Column: "n", Min: "1", Max: "1"}, {Column: "EMail", Distinct: 1, Inexact: true, Withheld: true}})
	f.same(strings.Contains(fmt.Sprint(ok(f.at("b").Lists().WithStats(f.ctx, load))), "secret"), true)
	f.is(errOf(f.at("c").Splits(f.ctx, load)), core.ErrInvalid)
}

func TestAColumnWithoutBoundsDoesNotWidenToATypeThatMayRoundIt(t *testing.T) {
	f := setUp(t)
	f.is(f.restrict("t"), nil)
	ok(f.loadPeople("one", "", "INTEGER"))
	ok(f.loadPeople("two", "", "BIGINT"))
	f.is(errOf(f.loadPeople("three", "", "DOUBLE")), core.ErrInvalid)
}

func TestARestrictedColumnCannotNameAPartition(t *testing.T) {
	f := setUp(t)
	f.load("early", "a", file{"one", "n=1"})
	f.is(f.restrict("early", "n"), core.ErrInvalid)
	f.is(f.restrict("early"), core.ErrInvalid)
	f.is(f.restrict("lake", "born", "home", "a/b"), nil)
	for _, partition := range []string{"born_day=1980-02-03", "home.street=x", "home.since_year=2020", "a%2Fb=1"} {
		f.is(errOf(f.begin("lake", "a", file{"one", partition})), core.ErrInvalid)
	}

	f.is(f.restrict("t", "email"), nil)
	const partition = "day=1/EMAIL=secret"
	found := tabledb.Finding{Partition: partition, Folder: "/in/" + partition, Listed: []tabledb.FoundFile{{Path: 1, Name: "/in/" + partition + "/0.csv"}}}
	run := tabledb.Run{Announcement: f.NewRun(f.ctx, "t")}
	for _, stage := range []tabledb.Stage{tabledb.Searching, tabledb.Found, tabledb.GaveUp} {
		ok(f.Announce(f.ctx, tabledb.Notice{Run: run, Table: "t", Loader: "a/0", Stage: stage, Found: []tabledb.Finding{found}}))
		f.is(errOf(f.loadPeople("one", partition, "BIGINT")), core.ErrInvalid)
		f.same(f.stores("secret"), false)
		f.same(f.stores("day=1"), true) // so the failure still holds jobs
	}
}

func TestARuleFollowsAColumnThatIsRenamedInALake(t *testing.T) {
	f := setUp(t)
	var at tabledb.Attachment
	list := func(ids map[string]int, names ...string) []string {
		at.Site, at.Location, at.Format, at.Snapshot = "a", "/lake", "Iceberg", &tabledb.Snapshot{FieldIDs: ids}
		for _, name := range names {
			at.Snapshot.Columns = append(at.Snapshot.Columns, piece.Column{Name: name, Type: "VARCHAR"})
		}
		at = ok(f.CommitListing(f.ctx, tabledb.Listing{Attachment: at, Load: ok(f.BeginEmpty(f.ctx, "t", "a/0")), Columns: at.Snapshot.Columns}))
		return ok(f.residency().Rules(f.ctx)).ByTable["t"].Columns
	}
	f.is(f.restrict("t", "email"), nil)
	f.same(list(nil, "email", "tier"), "[email]") // as an attachment that was stored without IDs
	f.same(list(map[string]int{"mail": 1, "tier": 2}, "mail", "tier"), "[email mail]")
	f.same(list(map[string]int{"Old": 1, "rank": 2, "mail": 3, "new": 4}, "Old", "rank", "mail", "new"), "[email mail old]")
}

func TestALateRuleTakesBoundsAndSlicesOut(t *testing.T) {
	f := setUp(t)
	for _, day := range []time.Time{time.Now().AddDate(0, 0, -90), time.Now()} {
		ok(f.loadPeople(day.String(), "day="+day.UTC().Format(time.DateOnly), "BIGINT"))
	}
	f.is(f.Retain(f.ctx, "t", 7, true), nil)
	ok(f.Expire(f.ctx, time.Now()))
	f.register(piece.Name("recipe"))
	f.same(strings.Count(fmt.Sprint(f.table().Holdings(), f.table().Retention.Expired), "secret"), 4)

	f.is(f.restrict("t", "email"), nil)
	f.same(ok(f.residency().Enforce(f.ctx, "t")), ledger.Enforcement{Bounds: true, Series: 1})
	f.same(f.stores("secret"), false)
	f.same(strings.Contains(fmt.Sprint(f.table().Holdings()), "secret"), false)
	f.same(f.rows("t"), 1)
	f.same(ok(f.residency().Enforce(f.ctx, "t")), ledger.Enforcement{})
}

func TestAJobCannotGoOnUnderAWeakerRule(t *testing.T) {
	f := setUp(t)
	ok(f.loadPeople("one", "", "BIGINT"))
	f.is(f.restrict("t", "n"), nil)
	publishing, running := f.submit("1", "", "t"), f.submit("2", "", "t")
	start := ledger.HeadStart{Pin: running.Pin, Regions: running.Regions}
	f.is(start.Check(f.ctx, f.Ledger), nil)

	f.is(f.restrict("t", "email"), nil)
	f.is(start.Check(f.ctx, f.Ledger), core.ErrChanged)
	f.same(ok(f.publish(publishing)).State, ledger.Failed)
	f.same(ok(f.residency().Enforce(f.ctx, "t")), ledger.Enforcement{Bounds: true, Restarted: []tabledb.JobID{running.ID}, Histories: 1})
	f.is(errOf(f.publish(running)), core.ErrFenced)
	again := ok(f.Job(f.ctx, running.ID))
	f.same(again.Pin, running.Pin)
	f.same(again.Regions["t"].Of("email").Sites, "[a b]")
	f.same(ok(f.publish(again)).State, ledger.Finished)
}

func TestAnOutputInheritsARuleUntilItIsReleased(t *testing.T) {
	f := setUp(t)
	first := f.submitTraced(specOver("1", "first", nil, "t"), sourceColumns{"mail": {{Table: "t", Column: "email"}}, "n": nil})
	first = ok(f.publish(ok(f.Pin(f.ctx, first.Attempt, first.Epoch, nil))))
	copyOf := func(request string) ledger.Job {
		return f.submitTraced(specOver(request, "", map[string]tabledb.JobID{"first": first.ID}), nil)
	}
	earlier := copyOf("2")
	f.is(f.restrict("t", "email"), nil)
	f.same(f.regionsOf(first).Of("mail").Sites, "[a b]")
	f.same(f.regionsOf(first).Of("n").Restricts(), false)

	f.is(f.residency().Release(f.ctx, earlier.ID), core.ErrInvalid)
	f.is(f.residency().Release(f.ctx, first.ID), nil)
	f.same(f.regionsOf(first).Whole().Restricts(), false)
	f.same(f.regionsOf(copyOf("3")).Whole().Restricts(), false)
	f.same(f.regionsOf(earlier).Of("any").Sites, "[a b]")
}

func TestARuleReachesJobsThatWereStoredWithoutALineage(t *testing.T) {
	f := setUp(t)
	copyOf := func(id tabledb.JobID) ledger.Job {
		return ok(f.Submit(f.ctx, specOver("copy of "+string(id), "", map[string]tabledb.JobID{"input": id}), "a", nil, false))
	}
	restricted := copyOf(ok(f.Submit(f.ctx, specOver("1", "", nil, "t"), "a", nil, false)).ID)
	free := copyOf(ok(f.Submit(f.ctx, specOver("2", "", nil, "other"), "a", nil, false)).ID)
	orphan := copyOf(ledger.IDOf("ada", "expired"))
	f.is(f.restrict("t", "email"), nil)
	f.same(f.regionsOf(restricted).Of("any").Sites, "[a b]")
	f.same(f.regionsOf(free).Whole().Restricts(), false)
	f.same(f.regionsOf(orphan).Of("any").Sites, "[a b]")
}

func TestOnlyRowsOfTheRegionBindTheirHeir(t *testing.T) {
	f := setUp(t)
	inside, outside := f.load("t", "a", file{name: "one"}), f.load("t", "c", file{name: "two"})
	moved := f.handOver(f.load("t", "b", file{name: "three"}), "d")
	f.is(f.restrict("t"), nil)
	rules := ok(f.residency().Rules(f.ctx))
	f.same(rules.OfLoad(inside).Allows("d"), false)
	f.same(rules.OfLoad(outside).Allows("d"), true)
	inherited := ok(f.residency().Enforce(f.ctx, "t")).Inherited
	f.same(len(inherited), 1)
	f.same(inherited[0].ID, moved)
}

func TestNotEvenTheStartOfARestrictedTextIsInTheLedger(t *testing.T) {
	f := setUp(t)
	f.is(f.restrict("t", "email"), nil)
	split := piece.Split{File: piece.File{Hash: hash("one"), Size: 100}, Rows: 1, Stats: []piece.Stats{{Column: "email", Min: "秘密の住所", Max: "秘密の住所", Distinct: 1}}}
	load := ok(f.CommitLoad(f.ctx, ok(f.begin("t", "a", file{"one", ""})), []piece.Column{{Name: "email", Type: "VARCHAR"}}, []piece.Split{split}))
	f.same(f.stores("秘密"), false) // six bytes, which no hash has by chance
	f.same(load.Stats, []piece.Stats{{Column: "email", Distinct: 1, Inexact: true, Withheld: true}})
}
