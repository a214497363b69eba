package homes

// A job reads a range of keys from every slice, and its second site does so again. If the slices' parts begin at the same keys, and
// the job's groups do too, each part is read by one group. A site then also keeps those parts on one node (lead/repair.go).
// See journal/parts-in-line.md.

import (
	"bytes"
	"maps"
	"math/bits"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/sample"
)

// CutSlice divides a slice into about so many groups, at the edges and along its family's grid. A small slice passes over
// every second key of the grid, or more, so that all slices of about its size have the same bounds too.
func CutSlice(grid piece.Bounds, samples []sample.Share, edges piece.Bounds, groups int) piece.Bounds {
	seams := make([]sample.Seam, len(grid))
	for i, key := range grid {
		seams[i] = sample.Seam{Key: key, Worth: int64(bits.TrailingZeros(uint(i + 1)))}
	}
	return sample.CutAlong(samples, edges, seams, groups, sliceSlack)
}

// Regrid adds a slice's bounds to its family's grid, if many of them were neither on that nor between homes.
// The slices have then grown, or have keys that the earlier ones lacked.
func Regrid(h piece.Homes, bounds piece.Bounds) (_ piece.Homes, changed bool) {
	isIn := func(all piece.Bounds, key piece.Key) bool { return bytes.Equal(all.Range(all.Group(key)).From, key) }
	others := slices.DeleteFunc(slices.Clone(bounds), func(key piece.Key) bool { return isIn(h.Grid, key) || isIn(h.Bounds, key) })
	if len(others) < max(leastOffGrid, len(bounds)/offGridShare) {
		return h, false
	}
	grid, size := slices.Concat(h.Grid, others), 0
	slices.SortFunc(grid, func(a, b piece.Key) int { return bytes.Compare(a, b) })
	if len(grid) > finestGrid*len(bounds) { // keys that grow leave the older ones unused
		grid = bounds
	}
	for _, key := range grid {
		size += len(key)
	}
	h.Grid = nil
	for i, step := 0, 1+size/mostGridBytes; i < len(grid); i += step {
		h.Grid = append(h.Grid, grid[i])
	}
	return h, true
}

// CutReader divides a stage that reads slices into about so many groups, at the edges and where the most of their bytes have parts that begin.
func CutReader(all [][]piece.Part, samples []sample.Share, edges piece.Bounds, groups int) piece.Bounds {
	worth := map[string]int64{}
	for _, parts := range all {
		var size int64
		for _, part := range parts {
			size += part.Size
		}
		for _, part := range parts {
			worth[string(part.Range.From)] += size
		}
	}
	var seams []sample.Seam
	for _, key := range slices.Sorted(maps.Keys(worth)) {
		seams = append(seams, sample.Seam{Key: piece.Key(key), Worth: worth[key]})
	}
	return sample.CutAlong(samples, edges, seams, groups, readerSlack)
}
