package lane

import (
	"sync"
	"syscall"
	"time"
)

const (
	// arenaChunk is mapped at once. Only the pages that are touched take memory.
	arenaChunk = 32 << 20
	// spareFor is how long chunks wait for another arena. DuckDB's allocator keeps its pages as long.
	spareFor = 10 * time.Second
)

// An Arena is memory outside Go's heap. The collector does not double its goal for it, and it
// can be given back at once, so a sorter may use memory that DuckDB needs in the very next task.
type Arena struct {
	chunks [][]byte
	free   []byte // of the last
}

// spare has the chunks that arenas have released. In a virtual machine, a fresh page can cost more than sorting the rows on it.
var spare struct {
	sync.Mutex
	chunks [][]byte
	expiry *time.Timer
}

// room gives at least so many bytes. The caller takes what it has used off the start of free.
func (a *Arena) room(size int) (_ []byte, err error) {
	if len(a.free) < size {
		if a.free, err = newChunk(size); err != nil {
			return nil, err
		}
		a.chunks = append(a.chunks, a.free)
	}
	return a.free, nil
}

func newChunk(size int) (chunk []byte, err error) {
	spare.Lock()
	defer spare.Unlock()
	if last := len(spare.chunks) - 1; last >= 0 && len(spare.chunks[last]) >= size {
		chunk, spare.chunks = spare.chunks[last], spare.chunks[:last]
	} else if chunk, err = syscall.Mmap(-1, 0, max(size, arenaChunk), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE); err == nil {
		askForHugePages(chunk)
	}
	return chunk, err
}

// Release ends the life of all that the arena keeps.
func (a *Arena) Release() {
	if a.chunks == nil {
		return
	}
	spare.Lock()
	defer spare.Unlock()
	if spare.expiry != nil {
		spare.expiry.Stop()
	}
	spare.chunks, spare.expiry, *a = append(spare.chunks, a.chunks...), time.AfterFunc(spareFor, FreeSpare), Arena{}
}

// Spare is the most bytes that released arenas still take.
func Spare() (size int) {
	spare.Lock()
	defer spare.Unlock()
	for _, chunk := range spare.chunks {
		size += len(chunk)
	}
	return size
}

// FreeSpare gives those back to the system.
func FreeSpare() {
	spare.Lock()
	defer spare.Unlock()
	for _, chunk := range spare.chunks {
		_ = syscall.Munmap(chunk) // it fails only for what Mmap did not give
	}
	spare.chunks = nil
}
