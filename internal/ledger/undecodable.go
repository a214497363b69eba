package ledger

// This file removes a record that no node can decode. No write stores one, but another version of braid may have,
// or a node that was taken over. Every ordinary way to remove a record begins by reading it, so these go by its keys.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/ddl"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// DropUndecodableTable removes a loaded table, or a definition, that has such a record. It gives ErrNotFound if there is none.
// All of the table goes in one write, since it must never be read without some of its rows.
func (l *Ledger) DropUndecodableTable(ctx context.Context, name string) error {
	return l.update(ctx, func(t *txn) error {
		schema, inner, qualified := strings.Cut(name, ".")
		if !qualified {
			schema, inner = ddl.Public, name
		}
		for _, key := range []ddl.Key{ddl.KeyOf(ddl.Table, schema, inner), ddl.KeyOf(ddl.Macro, schema, inner)} {
			if _, err := t.Get(definitionKey(key), new(Definition)); errors.Is(err, core.ErrUndecodable) {
				t.Delete(definitionKey(key))
				t.Put(undefinedKey(key), true)
				return nil
			} else if err != nil {
				return err
			}
		}
		if _, err := t.PeekHistory(tabledb.TableID(name)); errors.Is(err, core.ErrUndecodable) {
			return t.emptyTable(name)
		} else if err != nil || t.Unsure {
			return err
		}
		return fmt.Errorf("table %s: %w", name, core.ErrNotFound)
	})
}

// emptyTable leaves a head that says that all of a table's loads are dead.
func (t *txn) emptyTable(name string) error {
	id := tabledb.TableID(name)
	open, err := t.openJobs(kv.PassOverNone)
	if err != nil {
		return err
	}
	for _, j := range open {
		if slices.ContainsFunc(slices.Concat(j.Pin, j.Kept), func(pin tabledb.Pin) bool { return tabledb.TableID(pin.Table) == id }) {
			return fmt.Errorf("%w: job %s reads table %s; cancel it first", core.ErrInvalid, j.ID, name)
		}
	}
	kvs, err := t.Peek(tabledb.VersionPrefix + id)
	if err != nil {
		return err
	}
	version := kvs[0].GetModRevision()
	t.Guard(tabledb.VersionPrefix+id, version)
	t.Delete(tabledb.LoadPrefix+id+"/", clientv3.WithPrefix())
	t.Delete(tabledb.SealPrefix+id+"/", clientv3.WithPrefix())
	h := tabledb.Head{Id: id}
	h.Name, h.Version, h.DroppedAt, h.BegunBefore = name, version, version+1, version+1
	t.Advance(h)
	return nil
}

// DropUndecodableJob forgets a job whose record is such a one, with its output. It gives ErrNotFound for any other.
func (l *Ledger) DropUndecodableJob(ctx context.Context, id tabledb.JobID) error {
	return l.update(ctx, func(t *txn) error {
		switch _, _, forgotten, err := t.findJob(id); {
		case forgotten && t.Unsure:
			return nil
		case err == nil:
			return fmt.Errorf("job %s: %w", id, core.ErrNotFound)
		case !errors.Is(err, core.ErrUndecodable):
			return err
		}
		// An open job has no output yet. Not asking who reads it lets each of several such jobs be dropped.
		open, err := t.Peek(openPrefix + string(id))
		if err == nil && open[0] == nil {
			err = t.refuseIfRead(Job{ID: id, Spec: Spec{Name: "unknown"}})
		}
		if err != nil {
			return err
		}
		for _, index := range []string{namePrefix, namedPrefix, endedPrefix} {
			kvs, err := t.List(index)
			if err != nil {
				return err
			}
			for _, stored := range kvs {
				key := string(stored.Key)
				if index == namePrefix && named(stored.Value) == id || index != namePrefix && strings.Contains(key, string(id)) {
					t.Guard(key, stored.ModRevision)
					t.Delete(key)
				}
			}
		}
		for _, key := range append(jobKeys(id)[:recordPlaces], core.UnsettledPrefix+string(id)) {
			t.Delete(key)
		}
		t.Put(tabledb.GonePrefix+string(id), true)
		return nil
	})
}
