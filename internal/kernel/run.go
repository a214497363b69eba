package kernel

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
	"braid/internal/piece"
)

const (
	// A block is large enough to code well, and small enough that a few of them
	// are nothing beside the memory limit.
	blockRows  = 1 << 16
	blockBytes = 8 << 20
	// engineLife bounds what an engine gathers from tasks: types and key terms.
	engineLife = 5000
)

// Run waits for a slot and does the task. Cancelling kills its child.
func (p *Pool) Run(ctx context.Context, task Task) (Result, error) {
	if task.Stage != nil && task.Stage.Program != nil && !p.config.Programs {
		return Result{}, errorf(Query, "this node runs no programs; an operator can allow them in each node's configuration")
	}
	rep, err := p.ask(ctx, request{Task: &task, Hidden: p.config.Hidden}, nil)
	if err != nil {
		return Result{}, err
	}
	return rep.Result, nil
}

func (p *Pool) ask(ctx context.Context, req request, each func(*reply) error) (rep *reply, err error) {
	err = p.with(ctx, p.slots, func(c *child) error {
		rep, err = c.call(ctx, req, each)
		return err
	})
	return rep, err
}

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
	if problem := w.engine.emptyJail(); problem != nil {
		return errorf(Disk, "clean up after a task: %v", problem)
	}
	return w.engine.explain(err)
}

func (e *engine) run(t *Task, hidden []string) (Result, error) {
	if t.Stage != nil && t.Stage.Program != nil {
		e.hidden = hidden
		defer os.Remove(t.programRows())
	}
	switch {
	case t.Stage == nil:
	case t.Op == Map && t.Side >= 0 && t.Side < len(t.Stage.Sides):
		return e.mapSide(t)
	case t.Op == Combine:
		return e.combine(t)
	case t.Op == Reduce:
		return e.reduce(t)
	case t.Op == Pack && len(t.Inputs) > 0:
		return e.pack(t)
	case t.Op == Unpack && len(t.Inputs) > 0:
		return e.unpack(t)
	}
	return Result{}, errorf(Query, "a task of op %d lacks its stage, its side (%d) or its input", t.Op, t.Side)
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

func (t *Task) output(i int) string { return filepath.Join(t.Dir, fmt.Sprint(i, ".rows")) }

func (t *Task) part() string { return filepath.Join(t.Dir, "part.parquet") }

func isFull(b *lane.Block) bool { return b.Rows >= blockRows || b.Size() >= blockBytes }

// counted marks the lanes that go into a fingerprint.
func counted(columns []piece.Column, types []*duck.Type) (counts []bool) {
	for i, c := range columns {
		counts = append(counts, slices.Repeat([]bool{!c.Loose}, len(duck.Kinds(types[i])))...)
	}
	return counts
}

// keyed is a side's columns and then its key, which takes two lanes: a flag
// that is never set, and the bytes.
type keyed struct {
	key   string // SQL
	types []*duck.Type
	block *lane.Block
}

func (e *engine) newKeyed(side *piece.Side) (k keyed, err error) {
	if k.key, err = e.keySQL(side); err != nil {
		return k, err
	}
	k.types, err = typesOf(e.db, append(slices.Clip(side.Columns), piece.Column{Type: "BLOB"}))
	k.block = lane.NewBlock(duck.Kinds(k.types...))
	return k, err
}

func keysOf(b *lane.Block) *lane.Lane { return &b.Lanes[len(b.Lanes)-1] }

func withoutKeys(b *lane.Block) *lane.Block { return lane.NewBlock(b.Kinds()[:len(b.Lanes)-2]) }

func newFiles(t *Task) []*lane.Writer {
	files := make([]*lane.Writer, len(t.Bounds)+1)
	for g := range files {
		files[g] = lane.NewWriter(t.output(g), nil)
	}
	return files
}

func closeAll(files []*lane.Writer) (result Result, err error) {
	for _, file := range files {
		if err := file.Close(); err != nil {
			return Result{}, err
		}
		result.Outputs = append(result.Outputs, Output{Path: file.Path, Rows: file.Rows})
	}
	return result, nil
}
