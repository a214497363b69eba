package ledger

// This file stores series and their families' homes. Every byte of a write crosses every link, so a
// series' plan, which is large and never changes, has a key of its own.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

// A Series is the record of a recipe for which slices are made.
type Series struct {
	// Recipe, Table, User and Registered never change.
	Recipe piece.ID `cbor:"1,keyasint"`
	Table  string   `cbor:"2,keyasint"`
	// Plan is the encoded stage that its slices' jobs run. It may be added later, but only once. Readers share it.
	Plan []byte `cbor:"-"`
	// User is the one whose job registered it. Its slices' jobs run as that user.
	User       string    `cbor:"3,keyasint,omitempty"`
	Registered time.Time `cbor:"4,keyasint"`
	// Family names the series that have the same homes, as the sides of a join do.
	Family piece.ID `cbor:"5,keyasint"`
	// Names are those of the jobs that ask for it.
	Names    []string  `cbor:"6,keyasint,omitempty"`
	LastRead time.Time `cbor:"7,keyasint,omitzero"`
	// Stopped says why no further slice may begin, if none may.
	Stopped string `cbor:"8,keyasint,omitempty"`
	// Notes belong to whoever decides when to begin a slice.
	Notes []byte `cbor:"9,keyasint,omitempty"`
	// Evicted is set while some site has no space for its slices.
	Evicted Eviction `cbor:"10,keyasint,omitzero"`
	// Copy is set if the slices hold the table's own rows. It never changes.
	Copy *piece.Copy `cbor:"11,keyasint,omitempty"`
	// Moved is when a copy last changed its Family. The slices that began before then lie at other homes.
	Moved time.Time `cbor:"12,keyasint,omitzero"`
	// Room is set while some site has space for only a part of a copy. Its Bytes are of the units that the copy may hold.
	Room Eviction `cbor:"13,keyasint,omitzero"`
}

// An Eviction says which site had no space for a series' slices, and how many bytes they took there.
type Eviction struct {
	Site  piece.Site `cbor:"1,keyasint"`
	Bytes int64      `cbor:"2,keyasint"`
}

func seriesKey(recipe piece.ID) string { return seriesPrefix + hex.EncodeToString(recipe[:]) }
func planKey(recipe piece.ID) string   { return planPrefix + hex.EncodeToString(recipe[:]) }
func homesKey(family piece.ID) string  { return homesPrefix + hex.EncodeToString(family[:]) }

func decodeSeries(stored *mvccpb.KeyValue) (s Series, err error) {
	err = kv.Decode(stored.Value, &s)
	return s, err
}

func decodePlan(stored *mvccpb.KeyValue) (plan []byte, err error) {
	err = kv.Decode(stored.Value, &plan)
	return plan, err
}

// guardPrefix requires that no key with a prefix has been written since the transaction's reads. One may have been deleted.
func guardPrefix(t *txn, prefix string) {
	t.Guards = append(t.Guards, clientv3.Compare(clientv3.ModRevision(prefix), "<", t.Revision+1).WithPrefix())
}

// readSeries guards only that the series exists, so a change of its notes turns no other write back.
func readSeries(t *txn, recipe piece.ID) (s Series, err error) {
	kvs, err := t.Peek(seriesKey(recipe), planKey(recipe))
	if err != nil {
		return s, err
	}
	t.Guards = append(t.Guards, clientv3.Compare(clientv3.CreateRevision(seriesKey(recipe)), "=", kvs[0].GetCreateRevision()))
	if kvs[0] == nil {
		return s, fmt.Errorf("series %v: %w", recipe, core.ErrNotFound)
	}
	if s, err = decodeSeries(kvs[0]); err == nil && kvs[1] != nil {
		s.Plan, err = decodePlan(kvs[1])
	}
	return s, err
}

// Register records a series, unless its recipe has one, and returns the stored one.
// Family is by default the recipe, and Registered the present time.
func (s Slices) Register(ctx context.Context, series Series) (Series, error) {
	if series.Recipe == (piece.ID{}) || series.Table == "" {
		return Series{}, fmt.Errorf("%w: a series needs a recipe and a table", core.ErrInvalid)
	}
	series.Family, series.Registered = cmp.Or(series.Family, series.Recipe), cmp.Or(series.Registered, s.l.Now())
	var stored Series
	err := s.l.update(ctx, func(t *txn) (err error) {
		if stored, err = readSeries(t, series.Recipe); !errors.Is(err, core.ErrNotFound) {
			return err
		}
		stored = series
		t.Put(seriesKey(series.Recipe), series)
		putPlan(t, series)
		return nil
	})
	return stored, err
}

func putPlan(t *txn, series Series) {
	if len(series.Plan) > 0 {
		t.Guard(planKey(series.Recipe), 0)
		t.Put(planKey(series.Recipe), series.Plan)
	}
}

// Update changes a series by compare-and-swap, or gives ErrNotFound. The change may run many times, and
// may then be given its own result. If it changes nothing, nothing is written.
func (s Slices) Update(ctx context.Context, recipe piece.ID, change func(*Series)) (after Series, err error) {
	err = s.l.update(ctx, func(t *txn) (err error) {
		if after, err = readSeries(t, recipe); err != nil {
			return err
		}
		before, encoded := after, kv.Encode(after)
		change(&after)
		after.Recipe, after.Table, after.User, after.Registered = recipe, before.Table, before.User, before.Registered
		if len(before.Plan) > 0 {
			after.Plan = before.Plan
		} else {
			putPlan(t, after)
		}
		if guardPrefix(t, seriesKey(recipe)); !bytes.Equal(encoded, kv.Encode(after)) {
			t.Put(seriesKey(recipe), after)
		}
		return nil
	})
	return after, err
}

// Series reads one series, or gives ErrNotFound.
func (s Slices) Series(ctx context.Context, recipe piece.ID) (Series, error) {
	return view(ctx, s.l, func(t *txn) (Series, error) { return readSeries(t, recipe) })
}

// AllSeries lists the series by recipe. It decodes only the records that have changed since this node last asked,
// so callers must not change what they point to.
func (s Slices) AllSeries(ctx context.Context) ([]Series, error) { return view(ctx, s.l, allSeries) }

func allSeries(t *txn) (all []Series, err error) {
	records, err := t.Ledger.sliced.series.read(t)
	if err != nil {
		return nil, err
	}
	plans, err := t.Ledger.sliced.plans.read(t)
	for id, series := range records {
		all = append(all, *series)
		if plan := plans[id]; plan != nil {
			all[len(all)-1].Plan = *plan
		}
	}
	slices.SortFunc(all, func(a, b Series) int { return bytes.Compare(a.Recipe[:], b.Recipe[:]) })
	return all, err
}

// Remove deletes a series and all its slices in one write, if it is there. Its family's homes go with the last of its series.
func (s Slices) Remove(ctx context.Context, recipe piece.ID) error {
	err := s.l.update(ctx, func(t *txn) error {
		if kvs, err := t.Peek(seriesKey(recipe)); err != nil || kvs[0] == nil {
			return err
		}
		guardPrefix(t, seriesKey(recipe))
		t.Delete(seriesKey(recipe))
		t.Delete(planKey(recipe))
		deleteSlices(t, sliceIDsOf(recipe))
		return nil
	})
	if err != nil {
		return err
	}
	return s.tidyHomes(ctx)
}

// Homes reads a family's homes. They are empty until they have been set.
func (s Slices) Homes(ctx context.Context, family piece.ID) (piece.Homes, error) {
	return view(ctx, s.l, func(t *txn) (homes piece.Homes, err error) {
		_, err = t.Get(homesKey(family), &homes)
		return homes, err
	})
}

// SetHomes replaces a family's homes. They are hints, so the last write wins. Equal homes are not written again.
func (s Slices) SetHomes(ctx context.Context, family piece.ID, homes piece.Homes) error {
	return s.l.updateIfDue(ctx, func(t *txn) error {
		var old piece.Homes
		_, err := t.Get(homesKey(family), &old)
		if !bytes.Equal(kv.Encode(old), kv.Encode(homes)) {
			t.Put(homesKey(family), homes)
		}
		return err
	})
}

// tidyHomes deletes the homes of the families that have no series.
func (s Slices) tidyHomes(ctx context.Context) error {
	return s.l.updateIfDue(ctx, func(t *txn) error {
		stored, err := t.Keys(homesPrefix)
		if err != nil || len(stored.Kvs) == 0 {
			return err
		}
		all, err := allSeries(t)
		inUse := map[string]bool{}
		for _, series := range all {
			inUse[homesKey(series.Family)] = true
		}
		guardPrefix(t, seriesPrefix)
		for _, homes := range stored.Kvs {
			if !inUse[string(homes.Key)] && len(t.Writes) < core.BuriedAtOnce {
				t.Delete(string(homes.Key))
			}
		}
		return err
	})
}
