package follow

// This file copies a file's new rows. A copy of later lines of a CSV file gets that file's header.

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"unicode"
	"unicode/utf8"

	"braid/internal/base/durable"
	"braid/internal/base/fileformat"
	"braid/internal/base/textfile"
)

// resumed gives a hash in the state that a stream's Sum has, or a new one.
func resumed(state []byte) hash.Hash {
	sum := sha256.New()
	if state != nil {
		_ = sum.(encoding.BinaryUnmarshaler).UnmarshalBinary(state) // the state's checksum vouches for it
	}
	return sum
}

// A cut says where a file's rows end.
type cut struct {
	// header is where the first row begins, and end is the end of the last whole one. Both are offsets in the file.
	header, end int64
	// hasRest says that something follows.
	hasRest bool
}

// cutOf goes through a text file's lines from an offset at which a row begins. It reads to the end, or only the header.
func (f *file) cutOf(offset int64, text textfile.Options, onlyHeader bool) (c cut, _ error) {
	quote, isCSV := []byte(cmp.Or(text.Quote, `"`)), f.Format == fileformat.CSV
	c.end = offset
	inQuotes, inHeader, quotedLines := false, isCSV && offset == 0, 0
	err := f.read(offset, func(from io.Reader) error {
		for lines := bufio.NewReader(from); inHeader || !onlyHeader; {
			line, err := lines.ReadBytes('\n')
			if offset += int64(len(line)); err == io.EOF {
				c.hasRest = offset > c.end
				return nil
			} else if err != nil {
				return err
			}
			line = bytes.TrimPrefix(line, []byte("\uFEFF"))
			if quotedLines++; inQuotes && text.Quarantines() && (quotedLines > mostQuotedLines || opensQuote(line, quote, text.Escape)) {
				inQuotes = false // the line that opened it was cut, and would keep all later rows from being loaded
			}
			isRow := inQuotes || !text.IsComment(line) && !(inHeader && text.IsPreamble(bytes.TrimRight(line, "\r\n")))
			if isRow && text.Headerless() {
				inHeader = false
			}
			if isRow && isCSV && text.Quote != "none" {
				inQuotes = inQuotes != hasOddQuotes(line, quote, []byte(text.Escape))
			}
			if inQuotes {
				continue
			}
			if c.end, quotedLines = offset, 0; inHeader {
				c.header, inHeader = offset, !isRow
			}
		}
		return nil
	})
	return c, err
}

// mostQuotedLines is more than any value in a log has.
const mostQuotedLines = 1000

// opensQuote reports whether a line's first quote is one that could close no field, since a letter or a digit follows it.
func opensQuote(line, quote []byte, escape string) bool {
	_, rest, _ := bytes.Cut(bytes.ReplaceAll(line, []byte(cmp.Or(escape, string(quote))+string(quote)), nil), quote)
	next, _ := utf8.DecodeRune(rest)
	return unicode.IsLetter(next) || unicode.IsDigit(next)
}

func hasOddQuotes(line, quote, escape []byte) bool {
	if len(escape) > 0 && !bytes.Equal(escape, quote) {
		line = bytes.ReplaceAll(bytes.ReplaceAll(line, bytes.Repeat(escape, 2), nil), append(escape, quote...), nil)
	}
	return bytes.Count(line, quote)%2 == 1
}

// hasLines reports whether any of the file's lines can be loaded without the others. That is not so in UTF-16, in a JSON array,
// or in a W3C log, whose columns may change on the way.
func (f *file) hasLines(text textfile.Options) (bool, error) {
	if !f.Format.IsText() || text.Format == "w3c" {
		return false, nil
	}
	head, err := f.bytesAt(0, window)
	isArray := f.Format == fileformat.JSON && bytes.HasPrefix(bytes.TrimLeft(head, " \t\r\n\uFEFF"), []byte("["))
	return !isArray && bytes.IndexByte(head, 0) < 0, err
}

// copyRest syncs what the file has beyond a stream at a path, unless that is no row, and gives the stream with those bytes.
func (f *file) copyRest(s stream, text textfile.Options, path string) (next stream, copied bool, err error) {
	hasLines, err := f.hasLines(text)
	if err != nil {
		return s, false, err
	}
	c := cut{end: s.Size, hasRest: true}
	if hasLines {
		c, err = f.cutOf(s.Size, text, false)
	} else if rest, failed := f.bytesAt(s.Size, 1); len(rest) == 0 {
		c.hasRest, err = false, failed
	}
	takesRest := c.hasRest && f.finished
	next = s
	if next.Stamp = 0; !c.hasRest || takesRest {
		next.Stamp = f.stamp()
	}
	if err != nil || !takesRest && c.end == max(s.Size, c.header) {
		return next, false, err
	}
	if s.Closed {
		next, err = f.reopened(s, hasLines)
		return next, false, err
	}
	limit := c.end - s.Size
	if takesRest {
		limit = -1
	}
	next, err = f.copyTo(path, next, limit, text)
	next.Closed = takesRest
	return next, true, err
}

// reopened adds to a closed stream the end of its last line, if that is what follows. Anything else shows that its last row was not whole.
func (f *file) reopened(s stream, hasLines bool) (stream, error) {
	first, err := f.bytesAt(s.Size, 2)
	if err != nil {
		return s, err
	}
	for _, end := range []string{"\n", "\r\n"} {
		if hasLines && bytes.HasPrefix(first, []byte(end)) {
			sum := resumed(s.Sum)
			sum.Write([]byte(end))
			s.Size, s.Lines, s.Closed, s.Stamp = s.Size+int64(len(end)), s.Lines+min(s.Lines, 1), false, 0
			return f.described(s, sum)
		}
	}
	return s, fmt.Errorf("%s has grown since it was loaded as finished, so its last row may have been cut short; "+
		"move it away, and load its partition again with --replace", f.Path)
}

// copyTo copies so many bytes after a stream, or all if the limit is negative.
func (f *file) copyTo(path string, s stream, limit int64, text textfile.Options) (stream, error) {
	var header []byte
	if s.Size > 0 {
		c, err := f.cutOf(0, text, true)
		if header, _ = f.bytesAt(0, c.header); err != nil || int64(len(header)) != c.header {
			return s, cmp.Or(err, errMoved)
		}
	}
	lines := lineCounter(s.Lines)
	if lines == 0 && s.Size > 0 {
		if err := f.read(0, func(from io.Reader) error { _, err := io.Copy(&lines, io.LimitReader(from, s.Size)); return err }); err != nil {
			return s, err
		}
	}
	f.linesBefore = int64(lines) - int64(bytes.Count(header, []byte("\n")))
	sum := resumed(s.Sum)
	err := create(path, func(to io.Writer) error {
		if _, err := to.Write(header); err != nil {
			return err
		}
		return f.read(s.Size, func(from io.Reader) error {
			if limit >= 0 {
				from = io.LimitReader(from, limit)
			}
			n, err := io.Copy(io.MultiWriter(to, sum, &lines), from)
			s.Size, s.Lines = s.Size+n, int64(lines)
			return err
		})
	})
	if err != nil {
		return s, err
	}
	return f.described(s, sum)
}

type lineCounter int64

func (c *lineCounter) Write(p []byte) (int, error) {
	*c += lineCounter(bytes.Count(p, []byte("\n")))
	return len(p), nil
}

// described gives a stream that has grown its hashes.
func (f *file) described(s stream, sum hash.Hash) (_ stream, err error) {
	s.Sum, _ = sum.(encoding.BinaryMarshaler).MarshalBinary() // it never fails
	if s.Head, s.Tail, err = f.windows(s.Size); err != nil {
		return s, err
	}
	// If the file was truncated and has grown again meanwhile, the copy has bytes of both. A large one cannot grow so fast.
	if f.head = nil; s.Size > mostRehashed {
		return s, nil
	}
	if same, err := f.continues(s); err != nil || !same {
		return s, cmp.Or(err, errMoved)
	}
	return s, nil
}

// create writes a file that survives a power cut.
func create(path string, write func(io.Writer) error) error {
	if err := durable.MakeFolder(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	draft := path + ".draft"
	to, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(write(to), to.Sync(), to.Close()); err != nil {
		return err
	}
	return durable.Rename(draft, path)
}
