package lead

import (
	"bytes"

	"braid/internal/base/piece"
)

// A large share of small splits would be hundreds of thousands of tiny tasks, so its batches take several splits each. But a map
// is reused only by a job with the very same batch (reuse.go), and batches that were filled from the first split on would differ
// between any two periods. So a batch begins at an anchor: a split whose hash is less than those of its neighbours on the
// same node. That depends on nothing further away, so jobs over overlapping periods have the same batches but for their ends.
// Backup tools divide files in the same way, as content-defined chunking.

// isWorthAnchoring takes a side's rows by home, and reports whether larger batches would still keep every slot busy.
// Splits without a home say nothing of how many nodes the site has.
func isWorthAnchoring(byHome map[uint32]int64) bool {
	var rows int64
	for _, n := range byHome {
		rows += n
	}
	return 2*byHome[0] < rows && rows/anchoredRows >= max(leastAnchored, anchoredPerHome*int64(len(byHome)))
}

// findAnchors says which of the splits are anchors. They lie about anchoredRows apart, and at least half of that.
func findAnchors(splits []piece.Split) []bool {
	byHome := map[uint32][]int{}
	for i, split := range splits {
		byHome[split.Home] = append(byHome[split.Home], i)
	}
	anchors := make([]bool, len(splits))
	for _, home := range byHome {
		for at, i := range home {
			anchors[i] = isLeast(splits, home, at, -1) && isLeast(splits, home, at, +1)
		}
	}
	return anchors
}

// isLeast reports whether the split at a place in one home's list has a lower hash than its neighbours in one direction.
// Of equal files the first counts as the lower.
func isLeast(splits []piece.Split, home []int, at, step int) bool {
	own, rows := splits[home[at]].Hash, int64(0)
	for at += step; at >= 0 && at < len(home); at += step {
		other := &splits[home[at]]
		if rows += max(weight(*other), inPlaceRows); rows > anchoredRows/2 {
			break
		}
		if order := bytes.Compare(other.Hash[:], own[:]); order < 0 || order == 0 && step < 0 {
			return false
		}
	}
	return true
}
