package await

import (
	"fmt"
	"slices"
	"time"

	"braid/internal/base/period"
)

// doubts describes the rows that may be missing, and for which no job waits because nothing
// shows that they exist. Each is a sentence for a warning.
func (c *Calendar) doubts(needs []need) (doubts []string) {
	for _, n := range needs {
		if len(n.early) > 0 {
			doubts = append(doubts, fmt.Sprintf("no site has loaded %s yet, which is usual at this hour", n.early[0].Name))
		}
		sites, orphaned := c.sitesFor(n.filter)
		unawaited := n.overdue[:min(1, len(n.overdue))]
		if orphaned {
			unawaited = slices.Concat(n.unloaded, unawaited)
		}
		for _, site := range sites {
			if i := slices.IndexFunc(unawaited, func(p period.Period) bool { return c.owes(site, p, time.Time{}) }); i >= 0 {
				doubts = append(doubts, fmt.Sprintf("no site has loaded %s yet", unawaited[i].Name))
			}
			if i := slices.IndexFunc(n.paused, func(p period.Period) bool { return c.owes(site, p, time.Time{}) }); i >= 0 {
				doubts = append(doubts, "no site has loaded "+n.paused[i].Name)
			}
			for _, g := range site.gaps {
				if (g.word || g.firm) && n.reaches(g) && n.endsWith(g.period) && !c.holds(site, g, n) {
					doubts = append(doubts, fmt.Sprintf("site %s usually has %s, but not in %s", site.Name, g.label, g.period.Name))
				}
			}
		}
	}
	return doubts
}

// sitesFor lists the sites that a filter's rows are expected from. If only excused ones have had such rows, it is orphaned, and they are
// listed. No job waits for them, but their loaders may be meant to go on at a site that has no history yet.
func (c *Calendar) sitesFor(filter filter) (sites []history, orphaned bool) {
	sites = slices.DeleteFunc(slices.Clone(c.sites), func(h history) bool { return !h.mayHaveRowsFor(filter) || len(h.signs) == 0 && !h.isExpected() })
	if expected := slices.DeleteFunc(slices.Clone(sites), func(h history) bool { return h.Excused }); len(expected) > 0 {
		return expected, false
	}
	return sites, true
}
