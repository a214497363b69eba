package tabledb

// This file says what a site's log knows of a load's files (rule 6).
//
// A load that was published in a batch never has a record in the ledger, so only the log can say that its own files may go. It leaves a
// proof of that for a moment, and then only a version: the ledger's leader can tell which of the loads from before that are alive.

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

// A Trace is what a site's log has of one load.
type Trace struct {
	// Kept says that it is open, may be resumed, or has been confirmed. In the last case Confirmed is its position.
	Kept      bool
	Confirmed piece.Position
	// Gone says that the log is done with it. It is dead unless the ledger has it.
	Gone bool
	// MayBeMerged says that it is dead if it is not Kept, and the ledger's leader does not know it.
	MayBeMerged bool
	// Floor is a revision by which the ledger has had every load that has left the log for it.
	Floor int64
}

// TraceOf goes by the log's leader.
func (in *Intake) TraceOf(ctx context.Context, table string, load piece.Owner) (Trace, error) {
	return view(ctx, in.Log, func(t *Txn) (trace Trace, _ error) {
		kvs, err := t.Peek(TablePrefix+table, loadKey(table, load), InterruptedKey(table, load), batchKey(table, load), GonePrefix+string(load), mergedKey(table, string(load)))
		if err != nil || kvs[0] == nil {
			return trace, err
		}
		var h Head
		err = kv.Decode(kvs[0].Value, &h)
		var record Load
		if kvs[1] != nil && err == nil {
			record, err = DecodeLoad(kvs[1])
		}
		gate, version := h.Log.Gate, versionIn(load)
		return Trace{
			Kept: kvs[1] != nil || kvs[2] != nil || kvs[3] != nil, Gone: kvs[4] != nil || kvs[5] != nil, Floor: gate.Floor, Confirmed: piece.Position(record.Since),
			MayBeMerged: version < gate.MergedBefore && gate.MergedBefore-version < core.FarBehind, // a restore may have forgotten an older one
		}, err
	})
}

func mergedKey(table, load string) string { return "merged/" + table + "/" + load }

// NoteMerged leaves the proofs of some loads that are leaving a site's log, in the place of older ones. It gives the gate's next MergedBefore.
func NoteMerged(t *kv.Txn, table string, before int64, loads []piece.Owner) int64 {
	if len(loads) == 0 {
		return before
	}
	oldest := versionIn(slices.Min(loads))
	t.Delete(mergedKey(table, loadIDsFrom(table, 0)), clientv3.WithRange(mergedKey(table, loadIDsFrom(table, oldest))))
	for _, load := range loads {
		t.Put(mergedKey(table, string(load)), true)
	}
	return max(before, oldest)
}

// ForgetExpired deletes a site's proofs of the loads and commands that have ended, as far as the table's retention stands for those.
func ForgetExpired(t *kv.Txn, h Head) {
	if h.BegunBefore == 0 {
		return
	}
	for _, prefix := range []string{GonePrefix, endedKey(h.Id, "")} {
		t.Delete(prefix+loadIDsFrom(h.Id, 0), clientv3.WithRange(prefix+loadIDsFrom(h.Id, h.BegunBefore)))
	}
}
