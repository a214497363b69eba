package tabledb

// This file tells package await what each site has shown of a table that has watermarks.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/decide/await"
)

// recentSightings is from how many of a site's newest loads the times are read in any case. An older one counts only if it has later rows, as after a backfill.
const recentSightings = 256

// CheckWatermark fails if the table has columns, and its watermark's is not a date or a timestamp among them.
func CheckWatermark(t Table) error {
	if _, found := watermarkColumn(t); found || t.Watermark.Column == "" || len(t.Columns) == 0 {
		return nil
	}
	return fmt.Errorf("table %s has no column %q that is a date or a timestamp, as its watermark's must be", t.Name, t.Watermark.Column)
}

func watermarkColumn(t Table) (piece.Column, bool) {
	i := slices.IndexFunc(t.Columns, func(c piece.Column) bool {
		return strings.EqualFold(c.Name, t.Watermark.Column) && piece.IsTimeType(c.Type)
	})
	if i < 0 {
		return piece.Column{}, false
	}
	return t.Columns[i], true
}

// WatermarksOf gives those of the sites that feed a table, if it is declared to have any. Sites that have been removed are among them.
func WatermarksOf(t Table) (w await.Watermarks) {
	if t.Watermark.Column == "" {
		return w
	}
	column, _ := watermarkColumn(t)
	w.Column, w.ByRows, w.Lateness = t.Watermark.Column, t.Watermark.ByRows, t.Watermark.Lateness
	w.Local, w.Dates = !piece.IsInstantType(column.Type), column.Type == "DATE"
	byOrigin, dates := map[piece.Site][]*Load{}, watermarkDates(t)
	for i := range t.Loads {
		byOrigin[t.Loads[i].Origin()] = append(byOrigin[t.Loads[i].Origin()], &t.Loads[i])
	}
	for _, site := range feedersOf(t, byOrigin) {
		newest := newestPartition(t, site, dates)
		w.Add(site, await.Stream{
			Stated: t.Through[site], Sealed: sealedPeriods(t, site), Sink: slowestSink(t, site), Newest: newest,
			Extents: extentsOf(byOrigin[site], column.Name, dates, newest),
			Rows:    sightingsOf(byOrigin[site], column.Name, dates), Open: openLoadsAt(t, site, dates),
		})
	}
	return w
}

// feedersOf lists the declared sites or, if there are none, all that have shown that they deliver the table.
func feedersOf(t Table, byOrigin map[piece.Site][]*Load) []piece.Site {
	sites := slices.Clone(t.Sites)
	if len(sites) == 0 {
		sites = slices.Concat(slices.Collect(maps.Keys(byOrigin)), slices.Collect(maps.Keys(t.Through)), slices.Collect(maps.Keys(t.LastDropped)), slices.Collect(maps.Keys(t.Retention.Began)))
		for _, at := range t.Attachments {
			sites = append(sites, at.Site)
		}
		for _, seal := range t.Seals {
			sites = append(sites, seal.Site)
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// watermarkDates gives the columns of the partitions' date. Of two dates it takes the declared one, or else one that is made of the watermark's column.
func watermarkDates(t Table) period.Columns {
	typical := typicalLoads(t)
	var names []string
	for _, load := range typical[max(0, len(typical)-recentSightings):] {
		names = append(names, PartitionNames(load.Partitions)...)
	}
	usual := period.ColumnsOf(names)
	isOwn := func(column string) bool {
		return strings.EqualFold(column, t.Date) || t.Date == "" && strings.EqualFold(cmp.Or(RangedColumn(t.Columns, column), column), t.Watermark.Column)
	}
	if len(names) > 0 && !slices.ContainsFunc(usual, isOwn) {
		for term := range strings.SplitSeq(names[len(names)-1], "/") {
			if p, dated := period.Parse(term); dated && isOwn(p.Columns()[0]) {
				return p.Columns()
			}
		}
	}
	return usual
}

func sealedPeriods(t Table, site piece.Site) (sealed []period.Period) {
	for _, seal := range t.Seals {
		if seal.Site != site {
			continue
		}
		if p, dated := period.Parse(seal.Partition); dated && (t.Date == "" || p.Columns().Has(t.Date)) {
			sealed = append(sealed, p)
		}
	}
	return sealed
}

// newestPartition is zero for partitions that are named after an instant, such as the start of an export, since those bound no rows.
func newestPartition(t Table, site piece.Site, dates period.Columns) await.Dated {
	var dated []await.Dated
	known := map[string]period.Period{}
	for _, load := range typicalLoads(t) {
		for i := 0; load.Origin() == site && i < len(load.Partitions); i++ {
			part := load.Partitions[i]
			p, seen := known[part.Name]
			if !seen {
				p, _ = dates.Parse(part.Name)
				known[part.Name] = p
			}
			if part.HasTrueRows() && p.End.Sub(p.Start) >= time.Minute {
				dated = append(dated, await.Dated{Period: p, Rows: part.TrueRows(), Arrived: receivedAt(&load)})
			}
		}
	}
	return await.NewestOf(dated)
}

func receivedAt(load *Load) time.Time { return cmp.Or(load.Committed, load.Began) }

// sightingsOf reads up to three rows' times from each load's bounds. Those still count rows that have left the load, so
// a time in them counts only while its partition is there.
func sightingsOf(loads []*Load, column string, dates period.Columns) (rows []await.Sighting) {
	latest, read := "", 0
	for _, whole := range slices.Backward(loads) {
		// A fold's bounds cover those of its members, so most folds need not be taken apart.
		if read >= recentSightings && statsOf(whole, column).Max <= latest {
			continue
		}
		for _, load := range slices.Backward(Unfolded([]Load{*whole})) {
			stats := statsOf(&load, column)
			if read++; read > recentSightings && stats.Max <= latest {
				continue
			}
			second := stats.SecondLatest(load.Splits.Rows)
			texts := []string{stats.Max, second, stats.Min}[:max(0, min(3, load.Splits.Rows-stats.Nulls))]
			if stats.Inexact {
				texts = texts[:min(2, len(texts))]
			}
			for _, text := range texts {
				at, ok := timeOfBound(text)
				if !ok || !isWhole(&load) && !hasPartitionAt(&load, at, dates) {
					continue
				}
				rows = append(rows, await.Sighting{Time: at, Arrived: receivedAt(&load), Version: load.FirstVersion()})
				if text == second && !at.After(receivedAt(&load)) {
					latest = max(latest, second)
				}
			}
		}
	}
	return rows
}

// extentsOf compares the rows of each recent load with its partitions, unless some have left it.
func extentsOf(loads []*Load, column string, dates period.Columns, newest await.Dated) (extents []await.Extent) {
	known := map[string]period.Period{}
	for _, load := range loads {
		var e await.Extent
		for _, part := range load.Partitions {
			p, seen := known[part.Name]
			if !seen {
				p, _ = dates.Parse(part.Name)
				known[part.Name] = p
			}
			if !part.HasTrueRows() {
				continue
			} else if p.End.Sub(p.Start) < time.Minute { // such a name bounds no rows
				e = await.Extent{}
				break
			}
			if e.First.Name == "" || p.Start.Before(e.First.Start) {
				e.First = p
			}
			if p.End.After(e.Last.End) {
				e.Last = p
			}
		}
		if e.First.Name == "" || !newest.IsRecent(e.Last) {
			continue
		}
		stats := statsOf(load, column)
		from, hasFrom := timeOfBound(stats.Min)
		to, hasTo := timeOfBound(stats.Max)
		if e.From, e.To = from, to; hasFrom && hasTo && !stats.Inexact && isWhole(load) {
			extents = append(extents, e)
		}
	}
	return extents
}

func isWhole(load *Load) bool { return load.isWholeUnit || load.Sum().Rows >= load.Splits.Rows }

// PassesAnHour reports whether a load's rows would take its site's watermark into a later hour than those of the load before it.
func (w Watermark) PassesAnHour(before, load *Load) bool {
	was, _ := timeOfBound(statsOf(before, w.Column).Max)
	now, known := timeOfBound(statsOf(load, w.Column).Max)
	return w.ByRows && known && now.Add(-w.Lateness).Truncate(time.Hour).After(was.Add(-w.Lateness))
}

func statsOf(load *Load, column string) piece.Stats {
	for _, s := range load.Stats {
		if strings.EqualFold(s.Column, column) {
			return s
		}
	}
	return piece.Stats{Inexact: true}
}

// timeOfBound reads a date or a timestamp as DuckDB prints it.
func timeOfBound(text string) (time.Time, bool) {
	layout := time.DateTime
	if len(text) == len(time.DateOnly) {
		layout = time.DateOnly
	}
	at, err := time.Parse(layout, strings.TrimSuffix(text, "+00"))
	return at, err == nil
}

func hasPartitionAt(load *Load, at time.Time, dates period.Columns) bool {
	return slices.ContainsFunc(load.Partitions, func(part Partition) bool {
		p, _ := dates.Parse(part.Name)
		return !at.Before(p.Start) && at.Before(p.End)
	})
}

// openLoadsAt leaves out moves, heals and listings, none of which another load can overtake.
func openLoadsAt(t Table, site piece.Site, dates period.Columns) (open []await.OpenLoad) {
	for _, load := range t.Loading {
		if load.Site != site || load.Healed || !load.Announces && load.Pending == nil {
			continue
		}
		o := await.OpenLoad{Version: versionIn(load.ID)}
		for _, part := range load.Partitions {
			p, dated := dates.Parse(part.Name)
			if !dated {
				o.End = time.Time{}
				break
			} else if p.End.After(o.End) {
				o.End = p.End
			}
		}
		open = append(open, o)
	}
	return open
}

// CutoffAt gives the cutoff by which a job reads the table only up to a watermark. It gives none if no row is that late, and no site may have unpublished ones.
func CutoffAt(t Table, mark time.Time) piece.Cutoff {
	column, _ := watermarkColumn(t)
	before := mark.UTC().Format(time.DateTime)
	if column.Type == "DATE" { // the watermark's own day is not whole
		mark, before = mark.Truncate(wholeDay), mark.UTC().Format(time.DateOnly)
	} else if piece.IsInstantType(column.Type) {
		before += "+00"
	}
	if len(t.Grants.Sites()) > 0 {
		return piece.Cutoff{Column: column.Name, Before: before}
	}
	for i := range slices.Backward(t.Loads) {
		stats := statsOf(&t.Loads[i], column.Name)
		if latest, ok := timeOfBound(stats.Max); t.Loads[i].Splits.Rows > 0 && (!ok || stats.Inexact || !latest.Before(mark)) {
			return piece.Cutoff{Column: column.Name, Before: before}
		}
	}
	return piece.Cutoff{}
}
