package parquet

import (
	"encoding/binary"
	"slices"
)

// Parquet's metadata is in Thrift's compact protocol. The numbers of fields and values in this package are those of parquet.thrift.
const (
	typeTrue, typeFalse  = 1, 2
	typeInt32, typeInt64 = 5, 6
	typeBinary, typeList = 8, 9
	typeStruct           = 12
)

// A record is a struct that is being written. The numbers of its fields must rise, by 15 at most.
type record struct {
	bytes []byte
	last  int
}

func (r *record) field(id int, typ byte) *record {
	r.bytes, r.last = append(r.bytes, byte(id-r.last)<<4|typ), id
	return r
}

func (r *record) bool(id int, value bool) *record {
	if value {
		return r.field(id, typeTrue)
	}
	return r.field(id, typeFalse)
}

func (r *record) int32(id, value int) *record { return r.field(id, typeInt32).number(int64(value)) }

func (r *record) int64(id int, value int64) *record { return r.field(id, typeInt64).number(value) }

func (r *record) binary(id int, value []byte) *record { return r.field(id, typeBinary).text(value) }

func (r *record) child(id int, value *record) *record { return r.field(id, typeStruct).element(value) }

// list must be followed by so many calls of number, text or element.
func (r *record) list(id int, of byte, n int) *record {
	if r.field(id, typeList); n < 15 {
		r.bytes = append(r.bytes, byte(n)<<4|of)
	} else {
		r.bytes = binary.AppendUvarint(append(r.bytes, 0xf0|of), uint64(n))
	}
	return r
}

func (r *record) number(value int64) *record {
	r.bytes = binary.AppendVarint(r.bytes, value)
	return r
}

func (r *record) text(value []byte) *record {
	r.bytes = append(binary.AppendUvarint(r.bytes, uint64(len(value))), value...)
	return r
}

func (r *record) element(value *record) *record {
	r.bytes = append(r.bytes, value.end()...)
	return r
}

func (r *record) end() []byte { return append(slices.Clip(r.bytes), 0) }

// only is a union whose member has no fields.
func only(id int) *record { return new(record).child(id, new(record)) }
