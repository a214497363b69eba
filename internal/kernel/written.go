package kernel

import (
	"context"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"
)

const (
	// fastestWrite, in bytes a second, is more than one thread writes. It says how
	// long a task can be left alone before it could have used up its headroom.
	fastestWrite = 2 << 30
	// Looks at a task's files are this far apart: most tasks end before the first,
	// and on a disk of any real size they come once a second.
	soonestLook, latestLook = 20 * time.Millisecond, time.Second
)

// A Guard is told, again and again while a task runs and once when it has succeeded,
// how many bytes the task has on the disk. An error stops the task at once, and is
// what Run returns. Otherwise it gives the bytes that may be added before the next call.
type Guard func(written int64) (headroom int64, err error)

// guarded has the child do a task under its Guard. The files are measured from
// outside, so it does not matter who writes them, or whether the child still answers.
func (c *child) guarded(ctx context.Context, req request) (*reply, error) {
	t := req.Task
	if t.Guard == nil {
		return c.call(ctx, req, nil)
	}
	fetched := bytesUnder(t.Dir) // inputs that are read in place
	look := func() (int64, error) { return t.Guard(max(0, bytesUnder(t.Dir)+bytesUnder(c.dir)-fetched)) }
	watched, stop := context.WithCancel(ctx)
	verdict := make(chan error, 1)
	go func() {
		defer stop()
		verdict <- keepLooking(watched, look)
	}()
	rep, err := c.call(watched, req, nil)
	stop()
	if stopped := <-verdict; stopped != nil {
		return nil, stopped
	}
	if err == nil {
		_, err = look()
	}
	return rep, err
}

// keepLooking returns the first error, or nil once the context ends.
func keepLooking(ctx context.Context, look func() (headroom int64, err error)) error {
	for pause := soonestLook; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pause):
		}
		headroom, err := look()
		if err != nil {
			return err
		}
		pause = max(soonestLook, time.Duration(min(float64(headroom)/fastestWrite*float64(time.Second), float64(latestLook))))
	}
}

// bytesUnder sums the files in a folder, but for those with a second name, which are links to inputs.
func bytesUnder(dir string) (bytes int64) {
	// Files come and go meanwhile, so errors are expected, and mean nothing.
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Sys().(*syscall.Stat_t).Nlink == 1 {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}
