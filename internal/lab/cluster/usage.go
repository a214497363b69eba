package cluster

import (
	"time"

	"github.com/prometheus/procfs"

	"braid/internal/base/host"
	"braid/internal/base/piece"
	"braid/internal/kernel/proctree"
	"braid/internal/lab/scenario"
)

// DuckDB fails on ordinary tasks with less than the least, and the bench's need no more than the most.
const (
	leastSlotMemory = 256 << 20
	mostSlotMemory  = 2 << 30
)

// slotMemory shares out two thirds of the machine, or of a container's part of it.
func slotMemory(sites []scenario.Site) int64 {
	var slots int64
	for _, site := range sites {
		slots += int64(site.Nodes * max(site.Cores, 1))
	}
	memory, _ := host.Memory() // each node logs the error
	return min(max(memory*2/3/slots, leastSlotMemory), mostSlotMemory)
}

// Usage is what a node and its descendants take of the machine.
type Usage struct {
	// CPU counts from the cluster's start, across kills. It misses the children that were running if the node died by itself.
	CPU time.Duration
	// PSS is the bytes in memory now, with shared pages divided among their users.
	PSS int64
}

// Usage measures every node.
func (c *Cluster) Usage() map[piece.Node]Usage {
	usage := map[piece.Node]Usage{}
	for _, n := range c.nodes {
		n.mu.Lock()
		used := Usage{CPU: n.pastCPU}
		if n.process != nil {
			for _, p := range processTree(n.process.Process.Pid) {
				memory, _ := p.ProcSMapsRollup() // one that has just ended has none
				used.CPU, used.PSS = used.CPU+cpuTime(p), used.PSS+int64(memory.Pss)
			}
		}
		n.mu.Unlock()
		usage[n.Name] = used
	}
	return usage
}

// processTree lists a process and then its descendants, or nothing if it has gone.
func processTree(pid int) []procfs.Proc {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return nil
	}
	tree := []procfs.Proc{p}
	for _, child := range proctree.Children(pid) {
		tree = append(tree, processTree(child)...)
	}
	return tree
}

// cpuTime includes the children that the process has waited for.
func cpuTime(p procfs.Proc) time.Duration {
	const tick = 10 * time.Millisecond
	stat, _ := p.Stat() // zero if it has just gone
	return time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime) * tick
}

// descendantsCPU is what a kill would lose, since nobody then waits for the process's children.
func descendantsCPU(pid int) (sum time.Duration) {
	for _, child := range proctree.Children(pid) {
		for _, p := range processTree(child) {
			sum += cpuTime(p)
		}
	}
	return sum
}
