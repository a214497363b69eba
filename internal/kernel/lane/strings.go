package lane

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/klauspost/compress/zstd"
)

// The ways to code strings.
const (
	asText = iota
	asPattern
	asList
)

// The ways to compress text.
const (
	uncompressed = iota
	byZstd
	byBWT
)

// trialRows are coded both as text and as a pattern, to choose between them.
const trialRows = 1024

var (
	squeezer = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true),
			zstd.WithWindowSize(1<<20), zstd.WithAllLitEntropyCompression(true))
		return e // it fails only on a bad option
	})
	expander = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBytes))
		return d
	})
)

func (m *model) putStrings(l *Lane) {
	if !m.plain && m.putList(l) {
		return
	}
	lengths := l.lengths(make([]int64, 0, m.rows))
	if slices.Max(lengths) <= maxPattern && m.suitsPattern(l) {
		m.out = append(m.out, asPattern)
		m.putPattern(l, lengths)
	} else {
		m.out = append(m.out, asText)
		m.putText(l)
	}
}

func (m *model) putList(l *Lane) bool {
	entries, places := makeList(m.rows, func(row int) string {
		s := l.At(row)
		return unsafe.String(unsafe.SliceData(s), len(s)) // the lane outlives the list
	})
	if entries == nil {
		return false
	}
	var list Lane
	for _, entry := range entries {
		list.Data = append(list.Data, entry...)
		list.End()
	}
	m.out = appendCount(append(m.out, asList), len(entries))
	m.apart(len(entries)).putStrings(&list)
	m.plain = true
	m.putInts(places)
	m.plain = false
	return true
}

func (m *model) suitsPattern(l *Lane) bool {
	some := &Lane{Ends: l.Ends[:min(m.rows, max(m.rows/16, trialRows/4), trialRows)], Data: l.Data}
	start, dense := len(m.out), m.dense
	m.dense = false // on so few rows it would cost more than it tells
	m.alone(len(some.Ends)).putPattern(some, some.lengths(nil))
	middle := len(m.out)
	m.alone(len(some.Ends)).putText(some)
	patterned, text := middle-start, len(m.out)-middle
	m.out, m.dense = m.out[:start], dense
	return patterned < text
}

func sharedPrefix(a, b []byte) (n int) {
	most := min(len(a), len(b))
	// A word may reach beyond the strings, into the rest of their lane.
	for a, b = a[:cap(a)], b[:cap(b)]; n < most && n+8 <= min(len(a), len(b)); n += 8 {
		if differing := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differing != 0 {
			return min(n+bits.TrailingZeros64(differing)/8, most)
		}
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return min(n, most)
}

// putText leaves out of sorted strings what each shares with the one before, and
// gives zstd the rest. Where no string has a zero byte, that ends each, since a
// word's end is easier to guess than its length.
func (m *model) putText(l *Lane) {
	data := l.Data[:l.Start(m.rows)]
	ended, falls := bytes.IndexByte(data, 0) < 0, 0
	for row := 1; row < min(m.rows, trialRows); row++ {
		falls += int(bit(bytes.Compare(l.At(row-1), l.At(row)) > 0))
	}
	sorted := 4*falls < min(m.rows, trialRows)
	shared, lengths, text := make([]int64, m.rows), make([]int64, m.rows), make([]byte, 0, len(data)+m.rows)
	for row := range m.rows {
		s := l.At(row)
		if sorted && row > 0 {
			shared[row] = int64(sharedPrefix(s, l.At(row-1)))
		}
		if text = append(text, s[shared[row]:]...); ended {
			text = append(text, 0)
		} else {
			lengths[row] = int64(len(s)) - shared[row]
		}
	}
	m.out = append(m.out, bit(ended))
	m.putInts(shared)
	m.putInts(lengths)
	way, best := byte(uncompressed), text
	if squeezed := squeezer().EncodeAll(text, nil); len(squeezed) < len(text) {
		way, best = byZstd, squeezed
	}
	// What zstd can hardly shrink is compressed or random already.
	if m.dense && len(best) >= leastDense && len(best) < len(text)*7/10 {
		if condensed, err := condense(text); err == nil && len(condensed) < len(best) {
			way, best = byBWT, condensed
		}
	}
	m.out = appendSized(append(m.out, way), best)
}

func (m *model) getStrings(l *Lane) {
	switch way := m.in.byte(); {
	case way == asText:
		m.getText(l)
	case way == asPattern:
		m.getPattern(l)
	case way == asList && !m.plain:
		var list Lane
		if m.apart(m.in.count(m.rows)).getStrings(&list); m.in.bad {
			return
		}
		for _, place := range m.getPlaces(len(list.Ends)) {
			if l.Add(list.At(int(place))); len(l.Data) > maxBytes {
				m.in.fail()
				return
			}
		}
	default:
		m.in.fail()
	}
}

func (m *model) getText(l *Lane) {
	ended, shared, lengths := m.in.byte() == 1, m.getAll(), m.getAll()
	way, text := m.in.byte(), &cursor{rest: m.in.sized()}
	var err error
	switch way {
	case byZstd:
		text.rest, err = expander().DecodeAll(text.rest, nil)
	case byBWT:
		text.rest, err = dilute(text.rest)
	}
	if err != nil || way > byBWT {
		text.fail()
	}
	var before []byte
	for row := range m.rows {
		length := int(lengths[row])
		if ended {
			length = bytes.IndexByte(text.rest, 0)
		}
		rest := text.bytes(length)
		if text.bytes(int(bit(ended))); text.bad || uint64(shared[row]) > uint64(len(before)) || len(l.Data) > maxBytes {
			m.in.fail()
			return
		}
		l.Data = append(l.Data, before[:shared[row]]...)
		l.Add(rest)
		before = l.At(row)
	}
}
