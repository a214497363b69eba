package kernel

// This file mends the JSON that DuckDB writes. The values in question may lie at any depth in lists,
// structs and maps, so it is the text that is mended, and not the query.
//
// DuckDB writes a float that is not finite as a bare NaN, Infinity or -Infinity, which is not JSON. Braid
// writes those as strings, as Spark and Postgres do. And it parses a value of the type JSON and prints it
// again, which rounds its numbers. So it is given each as text in a wrapper, which is taken off afterwards.
// It rounds the decimals in a VARIANT too, but not when that is cast to JSON, so a VARIANT goes the same way.

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// jsonTypes finds JSON and VARIANT outside quotes.
var jsonTypes = lazy.Regexp(`"[^"]*"|'[^']*'|\b(JSON|VARIANT)($|[,)\[])`)

// withJSONAs gives the columns with another type wherever they have one of those.
func withJSONAs(columns []piece.Column, typ string) []piece.Column {
	changed := slices.Clone(columns)
	for i, c := range columns {
		changed[i].Type = jsonTypes.ReplaceAllStringFunc(c.Type, func(found string) string {
			if parts := jsonTypes.FindStringSubmatch(found); parts[1] != "" {
				return typ + parts[2]
			}
			return found
		})
	}
	return changed
}

// exportJSON writes a query's rows, which have the columns, as JSON lines.
func (c clerk) exportJSON(rows string, columns []piece.Column, path string) error {
	tag := "json" + rand.Text() // which no key in the rows can be
	wrapped := withJSONAs(columns, "UNION("+tag+" VARCHAR)")
	hasJSON := !slices.Equal(wrapped, columns)
	if hasJSON {
		rows = shaped(wrapped, shaped(withJSONAs(columns, "VARCHAR"), shaped(withJSONAs(columns, "JSON"), rows)))
	}
	err := c.db.Run(fmt.Sprintf("COPY (%s) TO %s (FORMAT json)", rows, sqltext.Quote(path)))
	if err == nil && hasJSON {
		err = rewrite(path, func(to io.Writer, from io.Reader) error { return unwrapJSON(to, from, tag) })
	}
	if err == nil && (hasJSON || mayHoldFloats(columns)) {
		err = rewrite(path, quoteNonFinite)
	}
	return err
}

// nestedJSON has the places of the lists, structs and maps that are read as JSON and may need mending.
type nestedJSON struct {
	tag    string
	places []int
}

// withNestedJSON prepares a query's columns for a cast to other types. The blocks that are read then must be mended.
func withNestedJSON(columns, as []piece.Column, query string) (string, nestedJSON) {
	n := nestedJSON{tag: "json" + rand.Text()}
	json, text, wrapped := withJSONAs(columns, "JSON"), withJSONAs(columns, "VARCHAR"), withJSONAs(columns, "UNION("+n.tag+" VARCHAR)")
	selected := join(columns, func(i int, c piece.Column) string {
		value, hasJSON := fmt.Sprint("c", i), wrapped[i] != c
		if as[i].Type != "JSON" || c.Type == "JSON" || !hasJSON && !mayHoldFloats(columns[i:i+1]) {
			return value
		}
		if n.places = append(n.places, i); !hasJSON {
			return value
		}
		return cast(cast(cast(value, json[i].Type), text[i].Type), wrapped[i].Type)
	})
	if len(n.places) == 0 {
		return query, n
	}
	positions := join(columns, func(i int, _ piece.Column) string { return fmt.Sprint("c", i) })
	return fmt.Sprintf("SELECT %s FROM (%s\n) AS nested(%s)", selected, query, positions), n
}

// mend passes those columns of a block through the filters of exportJSON, a value to a line.
func (n nestedJSON) mend(block *lane.Block, types []*duck.Type) error {
	for _, place := range n.places {
		values := &block.Lanes[len(duck.Kinds(types[:place+1]...))-1]
		var lines, unwrapped, quoted bytes.Buffer
		for row := range block.Rows {
			lines.Write(values.At(row))
			lines.WriteByte('\n')
		}
		if err := errors.Join(unwrapJSON(&unwrapped, &lines, n.tag), quoteNonFinite(&quoted, &unwrapped)); err != nil {
			return err
		}
		values.Data, values.Ends = values.Data[:0], values.Ends[:0]
		for line := range bytes.Lines(quoted.Bytes()) {
			values.Data = append(values.Data, line[:len(line)-1]...)
			values.Ends = append(values.Ends, uint32(len(values.Data)))
		}
	}
	return nil
}

func mayHoldFloats(columns []piece.Column) bool {
	return slices.ContainsFunc(columns, func(c piece.Column) bool {
		return strings.Contains(c.Type, "FLOAT") || strings.Contains(c.Type, "DOUBLE")
	})
}

// rewrite passes a file through a filter.
func rewrite(path string, filter func(to io.Writer, from io.Reader) error) error {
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
	return errors.Join(filter(to, from), to.Close())
}

// unwrapJSON replaces each {"tag":"text"} with its text.
func unwrapJSON(to io.Writer, from io.Reader, tag string) error {
	in, out, opening := bufio.NewReaderSize(from, 1<<16), bufio.NewWriterSize(to, 1<<16), []byte(`{"`+tag+`":`)
	for {
		line, err := in.ReadBytes('\n')
		for start := bytes.Index(line, opening); start >= 0; start = bytes.Index(line, opening) {
			var wrapper map[string]*string
			decoder := json.NewDecoder(bytes.NewReader(line[start:]))
			if err := decoder.Decode(&wrapper); err != nil {
				return err
			}
			_, _ = out.Write(line[:start]) // Flush gives the first error of any write
			_, _ = out.Write(onOneLine(wrapper[tag]))
			line = line[start+int(decoder.InputOffset()):]
		}
		if _, _ = out.Write(line); err == io.EOF {
			return out.Flush()
		} else if err != nil {
			return err
		}
	}
}

// lenient finds, outside strings, spaces and what DuckDB takes for JSON though it is not: a last comma, and nan or inf in any case.
var lenient = lazy.Regexp(`"(?:[^"\\]|\\.)*"|\s+|,\s*[\]}]|(?i:-?nan|inf(?:inity)?)`)

// onOneLine gives a JSON value as it is written, less its spaces. It leaves NaN and Infinity to quoteNonFinite.
func onOneLine(text *string) []byte {
	if text == nil {
		return []byte("null")
	}
	var line bytes.Buffer
	if json.Compact(&line, []byte(*text)) == nil {
		return line.Bytes()
	}
	return lenient.ReplaceAllFunc([]byte(*text), func(found []byte) []byte {
		switch found[0] {
		case '"':
			return found
		case ',':
			return found[len(found)-1:]
		case 'n', 'N', '-':
			return []byte("NaN")
		case 'i', 'I':
			return []byte("Infinity")
		}
		return nil
	})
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
