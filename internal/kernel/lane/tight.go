package lane

import (
	"slices"
	"sync"
)

// Tight coding turns every lane into series of integers: floats as decimals,
// strings as places in a list or as the digits of a pattern. Each series is
// guessed from the rows and series before it, and what is left over is entropy
// coded. Every choice is made by trying it on a sample of the block.

// A tight is the state of coding or decoding one block.
type tight struct {
	entropyCoder
	out      []byte
	in       *cursor
	numbers  []uint64
	residues []int64
	everyRow []int32 // 0, 1, 2 and so on
	parted   [2][]int32
	dense    bool // text may be coded slowly
}

var tights = sync.Pool{New: func() any { return new(tight) }}

// room lends a buffer until the next call.
func (t *tight) room(n int) []uint64 {
	t.numbers = slices.Grow(t.numbers[:0], n)
	return t.numbers[:n]
}

func (t *tight) release() {
	t.out, t.in = nil, nil
	tights.Put(t)
}

func appendTight(out []byte, b *Block, dense bool) []byte {
	return appendLanes(out, b, dense, func(int) {})
}

// appendLanes tells how long its output is after each lane.
func appendLanes(out []byte, b *Block, dense bool, ended func(size int)) []byte {
	t := tights.Get().(*tight)
	defer t.release()
	t.out, t.dense = out, dense
	m := t.alone(b.Rows)
	for i := range b.Lanes {
		switch l := &b.Lanes[i]; l.Kind {
		case Bytes:
			m.putStrings(l)
		case Float:
			m.putFloats(l.Ints)
		default:
			m.putInts(l.Ints)
		}
		ended(len(t.out))
	}
	return t.out
}

func readTight(c *cursor, b *Block) {
	t := tights.Get().(*tight)
	defer t.release()
	t.in = c
	m := t.alone(b.Rows)
	for i := 0; i < len(b.Lanes) && !c.bad; i++ {
		switch l := &b.Lanes[i]; l.Kind {
		case Bytes:
			m.getStrings(l)
		case Float:
			l.Ints = m.getFloats()
		case Flag:
			l.Ints = m.getInts()
		default:
			l.Ints = m.getAll()
		}
	}
}
