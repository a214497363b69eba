package duck

import (
	"fmt"
	"slices"
	"unsafe"

	c "github.com/duckdb/duckdb-go-bindings"

	"braid/internal/kernel/lane"
)

// fill writes n rows of lanes, starting at from, to the start of a vector.
func (t *Type) fill(handle c.Vector, from, n int, lanes []lane.Lane) error {
	if n == 0 {
		return nil
	}
	v := view(handle)
	if flags := lanes[0].Ints; len(flags) > 0 && slices.Contains(flags[from:from+n], 1) {
		v.setNulls(flags[from : from+n])
	}
	switch t.layout {
	case signed, unsigned:
		return t.fillInts(v, lanes[1].Ints[from:from+n])
	case wide:
		words, high := unsafe.Slice((*[2]int64)(v.data), n), lanes[2].Ints[from:from+n]
		for i, low := range lanes[1].Ints[from : from+n] {
			words[i] = [2]int64{low, high[i] + low>>63}
		}
	case text:
		fillStrings(v, from, n, &lanes[1])
	case record:
		lanes = lanes[1:]
		for i, child := range t.children {
			if err := child.fill(c.StructVectorGetChild(handle, c.IdxT(i)), from, n, lanes); err != nil {
				return err
			}
			lanes = lanes[len(child.kinds):]
		}
	case list, array:
		return t.fillLists(v, from, n, &lanes[1])
	}
	return nil
}

func (t *Type) fillInts(v vector, ints []int64) error {
	if t.limit > 0 && (slices.Min(ints) < 0 || slices.Max(ints) >= t.limit) {
		return fmt.Errorf("%w: a value is not of its ENUM", lane.ErrCorrupt)
	}
	switch t.size {
	case 8:
		copy(unsafe.Slice((*int64)(v.data), len(ints)), ints)
	case 4:
		narrow[int32](v.data, ints)
	case 2:
		narrow[int16](v.data, ints)
	default:
		narrow[int8](v.data, ints)
	}
	return nil
}

func narrow[T integer](to unsafe.Pointer, from []int64) {
	values := unsafe.Slice((*T)(to), len(from))
	for i, value := range from {
		values[i] = T(value)
	}
}

// fillStrings hands the vector all its bytes as one string, in one call, and
// then points each row into that.
func fillStrings(v vector, from, n int, l *lane.Lane) {
	base := l.Start(from)
	all := l.Data[base:l.Ends[from+n-1]]
	strings := v.strings(n)
	if len(all) == 0 {
		clear(strings)
		return
	}
	var heap uintptr
	if len(all) > maxInlined {
		c.UnsafeVectorAssignStringElementLen(v.handle, 0, all)
		heap = *strings[0].address()
	}
	start := uint32(0)
	for i, end := range l.Ends[from : from+n] {
		s := &strings[i]
		*s = stringT{length: end - base - start}
		if s.length <= maxInlined {
			copy(s.body[:], all[start:end-base])
		} else {
			*(*[4]byte)(s.body[:]) = [4]byte(all[start:])
			*s.address() = heap + uintptr(start)
		}
		start = end - base
	}
}

func (t *Type) fillLists(v vector, from, n int, l *lane.Lane) error {
	elements := lane.NewBlock(t.children[0].kinds)
	entries := make([]listEntry, n)
	for i := range entries {
		before := elements.Rows
		if err := elements.Unpack(l.At(from + i)); err != nil {
			return err
		}
		if t.layout == array && elements.Rows == before {
			elements.AppendNulls(t.size)
		}
		entries[i] = listEntry{uint64(before), uint64(elements.Rows - before)}
	}
	if t.layout == array {
		if elements.Rows != n*t.size {
			return fmt.Errorf("%w: an array has the wrong length", lane.ErrCorrupt)
		}
		return t.children[0].fill(c.ArrayVectorGetChild(v.handle), 0, elements.Rows, elements.Lanes)
	}
	copy(unsafe.Slice((*listEntry)(v.data), n), entries)
	if c.ListVectorReserve(v.handle, c.IdxT(elements.Rows)) == c.StateError {
		return Error("Out of Memory Error: the lists are too long")
	}
	c.ListVectorSetSize(v.handle, c.IdxT(elements.Rows))
	return t.children[0].fill(c.ListVectorGetChild(v.handle), 0, elements.Rows, elements.Lanes)
}
