package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, dir string) *Store {
	t.Helper()
	s, err := Open(dir)
	must(t, err)
	return s
}

func holdOf(owner piece.Owner, text string, durable bool) Hold {
	return Hold{owner, piece.File{Hash: sha256.Sum256([]byte(text)), Size: int64(len(text))}, durable}
}

func put(t testing.TB, s *Store, owner piece.Owner, text string, durable bool) Hold {
	t.Helper()
	h := holdOf(owner, text, durable)
	must(t, s.Put(h, strings.NewReader(text)))
	return h
}

func spoil(t *testing.T, s *Store, h Hold) {
	t.Helper()
	raw, err := os.ReadFile(s.path(h.Hash))
	must(t, err)
	raw[len(raw)/2] ^= 1
	must(t, os.WriteFile(s.path(h.Hash), raw, 0o600))
}

func holds(s *Store) []Hold {
	now, stop := s.Watch(func(Hold, bool) {})
	stop()
	return now
}

func requireEmpty(t *testing.T, s *Store) {
	t.Helper()
	must(t, filepath.WalkDir(s.dir, func(path string, _ fs.DirEntry, err error) error {
		if path != s.dir && filepath.Dir(path) != s.dir {
			t.Errorf("%s was left behind", path)
		}
		return err
	}))
}

func TestOnlyDurableHoldsSurviveARestart(t *testing.T) {
	s := open(t, t.TempDir())
	kept := put(t, s, "load", "split", true)
	put(t, s, "load", "split", false) // must not weaken the hold
	put(t, s, "attempt", "split", false)
	put(t, s, "attempt", "piece", false)

	s = open(t, s.dir)
	if got := holds(s); !slices.Equal(got, []Hold{kept}) {
		t.Fatalf("holds are %v, want only %v", got, kept)
	}
	must(t, s.Verify(kept.Hash))
}

func TestAFileKeepsItsPathUntilItsLastHoldEnds(t *testing.T) {
	s := open(t, t.TempDir())
	first := put(t, s, "first", "rows", true)
	other := put(t, s, "first", "other rows", true)
	loan, _ := s.Borrow(first.Hash)
	path := loan.Path
	if found, err := s.Link(holdOf("second", "rows", false)); !found {
		t.Fatalf("the file was not linked: %v", err)
	}
	must(t, s.Release("first", func(h Hold) bool { return h == other }))
	if raw, err := os.ReadFile(path); string(raw) != "rows" {
		t.Fatalf("read %q, %v", raw, err)
	}
	must(t, s.Verify(other.Hash))
	must(t, s.Release("first", nil))
	must(t, s.Release("second", nil))
	requireEmpty(t, s)
}

func TestABadFileIsDroppedForAllOwners(t *testing.T) {
	finders := map[string]func(*Store, Hold) bool{
		"verify": func(s *Store, h Hold) bool { return errors.Is(s.Verify(h.Hash), ErrCorrupt) },
		"open":   func(s *Store, h Hold) bool { _, err := s.Open(h.Hash); return errors.Is(err, ErrCorrupt) },
		"link":   func(s *Store, h Hold) bool { found, err := s.Link(h); return !found && err == nil },
		"scrub": func(s *Store, h Hold) bool {
			s.scrubOnce(t.Context(), hurriedRate, time.Time{})
			return s.find(h.Hash) == nil
		},
	}
	for name, finds := range finders {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s restart=%v", name, restart), func(t *testing.T) {
				s := open(t, t.TempDir())
				h := put(t, s, "a", "rows", true)
				put(t, s, "b", "rows", true)
				if spoil(t, s, h); restart {
					s = open(t, s.dir)
				}
				var lost []Hold
				s.Watch(func(h Hold, _ bool) { lost = append(lost, h) })
				if !finds(s, h) || len(lost) != 2 {
					t.Fatalf("the fault was missed; holds reported lost: %v", lost)
				}
				a := s.aside[h.Hash]
				s.retry(a)
				s.dispose(a, func(Hold) bool { return true })
				requireEmpty(t, s)
			})
		}
	}
}

func TestAVanishedFileIsReportedMissing(t *testing.T) {
	s := open(t, t.TempDir())
	h := put(t, s, "a", "rows", false)
	must(t, os.Remove(s.path(h.Hash)))
	if err := s.Verify(h.Hash); !errors.Is(err, ErrMissing) || len(holds(s)) > 0 {
		t.Fatalf("got %v, and holds %v", err, holds(s))
	}
}

func TestAGoodCopyReplacesABadOne(t *testing.T) {
	s := open(t, t.TempDir())
	spoil(t, s, put(t, s, "a", "rows", true))
	must(t, s.Verify(put(t, s, "b", "rows", true).Hash))
}

func TestScrubRestoresADurableName(t *testing.T) {
	s := open(t, t.TempDir())
	h := put(t, s, "a", "rows", true)
	must(t, os.RemoveAll(filepath.Dir(s.keptPath(h))))
	s.scrubOnce(t.Context(), hurriedRate, time.Time{})
	must(t, open(t, s.dir).Verify(h.Hash))
}

func TestARefusedFileLeavesNothingBehind(t *testing.T) {
	s := open(t, t.TempDir())
	for _, text := range []string{"", "row", "rowz", "rows and more"} {
		if err := s.Put(holdOf("a", "rows", true), strings.NewReader(text)); !errors.Is(err, ErrCorrupt) {
			t.Errorf("put of %q: %v", text, err)
		}
	}
	for _, owner := range []piece.Owner{"", ".", "..", "../up", "a/b"} {
		if s.Put(holdOf(owner, "rows", true), strings.NewReader("rows")) == nil {
			t.Errorf("owner %q was accepted", owner)
		}
	}
	s.free = func() int64 { return 0 }
	if err := s.Put(holdOf("a", "rows", true), strings.NewReader("rows")); !errors.Is(err, ErrFull) {
		t.Errorf("put on a full disk: %v", err)
	}
	path := filepath.Join(s.dir, tmpDir, "made")
	must(t, os.WriteFile(path, []byte("rows"), 0o600))
	if _, err := s.Adopt("a", true, path, xxh3.HashString("rows")); !errors.Is(err, ErrFull) {
		t.Errorf("adopt on a full disk: %v", err)
	}
	requireEmpty(t, s)
}

func TestAdoptNamesAFileByItsHash(t *testing.T) {
	s := open(t, t.TempDir())
	dir, err := s.TempDir()
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "made"), []byte("rows"), 0o600))
	file, err := s.Adopt("a", true, filepath.Join(dir, "made"), xxh3.HashString("rows"))
	if err != nil || file != holdOf("a", "rows", true).File {
		t.Fatalf("got %v, %v", file, err)
	}
	must(t, open(t, s.dir).Verify(file.Hash))
}

func TestAFileThatChangedAfterItWasWrittenIsNotAdopted(t *testing.T) {
	s := open(t, t.TempDir())
	path := filepath.Join(s.dir, tmpDir, "made")
	must(t, os.WriteFile(path, []byte("rowz"), 0o600))
	if _, err := s.Adopt("a", true, path, xxh3.HashString("rows")); !errors.Is(err, ErrCorrupt) {
		t.Errorf("got %v", err)
	}
	requireEmpty(t, s)
}

func TestAnotherFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, formatFile), []byte("braid store 2\n"), 0o600))
	if _, err := Open(dir); err == nil {
		t.Fatal("opened a store of a later format")
	}
}

func TestOwnersThatComeAndGoDoNotDisturbEachOther(t *testing.T) {
	s := open(t, t.TempDir())
	balance := 0
	s.Watch(func(_ Hold, held bool) { balance += map[bool]int{true: 1, false: -1}[held] })
	var wg sync.WaitGroup
	for i := range 6 {
		wg.Go(func() {
			h := holdOf(piece.Owner(fmt.Sprint("owner", i)), "shared", i%2 == 0)
			for range 20 {
				if err := errors.Join(s.Put(h, strings.NewReader("shared")), s.Verify(h.Hash), s.Release(h.Owner, nil)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	if requireEmpty(t, s); balance != 0 {
		t.Errorf("the watcher believes in %d holds", balance)
	}
}

func BenchmarkVerify(b *testing.B) {
	s := open(b, b.TempDir())
	h := put(b, s, "a", string(bytes.Repeat([]byte("rows"), 4<<20)), false)
	for _, first := range []bool{true, false} {
		b.Run(fmt.Sprint("first=", first), func(b *testing.B) {
			b.SetBytes(h.Size)
			for b.Loop() {
				if first {
					s.find(h.Hash).digest = nil
				}
				must(b, s.Verify(h.Hash))
			}
		})
	}
}

// It is not parallel, since the limit is the whole process's.
func TestRunningOutOfOpenFilesEndsNoDurableHold(t *testing.T) {
	s := open(t, t.TempDir())
	h := put(t, s, "load", "split", true)
	var limit syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	err := s.hold(s.find(h.Hash), h) // as Link does, once it has read the file
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	if left := holds(open(t, s.dir)); err == nil || !slices.Equal(left, []Hold{h}) {
		t.Errorf("holding it again gave %v, and left %v", err, left)
	}
}
