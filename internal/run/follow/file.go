package follow

// This file reads one followed file.

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"braid/internal/base/fileformat"
	"braid/internal/base/textfile"
	"braid/internal/run/load"
)

const (
	// window is how many of a stream's first and last bytes have a hash of their own. Fewer may be equal by chance.
	window = 4 << 10
	// mostRehashed is the size from which a file that only grows is known by those two, and is not read again in each
	// round.
	mostRehashed = 16 << 20
	// settleFor is how long a file that nobody has open must have been unchanged to count as finished.
	settleFor = 2 * time.Second
)

// errMoved ends a round that a rotation has overtaken. The next one finds the file again.
var errMoved = errors.New("a file was rotated while it was read")

// An inode has a device's number and a file's.
type inode [2]uint64

// A file is as a search has found it. Nothing beyond that size is read.
type file struct {
	load.Found
	// descriptor is set if the file is kept open. hasDeparted says that only this still leads to it.
	descriptor  *os.File
	hasDeparted bool
	// place is that of its stream, or -1.
	place int
	// formerPath is the one that its stream had before this round.
	formerPath string
	// head has its first window, once that has been read, and firstRow is as in a fingerprint.
	head     []byte
	firstRow uint64

	// The rest is set by inspect.
	id         uint64
	born       time.Time
	compressed bool
	// hole counts the zeros with which it begins, which are no part of its text.
	hole int64
	// finished says that its writer is done, and hasWriter that it is not, as far as can be told.
	finished, hasWriter bool
	// isDoubtful says that the system would not say who has it open.
	isDoubtful bool
}

func (f *file) stat() *syscall.Stat_t { return f.Info.Sys().(*syscall.Stat_t) }

func (f *file) inode() inode { return inode{f.stat().Dev, f.stat().Ino} }

func (f *file) isDeleted() bool { return f.stat().Nlink == 0 }

func (f *file) changed() time.Time { return time.Unix(f.stat().Ctim.Unix()) }

// size is that of its text, unless it is compressed.
func (f *file) size() int64 { return f.Info.Size() - f.hole }

// stamp is never 0.
func (f *file) stamp() uint64 {
	return xxh3.HashString(fmt.Sprintln(f.stat().Ino, f.Info.Size(), f.changed().UnixNano())) | 1
}

// isReadable reports whether a part of the file means anything. Only plain text can be read while it is written.
func (f *file) isReadable() bool { return f.finished || f.Format.IsText() && !f.compressed }

// with gives the open file, unless it has been truncated or another has taken its path.
func (f *file) with(use func(*os.File) error) (err error) {
	opened := f.descriptor
	if opened == nil {
		if opened, err = os.Open(f.Path); errors.Is(err, fs.ErrNotExist) {
			return errMoved
		} else if err != nil {
			return err
		}
		defer opened.Close()
	}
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

// identify gives a stream's File for a path or a descriptor, and its time of birth if the system keeps that.
func identify(descriptor int, path string) (id uint64, born time.Time) {
	var about unix.Statx_t
	if unix.Statx(descriptor, path, unix.AT_EMPTY_PATH, unix.STATX_BTIME|unix.STATX_INO, &about) != nil {
		var plain unix.Stat_t // without that time, the inode has to do
		_ = unix.Fstatat(descriptor, path, &plain, unix.AT_EMPTY_PATH)
		about = unix.Statx_t{Ino: plain.Ino}
	}
	if about.Btime.Sec != 0 {
		born = time.Unix(about.Btime.Sec, int64(about.Btime.Nsec))
	}
	return xxh3.HashString(fmt.Sprintln(about.Ino, about.Btime)), born
}

// inspect finds out whether the file is still being written. A lease shows that for the user's own files on a local
// disk. Any other must have been left alone for longer and, if it is text, which may end anywhere, must have been
// renamed since.
func (f *file) inspect(now time.Time, text textfile.Options) error {
	return f.with(func(opened *os.File) error {
		if f.id, f.born = identify(int(opened.Fd()), ""); f.born.IsZero() {
			f.born = f.Info.ModTime()
		}
		if f.Format.IsText() { // an error comes again when it is read
			_, f.compressed, _ = fileformat.Decompress(f.Path, io.NewSectionReader(opened, 0, f.Info.Size()))
		}
		_, err := unix.FcntlInt(opened.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
		if err == nil {
			_, _ = unix.FcntlInt(opened.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // it cannot fail for its holder
		}
		switch quiet := now.Sub(f.changed()); {
		case err == nil:
			f.finished = quiet >= settleFor
		case errors.Is(err, unix.EAGAIN) && !isRemote(opened):
			f.hasWriter = true
		default:
			mayGrow := f.Format.IsText() && !f.compressed && !f.hasDeparted && !f.changed().After(f.Info.ModTime())
			f.isDoubtful, f.hasWriter, f.finished = true, mayGrow && quiet < copyWithin, quiet >= copyWithin && !mayGrow
		}
		if latest, _ := opened.Stat(); latest == nil || latest.Size() != f.Info.Size() {
			f.finished = false
		}
		if f.Format.IsText() && f.isReadable() {
			f.hole = f.findHole(opened, text)
		}
		return nil
	})
}

// findHole counts the zeros that a writer leaves which keeps its offset when its file is truncated.
func (f *file) findHole(opened *os.File, text textfile.Options) (hole int64) {
	if !f.compressed {
		hole, _ = unix.Seek(int(opened.Fd()), 0, unix.SEEK_DATA) // without it, all of them are read
		hole = min(max(hole, 0), f.Info.Size())
	}
	_ = f.read(hole, func(from io.Reader) error { // an error comes again when its rows are read
		for buffered := bufio.NewReader(from); ; hole++ {
			if b, err := buffered.ReadByte(); err != nil || b != 0 {
				return nil
			}
		}
	})
	if hole == 1 || strings.Contains(text.Encoding, "16") { // UTF-16 has a zero in each letter
		return hole &^ 1
	}
	return hole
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

// read gives the file's bytes from an offset on, once decompressed and without its hole.
func (f *file) read(offset int64, use func(io.Reader) error) error {
	offset += f.hole
	return f.with(func(opened *os.File) error {
		if !f.compressed || f.Info.Size() == 0 {
			return use(io.NewSectionReader(opened, offset, max(0, f.Info.Size()-offset)))
		}
		plain, _, err := fileformat.Decompress(f.Path, io.NewSectionReader(opened, 0, f.Info.Size()))
		if err == nil {
			if _, err = io.CopyN(io.Discard, plain, offset); err == nil || err == io.EOF {
				err = use(plain)
			}
		}
		return err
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

// readHead sets head.
func (f *file) readHead() (err error) {
	if f.head == nil {
		f.head, err = f.bytesAt(0, window)
	}
	return err
}

// readFirstRow sets firstRow, for a file of text.
func (f *file) readFirstRow(text textfile.Options) error {
	if !f.Format.IsText() || f.firstRow != 0 {
		return nil
	}
	start, err := f.bytesAt(0, load.FirstRowBytes)
	if f.Format == fileformat.CSV && !f.finished { // its last line may go on
		start = start[:bytes.LastIndexAny(start, "\r\n")+1]
	}
	f.firstRow = load.FirstRow(start, f.Format, text)
	return err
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

// continues reports whether the file begins with all of a stream. One from before disk format 16 may take in its hole.
func (f *file) continues(s stream) (bool, error) {
	continues, err := f.beginsWith(s)
	if continues || err != nil || f.hole == 0 {
		return continues, err
	}
	whole := *f
	whole.hole, whole.head = 0, nil
	if continues, err = whole.beginsWith(s); continues {
		*f = whole
	}
	return continues, err
}

func (f *file) beginsWith(s stream) (bool, error) {
	if !f.compressed && f.size() < s.Size {
		return false, nil
	}
	if err := f.readHead(); err != nil || xxh3.Hash(f.head[:min(s.Size, int64(len(f.head)))]) != s.Head {
		return false, err
	}
	if s.File == f.id && s.Size > mostRehashed && f.size() > s.Size && !f.compressed {
		_, tail, err := f.windows(s.Size)
		return tail == s.Tail, err
	}
	first, err := f.advance(stream{}, s.Size, io.Discard)
	return first.content() == s.content(), err
}

// isStartOf reports whether another file begins with all of this one, as far as a good part of them shows.
// A file that is kept open is read as it is now, since it may have grown since the search.
func (f *file) isStartOf(other *file) (bool, error) {
	if other.descriptor != nil && !other.compressed {
		grown := *other
		if info, err := other.descriptor.Stat(); err == nil && info.Size() > other.Info.Size() {
			grown.Info, grown.head, other = info, nil, &grown
		}
	}
	if !f.compressed && !other.compressed && f.size() > other.size() {
		return false, nil
	}
	if err := errors.Join(f.readHead(), other.readHead()); err != nil || !bytes.HasPrefix(other.head, f.head) {
		return false, err
	}
	const goodPart = 64 * window
	own, err := f.bytesAt(0, goodPart)
	theirs, failed := other.bytesAt(0, goodPart)
	return bytes.HasPrefix(theirs, own), errors.Join(err, failed)
}
