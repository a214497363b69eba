package kernel

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/base/readsum"
	"braid/internal/lab/tier"
)

// requireGarblesAreSeen has a bit of a file be wrong just while it is used, at each of many places. Use gives something that
// stands for its outcome. Whenever that is not the usual one, the check of the reads must fail.
func (r *rig) requireGarblesAreSeen(path string, use func(context.Context) string) {
	r.Helper()
	data := r.read(path)
	file := piece.File{Hash: sha256.Sum256(data), Size: int64(len(data))}
	reads := readsum.NewLog(path)
	want, changed := use(readsum.With(r.Context(), reads)), 0
	check(r, CheckFile(path, file, reads))
	for at := int64(0); at < file.Size; at += 1 + file.Size/23 {
		reads := readsum.NewLog(path)
		flip(r, path, at)
		got := use(readsum.With(r.Context(), reads))
		if flip(r, path, at); got != want {
			requireAltered(r, CheckFile(path, file, reads))
			changed++
		}
	}
	if changed == 0 {
		r.Fatal("no wrong bit changed anything")
	}
}

// It also holds each new version of DuckDB to reading its files with pread and read.
func TestEveryWrongByteThatChangesATaskIsSeenInItsReads(t *testing.T) {
	r := newRig(t, Config{})
	rows := fmt.Sprintf(readings, 0, 3000)
	stage, split := r.rollup(rows), r.split(rows)
	mapped := paths(r.run(Task{Op: Map, Stage: stage, Inputs: []string{split}}))
	pieces := paths(r.run(Task{Op: Combine, Stage: stage, Inputs: mapped}))
	part := paths(r.run(Task{Op: Reduce, Stage: stage, Inputs: pieces, Publish: true}))
	for path, task := range map[string]Task{
		split:     {Op: Map, Plain: []Plain{{Path: split}}},
		mapped[0]: {Op: Combine, Inputs: mapped},
		pieces[0]: {Op: Reduce, Inputs: pieces},
		part[0]:   {Op: Pack, Inputs: part},
	} {
		r.requireGarblesAreSeen(path, func(ctx context.Context) string {
			task.Stage, task.Dir = stage, r.folder()
			result, err := r.pool.Run(ctx, task)
			if err != nil {
				return "failed"
			}
			return fmt.Sprint(result.Outputs[0].Checksum)
		})
	}
}

// A table's deleted rows are read as CSV, which DuckDB does with read and not with pread.
func TestAWrongByteAmongATablesDeletedRowsIsSeenInTheReads(t *testing.T) {
	r := newRig(t, Config{})
	const rows = "SELECT range AS n FROM range(10)"
	columns, deleted := r.columns(rows), r.source("places", "2\n4\n").Path
	stage := &piece.Stage{Sides: []piece.Side{{Scan: &piece.Scan{Columns: columns}, Map: "SELECT n FROM input", Columns: columns}}}
	file := Plain{Path: r.split(rows), Table: &TableFile{Deleted: []string{deleted}, TableFile: piece.TableFile{
		Rows: 10, Deletes: []piece.Deletes{{}}, Schema: &piece.Schema{Fields: []piece.Field{{Name: "n", Type: "BIGINT"}}},
	}}}
	r.requireGarblesAreSeen(deleted, func(ctx context.Context) string {
		result, err := r.pool.Run(ctx, Task{Op: Map, Stage: stage, Plain: []Plain{file}, Dir: r.folder()})
		if err != nil {
			return "failed"
		}
		return fmt.Sprint(result.Outputs[0].Sum)
	})
}

func TestEveryWrongByteThatChangesAConversionIsSeenInItsReads(t *testing.T) {
	tier.Slow(t)
	r := newRig(t, Config{})
	const rows = "SELECT range * 7919 AS n FROM range(300)"
	for _, name := range []string{"n.csv", "n.jsonl", "n.parquet"} {
		path := filepath.Join(r.dir, name)
		check(t, r.db.Exec(fmt.Sprintf("COPY (%s) TO '%s'", rows, path)))
		r.requireGarblesAreSeen(path, func(ctx context.Context) string {
			splits, err := r.pool.Convert(ctx, Conversion{Sources: []Source{{Path: path}}, Columns: r.columns(rows), Dir: r.folder()})
			if err != nil || len(splits) == 0 {
				return "failed"
			}
			return splits[0].File.Hash.String()
		})
	}
}

func TestAFileThatIsWrongOnlyWhileItIsConvertedFailsTheCheck(t *testing.T) {
	r := newRig(t, Config{})
	const text = "kg\n12\n"
	source := r.source("kg.csv", text)
	files := map[string]piece.File{source.Path: {Hash: sha256.Sum256([]byte(text)), Size: int64(len(text))}}
	requireAltered(t, WithChecked(t.Context(), files, func(ctx context.Context) error {
		flip(t, source.Path, 4)
		defer flip(t, source.Path, 4)
		_, err := r.pool.Convert(ctx, Conversion{Sources: []Source{source}, Columns: []piece.Column{{Name: "kg", Type: "BIGINT"}}, Dir: r.folder()})
		check(t, err)
		return nil
	}))
}
