package ledger

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

// This file lets a job read another's output as a table. The parts are that
// table's splits, and each is read at one of the sites that hold it.

// A Reading fixes which output a job reads, and where it reads each part.
type Reading struct {
	_        struct{}    `was:"array"`
	Attempt  piece.Owner `cbor:"1,keyasint"`
	Manifest Blob        `cbor:"2,keyasint"`
	// Avoid lists the sites that were leaving, dark or short of parts, the worst last. A part is
	// read at its first other site, or else at the least bad.
	Avoid []piece.Site `cbor:"3,keyasint"`
	// Except lists the parts that the site so chosen was found to lack.
	Except []PartAt `cbor:"4,keyasint"`
	// Segments is set in place of all those for a SQL table that has a log.
	Segments *SegmentPin `cbor:"5,keyasint,omitempty"`
}

// A PartAt says where one part is read.
type PartAt struct {
	_    struct{}   `was:"array"`
	Part piece.Hash `cbor:"1,keyasint"`
	Site piece.Site `cbor:"2,keyasint"`
}

// FirstChoice picks, among the sites that hold a part, the one at which it is read unless it is an exception.
func FirstChoice(holders, avoid []piece.Site) piece.Site {
	return slices.MinFunc(holders, func(a, b piece.Site) int { return slices.Index(avoid, a) - slices.Index(avoid, b) })
}

// chooser returns a function that says where a part is read.
func (r *Reading) chooser() func(piece.Part) piece.Site {
	except := map[piece.Hash]piece.Site{}
	for _, e := range r.Except {
		except[e.Part] = e.Site
	}
	return func(part piece.Part) piece.Site {
		if site := except[part.Hash]; slices.Contains(part.Sites, site) {
			return site
		}
		return FirstChoice(part.Sites, r.Avoid)
	}
}

// OutputTable gives a finished job's output as a table of the given name, to be
// pinned like any other. Its version is negative, and so is no table's.
func (l *Ledger) OutputTable(ctx context.Context, name string, j Job, avoid []piece.Site, except ...PartAt) (Table, error) {
	catalog, j, err := l.catalogOf(ctx, j)
	if err != nil {
		return Table{}, err
	}
	table, err := l.catalogTable(ctx, Pin{Table: name, Version: -j.Seq, Reading: &Reading{Attempt: j.Attempt, Manifest: j.Output.Manifest, Avoid: avoid, Except: except}}, catalog)
	table.Partial = j.Partial
	return table, err
}

func (l *Ledger) readingTable(ctx context.Context, pin Pin) (Table, error) {
	if segments := pin.segments(); segments != nil {
		snapshot, err := SegmentsOf(l).snapshotOf(ctx, segments)
		if err != nil {
			return Table{}, err
		}
		return snapshot.pinned(pin.Table, segments), nil
	}
	catalog, err := l.readCatalog(ctx, pin.Reading.Attempt, pin.Reading.Manifest)
	if err != nil {
		return Table{}, fmt.Errorf("read the manifest of %s: %w", pin.Reading.Attempt, err)
	}
	return l.catalogTable(ctx, pin, catalog)
}

func (l *Ledger) catalogTable(ctx context.Context, pin Pin, catalog catalog) (Table, error) {
	r := pin.Reading
	m, err := l.contents(ctx, r.Attempt, catalog)
	if err != nil {
		return Table{}, err
	}
	table := Table{Name: pin.Table, Version: pin.Version, Columns: AsStored(m.Columns), reading: r}
	readAt := r.chooser()
	for _, part := range m.Parts {
		if part.Rows == 0 {
			continue
		}
		site := readAt(part)
		i := slices.IndexFunc(table.Loads, func(l Load) bool { return l.Site == site })
		if i < 0 {
			i, table.Loads = len(table.Loads), append(table.Loads, Load{ID: r.Attempt, Site: site})
		}
		load := &table.Loads[i]
		load.parts = append(load.parts, piece.Split{File: part.File, Rows: part.Rows})
		load.Partitions = addPartition(load.Partitions, Partition{Rows: part.Rows, Bytes: part.Size, Splits: 1})
	}
	return table, nil
}

// ReadsAlike reports whether two readings of one output read each part at the same site.
func (t Table) ReadsAlike(u Table) bool {
	return slices.EqualFunc(t.Loads, u.Loads, func(a, b Load) bool {
		return a.Site == b.Site && slices.EqualFunc(a.parts, b.parts, func(p, q piece.Split) bool { return p.Hash == q.Hash })
	})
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
func (l *Ledger) PinnedBy(ctx context.Context, attempt piece.Owner, pin Pin) (Table, error) {
	id, try, _ := parseAttempt(attempt)
	if (pin.Version >= 0 || pin.Reading != nil) && try <= 1 { // it reads the rows where it pinned them, so the nearest voter need not have heard of the job
		return l.inputOf(ctx, Job{}, pin)
	}
	for _, from := range []*Ledger{l.Local(), l} {
		j, err := from.Job(ctx, id)
		if err != nil {
			return Table{}, err
		}
		if i := slices.IndexFunc(j.Pin, func(p Pin) bool { return p.Table == pin.Table }); i >= 0 && j.Attempt == attempt {
			if pin.Version < 0 {
				pin = j.Pin[i]
			}
			return l.inputOf(ctx, j, pin)
		}
	}
	return Table{}, fmt.Errorf("%s is %w", attempt, ErrFenced)
}

// Reread replaces a running attempt by one that reads the same rows at other sites: these outputs as they are given, and its loaded
// tables by from.MovedBy. The job stays open and keeps its pins in the one write, so nothing that it had pinned can be deleted meanwhile.
// It gives ErrFenced, or ErrChanged if an output's holders have changed since it was read.
func (l *Ledger) Reread(ctx context.Context, from Job, outputs []Table, warning string) (Job, error) {
	return l.changeAttempt(ctx, from.Attempt, func(t *txn, j Job) (Job, error) {
		if err := j.drivenBy(from.Attempt, from.Epoch); err != nil {
			return j, err
		}
		pins := slices.Clone(j.Pin)
		for at, pin := range pinsOf(outputs) {
			i := slices.IndexFunc(pins, func(p Pin) bool { return p.Table == pin.Table })
			if i < 0 || pins[i].Reading == nil || pin.Reading == nil || pins[i].Reading.Attempt != pin.Reading.Attempt || pins[i].Version != pin.Version {
				return j, fmt.Errorf("%w: job %s has not pinned that output as %s", ErrInvalid, j.ID, pin.Table)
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
	j.Attempt, j.Epoch = attemptID(j.ID, j.Try()+1, nonce()), j.Epoch+1
	j.PinID, j.Crashes = nonce(), nil
	if !slices.Contains(j.Warnings, warning) {
		j.Warnings = append(slices.Clip(j.Warnings), warning)
	}
	return j
}

// beginReading makes a pin fail if the output is dropped or its holders change first,
// and makes either of those see the pin if it comes first.
func (t *txn) beginReading(r *Reading) error {
	id, _ := JobOf(r.Attempt)
	j, _, _, err := t.findJob(id)
	if err == nil && (j.Life(r.Attempt) != Kept || j.Output.Manifest != r.Manifest) {
		return fmt.Errorf("pin the output of job %s: %w", id, ErrChanged)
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
		t.Writes = append(t.Writes, clientv3.OpTxn([]clientv3.Cmp{absent}, []clientv3.Op{kv.Putting(key, Blob{})}, []clientv3.Op{touch}))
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
			return fmt.Errorf("%w: job %s reads the output of job %s; drop it once that has ended", ErrInvalid, j.ID, output.ID)
		}
	}
	return err
}
