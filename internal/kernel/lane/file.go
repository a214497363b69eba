package lane

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/zeebo/xxh3"

	"braid/internal/base/readsum"
)

// A file is the magic, a label, blocks, and a zero byte. A block is its coding,
// tag, row count and length, and then the kinds and values of its lanes.
const magic = "br\x01" // the last byte is the version

const (
	// MaxRows bounds a block, and so what a short damaged one can ask for.
	MaxRows  = 1 << 18
	maxBytes = 1 << 30
	maxLanes = 1 << 15
	// flushBytes makes one write of many small blocks.
	flushBytes = 256 << 10
)

// ErrTooWide means that a block's values are too long for a file.
var ErrTooWide = errors.New("a few thousand rows take more than 1 GiB; select shorter strings or lists")

// ErrAltered means that a file was read back with other bytes than this process had written.
var ErrAltered = errors.New("the disk gave back other bytes than were written to it")

// A Coding trades time for size.
type Coding byte

const (
	// Quick is for files that stay in their site, or cross only links with room to spare.
	Quick Coding = iota + 1
	// Tight is for files that cross a link.
	Tight
	// sortedQuick is Quick, after the block's first and last key (index.go).
	sortedQuick
	// Dense is Tight with far more time spent on text. It is for slow links.
	Dense
)

func (c Coding) isTight() bool { return c == Tight || c == Dense }

// Encode appends a block's lanes to out.
func Encode(out []byte, b *Block, coding Coding) []byte {
	out = appendCount(out, len(b.Lanes))
	for i, l := range b.Lanes {
		if i%4 == 0 {
			out = append(out, 0)
		}
		out[len(out)-1] |= byte(l.Kind) << (i % 4 * 2)
	}
	if coding.isTight() {
		return appendTight(out, b, coding == Dense)
	}
	return appendQuick(out, b)
}

// decode reads what Encode wrote. Lanes that are not wanted may stay empty.
func decode(data []byte, rows int, coding Coding, wanted []bool, b *Block) error {
	c := &cursor{rest: data}
	if coding == sortedQuick {
		_, _ = c.sized(), c.sized()
	}
	lanes := c.count(maxLanes)
	kinds := c.bytes((lanes + 3) / 4)
	if c.bad || wanted != nil && len(wanted) > lanes {
		return ErrCorrupt
	}
	if len(b.Lanes) != lanes {
		b.Lanes = make([]Lane, lanes)
	}
	b.Reset()
	b.Rows = rows
	for i := range b.Lanes {
		b.Lanes[i].Kind = Kind(kinds[i/4] >> (i % 4 * 2) & 3)
	}
	if wanted != nil {
		wanted = append(wanted[:len(wanted):len(wanted)], make([]bool, lanes-len(wanted))...)
	}
	if coding.isTight() {
		readTight(c, b)
	} else {
		readQuick(c, b, wanted)
	}
	return c.err()
}

// A Writer makes a file. It holds it open only while it writes.
type Writer struct {
	Path string
	Rows int64
	// Size is the bytes of its blocks.
	Size int64
	// Sums has the checksum of each block, for OpenWritten.
	Sums []uint64

	whole   xxh3.Hasher
	pending []byte
	flags   int
}

// NewWriter starts a file, whose label is for the caller's own use.
func NewWriter(path string, label []byte) *Writer {
	return &Writer{Path: path, pending: appendSized([]byte(magic), label), flags: os.O_CREATE | os.O_EXCL}
}

// scratch is where blocks are coded, shared by all of a task's files.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

// Write adds a block of at most MaxRows. Its tag says which rows they are.
func (w *Writer) Write(tag int, b *Block, coding Coding) error { return w.write(tag, b, coding, nil) }

func (w *Writer) write(tag int, b *Block, coding Coding, keys []byte) error {
	if b.Rows == 0 {
		return nil
	}
	room := scratch.Get().(*[]byte)
	defer scratch.Put(room)
	body := Encode(append((*room)[:0], keys...), b, coding)
	if *room = body; b.Size() > maxBytes || len(body) > maxBytes {
		return ErrTooWide
	}
	w.Rows, w.Size = w.Rows+int64(b.Rows), w.Size+int64(len(body))
	w.Sums = append(w.Sums, Extent{Tag: tag, Rows: b.Rows, coding: coding}.checksum(body))
	w.pending = appendCount(appendCount(appendCount(append(w.pending, byte(coding)), tag), b.Rows), len(body))
	if len(w.pending)+len(body) < flushBytes {
		w.pending = append(w.pending, body...)
		return nil
	}
	return w.flush(body)
}

// Join ends the file, and begins another after it, as OpenJoined reads them. A first file without rows is left out.
func (w *Writer) Join(label []byte) {
	if w.pending = append(w.pending, 0); w.Rows == 0 {
		w.pending = w.pending[:0]
	}
	w.pending = appendSized(append(w.pending, magic...), label)
}

// Close ends the file. It does not sync it.
func (w *Writer) Close() error {
	w.pending = append(w.pending, 0)
	defer func() { w.pending = nil }()
	return w.flush(nil)
}

// Checksum is the XXH3 of a closed file, as it was given to the disk.
func (w *Writer) Checksum() uint64 { return w.whole.Sum64() }

func (w *Writer) flush(more []byte) error {
	_, _ = w.whole.Write(w.pending) // hashes never fail
	_, _ = w.whole.Write(more)
	f, err := os.OpenFile(w.Path, os.O_WRONLY|w.flags, 0o600)
	if err != nil {
		return err
	}
	if _, err = f.Write(w.pending); err == nil && len(more) > 0 {
		_, err = f.Write(more)
	}
	w.pending, w.flags = w.pending[:0], os.O_APPEND
	return errors.Join(err, f.Close())
}

// A File is where a file's blocks lie.
type File struct {
	Label  []byte
	Blocks []Extent
}

// An Extent is where a block lies.
type Extent struct {
	Tag, Rows int

	path   string
	coding Coding
	offset int64
	size   int
	// sum is the block's checksum, if hasSum is set. Otherwise the file has a hash, which the task's caller checks.
	sum    uint64
	hasSum bool
}

// checksum covers a block's head as well as its body.
func (e Extent) checksum(body []byte) uint64 {
	return xxh3.HashSeed(body, uint64(e.coding)<<56|uint64(e.Tag)<<32|uint64(e.Rows))
}

// OpenWritten is Open for a file that has no hash, since it is only read back. The sums are its Writer's. A block that
// differs gives ErrAltered when it is read, so the caller must not pass over any by its tag.
func OpenWritten(path string, sums []uint64) (*File, error) {
	file, err := Open(path)
	if errors.Is(err, ErrCorrupt) || err == nil && len(file.Blocks) != len(sums) {
		return nil, fmt.Errorf("read %s: %w", path, ErrAltered)
	} else if err != nil {
		return nil, err
	}
	for i, sum := range sums {
		file.Blocks[i].sum, file.Blocks[i].hasSum = sum, true
	}
	return file, nil
}

// Open finds the blocks of a file.
func Open(path string) (*File, error) {
	files, err := OpenJoined(path)
	if err != nil {
		return nil, err
	} else if len(files) > 1 {
		return nil, fmt.Errorf("read %s: %w", path, ErrCorrupt)
	}
	return files[0], nil
}

// OpenJoined is Open for one or more files that were written one after another.
func OpenJoined(path string) (files []*File, err error) {
	f, err := readsum.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	for at := int64(0); at < size || files == nil; {
		var file *File
		if file, at, err = findBlocks(f, at, size, path); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		files = append(files, file)
	}
	return files, nil
}

// findBlocks reads the file that begins at an offset, and says where it ends.
func findBlocks(r io.ReaderAt, at, size int64, path string) (_ *File, end int64, err error) {
	var head [blockHead]byte
	n, _ := r.ReadAt(head[:], at) // too few bytes fail below
	c := cursor{rest: head[:n]}
	if !bytes.Equal(c.bytes(len(magic)), []byte(magic)) {
		return nil, 0, fmt.Errorf("%w, or rows from another version of braid", ErrCorrupt)
	}
	file := &File{Label: make([]byte, c.count(int(min(size, maxBytes))))}
	at += int64(n - len(c.rest))
	if got, _ := r.ReadAt(file.Label, at); got < len(file.Label) {
		c.fail()
	}
	for at += int64(len(file.Label)); !c.bad; {
		n, _ = r.ReadAt(head[:], at)
		if c.rest = head[:n]; n > 0 && head[0] == 0 {
			return file, at + 1, nil
		}
		e := readExtent(&c)
		e.path, e.offset = path, at+int64(n-len(c.rest))
		at = e.offset + int64(e.size)
		file.Blocks = append(file.Blocks, e)
	}
	return nil, 0, ErrCorrupt
}

// readExtent reads the head of a block.
func readExtent(c *cursor) Extent {
	e := Extent{coding: Coding(c.byte()), Tag: c.count(maxLanes), Rows: c.count(MaxRows), size: c.count(maxBytes)}
	if e.coding < Quick || e.coding > Dense {
		c.fail()
	}
	return e
}

// A Reader reads blocks into memory that it reuses.
type Reader struct {
	// Wanted says which of the first lanes are needed. Nil means all lanes.
	Wanted []bool

	raw   []byte
	block Block
}

// Read gives a block that is good until the next call.
func (r *Reader) Read(e Extent) (*Block, error) {
	f, err := readsum.Open(e.path)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	defer f.Close()
	if cap(r.raw) < e.size {
		r.raw = make([]byte, e.size+e.size/4+8)
	}
	if _, err = f.ReadAt(r.raw[:e.size], e.offset); err == nil && e.hasSum && e.checksum(r.raw[:e.size]) != e.sum {
		err = ErrAltered
	} else if err == nil {
		err = decode(r.raw[:e.size], e.Rows, e.coding, r.Wanted, &r.block)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", e.path, err)
	}
	return &r.block, nil
}
