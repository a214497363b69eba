package ledger_test

import (
	"sync"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// reader submits a job that reads another's output as the table x.
func (f fixture) reader(request string, output ledger.Job) ledger.Job {
	spec := ledger.Spec{RequestID: request, SQL: "FROM x", Tables: []string{"x"}, Inputs: map[string]tabledb.JobID{"x": output.ID}}
	return ok(f.Submit(f.ctx, spec, "a", nil, true))
}

func TestAPinnedOutputIsReadOnceWhateverIsRepairedLater(t *testing.T) {
	f := setUp(t)
	first := f.submit("1", "x")
	m := manifest("part", 3)
	m.Parts[0].Sites, m.Parts[1].Sites, m.Parts[2].Sites = []piece.Site{"a", "b"}, []piece.Site{"b", "c"}, []piece.Site{"a", "c"}
	first = ok(f.Publish(f.ctx, first.Attempt, first.Epoch, m, nil))
	reader := f.reader("2", first)
	f.same(reader.State, ledger.Waiting)
	table := ok(f.OutputTable(f.ctx, "x", first, []piece.Site{"a", "c"}))
	ok(f.Pin(f.ctx, reader.Attempt, reader.Epoch, []tabledb.Table{table}))
	f.is(f.Copies().Add(f.ctx, first.ID, []ledger.Copy{{File: 2, Site: "b"}}), nil)

	readAt := map[piece.Site][]piece.Hash{}
	for _, load := range ok(f.PinnedBy(f.ctx, reader.Attempt, tabledb.Pin{Table: "x", Version: table.Version})).Loads {
		for _, split := range ok(f.Splits(f.ctx, load)) {
			readAt[load.Site] = append(readAt[load.Site], split.Hash)
		}
	}
	f.same(readAt, map[piece.Site][]piece.Hash{"a": {hash("part2")}, "b": {hash("part0"), hash("part1")}})

	f.is(errOf(f.DropOutput(f.ctx, first.ID, "by ada")), core.ErrInvalid)
	ok(f.Cancel(f.ctx, reader.Attempt, "by ada"))
	ok(f.DropOutput(f.ctx, first.ID, "by ada"))
}

func TestAnOutputThatWasDroppedMeanwhileCannotBePinned(t *testing.T) {
	f := setUp(t)
	first := ok(f.publish(f.submit("1", "x")))
	table := ok(f.OutputTable(f.ctx, "x", first, nil))
	ok(f.DropOutput(f.ctx, first.ID, "by ada"))
	reader := f.reader("2", first)
	f.is(errOf(f.Pin(f.ctx, reader.Attempt, reader.Epoch, []tabledb.Table{table})), core.ErrChanged)
}

func TestAJobThatReadsAnOutputElsewhereKeepsItsOtherPins(t *testing.T) {
	f := setUp(t)
	first := f.submit("1", "x")
	m := manifest("part", 2)
	m.Parts[0].Sites, m.Parts[1].Sites = []piece.Site{"a", "b"}, []piece.Site{"a", "b"}
	first = ok(f.Publish(f.ctx, first.Attempt, first.Epoch, m, nil))
	spec := ledger.Spec{RequestID: "2", SQL: "FROM x, y", Tables: []string{"x", "y"}, Inputs: map[string]tabledb.JobID{"x": first.ID, "y": first.ID}}
	reader := ok(f.Submit(f.ctx, spec, "a", nil, true))
	atA := []tabledb.Table{ok(f.OutputTable(f.ctx, "x", first, nil)), ok(f.OutputTable(f.ctx, "y", first, nil))}
	reader = ok(f.Pin(f.ctx, reader.Attempt, reader.Epoch, atA, tabledb.Shortfall{Table: "t", Site: "c"}))

	// Both sites are short of a part, and a is the worse.
	mixed := ok(f.OutputTable(f.ctx, "x", first, []piece.Site{"b", "a"}, tabledb.PartAt{Part: hash("part1"), Site: "a"}))
	again := ok(f.Reread(f.ctx, reader, []tabledb.Table{mixed}, "it started again"))
	f.same([]any{again.State, again.Try(), *again.Pin[1].Reading, again.Partial}, []any{ledger.Running, 2, *reader.Pin[1].Reading, reader.Partial})
	readAt := map[piece.Site]piece.Hash{}
	for _, load := range ok(f.PinnedBy(f.ctx, again.Attempt, tabledb.Pin{Table: "x", Version: mixed.Version})).Loads {
		readAt[load.Site] = ok(f.Splits(f.ctx, load))[0].Hash
	}
	f.same(readAt, map[piece.Site]piece.Hash{"b": hash("part0"), "a": hash("part1")})

	f.is(errOf(f.Reread(f.ctx, reader, atA, "")), core.ErrFenced)
	ok(f.Cancel(f.ctx, again.Attempt, "by ada"))
	f.is(errOf(f.Reread(f.ctx, again, atA, "")), core.ErrFenced)
}

func TestAnOutputWithoutANameStaysForAJobThatWaitsToReadIt(t *testing.T) {
	f := setUp(t)
	first := ok(f.publish(f.submit("1", "")))
	reader := f.reader("2", first)
	f.is(errOf(f.DropOutput(f.ctx, first.ID, "it has expired")), core.ErrInvalid)
	ok(f.Cancel(f.ctx, reader.Attempt, "by ada"))
	ok(f.DropOutput(f.ctx, first.ID, "it has expired"))
}

// The drop has read the open jobs before the reader was among them, as it may for long at a site whose member is behind.
func TestAnOutputThatHasHadAReaderStaysForOneThatOvertakesItsDrop(t *testing.T) {
	f := setUp(t)
	first, other := ok(f.publish(f.submit("1", ""))), f.near()
	cancelled := ok(f.Cancel(f.ctx, f.reader("2", first).Attempt, "by ada"))
	for _, open := range []func() ledger.Job{
		func() ledger.Job { return other.reader("3", first) },
		func() ledger.Job { return ok(other.Retry(f.ctx, cancelled.Attempt, "a")) },
	} {
		reader := sync.OnceValue(open)
		f.kv.overtake.Store(new(func() { reader() }))
		f.is(errOf(f.DropOutput(f.ctx, first.ID, "it has expired")), core.ErrInvalid)
		f.kv.overtake.Store(nil)
		ok(other.Cancel(f.ctx, reader().Attempt, "by ada"))
	}
}
