package pgwire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgproto3"

	"braid/client"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/lane"
	"braid/internal/serve/budget"
	"braid/internal/serve/pgwire/value"
)

// A session is one logged-in connection. Only interrupt may be called from another goroutine.
type session struct {
	*server
	wire        *wire
	client      *client.Client
	token, user string
	process     uint32
	temporary   temporarySchema
	decoder     value.Decoder

	statements map[string]*statement
	described  *statement         // the last one whose columns the client asked for
	portals    map[string]*portal // cursors too
	// settings are those in force, defaults those that the connection began with, and reported those that the client was last told.
	settings, defaults, reported settings
	// Outside BEGIN and COMMIT, a message or a pipeline is a transaction as far as settings go, as in Postgres.
	// Begun are those to which an error or ROLLBACK returns, and lasting those that otherwise stay: all but what SET LOCAL did.
	begun, lasting settings
	transaction    *transaction // nil outside BEGIN and COMMIT
	skipping       bool         // after an error, until the next Sync
	caughtUp       bool         // the catalog that it is shown has all that was defined before it connected, and all that it has defined
	mayRound       string       // the last query that refuseRounding saw, if it has a string that a column's type could change
	defining       bool         // its statement takes effect, and so cannot be checked after its job
	// These are of its user's budget: for the session itself, for a query on the catalog, and for parsing a long statement.
	kept, listing, words *budget.Hold
	requests             requestIDs
	committed            int // how many such statements have taken effect since the last Sync
	stop                 atomic.Pointer[context.CancelFunc]
}

// interrupt cancels the message that is being answered, if there is one.
func (s *session) interrupt() {
	if stop := s.stop.Load(); stop != nil {
		(*stop)()
	}
}

func (s *session) run(ctx context.Context) error {
	defer s.closePortals(func(*portal) bool { return true })
	err := s.ready()
	for err == nil {
		message, failure := s.wire.in.Receive()
		if long, ok := errors.AsType[*pgproto3.ExceededMaxBodyLenErr](failure); ok {
			return s.wire.refuseLong(long.ActualBodyLen)
		}
		switch message.(type) {
		case nil, *pgproto3.Terminate:
			return failure
		case *pgproto3.Sync:
			err = s.ready()
		case *pgproto3.Flush:
			err = s.wire.flush()
		case *pgproto3.CopyData, *pgproto3.CopyDone, *pgproto3.CopyFail: // pgx sends these before it learns that its COPY is refused
		default:
			err = s.answer(ctx, message)
		}
	}
	return err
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
		if errors.Is(context.Cause(ctx), client.ErrLeaving) { // the statement may go on, so the client must see a lost connection and not a failure
			return err
		}
		if s.transaction != nil {
			s.transaction.failed = true
		}
		response := errorResponse(err)
		if response.Code == unavailable {
			s.requests.rewind()
		}
		if s.committed > 0 { // Postgres would undo them
			response.Message += fmt.Sprintf("\nEarlier statements of this batch are not rolled back: %d took effect", s.committed)
		}
		s.wire.send(response)
		s.skipping = true
	}
	if _, simple := message.(*pgproto3.Query); simple {
		return s.ready()
	}
	if s.skipping { // a client may be waiting after a Flush, which is skipped in Postgres too
		return s.wire.flush()
	}
	return s.wire.flushIfFull()
}

func (s *session) obey(ctx context.Context, message pgproto3.FrontendMessage) error {
	defer s.words.Release()
	if query, simple := message.(*pgproto3.Query); simple {
		return s.simple(ctx, query.String)
	}
	return s.timed(ctx, func(ctx context.Context) error {
		if err := roomToParse(ctx, s, sqlBytes(s, message)); err != nil {
			return err
		}
		switch m := message.(type) {
		case *pgproto3.Parse:
			return s.parse(ctx, m)
		case *pgproto3.Bind:
			return whilePreparing(ctx, s, m.PreparedStatement, s.bind(ctx, m))
		case *pgproto3.Describe:
			if m.ObjectType == 'S' {
				return whilePreparing(ctx, s, m.Name, s.describeStatement(ctx, m.Name))
			}
			return s.describePortal(ctx, m.Name)
		case *pgproto3.Execute:
			p, err := s.portal(m.Portal)
			if err != nil {
				return err
			}
			return s.execute(ctx, p, int64(m.MaxRows))
		case *pgproto3.Close:
			if m.ObjectType == 'S' {
				delete(s.statements, m.Name)
			} else {
				s.closePortal(m.Name)
			}
			s.wire.send(&pgproto3.CloseComplete{})
			return nil
		}
		return errorf(protocolError, "the message %T is not supported", message)
	})
}

// timed applies the setting statement_timeout.
func (s *session) timed(ctx context.Context, work func(context.Context) error) error {
	limit := s.settings.timeout()
	if limit == 0 {
		return work(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err := work(ctx)
	if err != nil && ctx.Err() == context.DeadlineExceeded && !errors.Is(err, client.ErrUnknownOutcome) {
		return errorf(cancelled, "the query was cancelled, since it passed the statement_timeout of %v", limit)
	}
	return err
}

func (s *session) ready() error {
	if s.transaction == nil {
		s.settle(!s.skipping)
		s.requests.settle(s.settings[resendSetting], s.defaults[resendSetting])
		s.closePortals(func(p *portal) bool { return !p.hold })
	}
	s.skipping, s.committed = false, 0
	s.kept.Settle(s.keptBytes())
	for _, d := range definitions {
		if now := s.settings[d.name]; d.reported && (s.reported == nil || s.reported[d.name] != now) {
			s.wire.send(&pgproto3.ParameterStatus{Name: d.name, Value: now})
		}
	}
	s.reported = s.settings
	s.wire.send(&pgproto3.ReadyForQuery{TxStatus: s.transaction.status()})
	return s.wire.flush()
}

func (s *session) simple(ctx context.Context, sql string) error {
	statements, rest := sqltext.Split(sql)
	if rest != "" || len(statements) == 0 {
		statements = append(statements, rest)
	}
	for i, text := range statements {
		awaitRoom := func(ctx context.Context) error { return roomToParse(ctx, s, len(text)) }
		if err := cmp.Or(s.wire.flushIfFull(), s.timed(ctx, awaitRoom)); err != nil {
			return err
		}
		c, err := parseIn(s.transaction, text)
		if err != nil {
			return err
		}
		if c.changes != "" && s.transaction == nil && i < len(statements)-1 { // in Postgres, an error in a later one would undo it
			return errorf(inTransaction, "%s must be the last statement of its message, since braid could not roll it back; send it by itself", c.changes)
		}
		p := &portal{command: c}
		err = s.timed(ctx, func(ctx context.Context) error {
			defer p.close()
			if c.givesRows {
				if err := s.describeRows(ctx, p); err != nil {
					return err
				}
			}
			return s.execute(ctx, p, 0)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// maxPortals bounds a connection's open results. Each may hold some megabytes, and a few parts on disk.
const maxPortals = 32

// A portal is a command with its values. It runs when its columns or rows are first asked for.
type portal struct {
	command
	statement *statement // nil unless Bind made it
	formats   []int16
	hold      bool // it outlives its transaction
	described bool // the client knows its columns
	result    *result
}

// isBinary reads a list of formats, in which a single one is for all.
func isBinary(formats []int16, i int) bool {
	return len(formats) > 0 && formats[min(i, len(formats)-1)] == pgproto3.BinaryFormat
}

func (p *portal) close() {
	if p.result != nil && p.result.rows != nil && !p.result.borrowed {
		p.result.rows.close()
	}
}

func (s *session) portal(name string) (*portal, error) {
	if p := s.portals[name]; p != nil {
		return p, nil
	}
	return nil, errorf(noCursor, "there is no cursor or portal %q", name)
}

func (s *session) addPortal(ctx context.Context, name string, p *portal) error {
	switch {
	case name == "":
		s.closePortal(name)
	case s.portals[name] != nil:
		return errorf(cursorExists, "there is already a cursor or portal %q", name)
	case len(s.portals) >= maxPortals:
		return errorf(overLimit, "a connection may have %d cursors and portals open; close some", maxPortals)
	default:
		if err := s.account(ctx, len(name)+p.size()); err != nil {
			return err
		}
	}
	s.portals[name] = p
	return nil
}

func (s *session) closePortal(name string) {
	if p := s.portals[name]; p != nil {
		p.close()
		delete(s.portals, name)
	}
}

func (s *session) closePortals(which func(*portal) bool) {
	for name, p := range s.portals {
		if which(p) {
			s.closePortal(name)
		}
	}
}

// open runs a portal's command, unless it has run.
func (s *session) open(ctx context.Context, p *portal) error {
	if p.result != nil {
		return nil
	}
	r, err := p.run(s, ctx)
	if err == nil && p.statement != nil && (r.tag == "SELECT" || r.declared != nil) {
		if err = checkParameters(ctx, s, p.statement, true); err != nil && r.declared != nil {
			s.closePortals(func(p *portal) bool { return p == r.declared })
		} else if err != nil {
			r.rows.close()
		}
	}
	if err == nil {
		p.result = r
	}
	return err
}

func (s *session) describePortal(ctx context.Context, name string) error {
	p, err := s.portal(name)
	if err != nil {
		return err
	}
	if !p.givesRows {
		s.wire.send(&pgproto3.NoData{})
		return nil
	}
	return s.describeRows(ctx, p)
}

// describeRows runs the command, since that gives the columns exactly, and Execute nearly always follows.
func (s *session) describeRows(ctx context.Context, p *portal) error {
	if err := s.open(ctx, p); err != nil {
		return err
	}
	if p.described = true; p.statement != nil && p.statement.columns == nil {
		p.statement.columns = p.result.rows.columns
	}
	s.wire.send(rowDescription(p.result.rows.columns, p.formats))
	return nil
}

func rowDescription(columns []value.Column, formats []int16) pgproto3.BackendMessage {
	row := new(pgproto3.RowDescription)
	for i, c := range columns {
		f := pgproto3.FieldDescription{Name: []byte(field(c.Name)), DataTypeOID: c.OID(), DataTypeSize: c.Size(), TypeModifier: c.Modifier}
		if isBinary(formats, i) {
			f.Format = pgproto3.BinaryFormat
		}
		row.Fields = append(row.Fields, f)
	}
	return row
}

// execute sends at most so many rows, or all for 0.
func (s *session) execute(ctx context.Context, p *portal, most int64) error {
	if err := s.open(ctx, p); err != nil {
		return err
	}
	r := p.result
	switch {
	case r.tag == "":
		s.wire.send(&pgproto3.EmptyQueryResponse{})
		return nil
	case r.rows == nil:
		s.wire.send(&pgproto3.CommandComplete{CommandTag: []byte(r.tag)})
		return nil
	}
	if err := s.checkToken(ctx); err != nil { // a cursor can be older than a revocation
		return err
	}
	// A client that has not asked for this portal's columns reads the rows by those that it was told before.
	if st := p.statement; !p.described && st != nil && st.columns != nil {
		unbound, err := parseCommand(st.sql)
		if err != nil {
			return err
		}
		if err := s.checkColumns(ctx, st, unbound, r.rows.columns); err != nil {
			return err
		}
		p.described = true
	}
	if most <= 0 || most > r.left {
		most = r.left
	}
	s.words.Release() // the client may be slow
	encoder := value.NewEncoder(r.rows.columns, func(i int) bool { return isBinary(p.formats, i) }, s.settings.location())
	sent, err := r.rows.take(ctx, most, func(b *lane.Block, row int) error {
		return s.wire.sendRow('D', func(out []byte) ([]byte, error) { return encoder.Row(out, b, row) })
	})
	if r.left -= sent; err != nil {
		return err
	}
	if sent == most && r.left > 0 {
		s.wire.send(&pgproto3.PortalSuspended{})
	} else {
		s.wire.send(&pgproto3.CommandComplete{CommandTag: fmt.Append(nil, r.tag, " ", sent)})
	}
	return nil
}
