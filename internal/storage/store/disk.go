package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/crash"
	"braid/internal/base/piece"
)

const (
	formatFile = "format"
	format     = "braid store 1\n"
	keptDir    = "kept"
	scratchDir = "scratch"
	notesDir   = "notes"
	tmpDir     = "tmp"

	// The reserve leaves the ledger, which shares the disk, room for a few log
	// segments. A very small disk reserves a twentieth instead.
	reserveBytes = 256 << 20
)

// Open makes the folder a store, or finds the durable holds that it has, and those with notes.
func Open(dir string) (*Store, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	s := &Store{
		dir:      dir,
		free:     func() int64 { return freeBytes(dir) },
		suspect:  make(chan struct{}, 1),
		toRetry:  make(chan struct{}, 1),
		aside:    map[piece.Hash]*asideCopy{},
		fetches:  fetches{running: map[piece.Hash]chan struct{}{}},
		files:    map[piece.Hash]*entry{},
		owned:    map[piece.Owner]map[piece.Hash]Hold{},
		marks:    map[holdName]uint64{},
		watchers: map[*watcher]bool{},
		sums:     newSumCache(),
	}
	for _, step := range []func() error{s.checkFormat, s.makeFolders, s.load, s.loadNotes, s.deleteUnheld} {
		if err := step(); err != nil {
			return nil, fmt.Errorf("open store %s: %w", dir, err)
		}
	}
	return s, nil
}

func (s *Store) checkFormat() error {
	path := filepath.Join(s.dir, formatFile)
	found, err := os.ReadFile(path)
	switch {
	case string(found) == format:
		return nil
	case len(found) > 0:
		return fmt.Errorf("its format is %.40q and this braid reads %q; run the braid that wrote it, or empty the folder", found, format)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	}
	if err := os.MkdirAll(filepath.Join(s.dir, keptDir), 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(path, []byte(format), 0o600); err != nil {
		return err
	}
	// The node's data folder may be as new as the store's. Its parent need not be readable.
	_ = syncPaths(filepath.Dir(filepath.Dir(s.dir)))
	return syncPaths(path, s.dir, filepath.Dir(s.dir))
}

func (s *Store) makeFolders() error {
	err := os.RemoveAll(filepath.Join(s.dir, tmpDir))
	for _, name := range []string{keptDir, scratchDir, tmpDir} {
		err = errors.Join(err, os.MkdirAll(filepath.Join(s.dir, name), 0o700))
	}
	return err
}

// deleteUnheld deletes the scratch that the last process left without a note.
func (s *Store) deleteUnheld() error {
	files, err := os.ReadDir(filepath.Join(s.dir, scratchDir))
	for _, file := range files {
		if hash, unnamed := piece.ParseHash(file.Name()); unnamed != nil || s.find(hash) == nil {
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.dir, scratchDir, file.Name())))
		}
	}
	return err
}

// load reads the names and sizes of the kept files, and none of their bytes. After ninety
// nights there are tens of thousands of owners, and on a cold disk each is a seek or two.
func (s *Store) load() error {
	const ownersAtOnce = 16
	owners, err := os.ReadDir(filepath.Join(s.dir, keptDir))
	var loading errgroup.Group
	loading.SetLimit(ownersAtOnce)
	for _, owner := range owners {
		loading.Go(func() error { return filepath.WalkDir(filepath.Join(s.dir, keptDir, owner.Name()), s.loadFile) })
	}
	return errors.Join(err, loading.Wait())
}

func (s *Store) loadFile(path string, file fs.DirEntry, err error) error {
	if err != nil || file.IsDir() {
		return err
	}
	info, err := file.Info()
	if err != nil {
		return err
	}
	h := Hold{Owner: piece.Owner(filepath.Base(filepath.Dir(path))), Durable: true}
	h.Size = info.Size()
	if h.Hash, err = piece.ParseHash(file.Name()); err != nil || path != s.keptPath(h) {
		slog.Warn("ignoring a stray file in the store", "path", path)
		return nil
	}
	defer s.lock(h.Hash)()
	e := s.find(h.Hash)
	if e == nil {
		e = newEntry(h.File, nil)
		// The name that readers use was never synced, and may lead to another copy that was not either.
		if left, err := os.Lstat(s.path(h.Hash)); err != nil || !os.SameFile(info, left) {
			if err := errors.Join(os.RemoveAll(s.path(h.Hash)), os.Link(path, s.path(h.Hash))); err != nil {
				return err
			}
		}
	}
	s.record(e, h)
	return nil
}

// TempDir makes a folder on the store's disk, for files that will be adopted.
// The caller removes it; so does the next Open.
func (s *Store) TempDir() (string, error) {
	dir, err := os.MkdirTemp(filepath.Join(s.dir, tmpDir), "")
	return dir, classify(err)
}

// keep makes the hold survive a power cut: first the bytes, then their name.
// The caller has the file's lock.
func (s *Store) keep(h Hold) error {
	crash.FileUnsynced.Reach()
	if err := syncPaths(s.path(h.Hash)); err != nil {
		return err
	}
	kept := s.keptPath(h)
	if !sameFile(s.path(h.Hash), kept) {
		if err := s.linkKept(h); err != nil {
			return err
		}
	}
	return syncPaths(filepath.Dir(kept), filepath.Join(s.dir, keptDir))
}

// linkKept puts the file under its kept name. The name may be taken by another
// copy, if the folder was restored without its hard links, so it goes by rename.
func (s *Store) linkKept(h Hold) error {
	next := filepath.Join(s.dir, tmpDir, h.Hash.String())
	if err := os.Link(s.path(h.Hash), next); err != nil {
		return err
	}
	defer os.Remove(next)
	s.mu.Lock() // or unkeep could take the empty folder away
	defer s.mu.Unlock()
	if err := os.MkdirAll(filepath.Dir(s.keptPath(h)), 0o700); err != nil {
		return err
	}
	return os.Rename(next, s.keptPath(h))
}

// unkeep is not synced: a hold that comes back is released again.
func (s *Store) unkeep(h Hold) error {
	err := remove(s.keptPath(h))
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = os.Remove(filepath.Dir(s.keptPath(h))) // fails while the owner has other files
	return err
}

func sameFile(a, b string) bool {
	first, errA := os.Stat(a)
	second, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(first, second)
}

func syncPaths(paths ...string) error {
	for _, path := range paths {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(f.Sync(), f.Close()); err != nil {
			return err
		}
	}
	return nil
}

func remove(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func freeBytes(dir string) int64 {
	var disk syscall.Statfs_t
	if syscall.Statfs(dir, &disk) != nil {
		return 0
	}
	block := int64(disk.Bsize)
	return max(0, int64(disk.Bavail)*block-min(reserveBytes, int64(disk.Blocks)*block/20))
}

// Size is the bytes of the disk that the store is on, or 0 if the system does not say.
func (s *Store) Size() int64 {
	var disk syscall.Statfs_t
	if syscall.Statfs(s.dir, &disk) != nil {
		return 0
	}
	return Usable(disk)
}

// Usable is a disk's size without the blocks that the file system holds back, as in df's percentage. They would make an empty disk look partly full.
func Usable(disk syscall.Statfs_t) int64 {
	return int64(disk.Blocks-disk.Bfree+disk.Bavail) * int64(disk.Bsize)
}

// classify marks the system's ways of saying that the disk is full.
func classify(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}
