package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/piece"
)

// A Source is one input file of a load. A site has each at most once in a table.
type Source struct {
	_ struct{} `cbor:",toarray"`
	// ID is the loader's name for the file, such as a hash of its name and bytes.
	ID        piece.ID
	Partition string
}

// A Loading is a load that has begun. Hold its splits for ID.
type Loading struct {
	ID    piece.Owner // empty if there is nothing to load
	Table string
	Site  piece.Site
	// Sources are the files that the site does not have yet. Load exactly these.
	Sources []Source
	// Columns are the table's at present; none if it is new.
	Columns []piece.Column
}

// BeginLoad begins a load at the loader's site. End it with CommitLoad or AbandonLoad.
func (l *Ledger) BeginLoad(ctx context.Context, table string, loader piece.Node, sources []Source) (Loading, error) {
	id := tableID(table)
	h, err := view(ctx, l, func(t *txn) (history, error) { return t.history(id) })
	if err != nil {
		return Loading{}, err
	}
	now := h.latest()
	begun := Loading{Table: table, Site: loader.Site(), Columns: now.Columns}
	if begun.Sources, err = l.unloaded(ctx, now, begun.Site, sources); err != nil || len(begun.Sources) == 0 {
		return begun, err
	}
	begun.ID = loadID(id)
	load := Load{ID: begun.ID, Site: begun.Site, Loader: loader, Began: time.Now().UTC(), Partitions: partitionsOf(begun.Sources, nil)}
	return begun, l.begin(ctx, table, load, history.accepts)
}

// BeginEmpty opens a load without sources at the loader's site, for which splits
// can be held. End it with CommitMove, CommitListing or AbandonLoad.
func (l *Ledger) BeginEmpty(ctx context.Context, table string, loader piece.Node) (piece.Owner, error) {
	load := Load{ID: loadID(tableID(table)), Site: loader.Site(), Loader: loader, Began: time.Now().UTC()}
	return load.ID, l.begin(ctx, table, load, func(history, Load) error { return nil })
}

// begin records an open load, if it passes the check.
func (l *Ledger) begin(ctx context.Context, table string, load Load, check func(history, Load) error) error {
	id := tableID(table)
	return l.update(ctx, func(t *txn) error {
		h, err := t.history(id)
		if _, found := h.load(load.ID); err != nil || found {
			return err
		}
		if err := check(h, load); err != nil {
			return err
		}
		if err := t.refuseGone(load.ID); err != nil {
			return err
		}
		h.Name = cmp.Or(h.Name, table)
		t.put(loadKey(id, load.ID), load)
		t.advance(h.head)
		return nil
	})
}

// Load reads a load that has begun, and may have been committed.
func (l *Ledger) Load(ctx context.Context, id piece.Owner) (Load, error) {
	table, _ := parseLoad(id)
	return view(ctx, l, func(t *txn) (Load, error) {
		h, err := t.history(table)
		load, found := h.load(id)
		if err == nil && !found {
			err = fmt.Errorf("load %q: %w; it may have been given up", id, ErrNotFound)
		}
		return load, err
	})
}

func (t *txn) refuseGone(load piece.Owner) error {
	gone, err := t.get(gonePrefix+string(load), new(bool))
	if gone {
		return fmt.Errorf("%s is %w: it was given up; load the files again", load, ErrFenced)
	}
	return err
}

// unloaded returns the sources that the site does not have, each once.
func (l *Ledger) unloaded(ctx context.Context, table Table, site piece.Site, sources []Source) ([]Source, error) {
	wanted := Load{Partitions: partitionsOf(sources, nil)}
	have := map[Source]bool{}
	for _, load := range table.Loads {
		if load.Site != site || !slices.ContainsFunc(load.Partitions, func(p Partition) bool { return wanted.has(p.Name) }) {
			continue
		}
		loaded, err := l.Sources(ctx, load)
		if err != nil {
			return nil, err
		}
		for _, s := range loaded {
			have[s] = true
		}
	}
	var fresh []Source
	for _, s := range sources {
		if !have[s] {
			fresh, have[s] = append(fresh, s), true
		}
	}
	return fresh, nil
}

func partitionsOf(sources []Source, splits []piece.Split) (partitions []Partition) {
	for _, s := range sources {
		partitions = addPartition(partitions, Partition{Name: s.Partition})
	}
	for _, s := range splits {
		partitions = addPartition(partitions, Partition{Name: s.Partition, Rows: s.Rows, Bytes: s.Size, Splits: 1})
	}
	return partitions
}

func (h history) load(id piece.Owner) (Load, bool) {
	if i := slices.IndexFunc(h.loads, func(l Load) bool { return l.ID == id }); i >= 0 {
		return h.loads[i], true
	}
	return Load{}, false
}

// accepts checks a load against the table's declaration and seals.
func (h history) accepts(load Load) error {
	if len(h.Sites) > 0 && !slices.Contains(h.Sites, load.Site) {
		return fmt.Errorf("%w: table %s is declared for %v; declare %s too, to load it there", ErrInvalid, h.Name, h.Sites, load.Site)
	}
	for _, p := range load.Partitions {
		switch name, ok := h.sealName(p.Name); {
		case len(h.SealBy) > 0 && !ok:
			return fmt.Errorf("%w: table %s is sealed by %v; put its files in folders such as %s=VALUE", ErrInvalid, h.Name, h.SealBy, h.SealBy[0])
		case slices.Contains(h.seals, Seal{load.Site, name}):
			return fmt.Errorf("%w: %s has sealed %s of table %s; drop the partition to load it again", ErrInvalid, load.Site, name, h.Name)
		}
	}
	return nil
}

// CommitLoad adds all of a load's splits to its table, in one write. They must be
// safely stored. Columns are the splits' own, and must Agree with the table's.
// It gives ErrChanged if another load has added any of the sources meanwhile:
// abandon this one and begin again.
func (l *Ledger) CommitLoad(ctx context.Context, begun Loading, columns []piece.Column, splits []piece.Split) (Load, error) {
	load, last, err := l.stageLoad(ctx, begun, columns, splits)
	if err != nil {
		return Load{}, err
	}
	err = l.update(ctx, func(t *txn) (err error) {
		if load, err = t.commitLoad(begun, load, columns); len(t.writes) > 0 {
			t.writes = append(t.writes, last[:]...)
		}
		return err
	})
	return load, err
}

// stageLoad sums up a load and stages its lists. The write that commits it must include last.
func (l *Ledger) stageLoad(ctx context.Context, begun Loading, columns []piece.Column, splits []piece.Split) (load Load, last [2]clientv3.Op, err error) {
	stats := make([][]piece.Stats, len(splits))
	splits = slices.Clone(splits)
	for i, s := range splits {
		stats[i], splits[i].Stats = s.Stats, slices.Clone(s.Stats)
		for j := range s.Stats {
			splits[i].Stats[j].Sketch = nil // it would double the list, which every job reads
		}
	}
	load = Load{ID: begun.ID, Site: begun.Site, Partitions: partitionsOf(begun.Sources, splits), Stats: mergeStats(columns, stats)}
	if load.Splits, last[0], err = l.stage(ctx, load.ID, splits); err == nil {
		load.Sources, last[1], err = l.stage(ctx, load.ID, begun.Sources)
	}
	return load, last, err
}

// agreed is the head once the table has taken in splits with these columns.
func (h history) agreed(columns []piece.Column) (head, error) {
	now := h.latest().Columns
	agreed, err := Agree(now, columns)
	if err != nil || slices.Equal(agreed, now) {
		return h.head, err
	}
	return h.reshaped(agreed), nil
}

func (t *txn) commitLoad(begun Loading, load Load, columns []piece.Column) (Load, error) {
	h, err := t.history(tableID(begun.Table))
	if err != nil {
		return load, err
	}
	open, found := h.load(load.ID)
	if !found {
		return load, fmt.Errorf("%s is %w: it was given up; load the files again", load.ID, ErrFenced)
	}
	if open.Since != 0 {
		return open, nil
	}
	if err := h.accepts(load); err != nil {
		return load, err
	}
	now := h.latest()
	fresh, err := t.unloaded(t.ctx, now, load.Site, begun.Sources)
	if errors.Is(err, ErrForged) {
		return load, err
	} else if err != nil {
		return load, unanswered{err}
	}
	if len(fresh) != len(begun.Sources) {
		return load, fmt.Errorf("another load added some of these files: table %s %w", h.Name, ErrChanged)
	}
	if h.head, err = h.agreed(columns); err != nil {
		return load, err
	}
	load.Loader, load.Began, load.Since = open.Loader, open.Began, h.Version+1
	load = t.putCommitted(tableID(begun.Table), load) // not by the head's name, which nobody has signed
	t.advance(h.head)
	return load, nil
}

// AbandonLoad makes a load dead for good, so that its splits are deleted. A load
// that has been committed stays as it is.
func (l *Ledger) AbandonLoad(ctx context.Context, id piece.Owner) error {
	table, ok := parseLoad(id)
	if !ok {
		return fmt.Errorf("%w: %q is not a load", ErrInvalid, id)
	}
	return l.update(ctx, func(t *txn) error {
		h, err := t.history(table)
		if load, found := h.load(id); err == nil && found && load.Since == 0 {
			t.bury(h, id)
			t.advance(h.head)
		}
		return err
	})
}

// bury deletes a load's records, and leaves the proof that it is dead.
func (t *txn) bury(h history, load piece.Owner) {
	t.delete(loadKey(tableID(h.Name), load))
	t.deleteBlobs(load)
	t.put(gonePrefix+string(load), true)
}
