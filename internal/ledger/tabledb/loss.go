package tabledb

// This file has what stays behind when rows leave a table and nothing takes their place. That may be only the first half
// of a correction, so no seal may go on vouching for them, and jobs must have some sign that they are missing.

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
)

// Losses has the partitions that lose rows, by the sites that could load them again.
type Losses map[loser][]string

// A loser is the site that loaded some rows and, if it has handed them over, the one that holds them.
type loser struct{ origin, heir piece.Site }

func (l Losses) Add(load Load, partition string) {
	who := loser{origin: load.Origin()}
	if load.Site != who.origin {
		who.heir = load.Site
	}
	l[who] = append(l[who], partition)
}

// Lose deletes the seals that covered lost rows, and any that are named, and leaves a sign of those rows. If
// a date goes at all sites, they owe it again once any has it. Nothing would show that anything less is missing, so that is recorded as a FailedLoad.
func (t *Txn) Lose(h History, s Selection, lost Losses, named func(Seal) bool) History {
	now, bySite := h.Latest(), map[piece.Site][]string{}
	for who, partitions := range lost {
		bySite[who.origin] = append(bySite[who.origin], partitions...)
		bySite[who.heir] = append(bySite[who.heir], partitions...) // its seal would shut out the correction
	}
	broken := h.coversAny(bySite)
	h.FailedLoads = now.unsettled() // while the seals that have settled some are there
	h.seals = unseal(t, h, func(seal Seal) bool { return named(seal) || broken(seal) })
	if len(lost) == 0 {
		return h
	}
	everywhere, by := s.Site == "" && s.Load == "", now.DateColumns()
	var whole []string
	isPart := func(partition string) bool { return !takesWholeDate(s.Partition, partition, by) }
	for _, who := range slices.SortedFunc(maps.Keys(lost), func(a, b loser) int { return cmp.Or(cmp.Compare(a.origin, b.origin), cmp.Compare(a.heir, b.heir)) }) {
		if !slices.Contains(h.Losers, who.origin) {
			h.Losers = append(slices.Clip(h.Losers), who.origin)
		}
		if real := slices.DeleteFunc(slices.Clone(bySite[who.origin]), now.mistypedAt(who.origin)); len(real) > 0 {
			h.LastDropped, h.Retention = maps.Collect(maps.All(h.LastDropped)), h.Retention.withBegan(who.origin, real) // a copy, even of none
			h.LastDropped[who.origin] = slices.Max(real)
		}
		if !everywhere || slices.ContainsFunc(lost[who], isPart) {
			h.Head = h.withDrop(FailedLoad{Site: who.origin, Heir: who.heir, Dropped: true, Partitions: lost[who]})
			continue
		}
		whole = append(whole, lost[who]...)
		if IsVouchedFor(now, who.origin) { // no gap in its dates would hold a job
			h.Head = h.withDrop(FailedLoad{Site: who.origin, Heir: who.heir, Dropped: true, Partitions: h.gapsLeftBy(lost[who])})
		}
	}
	h.Head = h.withWithdrawn(whole)
	return h
}

// withWithdrawn notes the dates of some partitions that are about to leave, so that the gap is not taken for a delivery that never came.
func (h History) withWithdrawn(partitions []string) Head {
	if len(partitions) == 0 {
		return h.Head
	}
	h.Withdrawn = FailedLoad{Partitions: slices.Concat(h.Withdrawn, h.gapsLeftBy(partitions))}.shortened().Partitions
	return h.Head
}

// gapsLeftBy gives the dates of some partitions that are about to leave, without those that are older than all which stay.
func (h History) gapsLeftBy(partitions []string) []string {
	var rest Table
	leaving := slices.Sorted(slices.Values(partitions))
	for _, load := range typicalLoads(h.Latest()) {
		rest.Loads = append(rest.Loads, load.Only(func(p Partition) bool { _, leaves := slices.BinarySearch(leaving, p.Name); return !leaves }))
	}
	_, gaps := rest.AgedOut(slices.Compact(leaving))
	for i, name := range gaps {
		gaps[i] = dateOf(name)
	}
	return gaps
}

// takesWholeDate reports whether a selector names a partition by the table's own date, and by nothing else.
// An hour is only a part of a date: a site that has other hours of that day may never owe it.
// If the names of two dates do not say which is the table's, jobs may go by either (see await.Calendar.Nightly), so neither is sure to be.
func takesWholeDate(selector, partition string, by period.Columns) bool {
	named, dated := by.Parse(selector)
	if !dated || named.Name != selector || named.End.Sub(named.Start) < wholeDay {
		return false
	}
	own, _ := by.Parse(partition)
	rest := slices.DeleteFunc(strings.Split(partition, "/"), func(term string) bool { return selects(term, own.Name) })
	second, twice := period.Parse(strings.Join(rest, "/"))
	return !twice || !second.RanksWith(own)
}

// mistypedBeyond is how far a date must be from the present and from every other to be taken for a mistake, as in package await.
const mistypedBeyond = 90 * wholeDay

// mistypedAt gives the test of whether a partition's date is far before a site's next one, and far from any earlier one. The site's
// history must not seem to begin there, or it would owe every date since. It may have offered more partitions than it has loaded.
// Without a site, or if that has no later date, the whole table's dates count.
func (t Table) mistypedAt(site piece.Site, offered ...string) func(partition string) bool {
	all, own := ScopeOf(offered), ScopeOf(append(slices.Clip(offered), t.Retention.Began[site]))
	for _, load := range typicalLoads(t) {
		for _, p := range load.Partitions {
			all[p.Name] = true
			if load.Origin() == site {
				own[p.Name] = true
			}
		}
	}
	allStarts, ownStarts, step := startsOf(all), startsOf(own), 366*wholeDay
	for i := 1; i < len(allStarts); i++ {
		step = min(step, allStarts[i].Sub(allStarts[i-1]))
	}
	far := max(mistypedBeyond, 2*step) // a table may have only a date a year
	return func(partition string) bool {
		p, dated := period.Parse(partition)
		starts := ownStarts
		if len(starts) == 0 || !starts[len(starts)-1].After(p.Start) {
			starts = allStarts
		}
		i, found := slices.BinarySearchFunc(starts, p.Start, time.Time.Compare)
		return dated && found && time.Since(p.Start) > far && i+1 < len(starts) && starts[i+1].Sub(p.Start) > far && (i == 0 || p.Start.Sub(starts[i-1]) > far)
	}
}

// startsOf gives the distinct starts of those partitions that have a date, the oldest first.
func startsOf(partitions scope) (starts []time.Time) {
	for name := range partitions {
		if p, dated := period.Parse(name); dated {
			starts = append(starts, p.Start)
		}
	}
	slices.SortFunc(starts, time.Time.Compare)
	return slices.CompactFunc(starts, time.Time.Equal)
}
