package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"braid/api"
)

// partsAtOnce is enough streams to fill a long link, and to use several.
const partsAtOnce = 12

// A Download is an output whose parts have all been fetched into a hidden folder.
//
// The folder outlives a failure, and its name follows from the download's destination, so
// the next try finds it and fetches only what is missing. Nothing in it is trusted: each
// file is named by the hash that it must have, and is checked against that again. So if a
// name has passed to a newer output meanwhile, the two cannot mix. No file there ends in
// .parquet until every part is whole.
type Download struct {
	// Dir is the hidden folder. The caller may write files of its own there.
	Dir string
	// Parts are the files, in the order of their rows.
	Parts []string

	lock *os.File // of Dir, if a later try could find it
}

// Download fetches an output's parts into a hidden folder in near, or in the temporary
// folder if that is empty. An earlier try with the same near and destination is resumed.
// With no destination, nothing is resumed or kept. The caller must call Close.
func (c *Client) Download(ctx context.Context, out *api.Output, near, destination string) (*Download, error) {
	d, err := openDownload(near, destination)
	if err != nil {
		return nil, fmt.Errorf("make a folder for the download: %w", err)
	}
	if err = d.prepare(out); err == nil {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(partsAtOnce)
		for i, path := range d.Parts {
			group.Go(func() error { return c.resumePart(ctx, out, i, path) })
		}
		err = group.Wait()
	}
	if err != nil {
		return nil, d.Close(err)
	}
	return d, nil
}

func openDownload(near, destination string) (*Download, error) {
	if near == "" {
		near = os.TempDir()
	}
	if destination != "" {
		id := sha256.Sum256(fmt.Appendln(nil, os.Geteuid(), destination))
		dir := filepath.Join(near, fmt.Sprintf(".braid-get-%x", id[:8]))
		if lock, ok := claim(dir); ok {
			return &Download{Dir: dir, lock: lock}, nil
		}
	}
	dir, err := os.MkdirTemp(near, ".braid-get-")
	return &Download{Dir: dir}, err
}

// claim makes a folder if it is not there, and locks it. It fails if another download is
// using it, or if someone else has put something under that name, as anyone can in /tmp.
func claim(dir string) (lock *os.File, ok bool) {
	_ = os.Mkdir(dir, 0o700) // opening it shows whether that mattered
	lock, err := os.OpenFile(dir, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return nil, false
	}
	if syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
		// Its last user may have removed it between the opening and the locking.
		locked, err1 := lock.Stat()
		named, err2 := os.Lstat(dir)
		if err1 == nil && err2 == nil && os.SameFile(locked, named) && int(locked.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() {
			return lock, true
		}
	}
	lock.Close()
	return nil, false
}

func (d *Download) partsDir() string { return filepath.Join(d.Dir, "parts") }

func (d *Download) finalName(part int) string {
	return filepath.Join(d.partsDir(), partName(part))
}

func partName(part int) string { return fmt.Sprintf("part-%07d.parquet", part) }

// prepare names the parts, and deletes whatever else an earlier try left.
func (d *Download) prepare(out *api.Output) error {
	wanted := map[string]bool{}
	for i, part := range out.Parts {
		path := filepath.Join(d.Dir, fmt.Sprintf("%07d-%x.partial", i, part.File.Hash))
		d.Parts, wanted[path] = append(d.Parts, path), true
		_ = os.Rename(d.finalName(i), path) // it is there if that try failed after Folder
	}
	entries, err := os.ReadDir(d.Dir)
	for _, entry := range entries {
		if path := filepath.Join(d.Dir, entry.Name()); !wanted[path] {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

// Folder gives the parts their final names, whose order is that of their rows, in a folder
// that holds nothing else. They are synced, so that a power cut cannot leave them hollow.
func (d *Download) Folder() (string, error) {
	var syncing errgroup.Group
	syncing.SetLimit(partsAtOnce)
	for _, path := range d.Parts {
		syncing.Go(func() error { return SyncFile(path) })
	}
	if err := syncing.Wait(); err != nil {
		return "", err
	}
	if err := os.Mkdir(d.partsDir(), 0o777); err != nil { // unlike Dir, it has the usual permissions
		return "", err
	}
	for i, path := range d.Parts {
		if err := os.Rename(path, d.finalName(i)); err != nil {
			return "", err
		}
		d.Parts[i] = d.finalName(i)
	}
	return d.partsDir(), SyncFile(d.partsDir())
}

// Close ends the download, given the outcome of all that it was for. It deletes the
// folder, unless there was a failure after which another try could use it. Then the error
// that it returns says so.
func (d *Download) Close(failure error) error {
	if d.lock != nil {
		defer d.lock.Close()
		if failure != nil && connect.CodeOf(failure) != connect.CodeNotFound && d.holdsBytes() {
			return fmt.Errorf("%w\nwhat has arrived is kept in %s: run the same command again to resume, or delete that folder", failure, d.Dir)
		}
	}
	_ = os.RemoveAll(d.Dir) // the output is safe, or the failure matters more
	return failure
}

func (d *Download) holdsBytes() (found bool) {
	_ = filepath.WalkDir(d.Dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			info, err := entry.Info()
			found = found || err == nil && info.Size() > 0
		}
		return nil
	})
	return found
}

// SyncFile makes a file or a folder survive a power cut.
func SyncFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Sync(); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) { // as some network file systems answer
		return err
	}
	return nil
}
