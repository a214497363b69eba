package kernel

import (
	"os"
	"path/filepath"
	"testing"

	"braid/internal/base/piece"
)

// Rule 3 rests on this, since only the reported bytes of a split are checked.
func TestBytesThatAMapDoesNotReportCannotChangeItsRows(t *testing.T) {
	r := newRig(t, Config{})
	const table = `SELECT i AS t, hash(i) AS noise, md5(i::VARCHAR) AS label, 'kind-' || (i // 1000 * 7919 % 251) AS kind,
		{a: hash(i, 1), b: hash(i, 2)} AS pair, [hash(i, 3) % 9, i] AS list FROM range(260000) r(i)`
	source := r.source("all.parquet", table)
	columns := r.columns(table)
	splits, err := r.pool.Convert(t.Context(), Conversion{Sources: []Source{source}, Columns: columns, Dir: r.folder()})
	check(t, err)
	whole := r.read(splits[0].Path)
	for query, most := range map[string]float64{ // of the file that may be read
		"SELECT count(*) AS n FROM input":                                                         0.01,
		"SELECT max(noise) AS n FROM input":                                                       0.3,
		"SELECT max(label) AS n FROM input WHERE t BETWEEN 70000 AND 70100":                       0.15,
		"SELECT max(noise) AS n FROM input WHERE kind = 'kind-17'":                                0.2,
		"SELECT max(pair.b) AS n, sum(list[1]) AS m FROM input":                                   0.5,
		"SELECT label AS n FROM input ORDER BY noise LIMIT 3":                                     0.8,
		"SELECT max(a.label) AS n FROM input a JOIN input b ON a.t = b.t + 150000 WHERE b.t < 10": 0.2,
		"SELECT max(hash(input)) AS n FROM input":                                                 1,
	} {
		stage := r.literal("SELECT 1 AS n")
		stage.Sides[0] = piece.Side{Scan: &piece.Scan{Columns: columns}, Map: query, Columns: r.columns("WITH input AS (" + table + ") " + query)}
		want := r.run(Task{Op: Map, Stage: stage, Inputs: []string{splits[0].Path}})
		if len(want.Read) != 1 {
			t.Fatalf("%s: reads are reported for %d files", query, len(want.Read))
		}
		spoilt, kept := make([]byte, len(whole)), 0
		for i, b := range whole {
			spoilt[i] = ^b
		}
		for _, read := range want.Read[0] {
			copy(spoilt[read.From:], whole[read.From:read.Before])
		}
		for i, b := range whole {
			if spoilt[i] == b {
				kept++
			}
		}
		if share := float64(kept) / float64(len(whole)); share > most {
			t.Errorf("%s: read %.2f of the split, want at most %.2f", query, share, most)
		}
		path := filepath.Join(r.folder(), "split")
		check(t, os.WriteFile(path, spoilt, 0o600))
		// A new process has nothing left of the sound file, and the old one must report the same reads again.
		for _, rig := range []*rig{newRig(t, Config{}), r} {
			got, err := rig.try(Task{Op: Map, Stage: stage, Inputs: []string{path}})
			if err != nil || got.Outputs[0].Sum != want.Outputs[0].Sum || len(got.Read[0]) != len(want.Read[0]) {
				t.Errorf("%s: with all other bytes inverted it gave %+v and %v, not %+v", query, got, err, want)
			}
		}
	}
}
