package ledger

// This file adds a statement's commit to its table's log, in the write that publishes its job.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// Written is what a driver has found in the output of a job that HasSegments.
type Written struct {
	Edit
	// Dead becomes the edit's Deletes.
	Dead []Deleted
	// Changed is for Output.Changed.
	Changed int64
	// Filters gives those of the job's scans of its own table. It is called only if another statement has come between.
	Filters func(context.Context) ([]tabledb.Filter, error)
	// Scans gives those scans themselves, to be stored, and FilterOf judges by one that another statement has stored.
	Scans    func(context.Context) ([]*piece.Scan, error)
	FilterOf func(*piece.Scan) tabledb.Filter
}

// A stagedCommit has stored all of a large edit but what the last writes add.
type stagedCommit struct {
	commit
	last []clientv3.Op
}

func stageCommit(ctx context.Context, l *Ledger, attempt piece.Owner, mode WriteMode, edit Edit) (c stagedCommit, err error) {
	c.commit = commit{Attempt: attempt, Mode: mode, Edit: &edit}
	if len(kv.Encode(edit)) > core.ChunkSize {
		c.last = make([]clientv3.Op, 1)
		c.Blob, c.last[0], err = l.Stage(ctx, attempt, edit)
	}
	return c, err
}

// appendTo writes the commit, and gives the log with it.
func (c stagedCommit) appendTo(t *txn, g tableLog) tableLog {
	g.Version++
	c.number = g.Version
	g.commits = append(slices.Clip(g.commits), c.commit)
	g.live, g.hiding = replay(g.commits, g.Version)
	c.put(t, g.table, c.number)
	return g
}

func (c stagedCommit) put(t *txn, table tabledb.JobID, number int64) {
	if c.Blob != (core.Blob{}) {
		c.Edit = nil
	}
	t.Put(commitKey(table, number), c.commit)
	t.Writes = append(t.Writes, c.last...)
}

// A tableWrite is a statement on its way into the log.
type tableWrite struct {
	Written
	columns []piece.Column
	own     stagedCommit
	// first has the creator's output, if the table had no log when it was looked at.
	first *stagedCommit
}

// Publish is Ledger.Publish for a job that HasSegments. The job comes back Failed, with the reason, if it has lost a race with another
// statement. A compaction comes back Cancelled.
func (s Segments) Publish(ctx context.Context, j Job, m piece.Manifest, finalStatus []byte, written Written, answers ...Answers) (_ Job, err error) {
	w, mode := &tableWrite{Written: written, columns: m.Columns}, Append
	if j.Writes != nil {
		mode = j.Writes.Mode
		if w.first, err = s.stageFirst(ctx, j.Writes.Table); err != nil {
			return Job{}, err
		}
	}
	if len(w.Dead) > 0 {
		numbered, err := s.numberedBy(ctx, j, w.first)
		if err == nil {
			w.Edit, err = numbered.withDeletes(w.Edit, w.Dead)
		}
		if err != nil {
			return Job{}, err
		}
	}
	if w.own, err = stageCommit(ctx, s.l, j.Attempt, mode, w.Edit); err != nil {
		return Job{}, err
	}
	return publish(ctx, s.l, j.Attempt, j.Epoch, m, finalStatus, w, answers)
}

// stageFirst makes segments, without bounds, of a table that is just its creator's output. It gives nil for any other.
func (s Segments) stageFirst(ctx context.Context, table tabledb.JobID) (*stagedCommit, error) {
	creator, err := view(ctx, s.l.Local(), func(t *txn) (j Job, err error) {
		if head, err := readLogHead(t, table); head.Version > 0 || err != nil {
			return j, err
		}
		j, _, _, err = t.findJob(table)
		return j, err
	})
	if err != nil || creator.Life(creator.Attempt) != Kept {
		return nil, err
	}
	m, err := s.l.Manifest(ctx, creator)
	if err != nil {
		return nil, err
	}
	var edit Edit
	for i, part := range m.Parts {
		if part.Rows > 0 {
			edit.Adds = append(edit.Adds, Segment{Part: i, File: part.File, FileRows: part.Rows, Partitions: []PartitionRows{{Rows: part.Rows}}, DividedBy: m.DividedBy})
		}
	}
	first, err := stageCommit(ctx, s.l, creator.Attempt, Append, edit)
	return &first, err
}

// begin starts the log of a table with its creator's commit.
func begin(t *txn, creator Job, d Definition, first stagedCommit) (g tableLog, err error) {
	g.logHead = logHead{table: d.Job, Columns: d.Columns, Changed: tabledb.FirstVersion}
	if err := g.noteWrite(t, first.Edit.writeSet(creator.Seq)); err != nil {
		return g, err
	} else if creator.Creates.Replace {
		g.Order.Forgotten = creator.Seq
	}
	g.Seq, g.Partial = creator.Seq, g.Partial.after(creator, *first.Edit)
	if g.PartitionBy, err = piece.PartitionColumns(d.Columns, d.PartitionBy); err != nil {
		return g, fmt.Errorf("%w: %w", core.ErrInvalid, err)
	}
	g.Lineage, err = newTracer(t).lineageOf(creator)
	return first.appendTo(t, g), err
}

func (g tableLog) putHead(t *txn) {
	g.Rows, g.Bytes = 0, 0
	for _, segment := range g.live {
		g.Rows, g.Bytes = g.Rows+segment.Rows(), g.Bytes+segment.Bytes()
	}
	t.Put(logHeadKey(g.table), g.logHead)
}

// changeTable makes a finished job's output its table, or part of it. If it gives a reason, the job must end without any of its writes,
// but with the lineage that it is given here.
func changeTable(t *txn, j *Job, columns []piece.Column, w *tableWrite) (reason string, err error) {
	switch {
	case j.HasSegments() != (w != nil):
		return "", fmt.Errorf("%w: job %s must be published with its segments, if and only if it has any", core.ErrInvalid, j.ID)
	case j.Writes != nil:
		return w.apply(t, j)
	case j.Creates == nil:
		return "", nil
	}
	if reason, err := j.obstacle(t); reason != "" || err != nil {
		return reason, err
	}
	d := j.publishTable(t, columns)
	if w == nil {
		return "", nil
	}
	g, err := begin(t, *j, d, w.own)
	g.putHead(t)
	return "", err
}

const gaveWay = "it gave way, since "

// GaveWay reports whether a compaction has lost a race with a statement.
func (j Job) GaveWay() bool { return j.State == Cancelled && strings.HasPrefix(j.Reason, gaveWay) }

// giveWay ends a job for the reason that changeTable gave, unless that gave an error.
func giveWay(t *txn, j Job, reason string, at time.Time, err error) (Job, error) {
	if t.Discard(); err != nil {
		return j, err
	} else if j.Does(Compact) {
		return j.Cancel(gaveWay+reason, at)
	}
	return j.Fail(j.Attempt, j.Epoch, reason+", so this one has changed nothing", at)
}

func (w *tableWrite) apply(t *txn, j *Job) (reason string, err error) {
	table, key := j.Writes.Table, j.Writes.Key
	found, err := findDefinitions(t, key)
	if err != nil {
		return "", err
	} else if found[0].Job != table {
		return fmt.Sprintf("table %s was dropped, replaced or renamed after the statement began", key), nil
	} else if !slices.EqualFunc(j.TableColumns(w.columns), found[0].Columns, fitsColumn) {
		return fmt.Sprintf("the statement's query no longer gives the columns and types of table %s", key), nil
	}
	g, err := w.logOf(t, found[0])
	if err != nil {
		return "", err
	}
	if reason, err := w.conflict(t.Ctx, *j, g); reason != "" || err != nil {
		j.Lineage = j.Lineage.alsoFrom(g.Lineage.Sources) // the reason may name a partition that came from any of them
		return reason, err
	}
	if j.Does(Compact) {
		if busy, err := g.mayYetDelete(t, w.Absorbs); busy || err != nil {
			return "a statement may be changing the rows that it was compacting", err
		}
	} else if g.hasMoved(w.Edit) {
		return fmt.Sprintf("rows of table %s that the statement changes have meanwhile been moved", key), nil
	}
	if reason, err := g.keepOrder(t, *j, w.Written); reason != "" || err != nil {
		return reason, err
	}
	if len(w.Adds)+len(w.takesFrom())+len(w.Absorbs)+len(j.Partial) > 0 {
		g.Partial = g.Partial.after(*j, w.Edit)
		g = w.own.appendTo(t, g)
		if j.Output.Commit, j.Output.Changed = g.Version, w.Changed; j.Writes.Mode != Compact {
			lineage, err := newTracer(t).lineageOf(*j)
			if err != nil {
				return "", err
			}
			g.Changed, g.Seq, g.Lineage = g.Version, max(g.Seq, j.Seq), g.Lineage.union(lineage, g.Columns)
		}
	}
	g.putHead(t)
	return "", nil
}

func fitsColumn(given, stored piece.Column) bool {
	return given.Name == stored.Name && (given.Type == stored.Type || given.Declared == stored.Type)
}

// logOf reads and guards a table's log, or begins it.
func (w *tableWrite) logOf(t *txn, d Definition) (tableLog, error) {
	g, err := readLog(t, d.Job)
	t.Guard(logHeadKey(d.Job), g.written)
	if t.Queue = string(d.Job); g.exists() || err != nil {
		return g, err
	} else if w.first == nil { // the nearest voter was behind
		return g, fmt.Errorf("table %s has %w", d.Key(), core.ErrChanged)
	}
	creator, err := t.job(d.Job)
	if err != nil {
		return g, err
	}
	return begin(t, creator, d, *w.first)
}

// conflict says why a statement would no longer do what it did on the version that it began with.
func (w *tableWrite) conflict(ctx context.Context, j Job, g tableLog) (reason string, _ error) {
	if j.BaseVersion == 0 || j.BaseVersion == g.Version {
		return "", nil
	}
	before, _ := g.at(j.BaseVersion)
	if j.Writes.Mode == Compact {
		if was := rowsOf(before, w.Absorbs); len(was) < len(w.Absorbs) || !maps.Equal(was, rowsOf(g.live, w.Absorbs)) {
			return "a statement has changed the rows that it was compacting", nil
		}
		return "", nil
	}
	changed, verb := g.changedSince(j.BaseVersion, before), "rewrites"
	var own selectors
	own.add(g.Version, w.takesFrom())
	at := slices.IndexFunc(changed, func(name string) bool { return own.newest(name) != 0 })
	if at < 0 && len(changed) > 0 && j.versionRead(g.table) != 0 {
		filters, err := w.Filters(ctx)
		if err != nil {
			return "", err
		}
		read, err := passingPartitions(ctx, g.PartitionBy, changed, filters)
		if err != nil {
			return "", err
		} else if len(read) > 0 {
			at, verb = slices.Index(changed, read[0]), "reads"
		}
	}
	if at < 0 {
		return "", nil
	}
	what := "table " + j.Writes.Key.String()
	if changed[at] != "" {
		what = "partition " + changed[at] + " of " + what
	}
	return fmt.Sprintf("another statement has meanwhile changed %s, which this one %s", what, verb), nil
}

// rowsOf counts the rows of those segments that have one of some ids.
func rowsOf(segments []LiveSegment, ids []SegmentID) map[SegmentID]int64 {
	rows := map[SegmentID]int64{}
	for _, i := range placesOf(segments, ids) {
		rows[segments[i].ID] = segments[i].Rows()
	}
	return rows
}

// changedSince lists the partitions in which statements have added or replaced rows since a version, which had these segments.
func (g tableLog) changedSince(version int64, before []LiveSegment) []string {
	changed, replaced := map[string]bool{}, selectors{}
	for _, c := range g.commits {
		if c.number <= version || c.Mode == Compact {
			continue
		}
		replaced.add(c.number, c.Edit.takesFrom())
		for _, name := range c.Edit.partitionsAdded() {
			changed[name] = true
		}
	}
	for _, segment := range before {
		for _, p := range segment.Partitions {
			if replaced.newest(p.Name) != 0 {
				changed[p.Name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(changed))
}

// baseVersion gives the Job.BaseVersion of a job that is being pinned.
func baseVersion(t *txn, j Job) (int64, error) {
	if j.Writes == nil {
		return 0, nil
	} else if read := j.versionRead(j.Writes.Table); read != 0 || j.Writes.Mode == Append {
		return read, nil
	}
	var head logHead
	_, err := t.Get(logHeadKey(j.Writes.Table), &head)
	return max(head.Version, tabledb.FirstVersion), err
}

// losesWrites reports whether replacing a table would undo a statement that was submitted later, or one that the job has not read.
func losesWrites(t *txn, j Job, table tabledb.JobID) (bool, error) {
	var head logHead
	_, err := t.Get(logHeadKey(table), &head)
	read := j.versionRead(table)
	return max(head.Seq, head.Order.Last) > j.Seq || read != 0 && head.Changed > read, err
}
