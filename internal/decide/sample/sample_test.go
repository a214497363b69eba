package sample_test

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/sample"
)

const rowBytes = 200

func key(n uint64) piece.Key { return binary.BigEndian.AppendUint64(nil, n) }

// mapped samples rows, given by key, as the kernel does.
func mapped(rows map[uint64]int64) (f sample.File) {
	for k, n := range rows {
		lot := sha256.Sum256(key(k))
		f.Rows += n
		f.Marks = append(f.Marks, piece.Mark{Key: key(k), Lot: binary.BigEndian.Uint32(lot[:]), Rows: n})
	}
	slices.SortFunc(f.Marks, func(a, b piece.Mark) int {
		return cmp.Compare(float64(b.Rows)/(float64(b.Lot)+1), float64(a.Rows)/(float64(a.Lot)+1))
	})
	f.Bytes, f.Marks = f.Rows*rowBytes, f.Marks[:min(1024, len(f.Marks))]
	return f
}

func span(from, before uint64) sample.File {
	rows := map[uint64]int64{}
	for k := from; k < before; k++ {
		rows[k] = 1
	}
	return mapped(rows)
}

func cutEvenly(share sample.Share, groups int) (piece.Bounds, [][]int64) {
	bounds := sample.Cut([]sample.Share{share}, groups)
	return bounds, sample.Held([]sample.Share{share}, bounds)
}

func near(t *testing.T, what string, got, want int64, share float64) {
	t.Helper()
	if math.Abs(float64(got-want)) > share*float64(want) {
		t.Errorf("%s is %d, want about %d", what, got, want)
	}
}

func TestMergeForeseesWhatCombiningSaves(t *testing.T) {
	files := []sample.File{span(0, 40_000), span(20_000, 60_000), span(0, 60_000)}
	near(t, "rows once combined", sample.Merge(files, true, 1).Rows, 60_000, 0.1)
	near(t, "rows if only gathered", sample.Merge(files, false, 1).Rows, 140_000, 0)
}

func TestANarrowHotRangeBecomesManyGroups(t *testing.T) {
	const hot = 1 << 40
	random, rows := rand.New(rand.NewPCG(1, 2)), map[uint64]int64{}
	for range 140_000 {
		rows[random.Uint64()] = 1
	}
	share := sample.Share{sample.Merge([]sample.File{mapped(rows), span(hot, hot+60_000)}, true, 1)}
	bounds, held := cutEvenly(share, 20)
	near(t, "groups in the hot 30%", int64(bounds.Group(key(hot+60_000))-bounds.Group(key(hot))), 6, 0.2)
	for _, h := range held[:len(held)-1] {
		near(t, "a group", h[0], share.Bytes()/20, 0.1)
	}
}

func TestFewMarksToAGroupDoNotSwellTheLast(t *testing.T) {
	var side sample.Side
	for k := range uint64(1400) {
		side.Marks = append(side.Marks, sample.Mark{Key: key(k), Rows: 1, Bytes: 100})
	}
	_, held := cutEvenly(sample.Share{side}, 1000)
	for g, h := range held {
		if h[0] > 200 {
			t.Errorf("group %d of %d has %d bytes, where the mean is 140", g, len(held), h[0])
		}
	}
}

func TestOverlapsShowWhichSharesHaveKeysInCommon(t *testing.T) {
	stage := &piece.Stage{Sides: []piece.Side{{Combine: "some"}}}
	shares := []sample.Share{{sample.Merge([]sample.File{span(0, 150_000)}, true, 1)}, {sample.Merge([]sample.File{span(100_000, 200_000)}, true, 1)}}
	want := map[piece.Cover]int64{0b01: 100_000, 0b10: 50_000, 0b11: 50_000}
	overlaps := sample.Overlaps(stage, shares)
	if len(overlaps) != len(want) {
		t.Fatalf("overlaps are %+v", overlaps)
	}
	for _, o := range overlaps {
		near(t, "keys in shares "+o.Cover.String(), o.Bytes/rowBytes, want[o.Cover], 0.2)
	}
}

func TestOnlyAKeyThatOverfillsAGroupIsHot(t *testing.T) {
	share := sample.Share{sample.Merge([]sample.File{span(0, 100_000), mapped(map[uint64]int64{7: 50_000, 8: 500})}, false, 1)}
	hot := sample.Observe(1, []sample.Share{share})[0].Hot
	if len(hot) != 1 || !slices.Equal(hot[0].Key, key(7)) {
		t.Errorf("hot keys are %+v, want only 7", hot)
	}
}

func TestAGlimpseShowsOnlyAKeyThatIsHotThroughout(t *testing.T) {
	file := func(from, hot uint64) sample.File {
		rows := map[uint64]int64{hot: 10_000}
		for k := range uint64(40_000) {
			rows[from+k] = 1
		}
		return mapped(rows)
	}
	side, ok := sample.Glimpse([]sample.File{file(1e6, 7), file(2e6, 7)}, 20, false)
	if !ok || len(side.Marks) != 1 || side.Rows != 1e6 || side.Marks[0].Rows != 200_000 {
		t.Errorf("foresaw %+v (%v), want a million rows, and one mark with a fifth of them", side, ok)
	}
	days := []sample.File{file(1e6, 7), file(2e6, 8)}
	if _, ok := sample.Glimpse(days, 20, false); ok {
		t.Error("two files with a hot key each were taken to speak for twenty")
	}
	if side, ok := sample.Glimpse(days, 2, false); !ok || len(side.Marks) != 2 {
		t.Errorf("of all the files of a side it made %+v (%v), want both hot keys", side, ok)
	}
}

// A key with a thousandth of 2 TB has drawn the worst lot, and the lead keeps few marks of each file.
func TestAKeyIsHotByItsBytesWhateverItsLot(t *testing.T) {
	observe := func(bytes int64, heavyRows int64) (whole, glimpsed piece.ObservedSide) {
		var files []sample.File
		for i := range uint64(20) {
			f := span(i*1e6, i*1e6+20_000)
			f.Marks = append(f.Marks, piece.Mark{Key: key(1 << 50), Lot: math.MaxUint32, Rows: heavyRows})
			f.Bytes, f.Marks = bytes/20, sample.Thin(f.Marks, 32)
			files = append(files, f)
		}
		side := sample.Merge(files, false, 1)
		var total int64
		for _, m := range side.Marks {
			total += m.Bytes
		}
		near(t, "the bytes that the marks stand for", total, bytes, 0.001)
		glimpse, _ := sample.Glimpse(files[:4], len(files), false)
		return sample.Observe(1, []sample.Share{{side}})[0], sample.Observe(1, []sample.Share{{glimpse}})[0]
	}
	if whole, glimpsed := observe(2e12, 20); !whole.Skewed() || !glimpsed.Skewed() || !slices.Equal(whole.Hot[0].Key, key(1<<50)) {
		t.Errorf("with 2 GB, hot keys are %+v, and in a glimpse %+v", whole.Hot, glimpsed.Hot)
	}
	if whole, glimpsed := observe(2e11, 20); whole.Skewed() || glimpsed.Skewed() {
		t.Errorf("with 200 MB, hot keys are %+v, and in a glimpse %+v", whole.Hot, glimpsed.Hot)
	}
}

func TestLongKeysInTerabytesStillFitInAMessage(t *testing.T) {
	const keys, keyBytes = 300_000, 250
	file := sample.File{Rows: keys, Bytes: 2e12}
	for k := range uint64(keys) {
		file.Marks = append(file.Marks, piece.Mark{Key: append(make(piece.Key, keyBytes-8), key(k)...), Lot: uint32(k * 2654435761), Rows: 1})
	}
	side := sample.Merge([]sample.File{file}, false, 1)
	if size := len(side.Marks) * keyBytes; size > 8<<20 || size < 4<<20 {
		t.Errorf("the sample's keys take %d bytes, want nearly 8 MiB", size)
	}
	if size := 30 * len(sample.Merge([]sample.File{file}, false, 30).Marks) * keyBytes; size > 16<<20 {
		t.Errorf("the keys of a union's 30 sides take %d bytes, want at most 16 MiB", size)
	}
	// Other sites have other keys, so there are marks enough for far more bounds.
	var shares []sample.Share
	for site := range byte(4) {
		own := side
		own.Marks = slices.Clone(side.Marks)
		for i, m := range own.Marks {
			own.Marks[i].Key = append(piece.Key{site}, m.Key[1:]...)
		}
		shares = append(shares, sample.Share{own})
	}
	if size := len(sample.Cut(shares, sample.Groups(8e12))) * keyBytes; size > 8<<20 || size < 4<<20 {
		t.Errorf("the bounds take %d bytes, want nearly 8 MiB", size)
	}
}
