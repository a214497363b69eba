package lane

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A scale turns residues, which are what a guess leaves over, into small
// unsigned numbers: their distance from a pivot, in steps.
type scale struct {
	pivot int64
	step  int64
	// folded interleaves the residues on both sides of the pivot. Otherwise the
	// few below it wrap round.
	folded bool
}

func commonStep(residues []int64, pivot int64) int64 {
	step, by := uint64(0), divisor{inverse: 1} // which divides only zero
	for _, r := range residues {
		distance := uint64(max(r-pivot, pivot-r))
		if by.divides(distance) {
			continue
		}
		for step != 0 {
			distance, step = step, distance%step
		}
		if step = distance; step == 1 {
			break
		}
		by = newDivisor(step)
	}
	return max(int64(step), 1)
}

func (s scale) apply(numbers []uint64, residues []int64) {
	by, numbers := newDivisor(uint64(s.step)), numbers[:len(residues)]
	for i, r := range residues {
		if r = by.quotient(r - s.pivot); s.folded {
			r = r<<1 ^ r>>63
		}
		numbers[i] = uint64(r)
	}
}

func (s scale) undo(residues []int64, numbers []uint64) {
	for i, u := range numbers {
		r := int64(u)
		if s.folded {
			r = unzigzag(u)
		}
		residues[i] = r*s.step + s.pivot
	}
}

// roughBits estimates the size of at most sampleRows numbers, with four bins a class.
func roughBits(numbers []uint64) float64 {
	var counts [classes * 4]uint16
	size, extra, all := mass(len(numbers)), 0, uint64(0)
	for _, u := range numbers {
		class := bits.Len64(u)
		all |= u
		counts[class*4+int(afterFirstBit(u, class)>>62)]++
		extra += max(class-3, 0)
	}
	for _, count := range counts[:4*bits.Len64(all)+4] {
		if count > 0 {
			size += 1 - masses[count] // a small sample flatters a wide spread
		}
	}
	return size + float64(extra)
}

// fit finds the better scale for a sample of residues, and their size in bits.
func fit(sample []int64) (scale, float64) {
	lo, hi := bounds(sample)
	if lo == hi {
		return scale{pivot: lo, step: 1}, 0
	}
	var few [9]int64
	for i := range few {
		few[i] = sample[i*len(sample)/len(few)]
	}
	slices.Sort(few[:])
	var room [sampleRows]uint64
	numbers := room[:len(sample)]
	floor := scale{pivot: lo, step: 1}
	if hi-lo > 0 {
		floor.step = commonStep(sample, lo)
	}
	floor.apply(numbers, sample)
	floorBits := roughBits(numbers)
	middle := (few[len(few)/2] - lo) / floor.step
	for i, u := range numbers {
		r := int64(u) - middle
		numbers[i] = uint64(r<<1 ^ r>>63)
	}
	if foldedBits := roughBits(numbers) + bias*float64(len(sample)); foldedBits < floorBits {
		return scale{few[len(few)/2], floor.step, true}, foldedBits
	}
	return floor, floorBits
}

// stride spreads a sample of at most sampleRows over n rows. It is odd, as
// periods in data are mostly even.
func stride(n int) int { return (n+sampleRows-1)/sampleRows | 1 }

// trialStride is for choosing among many ways. It takes fewer rows of a small block, where the trials would cost far more than the coding.
func trialStride(n int) int { return max(stride(n), min(n/leastTrialRows, mostTrialStride)|1) }

func sampleOf(values []int64) []int64 {
	sample := make([]int64, 0, min(len(values), sampleRows))
	for i := len(values) - 1; i >= 0; i -= stride(len(values)) {
		sample = append(sample, values[i])
	}
	return sample
}

func (t *tight) putResidues(residues []int64) {
	if len(residues) == 0 {
		return
	}
	sample := sampleOf(residues)
	s, _ := fit(sample)
	// The sample may have missed the least residue. Take that unless it is far out.
	if lo, hi := bounds(sample); !s.folded {
		if least := slices.Min(residues); uint64(lo-least) <= uint64(hi-lo) {
			s.pivot = least
		}
	}
	s.step = commonStep(residues, s.pivot)
	step := s.step
	if s.folded {
		step = -step
	}
	numbers := t.room(len(residues))
	s.apply(numbers, residues)
	t.out = t.appendNumbers(binary.AppendVarint(binary.AppendVarint(t.out, s.pivot), step), numbers)
}

func (t *tight) getResidues(residues []int64) []int64 {
	if n := len(residues); n > 0 {
		pivot, step := t.in.varint(), t.in.varint()
		numbers := t.room(n)
		t.readNumbers(t.in, numbers)
		scale{pivot, max(step, -step), step < 0}.undo(residues, numbers)
	}
	return residues
}
