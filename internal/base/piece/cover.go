package piece

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

// MaxShares bounds the shares of a stage, and so the sites that hold its input.
const MaxShares = 64

// A Cover is a set of a stage's shares, one bit each.
type Cover uint64

// Share is the cover of the one share i.
func Share(i int) Cover { return 1 << i }

// Whole is the cover of all n shares.
func Whole(n int) Cover { return 1<<n - 1 }

// Contains reports whether every share of d is in c.
func (c Cover) Contains(d Cover) bool { return c&d == d }

// Len counts the shares.
func (c Cover) Len() int { return bits.OnesCount64(uint64(c)) }

// Shares yields the shares in rising order.
func (c Cover) Shares() iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; c != 0 && yield(bits.TrailingZeros64(uint64(c))); c &= c - 1 {
		}
	}
}

func (c Cover) String() string { return fmt.Sprint(slices.Collect(c.Shares())) }

// Tile picks disjoint covers that add up to exactly c, and returns their
// indexes. Earlier covers are preferred to later ones.
func (c Cover) Tile(covers []Cover) (picked []int, ok bool) {
	if c == 0 {
		return nil, true
	}
	var reach Cover
	for _, d := range covers {
		if c.Contains(d) {
			reach |= d
		}
	}
	if reach != c {
		return nil, false
	}
	lowest := c & -c
	for i, d := range covers {
		if d&lowest == 0 || !c.Contains(d) || slices.Contains(covers[:i], d) {
			continue
		}
		if rest, ok := (c &^ d).Tile(covers); ok {
			return append(rest, i), true
		}
	}
	return nil, false
}
