package kernel

import (
	"os"
	"slices"
	"testing"

	"braid/internal/kernel/duck"
)

// DuckDB keeps plain blocks, compressed ones and very large ones in three kinds of file.
func TestHarmToAnyKindOfDuckDBsSpillsFailsTheQuery(t *testing.T) {
	// Each block begins at a multiple of this. All are harmed, since DuckDB leaves gaps that it never reads.
	const leastBlock, page = 32 << 10, 4 << 10
	harms := map[string]func(first []byte){
		"a flipped bit": func(first []byte) { first[min(1000, len(first)-1)] ^= 1 },
		"a zeroed page": func(first []byte) { clear(first) },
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
				data, err := os.ReadFile(path)
				check(t, err)
				for block := range slices.Chunk(data, leastBlock) {
					harm(block[:min(page, len(block))])
				}
				check(t, os.WriteFile(path, data, 0o600))
			}
			if got, err = db.Texts("SELECT sum(hash(h)) FROM t"); err == nil {
				t.Errorf("%s in %s of %v went unnoticed", name, files, matches(dir+"/*"))
				equal(t, got, want)
			} else if classify(err).Class != Altered {
				t.Errorf("%s in %s of %v gave %v", name, files, matches(dir+"/*"), err)
			}
			db.Close()
		}
	}
}
