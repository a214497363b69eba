package pgwire

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"braid/internal/base/sqltext"
	"braid/internal/kernel/lane"
	"braid/internal/plan/syntax"
	"braid/internal/serve/pgwire/value"
)

// A copyFormat is the options of COPY.
type copyFormat struct {
	format                   string // text, csv or binary
	header                   bool
	delimiter, quote, escape string // one byte each
	null                     *string
	// quoted lists the columns whose values CSV always quotes, or is just "*".
	quoted []string
}

func parseCopy(p *parser) command {
	f := copyFormat{format: "text"}
	if p.take("binary") {
		f.format = "binary"
	}
	table, inside := p.copySource()
	incoming := table != "" && p.take("from")
	if incoming && !p.take("stdin") {
		p.fail(unsupported, `COPY can read only FROM STDIN; use \copy in psql, or `+"`braid load`")
	} else if !incoming {
		if p.need("to"); !p.take("stdout") {
			p.fail(unsupported, `COPY can write only TO STDOUT; use \copy in psql, or `+"`braid get`")
		}
	}
	// The options are in brackets, with commas, or follow each other as before Postgres 9.
	p.take("with")
	bracketed := p.take("(")
	for !p.done() && !(bracketed && p.take(")")) {
		p.copyOption(&f)
		p.take(",")
	}
	isCSV := f.format == "csv"
	f.delimiter = cmp.Or(f.delimiter, map[bool]string{true: ",", false: "\t"}[isCSV])
	f.null = cmp.Or(f.null, new(map[bool]string{true: "", false: `\N`}[isCSV]))
	f.quote = cmp.Or(f.quote, `"`)
	f.escape = cmp.Or(f.escape, f.quote)
	if len(f.delimiter+f.quote+f.escape) != 3 || f.delimiter == f.quote || strings.ContainsAny(f.delimiter+*f.null, "\r\n") ||
		!isCSV && strings.ContainsAny(f.delimiter, `\.abcdefghijklmnopqrstuvwxyz0123456789`) {
		p.fail(badSetting, "COPY needs one byte each for DELIMITER, QUOTE and ESCAPE, and a delimiter that cannot be taken for part of a value")
	}
	switch {
	case incoming:
		return copyInCommand(p, table, inside, f)
	case table == "":
		return copyOutCommand(inside, f)
	}
	return copyOutCommand("SELECT "+cmp.Or(inside, "*")+" FROM "+table, f)
}

func copyOutCommand(source string, f copyFormat) command {
	query := queryCommand(source)
	return command{query: query.query, run: func(s *session, ctx context.Context) (*result, error) {
		told, err := s.descriptionFor(ctx, source, f)
		if err != nil {
			return nil, err
		}
		r, err := query.run(s, ctx)
		if err != nil {
			return nil, err
		}
		defer r.rows.close()
		if told != nil {
			if err := s.checkColumns(ctx, told, query, r.rows.columns); err != nil {
				return nil, err
			}
		}
		sent, err := s.copyOut(ctx, r.rows, f)
		return &result{tag: fmt.Sprint("COPY ", sent)}, err
	}}
}

// descriptionFor gives the description by which a client will read a binary COPY, which carries no types. That is the
// session's last one if it is of this query, or else the one that the client would just have got on another connection.
func (s *session) descriptionFor(ctx context.Context, query string, f copyFormat) (told *statement, err error) {
	if f.format != "binary" {
		return nil, nil
	}
	if s.described != nil && sqltext.OneLine(s.described.sql) == sqltext.OneLine(query) {
		return s.described, nil
	}
	told = &statement{sql: query, foretold: true}
	if err := told.countParameters(); err != nil {
		return nil, err
	}
	if told.columns, err = s.infer(ctx, told, queryCommand(query)); isUsers(err) { // as for a table that has yet to be loaded
		return nil, nil
	}
	return told, err
}

// copySource reads a query in brackets, or a table and perhaps its columns.
func (p *parser) copySource() (_, inside string) {
	var table strings.Builder
	for !p.done() && p.words[0].text != "(" && !slices.Contains([]string{"to", "from"}, syntax.Fold(p.words[0].text)) {
		table.WriteString(p.words[0].text)
		p.words = p.words[1:]
	}
	if opening := p.words; p.take("(") {
		depth := 1
		end := slices.IndexFunc(p.words, func(w word) bool {
			depth += strings.Count(w.text[:1], "(") - strings.Count(w.text[:1], ")")
			return depth == 0
		})
		if end < 0 {
			p.fail(badSyntax, "COPY: a bracket is not closed")
			return "", ""
		}
		inside, p.words = p.sql[opening[0].offset+1:p.words[end].offset], p.words[end+1:]
	}
	return table.String(), inside
}

func (p *parser) copyOption(f *copyFormat) {
	argument := func() string { p.take("as"); return p.next() }
	option := "force_quote"
	if !p.take("force quote") {
		option = p.next()
	}
	switch option {
	case "format":
		if f.format = p.next(); !slices.Contains([]string{"text", "csv", "binary"}, f.format) {
			p.fail(unsupported, "COPY has the formats text, csv and binary; for Parquet or JSON use `braid get`")
		}
	case "csv":
		f.format = "csv"
	case "binary":
		f.format = "binary"
	case "header":
		f.header = !p.take("false", "off", "0")
		p.take("true", "on", "1")
	case "delimiter":
		f.delimiter = argument()
	case "null":
		f.null = new(argument())
	case "escape":
		f.escape = argument()
	case "quote":
		f.quote = argument()
	case "force_quote":
		bracketed := p.take("(")
		for f.quoted = []string{p.next()}; bracketed && !p.done() && !p.take(")"); f.quoted = append(f.quoted, p.next()) {
			p.need(",")
		}
	case "encoding":
		if _, _, err := parseSetting("client_encoding", argument()); err != nil {
			p.fail(unsupported, "COPY takes only UTF8")
		}
	default:
		p.fail(unsupported, "COPY takes only the options FORMAT, HEADER, DELIMITER, NULL, QUOTE, ESCAPE, FORCE_QUOTE and ENCODING")
	}
}

// copyOut sends one message for each row, as Postgres does, because clients count on that.
func (s *session) copyOut(ctx context.Context, rows *rows, f copyFormat) (int64, error) {
	s.words.Release() // the client may be slow
	w, isBinary := s.wire, f.format == "binary"
	response := &pgproto3.CopyOutResponse{ColumnFormatCodes: make([]uint16, len(rows.columns))}
	encoder := value.NewEncoder(rows.columns, func(int) bool { return isBinary }, s.settings.location())
	appendRow, head, tail := f.textRows(rows.columns, encoder), "", ""
	if isBinary {
		response.OverallFormat, response.ColumnFormatCodes = 1, slices.Repeat([]uint16{1}, len(rows.columns))
		// A signature, no flags and no extension go with the first row. A count of -1 values ends the rows.
		appendRow, head, tail = encoder.Row, binarySignature+"\x00\x00\x00\x00"+"\x00\x00\x00\x00", "\xff\xff"
	}
	w.send(response)
	if f.header && !isBinary {
		var names []byte
		for _, c := range rows.columns {
			names = append(f.appendField(names, []byte(c.Name), false), f.delimiter...)
		}
		w.send(&pgproto3.CopyData{Data: append(names[:len(names)-1], '\n')})
	}
	sent, err := rows.take(ctx, all, func(b *lane.Block, row int) error {
		return w.sendRow('d', func(out []byte) ([]byte, error) {
			out, head = append(out, head...), ""
			return appendRow(out, b, row)
		})
	})
	if err != nil {
		return sent, err
	}
	if isBinary {
		w.send(&pgproto3.CopyData{Data: []byte(head + tail)})
	}
	w.send(&pgproto3.CopyDone{})
	return sent, nil
}

// textRows gives the function that appends one line of text or CSV.
func (f copyFormat) textRows(columns []value.Column, encoder *value.Encoder) func([]byte, *lane.Block, int) ([]byte, error) {
	forced := make([]bool, len(columns))
	for i, c := range columns {
		forced[i] = slices.ContainsFunc(f.quoted, func(name string) bool { return name == "*" || strings.EqualFold(name, c.Name) })
	}
	var text []byte
	return func(out []byte, b *lane.Block, row int) ([]byte, error) {
		for i := range columns {
			var isNull bool
			if text, isNull = encoder.Value(text[:0], b, row, i); isNull {
				out = append(out, *f.null...)
			} else {
				out = f.appendField(out, text, forced[i])
			}
			out = append(out, f.delimiter[0])
		}
		out[len(out)-1] = '\n'
		return out, nil
	}
}

func (f *copyFormat) appendField(out, text []byte, forceQuotes bool) []byte {
	delimiter, quote := f.delimiter[0], f.quote[0]
	if f.format != "csv" {
		for _, char := range text {
			if char >= '\b' && char <= '\r' {
				out = append(out, '\\', "btnvfr"[char-'\b'])
			} else if char == '\\' || char == delimiter {
				out = append(out, '\\', char)
			} else {
				out = append(out, char)
			}
		}
		return out
	}
	special := slices.ContainsFunc(text, func(char byte) bool { return char == delimiter || char == quote || char == '\n' || char == '\r' })
	if !special && !forceQuotes && string(text) != *f.null && !bytes.Equal(text, []byte(`\.`)) { // which alone on a line ends the data
		return append(out, text...)
	}
	out = append(out, quote)
	for _, char := range text {
		if char == quote || char == f.escape[0] {
			out = append(out, f.escape[0])
		}
		out = append(out, char)
	}
	return append(out, quote)
}
