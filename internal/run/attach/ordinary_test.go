package attach_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"braid/internal/lab/oracle"
)

// Each file goes into three tables: by a store, by a folder, and by loads.
func TestTheFilesThatLogOwnersHaveAreReadAndMayDrift(t *testing.T) {
	t.Parallel()
	w := start(t)
	content := func(path string) string {
		bytes, err := os.ReadFile(path)
		w.Must(err)
		return string(bytes)
	}
	parquet := func(sql string) string {
		path := filepath.Join(t.TempDir(), "a.parquet")
		w.Must(oracle.Write(path, sql))
		return content(path)
	}
	flags := []string{"--format", "json", "--exclude", "manifest", "--exclude", "err*"}
	check := func(want map[string]string) {
		t.Helper()
		w.Do("b", append([]string{"load", "loaded", w.shared + "/t"}, flags...)...)
		for _, table := range []string{"stored", "shared", "loaded"} {
			for _, query := range slices.Sorted(maps.Keys(want)) { // the filter binds only once another job has listed the new files
				want := want[query]
				if got := w.Do("c", "sql", "FROM "+table+" SELECT "+query); got != "v\n"+want+"\n" {
					t.Errorf("%s of %s is %q, want %s", query, table, got, want)
				}
			}
		}
	}
	w.write("t/dock=1/000000_0", parquet("SELECT 10 AS n, {id: 9007199254740993, ms: 12} AS http, NULL::DOUBLE AS note, NULL::DOUBLE AS due"))
	w.write("t/dock=NULL/topic+0+1.avro", content("../load/testdata/avro/deflate.avro"))
	w.write("t/dock=2/firehose-1", `{"n":20,"http":{"ms":1},"build":"2027-01-04"}{"n":30,"trace":"f50e8400-e29b-41d4-a716-446655440000"}`)
	w.write("t/manifest", "no rows")
	w.write("t/errors/a.json", "no rows")
	w.Do("a", append([]string{"attach", "stored", "s3://logs/t"}, flags...)...)
	w.Do("b", append([]string{"attach", "shared", w.shared + "/t"}, flags...)...)
	check(map[string]string{"concat_ws(' ', count(*), count(dock), max(n), min(city), typeof(max(build))) AS v": "5 3 9007199254740993 Köln DATE"})

	w.write("t/dock=2/app.log", `[{"n":40,"build":"beta"}]`)
	w.refused("c", `"bet..." in column "build" does not fit DATE`, "sql", "FROM stored")
	w.write("t/dock=2/app.log", `[{"n":40,"http":{"ms":0.5},"build":"2027-01-06","note":"late"}]`)
	w.write("t/dock=2/000001_0", parquet("SELECT 50 AS n, DATE '2027-02-01' AS due"))
	check(map[string]string{
		"concat_ws(' ', sum(http.ms), max(http.id), min(build), max(build), min(trace), max(note), max(due)) AS v": "13.5 9007199254740993 2027-01-04 2027-01-06 " +
			"f50e8400-e29b-41d4-a716-446655440000 late 2027-02-01",
		"sum(n) AS v WHERE build < '2027-01-05' OR trace::VARCHAR LIKE 'f5%' OR note = 'late' OR due > '2027-01-01'": "140",
	})

	w.write("t/dock=2/app.log.1", `{"n":60,"http":{"id":0.5}}`)
	w.refused("c", `app.log.1: line 1: "0.5" in column "http" does not fit BIGINT`, "sql", "FROM stored")
	w.write("t/dock=2/a.orc", "ORC")
	w.refused("c", "a.orc: braid cannot read ORC", "sql", "FROM stored")
}
