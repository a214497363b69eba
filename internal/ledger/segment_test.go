package ledger_test

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"maps"
	dice "math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

var dailyColumns = []piece.Column{{Name: "day", Type: "VARCHAR"}, {Name: "n", Type: "INTEGER"}}

// A daily is the table s.t.
type daily struct {
	fixture
	ledger.Definition
}

// days counts rows by the name of their partition.
type days map[string]int64

// onlyDay is the filter of a query that reads one day.
type onlyDay string

func (onlyDay) Columns() []string { return []string{"day"} }

func (d onlyDay) Judge(_ context.Context, splits []piece.Split) (verdicts []piece.FilterMatch, _ error) {
	for _, s := range splits {
		verdicts = append(verdicts, piece.FilterMatch{Skip: len(s.Stats) > 0 && (s.Stats[0].Min > string(d) || s.Stats[0].Max < string(d))})
	}
	return verdicts, nil
}

func createDaily(f fixture, rows days) daily {
	uses := f.uses(tableKey, schemaKey)
	target := &ledger.Target{Schema: "s", Name: "t", Replace: true, Found: uses[0], In: uses[1], PartitionBy: []string{"day"}}
	d := daily{fixture: f}
	d.finish(ok(f.Submit(f.ctx, ledger.Spec{RequestID: rand.Text(), Creates: target}, "a", nil, true)), adding(rows))
	d.Definition = ok(f.Definitions().Find(f.ctx, tableKey))[0]
	return d
}

func (d daily) segments() ledger.Segments { return ledger.SegmentsOf(d.Ledger) }

func (d daily) latest() *ledger.TableSnapshot {
	return ok(d.segments().Latest(d.ctx, d.Definition.Job))
}

func (d daily) toPin(filters ...tabledb.Filter) []tabledb.Table {
	s := d.latest()
	return []tabledb.Table{ok(d.segments().Locate(d.ctx, s, ok(s.Passing(d.ctx, filters...)))).AsTable("s.t", nil)}
}

func (d daily) readerSpec(w *ledger.Write) ledger.Spec {
	return ledger.Spec{RequestID: rand.Text(), Writes: w, Tables: []string{"s.t"}, Inputs: map[string]tabledb.JobID{"s.t": d.Definition.Job}}
}

// blind submits a statement that does not read the table, and reading one that does.
func (d daily) blind(w *ledger.Write) ledger.Job {
	return ok(d.Submit(d.ctx, ledger.Spec{RequestID: rand.Text(), Writes: w}, "a", nil, true))
}

func (d daily) reading(w *ledger.Write, filters ...tabledb.Filter) ledger.Job {
	return ok(d.Submit(d.ctx, d.readerSpec(w), "a", d.toPin(filters...), true))
}

// adding describes one file with some rows.
func adding(rows days, replaces ...string) ledger.Written {
	w := ledger.Written{Edit: ledger.Edit{Replaces: replaces}, Filters: func(context.Context) ([]tabledb.Filter, error) { return nil, nil }}
	s := ledger.Segment{File: piece.File{Hash: hash("part0"), Size: 10}}
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		s.FileRows, s.Partitions = s.FileRows+rows[name], append(s.Partitions, ledger.PartitionRows{Name: name, Rows: rows[name]})
	}
	if len(rows) > 0 {
		w.Adds = []ledger.Segment{s}
	}
	return w
}

func havingRead(day onlyDay, w ledger.Written) ledger.Written {
	w.Filters = func(context.Context) ([]tabledb.Filter, error) { return []tabledb.Filter{day}, nil }
	return w
}

func dailyManifest() piece.Manifest {
	m := manifest("part", 1)
	m.Columns = dailyColumns
	return m
}

func (d daily) finish(j ledger.Job, w ledger.Written) ledger.Job {
	return ok(d.segments().Publish(d.ctx, j, dailyManifest(), nil, w))
}

func (d daily) insert(rows days) ledger.Job {
	return d.finish(d.blind(d.Write(ledger.Append)), adding(rows))
}

func (d daily) overwrite(rows days, replaces ...string) ledger.Job {
	return d.finish(d.blind(d.Write(ledger.OverwriteGiven)), adding(rows, replaces...))
}

// compaction begins one of the segments that are picked, and gives what it will have written.
func (d daily) compaction(picks func() bool) (ledger.Job, ledger.Written) {
	var picked []ledger.LiveSegment
	write := d.Write(ledger.Compact)
	for _, s := range d.latest().Segments {
		if picks() {
			picked, write.Segments = append(picked, s), append(write.Segments, s.ID)
		}
	}
	w := adding(daysOf(picked))
	w.Absorbs = write.Segments
	return d.reading(write), w
}

func always() bool { return true }

func daysOf(segments []ledger.LiveSegment) days {
	rows := days{}
	for _, s := range segments {
		for _, p := range s.Partitions {
			rows[p.Name] += p.Rows
		}
	}
	return rows
}

func (d daily) has(want days) {
	d.t.Helper()
	d.same(daysOf(d.latest().Segments), want)
}

func (d daily) pinnedBy(j ledger.Job) days {
	return daysOf(ok(d.segments().LocatePinned(d.ctx, j.Pin[0].Reading.Segments)).Segments)
}

// collect tries to drop every output and to forget every job, as no keeper would.
func (d daily) collect() {
	for _, j := range ok(d.KeptJobs(d.ctx)) {
		if _, err := d.DropOutput(d.ctx, j.ID, ""); err != nil {
			d.is(err, core.ErrInvalid)
		}
	}
	d.is(d.segments().Tidy(d.ctx), nil)
	for _, j := range ok(d.JobsWithoutOutput(d.ctx, time.Now().Add(time.Hour))) {
		d.is(d.Forget(d.ctx, j.Attempt), nil)
	}
}

func (d daily) keys(prefix string) int64 {
	return ok(d.kv.Get(d.ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())).Count
}

func TestInsertsCommuteAndEachHappensOnce(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 1})
	other := daily{d.near(), d.Definition}
	first, second := d.blind(d.Write(ledger.Append)), d.blind(d.Write(ledger.Append))
	other.overwrite(days{"day=1": 2}, "day=1")
	d.kv.overtake.Store(new(func() { other.finish(second, adding(days{"day=1": 10})) }))
	d.same(d.finish(first, adding(days{"day=1": 100, "day=2": 5})).State, ledger.Finished)
	d.same(d.finish(first, adding(days{"day=1": 100, "day=2": 5})).State, ledger.Finished)
	third := d.blind(d.Write(ledger.Append))
	d.loseNextAnswer(func() {})
	d.finish(third, adding(days{"day=3": 7}))
	d.has(days{"day=1": 112, "day=2": 5, "day=3": 7})
}

func TestAStatementFailsOnlyIfAPartitionThatItUsesHasChanged(t *testing.T) {
	insert := func(name string) func(daily) { return func(d daily) { d.insert(days{name: 1}) } }
	empty := func(name string) func(daily) { return func(d daily) { d.overwrite(nil, name) } }
	f := setUp(t)
	for name, c := range map[string]struct {
		reads     onlyDay
		replaces  []string
		meanwhile func(daily)
		reason    string
	}{
		"another day is added":                {"1", []string{"day=1"}, insert("day=2"), ""},
		"another day is emptied":              {"1", []string{"day=1"}, empty("day=2"), ""},
		"its day gains rows":                  {"", []string{"day=1"}, insert("day=1"), "partition day=1 of table s.t, which this one rewrites"},
		"its day appears":                     {"", []string{"day=9"}, insert("day=9"), "partition day=9 of table s.t, which this one rewrites"},
		"it empties all, and a day appears":   {"", []string{""}, insert("day=9"), "partition day=9"},
		"the day that it found none of comes": {"9", nil, insert("day=9"), "partition day=9 of table s.t, which this one reads"},
		"the day that it read is emptied":     {"2", nil, empty("day=2"), "partition day=2 of table s.t, which this one reads"},
		"the table is emptied":                {"2", nil, empty(""), "partition day=2"},
		"its day is compacted":                {"1", []string{"day=1"}, func(d daily) { d.finish(d.compaction(always)) }, ""},
		"the table is replaced":               {"", nil, func(d daily) { createDaily(d.fixture, nil) }, "was dropped, replaced or renamed"},
	} {
		d := createDaily(f, days{"day=1": 1, "day=2": 1})
		write := d.Write(ledger.Append)
		if c.replaces != nil {
			write.Mode = ledger.OverwriteGiven
		}
		var j ledger.Job
		if c.reads == "" {
			j = d.blind(write)
		} else {
			j = d.reading(write, c.reads)
		}
		c.meanwhile(d)
		before := daysOf(d.latest().Segments)
		d.collect()
		j = d.finish(j, havingRead(c.reads, adding(days{"day=5": 1}, c.replaces...)))
		if (j.State == ledger.Failed) != (c.reason != "") || !strings.Contains(j.Reason, c.reason) {
			t.Errorf("%s: the statement is %s: %s", name, j.State, j.Reason)
		} else if j.State == ledger.Failed && d.latest() != nil {
			d.has(before)
		}
	}
}

func TestACompactionGivesWayToAnOverwriteAndNotToAnInsert(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 1, "day=2": 2})
	third := d.insert(days{"day=3": 3})
	j, w := d.compaction(always)
	twin, same := d.compaction(always)
	d.insert(days{"day=1": 10})
	d.same(d.finish(j, w).State, ledger.Finished)
	d.same(d.finish(twin, same).State, ledger.Cancelled)
	j, w = d.compaction(always)
	d.overwrite(days{"day=2": 2}, "day=2")
	d.same(d.finish(j, w).State, ledger.Cancelled)
	d.has(days{"day=1": 11, "day=2": 2, "day=3": 3})

	overwritten := d.insert(days{"day=4": 1})
	d.overwrite(days{"day=4": 1}, "day=4")
	d.same(ok(d.segments().Released(d.ctx, ok(d.KeptJobs(d.ctx)))), map[tabledb.JobID]bool{d.Definition.Job: true, third.ID: true, overwritten.ID: false})
}

func TestAnOverwriteMayNameSomeOfThePartitionsColumns(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1/n=1": 1, "day=1/n=2": 2, "day=2/n=1": 4, "day=2/n=2": 8, "day=11/n=3": 16})
	d.overwrite(days{"day=1/n=3": 32}, "day=1")
	d.overwrite(nil, "n=2/day=2")
	d.has(days{"day=2/n=1": 4, "day=11/n=3": 16, "day=1/n=3": 32})
}

func TestATableThatIsOneOutputGainsItsLogWithItsFirstWrite(t *testing.T) {
	d := daily{fixture: setUp(t)}
	creator := d.replacement("plain")
	creator = ok(d.Publish(d.ctx, creator.Attempt, creator.Epoch, dailyManifest(), nil))
	d.Definition = ok(d.Definitions().Find(d.ctx, tableKey))[0]
	d.same(d.latest() == nil, true)
	asOutput := []tabledb.Table{ok(d.OutputTable(d.ctx, "s.t", creator, nil))}
	reader := ok(d.Submit(d.ctx, d.readerSpec(nil), "a", asOutput, true))
	copier := ok(d.Submit(d.ctx, d.readerSpec(d.Write(ledger.Append)), "a", asOutput, true))
	d.insert(days{"": 5})
	d.has(days{"": 6})
	d.same(d.finish(copier, adding(days{"": 1})).State, ledger.Failed)

	late := ok(d.Submit(d.ctx, d.readerSpec(nil), "a", asOutput, true)) // it must not miss the insert
	d.same(late.State, ledger.Waiting)
	d.is(errOf(d.Pin(d.ctx, late.Attempt, late.Epoch, asOutput)), core.ErrChanged)
	d.overwrite(days{"": 2}, "")
	d.collect()
	d.same(d.life(creator.Attempt), ledger.Kept)
	ok(d.Cancel(d.ctx, reader.Attempt, ""))
	d.collect()
	d.same(d.life(creator.Attempt), ledger.Dead)
	d.same(d.pinnedBy(ok(d.Pin(d.ctx, late.Attempt, late.Epoch, d.toPin()))), days{"": 2})
}

func TestAPinMissesNoWriteAndNamesNothingThatWasDropped(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 1})
	other, stale := daily{d.near(), d.Definition}, d.toPin()
	d.insert(days{"day=2": 2})
	j := ok(d.Submit(d.ctx, d.readerSpec(nil), "a", stale, true))
	d.is(errOf(d.Pin(d.ctx, j.Attempt, j.Epoch, stale)), core.ErrChanged)

	since := d.toPin()
	second := d.overwrite(days{"day=1": 3}, "day=1")
	ok(d.DropOutput(d.ctx, d.Definition.Job, ""))
	d.is(errOf(d.Pin(d.ctx, j.Attempt, j.Epoch, since)), core.ErrChanged)

	since = d.toPin()
	d.overwrite(days{"day=1": 4}, "day=1")
	d.kv.overtake.Store(new(func() { j = ok(other.Pin(d.ctx, j.Attempt, j.Epoch, since)) }))
	d.is(errOf(d.DropOutput(d.ctx, second.ID, "")), core.ErrInvalid)
	d.same(d.pinnedBy(j), days{"day=1": 3, "day=2": 2})
	d.is(d.segments().CheckUnread(d.ctx, second), ledger.ErrRead)
}

func TestAReplacementDoesNotUndoALaterWrite(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 1})
	overtaken := d.replacement("before the insert")
	d.insert(days{"day=2": 1})
	compacted := d.replacement("before the compaction")
	d.finish(d.compaction(always))
	d.same(ok(d.publish(overtaken)).State, ledger.Failed)
	d.same(ok(d.publish(compacted)).State, ledger.Finished)
}

func TestAStatementOfVeryManyPartitionsIsOneSmallWrite(t *testing.T) {
	tier.Slow(t)
	rows := days{}
	for i := range piece.MostPartitions {
		rows[fmt.Sprint("day=", hash(fmt.Sprint(i)), i)] = 1
	}
	d := createDaily(setUp(t), rows)
	d.overwrite(rows, slices.Collect(maps.Keys(rows))...)
	for _, stored := range ok(d.kv.Get(d.ctx, "log", clientv3.WithPrefix())).Kvs {
		if len(stored.Value) > 1<<10 {
			t.Errorf("%s has %d bytes", stored.Key, len(stored.Value))
		}
	}
	d.collect()
	daily{d.near(), d.Definition}.has(rows)
}

// Statements, compactions and readers overlap at random, while everything is dropped that the ledger lets go.
func TestEveryHeldVersionStaysWholeAndAllElseGoes(t *testing.T) {
	tier.Slow(t)
	f := setUp(t)
	for seed := range uint64(3) {
		want := days{"day=0": 1, "day=1": 1, "day=2": 1}
		d, roll := createDaily(f, want), dice.New(dice.NewPCG(seed, 0))
		var pending []func()
		for range 150 {
			a, b := fmt.Sprint("day=", roll.IntN(5)), fmt.Sprint("day=", roll.IntN(5))
			switch n := 1 + roll.Int64N(1000); roll.IntN(8) {
			case 0:
				d.insert(days{a: n})
				want[a] += n
			case 1, 2:
				d.overwrite(days{a: n}, b)
				delete(want, b)
				want[a] += n
			case 3:
				j, w := d.compaction(func() bool { return roll.IntN(2) == 0 })
				pending = append(pending, func() { d.finish(j, w) })
			case 4:
				j, saw := d.reading(nil), maps.Clone(want)
				pending = append(pending, func() {
					d.same(d.pinnedBy(j), saw)
					ok(d.Cancel(d.ctx, j.Attempt, ""))
				})
			default:
				if len(pending) > 0 {
					i := roll.IntN(len(pending))
					pending[i]()
					pending = slices.Delete(pending, i, i+1)
				}
			}
			d.collect()
			d.has(want)
			d.toPin() // which fails if a segment's output has gone
		}
		for _, end := range pending {
			end()
		}
		d.collect()
		d.same(len(ok(d.KeptJobs(d.ctx))), len(d.latest().Outputs()))
		d.finish(d.compaction(always))
		d.collect()
		d.has(want)
		d.same(d.keys("log/"+string(d.Definition.Job)+"/commit/"), int64(1))
		d.is(d.apply(rand.Text(), ledger.Change{Delete: &tableKey}), nil)
		d.collect()
		d.same(d.keys("log")+d.keys("job/")+d.keys("blob/")+d.keys("read/"), int64(0))
	}
}

// afterNights inserts one day for each.
func afterNights(d daily, from, to int) {
	for night := from; night < to; night++ {
		d.insert(days{fmt.Sprint("day=", night): 1})
	}
}

func TestNeitherAWriteNorAReadOfOneDayFetchesMoreAsTheTableGrows(t *testing.T) {
	tier.Slow(t)
	d := createDaily(setUpWithin(t, 10*time.Minute), nil)
	night := func() int64 {
		began := time.Now()
		defer func() { t.Logf("%d segments: %v", len(d.latest().Segments), time.Since(began)) }()
		d.latest()
		return d.cost(func() {
			d.overwrite(days{"day=5": 1}, "day=5")
			ok(d.Cancel(d.ctx, d.reading(nil, onlyDay("5")).Attempt, ""))
		})
	}
	afterNights(d, 0, 10)
	early := night()
	afterNights(d, 10, *nights)
	if late := night(); late > early*11/10 {
		t.Errorf("%d bytes were read on night 10, and %d on night %d", early, late, *nights)
	}
}

var nights = flag.Int("nights", 400, "how many a table is grown for")
