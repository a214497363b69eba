package await

import (
	"slices"

	"braid/internal/period"
)

// dueAtOnce is yesterday, today and tomorrow.
const dueAtOnce = 3

// Ranked orders the candidates for a filter that is too costly to try on all of them. It takes in turn from those that show whether
// the filter has bounds, those that are due and those that are loaded, the newest first. Due are the periods that no site has, and that some site may yet load.
func (c *Calendar) Ranked() (ranked, due []string) {
	awaited := keep(c.unloaded, func(p period.Period) bool {
		return slices.ContainsFunc(c.sites, func(site history) bool { return !site.Excused && !site.has(p) && !c.hasGoneOn(site, p) })
	})
	for _, p := range awaited {
		due = append(due, p.Name)
	}
	take := func(periods *[]period.Period, count int) {
		for ; count > 0 && len(*periods) > 0; count-- {
			last := len(*periods) - 1
			ranked, *periods = append(ranked, (*periods)[last].Name), (*periods)[:last]
		}
	}
	farOff, loaded, longAgo, ahead := c.farOff, keep(c.loaded, c.current), c.longAgo, c.ahead
	for len(farOff)+len(awaited)+len(loaded)+len(longAgo)+len(ahead) > 0 {
		take(&farOff, 1)
		take(&awaited, dueAtOnce)
		take(&loaded, 1)
		take(&longAgo, 1)
		take(&ahead, 1)
	}
	return ranked, due
}
