package kernel

import (
	"bufio"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"braid/internal/piece"
)

// DuckDB writes a float that is not finite as a bare NaN, Infinity or -Infinity, which is
// not JSON. Braid writes those as strings, as Spark and Postgres do. They may lie at any
// depth in lists, structs and maps, so it is the text that is mended, and not the query.

func mayHoldFloats(columns []piece.Column) bool {
	return slices.ContainsFunc(columns, func(c piece.Column) bool {
		return strings.Contains(c.Type, "FLOAT") || strings.Contains(c.Type, "DOUBLE") || strings.Contains(c.Type, "JSON")
	})
}

// quoteNonFiniteIn mends a file of JSON lines.
func quoteNonFiniteIn(path string) error {
	from, err := os.Open(path)
	if err != nil {
		return err
	}
	defer from.Close()
	if err := os.Remove(path); err != nil { // it can still be read
		return err
	}
	to, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(quoteNonFinite(to, from), to.Close())
}

// quoteNonFinite relies on N and I beginning no other token of JSON.
func quoteNonFinite(to io.Writer, from io.Reader) error {
	in, out := bufio.NewReaderSize(from, 1<<16), bufio.NewWriterSize(to, 1<<16)
	var inString, escaped, inWord bool
	for {
		b, err := in.ReadByte()
		if err == io.EOF {
			return out.Flush() // which gives the first error of any write
		} else if err != nil {
			return err
		}
		switch {
		case inString:
			inString, escaped = escaped || b != '"', !escaped && b == '\\'
		case inWord && (b|0x20 < 'a' || b|0x20 > 'z'), !inWord && (b == 'N' || b == 'I' || b == '-' && nextIs(in, 'I')):
			_ = out.WriteByte('"')
			inWord = !inWord
		case b == '"':
			inString = true
		}
		_ = out.WriteByte(b)
	}
}

func nextIs(in *bufio.Reader, b byte) bool {
	next, _ := in.Peek(1) // the next read gives the error
	return len(next) == 1 && next[0] == b
}
