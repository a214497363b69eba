package kernel

import (
	"context"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/duckbug"
)

// A Session is an empty DuckDB that reaches no file. It is for one goroutine.
// An error in one statement leaves it usable, if its class is Query.
type Session struct {
	child *child
}

type statement struct {
	SQL    string
	Args   []string
	Script bool
}

// Session lends a new session to use. It never waits behind tasks. Sessions
// are few, so use must not open another.
func (p *Pool) Session(ctx context.Context, use func(*Session) error) error {
	return p.inTurn(ctx, func(c *child) error {
		defer func() {
			if _, err := c.call(ctx, request{EndSession: true}, nil); err != nil {
				c.kill()
			}
		}()
		return use(&Session{c})
	})
}

// Query runs one statement, whose parameters ($1 or ?) are strings. It gives
// each value as it casts to VARCHAR, and NULL as the empty string.
func (s *Session) Query(ctx context.Context, sql string, args ...string) ([][]string, error) {
	rep, err := s.child.call(ctx, request{Statement: &statement{SQL: sql, Args: args}}, nil)
	if err != nil {
		return nil, err
	}
	return rep.Rows, nil
}

// Exec runs any number of statements.
func (s *Session) Exec(ctx context.Context, script string) error {
	_, err := s.child.call(ctx, request{Statement: &statement{SQL: script, Script: true}}, nil)
	return err
}

// Describe gives a query's columns.
func (s *Session) Describe(ctx context.Context, query string) ([]piece.Column, error) {
	return described(s.Query(ctx, "DESCRIBE "+query))
}

func (s *statement) onlyReads() bool {
	return !s.Script && strings.HasPrefix(s.SQL, "SELECT ")
}

func (w *worker) execute(s *statement, rep *reply) (err error) {
	if err := w.needSession(); err != nil {
		return err
	}
	defer func() { w.marked = w.marked || err != nil || !s.onlyReads() }()
	if s.Script {
		return w.session.Exec(s.SQL)
	}
	rep.Rows, err = w.session.Texts(s.SQL, s.Args...)
	return err
}

func (w *worker) needSession() error {
	if w.session != nil {
		return nil
	}
	return w.openSession()
}

func (w *worker) openSession() (err error) {
	w.session, err = w.openLocked()
	return err
}

// openLocked opens an instance for a user's SQL that reads no file.
func (w *worker) openLocked() (*duck.DB, error) {
	db, err := duck.Open(w.settings("") + disabling(strings.Join(duckbug.AllOptimizers(), ",")) + lockDown)
	if err == nil {
		duck.AllowPython(db, nil)
	}
	return db, err
}

// renewSession empties the instance for the next session, while nobody waits for it.
// Opening another takes 30 ms, which is more than most plans do.
func (w *worker) renewSession() {
	if w.session != nil && w.marked && w.session.Empty() != nil {
		w.session.Close()
		_ = w.openSession() // the next statement tries again, and reports
	}
	w.marked = false
}
