package ledger

// This file begins, lists and drops slices. A slice has two records: its job's, and the list of its units, which is written only once.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// SlicePriority is that of a slice's job. Every user's job comes first, and so does the copying of stored files.
const SlicePriority = piece.AheadPriority

// Slices reads and changes series, their homes and their slices.
type Slices struct{ l *Ledger }

// SlicesOf goes by a handle. Its reads are local if the handle's are.
func SlicesOf(l *Ledger) Slices { return Slices{l} }

// A Slice is one that is being made, has been published, or has just failed. Readers share its Units, and must not change them.
type Slice struct {
	// Rows and Bytes are zero until it is published.
	piece.Slice
	Job Job
}

// Published reports whether jobs may read the slice.
func (s Slice) Published() bool { return s.Job.State == Finished }

// Live reports whether it is published or being made. The live slices of a series have no unit in common.
func (s Slice) Live() bool { return s.Published() || !s.Job.State.Ended() }

func newSlice(j Job, units []piece.Unit) Slice {
	return Slice{piece.Slice{Recipe: j.Slice, Attempt: j.Attempt, Units: units, Rows: j.Output.Rows, Bytes: j.Output.Bytes}, j}
}

// sliceMirrors are a node's decoded records, each by the last part of its key.
type sliceMirrors struct {
	series *digest[Series, map[string]*Series]
	plans  *digest[[]byte, map[string]*[]byte]
	jobs   *digest[Job, map[string]*Job]
	units  *digest[[]piece.Unit, map[string]*[]piece.Unit]
}

func newSliceMirrors() sliceMirrors {
	return sliceMirrors{
		byKey(seriesPrefix, decodeSeries), byKey(planPrefix, decodePlan), byKey(sliceJobPrefix, decodeJob), byKey(unitsPrefix, decodeUnits),
	}
}

func byKey[T any](prefix string, decode func(*mvccpb.KeyValue) (T, error)) *digest[T, map[string]*T] {
	return &digest[T, map[string]*T]{latch: core.NewLatch(), mirror: core.NewListing(prefix, decode), work: func(m *core.Mirror[T]) map[string]*T {
		values := make(map[string]*T, len(m.Records))
		for key, r := range m.Records {
			if r.LeftOut == nil {
				values[strings.TrimPrefix(key, prefix)] = &r.Value
			}
		}
		return values
	}}
}

func decodeUnits(stored *mvccpb.KeyValue) (units []piece.Unit, err error) {
	err = kv.Decode(stored.Value, &units)
	return units, err
}

func byUnit(a, b piece.Unit) int {
	return cmp.Or(cmp.Compare(a.Load, b.Load), cmp.Compare(a.Partition, b.Partition))
}

// Begin records the job that makes a slice of some units, already pinned, for a site to drive. If a live slice
// of the series has just those units, it returns that one. It gives ErrChanged if a unit has left the table or is
// in another live slice, ErrNotFound if there is no such series, and ErrInvalid if that is stopped or has no plan.
func (s Slices) Begin(ctx context.Context, recipe piece.ID, units []piece.Unit, driver piece.Site) (slice Slice, err error) {
	if len(units) == 0 {
		return slice, fmt.Errorf("%w: a slice needs at least one unit", core.ErrInvalid)
	}
	units = slices.Compact(slices.SortedFunc(slices.Values(units), byUnit))
	err = s.l.update(ctx, func(t *txn) error {
		series, err := readSeries(t, recipe)
		if err != nil {
			return err
		}
		var overlaps bool
		switch slice, overlaps, err = liveSliceWithAny(t, recipe, units); {
		case err != nil || slices.Equal(slice.Units, units):
			return err
		case overlaps:
			return fmt.Errorf("%s has some of those units, so the series has %w", slice.Attempt, core.ErrChanged)
		case len(series.Plan) == 0:
			return fmt.Errorf("%w: the series has no plan yet", core.ErrInvalid)
		case series.Stopped != "":
			return fmt.Errorf("%w: the series is stopped: %s", core.ErrInvalid, series.Stopped)
		}
		h, err := unrevisedHistory(t, series.Table)
		if err != nil {
			return err
		}
		if !unitsIn(h.Latest()).hasAll(units) {
			return fmt.Errorf("a unit is not in table %s, which has %w", series.Table, core.ErrChanged)
		}
		id := sliceID(recipe, t.Revision)
		slice = newSlice(Job{
			Spec: Spec{Slice: recipe, User: series.User, Tables: []string{h.Name}, Priority: SlicePriority, Now: t.Ledger.Now()},
			ID:   id, Attempt: attemptID(id, 1, tabledb.Nonce()), State: Running, Driver: driver, Epoch: 1,
			Pin: []tabledb.Pin{{Table: h.Name, Version: h.Version}},
		}, units)
		if slice.Job.Regions, err = regionsOf(t, slice.Job.Pin); err != nil {
			return err
		}
		guardPrefix(t, sliceGoneKey)
		t.Put(unitsPrefix+string(id), units)
		t.putJob(Job{}, slice.Job)
		t.Applied = func(revision int64) { slice.Job.Seq = revision }
		return nil
	})
	if err != nil {
		return Slice{}, err
	}
	return slice, nil
}

// liveSliceWithAny also guards against any other slice of the recipe beginning.
func liveSliceWithAny(t *txn, recipe piece.ID, sorted []piece.Unit) (_ Slice, found bool, err error) {
	all, err := listSlices(t, sliceIDsOf(recipe))
	guardPrefix(t, unitsPrefix+sliceIDsOf(recipe))
	for _, slice := range all {
		if slice.Recipe == recipe && slice.Live() && slices.ContainsFunc(slice.Units, func(u piece.Unit) bool {
			i, found := slices.BinarySearchFunc(sorted, u, byUnit)
			return found && sorted[i] == u
		}) {
			return slice, true, nil
		}
	}
	return Slice{}, false, err
}

func listSlices(t *txn, idPrefix string) (list []Slice, err error) {
	jobs, err := t.Ledger.sliced.jobs.read(t)
	if err != nil || len(jobs) == 0 {
		return nil, err
	}
	units, err := t.Ledger.sliced.units.read(t)
	for id, j := range jobs {
		if strings.HasPrefix(id, idPrefix) && units[id] != nil {
			list = append(list, newSlice(*j, *units[id]))
		}
	}
	slices.SortFunc(list, func(a, b Slice) int { return cmp.Compare(a.Job.Seq, b.Job.Seq) })
	return list, err
}

// All lists the slices of every series, the oldest first. It decodes only the records that have changed since this node last asked.
func (s Slices) All(ctx context.Context) ([]Slice, error) {
	return view(ctx, s.l, func(t *txn) ([]Slice, error) { return listSlices(t, "") })
}

// Of is All for one recipe.
func (s Slices) Of(ctx context.Context, recipe piece.ID) ([]Slice, error) {
	list, err := view(ctx, s.l, func(t *txn) ([]Slice, error) { return listSlices(t, sliceIDsOf(recipe)) })
	return slices.DeleteFunc(list, func(slice Slice) bool { return slice.Recipe != recipe }), err
}

// Published lists those of a recipe's slices that jobs may read. Some may have units that have just left the table.
func (s Slices) Published(ctx context.Context, recipe piece.ID) (published []piece.Slice, err error) {
	list, err := s.Of(ctx, recipe)
	for _, slice := range list {
		if slice.Published() {
			published = append(published, slice.Slice)
		}
	}
	return published, err
}

// Get reads the slice that an attempt makes or has made. It gives ErrNotFound if that has been dropped.
func (s Slices) Get(ctx context.Context, attempt piece.Owner) (Slice, error) {
	id, _ := tabledb.JobOf(attempt)
	return view(ctx, s.l, func(t *txn) (Slice, error) {
		kvs, err := t.Peek(sliceJobPrefix+string(id), unitsPrefix+string(id))
		if err != nil {
			return Slice{}, err
		}
		if kvs[0] != nil && kvs[1] != nil {
			j, badJob := decodeJob(kvs[0])
			units, badUnits := decodeUnits(kvs[1])
			if err := cmp.Or(badJob, badUnits); err != nil || j.Attempt == attempt {
				return newSlice(j, units), err
			}
		}
		return Slice{}, fmt.Errorf("slice %s: %w", attempt, core.ErrNotFound)
	})
}

// Read gives a published slice with its manifest, or ErrNotFound. Neither ever changes, and both are in the ledger.
func (s Slices) Read(ctx context.Context, attempt piece.Owner) (piece.Slice, piece.Manifest, error) {
	slice, err := s.Get(ctx, attempt)
	if err == nil && !slice.Published() { // the nearest voter may be behind
		slice, err = SlicesOf(s.l.current()).Get(ctx, attempt)
	}
	if err != nil {
		return piece.Slice{}, piece.Manifest{}, err
	}
	m, err := s.l.Manifest(ctx, slice.Job)
	return slice.Slice, m, err
}

// Drop deletes the slices of some attempts, in whatever state, and leaves no record of them. It waits for no reader.
func (s Slices) Drop(ctx context.Context, attempts ...piece.Owner) error {
	var ids []string
	for _, attempt := range attempts {
		id, _ := tabledb.JobOf(attempt)
		if !id.IsSlice() || len(id) != len(sliceID(piece.ID{}, 0)) {
			return fmt.Errorf("%w: %q is not a slice", core.ErrInvalid, attempt)
		}
		ids = append(ids, string(id))
	}
	for batch := range slices.Chunk(ids, core.BuriedAtOnce/3) { // each has three kinds of key
		if err := s.l.update(ctx, func(t *txn) error {
			deleteSlices(t, batch...)
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// Outdated lists the slices that have a unit which is no longer in its table. It looks only at the tables that have had more
// than additions after a revision, and gives the revision to ask with once those slices have been dropped. Begin with 0.
func (s Slices) Outdated(ctx context.Context, after int64) (outdated []piece.Owner, next int64, err error) {
	outdated, err = view(ctx, s.l, func(t *txn) (outdated []piece.Owner, _ error) {
		revised, err := t.Keys(tabledb.RevisedPrefix, clientv3.WithMinModRev(after+1))
		if next = t.Revision; err != nil || len(revised.Kvs) == 0 {
			return nil, err
		}
		all, err := listSlices(t, "")
		byTable := map[string][]Slice{}
		for _, slice := range all {
			key := tabledb.RevisedPrefix + tabledb.TableID(slice.Job.Tables[0])
			byTable[key] = append(byTable[key], slice)
		}
		for _, stored := range revised.Kvs {
			of := byTable[string(stored.Key)]
			if len(of) == 0 {
				continue
			}
			h, err := t.PeekHistory(tabledb.TableID(of[0].Job.Tables[0]))
			if err != nil && !kv.PassOver(string(stored.Key), err) { // a table that cannot be decoded has no units
				return nil, err
			}
			units := unitsIn(h.Latest())
			for _, slice := range of {
				if !units.hasAll(slice.Units) {
					outdated = append(outdated, slice.Attempt)
				}
			}
		}
		return outdated, err
	})
	return outdated, next, err
}
