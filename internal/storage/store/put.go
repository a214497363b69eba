package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
)

// Put stores what the reader yields, which must be the hold's file.
func (s *Store) Put(h Hold, r io.Reader) error {
	draft, err := s.Draft(h.File)
	if err != nil {
		return err
	}
	defer draft.Discard()
	// One byte more than promised is enough to fail the hash.
	if _, err := copyBytes(draft, io.LimitReader(r, h.Size+1)); err != nil {
		return fmt.Errorf("store %v: %w", h.Hash, err)
	}
	return draft.Commit(h.Owner, h.Durable)
}

// A Draft is a file that is being written, and that nobody can read yet. It is
// not safe for concurrent use.
type Draft struct {
	store *Store
	want  piece.File
	file  *os.File
	sum   *summer
}

// Draft begins a file. The caller must call Discard in the end.
func (s *Store) Draft(want piece.File) (*Draft, error) {
	if want.Size > s.Free() {
		return nil, fmt.Errorf("store %v (%d bytes): %w", want.Hash, want.Size, ErrFull)
	}
	file, err := os.CreateTemp(filepath.Join(s.dir, tmpDir), "")
	if err != nil {
		return nil, fmt.Errorf("store %v: %w", want.Hash, classify(err))
	}
	return &Draft{store: s, want: want, file: file, sum: newSummer()}, nil
}

// Write appends to the file.
func (d *Draft) Write(p []byte) (int, error) {
	n, err := d.file.Write(p)
	_, _ = d.sum.Write(p[:n]) // hashes never fail
	d.store.count.written.Add(int64(n))
	d.store.count.hashed.Add(int64(n))
	return n, classify(err)
}

// Written counts the bytes so far.
func (d *Draft) Written() int64 { return d.sum.size }

// Commit checks the file against its hash, and holds it for the owner.
func (d *Draft) Commit(owner piece.Owner, durable bool) error {
	h := Hold{Owner: owner, File: d.want, Durable: durable}
	if err := h.Check(); err != nil {
		return err
	}
	if err := d.file.Close(); err != nil {
		return fmt.Errorf("store %v: %w", h.Hash, classify(err))
	}
	if d.sum.file() != h.File {
		return fmt.Errorf("store %v: %w", h.Hash, ErrCorrupt)
	}
	return d.store.admit(h, d.file.Name(), d.sum.fast.finish())
}

// Discard removes whatever has not been committed.
func (d *Draft) Discard() {
	_ = d.file.Close()
	_ = os.Remove(d.file.Name())
}

// Adopt takes over a finished file on the store's disk, such as one in a
// TempDir. The path is gone afterwards, even on failure. The checksum is the XXH3 of what its
// writer wrote. Without it, a byte that the disk had changed would be given a valid hash.
func (s *Store) Adopt(owner piece.Owner, durable bool, path string, checksum uint64) (piece.File, error) {
	defer os.Remove(path)
	sum, read := newSummer(), xxh3.New()
	if err := readInto(io.MultiWriter(sum, read), path); err != nil {
		return piece.File{}, fmt.Errorf("adopt a file: %w", err)
	} else if read.Sum64() != checksum {
		return piece.File{}, fmt.Errorf("adopt a file that the disk has changed since it was written: %w", ErrCorrupt)
	}
	s.count.written.Add(sum.size)
	s.count.hashed.Add(sum.size)
	h := Hold{Owner: owner, File: sum.file(), Durable: durable}
	if err := h.Check(); err != nil {
		return piece.File{}, err
	}
	if s.Free() == 0 {
		return piece.File{}, fmt.Errorf("store %v (%d bytes): %w", h.Hash, h.Size, ErrFull)
	}
	return h.File, s.admit(h, path, sum.fast.finish())
}

// admit holds a checked file. A sound copy that is here already is preferred,
// because other owners' names lead to it.
func (s *Store) admit(h Hold, path string, sums blockSums) error {
	defer s.lock(h.Hash)()
	e, err := s.sound(h.Hash)
	if err == nil && e == nil {
		e = newEntry(h.File, sums.digest())
		_ = os.MkdirAll(filepath.Join(s.dir, scratchDir), 0o700) // it may have been deleted; if this fails, so does the rename
		err = os.Rename(path, s.path(h.Hash))
	}
	if err == nil {
		err = s.hold(e, h)
	}
	if err != nil {
		_ = s.removeIfUnheld(h.Hash)
		return fmt.Errorf("store %v: %w", h.Hash, classify(err))
	}
	s.restore(e)
	if h.Durable { // as a split is
		s.rememberSums(e, sums)
	}
	return nil
}

// Link holds a file that is here already, for any owner. It reads the file and
// syncs a durable hold afresh each time, so found confirms that the present disk
// has it. A corrupt file is dropped, and is not found.
func (s *Store) Link(h Hold) (found bool, err error) {
	if err := h.Check(); err != nil {
		return false, err
	}
	defer s.lock(h.Hash)()
	e, err := s.sound(h.Hash)
	if e == nil || e.Size != h.Size {
		return false, err
	}
	if err := s.hold(e, h); err != nil {
		return false, fmt.Errorf("hold %v: %w", h.Hash, classify(err))
	}
	return true, nil
}

// hold makes a hold on a sound file. The caller has the file's lock.
func (s *Store) hold(e *entry, h Hold) error {
	if !h.Durable {
		s.record(e, h)
		return nil
	}
	switch err := s.keep(h); {
	case err == nil:
		s.record(e, h)
		return nil
	case s.isDurable(h.Owner, h.Hash):
		return err // it was synced before, and is as safe as it was
	default:
		// After a failed sync, nothing is known of what the disk holds.
		return errors.Join(err, s.end(h.Owner, h.Hash), s.unkeep(h))
	}
}

func newEntry(file piece.File, d *digest) *entry {
	return &entry{File: file, owners: map[piece.Owner]bool{}, digest: d}
}
