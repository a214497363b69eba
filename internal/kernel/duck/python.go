package duck

// This file has DuckDB call Python functions, a chunk of rows at a time, with Arrow for both directions.

/*
#include <stdlib.h>

extern void braidPython(void *, void *, void *);
extern void braidRelease(void *);
void *duckdb_schema_from_arrow(void *connection, void *schema, void **converted);
void *duckdb_data_chunk_from_arrow(void *connection, void *array, void *converted, void **chunk);
void duckdb_destroy_arrow_converted_schema(void **converted);
*/
import "C"

import (
	"fmt"
	"strconv"
	"unsafe"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/cdata"
	c "github.com/duckdb/duckdb-go-bindings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// A PythonHandler gives a valid batch of the result's schema, with a row for each row of the arguments.
type PythonHandler func(arguments arrow.RecordBatch) (arrow.RecordBatch, error)

// A PythonBinder gives the handler for a call's first argument, which is an encoded piece.PythonFunction.
type PythonBinder func(function string, arguments, result *arrow.Schema) (PythonHandler, error)

// Python is one instance's functions.
type Python struct {
	db       *DB
	bind     PythonBinder
	declared map[string]bool
	// converter is a connection beside the one that runs the statement.
	converter c.Connection
	options   c.ArrowOptions
	bound     map[string]*boundPython
}

// A boundPython is one function as the running statement calls it.
type boundPython struct {
	handler   PythonHandler
	arguments *arrow.Schema
	types     []c.LogicalType
	result    unsafe.Pointer // DuckDB's reading of the result's schema
}

// AllowPython lets the instance's SQL call Python functions. With a nil binder such SQL can be bound, but not run.
//
// With a binder the functions are volatile, so that DuckDB's optimizer neither copies a call nor makes one ahead of time.
// Without one they are not, since DuckDB would refuse a reference to a call by its alias, which the planner resolves.
func AllowPython(db *DB, bind PythonBinder) {
	db.python = &Python{db: db, bind: bind, declared: map[string]bool{}, bound: map[string]*boundPython{}}
}

// declare registers the names by which a statement calls Python. It passes over a name with no valid type, which DuckDB then does not know.
func (p *Python) declare(texts ...string) {
	for i := 0; p != nil && i < len(texts); i++ {
		for name, result := range piece.PythonResults(texts[i]) {
			if p.declared[name] || !sqltext.IsEnclosed(result) {
				continue
			}
			p.declared[name] = true
			if types, err := p.db.Types([]string{result}); err == nil {
				p.register(name, types[0])
			}
		}
	}
}

func (p *Python) register(name string, result *Type) {
	f := c.CreateScalarFunction()
	defer c.DestroyScalarFunction(&f)
	text, anything := c.CreateLogicalType(c.TypeVarchar), c.CreateLogicalType(c.TypeAny)
	p.db.handles = append(p.db.handles, text, anything)
	c.ScalarFunctionSetName(f, name)
	c.ScalarFunctionAddParameter(f, text)
	c.ScalarFunctionSetVarargs(f, anything)
	c.ScalarFunctionSetReturnType(f, result.handle)
	c.ScalarFunctionSetSpecialHandling(f) // of NULL
	if p.bind != nil {
		c.ScalarFunctionSetVolatile(f)
	}
	c.ScalarFunctionSetExtraInfo(f, hold(p), C.braidRelease)
	c.ScalarFunctionSetFunction(f, C.braidPython)
	c.RegisterScalarFunction(p.db.conn, f)
}

//export braidPython
func braidPython(pointer, chunk, result unsafe.Pointer) {
	info := c.FunctionInfo{Ptr: pointer}
	p := held[*Python](c.ScalarFunctionGetExtraInfo(info))
	if p.bind == nil {
		c.ScalarFunctionSetError(info, "a Python function cannot be called here, where SQL needs a constant")
	} else if err := p.call(c.DataChunk{Ptr: chunk}, c.Vector{Ptr: result}); err != nil {
		p.db.failure = err
		c.ScalarFunctionSetError(info, err.Error())
	}
}

func (p *Python) call(rows c.DataChunk, result c.Vector) error {
	n := c.DataChunkGetSize(rows)
	if n == 0 {
		return nil
	}
	constant := view(c.DataChunkGetVector(rows, 0))
	function := constant.strings(1)[0].bytes()
	f := p.bound[string(function)]
	if f == nil {
		f = new(boundPython)
		p.bound[string(function)] = f
		if err := p.bindTo(f, string(function), rows, result); err != nil {
			return err
		}
	}
	arguments := c.CreateDataChunk(f.types)
	defer c.DestroyDataChunk(&arguments)
	c.DataChunkSetSize(arguments, n)
	for i := range f.types {
		c.VectorReferenceVector(c.DataChunkGetVector(arguments, c.IdxT(i)), c.DataChunkGetVector(rows, c.IdxT(i+1)))
	}
	batch, err := toArrow(p.options, arguments, f.arguments)
	if err != nil {
		return err
	}
	defer batch.Release()
	values, err := f.handler(batch)
	if err != nil {
		return err
	}
	return p.copyFromArrow(values, f.result, result)
}

func (p *Python) bindTo(f *boundPython, function string, rows c.DataChunk, result c.Vector) (err error) {
	if p.converter.Ptr == nil {
		c.Connect(p.db.db, &p.converter)
		c.ConnectionGetArrowOptions(p.converter, &p.options)
	}
	var names []string
	for i := range c.DataChunkGetColumnCount(rows) - 1 {
		f.types, names = append(f.types, c.VectorGetColumnType(c.DataChunkGetVector(rows, i+1))), append(names, strconv.Itoa(int(i)))
	}
	if f.arguments, err = arrowSchema(p.options, names, f.types); err != nil {
		return err
	}
	returned := c.VectorGetColumnType(result)
	defer c.DestroyLogicalType(&returned)
	schema, err := arrowSchema(p.options, []string{"result"}, []c.LogicalType{returned})
	if err != nil {
		return err
	}
	exported := (*cdata.CArrowSchema)(C.calloc(1, C.size_t(unsafe.Sizeof(cdata.CArrowSchema{}))))
	defer C.free(unsafe.Pointer(exported))
	cdata.ExportArrowSchema(schema, exported)
	defer cdata.ReleaseCArrowSchema(exported)
	var converted unsafe.Pointer
	if err := errorOf(C.duckdb_schema_from_arrow(p.converter.Ptr, unsafe.Pointer(exported), &converted)); err != nil {
		return err
	}
	f.result = converted
	f.handler, err = p.bind(function, f.arguments, schema)
	return err
}

// copyFromArrow leaves the result with no reference to the batch, whose memory is Go's.
func (p *Python) copyFromArrow(values arrow.RecordBatch, schema unsafe.Pointer, result c.Vector) error {
	exported := (*cdata.CArrowArray)(C.calloc(1, C.size_t(unsafe.Sizeof(cdata.CArrowArray{}))))
	defer C.free(unsafe.Pointer(exported))
	cdata.ExportArrowRecordBatch(values, exported, nil)
	var chunk c.DataChunk
	if err := errorOf(C.duckdb_data_chunk_from_arrow(p.converter.Ptr, unsafe.Pointer(exported), schema, &chunk.Ptr)); err != nil {
		return fmt.Errorf("take a function's values: %w", err)
	}
	defer c.DestroyDataChunk(&chunk)
	n := c.IdxT(values.NumRows())
	all := c.CreateSelectionVector(n)
	defer c.DestroySelectionVector(&all)
	rows := unsafe.Slice((*uint32)(unsafe.Pointer(c.SelectionVectorGetDataPtr(all))), n)
	for i := range rows {
		rows[i] = uint32(i)
	}
	c.VectorCopySel(c.DataChunkGetVector(chunk, 0), result, all, n, 0, 0)
	return nil
}

// unbind ends a statement.
func (p *Python) unbind() {
	if p == nil {
		return
	}
	for _, f := range p.bound {
		for _, typ := range f.types {
			c.DestroyLogicalType(&typ)
		}
		converted := f.result
		C.duckdb_destroy_arrow_converted_schema(&converted)
	}
	clear(p.bound)
}

func (p *Python) close() {
	if p.unbind(); p != nil && p.converter.Ptr != nil {
		c.DestroyArrowOptions(&p.options)
		c.Disconnect(&p.converter)
	}
}
