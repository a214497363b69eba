package ledger

import (
	"context"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/piece"
)

// AddCopies records that sites hold parts of a finished job's output, synced. A
// manifest only ever gains holders, so a reader with an older one is not misled.
// The older one stays, since a job that reads the output may have pinned it.
func (l *Ledger) AddCopies(ctx context.Context, id JobID, copies map[piece.Hash][]piece.Site) error {
	for amended := false; !amended; {
		read, err := l.Job(ctx, id)
		if err != nil {
			return err
		}
		m, err := l.Manifest(ctx, read)
		if err != nil {
			return err
		}
		for i, p := range m.Parts {
			for _, site := range copies[p.Hash] {
				if !slices.Contains(m.Parts[i].Sites, site) {
					m.Parts[i].Sites = append(m.Parts[i].Sites, site)
				}
			}
		}
		blob, last, err := l.stage(ctx, read.Attempt, m)
		if err != nil {
			return err
		}
		if _, err = l.change(ctx, id, func(t *txn, j Job) (Job, error) {
			if amended = j.Output.Manifest == read.Output.Manifest && j.Output.Dropped == ""; amended {
				t.writes = append(t.writes, last)
				j.Output.Manifest, j.Output.Sites = blob, outputOf(m).Sites
			}
			return j, nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// Forget deletes the record of a job whose last attempt is dead. Its id stays
// taken, so that its request is never run twice and its files are known to be dead.
func (l *Ledger) Forget(ctx context.Context, attempt piece.Owner) error {
	id, _ := JobOf(attempt)
	return l.update(ctx, func(t *txn) error {
		j, found, _, err := t.findJob(id)
		if err != nil || !found {
			return err
		}
		if j.Attempt != attempt || j.Life(attempt) != Dead {
			return fmt.Errorf("job %s %w", id, ErrChanged)
		}
		t.delete(j.key())
		t.deleteProgram(j)
		t.deleteBlobs(attempt)
		t.put(gonePrefix+string(id), true)
		return nil
	})
}

// Tidy deletes what no reader can need: loads that were dropped and that no job
// pins, and the blobs of dead owners. It returns how many owners it cleared.
func (l *Ledger) Tidy(ctx context.Context) (cleared int, err error) {
	owners, err := view(ctx, l.Local(), (*txn).blobOwners)
	if err != nil {
		return 0, err
	}
	for _, owner := range owners {
		due, err := view(ctx, l.Local(), func(t *txn) (bool, error) {
			err := t.clear(owner)
			return len(t.writes) > 0, err
		})
		if due && err == nil {
			cleared++
			err = l.update(ctx, func(t *txn) error { return t.clear(owner) })
		}
		if err != nil {
			return cleared, fmt.Errorf("clear away %s: %w", owner, err)
		}
	}
	return cleared, nil
}

func (t *txn) blobOwners() (owners []piece.Owner, err error) {
	kvs, err := t.list(blobPrefix, clientv3.WithKeysOnly())
	for _, kv := range kvs {
		owner, _, _ := strings.Cut(strings.TrimPrefix(string(kv.Key), blobPrefix), "/")
		owners = append(owners, piece.Owner(owner))
	}
	return slices.Compact(owners), err
}

// clear deletes an owner's blobs if it is dead. A finished job keeps its story.
func (t *txn) clear(owner piece.Owner) error {
	var dead bool
	if id, ok := JobOf(owner); ok {
		j, found, expired, err := t.findJob(id)
		if err != nil {
			return err
		}
		dead = expired || found && j.Life(owner) == Dead && (j.State != Finished || j.Attempt != owner)
	} else if id, ok := parseProgram(owner); ok {
		// A repeated submission stores the program again, even once its job has finished.
		j, _, expired, err := t.findJob(id)
		if err != nil {
			return err
		}
		dead = expired || j.State == Finished
	} else if table, ok := parseLoad(owner); ok {
		h, err := t.history(table)
		if err != nil {
			return err
		}
		_, life, err := t.needed(h, owner)
		if err != nil {
			return err
		}
		if _, listed := h.load(owner); listed && life == Dead {
			t.bury(h, owner)
			t.advance(h.head)
			return nil
		}
		dead = life == Dead
	}
	if dead {
		t.deleteBlobs(owner)
	}
	return nil
}

// OpenLoads lists the loads that have begun and not ended, in all tables.
func (l *Ledger) OpenLoads(ctx context.Context) (open []Load, err error) {
	all, err := view(ctx, l, (*txn).histories)
	for _, h := range all {
		open = append(open, h.latest().Loading...)
	}
	return open, err
}

// Names says which job's output has each name.
func (l *Ledger) Names(ctx context.Context) (map[string]JobID, error) {
	return view(ctx, l, func(t *txn) (map[string]JobID, error) {
		kvs, err := t.list(namePrefix)
		names := map[string]JobID{}
		for _, kv := range kvs {
			names[strings.TrimPrefix(string(kv.Key), namePrefix)] = named(kv.Value)
		}
		return names, err
	})
}
