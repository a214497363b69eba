package piece_test

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"braid/internal/base/piece"
)

func TestMergeCountsEachShareOnce(t *testing.T) {
	layout, other := piece.Name("a"), piece.Name("b")
	first := piece.Piece{Layout: layout, Group: 3, Cover: 0b011}
	for name, second := range map[string]piece.Piece{
		"a share twice":  {Layout: layout, Group: 3, Cover: 0b110},
		"another group":  {Layout: layout, Group: 4, Cover: 0b100},
		"another layout": {Layout: other, Group: 3, Cover: 0b100},
	} {
		if got, err := piece.Merge(first, second); err == nil {
			t.Errorf("%s merged into %v", name, got)
		}
	}
	if got, err := piece.Merge(first, piece.Piece{Layout: layout, Group: 3, Cover: 0b100}); err != nil || got.Cover != piece.Whole(3) {
		t.Errorf("disjoint pieces gave %v, %v", got, err)
	}
}

func TestTileAgreesWithTryingEverySubset(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cover := rapid.Map(rapid.Uint64Range(0, 63), func(n uint64) piece.Cover { return piece.Cover(n) })
		want, covers := cover.Draw(t, "want"), rapid.SliceOfN(cover, 0, 9).Draw(t, "covers")
		tiles := func(picked []int) bool {
			var sum piece.Cover
			shares := 0
			for _, i := range picked {
				sum, shares = sum|covers[i], shares+covers[i].Len()
			}
			return sum == want && shares == want.Len()
		}
		possible := false
		for subset := range piece.Cover(1) << len(covers) {
			possible = possible || tiles(slices.Collect(subset.Shares()))
		}
		if picked, ok := want.Tile(covers); ok != possible || ok && !tiles(picked) {
			t.Fatalf("Tile gave %v, %v; a tiling exists: %v", picked, ok, possible)
		}
	})
}

func TestAKeyOnABoundBeginsItsGroup(t *testing.T) {
	bounds := piece.Bounds{piece.Key("c"), piece.Key("m")}
	for key, want := range map[string]int{"a": 0, "c": 1, "lz": 1, "m": 2, "z": 2} {
		if got := bounds.Group(piece.Key(key)); got != want {
			t.Errorf("key %q is in group %d, want %d", key, got, want)
		}
	}
}

func TestManifestCheck(t *testing.T) {
	sound := func() piece.Manifest {
		bounds := piece.Bounds{piece.Key("c"), piece.Key("m")}
		m := piece.Manifest{Shares: 2}
		for g := range 3 {
			m.Parts = append(m.Parts, piece.Part{Range: bounds.Range(g), Cover: piece.Whole(2), Sites: []piece.Site{"oslo", "lima"}})
		}
		return m
	}
	if err := sound().Check(3); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		name, want string
		spoil      func(*piece.Manifest)
	}{
		{"no parts", "no parts", func(m *piece.Manifest) { m.Parts = nil }},
		{"first left out", "gap", func(m *piece.Manifest) { m.Parts = m.Parts[1:] }},
		{"middle left out", "gap", func(m *piece.Manifest) { m.Parts = slices.Delete(m.Parts, 1, 2) }},
		{"last left out", "gap", func(m *piece.Manifest) { m.Parts = m.Parts[:2] }},
		{"one twice", "overlap", func(m *piece.Manifest) { m.Parts = slices.Insert(m.Parts, 1, m.Parts[1]) }},
		{"a share left out", "covers", func(m *piece.Manifest) { m.Parts[1].Cover = piece.Share(0) }},
		{"one site twice", "held only", func(m *piece.Manifest) { m.Parts[2].Sites[1] = "oslo" }},
	} {
		m := sound()
		c.spoil(&m)
		if err := m.Check(3); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want an error with %q", c.name, err, c.want)
		}
	}
}

func TestRanksGoByPriorityThenDeadlineThenWork(t *testing.T) {
	inOrder := []piece.Rank{{Priority: 1, Work: 40, Seq: 9}, {Deadline: 100, Work: 40}, {Deadline: 200, Work: 1}, {Work: 1, Seq: 9}, {Work: 2, Seq: 1}, {Work: 2, Seq: 2}}
	for i := range inOrder[1:] {
		if inOrder[i].Compare(inOrder[i+1]) >= 0 {
			t.Errorf("%+v does not go before %+v", inOrder[i], inOrder[i+1])
		}
	}
}

func TestSketchesCountSharedValuesOnce(t *testing.T) {
	sketch := func(from, before int) piece.Sketch {
		registers := make([]byte, 256)
		for value := from; value < before; value++ {
			hash := piece.Name(value)
			registers[hash[0]] = max(registers[hash[0]], byte(bits.LeadingZeros64(binary.BigEndian.Uint64(hash[1:]))+1))
		}
		return piece.NewSketch(registers)
	}
	for _, n := range []int{10, 10_000} {
		count := sketch(0, 2*n).With(sketch(n, 3*n)).Count()
		if want := float64(3 * n); count < 0.75*want || count > 1.25*want {
			t.Errorf("%v distinct values are counted as %.0f", want, count)
		}
	}
	if count := sketch(0, 10).With(nil).Count(); count != 0 {
		t.Errorf("with an unknown sketch, the count is %.0f and not unknown", count)
	}
}
