package plan

import (
	"context"
	"errors"
	"sync"

	"braid/internal/kernel"
	"braid/internal/piece"
)

// memoBytes bounds the memo. A night's different queries fit many times over.
const memoBytes = 16 << 20

// memo keeps DuckDB's answers. All that the planner asks has one answer for
// ever, so a plan that is made again seldom needs a session.
var memo struct {
	sync.Mutex
	answers map[piece.ID][][]string
	bytes   int
}

var errNotInMemo = errors.New("not in the memo")

// A duck answers the planner's questions.
type duck struct {
	ctx     context.Context
	session *kernel.Session // nil while the memo is tried alone
	// trouble is the first error that was not the SQL's fault. Once it is set no
	// plan counts, since a lesser one may have been made for want of an answer.
	trouble error
}

// consult runs work on the memo alone, and again with a session if it must.
func consult(ctx context.Context, pool *kernel.Pool, work func(*duck) error) error {
	try := func(session *kernel.Session) error {
		d := &duck{ctx: ctx, session: session}
		err := work(d)
		if d.trouble != nil {
			return d.trouble
		}
		return err
	}
	if err := try(nil); !errors.Is(err, errNotInMemo) {
		return err
	}
	return pool.Session(ctx, try)
}

func (d *duck) ask(sql string, args ...string) ([][]string, error) {
	return d.askAfter("", sql, args...)
}

// askAfter asks a question that needs a script to have run first.
func (d *duck) askAfter(script, sql string, args ...string) ([][]string, error) {
	return d.recall(piece.Name(script, sql, args), func() ([][]string, error) {
		if script != "" {
			if err := d.session.Exec(d.ctx, script); err != nil {
				return nil, err
			}
		}
		return d.session.Query(d.ctx, sql, args...)
	})
}

// keySQL gives the SQL for a row's key, or nothing if DuckDB could not say.
func (d *duck) keySQL(side piece.Side) string {
	rows, err := d.recall(piece.Name(side.Key, side.Columns), func() ([][]string, error) {
		sql, err := d.session.KeySQL(d.ctx, side)
		return [][]string{{sql}}, err
	})
	if err != nil {
		return ""
	}
	return rows[0][0]
}

func (d *duck) recall(question piece.ID, find func() ([][]string, error)) ([][]string, error) {
	memo.Lock()
	rows, known := memo.answers[question]
	memo.Unlock()
	switch {
	case known:
		return rows, nil
	case d.trouble == nil && d.session == nil:
		d.trouble = errNotInMemo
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
	memo.Lock()
	defer memo.Unlock()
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
