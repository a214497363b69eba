package ledger

// This file says what a name means. Names are compared as SQL compares them, by sqltext.Fold.
//
// A name means its newest job, which is the last entry of its index (job_index.go). A name's jobs are forgotten in the order of their
// submission, so no older one ever becomes the newest. The record under name/ says which output is the last that was published.
//
// A loaded table goes by tableID, which also ignores the case of letters outside ASCII. So it occupies all such spellings of its
// name, though a query finds it by only one of them. See journal/names.md.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/ddl"
	"braid/internal/base/sqltext"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// IsNamed reports whether a name is the job's.
func (s Spec) IsNamed(name string) bool { return sqltext.SameName(s.Name, name) }

// nameKeys are the records that may point to the job's output. Only the first is written. Disk formats up to 9 kept the job's spelling.
func (j Job) nameKeys() []string {
	return slices.Compact([]string{namePrefix + sqltext.Fold(j.Name), namePrefix + j.Name})
}

// nameValue sorts by age, so that etcd can tell the newer job without a read.
func (j Job) nameValue(key string) string {
	return kv.Stored(key, fmt.Appendf(nil, "%016x %s", j.Seq, j.ID))
}

func named(value []byte) tabledb.JobID {
	_, id, _ := strings.Cut(string(kv.Content(value)), " ")
	return tabledb.JobID(id)
}

// takeName points the job's name at its output, unless a newer job has it.
func (j Job) takeName(t *txn) {
	key := j.nameKeys()[0]
	newer := clientv3.Compare(clientv3.Value(key), ">", j.nameValue(key))
	t.Writes = append(t.Writes, clientv3.OpTxn([]clientv3.Cmp{newer}, nil, []clientv3.Op{clientv3.OpPut(key, j.nameValue(key))}))
}

// freeName deletes the record that points to the job's output, if there is one.
func (j Job) freeName(t *txn) {
	for _, key := range j.nameKeys() {
		mine := clientv3.Compare(clientv3.Value(key), "=", j.nameValue(key))
		t.Writes = append(t.Writes, clientv3.OpTxn([]clientv3.Cmp{mine}, []clientv3.Op{clientv3.OpDelete(key)}, nil))
	}
}

// refuseIfNamed gives ErrInvalid if the job's output still has its name. It guards the name's records, so
// that one member which has lost them cannot have the others delete the output.
func refuseIfNamed(t *txn, j Job) error {
	kvs, err := t.Peek(j.nameKeys()...)
	if err != nil {
		return err
	}
	for i, key := range j.nameKeys() {
		t.Guard(key, kvs[i].GetModRevision())
	}
	if !slices.ContainsFunc(kvs, func(stored *mvccpb.KeyValue) bool { return named(stored.GetValue()) == j.ID }) {
		return nil
	}
	names, err := t.Ledger.names.read(t)
	if holder := names[sqltext.Fold(j.Name)]; err == nil && (holder == j.ID || holder == "") {
		return fmt.Errorf("%w: the output of job %s still has the name %s", core.ErrInvalid, j.ID, j.Name)
	}
	return err
}

// Names says which job's output has each folded name.
type Names map[string]tabledb.JobID

// HeldBy reports whether a job's output is the one that has its name.
func (n Names) HeldBy(j Job) bool { return n[sqltext.Fold(j.Name)] == j.ID }

func newNames() *digest[string, Names] {
	value := func(stored *mvccpb.KeyValue) (string, error) { return string(stored.Value), nil }
	return &digest[string, Names]{latch: core.NewLatch(), mirror: core.NewMirror(namePrefix, value), work: func(m *core.Mirror[string]) Names {
		names := make(Names, len(m.Records))
		oldestFirst := func(a, b string) int { return strings.Compare(m.Records[a].Value, m.Records[b].Value) }
		for _, key := range slices.SortedFunc(maps.Keys(m.Records), oldestFirst) {
			names[sqltext.Fold(strings.TrimPrefix(key, namePrefix))] = named([]byte(m.Records[key].Value))
		}
		return names
	}}
}

// Names reads only the records that have changed. As with KeptJobs, callers share the map.
func (l *Ledger) Names(ctx context.Context) (Names, error) { return view(ctx, l, l.names.read) }

// Output finds the finished job whose output has the name.
func (l *Ledger) Output(ctx context.Context, name string) (Job, error) {
	return view(ctx, l, func(t *txn) (Job, error) {
		names, err := t.Ledger.names.read(t)
		if err != nil {
			return Job{}, err
		}
		id, found := names[sqltext.Fold(name)]
		if !found {
			return Job{}, fmt.Errorf("output %q: %w", name, core.ErrNotFound)
		}
		return t.job(id)
	})
}

// FollowsAnother reports whether an older job of the name still has a record. That one may have an output, or get one by finishing or by a retry.
func FollowsAnother(ctx context.Context, l *Ledger, j Job) (bool, error) {
	return view(ctx, l, j.followsAnother)
}

// followsAnother needs no guard, since no job can be added before this one.
func (j Job) followsAnother(t *txn) (bool, error) {
	if j.Name == "" {
		return false, nil
	}
	older, err := t.Keys(namedPrefixOf(j.Name), clientv3.WithMaxCreateRev(j.Seq-1))
	return err == nil && len(older.Kvs) > 0, err
}

// otherUseOf says what has a name that a statement would give to a table: a loaded table, or a job that has an
// output or may yet have one. If nothing has, it guards that.
func otherUseOf(t *txn, key ddl.Key) (string, error) {
	if key.Schema != ddl.Public {
		return "", nil
	}
	id, index := tabledb.TableID(key.Name), namedPrefixOf(key.Name)
	found, err := t.Fetch(t.Reading(tabledb.VersionPrefix+id, clientv3.WithKeysOnly()), t.Reading(index, clientv3.WithPrefix(), clientv3.WithKeysOnly()))
	if err != nil {
		return "", err
	}
	version := append(found[0].Kvs, nil)[0].GetModRevision()
	if version != 0 {
		if h, err := t.HistoryAt(id, version, false); err != nil || tabledb.HoldsItsName(h.Latest()) {
			return "a loaded table", err
		}
	}
	jobs, err := t.jobsByID(idsOf(found[1].Kvs))
	if i := slices.IndexFunc(jobs, func(j Job) bool { return j.IsNamed(key.Name) && j.Life(j.Attempt) != Dead }); i >= 0 {
		return "job " + string(jobs[i].ID), nil
	}
	t.Guard(tabledb.VersionPrefix+id, version)
	t.Guards = append(t.Guards, clientv3.Compare(clientv3.ModRevision(index), "<", t.Revision+1).WithPrefix())
	return "", err
}

// CheckTableSpelling refuses a name that would lead a load to a table which no query finds by that name.
func CheckTableSpelling(ctx context.Context, l *Ledger, name string) error {
	h, err := view(ctx, l, func(t *txn) (tabledb.History, error) { return t.PeekHistory(tabledb.TableID(name)) })
	if err != nil || h.Name == "" || sqltext.SameName(h.Name, name) {
		return err
	}
	return fmt.Errorf("%w: %s is too like %s, which a table has or once had as its name, and SQL ignores the case only of A to Z; "+
		"spell it %[3]s, or choose another name", core.ErrInvalid, name, h.Name)
}
