package pgwire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"braid/api"
	"braid/client"
	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/plan/syntax"
	"braid/internal/serve/auth"
	"braid/internal/serve/pgwire/catalog"
)

// exactQuery is withExactLiterals and then query. A session's first look at the catalog takes round trips. If that can only
// refuse the query, for a string in one of its views, then the job runs meanwhile. No row is sent before both have ended.
func (s *session) exactQuery(ctx context.Context, sql string) (*rows, error) {
	if err := s.transaction.pending().refuseStaleRead(ctx, s, sql); err != nil {
		return nil, err
	}
	if !s.caughtUp && len(changeableStrings(sql)) == 0 && !mayLoseDigits(sql) {
		if reads, err := s.inspect(ctx, sql); err == nil && reads.Source == catalog.Tables {
			if rows, err := readBeforeCheck(ctx, s, sql); !errors.Is(err, client.ErrNeedsJob) {
				return rows, err
			}
			return runBesideCheck(ctx, s, sql)
		}
	}
	exact, err := s.withExactLiterals(ctx, sql, sql)
	if err != nil {
		return nil, err
	}
	return s.query(ctx, exact)
}

// readBeforeCheck spares the check its round trips, since a read with no job brings the nearest voter up to date.
func readBeforeCheck(ctx context.Context, s *session, sql string) (*rows, error) {
	rows, err := readDirectly(ctx, s, sql)
	if err != nil {
		return nil, err
	}
	s.caughtUp = true
	if err := s.refuseRounding(ctx, sql); err != nil {
		rows.release()
		return nil, err
	}
	return rows, nil
}

func runBesideCheck(ctx context.Context, s *session, sql string) (*rows, error) {
	running, stop := context.WithCancel(ctx)
	defer stop()
	var refusal error
	checked := make(chan any, 1)
	go func() {
		defer func() { checked <- recover() }()
		if refusal = s.refuseRounding(ctx, sql); refusal != nil {
			stop()
		}
	}()
	rows, err := runJob(running, s, sql)
	if bug := <-checked; bug != nil {
		panic(bug) // here it ends only the session
	}
	if refusal != nil && err == nil {
		rows.release()
		return nil, refusal
	}
	if err = cmp.Or(refusal, err); err != nil {
		return nil, err
	}
	return unlessRounded(ctx, s, rows)
}

// unlessRounded checks a query's strings again after its job, which may have waited for a load that gave a column another type.
func unlessRounded(ctx context.Context, s *session, rows *rows) (*rows, error) {
	if s.mayRound == "" {
		return rows, nil
	}
	err := s.refuseRounding(ctx, s.mayRound)
	if err == nil {
		return rows, nil
	}
	if rows.release(); isUsers(err) {
		err = errorf(unsupported, "a column's type has changed since the query was sent, so send it again: %v", err)
	}
	return nil, err
}

// query runs a SELECT wherever it belongs.
func (s *session) query(ctx context.Context, sql string) (*rows, error) {
	reads, err := s.inspect(ctx, sql)
	if err != nil {
		return nil, err
	}
	if reads.Source == catalog.Tables {
		return s.askCluster(ctx, sql)
	}
	defer s.listing.Release()
	q, err := s.localQuery(ctx, sql, reads)
	if err != nil {
		return nil, err
	}
	if q.Now, err = s.timeFor(ctx, q.SQL); err != nil {
		return nil, err
	}
	if reads.Source == catalog.Catalog {
		if q, err = WithHistory(ctx, s.client, q, reads); err != nil {
			return nil, err
		}
		return s.askCatalog(ctx, q)
	}
	answer, err := catalog.Run(ctx, s.pool, q)
	switch {
	case answer.Rows != nil:
		return localRows(s, answer)
	case err == nil, errors.As(err, new(*kernel.Breakdown)): // too many rows or too much work, for which there are jobs
		return s.askCluster(ctx, sql)
	case !mayCallMacro(err):
		return nil, err
	}
	s.caughtUp = false // no job will check that the macros are the newest
	expanded, failure := s.localQuery(ctx, sql, catalog.Reads{Source: catalog.Tables})
	if failure == nil {
		failure = s.refuseRounding(ctx, expanded.SQL)
	}
	switch {
	case failure != nil:
		return nil, failure
	case len(expanded.Relations) > 0 && s.transaction.pending() != nil: // refuseStaleRead saw only the macro's name
		return nil, errStaleRead
	case len(expanded.Relations) > 0, len(piece.PythonIn(expanded.SQL)) > 0:
		return s.askCluster(ctx, sql)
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

var unknownFunction = lazy.Regexp(`^Catalog Error: .*Function with name|^a job may not call`)

// inspect checks the token first, since a query that stays on the node may never show it to the API.
func (s *session) inspect(ctx context.Context, sql string) (catalog.Reads, error) {
	if err := s.checkToken(ctx); err != nil {
		return catalog.Reads{}, err
	}
	if isWrite(sql) {
		return catalog.Reads{Source: catalog.Tables}, nil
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

// localQuery gathers what package catalog needs to run or describe a query. The caller releases s.listing.
func (s *session) localQuery(ctx context.Context, sql string, reads catalog.Reads) (catalog.Query, error) {
	q := catalog.Query{SQL: sql, User: s.user, Process: s.process, Settings: s.settings, TimeZone: s.settings.zone(), SearchPath: s.temporary.before(s.settings)}
	if reads.Source == catalog.Nothing {
		return q, nil
	}
	if reads.Source == catalog.Catalog {
		bytes := catalogBytes
		if len(reads.History) > 0 {
			bytes = historyBytes
		}
		if err := s.listing.Reserve(ctx, bytes); err != nil {
			return q, err
		}
	}
	q, err := WithRelations(ctx, s.client, q, reads.Source, !s.caughtUp)
	s.caughtUp = s.caughtUp || err == nil
	if reads.Source == catalog.Catalog {
		q.Relations = s.transaction.pending().shown(s.temporary.withoutOthers(q.Relations))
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
	if err != nil {
		return nil, err
	}
	return localRows(s, answer)
}

// finishJob runs a job with the session's settings, and passes on its warnings.
func (s *session) finishJob(ctx context.Context, req *api.SubmitRequest) (*api.Job, error) {
	s.settings.request(req).SearchPath = s.temporary.before(s.settings)
	s.words.Release() // the job may wait for hours
	job, err := s.client.Run(ctx, req, nil)
	if err != nil {
		return nil, err
	}
	if err := failureOf(job); err != nil {
		return nil, err
	}
	s.wire.warnOf(job.Caveats())
	return job, nil
}

func failureOf(ended *api.Job) error {
	if ended.State != api.State_FINISHED {
		return errorf(badData, "job %s is %s: %s", ended.Id, ended.State.Word(), ended.Reason)
	}
	return nil
}

// askCluster has the cluster answer a query, with no job if it only reads a finished output.
func (s *session) askCluster(ctx context.Context, sql string) (*rows, error) {
	if rows, err := readDirectly(ctx, s, sql); !errors.Is(err, client.ErrNeedsJob) {
		return rows, err
	}
	rows, err := runJob(ctx, s, sql)
	if err != nil {
		return nil, err
	}
	return unlessRounded(ctx, s, rows)
}

func readDirectly(ctx context.Context, s *session, sql string) (*rows, error) {
	connected, stop := s.wire.whileConnected(ctx)
	req := &api.SubmitRequest{Sql: sql, TimeZone: s.settings.zone(), SearchPath: s.temporary.before(s.settings), Model: s.settings[modelSetting]}
	parts, err := spooling(s).Query(connected, req)
	if stop(); err != nil {
		return nil, err
	}
	s.wire.warnOf(parts.Job.Caveats())
	return streamedRows(s, parts, func() {}), nil
}

func runJob(ctx context.Context, s *session, sql string) (*rows, error) {
	connected, stop := s.wire.whileConnected(ctx) // nobody else can have these rows, and the job might wait for ever
	job, err := s.finishJob(connected, &api.SubmitRequest{Sql: sql})
	if stop(); err != nil {
		return nil, err
	}
	out, err := s.client.FindOutput(ctx, &api.OutputRequest{Job: job.Id, JustRun: true})
	if err != nil {
		go s.client.Discard(job)
		return nil, err
	}
	told := job.Caveats()
	s.wire.warnOf(slices.DeleteFunc(out.Job.Caveats(), func(text string) bool { return slices.Contains(told, text) }))
	return streamedRows(s, spooling(s).Output(ctx, out), func() { go s.client.Discard(job) }), nil
}

// warnOfLateSites is sent at once, while the query waits.
func (s *session) warnOfLateSites(status *api.JobStatus) {
	s.wire.warn(fmt.Sprintf("job %s is waiting: %s", status.Job.Id, status.Waiting), status.Remedy+"; in this session, that is SET "+partialSetting+" = on")
	_ = s.wire.flush() // the wire remembers an error
}
