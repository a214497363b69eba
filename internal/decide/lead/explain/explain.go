// Package explain describes a site from a lead's View: to people, through the status of jobs and
// the doctor, and to drivers, which place groups by it. It is given no way to change anything.
package explain

import (
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

// A job has stalled at a site when its tasks have run for stallAfter, and for as long again as their
// input takes at stallRate, and none has ended. Both are chosen by judgement: the rate, in bytes a
// second, is far below that of any ordinary task, so that a hot key is no stall.
const stallAfter, stallRate = 15 * time.Second, 2 << 20

// Stalls names the jobs that hold slots without progress, and those that wait behind them.
// Waiting for slots is no trouble otherwise. A job stays named while its tasks are paused.
func Stalls(v lead.View) map[*lead.Job]order.Stall {
	stalls, hogged := map[*lead.Job]order.Stall{}, false
	for j := range v.Jobs().All() {
		if a := j.Activity(); a.Tasks > 0 && a.Fruitless >= stallAfter+time.Duration(a.Largest/stallRate)*time.Second {
			stalls[j], hogged = order.Stall{Tasks: a.Tasks, For: a.Fruitless, Task: a.Oldest.String()}, hogged || a.Running > 0
		}
	}
	for j := range v.Jobs().All() {
		if a := j.Activity(); hogged && !stalls[j].Holds() && a.Running == 0 && a.Usable > 0 && a.Unserved >= stallAfter {
			stalls[j] = order.Stall{For: a.Unserved}
		}
	}
	return stalls
}

// Bulletin describes the site to drivers.
func Bulletin(v lead.View) order.Bulletin {
	var load time.Duration
	for j := range v.Jobs().All() {
		if !j.Rank().IsBackground() { // other jobs' tasks do not wait for those
			load += j.Load()
		}
	}
	var disks int64
	for n := range v.Nodes().All() {
		disks += n.DiskSize()
	}
	slots, connected := v.Slots(), v.Nodes().Len()
	return order.Bulletin{
		Links: v.Links(), Slots: slots, Nodes: v.NodeCount(), Full: slots == 0 && connected > 0,
		Queue: (load / time.Duration(max(slots, 1))).Truncate(time.Second),
		// Absent nodes are taken to be like the others, so that the figure holds while nodes come and go.
		DiskSize: disks / int64(max(connected, 1)) * int64(v.NodeCount()),
	}
}

// A Node is one that is connected, for people.
type Node struct {
	Node        piece.Node
	Slots, Busy int
	Full        bool
	Draining    bool
}

// Nodes lists the connected nodes.
func Nodes(v lead.View) (nodes []Node) {
	for n := range v.Nodes().All() {
		nodes = append(nodes, Node{n.Name(), n.Slots(), n.Slotted().Len(), v.IsFull(n), n.IsDraining()})
	}
	return nodes
}

// Slots counts a site's slots, those that have no task, and the tasks that wait for one.
type Slots struct{ All, Idle, Waiting int }

// SlotsOf counts them. Idle slots beside waiting tasks mean that the scheduler holds work back, as for a node that has its input.
func SlotsOf(v lead.View) (slots Slots) {
	for n := range v.Nodes().All() {
		slots.All, slots.Idle = slots.All+n.Slots(), slots.Idle+max(0, n.Idle())
	}
	for j := range v.Jobs().All() {
		for w := range j.Wanted().All() {
			if w.Op().Computes() && w.Runs().Len() == 0 {
				slots.Waiting++
			}
		}
	}
	return slots
}
