package ledger

// This file reads the logs of SQL tables. A node keeps a copy of each log that it uses, and fetches only the commits that have changed.

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"

	lru "github.com/hashicorp/golang-lru/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// A logHead is written by every commit. The table's Definition is not, so a write disturbs no submission that has read that.
type logHead struct {
	Version     int64          `cbor:"1,keyasint"`
	Columns     []piece.Column `cbor:"2,keyasint"`
	PartitionBy []piece.Column `cbor:"3,keyasint,omitempty"`
	Rows        int64          `cbor:"4,keyasint,omitempty"`
	Bytes       int64          `cbor:"5,keyasint,omitempty"`
	// Changed is the last version that was no compaction's, and Seq is the greatest of the jobs that made such versions.
	Changed int64 `cbor:"6,keyasint"`
	Seq     int64 `cbor:"7,keyasint"`
	// Lineage has that of every statement so far. Even one whose rows have gone may have decided which others were deleted.
	Lineage Lineage `cbor:"8,keyasint"`
	// Order keeps a statement from undoing a later one.
	Order writeOrder `cbor:"9,keyasint,omitzero"`
	// Partial has the statements that ran without some input, and have not been made good.
	Partial partialWrites `cbor:"10,keyasint,omitempty"`

	table tabledb.JobID
}

func logHeadKey(table tabledb.JobID) string { return logHeadPrefix + string(table) }

func logPrefixOf(table tabledb.JobID) string { return logPrefix + string(table) + "/" }

func commitKey(table tabledb.JobID, number int64) string {
	return fmt.Sprint(logPrefixOf(table), "commit/", number)
}

// trimmedKey is written whenever something is taken away that a pin on its way might name.
func trimmedKey(table tabledb.JobID) string { return logPrefixOf(table) + "trimmed" }

// pinnedKey is written by every pin, so that whoever takes something away can be sure to have seen them all.
func pinnedKey(table tabledb.JobID) string { return logPrefixOf(table) + "pinned" }

func decodeLogHead(stored *mvccpb.KeyValue) (h logHead, err error) {
	h.table = tabledb.JobID(path.Base(string(stored.Key)))
	err = kv.Decode(stored.Value, &h)
	return h, err
}

func decodeCommit(stored *mvccpb.KeyValue) (c commit, err error) {
	if err = kv.Decode(stored.Value, &c); err == nil {
		c.number, err = strconv.ParseInt(path.Base(string(stored.Key)), 10, 64)
	}
	return c, err
}

// A tableLog is one table's at one revision. Its readers share its slices and maps.
type tableLog struct {
	logHead
	commits []commit
	// These are what replay gives for the latest version.
	live   []LiveSegment
	hiding map[int64]bool
	// These are the revisions of the head and of trimmedKey.
	written, trimmed int64
}

func (g tableLog) exists() bool { return g.written != 0 }

func (g tableLog) at(version int64) ([]LiveSegment, map[int64]bool) {
	if version == g.Version {
		return g.live, g.hiding
	}
	return replay(g.commits, version)
}

type logMirror struct {
	latch   core.Latch
	commits *core.Mirror[commit]
	log     tableLog
}

type logMirrors struct {
	byTable *lru.Cache[tabledb.JobID, *logMirror]
	heads   *digest[logHead, []logHead]
}

func newLogMirrors() logMirrors {
	byTable, _ := lru.New[tabledb.JobID, *logMirror](tabledb.CachedTables) // fails only for a size below 1
	sorted := func(m *core.Mirror[logHead]) []logHead {
		return m.Sorted(func(a, b *logHead) int { return cmp.Compare(a.table, b.table) })
	}
	return logMirrors{byTable, &digest[logHead, []logHead]{latch: core.NewLatch(), mirror: core.NewListing(logHeadPrefix, decodeLogHead), work: sorted}}
}

// readLogHead guards nothing. It gives a Version of 0 if the table has no log.
func readLogHead(t *txn, table tabledb.JobID) (logHead, error) {
	kvs, err := t.Peek(logHeadKey(table))
	if err != nil || kvs[0] == nil {
		return logHead{}, err
	}
	return decodeLogHead(kvs[0])
}

// readLog guards nothing.
func readLog(t *txn, table tabledb.JobID) (g tableLog, err error) {
	kvs, err := t.Peek(logHeadKey(table), trimmedKey(table))
	if err != nil || kvs[0] == nil {
		return g, err
	}
	m := &logMirror{latch: core.NewLatch(), commits: core.NewMirror(logPrefixOf(table)+"commit/", decodeCommit)}
	if known, found, _ := t.Ledger.logs.byTable.PeekOrAdd(table, m); found {
		m = known
	}
	if err := m.latch.Lock(t.Ctx); err != nil {
		return g, err
	}
	defer m.latch.Unlock()
	if g.written, g.trimmed = kvs[0].ModRevision, kvs[1].GetModRevision(); m.log.written == g.written && m.log.trimmed == g.trimmed {
		return m.log, nil
	}
	if g.logHead, err = decodeLogHead(kvs[0]); err != nil {
		return g, err
	}
	if _, err := m.commits.Sync(t.CoreTxn); err != nil {
		return g, err
	}
	for _, r := range m.commits.Records {
		if c, edit := &r.Value, new(Edit); c.Edit == nil {
			if err := t.Ledger.ReadBlob(t.Ctx, c.Attempt, c.Blob, edit); err != nil {
				return g, err
			}
			c.Edit = edit
		}
	}
	g.commits = m.commits.Sorted(func(a, b *commit) int { return cmp.Compare(a.number, b.number) })
	g.live, g.hiding = replay(g.commits, g.Version)
	m.log = g
	return g, nil
}

// Segments reads and changes the SQL tables that have logs. A table goes by the id of the job that created it, which a rename leaves as it is.
type Segments struct{ l *Ledger }

// SegmentsOf goes by a handle.
func SegmentsOf(l *Ledger) Segments { return Segments{l} }

// A TableSnapshot is one version of a SQL table. Do not change what it points to.
type TableSnapshot struct {
	Table       tabledb.JobID
	Version     int64
	Columns     []piece.Column
	PartitionBy []piece.Column
	// Segments are in the order in which they were written.
	Segments []LiveSegment

	log    tableLog
	readAt int64
}

func (g tableLog) snapshot(version, readAt int64) *TableSnapshot {
	live, _ := g.at(version)
	return &TableSnapshot{g.table, version, g.Columns, g.PartitionBy, live, g, readAt}
}

// Latest reads the table that a job has created. It gives nil if there is none, or if the table is just that job's output.
func (s Segments) Latest(ctx context.Context, table tabledb.JobID) (*TableSnapshot, error) {
	return view(ctx, s.l, func(t *txn) (*TableSnapshot, error) {
		g, err := readLog(t, table)
		if err != nil || !g.exists() {
			return nil, err
		}
		return g.snapshot(g.Version, t.Revision), nil
	})
}

// CreatedBy is Latest, and spares the read for a job that has created no table.
func (s Segments) CreatedBy(ctx context.Context, j Job) (*TableSnapshot, error) {
	if j.Creates == nil || j.State != Finished {
		return nil, nil
	}
	return s.Latest(ctx, j.ID)
}

// WithSizes gives definitions with the Rows, Bytes and Partial that their tables have by now.
func (s Segments) WithSizes(ctx context.Context, definitions []Definition) ([]Definition, error) {
	heads, err := view(ctx, s.l, s.l.logs.heads.read)
	definitions = slices.Clone(definitions)
	for i, d := range definitions {
		if at, found := slices.BinarySearchFunc(heads, d.Job, func(h logHead, id tabledb.JobID) int { return cmp.Compare(h.table, id) }); found {
			definitions[i].writes = heads[at].writes()
			definitions[i].Rows, definitions[i].Bytes = heads[at].Rows, heads[at].Bytes
			definitions[i].Partial = d.Partial || len(heads[at].Partial) > 0
		}
	}
	return definitions, err
}

// WrittenSince names a table that a statement has changed since the job read it, if there is one. It passes over the job's own.
func (s Segments) WrittenSince(ctx context.Context, j Job) (string, error) {
	return view(ctx, s.l, func(t *txn) (string, error) {
		for _, pin := range j.Pin {
			if table := j.Inputs[pin.Table]; table != "" && table != j.TableID() {
				if head, err := readLogHead(t, table); err != nil || head.Changed > j.versionRead(table) {
					return pin.Table, err
				}
			}
		}
		return "", nil
	})
}

// Behind reads the SQL table that an outline stands for, as it was then or later. It gives ErrChanged if the table has gone.
func (s Segments) Behind(ctx context.Context, outline tabledb.Table) (*TableSnapshot, error) {
	from := s.l.Local()
	from.Store.Floor = outline.ReadAt
	snapshot, err := Segments{from}.Latest(ctx, outline.Reading.Segments.Table)
	if snapshot == nil && err == nil {
		err = fmt.Errorf("table %s has %w", outline.Name, core.ErrChanged)
	}
	return snapshot, err
}
