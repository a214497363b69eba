package site

import (
	"context"
	"log/slog"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/lead/explain"
	"braid/internal/decide/slicing"
	"braid/internal/kernel"
	"braid/internal/ledger/tabledb"
)

// These debug lines, with the driver's, are a profile of a run: what each stage
// read, wrote and cost. The simulator predicts other runs from one.

func profiling() bool { return slog.Default().Enabled(context.Background(), slog.LevelDebug) }

func profileScan(attempt piece.Owner, stage *piece.Stage, side int, all []tabledb.Load, kept []piece.Split) {
	if !profiling() {
		return
	}
	var splits, rows, size, keptRows int64
	for _, split := range kept {
		keptRows += split.Rows
	}
	for _, load := range all {
		sum := load.Sum()
		splits, rows, size = splits+int64(sum.Splits), rows+sum.Rows, size+sum.Bytes
	}
	slog.Debug("profile scan", "owner", attempt, "stage", stage.ID, "side", side, "splits", splits, "kept", len(kept), "kept_rows", keptRows, "rows", rows, "bytes", size)
}

func profileTask(t lead.Task, result kernel.Result, products []lead.Product) {
	if !profiling() {
		return
	}
	var rows, first, wholes int64
	sizes := make([]int64, len(products))
	for i, p := range products {
		rows, sizes[i] = rows+p.Rows, p.File.Size
	}
	if len(t.Inputs) > 0 {
		first = t.Inputs[0].File.Size
	}
	for _, whole := range t.Wholes {
		wholes += lead.Task{Inputs: whole.Parts}.Bytes()
	}
	label, sliced := t.Outputs[0], t.Stored != nil
	if t.Op == lead.Map && t.Stage.Sides[t.Side].Scan != nil {
		sliced = sliced || t.Stage.Sides[t.Side].Map == slicing.ReadSide(t.Stage, t.Side).Map
	}
	slog.Debug("profile task", "owner", t.Owner, "stage", t.Stage.ID, "op", t.Op.String(), "side", t.Side, "cpu_s", result.CPU.Seconds(),
		"inputs", len(t.Inputs), "read", t.Bytes(), "first", first, "wholes", wholes, "sliced", sliced || t.Sliced != nil,
		"kind", label.Kind, "of", label.Of, "batch", label.Batch, "group", label.Group, "cover", uint64(label.Cover), "rows", rows, "tight", result.Tight, "wrote", sizes)
}

// taskTimes says when a task began, when its inputs were on this node and when its kernel ended, and what CPU time that took.
type taskTimes struct {
	began, fetched, computed time.Time
	cpu                      time.Duration
}

func (times *taskTimes) log(t lead.Task, unsent int64, err error) {
	if !profiling() {
		return
	}
	var kind lead.Kind
	if t.Product != nil {
		kind = t.Product.Label.Kind
	}
	slog.Debug("task", "op", t.Op.String(), "owner", t.Owner, "inputs", len(t.Inputs), "bytes", t.Bytes(), "to", t.To, "took", time.Since(times.began), "err", err,
		"fetched", max(0, times.fetched.Sub(times.began)), "computed", max(0, times.computed.Sub(times.began)), "cpu", times.cpu, "unsent", unsent,
		"aside", t.Aside, "part", t.Op == lead.Send && (kind == 0 || kind == lead.Packed || kind == lead.Part && t.Durable))
}

// Slots says how the site's slots are used, if this node leads it.
func (o *LeadService) Slots() (slots explain.Slots, leads bool) {
	t := o.term.Load()
	if t != nil {
		t.read(func(l *lead.Lead) { slots = explain.SlotsOf(l.View()) })
	}
	return slots, t != nil
}
