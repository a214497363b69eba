package tabledb

// This file records how far each site has delivered a table. Package await decides what follows from that.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/await"
	"braid/internal/ledger/core"
)

// farthestThrough lets a site that has closed for the day, in any time zone, vouch for the rest of it. A mistyped year would release every job for good.
const farthestThrough = 2 * wholeDay

// A Watermark says how to tell up to which time each site has delivered a table's rows.
type Watermark struct {
	// Column holds each row's time. It is empty if none has been declared.
	Column string `cbor:"1,keyasint,omitempty"`
	// ByRows says that rows come in the order of their times, give or take Lateness. Otherwise each site must state its watermark.
	ByRows   bool          `cbor:"2,keyasint,omitempty"`
	Lateness time.Duration `cbor:"3,keyasint,omitempty"`
}

// WaitsByPartitions reports whether the names of the table's partitions decide which sites are late.
func (d Declaration) WaitsByPartitions() bool { return !d.Irregular && d.Watermark.Column == "" }

// DeliveredThrough records that this site has delivered every row whose time is before through. Unlike a seal, that shuts out no load.
// An earlier time than the last changes nothing, so an old night's script may run again.
func (in *Intake) DeliveredThrough(ctx context.Context, table string, through time.Time) error {
	if through.Sub(in.Ledger.Latest()) > farthestThrough {
		return fmt.Errorf("%w: %s is more than two days ahead; give a time that has come, or seal the dates that will have no rows", core.ErrInvalid, through.Format(time.DateTime))
	}
	return in.about(table).deliver(ctx, func(t *LogTxn, h History) error {
		if through.After(h.Through[in.Site()]) {
			t.putEvent(Event{Through: through.UTC()})
		}
		return nil
	})
}

// withThrough copies the times, with another for one site. Zero leaves that site out.
func withThrough(all map[piece.Site]time.Time, site piece.Site, through time.Time) map[piece.Site]time.Time {
	all = maps.Collect(maps.All(all))
	if all[site] = through; through.IsZero() {
		delete(all, site)
	}
	return all
}

// StatedThrough is for a table without a declared watermark. It gives the latest time before which a site, or every sink of its
// Iceberg table, has said that it has delivered everything.
func StatedThrough(t Table, site piece.Site) time.Time {
	return slices.MaxFunc([]time.Time{t.Through[site], slowestSink(t, site).Reached}, time.Time.Compare)
}

// slowestSink is zero if no writer of the site's Iceberg table reports its progress.
func slowestSink(t Table, site piece.Site) (slowest await.Sink) {
	at, _ := t.Attachment(site)
	sinks := at.Snapshot.KnownSinks()
	for _, name := range slices.Sorted(maps.Keys(sinks)) {
		if slowest.Reached.IsZero() || sinks[name].Before(slowest.Reached) {
			slowest = await.Sink{Name: name, Reached: sinks[name].UTC()}
		}
	}
	return slowest
}

// IsVouchedFor reports whether a watermark may say that a site's dates are whole, whatever partitions it has.
func IsVouchedFor(t Table, site piece.Site) bool {
	return t.Watermark.Column != "" || !t.Through[site].IsZero()
}
