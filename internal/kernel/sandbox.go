package kernel

import (
	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// A Sandbox is a DuckDB that reaches no file, like a Function's own, but that keeps what is put
// in it for as long as its process lives. It is for a Function that needs much set up and changes
// little. Its errors have a Class, and it stays usable after one of class Query.
type Sandbox struct{ db *duck.DB }

// NewSandbox opens a sandbox, which the caller keeps in a variable of the child process.
func (db *Database) NewSandbox() (*Sandbox, error) {
	opened, err := db.worker.openLocked()
	return &Sandbox{opened}, err
}

// Query is Session.Query.
func (s *Sandbox) Query(sql string, args ...string) ([][]string, error) {
	rows, err := s.db.Texts(sql, args...)
	return rows, classified(err)
}

// Exec is Session.Exec.
func (s *Sandbox) Exec(script string) error { return classified(s.db.Exec(script)) }

// Describe gives a query's columns. It refuses several statements, which could leave something behind for the next caller.
func (s *Sandbox) Describe(query string) ([]piece.Column, error) {
	columns, err := described(s.db.Texts("DESCRIBE " + query))
	return columns, classified(err)
}

// ParameterTypes is duck.DB.ParameterTypes.
func (s *Sandbox) ParameterTypes(query string) (map[string]string, error) {
	types, err := s.db.ParameterTypes(query)
	return types, classified(err)
}

// Rows runs a query, and casts its columns, by position, from their own types to others, as Spool does. It
// stops once the rows take more than so many bytes, and then gives no block.
func (s *Sandbox) Rows(query string, columns, as []piece.Column, maxBytes int) (*lane.Block, error) {
	types, err := typesOf(s.db, as)
	if err != nil {
		return nil, classified(err)
	}
	block := lane.NewBlock(duck.Kinds(types...))
	query, nested := withNestedJSON(columns, as, inMicroseconds(columns, query))
	err = s.db.Stream(shaped(as, query), nil, types, block, func() error {
		if block.Size() > maxBytes {
			return lane.ErrTooWide
		}
		return nil
	})
	if block.Size() > maxBytes {
		return nil, nil
	}
	if err == nil {
		err = nested.mend(block, types)
	}
	return block, classified(err)
}
