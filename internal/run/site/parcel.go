package site

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"braid/internal/base/codec"
	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/run/wan"
	"braid/internal/storage/store"
)

// This file is the two ends of a link: a node sends a file with its label, and
// the node that it arrives at announces it as if it had made it.

func (w *Worker) send(ctx context.Context, t lead.Task, borrower piece.Owner, carried *atomic.Int64) error {
	if w.carrier.Stats()[t.To].Down { // and so not worth a fetch
		return fmt.Errorf("%w to %s: %w", errThere, t.To, wan.ErrDown)
	}
	if _, err := w.gather(ctx, &t, borrower, t.Inputs); err != nil {
		return err
	}
	parcel := wan.Parcel{Hold: store.Hold{Owner: t.Owner, File: t.Inputs[0].File, Durable: t.Durable}, To: t.To, Rank: t.Rank, Seq: t.Seq, Again: t.Again}
	parcel.Carried = carried
	var err error
	if t.Product != nil { // a copy of a published part has no label
		// The parcel names its owner and its file already.
		product := lead.Product{Label: t.Product.Label, Rows: t.Product.Rows, Sum: t.Product.Sum, Recipe: t.Product.Recipe, Slices: t.Product.Slices}
		product.Label.Attempt, parcel.Urgent = "", product.Label.Kind == lead.Verdict
		if l := product.Label; profiling() {
			parcel.About = fmt.Sprintf("%v/%d/%d", l.Of, l.Group, uint64(l.Cover))
		}
		parcel.Label, err = codec.Wire.Marshal(product)
	}
	if err == nil {
		err = w.carrier.Send(ctx, parcel)
	}
	if err != nil {
		return fmt.Errorf("%w to %s: %w", errThere, t.To, err)
	}
	return nil
}

// arrived announces a parcel. One without a label is a kept output's new copy.
func (w *Worker) arrived(p wan.Parcel) {
	var product lead.Product
	if len(p.Label) == 0 {
		return
	}
	err := codec.Wire.Unmarshal(p.Label, &product)
	if err = cmp.Or(err, product.Check()); err != nil {
		slog.Warn("read a parcel's label", "file", p.Hash, "err", err)
		return
	}
	product.File, product.Label.Attempt = p.File, p.Owner
	w.announce(product)
	wake(w.inventory.kick)
}

// findInSite fetches a file that another site offers, if a node of this site has
// it. Whatever goes wrong, the file crosses the link instead.
func (w *Worker) findInSite(ctx context.Context, h store.Hold) {
	asking, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	holders, err := Locate(asking, w.mesh, w.mesh.Self().Site(), []piece.Hash{h.Hash})
	if err != nil || len(holders) != 1 || len(holders[0]) == 0 {
		return
	}
	fetching, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	err = w.store.Fetch(fetching, w.mesh, h, holders[0])
	slog.Debug("an offered file is at this site already", "owner", h.Owner, "bytes", h.Size, "err", err)
}
