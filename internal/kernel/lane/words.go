package lane

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// This file sorts keys that are short or of one length, as those of numbers, times and names are. Few of their bits differ
// within a block. Those bits and the row's number are packed into one word, and the words are sorted by counting,
// which has no branch to mispredict. The order is the very one that sort.go gives.

const (
	// leastWords are worth clearing the counts for.
	leastWords = 128
	// longestSqueezed bounds the bytes of a key that are searched for differing bits.
	longestSqueezed = 64
	// digitBits keeps a pass's counts and the lines that it writes to in the processor's nearest caches.
	digitBits = 11
)

// width is the length of every string, or 0 if they differ.
func (l *Lane) width() int {
	if len(l.Ends) == 0 || int(l.Ends[len(l.Ends)-1]) != len(l.Ends)*int(l.Ends[0]) {
		return 0
	}
	var odd, want uint32
	size := l.Ends[0]
	for _, end := range l.Ends {
		want += size
		odd |= end ^ want
	}
	return int(size) * int(bit(odd == 0))
}

// evenKeys gives the keys one after another at one size, or a size of 0 if they are not to be sorted as words.
// No key is the start of another, so zeros after the shorter ones change no order.
func (s *Sorter) evenKeys() (keys []byte, size int) {
	ends := s.keys.Ends
	if !canSqueeze || len(ends) < leastWords {
		return nil, 0
	} else if size = s.keys.width(); size > 0 && size <= longestSqueezed {
		return s.keys.Data[:len(ends)*size], size
	}
	start := 0
	for _, end := range ends {
		size, start = max(size, int(end)-start), int(end)
	}
	if size > longString {
		return nil, 0
	}
	from := slices.Grow(s.keys.Data[:start], longString)[:start+longString]
	keys, start = resize(&s.padded, len(ends)*size+longString), 0
	for row, end := range ends {
		moveLong(keys[row*size:], from[start:])
		*(*[longString]byte)(keys[row*size+int(end)-start:]), start = [longString]byte{}, int(end)
	}
	return keys[:len(ends)*size], size
}

// byWords fills in the order and the ties.
func (s *Sorter) byWords(keys []byte, size int) {
	rowBits := uint(bits.Len(uint(len(s.order)-1))) & 63
	words, exact := s.pack(keys, size, rowBits)
	s.sortWords(words, resize(&s.spareWords, len(words)), rowBits)
	order, tied, last := s.order[:len(words)], s.tied[:len(words)], ^words[0]>>rowBits
	for i, word := range words {
		order[i], tied[i], last = int32(word&(1<<rowBits-1)), word>>rowBits == last, word>>rowBits
	}
	if exact && len(s.ties) == 0 {
		return
	}
	key := func(i int) []byte { return keys[int(order[i])*size:][:size] }
	for lo, hi := 0, 1; lo < len(order); lo, hi = hi, hi+1 {
		equal := true
		for ; hi < len(order) && tied[hi]; hi++ {
			equal = equal && (exact || bytes.Equal(key(lo), key(hi)))
		}
		if hi-lo > 1 && (!equal || len(s.ties) > 0) {
			s.refine(order[lo:hi], tied[lo:hi], equal)
		}
	}
}

// refine sorts some rows by their whole keys, unless those are known to be equal, and then by the lanes that break ties.
func (s *Sorter) refine(order []int32, tied []bool, equal bool) {
	items := resize(&s.items, len(order))
	for i, row := range order {
		items[i] = item{row: row}
	}
	if resize(&s.spare, len(order)); equal {
		s.breakTies(items)
	} else {
		s.byKey(items, s.shared(items, 0))
	}
	for i, it := range items {
		order[i], tied[i] = it.row, it.tied || equal && i > 0
	}
}

// pack gives each row's word. Exact says that it has all the bits in which keys differ, and not just the first.
func (s *Sorter) pack(keys []byte, size int, rowBits uint) (words []uint64, exact bool) {
	words, exact = resize(&s.words, len(s.order)), true
	clear(words)
	end := len(keys)
	data, room := slices.Grow(keys, 8)[:end+8], 64 // the mask leaves out what lies beyond a key
	for at := 0; at < size && exact; at += 8 {
		mask := differingBits(data[at:at+end-size+8], size) &^ (1<<(8*max(at+8-size, 0)) - 1)
		for bits.OnesCount64(mask) > room {
			mask, exact = mask&(mask-1), false
		}
		if n := bits.OnesCount64(mask); n > 0 {
			squeeze(words, &data[at], size, mask, uint64(n))
			room -= n
		}
	}
	lo, hi := bounds(words)
	dropped := uint(max(bits.Len64(hi-lo)+int(rowBits)-64, 0))
	for i, word := range words {
		words[i] = (word-lo)>>(dropped&63)<<(rowBits&63) | uint64(i)
	}
	return words, exact && dropped == 0
}

// differingBits compares big-endian words that are a stride apart.
//
//go:noinline
func differingBits(data []byte, stride int) (mask uint64) {
	first := binary.LittleEndian.Uint64(data)
	for i := 0; i+8 <= len(data); i += stride {
		mask |= binary.LittleEndian.Uint64(data[i:i+8]) ^ first
	}
	return bits.ReverseBytes64(mask)
}

// sortWords takes words that are in the order of their rows. Two passes sort them by their highest bits, which
// are enough to part most. Then those that agree in these bits are sorted likewise.
func (s *Sorter) sortWords(words, spare []uint64, rowBits uint) {
	lo, hi := bounds(words)
	lo &^= 1<<rowBits - 1
	top := uint(bits.Len64(hi - lo))
	if top <= rowBits {
		return
	}
	digit := min(digitBits, uint(bits.Len(uint(len(words))))/2+4, (top-rowBits+1)/2) & 15
	shift := (max(top, rowBits+2*digit) - 2*digit) & 63
	s.countTwice(words, spare, lo, shift, digit)
	for i := 1; i < len(words) && shift > rowBits; i++ {
		if words[i-1] <= words[i] {
			continue
		}
		start, bucket := i-1, (words[i]-lo)>>shift
		for start > 0 && (words[start-1]-lo)>>shift == bucket {
			start--
		}
		for i < len(words) && (words[i]-lo)>>shift == bucket {
			i++
		}
		if some := words[start:i]; len(some) > fewRows {
			s.sortWords(some, spare, rowBits)
		} else {
			insertWords(some)
		}
	}
}

// countTwice is a stable sort by two digits of each word's distance from lo.
func (s *Sorter) countTwice(words, spare []uint64, lo uint64, shift, digit uint) {
	if s.counts == nil {
		s.counts = new([2][1 << digitBits]uint32)
	}
	low, high, mask := &s.counts[0], &s.counts[1], uint64(1<<digit-1)&(1<<digitBits-1)
	spare, shift, digit = spare[:len(words)], shift&63, digit&63
	clear(low[:mask+1])
	clear(high[:mask+1])
	for _, word := range words {
		both := (word - lo) >> shift
		low[both&mask]++
		high[both>>digit&mask]++
	}
	var lows, highs uint32
	for i := range mask + 1 {
		low[i], lows = lows, lows+low[i]
		high[i], highs = highs, highs+high[i]
	}
	deal(spare, words, low, lo, shift, mask)
	deal(words, spare, high, lo, shift+digit, mask)
}

func deal(to, from []uint64, next *[1 << digitBits]uint32, lo uint64, shift uint, mask uint64) {
	mask &= 1<<digitBits - 1
	for _, word := range from {
		place := &next[(word-lo)>>(shift&63)&mask]
		to[*place] = word
		*place++
	}
}

func insertWords(words []uint64) {
	for i, word := range words {
		for ; i > 0 && words[i-1] > word; i-- {
			words[i] = words[i-1]
		}
		words[i] = word
	}
}
