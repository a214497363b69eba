package keep

// This file keeps copies by key within a site's space. A copy's newest rows serve most jobs, so it gives up its oldest before it is evicted.

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"braid/internal/ledger"
)

const (
	// Copies shrink to shrinkMargin of what would fit, or the next slice would overfill the site again.
	shrinkMargin = 0.9
	// They are evicted like any series if less than leastKept of them fits.
	leastKept = 0.25
)

// fitCopies takes the bytes that slices may still take here, which are negative if they take too many.
// It gives them as they will be once the slicer has dropped what the copies have no room for.
func (k *sliceKeeper) fitCopies(ctx context.Context, tenants []*tenant, left int64, now time.Time) (_ int64, err error) {
	var held int64
	for _, t := range tenants {
		if t.Copy != nil {
			held += t.bytes
		}
	}
	fits := float64(held+left) / float64(max(held, 1))
	shrinks, isDue := left < 0 && fits >= leastKept, now.Sub(k.shrunkAt) >= deletedWithin
	for _, t := range tenants {
		switch by := t.Room.Site; {
		case t.Copy != nil && t.bytes > 0 && shrinks && isDue:
			room := int64(shrinkMargin * fits * float64(min(t.everywhere, cmp.Or(t.Room.Bytes, t.everywhere))))
			k.shrunkAt, err = now, errors.Join(err, k.setRoom(ctx, t, ledger.Eviction{Site: k.site, Bytes: max(room, 1)}))
		case by == k.site && isDue && left > held && t.Evicted.Site == "", by != "" && k.isRemoved(by):
			err = errors.Join(err, k.setRoom(ctx, t, ledger.Eviction{}))
		}
	}
	if shrinks {
		left = 0
	}
	return left, err
}

func (k *sliceKeeper) setRoom(ctx context.Context, t *tenant, room ledger.Eviction) error {
	slog.Info("the room for a copy changes", "table", t.Table, "bytes", room.Bytes)
	_, err := ledger.SlicesOf(k.Ledger).Update(ctx, t.Recipe, func(s *ledger.Series) { s.Room = room })
	return err
}
