package ledger

// This file brings the logs of SQL tables, which are at every site, under a residency rule that came after they were written.

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func (h logHead) regions(rules tabledb.Rules) piece.Regions {
	return RegionsOf(rules, Job{Spec: Spec{Lineage: &h.Lineage}})
}

// checkPartitionColumns refuses rules under which the names of a SQL table's partitions would have restricted values.
func checkPartitionColumns(t *txn, rules tabledb.Rules) error {
	heads, err := t.Ledger.logs.heads.read(t)
	if err != nil {
		return err
	}
	defined, err := t.Ledger.defined.read(t)
	for _, h := range heads {
		key, isDefined := defined.Tables[h.table]
		if i := slices.IndexFunc(h.PartitionBy, func(c piece.Column) bool { return h.regions(rules).Of(c.Name).Restricts() }); i >= 0 && isDefined {
			return fmt.Errorf("%w: table %s is partitioned by %s, which the rule would cover, and every site sees the names of partitions; "+
				"leave that column's source out of the rule, or first drop or release that table", core.ErrInvalid, key, h.PartitionBy[i].Name)
		}
	}
	return err
}

// withholdBounds takes the bounds of restricted columns out of all segments, and reports whether there were any.
func (s Segments) withholdBounds(ctx context.Context) (found bool, _ error) {
	rules, err := ResidencyOf(s.l).Rules(ctx)
	if err != nil {
		return false, err
	}
	tables, err := s.Tables(ctx)
	for _, table := range tables {
		g, err := view(ctx, s.l, func(t *txn) (tableLog, error) { return readLog(t, table) })
		regions := g.regions(rules)
		isRestricted := func(b piece.Stats) bool { return regions.Of(b.Column).Restricts() && !isAmong(g.PartitionBy, b.Column) }
		for _, c := range g.commits {
			if err == nil && slices.ContainsFunc(c.Edit.Adds, func(added Segment) bool { return slices.ContainsFunc(added.Bounds, isRestricted) }) {
				found, err = true, s.dropBounds(ctx, table, c, isRestricted)
			}
		}
		if err != nil {
			return found, err
		}
	}
	return found, err
}

func (s Segments) dropBounds(ctx context.Context, table tabledb.JobID, c commit, goes func(piece.Stats) bool) error {
	edit := *c.Edit
	edit.Adds = slices.Clone(edit.Adds)
	for i := range edit.Adds {
		edit.Adds[i].Bounds = tabledb.Except(edit.Adds[i].Bounds, goes)
	}
	staged, err := stageCommit(ctx, s.l, c.Attempt, c.Mode, edit)
	if err != nil {
		return err
	}
	return s.l.update(ctx, func(t *txn) error {
		var now commit
		if _, err := t.Get(commitKey(table, c.number), &now); err != nil || now.Attempt == "" { // its segments have gone
			return err
		}
		if now.Blob != (core.Blob{}) && now.Blob != staged.Blob {
			t.Delete(now.Blob.Prefix(c.Attempt), clientv3.WithPrefix())
		}
		staged.put(t, table, c.number)
		t.Put(trimmedKey(table), true) // so that nodes read the log again
		return nil
	})
}

// release frees all present rows of a table from every residency rule. Later statements bring their own.
func (s Segments) release(ctx context.Context, snapshot *TableSnapshot) error {
	jobs := []tabledb.JobID{snapshot.Table}
	for _, c := range snapshot.log.commits {
		if id, hasFiles := tabledb.JobOf(c.Attempt); hasFiles && id != snapshot.Table {
			jobs = append(jobs, id)
		}
	}
	for _, id := range jobs {
		if _, err := s.l.change(core.ApartFromCall(ctx), id, released); err != nil {
			return err
		}
	}
	return s.l.update(ctx, func(t *txn) error {
		var head logHead
		if _, err := t.Get(logHeadKey(snapshot.Table), &head); err != nil {
			return err
		} else if head.Version != snapshot.Version {
			return fmt.Errorf("%w: a statement wrote to the table while it was being released; release it again", core.ErrInvalid)
		}
		head.Lineage = Lineage{Sources: head.Lineage.Sources}
		t.Put(logHeadKey(snapshot.Table), head)
		return nil
	})
}
