package fileformat

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/klauspost/compress/snappy"
)

// largestBlock bounds the memory that a damaged length can ask for. Hadoop's default is 256 KiB.
const largestBlock = 64 << 20

var errNoBlocks = errors.New("it has neither the standard frames nor Hadoop's blocks")

// hadoopBlocks reads what Hadoop's BlockCompressorStream writes. A block is the length of its text, and then compressed chunks
// until that length is reached. Each chunk comes after its own length. There is no checksum.
type hadoopBlocks struct {
	from   io.Reader
	decode func(chunk, into []byte) (int, error)

	left                int // bytes of the block's text that are yet to be decoded
	chunk, text, unread []byte
}

func (h *hadoopBlocks) Read(p []byte) (n int, err error) {
	for len(h.unread) == 0 && err == nil {
		if h.left == 0 {
			h.left, err = h.length()
		} else {
			err = cutShort(h.decodeChunk())
		}
	}
	n = copy(p, h.unread)
	h.unread = h.unread[n:]
	return n, err
}

func (h *hadoopBlocks) length() (int, error) {
	var n uint32
	err := binary.Read(h.from, binary.BigEndian, &n)
	if n > largestBlock {
		return 0, errNoBlocks
	}
	return int(n), err
}

func (h *hadoopBlocks) decodeChunk() error {
	size, err := h.length()
	if err != nil {
		return err
	}
	h.chunk, h.text = slices.Grow(h.chunk[:0], size)[:size], slices.Grow(h.text[:0], h.left)[:h.left]
	if _, err := io.ReadFull(h.from, h.chunk); err != nil {
		return err
	}
	n, err := h.decode(h.chunk, h.text)
	if err == nil {
		h.unread, h.left = h.text[:n], h.left-n
	}
	return err
}

func decodeSnappy(chunk, into []byte) (int, error) {
	if n, err := snappy.DecodedLen(chunk); err != nil || n > len(into) {
		return 0, errNoBlocks
	}
	text, err := snappy.Decode(into, chunk)
	return len(text), err
}
