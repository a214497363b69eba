package piece

import "math"

// A Sketch counts distinct values roughly, within an eighth or so, and can be
// merged with that of other rows. It is a HyperLogLog: each byte is the longest
// run of zeros, plus one, in the hashes that fell to it. It is empty if unknown.
type Sketch []byte

const sketchSize = 64

// NewSketch shrinks the registers of a larger HyperLogLog.
func NewSketch(registers []byte) Sketch {
	s := make(Sketch, sketchSize)
	for i, rank := range registers {
		s[i%sketchSize] = max(s[i%sketchSize], rank)
	}
	return s
}

// With is the sketch of both sketches' values.
func (s Sketch) With(other Sketch) Sketch {
	if len(s) != sketchSize || len(other) != sketchSize {
		return nil
	}
	return NewSketch(append(s[:sketchSize:sketchSize], other...))
}

// Count is 0 if the sketch is unknown.
func (s Sketch) Count() float64 {
	if len(s) != sketchSize {
		return 0
	}
	var sum, unused float64
	for _, rank := range s {
		if sum += math.Ldexp(1, -int(min(rank, 50))); rank == 0 {
			unused++
		}
	}
	count := 0.709 * sketchSize * sketchSize / sum
	if count < 2.5*sketchSize && unused > 0 { // few values are better told by the bytes that none fell to
		return sketchSize * math.Log(sketchSize/unused)
	}
	return count
}
