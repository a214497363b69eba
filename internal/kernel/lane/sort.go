package lane

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// maxTieLanes bounds the lanes that part rows of one key. Each saves less than the last.
	maxTieLanes = 3
	// radixBits give a window of rows about a bucket each.
	radixBits = 15
	// fewRows are sorted by insertion.
	fewRows = 32
)

// An item is a row, and eight bytes of what it is sorted by.
type item struct {
	word uint64
	row  int32
	tied bool
}

// A Sorter orders rows by their keys, which are their block's last lane. No key may be the start
// of another, and all must end in the same byte. It keeps its buffers for the next block.
type Sorter struct {
	// BreakTies orders the rows of one key by some other lanes, which makes them cheaper to code
	// tightly. Otherwise they keep their order.
	BreakTies bool
	// Totally has it break them by all lanes, so that the order depends on the rows alone.
	Totally bool

	items, spare      []item
	words, spareWords []uint64
	padded            []byte
	counts            *[2][1 << digitBits]uint32
	order             []int32
	buckets           []int32 // a stack, with those of each pass under way
	tied              []bool
	keys              *Lane
	ties              []*Lane
}

// Sorted is rows of a block in the order of their keys.
type Sorted struct {
	Block *Block
	Order []int32
	// Tied says for each whether it has the key of the one before.
	Tied []bool
}

// Key is that of the i'th row in the order.
func (s Sorted) Key(i int) []byte { return s.Block.Lanes[len(s.Block.Lanes)-1].At(int(s.Order[i])) }

// Split returns the first n rows, and the rest.
func (s Sorted) Split(n int) (first, rest Sorted) {
	return Sorted{s.Block, s.Order[:n], s.Tied[:n]}, Sorted{s.Block, s.Order[n:], s.Tied[n:]}
}

// Sort gives an order that is good until the next call.
func (s *Sorter) Sort(b *Block) Sorted {
	s.keys, s.ties = &b.Lanes[len(b.Lanes)-1], s.ties[:0]
	for i := range b.Lanes[:len(b.Lanes)-1] {
		if l := &b.Lanes[i]; s.BreakTies && len(l.Ints)+len(l.Ends) > 0 {
			s.ties = append(s.ties, l)
		}
	}
	order, tied := resize(&s.order, b.Rows), resize(&s.tied, b.Rows)
	if keys, size := s.evenKeys(); size > 0 {
		s.byWords(keys, size)
	} else {
		for i := range order {
			order[i] = int32(i)
		}
		s.refine(order, tied, false)
	}
	return Sorted{b, order, tied}
}

// shared counts the bytes from an offset on in which all the keys agree.
func (s *Sorter) shared(items []item, offset int) int {
	var common []byte
	for i, it := range items {
		key := s.keys.At(int(it.row))
		if key = key[min(offset, len(key)):]; i == 0 {
			common = key
		} else if common = common[:sharedPrefix(common, key)]; len(common) == 0 {
			break
		}
	}
	return len(common)
}

// Prefix is a string's first eight bytes, as a number in the same order.
func Prefix(s []byte) uint64 {
	if len(s) >= 8 {
		return binary.BigEndian.Uint64(s)
	}
	var word uint64
	for i, b := range s {
		word |= uint64(b) << (56 - 8*i)
	}
	return word
}

// byKey sorts rows whose keys agree before the offset. No key is the start of
// another, and all end alike, so neither a key's last byte nor the zeros after
// it decide anything.
func (s *Sorter) byKey(items []item, offset int) {
	for ; len(items) > 1; offset += 8 {
		var longest int
		var differing uint64
		for i := range items {
			key := s.keys.At(int(items[i].row))
			items[i].word, longest = Prefix(key[min(offset, len(key)):]), max(longest, len(key))
			differing |= items[i].word ^ items[0].word
		}
		more := longest-1 > offset+8
		if differing == 0 && more {
			offset += s.shared(items, offset+8) // a long key that recurs would take many passes
			continue
		}
		s.byWord(items)
		eachRun(items, func(run []item) {
			if more {
				s.byKey(run, offset+8)
				return
			}
			s.breakTies(run)
			for i := range run[1:] {
				run[1+i].tied = true
			}
		})
		return
	}
}

func (s *Sorter) breakTies(items []item) {
	if s.Totally {
		s.byTies(items, s.ties, len(s.ties))
	} else {
		s.byTies(items, s.ties, maxTieLanes)
	}
}

func (s *Sorter) byTies(items []item, lanes []*Lane, most int) {
	for ; len(lanes) > 0 && most > 0; lanes = lanes[1:] {
		l, differing := lanes[0], uint64(0)
		for i := range items {
			if row := int(items[i].row); l.Kind == Bytes {
				items[i].word = Prefix(l.At(row))
			} else {
				items[i].word = uint64(l.Ints[row]) + topBit
			}
			differing |= items[i].word ^ items[0].word
		}
		if differing != 0 {
			s.byWord(items)
			eachRun(items, func(run []item) { s.byTies(run, lanes[1:], most-1) })
			return
		}
	}
	if s.Totally {
		slices.SortFunc(items, s.compareStrings)
	}
}

// compareStrings orders rows that agree in their numbers, and in the first eight bytes of their strings.
func (s *Sorter) compareStrings(a, b item) (order int) {
	for i := 0; i < len(s.ties) && order == 0; i++ {
		if l := s.ties[i]; l.Kind == Bytes {
			order = bytes.Compare(l.At(int(a.row)), l.At(int(b.row)))
		}
	}
	return order
}

// eachRun calls each for the runs of two or more equal words.
func eachRun(items []item, each func([]item)) {
	for lo, hi := 0, 1; lo < len(items); lo, hi = hi, hi+1 {
		for hi < len(items) && items[hi].word == items[lo].word {
			hi++
		}
		if hi-lo > 1 {
			each(items[lo:hi])
		}
	}
}

// byWord is a stable radix sort, from the highest bit that differs.
func (s *Sorter) byWord(items []item) {
	if len(items) <= fewRows {
		insertionSort(items)
		return
	}
	lo, hi := items[0].word, items[0].word
	for _, it := range items {
		lo, hi = min(lo, it.word), max(hi, it.word)
	}
	if lo == hi {
		return
	}
	shift := max(bits.Len64(hi-lo)-min(radixBits, bits.Len(uint(len(items)))), 0)
	below, count := len(s.buckets), int((hi-lo)>>shift)+1
	s.buckets = slices.Grow(s.buckets, count)[:below+count]
	next := s.buckets[below:]
	clear(next)
	for _, it := range items {
		next[(it.word-lo)>>shift]++
	}
	start := int32(0)
	for i, count := range next {
		next[i], start = start, start+count
	}
	for _, it := range items {
		bucket := &next[(it.word-lo)>>shift]
		s.spare[*bucket] = it
		*bucket++
	}
	copy(items, s.spare)
	start = 0
	for _, end := range next {
		if end-start > fewRows && shift > 0 {
			s.byWord(items[start:end])
		}
		start = end
	}
	s.buckets = s.buckets[:below]
	insertionSort(items) // of the small buckets, in one pass
}

func insertionSort(items []item) {
	for i := 1; i < len(items); i++ {
		it, j := items[i], i
		for ; j > 0 && items[j-1].word > it.word; j-- {
			items[j] = items[j-1]
		}
		items[j] = it
	}
}
