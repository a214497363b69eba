package kernel

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
	"braid/internal/piece"
)

// An engine is the locked instance that runs tasks. It lasts from task to task,
// as opening one costs more than a small task. SQL reaches only the jail, a
// folder that holds the present task's splits and is emptied after it.
type engine struct {
	db     *duck.DB
	jail   string
	jailed []string
	keys   map[piece.ID]string
	memory int64
	hidden []string // from programs
	tasks  int
}

func (w *worker) openEngine() (*engine, error) {
	jail := filepath.Join(w.dir, "jail")
	if err := os.MkdirAll(jail, 0o700); err != nil {
		return nil, err
	}
	db, err := duck.Open(w.settings(filepath.Join(w.dir, "spill")) +
		"SET allowed_directories = " + duck.List([]string{jail}) + ";" + lockDown)
	if err != nil {
		return nil, errorf(Crash, "%v", err)
	}
	return &engine{db: db, jail: jail, memory: w.memory, keys: map[piece.ID]string{}}, nil
}

// cell names a new file in the jail.
func (e *engine) cell() string {
	path := filepath.Join(e.jail, fmt.Sprint(len(e.jailed), ".parquet"))
	e.jailed = append(e.jailed, path)
	return path
}

// admit puts files in the jail.
func (e *engine) admit(paths []string) ([]string, error) {
	cells := make([]string, len(paths))
	for i, path := range paths {
		cells[i] = e.cell()
		if err := linkOrCopy(path, cells[i]); err != nil {
			return nil, err
		}
	}
	return cells, nil
}

func (e *engine) emptyJail() (err error) {
	for _, path := range e.jailed {
		if problem := os.Remove(path); !errors.Is(problem, os.ErrNotExist) {
			err = errors.Join(err, problem)
		}
	}
	e.jailed = nil
	return err
}

func linkOrCopy(from, to string) error {
	if os.Link(from, to) == nil {
		return nil
	}
	source, err := os.Open(from)
	if err != nil {
		return errorf(Input, "%v", err)
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}

func typesOf(db *duck.DB, columns []piece.Column) ([]*duck.Type, error) {
	names := make([]string, len(columns))
	for i, c := range columns {
		names[i], _ = splitType(c.Type)
	}
	return db.Types(names)
}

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
	s.define(name, named(columns, duck.Scan(len(s.sources))))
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
		if err := s.defineParts(piece.WholeView(stage), paths[stage]); err != nil {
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

func openAll(paths []string) (files []*lane.File, err error) {
	files = make([]*lane.File, len(paths))
	for i, path := range paths {
		if files[i], err = lane.Open(path); err != nil {
			return nil, errorf(Input, "%v", err)
		}
	}
	return files, nil
}

func blocksOf(files []*lane.File, side int) (blocks []lane.Extent) {
	for _, file := range files {
		for _, block := range file.Blocks {
			if block.Tag == side {
				blocks = append(blocks, block)
			}
		}
	}
	return blocks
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
