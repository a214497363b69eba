package textfile

import (
	"bytes"
	"cmp"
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
	ended    int64  // the last line of the last object that was well formed
	// usual, if set, is offered each row first, and reports whether it has read it.
	usual func(line []byte) bool
	// vets says that a row is decoded only if it is well formed, since half of one would leave its keys and types behind.
	vets bool
	// hasNotFinite says that the row in hand is decoded with numbers in the place of NaN and Infinity.
	hasNotFinite bool
}

// read finds the next row, and has object consume it from the decoder. It gives a Rejected for a bad one, and io.EOF at the file's end.
func (f *jsonFile) read(object func() error) error {
	beginsLine, err := f.seekRow()
	if f.began, f.hasNotFinite = f.number, false; err != nil {
		return f.reject(err)
	}
	// Most lines are one whole object, and need no search for its end. If this one is not, its last brace at least cuts no number short.
	if beginsLine && bytes.HasSuffix(withoutEnd(f.rest), []byte("}")) && (!f.vets || jsontext.Value(f.rest).IsValid()) {
		rest, err := f.decode(f.rest, object)
		if err == nil && !f.spoilsLine(rest) || err != nil && !errors.Is(err, io.ErrUnexpectedEOF) && !f.isOn && !mayHaveNotFinite(f.rest) {
			f.rest, f.ended = rest, f.number
			return f.explain(err)
		}
	}
	text, err := f.gather()
	if err == nil {
		text = f.decodable(text)
		err = f.vet(text)
	}
	if err != nil {
		return f.reject(err)
	}
	f.ended = f.number
	if _, err = f.decode(text, object); err == nil || f.vets {
		return f.explain(err)
	}
	return f.reject(spoils(oneValue, f.explain(err)))
}

// vet says, if bad lines are set aside, why the line of an object that has just been gathered must be.
func (f *jsonFile) vet(object []byte) error {
	if f.isOn && !jsontext.Value(object).IsValid() {
		f.decoder.Reset(bytes.NewBuffer(object))
		return spoils(oneLine, f.explain(cmp.Or(f.decoder.SkipValue(), io.ErrUnexpectedEOF)))
	} else if f.spoilsLine(f.rest) {
		return f.outOfPlace()
	}
	return nil
}

// spoilsLine reports whether what follows an object will have its line rejected. The object must then not become a row.
func (f *jsonFile) spoilsLine(rest []byte) bool {
	if !f.isOn || f.place != afterObject {
		return false
	}
	rest = bytes.TrimLeft(rest, " \t\r\n")
	return len(rest) > 0 && rest[0] != '{'
}

// decodable gives an object, or the start of one, as the decoder can read it.
func (f *jsonFile) decodable(text []byte) []byte {
	if mayHaveNotFinite(text) {
		text, f.hasNotFinite = withNumbersForWords(text)
	}
	return text
}

// reject sets a malformed row aside only if it should have been a line by itself. The pieces of an array or of an indented object could pass for rows,
// and a line that has given a row cannot be rejected too.
func (f *jsonFile) reject(err error) error {
	bad, ok := err.(*Error)
	if !ok || !f.isOn {
		return err
	} else if bad.reach != oneLine {
		return f.setAside(err, f.began, f.gathered)
	}
	first, rest, _ := bytes.Cut(f.kept, []byte("\n"))
	if isIndented := string(bytes.TrimSpace(first)) == "{" && len(rest) > 0 && rest[0] != '{'; isIndented || f.place > afterObject || f.ended == f.began {
		return err
	}
	f.rest = nil
	return f.setAside(err, f.began, nil)
}

// decode reads the object with which the text begins, and gives what follows it.
func (f *jsonFile) decode(text []byte, object func() error) (rest []byte, err error) {
	if f.usual != nil && !f.hasNotFinite && f.usual(text) {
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
		return f.asWritten(raw), err
	case bytes.IndexByte(raw, '\\') < 0:
		return raw[1 : len(raw)-1], nil
	}
	return jsontext.AppendUnquote(nil, raw)
}

func sameKey(a, b string) error {
	return fmt.Errorf("the keys %q and %q are one name, since case does not count in SQL; correct the file", a, b)
}
