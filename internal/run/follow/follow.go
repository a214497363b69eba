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
}

// Run follows until the context ends, which is no error, or until a file cannot be loaded.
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
	if _, err := os.Stat(f.batchFolder(f.state.Batch)); err == nil {
		err = f.loadBatch(ctx)
		return err == nil, err
	} else if !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if more, err = f.makeBatch(ctx); err == nil {
		err = f.loadBatch(ctx)
	}
	return more && err == nil, err
}

// makeBatch changes the state only once the batch is on disk.
func (f *follower) makeBatch(ctx context.Context) (more bool, _ error) {
	r := &round{follower: f, next: f.state.clone(), folder: f.batchFolder(f.state.Batch + 1)}
	if err := os.RemoveAll(r.folder); err != nil { // what a crash has left
		return false, err
	}
	if err := r.run(ctx); err != nil {
		return false, err
	}
	if r.next.CaughtUp = r.next.CaughtUp || !r.isFull(); r.files > 0 {
		r.next.Batch++
	}
	return r.isFull(), f.save(r.next)
}

// loadBatch takes a batch's new rows as new, whatever they resemble, since the follower has seen them come.
// The files that were there before it first started may have been loaded by someone else, and the site judges those.
func (f *follower) loadBatch(ctx context.Context) error {
	batch := f.batchFolder(f.state.Batch)
	for _, kind := range []string{foundFolder, newFolder} {
		spec := f.Spec
		spec.Paths, spec.Text.Exclude, spec.SkipLoaded, spec.Append = nil, nil, kind == foundFolder, kind == newFolder || f.Append
		err := filepath.WalkDir(filepath.Join(batch, kind), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				spec.Paths = append(spec.Paths, path)
			}
			return err
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if len(spec.Paths) > 0 {
			if err := f.Load(ctx, spec); err != nil {
				return BatchError{err, batch}
			}
		}
	}
	return os.RemoveAll(batch)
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
