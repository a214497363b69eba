package pgwire

// This file gathers the rows that a client sends, and brings them to the cluster as SQL, since a job's record is SQL.
// Parsing an expression for each value would be slow. So each is kept as the text that a cast to its column's type reads,
// and many rows go into one string. If they need several, each becomes a table, and the statement reads those.

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"
	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/serve/pgwire/catalog"
	"braid/internal/serve/pgwire/value"
)

const (
	// maxUpload is small since every voter of the ledger stores the rows, for as long as it remembers their jobs.
	maxUpload = 32 << 20
	// chunkBytes leaves room, in a job's 256 KiB of SQL, for the names and types of the columns.
	chunkBytes = 240 << 10
	// computedAtOnce is few enough expressions for one query on the node.
	computedAtOnce = 2000
	stagedAtOnce   = 8
)

// An upload is some rows for a table.
type upload struct {
	columns []piece.Column
	count   int
	// chunks have JSON lists of texts, with commas between them, quoted for SQL. Bytes is their size.
	chunks [][]byte
	bytes  int
	// waiting are the rows that are in no chunk yet. DuckDB must still compute some of their values, from the expressions.
	waiting      [][]*string
	waitingBytes int
	expressions  []string
	computed     []**string
}

// addValues adds the rows of a VALUES list.
func (u *upload) addValues(ctx context.Context, s *session, places []int, rows [][]string) error {
	for _, values := range rows {
		if values != nil && len(values) != len(places) { // DEFAULT VALUES has none
			return errorf(badSyntax, "INSERT has %d columns, and a row of %d values", len(places), len(values))
		}
		row := make([]*string, len(u.columns))
		for i, sql := range values {
			if err := u.setSQL(s, row, places[i], sql); err != nil {
				return err
			}
		}
		if err := u.add(ctx, s, row); err != nil {
			return err
		}
	}
	return nil
}

// plainValue takes apart a string, a number or a word, with the brackets and casts that drivers put around values.
// Casts are the names of their types, which may be any other SQL too.
func plainValue(sql string) (literal string, casts []string, ok bool) {
	rest := strings.TrimLeft(sql, "( ")
	for _, literal = range sqltext.Words(rest) {
		break
	}
	if !strings.HasPrefix(literal, "'") {
		literal = bareValue.FindString(rest)
	}
	if !strings.HasPrefix(rest, literal) { // after a comment
		return "", nil, false
	}
	casts = strings.Split(rest[len(literal):], "::")
	for i, cast := range casts {
		if casts[i] = strings.TrimRight(cast, ") "); strings.Contains(cast, "(") {
			casts[i] += ")"
		}
	}
	return literal, casts[1:], literal != "" && casts[0] == ""
}

var bareValue = lazy.Regexp(`^(?i)(-?\d+(\.\d+)?(e[+-]?\d+)?|true|false|null)`)

// families joins the names of types that read a text as the same value, wherever both can hold it.
var families = func() map[string]string {
	all := map[string]string{}
	for _, names := range []string{
		"bigint,integer,int,smallint,tinyint,hugeint,int2,int4,int8,ubigint,uinteger,usmallint,utinyint", "double,double precision,float8", "float,real,float4",
		"decimal,numeric", "varchar,text", "boolean,bool", "date", "time,time without time zone", "timestamp,timestamp without time zone",
		"timestamptz,timestamp with time zone", "uuid", "interval", "json",
	} {
		for name := range strings.SplitSeq(names, ",") {
			all[name], _, _ = strings.Cut(names, ",")
		}
	}
	return all
}()

// familyOf is empty for a type that has none. Width is what it has in brackets.
func familyOf(typ string) (family, width string) {
	name, width, _ := strings.Cut(strings.TrimSuffix(typ, ")"), "(")
	if strings.Trim(width, "0123456789, ") != "" { // as for a list of decimals
		return "", ""
	}
	return families[sqltext.Fold(strings.TrimSpace(name))], width
}

// changesNothing reports whether a text gives the same value with a cast before that to its column's type as without it.
func changesNothing(cast, text, family string) bool {
	switch own, width := familyOf(cast); own {
	case "bigint":
		return !strings.ContainsAny(text, ".eE") && (family == own || family == "double" || family == "decimal")
	case "decimal":
		_, scale, _ := strings.Cut(width, ",")
		places, err := strconv.Atoi(strings.TrimSpace(scale))
		return family == own && err == nil && !value.NeedsPlaces(text, places)
	default:
		return own != "" && own == family && width == ""
	}
}

// setSQL gives a row's column the value of an expression.
func (u *upload) setSQL(s *session, row []*string, place int, sql string) error {
	text, casts, isPlain := plainValue(sql)
	family, _ := familyOf(u.columns[place].Type)
	switch {
	case !isPlain:
	case sqltext.SameName(text, "null"):
		if !slices.ContainsFunc(casts, func(cast string) bool { own, _ := familyOf(cast); return own == "" }) {
			return nil
		}
		isPlain = false
	case text[0] == '\'':
		if text = strings.ReplaceAll(text[1:len(text)-1], "''", "'"); len(casts) == 0 {
			return u.setText(s, row, place, text)
		}
	case text[0] > '9':
		isPlain = family == "boolean"
	default: // DuckDB rounds a double to the even number, and a text away from zero
		isPlain = family == "double" || family == "float" || (family == "bigint" || family == "decimal") && !strings.ContainsAny(text, "eE")
	}
	if !isPlain || slices.ContainsFunc(casts, func(cast string) bool { return !changesNothing(cast, text, family) }) {
		return u.compute(row, place, sql)
	}
	return u.set(row, place, text)
}

// setText gives a row's column a value as Postgres would read it from a text.
func (u *upload) setText(s *session, row []*string, place int, text string) error {
	kind := value.Holding(u.columns[place].Type)
	isAlike := kind.IsText() || kind.OID() == pgtype.NumericOID || kind.OID() == pgtype.JSONOID || kind.Array && !strings.HasPrefix(text, "{")
	if isAlike || !kind.Changes(text) && !value.NeedsType([]byte(text)) {
		return u.set(row, place, text)
	}
	return u.setSent(s, row, place, []byte(text), false)
}

// setSent gives a row's column a value in one of the protocol's two formats.
func (u *upload) setSent(s *session, row []*string, place int, sent []byte, isBinary bool) error {
	column := u.columns[place]
	kind := value.Holding(column.Type).For(column.Type, sent)
	literal, err := s.decoder.Literal(kind, sent, isBinary)
	if err != nil {
		return errorf(badData, "read the column %s of row %d: %v", column.Name, u.count+1, err)
	} else if kind.IsText() && isBinary {
		return u.set(row, place, string(sent))
	} else if kind.IsText() {
		return u.compute(row, place, literal)
	} else if err := refuseRounded(column, literal); err != nil && kind.Array { // whose literal is computed, and so never set
		return err
	}
	return u.setSQL(s, row, place, literal)
}

func (u *upload) set(row []*string, place int, text string) error {
	if row[place] = &text; !utf8.ValidString(text) {
		return errorf(badCharacter, "the column %s of row %d is not UTF-8", u.columns[place].Name, u.count+1)
	}
	u.waitingBytes += len(text)
	return refuseRounded(u.columns[place], text)
}

// refuseRounded is for a numeric of no stated width, or a list of those, which in Postgres keeps every place.
func refuseRounded(column piece.Column, text string) error {
	if strings.HasPrefix(column.Type, anyNumeric) && value.NeedsPlaces(text, placesOfAnyNumeric) {
		return errorf(badData, "%.40s would be rounded in the column %s, which is %s; create the table with more places, as in numeric(38, 18)",
			text, column.Name, column.Type)
	}
	return nil
}

// textOf gives SQL for the text of a value in a column's type. Unless that is a plain type, the SQL fails if a cast would not give
// the value back, as for a number in a VARIANT or a UNION.
func textOf(sql string, column piece.Column) string {
	typed := fmt.Sprintf("CAST(%s\nAS %s)", sql, column.Type)
	if family, _ := familyOf(column.Type); family != "" || column.Type == "BLOB" {
		return "CAST(" + typed + " AS VARCHAR)"
	}
	refusal := sqltext.Quote("a value for the column " + column.Name + " cannot wait for COMMIT unchanged; insert it with autocommit")
	back, own := "TRY_CAST(v::VARCHAR AS "+column.Type+")", "v"
	if sqltext.Has(column.Type, "JSON") { // whose spaces the cast takes out
		back, own = "json(to_json("+back+"))", "json(to_json(v))"
	}
	return fmt.Sprintf("list_transform([%s], lambda v: CASE WHEN %s IS NOT DISTINCT FROM %s THEN v::VARCHAR ELSE error(%s) END)[1]",
		typed, back, own, refusal)
}

func (u *upload) compute(row []*string, place int, sql string) error {
	sql, err := withDuckLiterals(sql)
	u.expressions = append(u.expressions, textOf(sql, u.columns[place]))
	u.computed, u.waitingBytes = append(u.computed, &row[place]), u.waitingBytes+len(sql)
	return err
}

func (u *upload) add(ctx context.Context, s *session, row []*string) error {
	u.waiting, u.waitingBytes = append(u.waiting, row), u.waitingBytes+8*len(row)
	if u.count++; len(u.expressions) < computedAtOnce && u.waitingBytes < chunkBytes {
		return nil
	}
	return u.flush(ctx, s)
}

// flush puts the waiting rows into chunks.
func (u *upload) flush(ctx context.Context, s *session) error {
	if err := u.evaluate(ctx, s); err != nil {
		return err
	}
	room := chunkBytes - len(u.query(nil))
	for _, row := range u.waiting {
		encoded, _ := json.Marshal(row) // texts never fail
		line, last := strings.ReplaceAll(string(encoded), "'", "''"), len(u.chunks)-1
		if u.bytes += len(line) + 1; len(line) > room || u.bytes > maxUpload {
			return errorf(overLimit, "a connection may upload %d MiB at once, and %d KiB in a row; write the rows to a file, and add it with `braid load`", maxUpload>>20, room>>10)
		} else if last >= 0 && len(u.chunks[last])+len(line) < room {
			u.chunks[last] = append(append(u.chunks[last], ','), line...)
			continue
		}
		u.chunks = append(u.chunks, []byte(line))
		if err := s.kept.Reserve(ctx, s.keptBytes()-s.transaction.pending().size()+u.bytes+chunkBytes); err != nil {
			return err
		}
	}
	u.waiting, u.waitingBytes = u.waiting[:0], 0
	return nil
}

func (u *upload) evaluate(ctx context.Context, s *session) error {
	if len(u.expressions) == 0 {
		return nil
	}
	q, err := s.localQuery(ctx, "SELECT unnest(["+strings.Join(u.expressions, ", ")+"])", catalog.Reads{})
	if err == nil {
		q.Now, err = s.timeFor(ctx, q.SQL)
	}
	if err != nil {
		return err
	}
	_, texts, err := catalog.RunAsText(ctx, s.pool, q)
	if err != nil {
		return err
	} else if len(texts) != len(u.computed) {
		return errorf(badSyntax, "each item of VALUES must be one value")
	}
	for i, text := range texts {
		*u.computed[i] = text[0]
	}
	u.expressions, u.computed = nil, nil
	return nil
}

// query gives a chunk's rows.
func (u *upload) query(chunk []byte) string {
	values := make([]string, len(u.columns))
	for i := range values {
		values[i] = fmt.Sprintf("r[%d]", i+1)
	}
	return sqltext.KeepSpaces(fmt.Sprintf(`SELECT %s FROM (SELECT unnest(from_json('[%s]', '[["VARCHAR"]]')) AS r)`, castTo(u.columns, values), chunk))
}

// stage gives short queries that have all the rows. They can be read until discard is called, which is also needed after an error.
func (u *upload) stage(ctx context.Context, s *session, c *change) (queries []string, discard func(), err error) {
	u.columns, discard = c.table.Columns, func() {}
	if err := u.flush(ctx, s); err != nil {
		return nil, discard, err
	}
	if len(u.chunks) == 0 {
		return []string{u.query(nil)}, discard, nil
	} else if len(u.chunks) == 1 && c.size()+len(u.query(nil)) < chunkBytes {
		return []string{u.query(u.chunks[0])}, discard, nil
	}
	// The chunks are tables of a temporary schema, which no other user may read whatever the table's grants are or become.
	// It is not the session's, since a new schema on the search path would make a resent statement another one.
	own := s.temporary
	if err := own.create(ctx); err != nil {
		return nil, discard, err
	}
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(stagedAtOnce)
	for i, chunk := range u.chunks {
		table := fmt.Sprint(own.name, ".upload_", i+1)
		queries = append(queries, "FROM "+table)
		group.Go(func() error {
			job, err := s.client.Run(running, s.settings.request(&api.SubmitRequest{Sql: "CREATE TABLE " + table + " AS " + u.query(chunk)}), nil)
			if err == nil {
				err = failureOf(job)
			}
			return err
		})
	}
	return queries, func() { go own.dropWithin(patience) }, group.Wait()
}
