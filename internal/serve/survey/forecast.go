package survey

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/decide/forecast"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// A Forecast says when the open jobs are expected to have ended.
type Forecast struct {
	// End is zero if every open job is held, or none is open.
	End time.Time `json:"end,omitzero"`
	// Chain has the jobs that lead up to the End. Each waits for the one before.
	Chain []tabledb.JobID `json:"chain"`
	// Site is the one whose slots set the pace or, with To, the link that does. It is empty if only the chain does.
	Site piece.Site `json:"site"`
	To   piece.Site `json:"to_site"`
	// Held has the jobs that wait for data or for a site, themselves or through another job. The End leaves them out.
	Held []tabledb.JobID `json:"held"`
	// Jobs counts those that the End covers, and Guessed those of them with neither a plan nor an earlier run to go by.
	Jobs    int `json:"jobs"`
	Guessed int `json:"guessed"`
}

// addForecast also gives each open job its expected end, and marks as held those that wait for a job that is.
func (p *Picture) addForecast(past history, reports []report) {
	night, briefs := p.capacity(reports)
	runs := earlierRunsOf(past)
	var covered []*Job
	places, held := map[tabledb.JobID]int{}, map[tabledb.JobID]*Job{}
	for i := range p.Jobs { // the oldest first, so each comes after those that it waits for
		j := &p.Jobs[i]
		record, b := past.jobs[j.ID], briefs[j.ID]
		if j.State.Ended() || record.Does(ledger.Compact) { // which uses only what is idle, and for which nobody waits
			continue
		}
		work, guessed := runs.workLeft(record, b)
		for _, id := range awaitedBy(record, b) {
			if place, open := places[id]; open {
				work.After = append(work.After, place)
			} else if cause := held[id]; cause != nil && !j.Held {
				j.Held, j.Note, j.heldBy = true, cause.Note, cmp.Or(cause.heldBy, cause.ID)
			}
		}
		if j.Held && !j.ForDisk { // space comes as other jobs end
			held[j.ID], p.Forecast.Held = j, append(p.Forecast.Held, j.ID)
			continue
		}
		if guessed {
			p.Forecast.Guessed++
		}
		places[j.ID], covered, night.Jobs = len(covered), append(covered, j), append(night.Jobs, work)
	}
	f := forecast.Make(night)
	for i, j := range covered {
		if !j.Held && !j.Stalled && !j.Blocked && f.Ends[i] > 0 {
			j.Expected, j.Late = p.Now.Add(f.Ends[i]), past.jobs[j.ID].Late(p.Now, f.Ends[i]).Seconds()
		}
	}
	for _, i := range f.Chain {
		p.Forecast.Chain, p.Forecast.End = append(p.Forecast.Chain, covered[i].ID), p.Now.Add(f.Ends[i])
	}
	p.Forecast.Site, p.Forecast.To, p.Forecast.Jobs = f.Site, f.To, len(covered)
}

// capacity gives a night without jobs, and what the drivers that are in reach say of theirs.
func (p *Picture) capacity(reports []report) (night forecast.Night, briefs map[tabledb.JobID]brief) {
	briefs = map[tabledb.JobID]brief{}
	for i, site := range p.Sites {
		if !site.Dark {
			night.Sites = append(night.Sites, forecast.Site{Name: site.Name, Slots: site.Slots, Queue: reports[i].Queue})
			maps.Copy(briefs, reports[i].Jobs)
		}
	}
	for _, l := range p.Links {
		if !l.Down && l.Rate > 0 {
			night.Links = append(night.Links, forecast.Link{From: l.From, To: l.To, Rate: float64(l.Rate), Backlog: float64(l.Backlog)})
		}
	}
	return night, briefs
}

// awaitedBy lists the jobs that must end before this one begins. Some of them may have.
func awaitedBy(j ledger.Job, b brief) []tabledb.JobID {
	ids := append(slices.Sorted(maps.Values(j.Inputs)), b.After)
	if j.Deferral != nil {
		ids = append(ids, j.Deferral.Needs()...)
	}
	return ids
}

// earlierRuns has what the finished jobs of the last day took.
type earlierRuns struct {
	byName map[string]forecast.Job
	// typical is the one with the median time.
	typical forecast.Job
}

func earlierRunsOf(past history) earlierRuns {
	runs, newest := earlierRuns{byName: map[string]forecast.Job{}}, map[string]int64{}
	var all []forecast.Job
	for _, j := range past.jobs {
		h := j.Histories.Joined()
		if j.State != ledger.Finished || len(h.Stages) == 0 || j.Does(ledger.Compact) {
			continue
		}
		took := forecast.Job{Left: runningTime(j), Unrouted: float64(j.Traffic.Total()), CPU: h.CPU.Duration()}
		if name := sqltext.Fold(j.ListedName()); name != "" && j.Seq > newest[name] {
			runs.byName[name], newest[name] = took, j.Seq
		}
		all = append(all, took)
	}
	if slices.SortFunc(all, func(a, b forecast.Job) int { return cmp.Compare(a.Left, b.Left) }); len(all) > 0 {
		runs.typical = all[len(all)/2]
	}
	return runs
}

// workLeft goes by a job's driver once it runs. Until then it goes by the last run of its name, by its plan, or by a typical job.
func (runs earlierRuns) workLeft(j ledger.Job, b brief) (work forecast.Job, guessed bool) {
	work, ranBefore := runs.byName[sqltext.Fold(j.ListedName())]
	switch {
	case b.Runs:
		work = forecast.Job{Left: b.Left, Routed: float64(b.Routed), Unrouted: float64(b.Unrouted)}
	case ranBefore:
	case b.Unrouted > 0:
		work = forecast.Job{Unrouted: float64(b.Unrouted), CPU: runs.typical.CPU}
	default:
		work, guessed = runs.typical, true
	}
	work.Priority = j.Priority
	return work, guessed
}
