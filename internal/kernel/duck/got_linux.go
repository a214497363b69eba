package duck

/*
#cgo LDFLAGS: -Wl,--wrap=pread -Wl,--wrap=read -Wl,--wrap=pwrite
extern void braidNoteReads(void);
*/
import "C"

import (
	"unsafe"

	"braid/internal/base/readsum"
)

// NoteReads puts the bytes that any DuckDB of this process reads from now on into readsum.Process, before DuckDB sees them.
func NoteReads() { C.braidNoteReads() }

//export braidGot
func braidGot(fd C.int, at C.longlong, buffer unsafe.Pointer, size C.longlong) {
	readsum.Process.Load().Note(int(fd), int64(at), unsafe.Slice((*byte)(buffer), size))
}
