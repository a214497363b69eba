package pgwire

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/jackc/pgx/v5/pgproto3"

	"braid/client"
	"braid/internal/piece"
	"braid/internal/sqltext"
)

// Postgres's codes for errors.
const (
	invalidPassword = "28P01"
	forbidden       = "42501"
	unsupported     = "0A000"
	badQuery        = "42000"
	failedJob       = "22000"
	cancelled       = "57014"
	unavailable     = "58000"
)

const (
	maxPrepared = 128 // psycopg keeps 100
	maxPortals  = 16
	flushAfter  = 64 << 10
)

// A session is one logged-in connection. Only interrupt may be called from
// another goroutine.
type session struct {
	*server
	client *client.Client
	conn   net.Conn
	wire   *pgproto3.Backend

	statements    map[string]*pgproto3.Parse
	portals       map[string]*portal
	inTransaction bool
	choices
	skipping bool // after an error, until the next Sync
	stop     atomic.Pointer[context.CancelFunc]
}

// A portal is a statement with its values. It runs when its columns or rows are
// first asked for.
type portal struct {
	sql    string
	result *result
}

func newSession(s *server, c *client.Client, conn net.Conn, wire *pgproto3.Backend) *session {
	return &session{server: s, client: c, conn: conn, wire: wire, statements: map[string]*pgproto3.Parse{}, portals: map[string]*portal{}}
}

func (s *session) interrupt() {
	if stop := s.stop.Load(); stop != nil {
		(*stop)()
	}
}

func (s *session) run(ctx context.Context) error {
	defer s.closePortals()
	for err := s.ready(); err == nil; {
		message, failure := s.wire.Receive()
		switch message.(type) {
		case nil, *pgproto3.Terminate:
			return failure
		case *pgproto3.Sync:
			err = s.ready()
		case *pgproto3.Flush:
			err = s.flush()
		default:
			err = s.answer(ctx, message)
		}
	}
	return net.ErrClosed
}

// answer tells the client of any error but the connection's own.
func (s *session) answer(ctx context.Context, message pgproto3.FrontendMessage) error {
	if s.skipping {
		return nil
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	s.stop.Store(&stop)
	if err := s.obey(ctx, message); err != nil {
		s.wire.Send(errorResponse(err))
		s.skipping = true
	}
	if _, simple := message.(*pgproto3.Query); simple {
		return s.ready()
	}
	return s.flush()
}

func (s *session) obey(ctx context.Context, message pgproto3.FrontendMessage) error {
	switch m := message.(type) {
	case *pgproto3.Query:
		return s.simple(ctx, m.String)
	case *pgproto3.Parse:
		return s.parse(m)
	case *pgproto3.Bind:
		return s.bind(m)
	case *pgproto3.Describe:
		if m.ObjectType != 'P' {
			return errors.New("a statement has no columns until its values are bound")
		}
		r, err := s.open(ctx, m.Name)
		if err == nil {
			s.wire.Send(describe(r.columns))
		}
		return err
	case *pgproto3.Execute:
		if m.MaxRows != 0 {
			return errors.New("a result cannot be fetched in steps; it streams by itself")
		}
		defer s.closePortal(m.Portal)
		r, err := s.open(ctx, m.Portal)
		if err != nil {
			return err
		}
		return s.send(ctx, r)
	case *pgproto3.Close:
		if m.ObjectType == 'P' {
			s.closePortal(m.Name)
		} else {
			delete(s.statements, m.Name)
		}
		s.wire.Send(&pgproto3.CloseComplete{})
		return nil
	}
	return fmt.Errorf("%T is not supported", message)
}

func (s *session) ready() error {
	status := byte('T')
	if s.skipping = false; !s.inTransaction {
		status = 'I'
		s.closePortals()
	}
	s.wire.Send(&pgproto3.ReadyForQuery{TxStatus: status})
	return s.flush()
}

func (s *session) flush() error {
	err := errors.Join(s.conn.SetWriteDeadline(time.Now().Add(writeLimit)), s.wire.Flush())
	if err != nil {
		s.conn.Close() // a message may be half written
	}
	return err
}

func (s *session) simple(ctx context.Context, sql string) error {
	statements, _ := sqltext.Split(sql + "\n;")
	if len(statements) == 0 {
		statements = []string{sql}
	}
	for _, statement := range statements {
		r, err := s.query(ctx, statement)
		if err != nil {
			return err
		}
		if len(r.columns) > 0 {
			s.wire.Send(describe(r.columns))
		}
		err = s.send(ctx, r)
		if r.close(); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) parse(m *pgproto3.Parse) error {
	if len(s.statements) >= maxPrepared && m.Name != "" {
		return fmt.Errorf("a connection may prepare %d statements", maxPrepared)
	}
	s.statements[m.Name] = &pgproto3.Parse{Query: m.Query, ParameterOIDs: slices.Clone(m.ParameterOIDs)}
	s.wire.Send(&pgproto3.ParseComplete{})
	return nil
}

func (s *session) bind(m *pgproto3.Bind) error {
	statement := s.statements[m.PreparedStatement]
	s.closePortal(m.DestinationPortal)
	switch {
	case statement == nil:
		return fmt.Errorf("there is no prepared statement %q", m.PreparedStatement)
	case len(s.portals) >= maxPortals:
		return fmt.Errorf("a connection may have %d portals", maxPortals)
	case slices.Contains(m.ResultFormatCodes, pgproto3.BinaryFormat):
		return errors.New("results are sent only as text; turn off binary mode")
	}
	sql, err := withValues(statement, m)
	if err == nil {
		s.portals[m.DestinationPortal] = &portal{sql: sql}
		s.wire.Send(&pgproto3.BindComplete{})
	}
	return err
}

func (s *session) open(ctx context.Context, name string) (_ *result, err error) {
	p := s.portals[name]
	if p == nil {
		return nil, fmt.Errorf("there is no portal %q", name)
	}
	if p.result == nil {
		p.result, err = s.query(ctx, p.sql)
	}
	return p.result, err
}

func (s *session) closePortal(name string) {
	if p := s.portals[name]; p != nil && p.result != nil {
		p.result.close()
	}
	delete(s.portals, name)
}

func (s *session) closePortals() {
	for name := range s.portals {
		s.closePortal(name)
	}
}

func describe(columns []piece.Column) pgproto3.BackendMessage {
	if len(columns) == 0 {
		return &pgproto3.NoData{}
	}
	row := new(pgproto3.RowDescription)
	for _, c := range columns {
		row.Fields = append(row.Fields, pgproto3.FieldDescription{Name: []byte(c.Name), DataTypeOID: typeOf(c.Type).oid, DataTypeSize: -1, TypeModifier: -1})
	}
	return row
}

func (s *session) send(ctx context.Context, r *result) error {
	var types []pgType
	for _, c := range r.columns {
		types = append(types, typeOf(c.Type))
	}
	rows, unsent, values := 0, 0, make([][]byte, len(types))
	err := r.each(ctx, func(row []*string) error {
		for i, value := range row {
			values[i] = types[i].encode(value)
			unsent += len(values[i]) + 4
		}
		s.wire.Send(&pgproto3.DataRow{Values: values})
		if rows++; unsent < flushAfter {
			return nil
		}
		unsent = 0
		return s.flush()
	})
	switch {
	case err != nil:
	case len(r.columns) > 0:
		s.wire.Send(&pgproto3.CommandComplete{CommandTag: fmt.Append(nil, "SELECT ", rows)})
	case r.tag == "":
		s.wire.Send(&pgproto3.EmptyQueryResponse{})
	default:
		s.wire.Send(&pgproto3.CommandComplete{CommandTag: []byte(r.tag)})
	}
	return err
}

func errorResponse(err error) *pgproto3.ErrorResponse {
	response := &pgproto3.ErrorResponse{Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: badQuery, Message: err.Error()}
	if refusal, ok := errors.AsType[*connect.Error](err); ok {
		response.Message = refusal.Message()
	}
	switch code := connect.CodeOf(err); {
	case errors.Is(err, context.Canceled):
		response.Code, response.Message = cancelled, "the query was cancelled"
	case errors.As(err, new(failure)):
		response.Code = failedJob
	case client.IsUnavailable(err):
		response.Code = unavailable
	case code == connect.CodePermissionDenied, code == connect.CodeUnauthenticated:
		response.Code = forbidden
	}
	response.Message = strings.ReplaceAll(response.Message, "\x00", `\0`) // which would end the field
	return response
}
