package homes

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/sample"
)

// drawn is a sample of so many bytes, whose keys are new with each draw, and lie evenly over one day's.
func drawn(rng *rand.Rand, day int, size int64) []sample.Share {
	const marks = 6000
	side := sample.Side{Bytes: size / marks * marks}
	for range marks {
		side.Marks = append(side.Marks, sample.Mark{Key: key(day, rng.IntN(1<<16)), Rows: 1, Bytes: size / marks})
	}
	return []sample.Share{{side}}
}

func checkBounds(t *testing.T, bounds, edges piece.Bounds, samples []sample.Share, groups int) {
	t.Helper()
	for i, bound := range bounds {
		if bytes.Compare(bounds.Range(i).From, bound) >= 0 {
			t.Fatalf("bound %d does not rise: %v", i, bounds)
		}
	}
	for _, edge := range edges {
		if !bytes.Equal(bounds.Range(bounds.Group(edge)).From, edge) {
			t.Fatalf("the edge %v is not among %v", edge, bounds)
		}
	}
	most := slices.Max(slices.Concat(sample.Held(samples, bounds)...))
	if len(bounds) > 2*(groups+len(edges)) || most > 3*sample.Bytes(samples)/int64(groups) {
		t.Fatalf("%d groups of up to %d bytes, for %d of %d in all", len(bounds)+1, most, groups, sample.Bytes(samples))
	}
}

// timesRead is how many groups read each byte of the parts, on average.
func timesRead(all [][]piece.Part, bounds piece.Bounds) float64 {
	var read, size int64
	for _, part := range slices.Concat(all...) {
		size += part.Size
		apportion([]Read{{Part: part}}, bounds, func(int, int) int64 { return 0 }, func(Read, int, int64) { read += part.Size })
	}
	return float64(read) / float64(size)
}

func TestAJobReadsEachPartOfUnevenSlicesAboutOnce(t *testing.T) {
	for seed := range uint64(3) {
		rng, edges := rand.New(rand.NewPCG(seed, 2)), piece.Bounds{key(1, 9000), key(1, 30000), key(1, 51000)}
		family, changes, finest := piece.Homes{Bounds: edges}, 0, 0
		var all [][]piece.Part
		for i := range 30 {
			size := 60e6 + rng.Int64N(400e6)
			if i < 3 { // a family often begins with little
				size /= 10
			}
			samples := drawn(rng, 1, size)
			bounds := CutSlice(family.Grid, samples, edges, sample.Groups(size))
			checkBounds(t, bounds, edges, samples, sample.Groups(size))
			if grown, changed := Regrid(family, bounds); changed {
				family, changes = grown, changes+1
			}
			var parts []piece.Part
			for g, held := range sample.Held(samples, bounds) {
				parts = append(parts, piece.Part{File: piece.File{Size: held[0]}, Range: bounds.Range(g)})
			}
			all, finest = append(all, parts), max(finest, len(parts))
		}
		samples := drawn(rng, 1, 2e9)
		bounds := CutReader(all, samples, edges, finest)
		checkBounds(t, bounds, edges, samples, finest)
		inLine, anywhere := timesRead(all, bounds), timesRead(all, sample.CutAt(samples, edges, finest))
		if t.Logf("seed %d: %.2f times, or %.2f with even cuts; %d grids", seed, inLine, anywhere, changes); inLine > 1.3 || anywhere < 2 || changes > 5 {
			t.Fail()
		}
	}
}

func TestAGridOfKeysThatGrowStaysSmall(t *testing.T) {
	rng, groups := rand.New(rand.NewPCG(1, 3)), 50
	var family piece.Homes
	for day := range 20 {
		samples := drawn(rng, day, 100e6)
		bounds := CutSlice(family.Grid, samples, nil, groups)
		checkBounds(t, bounds, nil, samples, groups)
		if family, _ = Regrid(family, bounds); len(family.Grid) > (finestGrid+1)*groups {
			t.Fatalf("the grid has %d keys on day %d", len(family.Grid), day)
		}
	}
}
