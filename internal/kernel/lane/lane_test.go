package lane

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A column draws the value of a row, and may look at the lane before it.
type column struct {
	name string
	kind Kind
	bits float64 // the entropy of a row
	draw func(r *rand.Rand, row int, before int64) any
}

func float(f float64) int64 { return int64(math.Float64bits(f)) }

var edges = []int64{0, 1, -1, math.MinInt64, math.MaxInt64, float(math.NaN()), float(math.Inf(1)), float(0.1), float(1e300), 1 << 62}

var columns = []column{
	{"sorted keys", Int, 10.7, func(r *rand.Rand, row int, _ int64) any { return int64(row)<<10 + r.Int64N(1<<10) }},
	{"runs", Int, 0.7, func(_ *rand.Rand, row int, _ int64) any { return int64(row/5) * 77 }},
	{"whole seconds", Int, 16.4, func(r *rand.Rand, _ int, _ int64) any { return 1.8e15 + r.Int64N(86400)*1e6 }},
	{"near the lane before", Int, 4, func(r *rand.Rand, _ int, before int64) any { return before + r.Int64N(16) }},
	{"few and wide", Int, 5.7, func(r *rand.Rand, _ int, _ int64) any { return int64(mix(r.Uint64N(50))) }},
	{"rare flags", Flag, 0.1, func(r *rand.Rand, _ int, _ int64) any { return int64(bit(r.IntN(100) == 0)) }},
	{"noise", Int, 64, func(r *rand.Rand, _ int, _ int64) any { return int64(r.Uint64()) }},
	{"edges", Int, 3.4, func(r *rand.Rand, _ int, _ int64) any { return edges[r.IntN(len(edges))] }},
	{"prices", Float, 16.7, func(r *rand.Rand, _ int, _ int64) any { return float(float64(r.IntN(100000)) / 100) }},
	{"sums of prices", Float, 11, func(r *rand.Rand, _ int, _ int64) any { return float(float64(r.IntN(900))/10 + 0.7) }},
	{"fractions", Float, 54, func(r *rand.Rand, _ int, _ int64) any { return float(r.Float64()) }},
	{"odd floats", Float, 8, func(r *rand.Rand, row int, _ int64) any {
		return append(edges, slices.Repeat([]int64{float(float64(row % 7))}, 300)...)[r.IntN(310)]
	}},
	{"hex", Bytes, 64, func(r *rand.Rand, _ int, _ int64) any { return fmt.Sprintf("%X", r.Uint64()) }},
	{"serial numbers", Bytes, 10.7, func(r *rand.Rand, row int, _ int64) any { return fmt.Sprintf("AB-%010d", row<<10+r.IntN(1<<10)) }},
	{"few words", Bytes, 2, func(r *rand.Rand, _ int, _ int64) any { return []string{"", "road", "rail", "s\x00a"}[r.IntN(4)] }},
	{"addresses", Bytes, 24, func(r *rand.Rand, row int, _ int64) any {
		return fmt.Sprintf("https://example.org/a/rather/long/path/that/all/of/these/share/%08d/%d", row, r.IntN(1000))
	}},
	{"binary", Bytes, 20, func(r *rand.Rand, _ int, _ int64) any {
		return string(bytes.Repeat([]byte{byte(r.IntN(256))}, r.IntN(300)))
	}},
}

func makeBlock(r *rand.Rand, rows int, columns ...column) *Block {
	b := &Block{Rows: rows, Lanes: make([]Lane, len(columns))}
	for row := range rows {
		var before int64
		for i, c := range columns {
			l := &b.Lanes[i]
			l.Kind = c.kind
			switch value := c.draw(r, row, before).(type) {
			case string:
				l.Add([]byte(value))
			case int64:
				l.Ints, before = append(l.Ints, value), value
			}
		}
	}
	return b
}

func randomBlock(seed uint64) *Block {
	r := rand.New(rand.NewPCG(seed, 0))
	picked := make([]column, 1+r.IntN(6))
	for i := range picked {
		picked[i] = columns[r.IntN(len(columns))]
	}
	return makeBlock(r, 1+r.IntN(1<<r.IntN(13)), picked...)
}

func whole(b *Block) []byte { return b.AppendPacked(nil, 0, b.Rows) }

func roundTrip(t *testing.T, b *Block, coding Coding) []byte {
	t.Helper()
	coded, back := Encode(nil, b, coding), new(Block)
	if err := decode(coded, b.Rows, coding, nil, back); err != nil || !bytes.Equal(whole(back), whole(b)) {
		t.Fatalf("coding %d changed a block of %d rows and lanes %v: %v", coding, b.Rows, b.Kinds(), err)
	}
	return coded
}

func TestBlocksComeBackAndCodeTheSameEachTime(t *testing.T) {
	first := map[uint64][]byte{}
	for seed := range uint64(400) {
		roundTrip(t, randomBlock(seed), Quick)
		first[seed] = roundTrip(t, randomBlock(seed), Tight)
	}
	for seed, coded := range first { // in another order, so with other leftovers in the buffers
		if !bytes.Equal(Encode(nil, randomBlock(seed), Tight), coded) {
			t.Errorf("seed %d: coded differently the second time", seed)
		}
	}
}

func TestTightIsNearTheEntropy(t *testing.T) {
	const rows = 30000
	for i, c := range columns {
		before := columns[max(i-1, 0):i]
		size := func(columns ...column) float64 {
			return 8 * float64(len(roundTrip(t, makeBlock(rand.New(rand.NewPCG(1, 2)), rows, columns...), Tight))) / rows
		}
		if got := size(append(slices.Clone(before), c)...) - size(before...); got > 1.03*c.bits+0.3 && c.name != "binary" {
			t.Errorf("%s: %.2f bits a row, and the entropy is %.1f", c.name, got, c.bits)
		}
	}
}

func writeFile(t testing.TB, blocks ...*Block) string {
	w := NewWriter(filepath.Join(t.TempDir(), "rows"), []byte("label"))
	for i, b := range blocks {
		if err := w.Write(i, b, Tight-Coding(i%2)); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return w.Path
}

func TestShortenedFileIsRefused(t *testing.T) {
	path := writeFile(t, makeBlock(rand.New(rand.NewPCG(1, 2)), 3, columns[:3]...), makeBlock(rand.New(rand.NewPCG(1, 2)), 2, columns[0]))
	data, _ := os.ReadFile(path)
	for n := range len(data) + 1 {
		_, _, err := findBlocks(bytes.NewReader(data[:n]), 0, int64(n), path)
		if errors.Is(err, ErrCorrupt) != (n < len(data)) {
			t.Errorf("%d of %d bytes: %v", n, len(data), err)
		}
	}
}

func FuzzIndex(f *testing.F) {
	data, _ := os.ReadFile(writeFile(f, randomBlock(1), randomBlock(2)))
	f.Add(data[:min(len(data), 300)])
	f.Fuzz(func(t *testing.T, data []byte) {
		if file, _, err := findBlocks(bytes.NewReader(data), 0, int64(len(data)), ""); err == nil {
			for _, e := range file.Blocks {
				if e.offset+int64(e.size) >= int64(len(data)) {
					t.Errorf("a block lies outside the file")
				}
			}
		}
	})
}

// FuzzDecode checks that whatever decodes is a sound block, which codes and decodes again.
func FuzzDecode(f *testing.F) {
	for i := range columns {
		b := makeBlock(rand.New(rand.NewPCG(1, 2)), 150, columns[max(i-2, 0):i+1]...)
		f.Add(Encode(nil, b, Tight), uint16(b.Rows), true)
		f.Add(Encode(nil, b, Quick), uint16(b.Rows), false)
	}
	f.Fuzz(func(t *testing.T, data []byte, rows uint16, tight bool) {
		b := new(Block)
		if rows %= 1024; rows > 0 && decode(data, int(rows), Quick+Coding(bit(tight)), nil, b) == nil {
			roundTrip(t, b, Tight)
		}
	})
}

func FuzzUnpack(f *testing.F) {
	b := makeBlock(rand.New(rand.NewPCG(1, 2)), 5, columns[5], columns[0], columns[12])
	f.Add(whole(b))
	f.Fuzz(func(t *testing.T, data []byte) {
		if into := NewBlock(b.Kinds()); into.Unpack(data) == nil && into.Rows > 0 {
			roundTrip(t, into, Quick)
		}
	})
}

func TestQuickIsWithinAFewBytesOfTheEntropy(t *testing.T) {
	const rows = 1024
	for _, c := range columns {
		// It makes no lists of wide numbers, and looks at no other lane.
		if slices.Contains([]string{"near the lane before", "few and wide", "edges", "odd floats", "binary"}, c.name) {
			continue
		}
		if got := 8 * float64(len(roundTrip(t, makeBlock(rand.New(rand.NewPCG(1, 2)), rows, c), Quick))) / rows; got > c.bits+16 {
			t.Errorf("%s: %.2f bits a row, and the entropy is %.1f", c.name, got, c.bits)
		}
	}
}

// FuzzReadIndex checks that whatever has an index gives an excerpt of the size that it announces.
func FuzzReadIndex(f *testing.F) {
	w := NewWriter(filepath.Join(f.TempDir(), "rows"), nil)
	b := makeBlock(rand.New(rand.NewPCG(1, 2)), 3, columns[0])
	if err := errors.Join(w.WriteSorted(0, b, []byte("a"), []byte("b")), w.WriteSorted(0, b, []byte("b"), []byte("d")), w.Close()); err != nil {
		f.Fatal(err)
	}
	data, _ := os.ReadFile(w.Path)
	f.Add(data, []byte("c"))
	f.Fuzz(func(t *testing.T, data, from []byte) {
		if index, err := ReadIndex(bytes.NewReader(data), int64(len(data))); err == nil {
			var out bytes.Buffer
			excerpt := index.Excerpt(from, nil, nil)
			if err := excerpt.Copy(&out, bytes.NewReader(data)); err != nil || int64(out.Len()) != excerpt.Size() {
				t.Errorf("it wrote %d of %d bytes: %v", out.Len(), excerpt.Size(), err)
			}
		}
	})
}

func TestSortIsStableAndMarksExactlyTheEqualKeys(t *testing.T) {
	var sorter Sorter
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		// Keys share beginnings of any length, and recur.
		words := make([]string, 1+r.IntN(1<<r.IntN(12)))
		for i := 1; i < len(words); i++ {
			stem := words[r.IntN(i)]
			words[i] = stem[:r.IntN(len(stem)+1)] + strings.Repeat(string(rune(r.IntN(1<<r.IntN(8)))%128), r.IntN(30))
		}
		b := makeBlock(r, 1+r.IntN(1<<r.IntN(15)), column{kind: Bytes, draw: func(r *rand.Rand, _ int, _ int64) any { return words[r.IntN(len(words))] }})
		b.Lanes = []Lane{{Kind: Flag}, b.Lanes[0], {Kind: Bytes}}
		b.Lanes[2].SetKeys(b, Key{{Field: Field{Lanes: 2, Form: Text}}})
		rows := sorter.Sort(b)
		for i := 1; i < b.Rows; i++ {
			before, row := int(rows.Order[i-1]), int(rows.Order[i])
			if order := bytes.Compare(b.Lanes[1].At(before), b.Lanes[1].At(row)); order > 0 || rows.Tied[i] != (order == 0) || order == 0 && before >= row {
				t.Fatalf("seed %d: row %d, %q, follows row %d, %q; tied: %t", seed, row, b.Lanes[1].At(row), before, b.Lanes[1].At(before), rows.Tied[i])
			}
		}
	}
}

func TestALaneRefusesMoreTextThanItsOffsetsReach(t *testing.T) {
	defer func() {
		if cause := recover(); cause != ErrTooWide {
			t.Errorf("got %v", cause)
		}
	}()
	l := Lane{Kind: Bytes}
	l.Add([]byte("a"))
	l.Reserve(1, 1<<32-1)
}
