package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/zeebo/xxh3"

	"braid/internal/piece"
)

// A digest is a fast checksum of bytes that were seen to match their hash. It
// guards against failing disks, not against forgery.
type digest xxh3.Uint128

// A summer takes a file's hash and its digest in one pass.
type summer struct {
	slow hash.Hash
	fast *xxh3.Hasher
	size int64
}

func newSummer() *summer { return &summer{slow: sha256.New(), fast: xxh3.New()} }

func (s *summer) Write(p []byte) (int, error) {
	s.size += int64(len(p))
	return io.MultiWriter(s.slow, s.fast).Write(p)
}

func (s *summer) file() piece.File {
	return piece.File{Hash: piece.Hash(s.slow.Sum(nil)), Size: s.size}
}

func (s *summer) digest() *digest { return new(digest(s.fast.Sum128())) }

var buffers = sync.Pool{New: func() any { return new([128 << 10]byte) }}

func copyBytes(w io.Writer, r io.Reader) (int64, error) {
	buffer := buffers.Get().(*[128 << 10]byte)
	defer buffers.Put(buffer)
	// The wrappers hide ReadFrom and WriteTo, which would allocate buffers of their own.
	return io.CopyBuffer(struct{ io.Writer }{w}, struct{ io.Reader }{r}, buffer[:])
}

func readInto(w io.Writer, path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = copyBytes(w, f)
	return err
}

// Verify reads a whole file. If it is corrupt or gone, Verify drops it for all
// its owners, and returns ErrCorrupt or ErrMissing.
func (s *Store) Verify(hash piece.Hash) error {
	e := s.find(hash)
	if e == nil {
		return fmt.Errorf("verify %v: %w", hash, ErrMissing)
	}
	err := s.examine(e)
	if isBad(err) {
		defer s.lock(hash)()
		s.condemn(e, err)
	}
	return err
}

// Open verifies a file, and opens it.
func (s *Store) Open(hash piece.Hash) (*os.File, error) {
	if err := s.Verify(hash); err != nil {
		return nil, err
	}
	f, err := os.Open(s.path(hash))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("open %v: %w", hash, ErrMissing)
	}
	return f, err
}

// sound returns the file's entry if there is a good copy. The caller has the file's lock.
func (s *Store) sound(hash piece.Hash) (*entry, error) {
	e := s.find(hash)
	if e == nil {
		return nil, nil
	}
	if err := s.examine(e); isBad(err) {
		s.condemn(e, err)
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return e, nil
}

// isBad tells the file's faults from the node's, such as having too many files open.
func isBad(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, ErrMissing) }

func (s *Store) examine(e *entry) error {
	matches, err := s.compare(e)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = ErrMissing
	case errors.Is(err, syscall.EIO), err == nil && !matches:
		err = ErrCorrupt
	case err == nil:
		return nil
	}
	return fmt.Errorf("verify %v: %w", e.Hash, err)
}

func (s *Store) compare(e *entry) (matches bool, err error) {
	s.mu.Lock()
	known := e.digest
	s.mu.Unlock()
	if known != nil {
		s.count.checked.Add(e.Size)
		fast := xxh3.New()
		err := readInto(fast, s.path(e.Hash))
		return digest(fast.Sum128()) == *known, err
	}
	s.count.hashed.Add(e.Size)
	sum := newSummer()
	if err := readInto(sum, s.path(e.Hash)); err != nil || sum.file() != e.File {
		return false, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	e.digest = sum.digest()
	return true, nil
}

// condemn drops a bad copy, unless it has been released or replaced meanwhile.
// The caller has the file's lock.
func (s *Store) condemn(e *entry, why error) {
	s.mu.Lock()
	owners := slices.Collect(maps.Keys(e.owners))
	s.mu.Unlock()
	if len(owners) == 0 {
		return
	}
	for _, owner := range owners {
		why = errors.Join(why, s.end(owner, e.Hash))
	}
	slog.Warn("dropped a bad file", "owners", owners, "err", why)
	select {
	case s.suspect <- struct{}{}:
	default:
	}
}
