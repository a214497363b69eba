package await

// This file keeps a usual label owed once the days that had it have expired. The kept days cannot tell a region whose
// export has stopped from one that never was, so each is judged as retention moves on, and the ledger keeps the outcome.

import (
	"slices"
	"time"

	"braid/internal/base/partition"
	"braid/internal/base/period"
	"braid/internal/base/piece"
)

// A labelAt is a label at one time of day, since labels may keep different hours.
type labelAt struct {
	label string
	since time.Duration
}

// Lacking gives what each site's Lacking must be once some partitions have expired. The Dates must be those from before.
// It has each usual label's first gap that stays, or else that of the site's newest period.
func (d Dates) Lacking(expired func(partition string) bool) map[piece.Site][]string {
	if len(d.readings) != 1 {
		return nil
	}
	c, lacking := d.readings[0].nights, map[piece.Site][]string{}
	for _, site := range c.sites {
		listed := map[labelAt]bool{}
		for _, g := range slices.SortedStableFunc(slices.Values(site.gaps), func(a, b gap) int { return a.period.Start.Compare(b.period.Start) }) {
			key, stays := labelAt{g.label, timeOfDay(g.period.Start)}, !expired(d.asFirst(c, g.period.Name)) || !c.hasGoneOn(site, g.period)
			if g.firm && g.label != "" && stays && !listed[key] {
				lacking[site.Name], listed[key] = append(lacking[site.Name], g.name()), true
			}
		}
	}
	return lacking
}

// stillLacking gives the gaps that follow from Site.Lacking, and that the kept days do not show by themselves. The partitions are in order.
func (h history) stillLacking(partitions []labelled, columns period.Columns) (gaps []gap) {
	for _, name := range h.Lacking {
		first, dated := columns.Parse(name)
		if label := partition.Guess(withoutColumns(name, columns)); dated && len(label) > 0 {
			gaps = append(gaps, h.gapsFrom(first, label, partitions)...)
		}
	}
	shown := map[string]bool{}
	for _, g := range h.gaps {
		shown[g.name()] = shown[g.name()] || g.firm
	}
	return slices.DeleteFunc(gaps, func(g gap) bool { return shown[g.name()] })
}

// gapsFrom goes on until the label is back, or the site has sealed enough days in a row without it.
func (h history) gapsFrom(first period.Period, label partition.Partition, partitions []labelled) (gaps []gap) {
	var days series
	for _, p := range partitions {
		if !p.period.Start.Before(first.Start) && timeOfDay(p.period.Start) == timeOfDay(first.Start) {
			isOther := func(t partition.Term) bool { _, own := label.Term(t.Column); return !own }
			days = days.add(p.period, spell(slices.DeleteFunc(slices.Clone(p.terms), isOther)), h)
		}
	}
	excused := 0
	for _, d := range days.sorted() {
		if slices.ContainsFunc(d.items, func(item string) bool { return label.Contains(partition.Guess(item)) }) || excused == usualAfter {
			break
		}
		if excused++; !d.sealed || !h.hasSealedLabel(d.period, label) {
			gaps, excused = append(gaps, gap{period: d.period, label: spell(label), others: d.items, firm: true}), 0
		}
	}
	return gaps
}
