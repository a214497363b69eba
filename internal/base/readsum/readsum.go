// Package readsum proves that the bytes which a reader got from a file were the file's (rule 3).
//
// Checking a file before or after it is read does not prove that, since a disk may garble one read and not the next. So
// each read leaves a checksum of its very bytes in a Log. Later the file is compared with its hash, and a Check takes
// the same checksums from the bytes of that pass. If both agree, the reader had the right bytes (journal/bugs/M327.md).
//
// The caller makes a Log before anything reads its files, and asks it for a Check of each afterwards. A nil Log or Check
// does nothing.
package readsum

import (
	"context"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/zeebo/xxh3"
)

// A Read is a run of bytes as some reader got them.
type Read struct {
	From, Before int64
	// Size is what the file's size seemed to be, since readers find its end by that.
	Size int64
	Sum  uint64
}

// A Log has the reads of some files, by their paths. It is safe for concurrent use.
type Log struct {
	mu     sync.Mutex
	paths  []string
	inodes map[inode]*run
	begun  []*run
	reads  map[string][]Read
}

type inode struct{ device, number uint64 }

func inodeOf(info *syscall.Stat_t) inode { return inode{uint64(info.Dev), info.Ino} }

// A run is the latest reads of one file, while each began where the one before ended. They make one Read.
type run struct {
	path string
	read Read
	sum  *xxh3.Hasher // nil before the first
}

// NewLog makes a log of the given files.
func NewLog(paths ...string) *Log {
	l := &Log{paths: paths, inodes: map[inode]*run{}, reads: map[string][]Read{}}
	for _, path := range paths {
		l.Watch(path, path)
	}
	return l
}

// Watch has the reads of a file count as those of a path, which it is, or is a link to or a copy of. A file that
// is not there is left to its reader.
func (l *Log) Watch(file, as string) {
	var info syscall.Stat_t
	if l == nil || stat(func() error { return syscall.Stat(file, &info) }) != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.inodes[inodeOf(&info)] = &run{path: as}
}

func stat(call func() error) error {
	for {
		if err := call(); err != syscall.EINTR {
			return err
		}
	}
}

// find gives the run and the size of an open file, or nil if it is not watched.
func (l *Log) find(fd int) (_ *run, size int64) {
	var info syscall.Stat_t
	if l == nil || stat(func() error { return syscall.Fstat(fd, &info) }) != nil {
		return nil, 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.inodes[inodeOf(&info)], info.Size
}

// Note takes bytes that have just been read from a descriptor, which may be any file's.
func (l *Log) Note(fd int, at int64, got []byte) {
	r, size := l.find(fd)
	l.note(r, size, at, got)
}

func (l *Log) note(r *run, size, at int64, got []byte) {
	if r == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if r.sum == nil || at != r.read.Before || size != r.read.Size {
		l.end(r)
		if r.read = (Read{From: at, Before: at, Size: size}); r.sum == nil {
			r.sum, l.begun = xxh3.New(), append(l.begun, r)
		}
		r.sum.Reset()
	}
	_, _ = r.sum.Write(got) // hashes never fail
	r.read.Before += int64(len(got))
}

func (l *Log) end(r *run) {
	if r.sum != nil {
		r.read.Sum = r.sum.Sum64()
		l.reads[r.path] = append(l.reads[r.path], r.read)
	}
}

func (l *Log) endAll() {
	for _, r := range l.begun {
		l.end(r)
		r.sum = nil
	}
	l.begun = nil
}

// Paths are those that the log was made with.
func (l *Log) Paths() []string {
	if l == nil {
		return nil
	}
	return l.paths
}

// Reads gives all that has been noted or added.
func (l *Log) Reads() map[string][]Read {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.endAll()
	return maps.Clone(l.reads)
}

// Add takes in the reads of another process.
func (l *Log) Add(reads map[string][]Read) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for path, more := range reads {
		l.reads[path] = append(l.reads[path], more...)
	}
}

// Check begins the check of a file that should have so many bytes.
func (l *Log) Check(path string, size int64) *Check {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.endAll()
	return newCheck(path, size, slices.Clone(l.reads[path]))
}

// Process is the log of a process that serves one request at a time, such as a kernel's child. Elsewhere it is nil.
var Process atomic.Pointer[Log]

type contextKey struct{}

// With gives a context whose requests to the kernel add their reads to the log.
func With(ctx context.Context, l *Log) context.Context {
	return context.WithValue(ctx, contextKey{}, l)
}

// From gives the log of a context, or nil.
func From(ctx context.Context) *Log {
	l, _ := ctx.Value(contextKey{}).(*Log)
	return l
}

// A File notes all its reads in a log. It does not embed the file, which has ways to read that would pass the log by.
type File struct {
	log      *Log
	file     *os.File
	run      *run
	size, at int64
}

// Open opens a file whose reads go into the log of the process.
func Open(path string) (*File, error) { return Process.Load().Open(path) }

// Open opens a file whose reads go into this log.
func (l *Log) Open(path string) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &File{log: l, file: file}
	if l != nil {
		f.run, f.size = l.find(int(file.Fd()))
	}
	return f, nil
}

// Read is that of io.Reader.
func (f *File) Read(p []byte) (int, error) {
	n, err := f.file.Read(p)
	f.log.note(f.run, f.size, f.at, p[:n])
	f.at += int64(n)
	return n, err
}

// ReadAt is that of io.ReaderAt.
func (f *File) ReadAt(p []byte, at int64) (int, error) {
	n, err := f.file.ReadAt(p, at)
	f.log.note(f.run, f.size, at, p[:n])
	return n, err
}

// Seek is that of io.Seeker.
func (f *File) Seek(offset int64, whence int) (int64, error) {
	at, err := f.file.Seek(offset, whence)
	if err == nil {
		f.at = at
	}
	return at, err
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// ReadFile is os.ReadFile, for the log of the process.
func ReadFile(path string) ([]byte, error) {
	f, err := Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}
