package textfile

// This file reads a list, MAP or STRUCT that is written as one piece of text, as in a CSV field. It may be JSON, or as
// DuckDB prints it: [a, 'b, c'], {k=1} and {'x': 1}. DuckDB's own cast takes much more, and drops stray quotes, the
// backslashes of JSON's escapes and repeated keys. So the text is turned into JSON here, and checked as a JSON file's value is.

import (
	"bytes"
	"errors"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"braid/internal/base/sqltext"
)

const spaces = " \t\r\n\v\f"

// checkNested gives a nested value as JSON.
func (t *target) checkNested(value []byte) ([]byte, error) {
	json := value
	if t.column.asWritten && (bytes.IndexByte(value, '\\') >= 0 || sqltext.AnyInner(t.spelled, func(inner string) bool { return inner == "JSON" })) {
		return nil, t.misfit(value, t.orText("escapes and JSON are read only from a CSV or JSON lines file"))
	}
	if t.column.asWritten || !jsontext.Value(value).IsValid(jsontext.AllowDuplicateNames(true)) {
		n := notation{rest: value}
		if !n.value(t) || len(bytes.Trim(n.rest, spaces)) > 0 {
			return nil, t.misfit(value, t.orText("write it as JSON"))
		}
		json = n.out
	}
	if t.reader == nil {
		t.reader = &jsonReader{jsonFile: new(jsonFile)}
	}
	r := t.reader
	r.line, r.out = *bytes.NewBuffer(json), r.out[:0]
	r.decoder.Reset(&r.line)
	err := r.value(t, true)
	if errors.Is(err, jsontext.ErrDuplicateName) {
		return nil, t.misfit(value, "a key is there twice; correct the file")
	} else if err != nil {
		return nil, t.misfit(value, err.Error())
	}
	return r.out, nil
}

// A notation turns what DuckDB prints into JSON, in which each scalar is a string. Its methods report whether they could.
type notation struct{ rest, out []byte }

// take consumes a mark, if that comes next.
func (n *notation) take(mark string) (found bool) {
	n.rest, found = bytes.CutPrefix(bytes.TrimLeft(n.rest, spaces), []byte(mark))
	return found
}

func (n *notation) value(t *target) bool {
	switch {
	case t.family == listFamily && n.take("["):
		return n.members("[", "]", func() bool { return n.value(t.inner) })
	case t.family == mapFamily && n.take("{"):
		return n.members("{", "}", func() bool {
			key, quoted, ok := n.scalar("=")
			return ok && (quoted || !isNull(key)) && n.key(key, "=") && n.value(t.inner)
		})
	case t.family == structFamily && n.take("{"):
		return n.members("{", "}", func() bool {
			key, _, ok := n.scalar(":")
			i, known := t.byName[strings.ToLower(string(key))]
			return ok && known && n.key(key, ":") && n.value(t.fields[i])
		})
	case t.family == jsonFamily && n.json():
		return true
	}
	text, quoted, ok := n.scalar("")
	switch {
	case !quoted && isNull(text):
		n.out = append(n.out, "null"...)
		return ok
	case !ok, t.isNested(), !quoted && string(text) == "None": // which may be a word, or Python's NULL
		return false
	case t.family == jsonFamily:
		n.out = append(n.out, text...)
		return jsontext.Value(text).IsValid()
	}
	return n.quote(text)
}

func isNull(bare []byte) bool { return bytes.EqualFold(bare, []byte("null")) }

func (n *notation) members(opening, closing string, each func() bool) bool {
	n.out = append(n.out, opening...)
	for first := true; !n.take(closing); first = false {
		if !first {
			if n.out = append(n.out, ','); !n.take(",") {
				return false
			}
		}
		if !each() {
			return false
		}
	}
	n.out = append(n.out, closing...)
	return true
}

func (n *notation) key(name []byte, mark string) bool {
	ok := n.quote(name) && n.take(mark)
	n.out = append(n.out, ':')
	return ok
}

func (n *notation) quote(text []byte) bool {
	var err error
	n.out, err = jsontext.AppendQuote(n.out, text)
	return err == nil
}

// json copies the JSON value that comes next, which is how DuckDB prints the elements of a list of JSON.
func (n *notation) json() bool {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(n.rest))
	raw, err := decoder.ReadValue()
	if err == nil {
		n.out, n.rest = append(n.out, raw...), n.rest[decoder.InputOffset():]
	}
	return err == nil
}

// scalar consumes text in quotes, or else up to the next mark. Only quotes and backslashes may be escaped.
func (n *notation) scalar(moreMarks string) (text []byte, quoted, ok bool) {
	const escaped = `'"\`
	n.rest = bytes.TrimLeft(n.rest, spaces)
	end := bytes.IndexAny(n.rest, escaped+",[]{}()"+moreMarks)
	if end < 0 {
		return nil, false, false
	} else if end > 0 {
		text, n.rest = bytes.TrimRight(n.rest[:end], spaces), n.rest[end:]
		return text, false, true
	} else if n.rest[0] != '\'' && n.rest[0] != '"' {
		return nil, false, false
	}
	for i := 1; i < len(n.rest); i++ {
		if n.rest[i] == n.rest[0] {
			n.rest = n.rest[i+1:]
			return text, true, true
		} else if n.rest[i] == '\\' {
			if i++; i == len(n.rest) || strings.IndexByte(escaped, n.rest[i]) < 0 {
				break
			}
		}
		text = append(text, n.rest[i])
	}
	return nil, true, false
}
