package driver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/plan"
)

// sealsEvery is how often a waiting job looks at its tables. It asks only the
// nearest voter.
const sealsEvery = 500 * time.Millisecond

// pinned returns the job's input, once all that it waits for is there (rule 1).
func (a *attempt) pinned(ctx context.Context) ([]ledger.Table, error) {
	j, book, listed := a.record, a.term.Ledger, listings{}
	for from := book.Local(); j.State == ledger.Waiting; {
		tables, w, err := a.input(ctx, from, listed)
		var pinned ledger.Job
		if err == nil && w.why == "" {
			pinned, err = book.Pin(ctx, j.Attempt, j.Epoch, tables)
		}
		switch {
		case errors.Is(err, ledger.ErrChanged):
			from = book // the nearest voter may be behind
		case err != nil:
			return nil, err
		case w.why == "":
			j = pinned
		case !j.Deadline.IsZero() && time.Now().After(j.Deadline):
			return nil, refusal{errors.New("the deadline passed while " + w.why)}
		default:
			a.term.with(func() { a.waiting = w })
			from = book.Local()
			pause(ctx, sealsEvery)
		}
	}
	return book.Pinned(ctx, j.Pin...)
}

// input reads the job's tables, or says what it waits for: another job, a listing or a seal.
func (a *attempt) input(ctx context.Context, from *ledger.Ledger, listed listings) (tables []ledger.Table, w wait, err error) {
	if tables, w.why, err = a.readInput(ctx, from); err != nil || w.why != "" {
		return nil, wait{why: w.why, inTurn: true}, err
	}
	if w.why, err = listed.unlisted(ctx, a.term.Mesh, tables); err != nil || w.why != "" {
		return nil, w, err
	}
	w.why, err = unsealed(ctx, a.term.Pool, a.record.Spec, tables)
	return tables, w, err
}

// readInput reads the job's tables, or says which other job it must wait for.
func (a *attempt) readInput(ctx context.Context, from *ledger.Ledger) (tables []ledger.Table, missing string, err error) {
	for _, name := range a.record.Tables {
		var table ledger.Table
		if id, isOutput := a.record.Inputs[name]; isOutput {
			table, missing, err = a.readOutput(ctx, from, name, id)
		} else if table, err = from.Table(ctx, name); errors.Is(err, ledger.ErrNotFound) {
			err = refusal{fmt.Errorf("table %s has been dropped; load it again, then retry the job", name)}
		}
		if err != nil || missing != "" {
			return nil, missing, err
		}
		tables = append(tables, table)
	}
	return tables, "", nil
}

func (a *attempt) readOutput(ctx context.Context, from *ledger.Ledger, name string, id ledger.JobID) (table ledger.Table, missing string, err error) {
	j, err := from.Job(ctx, id)
	if err == nil && j.State.Ended() && j.State != ledger.Finished {
		j, err = a.term.Ledger.Job(ctx, id) // the nearest voter may not have heard of a retry
	}
	switch {
	case err != nil:
	case !j.State.Ended():
		return table, fmt.Sprintf("job %s (%s), whose output it reads, has not finished", id, name), nil
	case j.State != ledger.Finished:
		return table, "", refusal{fmt.Errorf("it reads the output of job %s (%s), which is %s; retry that job, then this one", id, name, j.State)}
	default:
		table, err = from.OutputTable(ctx, name, j, slices.DeleteFunc(slices.Clone(j.Output.Sites), a.term.Mesh.Reachable))
	}
	if errors.Is(err, ledger.ErrNotFound) {
		err = refusal{fmt.Errorf("the output of job %s (%s), which it reads, has been dropped; submit both again", id, name)}
	}
	return table, "", err
}

// unsealed says which seals a job must wait for, or is empty if it need not wait.
func unsealed(ctx context.Context, pool *kernel.Pool, spec ledger.Spec, tables []ledger.Table) (string, error) {
	var missing []string
	for _, table := range tables {
		if len(table.SealBy) > 0 && len(table.Columns) == 0 {
			return fmt.Sprintf("no site has loaded table %s yet", table.Name), nil
		}
	}
	for _, table := range tables {
		if len(table.SealBy) == 0 {
			continue
		}
		partitions, err := plan.Partitions(ctx, pool, Query(spec, tables), table.Name, table.SealBy, table.Begun())
		if err != nil {
			return "", err
		}
		for _, seal := range table.Unsealed(partitions) {
			missing = append(missing, fmt.Sprintf("site %s has not sealed %s of table %s", seal.Site, seal.Partition, table.Name))
		}
	}
	const named = 5
	if len(missing) > named {
		missing = append(missing[:named], fmt.Sprintf("and %d more seals are missing", len(missing)-named))
	}
	return strings.Join(missing, "; "), nil
}
