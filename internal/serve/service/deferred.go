package service

// This file submits a job in two steps, if its tables are still to be made or changed. See ledger/deferred.go.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/base/ddl"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan/syntax"
	"braid/internal/serve/auth"
)

// maxDeferral bounds the bytes of a deferral's lists, which go into the job's record.
const maxDeferral = 64 << 10

func deferralOf(req *api.SubmitRequest) (*ledger.Deferral, error) {
	given := req.Deferral
	switch {
	case given == nil:
		return nil, nil
	case req.Program != nil:
		return nil, invalid("a program cannot be deferred")
	case len(strings.Join(slices.Concat(given.After, given.Reads, given.Writes), ",")+given.Label) > maxDeferral:
		return nil, invalid("the jobs and tables that a job comes after may take %d bytes to name; split the folder", maxDeferral)
	case slices.ContainsFunc(given.After, func(id string) bool { return !isJobID(id) }):
		return nil, invalid("the jobs that a job comes after must be given by their ids")
	}
	after := each(given.After, func(id string) tabledb.JobID { return tabledb.JobID(id) })
	return &ledger.Deferral{After: after, Reads: given.Reads, Writes: given.Writes, Label: given.Label}, nil
}

// An unboundInput refuses a query that reads the output of a job which is not bound yet. A submission waits for that job instead.
type unboundInput struct {
	error
	name string
	job  tabledb.JobID
}

func (u unboundInput) Unwrap() error { return u.error }

func refuseUnbound(name string, j ledger.Job) error {
	return unboundInput{refuse("%s is job %s, whose columns"+api.ColumnsNotKnown+"until the jobs before it have finished", name, j.ID), name, j.ID}
}

// deferBehind makes a query wait for its unbound input.
func (u unboundInput) deferBehind(spec ledger.Spec) ledger.Spec {
	spec.Inputs, spec.Deferral = maps.Collect(maps.All(spec.Inputs)), &ledger.Deferral{After: []tabledb.JobID{u.job}}
	spec.Inputs[u.name] = u.job
	return spec
}

// submitUnbound makes the checks that need none of the job's tables, and records it.
func submitUnbound(ctx context.Context, s *Service, spec ledger.Spec, statement *ddl.Statement) (j ledger.Job, err error) {
	if statement != nil {
		if spec.Statement = statement.Tag(); spec.Name != "" {
			return j, refuseNamed(spec.Statement)
		}
	}
	for name, id := range spec.Inputs {
		if id == "" {
			return j, refuse("it reads %s, which was not submitted", name)
		}
	}
	if _, _, err := allowedPriority(ctx, s.Ledger.Local(), spec.Priority); err != nil {
		return j, err
	}
	if err := cmp.Or(s.checkLedgerQuota(ctx), s.checkLimits(ctx, spec.Limits), s.checkJobName(ctx, spec.Name)); err != nil {
		return j, err
	}
	if err := cmp.Or(fixOwnOutput(ctx, s, &spec), claimWith(ctx, s, &spec, spec.Name)); err != nil {
		return j, err
	}
	if err := (turnKeeper{s}).fixTurn(ctx, &spec); err != nil {
		return j, err
	}
	spec.Deferral.Inputs = spec.Inputs
	ctx, cancel := patiently(ctx)
	defer cancel()
	return s.Ledger.Submit(ctx, spec, s.driverSite(spec), nil, false)
}

// correctDeferred keeps a job's error only if its user may see that, since nothing of an unbound job is withheld from its user.
func correctDeferred(ctx context.Context, l *ledger.Ledger, first ledger.Job, repeat ledger.Spec) (ledger.Job, error) {
	reason := first.Reason
	if first.Deferral != nil && reason != "" {
		c := auth.ClearanceOf(ctx, l.Local())
		c.Remember([]ledger.Job{first})
		if err := c.Details(ctx, first.ID); isForbidden(err) {
			reason = withheld
		} else if err != nil {
			return first, err
		}
	}
	repeat, err := withInputsRunAgain(ctx, l, first, repeat)
	if err != nil {
		return first, err
	}
	return ledger.CorrectDeferred(ctx, l, first, repeat, reason)
}

func refuseNamed(statement string) error {
	return refuse("%s cannot be a named job, since it has no output; run it with `braid sql`, or submit a folder that has its file", statement)
}

// fixOwnOutput finds the last run of a job that reads its own name. Once the job is recorded, the name means the job itself.
func fixOwnOutput(ctx context.Context, s *Service, spec *ledger.Spec) error {
	own := syntax.Fold(spec.Name)
	if own == "" || spec.Inputs[own] != "" {
		return nil
	}
	read, err := s.TablesRead(ctx, &api.TablesReadRequest{Sql: spec.SQL, SearchPath: spec.SearchPath, Lenient: true})
	if err != nil || !slices.Contains(read.Definitions, own) {
		return err
	}
	_, newest, err := (&preparer{Service: s, from: s.Ledger}).resolve(ctx, own, "")
	if err != nil {
		return err
	}
	last, outstanding, err := lastRun(ctx, s.Ledger, *spec, newest)
	spec.Inputs, spec.Outstanding = maps.Collect(maps.All(spec.Inputs)), outstanding
	spec.Inputs[own] = last.ID
	return err
}

// A Binder makes the second step of deferred jobs' submissions, for their drivers.
type Binder struct{ service *Service }

// Bind submits the job with the rights that its user has by then. It gives a *plan.Refusal if the job must fail.
// A chain of jobs waits for this at each step, so it goes by the nearest voter, and only a refusal is confirmed by the leader.
func (b Binder) Bind(ctx context.Context, j ledger.Job) (ledger.Job, error) {
	book, spec := b.service.Ledger, j.AsSubmitted()
	nearest := book.Local()
	nearest.Store.Floor = j.Seq
	user, premise, err := b.admit(ctx, nearest, j)
	if isRefusal(err) {
		user, premise, err = b.admit(ctx, book, j)
	}
	var bound ledger.Job
	if spec.Binds, spec.Premises = &j, []core.Premise{premise}; err == nil {
		bound, err = b.service.submit(auth.With(ctx, user), spec, nil)
	}
	if err == nil && bound.State == ledger.Waiting { // the pin needs the revision of that write
		if bound, err = nearest.Job(ctx, j.ID); err == nil && bound.IsUnbound() {
			return book.Job(ctx, j.ID)
		}
		return bound, err
	} else if err == nil {
		return bound, nil
	} else if !isFinal(err) || errors.Is(err, core.ErrChanged) || ctx.Err() != nil {
		return j, err
	}
	if wire, ok := errors.AsType[*connect.Error](err); ok {
		err = wire.Unwrap()
	}
	return j, refuse("%v", err)
}

// admit gives the job's user, and the premise that they are still so.
func (b Binder) admit(ctx context.Context, from *ledger.Ledger, j ledger.Job) (auth.User, core.Premise, error) {
	user, premise, err := b.service.Gate.Named(ctx, from, j.User)
	if err != nil {
		return user, premise, err
	} else if user.TokenHash == "" || !user.May(auth.Submit) {
		return user, premise, refuse("user %s may no longer submit jobs", j.User)
	}
	if j.Try() > 1 { // the nearest voter has all earlier jobs, but a retry must also know of the later ones
		from = b.service.Ledger
	}
	return user, premise, refuseOutOfOrder(ctx, from, j)
}
