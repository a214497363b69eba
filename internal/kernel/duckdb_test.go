package kernel

import (
	"path/filepath"
	"testing"

	"braid/internal/base/piece"
)

// Most tests take DuckDB's word for the right answer, so they cannot see DuckDB's own faults. These answers were worked out without it.
//
// Both files are from pyarrow, without dictionaries. In plainOneText every fourth of 1,000 rows has 'damaged', and the rest are NULL.
// In int96ByteOrder the times are 2024-10-01, 10-15, 11-05 and 12-01, plus 0, 1, 2 and 2 microseconds. Its footer was then given
// bounds that compare those values as bytes, as old writers of INT96 do, so that they say that it ends on 10-15.
const plainOneText, int96ByteOrder = "testdata/plain_one_text.parquet", "testdata/int96_byte_order.parquet"

func TestDuckDBGivesAnswersThatAreKnownWithoutIt(t *testing.T) {
	r := newRig(t, Config{})
	for query, want := range map[string]string{
		"SELECT count(*) FROM '" + plainOneText + "' WHERE flag IS NULL":                     "750",
		"SELECT count(*) FROM '" + plainOneText + "' WHERE coalesce(flag, 'ok') = 'ok'":      "750",
		"SELECT count(*) FROM '" + int96ByteOrder + "' WHERE time >= TIMESTAMP '2024-11-01'": "2",
		// The list is [1, NULL, 1]. Each 1 joins both, and NULL joins nothing.
		"SELECT (SELECT count(*) FROM (SELECT unnest(l) AS x) a JOIN (SELECT unnest(l) AS x) b ON a.x = b.x) " +
			"FROM (SELECT [1, NULL, range + 1] AS l FROM range(1))": "4",
		// Havana is four hours behind UTC in this winter, by tzdata 2026f.
		"SELECT (TIMESTAMPTZ '2027-01-05 04:30:00+00' AT TIME ZONE 'America/Havana')::DATE": "2027-01-05",
	} {
		if got := r.rows("%s", query)[0][0]; got != want {
			t.Errorf("%s: got %s, want %s", query, got, want)
		}
	}
}

// An attached file's bounds are stored, and outlive the DuckDB that took them.
func TestAFilesBoundsComeFromItsRowsAndNotFromItsFooter(t *testing.T) {
	r := newRig(t, Config{})
	for file, want := range map[string]piece.Stats{
		plainOneText:   {Min: "damaged", Max: "damaged", Nulls: 750},
		int96ByteOrder: {Min: "2024-10-01 00:00:00", Max: "2024-12-01 00:00:00.000002"},
	} {
		path, err := filepath.Abs(file)
		check(t, err)
		split, err := r.pool.Survey(r.Context(), Conversion{Sources: []Source{{Path: path}}, Columns: r.columns("FROM '" + path + "'")})
		check(t, err)
		got := split.Stats[0]
		equal(t, []any{got.Min, got.Max, got.Nulls}, []any{want.Min, want.Max, want.Nulls})
	}
}
