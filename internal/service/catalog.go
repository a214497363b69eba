package service

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"braid/api"
	"braid/internal/ledger"
	"braid/internal/plan"
	"braid/internal/plan/syntax"
)

// cachedOutputs is more than ninety nights of 200 jobs that each have a name of their own.
const cachedOutputs = 20_000

// Catalog lists what a query can read. It asks only the nearest voter, because a BI tool
// asks dozens of times for one page, and a round trip to the ledger's leader may take 200 ms.
func (s *Service) Catalog(ctx context.Context, req *api.CatalogRequest) (*api.CatalogResponse, error) {
	if len(req.Names) > 0 {
		return s.lookUp(ctx, req.Names)
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	tables, err := s.Ledger.Local().Tables(ctx)
	if err != nil {
		return nil, err
	}
	names, err := s.Ledger.Local().Names(ctx)
	if err != nil {
		return nil, err
	}
	res := new(api.CatalogResponse)
	for _, table := range tables {
		res.Relations = append(res.Relations, relationOf(table, ledger.Job{}))
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		output, err := s.outputRelation(ctx, name, names[name])
		if err == nil {
			res.Relations = append(res.Relations, output)
		} else if !errors.Is(err, ledger.ErrNotFound) { // dropped meanwhile
			return nil, err
		}
	}
	return res, nil
}

// outputRelation remembers, since an output never changes, and its columns are in its manifest.
func (s *Service) outputRelation(ctx context.Context, name string, id ledger.JobID) (*api.Relation, error) {
	if known, ok := s.outputs.Get(id); ok {
		return known, nil
	}
	j, err := s.Ledger.Local().Job(ctx, id)
	if err != nil {
		return nil, err
	}
	table, err := s.Ledger.Local().OutputTable(ctx, name, j, nil)
	if err != nil {
		return nil, err
	}
	relation := relationOf(table, j)
	s.outputs.Add(id, relation)
	return relation, nil
}

// lookUp finds names as a query's submission would.
func (s *Service) lookUp(ctx context.Context, names []string) (*api.CatalogResponse, error) {
	p, res := &preparer{s, s.Ledger.Local(), maxForesight}, new(api.CatalogResponse)
	for _, name := range names {
		table, j, err := p.resolve(ctx, syntax.Fold(name), "")
		if err == nil && j.ID != "" {
			table, err = p.foresee(ctx, name, j)
		}
		if err != nil {
			return nil, err
		}
		if len(table.Columns) == 0 {
			return nil, &plan.Refusal{Reason: fmt.Sprintf("the columns of %s are not known yet; ask again once it has been loaded or made", name)}
		}
		res.Relations = append(res.Relations, relationOf(table, j))
	}
	return res, nil
}

// relationOf describes a table, which is the job's output unless the job is zero.
func relationOf(t ledger.Table, j ledger.Job) *api.Relation {
	r := &api.Relation{Schema: syntax.Schema, Name: t.Name, Kind: api.Relation_TABLE, Columns: each(t.Columns, columnOf)}
	if j.ID != "" {
		r.Kind, r.Job, r.Owner = api.Relation_OUTPUT, string(j.ID), j.User
	}
	for _, h := range t.Holdings() {
		r.Rows, r.Bytes = r.Rows+h.Rows, r.Bytes+h.Bytes
	}
	return r
}
