package outbox

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

func (w *world) mustOpen(m *mesh.Mesh, dir string) *Outbox {
	w.t.Helper()
	o, err := Open(m, dir)
	if err != nil {
		w.t.Fatal(err)
	}
	return o
}

func TestANoticeIsFoundInAFolderWithBrackets(t *testing.T) {
	w := start(t)
	w.keep(tabledb.GaveUp)
	dir := filepath.Join(w.dir, "disk[1]")
	if err := os.Rename(w.folder("c/0"), dir); err != nil {
		t.Fatal(err)
	}
	if kept := w.mustOpen(nil, dir).waiting(); len(kept) != 1 {
		t.Errorf("it keeps %v", kept)
	}
}

func TestAnOutboxThatCannotBeReadDoesNotOpenAsAnEmptyOne(t *testing.T) {
	dir := t.TempDir()
	unreadable := filepath.Join(dir, "load-1")
	if err := os.Symlink(unreadable, unreadable); err != nil {
		t.Fatal(err)
	}
	for what, dir := range map[string]string{"a notice": dir, "the folder": unreadable} {
		if _, err := Open(nil, dir); !errors.Is(err, syscall.ELOOP) {
			t.Errorf("%s cannot be read, and Open gave %v", what, err)
		}
	}
}
