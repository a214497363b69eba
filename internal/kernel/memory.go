package kernel

import (
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"braid/internal/kernel/lane"
)

// exitMemory is the status of a child that found itself far over its limit.
const exitMemory = 97

// memorySlack keeps a very small limit from failing tasks that would spill.
const memorySlack = 512 << 20

// allocators have DuckDB and the C library keep freed pages for the next task.
// Taking them from the system afresh was a tenth of the kernel's time.
var allocators = []string{
	"DUCKDB_JE_MALLOC_CONF=dirty_decay_ms:10000,muzzy_decay_ms:0",
	"GLIBC_TUNABLES=glibc.malloc.mmap_threshold=33554432:glibc.malloc.trim_threshold=67108864:glibc.malloc.top_pad=4194304",
}

// duckMemory is DuckDB's share of a slot. The rest is for lanes, and for what
// DuckDB does not count.
func duckMemory(slot int64) int64 { return max(slot/2, slot-400<<20, 64<<20) }

// runBytes is how much a sorter may hold, whatever DuckDB takes.
func runBytes(slot int64) int { return int(min(max(slot/16, 8<<20), 128<<20)) }

// moreRunBytes is what a sorter that holds so much may take of the memory that DuckDB has left. DuckDB has built its hash
// tables by the time that it gives rows. If a later branch of a UNION builds more, the cap keeps the task within guardMemory's limit.
func moreRunBytes(slot int64, held int) int {
	used := privateMemory()
	if used == 0 {
		return 0
	}
	return int(max(min(slot*3/4-used+int64(lane.Spare()), min(slot/2, 1<<30)-int64(held)), 0))
}

// mergeBytes is how much a merge holds of all its runs. It is enough for the pieces of seven sites.
func mergeBytes(slot int64) int { return int(min(max(slot/8, 64<<20), 256<<20)) }

// tuneCollector returns memory that must be kept alive. Untouched, it takes no
// pages, but it makes Go keep one task's pages for the next.
func tuneCollector(slot int64) []byte {
	ballast := make([]byte, min(slot/16, 48<<20))
	debug.SetMemoryLimit(max(slot/4, 96<<20) + int64(len(ballast)))
	debug.SetGCPercent(100)
	return ballast
}

// guardMemory ends the process if it grows far past its limit before stop is
// called. DuckDB's own limit does not cover single huge values.
func guardMemory(slot int64) (stop func()) {
	return guard(func() {
		if lane.Spare() > 0 && privateMemory() > slot*3/4 {
			lane.FreeSpare()
		}
		if privateMemory() > slot+slot/4+memorySlack {
			os.Exit(exitMemory)
		}
	})
}

// guard runs a check ten times a second, until stop is called.
func guard(check func()) (stop func()) {
	done, ticks := make(chan struct{}), time.NewTicker(100*time.Millisecond)
	go func() {
		defer ticks.Stop()
		for {
			select {
			case <-done:
				return
			case <-ticks.C:
				check()
			}
		}
	}()
	return func() { close(done) }
}

// privateMemory is 0 where there is no /proc.
func privateMemory() int64 {
	var size, resident, shared int64
	text, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(text), &size, &resident, &shared)
	return (resident - shared) * int64(os.Getpagesize())
}
