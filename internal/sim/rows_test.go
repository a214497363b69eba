package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"braid/internal/base/piece"
)

// header is the bytes of a file without rows.
const header = 300

// A row is a toy. Its value is a hash of all that went into it, or a sum of such
// hashes, so any row lost, doubled or taken from another run shows in the answer.
type row struct {
	key   uint32
	side  int
	value uint64
	coins coins
}

// Coins are the tosses that a row descends from. A stage whose reruns differ
// tosses a coin for each unit of its input.
type coins struct{ heads, tails uint64 }

func (c coins) and(d coins) coins { return coins{c.heads | d.heads, c.tails | d.tails} }

func (r row) Key() piece.Key { return binary.BigEndian.AppendUint32(nil, r.key) }

func mix(values ...uint64) (h uint64) {
	for _, v := range values {
		h = (h ^ v + 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
		h = (h ^ h>>29) * 0x94d049bb133111eb
		h ^= h >> 32
	}
	return h
}

func fingerprint(rows []row) (sum piece.Fingerprint) {
	for _, r := range rows {
		sum += piece.Fingerprint(mix(uint64(r.key), uint64(r.side), r.value))
	}
	return sum
}

func compareRows(a, b row) int {
	return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.side, b.side), cmp.Compare(a.value, b.value))
}

// combine sorts rows in place, and adds up those of one key and side.
func combine(rows []row) []row {
	slices.SortFunc(rows, compareRows)
	sums := rows[:0]
	for _, r := range rows {
		if last := len(sums) - 1; last >= 0 && sums[last].key == r.key && sums[last].side == r.side {
			sums[last].value, sums[last].coins = sums[last].value+r.value, sums[last].coins.and(r.coins)
		} else {
			sums = append(sums, r)
		}
	}
	return sums
}

// within returns the sorted rows that lie in a range.
func within(rows []row, keys piece.Range) []row {
	find := func(key piece.Key, open int) int {
		if len(key) == 0 {
			return open
		}
		i, _ := slices.BinarySearchFunc(rows, key, func(r row, k piece.Key) int { return bytes.Compare(r.Key(), k) })
		return i
	}
	return rows[find(keys.From, 0):find(keys.Before, len(rows))]
}

// A content is what the trial knows to be in a file.
type content struct {
	piece.File
	rows []row
}

// write makes a file. As with real ones, equal rows give equal hashes, so all
// empty files are one; but the same rows with another salt are another file.
func (w *trial) write(rows []row, rowBytes float64, salt uint64) *content {
	file := piece.File{Size: header + int64(float64(len(rows))*rowBytes)}
	sum := mix(salt, uint64(file.Size))
	for _, r := range rows {
		sum = mix(sum, uint64(r.key), uint64(r.side), r.value, r.coins.heads, r.coins.tails)
	}
	binary.BigEndian.PutUint64(file.Hash[:], sum)
	if w.files[file.Hash] == nil {
		w.files[file.Hash] = &content{file, rows}
	}
	return w.files[file.Hash]
}
