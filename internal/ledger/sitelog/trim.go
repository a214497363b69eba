package sitelog

// This file deletes from the log what the ledger has.

import (
	"context"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

// Trim deletes the records that a grant had published, but for the loads and batches in the spans that jobs read.
func (p *Publisher) Trim(ctx context.Context, id string, g tabledb.Grant, held ...tabledb.Span) error {
	table, err := p.ledger.Table(ctx, id, g.Written)
	if err != nil {
		return err
	}
	return p.log.Change(ctx, id, func(t *tabledb.LogTxn) error {
		tail, err := t.Tail()
		if err != nil {
			return err
		}
		head := tail.LogHead
		head.Events = tabledb.Except(head.Events, func(e tabledb.Event) bool { return e.At <= g.Published })
		var ended []piece.Owner
		for _, load := range unheld(tail.Within(tabledb.Span{End: g.Published}), held) {
			t.Trim(*load)
			if _, published := table.Load(load.ID); !published { // but in a batch
				ended = append(ended, load.ID)
			}
			head.Gate.Trimmed = max(head.Gate.Trimmed, load.Positions.Last)
		}
		batches, err := tabledb.TrimBatches(t.Txn.Txn, table.Id, g.Published, held...)
		if err != nil {
			return err
		}
		head.Gate.MergedBefore = tabledb.NoteMerged(t.Txn.Txn, table.Id, head.Gate.MergedBefore, append(ended, batches...))
		if len(t.Writes) > 0 || len(head.Events) < len(tail.Events) {
			head.Gate = following(head.Gate, g)
			tabledb.ForgetExpired(t.Txn.Txn, table.Head)
			t.PutHead(tail.Name, head)
		}
		return nil
	})
}

// unheld gives the first loads that lie in none of the spans.
func unheld(loads []tabledb.Load, held []tabledb.Span) (free []*tabledb.Load) {
	for i := 0; i < len(loads) && len(free) < trimmedAtOnce; i++ {
		if !slices.ContainsFunc(held, func(s tabledb.Span) bool { return s.Has(loads[i].Positions.Last) }) {
			free = append(free, &loads[i])
		}
	}
	return free
}

// trimmedAtOnce is several minutes of the busiest site's loads.
const trimmedAtOnce = 8192
