package textfile

// This file finds the rows of a JSON file. They are objects with any white space between them, or none, or else the
// elements of arrays. JSON's grammar leaves no doubt where each begins.

import (
	"bytes"
	"errors"
	"io"

	"github.com/go-json-experiment/json/jsontext"
)

// A jsonPlace is where the reader stands among the rows.
type jsonPlace int

const (
	atStart jsonPlace = iota + 1
	afterObject
	afterOpening
	afterElement
	afterComma
	afterArray
)

// jsonGrammar gives the place to which a mark leads, or zero if it may not come. A brace stands for its whole object.
var jsonGrammar = [...][256]jsonPlace{
	atStart:      {'{': afterObject, '[': afterOpening},
	afterObject:  {'{': afterObject},
	afterOpening: {'{': afterElement, ']': afterArray},
	afterElement: {',': afterComma, ']': afterArray},
	afterComma:   {'{': afterElement},
	afterArray:   {'[': afterOpening},
}

// seekRow passes over all that comes before the next row's brace, and reports whether that brace begins a line.
func (f *jsonFile) seekRow() (beginsLine bool, err error) {
	for ; ; f.rest = f.rest[1:] {
		if beginsLine = len(f.rest) == 0; beginsLine {
			f.beginRow()
			if f.rest, err = f.next(); err == io.EOF && afterOpening <= f.place && f.place < afterArray {
				return false, f.errorAt(f.number, "the file ends before its array of rows does; load it once it is whole")
			} else if err != nil {
				return false, err
			}
		}
		mark := f.rest[0]
		if mark == ' ' || mark == '\t' || mark == '\r' || mark == '\n' {
			continue
		}
		next := jsonGrammar[f.place][mark]
		if next == 0 || f.place == atStart && mark == '[' && f.isOn && !opensRows(f.rest[1:]) {
			return false, f.outOfPlace()
		} else if f.place = next; mark == '{' {
			return beginsLine, nil
		}
	}
}

func (f *jsonFile) outOfPlace() error {
	const rule = "the rows must be JSON objects, one after another or in an array"
	return spoils(oneLine, f.errorAt(f.number, "%.20q is out of place; %s", bytes.TrimSpace(f.rest), rule))
}

// opensRows is given what follows a bracket on its line. It is false for a line such as "[INFO] started".
func opensRows(rest []byte) bool {
	rest = bytes.TrimSpace(rest)
	return len(rest) == 0 || rest[0] == '{' || rest[0] == ']'
}

// isBroken reports whether the start of an object has an error, whatever follows it.
func (f *jsonFile) isBroken(start []byte) bool {
	err := jsontext.NewDecoder(bytes.NewBuffer(f.decodable(start))).SkipValue()
	return !errors.Is(err, io.ErrUnexpectedEOF)
}

// gather consumes the object that comes next. If that has no end, it gives what there is, so that the decoder can say what is wrong.
func (f *jsonFile) gather() (object []byte, err error) {
	var scanner ObjectScanner
	for f.gathered = f.gathered[:0]; ; {
		n, ended := scanner.Scan(f.rest)
		if f.gathered, f.rest = append(f.gathered, f.rest[:n]...), f.rest[n:]; ended || len(f.gathered) > maxRowBytes {
			return f.gathered, nil
		}
		// A line that was cut never ends its object. Two whole lines after it show that, and the search for its end can stop.
		if more := f.number - f.began; f.isOn && !f.midLine && more >= 2 && more&(more-1) == 0 && f.isBroken(f.gathered) {
			return f.gathered, nil
		}
		if f.rest, err = f.next(); err == io.EOF {
			return f.gathered, nil
		} else if err != nil {
			return nil, err
		}
	}
}

// An ObjectScanner finds the end of a JSON object that comes in pieces. It checks nothing.
type ObjectScanner struct {
	depth             int
	inString, escaped bool
}

// Scan gives how many of the bytes belong to the object, and whether they end it. The first piece must begin with its brace.
func (s *ObjectScanner) Scan(b []byte) (n int, ended bool) {
	for i := 0; i < len(b); i++ {
		switch c := b[i]; {
		case s.escaped:
			s.escaped = false
		case s.inString:
			for i+1 < len(b) && !endsPlainString[b[i]] {
				i++
			}
			s.inString, s.escaped = b[i] != '"', b[i] == '\\'
		case c == '"':
			s.inString = true
		case c == '{':
			s.depth++
		case c == '}':
			if s.depth--; s.depth == 0 {
				return i + 1, true
			}
		}
	}
	return len(b), false
}
