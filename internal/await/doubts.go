package await

import (
	"fmt"
	"slices"

	"braid/internal/period"
)

// Doubts describes the missing data for which Late does not make a job wait, because it
// may well never come. The job's user can tell a closed depot from a broken loader, and
// braid cannot, so each is a sentence for a warning. Scans is as for Late.
func (c *Calendar) Doubts(scans [][]string) (doubts []string) {
	for _, passed := range scans {
		filter := filterOf(passed)
		loaded, unloaded := c.needed(filter)
		newest := c.newestOf(slices.Concat(loaded, unloaded))
		for _, site := range c.sites {
			if site.Excused || !site.mayHaveRowsFor(filter) {
				continue
			}
			for _, p := range slices.Concat(loaded, unloaded) {
				if c.current(p) && !site.has(p) && c.beganBefore(site, p) && !c.skipsHour(site, p) && !c.owes(site, p, newest) {
					doubts = append(doubts, fmt.Sprintf("site %s seems to have stopped loading it after %s", site.Name, c.lastOf(site).Name))
					break
				}
			}
			for _, p := range unloaded {
				if !site.has(p) && c.beganBefore(site, p) && c.hasGoneOn(site, p) {
					doubts = append(doubts, "no site has loaded "+p.Name)
					break
				}
			}
			if len(loaded) > 0 {
				doubts = append(doubts, c.halfLoaded(site, loaded[len(loaded)-1], filter)...)
			}
			if p, ok := c.overdue(); ok && len(unloaded) == 0 && filter[p.Name] && !site.has(p) && c.owes(site, p, newest) {
				doubts = append(doubts, fmt.Sprintf("no site has loaded %s yet", p.Name))
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(doubts)))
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

// lastOf is the site's newest period that is not in the future. It must have one.
func (c *Calendar) lastOf(site history) (last period.Period) {
	for _, p := range site.active {
		if !p.Start.After(c.now) {
			last = p
		}
	}
	return last
}

// overdue finds the period that should have followed the newest by now, on a table
// that has a rhythm and has kept to it until lately.
func (c *Calendar) overdue() (period.Period, bool) {
	newest := c.newestOf(c.loaded)
	i := slices.IndexFunc(c.unloaded, func(p period.Period) bool { return !p.Start.Before(c.nextDue(newest)) })
	if i < 0 || c.step == 0 || c.unloaded[i].End.After(c.now) || c.now.Sub(newest) > c.window {
		return period.Period{}, false
	}
	return c.unloaded[i], true
}
