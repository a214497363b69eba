package store

// This file keeps synced copies that have failed a check, since the fault may not be in their bytes. Storage that a
// site's nodes share can fail every read for a minute, or show no files at all, and a bad cable or bad memory can garble one.
//
// Such a copy is set aside: its holds leave the index, so it is offered to nobody and the lead makes another, but its
// names stay under kept/. It is read again from time to time, and comes back if it is sound, or when a new copy arrives.
// It is deleted only if its owner lets go of it, or another node has just read a sound copy. Being set aside is
// not recorded on the disk, which may take no writes. After a restart the copy is checked at its first use, like any other.

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"braid/internal/base/piece"
)

const (
	// A copy is tried again after a twentieth of the time for which it has been aside, within these bounds.
	retryShare, soonestRetry, latestRetry = 20, 250 * time.Millisecond, 10 * time.Minute
	// unreadableFor is how long a copy that gave a read error, or was not found, stays even if another node has a sound one. That node
	// may have read its own from memory, while their common storage is away.
	unreadableFor = 10 * time.Minute
)

// An asideCopy is one unbroken spell for which a copy is set aside.
type asideCopy struct {
	hash       piece.Hash
	since      time.Time
	unreadable bool
	erring     bool                 // it is unreadable, and not for being absent
	holds      map[piece.Owner]Hold // guarded by Store.mu, as is retried
	retried    bool
}

// condemn stops offering a bad copy, unless it has been released or replaced meanwhile. Its durable
// holds are set aside, and the others end. The caller has the file's lock.
func (s *Store) condemn(e *entry, why error) {
	s.mu.Lock()
	owners := slices.Collect(maps.Keys(e.owners))
	for _, owner := range owners { // first, so that holdsOf never misses one
		if h := s.owned[owner][e.Hash]; h.Durable {
			s.setAside(h, why)
		}
	}
	s.mu.Unlock()
	if len(owners) == 0 {
		return
	}
	for _, owner := range owners {
		h, watchers, _ := s.unindex(owner, e.Hash)
		tell(watchers, h, false)
	}
	slog.Warn("dropped a bad file", "owners", owners, "err", errors.Join(why, s.removeIfUnheld(e.Hash)))
	wake(s.suspect)
}

func isGone(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// setAside's caller has mu.
func (s *Store) setAside(h Hold, why error) {
	if s.aside[h.Hash] == nil {
		erring := errors.Is(why, syscall.EIO)
		s.aside[h.Hash] = &asideCopy{hash: h.Hash, since: time.Now(), unreadable: erring || errors.Is(why, ErrMissing), erring: erring, holds: map[piece.Owner]Hold{}}
		if erring {
			s.erring.Add(1)
		}
	}
	s.aside[h.Hash].holds[h.Owner] = h
	wake(s.toRetry)
}

// takeAside removes a hold from those that are set aside, and reports whether it was among them. The caller has mu.
func (s *Store) takeAside(owner piece.Owner, hash piece.Hash) (h Hold, found bool) {
	if a := s.aside[hash]; a != nil {
		h, found = a.holds[owner]
		if delete(a.holds, owner); len(a.holds) == 0 {
			if delete(s.aside, hash); a.erring {
				s.erring.Add(-1)
			}
		}
	}
	return h, found
}

// asideHolds lists the holds of a file that are set aside.
func (s *Store) asideHolds(hash piece.Hash) []Hold {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a := s.aside[hash]; a != nil {
		return slices.Collect(maps.Values(a.holds))
	}
	return nil
}

// relink makes a readers' name that has been deleted again, from a kept one.
func (s *Store) relink(e *entry) {
	s.mu.Lock()
	var kept []string
	for owner := range e.owners {
		if h := s.owned[owner][e.Hash]; h.Durable {
			kept = append(kept, s.keptPath(h))
		}
	}
	s.mu.Unlock()
	if len(kept) == 0 || !isGone(s.path(e.Hash)) {
		return
	}
	e.relinked.Add(1)
	_ = os.MkdirAll(filepath.Join(s.dir, scratchDir), 0o700) // or else the link fails
	for _, path := range kept {
		if os.Link(path, s.path(e.Hash)) == nil {
			return
		}
	}
}

// restore gives the holds that are set aside a sound copy. One that cannot be synced stays aside. The caller has the file's lock.
func (s *Store) restore(e *entry) {
	for _, h := range s.asideHolds(e.Hash) {
		if h.File = e.File; s.keep(h) == nil {
			s.record(e, h)
		}
	}
}

// retry reads a copy that is set aside under each of its kept names, and takes it back if one is sound.
func (s *Store) retry(a *asideCopy) {
	defer s.lock(a.hash)()
	e, _ := s.sound(a.hash)
	for _, h := range s.asideHolds(a.hash) {
		if e != nil || s.find(a.hash) != nil {
			break
		}
		sum := newSummer()
		if readInto(sum, s.keptPath(h)) != nil || sum.file().Hash != a.hash || s.linkForReaders(h) != nil {
			continue
		}
		e, h.File = newEntry(sum.file(), sum.fast.finish().digest()), sum.file()
		s.record(e, h) // it was synced when it was kept
		slog.Info("a file that was set aside is sound again", "owner", h.Owner, "file", h.Hash)
	}
	if e != nil {
		s.restore(e)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	a.retried = true
}

// linkForReaders makes the readers' name of a file lead to a hold's kept copy.
func (s *Store) linkForReaders(h Hold) error {
	if sameFile(s.keptPath(h), s.path(h.Hash)) {
		return nil
	}
	return errors.Join(os.MkdirAll(filepath.Join(s.dir, scratchDir), 0o700), os.RemoveAll(s.path(h.Hash)), os.Link(s.keptPath(h), s.path(h.Hash)))
}

// dispose deletes those holds of a copy that are needless, provided that it has been aside all the while. So of
// two nodes that each find the other's copy sound, at different times, at most one deletes its own.
func (s *Store) dispose(a *asideCopy, needless func(Hold) bool) {
	s.mu.Lock()
	due := a.retried && (!a.unreadable || time.Since(a.since) >= unreadableFor)
	s.mu.Unlock()
	for _, h := range s.asideHolds(a.hash) {
		if !due || !needless(h) {
			continue
		}
		unlock := s.lock(a.hash)
		s.mu.Lock()
		_, still := a.holds[h.Owner]
		s.mu.Unlock()
		if still {
			if err := s.end(h.Owner, a.hash); err != nil {
				slog.Warn("delete a file that was set aside", "owner", h.Owner, "file", a.hash, "err", err)
			}
		}
		unlock()
	}
}

// TendAside tries again the copies that are set aside, until the context ends. It deletes those that needless accepts, which must
// mean that the owner has no use for the file, or that another node has read a sound copy for that owner during the call.
func (s *Store) TendAside(ctx context.Context, needless func(context.Context, Hold) bool) {
	toDispose := make(chan struct{}, 1)
	var disposing sync.WaitGroup // apart, since it waits for other nodes
	defer disposing.Wait()
	disposing.Go(func() {
		s.visitAside(ctx, toDispose, func(a *asideCopy) { s.dispose(a, func(h Hold) bool { return needless(ctx, h) }) })
	})
	disposing.Go(func() { keepDeleting(ctx, s) })
	s.visitAside(ctx, s.toRetry, func(a *asideCopy) {
		s.retry(a)
		wake(toDispose)
	})
}

// visitAside visits each copy less and less often. While none is set aside, it sleeps until it is woken.
func (s *Store) visitAside(ctx context.Context, woken <-chan struct{}, visit func(*asideCopy)) {
	for due := map[*asideCopy]time.Time{}; ; {
		s.mu.Lock()
		all := slices.Collect(maps.Values(s.aside))
		s.mu.Unlock()
		next := map[*asideCopy]time.Time{}
		for _, a := range all {
			if next[a] = due[a]; ctx.Err() == nil && time.Since(a.since) >= soonestRetry && time.Until(due[a]) <= 0 {
				visit(a)
				next[a] = time.Now().Add(min(time.Since(a.since)/retryShare, latestRetry))
			}
		}
		var tick <-chan time.Time
		if due = next; len(all) > 0 {
			tick = time.After(soonestRetry)
		}
		select {
		case <-ctx.Done():
			return
		case <-woken:
		case <-tick:
		}
	}
}

// HasUnreadable reports whether a copy is set aside for an error of the disk, so that its bytes may well be sound.
func (s *Store) HasUnreadable() bool { return s.erring.Load() > 0 }
