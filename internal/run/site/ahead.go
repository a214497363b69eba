package site

import (
	"context"
	"slices"
	"time"

	"braid/internal/base/codec"
	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/decide/order"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// This file is for attempts whose orders come before the ledger has their job (ledger/ahead.go).

// disownAfter is a little longer than a node tries to record a job.
const disownAfter = 20 * time.Second

// noteUnrecorded keeps the pins that such orders bring, and sees to it that the attempt ends if its job is never recorded.
// Every site does so, since the driver may have gone with the node that took the submission.
func (t *leadership) noteUnrecorded(o order.Orders) {
	var start ledger.HeadStart
	if o.Unrecorded == nil || codec.Wire.Unmarshal(o.Unrecorded, &start) != nil {
		return
	}
	if _, known := t.unrecorded.Swap(o.Attempt, start); !known {
		go t.disown(o.Attempt)
	}
}

// noteUnknown does the same for an owner that the ledger has not heard of. The lead that had its orders may have gone.
func (t *leadership) noteUnknown(owner piece.Owner) {
	if !ledger.WasSubmittedTo(t.ledger, owner) {
		return
	}
	if _, known := t.unrecorded.LoadOrStore(owner, nil); !known {
		go t.disown(owner)
	}
}

func (t *leadership) disown(attempt piece.Owner) {
	defer t.sweeper.askAfter(attempt, sweepEvery)
	defer t.unrecorded.Delete(attempt)
	for pause := disownAfter; ctxtime.Sleep(t.ctx, pause); pause = sweepEvery {
		ctx, cancel := context.WithTimeout(t.ctx, lookUpLimit)
		err := ledger.Disown(ctx, t.ledger, attempt)
		if cancel(); err == nil {
			return
		}
	}
}

// withReading completes the pin of an output, if the attempt's orders have said where that is read.
// It refuses such orders if this site knows of a residency rule that they do not go by.
func (t *leadership) withReading(ctx context.Context, attempt piece.Owner, pin tabledb.Pin) (tabledb.Pin, error) {
	told, _ := t.unrecorded.Load(attempt)
	start, ahead := told.(ledger.HeadStart)
	if !ahead {
		return pin, nil
	}
	if i := slices.IndexFunc(start.Pin, func(p tabledb.Pin) bool { return p.Table == pin.Table && p.Version == pin.Version }); i >= 0 {
		pin = start.Pin[i]
	}
	return pin, start.Check(ctx, t.ledger)
}
