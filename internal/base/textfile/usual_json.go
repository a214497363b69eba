package textfile

// This file reads the usual line of JSON without the decoder, which takes several calls for each value. It never refuses a line:
// at any doubt it gives up, and the decoder reads the line from its start.

import (
	"bytes"
	"slices"
)

// longestDecodedInPart, in bytes, cannot reach the decoder's limit on nesting, which would count one level less for a lone value.
const longestDecodedInPart = 16 << 10

// endsPlainString marks the bytes at which a JSON string ends or needs the decoder.
var endsPlainString = func() (ends [256]bool) {
	for c := range ends {
		ends[c] = c < ' ' || c == '"' || c == '\\'
	}
	return ends
}()

// plainString splits off a string that has no escape. The text is nil if no such string comes next.
func plainString(b []byte) (text, rest []byte) {
	if len(b) == 0 || b[0] != '"' {
		return nil, nil
	}
	end := 1
	for end < len(b) && !endsPlainString[b[end]] {
		end++
	}
	if end == len(b) || b[end] != '"' {
		return nil, nil
	}
	return b[1:end], b[end+1:]
}

// after passes over a mark and the spaces that follow it. It gives nothing if the mark does not come next.
func after(b []byte, mark byte) []byte {
	if len(b) == 0 || b[0] != mark {
		return nil
	}
	for b = b[1:]; len(b) > 0 && b[0] == ' '; {
		b = b[1:]
	}
	return b
}

// A keyFinder finds the columns whose names a file writes exactly, and without escapes.
type keyFinder struct {
	quoted []string // by column, and empty if the name needs an escape
	places map[string]int
	seen   []bool // in this line
}

func newKeyFinder(columns []Column) *keyFinder {
	f := &keyFinder{make([]string, len(columns)), map[string]int{}, make([]bool, len(columns))}
	for i, c := range columns {
		if !slices.ContainsFunc([]byte(c.Name), func(c byte) bool { return endsPlainString[c] }) {
			f.quoted[i], f.places[c.Name] = `"`+c.Name+`"`, i
		}
	}
	return f
}

// take splits off a key that the line has not had yet. The rest is nil if there is none.
func (f *keyFinder) take(b []byte, likely int) (i int, rest []byte) {
	if likely == len(f.quoted) {
		likely = 0
	}
	if key := f.quoted[likely]; key != "" && len(b) >= len(key) && string(b[:len(key)]) == key {
		i, rest = likely, b[len(key):]
	} else if name, left := plainString(b); name != nil {
		if place, known := f.places[string(name)]; known {
			i, rest = place, left
		}
	}
	if f.seen[i] {
		return i, nil
	}
	f.seen[i] = true
	return i, rest
}

// usualObject reports whether it has read the line into the row's values.
func (r *Rows) usualObject(line []byte) bool {
	r.clearRow()
	clear(r.keys.seen)
	for i, b := 0, after(withoutEnd(line), '{'); len(b) > 0; i, b = i+1, after(b, ',') {
		i, b = r.keys.take(b, i)
		if b = after(b, ':'); len(b) == 0 {
			break
		}
		if rest := r.usualMember(i, b); rest != nil {
			b = rest
		} else {
			b = r.decodeMember(i, b)
		}
		if len(b) == 1 {
			return b[0] == '}'
		}
	}
	return false
}

// usualMember reads a column's value, and gives what follows it, or nil.
func (r *Rows) usualMember(i int, b []byte) (rest []byte) {
	column, allowed := r.row.fields[i], moments
	value, rest := plainString(b)
	if value == nil {
		end := 0
		for end < len(b) && b[end] != ',' && b[end] != '}' {
			end++
		}
		if value, rest, allowed = b[:end], b[end:], numbers|boolean; string(value) == "null" {
			return rest
		}
	} else if column.family == textFamily {
		if r.values[i].Text = value; r.sample != nil && column.kinds&text == 0 { // after any text, no string changes the type
			r.sample.note(column, column.formats.kindOfJSON('"', value))
		}
		return rest
	}
	if !r.parse(i, value, allowed) {
		return nil
	}
	return rest
}

// decodeMember is usualMember for any value.
func (r *Rows) decodeMember(i int, b []byte) (rest []byte) {
	if len(b) > longestDecodedInPart {
		return nil
	}
	r.json.line = *bytes.NewBuffer(b)
	if r.json.decoder.Reset(&r.json.line); r.member(i) != nil {
		return nil
	}
	return b[r.json.decoder.InputOffset():]
}
