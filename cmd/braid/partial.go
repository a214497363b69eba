package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/pflag"

	"braid/api"
)

// This file words what users are told of late sites, and of outputs that lack their rows.

// addPartialFlag adds the switch that gives an answer now, without waiting for late sites. It is off because the
// answer may lack their rows, so turn it on for a job whose readers prefer a marked estimate to a delay. It saves
// as much time as the site is late, which was not measured. See journal/late-sites.md.
func addPartialFlag(flags *pflag.FlagSet, allow *bool) {
	flags.BoolVar(allow, "allow-partial", false, "do not wait for late sites; if any is late, the output is marked as partial")
}

// warnOfLateSites tells a script's log why its job does not start.
func warnOfLateSites(status *api.JobStatus) {
	fmt.Fprintf(os.Stderr, "braid: %s is waiting: %s\n%s\n", label(status.Job), status.Waiting, status.Remedy)
}

// warnOfInput tells what a finished job's state does not.
func warnOfInput(job *api.Job) {
	for _, warning := range job.Warnings {
		fmt.Fprintf(os.Stderr, "braid: warning: %s: %s\n", label(job), warning)
	}
	if job.ReplacedInput != "" {
		fmt.Fprintf(os.Stderr, "braid: warning: %s read rows of %s that have been replaced since; for the new ones, submit it again, after any job whose output it reads\n", label(job), job.ReplacedInput)
	} else if job.StaleInput != "" {
		fmt.Fprintf(os.Stderr, "braid: warning: %s is stale: %s; to bring it up to date, submit it again, after any job whose output it reads\n",
			label(job), whyStale(job))
	}
}

func whyStale(job *api.Job) string {
	if job.StaleInput == "" {
		return ""
	}
	return job.StaleInput + " has gained or lost rows since it was read"
}

// warnIfPartial goes to standard error, since the rows may be on standard output.
func warnIfPartial(job *api.Job) {
	if len(job.Partial) > 0 {
		fmt.Fprintf(os.Stderr, "braid: warning: the output of %s is partial: %s\n", label(job), job.Shortfalls())
	}
}

// stateOf is a job's state in a list.
func stateOf(job *api.Job) string {
	if len(job.Partial) > 0 && (job.State == api.State_FINISHED || job.State == api.State_RUNNING) {
		return job.State.Word() + " (partial)"
	}
	return job.State.Word()
}

// lastLoads gives the evidence by which a user can judge whether unsealed input is complete.
func lastLoads(status *api.JobStatus) string {
	if len(status.Unsealed) == 0 {
		return ""
	}
	var rows [][]string
	for _, last := range status.Unsealed {
		rows = append(rows, []string{"", last.Table, last.Site, last.Time.AsTime().Local().Format(time.DateTime)})
		if last.Watermark != nil {
			rows[len(rows)-1] = append(rows[len(rows)-1], "watermark "+inUTC(last.Watermark.AsTime()))
		}
	}
	return "not all of its input is sealed, so it may be incomplete; each site's last load was at:\n" + align(rows)
}
