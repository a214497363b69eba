package site

import (
	"maps"
	"sync"
	"time"

	"braid/internal/decide/lead"
	"braid/internal/storage/store"
)

// Totals are what a node has done since it started.
type Totals struct {
	Store store.Totals
	// Tasks goes by the names of the ops, except that a map of a table's splits is a "scan".
	Tasks map[string]Cost
}

// A Cost is what some tasks took, whether or not they succeeded.
type Cost struct {
	Tasks int64
	CPU   time.Duration // of the kernel's process
	// Input is the size of their input files. Fetched is how much of that came from
	// other nodes, and Checked how much was compared with its checksums after it was read.
	Input, Fetched, Checked int64
	// Output is the size of the files that they made. What they spilled on the way is not counted.
	Output int64
}

// A tally adds up costs by kind of task.
type tally struct {
	mu     sync.Mutex
	byKind map[string]Cost
}

func (a *tally) add(t *lead.Task, c Cost) {
	kind := t.Op.String()
	if scans(t) {
		kind = "scan"
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.byKind == nil {
		a.byKind = map[string]Cost{}
	}
	sum := a.byKind[kind]
	a.byKind[kind] = Cost{
		Tasks: sum.Tasks + c.Tasks, CPU: sum.CPU + c.CPU,
		Input: sum.Input + c.Input, Fetched: sum.Fetched + c.Fetched, Checked: sum.Checked + c.Checked, Output: sum.Output + c.Output,
	}
}

// scans reports whether the task maps a table's splits.
func scans(t *lead.Task) bool {
	return t.Op == lead.Map && t.Stage != nil && t.Side >= 0 && t.Side < len(t.Stage.Sides) && t.Stage.Sides[t.Side].Scan != nil
}

// Totals reads the node's counters.
func (w *Worker) Totals() Totals {
	w.tally.mu.Lock()
	defer w.tally.mu.Unlock()
	return Totals{Store: w.store.Totals(), Tasks: maps.Clone(w.tally.byKind)}
}
