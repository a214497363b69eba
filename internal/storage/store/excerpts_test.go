package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel/lane"
)

// putSorted stores a file of four blocks, with the keys a0 to a9, b0 to b9, and so on. Their tag tells files apart.
func putSorted(t *testing.T, s *Store, tag int) piece.Hash {
	w := lane.NewWriter(filepath.Join(t.TempDir(), "rows"), nil)
	for _, letter := range "abcd" {
		b := lane.NewBlock([]lane.Kind{lane.Bytes})
		for ; b.Rows < 10; b.Rows++ {
			b.Lanes[0].Add(fmt.Appendf(nil, "%c%d", letter, b.Rows))
		}
		must(t, w.WriteSorted(tag, b, b.Lanes[0].At(0), b.Lanes[0].At(9)))
	}
	must(t, w.Close())
	data, err := os.ReadFile(w.Path)
	must(t, err)
	h := put(t, s, "job", string(data), false)
	_, err = s.Index(h.Hash)
	must(t, err)
	return h.Hash
}

// firstKeys lists the blocks that came, by their file's place, their tag and their first key.
func firstKeys(t *testing.T, excerpts []Excerpts) (blocks []string) {
	for _, x := range excerpts {
		files, err := lane.OpenJoined(x.Path)
		must(t, errors.Join(err, x.Check(nil)))
		for _, file := range files {
			for _, e := range file.Blocks {
				b, err := new(lane.Reader).Read(e)
				must(t, err)
				blocks = append(blocks, fmt.Sprintf("%d:%d:%s", file.Label[3], e.Tag, b.Lanes[0].At(0)))
			}
		}
	}
	slices.Sort(blocks)
	return blocks
}

func TestExcerptsHaveJustTheBlocksOfTheirKeys(t *testing.T) {
	c, stores := serveAll(t, "a/0", "a/1", "b/0")
	there := []piece.Node{"a/1"}
	twice := Sorted{putSorted(t, stores["a/1"], 1), there}
	files := []Sorted{twice, {putSorted(t, stores["a/0"], 2), there}, twice}
	for _, want := range []struct{ from, before, blocks string }{
		{"", "a0", "[]"}, {"", "b0", "[0:1:a0 1:2:a0 2:1:a0]"}, {"d9", "", "[0:1:d0 1:2:d0 2:1:d0]"}, {"e", "", "[]"},
		{"a9!", "c1", "[0:1:b0 0:1:c0 1:2:b0 1:2:c0 2:1:b0 2:1:c0]"},
	} {
		keys := piece.Range{From: piece.Key(want.from), Before: piece.Key(want.before)}
		excerpts, err := stores["a/0"].FetchExcerpts(t.Context(), c.Mesh("a/0"), files, keys, t.TempDir())
		must(t, err)
		if got := fmt.Sprint(firstKeys(t, excerpts)); got != want.blocks || len(excerpts) != 2 {
			t.Errorf("from %q before %q: got %s from %d holders, want %s from 2", want.from, want.before, got, len(excerpts), want.blocks)
		}
	}
	if _, err := stores["b/0"].FetchExcerpts(t.Context(), c.Mesh("b/0"), files[:1], piece.Range{}, t.TempDir()); err == nil {
		t.Error("another site was given a map's rows")
	}
}

func flipByte(t *testing.T, path string, fromEnd int) {
	data, err := os.ReadFile(path)
	must(t, err)
	data[len(data)-fromEnd] ^= 1
	must(t, errors.Join(os.Chmod(path, 0o600), os.WriteFile(path, data, 0o600)))
}

func TestDamageToAnExcerptIsFoundOnEitherDisk(t *testing.T) {
	c, stores := serveAll(t, "a/0", "a/1", "a/2")
	hash := putSorted(t, stores["a/1"], 1)
	putSorted(t, stores["a/2"], 1)
	fetch := func() ([]Excerpts, error) {
		return stores["a/0"].FetchExcerpts(t.Context(), c.Mesh("a/0"), []Sorted{{hash, []piece.Node{"a/1", "a/2"}}}, piece.Range{From: piece.Key("d")}, t.TempDir())
	}
	flipByte(t, stores["a/1"].path(hash), 3)
	if _, err := fetch(); err == nil || stores["a/1"].find(hash) != nil {
		t.Fatalf("the holder's bad block gave %v, and it still has the file: %t", err, stores["a/1"].find(hash) != nil)
	}
	excerpts, err := fetch() // from the other holder
	must(t, err)
	if flipByte(t, excerpts[0].Path, 3); !errors.Is(excerpts[0].Check(nil), ErrCorrupt) {
		t.Error("damage on the reader's disk passed the check")
	}
}
