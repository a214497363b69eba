package textfile

// This file finds where the whole rows end in a file that is still being written. It runs the readers of csv.go and
// json.go on the file's own bytes, so a cut never lies inside what they would take for one row.

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"braid/internal/base/fileformat"
)

// mostQuotedLines is more than any value in a log has.
const mostQuotedLines = 1000

// A Cut says how much of a growing file can be loaded. A bad line counts as a whole row, since no more bytes can mend
// it.
type Cut struct {
	// Header is the offset of the first row, and End that of the end of the last whole one. A copy of later rows
	// must begin with the bytes before Header. If there is no whole row, End is zero.
	Header, End int64
	// RestIsBroken says that what follows End is an unended line which would give no row, were the file to end there.
	RestIsBroken bool
	// IsStuck says that rows may follow End which cannot be loaded yet, as in a JSON array or after a quote that stays
	// open.
	IsStuck bool
	// DoublesQuotes says that some value has shown how quotes are escaped.
	DoublesQuotes bool
}

// A cutter reads one file for its Cut.
type cutter struct {
	*lines
	source *counted
	// width is the number of the file's bytes that each of the lines' bytes stands for.
	width int64
	cut   Cut
}

// WholeRows reads a file's text to its end. The path only says whether it is a .tsv. It finds no row in a JSON array.
func WholeRows(text io.Reader, path string, format fileformat.Format, o Options) (Cut, error) {
	c := newCutter(text, path, format, o)
	if format == fileformat.CSV {
		c.cutCSV(o)
	} else {
		c.cutJSON()
	}
	return c.cut, c.source.err
}

func newCutter(text io.Reader, path string, format fileformat.Format, o Options) *cutter {
	buffered := bufio.NewReader(text)
	start, _ := buffered.Peek(len(utf8Mark)) // an error comes again at the next read
	c, mark := &cutter{source: &counted{from: buffered}, width: 1}, 0
	switch name, _, _ := o.charset(); { // it has been checked
	case bytes.HasPrefix(start, utf8Mark):
		mark = len(utf8Mark)
	case bytes.HasPrefix(start, []byte("\xff\xfe")), bytes.HasPrefix(start, []byte("\xfe\xff")):
		c.source.from, c.width, mark = narrowed{buffered, start[0] == 0xfe}, 2, 1
	case strings.HasPrefix(name, "utf-16"):
		c.source.from, c.width = narrowed{buffered, name == "utf-16be"}, 2
	}
	c.lines = &lines{path: path, format: format, end: '\n', inPieces: format == fileformat.JSON, isRaw: true}
	c.from, c.isOn = bufio.NewReaderSize(c.source, bufferBytes), true
	_, _ = c.from.Discard(mark) // it has been seen
	c.cut.Header = c.offset(0)
	return c
}

// offset is that of the next byte to read, but for so many that have been fetched.
func (c *cutter) offset(unread int) int64 {
	return c.width * (c.source.count - int64(c.from.Buffered()+len(c.again)+unread))
}

// isEnded reports whether the last line that was fetched has its line break.
func (c *cutter) isEnded() bool { return len(c.kept) > 0 && c.kept[len(c.kept)-1] == c.end }

func (c *cutter) cutCSV(o Options) {
	f, err := openCSV(c.lines, o)
	if !c.isEnded() || isOpen(err) {
		return
	} else if err != nil { // whoever loads it will say what is wrong with the header
		for c.cut.Header = c.offset(0); c.skipLine(); {
			c.cut.End = c.offset(0)
		}
		return
	}
	c.cut.Header = c.offset(len(f.pending))
	for c.cutRow(f, o) {
	}
	if c.end == '\r' && c.number == 1 { // a line feed may follow
		c.cut.End = 0
	}
	c.cut.DoublesQuotes = f.isStandard
}

func (c *cutter) skipLine() bool {
	c.beginRow()
	_, err := c.next()
	return err == nil && c.isEnded()
}

// cutRow reads a row, and reports whether another may follow.
func (c *cutter) cutRow(f *csvFile, o Options) bool {
	line := f.pending
	if f.pending = nil; line == nil {
		var err error
		if line, err = f.nextLine(); err != nil { // no copy may have the rows below a W3C log's other columns
			c.cut.IsStuck = err != io.EOF
			return false
		}
	}
	if f.isEmptyRow(line) && !o.TrustRows { // at the end of a copy it would not count
		return true
	}
	f.rows++
	err := f.parse(line)
	mayClose := len(f.text) <= maxRowBytes && (!o.Quarantines() || c.number-f.began < mostQuotedLines)
	if isOpen(err) && mayClose || !isOpen(err) && !c.isEnded() {
		c.cut.RestIsBroken = err != nil && c.number == f.began && !c.isEnded()
		c.cut.IsStuck = isOpen(err) && c.number > f.began
		return false
	}
	_ = f.setAside(err, f.began, nil) // it only has to say which lines are read again
	c.cut.End = c.offset(0)
	return true
}

// isOpen reports whether an error is that of a quote which later bytes may close.
func isOpen(err error) bool {
	bad, ok := err.(*Error)
	return ok && bad.What == neverClosed
}

func (c *cutter) cutJSON() {
	f := &jsonFile{lines: c.lines, place: atStart}
	for {
		_, err := f.seekRow()
		if f.began = f.number; f.place > afterObject || err == io.EOF {
			c.cut.IsStuck = err != io.EOF
			return
		}
		var object []byte
		if err == nil {
			if object, err = f.gather(); err == nil {
				object = f.decodable(object)
			}
		}
		switch {
		case err == nil && jsontext.Value(object).IsValid() && !f.spoilsLine(f.rest):
			if len(bytes.TrimSpace(f.rest)) == 0 {
				f.rest = nil
			}
			c.cut.End = c.offset(len(f.rest))
			continue
		case err == nil && len(object) <= maxRowBytes && !f.isBroken(object), c.source.err != nil, !c.skipBadLine(f):
			c.cut.RestIsBroken = c.number == f.began && !c.isEnded()
			return
		}
		c.cut.End = c.offset(0)
	}
}

// skipBadLine passes over the first line of what is no row. It reports whether that line has ended.
func (c *cutter) skipBadLine(f *jsonFile) bool {
	for c.midLine {
		if _, _, err := c.fetch(); err != nil {
			return false
		}
	}
	_, later, isEnded := bytes.Cut(c.kept, []byte{c.end})
	if f.rest = nil; c.keptFrom == f.began {
		c.again, c.number = append(bytes.Clone(later), c.again...), f.began
		return isEnded
	}
	return c.isEnded()
}

// A counted counts the bytes that are read, and keeps the error that a reader of lines would put into other words.
type counted struct {
	from  io.Reader
	count int64
	err   error
}

func (c *counted) Read(p []byte) (int, error) {
	n, err := c.from.Read(p)
	if c.count += int64(n); err != io.EOF {
		c.err = cmp.Or(c.err, err)
	}
	return n, err
}

// narrowed gives one byte for each unit of UTF-16: the character if that is ASCII, and else a letter.
type narrowed struct {
	from        io.Reader
	isBigEndian bool
}

func (n narrowed) Read(p []byte) (int, error) {
	wide := make([]byte, 2*len(p))
	size, err := io.ReadFull(n.from, wide)
	for i := range size / 2 {
		low, high := wide[2*i], wide[2*i+1]
		if n.isBigEndian {
			low, high = high, low
		}
		if p[i] = low; high != 0 || low >= 0x80 {
			p[i] = 'x'
		}
	}
	if err == io.ErrUnexpectedEOF { // half a unit has yet to come
		err = io.EOF
	}
	return size / 2, err
}

// A Beginning is what the first line of a CSV file seems to be, beside the header of an earlier file.
type Beginning int

const (
	// AHeader has many of the same names, or another number of fields.
	AHeader Beginning = iota
	// Words could be a row of text, or a header of other names.
	Words
	// ARow has a number or a date.
	ARow
)

// BeginningOf judges the start of a file. Without a header, it goes by that line alone.
func BeginningOf(start, header []byte, path string, o Options) Beginning {
	c := newCutter(io.MultiReader(bytes.NewReader(header), bytes.NewReader(start)), path, fileformat.CSV, o)
	if o.Headerless() || bytes.HasPrefix(start, utf8Mark) {
		return AHeader
	}
	f, err := openCSV(c.lines, o)
	if f == nil || header == nil && !slices.ContainsFunc(f.fields, isValue) && !isOpen(err) {
		return AHeader
	} else if header == nil {
		return ARow
	} else if err != nil || bytes.HasPrefix(start, header) {
		return AHeader
	}
	line, err := f.nextLine()
	if err != nil || f.split(line) != nil || f.dropTrailing() != nil || f.checkCount() != nil {
		return AHeader
	}
	isNew := func(name string) bool { return !slices.Contains(f.header, name) }
	if names := slices.DeleteFunc(sorted(f.fields), isNew); 2*len(names) > len(f.fields) {
		return AHeader
	} else if slices.ContainsFunc(f.fields, isValue) {
		return ARow
	} else if len(names) > 0 {
		return AHeader
	}
	return Words
}
