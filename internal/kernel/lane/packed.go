package lane

import (
	"encoding/binary"
	"slices"
)

// AppendPacked writes some rows as one string, which is how a list's elements
// fit in one lane. Equal rows give equal strings.
func (b *Block) AppendPacked(out []byte, lo, hi int) []byte {
	out = appendCount(out, hi-lo)
	for i := range b.Lanes {
		l := &b.Lanes[i]
		if l.Kind == Bytes {
			for row := lo; row < hi; row++ {
				out = appendSized(out, l.At(row))
			}
			continue
		}
		if l.Kind == Flag {
			if len(l.Ints) == 0 || !slices.Contains(l.Ints[lo:hi], 1) {
				out = append(out, 0)
				continue
			}
			out = append(out, 1)
		}
		var before int64
		for _, value := range l.Ints[lo:hi] {
			out, before = binary.AppendVarint(out, value-before), value
		}
	}
	return out
}

// Unpack appends the rows that AppendPacked wrote. The empty string has none.
func (b *Block) Unpack(packed []byte) error {
	if len(packed) == 0 {
		return nil
	}
	c := cursor{rest: packed}
	n := c.count(max(len(packed), MaxRows))
	for i := range b.Lanes {
		l := &b.Lanes[i]
		switch {
		case c.bad:
		case l.Kind == Bytes:
			for range n {
				l.Add(c.sized())
			}
		case l.Kind != Flag || c.byte() != 0:
			l.Pad(b.Rows)
			var value int64
			for range n {
				value += c.varint()
				l.Ints = append(l.Ints, value)
			}
		case len(l.Ints) > 0:
			l.Pad(b.Rows + n)
		}
	}
	b.Rows += n
	return c.err()
}

// AppendNulls appends n rows with every flag set.
func (b *Block) AppendNulls(n int) {
	for i := range b.Lanes {
		l := &b.Lanes[i]
		if l.Kind != Bytes {
			l.Pad(b.Rows + n)
		}
		for row := b.Rows; row < b.Rows+n; row++ {
			switch l.Kind {
			case Bytes:
				l.End()
			case Flag:
				l.Ints[row] = 1
			}
		}
	}
	b.Rows += n
}
