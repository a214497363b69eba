package plan

import (
	"context"
	"errors"
	"fmt"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel"
	"braid/internal/plan/syntax"
)

// A Breakdown is the Refusal of a query on which the planner crashed, or passed
// its limit of CPU time or memory.
type Breakdown struct{ Refusal }

func (b *Breakdown) Unwrap() error { return &b.Refusal }

// contained makes a step of planning run in a child process, so that whatever a query
// makes it do can cost only that query. It may only initialize a package's variable.
// Any error of the step reaches the caller as a *Refusal.
func contained[In, Out any](name string, step func(*duck, In) (Out, error)) func(context.Context, *kernel.Pool, In) (Out, error) {
	f := kernel.Define(name, func(db *kernel.Database, in In) (Out, error) {
		d := &duck{db: db}
		out, err := step(d, in)
		if d.trouble == nil && err != nil {
			return out, &kernel.Error{Class: kernel.Query, Text: err.Error()}
		}
		return out, d.trouble
	})
	return func(ctx context.Context, pool *kernel.Pool, in In) (Out, error) {
		out, err := f.Call(ctx, pool, in)
		if b, broke := errors.AsType[*kernel.Breakdown](err); broke {
			return out, &Breakdown{Refusal{Reason: fmt.Sprintf("the planner %s on this query; simplify the query, or divide it into several jobs. "+
				"If it is a simple one, please report it as a bug in braid", b.How)}}
		} else if kernel.ClassOf(err) == kernel.Query {
			return out, &Refusal{Reason: err.Error()}
		}
		return out, err
	}
}

// memoBytes bounds the memo. A night's different queries fit many times over.
const memoBytes = 16 << 20

// memo keeps DuckDB's answers, in a child that plans one query at a time. All that the
// planner asks has one answer for ever, so a plan that is made again in mid-job asks little.
var memo struct {
	answers map[piece.ID][][]string
	bytes   int
}

// A duck answers the planner's questions.
type duck struct {
	db   *kernel.Database
	zone string // empty for UTC
	// trouble is the first error that was not the SQL's fault. Once it is set no
	// plan counts, since a lesser one may have been made for want of an answer.
	trouble error
}

// setTimeZone has DuckDB fold constants as the job's tasks will. It lasts for this call only.
func (d *duck) setTimeZone(zone string) error {
	if d.zone = zone; zone == "" {
		return nil
	}
	err := d.db.Exec("SET TimeZone = " + sqltext.Quote(zone))
	if err != nil && kernel.ClassOf(err) != kernel.Query {
		d.trouble = err
	}
	return err
}

func (d *duck) ask(sql string, args ...string) ([][]string, error) {
	return d.askAfter("", sql, args...)
}

// askOver asks with an empty stand-in for each of some tables.
func (d *duck) askOver(tables []Table) syntax.Ask {
	return func(sql string, args ...string) ([][]string, error) {
		return d.askAfter(emptyViews(tables)+emptyRejects(tables, sql), sql, args...)
	}
}

// askAfter asks a question that needs a script to have run first.
func (d *duck) askAfter(script, sql string, args ...string) ([][]string, error) {
	return d.recall(piece.Name(script, sql, args, d.zone), func() ([][]string, error) {
		if script != "" {
			if err := d.db.Exec(script); err != nil {
				return nil, err
			}
		}
		return d.db.Query(sql, args...)
	})
}

// keySQL gives the SQL for a row's key, or nothing if DuckDB could not say.
func (d *duck) keySQL(side piece.Side) string {
	rows, err := d.recall(piece.Name(side.Key, side.Columns), func() ([][]string, error) {
		sql, err := d.db.KeySQL(side)
		return [][]string{{sql}}, err
	})
	if err != nil {
		return ""
	}
	return rows[0][0]
}

// folds reports whether tasks combine a side by its Folds.
func (d *duck) folds(side piece.Side) bool {
	rows, err := d.recall(piece.Name(side.Key, side.Columns, side.Folds), func() ([][]string, error) {
		folds, err := d.db.Folds(side)
		return [][]string{{fmt.Sprint(folds)}}, err
	})
	return err == nil && rows[0][0] == "true"
}

func (d *duck) recall(question piece.ID, find func() ([][]string, error)) ([][]string, error) {
	if rows, known := memo.answers[question]; known {
		return rows, nil
	}
	if d.trouble != nil {
		return nil, d.trouble
	}
	rows, err := find()
	switch {
	case err == nil:
		remember(question, rows)
	case kernel.ClassOf(err) != kernel.Query:
		d.trouble = err
	}
	return rows, err
}

func remember(question piece.ID, rows [][]string) {
	if memo.answers == nil || memo.bytes > memoBytes {
		memo.answers, memo.bytes = map[piece.ID][][]string{}, 0
	}
	memo.answers[question] = rows
	memo.bytes += 64
	for _, row := range rows {
		for _, cell := range row {
			memo.bytes += len(cell) + 32
		}
	}
}
