// Package sample cuts a stage's keys into groups of about equal bytes.
//
// Every map task samples its whole output, so no stretch of keys can be missed,
// however narrow. A site merges its tasks' samples with Merge, and the driver
// cuts the sites' samples with Cut. All nodes draw the same lot for a key, so
// the samples also show how far combining will shrink the rows, and which
// sites have keys in common. Everything here is an estimate: a bad one costs
// time, never an answer.
package sample

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"braid/internal/base/piece"
)

// A File is what one map task wrote.
type File struct {
	Rows, Bytes int64
	Marks       []piece.Mark
}

// A Side sums up one side of one share.
type Side struct {
	Mapped      int64 // bytes before combining
	Rows, Bytes int64 // after
	// Floor is the priority that a key needed to be marked; 0 if all were.
	Floor float64
	Marks []Mark
}

// A Mark is a sampled key, standing for itself and for keys that were left out.
type Mark struct {
	_     struct{} `cbor:",toarray"`
	Key   piece.Key
	Lot   uint32
	Rows  int64 // its own, once combined
	Bytes int64 // that it stands for; 0 if it was marked only for being heavy
}

// tally gathers one key's marks from several files.
type tally struct {
	piece.Mark       // with the most Rows in any one file
	sum        int64 // Rows in all files
	priority   float64
}

func priority(rows int64, lot uint32) float64 {
	return float64(rows) * (1 << 32) / (float64(lot) + 1)
}

// Merge sums up the files of one of a stage's sides, of which there are so many. If the side
// combines, a key that has one row in each file will have one row in all.
func Merge(files []File, combines bool, sides int) Side {
	side := merge(files, combines, min(mostKeyBytes, 2*mostKeyBytes/sides))
	side.Marks = slices.DeleteFunc(side.Marks, func(m Mark) bool { return m.Bytes == 0 && m.Rows > 1 && !side.isHeavy(m) })
	return side
}

// isHeavy reports whether a key could be this share's part of piece.HotBytes.
func (s Side) isHeavy(m Mark) bool {
	return m.Rows > 1 && float64(m.Rows)*float64(s.Bytes) >= heavyBytes*float64(s.Rows)
}

// merge has room for so many bytes of marks.
func merge(files []File, combines bool, room int) Side {
	var side Side
	var mappedRows int64
	for _, f := range files {
		side.Mapped += f.Bytes
		mappedRows += f.Rows
	}
	if mappedRows == 0 {
		return side
	}
	keys, unlucky, floor := gather(files)
	own := func(t tally) int64 {
		if combines && t.Rows == 1 {
			return 1
		}
		return t.sum
	}
	standsFor := func(t tally, floor float64) float64 { return float64(own(t)) * max(1, floor/float64(t.Rows)) }

	side.Rows = mappedRows
	if combines && len(keys) > 0 {
		var rows float64
		for _, t := range keys {
			rows += standsFor(t, floor)
		}
		side.Rows = min(mappedRows, int64(rows))
	}
	side.Bytes = int64(float64(side.Mapped) * float64(side.Rows) / float64(mappedRows))

	if n := marksFor(side.Bytes, keys, room); len(keys) > n {
		keys, unlucky, floor = keys[:n], append(unlucky, keys[n:]...), priority(keys[n].Rows, keys[n].Lot)
	}
	var total float64
	for _, t := range keys {
		total += standsFor(t, floor)
	}
	side.Floor = floor
	for _, t := range keys {
		share := standsFor(t, floor) / total
		side.Marks = append(side.Marks, Mark{Key: t.Key, Lot: t.Lot, Rows: own(t), Bytes: max(1, int64(share*float64(side.Bytes)))})
	}
	unlucky = slices.DeleteFunc(unlucky, func(t tally) bool { return t.Rows < piece.LeastHeavy })
	slices.SortStableFunc(unlucky, func(a, b tally) int { return cmp.Compare(b.sum, a.sum) })
	for _, t := range unlucky[:min(len(unlucky), piece.MostHeavy)] {
		side.Marks = append(side.Marks, Mark{Key: t.Key, Lot: t.Lot, Rows: t.sum})
	}
	return side
}

// Thin keeps the best n of one file's marks, which are still a sample of it, and the heaviest of the rest.
func Thin(marks []piece.Mark, n int) []piece.Mark {
	if len(marks) <= n {
		return marks
	}
	marks = slices.SortedStableFunc(slices.Values(marks), func(a, b piece.Mark) int {
		return cmp.Compare(priority(b.Rows, b.Lot), priority(a.Rows, a.Lot))
	})
	rest := slices.DeleteFunc(marks[n:], func(m piece.Mark) bool { return m.Rows < piece.LeastHeavy })
	slices.SortStableFunc(rest, func(a, b piece.Mark) int { return cmp.Compare(b.Rows, a.Rows) })
	rest = rest[:min(len(rest), piece.MostHeavy)]
	for i := range rest {
		rest[i].Heavy = true
	}
	return slices.Concat(marks[:n], rest)
}

// marksFor is how many of these keys, from the first, should describe so many bytes.
func marksFor(size int64, keys []tally, room int) (n int) {
	wanted := min(len(keys), int(max(leastMarks, min(size/bytesPerMark, usualMarks), size/(largest/marksPerGroup))))
	for ; n < wanted && room > 0; n++ {
		room -= len(keys[n].Key) + markBytes
	}
	return n
}

// gather lists, best first, the keys that every file holding them must have
// marked, and returns the priority that this took. The other marked keys are unlucky.
func gather(files []File) (keys, unlucky []tally, floor float64) {
	for _, f := range files {
		lowest, rows := math.Inf(1), int64(0)
		for _, m := range f.Marks {
			if !m.Heavy {
				lowest, rows = min(lowest, priority(m.Rows, m.Lot)), rows+m.Rows
			}
		}
		if 0 < rows && rows < f.Rows {
			floor = max(floor, lowest)
		}
	}
	places := map[string]int{}
	for _, f := range files {
		for _, m := range f.Marks {
			at, known := places[string(m.Key)]
			if !known {
				at, places[string(m.Key)], keys = len(keys), len(keys), append(keys, tally{})
			}
			t := &keys[at]
			if t.sum += m.Rows; m.Rows > t.Rows {
				t.Mark, t.priority = m, priority(m.Rows, m.Lot)
			}
		}
	}
	keys = slices.DeleteFunc(keys, func(t tally) bool {
		if t.priority < floor && t.Rows > 1 {
			unlucky = append(unlucky, t)
		}
		return t.priority < floor
	})
	slices.SortFunc(keys, func(a, b tally) int {
		if a.priority != b.priority {
			return cmp.Compare(b.priority, a.priority)
		}
		return bytes.Compare(a.Key, b.Key)
	})
	return keys, unlucky, floor
}
