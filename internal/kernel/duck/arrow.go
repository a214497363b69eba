package duck

// The bindings have these calls only under a build tag, which everyone who builds braid would have to pass.

/*
#include <stdint.h>
#include <stdlib.h>

void *duckdb_to_arrow_schema(void *options, void **types, char **names, uint64_t columns, void *schema);
void *duckdb_data_chunk_to_arrow(void *options, void *chunk, void *array);
*/
import "C"

import (
	"unsafe"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/cdata"
	c "github.com/duckdb/duckdb-go-bindings"
)

// ArrowSchema gives the types that DuckDB has in Arrow for one or more columns.
func ArrowSchema(db *DB, names []string, types []*Type) (*arrow.Schema, error) {
	var options c.ArrowOptions
	c.ConnectionGetArrowOptions(db.conn, &options)
	defer c.DestroyArrowOptions(&options)
	handles := make([]c.LogicalType, len(types))
	for i, t := range types {
		handles[i] = t.handle
	}
	return arrowSchema(options, names, handles)
}

func arrowSchema(options c.ArrowOptions, names []string, types []c.LogicalType) (*arrow.Schema, error) {
	handles, texts := make([]unsafe.Pointer, len(types)), make([]*C.char, len(types))
	for i, t := range types {
		handles[i], texts[i] = t.Ptr, C.CString(names[i])
		defer C.free(unsafe.Pointer(texts[i]))
	}
	schema := C.calloc(1, C.size_t(unsafe.Sizeof(cdata.CArrowSchema{})))
	defer C.free(schema)
	if err := errorOf(C.duckdb_to_arrow_schema(options.Ptr, &handles[0], &texts[0], C.uint64_t(len(types)), schema)); err != nil {
		return nil, err
	}
	return cdata.ImportCArrowSchema((*cdata.CArrowSchema)(schema)) // which releases it
}

// StreamArrow runs a query that has the schema, and calls each for every chunk of rows. Each must release the batch.
func StreamArrow(db *DB, sql string, schema *arrow.Schema, each func(arrow.RecordBatch) error) error {
	var options c.ArrowOptions
	c.ConnectionGetArrowOptions(db.conn, &options)
	defer c.DestroyArrowOptions(&options)
	return db.stream(sql, nil, func(chunk c.DataChunk) error {
		batch, err := toArrow(options, chunk, schema)
		if err != nil {
			return err
		}
		return each(batch)
	})
}

func toArrow(options c.ArrowOptions, chunk c.DataChunk, schema *arrow.Schema) (arrow.RecordBatch, error) {
	rows := C.calloc(1, C.size_t(unsafe.Sizeof(cdata.CArrowArray{})))
	defer C.free(rows)
	if err := errorOf(C.duckdb_data_chunk_to_arrow(options.Ptr, chunk.Ptr, rows)); err != nil {
		return nil, err
	}
	return cdata.ImportCRecordBatchWithSchema((*cdata.CArrowArray)(rows), schema)
}

func errorOf(handle unsafe.Pointer) error {
	data := c.ErrorData{Ptr: handle}
	defer c.DestroyErrorData(&data)
	if c.ErrorDataHasError(data) {
		return Error(c.ErrorDataMessage(data))
	}
	return nil
}
