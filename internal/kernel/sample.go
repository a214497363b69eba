package kernel

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"braid/internal/kernel/lane"
	"braid/internal/piece"
)

const (
	minMarks, maxMarks = 32, 1024
	bytesPerMark       = 16 << 10
	// maxMarkKey keeps samples, and the bounds that are drawn from them, far below
	// a message's limit. Keys that agree in so many bytes stay in one group.
	maxMarkKey = 1 << 10
	// trialRows are coded tightly, to estimate the size of all.
	trialRows = 1024
	// maxCounters take 24 MiB. Beyond them, keys seen once so far are forgotten,
	// which costs a hot key a few rows of its count.
	maxCounters = 1 << 21
)

// A sampler counts a Map's rows by key, and keeps the keys with the greatest
// Rows/(Lot+1), in one pass.
type sampler struct {
	side   int
	rows   int64
	hashes []uint64 // an open table; 0 is free
	counts []uint32
	used   int
	// A key is kept once its priority reaches the bar, which rises.
	kept   map[uint64]piece.Key
	bar    float64
	wanted int // marks, at most
	// trial is the first block's size, a row, and the keys that it was taken over.
	trialBytes float64
	trialKeys  int
}

func newSampler(side int) *sampler {
	return &sampler{side: side, wanted: maxMarks, kept: map[uint64]piece.Key{}}
}

func marksFor(tight float64) int { return int(min(max(tight/bytesPerMark, minMarks), maxMarks)) }

func lotOf(hash uint64) uint32 { return uint32(hash >> 32) }

func (s *sampler) slot(hash uint64) int {
	mask := len(s.hashes) - 1
	i := int(hash) & mask
	for s.hashes[i] != hash && s.hashes[i] != 0 {
		i = (i + 1) & mask
	}
	return i
}

func (s *sampler) add(b *lane.Block) {
	if b.Rows == 0 {
		return
	}
	if s.rows == 0 {
		s.try(b)
	}
	if s.rows += int64(b.Rows); s.rows == int64(b.Rows) && !isFull(b) { // the only block
		s.wanted = marksFor(s.trialBytes * float64(b.Rows))
	}
	s.makeRoom(b.Rows)
	keys := keysOf(b)
	hashes := make([]uint64, b.Rows)
	for row := range hashes {
		hashes[row] = max(lane.Hash(keys.At(row)), 1)
	}
	for row, hash := range hashes {
		i := s.slot(hash)
		if s.hashes[i] == 0 {
			s.hashes[i] = hash
			s.used++
		}
		s.counts[i]++
		if float64(s.counts[i]) >= s.bar*(float64(lotOf(hash))+1) && s.kept[hash] == nil {
			if s.kept[hash] = bytes.Clone(keys.At(row)); len(s.kept) >= 2*s.wanted {
				s.trim(s.wanted)
			}
		}
	}
}

// makeRoom keeps the table at most three quarters full.
func (s *sampler) makeRoom(more int) {
	for least := uint32(1); 4*(s.used+more) > 3*len(s.hashes); {
		size := max(len(s.hashes), 64)
		for size < maxCounters && size < 3*(s.used+more) {
			size *= 2
		}
		if size == len(s.hashes) {
			least *= 2
		}
		hashes, counts := s.hashes, s.counts
		s.hashes, s.counts, s.used = make([]uint64, size), make([]uint32, size), 0
		for i, hash := range hashes {
			if hash != 0 && (counts[i] >= least || s.kept[hash] != nil) {
				j := s.slot(hash)
				s.hashes[j], s.counts[j] = hash, counts[i]
				s.used++
			}
		}
	}
}

func priority(m piece.Mark) float64 { return float64(m.Rows) / (float64(m.Lot) + 1) }

// trim keeps the best n keys, and returns them, the best first.
func (s *sampler) trim(n int) []piece.Mark {
	marks := make([]piece.Mark, 0, len(s.kept))
	for hash, key := range s.kept {
		marks = append(marks, piece.Mark{Key: key, Side: s.side, Lot: lotOf(hash), Rows: int64(s.counts[s.slot(hash)])})
	}
	slices.SortFunc(marks, func(a, b piece.Mark) int {
		if order := cmp.Compare(uint64(b.Rows)*(uint64(a.Lot)+1), uint64(a.Rows)*(uint64(b.Lot)+1)); order != 0 {
			return order
		}
		return bytes.Compare(a.Key, b.Key)
	})
	if len(marks) <= n {
		return marks
	}
	for _, m := range marks[n:] {
		delete(s.kept, max(lane.Hash(m.Key), 1))
	}
	s.bar = priority(marks[n])
	return marks[:n]
}

// try codes the first rows as a piece would hold them.
func (s *sampler) try(b *lane.Block) {
	keys, order := keysOf(b), make([]int32, min(b.Rows, trialRows))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortStableFunc(order, func(i, j int32) int { return bytes.Compare(keys.At(int(i)), keys.At(int(j))) })
	some := withoutKeys(b)
	some.Gather(b, order)
	s.trialBytes = float64(len(lane.Encode(nil, some, lane.Tight))) / float64(len(order))
	s.trialKeys = len(slices.CompactFunc(order, func(i, j int32) bool { return bytes.Equal(keys.At(int(i)), keys.At(int(j))) }))
}

func (s *sampler) finish() (marks []piece.Mark, tight int64) {
	if s.rows == 0 {
		return nil, 0
	}
	// Each doubling of the keys halves the gaps between them, and saves a bit a key.
	saved := math.Log2(max(float64(s.used)/float64(s.trialKeys), 1)) / 8 * float64(s.used) / float64(s.rows)
	tight = int64(math.Ceil(max(s.trialBytes-saved, s.trialBytes/2) * float64(s.rows)))
	marks = s.trim(min(marksFor(float64(tight)), s.wanted))
	for i, m := range marks {
		marks[i].Key = m.Key[:min(len(m.Key), maxMarkKey)]
	}
	return marks, tight
}
