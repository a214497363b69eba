package kernel

import (
	"os"
	"testing"

	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/base/textfile"
)

// BenchmarkText gives the figures of journal/strict-reading.md. It counts CPU time, which a shared machine disturbs least.
func BenchmarkText(b *testing.B) {
	const narrow = "SELECT range AS id, 'depot-' || range % 977 AS depot, TIMESTAMP '2027-01-04' + to_seconds(range) AS \"at\", range % 1013 + 0.5 AS kg"
	const wide = narrow + ", md5(range::TEXT) AS parcel, 'Frankfurt, Oder ' || range % 31 AS city, range / 7 AS share, range % 3 = 0 AS late"
	r := newRig(b, Config{})
	for name, query := range map[string]string{
		"narrow.csv": narrow, "wide.csv": wide, "wide.csv.gz": wide, "wide.jsonl": wide, "nested.jsonl": narrow + ", {lat: range % 90 + 0.25, tags: ['a', 'b' || range % 7]} AS pos",
	} {
		source := r.source(name, query+" FROM range(1000000)")
		info, err := os.Stat(source.Path)
		check(b, err)
		c, format := clerk{db: r.db, dir: r.folder()}, fileformat.ByName(name)
		infer := func(extent textfile.Extent) []piece.Column {
			shape, err := textfile.Infer(source.Path, textfile.Options{}, extent)
			check(b, err)
			return shape.Columns(format)
		}
		for way, extent := range map[string]textfile.Extent{"sample": textfile.Sample, "whole": textfile.Whole} {
			b.Run(name+"/"+way, func(b *testing.B) {
				before := cpuTime()
				for b.Loop() {
					_, err := c.convert(&Conversion{Sources: []Source{source}, Columns: infer(extent), Extent: extent, Dir: r.folder()})
					check(b, err)
				}
				b.ReportMetric(float64(info.Size())*float64(b.N)/1e6/(cpuTime()-before).Seconds(), "MB/cpu-s")
			})
		}
	}
}
