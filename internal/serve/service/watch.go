package service

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/base/ctxtime"
	"braid/internal/decide/job"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/driver"
)

const (
	progressGap = 500 * time.Millisecond
	// However many clients watch at a node, it asks other sites for progress only
	// this often. Each client's display then moves more slowly.
	farAsksPerSecond = 2
)

// Status gives a job and its progress.
func (s *Service) Status(ctx context.Context, req *api.JobRequest) (*api.JobStatus, error) {
	j, err := s.find(ctx, req.Job)
	if err != nil {
		return nil, err
	}
	status, err := s.status(ctx, j, false)
	if err == nil {
		s.remarkOnInput(ctx, j, status.Job)
		newStaleness(s).remark(ctx, j, status.Job)
		status.Unsealed, err = s.lastLoads(ctx, j)
	}
	if err == nil {
		status.Exposure, err = s.exposure(ctx, j)
	}
	return status, err
}

func (s *Service) status(ctx context.Context, j ledger.Job, withGroups bool) (_ *api.JobStatus, err error) {
	var status job.Status
	if j.State == ledger.Finished {
		status, err = s.finalStatus(ctx, j, withGroups)
	} else if !j.State.Ended() {
		status, _ = s.live(ctx, j, withGroups)
	}
	return statusOf(j, status, withGroups, s.Ledger.Now()), err
}

// finalStatus is a finished job's last status.
func (s *Service) finalStatus(ctx context.Context, j ledger.Job, withGroups bool) (status job.Status, err error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	return driver.FinalStatus(ctx, s.Ledger, j, withGroups)
}

// live asks a job's driver. If that fails, the status says so.
func (s *Service) live(ctx context.Context, j ledger.Job, withGroups bool) (_ job.Status, answered bool) {
	patience := askPatience
	if withGroups {
		patience = ledgerPatience // the list may be long, and the link slow
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	status, err := s.Ask(ctx, s.Mesh, j.Driver, j.ID, withGroups)
	if err != nil {
		return job.Status{Waiting: fmt.Sprintf("no word from its driver at %s yet", j.Driver)}, false
	}
	return status, true
}

// Watch learns of a job's end from a watch on the nearest voter, so without
// progress it sends nothing over a link.
func (s *Service) Watch(ctx context.Context, req *api.WatchRequest, stream *connect.ServerStream[api.JobStatus]) error {
	j, err := s.findNear(ctx, req.Job)
	if err != nil {
		return err
	}
	if err := stream.Send(&api.JobStatus{Job: jobOf(j)}); err != nil || j.Reported().State.Ended() {
		return err
	}
	waiting, stop := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		if j.Unsettled { // it has no driver to ask
			return
		}
		if req.Progress {
			s.report(waiting, j, stream)
		} else if req.LateSites {
			s.reportLateSites(waiting, j, stream)
		}
	}()
	ended, err := s.Ledger.WaitJob(ctx, j.ID)
	stop()
	<-stopped
	if err != nil {
		return err
	}
	return stream.Send(&api.JobStatus{Job: jobOf(ended)})
}

// findNear is find without a round trip, where an old record does no harm: it
// may show as running a job that has ended, but never the reverse.
func (s *Service) findNear(ctx context.Context, ref string) (ledger.Job, error) {
	if isJobID(ref) {
		near, cancel := patiently(ctx)
		defer cancel()
		j, err := s.Ledger.Local().Job(near, tabledb.JobID(ref))
		if err != nil || !j.State.Ended() || j.State == ledger.Finished {
			return j, err
		}
	}
	return s.find(ctx, ref)
}

// report sends a job's progress until the context ends.
func (s *Service) report(ctx context.Context, j ledger.Job, stream *connect.ServerStream[api.JobStatus]) {
	for ctxtime.Sleep(ctx, progressGap) {
		if j.Driver != s.site && s.farAsks.Wait(ctx) != nil {
			return
		}
		status, answered := s.live(ctx, j, false)
		if !answered || j.Reported().State == ledger.Waiting && len(status.Stages) > 0 {
			if now, err := s.Ledger.Local().Job(ctx, j.ID); err == nil && !now.State.Ended() {
				j = now // it has another driver, or has begun
			}
		}
		if ctx.Err() != nil || stream.Send(statusOf(j, status, false, s.Ledger.Now())) != nil {
			return
		}
	}
}
