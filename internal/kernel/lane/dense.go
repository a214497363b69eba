package lane

import (
	"bytes"
	"io"

	kanzi "github.com/flanglet/kanzi-go/v2/io"
)

// Dense coding gives text to a Burrows-Wheeler transform and an arithmetic coder. That makes URLs, paths, log
// lines and prose 1.5 to 2 times smaller than zstd does, and takes about ten times as long (journal/dense-text.md).

const (
	denseTransform, denseEntropy = "BWT+SRT+ZRLT", "FPAQ"
	// denseFormat is the version of the library's bit stream. The stream has no header, so that a damaged one
	// cannot choose a costlier coder or a larger block.
	denseFormat = 7
	// denseChecksum is the bits of a hash of each block's text. A file's own hash would not show a mistake of the coder's.
	denseChecksum = 32
	// denseBlock bounds the coder's memory, which is several times its block.
	denseBlock = 4 << 20
	// leastDense is the least bytes that zstd must leave. With fewer, the coder's own tables eat the gain.
	leastDense = 4 << 10
)

type nopCloser struct{ io.Writer }

func (nopCloser) Close() error { return nil }

// denseBlockFor is a multiple of 1 KiB, as suits the library.
func denseBlockFor(size int) uint { return uint(min(denseBlock, size|1023+1)) }

// condense returns the text's length and its coded form. It fails if the library does.
func condense(text []byte) ([]byte, error) {
	out := bytes.NewBuffer(appendCount(nil, len(text)))
	w, err := kanzi.NewWriter(nopCloser{out}, denseTransform, denseEntropy, denseBlockFor(len(text)), 1, denseChecksum, int64(len(text)), true)
	if err != nil {
		return nil, err
	}
	if _, err := w.Write(text); err != nil {
		return nil, err
	}
	err = w.Close()
	return out.Bytes(), err
}

// dilute undoes condense.
func dilute(coded []byte) ([]byte, error) {
	c := cursor{rest: coded}
	size := c.count(maxBytes + MaxRows)
	r, err := kanzi.NewHeaderlessReader(io.NopCloser(bytes.NewReader(c.rest)), 1, denseTransform, denseEntropy, denseBlockFor(size), denseChecksum, int64(size), denseFormat)
	if c.bad || err != nil {
		return nil, ErrCorrupt
	}
	defer r.Close()
	text := bytes.NewBuffer(make([]byte, 0, min(size, denseBlock)+bytes.MinRead))
	if n, err := text.ReadFrom(io.LimitReader(r, int64(size)+1)); err != nil || n != int64(size) {
		return nil, ErrCorrupt
	}
	return text.Bytes(), nil
}
