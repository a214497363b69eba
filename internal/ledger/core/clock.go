package core

// This file keeps a machine whose clock is behind from making something expire as soon as it is written.
//
// Expiry compares a record's time with one that most sites agree on (keep.Now), so no one clock can be ahead there. But the
// record's own time comes from whichever node wrote it. So the ledger holds a time, about a minute old, that no one
// clock can have held back, and no record that expires is given an earlier one.

import (
	"context"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

// A Clock is the latest that the time may have been when it was written, going by most clocks.
type Clock struct {
	At time.Time `cbor:"At"`
	// Sites are all that the cluster had then.
	Sites []piece.Site `cbor:"Sites"`
}

// SetClock may also move the time back, so that one which was wrong does not last.
func (l *Ledger) SetClock(ctx context.Context, c Clock) error {
	return l.update(ctx, func(t *Txn) error {
		t.Put(clockKey, c)
		return nil
	})
}

// Clock is zero until it has been set.
func (l *Ledger) Clock(ctx context.Context) (Clock, error) { return view(ctx, l, (*Txn).clock) }

// clock guards nothing, since an earlier value does nearly as well.
func (t *Txn) clock() (c Clock, err error) {
	kvs, err := t.Peek(clockKey)
	if err != nil || kvs[0] == nil {
		return c, err
	}
	err = kv.Decode(kvs[0].Value, &c)
	return c, err
}

// Stamp is the time for a record that will expire by it: this node's, unless the ledger's is later.
func (t *Txn) Stamp(own time.Time) (time.Time, error) {
	c, err := t.clock()
	if c.At.After(own) {
		own = c.At
	}
	return own.UTC(), err
}

// CheckedTime compares this node's clock with others, and gives Latest. Unless most of those that could be read agree, that may be ahead.
func CheckedTime(ctx context.Context, l *Ledger) (now time.Time, agreed bool) {
	err := l.CheckClock(ctx)
	last := l.ClusterClock.last.Load()
	return l.Latest(), err == nil && (last == nil || last.Agreed)
}
