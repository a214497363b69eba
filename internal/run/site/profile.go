package site

import (
	"context"
	"log/slog"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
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
	var splits, rows, size int64
	for _, load := range all {
		sum := load.Sum()
		splits, rows, size = splits+int64(sum.Splits), rows+sum.Rows, size+sum.Bytes
	}
	slog.Debug("profile scan", "owner", attempt, "stage", stage.ID, "side", side, "splits", splits, "kept", len(kept), "rows", rows, "bytes", size)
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
	label := t.Outputs[0]
	slog.Debug("profile task", "owner", t.Owner, "stage", t.Stage.ID, "op", t.Op.String(), "side", t.Side, "cpu_s", result.CPU.Seconds(),
		"inputs", len(t.Inputs), "read", t.Bytes(), "first", first, "wholes", wholes,
		"kind", label.Kind, "of", label.Of, "batch", label.Batch, "group", label.Group, "cover", uint64(label.Cover), "rows", rows, "tight", result.Tight, "wrote", sizes)
}
