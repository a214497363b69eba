package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"
)

// A jsonFile has an object for each row, as RFC 8259 has it, and with no key twice.
type jsonFile struct {
	*lines
	decoder  jsontext.Decoder
	line     bytes.Buffer
	place    jsonPlace
	rest     []byte // what is unread of the last line
	gathered []byte // the last row that was not a line by itself
	began    int64  // the first line of the last row
	// usual, if set, is offered each row first, and reports whether it has read it.
	usual func(line []byte) bool
}

// read finds the next row, and has object consume it from the decoder. At the file's end it gives io.EOF.
func (f *jsonFile) read(object func() error) error {
	beginsLine, err := f.seekRow()
	if f.began = f.number; err != nil {
		return err
	}
	// Most lines are one whole object, and need no search for its end. If this one is not, its last brace at least cuts no number short.
	if beginsLine && bytes.HasSuffix(withoutEnd(f.rest), []byte("}")) {
		if rest, err := f.decode(f.rest, object); !errors.Is(err, io.ErrUnexpectedEOF) {
			f.rest = rest
			return f.explain(err)
		}
	}
	text, err := f.gather()
	if err != nil {
		return err
	}
	_, err = f.decode(text, object)
	return f.explain(err)
}

// decode reads the object with which the text begins, and gives what follows it.
func (f *jsonFile) decode(text []byte, object func() error) (rest []byte, err error) {
	if f.usual != nil && f.usual(text) {
		return nil, nil
	}
	f.line = *bytes.NewBuffer(text)
	f.decoder.Reset(&f.line)
	err = object()
	return text[f.decoder.InputOffset():], err
}

func (f *jsonFile) explain(err error) error {
	if err == nil {
		return nil
	}
	switch syntax, malformed := errors.AsType[*jsontext.SyntacticError](err); {
	case errors.Is(err, jsontext.ErrDuplicateName):
		return f.errorAt(f.began, "the key %q is there twice; correct the file", syntax.JSONPointer.LastToken())
	case errors.Is(err, io.ErrUnexpectedEOF) && len(f.gathered) > maxRowBytes:
		return f.errorAt(f.began, "its object is longer than %d MiB, and would be one row; if it wraps the rows, take them out, as with `jq -c '.rows[]'`", maxRowBytes>>20)
	case errors.Is(err, io.ErrUnexpectedEOF):
		return f.errorAt(f.began, "it ends before its object does; load the file once it is whole")
	case malformed:
		return f.errorAt(f.began, "it is not JSON at byte %d of the object that begins here (%v); correct the file", syntax.ByteOffset+1, syntax.Err)
	}
	return f.errorAt(f.began, "%v", err)
}

// members walks the object or array that comes next. Each call of each must consume one value, and only
// until then is its key good. An array's elements have none.
func (f *jsonFile) members(each func(key []byte) error) error {
	opening, err := f.decoder.ReadToken()
	for isObject := opening.Kind() == '{'; err == nil; {
		if next := f.decoder.PeekKind(); next == '}' || next == ']' {
			_, err = f.decoder.ReadToken()
			break
		}
		var key []byte
		if isObject {
			if key, err = f.scalar(); err != nil {
				break
			}
		}
		err = each(key)
	}
	return err
}

// scalar consumes a value. It gives a string's text, and anything else as it is written.
func (f *jsonFile) scalar() ([]byte, error) {
	raw, err := f.decoder.ReadValue()
	switch {
	case err != nil || raw[0] != '"':
		return raw, err
	case bytes.IndexByte(raw, '\\') < 0:
		return raw[1 : len(raw)-1], nil
	}
	return jsontext.AppendUnquote(nil, raw)
}

func sameKey(a, b string) error {
	return fmt.Errorf("the keys %q and %q are one name, since case does not count in SQL; correct the file", a, b)
}
