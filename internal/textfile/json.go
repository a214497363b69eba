package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"
)

// A jsonFile has one object on each line, as RFC 8259 has it, and with no key twice.
type jsonFile struct {
	*lines
	decoder jsontext.Decoder
	line    bytes.Buffer
}

// read reads a line, and has object consume its object from the decoder. At the file's end it gives io.EOF.
func (f *jsonFile) read(object func() error) error {
	const oneEach = "each line must be one whole JSON object (`jq -c .` rewrites a file so, and `jq -c '.[]'` an array)"
	line, err := f.next()
	if err != nil {
		return err
	}
	if len(withoutEnd(line)) == 0 {
		return f.afterBlank()
	}
	f.line = *bytes.NewBuffer(line)
	f.decoder.Reset(&f.line)
	if f.decoder.PeekKind() != '{' {
		return f.errorAt(f.number, "it begins with %.20q; %s", bytes.TrimSpace(line), oneEach)
	}
	err = object()
	syntax, malformed := errors.AsType[*jsontext.SyntacticError](err)
	switch {
	case errors.Is(err, jsontext.ErrDuplicateName):
		return f.errorAt(f.number, "the key %q is there twice; correct the file", syntax.JSONPointer.LastToken())
	case errors.Is(err, io.ErrUnexpectedEOF):
		return f.errorAt(f.number, "it ends before its object does; %s", oneEach)
	case malformed:
		return f.errorAt(f.number, "it is not JSON at byte %d (%v); correct the file", syntax.ByteOffset+1, syntax.Err)
	case err != nil:
		return f.errorAt(f.number, "%v", err)
	}
	if rest := bytes.Trim(line[f.decoder.InputOffset():], " \t\r\n"); len(rest) > 0 {
		return f.errorAt(f.number, "%.20q follows its object; %s", rest, oneEach)
	}
	return nil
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
