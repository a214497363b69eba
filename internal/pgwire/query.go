package pgwire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"time"

	"braid/api"
	"braid/internal/auth"
	"braid/internal/kernel"
	"braid/internal/pgwire/catalog"
	"braid/internal/pgwire/value"
	"braid/internal/plan/syntax"
)

// query runs a SELECT wherever it belongs.
func (s *session) query(ctx context.Context, sql string) (*rows, error) {
	reads, err := s.inspect(ctx, sql)
	if err != nil {
		return nil, err
	}
	if reads.Source == catalog.Tables {
		return s.runJob(ctx, sql)
	}
	q, err := s.localQuery(ctx, sql, reads)
	if err != nil {
		return nil, err
	}
	if q.Now, err = s.timeFor(ctx, q.SQL); err != nil {
		return nil, err
	}
	if reads.Source == catalog.Catalog {
		return s.askCatalog(ctx, q)
	}
	answer, err := catalog.Run(ctx, s.pool, q)
	switch {
	case answer.Rows != nil:
		return heldRows(value.Columns(answer.Columns), answer.Rows), nil
	case err == nil, errors.As(err, new(*kernel.Breakdown)): // too many rows or too much work, for which there are jobs
		return s.runJob(ctx, sql)
	case !mayCallMacro(err):
		return nil, err
	}
	expanded, failure := s.localQuery(ctx, sql, catalog.Reads{Source: catalog.Tables})
	if failure == nil {
		failure = s.refuseRounding(ctx, expanded.SQL)
	}
	switch {
	case failure != nil:
		return nil, failure
	case len(expanded.Relations) > 0:
		return s.runJob(ctx, sql)
	case expanded.SQL != sql:
		return s.query(ctx, expanded.SQL)
	}
	return nil, err
}

// timeFor gives the time that a job would go by. A node that has just started must wait for it, but not if the query cannot read the clock.
func (s *session) timeFor(ctx context.Context, sql string) (time.Time, error) {
	for syntax.MayReadClock(sql) && s.Ledger.CheckClock(ctx) != nil {
		select {
		case <-ctx.Done():
			return time.Time{}, context.Cause(ctx)
		case <-time.After(time.Second):
		}
	}
	return s.Ledger.Now(), nil
}

// mayCallMacro reports whether the node could not answer a query because of a function
// that it does not know. That may be a macro, and only the API knows those.
func mayCallMacro(err error) bool {
	return kernel.ClassOf(err) == kernel.Query && unknownFunction.MatchString(err.Error())
}

var unknownFunction = regexp.MustCompile(`^Catalog Error: .*Function with name|^a job may not call`)

// inspect checks the token first, since a query that stays on the node may never show it to the API.
func (s *session) inspect(ctx context.Context, sql string) (catalog.Reads, error) {
	if err := s.checkToken(ctx); err != nil {
		return catalog.Reads{}, err
	}
	return catalog.Inspect(ctx, s.pool, sql)
}

func (s *session) checkToken(ctx context.Context) error {
	user, err := s.Gate.Check(ctx, s.token)
	if err != nil {
		return err
	}
	return user.Need(auth.Read)
}

// localQuery gathers what package catalog needs to run or describe a query.
func (s *session) localQuery(ctx context.Context, sql string, reads catalog.Reads) (catalog.Query, error) {
	q := catalog.Query{SQL: sql, User: s.user, Process: s.process, Settings: s.settings, TimeZone: s.settings.zone(), SearchPath: s.settings.searchPath()}
	req := &api.CatalogRequest{Current: !s.caughtUp}
	switch reads.Source {
	case catalog.Nothing:
		return q, nil
	case catalog.Tables:
		req.Sql, req.SearchPath = sql, q.SearchPath
	}
	res, err := s.client.Catalog(ctx, req)
	if err != nil {
		return q, err
	}
	s.caughtUp, q.SQL = true, cmp.Or(res.Sql, sql)
	for _, r := range res.Relations {
		shown := catalog.Relation{Schema: r.Schema, Name: r.Name, Kind: cmp.Or(kinds[r.Kind], catalog.Table), Owner: r.Owner, Definition: r.Definition, Columns: api.Columns(r.Columns)}
		if reads.Source == catalog.Catalog { // a description is cached, and does not depend on these
			shown.Rows, shown.Bytes = r.Rows, r.Bytes
		}
		if r.Job != "" {
			shown.Comment = "The output of job " + r.Job
		}
		if r.Partial {
			shown.Comment += ", which is partial"
		}
		if len(r.Columns) == 0 && (r.Job != "" || r.Kind == api.Relation_VIEW) { // the API has abridged it
			shown.Comment = catalog.WithoutColumns
		}
		q.Relations = append(q.Relations, shown)
	}
	if reads.Source == catalog.Catalog {
		q.Relations = catalog.Shown(q.Relations)
	}
	return q, nil
}

// kinds has those of the API that are not shown as tables.
var kinds = map[api.Relation_Kind]catalog.RelationKind{api.Relation_VIEW: catalog.View, api.Relation_MACRO: catalog.Macro, api.Relation_SCHEMA: catalog.Schema}

func (s *session) askCatalog(ctx context.Context, q catalog.Query) (*rows, error) {
	answer, err := catalog.Run(ctx, s.pool, q)
	if err != nil {
		return nil, err
	}
	if answer.Rows == nil {
		return nil, errorf(overLimit, "a query on the catalog may give %d MiB; add a filter", catalog.MaxBytes>>20)
	}
	for _, set := range answer.Sets {
		err = errors.Join(err, s.set(set.Name, set.Value, set.Local))
	}
	return heldRows(value.Columns(answer.Columns), answer.Rows), err
}

// finishJob runs a job, and passes on its warnings.
func (s *session) finishJob(ctx context.Context, sql, requestID string) (*api.Job, error) {
	req := &api.SubmitRequest{Sql: sql, RequestId: requestID, AllowPartial: s.settings[partialSetting] == "on", TimeZone: s.settings.zone(), SearchPath: s.settings.searchPath()}
	job, err := s.client.Run(ctx, req, nil)
	if err != nil {
		return nil, err
	}
	if job.State != api.State_FINISHED {
		return nil, errorf(badData, "job %s is %s: %s", job.Id, job.State.Word(), job.Reason)
	}
	if len(job.Partial) > 0 {
		s.wire.warn("this result is partial: "+job.Shortfalls(), "")
	}
	for _, text := range job.Warnings {
		s.wire.warn(text, "")
	}
	return job, nil
}

func (s *session) runJob(ctx context.Context, sql string) (*rows, error) {
	connected, stop := s.wire.whileConnected(ctx) // nobody else can have these rows, and the job might wait for ever
	job, err := s.finishJob(connected, sql, "")
	if stop(); err != nil {
		return nil, err
	}
	out, err := s.client.Output(ctx, job.Id)
	if err != nil {
		go s.client.Discard(job)
		return nil, err
	}
	return s.outputRows(ctx, out), nil
}

// warnOfLateSites is sent at once, while the query waits.
func (s *session) warnOfLateSites(status *api.JobStatus) {
	s.wire.warn(fmt.Sprintf("job %s is waiting: %s", status.Job.Id, status.Waiting), status.Remedy+"; in this session, that is SET "+partialSetting+" = on")
	_ = s.wire.flush() // the wire remembers an error
}
