package pgwire

import (
	"context"
	"errors"
	"fmt"
	"time"

	"braid/api"
	"braid/internal/kernel"
	"braid/internal/pgwire/catalog"
	"braid/internal/pgwire/value"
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
	q.Now = time.Now()
	if reads.Source == catalog.Catalog {
		return s.askCatalog(ctx, q)
	}
	answer, err := catalog.Run(ctx, s.pool, q)
	switch {
	case answer.Rows != nil:
		return heldRows(value.Columns(answer.Columns), answer.Rows), nil
	case err == nil, errors.As(err, new(*kernel.Breakdown)): // too many rows or too much work, for which there are jobs
		return s.runJob(ctx, sql)
	}
	return nil, err
}

// inspect checks the token first, since a query that stays on the node may never show it to the API.
func (s *session) inspect(ctx context.Context, sql string) (catalog.Reads, error) {
	if _, err := s.Gate.Check(ctx, s.token); err != nil {
		return catalog.Reads{}, err
	}
	return catalog.Inspect(ctx, s.pool, sql)
}

// localQuery gathers what package catalog needs to run or describe a query.
func (s *session) localQuery(ctx context.Context, sql string, reads catalog.Reads) (catalog.Query, error) {
	q := catalog.Query{SQL: sql, User: s.user, Process: s.process, Settings: s.settings, TimeZone: s.settings.zone()}
	if reads.Source == catalog.Nothing {
		return q, nil
	}
	relations, err := s.client.Catalog(ctx, reads.Tables...)
	for _, r := range relations {
		shown := catalog.Relation{Schema: r.Schema, Name: r.Name, Kind: catalog.Table, Owner: r.Owner, Columns: api.Columns(r.Columns)}
		if reads.Source == catalog.Catalog { // a description is cached, and does not depend on these
			shown.Rows, shown.Bytes = r.Rows, r.Bytes
		}
		if r.Kind == api.Relation_OUTPUT {
			shown.Comment = "The output of job " + r.Job
		}
		q.Relations = append(q.Relations, shown)
	}
	return q, err
}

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

func (s *session) runJob(ctx context.Context, sql string) (*rows, error) {
	job, err := s.client.Run(ctx, &api.SubmitRequest{Sql: sql, AllowPartial: s.settings[partialSetting] == "on", TimeZone: s.settings.zone()}, nil)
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
