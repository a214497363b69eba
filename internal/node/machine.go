package node

// This file fits a node to its machine, and finds what the machine lacks. See journal/fitting-the-machine.md.

import (
	"cmp"
	"log/slog"

	"braid/internal/base/host"
	"braid/internal/kernel"
	"braid/internal/run/wan"
	"braid/internal/serve/survey"
)

const (
	// ownMemory is for leading a site (2 GiB), a member of the ledger and the small job's task beside the slots.
	ownMemory = 3 << 30
	// leastSlotMemory is twice the size below which DuckDB fails on ordinary tasks.
	leastSlotMemory = 512 << 20
)

// taskMemory is the part of a limit that tasks get by default. A large node keeps a quarter, since a task
// may pass its slot's memory by that much. A small one keeps no more than half, so that it can still run a task.
func taskMemory(limit Bytes) Bytes { return limit - max(limit/4, min(limit/2, ownMemory)) }

// fit fills in the slots and the memory. With neither set, a slot has the same memory on every machine
// that can hold one, so that whether a task fails does not depend on where it runs.
func (c *Config) fit(cores int, limit Bytes) {
	if c.Memory != 0 {
		c.Slots = cmp.Or(c.Slots, slotsIn(c.Memory, leastSlotMemory, cores))
		return
	}
	room := taskMemory(limit)
	if c.Slots == 0 {
		c.Slots = slotsIn(room, kernel.DefaultSlotMemory, cores)
	} else {
		c.Slots = slotsIn(room, leastSlotMemory, c.Slots)
	}
	c.Memory = min(room, Bytes(c.Slots)*kernel.DefaultSlotMemory)
}

func slotsIn(memory, each Bytes, most int) int { return int(max(1, min(memory/each, Bytes(most)))) }

// inspectMachine logs what the machine lacks, and returns it for the doctor. The node runs all the same.
func (c Config) inspectMachine(askedSlots int) survey.Machine {
	limit, err := host.Memory()
	if err != nil {
		slog.Warn("only the machine's memory bounds the default; in a container, set `memory`", "err", err)
	}
	m := survey.Machine{ID: cmp.Or(host.BootID(), string(c.Name)), Memory: int64(c.Memory), MemoryLimit: limit}
	if c.Slots < askedSlots {
		slog.Warn("the memory here is too little for `slots`, so there are fewer", "asked", askedSlots, "slots", c.Slots, "limit", limit)
	}
	if m.Overcommitted() {
		slog.Warn("`memory` is more than the machine or its cgroup allows", "memory", m.Memory, "limit", limit, "remedy", survey.MemoryRemedy)
	}
	if err := wan.CheckBBR(); err != nil && !c.Private { // a private node carries no link
		m.NoBBR = err.Error()
		slog.Warn("links from here to other sites will be slow if they lose packets", "err", err, "remedy", wan.BBRRemedy)
	}
	return m
}
