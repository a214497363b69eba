package ledger

// This file stores who may read which name. Package access has the rule.
//
// Unlike users, grants have no warrants. A name without a record is open to all, so a node that is taken over could undo any by deleting it.

import (
	"cmp"
	"context"
	"encoding/binary"
	"reflect"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/decide/access"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// A grantRecord has a name's grant, or says that a table of that name was renamed.
type grantRecord struct {
	Name      string       `cbor:"1,keyasint"`
	Grant     access.Grant `cbor:"2,keyasint"`
	RenamedTo string       `cbor:"3,keyasint,omitempty"`

	revision int64
}

// key is ambiguous only for names with a slash, which none has.
func (r grantRecord) key() string { return grantPrefix + r.Name + "/" + r.RenamedTo }

// newGranted is no listing, so a record that cannot be decoded fails every check.
func newGranted() *digest[grantRecord, access.Policy] {
	decode := func(stored *mvccpb.KeyValue) (r grantRecord, err error) {
		err = kv.Decode(stored.Value, &r)
		r.revision = stored.ModRevision
		return r, err
	}
	work := func(m *core.Mirror[grantRecord]) access.Policy {
		policy := access.Policy{Grants: map[string]access.Grant{}, Renames: map[string][]access.Rename{}}
		for _, r := range m.Sorted(func(a, b *grantRecord) int {
			return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.RenamedTo, b.RenamedTo))
		}) {
			if r.RenamedTo == "" {
				policy.Grants[r.Name] = r.Grant
			} else {
				policy.Renames[r.Name] = append(policy.Renames[r.Name], access.Rename{To: r.RenamedTo, At: r.revision})
			}
		}
		return policy
	}
	return &digest[grantRecord, access.Policy]{latch: core.NewLatch(), mirror: core.NewMirror(grantPrefix, decode), work: work}
}

// ReadGrants reads only the records that have changed since this node last asked. Callers share the policy, and must not change it.
func ReadGrants(ctx context.Context, l *Ledger) (access.Policy, error) {
	return view(ctx, l, l.granted.read)
}

// readGrant reads and guards.
func readGrant(t *txn, name string) (grantRecord, error) {
	r := grantRecord{Name: strings.ToLower(name)}
	found, err := t.Get(r.key(), &r)
	if !found {
		r.Grant = access.Default()
	}
	return r, err
}

// writeGrants carries out a GRANT or a REVOKE, and has grants follow a rename.
func (c Change) writeGrants(t *txn) error {
	for _, change := range c.Grants {
		r, err := readGrant(t, change.Name)
		if err != nil {
			return err
		}
		r.Grant = change.Apply(r.Grant)
		t.Put(r.key(), r)
	}
	if c.Put != nil && c.Delete != nil {
		return renameGrant(t, *c.Delete, c.Put.Key())
	}
	return nil
}

// renameGrant leaves the old name's grant, which still guards the copies that were made under it.
// It records the rename even of a table that all may read, so that a later REVOKE reaches those copies.
func renameGrant(t *txn, from, to ddl.Key) error {
	old, err := readGrant(t, from.String())
	if err != nil {
		return err
	}
	next, err := readGrant(t, to.String())
	if err != nil || old.Name == next.Name {
		return err
	}
	if both := next.Grant.And(old.Grant); !reflect.DeepEqual(both, next.Grant) {
		next.Grant = both
		t.Put(next.key(), next)
	}
	rename := grantRecord{Name: old.Name, RenamedTo: next.Name}
	t.Put(rename.key(), rename)
	return nil
}

// versionOf identifies a created table's rows, as access.Source has it. A compaction leaves it as it is.
func versionOf(table Definition, head logHead) int64 {
	digest := piece.Name(table.revision, max(head.Changed, tabledb.FirstVersion))
	return int64(binary.BigEndian.Uint64(digest[:]) | 1)
}

// TableVersion gives that of a created table, and 0 for any other definition.
func TableVersion(ctx context.Context, l *Ledger, d Definition) (int64, error) {
	if d.Kind != ddl.Table {
		return 0, nil
	}
	return view(ctx, l, func(t *txn) (int64, error) {
		head, err := readLogHead(t, d.Job)
		return versionOf(d, head), err
	})
}

// Shows reports whether a part of a job's output has only rows of this version, once a reader has applied a mask. Nil stands for the whole file.
func (s *TableSnapshot) Shows(attempt piece.Owner, part int, mask *piece.Mask) bool {
	return slices.ContainsFunc(s.Segments, func(segment LiveSegment) bool {
		if segment.Attempt != attempt || segment.Part != part {
			return false
		}
		due := segment.mask(s.PartitionBy).OrNil()
		return due == nil || mask != nil && mask.Only == due.Only && mask.Deleted == due.Deleted && slices.Equal(mask.Partitions, due.Partitions)
	})
}

// A SourceFinder gives the sources of many jobs and tables, and reads nothing twice. It is for one request, and not for concurrent use.
type SourceFinder struct {
	l *Ledger
	*tracer
}

// NewSourceFinder goes by a handle.
func NewSourceFinder(l *Ledger) SourceFinder { return SourceFinder{l, newTracer(nil)} }

// Remember spares it from reading the records of these jobs.
func (f SourceFinder) Remember(jobs []Job) {
	for i := range jobs {
		f.known[jobs[i].ID] = &jobs[i]
	}
}

// Job reads a job's record, or gives the one that it remembers.
func (f SourceFinder) Job(ctx context.Context, id tabledb.JobID) (Job, error) {
	return view(ctx, f.l, func(t *txn) (Job, error) {
		f.t = t
		return f.job(id)
	})
}

func (f SourceFinder) find(ctx context.Context, trace func() (Lineage, error)) (access.Sources, error) {
	return view(ctx, f.l, func(t *txn) (access.Sources, error) {
		f.t = t
		lineage, err := trace()
		return lineage.Sources, err
	})
}

// OfOutput gives the sources of whoever reads a job's output. Its own name, or its table's, is among them.
func (f SourceFinder) OfOutput(ctx context.Context, j Job) (access.Sources, error) {
	return f.find(ctx, func() (Lineage, error) { return f.outputOf(j) })
}

// OfTarget gives the sources of whoever reads the table that a job writes to. They are unknown once that has left the history.
func (f SourceFinder) OfTarget(ctx context.Context, j Job) (access.Sources, error) {
	return f.find(ctx, func() (Lineage, error) {
		f.needed = nil
		return f.output(j.Writes.Table)
	})
}

// OfQuery gives the sources of a query, from its spec's Tables, Inputs and Uses.
func (f SourceFinder) OfQuery(ctx context.Context, spec Spec) (access.Sources, error) {
	return f.find(ctx, func() (Lineage, error) { return f.traceQuery(spec, nil) })
}

// OfTable gives the sources of whoever reads a created table.
func (f SourceFinder) OfTable(ctx context.Context, d Definition) (access.Sources, error) {
	name := d.Key().String()
	return f.OfQuery(ctx, Spec{Tables: []string{name}, Inputs: map[string]tabledb.JobID{name: d.Job}})
}
