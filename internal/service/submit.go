package service

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/internal/auth"
	"braid/internal/crash"
	"braid/internal/driver"
	"braid/internal/keep"
	"braid/internal/mesh"
	"braid/internal/piece"

	"braid/internal/fair"
	"braid/internal/job"
	"braid/internal/ledger"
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
	j, err := s.submit(ctx, spec, program)
	if isRefusal(err) || errors.Is(err, auth.ErrForbidden) || errors.Is(err, keep.ErrLedgerFull) {
		// This may be a repeat of one that was accepted before its table was dropped, or the ledger filled.
		ctx, cancel := patiently(ctx)
		defer cancel()
		if first, lookup := s.Ledger.Job(ctx, ledger.IDOf(spec.User, spec.RequestID)); !errors.Is(lookup, ledger.ErrNotFound) {
			j, err = first, lookup
		}
	}
	return jobOf(j), err
}

func (s *Service) submit(ctx context.Context, spec ledger.Spec, program *piece.Program) (j ledger.Job, err error) {
	ctx = fair.For(ctx, spec.User, spec.Priority)
	if err := s.checkLedgerQuota(ctx); err != nil {
		return j, err
	}
	if err := s.checkLimits(ctx, spec.Limits); err != nil {
		return j, err
	}
	if err := s.checkJobName(ctx, spec.Name); err != nil {
		return j, err
	}
	query, err := s.prepare(ctx, spec)
	if err != nil {
		return j, err
	}
	// Attached files must be listed, and all columns be known, before the input can be judged.
	var late driver.Verdict
	judged := query.plan != nil && !slices.ContainsFunc(query.tables, func(t ledger.Table) bool { return len(t.Attachments) > 0 })
	if judged {
		if late, err = (driver.Inspection{Pool: s.Pool, Mesh: s.Mesh, Spec: spec, Now: spec.Now}).Judge(ctx, query.tables); err != nil {
			return j, err
		}
	}
	// Finding a name free takes a round too. An administrator cannot be refused it, so need not wait.
	var naming errgroup.Group
	naming.Go(func() error { return s.claimName(ctx, spec.Name) })
	if !auth.From(ctx).May(auth.Administer) {
		if err := naming.Wait(); err != nil {
			return j, err
		}
	}
	if program != nil {
		if spec.Program, err = s.storeProgram(ctx, spec, *program); err != nil {
			return j, err
		}
	}
	writing, cancel := patiently(ctx)
	defer cancel()
	spec.Tables, spec.Inputs = query.names, query.inputs
	j, err = s.Ledger.Submit(writing, spec, s.driverSite(), query.tables, judged && late.Why() == "")
	crash.JobSubmitted.Reach()
	if j.State == ledger.Waiting && j.Now.Equal(spec.Now) && !j.AllowPartial && late.Why() != "" {
		j.Reason = late.Why() + "\n" + late.Remedy(j.ID) // only for this answer: the driver has the last word
	}
	return j, cmp.Or(err, naming.Wait())
}

// checkLimits refuses limits above the policy's, which would otherwise apply in their
// place without a word. Only a job that sets some pays for the round trip.
func (s *Service) checkLimits(ctx context.Context, own piece.Limits) error {
	if own == (piece.Limits{}) {
		return nil
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	policy, err := keep.ReadLimits(ctx, s.Ledger)
	if err != nil {
		return err
	}
	if err := (piece.Allowance{Own: own, Policy: policy}).Check(); err != nil {
		return invalid("%v", err)
	}
	return nil
}

func specOf(req *api.SubmitRequest, user string) (ledger.Spec, error) {
	spec := ledger.Spec{RequestID: req.RequestId, User: user, Name: req.Name, SQL: req.Sql,
		Priority: int(req.Priority), Placement: req.Placement, Now: time.Now().UTC(), Inputs: map[string]ledger.JobID{}}
	spec.AllowPartial = req.AllowPartial
	if req.Deadline != nil {
		spec.Deadline = spec.Now.Add(req.Deadline.AsDuration())
	}
	for r, amount := range req.Limits.Amounts() {
		spec.Limits[r] = amount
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

// driverSite is where a new job is driven: here, unless this site is draining.
func (s *Service) driverSite() piece.Site {
	for _, site := range append([]piece.Site{s.site}, s.Mesh.Sites()...) {
		if s.Mesh.SiteStanding(site) == mesh.Serving && s.Mesh.Reachable(site) {
			return site
		}
	}
	return s.site
}
