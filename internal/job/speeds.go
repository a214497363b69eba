package job

import (
	"slices"

	"braid/internal/order"
	"braid/internal/place"
)

// speeds learns how fast each site reduces one stage's groups. That depends on
// the query as much as on the machines, so nothing carries over to another stage.
type speeds map[int]ratio // by site: bytes over a slot's seconds, the latest weighing most

func (s speeds) add(site int, e order.Effort) {
	const kept = 0.9
	r := s[site]
	s[site] = ratio{kept*r.over + float64(e.Bytes), kept*r.under + e.Took.Seconds()}
}

// apply corrects the sites' compute, which supposes slotRate. A site counts as
// usual until it has shown otherwise, or one cold start would leave it without work.
func (s speeds) apply(sites []place.Site) []place.Site {
	const doubt = 1.0 // seconds of evidence that a guess is worth
	all := ratio{doubt * slotRate, doubt}
	for i := range sites {
		all.over, all.under = all.over+s[i].over, all.under+s[i].under
	}
	sites = slices.Clone(sites)
	for i := range sites {
		sites[i].Compute *= (s[i].over + doubt*all.over/all.under) / (s[i].under + doubt) / slotRate
	}
	return sites
}
