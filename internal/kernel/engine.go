package kernel

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/readsum"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/bloom"
	"braid/internal/kernel/duck"
)

// An engine is the locked instance that runs tasks. It lasts from task to task,
// as opening one costs more than a small task. SQL reaches only the jail, a
// folder that holds the present task's splits and is emptied after it.
type engine struct {
	db      *duck.DB
	jail    string
	jailed  []string
	reads   readLog
	filters []*bloom.Filter // of the present task
	keys    map[piece.ID]string
	memory  int64
	hidden  []string // from programs
	tasks   int
	// disabled lists those of DuckDB's optimizers that are off.
	disabled string
	zone     string // empty for UTC
}

func (w *worker) openEngine() (*engine, error) {
	jail := filepath.Join(w.dir, "jail")
	if err := os.MkdirAll(jail, 0o700); err != nil {
		return nil, err
	}
	db, err := duck.Open(w.settings(filepath.Join(w.dir, "spill")) + "SET allowed_directories = " + sqltext.List([]string{jail}) + "; SET parquet_metadata_cache = false")
	if err != nil {
		return nil, errorf(Crash, "%v", err)
	}
	e := &engine{db: db, jail: jail, memory: w.memory, keys: map[piece.ID]string{}}
	duck.AllowPython(db, w.python.bind)
	if err := errors.Join(db.WatchFiles(e.reads.note), db.Exec(storedHugeint+lockDown)); err != nil {
		db.Close()
		return nil, errorf(Crash, "set up DuckDB: %v", err)
	}
	return e, nil
}

// engineLife is how many tasks an engine runs. It bounds what it gathers from them: types and keys.
const engineLife = 5000

func (w *worker) withEngine(use func(*engine) error) (err error) {
	if w.engine != nil && w.engine.tasks >= engineLife {
		w.engine.db.Close()
		w.engine = nil
	}
	if w.engine == nil {
		if w.engine, err = w.openEngine(); err != nil {
			return err
		}
	}
	w.engine.tasks++
	err = use(w.engine)
	if problem := errors.Join(w.engine.emptyJail(), w.engine.closeFilters()); problem != nil {
		return errorf(Disk, "clean up after a task: %v", problem)
	}
	return w.engine.explain(err)
}

func (e *engine) run(t *Task, hidden []string) (Result, error) {
	if t.runsProgram() {
		e.hidden = hidden
		defer os.Remove(t.programRows())
	}
	if t.Stage != nil {
		if err := e.setTimeZone(t.Stage.TimeZone); err != nil {
			return Result{}, err
		}
	}
	switch {
	case t.Stage == nil:
	case t.Op == Map && t.Side >= 0 && t.Side < len(t.Stage.Sides):
		result, err := e.mapSide(t)
		result.Read = e.reads.end()
		return result, err
	case t.Op == Combine:
		return combiner{e, t}.combine()
	case t.Op == Reduce:
		return reducer{e, t}.reduce()
	case t.Op == Pack && len(t.Inputs) > 0:
		return packer{e, t}.pack()
	case t.Op == Unpack && len(t.Inputs) > 0:
		return packer{e, t}.unpack()
	case t.Op >= Outline && t.Op <= Rebuild && len(t.Inputs) > 0:
		return e.contest(t)
	}
	return Result{}, errorf(Query, "a task of op %d lacks its stage, its side (%d) or its input", t.Op, t.Side)
}

func (e *engine) setTimeZone(zone string) error {
	if zone == e.zone {
		return nil
	}
	if err := e.db.Exec("SET TimeZone = " + sqltext.Quote(cmp.Or(zone, "UTC"))); err != nil {
		return err
	}
	e.zone = zone
	return nil
}

// explain drops DuckDB's quotation of SQL that the user never wrote, and tells
// a bad split from a bad query.
func (e *engine) explain(err error) error {
	failure := classify(err)
	if failure == nil {
		return nil
	}
	failure.Text, _, _ = strings.Cut(failure.Text, "\n\nLINE ")
	if failure.Class == Query && strings.HasPrefix(failure.Text, "Invalid") && strings.Contains(failure.Text, e.jail) {
		failure.Class = Input
	}
	return failure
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
		readsum.Process.Load().Watch(cells[i], path)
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
