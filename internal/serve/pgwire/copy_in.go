package pgwire

// This file reads COPY ... FROM STDIN, by which ADBC and psql's \copy send rows.

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"braid/internal/base/ddl"
	"braid/internal/base/lazy"
	"braid/internal/serve/pgwire/value"
)

const binarySignature = "PGCOPY\n\xff\r\n\x00"

// maxCopyData is large since ADBC sends each batch of rows as one message.
const maxCopyData = 2 * maxUpload

func copyInCommand(p *parser, table, columns string, f copyFormat) command {
	if columns != "" {
		table += " (" + columns + "\n)"
	}
	insert, err := ddl.Parse("INSERT INTO " + table + " VALUES (NULL)")
	if err != nil || !isRows(insert) {
		p.fail(badSyntax, "COPY: write a table's name, perhaps its columns, and then FROM STDIN")
	}
	return command{changes: "COPY", run: func(s *session, ctx context.Context) (*result, error) {
		count, err := step{Statement: insert}.addRows(ctx, s, func(c *change, places []int) error { return c.rows.copyIn(ctx, s, places, f, c.sent) })
		return &result{tag: fmt.Sprint("COPY ", count)}, err
	}}
}

func (u *upload) copyIn(ctx context.Context, s *session, places []int, f copyFormat, sent io.Writer) error {
	if err := s.words.Reserve(ctx, maxCopyData); err != nil {
		return err
	}
	s.wire.in.SetMaxBodyLen(maxCopyData)
	defer s.wire.in.SetMaxBodyLen(maxMessage)
	in := bufio.NewReader(io.TeeReader(&copyData{wire: s.wire}, sent))
	response, next := &pgproto3.CopyInResponse{ColumnFormatCodes: make([]uint16, len(places))}, (&textReader{copyFormat: f}).nextText
	if f.format == "binary" {
		response.OverallFormat, response.ColumnFormatCodes, next = 1, slices.Repeat([]uint16{1}, len(places)), nextBinary
	}
	s.wire.send(response)
	err := s.wire.flush()
	if err == nil && f.format == "binary" {
		err = skipBinaryHeader(in)
	} else if err == nil && f.header {
		_, err = next(in)
	}
	for err == nil {
		var fields [][]byte
		if fields, err = next(in); err == nil {
			err = errors.Join(context.Cause(ctx), u.addFields(ctx, s, places, fields, f.format == "binary"))
		}
	}
	// After an error, more long messages may come. After a mark of the end, the client can still give up.
	if _, ending := io.Copy(io.Discard, in); err == io.EOF {
		return ending
	}
	return err
}

func (u *upload) addFields(ctx context.Context, s *session, places []int, fields [][]byte, isBinary bool) (err error) {
	if len(fields) != len(places) {
		return errorf(badCopy, "COPY has %d columns, and row %d has %d values", len(places), u.count+1, len(fields))
	}
	row := make([]*string, len(u.columns))
	for i, field := range fields {
		if field != nil && isBinary {
			err = u.setSent(s, row, places[i], field, true)
		} else if field != nil {
			err = u.setCopied(s, row, places[i], field)
		}
		if err != nil {
			return err
		}
	}
	return u.add(ctx, s, row)
}

// setCopied is setText for data, which are spelled as Postgres and its drivers do, whereas a string in SQL is DuckDB's.
func (u *upload) setCopied(s *session, row []*string, place int, field []byte) error {
	column := u.columns[place]
	if err := value.RefuseAmbiguousTime(column.Type, string(field)); err != nil {
		return errorf(badData, "read the column %s of row %d: %v", column.Name, u.count+1, err)
	}
	// In DuckDB's own spelling of a nested value, a backslash only quotes the next letter.
	isNested := column.Type != "JSON" && value.Holding(column.Type).OID() == pgtype.JSONOID
	if isNested && json.Valid(field) || column.Type == "INTERVAL" && bytes.Contains(field, []byte(" +")) {
		return u.setSent(s, row, place, field, false)
	}
	return u.setText(s, row, place, string(field))
}

// copyData reads the contents of CopyData messages. Only CopyDone gives io.EOF.
type copyData struct {
	wire *wire
	left []byte
	err  error
}

func (c *copyData) Read(into []byte) (int, error) {
	for len(c.left) == 0 && c.err == nil {
		switch message, err := c.wire.in.Receive(); m := message.(type) {
		case *pgproto3.CopyData:
			c.left = m.Data
		case *pgproto3.CopyDone:
			c.err = io.EOF
		case *pgproto3.Flush, *pgproto3.Sync: // which a client may have sent before it knew that this is a COPY
		case *pgproto3.CopyFail:
			c.err = errorf(cancelled, "the client gave up its COPY: %s", m.Message)
		default:
			c.err = errorf(protocolError, "the COPY broke off at %T: %v", m, err)
		}
	}
	n := copy(into, c.left)
	if c.left = c.left[n:]; n > 0 {
		return n, nil
	}
	return 0, c.err
}

var errLongRow = errorf(overLimit, "a row of COPY may have %d KiB; check its quotes, or add the file with `braid load`", chunkBytes>>10)

// readExactly is for a part of a binary COPY, in which the data may not end.
func readExactly(in *bufio.Reader, size int) ([]byte, error) {
	if size < 0 || size > chunkBytes {
		return nil, errLongRow
	}
	read := make([]byte, size)
	_, err := io.ReadFull(in, read)
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		err = errorf(badCopy, "the data of COPY end in the middle of a row")
	}
	return read, err
}

func skipBinaryHeader(in *bufio.Reader) error {
	header, err := readExactly(in, len(binarySignature)+8)
	if err == nil && string(header) != binarySignature+strings.Repeat("\x00", 8) { // no flags, and no extension
		err = errorf(badCopy, "the data of COPY are not in Postgres's binary format")
	}
	return err
}

// nextBinary gives a row's values, with nil for NULL.
func nextBinary(in *bufio.Reader) (fields [][]byte, err error) {
	if _, err := in.Peek(1); err != nil {
		return nil, err
	}
	count, err := readExactly(in, 2)
	if err != nil {
		return nil, err
	} else if count[0] == 0xff && count[1] == 0xff {
		return nil, io.EOF
	}
	fields, total := make([][]byte, binary.BigEndian.Uint16(count)), 0
	for i := range fields {
		size, err := readExactly(in, 4)
		if err == nil && string(size) != "\xff\xff\xff\xff" {
			fields[i], err = readExactly(in, int(binary.BigEndian.Uint32(size)))
		}
		if total += len(fields[i]); err != nil {
			return nil, err
		} else if total > chunkBytes {
			return nil, errLongRow
		}
	}
	return fields, nil
}

// A textReader reads the rows of text or CSV.
type textReader struct {
	copyFormat
	// endsInReturn says whether lines end in a carriage return alone. The first line decides, as in Postgres.
	endsInReturn *bool
}

// endLine reads the rest of a line's end. One of another kind than the first line's may be a part of a value, and is refused.
func (f *textReader) endLine(in *bufio.Reader, char byte) error {
	isReturn := char == '\r'
	if isReturn {
		if ahead, _ := in.Peek(1); string(ahead) == "\n" {
			_, _ = in.Discard(1) // it has been seen
			isReturn = false
		}
	}
	if f.endsInReturn == nil {
		f.endsInReturn = &isReturn
	} else if *f.endsInReturn != isReturn {
		return errorf(badCopy, "the data of COPY have both line feeds and lone carriage returns; quote or escape those that are in values")
	}
	return nil
}

// endOfData follows the mark of the end. Postgres drops any rows after that, but they may be a part of the user's file.
func endOfData(in *bufio.Reader) error {
	for {
		char, err := in.ReadByte()
		if err != nil {
			return err
		} else if char != '\n' && char != '\r' {
			return errorf(badCopy, `the data of COPY go on after the line \. that marks their end; quote or escape it if it is a value`)
		}
	}
}

// nextText gives the values of a line of text or CSV, with nil for NULL. The standard library's reader of CSV cannot tell "" from nothing.
func (f *textReader) nextText(in *bufio.Reader) (fields [][]byte, _ error) {
	var raw []byte
	for size, inQuotes := 0, false; size < chunkBytes; size++ {
		char, err := in.ReadByte()
		if err != nil && (err != io.EOF || size == 0) {
			return nil, err
		} else if err != nil && inQuotes {
			return nil, errorf(badCopy, "the data of COPY end inside quotes")
		}
		if isLast := err != nil; isLast || (char == '\n' || char == '\r') && !inQuotes {
			if !isLast {
				if err := f.endLine(in, char); err != nil {
					return nil, err
				}
			}
			if fields == nil && string(raw) == `\.` {
				return nil, endOfData(in)
			}
			return append(fields, f.unescape(raw)), nil
		} else if char == f.delimiter[0] && !inQuotes {
			fields, raw = append(fields, f.unescape(raw)), nil
			continue
		}
		raw = append(raw, char)
		if ahead, _ := in.Peek(1); len(ahead) == 1 && f.escapes(char, ahead[0], inQuotes) {
			raw = append(raw, ahead[0])
			_, _ = in.Discard(1) // it has been seen
		} else if f.format == "csv" && char == f.quote[0] {
			inQuotes = !inQuotes
		}
	}
	return nil, errLongRow
}

// escapes reports whether a byte takes the next one's special meaning away.
func (f copyFormat) escapes(char, next byte, inQuotes bool) bool {
	if f.format != "csv" {
		return char == '\\'
	}
	return inQuotes && char == f.escape[0] && (next == f.quote[0] || next == char)
}

var backslashed = lazy.Regexp(`(?s)\\([0-7]{1,3}|x[[:xdigit:]]{1,2}|.)`)

func (f copyFormat) unescape(raw []byte) []byte {
	text := []byte{}
	if string(raw) == *f.null {
		return nil
	} else if f.format != "csv" {
		return append(text, backslashed.ReplaceAllFunc(raw, func(escape []byte) []byte {
			if code, err := strconv.ParseUint("0"+string(escape[1:]), 0, 16); err == nil { // octal, or 0x
				return []byte{byte(code)}
			} else if i := strings.IndexByte("btnvfr", escape[1]); i >= 0 {
				return []byte{'\b' + byte(i)}
			}
			return escape[1:]
		})...)
	}
	for i, inQuotes := 0, false; i < len(raw); i++ {
		if i+1 < len(raw) && f.escapes(raw[i], raw[i+1], inQuotes) {
			i++
		} else if raw[i] == f.quote[0] {
			inQuotes = !inQuotes
			continue
		}
		text = append(text, raw[i])
	}
	return text
}
