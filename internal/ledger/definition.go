package ledger

// This file keeps what SQL statements define: schemas, views, macros, and tables that are made by a query.
//
// Every statement is a job. So it has a request id, and happens once however often it is sent. All but CREATE
// TABLE finish in the write that records them. A table is the output of its job, and the write that publishes that
// output also points the table's record at it. So a replacement is one step, and one that fails has changed nothing.
//
// Rule 6 for a table's files. The output of a table's job is kept while a record points to it, or an open job
// has it as an input. Only publishing makes a record point to a job that none pointed to, and a job is submitted or
// reopened only if the records that it read are unchanged. So once an output has neither at some revision, it never
// has either again, and no race calls for a guard in DropOutput. It guards the table's record all the same, since one member may have lost that.
//
// A table that is partitioned, or has been written to, also has a log of segments. See segment.go and segment_life.go.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/decide/access"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// A Definition is the record of something that a statement has created. A table's has no Query.
type Definition struct {
	ddl.Definition
	Owner string `cbor:"10,keyasint"`
	// Columns are a table's, or a view's as they were when it was created.
	Columns []piece.Column `cbor:"11,keyasint,omitempty"`
	// Sources are those of a view's or a macro's query when it was created. They are nil in a record of format 6 or less.
	Sources *access.Sources `cbor:"210,keyasint,omitempty"`
	// Job made a table's rows. The next three are copied from its record.
	Job     tabledb.JobID `cbor:"12,keyasint,omitempty"`
	Rows    int64         `cbor:"13,keyasint,omitempty"`
	Bytes   int64         `cbor:"14,keyasint,omitempty"`
	Partial bool          `cbor:"15,keyasint,omitempty"`
	// Seq is that of the last statement that changed it.
	Seq int64 `cbor:"16,keyasint,omitempty"`
	// PartitionBy names the columns by which a table is partitioned.
	PartitionBy []string `cbor:"180,keyasint,omitempty"`

	writes   int64 // set by Segments.WithSizes
	revision int64 // 0 if there is no such definition
}

// Exists is false for what Find gives in place of a definition that is not there.
func (d Definition) Exists() bool { return d.revision != 0 }

// Writes counts the statements that have written to a table since it was created, apart from compactions.
func (d Definition) Writes() int64 { return d.writes }

// A Use is one version of a definition, or its absence.
type Use struct {
	_        struct{} `was:"array"`
	Key      ddl.Key  `cbor:"1,keyasint"`
	Revision int64    `cbor:"2,keyasint"`
}

// Use says that the key had this definition.
func (d Definition) Use(key ddl.Key) Use { return Use{Key: key, Revision: d.revision} }

// A Target is the table that a job's output will be.
type Target struct {
	Schema  string `cbor:"1,keyasint"`
	Name    string `cbor:"2,keyasint"`
	Replace bool   `cbor:"3,keyasint,omitempty"`
	// Found and In are the table and its schema as the job's submission found them.
	Found Use `cbor:"4,keyasint"`
	In    Use `cbor:"5,keyasint"`
	// PartitionBy names columns of the output. piece.PartitionColumns says which will do.
	PartitionBy []string `cbor:"180,keyasint,omitempty"`
}

// noOutput is the Output.Dropped of a statement that only changed definitions.
const noOutput = "the statement has no output"

func schemaPrefix(schema string) string { return definedPrefix + schema + "/" }

func definitionKey(k ddl.Key) string {
	if k.IsEnvironment() {
		return environmentPrefix + k.Name
	} else if k.Macro {
		return schemaPrefix(k.Schema) + "macro/" + k.Name
	}
	return schemaPrefix(k.Schema) + "name/" + k.Name
}

// undefinedKey's revision is that of the last statement that dropped or renamed a table. Without it, a name that is absent
// looks the same before and after. It stays as long as its schema, since a failed job may be retried at any time.
func undefinedKey(k ddl.Key) string { return undefinedPrefix + k.Schema + "/" + k.Name }

// lastDropped reads and guards that revision.
func lastDropped(t *txn, k ddl.Key) (int64, error) {
	kvs, err := t.Peek(undefinedKey(k))
	if err != nil {
		return 0, err
	}
	t.Guard(undefinedKey(k), kvs[0].GetModRevision())
	return kvs[0].GetModRevision(), nil
}

func decodeDefinition(stored *mvccpb.KeyValue) (d Definition, err error) {
	if stored == nil {
		return d, nil
	}
	err = kv.Decode(stored.Value, &d)
	if d.revision = stored.ModRevision; d.Seq == 0 { // it was written with its statement's record
		d.Seq = stored.ModRevision
	}
	return d, err
}

// Definitions reads and changes what statements have defined.
type Definitions struct{ l *Ledger }

// Definitions goes by this handle.
func (l *Ledger) Definitions() Definitions { return Definitions{l} }

// Find gives a Definition for each key.
func (ds Definitions) Find(ctx context.Context, keys ...ddl.Key) ([]Definition, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	return view(ctx, ds.l, func(t *txn) ([]Definition, error) { return findDefinitions(t, keys...) })
}

// findDefinitions reads and guards.
func findDefinitions(t *txn, keys ...ddl.Key) (found []Definition, err error) {
	for batch := range slices.Chunk(keys, kv.RecordsPerRead) {
		places := make([]string, len(batch))
		for i, key := range batch {
			places[i] = definitionKey(key)
		}
		kvs, err := t.Peek(places...)
		if err != nil {
			return nil, err
		}
		for i, stored := range kvs {
			d, err := decodeDefinition(stored)
			if err != nil {
				return nil, err
			}
			t.Guard(places[i], d.revision)
			found = append(found, d)
		}
	}
	return found, nil
}

// Defined is all definitions at one revision. Callers share it, and must not change it.
type Defined struct {
	// All is in the order of schemas and names.
	All []Definition
	// Tables says which table each job's output is.
	Tables map[tabledb.JobID]ddl.Key
	// unread counts the records that could not be decoded, any of which may be a table's.
	unread int
}

func newDefined() *digest[Definition, Defined] {
	return &digest[Definition, Defined]{latch: core.NewLatch(), mirror: core.NewListing(definedPrefix, decodeDefinition), work: func(m *core.Mirror[Definition]) Defined {
		all := m.Sorted(func(a, b *Definition) int { return strings.Compare(definitionKey(a.Key()), definitionKey(b.Key())) })
		tables := map[tabledb.JobID]ddl.Key{}
		for _, d := range all {
			if d.Kind == ddl.Table {
				tables[d.Job] = d.Key()
			}
		}
		return Defined{all, tables, len(m.Records) - len(all)}
	}}
}

// List reads only the records that have changed since this node last asked.
func (ds Definitions) List(ctx context.Context) (Defined, error) {
	return view(ctx, ds.l, ds.l.defined.read)
}

// checkUses guards some definitions, and gives ErrChanged if one is not as it was.
func checkUses(t *txn, uses []Use) error {
	keys := make([]ddl.Key, len(uses))
	for i, use := range uses {
		keys[i] = use.Key
	}
	found, err := findDefinitions(t, keys...)
	for i, d := range found {
		if d.revision != uses[i].Revision {
			return fmt.Errorf("%s has %w", keys[i], core.ErrChanged)
		}
	}
	return err
}

// A Change is what a statement does, as worked out from the definitions that its Spec has Consulted. It may be nothing.
type Change struct {
	Put    *Definition
	Delete *ddl.Key
	// Cascade lets a schema be deleted with all that is in it.
	Cascade bool
	// Absent lists tables that the statement would have dropped or renamed, had they been made yet.
	Absent []ddl.Key
	// Grants has each name once.
	Grants []access.Change
}

// Apply makes a change, and records its statement as a finished job. It gives ErrChanged if a definition that
// was consulted has changed since. If the same user and request id have made a job before, it only returns that.
func (ds Definitions) Apply(ctx context.Context, spec Spec, at piece.Site, change Change) (Job, error) {
	if spec.Binds != nil {
		return bindDeferred(ctx, ds.l, at, binding{spec: spec, finish: &change})
	}
	job := NewJob(spec, at, tabledb.Nonce())
	job.State, job.Ended, job.Output.Dropped = Finished, spec.Now, noOutput
	repeated := false
	err := ds.l.update(ctx, func(t *txn) (err error) {
		var found, expired bool
		if _, found, expired, err = t.findJob(job.ID); found || expired || err != nil {
			repeated = true
			return err
		}
		for _, key := range jobKeys(job.ID) {
			t.Guard(key, 0)
		}
		if err := cmp.Or(t.checkSubmission(job), checkUses(t, spec.Consulted), checkPremises(t, spec.Premises)); err != nil {
			return err
		}
		guardPremises(t, spec.Premises)
		t.fenceSubmission(job)
		job.Unsettled = t.Ledger.Voters.Lopsided()
		t.putJob(Job{}, job)
		return change.write(t)
	})
	if repeated && err == nil {
		job, _, err = ds.l.submitted(ctx, job)
	}
	return job, err
}

func (c Change) write(t *txn) error {
	if err := c.writeGrants(t); err != nil {
		return err
	}
	if c.Put != nil {
		d := *c.Put
		d.Seq = 0
		t.Put(definitionKey(d.Key()), d)
		if d.Job != "" {
			t.Put(renamedPrefix+string(d.Job), d.Key())
		}
	}
	for _, key := range c.Absent {
		t.Put(undefinedKey(key), true)
	}
	if c.Delete == nil {
		return nil
	}
	if c.Delete.Name != "" {
		t.Delete(definitionKey(*c.Delete))
		if !c.Delete.Macro {
			t.Put(undefinedKey(*c.Delete), true)
		}
		return nil
	}
	prefix := schemaPrefix(c.Delete.Schema)
	if !c.Cascade {
		inside, err := t.Keys(prefix)
		if err != nil {
			return err
		} else if inside.Count > 1 { // one is the schema's own
			return fmt.Errorf("%w: schema %s is not empty; drop what is in it first, or add CASCADE", core.ErrInvalid, c.Delete)
		}
		t.Guards = append(t.Guards, clientv3.Compare(clientv3.ModRevision(prefix), "<", t.Revision+1).WithPrefix())
	}
	t.Delete(prefix, clientv3.WithPrefix())
	t.Delete(undefinedKey(*c.Delete), clientv3.WithPrefix())
	return nil
}

// obstacle says why a job's output cannot become its table any more, if so.
//
// Statements on one table take effect in the order in which they were submitted, and one that has been overtaken
// fails. So a job whose client gave up hours ago cannot undo the run that was started in its place, or a DROP. A job
// may replace the table that an earlier statement made while it ran, unless it has read the version before that.
func (j Job) obstacle(t *txn) (reason string, err error) {
	target := j.Creates
	key := target.Found.Key
	found, err := findDefinitions(t, key, target.In.Key)
	if err != nil {
		return "", err
	}
	dropped, err := lastDropped(t, key)
	if err != nil {
		return "", err
	}
	readsIt := slices.ContainsFunc(j.Uses, func(use Use) bool { return use.Key == key && use.Revision != 0 })
	written := false
	if found[0].Job != "" {
		if written, err = losesWrites(t, j, found[0].Job); err != nil {
			return "", err
		}
	} else if other, err := otherUseOf(t, key); err != nil {
		return "", err
	} else if other != "" {
		return fmt.Sprintf("%s took the name %s after the statement began", other, key), nil
	}
	switch now := found[0]; {
	case found[1].revision != target.In.Revision:
		return fmt.Sprintf("schema %s was dropped after the statement began", key.Schema), nil
	case written:
		return fmt.Sprintf("another statement has written to table %s since this one began", key), nil
	case now.revision == target.Found.Revision && max(dropped, now.Seq) < j.Seq: // a deferred job may have found a later statement's table
	case !now.Exists():
		return fmt.Sprintf("table %s was dropped or renamed after the statement began", key), nil
	case now.Kind != ddl.Table || now.Seq > j.Seq || !target.Replace || readsIt:
		return fmt.Sprintf("another statement has created or replaced %s %s since this one began", now.Kind, key), nil
	}
	return "", nil
}

// publishTable points the job's table at its output.
func (j Job) publishTable(t *txn, columns []piece.Column) Definition {
	d := Definition{Definition: ddl.Definition{Kind: ddl.Table, Schema: j.Creates.Schema, Name: j.Creates.Name}, Owner: j.User, Columns: AsStored(columns),
		Job: j.ID, Rows: j.Output.Rows, Bytes: j.Output.Bytes, Partial: len(j.Partial) > 0, Seq: j.Seq, PartitionBy: j.Creates.PartitionBy}
	t.Put(definitionKey(d.Key()), d)
	return d
}

// checkRetry refuses to reopen a job that would read a table, view or macro as it no longer is, or could not publish.
func (j Job) checkRetry(t *txn) error {
	err := checkUses(t, j.Uses)
	if _, unread := err.(kv.Unanswered); err != nil && !unread {
		return fmt.Errorf("%w: job %s cannot be retried, since %v; submit its SQL again", core.ErrInvalid, j.ID, err)
	}
	if err != nil || j.Creates == nil {
		return err
	}
	reason, err := j.obstacle(t)
	if reason != "" {
		return fmt.Errorf("%w: job %s cannot be retried, since %s; submit its SQL again", core.ErrInvalid, j.ID, reason)
	}
	return err
}

// refuseIfTable keeps a table's rows from being dropped as an output.
func (j Job) refuseIfTable(t *txn) error {
	if j.Creates == nil {
		return nil
	}
	last := j.Creates.Found.Key
	if _, err := t.Get(renamedPrefix+string(j.ID), &last); err != nil {
		return err
	}
	kvs, err := t.Peek(definitionKey(last))
	if err != nil {
		return err
	}
	t.Guard(definitionKey(last), kvs[0].GetModRevision())
	defined, err := t.Ledger.defined.read(t)
	if key, held := defined.Tables[j.ID]; held {
		return fmt.Errorf("%w: the output of job %s is the table %s; remove it with `braid sql 'DROP TABLE %[3]s'`", core.ErrInvalid, j.ID, key)
	} else if defined.unread > 0 {
		return fmt.Errorf("%w: the output of job %s may be a table whose record this node cannot read; the node's log names that record", core.ErrInvalid, j.ID)
	}
	return err
}
