package driver

import (
	"context"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"braid/internal/job"
	"braid/internal/ledger"
	"braid/internal/mesh"
	"braid/internal/piece"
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
		switch {
		case a.driver != nil:
			a.use(func(d *job.Driver) { docket[a.record.ID] = Brief{d.Outlook(), d.Waiting()} })
		case a.waiting.inTurn:
			docket[a.record.ID] = Brief{Outlook: job.Outlook{Pace: a.waiting.why}}
		default:
			docket[a.record.ID] = Brief{Waiting: a.waiting.why}
		}
	}
	return docket
}

const askMethod = "driver.Ask"

type question struct {
	Job        ledger.JobID
	WithGroups bool
}

// Ask gets a running job's status from the site that drives it.
func Ask(ctx context.Context, m *mesh.Mesh, site piece.Site, id ledger.JobID, withGroups bool) (job.Status, error) {
	status, err := mesh.CallLead[question, job.Status](ctx, m, site, askMethod, question{id, withGroups})
	if err != nil {
		return job.Status{}, fmt.Errorf("ask the driver at %s: %w", site, err)
	}
	return checked(status)
}

func (o *Office) answer(_ context.Context, q *question) (*job.Status, error) {
	t := o.term.Load()
	if t == nil {
		return nil, fmt.Errorf("%s does not lead its site now; ask again", o.Mesh.Self())
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	status := job.Status{Driver: t.self}
	if e := t.cases[q.Job]; e != nil && e.attempt != nil {
		status.Waiting, status.Remedy = e.attempt.waiting.why, e.attempt.waiting.remedy
		e.attempt.use(func(d *job.Driver) { status = d.Status(q.WithGroups) })
		if e.attempt.inquiry != nil && status.Waiting == "" {
			status.Waiting = e.attempt.inquiry.holdUp()
		}
	}
	return &status, nil
}

// Story reads a finished job's last status.
func Story(ctx context.Context, l *ledger.Ledger, j ledger.Job, withGroups bool) (status job.Status, err error) {
	story, err := l.Story(ctx, j, withGroups)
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
