package ledger

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// This file lets a job read another's output as a table. The parts are that
// table's splits, and each is read at one of the sites that hold it.

// OutputTable gives a finished job's output as a table of the given name, to be
// pinned like any other. Its version is negative, and so is no table's.
func (l *Ledger) OutputTable(ctx context.Context, name string, j Job, avoid []piece.Site, except ...tabledb.PartAt) (tabledb.Table, error) {
	catalog, j, err := l.catalogOf(ctx, j)
	if err != nil {
		return tabledb.Table{}, err
	}
	table, err := l.catalogTable(ctx, tabledb.Pin{Table: name, Version: -j.Seq, Reading: &tabledb.Reading{Attempt: j.Attempt, Manifest: j.Output.Manifest, Avoid: avoid, Except: except}}, catalog)
	table.Partial = j.Partial
	return table, err
}

func (l *Ledger) readingTable(ctx context.Context, pin tabledb.Pin) (tabledb.Table, error) {
	if segments := pin.Segments(); segments != nil {
		snapshot, err := SegmentsOf(l).snapshotOf(ctx, segments)
		if err != nil {
			return tabledb.Table{}, err
		}
		return snapshot.pinned(pin.Table, segments), nil
	}
	catalog, err := l.readCatalog(ctx, pin.Reading.Attempt, pin.Reading.Manifest)
	if err != nil {
		return tabledb.Table{}, fmt.Errorf("read the manifest of %s: %w", pin.Reading.Attempt, err)
	}
	return l.catalogTable(ctx, pin, catalog)
}

func (l *Ledger) catalogTable(ctx context.Context, pin tabledb.Pin, catalog catalog) (tabledb.Table, error) {
	r := pin.Reading
	m, err := l.contents(ctx, r.Attempt, catalog)
	if err != nil {
		return tabledb.Table{}, err
	}
	table := tabledb.Table{Name: pin.Table, Version: pin.Version, Columns: AsStored(m.Columns), Reading: r}
	readAt, place := r.Chooser(), 0
	for i, part := range m.Parts {
		if part.Rows > 0 { // these are the first segments of a SQL table, once it has a log
			split := piece.Split{File: part.File, Rows: part.Rows, Owner: r.Attempt, Part: i, Place: place, DividedBy: m.DividedBy}
			table.Loads, place = tabledb.AddPart(table.Loads, readAt(part), split, part.Rows, part.Size), place+1
		}
	}
	return table, nil
}

// AsStored gives an output's columns as its readers see them: a float that has
// been published can no longer differ.
func AsStored(columns []piece.Column) (stored []piece.Column) {
	for _, c := range columns {
		stored = append(stored, piece.Column{Name: c.Name, Type: cmp.Or(c.Declared, c.Type), Collation: c.Collation})
	}
	return stored
}

// PinnedBy reads one version of a table, where an attempt that has pinned it reads it. It may give ErrFenced if the attempt is over.
func (l *Ledger) PinnedBy(ctx context.Context, attempt piece.Owner, pin tabledb.Pin) (tabledb.Table, error) {
	id, try, _ := tabledb.ParseAttempt(attempt)
	if (pin.Version >= 0 || pin.Reading != nil) && try <= 1 { // it reads the rows where it pinned them, so the nearest voter need not have heard of the job
		return l.inputOf(ctx, Job{}, pin)
	}
	for _, from := range []*Ledger{l.Local(), l} {
		j, err := from.Job(ctx, id)
		if err != nil {
			return tabledb.Table{}, err
		}
		if i := slices.IndexFunc(j.Pin, func(p tabledb.Pin) bool { return p.Table == pin.Table }); i >= 0 && j.Attempt == attempt {
			if pin.Version < 0 {
				pin = j.Pin[i]
			}
			return l.inputOf(ctx, j, pin)
		}
	}
	return tabledb.Table{}, fmt.Errorf("%s is %w", attempt, core.ErrFenced)
}

// Reread replaces a running attempt by one that reads the same rows at other sites: these outputs as they are given, and its loaded
// tables by from.MovedBy. The job stays open and keeps its pins in the one write, so nothing that it had pinned can be deleted meanwhile.
// It gives ErrFenced, or ErrChanged if an output's holders have changed since it was read.
func (l *Ledger) Reread(ctx context.Context, from Job, outputs []tabledb.Table, warning string) (Job, error) {
	return l.changeAttempt(ctx, from.Attempt, func(t *txn, j Job) (Job, error) {
		if err := j.drivenBy(from.Attempt, from.Epoch); err != nil {
			return j, err
		}
		pins := slices.Clone(j.Pin)
		for at, pin := range tabledb.PinsOf(outputs) {
			i := slices.IndexFunc(pins, func(p tabledb.Pin) bool { return p.Table == pin.Table })
			if i < 0 || pins[i].Reading == nil || pin.Reading == nil || pins[i].Reading.Attempt != pin.Reading.Attempt || pins[i].Version != pin.Version {
				return j, fmt.Errorf("%w: job %s has not pinned that output as %s", core.ErrInvalid, j.ID, pin.Table)
			}
			if err := pinOutput(t, j, outputs[at]); err != nil {
				return j, err
			}
			pins[i] = pin
		}
		j.Pin, j.MovedBy = pins, from.MovedBy
		return j.onSameInput(warning), nil
	})
}

// onSameInput replaces a running attempt by one that keeps its pin.
func (j Job) onSameInput(warning string) Job {
	j.Attempt, j.Epoch = attemptID(j.ID, j.Try()+1, tabledb.Nonce()), j.Epoch+1
	j.PinID, j.Crashes = tabledb.Nonce(), nil
	if !slices.Contains(j.Warnings, warning) {
		j.Warnings = append(slices.Clip(j.Warnings), warning)
	}
	return j
}

// beginReading makes a pin fail if the output is dropped or its holders change first,
// and makes either of those see the pin if it comes first.
func (t *txn) beginReading(r *tabledb.Reading) error {
	id, _ := tabledb.JobOf(r.Attempt)
	j, _, _, err := t.findJob(id)
	if err == nil && (j.Life(r.Attempt) != Kept || j.Output.Manifest != r.Manifest) {
		return fmt.Errorf("pin the output of job %s: %w", id, core.ErrChanged)
	}
	// One job may read an output under two names, and etcd refuses a key twice.
	if key := readPrefix + string(id); !slices.ContainsFunc(t.Writes, func(op clientv3.Op) bool { return string(op.KeyBytes()) == key }) {
		t.Put(key, r.Manifest)
	}
	return err
}

// expectReading marks the outputs that a new or retried job will read, so that a drop looks for their readers though none has pinned
// them yet. A mark that is there keeps its value, which may name a pinned manifest. Its revision rises, so that a drop which has looked does so again.
func (t *txn) expectReading(j Job) {
	for _, id := range slices.Compact(slices.Sorted(maps.Values(j.Inputs))) {
		key := readPrefix + string(id)
		absent, touch := kv.Unchanged(key, 0), clientv3.OpPut(key, "", clientv3.WithIgnoreValue())
		t.Writes = append(t.Writes, clientv3.OpTxn([]clientv3.Cmp{absent}, []clientv3.Op{kv.Putting(key, core.Blob{})}, []clientv3.Op{touch}))
	}
}

// refuseIfRead says which job still needs an output.
func (t *txn) refuseIfRead(output Job) error {
	key := readPrefix + string(output.ID)
	kvs, err := t.Peek(key)
	if err != nil {
		return err
	}
	if t.Guard(key, kvs[0].GetModRevision()); kvs[0] == nil && output.Name == "" && output.Creates == nil {
		return nil // as after every interactive query
	}
	t.Delete(key)
	open, err := t.openJobs(kv.PassOverNone)
	for _, j := range open {
		if slices.Contains(slices.Collect(maps.Values(j.Inputs)), output.ID) {
			return fmt.Errorf("%w: job %s reads the output of job %s; drop it once that has ended", core.ErrInvalid, j.ID, output.ID)
		}
	}
	return err
}
