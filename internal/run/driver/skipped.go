package driver

// This file keeps a job that reads its own last output from passing over a night. A command that reached no node, or that never ran,
// leaves no record. But its rows are there: they lie after the dates that the last run asked for, and before those that this one asks for.

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
	"braid/internal/plan/syntax"
)

// mostEarlier bounds the search for the run that took a date. That is the last run, unless nights were made up out of order.
const mostEarlier = 32

// A succession is a job that is about to be pinned, and the earlier runs that its output will be made from.
type succession struct {
	pool *kernel.Pool
	from *ledger.Ledger
	// runs has the job first. It grows as far back as a search goes.
	runs []ledger.Job
	// steps has, for each run, itself and the jobs that went into it since the run before, such as those of its folder.
	steps [][]ledger.Job
}

// refuseSkippedNight looks at each dated table of the job, and of its other steps.
func refuseSkippedNight(ctx context.Context, pool *kernel.Pool, from *ledger.Ledger, j ledger.Job, tables []tabledb.Table) error {
	if j.BuildsOn() == "" || j.AnyDates {
		return nil
	}
	s := &succession{pool: pool, from: from, runs: []ledger.Job{j}}
	steps, err := s.stepsOf(ctx, 0)
	if err != nil {
		return err
	}
	for _, step := range steps {
		now := run{step.Spec, tables}
		if step.ID != j.ID {
			if now.tables, err = asTheyAreNow(ctx, from, step); errors.Is(err, core.ErrNotFound) {
				continue
			} else if err != nil {
				return err
			}
		}
		for _, table := range now.tables {
			if skipped, err := s.skips(ctx, now, table); err != nil {
				return err
			} else if skipped != "" {
				return refusal{fmt.Errorf("it reads its own last output, and would pass over %s of table %s, which no run has asked for\n"+
					"go back to the last run with `braid submit --name %s 'FROM \"%s\"'`, and submit each missing night and this one under a new request id; "+
					"if the query is meant to leave dates out, give --any-dates then", skipped, table.Name, j.Name, j.BuildsOn())}
			}
		}
	}
	return nil
}

// stepsOf must be asked for the runs in order. It gives nothing for one before the first that the job history has.
func (s *succession) stepsOf(ctx context.Context, i int) ([]ledger.Job, error) {
	if i >= len(s.runs) {
		return nil, nil
	}
	if i == len(s.steps) {
		last, between, err := lastRunOf(ctx, s.from, s.runs[i])
		if err != nil {
			return nil, err
		}
		steps := append(between, s.runs[i])
		for _, step := range steps {
			writers, err := writersOf(ctx, s.from, step, last.Seq)
			if err != nil {
				return nil, err
			}
			steps = append(steps, writers...)
		}
		if s.steps = append(s.steps, steps); last.ID != "" {
			s.runs = append(s.runs, last)
		}
	}
	return s.steps[i], nil
}

// writersOf gives the statements of a job's folder that have written to a table which it reads, since an earlier job.
func writersOf(ctx context.Context, from *ledger.Ledger, j ledger.Job, since int64) (writers []ledger.Job, _ error) {
	if j.Deferral == nil {
		return nil, nil
	}
	for _, id := range j.Deferral.After {
		other, err := from.Job(ctx, id)
		if err != nil && !errors.Is(err, core.ErrNotFound) {
			return nil, err
		} else if other.Writes != nil && other.Seq > since && j.Inputs[other.Target()] == other.Writes.Table {
			writers = append(writers, other)
		}
	}
	return writers, nil
}

// isSameStep knows a query by its name, and a statement by its table and its file.
func isSameStep(a, b ledger.Spec) bool {
	table, isStatement := a.TableKey()
	if other, _ := b.TableKey(); !isStatement || table != other {
		return a.Name != "" && b.IsNamed(a.Name)
	}
	return a.Writes == nil && b.Writes == nil || a.Deferral != nil && b.Deferral != nil && a.Deferral.Label == b.Deferral.Label
}

// An earlierStep is what one step of an earlier run did with a table.
type earlierStep struct {
	ledger.Job
	// asked goes with the dates of a calendar.
	asked []bool
}

// earlier gives the same step of the runs before, from the last back.
func (s *succession) earlier(ctx context.Context, now run, table string, dates calendar) iter.Seq2[earlierStep, error] {
	return func(yield func(earlierStep, error) bool) {
		for i := 1; i <= mostEarlier; i++ {
			steps, err := s.stepsOf(ctx, i)
			k := slices.IndexFunc(steps, func(old ledger.Job) bool {
				return isSameStep(now.spec, old.Spec) && slices.Contains(old.Tables, syntax.Fold(table))
			})
			var step earlierStep
			if k >= 0 {
				step.Job = steps[k]
				step.asked, err = run{step.Spec, now.tables}.passes(ctx, s.pool, table, dates)
			}
			if (k >= 0 || err != nil) && !yield(step, err) {
				return
			}
		}
	}
}

// skips names a date with rows before those that a step asks for, if its earlier runs have asked for older ones and not for it.
//
// Each night looks at the date before its own, and at those whose rows came only after the run that took that date. So every date is
// looked at once. The search ends at a step that may read tonight's rows too, since that shows nothing of which dates it took.
func (s *succession) skips(ctx context.Context, now run, table tabledb.Table) (string, error) {
	dates, err := calendarOf(ctx, s.from, table)
	if _, isStatement := now.spec.TableKey(); len(dates) == 0 || now.spec.Name == "" && !isStatement {
		return "", err
	}
	asked, err := now.passes(ctx, s.pool, table.Name, dates)
	if err != nil {
		return "", err
	}
	search := dates.searchBefore(asked)
	if search.isOver() {
		return "", nil
	}
	for step, err := range s.earlier(ctx, now, table.Name, dates) {
		if err != nil {
			return "", err
		}
		if search.weigh(step.asked, versionPinned(step.Job, table.Name), step.AnyDates); search.isOver() {
			break
		}
	}
	return search.skipped(), nil
}

// versionPinned is positive, though a pin has a SQL table's as a negative number.
func versionPinned(j ledger.Job, table string) int64 {
	for _, pin := range j.Pin {
		if syntax.Fold(pin.Table) == syntax.Fold(table) {
			return max(pin.Version, -pin.Version)
		}
	}
	return math.MaxInt64
}

// passes says which of some dates a run may read. One whose query does not fit the tables may read any.
func (r run) passes(ctx context.Context, pool *kernel.Pool, table string, dates calendar) (asked []bool, _ error) {
	question := plan.PartitionQuestion{Table: table}
	for _, date := range dates {
		question.Partitions = append(question.Partitions, date.Name)
	}
	answers, err := plan.Partitions(ctx, pool, Query(r.spec, r.tables), []plan.PartitionQuestion{question})
	if errors.As(err, new(*plan.Refusal)) {
		return slices.Repeat([]bool{true}, len(dates)), nil
	} else if err != nil {
		return nil, err
	}
	passed := passedByAny(answers[0])
	for _, date := range dates {
		_, found := slices.BinarySearch(passed, date.Name)
		asked = append(asked, found)
	}
	return asked, nil
}

// asTheyAreNow reads a finished job's tables by their names, since the versions that it pinned may be gone.
func asTheyAreNow(ctx context.Context, from *ledger.Ledger, j ledger.Job) (tables []tabledb.Table, err error) {
	for _, pin := range j.Pin {
		var table tabledb.Table
		if pin.Reading == nil {
			table, err = from.Table(ctx, pin.Table)
		} else {
			table, err = from.PinnedBy(ctx, j.Attempt, pin)
		}
		if err != nil {
			return nil, err
		}
		tables = append(tables, table)
	}
	return tables, nil
}
