package kernel

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/bloom"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// A scope is the views that one statement reads.
type scope struct {
	engine  *engine
	views   []string
	sources []*duck.Source
}

func (s *scope) define(name, query string) {
	s.views = append(s.views, name+" AS NOT MATERIALIZED ("+query+")")
}

// defineRows makes a view of some blocks.
func (s *scope) defineRows(name string, columns []piece.Column, blocks []lane.Extent) error {
	types, err := typesOf(s.engine.db, columns)
	if err != nil {
		return err
	}
	names := join(columns, func(_ int, c piece.Column) string { return sqltext.Name(c.Name) })
	s.define(name, "FROM "+duck.Scan(len(s.sources))+" AS source("+names+")") // casts would add a third to the time for parsing
	s.sources = append(s.sources, newSource(types, blocks))
	return nil
}

// defineParts makes a view of an earlier stage's parts, which name their columns.
func (s *scope) defineParts(name string, paths []string) error {
	files, err := openAll(paths)
	if err != nil {
		return err
	}
	var columns []piece.Column
	if len(files) == 0 || json.Unmarshal(files[0].Label, &columns) != nil {
		return errorf(Input, "read %s: %v are not parts of a stage", name, paths)
	}
	return s.defineRows(name, columns, blocksOf(files, 0))
}

func (s *scope) defineWholes(stages []piece.ID, paths map[piece.ID][]string) error {
	for _, stage := range stages {
		define, parts := s.defineParts, paths[stage]
		if len(parts) > 0 && bloom.IsPart(parts[0]) {
			define = s.engine.openFilter
		}
		if err := define(piece.WholeView(stage), parts); err != nil {
			return err
		}
	}
	return nil
}

// stream runs a query over the views. See duck.DB.Stream.
func (s *scope) stream(query string, types []*duck.Type, into *lane.Block, each func() error) error {
	if len(s.views) > 0 {
		query = "WITH " + strings.Join(s.views, ", ") + " " + query
	}
	if err := s.engine.setOptimizers(query); err != nil {
		return err
	}
	return s.engine.db.Stream(query, s.sources, types, into, each)
}

// fill streams a query into the block, and calls flush when it is full and at the end.
func (s *scope) fill(query string, types []*duck.Type, block *lane.Block, flush func() error) error {
	err := s.stream(query, types, block, func() error {
		if isFull(block) {
			return flush()
		}
		return nil
	})
	if err != nil {
		return err
	}
	return flush()
}

// rows gives those of a query.
func (s *scope) rows(query string, types []*duck.Type) rowGiver {
	return func(add func(*lane.Block) error) error {
		block := lane.NewBlock(duck.Kinds(types...))
		return s.stream(query, types, block, func() error {
			defer block.Reset()
			return add(block)
		})
	}
}

func newSource(types []*duck.Type, blocks []lane.Extent) *duck.Source {
	kinds := duck.Kinds(types...)
	source := &duck.Source{Types: types}
	for _, block := range blocks {
		source.Rows += int64(block.Rows)
	}
	source.Open = func(wanted []bool) func() (*lane.Block, error) {
		reader, rest := lane.Reader{Wanted: wanted}, blocks
		return func() (*lane.Block, error) {
			if len(rest) == 0 {
				return nil, nil
			}
			b, err := reader.Read(rest[0])
			if rest = rest[1:]; err == nil && !slices.Equal(b.Kinds()[:len(kinds)], kinds) {
				err = fmt.Errorf("%w: they have other columns than their stage", lane.ErrCorrupt)
			}
			return b, err
		}
	}
	return source
}

func typesOf(db *duck.DB, columns []piece.Column) ([]*duck.Type, error) {
	names := make([]string, len(columns))
	for i, c := range columns {
		names[i] = c.Type
	}
	return db.Types(names)
}
