package duck

/*
#include <stdint.h>
#include <stdlib.h>

extern void braidBind(void *);
extern void braidInit(void *);
extern void braidScan(void *, void *);
extern void braidRelease(void *);
*/
import "C"

import (
	"fmt"
	"runtime/cgo"
	"unsafe"

	c "github.com/duckdb/duckdb-go-bindings"

	"braid/internal/kernel/lane"
)

// ChunkRows is the most rows that DuckDB takes at once.
const ChunkRows = 2048

// A Source is rows for SQL to read, in columns named c0, c1, ...
type Source struct {
	Types []*Type
	Rows  int64
	// Open starts a pass over the rows; SQL may make several at once. Only the
	// wanted lanes need be there. The function that it returns gives nil at the
	// end, and may reuse its block.
	Open func(wanted []bool) func() (*lane.Block, error)
}

// Scan is the SQL for the i'th source of a statement.
func Scan(i int) string { return fmt.Sprintf("braid_rows(%d)", i) }

// A pass is one reading of a source.
type pass struct {
	source  *Source
	columns []int // that the query uses
	first   []int // lane of each of the source's columns
	next    func() (*lane.Block, error)
	block   *lane.Block
	row     int
}

func (db *DB) registerScan() {
	f, index := c.CreateTableFunction(), c.CreateLogicalType(c.TypeBigInt)
	defer c.DestroyTableFunction(&f)
	defer c.DestroyLogicalType(&index)
	c.TableFunctionSetName(f, "braid_rows")
	c.TableFunctionAddParameter(f, index)
	c.TableFunctionSetExtraInfo(f, hold(db), C.braidRelease)
	c.TableFunctionSetBind(f, C.braidBind)
	c.TableFunctionSetInit(f, C.braidInit)
	c.TableFunctionSetFunction(f, C.braidScan)
	c.TableFunctionSupportsProjectionPushdown(f, true)
	c.RegisterTableFunction(db.conn, f)
}

// hold lets C keep a Go value, until it calls braidRelease.
func hold(value any) unsafe.Pointer {
	cell := C.malloc(C.sizeof_uintptr_t)
	*(*cgo.Handle)(cell) = cgo.NewHandle(value)
	return cell
}

func held[T any](cell unsafe.Pointer) T { return (*cgo.Handle)(cell).Value().(T) }

//export braidRelease
func braidRelease(cell unsafe.Pointer) {
	(*cgo.Handle)(cell).Delete()
	C.free(cell)
}

//export braidBind
func braidBind(pointer unsafe.Pointer) {
	info := c.BindInfo{Ptr: pointer}
	db, parameter := held[*DB](c.BindGetExtraInfo(info)), c.BindGetParameter(info, 0)
	defer c.DestroyValue(&parameter)
	index := c.GetInt64(parameter)
	if index < 0 || index >= int64(len(db.sources)) {
		c.BindSetError(info, "no such rows")
		return
	}
	source := db.sources[index]
	for i, t := range source.Types {
		c.BindAddResultColumn(info, fmt.Sprint("c", i), t.handle)
	}
	c.BindSetCardinality(info, c.IdxT(source.Rows), true)
	c.BindSetBindData(info, hold(source), C.braidRelease)
}

//export braidInit
func braidInit(pointer unsafe.Pointer) {
	info := c.InitInfo{Ptr: pointer}
	p := &pass{source: held[*Source](c.InitGetBindData(info)), first: []int{0}, block: new(lane.Block)}
	for i, t := range p.source.Types {
		p.first = append(p.first, p.first[i]+len(t.kinds))
	}
	wanted := make([]bool, p.first[len(p.source.Types)])
	for i := range c.InitGetColumnCount(info) {
		// A query that uses no column asks for one that is not there.
		if column := uint64(c.InitGetColumnIndex(info, i)); column < uint64(len(p.source.Types)) {
			p.columns = append(p.columns, int(column))
			for l := p.first[column]; l < p.first[column+1]; l++ {
				wanted[l] = true
			}
		}
	}
	p.next = p.source.Open(wanted)
	c.InitSetInitData(info, hold(p), C.braidRelease)
}

//export braidScan
func braidScan(pointer, chunk unsafe.Pointer) {
	info := c.FunctionInfo{Ptr: pointer}
	if err := held[*pass](c.FunctionGetInitData(info)).fill(c.DataChunk{Ptr: chunk}); err != nil {
		held[*DB](c.FunctionGetExtraInfo(info)).failure = err
		c.FunctionSetError(info, err.Error())
	}
}

func (p *pass) fill(chunk c.DataChunk) (err error) {
	for p.block != nil && p.row == p.block.Rows {
		if p.block, err = p.next(); err != nil {
			return err
		}
		p.row = 0
	}
	if p.block == nil {
		c.DataChunkSetSize(chunk, 0)
		return nil
	}
	n := min(ChunkRows, p.block.Rows-p.row)
	for i, column := range p.columns {
		vector := c.DataChunkGetVector(chunk, c.IdxT(i))
		if err := p.source.Types[column].fill(vector, p.row, n, p.block.Lanes[p.first[column]:]); err != nil {
			return err
		}
	}
	p.row += n
	c.DataChunkSetSize(chunk, c.IdxT(n))
	return nil
}
