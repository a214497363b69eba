package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/internal/auth"
	"braid/internal/crash"

	"braid/internal/job"
	"braid/internal/ledger"
	"braid/internal/plan"
	"braid/internal/plan/syntax"
)

const maxRequestID = 256

// Submit costs one round of consensus: it plans against the nearest voter's
// tables, and the write that records the job proves that they were current.
func (s *Service) Submit(ctx context.Context, req *api.SubmitRequest) (*api.Job, error) {
	spec, err := specOf(req, auth.From(ctx).Name)
	if err != nil {
		return nil, err
	}
	program, err := s.programOf(req, &spec)
	if err != nil {
		return nil, err
	}
	query, err := s.prepare(ctx, spec)
	var naming errgroup.Group
	if err == nil {
		// Finding a name free takes a round too. An administrator cannot be refused it, so need not wait.
		claim := ctx
		if naming.Go(func() error { return s.claimName(claim, spec.Name) }); !auth.From(ctx).May(auth.Administer) {
			err = naming.Wait()
		}
	}
	if err == nil && program != nil {
		spec.Program, err = s.storeProgram(ctx, spec, *program)
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	if isRefusal(err) || errors.Is(err, auth.ErrForbidden) {
		// It may have been accepted before its table was dropped.
		if j, lookup := s.Ledger.Job(ctx, ledger.IDOf(spec.User, spec.RequestID)); !errors.Is(lookup, ledger.ErrNotFound) {
			return jobOf(j), lookup
		}
	}
	if err != nil {
		return nil, err
	}
	spec.Tables, spec.Inputs = query.names, query.inputs
	j, err := s.Ledger.Submit(ctx, spec, s.driverSite(), query.tables, !slices.ContainsFunc(query.tables, awaited))
	crash.JobSubmitted.Reach()
	return jobOf(j), cmp.Or(err, naming.Wait())
}

func specOf(req *api.SubmitRequest, user string) (ledger.Spec, error) {
	spec := ledger.Spec{RequestID: req.RequestId, User: user, Name: req.Name, SQL: req.Sql,
		Priority: int(req.Priority), Placement: req.Placement, Now: time.Now().UTC(), Inputs: map[string]ledger.JobID{}}
	if req.Deadline != nil {
		spec.Deadline = spec.Now.Add(req.Deadline.AsDuration())
	}
	for name, id := range req.Inputs {
		spec.Inputs[syntax.Fold(name)] = ledger.JobID(id)
	}
	if err := new(job.Options).Place(req.Placement); err != nil {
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

// awaited reports whether a job must wait for the table's seals or listings before it is pinned.
func awaited(t ledger.Table) bool { return needsSeals(t) || len(t.Attachments) > 0 }

func isRefusal(err error) bool { return errors.As(err, new(*plan.Refusal)) }

// claimName keeps a user from replacing another's output. A name is its
// output's owner's or, until it has an output, its first user's. An administrator
// may take any, on the record, and so spends no write on a claim.
func (s *Service) claimName(ctx context.Context, name string) error {
	if name == "" {
		return nil
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	user := auth.From(ctx)
	output, err := s.Ledger.Local().Output(ctx, name)
	owner := output.User
	if errors.Is(err, ledger.ErrNotFound) {
		if user.May(auth.Administer) {
			return nil
		}
		owner, err = s.firstUser(ctx, name, user.Name)
	}
	if err != nil || owner == user.Name {
		return err
	}
	if !user.May(auth.Administer) {
		err = fmt.Errorf("%w: the name %s is %s's; choose another", auth.ErrForbidden, name, owner)
	}
	auth.Audit(ctx, "take another user's name", err, "name", name, "owner", owner)
	return err
}

// firstUser says whose a name without an output is, and claims it if it is
// free. SQL ignores case, so a job of the name in any case holds it.
func (s *Service) firstUser(ctx context.Context, name, user string) (owner string, err error) {
	jobs, err := s.Ledger.Jobs(ctx)
	if err != nil {
		return "", err
	}
	name = syntax.Fold(name)
	for _, j := range jobs {
		if j.User != user && syntax.Fold(j.Name) == name && j.Life(j.Attempt) != ledger.Dead {
			return j.User, nil
		}
	}
	err = s.claims().Update(ctx, name, func(first *string) (*string, error) {
		if owner = user; first != nil {
			owner = *first
		}
		return &owner, nil
	})
	return owner, err
}

func (s *Service) claims() ledger.Shelf[string] { return ledger.NewShelf[string](s.Ledger, "claim") }
