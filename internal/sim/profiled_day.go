package sim

// This file plays the day of a profile, and lets its night's jobs read the slices, and one another's outputs.

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/slicing"
	"braid/internal/decide/waves"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/sim/profile"
)

// playDay brings the tables' loads, and returns as the last has come. It gives the longest time until a load was copied, or else the next came.
//
// Real jobs copy so many loads before the last. The first of those chooses the homes, and the earlier ones are then put there.
// Once all is copied, the next load comes without delay, since idle hours only take time to simulate.
func (k profiled) playDay(ctx context.Context, played int) (longest time.Duration) {
	k.offer = k.offers
	k.runUntil(warmUp, func() bool { return false })
	played, gap := min(played, k.Day.Loads-1), seconds(k.Day.Seconds)
	k.arrive(func(left int) bool { return left > played }, func(left int) time.Duration { return k.now - time.Duration(left-played)*gap })
	day, earlier := k.beginSeries()
	day.tend(k.pace.tick, func() bool { return false })
	for turn := played; turn > 0; turn-- {
		k.arrive(func(left int) bool { return left == turn }, func(int) time.Duration { return k.now })
		began := k.now
		k.runUntil(began+gap, func() bool { return ctx.Err() != nil || day.isCopied() })
		slog.Info("simulated a load", "left", turn, "copied_in", k.now-began, "wan_gb", k.carried()/1e9)
		longest = max(longest, k.now-began)
		k.putInPlace(earlier)
	}
	k.arrive(func(left int) bool { return left == 0 }, func(int) time.Duration { return k.now })
	return longest
}

// arrive adds those of all tables' loads that are due, by how many are left after them.
func (k profiled) arrive(isDue func(left int) bool, when func(left int) time.Duration) {
	const day = 24 * time.Hour
	at := func(days float64) int64 { return epoch.Truncate(day).Add(time.Duration(days * float64(day))).Unix() }
	for _, name := range slices.Sorted(maps.Keys(k.Day.Dates)) {
		t, all := k.tables[name], k.LoadsOf(name)
		for number, load := range all {
			if left := len(all) - 1 - number; isDue(left) {
				t.version++
				for _, site := range k.sites {
					for _, s := range t.deal(k.rng, site, k.SplitsOf(name, site.name, number)) {
						s.load, s.arrived, s.span = piece.Owner(fmt.Sprint(site.name, number)), when(left), waves.Span{From: at(load.From), To: at(load.To)}
					}
				}
			}
		}
	}
}

// A placed slice is one that no job makes. It has no parts until its family has homes.
type placed struct {
	*slice
	of    profile.Series
	bytes int64
}

// beginSeries gives each series a slice for each load that has come.
func (k profiled) beginSeries() (day *tender, earlier []placed) {
	day, families := &tender{world: k.world}, map[string]*piece.Homes{}
	for _, described := range k.Day.Series {
		if families[described.Family] == nil {
			families[described.Family] = new(piece.Homes)
		}
		s := &series{name: described.Name, table: k.tables[described.Table], days: described.Days, homes: families[described.Family]}
		byVersion := map[int64]int{}
		for _, u := range s.table.units() {
			if _, known := byVersion[u.Since]; !known {
				byVersion[u.Since], s.slices = len(earlier), append(s.slices, &slice{table: described.Table, series: s})
				earlier = append(earlier, placed{slice: s.slices[len(s.slices)-1], of: described})
			}
			one := &earlier[byVersion[u.Since]]
			one.Units, one.bytes = append(one.Units, u.Unit), one.bytes+u.Bytes
		}
		day.series = append(day.series, s)
	}
	return day, earlier
}

// putInPlace sees to the slices of the families that have one by now.
func (k profiled) putInPlace(earlier []placed) {
	made := slices.Clone(k.slices)
	for i, one := range earlier {
		like := slices.IndexFunc(made, func(s *slice) bool { return s.series == one.series })
		if like < 0 {
			like = slices.IndexFunc(made, func(s *slice) bool { return s.series.homes == one.series.homes })
		}
		if like >= 0 && !one.dropped && one.Parts == nil {
			one.Attempt = piece.Owner(fmt.Sprint("earlier", i))
			one.Parts, k.slices = k.Like(made[like].Parts, one.of, one.Attempt, float64(one.bytes)), append(k.slices, one.slice)
			one.hold(k.world)
		}
	}
}

// keepOutput makes a table of a job's output, if other jobs read it. Its parts are splits at their first sites, and also a copy of it.
func (k profiled) keepOutput(q *query) {
	for name, writer := range k.Day.Writers {
		if writer != q.Name {
			continue
		} else if q.State != ledger.Finished {
			k.violate("%s, which other jobs read, has failed: %s", q.Name, q.Reason)
			return
		}
		t := &table{name: name, version: 1}
		own := &slice{table: name, series: &series{name: name}}
		own.Attempt, own.Parts, own.Units = q.Attempt, q.manifest.Parts, []piece.Unit{{Load: q.Attempt}}
		for _, part := range q.manifest.Parts {
			if nodes := k.byName[part.Sites[0]].nodes; part.Rows > 0 {
				t.add(nodes, k.rng.IntN(len(nodes)), part.File, part.Rows).load = q.Attempt
			}
		}
		k.tables[name], k.slices = t, append(k.slices, own)
	}
}

// offers stands for driver.SliceFinder. A side reads the series that it did in the recorded run.
func (k profiled) offers(stage *piece.Stage, pins []tabledb.Pin) []job.Offer {
	offers := make([]job.Offer, len(stage.Sides))
	for side, spec := range stage.Sides {
		name := k.SeriesOf(stage.ID, side)
		if name == "" {
			continue
		}
		sizes, pin := map[piece.Unit]int64{}, pins[slices.IndexFunc(pins, func(p tabledb.Pin) bool { return p.Table == spec.Scan.Table })]
		for _, s := range k.tables[pin.Table].pinned(pin.Version, nil) {
			if sizes[s.unit()] += 0; k.Scans(stage.ID, side, s.File) {
				sizes[s.unit()] += s.Size
			}
		}
		offer, stored := job.NewOffer(slicing.Recipe{}), slices.Repeat(piece.Stored{"copied"}, len(spec.Scan.Columns))
		for unit, size := range sizes {
			offer.Pin(unit, size, piece.FilterMatch{})
		}
		for _, s := range k.slices {
			if s.series.name == name && !s.dropped && slicing.Covered([]piece.Slice{s.Slice}, sizes) > 0 {
				offer.Slices = append(offer.Slices, job.Published{Slice: s.Slice, Parts: s.Parts, Stored: stored})
			}
		}
		offers[side] = offer
	}
	return offers
}
