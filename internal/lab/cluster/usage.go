package cluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"braid/internal/lab/scenario"
	"braid/internal/piece"
)

// DuckDB fails on ordinary tasks with less than the least, and the bench's need no more than the most.
const (
	leastSlotMemory = 256 << 20
	mostSlotMemory  = 2 << 30
)

// slotMemory shares out two thirds of the machine.
func slotMemory(sites []scenario.Site) int64 {
	var slots int64
	for _, site := range sites {
		slots += int64(site.Nodes * max(site.Cores, 1))
	}
	return min(max(machineMemory()*2/3/slots, leastSlotMemory), mostSlotMemory)
}

// machineMemory is all the memory there is, or a container's share of it.
func machineMemory() int64 {
	var info syscall.Sysinfo_t
	syscall.Sysinfo(&info)
	memory := int64(info.Totalram) * int64(info.Unit)
	for _, path := range []string{"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"} {
		text, _ := os.ReadFile(path)
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			memory = min(memory, limit)
		}
	}
	return memory
}

// Usage is what a node and its children take of the machine.
type Usage struct {
	// CPU counts from the cluster's start. It misses the children that were running when the node was killed.
	CPU time.Duration
	// PSS is the bytes in memory now, with shared pages divided among their users.
	PSS int64
}

// Usage measures every node.
func (c *Cluster) Usage() (map[piece.Node]Usage, error) {
	usage, byGroup := map[piece.Node]Usage{}, map[int]piece.Node{}
	for _, n := range c.nodes {
		byGroup[n.PID()] = n.Name
		n.mu.Lock()
		usage[n.Name] = Usage{CPU: n.pastCPU}
		n.mu.Unlock()
	}
	delete(byGroup, 0)
	processes, err := procfs.AllProcs()
	if err != nil {
		return nil, fmt.Errorf("measure the nodes: %w", err)
	}
	for _, process := range processes {
		stat, err := process.Stat()
		name, ours := byGroup[stat.PGRP]
		if err != nil || !ours {
			continue
		}
		const tick = 10 * time.Millisecond
		memory, _ := process.ProcSMapsRollup() // one that has just ended has none
		usage[name] = Usage{
			CPU: usage[name].CPU + time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime)*tick,
			PSS: usage[name].PSS + int64(memory.Pss),
		}
	}
	return usage, nil
}
