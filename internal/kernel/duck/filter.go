package duck

/*
extern void braidTest(void *, void *, void *);
extern void braidRelease(void *);
*/
import "C"

import (
	"unsafe"

	c "github.com/duckdb/duckdb-go-bindings"

	"braid/internal/base/piece"
)

// A Filter says of each hash whether it may be in some set. It must accept any values, since a NULL's is arbitrary.
type Filter interface {
	Test(hashes []uint64, found []bool)
}

// registerFilter defines piece.InFilter, which asks one of db.Filters.
func (db *DB) registerFilter() {
	f := c.CreateScalarFunction()
	defer c.DestroyScalarFunction(&f)
	name, hash, found := c.CreateLogicalType(c.TypeVarchar), c.CreateLogicalType(c.TypeBigInt), c.CreateLogicalType(c.TypeBoolean)
	db.handles = append(db.handles, name, hash, found)
	c.ScalarFunctionSetName(f, piece.InFilter)
	c.ScalarFunctionAddParameter(f, name)
	c.ScalarFunctionAddParameter(f, hash)
	c.ScalarFunctionSetReturnType(f, found)
	c.ScalarFunctionSetExtraInfo(f, hold(db), C.braidRelease)
	c.ScalarFunctionSetFunction(f, C.braidTest)
	c.RegisterScalarFunction(db.conn, f)
}

//export braidTest
func braidTest(pointer, chunk, result unsafe.Pointer) {
	info, rows := c.FunctionInfo{Ptr: pointer}, c.DataChunk{Ptr: chunk}
	n := int(c.DataChunkGetSize(rows))
	if n == 0 {
		return
	}
	names, hashes := view(c.DataChunkGetVector(rows, 0)), view(c.DataChunkGetVector(rows, 1))
	var filter Filter
	if names.valid(0) { // the name is a constant
		filter = held[*DB](c.ScalarFunctionGetExtraInfo(info)).Filters[string(names.strings(n)[0].bytes())]
	}
	if filter == nil {
		c.ScalarFunctionSetError(info, "no such filter")
		return
	}
	filter.Test(unsafe.Slice((*uint64)(hashes.data), n), unsafe.Slice((*bool)(c.VectorGetData(c.Vector{Ptr: result})), n))
}
