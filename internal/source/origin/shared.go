package origin

// This file lets a node read a file that a loader has found in a shared folder.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"braid/internal/base/piece"
)

// stampedBytes are read at each end of a file, which has Parquet's footer or a compressed file's checksum.
const stampedBytes = 4 << 10

// Stamp tells whether two machines have opened the very same file, in the same version, without either
// reading it all. No copy has another file's inode and time of last change to the nanosecond,
// and any write moves that time. The bytes at its ends guard against a file system with coarse or made-up times.
func Stamp(file *os.File) (string, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return "", err
	}
	ends := sha256.New()
	for _, offset := range []int64{0, max(0, stat.Size-stampedBytes)} {
		if _, err := io.Copy(ends, io.NewSectionReader(file, offset, stampedBytes)); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("%d %d@%d %x", stat.Ino, stat.Size, stat.Ctim.Nano(), ends.Sum(nil)[:16]), nil
}

// Folders lists the shared folders.
func (p *Places) Folders() (tops []string) {
	for top, place := range p.byTop {
		if _, ok := place.(folder); ok {
			tops = append(tops, top)
		}
	}
	slices.Sort(tops)
	return tops
}

// InAny reports whether a clean, absolute path lies in one of the folders.
func InAny(name string, folders []string) bool {
	return slices.ContainsFunc(folders, func(top string) bool { return within(name, top) })
}

// ErrOtherFile means that a node does not see a loader's file under its path.
var ErrOtherFile = errors.New("it is not the file that the loader sees: it has changed, or the folder is not the same one here")

// FetchShared copies a file of a shared folder to a new local path, if it has the stamp both before and after.
// It refuses whatever a listing of the file's folder would pass over or refuse, and so reads no file that could not be attached.
func (p *Places) FetchShared(ctx context.Context, name, stamp string, hidden func(string) bool, to string) (piece.File, error) {
	place, err := p.find(name)
	if err != nil {
		return piece.File{}, err
	}
	top, isFolder := place.(folder)
	if !isFolder || name != path.Clean(name) || hidden(path.Base(name)) {
		return piece.File{}, fmt.Errorf("%s %w: it is not the plain name of a visible file in a shared folder", name, ErrRefused)
	}
	return fetch(ctx, name, to, func(ctx context.Context, w io.Writer) error {
		// A mount that hangs holds its reader until it is back, whatever the context says. The copy is closed by then.
		done := make(chan error, 1)
		go func() { done <- top.readStamped(name, stamp, w) }()
		select {
		case err := <-done:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

func (f folder) readStamped(name, stamp string, to io.Writer) error {
	root, err := os.OpenRoot(string(f))
	if err != nil {
		return err
	}
	defer root.Close()
	file, _, err := openFile(root, f.relative(name))
	if errors.Is(err, fs.ErrNotExist) {
		return ErrOtherFile
	} else if err != nil {
		return err
	}
	defer file.Close()
	opened, err := file.Stat()
	if err != nil {
		return err
	}
	if named, err := root.Lstat(f.relative(name)); err != nil || !os.SameFile(named, opened) || !opened.Mode().IsRegular() {
		return fmt.Errorf("it %w: it is a link or a device", ErrRefused)
	}
	var tables TableGuard
	if err := errors.Join(tables.checkWithLinks(path.Dir(name)), checkStamp(file, stamp)); err != nil {
		return err
	}
	if _, err := io.Copy(to, file); err != nil {
		return err
	}
	return checkStamp(file, stamp)
}

func checkStamp(file *os.File, want string) error {
	stamp, err := Stamp(file)
	if err == nil && stamp != want {
		return ErrOtherFile
	}
	return err
}
