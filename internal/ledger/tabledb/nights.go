package tabledb

// This file tells package await what each site has done with a table, and notes the nights that sites owe as retention passes them.

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/decide/await"
	"braid/internal/ledger/core"
	"braid/internal/mesh"
)

// mostSkipped bounds the nights that are kept for each site, since one that has been removed skips another every day.
const mostSkipped = 250

// skippedBy gives the table's Retention.Skipped for when its horizon has moved on. Call it before any rows expire by that move.
func skippedBy(table Table, horizon, now time.Time) map[piece.Site][]string {
	if !table.WaitsByPartitions() {
		return table.Retention.Skipped
	}
	dates, _ := await.NewDates(HistoriesOf(table), now, table.Date) // without a date it has no readings
	skipped := dates.Skipped(table.Retention.Horizon, horizon, table.Retention.HasExpired)
	for site, nights := range skipped {
		skipped[site] = nights[max(0, len(nights)-mostSkipped):]
	}
	return skipped
}

// withAwaited records as passed over the days that jobs on a table wait for, and that have expired by r. Nothing is known of the rows
// that never came, so the bounds of those that did must not rule them out. It also records the labels that they wait for.
// Table is as it was before any rows expired by r.
func withAwaited(t *Txn, r Retention, table Table, now time.Time) (Retention, error) {
	if !table.WaitsByPartitions() {
		return r, nil
	}
	changes, err := core.NewCollection[core.StatusChange](&t.Ledger.Core, core.StatusChangeCollection).AllIn(t.CoreTxn)
	if err != nil {
		return r, err
	}
	sites := HistoriesOf(table)
	for i, site := range sites {
		sites[i].Excused = site.Excused || changes[string(site.Name)].Standing == mesh.Removed
	}
	dates, _ := await.NewDates(sites, now, table.Date) // without a date it has no readings
	var settled []Partition
	for _, name := range dates.Awaited(table.Retention.HasExpired) {
		// A day that is only partly back has had its bounds recorded already.
		if r.HasExpired(name) && !r.isWithin(table.Retention.Gone, name) {
			settled = append(settled, Partition{Name: name})
		}
	}
	r.Lacking = dates.Lacking(r.HasExpired)
	for site, names := range r.Lacking {
		r.Lacking[site] = names[:min(len(names), mostSkipped)]
	}
	r.Gone, r.PassedOver = r.withDays(r.Gone, settled), r.withDays(r.PassedOver, settled)
	return r, nil
}

// HistoriesOf gives what each site has done with a table. It takes every site for a member that is in reach.
func HistoriesOf(table Table) []await.Site {
	var sites []await.Site
	dates, expiry := sync.OnceValue(table.DateColumns), table.Retention.expiry()
	at := func(name piece.Site) *await.Site {
		i := slices.IndexFunc(sites, func(s await.Site) bool { return s.Name == name })
		if i < 0 {
			declared := slices.Contains(table.Sites, name)
			i, sites = len(sites), append(sites, await.Site{Name: name, Withdrawn: table.Withdrawn, Expiry: expiry, Declared: declared, Excused: !declared && len(table.Sites) > 0})
		}
		return &sites[i]
	}
	for _, name := range table.Sites {
		at(name)
	}
	for _, load := range table.Loads {
		site := at(load.Origin())
		site.ByRowTime = site.ByRowTime || load.IsAttached() && len(load.Partitions) > 0 && RangedColumn(table.Columns, load.Partitions[0].Name) != ""
		for _, p := range load.Partitions {
			if p.HasTrueRows() {
				site.Loaded, site.Arrived = append(site.Loaded, p.Name), append(site.Arrived, arrivalOf(load))
			} else { // an export that fails often leaves an empty file
				site.Empty = append(site.Empty, p.Name)
			}
		}
	}
	deliveries := deliveriesOf(table.Loads)
	for i, site := range sites {
		sites[i].Deliveries = deliveries[site.Name]
		for _, partition := range table.BetweenCorrections(site.Name) {
			sites[i].Loaded, sites[i].Arrived = append(sites[i].Loaded, partition), append(sites[i].Arrived, time.Time{})
		}
	}
	for _, load := range undatedLoads(table) {
		site := at(load.Origin())
		for _, name := range boundingDays(load, dates()) {
			site.Loaded, site.Arrived = append(site.Loaded, name), append(site.Arrived, arrivalOf(load))
		}
	}
	for name, partition := range table.LastDropped {
		site := at(name)
		site.Empty = append(site.Empty, partition)
	}
	for _, seal := range table.Seals {
		site := at(seal.Site)
		site.Sealed = append(site.Sealed, seal.Partition)
	}
	for i := range sites {
		sites[i].Lacking = table.Retention.Lacking[sites[i].Name]
		sites[i].Through, sites[i].WriterStates = StatedThrough(table, sites[i].Name), !slowestSink(table, sites[i].Name).Reached.IsZero()
	}
	for name, partition := range table.Retention.Began {
		if site := at(name); len(site.Loaded)+len(site.Empty) > 0 {
			site.Empty = append(site.Empty, partition)
		}
	}
	for name, periods := range table.Retention.Skipped {
		at(name).Skipped = periods
	}
	return sites
}

func (r Retention) expiry() await.Expiry {
	runs := func(spans []span) (all []period.Period) {
		for _, s := range spans {
			all = append(all, period.Period{Start: s.From.UTC(), End: s.To.UTC()})
		}
		return all
	}
	return await.Expiry{By: r.By, Gone: runs(r.Gone), Unread: runs(r.PassedOver)}
}

// undatedLoads lists the loads of the sites that have no date in any partition's name, if other sites have.
func undatedLoads(table Table) []Load {
	dated := map[piece.Site]bool{}
	for _, load := range typicalLoads(table) {
		dated[load.Origin()] = dated[load.Origin()] || slices.ContainsFunc(load.Partitions, func(p Partition) bool { _, is := period.Parse(p.Name); return is })
	}
	if kinds := slices.Collect(maps.Values(dated)); !slices.Contains(kinds, true) || !slices.Contains(kinds, false) {
		return nil
	}
	return Except(table.Loads, func(load Load) bool { return dated[load.Origin()] })
}

// boundingDays names the first and the last date in a load's rows as partitions. Nothing shows that it has
// those between them. If two columns of the date vary, as a month and a day may, their bounds show no date at all.
func boundingDays(load Load, dates period.Columns) (names []string) {
	spell := func(bound func(piece.Stats) string) (period.Period, bool) {
		var terms []string
		for _, column := range dates {
			if i := slices.IndexFunc(load.Stats, func(s piece.Stats) bool { return strings.EqualFold(s.Column, column) }); i >= 0 {
				terms = append(terms, load.Stats[i].Column+"="+bound(load.Stats[i]))
			}
		}
		return dates.Parse(strings.Join(terms, "/"))
	}
	least, greatest := func(s piece.Stats) string { return s.Min }, func(s piece.Stats) string { return s.Max }
	first, _ := spell(least)
	dates = Except(dates, first.ClockColumns().Has)
	if len(Except(load.Stats, func(s piece.Stats) bool { return !dates.Has(s.Column) || s.Min == s.Max })) > 1 {
		return nil
	}
	for _, bound := range []func(piece.Stats) string{least, greatest} {
		if p, dated := spell(bound); dated && p.Start.Equal(p.Start.Truncate(wholeDay)) && (p.End.Sub(p.Start) <= wholeDay || len(p.Columns()) == len(dates)) {
			names = append(names, p.Name)
		}
	}
	return names
}

// arrivalOf is when a load's partitions first had its rows, or zero if they may have had rows sooner.
func arrivalOf(load Load) time.Time {
	if load.Replacing || load.Healed || load.First != 0 || load.Attached != 0 {
		return time.Time{}
	}
	return load.Committed
}
