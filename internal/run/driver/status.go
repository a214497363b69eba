package driver

import (
	"cmp"
	"context"
	"fmt"

	"braid/internal/base/codec"
	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

// A Brief is the little that lists of jobs need of each.
type Brief struct {
	job.Outlook
	// Waiting says what holds the job up, if anything does.
	Waiting string
	// Runs says that it has been admitted. Until then its Outlook has at most a Pace, and the Unrouted bytes of its plan.
	Runs bool
	// After is the job that it waits for, if any.
	After tabledb.JobID
}

// Docket describes the jobs that this node drives. It is empty unless the node leads.
func (o *Supervisor) Docket() map[tabledb.JobID]Brief {
	docket := map[tabledb.JobID]Brief{}
	t := o.term.Load()
	if t == nil {
		return docket
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range t.cases {
		a := e.attempt
		if a == nil {
			continue
		}
		var trouble string
		if w := a.unanswered(); w.remedy != "" {
			trouble = w.why
		}
		trouble = cmp.Or(a.setback().why, trouble)
		switch {
		case a.driver != nil:
			a.use(func(d *job.Driver) {
				docket[a.record.ID] = Brief{Outlook: d.Outlook(), Waiting: cmp.Or(d.Waiting(), trouble), Runs: true}
			})
		case trouble != "":
			docket[a.record.ID] = Brief{Waiting: trouble}
		case a.waiting.inTurn:
			docket[a.record.ID] = Brief{Outlook: job.Outlook{Pace: a.waiting.why, Unrouted: a.unrouted}, After: tabledb.JobID(cmp.Or(a.waiting.causes...).Job)}
		default:
			docket[a.record.ID] = Brief{Waiting: a.waiting.why}
		}
	}
	return docket
}

// unanswered says which site's answer the attempt waits for, if any. It needs the term's lock.
func (a *attempt) unanswered() wait {
	if a.inquiry == nil {
		return wait{}
	}
	return a.inquiry.look().wait()
}

const askMethod = "driver.Ask"

type question struct {
	Job        tabledb.JobID
	WithGroups bool
}

// Ask gets a running job's status from the site that drives it.
func Ask(ctx context.Context, m *mesh.Mesh, site piece.Site, id tabledb.JobID, withGroups bool) (job.Status, error) {
	status, err := mesh.CallLead[question, job.Status](ctx, m, site, askMethod, question{id, withGroups})
	if err != nil {
		return job.Status{}, fmt.Errorf("ask the driver at %s: %w", site, err)
	}
	return checked(status)
}

func (o *Supervisor) answer(_ context.Context, q *question) (*job.Status, error) {
	t := o.term.Load()
	if t == nil {
		return nil, fmt.Errorf("%s does not lead its site now; ask again", o.Mesh.Self())
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	status := job.Status{Driver: t.self}
	e := t.cases[q.Job]
	if e != nil && e.attempt != nil {
		status.Waiting, status.Remedy = e.attempt.waiting.why, e.attempt.waiting.remedy
		e.attempt.use(func(d *job.Driver) {
			status = d.Status(q.WithGroups)
			status.Traffic = d.Traffic()
		})
		status.History = e.attempt.notes.history(t.now())
		if w := e.attempt.setback(); w.why != "" {
			status.Waiting, status.Remedy = w.why, w.remedy
		} else if w := e.attempt.unanswered(); status.Waiting == "" {
			status.Waiting, status.Remedy = w.why, w.remedy
		}
	}
	if e != nil && e.record.Reported().State == ledger.Waiting && status.Waiting == "" { // as just after a takeover
		status.Waiting = fmt.Sprintf("its driver at %s has yet to check its input", t.self)
	}
	return &status, nil
}

// finalStatusVersion is that of the format in which a finished job's status is stored (docs/formats.md).
const finalStatusVersion = 1

// FinalStatus reads a finished job's last status.
func FinalStatus(ctx context.Context, l *ledger.Ledger, j ledger.Job, withGroups bool) (status job.Status, err error) {
	finalStatus, err := l.FinalStatus(ctx, j, withGroups)
	if err != nil || len(finalStatus) == 0 {
		return status, err
	}
	if err := codec.Canonical.UnmarshalStored("the status of job "+string(j.ID), finalStatusVersion, finalStatus, &status); err != nil {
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
