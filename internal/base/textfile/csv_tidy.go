package textfile

// This file reads three habits of people and spreadsheets that RFC 4180 does not know: a space after each delimiter, a delimiter
// at the end of each line, and empty rows at the end of the file. The header must show the first two, so no row is guessed at.

import (
	"bytes"
	"io"
)

// habits are what a csvFile remembers for that.
type habits struct {
	// spaced says that spaces before a field are no part of it, and trailing that each line ends with a delimiter.
	spaced, trailing bool
	// trimmedText says that some text has lost such a space.
	trimmedText bool
	// emptyRow is a line of nothing but delimiters, of which emptyRows are still to be given.
	emptyRow  []byte
	emptyRows int64
	// emptyFrom is the line of the first of those that were passed over at the file's end, or 0.
	emptyFrom int64
}

// findSpacing looks at the header. Whoever names the delimiter has said all that stands between two fields.
func (f *csvFile) findSpacing(header []byte) {
	header = bytes.TrimSuffix(withoutEnd(header), f.delimiter)
	delimiters := bytes.Count(header, f.delimiter)
	f.spaced = f.options.Delimiter == "" && delimiters > 0 && delimiters == bytes.Count(header, append(bytes.Clone(f.delimiter), ' '))
}

// withoutSpacing is for the start of a field.
func (f *csvFile) withoutSpacing(field []byte) []byte {
	if !f.spaced || len(f.fields) == 0 {
		return field
	}
	trimmed := bytes.TrimLeft(field, " ")
	f.trimmedText = f.trimmedText || f.options.TrustRows && len(trimmed) < len(field) && kindOf(f.firstField(trimmed)) == text
	return trimmed
}

func (f *csvFile) firstField(line []byte) []byte {
	field, _, _ := bytes.Cut(withoutEnd(line), f.delimiter)
	return field
}

// dropTrailing takes off the field that a delimiter at the line's end has begun. A row that lacks it may have been cut.
func (f *csvFile) dropTrailing() error {
	if last := len(f.fields) - 1; f.trailing && (last == 0 || len(trim(f.fields[last])) > 0) {
		return spoils(oneRow, f.errorAt(f.began, "it does not end with %q, as the header does; correct the file or, if its last column only lacks a name, "+
			"replace the header with --header --columns NAME,NAME,...", f.delimiter))
	} else if f.trailing {
		f.fields = f.fields[:last]
	}
	return nil
}

func (f *csvFile) isEmptyRow(line []byte) bool {
	if len(line) == 0 || line[0] != f.delimiter[0] || len(f.names) < 2 {
		return false
	}
	delimiters := bytes.Count(line, f.delimiter)
	isFull := delimiters == len(f.names)-1 && !f.trailing || delimiters == len(f.names) && f.trailing
	return isFull && len(trim(bytes.ReplaceAll(withoutEnd(line), f.delimiter, nil))) == 0
}

// rowLine gives the line on which the next row begins. Empty rows count only if another follows them, or under TrustRows.
func (f *csvFile) rowLine() (line []byte, err error) {
	if f.emptyRows > 0 {
		f.emptyRows--
		return f.emptyRow, nil
	}
	if line, f.pending = f.pending, nil; line == nil {
		line, err = f.nextLine()
	}
	if err != nil || !f.isEmptyRow(line) || f.options.TrustRows {
		return line, err
	}
	from := f.number
	for f.emptyRow = append(f.emptyRow[:0], line...); err == nil && f.isEmptyRow(line); f.emptyRows++ {
		line, err = f.nextLine()
	}
	if err == io.EOF {
		f.emptyFrom, f.emptyRows = from, 0
	}
	if err != nil {
		return nil, err
	}
	f.pending = line
	return f.rowLine()
}
