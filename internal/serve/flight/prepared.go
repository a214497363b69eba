package flight

// This file serves prepared statements, which JDBC and ADBC make of every statement. A handle is the SQL
// and its parameters' values, so a node still keeps nothing between calls.

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/flight"
	"github.com/apache/arrow-go/v18/arrow/flight/flightsql"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"braid/api"
	"braid/client"
	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/serve/auth"
	"braid/internal/serve/pgwire"
	"braid/internal/serve/pgwire/catalog"
	"braid/internal/serve/pgwire/value"
)

const (
	maxParameters = 1<<16 - 1
	// maxInsert is within the limit on a job's SQL.
	maxInsert = 250 << 10
)

// A handle is a prepared statement. Its SQL has parameters from $1 on, and Values has their literals once they are bound.
type handle struct {
	SQL        string
	Parameters int
	Values     []string
	// Once is the request id of a write with these Values. For a batch with no rows, ADBC sends no values, but runs its last handle.
	Once string
}

func invalid(format string, args ...any) error {
	return status.Errorf(codes.InvalidArgument, format, args...)
}

// prepare numbers the question marks, which JDBC has for parameters.
func prepare(sql string) (h handle, _ error) {
	var numbered strings.Builder
	copied, marks := 0, 0
	for offset, word := range sqltext.Words(sql) {
		if word == "?" {
			marks++
			fmt.Fprintf(&numbered, "%s $%d ", sql[copied:offset], marks)
			copied = offset + 1
		}
	}
	h.SQL = numbered.String() + sql[copied:]
	if name := sqltext.ParameterAfterIn(h.SQL); name != "" {
		return h, invalid("IN takes no parameter as its list; write = ANY(?)")
	}
	_, err := sqltext.Bind(sql, func(name string) (string, error) {
		n, err := strconv.Atoi(name)
		if err != nil || n < 1 || n > maxParameters || marks > 0 {
			return "", invalid("write each parameter as ?, or else number them all from $1")
		}
		h.Parameters = max(h.Parameters, n)
		return "", nil
	})
	h.Parameters += marks
	return h, err
}

func readHandle(encoded []byte) (h handle, _ error) {
	if json.Unmarshal(encoded, &h) != nil {
		return h, invalid("this is not the handle of a prepared statement")
	}
	return h, nil
}

// bound writes values into some of the handle's SQL.
func (h handle) bound(sql string, values []string) (string, error) {
	if len(values) != h.Parameters {
		return "", invalid("the statement has %d parameters, and %d values were given", h.Parameters, len(values))
	}
	size := 0
	return sqltext.Bind(sql, func(name string) (string, error) {
		n, _ := strconv.Atoi(name)
		if n < 1 || n > len(values) {
			return "", invalid("there is no value for $%s", name)
		} else if size += len(values[n-1]); size > maxRequest {
			return "", invalid("the values take over %d bytes as SQL; load long lists as a table", maxRequest)
		}
		return values[n-1], nil
	})
}

// CreatePreparedStatement does not say which statements are updates. ADBC would then send those as such, and get no schema with their warnings.
func (s *server) CreatePreparedStatement(ctx context.Context, req flightsql.ActionCreatePreparedStatementRequest) (made flightsql.ActionCreatePreparedStatementResult, err error) {
	h, err := prepare(req.GetQuery())
	if err != nil {
		return made, err
	}
	if made.DatasetSchema, made.ParameterSchema, err = s.describe(ctx, h); err == nil {
		made.Handle, err = json.Marshal(h)
	}
	return made, err
}

// describe gives no schemas for a query whose tables have yet to be loaded, since its job can wait for them.
// Nor does it for one that fails with text in place of a parameter of unknown type, since ADBC's values have types of their own.
func (s *server) describe(ctx context.Context, h handle) (rows, parameters *arrow.Schema, err error) {
	query := h.SQL
	if statement, err := ddl.Parse(query); err != nil || statement != nil && h.Parameters == 0 { // running it reports a mistake
		return nil, nil, nil
	} else if statement != nil && statement.Write == nil {
		query = statement.Query
	}
	err = s.asCaller(ctx, query, func(c *client.Client, req *api.SubmitRequest) error {
		q := catalog.Query{SQL: query, User: auth.From(ctx).Name, TimeZone: req.TimeZone, SearchPath: req.SearchPath}
		q, err := pgwire.WithRelations(ctx, c, q, catalog.Tables, true)
		if err != nil {
			return err
		}
		d, err := catalog.Describe(ctx, s.pool, q, make([]uint32, h.Parameters))
		if err != nil {
			return err
		}
		var needed []piece.Column
		for i, oid := range d.Parameters {
			typ := cmp.Or(d.Needed[i], value.KindOf(oid).SQL())
			if typ == "DECIMAL" { // DuckDB does not say how wide, and JDBC's driver takes only values of the stated scale
				typ = "DECIMAL(38,9)"
			}
			needed = append(needed, piece.Column{Name: fmt.Sprint(i + 1), Type: typ})
		}
		schemas, err := s.schemasOf(ctx, req.TimeZone, d.Columns, needed)
		if err == nil && isQuery(h.SQL) { // JDBC takes a statement without columns for an update
			rows = schemas[0]
		}
		if err == nil {
			parameters = inMilliseconds(schemas[1])
		}
		return err
	})
	if said := fmt.Sprint(err); strings.Contains(said, api.ColumnsNotKnown) || h.Parameters > 0 && strings.Contains(said, "VARCHAR") {
		return nil, nil, nil
	}
	return rows, parameters, err
}

// inMilliseconds is for the parameters, since JDBC's driver writes a count of milliseconds into a time of any unit. ADBC sends its own types.
func inMilliseconds(schema *arrow.Schema) *arrow.Schema {
	fields := schema.Fields()
	for i, field := range fields {
		switch typ := field.Type.(type) {
		case *arrow.TimestampType:
			fields[i].Type = &arrow.TimestampType{Unit: arrow.Millisecond, TimeZone: typ.TimeZone}
		case *arrow.Time64Type:
			fields[i].Type = arrow.FixedWidthTypes.Time32ms
		}
	}
	return arrow.NewSchema(fields, nil)
}

func (*server) ClosePreparedStatement(context.Context, flightsql.ActionClosePreparedStatementRequest) error {
	return nil
}

func (s *server) GetSchemaStatement(ctx context.Context, query flightsql.StatementQuery, _ *flight.FlightDescriptor) (*flight.SchemaResult, error) {
	h, err := prepare(query.GetQuery())
	if err != nil {
		return nil, err
	}
	return s.schemaOf(ctx, h)
}

func (s *server) GetSchemaPreparedStatement(ctx context.Context, query flightsql.PreparedStatementQuery, _ *flight.FlightDescriptor) (*flight.SchemaResult, error) {
	h, err := readHandle(query.GetPreparedStatementHandle())
	if err != nil {
		return nil, err
	}
	return s.schemaOf(ctx, h)
}

func (s *server) schemaOf(ctx context.Context, h handle) (*flight.SchemaResult, error) {
	schema, _, err := s.describe(ctx, h)
	if err == nil && schema == nil {
		err = invalid("this is no query, or the columns of its tables are not known yet")
	}
	if err != nil {
		return nil, err
	}
	return &flight.SchemaResult{Schema: flight.SerializeSchema(schema, s.Alloc)}, nil
}

// DoPutPreparedStatementQuery gives a new handle that has the values.
func (*server) DoPutPreparedStatementQuery(_ context.Context, query flightsql.PreparedStatementQuery, in flight.MessageReader, _ flight.MetadataWriter) ([]byte, error) {
	h, err := readHandle(query.GetPreparedStatementHandle())
	if err != nil {
		return nil, err
	}
	rows := 0
	h.Values, h.Once = nil, api.DrawnRequestID+rand.Text()
	err = eachRow(in, func(values []string) error {
		if h.Values, rows = values, rows+1; rows > 1 {
			return invalid("a query takes one row of values at a time")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return json.Marshal(h)
}

func (s *server) GetFlightInfoPreparedStatement(ctx context.Context, query flightsql.PreparedStatementQuery, about *flight.FlightDescriptor) (*flight.FlightInfo, error) {
	h, err := readHandle(query.GetPreparedStatementHandle())
	if err != nil {
		return nil, err
	}
	sql, err := h.bound(h.SQL, h.Values)
	if err != nil {
		return nil, err
	}
	return s.flightOf(ctx, sql, h.Once, about)
}

// DoPutPreparedStatementUpdate runs the statement for each row of values. The rows of an INSERT ... VALUES share as few jobs as they fit in.
func (s *server) DoPutPreparedStatementUpdate(ctx context.Context, update flightsql.PreparedStatementUpdate, in flight.MessageReader) (changed int64, err error) {
	h, err := readHandle(update.GetPreparedStatementHandle())
	if err != nil {
		return 0, err
	} else if h.Parameters == 0 {
		return s.update(ctx, h.SQL)
	}
	head, repeated := splitValues(h.SQL)
	if head != "" && s.mayReadTables(ctx, h.SQL) { // a row would miss those before it
		head, repeated = "", h.SQL
	}
	var waiting []string
	size, done := len(head), 0
	run := func() error {
		count, err := s.update(ctx, head+strings.Join(waiting, "\n,"))
		if err == nil {
			changed, done, waiting, size = changed+count, done+len(waiting), nil, len(head)
		}
		return err
	}
	err = eachRow(in, func(values []string) error {
		sql, err := h.bound(repeated, values)
		if err == nil && waiting != nil && (head == "" || size+len(sql) > maxInsert) {
			err = run()
		}
		waiting, size = append(waiting, sql), size+len(sql)+2
		return err
	})
	if err == nil && waiting != nil {
		err = run()
	}
	if err != nil && done > 0 {
		failure := status.Convert(coded(func() error { return err }))
		err = status.Errorf(failure.Code(), "%s\nThe first %d rows of values took effect, and are not rolled back", failure.Message(), done)
	}
	return changed, err
}

// mayReadTables looks at a statement once its views and macros have been written out.
func (s *server) mayReadTables(ctx context.Context, sql string) bool {
	var q catalog.Query
	err := s.asCaller(ctx, sql, func(c *client.Client, req *api.SubmitRequest) (err error) {
		q, err = pgwire.WithRelations(ctx, c, catalog.Query{SQL: sql, SearchPath: req.SearchPath}, catalog.Tables, true)
		return err
	})
	return err != nil || len(q.Relations) > 0
}

// splitValues cuts a plain INSERT before its list of rows, if those have all its parameters. Of other SQL, the head is empty.
func splitValues(sql string) (head, rows string) {
	statements, rest := sqltext.Split(sql)
	statement, err := ddl.Parse(sql)
	if err != nil || statement == nil || statement.Verb != ddl.Insert || statement.Write.Overwrite || len(statement.Write.Values) == 0 {
		return "", sql
	}
	sql = append(statements, rest)[0]
	var words []string
	for offset, word := range sqltext.Words(sql) {
		if words = append(words, sqltext.Fold(word)); word[0] == '$' {
			break
		} else if n := len(words); n > 2 && words[n-3] != "(" && slices.Equal(words[n-2:], []string{"values", "("}) && head == "" {
			head, rows = sql[:offset], sql[offset:]
		}
	}
	if head == "" || sqltext.OneLine(statement.Write.With) != "" {
		return "", sql
	}
	return head, rows
}
