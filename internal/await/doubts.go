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
			if p, ok := c.overdue(); ok && len(unloaded) == 0 && filter[p.Name] && !site.has(p) && c.owes(site, p, newest) {
				doubts = append(doubts, fmt.Sprintf("no site has loaded %s yet", p.Name))
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(doubts)))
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
