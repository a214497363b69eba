// Package bundle turns the folders of a Python environment into chunks that can be stored and sent as files, and back.
//
// The chunks are the frames of one tar archive that is compressed with Zstandard. The same files give the same chunks, and each
// folder begins a new one. So an environment that differs from another only by its model shares the chunks of its packages.
package bundle

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/klauspost/compress/zstd"
)

const (
	// ChunkSize is how much of the archive a chunk holds. Compressed, it has at most MaxChunk bytes.
	ChunkSize, MaxChunk = 16 << 20, ChunkSize + ChunkSize/64
	// MaxChunks allows for an environment of 16 GiB.
	MaxChunks = 1024
	// maxFiles is some ten times what the largest sets of packages have.
	maxFiles = 500_000
)

// The folders of an environment.
const Packages, Files = "packages", "files"

// ErrMalformed means that the chunks are not what a Writer makes.
var ErrMalformed = errors.New("it is not a valid archive")

// A Writer makes chunks.
type Writer struct {
	archive *tar.Writer
	cutter  cutter
	files   int
}

// A cutter cuts what is written to it into chunks.
type cutter struct {
	encoder *zstd.Encoder
	pending []byte
	chunks  int
	emit    func([]byte) error
}

// NewWriter gives each chunk to emit, in order.
func NewWriter(emit func(chunk []byte) error) *Writer {
	w := &Writer{cutter: cutter{emit: emit}}
	w.cutter.encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1)) // fails only for a bad option
	w.archive = tar.NewWriter(&w.cutter)
	return w
}

func (c *cutter) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := min(len(rest), ChunkSize-len(c.pending))
		if c.pending, rest = append(c.pending, rest[:n]...), rest[n:]; len(c.pending) == ChunkSize {
			if err := c.cut(); err != nil {
				return 0, err
			}
		}
	}
	return len(p), nil
}

func (c *cutter) cut() error {
	if len(c.pending) == 0 {
		return nil
	} else if c.chunks++; c.chunks > MaxChunks {
		return fmt.Errorf("an environment may have %d GiB", MaxChunks*ChunkSize>>30)
	}
	chunk := c.encoder.EncodeAll(c.pending, nil)
	c.pending = c.pending[:0]
	return c.emit(chunk)
}

// Add puts a file, or a folder with all that is in it, into the archive under a name. It follows links.
func (w *Writer) Add(name, source string) error {
	return errors.Join(w.add(name, source), w.archive.Flush(), w.cutter.cut())
}

func (w *Writer) add(name, source string) error {
	info, err := os.Stat(source)
	if w.files++; err != nil {
		return err
	} else if w.files > maxFiles {
		return fmt.Errorf("an environment may have %d files", maxFiles)
	}
	if info.IsDir() {
		entries, err := os.ReadDir(source)
		for i := 0; i < len(entries) && err == nil; i++ {
			err = w.add(path.Join(name, entries[i].Name()), filepath.Join(source, entries[i].Name()))
		}
		return err
	} else if !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a file or a folder", source)
	}
	file, err := os.Open(source)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := w.archive.WriteHeader(&tar.Header{Name: name, Size: info.Size(), Mode: int64(modeOf(info.Mode()))}); err != nil {
		return err
	}
	if n, err := io.Copy(w.archive, file); err != nil || n != info.Size() {
		return fmt.Errorf("read %s: %w", source, cmp.Or(err, errors.New("it has changed meanwhile")))
	}
	return nil
}

// modeOf keeps only whether a file is a program. Functions may run as another user, who must be able to read it.
func modeOf(mode fs.FileMode) fs.FileMode {
	if mode&0o100 != 0 {
		return 0o755
	}
	return 0o644
}

// Unpack makes the two folders in an empty one, from so many chunks. Nothing that those say leads out of it, or past their limits.
func Unpack(dir string, count int, chunk func(int) ([]byte, error)) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(ChunkSize)) // fails only for a bad option
	defer decoder.Close()
	u := &unpacker{root: root, decoder: decoder, count: count, chunk: chunk, made: map[string]bool{".": true}}
	if err := errors.Join(root.Chmod(".", 0o755), u.makeFolder(Packages), u.makeFolder(Files)); err != nil {
		return err
	}
	archive, room := tar.NewReader(u), int64(count)*ChunkSize
	for files := 0; ; files++ {
		header, err := archive.Next()
		switch {
		case u.failure != nil:
			return u.failure
		case err == io.EOF:
			return nil
		case err != nil || header.Typeflag != tar.TypeReg || !fs.ValidPath(header.Name) || header.Size > room || files+len(u.made) > maxFiles:
			return ErrMalformed
		}
		room -= header.Size
		if err := u.write(header, archive); err != nil {
			return cmp.Or(u.failure, err)
		}
	}
}

// An unpacker reads as the archive.
type unpacker struct {
	root         *os.Root
	decoder      *zstd.Decoder
	next, count  int
	chunk        func(int) ([]byte, error)
	buffer, left []byte
	made         map[string]bool
	failure      error // of a chunk
}

func (u *unpacker) Read(p []byte) (int, error) {
	for len(u.left) == 0 {
		if u.next == u.count {
			return 0, io.EOF
		}
		var chunk []byte
		if chunk, u.failure = u.chunk(u.next); u.failure != nil {
			return 0, u.failure
		}
		var err error
		if u.buffer, err = u.decoder.DecodeAll(chunk, u.buffer[:0]); err != nil {
			u.failure = ErrMalformed
			return 0, u.failure
		}
		u.next, u.left = u.next+1, u.buffer
	}
	n := copy(p, u.left)
	u.left = u.left[n:]
	return n, nil
}

// makeFolder sets the mode itself, which the umask would narrow.
func (u *unpacker) makeFolder(name string) error {
	if u.made[name] {
		return nil
	}
	u.made[name] = true
	if err := u.makeFolder(path.Dir(name)); err != nil {
		return err
	}
	return cmp.Or(u.root.Mkdir(name, 0o755), u.root.Chmod(name, 0o755))
}

func (u *unpacker) write(header *tar.Header, content io.Reader) error {
	var file *os.File
	err := u.makeFolder(path.Dir(header.Name))
	if err == nil {
		file, err = u.root.OpenFile(header.Name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	}
	if err == nil {
		_, err = io.Copy(file, content)
		err = errors.Join(err, file.Chmod(modeOf(fs.FileMode(header.Mode))), file.Close())
	}
	if errors.Is(err, fs.ErrExist) || errors.Is(err, io.ErrUnexpectedEOF) {
		return ErrMalformed
	}
	return err
}
