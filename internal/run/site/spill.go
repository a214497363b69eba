package site

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/kernel"
)

// leastSpill, in bytes, is what a task may write by default however little room its
// node has. A disk that cannot take so much is full, which is no fault of the job's.
const leastSpill = 64 << 20

// errGaveWay ends a task that is tried again later, at no cost to its job.
var errGaveWay = errors.New("the task was stopped to leave the disk to a larger one")

// An overLimit ends a task, and with it the job.
type overLimit struct{ reason string }

func (e overLimit) Error() string { return e.reason }

// A spillGuard keeps a node's running tasks from filling its disk.
//
// A task's limit goes by the node's room: the bytes that would be free if no job
// ran. Slices, and other jobs' scratch and tasks, do not lessen that, so whether a job fails
// does not depend on what runs beside it. By default a task may write half of it.
//
// Several tasks could still fill the disk together, each within its limit, as
// those of an exploding join do. So when they have written more than is left, the
// large ones give way to the largest, which then either ends or meets its limit.
// A paused task does neither, so it is never the largest, and is evicted instead.
type spillGuard struct {
	node  piece.Node
	slots int
	// space gives the bytes that are free, and those that finished scratch files and slices take.
	space func() (free, scratch int64)

	mu      sync.Mutex
	written map[*lead.Task]int64 // by task under way
	paused  map[*lead.Task]bool
}

// judge takes what a task has written so far. It says why the task must stop, or
// else how many more bytes it can write before it should be judged again.
func (g *spillGuard) judge(t *lead.Task, written int64, paused bool) (headroom int64, err error) {
	free, scratch := g.space()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.written[t], g.paused[t] = written, paused
	var together, largest int64
	for task, bytes := range g.written {
		if together += bytes; !g.paused[task] {
			largest = max(largest, bytes)
		}
	}
	room := free + scratch + together
	inTheWay := together > free && written > room/int64(4*g.slots)
	limit := cmp.Or(t.Allowance.Limit(piece.Spill), max(leastSpill, room/2))
	// Whatever was asked for, a task that needs more than this would only find the disk full, on every node and for ever.
	most := max(leastSpill, room/10*9)
	usage := func() string {
		return fmt.Sprintf("a %v of %q on %s had written %s from %s of input", t.Op, t.Stage.Title, g.node, piece.Spill.Format(written), piece.Spill.Format(t.Bytes()))
	}
	switch {
	case written > limit:
		return 0, overLimit{t.Allowance.Exceeded(piece.Spill, limit, usage(), "half of that node's room for jobs")}
	case written > most:
		return 0, overLimit{fmt.Sprintf("it needs more spill than a disk holds: %s, and that node has room for %s. No --%s can help; if the job is right, give the nodes larger disks",
			usage(), piece.Spill.Format(room), piece.Spill.Flag())}
	case inTheWay && paused:
		return 0, kernel.ErrEvicted
	case inTheWay && written < largest:
		return 0, errGaveWay
	}
	return min(limit-written, most-written, free/int64(2*g.slots)), nil
}

// forget ends the watch on a task.
func (g *spillGuard) forget(t *lead.Task) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.written, t)
	delete(g.paused, t)
}
