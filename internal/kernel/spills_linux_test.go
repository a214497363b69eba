package kernel

import (
	"os"
	"testing"

	"braid/internal/kernel/duck"
)

// DuckDB keeps plain blocks, compressed ones and very large ones in three kinds of file.
func TestHarmToAnyKindOfDuckDBsSpillsFailsTheQuery(t *testing.T) {
	harms := map[string]func(path string){
		"a flipped bit": func(path string) { flip(t, path, 1000) },
		"a zeroed page": func(path string) {
			data, err := os.ReadFile(path)
			check(t, err)
			clear(data[:4096])
			check(t, os.WriteFile(path, data, 0o600))
		},
	}
	for files, rows := range map[string]string{
		"*DEFAULT*": "SELECT hash(range) AS h FROM range(3000000)",
		"*K-*":      "SELECT hash(range) % 100 AS h FROM range(3000000)",
		"*.block":   "SELECT repeat(md5(range::VARCHAR), if(range % 2048 = 0, 20000, 0)) AS h FROM range(2048 * 40)",
	} {
		for name, harm := range harms {
			dir := t.TempDir()
			db, err := duck.Open((&worker{memory: 128 << 20}).settings(dir) + "SET memory_limit = '16MB'; CREATE TEMP TABLE t AS " + rows)
			check(t, err)
			got, err := db.Texts("SELECT sum(hash(h)) FROM t")
			check(t, err)
			want, err := db.Texts("SELECT sum(hash(h)) FROM (" + rows + ")")
			check(t, err)
			equal(t, got, want)
			for _, path := range matches(dir + "/" + files) {
				harm(path)
			}
			if _, err = db.Texts("SELECT sum(hash(h)) FROM t"); err == nil || classify(err).Class != Altered {
				t.Errorf("%s in %s of %v gave %v", name, files, matches(dir+"/*"), err)
			}
			db.Close()
		}
	}
}
