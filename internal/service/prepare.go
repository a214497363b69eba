package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"braid/internal/driver"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/plan"
	"braid/internal/plan/syntax"
)

// The columns of an unfinished job come from planning it, and so the jobs that
// it reads. Beyond this many, a query is checked only when it starts.
const maxForesight = 16

// A prepared query has been checked against its tables.
type prepared struct {
	warnings []string // of the jobs whose outputs it reads
	names    []string
	tables   []ledger.Table
	inputs   map[string]ledger.JobID // the names that are jobs
	// plan is nil if the columns of some table are not known yet.
	plan *plan.Plan
}

// A preparer checks one query. Each job that it plans ahead uses up foresight.
type preparer struct {
	*Service
	from      *ledger.Ledger
	foresight int
}

func (s *Service) prepare(ctx context.Context, spec ledger.Spec) (prepared, error) {
	if len(spec.SQL) > maxSQL {
		return prepared{}, invalid("the SQL has %d bytes, and the limit is %d; load long lists as a table", len(spec.SQL), maxSQL)
	}
	query, err := (&preparer{s, s.Ledger.Local(), maxForesight}).prepare(ctx, spec)
	// A column may be newer than the nearest voter.
	if isRefusal(err) && len(query.tables) > 0 && !errors.As(err, new(*plan.Breakdown)) {
		return (&preparer{s, s.Ledger, maxForesight}).prepare(ctx, spec)
	}
	return query, err
}

func (p *preparer) prepare(ctx context.Context, spec ledger.Spec) (query prepared, err error) {
	if query.names, err = plan.Tables(ctx, p.Pool, spec.SQL); err != nil {
		return query, err
	}
	query.inputs = map[string]ledger.JobID{}
	for _, name := range query.names {
		if id, given := spec.Inputs[name]; given && id == "" {
			return query, &plan.Refusal{Reason: fmt.Sprintf("it reads %s, which was not submitted", name)}
		}
		table, j, err := p.resolve(ctx, name, spec.Inputs[name])
		if err == nil && j.ID != "" {
			query.inputs[name], query.warnings = j.ID, append(query.warnings, j.Warnings...)
			table, err = p.foresee(ctx, name, j)
		}
		if err != nil {
			return query, err
		}
		query.tables = append(query.tables, table)
	}
	loaded := slices.DeleteFunc(slices.Clone(query.names), func(name string) bool { return query.inputs[name] != "" })
	if err := refuseAmbiguous(ctx, p.from, loaded); err != nil {
		return query, err
	}
	if slices.ContainsFunc(query.tables, func(t ledger.Table) bool { return len(t.Columns) == 0 }) {
		return query, nil
	}
	query.plan, err = plan.Make(ctx, p.Pool, driver.Query(spec, query.tables))
	return query, err
}

// resolve finds what a name in a query means: the job that was given for it, or
// else a table, or else the newest job of that name.
func (p *preparer) resolve(ctx context.Context, name string, given ledger.JobID) (table ledger.Table, j ledger.Job, err error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	if given == "" {
		table, err = p.from.Table(ctx, name)
		if err == nil && len(table.Columns) == 0 && !needsSeals(table) {
			err = &plan.Refusal{Reason: fmt.Sprintf("table %s is declared, but no site has loaded it", name)}
		}
		if !errors.Is(err, ledger.ErrNotFound) {
			return table, j, err
		}
	}
	j, err = p.findWhere(ctx, cmp.Or(string(given), name), func(other string) bool { return syntax.Fold(other) == name })
	if errors.Is(err, ledger.ErrNotFound) {
		err = &plan.Refusal{Reason: fmt.Sprintf("Catalog Error: Table with name %s does not exist! `braid tables` lists those that do", name)}
	}
	return table, j, err
}

// foresee gives a job's output as a table: as it is, or with the columns that it will have.
func (p *preparer) foresee(ctx context.Context, name string, j ledger.Job) (ledger.Table, error) {
	table := ledger.Table{Name: name}
	switch j.Life(j.Attempt) {
	case ledger.Kept:
		ctx, cancel := patiently(ctx)
		defer cancel()
		return p.from.OutputTable(ctx, name, j, nil)
	case ledger.Dead:
		return table, &plan.Refusal{Reason: fmt.Sprintf("%s is job %s, which has no output (%s); run it again first", name, j.ID, cmp.Or(j.Output.Dropped, string(j.State)))}
	}
	if j.Program != (ledger.Blob{}) {
		table.Columns = kernel.ProgramColumns()
		return table, nil
	}
	if p.foresight--; p.foresight < 0 {
		return table, nil
	}
	earlier, err := p.prepare(ctx, j.Spec)
	if isRefusal(err) {
		return table, nil // its own driver will judge it
	} else if earlier.plan != nil {
		table.Columns = ledger.AsStored(earlier.plan.Columns)
	}
	return table, err
}
