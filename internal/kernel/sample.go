package kernel

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/kernel/lane"
)

const (
	minMarks, maxMarks = 32, 1024
	bytesPerMark       = 16 << 10
	// maxMarkKey keeps samples, and the bounds that are drawn from them, far below
	// a message's limit. Keys that agree in so many bytes stay in one group.
	maxMarkKey = lane.MaxIndexedKey
	// trialRows are coded tightly, to estimate the size of all.
	trialRows = 1024
)

// A sampler counts a Map's sorted rows by key, and keeps the keys with the greatest Rows/(Lot+1).
type sampler struct {
	form
	side       int
	rows, keys int64
	// most is the marks that the rows could call for.
	most int
	// last is the latest key, which the next block may go on with, and its rows so far.
	last     []byte
	lastRows int64
	plain    lane.Lane // keys without their finer part
	// A key is kept if its priority reaches the bar, which rises.
	kept []piece.Mark
	bar  float64
	// heaviest has the keys with the most rows, in order, whatever their lots.
	heaviest []piece.Mark
	// trial has the first rows that the Map gave or, if they are folded afterwards, some that are drawn from the result.
	trial *lane.Block
	// The next row to be drawn is skip rows on, and gap is the mean between two.
	random    *rand.Rand
	skip, gap int
}

func newSampler(side int, f form) *sampler {
	return &sampler{form: f, side: side, most: maxMarks, trial: f.newKeyedBlock(), random: rand.New(rand.NewPCG(0, 0))}
}

func marksFor(tight float64) int { return int(min(max(tight/bytesPerMark, minMarks), maxMarks)) }

func lotOf(hash uint64) uint32 { return uint32(hash >> 32) }

// try takes rows before they are sorted. The first in key order would be no fair sample.
func (s *sampler) try(b *lane.Block) {
	if s.folds == nil {
		s.trial.Append(b, 0, min(b.Rows, trialRows-s.trial.Rows))
	}
}

// expect says how much memory the rows take. Their piece will be no larger, so a small map need not rank a thousand keys.
func (s *sampler) expect(size int) { s.most = marksFor(float64(size)) }

// draw takes folded rows at random, and drops half of the trial whenever that is full.
func (s *sampler) draw(b *lane.Block) {
	for ; s.skip < b.Rows; s.skip += 1 + s.random.IntN(2*s.gap+1) {
		if s.trial.Append(b, s.skip, s.skip+1); s.trial.Rows < trialRows*3/2 {
			continue
		}
		var rows []int32
		for row := range int32(s.trial.Rows) {
			if s.random.IntN(2) == 0 {
				rows = append(rows, row)
			}
		}
		half := s.newKeyedBlock()
		half.Gather(s.trial, rows)
		s.trial, s.gap = half, 2*s.gap+1
	}
	s.skip -= b.Rows
}

// add takes the next rows in key order.
func (s *sampler) add(b *lane.Block) {
	if s.folds != nil {
		s.draw(b)
	}
	keys := keysOf(b)
	if s.finer != nil {
		keys = &s.plain
		keys.SetKeys(b, s.key)
	}
	key, rows := s.last, s.lastRows
	for row := range b.Rows {
		if next := keys.At(row); !bytes.Equal(next, key) {
			s.count(key, rows)
			key, rows = next, 0
		}
		rows++
	}
	s.last, s.lastRows, s.rows = append(s.last[:0], key...), rows, s.rows+int64(b.Rows)
}

func (s *sampler) count(key []byte, rows int64) {
	if rows == 0 {
		return
	}
	s.keys++
	lot := lotOf(lane.Hash(key))
	mark := func() piece.Mark {
		return piece.Mark{Key: bytes.Clone(key[:min(len(key), maxMarkKey)]), Side: s.side, Lot: lot, Rows: rows}
	}
	if float64(rows) >= s.bar*(float64(lot)+1) {
		if s.kept = append(s.kept, mark()); len(s.kept) >= 2*s.most {
			s.trim(s.most)
		}
	}
	if rows < piece.LeastHeavy {
		return
	}
	at := len(s.heaviest)
	for at > 0 && s.heaviest[at-1].Rows < rows {
		at--
	}
	if at < piece.MostHeavy {
		s.heaviest = slices.Insert(s.heaviest[:min(len(s.heaviest), piece.MostHeavy-1)], at, mark())
	}
}

func priority(m piece.Mark) float64 { return float64(m.Rows) / (float64(m.Lot) + 1) }

// trim keeps the best n keys, the best first.
func (s *sampler) trim(n int) {
	slices.SortFunc(s.kept, func(a, b piece.Mark) int {
		if order := cmp.Compare(uint64(b.Rows)*(uint64(a.Lot)+1), uint64(a.Rows)*(uint64(b.Lot)+1)); order != 0 {
			return order
		}
		return bytes.Compare(a.Key, b.Key)
	})
	if len(s.kept) > n {
		s.kept, s.bar = s.kept[:n], priority(s.kept[n])
	}
}

// codeTrial gives the bytes a row that the trial takes as a piece, and counts its keys.
func (s *sampler) codeTrial() (rowBytes float64, keys int) {
	if s.finer != nil {
		keysOf(s.trial).SetKeys(s.trial, s.key)
	}
	rows, some := new(lane.Sorter).Sort(s.trial), s.newBlock()
	some.Gather(rows.Block, rows.Order)
	for _, tied := range rows.Tied {
		if !tied {
			keys++
		}
	}
	return float64(len(lane.Encode(nil, some, lane.Tight))) / float64(some.Rows), keys
}

func (s *sampler) finish() (marks []piece.Mark, tight int64) {
	if s.count(s.last, s.lastRows); s.rows == 0 {
		return nil, 0
	}
	rowBytes, trialKeys := s.codeTrial()
	// Each doubling of the keys halves the gaps between them, and saves a bit a key.
	saved := math.Log2(max(float64(s.keys)/float64(trialKeys), 1)) / 8 * float64(s.keys) / float64(s.rows)
	tight = int64(math.Ceil(max(rowBytes-saved, rowBytes/2) * float64(s.rows)))
	s.trim(marksFor(float64(tight)))
	for _, m := range s.heaviest {
		if m.Heavy = !slices.ContainsFunc(s.kept, func(k piece.Mark) bool { return bytes.Equal(k.Key, m.Key) }); m.Heavy {
			s.kept = append(s.kept, m)
		}
	}
	return s.kept, tight
}
