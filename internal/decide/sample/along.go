package sample

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"

	"braid/internal/base/piece"
)

// A Seam is a key at which stored parts begin, or should. A group that ends there reads no part of its neighbour's.
type Seam struct {
	Key piece.Key
	// Worth orders the seams: a stretch of keys is cut at its worthiest first.
	Worth int64
}

// Slack says how far groups may differ from their even size for the sake of seams, as factors on that size.
type Slack struct {
	// A stretch that is larger than AtSeam is cut at a seam. If it has none and is larger than Anywhere, it is cut evenly.
	AtSeam, Anywhere float64
}

// CutAlong is like CutAt, but cuts at seams where it can. Those must be in the order of their keys.
func CutAlong(shares []Share, edges piece.Bounds, seams []Seam, groups int, slack Slack) (bounds piece.Bounds) {
	if len(seams) == 0 {
		return CutAt(shares, edges, groups)
	}
	each := max(float64(Bytes(shares))/float64(groups), 1)
	c := seamCutter{marks: sortedMarks(shares), before: []int64{0}, least: int64(each / leastSide), most: min(int64(each*slack.AtSeam), max(int64(each), largest))}
	for i, m := range c.marks {
		c.before = append(c.before, c.before[i]+m.Bytes)
	}
	for r := range len(edges) + 1 {
		c.cutWithin(edges.Range(r), seams)
	}
	if c.keyBytes > mostKeyBytes {
		return CutAt(shares, edges, groups)
	}
	for r, within := range Divide(shares, c.bounds) {
		if r > 0 {
			bounds = append(bounds, c.bounds[r-1])
		}
		if size := Bytes(within); float64(size) > each*slack.Anywhere || Fewest(size) > 1 {
			bounds = append(bounds, Cut(within, int(math.Round(float64(size)/each)))...)
		}
	}
	return bounds
}

// A seamCutter gathers bounds in order.
type seamCutter struct {
	marks  []Mark
	before []int64 // the bytes of so many marks
	// A stretch is cut if it has over most bytes, and only so that each side has over least.
	least, most int64
	bounds      piece.Bounds
	keyBytes    int
}

// A placedSeam has the bytes of the keys before it.
type placedSeam struct {
	Seam
	at int64
}

func (c *seamCutter) bytesBefore(key piece.Key) int64 {
	return c.before[sort.Search(len(c.marks), func(i int) bool { return bytes.Compare(c.marks[i].Key, key) >= 0 })]
}

func (c *seamCutter) add(bound piece.Key) {
	c.bounds, c.keyBytes = append(c.bounds, bound), c.keyBytes+len(bound)+markBytes
}

// cutWithin adds the start of a range, and the seams that it chooses inside it.
func (c *seamCutter) cutWithin(keys piece.Range, seams []Seam) {
	lo, hi := c.bytesBefore(keys.From), c.before[len(c.marks)]
	if len(keys.From) > 0 {
		c.add(keys.From)
	}
	if len(keys.Before) > 0 {
		hi = c.bytesBefore(keys.Before)
	}
	var inside []placedSeam
	for _, s := range seams[sort.Search(len(seams), func(i int) bool { return bytes.Compare(seams[i].Key, keys.From) > 0 }):] {
		if at := c.bytesBefore(s.Key); at < hi {
			inside = append(inside, placedSeam{s, at})
		} else {
			break
		}
	}
	c.halve(lo, hi, inside)
}

// halve cuts at the worthiest seam, or of several at the one nearest the middle, and goes on with both sides.
func (c *seamCutter) halve(lo, hi int64, seams []placedSeam) {
	seams = seams[sort.Search(len(seams), func(i int) bool { return seams[i].at-lo > c.least }):]
	seams = seams[:sort.Search(len(seams), func(i int) bool { return hi-seams[i].at <= c.least })]
	if hi-lo <= c.most || len(seams) == 0 {
		return
	}
	lesserSide := func(s placedSeam) int64 { return min(s.at-lo, hi-s.at) }
	best := slices.MaxFunc(seams, func(a, b placedSeam) int {
		return cmp.Or(cmp.Compare(a.Worth, b.Worth), cmp.Compare(lesserSide(a), lesserSide(b)))
	})
	c.halve(lo, best.at, seams)
	c.add(best.Key)
	c.halve(best.at, hi, seams)
}
