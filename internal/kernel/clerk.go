package kernel

import (
	"os"
	"path/filepath"
	"slices"

	"braid/internal/kernel/duck"
	"braid/internal/piece"
	"braid/internal/sqltext"
)

// A clerk works on the user's own files. It runs no SQL of a job's, so its
// instance is not locked.
type clerk struct {
	db  *duck.DB
	dir string
	// atOnce is how many text files DuckDB may open together. It keeps 32 MiB for
	// each that it has sniffed, however small.
	atOnce int
}

func (w *worker) withClerk(use func(clerk) error) (err error) {
	if w.unlocked == nil {
		if w.unlocked, err = duck.Open(w.settings(filepath.Join(w.dir, "clerk-spill"))); err != nil {
			return errorf(Crash, "%v", err)
		}
	}
	const fileMemory, mostFiles = 96 << 20, 16 // three times what sniffing keeps, so that reading has room too
	c := clerk{db: w.unlocked, dir: filepath.Join(w.dir, "clerk"), atOnce: int(min(max(duckMemory(w.memory)/fileMemory, 1), mostFiles))}
	defer os.RemoveAll(c.dir)
	return use(c)
}

// handfuls cuts a batch into those that DuckDB can read together.
func (c clerk) handfuls(b batch) (all []batch) {
	if b.reader == parquetReader {
		return []batch{b}
	}
	for paths := range slices.Chunk(b.paths, c.atOnce) {
		all = append(all, batch{b.reader, paths})
	}
	return all
}

func (c clerk) describe(query string) ([]piece.Column, error) {
	return described(c.db.Script("DESCRIBE " + query))
}

// checkTypes must pass before a clerk spells the columns' types. They come from the
// ledger, which any node can write, and a clerk's SQL reaches every file.
func checkTypes(columns []piece.Column) error {
	for _, c := range columns {
		if !sqltext.IsEnclosed(c.Type) {
			return errorf(Input, "column %q: %.80q is no type, so its record may be forged; see docs/security.md", c.Name, c.Type)
		}
	}
	return nil
}
