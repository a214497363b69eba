package await

// This file keeps a skipped night owed after retention has passed it, in a table with two dates. The second date may have
// kept that night's rows, so a job would be short without them. But once rows have expired, the partitions no longer tell a
// night that a site skipped from one that it has lost. So each night is judged as retention reaches it, while all of its
// rows are there, and the ledger keeps the outcome. See journal/bugs/M1220.md.

import (
	"slices"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
)

// Skipped gives what each site's Skipped must be once retention's horizon has moved from one time to another, the oldest
// first. The Dates must be those from before any rows expire by that move. Expired is as for Judge.
func (d Dates) Skipped(from, to time.Time, expired func(partition string) bool) map[piece.Site][]string {
	if !d.several {
		return nil
	}
	periods := map[piece.Site][]period.Period{}
	for _, r := range d.readings {
		c := r.nights
		for _, site := range c.sites {
			periods[site.Name] = append(periods[site.Name], site.skipped...)
		}
		for site, names := range c.Late(Filters{Read: [][]string{c.Candidates()}}) {
			for _, name := range names {
				if p, _ := c.columns.Parse(name); p.End.After(from) && !p.End.After(to) && !expired(d.asFirst(c, name)) {
					periods[site] = append(periods[site], p)
				}
			}
		}
	}
	skipped := map[piece.Site][]string{}
	for site, owed := range periods {
		for _, p := range sortedSet(owed) {
			skipped[site] = append(skipped[site], p.Name)
		}
	}
	return skipped
}

// Awaited lists the periods for which a job without a filter waits, in a table with one date. With several, Skipped keeps them owed.
// Expired is as for Judge.
func (d Dates) Awaited(expired func(partition string) bool) (periods []string) {
	if d.several || len(d.readings) == 0 {
		return nil
	}
	candidates, _ := d.Candidates()
	found := d.Judge(Filters{Read: [][]string{candidates}}, expired)
	for _, bySite := range []map[piece.Site][]string{found.Late, found.LateLabels} {
		for _, names := range bySite {
			periods = append(periods, names...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(periods)))
}

// stillSkipped gives, by site, the skipped periods that a job's filters pass.
func (c *Calendar) stillSkipped(filters Filters) map[piece.Site][]string {
	late := map[piece.Site][]string{}
	needs := c.needs(filters)
	for _, site := range c.sites {
		for _, p := range site.skipped {
			if !site.Excused && slices.ContainsFunc(needs, func(n need) bool { return n.filter[p.Name] && site.mayHaveRowsFor(n.filter) }) {
				late[site.Name] = append(late[site.Name], p.Name)
			}
		}
	}
	return late
}
