package fileformat

import (
	"bufio"
	"bytes"
	"io"

	"github.com/ulikunitz/xz"
)

// xzEnd ends the footer of every stream. Only zero bytes may follow the last.
const xzEnd = "YZ"

// A wholeXZ refuses a file that lacks its footer. The library takes a cut between two blocks, or in a block's header, for the end.
type wholeXZ struct {
	text io.Reader
	last []byte // the last stored bytes that are not zero
}

func openXZ(stored *bufio.Reader) (_ io.Reader, err error) {
	w := new(wholeXZ)
	w.text, err = xz.NewReader(bufio.NewReader(io.TeeReader(stored, w))) // it reads byte by byte
	return w, err
}

func (w *wholeXZ) Write(stored []byte) (int, error) {
	w.last = append(w.last, bytes.TrimRight(stored, "\x00")...)
	w.last = append(w.last[:0], w.last[max(0, len(w.last)-len(xzEnd)):]...)
	return len(stored), nil
}

func (w *wholeXZ) Read(p []byte) (int, error) {
	n, err := w.text.Read(p)
	if string(w.last) != xzEnd {
		err = cutShort(err)
	}
	return n, err
}
