package lane

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"sort"

	"github.com/zeebo/xxh3"
)

// A sorted file has its rows in the order of their keys, in small blocks that each name their first and last key.
// So any range of keys can be read from it later, and whoever writes it need not know which will be wanted.

// MaxIndexedKey is how much of a key a block names. Bounds that are no longer than this find exactly their blocks.
const MaxIndexedKey = 1 << 10

func indexed(key []byte) []byte { return key[:min(len(key), MaxIndexedKey)] }

// WriteSorted adds the next block of a sorted file.
func (w *Writer) WriteSorted(tag int, b *Block, first, last []byte) error {
	return w.write(tag, b, sortedQuick, appendSized(appendSized(nil, indexed(first)), indexed(last)))
}

// An Index finds a sorted file's blocks by key. It has a checksum of each, so it vouches
// for any of them as far as the file was sound when the Index was read.
type Index struct {
	firsts, lasts Lane
	offsets       []int64 // of each block, and of their end
	sums          []uint64
}

// ReadIndex reads a whole sorted file, of so many bytes.
func ReadIndex(file io.Reader, size int64) (*Index, error) {
	r := bufio.NewReaderSize(file, int(min(size, 64<<10))+blockHead)
	if head, _ := r.Peek(len(unlabelled)); string(head) != unlabelled {
		return nil, fmt.Errorf("%w, or they are not sorted", ErrCorrupt)
	}
	at, _ := r.Discard(len(unlabelled)) // it has just been read
	x := &Index{offsets: []int64{int64(at)}}
	for block := []byte(nil); ; {
		head, err := r.Peek(blockHead)
		if err != nil && err != io.EOF {
			return nil, err
		} else if len(head) == 1 && head[0] == 0 {
			return x, nil
		}
		c := cursor{rest: head}
		e := readExtent(&c)
		body, start := len(head)-len(c.rest), x.offsets[len(x.sums)]
		if c.bad || e.coding != sortedQuick || start+int64(body+e.size) >= size {
			return nil, fmt.Errorf("%w, or they are not sorted", ErrCorrupt)
		}
		if _, err := io.ReadFull(r, resize(&block, body+e.size)); err != nil {
			return nil, err
		}
		c.rest = block[body:]
		x.firsts.Add(c.sized())
		x.lasts.Add(c.sized())
		if x.offsets, x.sums = append(x.offsets, start+int64(len(block))), append(x.sums, xxh3.Hash(block)); c.bad {
			return nil, ErrCorrupt
		}
	}
}

const (
	unlabelled = magic + "\x00"
	blockHead  = 1 + 3*binary.MaxVarintLen32
)

// An Excerpt is some of a sorted file's blocks.
type Excerpt struct {
	index  *Index
	lo, hi int
	head   []byte
}

// Excerpt finds the blocks that may have keys from one key on, and before another. An empty key is no limit.
// The first and the last block may have other keys too.
func (x *Index) Excerpt(from, before, label []byte) Excerpt {
	// Cutting two keys short can make them equal, but never swaps them.
	lo := sort.Search(len(x.sums), func(i int) bool { return bytes.Compare(x.lasts.At(i), indexed(from)) >= 0 })
	hi := sort.Search(len(x.sums), func(i int) bool { return len(before) > 0 && bytes.Compare(x.firsts.At(i), before) >= 0 })
	return Excerpt{x, lo, max(lo, hi), appendSized([]byte(magic), label)}
}

// Size is the bytes that Copy writes.
func (e Excerpt) Size() int64 {
	return int64(len(e.head)) + e.index.offsets[e.hi] - e.index.offsets[e.lo] + 1
}

// Copy writes the blocks as a file of their own, with the label. It writes none that is not as the Index
// saw it, and ends with ErrCorrupt there.
func (e Excerpt) Copy(w io.Writer, file io.ReaderAt) error {
	const mostAtOnce = 256 << 10
	room := scratch.Get().(*[]byte)
	defer scratch.Put(room)
	offsets := e.index.offsets
	_, err := w.Write(e.head)
	for lo, hi := e.lo, e.lo; lo < e.hi && err == nil; lo = hi {
		for hi++; hi < e.hi && offsets[hi+1]-offsets[lo] <= mostAtOnce; {
			hi++
		}
		blocks := resize(room, int(offsets[hi]-offsets[lo]))
		if _, err := file.ReadAt(blocks, offsets[lo]); err != nil {
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		for i := lo; i < hi; i++ {
			if xxh3.Hash(blocks[offsets[i]-offsets[lo]:offsets[i+1]-offsets[lo]]) != e.index.sums[i] {
				return ErrCorrupt
			}
		}
		_, err = w.Write(blocks)
	}
	if err == nil {
		_, err = w.Write([]byte{0})
	}
	return err
}
