package kernel

import (
	"context"
	"os"
	"path/filepath"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/base/textfile"
	"braid/internal/kernel/duck"
)

// A clerk works on the user's own files. It runs no SQL of a job's, so its
// instance is not locked.
type clerk struct {
	db  *duck.DB
	dir string
}

func (w *worker) withClerk(use func(clerk) error) (err error) {
	if w.unlocked == nil {
		if w.unlocked, err = duck.Open(w.settings(filepath.Join(w.dir, "clerk-spill"))); err != nil {
			return errorf(Crash, "%v", err)
		}
	}
	c := clerk{db: w.unlocked, dir: filepath.Join(w.dir, "clerk")}
	defer os.RemoveAll(c.dir)
	return use(c)
}

// StartClerk readies a child for a user's files, so that a caller can have that done while it waits for something else.
func StartClerk(ctx context.Context, p *Pool) {
	_, _ = p.ask(ctx, request{Inspect: &inspection{Extent: textfile.Sample}}, nil) // the first real request meets any error again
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
