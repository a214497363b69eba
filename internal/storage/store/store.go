// Package store keeps one node's files, and moves them between nodes.
//
// A file is named by its hash and never changes (rule 3). It stays for as long
// as some owner holds it (rule 6). A durable hold is synced before the call that
// makes it returns, and survives a restart. Any other hold is never synced, and
// ends with the process unless it has a note (notes.go). A file that is found corrupt, unreadable or gone is dropped for
// all its owners, and watchers are told. If it was synced, its bytes stay until a sound copy is known (aside.go).
//
// The folder holds
//
//	format               the version of this layout
//	kept/<owner>/<hash>  a hard link for each durable hold
//	scratch/<hash>       a hard link for every file: the name that readers use
//	notes/<owner>/       what the owner would know of its files after a restart
//	tmp/                 files being written
//
// and only kept/ is sure to outlive a power cut.
package store

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/kernel/lane"
)

// The classes of error that callers act on.
var (
	ErrMissing = errors.New("file is not there")
	ErrCorrupt = errors.New("file does not match its hash")
	ErrFull    = errors.New("disk is full; drop outputs or partitions, or add space")
)

// A Hold is one owner's claim on one file.
type Hold struct {
	Owner piece.Owner
	piece.File
	Durable bool
}

// Check says why the hold cannot be stored. An owner becomes a folder's name,
// and may come from another node.
func (h Hold) Check() error {
	const longestName = 255
	name := string(h.Owner)
	if name == "" || name == "." || name == ".." || len(name) > longestName || strings.ContainsAny(name, "/\\\x00") {
		return fmt.Errorf("%q cannot name an owner", name)
	}
	if h.Size < 0 {
		return fmt.Errorf("file %v cannot have %d bytes", h.Hash, h.Size)
	}
	return nil
}

// A Store is safe for concurrent use. One process at a time may use its folder.
type Store struct {
	dir     string
	free    func() int64
	suspect chan struct{} // tells Scrub that a bad file was found
	toRetry chan struct{} // tells TendAside that one was set aside
	fetches fetches
	count   counters
	erring  atomic.Int64 // counts the copies that are set aside for an error of the disk

	undeleted sync.Map // has the holdName of each hold that has ended, and is still on the disk

	noting sync.Mutex             // orders the writing of notes
	found  map[piece.Owner][]Note // by Open, until they are taken
	seeing sync.Mutex             // orders calls of Witness

	// A file's lock orders all changes to it, syncs included. It is taken before mu.
	fileLocks [1024]sync.Mutex

	mu       sync.Mutex
	files    map[piece.Hash]*entry
	owned    map[piece.Owner]map[piece.Hash]Hold
	aside    map[piece.Hash]*asideCopy
	marks    map[holdName]uint64 // the tickets of holds that may be deleted as surplus (surplus.go)
	watchers map[*watcher]bool
	sums     *sumCache
	held     int64 // the bytes of files
	size     int64 // the most that those and the free space have been
}

// An entry is one copy of a file. A copy fetched to replace it gets a new one.
type entry struct {
	piece.File
	owners map[piece.Owner]bool // guarded by Store.mu
	digest *digest              // likewise; nil until this process has hashed the copy

	relinked atomic.Int32 // how often its readers' name was found to have been deleted

	indexing sync.Mutex
	index    *lane.Index // of a sorted file, once it has been asked for
}

func (s *Store) lock(hash piece.Hash) (unlock func()) {
	lock := &s.fileLocks[(int(hash[0])<<8|int(hash[1]))%len(s.fileLocks)]
	lock.Lock()
	return lock.Unlock
}

func (s *Store) path(hash piece.Hash) string {
	return filepath.Join(s.dir, scratchDir, hash.String())
}

func (s *Store) keptPath(h Hold) string {
	return filepath.Join(s.dir, keptDir, string(h.Owner), h.Hash.String())
}

func (s *Store) find(hash piece.Hash) *entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.files[hash]
}

// Free is the bytes that may still be stored, which leaves out a reserve.
func (s *Store) Free() int64 { return s.free() }

// Space returns Free, and the size of the store: the most that its files and its free
// space have added up to at any call. Temporary files and other programs do not lower that.
func (s *Store) Space() (free, size int64) {
	free = s.free()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.size = max(s.size, s.held+free)
	return free, s.size
}

// holdsOf includes the holds that are set aside.
func (s *Store) holdsOf(owner piece.Owner) []Hold {
	s.mu.Lock()
	defer s.mu.Unlock()
	holds := slices.Collect(maps.Values(s.owned[owner]))
	for _, a := range s.aside {
		if h, found := a.holds[owner]; found {
			holds = append(holds, h)
		}
	}
	return holds
}

// Release ends the owner's holds, except those that keep accepts. A nil keep
// accepts none. A file goes with its last hold.
func (s *Store) Release(owner piece.Owner, keep func(Hold) bool) error {
	var errs []error
	for _, h := range s.holdsOf(owner) {
		if keep == nil || !keep(h) {
			unlock := s.lock(h.Hash)
			errs = append(errs, s.end(owner, h.Hash))
			unlock()
			crash.HalfReleased.Reach()
		}
	}
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("release files of %s: %w", owner, err)
	}
	return nil
}

// Drop ends one hold, even a durable one.
func (s *Store) Drop(owner piece.Owner, hash piece.Hash) error {
	defer s.lock(hash)()
	return s.end(owner, hash)
}

// Discard ends a hold unless it is durable, as it may have become meanwhile.
func (s *Store) Discard(owner piece.Owner, hash piece.Hash) error {
	defer s.lock(hash)()
	if s.isDurable(owner, hash) {
		return nil
	}
	return s.end(owner, hash)
}

// isDurable includes a hold that is set aside.
func (s *Store) isDurable(owner piece.Owner, hash piece.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.aside[hash]
	return s.owned[owner][hash].Durable || a != nil && a.holds[owner].Durable
}

// record adds a hold to the index. A durable hold is never weakened. The caller
// has the file's lock.
func (s *Store) record(e *entry, h Hold) {
	s.mu.Lock()
	delete(s.marks, holdName{h.Owner, h.Hash})
	if h.Durable {
		s.takeAside(h.Owner, h.Hash)
	}
	if old, ok := s.owned[h.Owner][h.Hash]; ok && (old.Durable || !h.Durable) {
		s.mu.Unlock()
		return
	}
	if s.owned[h.Owner] == nil {
		s.owned[h.Owner] = map[piece.Hash]Hold{}
	}
	s.owned[h.Owner][h.Hash] = h
	e.owners[h.Owner] = true
	if s.files[h.Hash] == nil {
		s.held += e.Size
	}
	s.files[h.Hash] = e
	watchers := slices.Collect(maps.Keys(s.watchers))
	s.mu.Unlock()
	tell(watchers, h, true)
}

// end removes a hold from the index and the disk, even if it is set aside. The caller has the file's lock.
func (s *Store) end(owner piece.Owner, hash piece.Hash) error {
	s.mu.Lock()
	aside, wasAside := s.takeAside(owner, hash)
	s.mu.Unlock()
	h, watchers, held := s.unindex(owner, hash)
	var err error
	switch {
	case h.Durable:
		err = s.unkeep(h)
	case wasAside:
		err = s.unkeep(aside)
	case !held:
		return nil
	}
	if err = errors.Join(err, s.removeIfUnheld(hash)); err != nil {
		s.undeleted.Store(holdName{owner, hash}, true)
	}
	tell(watchers, h, false)
	return err
}

// unindex removes a hold from the index, and returns those who must be told. The caller has the file's lock.
func (s *Store) unindex(owner piece.Owner, hash piece.Hash) (h Hold, watchers []*watcher, held bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h, held = s.owned[owner][hash]; !held {
		return h, nil, false
	}
	if delete(s.owned[owner], hash); len(s.owned[owner]) == 0 {
		delete(s.owned, owner)
	}
	delete(s.files[hash].owners, owner)
	delete(s.marks, holdName{owner, hash})
	if len(s.files[hash].owners) == 0 {
		s.held -= s.files[hash].Size
		s.sums.Remove(s.files[hash])
		delete(s.files, hash)
	}
	return h, slices.Collect(maps.Keys(s.watchers)), true
}

// removeIfUnheld deletes the readers' name of a file that has no hold left. The caller has the file's lock.
func (s *Store) removeIfUnheld(hash piece.Hash) error {
	if s.find(hash) != nil || len(s.asideHolds(hash)) > 0 {
		return nil
	}
	return remove(s.path(hash))
}

type watcher struct {
	mu      sync.Mutex
	changed func(Hold, bool) // nil once stopped
}

// Watch returns the present holds, and calls changed for each later change
// before the call that made it returns. A hold that becomes durable is reported
// again. Calls come one at a time, and may begin before Watch returns. They
// must be quick, and must not store, verify or release anything.
func (s *Store) Watch(changed func(h Hold, held bool)) (now []Hold, stop func()) {
	w := &watcher{changed: changed}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watchers[w] = true
	for _, holds := range s.owned {
		now = slices.AppendSeq(now, maps.Values(holds))
	}
	return now, func() {
		s.mu.Lock()
		delete(s.watchers, w)
		s.mu.Unlock()
		w.mu.Lock()
		w.changed = nil
		w.mu.Unlock()
	}
}

func tell(watchers []*watcher, h Hold, held bool) {
	for _, w := range watchers {
		w.mu.Lock()
		if w.changed != nil {
			w.changed(h, held)
		}
		w.mu.Unlock()
	}
}
