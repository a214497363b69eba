package store

import (
	"errors"
	"os"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"
)

func noted(t *testing.T, s *Store, text string) Hold {
	t.Helper()
	h := put(t, s, "attempt", text, false)
	must(t, s.AddNotes(h.Owner, Note{h.File, []byte("about " + text)}))
	return h
}

func texts(notes []Note) (all []string) {
	for _, n := range notes {
		all = append(all, string(n.Text))
	}
	return all
}

func TestANotedFileIsFoundAgainButNotTrusted(t *testing.T) {
	s := open(t, t.TempDir())
	whole, torn, short, gone := noted(t, s, "whole"), noted(t, s, "torn"), noted(t, s, "short"), noted(t, s, "gone")
	unnoted := put(t, s, "attempt", "unnoted", false)
	spoil(t, s, torn)
	must(t, errors.Join(os.Truncate(s.path(short.Hash), 2), s.Discard(gone.Owner, gone.Hash)))

	s = open(t, s.dir)
	if got := holds(s); len(got) != 2 || !slices.Contains(got, whole) || !slices.Contains(got, torn) {
		t.Fatalf("holds are %v, want the two files of the right size, unsynced", got)
	}
	if got := s.TakeNotes()["attempt"]; len(got) != 4 {
		t.Errorf("the notes are %q", texts(got))
	}
	for _, h := range []Hold{short, unnoted} {
		if _, err := os.Stat(s.path(h.Hash)); err == nil {
			t.Errorf("%v was left behind", h)
		}
	}
	for h, want := range map[Hold]bool{whole: true, torn: false} {
		h.Durable = true
		if found, err := s.Link(h); found != want || err != nil || sameFile(s.path(h.Hash), s.keptPath(h)) != want {
			t.Errorf("confirming %v gave %v and %v", h, found, err)
		}
	}
	must(t, errors.Join(s.Release("attempt", nil), s.ForgetNotes("attempt")))
	requireEmpty(t, s)
}

func TestALogThatIsCutOrSpoiledAnywhereGivesOnlyTrueNotesAndGoesOn(t *testing.T) {
	s := open(t, t.TempDir())
	noted(t, s, "one")
	noted(t, s, "two")
	path := s.notesPath("attempt", notesFile)
	log, err := os.ReadFile(path)
	must(t, err)
	for at := range log {
		flipped := slices.Clone(log)
		flipped[at] ^= 0x40
		for _, damaged := range [][]byte{log[:at], flipped, append(log[:at:at], make([]byte, 100)...)} {
			must(t, os.WriteFile(path, damaged, 0o600))
			noted(t, open(t, s.dir), "next")
			want := append([]string{"about one"}[:at/(len(log)/2)], "about next")
			if got := texts(open(t, s.dir).TakeNotes()["attempt"]); !slices.Equal(got, want) {
				t.Fatalf("damage at byte %d left the notes %q, want %q", at, got, want)
			}
		}
	}
}

// After a power cut, some file systems may show a new file with the bytes of one that was deleted.
func TestAnotherOwnersNotesAreNotRead(t *testing.T) {
	s := open(t, t.TempDir())
	noted(t, s, "piece")
	must(t, s.SetMemo("attempt", []byte("layouts")))
	if memo := open(t, s.dir).Memo("attempt"); string(memo) != "layouts" {
		t.Errorf("the memo is %q", memo)
	}
	must(t, os.Rename(s.notesPath("attempt", ""), s.notesPath("retry", "")))
	if s = open(t, s.dir); len(holds(s))+len(s.TakeNotes()["retry"])+len(s.Memo("retry")) > 0 {
		t.Errorf("the retry has %v", holds(s))
	}
}

func TestAKeptFileIsNotHiddenByATornCopyInScratch(t *testing.T) {
	s := open(t, t.TempDir())
	kept := put(t, s, "load", "split", true)
	must(t, errors.Join(os.Remove(s.path(kept.Hash)), os.WriteFile(s.path(kept.Hash), []byte("sp\x00\x00\x00"), 0o600)))
	must(t, open(t, s.dir).Verify(kept.Hash))
}

func TestAFoundMapFileIsHashedOnceForAllItsReaders(t *testing.T) {
	s := open(t, t.TempDir())
	whole, torn := s.find(putSorted(t, s, 1)).File, s.find(putSorted(t, s, 2)).File
	must(t, s.AddNotes("job", Note{File: whole}, Note{File: torn}))
	flipByte(t, s.path(torn.Hash), 3)
	s = open(t, s.dir)
	var readers errgroup.Group
	for range 100 {
		readers.Go(func() error {
			_, err := s.Index(whole.Hash)
			return err
		})
	}
	must(t, readers.Wait())
	if read := s.Totals(); read.Hashed != whole.Size || read.Checked != 0 {
		t.Errorf("a file of %d bytes cost %+v", whole.Size, read)
	}
	if _, err := s.Index(torn.Hash); !errors.Is(err, ErrCorrupt) || s.find(torn.Hash) != nil {
		t.Errorf("the torn file gave %v", err)
	}
}
