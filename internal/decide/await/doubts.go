package await

import (
	"fmt"
	"slices"
	"time"

	"braid/internal/base/period"
)

// Doubts describes the rows that may be missing, and for which Late does not make a job wait because nothing
// shows that they exist. Each is a sentence for a warning.
func (c *Calendar) Doubts(filters Filters) (doubts []string) {
	needs := c.needs(filters)
	overdue, isOverdue := c.overdue()
	isOverdue = isOverdue && !slices.ContainsFunc(needs, func(n need) bool { return n.filter[overdue.Name] && len(n.unloaded) > 0 })
	for _, n := range needs {
		if len(n.early) > 0 {
			doubts = append(doubts, fmt.Sprintf("no site has loaded %s yet, which is usual at this hour", n.early[0].Name))
		}
		skipped := keep(c.unloaded, func(p period.Period) bool {
			return n.named && n.filter[p.Name] && (len(n.loaded) == 0 || c.step <= day && p.End.Sub(p.Start) >= day || c.isUsualHour(p))
		})
		sites, orphaned := c.sitesFor(n.filter)
		for _, site := range sites {
			if i := slices.IndexFunc(n.unloaded, func(p period.Period) bool { return orphaned && c.owes(site, p, time.Time{}) && !c.hasGoneOn(site, p) }); i >= 0 {
				doubts = append(doubts, fmt.Sprintf("no site has loaded %s yet", n.unloaded[i].Name))
			}
			if i := slices.IndexFunc(skipped, func(p period.Period) bool { return site.beganBy(p) && !site.has(p) && c.hasGoneOn(site, p) }); i >= 0 {
				doubts = append(doubts, "no site has loaded "+skipped[i].Name)
			}
			if len(n.loaded) > 0 {
				doubts = append(doubts, c.halfLoaded(site, n.loaded[len(n.loaded)-1], n.filter)...)
			}
			if isOverdue && n.filter[overdue.Name] && c.owes(site, overdue, time.Time{}) {
				doubts = append(doubts, fmt.Sprintf("no site has loaded %s yet", overdue.Name))
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(doubts)))
}

// sitesFor lists the sites that a filter's rows are expected from. If only excused ones have had such rows, it is orphaned, and they are
// listed. No job waits for them, but their loaders may be meant to go on at a site that has no history yet.
func (c *Calendar) sitesFor(filter filter) (sites []history, orphaned bool) {
	sites = slices.DeleteFunc(slices.Clone(c.sites), func(h history) bool { return !h.mayHaveRowsFor(filter) || len(h.active) == 0 && !h.Declared })
	if expected := slices.DeleteFunc(slices.Clone(sites), func(h history) bool { return h.Excused }); len(expected) > 0 {
		return expected, false
	}
	return sites, true
}

// usualAfter is how many periods in a row must have a label, or all that the site has, for it to be expected in the next.
const usualAfter = 3

// halfLoaded gives the signs that a site which has begun a period, and not sealed it, has more to load.
func (c *Calendar) halfLoaded(site history, p period.Period, filter filter) (doubts []string) {
	if !site.isFilling(p) {
		return nil
	}
	if missing, late := c.missingLabels(site, p, filter); !late {
		for _, labels := range missing {
			doubts = append(doubts, fmt.Sprintf("site %s usually has %s, but not in %s", site.Name, labels, p.Name))
		}
	}
	return doubts
}

func (h history) isFilling(p period.Period) bool {
	return h.has(p) && !slices.ContainsFunc(h.seals, func(seal period.Period) bool { return seal.Contains(p) })
}

// missingLabels lists the site's usual labels that a period lacks and a filter passes. The site is late with
// them if the scan would read nothing of it in that period, and it has not gone on to a later one.
func (c *Calendar) missingLabels(site history, p period.Period, filter filter) (missing []string, late bool) {
	present, before := map[string]bool{}, []map[string]bool{} // the labels of p, and of each period before it
	last := p.Start
	for _, q := range slices.Backward(site.active) {
		if q.Start.Before(last) {
			if len(before) == usualAfter {
				break
			}
			last, before = q.Start, append(before, map[string]bool{})
		}
		if len(before) > 0 {
			before[len(before)-1][q.Labels] = true
		} else if q.Start.Equal(p.Start) {
			present[q.Labels] = true
		}
	}
	reads := false
	for _, labels := range site.labels {
		reads = reads || present[labels] && (labels == "" || filter[labels])
		usual := len(before) > 0 && !slices.ContainsFunc(before, func(had map[string]bool) bool { return !had[labels] })
		if labels != "" && usual && !present[labels] && filter[labels] {
			missing = append(missing, labels)
		}
	}
	return missing, len(missing) > 0 && !reads && !c.hasGoneOn(site, p)
}

// overdue finds the period that should have followed the newest by now, on a table
// that has a rhythm and has kept to it until lately.
func (c *Calendar) overdue() (period.Period, bool) {
	newest := c.newestOf(c.loaded)
	i := slices.IndexFunc(c.unloaded, func(p period.Period) bool { return !p.Start.Before(c.nextDue(newest)) })
	if i < 0 || c.step == 0 || c.unloaded[i].End.After(c.now) || c.now.Sub(newest) > max(longestGap, 2*c.step) {
		return period.Period{}, false
	}
	return c.unloaded[i], true
}
