package ledger_test

import (
	"strings"
	"testing"
	"time"

	"braid/internal/base/codec"
	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// grow gives the oldest record under a prefix one more field, as a newer release would. The path leads to the struct that gains it.
// The result fails the test if that record has changed since.
func (f fixture) grow(prefix string, path ...any) (requireKept func()) {
	pair := f.oldest(prefix)
	var record any
	ok(0, codec.Canonical.Unmarshal(contentOf(pair)[1:], &record))
	inner := record
	for _, step := range path {
		if list, isList := inner.([]any); isList {
			inner = list[step.(int)]
		} else {
			inner = inner.(map[any]any)[step]
		}
	}
	inner.(map[any]any)["Residency"] = "hamburg"
	f.forge(string(pair.Key), append([]byte{1}, ok(codec.Canonical.Marshal(record))...))
	grown := f.oldest(string(pair.Key))
	return func() { f.t.Helper(); f.same(f.oldest(string(pair.Key)).ModRevision, grown.ModRevision) }
}

func (f fixture) isRefusedAsNewer(err error) {
	f.t.Helper()
	f.is(err, codec.ErrNewer)
	if text := err.Error(); !strings.Contains(text, `"Residency"`) || !strings.Contains(text, "upgrade this node") {
		f.t.Fatalf("the refusal names no field or no remedy: %v", err)
	}
}

func TestATableWithAnUnknownFieldIsReadAndNotWrittenBack(t *testing.T) {
	for prefix, path := range map[string][]any{"table/": nil, "load/": {"Partitions", 0}} {
		t.Run(prefix, func(t *testing.T) {
			f := setUp(t)
			f.load("t", "a", file{"x", "day=1"}, file{"y", "day=2"})
			requireKept := f.grow(prefix, path...)
			fresh := f.near()
			f.same(fresh.rows("t"), 2) // so the change has the record from a mirror
			f.isRefusedAsNewer(errOf(fresh.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: "day=1"}, 0)))
			requireKept()
			f.same(fresh.rows("t"), 2)
			fresh.load("other", "a", file{"z", ""})
		})
	}
}

func TestAJobWithAnUnknownFieldInAPinIsListedAndNotMovedToAnotherKey(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", ""})
	j := f.submit("1", "out", "t")
	requireKept := f.grow("job/open/", uint64(17), 0)
	f.same(ok(f.OpenJobs(f.ctx))[0].Pin, j.Pin)
	f.isRefusedAsNewer(errOf(f.Cancel(f.ctx, j.Attempt, "no longer wanted")))
	requireKept()
	ok(f.publish(f.submit("2", "other", "t")))
}

func TestAViewWithAnUnknownFieldCanBeDroppedAndNotRenamed(t *testing.T) {
	f := setUp(t)
	apply := func(request string, change ledger.Change) error {
		return errOf(f.Definitions().Apply(f.ctx, ledger.Spec{RequestID: request, Now: time.Now()}, "a", change))
	}
	view := ledger.Definition{Definition: ddl.Definition{Kind: ddl.View, Schema: ddl.Public, Name: "v", Query: "SELECT 1"}}
	f.is(apply("create", ledger.Change{Put: &view}), nil)
	requireKept, renamed := f.grow("defined/"), view
	renamed.Name = "w"
	f.isRefusedAsNewer(apply("rename", ledger.Change{Put: &renamed, Delete: new(view.Key())}))
	requireKept()
	f.is(apply("drop", ledger.Change{Delete: new(view.Key())}), nil)
}

func TestAShelvedRecordWithAnUnknownFieldIsNotReplaced(t *testing.T) {
	f := setUp(t)
	seals := core.NewCollection[tabledb.Seal](&f.Ledger.Core, "note")
	f.is(seals.Put(f.ctx, "k", tabledb.Seal{Site: "a"}), nil)
	requireKept := f.grow("shelf/note/")
	f.same(ok(seals.Get(f.ctx, "k")).Site, "a")
	f.isRefusedAsNewer(seals.Put(f.ctx, "k", tabledb.Seal{Site: "b"}))
	requireKept()
}

func TestAListOfSourcesWithAnUnknownFieldIsReadAndNotCopied(t *testing.T) {
	value := kv.Encode([]any{[]any{piece.Name("x"), "day=1", map[string]string{"Residency": "hamburg"}}})
	var sources []tabledb.Source
	f := fixture{t: t}
	f.is(kv.Decode(value, &sources), nil)
	f.same(sources[0].Partition, "day=1")
	f.isRefusedAsNewer(kv.Decode(value, kv.ToRewrite{Into: &sources}))
}

func TestARecordOfANewerFormatIsNamedAndCannotBeDroppedAsDamaged(t *testing.T) {
	f := setUp(t)
	j := f.submit("1", "")
	f.forge("job/open/"+string(j.ID), []byte{3, 0xff})
	err := errOf(f.OpenJobs(f.ctx))
	f.is(err, codec.ErrNewer)
	f.same(strings.Contains(err.Error(), "a ledger record is in format 3"), true)
	f.is(f.DropUndecodableJob(f.ctx, j.ID), codec.ErrNewer)
}

func TestNothingIsDeletedThatAnUndecodableJobMayRead(t *testing.T) {
	f := setUp(t)
	load := f.load("t", "a", file{"x", ""})
	output := ok(f.publish(f.submit("1", "x")))
	readers := []ledger.Job{f.submit("2", "", "t"), f.reader("3", output)}
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{}, 0))
	for _, j := range readers {
		f.forge("job/open/"+string(j.ID), []byte{1, 0xff})
	}
	f.is(errOf(f.DropOutput(f.ctx, output.ID, "by its user")), core.ErrUndecodable)
	f.is(f.Copies().CheckUnread(f.ctx, output.ID), core.ErrUndecodable)
	f.is(errOf(f.Fate(f.ctx, load.ID)), core.ErrUndecodable)
	f.is(errOf(f.StakeOf(f.ctx, "a")), core.ErrUndecodable)
	f.is(errOf(f.MovesFrom(f.ctx, "a")), core.ErrUndecodable)
	f.same(ok(f.Tidy(f.ctx)), 0)

	for _, j := range readers { // the remedy that the error names
		f.is(f.DropUndecodableJob(f.ctx, j.ID), nil)
	}
	ok(f.DropOutput(f.ctx, output.ID, "by its user"))
	f.same(f.life(load.ID), ledger.Dead)
}

func TestARemovalCannotMissAnUndecodableOutput(t *testing.T) {
	f := setUp(t)
	output := ok(f.publish(f.submit("1", "x")))
	f.same(len(ok(f.Copies().AllKept(f.ctx))), 1)
	f.forge("job/kept/"+string(output.ID), []byte{1, 0xff})
	f.is(errOf(f.Copies().AllKept(f.ctx)), core.ErrUndecodable)
}

func TestAnUndecodableInterruptedLoadDoesNotExpire(t *testing.T) {
	f := setUp(t)
	load := ok(f.BeginLoad(f.ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{at(1, "day=1", "x")}, Resumable: true}))
	ok(0, f.InterruptLoad(f.ctx, load.ID))
	key := string(f.oldest("~log/a/interrupted/").Key)
	ok(f.kv.Put(f.ctx, key, kv.Stored(strings.TrimPrefix(key, "~log/a/"), []byte{1, 0xff})))
	ok(0, f.tidyLogs("t", time.Now().Add(time.Hour)))
	f.same(ok(f.kv.Get(f.ctx, key)).Count, 1)
}
