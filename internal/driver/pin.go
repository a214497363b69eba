package driver

import (
	"context"
	"errors"
	"fmt"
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
	j, book := a.record, a.term.Ledger
	for from := book.Local(); j.State == ledger.Waiting; {
		tables, err := readTables(ctx, from, j.Tables)
		if err != nil {
			return nil, err
		}
		missing, err := unsealed(ctx, a.term.Pool, j.Spec, tables)
		if err != nil {
			return nil, err
		}
		if missing != "" {
			if !j.Deadline.IsZero() && time.Now().After(j.Deadline) {
				return nil, refusal{errors.New("the deadline passed while " + missing)}
			}
			a.term.with(func() { a.waiting = missing })
			from = book.Local()
			pause(ctx, sealsEvery)
			continue
		}
		pinned, err := book.Pin(ctx, j.Attempt, j.Epoch, tables)
		if errors.Is(err, ledger.ErrChanged) {
			from = book
			continue
		} else if err != nil {
			return nil, err
		}
		j = pinned
	}
	return book.Pinned(ctx, j.Pin...)
}

func readTables(ctx context.Context, from *ledger.Ledger, names []string) (tables []ledger.Table, err error) {
	for _, name := range names {
		table, err := from.Table(ctx, name)
		if errors.Is(err, ledger.ErrNotFound) {
			return nil, refusal{fmt.Errorf("table %s has been dropped; load it again, then retry the job", name)}
		} else if err != nil {
			return nil, err
		}
		tables = append(tables, table)
	}
	return tables, nil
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
		p, err := plan.Make(ctx, pool, Query(spec, tables))
		if err != nil {
			return "", err
		}
		partitions, err := plan.Partitions(ctx, pool, p, table.Name, table.SealBy, table.Begun())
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
