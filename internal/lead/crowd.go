package lead

import (
	"slices"
	"time"
)

// Processors outrun links, so a burst of large jobs would all be mapped before
// any had ended, and fill the disks with files that cannot leave. Once scratch
// files have taken half the room, only one large job maps.

const (
	// crowdedFor outlasts the time between a node's looks at its disk.
	crowdedFor = 5 * time.Second
	// stalledAfter passes the turn on from a job that waits for something else, such as a dark site.
	stalledAfter = 30 * time.Second
)

// holdBack says which attempts may start no map. The one that goes on is chosen
// without regard to work left, which changes, so that all sites finish the same job.
func (l *Lead) holdBack() {
	crowded := 0
	for _, n := range l.nodes {
		if l.now < n.crowdedUntil {
			crowded++
		}
	}
	var large []*attempt
	for _, a := range l.attempts {
		a.heldBack = 2*crowded > len(l.nodes) && a.isLarge()
		if len(a.wanted) > 0 {
			a.wantedAt = l.now
		}
		if a.heldBack && l.now-a.wantedAt < stalledAfter {
			large = append(large, a)
		}
	}
	if len(large) > 0 {
		slices.MinFunc(large, func(a, b *attempt) int {
			r := a.rank
			r.Work = b.rank.Work
			return r.Compare(b.rank)
		}).heldBack = false
	}
}
