package store

import (
	"errors"
	"os"
	"testing"
)

// flipQuietly inverts a file's first byte, and puts its time back.
func flipQuietly(t *testing.T, path string) {
	t.Helper()
	info, err := os.Stat(path)
	must(t, err)
	data, err := os.ReadFile(path)
	must(t, err)
	data[0] ^= 0xff
	must(t, errors.Join(os.WriteFile(path, data, 0o600), os.Chtimes(path, info.ModTime(), info.ModTime())))
}

func TestDamageThatIsUndoneBeforeTheCheckIsNoticed(t *testing.T) {
	s := open(t, t.TempDir())
	h := put(t, s, "load", "the rows", true)
	loan, _ := s.Borrow(h.Hash)
	flipQuietly(t, loan.Path)
	reader, other := WatchWrites(loan.Path), WatchWrites(loan.Path)
	defer reader.Close()
	other.Close()
	flipQuietly(t, s.keptPath(h))
	later := WatchWrites(loan.Path)
	defer later.Close()

	must(t, loan.Check(nil))
	if err := reader.Check(); !errors.Is(err, errWritten) {
		t.Errorf("a reader that may have seen the bad byte: %v", err)
	}
	if err := later.Check(); err != nil {
		t.Errorf("a reader that began after the file was mended: %v", err)
	}
}

func TestNewHoldsAndOtherFilesAreNotTakenForWrites(t *testing.T) {
	s := open(t, t.TempDir())
	h, other := put(t, s, "load", "the rows", true), put(t, s, "load", "other rows", true)
	reader, others := WatchWrites(s.path(h.Hash)), WatchWrites(s.path(other.Hash))
	defer reader.Close()
	defer others.Close()
	put(t, s, "job", "the rows", true)
	flipQuietly(t, s.path(other.Hash))
	must(t, s.Release("load", nil))
	must(t, reader.Check())
}
