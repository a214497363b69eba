package survey

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
)

// widths are those of the types that DuckDB's sort keys hold as one integer.
var widths = map[string]int{
	"TINYINT": 1, "SMALLINT": 2, "INTEGER": 4, "BIGINT": 8, "UTINYINT": 1, "USMALLINT": 2, "UINTEGER": 4, "UBIGINT": 8,
	"DATE": 4, "TIMESTAMP": 8, "TIMESTAMP WITH TIME ZONE": 8,
}

// keyText reads a key back for people, as far as its terms are of common types.
// The rest is given in hex. Each term is a byte for NULL or not, and then its
// value, with every bit flipped if it descends.
func keyText(key piece.Key, terms []job.KeyTerm) string {
	var values []string
	for _, term := range terms {
		if len(key) == 0 {
			break
		}
		if isNull := (key[0] == 1) == term.NullsFirst; isNull {
			values, key = append(values, "NULL"), key[1:]
			continue
		}
		raw := bytes.Clone(key[1:])
		for i := 0; term.Descending && i < len(raw); i++ {
			raw[i] = ^raw[i]
		}
		value, size := readValue(raw, term.Type)
		if size == 0 {
			values = append(values, fmt.Sprintf("0x%.8x", key[1:]))
			break
		}
		values, key = append(values, value), key[1+size:]
	}
	return strings.Join(values, ", ")
}

// readValue gives a size of 0 for what it cannot read.
func readValue(raw []byte, kind string) (value string, size int) {
	if text, _, ended := bytes.Cut(raw, []byte{0}); kind == "VARCHAR" && ended {
		for i := range text {
			text[i]-- // which leaves 0 free to end it
		}
		if value = fmt.Sprintf("%.16q", text); utf8.RuneCount(text) > 16 {
			value += "…"
		}
		return value, len(text) + 1
	}
	if size = widths[kind]; size == 0 || size > len(raw) {
		return "", 0
	}
	var unsigned uint64
	for _, b := range raw[:size] {
		unsigned = unsigned<<8 | uint64(b)
	}
	signed := int64(unsigned - 1<<(8*size-1))
	switch {
	case kind[0] == 'U':
		return strconv.FormatUint(unsigned, 10), size
	case kind == "DATE":
		return time.Unix(signed*24*60*60, 0).UTC().Format(time.DateOnly), size
	case strings.HasPrefix(kind, "TIMESTAMP"):
		return time.UnixMicro(signed).UTC().Format(time.DateTime), size
	}
	return strconv.FormatInt(signed, 10), size
}
