package tabledb

// This file lets one write change the partitions of any number of loads.
//
// A drop or a replacement must be one version of its table. But a load's record is kilobytes of statistics, and a write may
// have only a few megabytes. So once a write has rewritten a megabyte of records, it leaves the rest as they are, and puts their new
// partitions in the table's head. Everyone who reads the table lays those over the records, and Tidy copies them there, some at a time.
//
// Whoever writes a record next has read it with its amendment, which therefore lapses.

import (
	"context"
	"reflect"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// rewrittenAtOnce, in bytes, is about what the slowest link carries well within a try.
const RewrittenAtOnce = 1 << 20

// An amendment has a load's partitions, until its record is written after that version of the table.
type amendment struct {
	_          struct{}    `was:"array"`
	Load       piece.Owner `cbor:"1,keyasint"`
	Version    int64       `cbor:"2,keyasint"`
	Partitions []Partition `cbor:"3,keyasint"`
}

// putPartitions writes a committed load whose partitions have changed. The table's head must be written afterwards.
func (t *Txn) putPartitions(load Load) {
	if t.Rewritten > RewrittenAtOnce {
		t.amended = append(t.amended, amendment{Load: load.ID, Partitions: load.Partitions})
		t.Replaces(load.key, reflect.TypeFor[Load]())
		return
	}
	before := len(t.Writes)
	t.Put(load.key, load)
	for _, write := range t.Writes[before:] {
		t.Rewritten += len(write.ValueBytes())
	}
}

// withAmendments moves those of the transaction into the head.
func (t *Txn) withAmendments(h Head) Head {
	again := map[piece.Owner]bool{}
	for i, a := range t.amended {
		again[a.Load], t.amended[i].Version = true, h.Version
	}
	h.Amendments = append(slices.DeleteFunc(slices.Clone(h.Amendments), func(a amendment) bool { return again[a.Load] }), t.amended...)
	t.amended = nil
	return h
}

// amend lays the head's amendments over the loads, and forgets those that have lapsed.
func (h *History) amend(read *core.Mirror[*Load]) {
	h.Amendments = slices.DeleteFunc(h.Amendments, func(a amendment) bool {
		i, found := h.placeOf(a.Load)
		return !found || read.Records[h.Committed[i].key].Written > a.Version
	})
	for _, a := range h.Amendments {
		i, _ := h.placeOf(a.Load)
		r := read.Records[h.Committed[i].key]
		r.Value = new(*r.Value) // the record stays as it is stored
		h.Committed[i].Partitions = a.Partitions
	}
}

// SettleAmendments copies a table's amendments into its loads' records, which also tells their sites of the change.
func (l *Ledger) SettleAmendments(ctx context.Context, table string) (err error) {
	for more := true; more && err == nil; {
		err = l.update(ctx, func(t *Txn) error {
			h, err := t.History(table)
			if more = false; err != nil || len(h.Amendments) == 0 {
				return err
			}
			for _, a := range h.Amendments {
				load, _ := h.Load(a.Load)
				t.putPartitions(load)
			}
			h.Amendments, more = nil, len(t.amended) > 0
			t.extend(h.Head)
			return nil
		})
	}
	return err
}
