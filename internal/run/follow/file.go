package follow

// This file reads one followed file.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"braid/internal/base/fileformat"
	"braid/internal/run/load"
)

const (
	// window is how many of a stream's first and last bytes have a hash of their own.
	window = 4 << 10
	// mostRehashed is the size from which a file that only grows is known by those two, and is not read again in each round.
	mostRehashed = 16 << 20
	// settleFor is how long a file that nobody has open must have been unchanged to count as finished.
	settleFor = 2 * time.Second
)

// errMoved ends a round that a rotation has overtaken. The next one finds the file again.
var errMoved = errors.New("a file was rotated while it was read")

// A file is as a search has found it. Nothing beyond that size is read.
type file struct {
	load.Found
	// place is that of its stream, or -1.
	place int
	// head has its first window, once that has been read.
	head []byte
	// linesBefore counts the lines that its copy lacks, once that has been made.
	linesBefore int64

	// The rest is set by inspect.
	id         uint64
	compressed bool
	// finished says that its writer is done, as far as can be told. isDoubtful says that the system would not say who has it open.
	finished, isDoubtful bool
}

// rotation matches what logrotate adds to a name: a number or a date.
var rotation = regexp.MustCompile(`[.-][0-9][0-9_-]*$`)

// unrotated gives the name that says a file's format, such as scans.csv for scans.csv.2.gz.
func unrotated(path string) string {
	if plain := rotation.ReplaceAllString(fileformat.UncompressedName(path), ""); fileformat.ByName(plain) != "" {
		return plain
	}
	return path
}

// plainName is for a copy, which is never compressed.
func (f *file) plainName() string {
	name := filepath.Base(unrotated(f.Path))
	if f.Format.IsText() {
		return fileformat.UncompressedName(name)
	}
	return name
}

func (f *file) stem() string {
	stem, _, _ := strings.Cut(filepath.Base(f.Path), ".")
	return stem
}

func (f *file) stat() *syscall.Stat_t { return f.Info.Sys().(*syscall.Stat_t) }

func (f *file) inode() [2]uint64 { return [2]uint64{f.stat().Dev, f.stat().Ino} }

func (f *file) changed() time.Time { return time.Unix(f.stat().Ctim.Unix()) }

// stamp is never 0.
func (f *file) stamp() uint64 {
	return xxh3.HashString(fmt.Sprintln(f.stat().Ino, f.Info.Size(), f.changed().UnixNano())) | 1
}

// isReadable reports whether a part of the file means anything. Only plain text can be read while it is written.
func (f *file) isReadable() bool { return f.finished || f.Format.IsText() && !f.compressed }

// with opens the file, unless another has taken its path.
func (f *file) with(use func(*os.File) error) error {
	opened, err := os.Open(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return errMoved
	} else if err != nil {
		return err
	}
	defer opened.Close()
	isAsFound := func() bool {
		now, err := opened.Stat()
		return err == nil && os.SameFile(now, f.Info) && now.Size() >= f.Info.Size()
	}
	if !isAsFound() {
		return errMoved
	}
	if err = use(opened); !isAsFound() {
		return errMoved
	}
	return err
}

// inspect finds out whether the file is still being written. A lease shows that for the user's own files on a local disk. Any other
// must have been left alone for longer and, if it is text, which may end anywhere, must have been renamed since.
func (f *file) inspect(now time.Time) error {
	return f.with(func(opened *os.File) error {
		var born unix.Statx_t
		_ = unix.Statx(int(opened.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &born) // without that time, the inode has to do
		f.id = xxh3.HashString(fmt.Sprintln(f.stat().Ino, born.Btime))
		if f.Format.IsText() {
			_, f.compressed, _ = fileformat.Decompress(f.Path, opened) // an error comes again when it is read
		}
		_, err := unix.FcntlInt(opened.Fd(), unix.F_SETLEASE, unix.F_RDLCK) // closing gives it back
		latest, _ := opened.Stat()
		switch quiet := now.Sub(f.changed()); {
		case latest == nil || latest.Size() != f.Info.Size():
		case err == nil:
			f.finished = quiet >= settleFor
		case errors.Is(err, unix.EAGAIN) && !isRemote(opened):
		default:
			f.isDoubtful = true
			f.finished = quiet >= copyWithin && (!f.Format.IsText() || f.compressed || f.changed().After(f.Info.ModTime()))
		}
		return nil
	})
}

// isRemote reports whether a file is on a server, which refuses a lease just as a writer would.
func isRemote(opened *os.File) bool {
	var system unix.Statfs_t
	if unix.Fstatfs(int(opened.Fd()), &system) != nil {
		return true
	}
	kind := uint32(system.Type)
	return kind == unix.NFS_SUPER_MAGIC || kind == unix.CIFS_SUPER_MAGIC || kind == unix.SMB2_SUPER_MAGIC
}

// read gives the file's bytes from an offset on, once decompressed.
func (f *file) read(offset int64, use func(io.Reader) error) error {
	return f.with(func(opened *os.File) error {
		whole := io.NewSectionReader(opened, 0, f.Info.Size())
		if f.Format.IsText() && f.Info.Size() > 0 {
			plain, compressed, err := fileformat.Decompress(f.Path, whole)
			if compressed && err == nil {
				if _, err = io.CopyN(io.Discard, plain, offset); err == nil || err == io.EOF {
					err = use(plain)
				}
			}
			if err != nil {
				return fmt.Errorf("read %s: %w", f.Path, err)
			} else if compressed {
				return nil
			}
		}
		return use(io.NewSectionReader(opened, offset, max(0, f.Info.Size()-offset)))
	})
}

// bytesAt gives up to so many bytes.
func (f *file) bytesAt(offset, size int64) (data []byte, err error) {
	err = f.read(offset, func(from io.Reader) (err error) {
		data, err = io.ReadAll(io.LimitReader(from, size))
		return err
	})
	return data, err
}

// windows gives a stream's Head and Tail, if it is the file's first bytes.
func (f *file) windows(size int64) (head, tail uint64, _ error) {
	first, err := f.bytesAt(0, min(size, window))
	if err != nil || f.compressed {
		return xxh3.Hash(first), 0, err // that file is never taken to grow, so it needs no Tail
	}
	last, err := f.bytesAt(max(0, size-window), min(size, window))
	return xxh3.Hash(first), xxh3.Hash(last), err
}

// continues reports whether the file begins with all of a stream.
func (f *file) continues(s stream) (bool, error) {
	if !f.compressed && f.Info.Size() < s.Size {
		return false, nil
	}
	if f.head == nil {
		var err error
		if f.head, err = f.bytesAt(0, window); err != nil {
			return false, err
		}
	}
	if xxh3.Hash(f.head[:min(s.Size, int64(len(f.head)))]) != s.Head {
		return false, nil
	}
	if s.File == f.id && s.Size > mostRehashed && f.Info.Size() > s.Size && !f.compressed {
		_, tail, err := f.windows(s.Size)
		return tail == s.Tail, err
	}
	is, was := resumed(nil), resumed(s.Sum)
	err := f.read(0, func(from io.Reader) error {
		_, err := io.Copy(is, io.LimitReader(from, s.Size))
		return err
	})
	return bytes.Equal(is.Sum(nil), was.Sum(nil)), err
}

// beginsLike reports whether one of two files begins with all of the other, as far as a good part of them shows.
func (f *file) beginsLike(other *file) (bool, error) {
	for _, size := range []int64{window, 64 * window} { // nearly all differ in the first
		own, err := f.bytesAt(0, size)
		if err != nil {
			return false, err
		}
		theirs, err := other.bytesAt(0, size)
		if err != nil || !bytes.HasPrefix(own, theirs) && !bytes.HasPrefix(theirs, own) {
			return false, err
		}
	}
	return true, nil
}
