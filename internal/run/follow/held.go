package follow

// This file lets a follower go on after a bad file. The copies of that file's partition stay in their batch's folder, and its jobs wait as
// after any failed load. That batch is tried again when the follower starts, and when one of its copies has changed.

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"braid/internal/base/codec"
	"braid/internal/run/load"
)

// These files lie in a batch's folder, beside the folders of copies. The first marks a batch that is held.
const heldMark, originalsFile = "held", "originals"

func isHeld(batch string) bool {
	_, err := os.Stat(filepath.Join(batch, heldMark))
	return err == nil
}

// hold deletes the copies that have been loaded, so that no later try brings them back after a drop.
func (f *follower) hold(batch string, copies []string, failure error, left []string) error {
	for _, path := range copies {
		if !slices.Contains(left, path) {
			if err := os.Remove(path); err != nil {
				return err
			}
		}
	}
	f.Warn(failure.Error() + "\nthe follower goes on, and keeps its copies of those rows in " + batch + "; correct or delete the bad one there")
	if isHeld(batch) {
		return nil
	}
	return create(filepath.Join(batch, heldMark), func(io.Writer) error { return nil })
}

// retryHeld loads the held batches that this run has not tried as they are now.
func (f *follower) retryHeld(ctx context.Context) error {
	entries, err := os.ReadDir(f.State)
	for _, entry := range entries {
		if batch := filepath.Join(f.State, entry.Name()); err == nil && isHeld(batch) && f.tried[batch] != stampOf(batch) {
			err = f.loadBatch(ctx, batch)
		}
	}
	return err
}

// stampOf changes with any of a batch's files.
func stampOf(batch string) (sum uint64) {
	_ = filepath.WalkDir(batch, func(_ string, entry fs.DirEntry, err error) error { // a load of the batch would meet any error again
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				sum += (&file{Found: load.Found{Info: info}}).stamp()
			}
		}
		return nil
	})
	return sum
}

// saveOriginals notes where a batch's copies are from, by their paths.
func saveOriginals(batch string, originals map[string]load.Original) error {
	body, err := codec.Canonical.Marshal(originals)
	if err != nil {
		return err
	}
	return create(filepath.Join(batch, originalsFile), func(to io.Writer) error {
		_, err := to.Write(body)
		return err
	})
}

func readOriginals(batch string) (originals map[string]load.Original, _ error) {
	body, err := os.ReadFile(filepath.Join(batch, originalsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	err = codec.Canonical.Unmarshal(body, &originals)
	return originals, err
}
