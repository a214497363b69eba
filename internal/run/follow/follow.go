// Package follow keeps loading what appears in some folders: new files, and new lines of text files, through any log rotation.
//
// Each round copies what is new into a batch folder of its own, and records in the same step how far it has read each file.
// Then it loads that folder as any other. A load is safe to repeat, so after a crash the follower only has to load the batch again.
// Every row therefore counts once. See journal/following.md.
package follow

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"braid/client"
	"braid/internal/base/ctxtime"
	"braid/internal/run/load"
)

// A Config says what to follow.
type Config struct {
	// Spec has the folders as its Paths. Its Append applies only to the files that are there at the first start.
	load.Spec
	// State is the follower's own folder, which must outlast it.
	State string
	// Every is the time between two looks.
	Every time.Duration
	// Load loads one batch.
	Load func(context.Context, load.Spec) error
	// Warn is told of troubles that the follower outlasts.
	Warn func(string)
}

// A follower is one run of the command.
type follower struct {
	Config
	state state
	// now stands in for the clock in tests.
	now    func() time.Time
	warned map[string]bool
	// tried has the stamp that each held batch had when it last failed.
	tried map[string]uint64
}

// Run follows until the context ends, which is no error, or until a file cannot be loaded that would hold all of the table.
func Run(ctx context.Context, c Config) error {
	f, unlock, err := open(c)
	if err != nil {
		return err
	}
	defer unlock()
	for ctx.Err() == nil {
		began := time.Now()
		more, err := f.step(ctx)
		if client.IsUnavailable(err) || errors.Is(err, errMoved) {
			c.Warn("will try again: " + err.Error())
		} else if err != nil && ctx.Err() == nil {
			return err
		}
		if !more {
			ctxtime.Sleep(ctx, c.Every-time.Since(began))
		}
	}
	return nil
}

// step loads the last batch if that is still there, and else makes and loads the next. It reports whether more is waiting.
func (f *follower) step(ctx context.Context) (more bool, err error) {
	if err := f.retryHeld(ctx); err != nil {
		return false, err
	}
	last := f.batchFolder(f.state.Batch)
	if _, err := os.Stat(last); err == nil && !isHeld(last) {
		err = f.loadBatch(ctx, last)
		return err == nil, err
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if more, err = f.makeBatch(ctx); err == nil && f.batchFolder(f.state.Batch) != last {
		err = f.loadBatch(ctx, f.batchFolder(f.state.Batch))
	}
	return more && err == nil, err
}

// makeBatch changes the state only once the batch is on disk.
func (f *follower) makeBatch(ctx context.Context) (more bool, _ error) {
	r := &round{follower: f, next: f.state.clone(), folder: f.batchFolder(f.state.Batch + 1), originals: map[string]load.Original{}}
	if err := os.RemoveAll(r.folder); err != nil { // what a crash has left
		return false, err
	}
	if err := r.run(ctx); err != nil {
		return false, err
	}
	if r.next.CaughtUp = r.next.CaughtUp || !r.isFull(); r.files > 0 {
		r.next.Batch++
	}
	if r.files > 0 {
		if err := saveOriginals(r.folder, r.originals); err != nil {
			return false, err
		}
	}
	return r.isFull(), f.save(r.next)
}

// loadBatch takes a batch's new rows as new, whatever they resemble, since the follower has seen them come.
// The files that were there before it first started may have been loaded by someone else, and the site judges those.
func (f *follower) loadBatch(ctx context.Context, batch string) error {
	specs, err := f.specsOf(batch)
	if err != nil {
		return err
	}
	var copies, left []string
	var failures error
	for _, spec := range specs {
		err := f.Load(ctx, spec)
		if held, isHeld := errors.AsType[load.Held](err); isHeld {
			left, failures = append(left, held.Paths...), errors.Join(failures, err)
		} else if err != nil {
			return BatchError{err, batch}
		}
		copies = append(copies, spec.Paths...)
	}
	if failures == nil {
		return os.RemoveAll(batch)
	}
	err = f.hold(batch, copies, failures, left)
	f.tried[batch] = stampOf(batch)
	return err
}

// specsOf gives a batch's loads. The later lines of a file are no duplicate, even if some others were equal.
func (f *follower) specsOf(batch string) (specs []load.Spec, _ error) {
	originals, err := readOriginals(batch)
	if err != nil {
		return nil, err
	}
	for _, kind := range []string{foundFolder, newFolder} {
		whole := f.Spec
		whole.Paths, whole.Text.Exclude, whole.SkipLoaded, whole.Append, whole.Originals = nil, nil, kind == foundFolder, kind == newFolder || f.Append, originals
		later := whole
		later.Text.SkipDuplicates = false
		err := filepath.WalkDir(filepath.Join(batch, kind), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && f.Text.SkipDuplicates && originals[path].LinesBefore > 0 {
				later.Paths = append(later.Paths, path)
			} else if err == nil && !entry.IsDir() {
				whole.Paths = append(whole.Paths, path)
			}
			return err
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		specs = append(specs, whole, later)
	}
	return slices.DeleteFunc(specs, func(spec load.Spec) bool { return len(spec.Paths) == 0 }), nil
}

// A BatchError is the failure of a batch's load.
type BatchError struct {
	Err    error
	Folder string
}

func (e BatchError) Error() string {
	if client.IsUnavailable(e.Err) {
		return e.Err.Error()
	}
	return e.Err.Error() + "\nthe follower loads its copies of the new rows, in " + e.Folder + "; correct or delete the copy there, and start it again"
}

func (e BatchError) Unwrap() error { return e.Err }

func (f *follower) warnOnce(text string) {
	if !f.warned[text] {
		f.warned[text] = true
		f.Warn(text)
	}
}
