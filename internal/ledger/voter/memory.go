package voter

// This file bounds a member's memory. Bbolt follows a damaged page that leads back to itself until memory runs out, and any
// read can meet that page before a check does. Nothing bounds what a sound member needs, so the limit only decides when to look:
// the member is stopped, its pages are checked, and a sound one starts again with twice the limit.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"

	"braid/internal/base/ctxtime"

	"go.etcd.io/bbolt"
)

// A member's first limit is memoryFloor, and memoryPerByte for each byte of its database.
// A sound member used a quarter of that under writes, and three quarters when all its records were read at once (journal/bugs/M734.md).
const memoryFloor, memoryPerByte = 512 << 20, 8

var (
	errOutgrown = errors.New("the member has outgrown its limit on memory")
	errDamaged  = errors.New("the member's memory grew without end")
)

// A memoryLimit is used by one watch at a time.
type memoryLimit struct {
	database  string
	doublings int
}

// watch returns when the context ends, or once it has stopped the child: with errDamaged, or else with errOutgrown.
func (l *memoryLimit) watch(ctx context.Context, child *process) error {
	for ; ctx.Err() == nil; ctxtime.Sleep(ctx, hurry) {
		used := anonymousMemory(child.pid)
		if float64(used) <= math.Ldexp(float64(memoryFloor+memoryPerByte*sizeOf(l.database)), l.doublings) {
			continue
		}
		child.stop() // the check needs a database that does not change
		checked := false
		err := viewDatabase(l.database, func(tx *bbolt.Tx) error { checked = true; return checkPages(tx) })
		if checked && err != nil { // that the file cannot be opened just now is no proof of damage
			return fmt.Errorf("%w: %w", errDamaged, err)
		} else if err == nil {
			l.doublings++
		}
		return errors.Join(fmt.Errorf("%w, with %d MiB", errOutgrown, used>>20), err)
	}
	return ctx.Err()
}

// anonymousMemory leaves out mapped files, such as the database. It is 0 for a process that has ended.
func anonymousMemory(pid int) int64 {
	var size, resident, shared int64
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	_, _ = fmt.Sscan(string(text), &size, &resident, &shared)
	return (resident - shared) * int64(os.Getpagesize())
}

// sizeOf is 0 for a file that is absent.
func sizeOf(path string) int64 {
	if info, err := os.Stat(path); err == nil {
		return info.Size()
	}
	return 0
}
