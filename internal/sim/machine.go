package sim

import (
	"cmp"
	"slices"
	"time"
)

// A machine has cores, a disk and a port that the tasks of several nodes share.
type machine struct {
	cores int
	ends  []time.Duration // of its tasks

	disk, in, out queue
}

func (w *world) shareMachines(nodes, cores int) {
	var m *machine
	for _, s := range w.sites {
		for _, n := range s.nodes {
			if cores == 0 {
				m = &machine{cores: n.slots}
			} else if n.number%cmp.Or(nodes, len(w.nodes)) == 0 {
				m = &machine{cores: cores}
			}
			n.machine = m
		}
	}
}

// take says how long so much work lasts, if the machine stays as busy as it is now.
func (m *machine) take(now, work time.Duration) time.Duration {
	m.ends = slices.DeleteFunc(m.ends, func(end time.Duration) bool { return end <= now })
	lasts := work * time.Duration(max(m.cores, len(m.ends)+1)) / time.Duration(m.cores)
	m.ends = append(m.ends, now+lasts)
	return lasts
}
