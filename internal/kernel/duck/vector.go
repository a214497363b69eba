package duck

import (
	"unsafe"

	c "github.com/duckdb/duckdb-go-bindings"
)

// A vector is a view of DuckDB's memory for one column of a chunk.
type vector struct {
	handle   c.Vector
	data     unsafe.Pointer
	validity unsafe.Pointer // nil if there is no NULL
}

func view(handle c.Vector) vector {
	return vector{handle, c.VectorGetData(handle), c.VectorGetValidity(handle)}
}

func (v *vector) word(row int) *uint64 { return (*uint64)(unsafe.Add(v.validity, row/64*8)) }

func (v *vector) valid(row int) bool { return v.validity == nil || *v.word(row)>>(row%64)&1 != 0 }

func (v *vector) strings(n int) []stringT { return unsafe.Slice((*stringT)(v.data), n) }

// maxInlined is the longest string that DuckDB keeps inside its stringT.
const maxInlined = 12

// A stringT is duckdb_string_t: a length, and then either the bytes, or the
// first four and a pointer to all.
type stringT struct {
	length uint32
	body   [maxInlined]byte
}

func (s *stringT) bytes() []byte {
	if s.length <= maxInlined {
		return s.body[:s.length]
	}
	return unsafe.Slice(*(**byte)(unsafe.Pointer(&s.body[4])), s.length)
}

func (s *stringT) address() *uintptr { return (*uintptr)(unsafe.Pointer(&s.body[4])) }

func (v *vector) hasNull(lo, hi int) bool {
	for row := lo; v.validity != nil && row < hi; row++ {
		if *v.word(row) == ^uint64(0) {
			row |= 63
		} else if !v.valid(row) {
			return true
		}
	}
	return false
}

func (v *vector) setNulls(flags []int64) {
	c.VectorEnsureValidityWritable(v.handle)
	v.validity = c.VectorGetValidity(v.handle)
	for row := 0; row < len(flags); row += 64 {
		var nulls uint64
		for i, flag := range flags[row:min(row+64, len(flags))] {
			nulls |= uint64(flag&1) << (i & 63)
		}
		*v.word(row) &^= nulls
	}
}
