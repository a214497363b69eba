package kernel

import (
	"fmt"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
)

const (
	// CASE gives DuckDB bounds for a time that is in no file.
	chosenTime     = "CASE WHEN i < 9 THEN '2024-01-01'::TIMESTAMP_NS ELSE '2025-01-01'::TIMESTAMP_NS END"
	countChosen    = "SELECT count(*)::VARCHAR FROM range(100) r(i) WHERE date_part('year', " + chosenTime + ") = 2024"
	hundredInMarch = "SELECT i, (TIMESTAMP '2024-03-01' + to_hours(i))::TIMESTAMP_NS AS ts FROM range(100) r(i)"
)

func TestAFilterOnAPartOfANanosecondTimeKeepsItsRows(t *testing.T) {
	r := newRig(t, Config{})
	columns := []piece.Column{{Name: "i", Type: "BIGINT"}, {Name: "ts", Type: "TIMESTAMP_NS"}}
	file := Plain{Path: r.split(hundredInMarch), Table: &TableFile{TableFile: piece.TableFile{Rows: 100, Schema: &piece.Schema{Fields: []piece.Field{
		{Name: "i", Type: "BIGINT", Stored: []string{"i"}}, {Name: "ts", Type: "TIMESTAMP_NS", Stored: []string{"ts"}},
	}}}}}
	for filter, want := range map[string]int{
		"date_part('YEAR', t) = 2024":                  100,
		`"DatePart"('isoyear', t) < 2025`:              100,
		"date_part('epoch', t) < 1709254800":           1,
		"date_part('year', " + chosenTime + ") = 2024": 9,
	} {
		stage := &piece.Stage{Sides: []piece.Side{{Scan: &piece.Scan{Columns: columns}, Columns: columns[:1],
			Map: fmt.Sprintf("SELECT if(count(*) = %d, count(*), error(count(*) || ' rows')) AS i FROM (SELECT i, ts AS t FROM input) WHERE %s", want, filter)}}}
		if _, err := r.pool.Run(t.Context(), Task{Op: Map, Stage: stage, Plain: []Plain{file}, Dir: r.folder()}); err != nil {
			t.Errorf("%s should keep %d rows: %v", filter, want, err)
		}
	}
}

var countInSession = Define("count by a part of a time", func(db *Database, sql string) ([][]string, error) { return db.Query(sql) })

// A session prunes splits by the user's filter.
func TestASessionKeepsTheRowsOfAPartOfANanosecondTime(t *testing.T) {
	rows, err := countInSession.Call(t.Context(), newRig(t, Config{}).pool, countChosen)
	if err != nil || rows[0][0] != "9" {
		t.Errorf("counted %v of 9 rows: %v", rows, err)
	}
}

func TestDuckDBStillBoundsAPartOfANanosecondTimeWrongly(t *testing.T) {
	db, err := duck.Open("SET threads = 1")
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if rows, err := db.Texts(countChosen); err != nil || rows[0][0] == "9" {
		t.Errorf("this DuckDB counts %v (%v); if that is 9, duckbug.Known no longer needs bounds-of-date-part", rows, err)
	}
}
