package tabledb

import (
	"context"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

// A Trace is what a site's log has of one load.
type Trace struct {
	// Kept says that it is open, may be resumed, or has been confirmed and may be read through a cut.
	Kept bool
	// Gone says that the log is done with it. It is dead unless the ledger has it.
	Gone bool
	// Floor is a revision by which the ledger has had every load that has left the log for it.
	Floor int64
}

// TraceOf goes by the log's leader.
func (in *Intake) TraceOf(ctx context.Context, table string, load piece.Owner) (Trace, error) {
	return view(ctx, in.Log, func(t *Txn) (trace Trace, _ error) {
		kvs, err := t.Peek(TablePrefix+table, loadKey(table, load), InterruptedKey(table, load), batchKey(table, load), GonePrefix+string(load))
		if err != nil || kvs[0] == nil {
			return trace, err
		}
		var h Head
		err = kv.Decode(kvs[0].Value, &h)
		return Trace{Kept: kvs[1] != nil || kvs[2] != nil || kvs[3] != nil, Gone: kvs[4] != nil, Floor: h.Log.Gate.Floor}, err
	})
}

// BatchPrefix begins the keys, in a site's log, of the loads that are being merged from others.
const BatchPrefix = "batch/"

func batchKey(table string, id piece.Owner) string { return BatchPrefix + table + "/" + string(id) }
