package kernel

import (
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
