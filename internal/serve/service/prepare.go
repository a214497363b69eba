package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/plan"
	"braid/internal/plan/syntax"
	"braid/internal/run/driver"
)

// The columns of an unfinished job come from planning it, and so the jobs that
// it reads. Beyond this many, a query is checked only when it starts.
const maxForesight = 16

// A prepared query has been checked against its tables.
type prepared struct {
	warnings []string // of the jobs whose outputs it reads
	names    []string
	tables   []tabledb.Table
	inputs   map[string]tabledb.JobID // the names that are jobs
	// needsGate says that one of those has something for the driver to weigh before the pin: warnings, or a copy to avoid.
	needsGate bool
	// outstanding is the Spec.Outstanding of a job that reads its own last output.
	outstanding []string
	// plan is nil if the columns of some table are not known yet.
	plan *plan.Plan
}

// into gives a spec what its query reads.
func (query prepared) into(spec ledger.Spec) ledger.Spec {
	spec.Tables, spec.Inputs = query.names, query.inputs
	return spec
}

// A preparer checks one query. Each job that it plans ahead uses up foresight.
type preparer struct {
	*Service
	from      *ledger.Ledger
	foresight int
	describes bool // as in dml.Request
}

// prepare checks a job's query. A new job's spec is given what the query's names stand for, and one that has been recorded keeps that.
func (s *Service) prepare(ctx context.Context, spec *ledger.Spec, isNew bool) (prepared, error) {
	return withPreparer(ctx, s, s.Ledger.Local(), spec, func(p *preparer) (prepared, error) {
		if isNew {
			if err := expandStatement(ctx, p, spec); err != nil {
				return prepared{}, err
			}
		}
		query, err := p.prepare(ctx, *spec)
		if err == nil && isNew {
			err = p.checkExpectedView(ctx, *spec)
		}
		return query, err
	})
}

// withPreparer takes a step by what the nearest voter knows. If the step is refused it is taken again by
// what the leader knows, since a column or a definition may be newer than that voter.
func withPreparer(ctx context.Context, s *Service, nearest *ledger.Ledger, spec *ledger.Spec, step func(*preparer) (prepared, error)) (prepared, error) {
	if err := checkLength(spec.SQL); err != nil {
		return prepared{}, err
	}
	given := *spec
	query, err := step(&preparer{Service: s, from: nearest, foresight: maxForesight})
	if isRefusal(err) && len(query.tables)+len(spec.Consulted) > 0 && !errors.As(err, new(*plan.Breakdown)) && ctx.Err() == nil {
		*spec = given
		return step(&preparer{Service: s, from: s.Ledger, foresight: maxForesight})
	}
	return query, err
}

func checkLength(sql string) error {
	if len(sql) > maxSQL {
		return invalid("the SQL has %d bytes, and the limit is %d; load long lists as a table", len(sql), maxSQL)
	}
	return nil
}

func (p *preparer) prepare(ctx context.Context, spec ledger.Spec) (prepared, error) {
	query, err := p.gather(ctx, spec)
	if err != nil || slices.ContainsFunc(query.tables, lacksColumns) {
		return query, err
	}
	tables, doubts, err := driver.ChooseSegments(ctx, p.from, p.Pool, spec, query.tables)
	if err != nil {
		return query, err
	}
	query.tables, query.warnings = tables, append(query.warnings, doubts...)
	query.needsGate = query.needsGate || len(doubts) > 0 || slices.ContainsFunc(tables, func(t tabledb.Table) bool {
		return t.Reading.Log() != nil && (len(t.Partial) > 0 || slices.ContainsFunc(t.Loads, func(l tabledb.Load) bool { return p.isAway(l.Site) }))
	})
	query.plan, err = plan.Make(ctx, p.Pool, driver.Query(spec, query.tables))
	return query, err
}

func (p *preparer) isAway(site piece.Site) bool {
	return !p.Mesh.Reachable(site) || p.Mesh.SiteStanding(site) != mesh.Serving
}

func lacksColumns(t tabledb.Table) bool { return len(t.Columns) == 0 }

// gather is prepare without the plan. A SQL table that has a log gets its columns, but no segments.
func (p *preparer) gather(ctx context.Context, spec ledger.Spec) (prepared, error) {
	names, err := plan.Tables(ctx, p.Pool, spec.Query())
	if err != nil {
		return prepared{}, err
	}
	return p.read(ctx, spec, names)
}

// read finds the tables of some names.
func (p *preparer) read(ctx context.Context, spec ledger.Spec, names []string) (query prepared, err error) {
	query.names = names
	query.inputs = map[string]tabledb.JobID{}
	own := syntax.Fold(spec.Name)
	for _, name := range query.names {
		if id, given := spec.Inputs[name]; given && id == "" {
			return query, &plan.Refusal{Reason: fmt.Sprintf("it reads %s, which was not submitted", name)}
		}
		table, j, err := p.resolve(ctx, name, spec.Inputs[name])
		var snapshot *ledger.TableSnapshot
		if err == nil {
			snapshot, err = snapshotOf(ctx, p.from, j)
		}
		if snapshot != nil {
			query.inputs[name], query.tables = j.ID, append(query.tables, snapshot.Outline(name))
			continue
		}
		if err == nil && j.ID != "" && name == own && spec.Inputs[name] == "" {
			j, query.outstanding, err = lastRun(ctx, p.Ledger, spec, j)
		} else if err == nil && j.State == ledger.Finished && !mayHaveOutput(j) && slices.Contains(names, own) {
			err = refuse("%s is job %s, whose output is gone (%s)\n%s", name, j.ID, j.Output.Dropped, howToStartAfresh(ctx, p.Ledger, spec.Name))
		}
		if err == nil && j.ID != "" {
			query.inputs[name], query.warnings = j.ID, append(query.warnings, j.Warnings...)
			query.needsGate = query.needsGate || len(j.Warnings)+len(j.Partial) > 0 || slices.ContainsFunc(j.Output.Sites, p.isAway)
			table, err = p.foresee(ctx, name, j)
		}
		if err != nil {
			return query, err
		}
		query.tables = append(query.tables, table)
	}
	if err := checkQuery(ctx, p.Ledger, query.into(spec)); err != nil {
		return query, err
	}
	loaded := slices.DeleteFunc(slices.Clone(query.names), func(name string) bool { return query.inputs[name] != "" })
	return query, refuseAmbiguous(ctx, p.from, loaded)
}

// resolve finds what a name in a query means: the job that was given for it, or
// else a table, or else the newest job of that name.
func (p *preparer) resolve(ctx context.Context, name string, given tabledb.JobID) (table tabledb.Table, j ledger.Job, err error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	if given == "" {
		table, err = p.from.Table(ctx, name)
		if err == nil && len(table.Columns) == 0 && !needsSeals(table) {
			err = &plan.Refusal{Reason: fmt.Sprintf("table %s is declared, but no site has loaded it", name)}
		}
		if !errors.Is(err, core.ErrNotFound) {
			return table, j, err
		}
	}
	if isJobID(string(given)) { // the job's write will show whether a created table is still current, and its pin whether an output is still there
		if j, err = p.from.Job(ctx, given); err == nil && j.State == ledger.Finished && (j.Creates != nil || mayHaveOutput(j)) {
			return table, j, nil
		}
	}
	onlyEmpty := errors.Is(err, tabledb.ErrOnlyEmpty)
	if j, err = p.find(ctx, cmp.Or(string(given), name)); errors.Is(err, core.ErrNotFound) && onlyEmpty {
		err = refuse("table %s cannot be read yet, since %v; load a file with rows or a header", name, tabledb.ErrOnlyEmpty)
	} else if errors.Is(err, core.ErrNotFound) {
		err = &plan.Refusal{Reason: fmt.Sprintf("Catalog Error: Table with name %s does not exist! `braid tables` lists those that do", name)}
	}
	return table, j, err
}

// foresee gives a job's output as a table: as it is, or with the columns that it will have.
func (p *preparer) foresee(ctx context.Context, name string, j ledger.Job) (tabledb.Table, error) {
	table := tabledb.Table{Name: name}
	switch j.Life(j.Attempt) {
	case ledger.Kept:
		ctx, cancel := patiently(ctx)
		defer cancel()
		return p.from.OutputTable(ctx, name, j, nil)
	case ledger.Dead:
		return table, &plan.Refusal{Reason: fmt.Sprintf("%s is job %s, which has no output (%s); run it again first", name, j.ID, cmp.Or(j.Output.Dropped, string(j.State)))}
	}
	if j.IsUnbound() {
		return table, refuseUnbound(name, j)
	}
	if j.Program != (core.Blob{}) {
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
