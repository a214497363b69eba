package kernel

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"braid/internal/piece"
	"braid/internal/sqltext"
	"braid/internal/textfile"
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
		c, format := clerk{db: r.db, dir: r.folder()}, textfile.FormatOf(name)
		reader := map[textfile.Format]string{textfile.CSV: "read_csv", textfile.JSON: "read_json"}[format]
		infer := func() []piece.Column {
			shape, err := textfile.Infer(source.Path, textfile.Options{})
			check(b, err)
			return shape.Columns(format)
		}
		byDuckDB := func(columns []piece.Column, options string) {
			dir := filepath.Join(r.folder(), "splits")
			check(b, r.db.Exec(fmt.Sprintf("COPY (FROM %s('%s'%s)) TO '%s' (%s, ROW_GROUPS_PER_FILE 8)", reader, source.Path, options, dir, splitOptions)))
			_, err := c.measureAll(dir, columns)
			check(b, err)
		}
		sniffed := r.columns(fmt.Sprintf("FROM %s('%s')", reader, source.Path))
		for way, read := range map[string]func(){
			"sniff": func() { byDuckDB(sniffed, "") },
			"infer": func() { infer() },
			"check+duckdb": func() {
				columns := infer()
				typed := join(columns, func(_ int, c piece.Column) string { return sqltext.Quote(c.Name) + ": " + sqltext.Quote(c.Type) })
				options := ", auto_detect = false, columns = {" + typed + "}"
				if strings.Contains(name, ".csv") {
					options += `, header = true, delim = ',', quote = '"', escape = '"'`
				}
				byDuckDB(columns, options)
			},
			"go": func() {
				_, err := c.convert(&Conversion{Sources: []Source{source}, Columns: infer(), Dir: r.folder()})
				check(b, err)
			},
		} {
			b.Run(name+"/"+way, func(b *testing.B) {
				before := cpuTime()
				for b.Loop() {
					read()
				}
				b.ReportMetric(float64(info.Size())*float64(b.N)/1e6/(cpuTime()-before).Seconds(), "MB/cpu-s")
			})
		}
	}
}
