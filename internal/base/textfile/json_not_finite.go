package textfile

// This file lets the decoder read NaN and Infinity without quotes, as Python and DuckDB write them. JSON has no such words, so a row
// that fails for one is decoded again with a number in its place, which no writer would spell so.

import (
	"bytes"
	"strings"
)

var notFinite = []struct{ word, number string }{
	{"NaN", "0.0e-000000000000000001"}, {"Infinity", "0.0e-000000000000000002"},
}

func mayHaveNotFinite(text []byte) bool {
	return bytes.Contains(text, []byte("NaN")) || bytes.Contains(text, []byte("Infinity"))
}

// withNumbersForWords gives an object with those numbers for the words that stand where a value may, and reports whether there were any.
func withNumbersForWords(object []byte) (_ []byte, changed bool) {
	var out []byte
	var last byte // that is no white space
	inString, copied := false, 0
	for i := 0; i < len(object); i++ {
		c := object[i]
		if inString && c == '\\' {
			i++
		} else if c == '"' {
			inString = !inString
		}
		for _, each := range notFinite {
			rest, found := bytes.CutPrefix(object[i:], []byte(each.word))
			mayBegin := strings.IndexByte(":,[", last) >= 0 || last == '-' && c == 'I' && strings.IndexByte("eE", object[i-2]) < 0
			if found && !inString && mayBegin && len(rest) > 0 && strings.IndexByte(",]} \t\r\n", rest[0]) >= 0 {
				out, copied = append(append(out, object[copied:i]...), each.number...), i+len(each.word)
			}
		}
		if c > ' ' {
			last = c
		}
	}
	return append(out, object[copied:]...), copied > 0
}

// asWritten puts the words back into a value of the row in hand.
func (f *jsonFile) asWritten(raw []byte) []byte {
	for i := 0; i < len(notFinite) && f.hasNotFinite; i++ {
		raw = bytes.ReplaceAll(raw, []byte(notFinite[i].number), []byte(notFinite[i].word))
	}
	return raw
}
