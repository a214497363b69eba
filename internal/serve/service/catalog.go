package service

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"braid/api"
	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/decide/access"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
	"braid/internal/plan/syntax"
	"braid/internal/serve/auth"
)

// cachedOutputs is more than ninety nights of 200 jobs that each have a name of their own.
const cachedOutputs = 20_000

// Catalog lists what a query can read. It asks only the nearest voter, because a BI tool
// asks dozens of times for one page, and a round trip to the ledger's leader may take 200 ms.
func (s *Service) Catalog(ctx context.Context, req *api.CatalogRequest) (*api.CatalogResponse, error) {
	if req.Sql != "" {
		model, err := modelOf(req.Model)
		if err != nil {
			return nil, err
		}
		spec := ledger.Spec{SQL: req.Sql, SearchPath: req.SearchPath, Conditions: ledger.Conditions{Model: model}}
		return s.lookUp(ctx, spec, req.Current)
	}
	if req.Current {
		catchUp(ctx, s.Ledger)
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	all := listing{service: s, from: s.Ledger.Local(), Clearance: auth.ClearanceOf(ctx, s.Ledger.Local())}
	if !all.Unlimited() {
		kept, _ := all.from.KeptJobs(ctx) // a check reads any job that this lacks
		all.Remember(kept)
	}
	var err error
	if all.grants, err = ledger.ReadGrants(ctx, all.from); err == nil {
		err = all.addDefined(ctx)
	}
	if err == nil && !req.DefinedOnly {
		err = all.addTablesAndOutputs(ctx)
	}
	return abridged(&api.CatalogResponse{Relations: all.relations}), err
}

// A listing gathers the relations that a user may read.
type listing struct {
	*auth.Clearance
	service   *Service
	from      *ledger.Ledger
	grants    access.Policy
	relations []*api.Relation
}

// add takes the outcome of the relation's check. One's own is always listed by name, so that it can be replaced or dropped.
func (l *listing) add(r *api.Relation, checked error) error {
	switch {
	case checked == nil:
		if !l.grants.Of(ddl.KeyOf(ddl.Table, r.Schema, r.Name).String()).Allows(access.Public) {
			r = proto.CloneOf(r) // an output's is shared
			r.Revoked = true
		}
		l.relations = append(l.relations, r)
	case errors.Is(checked, core.ErrNotFound): // dropped meanwhile
	case !isForbidden(checked):
		return checked
	case r.Owner == l.User.Name:
		l.relations = append(l.relations, &api.Relation{Schema: r.Schema, Name: r.Name, Kind: r.Kind, Owner: r.Owner, Definition: r.Definition, Closed: true})
	}
	return nil
}

func (l *listing) addDefined(ctx context.Context) error {
	defined, err := l.from.Definitions().List(ctx)
	if err == nil {
		defined.All, err = ledger.SegmentsOf(l.from).WithSizes(ctx, defined.All)
	}
	for _, d := range defined.All {
		r := definedRelation(d)
		if r.Definition != "" && d.Sources == nil && d.Owner != l.User.Name && !l.HasEveryGrant() {
			r.Definition = "-- This definition is not shown, since braid has no record of what it reads. Create it again to mend that."
		}
		if err := l.add(r, l.Definition(ctx, d)); err != nil {
			return err
		}
	}
	return err
}

func (l *listing) addTablesAndOutputs(ctx context.Context) error {
	tables, err := l.from.Tables(ctx)
	for _, table := range tables {
		err = cmp.Or(err, l.add(relationOf(table, ledger.Job{}), l.Name(table.Name)))
	}
	if err != nil {
		return err
	}
	names, err := l.from.Names(ctx)
	for _, name := range slices.Sorted(maps.Keys(names)) {
		output, err := l.service.outputRelation(ctx, names[name])
		if err == nil {
			err = l.Output(ctx, names[name])
		}
		if err := l.add(output, err); err != nil {
			return err
		}
	}
	return err
}

// maxListing is far more than the Postgres catalog shows. Without it, one user's large views would make every listing take gigabytes.
const maxListing = 64 << 20

// abridged leaves out the definitions and columns of the largest relations, if the listing is too long.
func abridged(res *api.CatalogResponse) *api.CatalogResponse {
	sizes, places, total := make([]int, len(res.Relations)), make([]int, len(res.Relations)), 0
	for i, r := range res.Relations {
		sizes[i], places[i] = proto.Size(r), i
		total += sizes[i]
	}
	slices.SortStableFunc(places, func(a, b int) int { return cmp.Compare(sizes[b], sizes[a]) })
	for _, i := range places {
		if total <= maxListing {
			break
		}
		short := proto.CloneOf(res.Relations[i]) // an output's is shared
		if short.Columns = nil; short.Definition != "" {
			short.Definition = "-- This definition and its columns are not shown, since the cluster's are too long to list together."
		}
		res.Relations[i], total = short, total-sizes[i]
	}
	return res
}

// catchUp returns once the nearest voter has every write that had ended, or has failed to
// reach the leader. A site that is cut off should still be able to list what it knows.
func catchUp(ctx context.Context, l *ledger.Ledger) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	_, _ = l.Definitions().Find(ctx, ddl.Key{Schema: ddl.Public})
}

var definedKinds = map[ddl.Kind]api.Relation_Kind{
	ddl.Table: api.Relation_CREATED, ddl.View: api.Relation_VIEW, ddl.Macro: api.Relation_MACRO, ddl.Schema: api.Relation_SCHEMA,
}

func definedRelation(d ledger.Definition) *api.Relation {
	r := &api.Relation{Schema: d.Schema, Name: d.Name, Kind: definedKinds[d.Kind], Owner: d.Owner, Columns: each(d.Columns, columnOf),
		Job: string(d.Job), Rows: d.Rows, Bytes: d.Bytes, Partial: d.Partial, Definition: d.Query, PartitionBy: d.PartitionBy, Writes: d.Writes()}
	if d.Python != nil {
		r.Definition, r.Python = d.PythonSQL(), true
	} else if d.Kind == ddl.Macro {
		r.Definition = d.Signature() + " AS " + d.Body(d.Query)
	}
	return r
}

// outputRelation remembers, since an output never changes, and its columns are in its manifest.
func (s *Service) outputRelation(ctx context.Context, id tabledb.JobID) (*api.Relation, error) {
	if known, ok := s.outputs.Get(id); ok {
		return known, nil
	}
	j, err := s.Ledger.Local().Job(ctx, id)
	if err != nil {
		return nil, err
	}
	table, err := s.Ledger.Local().OutputTable(ctx, j.Name, j, nil)
	if err != nil {
		return nil, err
	}
	relation := relationOf(table, j)
	s.outputs.Add(id, relation)
	return relation, nil
}

// lookUp finds a query's tables as its submission would. The query may have parameters.
// Values are computed from the macros that it writes out, so an answer that must be current never comes from a voter that is behind.
func (s *Service) lookUp(ctx context.Context, spec ledger.Spec, current bool) (_ *api.CatalogResponse, err error) {
	from := s.Ledger.Local()
	if current {
		limited, cancel := patiently(ctx)
		defer cancel()
		if from, err = ledger.CaughtUp(limited, s.Ledger); err != nil {
			return nil, err
		}
	}
	query, err := withPreparer(ctx, s, from, &spec, func(p *preparer) (prepared, error) {
		p.describes = true
		if err := expandStatement(ctx, p, &spec); err != nil {
			return prepared{}, err
		}
		names, err := plan.Names(ctx, s.Pool, spec.Query())
		if err != nil {
			return prepared{}, err
		}
		return p.read(ctx, spec, names)
	})
	if err != nil {
		return nil, err
	}
	res := &api.CatalogResponse{Sql: spec.Query()}
	for i, table := range query.tables {
		if lacksColumns(table) {
			return nil, refuse("the columns of %s"+api.ColumnsNotKnown+"yet; ask again once it has been loaded or made", query.names[i])
		}
		res.Relations = append(res.Relations, relationOf(table, ledger.Job{}))
	}
	return res, nil
}

// relationOf describes a table, which is the job's output unless the job is zero.
func relationOf(t tabledb.Table, j ledger.Job) *api.Relation {
	r := &api.Relation{Schema: syntax.Schema, Name: t.Name, Kind: api.Relation_TABLE, Columns: each(piece.Visible(t.Columns), columnOf)}
	if j.ID != "" {
		r.Kind, r.Job, r.Owner = api.Relation_OUTPUT, string(j.ID), j.User
	}
	for _, h := range t.Holdings() {
		r.Rows, r.Bytes = r.Rows+h.Rows, r.Bytes+h.Bytes
	}
	return r
}
