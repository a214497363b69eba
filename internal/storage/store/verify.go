package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"sync"
	"syscall"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
	"braid/internal/base/readsum"
)

// A digest is a fast checksum of bytes that were seen to match their hash. It
// guards against failing disks, not against forgery.
type digest xxh3.Uint128

// A summer takes a file's hash and its blocks' sums in one pass.
type summer struct {
	slow hash.Hash
	fast *blockSummer
	size int64
}

func newSummer() *summer { return &summer{slow: sha256.New(), fast: new(blockSummer)} }

func (s *summer) Write(p []byte) (int, error) {
	s.size += int64(len(p))
	return io.MultiWriter(s.slow, s.fast).Write(p)
}

func (s *summer) file() piece.File {
	return piece.File{Hash: piece.Hash(s.slow.Sum(nil)), Size: s.size}
}

const bufferSize = 4 * blockSize

var buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

func copyBytes(w io.Writer, r io.Reader) (int64, error) {
	buffer := buffers.Get().(*[bufferSize]byte)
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

// Verify reads a whole file. If it is corrupt, unreadable or gone, Verify drops it for all
// its owners, and returns ErrCorrupt or ErrMissing.
func (s *Store) Verify(hash piece.Hash) error {
	e := s.find(hash)
	if e == nil {
		return fmt.Errorf("verify %v: %w", hash, ErrMissing)
	}
	_, err := s.examine(e, nil)
	return s.dropIfBad(e, err)
}

// dropIfBad passes on the outcome of a check.
func (s *Store) dropIfBad(e *entry, err error) error {
	if isBad(err) {
		defer s.lock(e.Hash)()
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
	if _, err := s.examine(e, nil); isBad(err) {
		s.condemn(e, err)
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return e, nil
}

// isBad tells the file's faults from the node's, such as having too many files open.
func isBad(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, ErrMissing) }

// examine reads a whole file, and gives the sums of its blocks if it is sound. It shows the bytes to got.
func (s *Store) examine(e *entry, got *readsum.Check) (blockSums, error) {
	sums, matches, err := s.compare(e, got)
	if errors.Is(err, fs.ErrNotExist) {
		s.relink(e)
		sums, matches, err = s.compare(e, got)
	}
	return sums, verdict(e, matches, err)
}

func verdict(e *entry, matches bool, err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = ErrMissing
	case errors.Is(err, syscall.EIO):
		err = fmt.Errorf("%w, or cannot be read: %w", ErrCorrupt, err)
	case err == nil && !matches:
		err = ErrCorrupt
	case err == nil:
		return nil
	}
	return fmt.Errorf("verify %v: %w", e.Hash, err)
}

func (s *Store) compare(e *entry, got *readsum.Check) (_ blockSums, matches bool, err error) {
	s.mu.Lock()
	known := e.digest
	s.mu.Unlock()
	if known != nil {
		s.count.checked.Add(e.Size)
		fast := new(blockSummer)
		err := readInto(io.MultiWriter(fast, io.NewOffsetWriter(got, 0)), s.path(e.Hash))
		return fast.finish(), *fast.finish().digest() == *known, err
	}
	s.count.hashed.Add(e.Size)
	sum := newSummer()
	if err := readInto(io.MultiWriter(sum, io.NewOffsetWriter(got, 0)), s.path(e.Hash)); err != nil || sum.file() != e.File {
		return nil, false, err
	}
	sums := sum.fast.finish()
	known = sums.digest()
	s.mu.Lock()
	defer s.mu.Unlock()
	e.digest = known
	return sums, true, nil
}
