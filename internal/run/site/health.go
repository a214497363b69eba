package site

// A node whose disk or processes have failed still answers its lead, and would keep its tasks and its links for ever.
// So it tries both itself, and stands aside while either fails. That costs time and never data.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/kernel"
	"braid/internal/mesh"
)

const (
	badDisk  mesh.Trouble = "disk"
	badTasks mesh.Trouble = "tasks"

	probeFile = "probe"
	// stillbornLimit is how many children in a row must die at birth.
	stillbornLimit = 3
)

// A DiskWatch writes and syncs a small file every few seconds. It counts beats, not time, so a
// node that was itself paused or starved does not blame its disk.
type DiskWatch struct {
	probe func() error
	node  interface {
		StandAside(mesh.Trouble, string)
		SetAiling(bool)
		AllAil(context.Context) bool
		CanBeSpared(context.Context) bool
	}
}

// These are in beats of a second.
const (
	probeEvery = 4
	// A write that has not ended makes the node ail after ailAfter, and stand aside after hungAfter: a disk that is only busy
	// syncs well within that. One that fails at once is given failedAfter, as storage may refuse writes while it changes paths.
	ailAfter, failedAfter, hungAfter = 3, 8, 20
	// sharedAfter is for a trouble that the node's neighbours have too, or a node that has none. No other node could take
	// its work, and to stand aside would end the tasks under way. But in the end the other sites must go on without it.
	sharedAfter = 60
	// A disk is slow while each write takes ailAfter or more. Every job and load that syncs a file there waits for several
	// such writes, so after slowAfter its node stands aside, unless its site cannot spare it.
	slowAfter = 30
	// A node that returns within easedWithin of that was only busy with its own tasks, or is needed. It then bears
	// four times as much, so that the work which it is given does end, until it has had calmFor without a slow write.
	easedWithin, calmFor = 60, 24 * 3600
)

// WatchDisk tries the disk that has a folder.
func WatchDisk(m *mesh.Mesh, dir string) DiskWatch {
	return DiskWatch{node: m, probe: func() error { return probeDisk(filepath.Join(dir, probeFile)) }}
}

// probeDisk passes a disk that is only full: its lead spares it already, and its files must stay readable.
func probeDisk(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		_, err = f.WriteString("braid rewrites this file to see that the disk works\n")
		err = cmp.Or(err, f.Sync(), f.Close())
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return nil
	}
	return err
}

// Run watches until the context ends. It does not wait for a write that hangs.
func (w DiskWatch) Run(ctx context.Context) {
	ended := make(chan error, 1)
	var failure error
	writing, began, troubled, aside := false, 0, 0, false
	slow := slowness{patience: slowAfter}
	for beats := 0; ctx.Err() == nil; beats++ {
		if !writing && (troubled > 0 || slow.spell > 0 || beats%probeEvery == 0) {
			writing, began = true, beats
			go func() { ended <- w.probe() }()
		}
		ctxtime.Sleep(ctx, time.Second)
		select {
		case failure = <-ended:
			writing = false
			if failure == nil {
				slow.note(beats, beats-began, func() bool { return w.node.CanBeSpared(ctx) })
			}
		default:
		}
		if troubled++; !writing && failure == nil {
			troubled, aside = 0, false
		}
		why, due := fmt.Sprintf("its disk has not finished a write for %d s; look at the disk, or replace it", troubled), hungAfter
		if failure != nil {
			why, due = fmt.Sprintf("its disk refuses writes (%v); look at the disk, or replace it", failure), failedAfter
		}
		w.node.SetAiling(troubled >= ailAfter || slow.spell > 0)
		if aside = aside || troubled >= sharedAfter || troubled >= due && !w.node.AllAil(ctx); !aside {
			why = slow.why
		}
		w.node.StandAside(badDisk, why)
	}
}

// A slowness judges the writes that do end.
type slowness struct {
	spell    int // the beats that the latest slow writes in a row took
	patience int
	// slowAt is the beat of the last slow write, and leftAt that at which the node last stood aside.
	slowAt, leftAt int
	why            string // empty unless it stands aside
	// needed says that it could not be spared when it last asked. It returns only when told so twice, since its own leaving unsettles the site.
	needed bool
}

// note takes a write that has ended in this beat, and had lasted so many whole ones.
func (s *slowness) note(beat, took int, canBeSpared func() bool) {
	if took < ailAfter {
		if s.serve(beat); beat-s.slowAt > calmFor {
			s.patience = slowAfter
		}
		return
	}
	// One long stall is not slowness, and has limits of its own.
	switch s.spell, s.slowAt = s.spell+min(took, slowAfter/3), beat; {
	case s.spell < s.patience:
	case canBeSpared():
		if s.needed = false; s.why == "" {
			s.leftAt = beat
		}
		s.why = fmt.Sprintf("its disk takes %d s for one small write, and its neighbours' disks do not; look at the disk, or replace it", took)
	case s.why != "" && s.needed:
		s.serve(beat)
		s.spell = 1 // it still ails
	default:
		s.needed = true
	}
}

// serve ends a spell.
func (s *slowness) serve(beat int) {
	if s.why != "" && beat-s.leftAt < easedWithin {
		s.patience *= 4
	}
	s.spell, s.why = 0, ""
}

// canRunTasks reports whether a task's crash is its own doing.
func (w *Worker) canRunTasks(ctx context.Context) bool {
	if kernel.ClassOf(w.pool.Check(ctx)) != kernel.Crash {
		return true
	}
	w.stillborn.Store(true)
	return false
}

// WatchTasks has the node stand aside while it cannot start a task's process, as when its machine is out of memory
// or of process ids. Being always idle, it would otherwise be given every task that waits. And if it leads, no job of its site could be planned.
func (w *Worker) WatchTasks(ctx context.Context) {
	for failed := 0; ctx.Err() == nil; ctxtime.Sleep(ctx, time.Second) {
		if doubted := w.stillborn.Swap(false) || w.pool.LostChild(); !doubted && failed == 0 {
			continue
		}
		if err := w.pool.Check(ctx); kernel.ClassOf(err) != kernel.Crash {
			failed = 0
			w.mesh.StandAside(badTasks, "")
		} else if failed++; failed >= stillbornLimit {
			w.mesh.StandAside(badTasks, fmt.Sprintf("it cannot start a task (%.200v); look at its machine's memory and limits", err))
		}
	}
}
