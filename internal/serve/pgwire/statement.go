package pgwire

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"braid/internal/base/sqltext"
	"braid/internal/serve/pgwire/catalog"
	"braid/internal/serve/pgwire/value"
)

const (
	// maxPrepared is twice the largest cache that a driver keeps by default, which is pgx's.
	maxPrepared      = 1024
	maxPreparedBytes = 16 << 20
	// maxParameters is the protocol's.
	maxParameters = 1<<16 - 1
)

// A statement is SQL that waits for its values.
type statement struct {
	sql string
	// declared has the client's type for each parameter, or 0.
	declared []uint32
	// inferred has the types that the query needs, once it has been described.
	inferred []uint32
	// needed and openToLists are as in catalog.Description.
	needed      []string
	openToLists []bool
	// toldTypes says that the client has asked for the parameters' types, and so sends values of those.
	toldTypes bool
	// overTables is the query that gave the types, if it reads tables, which may change.
	overTables string
	// columns are those that the client was first told.
	columns []value.Column
	// foretold says that the columns are from a description of the statement, and not from a run.
	foretold bool
}

func (st *statement) size() int { return len(st.sql) + len(st.overTables) + 4*len(st.declared) }

func (s *session) parse(ctx context.Context, m *pgproto3.Parse) error {
	statements, rest := sqltext.Split(m.Query)
	if rest != "" || len(statements) == 0 {
		statements = append(statements, rest)
	}
	if len(statements) > 1 {
		return errorf(badSyntax, "a prepared statement must be one statement, and this is %d", len(statements))
	}
	st, bytes := &statement{sql: strings.Clone(statements[0]), declared: slices.Clone(m.ParameterOIDs)}, 0
	for name, other := range s.statements {
		bytes += len(name) + other.size()
	}
	if m.Name != "" && (len(s.statements) >= maxPrepared || bytes > maxPreparedBytes) {
		return errorf(overLimit, "a connection may prepare %d statements, of %d MiB in all; close some", maxPrepared, maxPreparedBytes>>20)
	}
	if m.Name != "" {
		if err := s.account(ctx, len(m.Name)+st.size()); err != nil {
			return err
		}
	}
	if err := st.countParameters(); err != nil {
		return err
	}
	for i, oid := range st.declared {
		if oid == pgtype.UnknownOID {
			st.declared[i] = 0
		} else if oid != 0 && value.KindOf(oid).Element == nil {
			return errorf(unsupported, "$%d has the type %d, which braid does not know; pass text, and cast it", i+1, oid)
		}
	}
	s.statements[m.Name] = st
	s.wire.send(&pgproto3.ParseComplete{})
	return nil
}

// countParameters gives each of them a place in declared.
func (st *statement) countParameters() error {
	if name := sqltext.ParameterAfterIn(st.sql); name != "" {
		return errorf(badSyntax, "IN takes no parameter as its list; write = ANY(%s), or <> ALL(%[1]s) for NOT IN", name)
	}
	_, err := sqltext.Bind(st.sql, func(name string) (string, error) {
		n, err := strconv.Atoi(name)
		if err != nil || n < 1 || n > maxParameters {
			return "", errorf(badSyntax, "$%s is not a parameter; number them from $1", name)
		}
		st.declared = append(st.declared, make([]uint32, max(0, n-len(st.declared)))...)
		return "", nil
	})
	return err
}

func (s *session) statement(name string) (*statement, error) {
	if st := s.statements[name]; st != nil {
		return st, nil
	}
	return nil, errorf(noStatement, "there is no prepared statement %q", name)
}

// kind is the type in which a parameter's value comes.
func (st *statement) kind(i int) value.Kind {
	if st.declared[i] == 0 && st.inferred != nil {
		return value.KindOf(st.inferred[i])
	}
	return value.KindOf(st.declared[i])
}

// describeStatement gives a statement's parameters and columns without running it.
func (s *session) describeStatement(ctx context.Context, name string) error {
	st, err := s.statement(name)
	if err != nil {
		return err
	}
	c, err := parseCommand(st.sql)
	if err != nil {
		return err
	}
	columns, err := s.infer(ctx, st, c)
	if c.inner != "" {
		columns = planRows().columns
	} else if err == nil && c.givesRows && c.query == "" { // as for SHOW and FETCH, which change nothing until their rows are taken
		p := &portal{command: c}
		defer p.close()
		if err = s.open(ctx, p); err == nil {
			columns = p.result.rows.columns
		}
	}
	if err != nil {
		return err
	}
	st.toldTypes = true
	oids := make([]uint32, len(st.declared))
	for i := range oids {
		oids[i] = st.kind(i).OID()
	}
	if s.wire.send(&pgproto3.ParameterDescription{ParameterOIDs: oids}); c.givesRows {
		st.columns, st.foretold, s.described = columns, true, st
		s.wire.send(rowDescription(columns, nil))
	} else {
		s.wire.send(&pgproto3.NoData{})
	}
	return nil
}

// checkColumns makes sure that a client which reads a run's rows by the statement's columns misreads none.
//
// A name or a width may differ harmlessly, since that of an expression can have a parameter's value in it. A new
// description has no values, so it tells the two apart: it agrees with the run on a column that a table gives.
func (s *session) checkColumns(ctx context.Context, st *statement, c command, run []value.Column) error {
	if slices.Equal(st.columns, run) {
		return nil
	}
	if !slices.EqualFunc(st.columns, run, func(a, b value.Column) bool { return a.Kind == b.Kind }) {
		return errChangedColumns
	}
	now, err := s.infer(ctx, st, c)
	if err != nil {
		return err
	}
	if len(now) != len(run) || st.foretold && !slices.Equal(st.columns, now) {
		return errChangedColumns
	}
	for i, told := range st.columns {
		moved := slices.ContainsFunc(st.columns, func(other value.Column) bool { return other.Name == run[i].Name })
		if told.Name != run[i].Name && (moved || now[i].Name == run[i].Name) || told.Modifier != run[i].Modifier && now[i] == run[i] {
			return errChangedColumns
		}
	}
	return nil
}

// infer settles the types of a statement's parameters, and gives the columns of the query in it, if it has one.
func (s *session) infer(ctx context.Context, st *statement, c command) ([]value.Column, error) {
	query := cmp.Or(c.query, c.inner)
	if held := s.transaction.pending(); held != nil && c.inner != "" { // the cluster may not know its table yet
		query = cmp.Or(held.asQuery(c.inner), query)
	}
	if query == "" {
		st.inferred = slices.Repeat([]uint32{pgtype.TextOID}, len(st.declared))
		return nil, nil
	}
	if st.inferred == nil && slices.Contains(st.declared, 0) { // values will be written in the types that it finds, and no job checks those
		s.caughtUp = false
	}
	d, err := describe(ctx, s, query, st.declared)
	if err == nil && st.inferred == nil { // the client may go on sending values of the types that it was first told
		st.inferred, st.needed, st.openToLists = d.Parameters, d.Needed, d.OpenToLists
		if d.source == catalog.Tables {
			st.overTables = query
		}
	}
	return value.Columns(d.Columns), err
}

type description struct {
	catalog.Description
	source    catalog.Source
	relations []catalog.Relation
}

func describe(ctx context.Context, s *session, query string, declared []uint32) (description, error) {
	reads, err := s.inspect(ctx, query)
	if err != nil {
		return description{}, err
	}
	defer s.listing.Release()
	q, err := s.localQuery(ctx, query, reads)
	if err != nil {
		return description{}, err
	}
	d, err := catalog.Describe(ctx, s.pool, q, declared)
	if reads.Source == catalog.Nothing && mayCallMacro(err) {
		if q, err = s.localQuery(ctx, query, catalog.Reads{Source: catalog.Tables}); err == nil {
			d, err = catalog.Describe(ctx, s.pool, q, declared)
		}
	}
	return description{d, reads.Source, q.Relations}, err
}

func (s *session) bind(ctx context.Context, m *pgproto3.Bind) error {
	st, err := s.statement(m.PreparedStatement)
	if err != nil {
		return err
	}
	if len(m.Parameters) != len(st.declared) {
		return errorf(protocolError, "the statement has %d parameters, and %d values were given", len(st.declared), len(m.Parameters))
	}
	if held := s.transaction.pending(); held == nil || held.rows.count == 0 { // a later row is cast to the types that the first one found
		if err := checkParameters(ctx, s, st, false); err != nil {
			return err
		}
	}
	for i, given := range m.Parameters {
		if st.kind(i).Element == nil && given != nil && (isBinary(m.ParameterFormatCodes, i) || value.NeedsType(given)) {
			c, err := parseCommand(st.sql)
			if err == nil {
				_, err = s.infer(ctx, st, c)
			}
			if err != nil {
				return err
			}
		}
	}
	if err := refuseTextOrList(ctx, s, st, m); err != nil {
		return err
	}
	sql, err := s.withValues(st, m)
	if err == nil {
		err = roomToParse(ctx, s, len(sql)) // a value may be used many times
	}
	if err != nil {
		return err
	}
	p := &portal{statement: st, formats: slices.Clone(m.ResultFormatCodes)}
	if p.command, err = parseIn(s.transaction, sql); err != nil {
		return err
	}
	if p.sent != nil {
		*p.sent = origin{asSent(s, st, m), valueTypes(st, m)}
	}
	if err := s.addPortal(ctx, m.DestinationPortal, p); err != nil {
		return err
	}
	s.wire.send(&pgproto3.BindComplete{})
	return nil
}
