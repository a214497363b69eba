package schedule

import (
	"math"
	"slices"
	"time"

	"braid/internal/decide/lead"
)

// A slot is idle from when its task ends until the lead has heard of that, decided, and been heard in turn. At a busy
// site that takes longer than a small job's map. So a slot whose task is about to end counts as free, once no other is,
// and its next task waits at the node. That is the choice which the next decision would make, only sooner.

// isEnding reports whether a task that holds a slot is expected to end before the lead would next fill that slot.
func isEnding(r *lead.TaskRun, now time.Duration) bool {
	usual, known := r.Work().Usual()
	return known && usual <= briefTask && r.Ran(now) <= 2*briefTask
}

// opening counts the node's slots that are about to fall free and have no task queued.
func (d *dispatcher) opening(n *lead.Node) (slots int) {
	for r := range n.Slotted().All() {
		if isEnding(r, d.now) {
			slots++
		}
	}
	return slots - n.Queued().Len()
}

// needsFreeSlots reports whether no task may be queued while the job is here. One that is paused, or takes turns with tasks that
// may never end, is served only when a slot falls free. And while disks are short, what the last task wrote decides on the next.
func (a *job) needsFreeSlots(diskFree int64) bool {
	return a.Paused() > 0 || a.wantsSlots() && a.needsLongTurns() || a.disk.refused || a.disk.blocked ||
		a.Stages().Any(func(st *lead.Stage) bool { return projected(st.Share()) > diskFree })
}

// queueAhead hands out those slots by the same turns as free ones.
func (d *dispatcher) queueAhead() {
	d.way = lead.Queued
	defer func() { d.way = lead.InSlot }()
	d.excuseQueued(-1)
	var open []*lead.Node
	for n := range d.Nodes().All() {
		for r := range n.Queued().All() {
			if !r.IsCancelled() && r.Ran(d.now) > longestQueued {
				d.propose.Stop(r) // the tasks before it are not brief after all, and another node may be free
			}
		}
		if d.isFree(n) {
			open = append(open, n)
		}
	}
	space, known := d.Space()
	if !known {
		space.Free = math.MaxInt64
	}
	if len(open) > 0 && !slices.ContainsFunc(d.jobs, func(a *job) bool { return a.needsFreeSlots(space.Free) }) {
		d.excuseEnding(+1)
		d.handOut(open, d.noNode, d.localNode, d.anyNode, d.noNode)
		d.excuseEnding(-1)
	}
	d.excuseQueued(+1)
}

// A slot counts once against a quota, though it may have two tasks. While tasks are being queued, those that are
// about to end are excused. At all other times the queued ones are. These two add or withdraw those excuses.

func (d *dispatcher) excuseEnding(by int) {
	for n := range d.Nodes().All() {
		for r := range n.Slotted().All() {
			if q := taskOf(r).quota; q != nil && isEnding(r, d.now) {
				q.excused += by
			}
		}
	}
}

func (d *dispatcher) excuseQueued(by int) {
	for n := range d.Nodes().All() {
		for r := range n.Queued().All() {
			if q := taskOf(r).quota; q != nil {
				q.excused += by
			}
		}
	}
}

// noNode stands for the passes that are only for paused tasks.
func (d *dispatcher) noNode(*work, []*lead.Node) *lead.Node { return nil }
