package attach_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// writeNoted puts one of load's test files in the store and the shared folder. Its columns are n and x.
func (w *world) writeNoted(key, name string) (size int) {
	content, err := os.ReadFile("../load/testdata/noted/" + name + ".parquet")
	w.Must(err)
	w.write(key, string(content))
	return len(content)
}

// writeDelta makes a Delta table of one such file.
func (w *world) writeDelta(table, name, typeOfX string) {
	schema := fmt.Sprintf(`{"type":"struct","fields":[{"name":"n","type":"long"},{"name":"x","type":%q}]}`, typeOfX)
	w.write(table+"/_delta_log/00000000000000000000.json", fmt.Sprintf(`{"protocol":{"minReaderVersion":1,"minWriterVersion":2}}
{"metaData":{"id":%q,"format":{"provider":"parquet"},"schemaString":%q,"partitionColumns":[],"configuration":{}}}
{"add":{"path":"a.parquet","size":%d,"partitionValues":{},"dataChange":true}}
`, table, schema, w.writeNoted(table+"/a.parquet", name)))
}

func TestWhatAnAttachedFileSaysOfItsValuesIsHeeded(t *testing.T) {
	t.Parallel()
	w := start(t)
	attach := func(table string, flags ...string) string {
		return w.Do("b", append([]string{"attach", table, filepath.Join(w.shared, table)}, flags...)...)
	}
	inTokyo := func(sql, want string) {
		t.Helper()
		if _, got, _ := strings.Cut(w.Do("c", "sql", "--time-zone", "Asia/Tokyo", sql), "\n"); got != want+"\n" {
			t.Errorf("%s gives %q, want %q", sql, got, want)
		}
	}

	// These are 23:30 in UTC, and so on the next day in Tokyo. They are read in place, side by side with ordinary instants.
	w.writeNoted("spark/a.parquet", "int96")
	w.put("spark/b.parquet", "SELECT 2 AS n, TIMESTAMPTZ '2027-01-04 23:30:00Z' AS x")
	w.Do("a", "attach", "spark", "s3://logs/spark")
	inTokyo("SELECT count(*), count(DISTINCT x) FROM spark WHERE x >= DATE '2027-01-05'", "2,1")
	w.writeNoted("nested/a.parquet", "int96-nested")
	attach("nested")
	inTokyo("SELECT x[1].t::VARCHAR FROM nested", "2027-01-05 08:30:00+09")
	w.writeNoted("clock/a.parquet", "int96")
	attach("clock", "--type", "x=TIMESTAMP")
	inTokyo("SELECT x FROM clock", "2027-01-04 23:30:00")

	w.writeNoted("spark/far.parquet", "int96-far")
	w.refused("c", "spark/far.parquet: Int96 timestamp is out of range", "sql", "FROM spark")
	for name, why := range map[string]string{"legacy-date": "old calendar", "interval": "Spark's interval"} {
		w.writeNoted(name+"/a.parquet", name)
		w.refused("a", name+"/a.parquet: .*"+why, "attach", "odd", "s3://logs/"+name)
	}

	w.writeDelta("legacy", "legacy-date", "date")
	attach("legacy")
	w.refused("c", "legacy/a.parquet: .*old calendar", "sql", "SELECT min(x) FROM legacy")
	w.writeDelta("recent", "spark2-recent", "date")
	attach("recent")
	inTokyo("SELECT min(x) FROM recent", "1582-10-15")
	w.writeDelta("far", "int96-far", "timestamp")
	attach("far")
	w.refused("c", "far/a.parquet.*Int96 timestamp is out of range", "sql", "SELECT min(x) FROM far")

	// The first files show no type for a partition's column or for an object, and the later ones do.
	w.put("scans/dock=__HIVE_DEFAULT_PARTITION__/a.parquet", "SELECT 0 AS n")
	w.write("scans/dock=__HIVE_DEFAULT_PARTITION__/b.jsonl", `{"n":1,"t":"2027-01-04T23:59:59.9999996Z","r":{"timing":{}}}`)
	if got := w.Do("a", "attach", "scans", "s3://logs/scans"); strings.Count(got, "column t has times with nanoseconds") != 1 {
		t.Errorf("attach printed %q", got)
	}
	inTokyo("SELECT count(dock), count(r.timing), max(r.timing.ms), max(t)::VARCHAR FROM scans", "0,1,,2027-01-05 08:59:59.999999+09")
	inTokyo("SELECT r FROM scans WHERE n = 1", "{'timing': {}}")
	w.write("scans/dock=9/a.jsonl", `{"n":2,"r":{"timing":{"ms":9}}}`)
	w.write("scans/dock=10/a.jsonl", `{"n":3,"r":{"timing":{"ms":120}}}`)
	inTokyo("SELECT max(dock), count(r.timing), max(r.timing.ms) FROM scans", "10,3,120")
	inTokyo("SELECT count(*) FROM scans WHERE dock IS NULL OR dock > 9", "3")
}
