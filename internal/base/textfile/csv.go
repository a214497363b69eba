package textfile

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"math/bits"
	"slices"
	"strings"

	"braid/internal/base/fileformat"
)

// usualDelimiters are those that a header line may show.
const usualDelimiters = ",\t;|"

const neverClosed = "a quote opens here and is never closed; close it, or add --quote none if quotes are plain text"

// A csvFile is read as RFC 4180 has it. Its first line fixes the delimiter and the number of fields.
type csvFile struct {
	*lines
	doubts
	habits
	options       Options
	otherEnd      byte  // CR or LF, whichever does not end this file's lines
	first         int64 // the line of the header, or else of the first row
	hashHeader    bool  // the header begins with #
	names         []string
	delimiter     []byte
	quote, escape byte // 0 for none, since no line has a zero byte
	nulls         []string
	numbers       numberFormat
	// unsure says that the first line showed no delimiter, as a title above the header would not.
	unsure bool
	// header has the header's fields in the form of sorted.
	header  []string
	pending []byte // a line that has been read ahead, and begins the next row

	// These are of the row last read.
	rows   int64    // its number, from 1
	began  int64    // its first line
	fields [][]byte // nil for NULL
	text   []byte   // the fields without their quotes, if any has them
}

// openCSV reads the header. A file without lines has no names.
func openCSV(l *lines, o Options) (*csvFile, error) {
	f := &csvFile{lines: l, options: o, otherEnd: '\r', names: o.Columns, delimiter: []byte(o.Delimiter), nulls: o.Nulls}
	if f.numbers, _ = o.numberFormat(); o.Quote != noQuote { // it has been checked
		f.quote, f.escape = cmp.Or(o.Quote, `"`)[0], cmp.Or(o.Escape, o.Quote, `"`)[0]
	}
	if o.Format == w3c && len(o.Nulls) == 0 {
		f.nulls = []string{"-"}
	}
	f.findLineEnd()
	line, err := f.nextLine()
	if err == io.EOF {
		return f, nil
	} else if err != nil {
		return nil, err
	}
	if f.first = f.number; o.Format == w3c && len(f.names) == 0 {
		return nil, f.errorAt(f.first, "no %s line above it names the columns; load the file without --format w3c", fieldsDirective)
	}
	if len(f.delimiter) == 0 {
		if err := f.findDelimiter(line); err != nil {
			return nil, err
		}
	}
	if o.Headerless() {
		f.pending = line
		for _, name := range f.names { // the file may have a header after all
			f.fields = append(f.fields, []byte(name))
		}
		f.header = sorted(f.fields)
		return f, nil
	}
	return f, f.readHeader(line, o)
}

func (f *csvFile) findDelimiter(line []byte) error {
	var found []byte
	inQuotes := false
	for _, c := range line {
		if c == f.quote {
			inQuotes = !inQuotes
		} else if !inQuotes && strings.IndexByte(usualDelimiters, c) >= 0 && !slices.Contains(found, c) {
			found = append(found, c)
		}
	}
	switch tabs := f.options.Format == "tsv" || fileformat.Extension(f.path) == ".tsv"; {
	case f.options.Format == w3c && bytes.IndexByte(line, '\t') >= 0:
		f.delimiter = []byte{'\t'}
	case f.options.Format == w3c:
		f.delimiter = []byte{' '}
	case tabs && (len(found) == 0 || slices.Contains(found, '\t')):
		f.delimiter, f.unsure = []byte{'\t'}, len(found) == 0
	case len(found) == 0:
		f.delimiter, f.unsure = []byte{','}, true
	case len(found) == 1:
		f.delimiter = found
	default:
		return f.errorAt(f.first, "both %q and %q could be the delimiter; say which with --delimiter", found[0], found[1])
	}
	return nil
}

func (f *csvFile) readHeader(line []byte, o Options) error {
	const rename = "remove any title above the header, correct the header, or replace it with --header --columns NAME,NAME,..."
	f.nulls = []string{"\x00"} // no name is NULL
	f.findSpacing(line)
	if err := f.split(line); err != nil {
		return err
	}
	if last := len(f.fields) - 1; last > 0 && len(trim(f.fields[last])) == 0 && len(trim(f.fields[last-1])) > 0 && len(o.Columns) <= last {
		f.fields, f.trailing = f.fields[:last], true
	}
	f.trimmedText = false
	f.header, f.nulls, f.hashHeader = sorted(f.fields), o.Nulls, bytes.HasPrefix(f.fields[0], []byte("#"))
	if err := f.doubtHeader(); err != nil {
		return err
	} else if len(o.Columns) > 0 {
		return f.checkCount()
	}
	if i := bytes.IndexAny(line, usualDelimiters); i >= 0 && len(f.fields) == 1 && line[0] != f.quote && !f.trailing {
		return f.errorAt(f.first, "it has %q but no %q, so the file would have one column; correct or leave out --delimiter, or name that one column with --header --columns NAME", line[i], f.delimiter)
	}
	for _, field := range f.fields {
		name := string(trim(field))
		f.names = append(f.names, name)
		switch {
		case !o.Header && isValue(field):
			return f.errorAt(f.first, "%q looks like a value and not a column's name; if the file has no header line, name its columns with --columns NAME,NAME,...; if this is one, add --header%s", name, f.orComment())
		case o.Quote == "" && len(name) > 2 && name[0] == '\'' && name[len(name)-1] == '\'':
			return f.errorAt(f.first, `the name %s is in single quotes; say what encloses a field, with --quote "'" or --quote '"'`, name)
		}
	}
	return f.checkNames(rename + f.orComment())
}

func (f *csvFile) checkNames(remedy string) error {
	if len(f.names) > maxColumns {
		return f.errorAt(f.number, "it has more than %d columns; correct the file", maxColumns)
	}
	if problem := checkNames(f.names); problem != "" {
		return f.errorAt(f.number, "%s; %s", problem, remedy)
	}
	return nil
}

// sorted gives fields in a form in which two headers are equal if they name the same columns.
func sorted(fields [][]byte) (names []string) {
	for _, field := range fields {
		names = append(names, strings.ToLower(string(trim(field))))
	}
	slices.Sort(names)
	return names
}

// read reads a row, or gives io.EOF or a Rejected.
func (f *csvFile) read() error {
	line, err := f.rowLine()
	if f.began = f.number; err == io.EOF {
		return cmp.Or(f.doubtEnd(), err)
	} else if err == nil {
		f.rows++
		err = f.parse(line)
	}
	if err != nil {
		return f.setAside(err, f.began, nil)
	}
	return nil
}

// parse finds the fields of the row that begins with the line, and checks them.
func (f *csvFile) parse(line []byte) error {
	if err := f.split(line); err != nil {
		return err
	} else if err := f.dropTrailing(); err != nil {
		return err
	}
	if f.repeatsHeader() {
		if f.began == f.first {
			return f.errorAt(f.first, "it is a header, which --columns says that the file lacks; leave out that flag, or add --header")
		}
		err := f.errorAt(f.began, "it repeats the header, as when files are joined end to end; remove it, or load them as separate files")
		if slices.EqualFunc(f.fields, f.written, func(field []byte, name string) bool { return string(trim(field)) == name }) {
			return spoils(oneRow, err) // in another order, the rows below it would be misread
		}
		return err
	}
	if f.began == f.first {
		if name := f.ownName(); name != "" {
			return f.errorAt(f.first, "it has %q where --columns has that name, and no number or date, so it seems to be a header; add --header or, if it is a row, give that column another name", name)
		}
	}
	switch err := f.checkCount(); {
	case err != nil && f.enclosesRows():
		return spoils(oneLine, err)
	case err != nil:
		return spoils(oneRow, err)
	case f.trimmedText:
		return f.errorAt(f.began, "a space follows each delimiter, and --trust-rows may mean that text keeps it; add --delimiter %q if so, or else --delimiter %q", f.delimiter, string(f.delimiter)+" ")
	case f.options.Trusts():
		return nil
	}
	return f.doubtRow()
}

// enclosesRows reports whether the inner lines of a bad row would each be a row. Then two stray quotes have joined them.
func (f *csvFile) enclosesRows() bool {
	rows, lines := f.rowsWithin(withoutEnd(f.kept))
	return rows > 0 && rows == lines
}

// rowsWithin counts the lines of a row between its first and its last, and those of them that have a row's delimiters.
func (f *csvFile) rowsWithin(text []byte) (rows, inner int) {
	lines := bytes.Split(text, []byte{f.end})
	for i := 1; i < len(lines)-1; i++ {
		if inner++; len(f.names) > 1 && bytes.Count(lines[i], f.delimiter) == len(f.names)-1 {
			rows++
		}
	}
	return rows, inner
}

// ownName finds a field that is its column's name, in a row of nothing but text. That is a header of which --columns renames the rest.
func (f *csvFile) ownName() (name string) {
	for i, field := range f.fields[:min(len(f.fields), len(f.names))] {
		if isValue(field) {
			return ""
		} else if strings.EqualFold(string(trim(field)), f.names[i]) {
			name = f.names[i]
		}
	}
	return name
}

func (f *csvFile) repeatsHeader() bool {
	// Every row comes here, so most must be told from the header without making garbage.
	first := trim(f.fields[0])
	return slices.ContainsFunc(f.header, func(name string) bool { return len(name) == len(first) && strings.EqualFold(name, string(first)) }) &&
		slices.Equal(sorted(f.fields), f.header)
}

func (f *csvFile) checkCount() error {
	switch have, want := len(f.fields), len(f.names); {
	case have == want+1 && f.rows == 1 && f.fields[want] == nil:
		return f.errorAt(f.began, "it has %d fields where %d columns are named, and ends with %q; if every row does, end the header with that too, or name one more column with --columns; if not, put quotes around a value that has it", have, want, f.delimiter)
	case have > want:
		return f.errorAt(f.began, "it has %d fields where %d columns are named; put quotes around a value that has %q in it, or correct the file%s", have, want, f.delimiter, f.orComment())
	case have < want:
		return f.errorAt(f.began, "it has only %d of the %d fields that are named; correct the file, or name another --delimiter than %q%s", have, want, f.delimiter, f.orComment())
	}
	return nil
}

// split finds the fields of the row that begins with the line. It reads on while a quote is open.
func (f *csvFile) split(line []byte) (err error) {
	f.began, f.fields, f.text = f.number, f.fields[:0], f.text[:0]
	if bytes.IndexByte(line, f.quote) < 0 {
		line = withoutEnd(line)
		for rest, more := f.splitWords(line), true; more; {
			var field []byte
			field, rest, more = bytes.Cut(rest, f.delimiter)
			f.add(field, false)
		}
		return f.checkBare(line)
	}
	// The next line will overwrite this one, so fields are copied. If text moves as it grows, the old array keeps the earlier ones.
	for more := true; more; {
		line = f.withoutSpacing(line)
		start, quoted := len(f.text), len(line) > 0 && line[0] == f.quote
		if quoted {
			if line, err = f.unquote(line[1:]); err != nil {
				return err
			}
			f.noteEscapes(f.text[start:])
		}
		var bare []byte
		if bare, line, more = bytes.Cut(line, f.delimiter); !more {
			bare = withoutEnd(bare)
		}
		switch {
		case quoted && len(bare) > 0 && f.number > f.began:
			return spoils(oneLine, f.errorAt(f.began, "a quote opens here, and the next one, on line %d, does not end a field; close it, or add --quote none if quotes are plain text", f.number))
		case quoted && len(bare) > 0:
			return spoils(oneLine, f.errorAt(f.began, `%.20q follows a closing quote; double each quote inside a field, or add --escape '\' if that is how they are written`, bare))
		case bytes.IndexByte(bare, f.quote) >= 0:
			return spoils(oneLine, f.errorAt(f.number, "%.40q has a quote but does not begin with one; enclose the field and double the quote, or add --quote none if quotes are plain text", bare))
		}
		if err := f.checkBare(bare); err != nil {
			return err
		}
		f.text = append(f.text, bare...)
		f.add(f.text[start:], quoted)
	}
	return nil
}

// splitWords finds delimiters of one byte in eight bytes at a time, since a search for each costs more than a short field.
// It gives what follows the last that it has found.
func (f *csvFile) splitWords(line []byte) (rest []byte) {
	const everyByte, lowBits = 0x0101010101010101, 0x7f7f7f7f7f7f7f7f
	start, delimiters := 0, everyByte*uint64(f.delimiter[0])
	for at := 0; at+8 <= len(line) && len(f.delimiter) == 1; at += 8 {
		word := binary.LittleEndian.Uint64(line[at:]) ^ delimiters
		for zeros := ^(word&lowBits + lowBits | word | lowBits); zeros != 0; zeros &= zeros - 1 {
			end := at + bits.TrailingZeros64(zeros)/8
			f.add(line[start:end], false)
			start = end + 1
		}
	}
	return line[start:]
}

// checkBare looks at text outside quotes.
func (f *csvFile) checkBare(bare []byte) error {
	if bytes.IndexByte(bare, f.otherEnd) >= 0 {
		return f.mixedEnds()
	}
	if !f.unsure {
		return nil
	}
	if i := bytes.IndexAny(bare, usualDelimiters); i >= 0 {
		return f.errorAt(f.number, "it has %q but the first line has no delimiter; remove any title above the header, or add --delimiter %q if the file has one column%s", bare[i], f.delimiter, f.orComment())
	}
	return nil
}

// unquote appends a field to text, up to its closing quote, and gives the rest of the line on which that is.
func (f *csvFile) unquote(line []byte) (rest []byte, err error) {
	for opened := f.number; ; {
		i := bytes.IndexByte(line, f.quote)
		if f.escape != f.quote {
			i = slices.IndexFunc(line, func(c byte) bool { return c == f.quote || c == f.escape })
		}
		switch {
		case i < 0:
			f.text = append(f.text, line...)
			if line, err = f.next(); err == io.EOF || len(f.text) > maxRowBytes {
				return nil, spoils(oneLine, f.errorAt(opened, neverClosed))
			} else if err != nil {
				return nil, err
			}
		case line[i] == f.escape && i+1 < len(line) && (line[i+1] == f.quote || line[i+1] == f.escape):
			f.text, line = append(append(f.text, line[:i]...), line[i+1]), line[i+2:]
		case line[i] == f.quote:
			f.text = append(f.text, line[:i]...)
			return line[i+1:], nil
		default: // an escape before any other character is itself
			f.text, line = append(f.text, line[:i+1]...), line[i+1:]
		}
	}
}

func (f *csvFile) add(field []byte, quoted bool) {
	if f.spaced && !quoted {
		field = f.withoutSpacing(field)
	}
	null := len(f.nulls) == 0 && len(field) == 0
	for _, text := range f.nulls {
		null = null || !quoted && text == string(field)
	}
	if null {
		field = nil
	} else if field == nil {
		field = []byte{}
	}
	f.fields = append(f.fields, field)
}
