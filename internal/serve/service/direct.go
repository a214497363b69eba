package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
	"braid/internal/plan/syntax"
	"braid/internal/serve/auth"
	"braid/internal/serve/direct"
	"braid/internal/storage/keep"
)

const (
	// A filter may have to search every part for a few rows. A client asks for a dozen parts in a round trip, so beyond this many a job is sooner done.
	mostFilteredParts = 96
	// SelectPart takes one round trip fewer than ReadPart. That is worth writing a part again if it is no larger than this.
	smallPart = 64 << 10
	// noJob stands in the audit log for the job of a query that had none.
	noJob tabledb.JobID = "none"
)

// directReads adds the handlers for queries that need no job.
type directReads struct{ *Service }

// PlanRead asks the ledger's leader once, unless it is unconfirmed. It leaves every
// query that it finds fault with to Submit, so that there is one source of refusals.
func (d directReads) PlanRead(ctx context.Context, req *api.PlanReadRequest) (_ *api.ReadPlan, err error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	from := d.Ledger.Local()
	if !req.Unconfirmed {
		if from, err = ledger.CaughtUp(ctx, d.Ledger); err != nil {
			return nil, err
		}
	}
	spec := ledger.Spec{User: auth.From(ctx).Name, SQL: req.Sql, TimeZone: req.TimeZone, SearchPath: req.SearchPath}
	j, err := d.findSource(ctx, from, &spec)
	var read *api.ReadPlan
	var src source
	if err == nil {
		src, err = readSource(ctx, d.Service, from, j)
	}
	if err == nil {
		read, err = d.planOver(ctx, from, spec, &src)
	}
	if err != nil {
		return new(api.ReadPlan), nil
	} else if req.Unconfirmed {
		return read, nil
	}
	if err := src.settled(ctx, d.Ledger); err != nil {
		return nil, err
	}
	inputs, job := map[string]tabledb.JobID{spec.Tables[0]: j.ID}, read.Output.Job
	job.Warnings = slices.Concat(job.Warnings, d.remarksOnInputs(ctx, inputs, spec.Inputs))
	if src.isAsCreated() {
		d.remarkOnInput(ctx, j, job)
	}
	spec.Inputs = inputs
	auditReading(ctx, noJob, spec, nil)
	return read, nil
}

var errNeedsJob = errors.New("only a job can answer this query")

// findSource expands a query, and finds the finished job whose output is all that it reads.
func (d directReads) findSource(ctx context.Context, from *ledger.Ledger, spec *ledger.Spec) (j ledger.Job, err error) {
	if err := cmp.Or(checkLength(spec.SQL), checkSearchPath(spec.SearchPath), checkTemporary(ctx, from, spec.SearchPath)); err != nil {
		return j, err
	}
	if err := (&preparer{Service: d.Service, from: from}).expand(ctx, spec, nil); err != nil {
		return j, err
	}
	if spec.Tables, err = plan.Tables(ctx, d.Pool, spec.Query()); err != nil || len(spec.Tables) != 1 {
		return j, cmp.Or(err, errNeedsJob)
	}
	name := spec.Tables[0]
	if id := spec.Inputs[name]; id != "" {
		j, err = from.JobToRead(ctx, id)
	} else if loaded, failure := from.HasTable(ctx, name); loaded || failure != nil || isJobID(name) {
		return j, cmp.Or(failure, errNeedsJob)
	} else {
		j, _, err = newestNamed(ctx, from, name, anyJob)
	}
	if err == nil && j.State != ledger.Finished {
		err = errNeedsJob
	}
	return j, err
}

func (d directReads) planOver(ctx context.Context, from *ledger.Ledger, spec ledger.Spec, src *source) (*api.ReadPlan, error) {
	// A job works out whether the selected columns may come here, and keeps rows out of its errors.
	if rules, err := ledger.ResidencyOf(from).Rules(ctx); err != nil || !ledger.RegionsOf(rules, src.job).Whole().Allows(d.site) {
		return nil, cmp.Or(err, errNeedsJob)
	}
	asked := &api.Selection{Sql: spec.Query(), TimeZone: spec.TimeZone}
	if syntax.MayReadClock(asked.Sql) {
		if err := d.checkClock(ctx); err != nil {
			return nil, err
		}
		asked.Now = timestamppb.New(d.Ledger.Now())
	}
	selection, err := d.selectionOf(ctx, asked, src.columns)
	if err != nil {
		return nil, err
	}
	parts, err := src.parts(ctx, from, plan.NewPruner(d.Pool, selection.Stage.Sides[0].Scan))
	if err != nil || len(src.job.Partial) > 0 { // a job works out what a partial input means for its own rows
		return nil, cmp.Or(err, errNeedsJob)
	}
	isDark := func(p *api.Part) bool { // a job waits, and says for what
		return !slices.ContainsFunc(p.Sites, func(site string) bool { return d.Mesh.Reachable(piece.Site(site)) })
	}
	if len(parts) == 0 || slices.ContainsFunc(parts, isDark) || selection.Filters && len(parts) > mostFilteredParts {
		return nil, errNeedsJob
	}
	limits, err := keep.ReadLimits(ctx, from)
	j := src.job
	j.Unsettled = false // PlanRead sees to that
	read := &api.ReadPlan{Filters: selection.Filters, Offset: selection.Offset, Limits: api.LimitsOf(limits)}
	read.Output = &api.Output{Job: jobOf(j), Columns: each(selection.Stage.Columns, columnOf), Parts: parts}
	if selection.Limit >= 0 {
		read.Limit = &selection.Limit
	}
	if !selection.Copies || read.Limit != nil || read.Offset > 0 || len(parts) == 1 && parts[0].File.Size <= smallPart {
		read.Selection = asked
	}
	return read, err
}

// selectionOf plans a query over an output, whatever the query calls it. It gives the planner no
// statistics, so that the plan for each part is the one that the pool has cached.
func (d directReads) selectionOf(ctx context.Context, asked *api.Selection, columns []piece.Column) (*plan.Selection, error) {
	if len(asked.GetSql()) > maxExpanded || asked.GetTimeZone() != "" && !zoneName.MatchString(asked.TimeZone) {
		return nil, invalid("the SQL is too long, or the time zone is no name")
	}
	names, err := plan.Tables(ctx, d.Pool, asked.GetSql())
	if err != nil {
		return nil, err
	}
	q := plan.Query{SQL: asked.GetSql(), Now: asked.GetNow().AsTime(), TimeZone: asked.GetTimeZone(), User: auth.From(ctx).Name}
	q.Tables = each(names, func(name string) plan.Table {
		return plan.Table{Name: name, Columns: ledger.AsStored(columns)}
	})
	selection, err := plan.SelectionOf(ctx, d.Pool, q)
	if err == nil && selection == nil {
		err = invalid("%w", errNeedsJob)
	}
	return selection, err
}

// SelectPart plans the query again, so no SQL reaches a task that the planner has not checked.
func (d directReads) SelectPart(ctx context.Context, req *api.SelectPartRequest, stream *connect.ServerStream[api.SelectedPart]) error {
	id := tabledb.JobID(req.Job)
	manifest, err := cachedManifest(ctx, d.Service, id)
	if err != nil {
		return err
	}
	if req.Index < 0 || int(req.Index) >= len(manifest.Parts) || req.Offset < 0 || req.GetLimit() < 0 {
		return invalid("job %s has no part %d, or the offset or the limit is negative", id, req.Index)
	}
	if err := checkResidency(ctx, d.Service, id); err != nil {
		return err
	}
	columns, mask := manifest.Columns, (*piece.Mask)(nil)
	if req.Segment != nil {
		if columns, mask, err = d.maskOf(ctx, id, int(req.Index), req.Segment); err != nil {
			return err
		}
	}
	selection, err := d.selectionOf(ctx, req.Selection, columns)
	if err != nil {
		return err
	}
	part := manifest.Parts[req.Index]
	task := &direct.Request{User: auth.From(ctx).Name, Part: part.File, Mask: mask, Stage: selection.Stage, Trial: req.Trial}
	limit := min(*cmp.Or(req.Limit, &part.Rows), part.Rows)
	task.Stage.Reduce = fmt.Sprintf("FROM (%s\n) LIMIT %d OFFSET %d", task.Stage.Reduce, limit, min(req.Offset, part.Rows))
	reading, cancel := patiently(ctx)
	defer cancel()
	if task.Limits, err = keep.ReadLimits(reading, d.Ledger.Local()); err != nil {
		return err
	}
	d.auditOutput(ctx, id)
	err = d.Selector.Select(ctx, task, part.Sites, func(r *direct.Reply) error {
		if len(r.Data) > 0 {
			return stream.Send(&api.SelectedPart{Data: r.Data})
		}
		return stream.Send(&api.SelectedPart{Part: partOf(piece.Part{File: r.File, Rows: r.Rows}), Took: durationpb.New(r.Took)})
	})
	if connect.CodeOf(err) == connect.CodeUnavailable {
		if _, err := d.readManifest(ctx, id); errors.Is(err, core.ErrNotFound) { // or else the next try knows where the copies are now
			return err
		}
	}
	return err
}
