package service

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/serve/auth"
	"braid/internal/serve/budget"
	"braid/internal/serve/survey"
)

// monitoring answers for many jobs at once.
type monitoring struct {
	ledger *ledger.Ledger
	survey *survey.Surveyor
}

// Forecast says when the open jobs are expected to have ended.
func (m monitoring) Forecast(ctx context.Context, _ *api.ForecastRequest) (*api.ForecastResponse, error) {
	p := m.survey.Foresee(ctx)
	if p.Unread != "" {
		return nil, fmt.Errorf("%w: %s", core.ErrUnavailable, p.Unread)
	}
	f, jobs := p.Forecast, map[tabledb.JobID]survey.Job{}
	for _, j := range p.Jobs {
		jobs[j.ID] = j
	}
	return &api.ForecastResponse{
		End: timeOf(f.End), Site: string(f.Site), ToSite: string(f.To), Jobs: int32(f.Jobs), Guessed: int32(f.Guessed),
		Chain: each(f.Chain, func(id tabledb.JobID) *api.ForecastJob {
			return &api.ForecastJob{Id: string(id), Name: legible(jobs[id].Listed), End: timeOf(jobs[id].Expected)}
		}),
		Held: each(f.Held, func(id tabledb.JobID) *api.ForecastJob {
			return &api.ForecastJob{Id: string(id), Name: legible(jobs[id].Listed), Why: legible(jobs[id].Note)}
		}),
	}, nil
}

// History gives each job that has ended, as Status would to this caller, but without its stages' progress.
func (m monitoring) History(ctx context.Context, _ *api.HistoryRequest, stream *connect.ServerStream[api.JobStatus]) error {
	reading, cancel := patiently(ctx)
	defer cancel()
	ended := ledger.JobSearch{Where: func(j ledger.Job) bool { return j.Reported().State.Ended() }}
	list, err := ledger.ListJobs(reading, m.ledger, ended, func() { budget.NextPage(ctx) })
	if err != nil {
		return err
	}
	return sendPages(ctx, ledgerPatience, list, stream, func(ctx context.Context, page []ledger.Job) ([]*api.JobStatus, error) {
		c := auth.ClearanceOf(ctx, m.ledger.Local())
		c.Remember(page)
		return parseAll(page, func(j ledger.Job) (*api.JobStatus, error) {
			status := statusOf(j, job.Status{}, false, time.Time{})
			return status, redactStatusBy(ctx, c, status)
		})
	})
}

func addHistory(out *api.JobStatus, submitted time.Time, h piece.History) {
	at := func(since piece.Millis) *timestamppb.Timestamp {
		if since == 0 {
			return nil
		}
		return timestamppb.New(submitted.Add(since.Duration()))
	}
	out.Cpu = durationpb.New(h.CPU.Duration())
	out.Waits = each(h.Waits, func(w piece.Wait) *api.Wait {
		c := w.Cause
		return &api.Wait{Cause: string(c.Kind), Site: string(c.Site), ToSite: string(c.To), Table: legible(c.Table), Job: c.Job,
			Began: at(w.Began), Ended: at(w.Ended), Length: durationpb.New(w.Length.Duration()), Text: legible(c.Text())}
	})
	out.StageTimes = each(h.Stages, func(s piece.StageTimes) *api.StageTimes {
		return &api.StageTimes{Title: legible(s.Title), Began: at(s.Began), Mapped: at(s.Mapped), Ended: at(s.Ended)}
	})
}
