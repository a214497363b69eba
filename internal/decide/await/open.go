package await

// This file keeps a date open at a site that delivers piece by piece. Some of the date's rows then say nothing of the rest, so
// it is whole only once the site shows rows beyond it, or says so. See journal/watermarks.md.

import (
	"maps"
	"math"
	"slices"
	"time"

	"braid/internal/base/period"
)

const (
	// ManyDeliveries of one date are a stream or a loop. Two may be a load and a file that it forgot.
	ManyDeliveries = 3
	// witnesses is how many rows it takes to show that a site has come to some time. One may be from a wrong clock.
	witnesses = 2
)

// A Delivery is what one load, or one listing of attached files, brought to a partition.
type Delivery struct {
	Partition string
	// Load is the same for what came together, and higher for what came later.
	Load    int64
	Arrived time.Time
	Rows    int64
	// Of counts the partition's deliveries so far, if a listing has found several.
	Of int
	// IsListed says that a listing found it. Only Of counts then, since braid lists whenever it has a use for that.
	IsListed bool
	// Corrects says that it took the place of other rows, and so is no further piece.
	Corrects bool
}

// An arrival says how a site's rows of one period came.
type arrival struct {
	period period.Period
	rows   int64
	// pieces is the most deliveries that any of its labels took. A site may load each region at once, and in a command of its own.
	pieces int
	// load is one of those.
	load int64
}

// arrivalsBy sums up a site's deliveries by date, and by the partitions' own periods. Both are in order.
func arrivalsBy(deliveries []Delivery, periods map[string]period.Period, columns period.Columns) (dates, parts []arrival) {
	deliveries = slices.DeleteFunc(slices.Clone(deliveries), func(d Delivery) bool { _, dated := periods[d.Partition]; return !dated })
	ownPeriod := func(d Delivery) period.Period { return periods[d.Partition] }
	dateOf := func(d Delivery) period.Period {
		p := periods[d.Partition]
		if lengthOf(p) < day {
			p = period.Period{Start: p.Start.Truncate(day), End: p.Start.Truncate(day).Add(day)}
		}
		return p
	}
	labels := recurringLabels(deliveries, periods, columns)
	return sumUp(deliveries, labels, dateOf), sumUp(deliveries, labels, ownPeriod)
}

// recurringLabels gives the rest of each delivery's name. It gives "" for one that only a single period has among several, as batch=1754 is.
func recurringLabels(deliveries []Delivery, periods map[string]period.Period, columns period.Columns) (labels []string) {
	firstSeen, recurs, starts := map[string]time.Time{}, map[string]bool{}, map[time.Time]bool{}
	for _, d := range deliveries {
		label, start := withoutColumns(d.Partition, columns), periods[d.Partition].Start
		if _, seen := firstSeen[label]; !seen {
			firstSeen[label] = start
		}
		labels, recurs[label], starts[start] = append(labels, label), recurs[label] || !start.Equal(firstSeen[label]), true
	}
	for i, label := range labels {
		if len(starts) > 1 && !recurs[label] {
			labels[i] = ""
		}
	}
	return labels
}

// sumUp counts only the pieces that came while a period was the site's newest. A nightly load may bring stragglers of the days before.
func sumUp(deliveries []Delivery, labels []string, periodOf func(Delivery) period.Period) (arrivals []arrival) {
	byStart := map[time.Time][]int{}
	for i, d := range deliveries {
		byStart[periodOf(d).Start] = append(byStart[periodOf(d).Start], i)
	}
	passed := int64(math.MaxInt64) // the first load that showed a later period
	for _, start := range slices.Backward(slices.SortedFunc(maps.Keys(byStart), time.Time.Compare)) {
		a, loads, first := arrival{}, map[string][]int64{}, passed
		for _, i := range byStart[start] {
			d, own := deliveries[i], loads[labels[i]]
			if !d.Corrects && !d.IsListed && d.Load < passed && len(own) < ManyDeliveries && !slices.Contains(own, d.Load) {
				loads[labels[i]] = append(own, d.Load)
			}
			if !start.After(d.Arrived.Add(farthestZone)) {
				first = min(first, d.Load)
			}
			a = arrival{periodOf(d), a.rows + d.Rows, max(a.pieces, len(loads[labels[i]]), d.Of), d.Load}
		}
		arrivals, passed = append(arrivals, a), first
	}
	slices.Reverse(arrivals)
	return arrivals
}

// comesInPieces judges the last of some periods, by itself and by the one before. That one shows it even when the last has had only its first piece.
func comesInPieces(arrivals []arrival) bool {
	return slices.ContainsFunc(arrivals[max(0, len(arrivals)-2):], arrival.isInPieces)
}

func (a arrival) isInPieces() bool { return a.pieces >= ManyDeliveries }

// openPeriods finds the periods to which sites may still add. Offset is that of the job's zone.
type openPeriods struct {
	*Calendar
	offset time.Duration
}

// shown leaves out of a site's periods those that only a wrong clock may have given: any that has not begun anywhere, and a last one
// with a single row after those that came in pieces.
func (o openPeriods) shown(arrivals []arrival) []arrival {
	for len(arrivals) > 1 && arrivals[len(arrivals)-1].period.Start.After(o.now.Add(farthestZone)) {
		arrivals = arrivals[:len(arrivals)-1]
	}
	if last := len(arrivals) - 1; last > 0 && arrivals[last].rows < witnesses && comesInPieces(arrivals[:last]) {
		return arrivals[:last]
	}
	return arrivals
}

// openAt gives the time in which a site may still deliver rows, though it has some of that date. It is empty if there is none.
func (o openPeriods) openAt(site history) (open period.Period) {
	dates, parts := o.shown(site.dates), o.shown(site.parts)
	if len(dates) == 0 {
		return open
	}
	date, last := dates[len(dates)-1].period, parts[len(parts)-1].period
	// A writer that has said nothing for so long has been replaced by one that never does.
	saysSo := site.Through.Before(date.End) && (site.Through.After(date.Start) || site.WriterStates && date.Start.Sub(site.Through) < lately)
	switch {
	case saysSo:
		open.Start = site.Through
	case comesInPieces(parts), o.mayBeAStream(site, parts):
		open.Start = last.Start
	case comesInPieces(dates):
		open.Start = last.End
	default:
		return open
	}
	open.End = later(date.End, site.parts[len(site.parts)-1].period.End)
	if open.End.After(o.now.Add(farthestZone + day)) {
		open.End = date.End
	}
	return open
}

// mayBeAStream is for a site whose newest period came together with the one before, as in a first listing, which shows nothing of
// how it delivers. That is taken for piece by piece if another site has later rows, which came so or are of a day that is not over.
func (o openPeriods) mayBeAStream(site history, parts []arrival) bool {
	last := len(parts) - 1
	return site.ByRowTime && last > 0 && parts[last].load == parts[last-1].load && slices.ContainsFunc(o.sites, func(other history) bool {
		from := parts[last].period.End
		if !comesInPieces(other.parts) {
			from = later(from, o.now.Truncate(day))
		}
		return other.Name != site.Name && other.ByRowTime && other.activeIn(from, o.now)
	})
}

// neededOf lists the open periods that a job waits for. One with an upper bound waits for a day even before it is over, since the site's
// may end sooner than UTC's. One without asks for what has come, and waits only for a stream that has lately fallen behind.
func (o openPeriods) neededOf(site history, n need) (needed []period.Period) {
	open, over, dates := o.openAt(site), o.overBy(site, o.offset), o.shown(site.dates)
	isRecentStream := len(dates) > 1 && dates[len(dates)-2].isInPieces() && o.now.Sub(open.End) < lately
	if !open.End.After(open.Start) || !n.bounded && !isRecentStream {
		return nil
	}
	for _, l := range o.layouts {
		for _, periods := range [][]period.Period{l.loaded, l.unloaded} {
			needed = append(needed, keep(periods, func(p period.Period) bool {
				isDue := !p.End.After(over) || n.bounded && lengthOf(p) == day
				return overlapping(open)(p) && site.hasLayout(l) && isDue && n.filter.passes(p) && !site.hasSealed(p)
			})...)
		}
	}
	return needed
}

// hasLayout reports whether the site's newest partition is named in that way.
func (h history) hasLayout(l layout) bool {
	return shapeOf(h.parts[len(h.parts)-1].period) == shapeOf(l.like)
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
