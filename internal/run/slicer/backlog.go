package slicer

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/decide/waves"
	"braid/internal/ledger"
)

// AwaitBacklog holds a job while its window's earlier dates are being sliced, if waves.History.Patience allows that.
// It calls waiting before each pause. Then it drops the waves that are too late for the job. A job with a deadline waits for neither.
func (s *Slicer) AwaitBacklog(ctx context.Context, j ledger.Job, waiting func()) {
	name, began := nameOf(j), time.Now()
	if name == "" || !j.Deadline.IsZero() {
		return
	}
	briefly, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	all, _ := ledger.SlicesOf(s.Ledger.Local()).AllSeries(briefly) // without them, it does not wait
	for _, series := range all {
		if bytes.Contains(series.Notes, []byte(name)) { // which spares decoding the notes of all other jobs
			patient, cancel := context.WithDeadline(ctx, began.Add(historyOf(series).Patience(name, s.Ledger.Now())))
			s.awaitSeries(patient, series, waiting)
			cancel()
			s.dropLate(ctx, series, name)
		}
	}
}

// dropLate must come before the job looks its slices up, or that might choose one which is about to go.
func (s *Slicer) dropLate(ctx context.Context, series ledger.Series, name string) {
	ctx, cancel := context.WithTimeout(ctx, idlePause)
	defer cancel()
	list, _ := ledger.SlicesOf(s.Ledger.Local()).Of(ctx, series.Recipe) // without it, the waves only go on
	have, attempts := liveOf(list)
	if !slices.ContainsFunc(have, isRunning) {
		return
	}
	table, err := s.newTables().get(ctx, series.Table)
	h, late := historyOf(series), []piece.Owner(nil)
	for _, i := range h.TooLate(name, table.unitsBy(h.Clock), have, s.Ledger.Now()) {
		late = append(late, attempts[i])
	}
	if err == nil && len(late) > 0 {
		slog.Info("slices are too late for their job", "name", name, "slices", len(late), "err", ledger.SlicesOf(s.Ledger).Drop(ctx, late...))
	}
}

func isRunning(s waves.Slice) bool { return s.Running }

// awaitSeries also returns when no slice is being made, as under a cap on the day's bytes.
func (s *Slicer) awaitSeries(ctx context.Context, series ledger.Series, waiting func()) {
	if ctx.Err() != nil {
		return
	}
	h := historyOf(series)
	table, err := s.newTables().get(ctx, series.Table)
	for busyAt := (time.Time{}); err == nil; ctxtime.Sleep(ctx, time.Second) {
		var list []ledger.Slice
		list, err = ledger.SlicesOf(s.Ledger.Local()).Of(ctx, series.Recipe)
		have, _ := liveOf(list)
		if slices.ContainsFunc(have, isRunning) {
			busyAt = time.Now()
		}
		if ctx.Err() != nil || time.Since(busyAt) > 2*idlePause || !h.HasBacklog(table.unitsBy(h.Clock), have, s.Ledger.Now()) {
			return
		}
		waiting()
	}
}
