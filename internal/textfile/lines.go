package textfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"braid/internal/readsum"
)

const (
	// maxRowBytes bounds memory when a quote is never closed or a file has no line ends. It is twice what DuckDB allows.
	maxRowBytes = 32 << 20
	// maxColumns is in columns. Each costs memory in every reader of the table, and room in the ledger for each load.
	maxColumns  = 10_000
	bufferBytes = 64 << 10
)

var utf8Mark = []byte("\xef\xbb\xbf")

// A Format is a kind of text file.
type Format string

// The formats.
const (
	CSV  Format = "CSV"
	JSON Format = "JSON lines"
)

// FormatOf tells a file's format by its name. It is empty for any other file.
func FormatOf(path string) Format {
	switch extension(path) {
	case ".csv", ".tsv":
		return CSV
	case ".jsonl", ".ndjson", ".json":
		return JSON
	}
	return ""
}

func extension(path string) string {
	path = strings.ToLower(path)
	if last := filepath.Ext(path); last == ".gz" || last == ".zst" {
		path = strings.TrimSuffix(path, last)
	}
	return filepath.Ext(path)
}

// An Error says where and why a file is refused, and what to do about it.
type Error struct {
	Path string
	Line int64 // from 1
	What string
}

func (e *Error) Error() string { return fmt.Sprintf("%s: line %d: %s", e.Path, e.Line, e.What) }

// lines gives a file's lines as valid UTF-8.
type lines struct {
	path    string
	number  int64 // of the line last given
	from    *bufio.Reader
	long    []byte // holds a line that is longer than the buffer
	decoded string // the name of the encoding, unless it is UTF-8
	close   func()
	// single decodes an encoding of one byte a character, in which any file would seem valid. So the first line that is not
	// ASCII must also not be UTF-8, which such text almost never is by chance. Then isProven is set.
	single   *charmap.Charmap
	isProven bool
	wide     []byte // the line, decoded by single
}

func openLines(path string, options Options) (*lines, error) {
	if err := options.Check(); err != nil {
		return nil, err
	}
	file, err := readsum.Open(path)
	if err != nil {
		return nil, err
	}
	l := &lines{path: path, close: func() { file.Close() }}
	if err := l.start(file, options); err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

func (l *lines) start(file *readsum.File, options Options) error {
	plain, err := l.decompress(file)
	if err != nil {
		return l.unreadable(err)
	}
	l.from = bufio.NewReaderSize(plain, bufferBytes)
	start, err := l.from.Peek(len(utf8Mark))
	if err != nil && err != io.EOF {
		return l.unreadable(err)
	}
	name, charset, _ := options.charset() // it has been checked
	// A byte order mark is the file's own word on its encoding, and so goes before the flag.
	switch {
	case bytes.HasPrefix(start, utf8Mark):
		_, err := l.from.Discard(len(utf8Mark))
		return err
	case bytes.HasPrefix(start, []byte("\xff\xfe")), bytes.HasPrefix(start, []byte("\xfe\xff")):
		name, charset = "utf-16", unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM)
	}
	if single, ok := charset.(*charmap.Charmap); ok {
		l.single, l.decoded = single, name
	} else if charset != nil {
		raw := &notUTF8{from: l.from, keepsASCII: !strings.HasPrefix(name, "utf-"), letters: map[rune]bool{}}
		l.from, l.decoded = bufio.NewReaderSize(charset.NewDecoder().Reader(raw), bufferBytes), name
	}
	return nil
}

func (l *lines) decompress(file *readsum.File) (io.Reader, error) {
	compression := strings.ToLower(filepath.Ext(l.path))
	if compression != ".gz" && compression != ".zst" {
		return file, nil
	}
	packed := bufio.NewReaderSize(file, bufferBytes)
	if _, err := packed.Peek(1); err == io.EOF { // even no text at all takes some bytes
		return nil, io.ErrUnexpectedEOF
	}
	if compression == ".gz" {
		return gzip.NewReader(packed)
	}
	plain, err := zstd.NewReader(packed, zstd.WithDecoderConcurrency(1))
	if err == nil {
		l.close = func() { plain.Close(); file.Close() }
	}
	return plain, err
}

func (l *lines) errorAt(line int64, format string, args ...any) error {
	return &Error{l.path, line, fmt.Sprintf(format, args...)}
}

func (l *lines) isUTF8(line int64) error {
	return l.errorAt(line, "it is UTF-8 and not %s; load this file apart from the others, without --encoding", l.decoded)
}

func (l *lines) unreadable(err error) error {
	if errors.Is(err, errIsUTF8) {
		return l.isUTF8(1)
	}
	return l.errorAt(l.number+1, "the file is cut short, damaged, or not compressed as its name says (%v); load it once it is whole", err)
}

// next gives a line with its line end, if it has one, or io.EOF. The bytes are good until the next call.
func (l *lines) next() ([]byte, error) {
	line, err := l.from.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		for l.long = append(l.long[:0], line...); errors.Is(err, bufio.ErrBufferFull); l.long = append(l.long, line...) {
			if len(l.long) > maxRowBytes {
				return nil, l.errorAt(l.number+1, "it is longer than %d MiB; each row must have a line of its own", maxRowBytes>>20)
			}
			line, err = l.from.ReadSlice('\n')
		}
		line = l.long
	}
	switch {
	case err != nil && err != io.EOF:
		return nil, l.unreadable(err)
	case len(line) == 0:
		return nil, io.EOF
	}
	if l.number++; l.single != nil && slices.ContainsFunc(line, func(c byte) bool { return c >= utf8.RuneSelf }) {
		if !l.isProven && utf8.Valid(line) {
			return nil, l.isUTF8(l.number)
		}
		l.isProven, l.wide = true, l.wide[:0]
		for _, c := range line {
			l.wide = utf8.AppendRune(l.wide, l.single.DecodeByte(c))
		}
		line = l.wide
	}
	switch {
	case bytes.IndexByte(line, 0) >= 0:
		return nil, l.errorAt(l.number, "it has a zero byte, so the file is damaged or is not UTF-8; if it is UTF-16, add --encoding utf-16le")
	case !utf8.Valid(line):
		return nil, l.errorAt(l.number, "it is not UTF-8; name the file's encoding, as in --encoding windows-1252")
	case l.decoded != "" && bytes.ContainsRune(line, utf8.RuneError): // which a decoder puts for bytes that it does not know
		return nil, l.errorAt(l.number, "it is not valid %s; name the file's true encoding with --encoding", l.decoded)
	case l.number > 1 && bytes.HasPrefix(line, utf8Mark):
		return nil, l.errorAt(l.number, "it begins with a byte order mark, as when files are joined end to end; load them as separate files")
	}
	return line, nil
}

// afterBlank is called at a blank line. It gives io.EOF if only blank lines follow, since editors leave those.
func (l *lines) afterBlank() error {
	for blank := l.number; ; {
		line, err := l.next()
		if err != nil {
			return err
		}
		if len(withoutEnd(line)) > 0 {
			return l.errorAt(blank, "it is blank, and more lines follow; remove it")
		}
	}
}

func withoutEnd(line []byte) []byte {
	for _, end := range [2]byte{'\n', '\r'} {
		if n := len(line); n > 0 && line[n-1] == end {
			line = line[:n-1]
		}
	}
	return line
}

// IsUnended reports whether a CSV file's last line has no line break. That is allowed, but is also all that shows of a cut
// inside its last value. A cut in JSON, in quotes or in a compressed file is an error.
func IsUnended(path string) bool {
	if ext := strings.ToLower(filepath.Ext(path)); ext != ".csv" && ext != ".tsv" {
		return false
	}
	file, err := readsum.Open(path)
	if err != nil {
		return false // whoever reads it has the error
	}
	defer file.Close()
	var end [2]byte // one character of UTF-16
	if _, err := file.Seek(-int64(len(end)), io.SeekEnd); err != nil {
		return false
	}
	_, err = io.ReadFull(file, end[:])
	return err == nil && end[1] != '\n' && end != [2]byte{'\n', 0}
}
