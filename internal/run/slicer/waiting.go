package slicer

import (
	"context"
	"errors"
	"time"

	"braid/internal/decide/waves"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/driver"
	"braid/internal/storage/keep"
)

// planFor is how long one look goes on planning jobs. The rest wait for the next.
const planFor = 300 * time.Millisecond

// waiters learns from the site's jobs that are submitted before their input has come.
type waiters struct {
	*Slicer
	seen map[tabledb.JobID]sighting
}

// A sighting counts in versions of a job's tables, summed.
type sighting struct {
	first, next int64
	learned     bool
}

// look plans a job once loads have come while it waits. If it would read none of them yet, it is planned again after twice as many.
func (w *waiters) look(ctx context.Context, _ keep.Policy) (_ time.Duration, err error) {
	began := time.Now()
	seen, tables := map[tabledb.JobID]sighting{}, w.newTables()
	jobs, linksBind := w.Waiting()
	for _, j := range jobs {
		if !linksBind || len(j.Inputs) > 0 || j.IsUnbound() {
			continue
		}
		input, version := tables.of(ctx, j)
		s, known := w.seen[j.ID]
		if !known {
			s = sighting{first: version, next: version + 1}
		} else if !s.learned && input != nil && version >= s.next && time.Since(began) < planFor {
			learned, failed := w.expect(ctx, j, input)
			s.next, s.learned, err = 2*version-s.first, learned, errors.Join(err, failed)
		}
		seen[j.ID] = s
	}
	w.seen = seen
	return max(idlePause, restFactor*min(time.Since(began), 2*planFor)), err
}

// of gives a job's tables as they are now, or none if one is missing or they are too small for a slice.
func (t *tables) of(ctx context.Context, j ledger.Job) (input []tabledb.Table, version int64) {
	var size int64
	for _, name := range j.Tables {
		table, err := t.get(ctx, name)
		if err != nil {
			return nil, 0
		}
		input, version, size = append(input, table.Table), version+table.Version, size+table.bytes
	}
	if size < 2*waves.LeastBytes {
		return nil, version
	}
	return input, version
}

func (w *waiters) expect(ctx context.Context, j ledger.Job, input []tabledb.Table) (learned bool, _ error) {
	finder, query, err := driver.PlanAhead(ctx, w.Ledger, w.Pool, w.Mesh.Rules(), j.Spec, input)
	if finder == nil {
		return err == nil, err
	}
	sides, err := w.sidesOf(ctx, finder, query, 0, nil)
	for _, side := range sides {
		err = errors.Join(err, w.record(ctx, j, side, func(h waves.History) waves.History {
			return h.Expecting(string(j.ID), side.read, side.table, float32(side.sent)/float32(side.Bytes))
		}))
	}
	return len(sides) > 0 && err == nil, err
}
