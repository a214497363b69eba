package parquet

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"braid/internal/kernel/lane"
)

const (
	// A dictionary needs leastRepeats rows for each entry. It is given up early if nearly all of the first trialRows differ.
	leastRepeats, trialRows = 5, 1024
	// mostProbes keeps values that were chosen to collide from taking quadratic time.
	mostProbes = 200
)

// A dictionary finds a chunk's distinct values. It compares their bits, so every NaN and zero keeps its own.
type dictionary struct {
	firsts []int32  // the row in which each first occurs
	places []uint32 // of each row's value among those
	hashes []uint64 // of each
	slots  []uint16 // one more than a place, or 0
}

// find reports whether the values are few enough.
func (d *dictionary) find(values *lane.Block) bool {
	most := values.Rows / leastRepeats
	shift := 64 - bits.Len(uint(2*most))
	d.firsts, d.hashes, d.places = d.firsts[:0], d.hashes[:0], slices.Grow(d.places[:0], values.Rows)[:values.Rows]
	d.slots = slices.Grow(d.slots[:0], 1<<(64-shift))[:1<<(64-shift)]
	clear(d.slots)
	var stretch [trialRows]uint64
	for lo := 0; lo < values.Rows; lo += trialRows {
		hashes := stretch[:min(trialRows, values.Rows-lo)]
		hashRows(hashes, values, lo)
		if !d.place(hashes, lo, uint(shift)) || len(d.firsts) > most || lo == 0 && len(d.firsts) > trialRows*31/32 {
			return false
		}
	}
	return most > 0 && d.agrees(values)
}

// hashRows gives different hashes for different numbers of one lane.
func hashRows(hashes []uint64, values *lane.Block, lo int) {
	const odd = 0x9e3779b97f4a7c15
	l := &values.Lanes[0]
	if l.Kind == lane.Bytes {
		for i := range hashes {
			hashes[i] = xxh3.Hash(l.At(lo + i))
		}
		return
	}
	for i, value := range l.Ints[lo:][:len(hashes)] {
		hashes[i] = (uint64(value) ^ uint64(value)>>32) * odd
	}
	if len(values.Lanes) > 1 {
		for i, high := range values.Lanes[1].Ints[lo:][:len(hashes)] {
			hashes[i] = (hashes[i] + uint64(high)) * odd
		}
	}
}

// place takes rows with one hash to be the same.
func (d *dictionary) place(hashes []uint64, lo int, shift uint) bool {
	mask := uint64(len(d.slots) - 1)
	for i, hash := range hashes {
		at := hash >> (shift & 63) & mask
		for probes := 0; d.slots[at] != 0 && d.hashes[d.slots[at]-1] != hash; at = (at + 1) & mask {
			if probes++; probes > mostProbes {
				return false
			}
		}
		if d.slots[at] == 0 {
			d.firsts, d.hashes = append(d.firsts, int32(lo+i)), append(d.hashes, hash)
			d.slots[at] = uint16(len(d.firsts))
		}
		d.places[lo+i] = uint32(d.slots[at] - 1)
	}
	return true
}

// agrees reports whether each row has the very value of its entry.
func (d *dictionary) agrees(values *lane.Block) bool {
	if l := &values.Lanes[0]; l.Kind == lane.Bytes {
		for row, place := range d.places {
			if !bytes.Equal(l.At(row), l.At(int(d.firsts[place]))) {
				return false
			}
		}
		return true
	}
	for _, l := range values.Lanes[1:] { // with those equal, the hashes tell the first lane's numbers apart
		for row, place := range d.places {
			if l.Ints[row] != l.Ints[d.firsts[place]] {
				return false
			}
		}
	}
	return true
}
