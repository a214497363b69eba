package tabledb

// This file keeps a site's batches in its log, from before their first file is stored until they have been published or passed over.
//
// A batch is only another way to publish or to read its members, so nothing is lost if it is never used.

import (
	"context"
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

// BatchPrefix is followed by a table's id and a batch's.
const BatchPrefix = "batch/"

func batchKey(table string, id piece.Owner) string { return BatchPrefix + table + "/" + string(id) }

// A Batched stands for some of the loads in a site's log.
type Batched struct {
	ID piece.Owner `cbor:"1,keyasint"`
	// Members are their positions, in order.
	Members []piece.Position `cbor:"2,keyasint"`
	// Load is nil until it has been stored.
	Load *Load `cbor:"3,keyasint,omitempty"`
}

// MayBeRead reports whether a job can read it in the place of its members. One of disk format 13 is signed only as it is published.
func (b Batched) MayBeRead() bool { return b.Load != nil && len(b.Load.Signature.Certificate) > 0 }

// Batches is a node's handle on them.
type Batches struct{ *Intake }

// List goes by the log's leader.
func (bs Batches) List(ctx context.Context, table string) ([]Batched, error) {
	return view(ctx, bs.Log, func(t *Txn) ([]Batched, error) { return BatchesIn(t.Txn, table) })
}

// BatchesIn is List within a transaction on the log.
func BatchesIn(t *kv.Txn, table string) (all []Batched, _ error) {
	kvs, err := t.List(BatchPrefix + table + "/")
	for _, stored := range kvs {
		var b Batched
		if err := kv.Decode(stored.Value, &b); err != nil {
			return nil, err
		}
		if b.Load != nil {
			b.Load.key = loadKey(table, b.ID)
		}
		all = append(all, b)
	}
	return all, err
}

// Make merges loads of the log that are alike. The table must be no older than they are.
func (bs Batches) Make(ctx context.Context, splice Splicer, h History, loads []Load) error {
	b := Batched{ID: LoadID(h.Id, h.Version)}
	for _, load := range loads {
		b.Members = append(b.Members, load.Positions.Last)
	}
	if err := bs.put(ctx, h.Id, b); err != nil {
		return err
	}
	made, err := Merges{bs.Ledger, splice}.build(ctx, h, b.ID, loads, func(piece.Owner) bool { return true })
	if err != nil {
		return err
	}
	b.Load, made.Listing, made.key = &made.Load, made.draft.listing(), loadKey(h.Id, b.ID)
	made.Signature = bs.Ledger.Self.Sign(made.statement())
	return bs.put(ctx, h.Id, b)
}

func (bs Batches) put(ctx context.Context, table string, b Batched) error {
	return bs.Log.update(ctx, func(t *Txn) error {
		if begun, err := t.Get(batchKey(table, b.ID), new(Batched)); err != nil {
			return err
		} else if !begun && b.Load != nil {
			return fmt.Errorf("the loads of a batch were published meanwhile: it has %w", core.ErrChanged)
		}
		t.Put(batchKey(table, b.ID), b)
		return nil
	})
}

// TrimBatches ends the batches that can no longer be published, whether or not they have been. The change must raise the gate's
// Floor to where the ledger has that position. It spares those in the spans that jobs read.
func TrimBatches(t *kv.Txn, table string, published piece.Position, held ...Span) (ended []piece.Owner, _ error) {
	all, err := BatchesIn(t, table)
	for _, b := range all {
		isHeld := func(s Span) bool { return s.Has(b.Members[0]) && s.Has(b.Members[len(b.Members)-1]) }
		if b.Members[0] <= published && !slices.ContainsFunc(held, isHeld) {
			t.Delete(batchKey(table, b.ID))
			ended = append(ended, b.ID)
		}
	}
	return ended, err
}

// WithBatches puts batches in the place of their members among a log's unpublished loads. It stops after so many loads, or as soon after
// as leaves no member of a batch behind, and also gives the last position that it has then covered.
func WithBatches(loads []Load, batches []Batched, most int) (mixed []Load, upTo piece.Position) {
	free, byFirst := map[piece.Position]bool{}, map[piece.Position]*Load{}
	for _, load := range loads {
		free[load.Positions.Last] = true
	}
	for _, b := range batches {
		if b.Load != nil && !slices.ContainsFunc(b.Members, func(p piece.Position) bool { return !free[p] }) {
			byFirst[b.Members[0]] = b.Load
			for _, p := range b.Members {
				free[p] = false
			}
		}
	}
	for _, load := range loads {
		at := load.Positions.Last
		if len(mixed) >= most && at > upTo {
			break
		} else if batch := byFirst[at]; batch != nil {
			mixed, upTo = append(mixed, *batch), max(upTo, batch.Positions.Last)
		} else if free[at] {
			mixed, upTo = append(mixed, load), max(upTo, at)
		}
	}
	return mixed, upTo
}
