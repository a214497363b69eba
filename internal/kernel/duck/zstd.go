package duck

// The zstd that DuckDB is built with makes Parquet's pages 4% smaller than Go's fastest level does, in less time.
// DuckDB's C interface does not offer it, so it is called by its C++ names. If those change, braid does not link.

/*
#include <stddef.h>

#define TEXT(x) #x
#define PREFIX(x) TEXT(x)
#define NAMED(name) __asm__(PREFIX(__USER_LABEL_PREFIX__) name)

void *braidZstdNew(void) NAMED("_ZN11duckdb_zstd15ZSTD_createCCtxEv");
size_t braidZstdBound(size_t) NAMED("_ZN11duckdb_zstd18ZSTD_compressBoundEm");
size_t braidZstd(void *, void *, size_t, const void *, size_t, int) NAMED("_ZN11duckdb_zstd17ZSTD_compressCCtxEPNS_11ZSTD_CCtx_sEPvmPKvmi");

static void *newState(void) { return braidZstdNew(); }
static size_t bound(size_t size) { return braidZstdBound(size); }
static size_t compress(void *state, void *to, size_t room, const void *from, size_t size) { return braidZstd(state, to, room, from, size, 1); }
*/
import "C"

import (
	"slices"
	"sync"
	"unsafe"
)

// A process writes one part at a time, so one state does for all.
var zstd struct {
	sync.Mutex
	state unsafe.Pointer
}

// AppendZstd compresses at level 1.
func AppendZstd(out, data []byte) ([]byte, error) {
	zstd.Lock()
	defer zstd.Unlock()
	if zstd.state == nil {
		zstd.state = C.newState()
	}
	room := C.bound(C.size_t(len(data)))
	out = slices.Grow(out, int(room))
	if zstd.state != nil {
		size := C.compress(zstd.state, unsafe.Pointer(unsafe.SliceData(out[len(out):cap(out)])), room, unsafe.Pointer(unsafe.SliceData(data)), C.size_t(len(data)))
		if size <= room { // an error is a very large number
			return out[:len(out)+int(size)], nil
		}
	}
	return nil, Error("Out of Memory Error: cannot compress a page")
}
