package driver

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/fxamacker/cbor/v2"

	"braid/internal/job"
	"braid/internal/ledger"
)

// A Brief is the little that lists of jobs need of each.
type Brief struct {
	job.Outlook
	// Waiting says what holds the job up, if anything does.
	Waiting string
}

// Docket describes the jobs that this node drives. It is empty unless the node leads.
func (o *Office) Docket() map[ledger.JobID]Brief {
	docket := map[ledger.JobID]Brief{}
	t := o.term.Load()
	if t == nil {
		return docket
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, a := range t.running {
		brief := Brief{Waiting: a.waiting}
		switch {
		case a.driver != nil:
			brief = Brief{a.driver.Outlook(), a.driver.Waiting()}
		case a.config != nil, a.inTurn:
			brief = Brief{Outlook: job.Outlook{Pace: a.waiting}}
		}
		docket[a.record.ID] = brief
	}
	return docket
}

// Story reads a finished job's last status.
func Story(ctx context.Context, l *ledger.Ledger, j ledger.Job) (status job.Status, err error) {
	story, err := l.Story(ctx, j)
	if err != nil || len(story) == 0 {
		return status, err
	}
	mode, err := cbor.DecOptions{MaxArrayElements: max(len(story), 16)}.DecMode()
	if err != nil {
		return status, err
	}
	if err := mode.Unmarshal(story, &status); err != nil {
		return job.Status{}, err
	}
	return checked(status)
}

func checked(status job.Status) (job.Status, error) {
	if err := status.Check(); err != nil {
		return job.Status{}, err
	}
	return status, nil
}

// lateChecks in a row must agree, since the first estimates go by links not yet measured.
const lateChecks = 2

// watchDeadline logs when a job comes to look late, and when it no longer does.
func (a *attempt) watchDeadline() {
	outlook := a.driver.Outlook()
	slog.Debug("outlook", "job", a.record.ID, "left", outlook.Left.Seconds())
	by := a.record.Late(time.Now(), outlook.Left)
	if by == 0 {
		if a.late >= lateChecks {
			slog.Info("job is expected to meet its deadline after all", "job", a.record.ID)
		}
		a.late = 0
	} else if a.late++; a.late == lateChecks {
		slog.Warn("job is expected to miss its deadline", "job", a.record.ID, "name", a.record.Name,
			"deadline", a.record.Deadline, "by", by.Round(time.Second), "why", cmp.Or(a.driver.Waiting(), outlook.Pace))
	}
}
