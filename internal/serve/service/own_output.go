package service

// This file keeps the runs of a job that reads its own last output in order, so that a failed night is neither skipped nor counted twice.
//
// A run that was accepted is bound to the one before it, and can only be retried on that. A run that was refused has no job, so the
// name's newest record lists its request id (Spec.Outstanding). While that list is not empty, only its first request may read the name.
// A night that has a job gets no second one, and driver/skipped.go finds one that was never submitted.
// A job that does not read its own name starts afresh, and empties the list. See journal/own-output.md.

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/api"
	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan/syntax"
)

// mostOutstanding is three months of nights. Later requests are not remembered, and so cannot be repeated.
const mostOutstanding = 100

// outstandingAt gives the list of a name's newest job. A refusal that has none does not say whose it was.
func outstandingAt(newest ledger.Job) []string {
	if newest.Refused && len(newest.Outstanding) == 0 {
		return []string{""}
	}
	return newest.Outstanding
}

// withRefused adds a refused request to the list. One whose id was drawn, or already has a job, cannot be repeated.
func withRefused(outstanding []string, id string, hasJob bool) []string {
	switch {
	case slices.Contains(outstanding, id), slices.Contains(outstanding, ""):
		return outstanding
	case hasJob, strings.HasPrefix(id, api.DrawnRequestID), len(id) > maxRequestID, len(outstanding) >= mostOutstanding:
		id = ""
	}
	return append(slices.Clip(outstanding), id)
}

// lastRun gives the job that a submission reads by its own name, and the requests that are still outstanding after it.
func lastRun(ctx context.Context, from *ledger.Ledger, spec ledger.Spec, newest ledger.Job) (last ledger.Job, left []string, err error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	if last = newest; newest.Refused {
		if last, _, err = newestNamed(ctx, from, spec.Name, func(j ledger.Job) bool { return !j.Refused }); err != nil {
			return last, nil, err
		}
	}
	if err := refuseSecondRun(ctx, from, spec, last); err != nil {
		return last, nil, err
	}
	before := outstandingAt(newest)
	if i := slices.Index(before, spec.RequestID); i >= 0 {
		before, left = before[:i], before[i+1:]
	}
	failed := last.State == ledger.Failed || last.State == ledger.Cancelled
	var why string
	switch {
	case last.ID == "" || !failed && !mayHaveOutput(last):
		return last, nil, refuse("%s reads its own last output, which is gone; submit a query of that name which does not read it", spec.Name)
	case slices.Contains(before, ""):
		why = fmt.Sprintf("an earlier submission was refused, and cannot be repeated under its request id (see `braid status %s`)", newest.ID)
	case failed && strings.HasPrefix(last.RequestID, api.DrawnRequestID):
		why = fmt.Sprintf("job %s is %s; run `braid retry %[1]s`, and then %[3]s", last.ID, last.State, repeatInOrder(before))
	case failed:
		why = fmt.Sprintf("job %s is %s; %s", last.ID, last.State, repeatInOrder(slices.Concat([]string{last.RequestID}, before)))
	case len(before) > 0:
		why = "earlier submissions were refused; " + repeatInOrder(before)
	default:
		return last, left, nil
	}
	return last, nil, refuse("%s reads its own last output, but %s\n%s", spec.Name, why, howToStartAfresh(ctx, from, spec.Name))
}

// nightOf tells nights apart by their parameters. It is empty unless one is a date, since others may be the same every night.
func nightOf(params []string) string {
	var pairs []string
	dated := false
	for _, pair := range params {
		name, value, _ := strings.Cut(pair, "=")
		pair = name + "=" + strings.Trim(value, "'")
		_, isDate := period.Parse(pair)
		pairs, dated = append(pairs, pair), dated || isDate
	}
	if !dated {
		return ""
	}
	digest := piece.Name(slices.Compact(slices.Sorted(slices.Values(pairs))))
	return hex.EncodeToString(digest[:])
}

// A secondRun is the refusal of a night that has a job already. It is not recorded, since it does not make the name's output out of date.
type secondRun struct{ error }

func (s secondRun) Unwrap() error { return s.error }

// mostRuns bounds the search for a night's first job, which the job history bounds too.
const mostRuns = 1000

// refuseSecondRun looks for the same night among the runs that lead to the last one. Each user has request ids of their own, so
// an operator who repeats a scheduler's command makes another job.
func refuseSecondRun(ctx context.Context, from *ledger.Ledger, spec ledger.Spec, last ledger.Job) error {
	runs, err := from.FindJobs(ctx, ledger.JobSearch{Name: spec.Name, Limit: mostRuns})
	if err != nil {
		return err
	}
	wentIn := []tabledb.JobID{last.ID}
	for _, run := range slices.Backward(runs) {
		if !slices.Contains(wentIn, run.ID) {
			continue
		}
		wentIn = slices.AppendSeq(wentIn, maps.Values(run.Inputs))
		var why string
		switch sameID := run.RequestID == spec.RequestID; {
		case run.BuildsOn() == "", sameID && run.User == spec.User:
			continue
		case sameID:
			why = fmt.Sprintf("job %s, of user %s, has the same request id", run.ID, run.User)
		case run.Night == spec.Night && spec.Night != "" && !spec.AnyDates:
			why = fmt.Sprintf("job %s has the same parameters; if the query is meant to take a date again, give --any-dates", run.ID)
		default:
			continue
		}
		if !givesRows(run) {
			why += fmt.Sprintf("\nthat job is %s, and `braid retry %s` runs it again\n%s", run.State, run.ID, howToStartAfresh(ctx, from, spec.Name))
		}
		return secondRun{refuse("%s reads its own last output, and would count this night twice: %s", spec.Name, why)}
	}
	return nil
}

func repeatInOrder(earlier []string) string {
	return "repeat these requests in order, with --retry and the same ids: " + strings.Join(append(slices.Clip(earlier), "this one"), ", ")
}

// howToStartAfresh is the remedy for nights that cannot be repeated. It gives the last output the name again.
func howToStartAfresh(ctx context.Context, from *ledger.Ledger, name string) string {
	kept, _, _ := newestNamed(ctx, from, name, func(j ledger.Job) bool { return j.Life(j.Attempt) == ledger.Kept }) // it is only advice
	return fmt.Sprintf("each request id counts as a night; if two are for the same night, or one cannot be repeated, "+
		"go back to the last finished run with `braid submit --name %s 'FROM \"%s\"'`, "+
		"and submit each night after that one under a new request id", name, cmp.Or(string(kept.ID), "JOB"))
}

// withoutOwnOutput leaves the earlier runs out of a job that has yet to finish. A new run would read them as they are too,
// so nothing that has since happened to their input is a reason not to repeat it.
func withoutOwnOutput(j ledger.Job) ledger.Job {
	if own := syntax.Fold(j.Name); j.BuildsOn() != "" && j.State != ledger.Finished {
		j.Inputs = maps.Clone(j.Inputs)
		delete(j.Inputs, own)
		j.Pin = slices.DeleteFunc(slices.Clone(j.Pin), func(p tabledb.Pin) bool { return syntax.Fold(p.Table) == own })
	}
	return j
}
