package kernel

import (
	"path/filepath"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
)

// The field is mostly text. It is the number 42 in 1,000 early rows, and null in some late ones.
func TestAFilterOnAVariantsFieldKeepsItsRows(t *testing.T) {
	const filter = " WHERE v.code::VARCHAR = '42'"
	r, path := newRig(t, Config{}), filepath.Join(t.TempDir(), "events.parquet")
	db, err := duck.Open(`SET threads = 1; COPY (SELECT i, (CASE WHEN i % 10 > 0 THEN '{"code": "ok"}' WHEN i < 10000 THEN '{"code": 42}'
		ELSE '{"code": null}' END)::JSON::VARIANT AS v FROM range(40000) r(i)) TO '` + path + "' (ROW_GROUP_SIZE 12288)")
	check(t, err)
	defer db.Close()
	if rows, err := db.Texts("SELECT count(*) FROM '" + path + "'" + filter); err != nil || rows[0][0] == "1000" {
		t.Errorf("this DuckDB counts %v (%v); if that is 1000, duckbug.Known no longer needs bounds-of-variant-field", rows, err)
	}
	columns := []piece.Column{{Name: "i", Type: "BIGINT"}, {Name: "v", Type: "VARIANT"}}
	stage := &piece.Stage{Sides: []piece.Side{{Scan: &piece.Scan{Columns: columns}, Columns: columns[:1],
		Map: "SELECT if(count(*) = 1000, count(*), error(count(*) || ' rows')) AS i FROM input" + filter}}}
	for name, task := range map[string]Task{
		"a split": {Inputs: []string{path}}, "an attached file": {Plain: []Plain{{Path: path}}},
	} {
		task.Op, task.Stage, task.Dir = Map, stage, r.folder()
		if _, err := r.pool.Run(t.Context(), task); err != nil {
			t.Errorf("%s should give 1000 rows: %v", name, err)
		}
	}
}
