package driver

import (
	"cmp"
	"fmt"
	"slices"

	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/ledger/sitelog"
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

// noteDarkGrants lets a job that may be partial do without a dark site whose only rows would be in its tail.
func (in Inspection) noteDarkGrants(v *MissingInput, table tabledb.Table) {
	for _, site := range table.Grants.Sites() {
		if in.Spec.AllowPartial && !slices.ContainsFunc(table.Loads, func(l tabledb.Load) bool { return l.Site == site }) && !in.sites.state(site).reachable {
			v.add(table, unreached, map[piece.Site][]string{site: {""}})
		}
	}
}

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
		if i := slices.IndexFunc(v.delays, delay{table: table.Name, site: site}.sameSource); i >= 0 && v.delays[i].lack == abandoned {
			v.delays[i].forgotten = len(owed) > 0 && !slices.ContainsFunc(owed, func(o tabledb.Owing) bool { return o.Why == "" })
			v.delays[i].doubles = tabledb.AnyDoubles(owed)
		}
	}
	v.doubt(table, slices.Compact(slices.Sorted(slices.Values(doubts))))
}

func repaymentKey(table string, site piece.Site) tabledb.Shortfall {
	return tabledb.Shortfall{Table: table, Site: site, Why: string(abandoned)}
}

// repayment says what would end the wait for a site's failed loads into some dates. It tells of one loader's, and of the next once those are settled.
func repayment(table string, site piece.Site, owing []tabledb.Owing, dates []string) string {
	doubles := tabledb.AnyDoubles(owing)
	if i := slices.IndexFunc(owing, func(o tabledb.Owing) bool { return o.Why != "" && o.Doubles == doubles }); i >= 0 { // no command has failed, so there is none to repeat
		return fmt.Sprintf("at site %s, %s, and then run `%s` there; ", site, owing[i].Why, tabledb.ForgoCommand(table, "", owing[i].Partition))
	}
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

// openLoads lists those of a table's open loads that add to some partitions.
func openLoads(table tabledb.Table, reached []string) (open []sitelog.AwaitedLoad) {
	for _, load := range table.Loading {
		if len(among(partitionsOf(load), reached)) > 0 {
			open = append(open, sitelog.AwaitedLoad{ID: load.ID, Files: load.Files})
		}
	}
	return open
}

// noteOpenLoads holds the job for the awaited loads of a site that have not arrived. One has arrived once the site has committed the same
// files, in that load or in another try at it, or has sealed its partitions. Other files, however much later, prove nothing.
// One that has ended without arriving left a debt in the same write.
// The committed loads need only be those that may be or repeat an awaited or an open one.
func (v *MissingInput) noteOpenLoads(table tabledb.Table, committed []tabledb.Load, site piece.Site, awaited []sitelog.AwaitedLoad, reached []string) {
	arrived, open := indexLoads(committed, site), indexLoads(table.Loading, site)
	hasArrived := func(load sitelog.AwaitedLoad) bool { return len(arrived.bringing(load)) > 0 }
	var owed []string // a search may since have shown that it has nothing which the job reads, or it may have been forgone
	for _, load := range awaited {
		if hasArrived(load) {
			continue
		}
		for _, bringer := range open.bringing(load) {
			owed = append(owed, partitionsOf(*bringer)...)
		}
		// A job that first looked during the search knows only the announcement, which leaves no debt once its real load has begun.
		for _, begun := range open.byAnnouncement[load.ID] {
			if !hasArrived(sitelog.AwaitedLoad{ID: begun.ID, Files: begun.Files}) {
				owed = append(owed, partitionsOf(*begun)...)
			}
		}
	}
	owed = datesAmong(slices.Compact(slices.Sorted(slices.Values(owed))), reached)
	d := delay{table: table.Name, site: site, lack: loading}
	d.partitions = slices.DeleteFunc(owed, table.SealedAt(site))
	if !table.Retention.Reopened { // or else the load brings them back
		d.partitions = slices.DeleteFunc(d.partitions, table.OwedInVain())
	}
	if len(d.partitions) > 0 {
		v.delays = append(v.delays, d)
	}
}

// A loadIndex finds some loads by their ids, and by their commands. It finds only one site's by their files.
type loadIndex struct {
	byID           map[piece.Owner]*tabledb.Load
	byFiles        map[piece.ID][]*tabledb.Load
	byAnnouncement map[piece.Owner][]*tabledb.Load
}

func indexLoads(loads []tabledb.Load, site piece.Site) loadIndex {
	x := loadIndex{
		byID:           make(map[piece.Owner]*tabledb.Load, len(loads)),
		byFiles:        make(map[piece.ID][]*tabledb.Load, len(loads)),
		byAnnouncement: map[piece.Owner][]*tabledb.Load{},
	}
	for i := range loads {
		load := &loads[i]
		if x.byID[load.ID] = load; loadedAt(*load) == site {
			x.byFiles[load.Files] = append(x.byFiles[load.Files], load)
		}
		if load.Announcement != "" {
			x.byAnnouncement[load.Announcement] = append(x.byAnnouncement[load.Announcement], load)
		}
	}
	return x
}

// bringing gives the awaited load itself, and the other tries at it.
func (x loadIndex) bringing(awaited sitelog.AwaitedLoad) (loads []*tabledb.Load) {
	if load := x.byID[awaited.ID]; load != nil {
		loads = append(loads, load)
	}
	for _, load := range x.byFiles[awaited.Files] {
		if load.ID != awaited.ID && load.Repeats(awaited.ID, awaited.Files) {
			loads = append(loads, load)
		}
	}
	return loads
}
