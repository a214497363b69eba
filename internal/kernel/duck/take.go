package duck

import (
	"slices"
	"unsafe"

	c "github.com/duckdb/duckdb-go-bindings"

	"braid/internal/kernel/lane"
)

// A span says which rows to copy: n of them, starting at from, to arrive at to.
type span struct{ from, n, to int }

type integer interface {
	int8 | int16 | int32 | int64 | uint8 | uint16 | uint32
}

type listEntry struct{ offset, length uint64 }

// take appends rows of a vector to lanes. A NULL's value is zero or empty, so
// equal rows have equal lanes. outer has the flags of the enclosing struct.
func (t *Type) take(handle c.Vector, s span, outer []int64, lanes []lane.Lane) {
	v := view(handle)
	nulls := takeNulls(v, s, outer, &lanes[0])
	switch t.layout {
	case signed, unsigned:
		ints := lanes[1].Extend(s.n)
		t.widen(ints, unsafe.Add(v.data, s.from*t.size))
		blank(ints, nulls)
	case wide:
		low, high := lanes[1].Extend(s.n), lanes[2].Extend(s.n)
		for i, words := range unsafe.Slice((*[2]int64)(v.data), s.from+s.n)[s.from:] {
			low[i], high[i] = words[0], words[1]-words[0]>>63 // high is 0 for all that fits 64 bits
		}
		blank(low, nulls)
		blank(high, nulls)
	case text:
		takeStrings(v.strings(s.from + s.n)[s.from:], nulls, &lanes[1])
	case record:
		lanes = lanes[1:]
		for i, child := range t.children {
			child.take(c.StructVectorGetChild(handle, c.IdxT(i)), s, nulls, lanes)
			lanes = lanes[len(child.kinds):]
		}
	case list, array:
		t.takeLists(v, s, nulls, &lanes[1])
	}
}

func takeStrings(strings []stringT, nulls []int64, l *lane.Lane) {
	l.Reserve(len(strings), 0)
	at, ends := uint32(len(l.Data)), l.Ends[len(l.Ends):len(l.Ends)+len(strings)]
	end := at
	for i := range strings {
		if nulls == nil || nulls[i] == 0 {
			end += strings[i].length
		}
		ends[i] = end
	}
	l.Reserve(0, int(end-at)+maxInlined)
	data := l.Data[:cap(l.Data)]
	for i, end := range ends {
		if end-at <= maxInlined {
			body := strings[i].body // all of it, as that needs no call
			*(*[maxInlined]byte)(data[at:]) = body
		} else {
			copy(data[at:], strings[i].bytes())
		}
		at = end
	}
	l.Ends, l.Data = l.Ends[:len(l.Ends)+len(strings)], data[:end]
}

// takeNulls returns the flags that it appended, or nil if none is set.
func takeNulls(v vector, s span, outer []int64, flags *lane.Lane) []int64 {
	if outer == nil && !v.hasNull(s.from, s.from+s.n) {
		if len(flags.Ints) > 0 {
			flags.Pad(s.to + s.n)
		}
		return nil
	}
	flags.Pad(s.to + s.n)
	nulls := flags.Ints[s.to:]
	copy(nulls, outer)
	for i := range nulls {
		if !v.valid(s.from + i) {
			nulls[i] = 1
		}
	}
	return nulls
}

func blank(ints, nulls []int64) {
	for i, null := range nulls {
		ints[i] &= null - 1
	}
}

func (t *Type) widen(to []int64, from unsafe.Pointer) {
	switch isSigned := t.layout == signed; {
	case t.size == 8:
		copy(to, unsafe.Slice((*int64)(from), len(to)))
	case t.size == 4 && isSigned:
		widen[int32](to, from)
	case t.size == 4:
		widen[uint32](to, from)
	case t.size == 2 && isSigned:
		widen[int16](to, from)
	case t.size == 2:
		widen[uint16](to, from)
	case isSigned:
		widen[int8](to, from)
	default:
		widen[uint8](to, from)
	}
}

func widen[T integer](to []int64, from unsafe.Pointer) {
	for i, value := range unsafe.Slice((*T)(from), len(to)) {
		to[i] = int64(value)
	}
}

func (t *Type) takeLists(v vector, s span, nulls []int64, into *lane.Lane) {
	entries, child := t.entries(v, s)
	lo, hi := ^uint64(0), uint64(0)
	for i, e := range entries {
		if e.length == 0 || nulls != nil && nulls[i] != 0 {
			entries[i].length = 0
		} else {
			lo, hi = min(lo, e.offset), max(hi, e.offset+e.length)
		}
	}
	elements := lane.NewBlock(t.children[0].kinds)
	if lo < hi {
		t.children[0].take(child, span{int(lo), int(hi - lo), 0}, nil, elements.Lanes)
	}
	for _, e := range entries {
		if e.length > 0 {
			into.Data = elements.AppendPacked(into.Data, int(e.offset-lo), int(e.offset-lo+e.length))
		}
		into.End()
	}
}

func (t *Type) entries(v vector, s span) ([]listEntry, c.Vector) {
	if t.layout == list {
		return slices.Clone(unsafe.Slice((*listEntry)(v.data), s.from+s.n)[s.from:]), c.ListVectorGetChild(v.handle)
	}
	entries := make([]listEntry, s.n)
	for i := range entries {
		entries[i] = listEntry{uint64((s.from + i) * t.size), uint64(t.size)}
	}
	return entries, c.ArrayVectorGetChild(v.handle)
}
