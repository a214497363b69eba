package follow

// This file copies a file's new rows. A copy of later lines of a CSV file gets that file's header.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding"
	"errors"
	"hash"
	"io"
	"math"
	"os"
	"path/filepath"

	"braid/internal/base/durable"
	"braid/internal/base/piece"
	"braid/internal/base/textfile"
)

// sum gives a hash of the stream's bytes, to which more can be written.
func (s stream) sum() hash.Hash {
	sum := sha256.New()
	if s.Sum != nil {
		_ = sum.(encoding.BinaryUnmarshaler).UnmarshalBinary(s.Sum) // the state's checksum vouches for it
	}
	return sum
}

// content is what a fingerprint would have of a file with just the stream's bytes.
func (s stream) content() piece.ID { return piece.ID(s.sum().Sum(nil)) }

func contentOf(path string) (piece.ID, error) {
	from, err := os.Open(path)
	if err != nil {
		return piece.ID{}, err
	}
	defer from.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, from)
	return piece.ID(sum.Sum(nil)), err
}

// A tally counts the bytes and the line breaks that are written to it.
type tally struct{ bytes, lines int64 }

func (t *tally) Write(p []byte) (int, error) {
	t.bytes, t.lines = t.bytes+int64(len(p)), t.lines+countLines(p)
	return len(p), nil
}

func countLines(text []byte) int64 { return int64(bytes.Count(text, []byte("\n"))) }

// header gives the bytes before a text file's first row. It reads no more than it must.
func (f *file) header(text textfile.Options) ([]byte, error) {
	for size := int64(window); f.Format.IsText(); size *= 16 {
		start, err := f.bytesAt(0, size)
		if err != nil {
			return nil, err
		}
		cut, _ := textfile.WholeRows(bytes.NewReader(start), f.plainName(), f.Format, text) // the bytes are in memory
		if cut.End > 0 || cut.IsStuck || int64(len(start)) < size || size > mostRehashed {
			return start[:cut.Header:cut.Header], nil
		}
	}
	return nil, nil
}

// A rest is what a file has beyond a stream. Its End is an offset in the file, and is the stream's own if no whole
// row follows.
type rest struct {
	textfile.Cut
	size int64
	// isBare says that the file has nothing but its header.
	isBare bool
}

func (f *file) restOf(s stream, header []byte, text textfile.Options) (r rest, err error) {
	if !f.Format.IsText() {
		return rest{Cut: textfile.Cut{End: s.Size}, size: f.size()}, nil
	}
	own := int64(len(header))
	if s.Size == 0 && !s.Borrowed {
		header = nil
	}
	var read tally
	err = f.read(s.Size, func(from io.Reader) (err error) {
		all := io.MultiReader(bytes.NewReader(header), io.TeeReader(from, &read))
		if r.Cut, err = textfile.WholeRows(all, f.plainName(), f.Format, text); err == nil {
			_, err = io.Copy(io.Discard, all)
		}
		return err
	})
	r.End, r.size = s.Size+max(0, r.End-int64(len(header))), s.Size+read.bytes
	r.isBare = s.Size == 0 && !s.Borrowed && r.size == own
	return r, err
}

// toTheEnd stands for any size.
const toTheEnd = math.MaxInt64

// advance extends a stream with the file's bytes up to an offset, or as many as there are. It leaves Head and Tail as
// they were.
func (f *file) advance(s stream, end int64, to io.Writer) (stream, error) {
	var read tally
	sum := s.sum()
	err := f.read(s.Size, func(from io.Reader) error {
		_, err := io.Copy(io.MultiWriter(to, sum, &read), io.LimitReader(from, end-s.Size))
		return err
	})
	s.Size, s.Lines = s.Size+read.bytes, s.Lines+read.lines
	s.Sum, _ = sum.(encoding.BinaryMarshaler).MarshalBinary() // it never fails
	return s, err
}

// skipTo extends a stream with bytes that need not be loaded.
func (f *file) skipTo(s stream, end int64) (stream, error) {
	s, err := f.advance(s, end, io.Discard)
	if err != nil {
		return s, err
	}
	return f.described(s)
}

// copyTo is advance into a new file, which has a header before those bytes, and so many more after them.
func (f *file) copyTo(path string, header []byte, s stream, end, more int64) (next stream, err error) {
	err = create(path, func(to io.Writer) (err error) {
		if _, err := to.Write(header); err != nil {
			return err
		}
		if next, err = f.advance(s, end, to); err == nil && next.Size != end {
			return errMoved
		} else if err == nil && more > 0 {
			_, err = f.advance(next, end+more, to)
		}
		return err
	})
	return next, err
}

// described gives a stream that has grown its hashes.
func (f *file) described(s stream) (_ stream, err error) {
	if s.Head, s.Tail, err = f.windows(s.Size); err != nil {
		return s, err
	}
	// If the file was truncated and has grown again meanwhile, the copy has bytes of both. A large one cannot grow so
	// fast.
	if f.head = nil; s.Size > mostRehashed {
		return s, nil
	}
	if same, err := f.beginsWith(s); err != nil || !same {
		return s, cmp.Or(err, errMoved)
	}
	return s, nil
}

// create writes a file that survives a power cut.
func create(path string, write func(io.Writer) error) error {
	if err := durable.MakeFolder(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	draft := filepath.Join(filepath.Dir(path), ".draft")
	to, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(write(to), to.Sync(), to.Close()); err != nil {
		os.Remove(draft)
		return err
	}
	return durable.Rename(draft, path)
}
