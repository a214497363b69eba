package pgwire

// This file says what a session holds of its user's budget.

import (
	"context"

	"github.com/jackc/pgx/v5/pgproto3"

	"braid/internal/serve/budget"
	"braid/internal/serve/pgwire/catalog"
	"braid/internal/serve/pgwire/value"
)

const (
	// connectionBytes allows for a connection's buffers, and for the longest message.
	connectionBytes = maxMessage
	// smallAnswer is so little that connectionBytes allows for one in each portal.
	smallAnswer = 4 << 10
	// columnBytes allows for a column's description, besides its name.
	columnBytes = 128
	// catalogBytes allows for the list of relations, and historyBytes for the jobs' history too.
	catalogBytes, historyBytes = 16 << 20, 128 << 20
)

// catalogQueries gather what they read in the node's memory.
var catalogQueries = budget.NewKind()

// account has the session hold what it keeps, and so many bytes more. Results have holds of their own.
func (s *session) account(ctx context.Context, more int) error {
	return s.kept.Reserve(ctx, s.keptBytes()+more)
}

func (s *session) keptBytes() int {
	bytes := connectionBytes + s.transaction.pending().size()
	for name, st := range s.statements {
		bytes += len(name) + st.size()
		for _, c := range st.columns {
			bytes += columnBytes + len(c.Name)
		}
	}
	for name, p := range s.portals {
		bytes += len(name) + p.size()
	}
	return bytes
}

func (p *portal) size() int { return len(p.query) + len(p.inner) }

// localRows charges for an answer that the node has made. The pool's few slots bound those that are being made.
func localRows(s *session, answer catalog.Answer) (*rows, error) {
	r := heldRows(value.Columns(answer.Columns), answer.Rows)
	if size := answer.Rows.Size(); size > smallAnswer {
		hold := s.Gate.Budgets.Hold(s.user, budget.Sessions)
		if err := hold.Try(budget.Copies * size); err != nil {
			return nil, err
		}
		r.release = hold.Release
	}
	return r, nil
}

// longStatements are taken apart into words, several times over, which takes far more than their text.
var longStatements = budget.NewKind()

// roomToParse waits until so many bytes of SQL may be taken apart. The caller releases s.words.
func roomToParse(ctx context.Context, s *session, bytes int) error {
	const growth = 128
	s.words.Release() // or statements could wait for each other
	if growth*bytes <= connectionBytes {
		return nil
	}
	return s.words.Reserve(ctx, growth*bytes)
}

// sqlBytes is about how much SQL a message of the extended protocol has the session read.
func sqlBytes(s *session, message pgproto3.FrontendMessage) (bytes int) {
	var st *statement
	var p *portal
	switch m := message.(type) {
	case *pgproto3.Parse:
		bytes = len(m.Query)
	case *pgproto3.Bind:
		st = s.statements[m.PreparedStatement]
		for _, value := range m.Parameters {
			bytes += len(value)
		}
	case *pgproto3.Describe:
		st, p = s.statements[m.Name], s.portals[m.Name]
	case *pgproto3.Execute:
		p = s.portals[m.Portal]
	}
	if st != nil {
		bytes += st.size()
	}
	if p != nil && p.result == nil {
		bytes = max(bytes, p.size())
	}
	return bytes
}
