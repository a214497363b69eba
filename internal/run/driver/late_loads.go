package driver

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/plan"
)

// This file finds the open and the failed loads that hold a job.

// askAboutFailedLoads finds the failed loads into partitions that the job may read.
func (in Inspection) askAboutFailedLoads(q *questionnaire, v *MissingInput, outline *tabledb.Outline) {
	table := outline.Table
	if failedLoads := table.OpenFailedLoads(); len(failedLoads) > 0 {
		var partitions []string
		for _, s := range failedLoads {
			partitions = append(partitions, s.Partitions...)
		}
		q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: partitions}, func(passed plan.PartitionAnswer) {
			v.noteFailedLoads(table, failedLoads, passedByAny(passed), in.sites.standing)
			v.add(table, unloaded, droppedBehindWatermarks(outline, failedLoads, passedByAny(passed), in.sites.standing))
		})
	}
}

// mostAwaited bounds the partitions of one load in a job's record. With more, the job waits for all of that load.
const mostAwaited = 100

// among keeps the partitions that are in a sorted list.
func among(partitions, sorted []string) []string {
	return slices.DeleteFunc(slices.Clone(partitions), func(name string) bool { _, found := slices.BinarySearch(sorted, name); return !found })
}

// datesAmong is among, and reduces each partition to its date if it has one, so that a thousand depots of one day are one entry.
func datesAmong(partitions, sorted []string) (dates []string) {
	for _, name := range among(partitions, sorted) {
		whole, _ := period.Parse(name)
		dates = append(dates, cmp.Or(whole.Name, name))
	}
	return slices.Compact(slices.Sorted(slices.Values(dates)))
}

// noteFailedLoads holds the job for each failed load into a partition that it may read. That is a fact and no habit, so
// only the site's removal by force makes it a warning. A drop may be meant, and only warns, for as long as there is a site that could end the warning.
func (v *MissingInput) noteFailedLoads(table tabledb.Table, failedLoads []tabledb.FailedLoad, read []string, standing func(piece.Site) mesh.Standing) {
	var doubts []string
	failed, owing := map[piece.Site][]string{}, map[piece.Site][]tabledb.Owing{}
	for _, s := range failedLoads {
		dates := datesAmong(s.Partitions, read)
		i := slices.IndexFunc(dates, func(name string) bool { _, dated := period.Parse(name); return dated })
		switch stays := standing(s.Site) != mesh.Removed; {
		case !s.Dropped && stays:
			failed[s.Site] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(failed[s.Site], dates))))
			owing[s.Site] = append(owing[s.Site], s.OwingIn(among(s.Partitions, read))...)
		case !s.Dropped && len(dates) > 0:
			doubts = append(doubts, fmt.Sprintf("site %s was removed before it had loaded its files of %s; once they are loaded elsewhere, or to do without them, run `%s`",
				s.Site, cmp.Or(dates[0], "partitions that are not known"), tabledb.ForgoCommand(table.Name, "", dates[0])))
		case i >= 0 && s.Heir != "" && standing(s.Heir) != mesh.Removed:
			doubts = append(doubts, fmt.Sprintf("site %s's rows of %s were dropped, and its heir %s has neither loaded nor sealed that since", s.Site, dates[i], s.Heir))
		case i >= 0 && stays:
			doubts = append(doubts, fmt.Sprintf("site %s's rows of %s were dropped, and it has neither loaded nor sealed that since", s.Site, dates[i]))
		}
	}
	v.add(table, abandoned, failed)
	for site, owed := range owing {
		if v.advice == nil {
			v.advice = map[tabledb.Shortfall]string{}
		}
		v.advice[repaymentKey(table.Name, site)] = repayment(table.Name, site, owed, failed[site])
	}
	v.doubt(table, slices.Compact(slices.Sorted(slices.Values(doubts))))
}

func repaymentKey(table string, site piece.Site) tabledb.Shortfall {
	return tabledb.Shortfall{Table: table, Site: site, Why: string(abandoned)}
}

// repayment says what would end the wait for a site's failed loads into some dates. It tells of one loader's, and of the next once those are settled.
func repayment(table string, site piece.Site, owing []tabledb.Owing, dates []string) string {
	if len(owing) == 0 || owing[0].Loader == "" {
		return fmt.Sprintf("at site %s, repeat that `braid load` until it succeeds; if the job still waits, or to do without its files, run `%s`; ",
			site, tabledb.ForgoCommand(table, "", dates[:min(len(dates), remediedAtOnce)]...))
	}
	var partitions []string
	for _, o := range owing {
		if o.Loader == owing[0].Loader {
			partitions = append(partitions, o.Partition)
		}
	}
	return fmt.Sprintf("at site %s, %s; repeat that `braid load` until it succeeds, as that loader (see $BRAID_LOADER); "+
		"if the job still waits, or to do without its files, run `%s` there; ", site, owing[0], tabledb.ForgoCommand(table, owing[0].Loader, partitions...))
}

func openLoads(table tabledb.Table, passed plan.PartitionAnswer) (open []ledger.AwaitedLoad) {
	reached := passedByAny(passed)
	for _, load := range table.Loading {
		awaited := ledger.AwaitedLoad{Table: table.Name, Site: load.Site, ID: load.ID, Files: load.Files}
		if awaited.Partitions = datesAmong(partitionsOf(load), reached); len(awaited.Partitions) > mostAwaited {
			awaited.Partitions = []string{""}
		}
		if len(awaited.Partitions) > 0 {
			open = append(open, awaited)
		}
	}
	return open
}

// brings reports whether a load is an awaited one, or another try at it.
func brings(l tabledb.Load, awaited ledger.AwaitedLoad) bool {
	return l.ID == awaited.ID || l.Repeats(awaited.ID, awaited.Files) && loadedAt(l) == awaited.Site
}

// onlyAwaited leaves out the open loads that withLoads would pass over, so that the planner is not asked about them.
func onlyAwaited(tables []tabledb.Table, awaited []ledger.AwaitedLoad) []tabledb.Table {
	tables = slices.Clone(tables)
	for i, table := range tables {
		if table.Watermark.Column != "" { // any open load may keep a site's watermark back
			continue
		}
		tables[i].Loading = slices.DeleteFunc(slices.Clone(table.Loading), func(l tabledb.Load) bool {
			return !slices.ContainsFunc(awaited, func(load ledger.AwaitedLoad) bool { return brings(l, load) || l.Announcement == load.ID })
		})
	}
	return tables
}

// withLoads adds the awaited loads that have not arrived. One has arrived once
// the site has committed the same files, in that load or in another try at it, or
// has sealed its partitions. Other files, however much later, prove nothing.
// One that has ended without arriving left a failure in the same write, which the verdict has already.
// The load of a site that has been removed can never arrive, and nobody is left to give it up.
func (v MissingInput) withLoads(awaited []ledger.AwaitedLoad, tables []tabledb.Table, standing func(piece.Site) mesh.Standing) MissingInput {
	v.delays = slices.Clone(v.delays)
	for _, load := range awaited {
		table := tables[slices.IndexFunc(tables, func(t tabledb.Table) bool { return strings.EqualFold(t.Name, load.Table) })]
		same := func(l tabledb.Load) bool { return brings(l, load) }
		// A job that first looked during the search knows only the announcement, which leaves no failure once its real load has begun.
		began := func(l tabledb.Load) bool {
			return l.Announcement == load.ID && !slices.ContainsFunc(table.Loads, func(rerun tabledb.Load) bool { return rerun.Repeats(l.ID, l.Files) && loadedAt(rerun) == load.Site })
		}
		var owed []string // a search may since have shown that it has nothing which the job reads, or it may have been forgone
		for _, now := range v.open {
			if slices.ContainsFunc(table.Loading, func(l tabledb.Load) bool { return l.ID == now.ID && (same(l) || began(l)) }) {
				owed = append(owed, now.Partitions...)
			}
		}
		d := delay{table: table.Name, site: load.Site, lack: loading}
		d.partitions = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(owed))), table.SealedAt(load.Site))
		if !table.Retention.Reopened { // or else the load brings them back
			d.partitions = slices.DeleteFunc(d.partitions, table.OwedInVain())
		}
		if len(d.partitions) == 0 || slices.ContainsFunc(table.Loads, same) || standing(load.Site) == mesh.Removed {
			continue
		}
		// What the load brings need not be told twice.
		v.outranked = slices.Concat(v.outranked, slices.DeleteFunc(slices.Clone(v.delays), func(known delay) bool { return !known.sameSource(d) }))
		v.delays = slices.DeleteFunc(v.delays, func(known delay) bool {
			return known.sameSource(d) && (known.lack == unloaded || known.lack == d.lack) && slices.Equal(known.partitions, d.partitions)
		})
		v.delays = append(v.delays, d)
	}
	return v
}
