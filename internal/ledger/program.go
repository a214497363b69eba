package ledger

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

const programPrefix = "program-"

// A program's files may be megabytes, and a job's record is written several
// times and followed by every site. So the program is a blob, kept until the job
// finishes or is forgotten. It is the job's and not an attempt's, for a retry.
func programOwner(id tabledb.JobID) piece.Owner { return piece.Owner(programPrefix + id) }

func parseProgram(owner piece.Owner) (tabledb.JobID, bool) {
	id, ok := strings.CutPrefix(string(owner), programPrefix)
	return tabledb.JobID(id), ok
}

// PutProgram stores the program of a job that is about to be submitted.
func (l *Ledger) PutProgram(ctx context.Context, id tabledb.JobID, program piece.Program) (core.Blob, error) {
	blob, last, err := l.Stage(ctx, programOwner(id), program)
	if err != nil {
		return blob, err
	}
	return blob, l.update(ctx, func(t *txn) error {
		t.Writes = append(t.Writes, last)
		return nil
	})
}

// guardProgram is part of the write that records a job. Nothing proves that a submission has died, so
// its program may be deleted while it has no job; with this, the job is then not recorded.
func (t *txn) guardProgram(j Job) {
	for chunk := range j.Program.Chunks() {
		t.Guards = append(t.Guards, clientv3.Compare(clientv3.ModRevision(j.Program.Key(programOwner(j.ID), chunk)), ">", 0))
	}
}

// checkProgram gives ErrChanged if guardProgram would fail.
func (t *txn) checkProgram(j Job) error {
	if j.Program == (core.Blob{}) {
		return nil
	}
	stored, err := t.Keys(j.Program.Prefix(programOwner(j.ID)))
	if err == nil && int(stored.Count) < j.Program.Chunks() {
		return fmt.Errorf("the job took so long to record that its stored program has %w", core.ErrChanged)
	}
	return err
}

// UnclaimedPrograms lists the jobs that have a program and no record. Their submissions are under way, or have failed.
func (l *Ledger) UnclaimedPrograms(ctx context.Context) ([]tabledb.JobID, error) {
	return view(ctx, l.Local(), func(t *txn) (ids []tabledb.JobID, err error) {
		chunks, err := t.Keys(core.BlobPrefix + programPrefix)
		if err != nil {
			return nil, err
		}
		for _, stored := range chunks.Kvs {
			id, _, _ := strings.Cut(strings.TrimPrefix(string(stored.Key), core.BlobPrefix+programPrefix), "/")
			ids = append(ids, tabledb.JobID(id))
		}
		ids = slices.Compact(ids)
		recorded, err := t.jobsByID(ids)
		return slices.DeleteFunc(ids, func(id tabledb.JobID) bool {
			return slices.ContainsFunc(recorded, func(j Job) bool { return j.ID == id })
		}), err
	})
}

// DropUnclaimedProgram deletes a job's program, unless the job has been recorded.
func (l *Ledger) DropUnclaimedProgram(ctx context.Context, id tabledb.JobID) error {
	return l.update(ctx, func(t *txn) error {
		_, found, _, err := t.findJob(id)
		if err == nil && !found {
			for _, key := range jobKeys(id)[:recordPlaces] {
				t.Guard(key, 0)
			}
			t.DeleteBlobs(programOwner(id))
		}
		return err
	})
}

// Runs reports whether the job was submitted with this program, or for nil with none.
func (j Job) Runs(program *piece.Program) bool {
	if program == nil {
		return j.Program == (core.Blob{})
	}
	value := kv.Encode(*program)
	return j.Program.Hash == sha256.Sum256(value) || j.Program.Hash == sha256.Sum256(core.InFormat3(value))
}

// Program reads an unfinished job's program. It gives nil for a job of SQL.
func (l *Ledger) Program(ctx context.Context, j Job) (program *piece.Program, err error) {
	if j.Program == (core.Blob{}) {
		return nil, nil
	}
	if err := l.ReadBlob(ctx, programOwner(j.ID), j.Program, &program); err != nil {
		return nil, fmt.Errorf("read the program of job %s: %w", j.ID, err)
	}
	return program, nil
}

func (t *txn) deleteProgram(j Job) {
	if j.Program != (core.Blob{}) {
		t.DeleteBlobs(programOwner(j.ID))
	}
}
