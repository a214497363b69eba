package schedule

import (
	"slices"

	"braid/internal/decide/lead"
)

// A stage that goes through one reducer cannot be cut finer, so its combine needs room on one node for all of the
// site's share. But the maps have spread their files over every node, and may be all that is in its way. So before
// such a job is said not to fit, its scratch here is made again, with those maps and its other stages kept off the node with the most room.

// clearNode does that for the first job, which is starved. A node that is a gateway may be sent some of the job's files all
// the same, so another is tried next. It tries only a few, so the job still ends if it does not fit.
func (s survey) clearNode(a *job) {
	c := &a.disk
	if len(c.everCleared) == mostCleared || c.work == nil || c.work.Op() != lead.Combine || !c.work.HasOneReducer() || !s.isAlone(a) {
		return
	}
	var roomiest *lead.Node
	var most int64
	for n := range s.Nodes().All() {
		if disk, _ := s.SpaceOn(n); !n.IsDraining() && disk.Room > most && !slices.Contains(c.everCleared, n.Name()) {
			roomiest, most = n, disk.Room
		}
	}
	if most > s.mostFree && min(most, s.Room-most) >= c.work.Bytes() {
		c.cleared, c.clearedAt, c.starvation = roomiest.Name(), s.now, starvation{}
		c.everCleared = append(c.everCleared, c.cleared)
		s.discardScratch(a.Owner())
	}
}

// keepsOff reports whether some work must leave a node to its stage's combine. It need not if no other node can take it,
// once those that refused the combine have had time to be asked again.
func (s *site) keepsOff(w *work, n *lead.Node) bool {
	c := &w.job.disk
	canTake := func(other *lead.Node) bool {
		return other != n && !s.IsSpared(other) && !slices.Contains(w.crashedOn, other)
	}
	needsIt := w.HasOneReducer() && w.Op() != lead.Map
	return n.Name() == c.cleared && !needsIt && (s.now < c.clearedAt+lead.FullFor || s.Nodes().Any(canTake))
}
