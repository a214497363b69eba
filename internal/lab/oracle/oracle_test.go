package oracle

import (
	"path/filepath"
	"strings"
	"testing"

	"braid/internal/lab/scenario"
)

func TestCheckFindsEachKindOfWrongOutput(t *testing.T) {
	dir := t.TempDir()
	data := []scenario.Folder{{Table: "t", Files: []string{filepath.Join(dir, "a.csv.gz")}}, {Table: "t", Files: []string{filepath.Join(dir, "b.parquet")}}}
	for i, rows := range []string{"SELECT 1 AS k, 0.5::DOUBLE AS x", "SELECT 2 AS k, 1.5::DOUBLE AS x"} {
		if err := Write(data[i].Files[0], rows); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct {
		rows, columns string
		order         Order
		want          string
	}{
		{"(2, 1.5), (1, 0.5)", "k, x", AnyOrder, ""},
		{"(1, 0.5), (2, 1.5 + 1e-12)", "k, x", InOrder, ""},
		{"(2, 1.5), (1, 0.5)", "k, x", InOrder, "2 of 2 rows differ"},
		{"(1, 0.5), (2, 1.5 + 1e-6)", "k, x", AnyOrder, "1 of 2 rows differ"},
		{"(1, 0.5), (2, NULL)", "k, x", AnyOrder, "1 of 2 rows differ"},
		{"(1, 0.5), (1, 0.5)", "k, x", AnyOrder, "1 of 2 rows differ"},
		{"(1, 0.5)", "k, x", AnyOrder, "has 1 rows, not 2"},
		{"(1, 0.5), (2, 1.5)", "k, y", AnyOrder, "has the columns"},
	} {
		out := t.TempDir()
		if err := Write(filepath.Join(out, "0.parquet"), "FROM (VALUES "+c.rows+") v("+c.columns+")"); err != nil {
			t.Fatal(err)
		}
		err := Check(data, "FROM t ORDER BY k", out, c.order)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s gave %v, want %q", c.rows, err, c.want)
		}
	}
}
