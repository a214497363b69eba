package ledger

// This file is rule 6 for the files of a table that has a log.
//
// A version is held while it is the latest of a table that is defined or that an open job has as an input, and while an open job has
// pinned it or will check its write against it. An output is dropped only if no such version has one of its segments or vectors. Its commit stays
// for as long as it hides rows of an output that is still there. Either write guards pinnedKey and writes trimmedKey, and a pin
// does the reverse, so neither can miss the other. The creator's record stays as long as the log, since inputs name the table by it.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// needs says which commits of a log may not go.
type needs struct {
	// inUse says that the table is defined, or that an open job has to do with it.
	defined, inUse bool
	// files has those whose outputs are needed, and records those whose records are.
	files, records map[int64]bool
}

func (g tableLog) needs(defined bool, open []Job) needs {
	n := needs{defined: defined, files: map[int64]bool{}, records: map[int64]bool{}}
	held, oldestBase := map[int64]bool{}, g.Version
	if defined {
		held[g.Version] = true
	}
	for _, j := range open {
		if slices.Contains(slices.Collect(maps.Values(j.Inputs)), g.table) { // it may yet pin, or pin again
			held[g.Version] = true
		}
		for _, pin := range j.Pin {
			if version := (Job{Pin: []tabledb.Pin{pin}}).versionRead(g.table); version != 0 {
				held[version] = true
			}
		}
		if j.Writes != nil && j.Writes.Table == g.table && j.State == Running && j.BaseVersion != 0 {
			held[j.BaseVersion], oldestBase = true, min(oldestBase, j.BaseVersion)
		}
	}
	for version := range held {
		live, hiding := g.at(version)
		owners := neededFor(live...)
		for _, c := range g.commits {
			n.files[c.number] = n.files[c.number] || owners[c.Attempt]
		}
		if len(live) == 0 { // see Blank
			n.files[version] = true
		}
		maps.Copy(n.records, hiding)
	}
	for number := oldestBase + 1; number <= g.Version; number++ { // they show what has changed
		n.files[number], n.records[number] = true, true
	}
	n.inUse = len(held) > 0
	return n
}

// guardNeeds is needs for a write that takes something away.
func guardNeeds(t *txn, g tableLog) (needs, error) {
	creator, err := t.job(g.table)
	if err != nil {
		return needs{}, err
	}
	err = creator.refuseIfTable(t)
	defined := errors.Is(err, core.ErrInvalid)
	if err != nil && !defined {
		return needs{}, err
	}
	open, err := guardPins(t, g.table)
	return g.needs(defined, open), err
}

// guardPins lists the open jobs. No other job has pinned the table when the write applies, and none pins what it read before that.
func guardPins(t *txn, table tabledb.JobID) ([]Job, error) {
	if _, err := t.Get(pinnedKey(table), new(bool)); err != nil {
		return nil, err
	}
	t.Put(trimmedKey(table), true)
	return t.openJobs(kv.PassOverNone)
}

// movedOn is the Output.Dropped of a job whose table is still there.
const movedOn = "its rows have been compacted or replaced within its table"

// OutlivesItsFiles reports whether the job's work still stands, though its output may have been dropped.
func (j Job) OutlivesItsFiles() bool { return j.Writes != nil || j.Output.Dropped == movedOn }

// releaseOutput refuses to drop an output that is needed, and otherwise takes it out of its table's log. It may give the Output.Dropped.
func releaseOutput(t *txn, j Job) (dropped string, err error) {
	var g tableLog
	if table := j.TableID(); table != "" {
		if g, err = readLog(t, table); err != nil {
			return "", err
		} else if !g.exists() {
			t.Guard(logHeadKey(table), 0) // one member may have lost it
		}
	}
	if i := slices.IndexFunc(g.commits, func(c commit) bool { return c.Attempt == j.Attempt }); i >= 0 {
		return releaseCommit(t, j, g, g.commits[i])
	} else if j.Output.Commit != 0 {
		return "", fmt.Errorf("%w: the output of job %s is part of a table, whose log this node cannot read whole", core.ErrInvalid, j.ID)
	} else if err := j.refuseIfTable(t); err != nil {
		return "", err
	} else if j.Creates != nil {
		t.Delete(renamedPrefix + string(j.ID))
	}
	return "", t.refuseIfRead(j)
}

func releaseCommit(t *txn, j Job, g tableLog, c commit) (dropped string, _ error) {
	switch n, err := guardNeeds(t, g); {
	case err != nil:
		return "", err
	case n.files[c.number] && n.defined:
		key, _ := j.TableKey()
		return "", fmt.Errorf("%w: job %s wrote rows to the table %s, and they are still needed; remove them with DELETE or DROP TABLE", core.ErrInvalid, j.ID, key)
	case n.files[c.number]:
		return "", fmt.Errorf("%w: another job reads the output of job %s; drop it once that has ended", core.ErrInvalid, j.ID)
	case n.defined:
		dropped = movedOn
	}
	left := *c.Edit
	left.Adds, left.Deletes = nil, tabledb.Except(left.Deletes, func(d Deletion) bool { _, isKept := g.segment(d.Segment); return !isKept })
	t.Put(commitKey(g.table, c.number), commit{Mode: c.Mode, Edit: &left})
	if j.ID != g.table {
		return dropped, t.refuseIfRead(j)
	}
	t.Delete(readPrefix + string(j.ID)) // whoever has the creator as an input reads the table, and not this output
	return dropped, nil
}

// CheckUnread is Copies.CheckUnread for the jobs that read an output as a part of its table.
func (s Segments) CheckUnread(ctx context.Context, output Job) error {
	_, err := view(ctx, s.l.Local(), func(t *txn) (struct{}, error) { return struct{}{}, checkSegmentsUnread(t, output) })
	return err
}

func checkSegmentsUnread(t *txn, output Job) error {
	table := output.TableID()
	if table == "" {
		return nil
	}
	if head, err := readLogHead(t, table); head.Version == 0 || err != nil {
		return err
	}
	open, err := guardPins(t, table)
	if i := slices.IndexFunc(open, func(j Job) bool { return j.versionRead(table) != 0 }); i >= 0 {
		return fmt.Errorf("%w: job %s", ErrRead, open[i].ID)
	}
	return err
}

// Released picks, from some jobs that have outputs, those that were written to tables and that no table needs any more. It says
// of each whether a compaction has taken its rows. The handle must know of all those jobs. DropOutput has the last word.
func (s Segments) Released(ctx context.Context, kept []Job) (map[tabledb.JobID]bool, error) {
	byTable := map[tabledb.JobID][]Job{}
	for _, j := range kept {
		if table := j.TableID(); table != "" {
			byTable[table] = append(byTable[table], j)
		}
	}
	return view(ctx, s.l, func(t *txn) (map[tabledb.JobID]bool, error) {
		defined, err := t.Ledger.defined.read(t)
		if err != nil {
			return nil, err
		}
		released := map[tabledb.JobID]bool{}
		for table, jobs := range byTable {
			var g tableLog
			if _, isDefined := defined.Tables[table]; isDefined {
				if g, err = readLog(t, table); err != nil && !kv.PassOver(logHeadKey(table), err) {
					return nil, err
				} else if err != nil || !g.exists() {
					continue
				}
			}
			needed, absorbed := g.needs(g.exists(), nil).files, g.absorbed()
			for _, j := range jobs {
				number := j.Output.Commit
				if j.Creates != nil {
					number = tabledb.FirstVersion
				}
				if !needed[number] {
					released[j.ID] = absorbed[number]
				}
			}
		}
		return released, nil
	})
}

// absorbed has the commits of which a compaction has taken a segment, or the segment of a vector.
func (g tableLog) absorbed() map[int64]bool {
	commits, deleted := map[int64]bool{}, deletionsUpTo(g.commits, g.Version)
	for _, c := range g.commits {
		for _, id := range c.Edit.Absorbs {
			commits[id.Commit] = true
			for _, d := range deleted[id] {
				commits[d.by.number] = commits[d.by.number] || d.Bitmap == nil
			}
		}
	}
	return commits
}

// Tables lists those that have logs, defined or not.
func (s Segments) Tables(ctx context.Context) (tables []tabledb.JobID, _ error) {
	heads, err := view(ctx, s.l, s.l.logs.heads.read)
	for _, head := range heads {
		tables = append(tables, head.table)
	}
	return tables, err
}

// Tidy deletes the commits that have no files and hide nothing, and the logs of tables that have gone.
func (s Segments) Tidy(ctx context.Context) error {
	tables, err := Segments{s.l.Local()}.Tables(ctx)
	for _, table := range tables {
		err = errors.Join(err, s.l.updateIfDue(ctx, func(t *txn) error { return tidyLog(t, table) }))
	}
	return err
}

// commitsAtOnce keeps a write that deletes commits to some 50 KB.
const commitsAtOnce = 1000

func tidyLog(t *txn, table tabledb.JobID) error {
	g, err := readLog(t, table)
	hasFiles := func(c commit) bool { return c.Attempt != "" }
	isIdle := func(c commit) bool { return !hasFiles(c) && !g.hiding[c.number] }
	if err != nil || !g.exists() || slices.ContainsFunc(g.commits, hasFiles) && !slices.ContainsFunc(g.commits, isIdle) {
		return err
	}
	n, err := guardNeeds(t, g)
	if err != nil {
		return err
	}
	if !n.inUse && !slices.ContainsFunc(g.commits, hasFiles) {
		t.Discard()
		t.Guard(logHeadKey(table), g.written)
		t.Delete(logHeadKey(table))
		t.Delete(logPrefixOf(table), clientv3.WithPrefix())
		t.Delete(renamedPrefix + string(table))
		t.Delete(readPrefix + string(table))
		return nil
	}
	deleted := 0
	for _, c := range g.commits {
		if isIdle(c) && !n.records[c.number] && deleted < commitsAtOnce {
			t.Delete(commitKey(table, c.number))
			deleted++
		}
	}
	if deleted == 0 {
		t.Discard()
	}
	return nil
}
