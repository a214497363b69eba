package kernel

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"braid/internal/base/piece"
)

func TestNanosecondsInATablesFileAreCutAndNotRounded(t *testing.T) {
	r := newRig(t, Config{})
	for stored, want := range map[string]string{
		"'2020-01-04 23:59:59.9999999'::TIMESTAMP_NS":      "2020-01-04 23:59:59.999999",
		"'2020-01-04 23:59:59.9999999+00'::TIMESTAMPTZ_NS": "2020-01-04 23:59:59.999999",
		"'1969-12-31 23:59:59.9999999'::TIMESTAMP_NS":      "1969-12-31 23:59:59.999999",
	} {
		for _, typ := range []string{"TIMESTAMP", withZone} {
			columns := []piece.Column{{Name: "ts", Type: typ}}
			stage := &piece.Stage{Sides: []piece.Side{{Scan: &piece.Scan{Columns: columns}, Columns: columns,
				Map: "SELECT ts FROM input WHERE CASE WHEN ts::TIMESTAMP = '" + want + "' THEN true ELSE error(ts::VARCHAR) END"}}}
			file := Plain{Path: r.split("SELECT " + stored + " AS ts"), Table: &TableFile{TableFile: piece.TableFile{
				Rows: 1, Schema: &piece.Schema{Fields: []piece.Field{{Name: "ts", Type: typ, Stored: []string{"ts"}}}},
			}}}
			if _, err := r.pool.Run(t.Context(), Task{Op: Map, Stage: stage, Plain: []Plain{file}, Dir: r.folder()}); err != nil {
				t.Errorf("%s as %s: %v", stored, typ, err)
			}
		}
	}
}

// tableFiles has so many rows each. The later half have their two columns the other way round.
func tableFiles(r *rig, count, rows int) (*piece.Stage, []Plain) {
	columns := []piece.Column{{Name: "k", Type: "BIGINT"}, {Name: "twice", Type: "VARCHAR"}}
	stage := &piece.Stage{Sides: []piece.Side{{Scan: &piece.Scan{Columns: columns}, Columns: columns,
		Map: "FROM input WHERE CASE WHEN twice = (2 * k)::VARCHAR THEN true ELSE error(twice) END"}}}
	schema := &piece.Schema{Fields: []piece.Field{{Name: "k", Type: "BIGINT", Stored: []string{"k"}}, {Name: "twice", Type: "VARCHAR", Stored: []string{"twice"}}}}
	var files []Plain
	for i := range count {
		selected := []string{"range AS k, (2 * range)::VARCHAR AS twice", "(2 * range)::VARCHAR AS twice, range AS k"}[2*i/count]
		path := r.split(fmt.Sprintf("SELECT %s FROM range(%d)", selected, rows+i))
		files = append(files, Plain{Path: path, Table: &TableFile{Name: fmt.Sprint("file-", i), TableFile: piece.TableFile{Rows: int64(rows + i), Schema: schema}}})
	}
	return stage, files
}

func TestEachOfATasksFilesIsJudgedByItsOwnFooter(t *testing.T) {
	r := newRig(t, Config{})
	stage, files := tableFiles(r, 4, 10)
	equal(t, r.run(Task{Op: Map, Stage: stage, Plain: files}).Outputs[0].Rows, int64(46))
	refused := func(want string) {
		t.Helper()
		if _, err := r.pool.Run(t.Context(), Task{Op: Map, Stage: stage, Plain: files, Dir: r.folder()}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	files[3].Table.Rows--
	refused("file-3: it has 13 rows")
	check(t, os.Truncate(files[2].Path, 100))
	refused("file-2: ")
}

func BenchmarkMapOfSmallTableFiles(b *testing.B) {
	r := newBench(b)
	stage, files := tableFiles(r, 24, 2000)
	r.step(b, "map", Task{Op: Map, Stage: stage, Plain: files})
}
