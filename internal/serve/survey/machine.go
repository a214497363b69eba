package survey

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"

	"braid/internal/base/piece"
	"braid/internal/run/wan"
)

// MemoryRemedy is for a node that is Overcommitted.
const MemoryRemedy = "lower `memory` or leave it out, or raise the limit, and restart the node; until then a busy node may be killed"

// A Machine is what a node found of its host when it started.
type Machine struct {
	// ID is shared by the nodes that run under one kernel.
	ID string
	// Memory is the bytes that the node plans to give its tasks, and MemoryLimit all that the machine and its cgroup allow.
	Memory, MemoryLimit int64
	// NoBBR says why the links that it may carry cannot have BBR.
	NoBBR string
}

// Overcommitted says that its tasks alone may take more memory than there is.
func (m Machine) Overcommitted() bool { return m.Memory > m.MemoryLimit }

// Machines sums up a site's.
type Machines struct {
	// One is the ID of one of them.
	One           string
	Overcommitted map[piece.Node]Machine
	// NoBBR lists nodes by reason.
	NoBBR map[string][]piece.Node
}

func (all *Machines) add(node piece.Node, m Machine) {
	if all.NoBBR == nil {
		all.Overcommitted, all.NoBBR = map[piece.Node]Machine{}, map[string][]piece.Node{}
	}
	all.One = max(all.One, m.ID)
	if m.Overcommitted() {
		all.Overcommitted[node] = m
	}
	if m.NoBBR != "" {
		all.NoBBR[m.NoBBR] = append(all.NoBBR[m.NoBBR], node)
	}
}

func (p Picture) checkMachines(tell tell) string {
	var over []string
	hosts, noBBR := map[string]bool{}, map[string][]piece.Node{}
	for _, s := range p.lit() {
		machines := s.Checkup.Machines
		if machines.One != "" {
			hosts[machines.One] = true
		}
		for _, node := range slices.Sorted(maps.Keys(machines.Overcommitted)) {
			m := machines.Overcommitted[node]
			over = append(over, fmt.Sprintf("%s (%s of %s)", node, humanize.IBytes(uint64(m.Memory)), humanize.IBytes(uint64(m.MemoryLimit))))
		}
		for why, nodes := range machines.NoBBR {
			noBBR[why] = append(noBBR[why], nodes...)
		}
	}
	if len(over) > 0 {
		tell(Warning, MemoryRemedy, "`memory` is more than the machine or its cgroup allows at %s", few(over))
	}
	// One site has no link, and links within one machine, as in the lab, cross no network that could lose packets.
	if len(hosts) < 2 {
		return "no node's memory is above its limit"
	}
	for _, why := range slices.Sorted(maps.Keys(noBBR)) {
		tell(Warning, wan.BBRRemedy, "links from %s will be slow if they lose packets: %s", few(noBBR[why]), why)
	}
	return "no node's memory is above its limit, and links have BBR"
}
