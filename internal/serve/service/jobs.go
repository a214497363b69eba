package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/base/crash"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan/syntax"
	"braid/internal/serve/auth"
	"braid/internal/serve/budget"
)

var isJobID = regexp.MustCompile(fmt.Sprintf("^[0-9a-f]{%d}$", len(ledger.IDOf("", "")))).MatchString

// find reads a job by its id, or the newest of a name.
func (s *Service) find(ctx context.Context, ref string) (ledger.Job, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	if isJobID(ref) {
		return s.Ledger.Job(ctx, tabledb.JobID(ref))
	}
	j, found, err := newestNamed(ctx, s.Ledger, ref, anyJob)
	if err == nil && !found {
		err = fmt.Errorf("job %q: %w; `braid jobs` lists them", ref, core.ErrNotFound)
	}
	return j, err
}

// newestNamed finds the newest job that has a name, in any case, and passes a test.
func newestNamed(ctx context.Context, from *ledger.Ledger, name string, passes func(ledger.Job) bool) (_ ledger.Job, found bool, err error) {
	if name == "" {
		return ledger.Job{}, false, nil
	}
	jobs, err := from.FindJobs(ctx, ledger.JobSearch{Name: name, Limit: 1, Where: func(j ledger.Job) bool {
		return j.IsNamed(name) && passes(j)
	}})
	if err != nil || len(jobs) == 0 {
		return ledger.Job{}, false, err
	}
	return jobs[0], true, nil
}

func anyJob(ledger.Job) bool { return true }

// mayHaveOutput reports whether a job has an output, or may yet have one.
func mayHaveOutput(j ledger.Job) bool { return j.Life(j.Attempt) != ledger.Dead }

// GetJob gives a job as the ledger has it.
func (s *Service) GetJob(ctx context.Context, req *api.JobRequest) (*api.Job, error) {
	j, err := s.find(ctx, req.Job)
	return jobOf(j), err
}

// Jobs lists the newest jobs, oldest first.
func (s *Service) Jobs(ctx context.Context, req *api.JobsRequest, stream *connect.ServerStream[api.Job]) error {
	patience := ledgerPatience
	if req.StaleOnly {
		patience = stalePatience
	}
	searching, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	search := ledger.JobSearch{Limit: int(max(req.Limit, 0)), Where: func(j ledger.Job) bool {
		return (!req.OwnOnly || j.User == auth.From(ctx).Name) && (req.User == "" || j.User == req.User) &&
			(req.Name == "" || syntax.Fold(j.ListedName()) == syntax.Fold(req.Name)) &&
			(req.State == api.State_STATE_UNSPECIFIED || string(j.Reported().State) == req.State.Word())
	}}
	stale := newStaleness(s)
	var jobs []ledger.Job
	var list *ledger.JobList
	var err error
	if req.UnfinishedOnly && req.StaleOnly {
		return invalid("only a finished job can be stale, so ask for one or the other")
	} else if req.StaleOnly {
		jobs, err = stale.outputs(searching, search)
	} else if req.UnfinishedOnly {
		jobs, err = s.Ledger.OpenJobs(searching)
		if jobs = slices.DeleteFunc(jobs, func(j ledger.Job) bool { return !search.Where(j) }); search.Limit > 0 {
			jobs = jobs[max(0, len(jobs)-search.Limit):]
		}
	} else {
		list, err = ledger.ListJobs(searching, s.Ledger, search, func() { budget.NextPage(ctx) })
	}
	if err == nil && req.Confirmed {
		err = s.Ledger.AwaitSecondSite(searching)
	}
	if err != nil {
		return err
	}
	return sendPages(ctx, patience, cmp.Or(list, ledger.ListOf(jobs)), stream, func(ctx context.Context, page []ledger.Job) ([]*api.Job, error) {
		shown, err := jobsFor(ctx, s.Ledger, page)
		for i, job := range shown {
			if req.StaleOnly {
				stale.remark(ctx, page[i], job)
			}
		}
		return shown, err
	})
}

// sendPages sends what show makes of each page of a list. Its patience is for the ledger, and not for the client.
func sendPages[M any](ctx context.Context, patience time.Duration, list *ledger.JobList, stream *connect.ServerStream[M], show func(context.Context, []ledger.Job) ([]*M, error)) error {
	next := func() ([]*M, error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		budget.NextPage(ctx)
		page, err := list.Next(ctx)
		if err != nil || len(page) == 0 {
			return nil, err
		}
		return show(ctx, page)
	}
	for {
		shown, err := next()
		if err != nil || len(shown) == 0 {
			return err
		}
		for _, m := range shown {
			if err := stream.Send(m); err != nil {
				return err
			}
		}
	}
}

// Cancel ends a job that has not finished.
func (s *Service) Cancel(ctx context.Context, req *api.ChangeRequest) (*api.Change, error) {
	return s.change(ctx, "cancel", req, func(ctx context.Context, j ledger.Job) (ledger.Job, error) {
		if req.Abandoned {
			return s.Ledger.Cancel(ctx, j.Attempt, api.Abandoned)
		}
		return s.Ledger.Cancel(ctx, j.Attempt, "cancelled by "+auth.From(ctx).Name)
	})
}

// Retry begins a new attempt, driven from this site.
func (s *Service) Retry(ctx context.Context, req *api.ChangeRequest) (*api.Change, error) {
	var taken string
	change, err := s.change(ctx, "retry", req, func(ctx context.Context, j ledger.Job) (_ ledger.Job, err error) {
		if err := cmp.Or(s.Ledger.CheckClock(ctx), s.checkJobName(ctx, j.Name)); err != nil {
			return j, err
		}
		if err := s.checkRetry(ctx, j); err != nil {
			return j, err
		}
		if taken, err = s.findTakenName(ctx, j, nil, anyChange); err != nil {
			return j, err
		}
		if req.AllowPartial {
			return s.Ledger.RetryPartial(ctx, j.Attempt, s.driverSite(j.Spec))
		}
		return s.Ledger.Retry(ctx, j.Attempt, s.driverSite(j.Spec))
	})
	if change.GetChanged() && taken != "" {
		change.Job.RemovedInput = taken
	}
	return change, err
}

func (s *Service) change(ctx context.Context, act string, req *api.ChangeRequest, write func(context.Context, ledger.Job) (ledger.Job, error)) (*api.Change, error) {
	before, err := s.find(ctx, req.Job)
	if err != nil {
		return nil, err
	}
	if err := mayChange(ctx, act, before); err != nil {
		return nil, err
	}
	if req.Attempt != "" && req.Attempt != string(before.Attempt) {
		return &api.Change{Job: jobOf(before)}, nil
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	after, err := write(ctx, before)
	crash.JobChanged.Reach()
	if errors.Is(err, core.ErrFinished) {
		after, err = s.Ledger.Settled(ctx, after)
		return &api.Change{Job: jobOf(after)}, err
	}
	return &api.Change{Job: jobOf(after), Changed: after.State != before.State || after.Attempt != before.Attempt}, err
}

// mayChange lets a job's owner through, and an administrator, on the record.
func mayChange(ctx context.Context, act string, j ledger.Job) (err error) {
	user := auth.From(ctx)
	if user.Name == j.User {
		return nil
	}
	if !user.May(auth.Administer) {
		err = fmt.Errorf("%w: only %s or an administrator may %s job %s", auth.ErrForbidden, j.User, act, j.ID)
	}
	auth.Audit(ctx, act+" another user's job", err, "job", j.ID, "owner", j.User)
	return err
}
