package sample

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"braid/internal/base/piece"
)

// A Share is the sample of each side of one share.
type Share []Side

// Bytes is the expected size of all the share's pieces.
func (s Share) Bytes() (n int64) {
	for _, side := range s {
		n += side.Bytes
	}
	return n
}

// Mapped is the size of what the share's map wrote.
func (s Share) Mapped() (n int64) {
	for _, side := range s {
		n += side.Mapped
	}
	return n
}

// Groups says how many groups so many bytes should make. More groups use more
// paths at once and end with a shorter tail; each costs a few tasks.
func Groups(size int64) int {
	balanced := int64(math.Sqrt(float64(size) / balance))
	return max(Fewest(size), int(min(size/Smallest, balanced)))
}

// Fewest is the groups that so many bytes must make, or a reduce would strain a small node's memory.
func Fewest(size int64) int { return int(max(1, size/largest)) }

// Cut returns the bounds of so many groups of about equal bytes.
// There are fewer if the marks are few, or their keys very long.
func Cut(shares []Share, groups int) (bounds piece.Bounds) {
	var left int64
	all, keyBytes := sortedMarks(shares), 1
	for _, m := range all {
		left, keyBytes = left+m.Bytes, keyBytes+len(m.Key)
	}
	groups = max(1, min(groups, mostKeyBytes/(keyBytes/max(len(all), 1)+markBytes)))
	each, filled := left/int64(groups), int64(0)
	for len(all) > 0 && groups > 1 {
		same, size := 0, int64(0)
		for ; same < len(all) && bytes.Equal(all[same].Key, all[0].Key); same++ {
			size += all[same].Bytes
		}
		if filled > 0 && filled+size/2 > each {
			groups--
			// With few marks to a group most may come out short, and the last would get all the rest.
			bounds, each, filled = append(bounds, all[0].Key), max(each, left/int64(groups)), 0
		}
		all, filled, left = all[same:], filled+size, left-size
	}
	return bounds
}

// CutAt is like Cut, but has all of the edges among its bounds. Each range between them has at least one group.
func CutAt(shares []Share, edges piece.Bounds, groups int) (bounds piece.Bounds) {
	if len(edges) == 0 {
		return Cut(shares, groups)
	}
	each := max(float64(Bytes(shares))/float64(groups), 1)
	for i, within := range Divide(shares, edges) {
		if i > 0 {
			bounds = append(bounds, edges[i-1])
		}
		bounds = append(bounds, Cut(within, int(math.Round(float64(Bytes(within))/each)))...)
	}
	return bounds
}

// Divide returns the shares' samples of each of the bounds' ranges. Those have only their marks and their Bytes.
func Divide(shares []Share, bounds piece.Bounds) [][]Share {
	ranges := make([][]Share, len(bounds)+1)
	for i, share := range shares {
		for r := range ranges {
			ranges[r] = append(ranges[r], make(Share, len(share)))
		}
		for s, side := range share {
			for _, m := range side.Marks {
				within := &ranges[bounds.Group(m.Key)][i][s]
				within.Marks, within.Bytes = append(within.Marks, m), within.Bytes+m.Bytes
			}
		}
	}
	return ranges
}

// Bytes is the expected size of all the shares' pieces.
func Bytes(shares []Share) (total int64) {
	for _, s := range shares {
		total += s.Bytes()
	}
	return total
}

// Keys lists the marked keys in order, each once.
func Keys(shares []Share) (keys []piece.Key) {
	for _, m := range sortedMarks(shares) {
		if len(keys) == 0 || !bytes.Equal(m.Key, keys[len(keys)-1]) {
			keys = append(keys, m.Key)
		}
	}
	return keys
}

func sortedMarks(shares []Share) (all []Mark) {
	for _, share := range shares {
		for _, side := range share {
			all = append(all, side.Marks...)
		}
	}
	slices.SortFunc(all, func(a, b Mark) int { return bytes.Compare(a.Key, b.Key) })
	return all
}

// Held returns the bytes that each share is expected to hold of each group.
func Held(shares []Share, bounds piece.Bounds) (held [][]int64) {
	for range len(bounds) + 1 {
		held = append(held, make([]int64, len(shares)))
	}
	for i, share := range shares {
		for _, side := range share {
			for _, m := range side.Marks {
				held[bounds.Group(m.Key)][i] += m.Bytes
			}
		}
	}
	return held
}

// An Overlap is the bytes of the keys that lie in exactly these shares, once
// they are merged.
type Overlap struct {
	_     struct{} `cbor:",toarray"`
	Cover piece.Cover
	Bytes int64
}

// Apart is the bytes of all shares' own pieces, before any are merged.
func Apart(overlaps []Overlap) (size int64) {
	for _, o := range overlaps {
		size += o.Bytes * int64(o.Cover.Len())
	}
	return size
}

// Overlaps tells how far merging the shares will shrink them.
func Overlaps(stage *piece.Stage, shares []Share) []Overlap {
	sizes := map[piece.Cover]float64{}
	for s, side := range stage.Sides {
		// Only a key that every share would have marked shows where it is absent.
		var floor float64
		for _, share := range shares {
			floor = max(floor, share[s].Floor)
		}
		covers := map[string]piece.Cover{}
		var merging, marked float64
		for i, share := range shares {
			for _, m := range share[s].Marks {
				if side.Combine == "" || m.Rows > 1 {
					sizes[piece.Share(i)] += float64(m.Bytes)
					continue
				}
				merging += float64(m.Bytes)
				if priority(1, m.Lot) >= floor {
					covers[string(m.Key)] |= piece.Share(i)
					marked++
				}
			}
		}
		for _, cover := range covers {
			sizes[cover] += merging / marked
		}
	}
	var overlaps []Overlap
	for _, cover := range slices.Sorted(maps.Keys(sizes)) {
		overlaps = append(overlaps, Overlap{Cover: cover, Bytes: int64(sizes[cover])})
	}
	return overlaps
}

// Observe sums up each side over all shares, for the planner.
func Observe(sides int, shares []Share) []piece.ObservedSide {
	var total int64
	for _, share := range shares {
		total += share.Bytes()
	}
	// A hot key is worth a new plan only if it dwarfs a group and is not tiny.
	overfull := max(hotGroups*total/int64(Groups(total)), leastHot)

	observed := make([]piece.ObservedSide, sides)
	for s := range observed {
		o := &observed[s]
		byKey := map[string]piece.Mark{}
		for _, share := range shares {
			o.Rows += share[s].Rows
			o.Bytes += share[s].Bytes
			for _, m := range share[s].Marks {
				byKey[string(m.Key)] = piece.Mark{Key: m.Key, Side: s, Lot: m.Lot, Rows: byKey[string(m.Key)].Rows + m.Rows}
			}
		}
		for _, m := range byKey {
			if float64(m.Rows)*float64(o.Bytes) > float64(overfull)*float64(o.Rows) {
				o.Hot = append(o.Hot, m)
			}
		}
		slices.SortFunc(o.Hot, func(a, b piece.Mark) int { return cmp.Or(cmp.Compare(b.Rows, a.Rows), bytes.Compare(a.Key, b.Key)) })
		o.Hot = o.Hot[:min(len(o.Hot), mostHot)]
	}
	return observed
}
