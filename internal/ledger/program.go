package ledger

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"braid/internal/piece"
)

const programPrefix = "program-"

// A program's files may be megabytes, and a job's record is written several
// times and followed by every site. So the program is a blob, kept until the job
// finishes or is forgotten. It is the job's and not an attempt's, for a retry.
func programOwner(id JobID) piece.Owner { return piece.Owner(programPrefix + id) }

func parseProgram(owner piece.Owner) (JobID, bool) {
	id, ok := strings.CutPrefix(string(owner), programPrefix)
	return JobID(id), ok
}

// PutProgram stores the program of a job that is about to be submitted.
func (l *Ledger) PutProgram(ctx context.Context, id JobID, program piece.Program) (Blob, error) {
	blob, last, err := l.stage(ctx, programOwner(id), program)
	if err != nil {
		return blob, err
	}
	return blob, l.update(ctx, func(t *txn) error {
		t.writes = append(t.writes, last)
		return nil
	})
}

// Runs reports whether the job was submitted with this program, or for nil with none.
func (j Job) Runs(program *piece.Program) bool {
	if program == nil {
		return j.Program == (Blob{})
	}
	return j.Program.Hash == sha256.Sum256(encode(*program))
}

// Program reads an unfinished job's program. It gives nil for a job of SQL.
func (l *Ledger) Program(ctx context.Context, j Job) (program *piece.Program, err error) {
	if j.Program == (Blob{}) {
		return nil, nil
	}
	if err := l.readBlob(ctx, programOwner(j.ID), j.Program, &program); err != nil {
		return nil, fmt.Errorf("read the program of job %s: %w", j.ID, err)
	}
	return program, nil
}

func (t *txn) deleteProgram(j Job) {
	if j.Program != (Blob{}) {
		t.deleteBlobs(programOwner(j.ID))
	}
}
