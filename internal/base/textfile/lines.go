package textfile

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"braid/internal/base/fileformat"
	"braid/internal/base/readsum"
)

const (
	// maxRowBytes bounds memory when a quote is never closed or a file has no line ends. It is twice what DuckDB allows.
	maxRowBytes = 32 << 20
	// maxColumns is in columns. Each costs memory in every reader of the table, and room in the ledger for each load.
	maxColumns  = 10_000
	bufferBytes = 64 << 10
)

var utf8Mark = []byte("\xef\xbb\xbf")

// An Error says where and why a file is refused, and what to do about it.
type Error struct {
	Path string
	Line int64 // from 1
	What string

	reach reach
}

func (e *Error) Error() string { return fmt.Sprintf("%s: line %d: %s", e.Path, e.Line, e.What) }

// lines gives a file's lines as valid UTF-8.
type lines struct {
	transcript
	path    string
	format  fileformat.Format
	number  int64 // of the line last given
	from    *bufio.Reader
	long    []byte // holds a line that is longer than the buffer
	decoded string // the name of the encoding, unless it is UTF-8
	close   func()
	end     byte // of a line
	// inPieces has a line that is longer than the buffer given in several pieces, each of whole characters. midLine says that more of one follows.
	inPieces, midLine bool
	// single decodes an encoding of one byte a character, in which any file would seem valid. So the first line that is not
	// ASCII must also not be UTF-8, which such text almost never is by chance. Then isProven is set.
	single   *charmap.Charmap
	isProven bool
	trusted  bool   // by Options.Trusts
	wide     []byte // the line, decoded by single
	// isRaw has lines given as the file has them, to whoever only looks for the ends of rows.
	isRaw bool
}

func openLines(path string, options Options) (*lines, error) {
	if err := options.Check(); err != nil {
		return nil, err
	}
	format, err := fileformat.Of(path, options.Format)
	if err != nil {
		return nil, err
	}
	file, err := readsum.Open(path)
	if err != nil {
		return nil, err
	}
	l := &lines{path: path, format: format, end: '\n', trusted: options.Trusts(), inPieces: format == fileformat.JSON, close: func() { file.Close() }}
	l.isOn = options.Quarantines()
	if err := l.start(file, options); err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

func (l *lines) start(file *readsum.File, options Options) error {
	plain, _, err := fileformat.Decompress(l.path, file)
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

func (l *lines) errorAt(line int64, format string, args ...any) error {
	return &Error{Path: l.path, Line: line, What: fmt.Sprintf(format, args...)}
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

// fetch gives the next line or piece as the file has it, and reports whether that begins a line.
func (l *lines) fetch() (line []byte, begins bool, err error) {
	begins = !l.midLine
	if len(l.again) > 0 {
		end := cmp.Or(bytes.IndexByte(l.again, l.end)+1, len(l.again))
		line, l.again = l.again[:end], l.again[end:]
	} else {
		line, err = l.from.ReadSlice(l.end)
	}
	isFull := errors.Is(err, bufio.ErrBufferFull)
	if l.midLine = isFull && l.inPieces; l.midLine {
		line, err = l.withWholeCharacter(line)
	} else if isFull {
		for l.long = append(l.long[:0], line...); errors.Is(err, bufio.ErrBufferFull); l.long = append(l.long, line...) {
			if len(l.long) > maxRowBytes {
				return nil, false, l.errorAt(l.number+1, "it is longer than %d MiB; each row must have a line of its own", maxRowBytes>>20)
			}
			line, err = l.from.ReadSlice(l.end)
		}
		line = l.long
	}
	switch {
	case err != nil && err != io.EOF:
		return nil, false, l.unreadable(err)
	case len(line) == 0:
		return nil, false, io.EOF
	}
	if begins {
		l.number++
	}
	if l.isOn {
		l.keep(line)
	}
	return line, begins, nil
}

// next gives a line with its line end, if it has one, or io.EOF. The bytes are good until the next call.
func (l *lines) next() ([]byte, error) {
	line, begins, err := l.fetch()
	if err != nil || l.isRaw {
		return line, err
	}
	if l.single != nil && slices.ContainsFunc(line, func(c byte) bool { return c >= utf8.RuneSelf }) {
		if !l.isProven && utf8.Valid(line) {
			return nil, l.isUTF8(l.number)
		} else if !l.trusted && utf8.Valid(line) && bytes.ContainsFunc(line, l.isOwnLetter) {
			return nil, l.errorAt(l.number, "it is UTF-8, though earlier lines are %s; write the file in one encoding"+OrTrust, l.decoded)
		}
		l.isProven, l.wide = true, l.wide[:0]
		for _, c := range line {
			l.wide = utf8.AppendRune(l.wide, l.single.DecodeByte(c))
		}
		line = l.wide
	}
	switch {
	case bytes.IndexByte(line, 0) >= 0:
		return nil, spoils(oneLine, l.errorAt(l.number, "it has a zero byte, so the file is damaged or is not UTF-8; if it is UTF-16, add --encoding utf-16le"))
	case !utf8.Valid(line):
		return nil, spoils(oneLine, l.errorAt(l.number, "it is not UTF-8; name the file's encoding, as in --encoding windows-1252"))
	case l.decoded != "" && bytes.ContainsRune(line, utf8.RuneError): // which a decoder puts for bytes that it does not know
		return nil, spoils(oneLine, l.errorAt(l.number, "it is not valid %s; name the file's true encoding with --encoding", l.decoded))
	case begins && l.number > 1 && bytes.HasPrefix(line, utf8Mark):
		return nil, l.errorAt(l.number, "it begins with a byte order mark, as when files are joined end to end; load them as separate files")
	}
	return line, nil
}

// isOwnLetter reports whether the encoding has a character beyond ASCII. Bytes that are UTF-8 only by chance give others.
func (l *lines) isOwnLetter(r rune) bool {
	_, has := l.single.EncodeRune(r)
	return has && r >= utf8.RuneSelf
}

// withWholeCharacter reads the rest of the character in which a piece ends.
func (l *lines) withWholeCharacter(piece []byte) ([]byte, error) {
	l.long = append(l.long[:0], piece...)
	next, _ := l.from.Peek(utf8.UTFMax - 1) // an error comes again at the next read
	n := 0
	for n < len(next) && !utf8.RuneStart(next[n]) {
		n++
	}
	l.long = append(l.long, next[:n]...)
	_, err := l.from.Discard(n)
	return l.long, err
}

// withoutEnd also takes off CR CR LF, which Python's csv module writes on Windows.
func withoutEnd(line []byte) []byte {
	n := len(line)
	if n > 0 && line[n-1] == '\n' {
		n--
	}
	for n > 0 && line[n-1] == '\r' {
		n--
	}
	return line[:n]
}

// IsUnended reports whether a CSV file's last line has no line break. That is allowed, but is also all that shows of a cut
// inside its last value. A cut in JSON, in quotes or in a compressed file is an error.
func IsUnended(path string) bool {
	file, err := readsum.Open(path)
	if err != nil {
		return false // whoever reads it has the error
	}
	defer file.Close()
	if _, compressed, _ := fileformat.Decompress(path, file); compressed {
		return false
	}
	var end [2]byte // one character of UTF-16
	if _, err := file.Seek(-int64(len(end)), io.SeekEnd); err != nil {
		return false
	}
	_, err = io.ReadFull(file, end[:])
	return err == nil && end[1] != '\n' && end[1] != '\r' && end != [2]byte{'\n', 0} && end != [2]byte{'\r', 0}
}
