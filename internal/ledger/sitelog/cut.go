package sitelog

// This file records how far each job reads the log. A cut is made once, so every stage, lead and driver of a job reads the same loads (rule 1).

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// cutPrefix is followed by a table's id and a pin's CutName.
const cutPrefix = "cut/"

// A Cut is one job's share of a table's log.
type Cut struct {
	// Attempt is the one that first asked for it.
	Attempt piece.Owner `cbor:"1,keyasint"`
	// Made says that the job reads the loads after one position, up to and with the other. Until then it waits.
	Made  bool           `cbor:"2,keyasint,omitempty"`
	After piece.Position `cbor:"3,keyasint,omitempty"`
	End   piece.Position `cbor:"4,keyasint,omitempty"`
	// Loads counts those, since a restore or a new epoch may take some out of the log.
	Loads int `cbor:"8,keyasint,omitempty"`
	// Batches are read in the place of their members, so a site that returns with an hour of small loads has few splits to scan.
	Batches []piece.Owner `cbor:"10,keyasint,omitempty"`
	// Awaited were open when the job first asked. It waits for no later ones, so loads that never stop cannot hold it.
	Awaited []AwaitedLoad `cbor:"5,keyasint,omitempty"`
	// Owed says that it has waited for a debt, and Doubled that one of those stood for rows which the table may have had twice.
	Owed    bool `cbor:"6,keyasint,omitempty"`
	Doubled bool `cbor:"9,keyasint,omitempty"`
	// Without has what a job that may be partial has not waited for.
	Without []tabledb.Shortfall `cbor:"7,keyasint,omitempty"`

	// Written is zero unless the log has it.
	Written piece.Position `cbor:"-"`
	// batches are those of the Batches that the log had when the cut was read.
	batches []tabledb.Batched
}

// An AwaitedLoad is an open load, or a command's announcement.
type AwaitedLoad struct {
	ID    piece.Owner `cbor:"1,keyasint"`
	Files piece.ID    `cbor:"2,keyasint,omitzero"`
}

// Exists reports whether the log has the cut, made or not.
func (c Cut) Exists() bool { return c.Written != 0 }

// A CutKey names a cut.
type CutKey struct{ TableID, Name string }

func (k CutKey) String() string { return cutPrefix + k.TableID + "/" + k.Name }

// Cuts are those in one site's log.
type Cuts struct{ log *Log }

// CutsOf makes no request.
func CutsOf(l *Log) Cuts { return Cuts{l} }

// Read gives a cut, and the table's records at the same position. It shows every write that had ended before the call.
func (c Cuts) Read(ctx context.Context, key CutKey) (cut Cut, tail tabledb.Tail, _ error) {
	err := c.log.Change(ctx, key.TableID, func(t *tabledb.LogTxn) (err error) {
		if tail, err = t.Tail(); err != nil {
			return err
		}
		stored, err := t.Peek(key.String())
		if cut = (Cut{}); err != nil || stored[0] == nil {
			return err
		}
		cut.Written = piece.Position(stored[0].ModRevision)
		if err := kv.Decode(stored[0].Value, &cut); err != nil || len(cut.Batches) == 0 {
			return err
		}
		all, err := tabledb.BatchesIn(t.Txn.Txn, key.TableID)
		cut.batches = tabledb.Except(all, func(b tabledb.Batched) bool { return !b.MayBeRead() || !slices.Contains(cut.Batches, b.ID) })
		return err
	})
	return cut, tail, err
}

// Make writes a cut whose ends have been set, with the batches that the site has made of its loads so far.
func (c Cuts) Make(ctx context.Context, key CutKey, cut Cut) error {
	if cut.Loads > 1 {
		all, err := c.log.Batches().List(ctx, key.TableID)
		if err != nil {
			return err
		}
		for _, b := range all {
			if b.MayBeRead() && cut.After < b.Members[0] && b.Members[len(b.Members)-1] <= cut.End {
				cut.Batches = append(cut.Batches, b.ID)
			}
		}
	}
	return c.Write(ctx, key, cut)
}

// Write records a cut that Read gave and the caller has changed. It gives ErrChanged if somebody else may have written it since.
func (c Cuts) Write(ctx context.Context, key CutKey, cut Cut) error {
	revision, err := c.log.Log.Store.Create(ctx, func(t *kv.Txn) {
		t.Guard(key.String(), int64(cut.Written))
		t.Put(key.String(), cut)
	})
	if revision == 0 && err == nil {
		return fmt.Errorf("%s has %w", key, core.ErrChanged)
	}
	return err
}

// These are the errors of Loads whose context has ended.
var (
	ErrAwaited = errors.New("the job waits for a load")
	ErrNoCut   = errors.New("its log has yet to be asked for the job's cut, or has lost that")
)

// Loads waits until a cut has been made, and gives its loads and batches.
func (c Cuts) Loads(ctx context.Context, key CutKey) ([]tabledb.Load, error) {
	for answered, exists := false, false; ; answered = true {
		cut, tail, err := c.Read(ctx, key)
		if err != nil && answered && ctx.Err() != nil { // only the time is up
			return nil, c.whyNotMade(ctx, key, exists)
		} else if err != nil {
			return nil, err
		} else if cut.HasLeft(tail) {
			return nil, errors.New("its log no longer has the job's newest loads")
		} else if cut.Made {
			loads, _ := tabledb.WithBatches(cut.LoadsIn(tail), cut.batches, math.MaxInt)
			return loads, nil
		}
		if !c.log.Log.Store.Watch(ctx, key.String(), int64(tail.Position), func(*clientv3.Event) bool { return true }) {
			ctxtime.Sleep(ctx, kv.RetryPause)
		}
		if exists = cut.Exists(); ctx.Err() != nil {
			return nil, c.whyNotMade(ctx, key, exists)
		}
	}
}

// whyNotMade gives ErrAwaited if the site tells the job's driver what it waits for: a load, or the merging of a backlog.
func (c Cuts) whyNotMade(ctx context.Context, key CutKey, exists bool) error {
	if exists {
		return ErrAwaited
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), promptly)
	defer cancel()
	if loads, err := c.log.Publishing.NextUnmerged(ctx, key.TableID); err == nil && c.log.Publishing.IsBacklog(loads) {
		return ErrAwaited
	}
	return ErrNoCut
}

// HasLeft reports whether the log no longer has all the loads and batches of a cut that has been made.
func (c Cut) HasLeft(tail tabledb.Tail) bool {
	return len(c.LoadsIn(tail)) != c.Loads || len(c.batches) != len(c.Batches)
}

// LoadsIn gives those of the cut's loads that a tail has.
func (c Cut) LoadsIn(tail tabledb.Tail) []tabledb.Load {
	return tail.Within(tabledb.Span{After: c.After, End: c.End})
}

// Spans gives the loads of each of a table's cuts that has been made, by its name.
func (c Cuts) Spans(ctx context.Context, table string) (map[string]tabledb.Span, error) {
	spans := map[string]tabledb.Span{}
	return spans, c.each(ctx, CutKey{TableID: table}.String(), func(key CutKey, cut Cut) {
		if cut.Made {
			spans[key.Name] = tabledb.Span{After: cut.After, End: cut.End}
		}
	})
}

// All gives the attempt of every cut.
func (c Cuts) All(ctx context.Context) (map[CutKey]piece.Owner, error) {
	all := map[CutKey]piece.Owner{}
	return all, c.each(ctx, cutPrefix, func(key CutKey, cut Cut) { all[key] = cut.Attempt })
}

func (c Cuts) each(ctx context.Context, prefix string, visit func(CutKey, Cut)) error {
	records, err := kv.View(ctx, c.log.Log.Store, func(t *kv.Txn) ([]*mvccpb.KeyValue, error) { return t.List(prefix) })
	for _, stored := range records {
		var cut Cut
		if err := kv.Decode(stored.Value, &cut); err != nil {
			return err
		}
		table, name, _ := strings.Cut(strings.TrimPrefix(string(stored.Key), cutPrefix), "/")
		visit(CutKey{table, name}, cut)
	}
	return err
}

// Delete is for cuts that no job can read any more.
func (c Cuts) Delete(ctx context.Context, keys []CutKey) error {
	for some := range slices.Chunk(keys, kv.RecordsPerRead) {
		_, err := c.log.Log.Store.Create(ctx, func(t *kv.Txn) {
			for _, key := range some {
				t.Delete(key.String())
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
