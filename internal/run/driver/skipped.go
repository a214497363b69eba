package driver

// This file keeps a job that reads its own last output from passing over a night. A command that reached no node, or that never ran,
// leaves no record. But its rows are there: they lie after the dates that the last run asked for, and before those that this one asks for.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"braid/internal/base/period"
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
		if s.steps = append(s.steps, append(between, s.runs[i])); last.ID != "" {
			s.runs = append(s.runs, last)
		}
	}
	return s.steps[i], nil
}

// skips names the last date with rows before those that a step asks for, if earlier steps of that name have asked for older ones and not for it.
// The search ends at a step that may read tonight's rows too, since that shows nothing of which dates it took.
func (s *succession) skips(ctx context.Context, now run, table tabledb.Table) (skipped string, _ error) {
	dates := datesWithRows(table)
	if len(dates) < 2 || now.spec.Name == "" {
		return "", nil
	}
	asked, err := now.passes(ctx, s.pool, table.Name, dates)
	first := slices.Index(asked, true)
	if err != nil || first < 1 {
		return "", err
	}
	for i := 1; i <= mostEarlier; i++ {
		steps, err := s.stepsOf(ctx, i)
		if err != nil {
			return "", err
		}
		k := slices.IndexFunc(steps, func(old ledger.Job) bool {
			return old.IsNamed(now.spec.Name) && slices.Contains(old.Tables, syntax.Fold(table.Name))
		})
		if k < 0 {
			continue
		}
		switch asked, err = (run{steps[k].Spec, now.tables}).passes(ctx, s.pool, table.Name, dates); {
		case err != nil:
			return "", err
		case asked[first]:
			return skipped, nil
		case asked[first-1]:
			return "", nil
		case slices.Contains(asked[:first], true):
			skipped = dates[first-1].Name
		}
	}
	return skipped, nil
}

// passes says which of some dates a run may read. One whose query does not fit the tables may read any.
func (r run) passes(ctx context.Context, pool *kernel.Pool, table string, dates []period.Period) (asked []bool, _ error) {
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

// datesWithRows lists a table's, the earliest first.
func datesWithRows(table tabledb.Table) (dates []period.Period) {
	seen := map[string]bool{}
	for _, load := range table.Loads {
		for _, partition := range load.Partitions {
			if date, dated := period.Parse(partition.Name); dated && partition.HasTrueRows() && !seen[date.Name] {
				dates, seen[date.Name] = append(dates, date), true
			}
		}
	}
	slices.SortFunc(dates, func(a, b period.Period) int { return a.Start.Compare(b.Start) })
	return dates
}
