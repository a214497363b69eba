package store

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// tend runs TendAside for a while of a bubble's time.
func tend(t *testing.T, s *Store, d time.Duration, needless bool) {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	defer cancel()
	s.TendAside(ctx, func(context.Context, Hold) bool { return needless })
}

// failReads makes a file give EIO, as the first page of a process's memory does.
func failReads(t *testing.T, s *Store, h Hold) (mend func()) {
	names, safe := []string{s.path(h.Hash), s.keptPath(h)}, filepath.Join(t.TempDir(), "safe")
	must(t, os.Link(names[1], safe))
	for _, name := range names {
		must(t, errors.Join(os.Remove(name), os.Symlink("/proc/self/mem", name)))
	}
	return func() {
		for _, name := range names {
			if os.Remove(name) == nil { // what the store has deleted stays so
				must(t, os.Link(safe, name))
			}
		}
	}
}

func TestACopyThatFailsForAWhileIsNotOfferedAndThenComesBack(t *testing.T) {
	for name, fail := range map[string]func(*testing.T, *Store, Hold) func(){
		"read errors":   failReads,
		"garbled reads": func(t *testing.T, s *Store, h Hold) func() { spoil(t, s, h); return func() { spoil(t, s, h) } },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := open(t, t.TempDir())
				h := put(t, s, "load", "split", true)
				mend := fail(t, s, h)
				if err := s.Verify(h.Hash); !errors.Is(err, ErrCorrupt) {
					t.Fatalf("the check gave %v", err)
				}
				if tend(t, s, time.Hour, false); len(holds(s)) > 0 || isGone(s.keptPath(h)) {
					t.Fatalf("it should be kept and not offered; the holds are %v", holds(s))
				}
				if s.HasUnreadable() != (name == "read errors") {
					t.Errorf("HasUnreadable is %v", s.HasUnreadable())
				}
				mend()
				if tend(t, s, time.Second, false); !slices.Equal(holds(s), []Hold{h}) || s.HasUnreadable() {
					t.Fatalf("once it reads again, the holds are %v", holds(s))
				}
				must(t, s.Verify(h.Hash))
			})
		})
	}
}

func TestAnUnreadableCopyGoesOnlyLongAfterItIsNeedless(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, t.TempDir())
		h := put(t, s, "load", "split", true)
		failReads(t, s, h)
		_ = s.Verify(h.Hash)
		if tend(t, s, unreadableFor-time.Minute, true); isGone(s.keptPath(h)) {
			t.Fatal("it was deleted at once")
		}
		tend(t, s, 2*time.Minute, true)
		requireEmpty(t, s)
	})
}

func TestACopyThatCameBackIsNotDeletedOnAnOlderVerdict(t *testing.T) {
	s := open(t, t.TempDir())
	h := put(t, s, "load", "split", true)
	spoil(t, s, h)
	_ = s.Verify(h.Hash)
	first := s.aside[h.Hash]
	s.retry(first)
	s.dispose(first, func(Hold) bool {
		spoil(t, s, h)
		s.retry(first) // another node may now find it sound, and delete its own
		spoil(t, s, h)
		return s.Verify(h.Hash) != nil
	})
	if isGone(s.keptPath(h)) {
		t.Error("it was deleted")
	}
}

func TestANewCopyServesTheOwnersOfOneThatIsSetAside(t *testing.T) {
	s := open(t, t.TempDir())
	h := put(t, s, "load", "split", true)
	spoil(t, s, h)
	put(t, s, "task", "split", false)
	if s = open(t, s.dir); !slices.Equal(holds(s), []Hold{h}) || s.Verify(h.Hash) != nil {
		t.Errorf("after a restart the holds are %v, and a check gives %v", holds(s), s.Verify(h.Hash))
	}
}

func TestReleasingAnOwnerDeletesWhatIsSetAside(t *testing.T) {
	s := open(t, t.TempDir())
	h := put(t, s, "load", "split", true)
	spoil(t, s, h)
	_ = s.Verify(h.Hash)
	must(t, s.Release("load", nil))
	requireEmpty(t, s)
}

func TestDeletingScratchCostsNoSyncedCopy(t *testing.T) {
	s := open(t, t.TempDir())
	h := put(t, s, "load", "split", true)
	s.Watch(func(h Hold, held bool) {
		if !held {
			t.Errorf("%v was reported lost", h)
		}
	})
	empty := func() { must(t, os.RemoveAll(filepath.Join(s.dir, scratchDir))) }
	empty()
	must(t, s.Verify(h.Hash))
	empty()
	loan, _ := s.Borrow(h.Hash)
	_, err := os.ReadFile(loan.Path)
	must(t, errors.Join(err, loan.Check(nil)))
	if empty(); loan.Check(nil) == nil {
		t.Error("a reader that may not have found the file is told that it has read it")
	}
	empty()
	put(t, s, "task", "other", false)
}

func TestAFailedSyncEndsNoHoldThatWasSyncedBefore(t *testing.T) {
	s := open(t, t.TempDir())
	h := put(t, s, "load", "split", true)
	must(t, errors.Join(os.Remove(s.path(h.Hash)), os.Symlink("/dev/null", s.path(h.Hash)))) // which cannot be synced
	err := s.hold(s.find(h.Hash), h)                                                         // as Link does, once it has read the file
	if left := holds(open(t, s.dir)); err == nil || !slices.Equal(left, []Hold{h}) {
		t.Errorf("holding it again gave %v, and left %v", err, left)
	}
}

// So it looks while a disk is not mounted.
func TestACopyThatIsNotFoundForAWhileComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, away := open(t, t.TempDir()), filepath.Join(t.TempDir(), "away")
		h := put(t, s, "load", "split", true)
		must(t, os.Rename(s.dir, away))
		if err := s.Verify(h.Hash); !errors.Is(err, ErrMissing) {
			t.Fatalf("the check gave %v", err)
		}
		tend(t, s, time.Minute, true)
		must(t, errors.Join(os.RemoveAll(s.dir), os.Rename(away, s.dir)))
		if tend(t, s, time.Second, false); !slices.Equal(holds(s), []Hold{h}) {
			t.Fatalf("once it is there again, the holds are %v", holds(s))
		}
	})
}
