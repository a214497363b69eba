package service

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"braid/api"
	"braid/internal/auth"
	"braid/internal/crash"
	"braid/internal/driver"
	"braid/internal/job"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/piece"
	"braid/internal/plan"
)

const (
	// The rest of a burst queues before its time limit begins.
	plansAtOnce = 3
	// Planning takes milliseconds, unless constants are made to be costly.
	planLimit    = time.Minute
	maxRequestID = 256
)

// Submit costs one round of consensus: it plans against the nearest voter's
// tables, and the write that records the job proves that they were current.
func (s *Service) Submit(ctx context.Context, req *api.SubmitRequest) (*api.Job, error) {
	spec, err := specOf(req, auth.From(ctx).Name)
	if err != nil {
		return nil, err
	}
	query, err := s.prepare(ctx, spec.SQL, spec.Now)
	ctx, cancel := patiently(ctx)
	defer cancel()
	if err == nil {
		err = s.claimName(ctx, spec.Name)
	}
	if isRefusal(err) || errors.Is(err, auth.ErrForbidden) {
		// It may have been accepted before its table was dropped.
		if j, lookup := s.Ledger.Job(ctx, ledger.IDOf(spec.User, spec.RequestID)); !errors.Is(lookup, ledger.ErrNotFound) {
			return jobOf(j), lookup
		}
	}
	if err != nil {
		return nil, err
	}
	spec.Tables = query.names
	j, err := s.Ledger.Submit(ctx, spec, s.driverSite(), query.tables, !slices.ContainsFunc(query.tables, needsSeals))
	crash.JobSubmitted.Reach()
	return jobOf(j), err
}

func specOf(req *api.SubmitRequest, user string) (ledger.Spec, error) {
	spec := ledger.Spec{RequestID: req.RequestId, User: user, Name: req.Name, SQL: req.Sql,
		Priority: int(req.Priority), Placement: req.Placement, Now: time.Now().UTC()}
	if req.Deadline != nil {
		spec.Deadline = spec.Now.Add(req.Deadline.AsDuration())
	}
	if err := new(job.Config).Place(req.Placement); err != nil {
		return spec, invalid("%v", err)
	}
	switch {
	case req.RequestId == "" || len(req.RequestId) > maxRequestID:
		return spec, invalid("a request id must have 1 to %d bytes", maxRequestID)
	case req.Deadline != nil && req.Deadline.AsDuration() <= 0:
		return spec, invalid("the deadline must be in the future")
	case isJobID(req.Name):
		return spec, invalid("the name %s would be taken for a job's id; choose another", req.Name)
	case req.Name != "":
		return spec, checkName("job", req.Name)
	}
	return spec, nil
}

func needsSeals(t ledger.Table) bool { return len(t.SealBy) > 0 }

func isRefusal(err error) bool { return errors.As(err, new(*plan.Refusal)) }

// A prepared query has been checked against its tables.
type prepared struct {
	names  []string
	tables []ledger.Table
	// plan is nil if a table's first rows, and so its columns, are still awaited.
	plan *plan.Plan
}

func (s *Service) prepare(ctx context.Context, sql string, now time.Time) (prepared, error) {
	if len(sql) > maxSQL {
		return prepared{}, invalid("the SQL has %d bytes, and the limit is %d; load long lists as a table", len(sql), maxSQL)
	}
	query, err := s.prepareFrom(ctx, s.Ledger.Local(), sql, now)
	if isRefusal(err) && len(query.tables) > 0 {
		return s.prepareFrom(ctx, s.Ledger, sql, now) // a column may be newer than the nearest voter
	}
	return query, err
}

func (s *Service) prepareFrom(ctx context.Context, l *ledger.Ledger, sql string, now time.Time) (query prepared, err error) {
	err = s.inTurn(ctx, func(ctx context.Context) (err error) {
		query.names, err = plan.Tables(ctx, s.Pool, sql)
		return err
	})
	if err != nil {
		return query, err
	}
	if query.tables, err = readTables(ctx, l, query.names); err != nil {
		return query, err
	}
	q := driver.Query(ledger.Spec{SQL: sql, Now: now}, query.tables)
	for _, t := range query.tables {
		if needsSeals(t) && len(t.Columns) == 0 && len(query.tables) == len(query.names) {
			return query, nil
		}
	}
	return query, s.inTurn(ctx, func(ctx context.Context) (err error) {
		query.plan, err = plan.Make(ctx, s.Pool, q)
		return err
	})
}

// readTables leaves out those that do not exist, for the planner to refuse.
func readTables(ctx context.Context, l *ledger.Ledger, names []string) (tables []ledger.Table, err error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	for _, name := range names {
		t, err := l.Table(ctx, name)
		if errors.Is(err, ledger.ErrNotFound) {
			break
		} else if err != nil {
			return nil, err
		}
		tables = append(tables, t)
	}
	return tables, nil
}

// inTurn runs one step of planning. A query that exhausts the planner is
// refused, or its client would go on to exhaust every node's.
func (s *Service) inTurn(ctx context.Context, step func(context.Context) error) error {
	select {
	case s.planning <- struct{}{}:
		defer func() { <-s.planning }()
	case <-ctx.Done():
		return ctx.Err()
	}
	limited, cancel := context.WithTimeout(ctx, planLimit)
	defer cancel()
	err := step(limited)
	if err != nil && ctx.Err() == nil && (limited.Err() != nil || kernel.ClassOf(err) == kernel.Memory) {
		return &plan.Refusal{Reason: fmt.Sprintf("the query is too costly to plan (%v); simplify it", err)}
	}
	return err
}

// claimName keeps a user from replacing another's output. A name is its
// output's owner's or, until it has an output, its first user's.
func (s *Service) claimName(ctx context.Context, name string) error {
	user := auth.From(ctx)
	if name == "" || user.May(auth.Administer) {
		return nil
	}
	output, err := s.Ledger.Local().Output(ctx, name)
	owner := output.User
	if errors.Is(err, ledger.ErrNotFound) {
		err = s.claims().Update(ctx, name, func(first *string) (*string, error) {
			if owner = user.Name; first != nil {
				owner = *first
			}
			return &owner, nil
		})
	}
	if err == nil && owner != user.Name {
		return fmt.Errorf("%w: the name %s is %s's; choose another", auth.ErrForbidden, name, owner)
	}
	return err
}

func (s *Service) claims() ledger.Shelf[string] { return ledger.NewShelf[string](s.Ledger, "claim") }

// Explain gives the plan of a query or of a job that has not begun, and
// otherwise the job's run.
func (s *Service) Explain(ctx context.Context, req *api.ExplainRequest) (*api.Explanation, error) {
	explanation, sql := new(api.Explanation), req.GetSql()
	if req.GetJob() != "" {
		var err error
		if explanation.Run, err = s.status(ctx, req.GetJob(), true); err != nil || len(explanation.Run.Stages) > 0 {
			return explanation, err
		}
		sql = explanation.Run.Job.Sql
	}
	query, err := s.prepare(ctx, sql, time.Now().UTC())
	switch {
	case isRefusal(err) && explanation.Run != nil:
		explanation.Warnings = []string{"its SQL would now be refused: " + err.Error()}
	case err != nil:
		return nil, err
	case query.plan == nil:
		explanation.Warnings = []string{"there is no plan until each table has had its first load"}
	default:
		explanation.Stages = each(query.plan.Stages, stageOf)
		explanation.Columns, explanation.Warnings = each(query.plan.Columns, columnOf), query.plan.Warnings
	}
	return explanation, nil
}

func stageOf(stage piece.Stage) *api.Stage {
	return &api.Stage{Id: stage.ID.String(), Title: stage.Title, Reduce: stage.Reduce, Single: stage.Single, Sides: each(stage.Sides, sideOf)}
}

func sideOf(side piece.Side) *api.Side {
	out := &api.Side{Map: side.Map, Combine: side.Combine, Input: &api.Side_Stage{Stage: side.From.String()}}
	if side.Scan != nil {
		out.Input = &api.Side_Table{Table: side.Scan.Table}
	}
	for _, term := range side.Key {
		if term.Descending {
			term.Expr += " DESC"
		}
		out.Key = append(out.Key, term.Expr)
	}
	return out
}
