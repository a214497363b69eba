package textfile

// This file finds the lines of a CSV file that are neither its header nor its rows.

import (
	"bytes"
	"slices"
	"strings"

	"braid/internal/base/lazy"
)

// w3c is the value of --format for W3C extended logs, as CloudFront and IIS write them.
const w3c, fieldsDirective = "w3c", "#Fields:"

// separatorLine is Excel's way to name the delimiter, above the header.
var separatorLine = lazy.Regexp(`^(?i:sep=(.)|"sep=(.)")$`)

// IsComment reports whether a line of a CSV file is passed over for how it begins.
func (o *Options) IsComment(line []byte) bool {
	return o.Comment != "" && bytes.HasPrefix(line, []byte(o.Comment)) || o.Format == w3c && bytes.HasPrefix(line, []byte("#"))
}

// IsPreamble reports whether a line at the top of a CSV file, without its end, is neither the header nor a row.
func (o *Options) IsPreamble(line []byte) bool {
	return len(trim(line)) == 0 || o.IsComment(line) || separatorLine.Match(line)
}

// findLineEnd takes a lone carriage return for the line end if it ends the first line, as in files from Excel for the Mac.
func (f *csvFile) findLineEnd() {
	start, _ := f.from.Peek(bufferBytes) // an error comes again at the next read
	inQuotes := false
	for i, c := range start {
		if c == f.quote && !f.options.IsComment(start) {
			inQuotes = !inQuotes
		} else if !inQuotes && (c == '\r' || c == '\n') {
			rest := bytes.TrimLeft(start[i:], "\r")
			if len(rest) > 0 && rest[0] != '\n' || len(rest) == 0 && len(start) < bufferBytes {
				f.end, f.otherEnd = '\r', '\n'
			}
			return
		}
	}
}

// nextLine gives the next line that begins the header or a row.
func (f *csvFile) nextLine() ([]byte, error) {
	for {
		f.beginRow()
		line, err := f.next()
		if err != nil {
			return nil, err
		}
		switch text := withoutEnd(line); {
		case f.number == 1 && separatorLine.Match(text):
			err = f.takeSeparator(separatorLine.ReplaceAll(text, []byte("$1$2")))
		case f.options.IsComment(text):
			err = f.takeComment(text)
		case !f.isBlank(text):
			return line, nil
		}
		if err != nil {
			return nil, err
		}
	}
}

// isBlank is false with one column, since that is how its NULL is written.
func (f *csvFile) isBlank(text []byte) bool {
	return len(f.names) != 1 && (len(text) == 0 || text[0] == ' ' && len(bytes.Trim(text, " ")) == 0 && string(f.delimiter) != " ")
}

func (f *csvFile) takeSeparator(named []byte) error {
	if len(f.delimiter) > 0 && !bytes.Equal(f.delimiter, named) || named[0] == f.quote {
		return f.errorAt(1, "it names the delimiter %q, which --delimiter or --quote contradicts; correct the flags", named)
	}
	f.delimiter = named
	return nil
}

func (f *csvFile) takeComment(text []byte) error {
	if bytes.IndexByte(text, f.otherEnd) >= 0 { // rows could hide behind it
		return f.mixedEnds()
	}
	listed, isFields := bytes.CutPrefix(text, []byte(fieldsDirective))
	if !isFields || f.options.Format != w3c {
		return nil
	}
	names := strings.Fields(string(listed))
	if f.names != nil && !slices.Equal(f.names, names) {
		return f.errorAt(f.number, "it names other fields than the %s line above; split the file here", fieldsDirective)
	}
	f.names = names
	return f.checkNames("correct the file")
}

func (f *csvFile) mixedEnds() error {
	return f.errorAt(f.number, "a lone carriage return and a line feed both end lines in this file; end all lines alike, and put quotes around a value that has either")
}

// orComment adds to a remedy if the header or the row in hand looks like a comment. It may as well be a name such as #id, or a value.
func (f *csvFile) orComment() string {
	if f.hashHeader || bytes.HasPrefix(f.fields[0], []byte("#")) {
		return "; if lines that begin with # are comments, add --comment '#', or --format w3c if a #Fields: line names the columns"
	}
	return ""
}
