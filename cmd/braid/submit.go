package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"braid/api"
)

const aboutSubmit = `Start a job: one SELECT in DuckDB's dialect. It outlives this command.

The job's output takes its name, which for a file defaults to the file's. Using
a name again makes a new job, whose output replaces the old one when it finishes.
An older job that finishes later does not take the name back.
A scheduler that may run this command twice should pass --request-id. An id
that was first used with other SQL, parameters or another name is refused.

In a cluster of two sites, a submission without --wait exits with 5 if the other
site does not get its record within --patience. The job is submitted all the same.

A query may read another job's output as a table, by that job's name. It waits
for that job, and fails if that one does. A job cannot have a table's name.
By its own name a job reads its last run. If a night of such a job has failed,
repeat that night and the later ones in order, with --retry and the same ids.
Without --any-dates, such a job neither repeats a night nor passes over a date.

On a table that is partitioned by date or time, a job waits for each site that
loads the table and lacks a date that the job may read, and for loads
that have begun. "braid seal" at that site says that it has nothing to load.
--allow-partial runs on what is there; the output, and any made from it, is then
marked as partial. Only a seal shows that a site's rows for a date are complete,
and on a table without a date a job waits only for loads that are open or have
failed, unless "braid declare" says more.

Given a folder, it submits every .sql file in it and waits for them all. The exit
code is 0 if all finished, else that of the first that did not. A file may have
its own "-- priority: 10", "-- deadline: 2h" and "-- max-time: 30m" lines, and
likewise for the other limits.

A file may also be a CREATE, INSERT, MERGE, UPDATE or DELETE. A job runs after all
that write the tables which it reads. Those that write one table run in the order of
their files' names, after its CREATE. The cluster keeps that order if this command
stops. With --param day=2027-01-01..2027-01-07 it submits each of those dates in turn,
and adds "-DATE" to the request id. See docs/tables.md.

A job that goes over one of its --max limits fails, and says which. Without the
flag, the limit is the one that ` + "`braid policy`" + ` shows. A flag may raise a default,
but not a limit that an administrator has set.

With --mapper and --reducer the job is a program over a table, as in Hadoop
Streaming. An operator must have allowed programs. See docs/programs.md.`

func submitVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "submit QUERY | FILE.sql | FOLDER | - | TABLE --mapper CMD --reducer CMD",
		Short: "Start a job, or a folder of jobs",
		Long:  aboutSubmit,
		Example: `  braid submit rollup.sql --priority 10 --deadline 2h
  braid submit --name counts --wait 'SELECT depot, count(*) FROM scans GROUP BY ALL'
  braid submit night/ --param day=2027-01-04 --request-id night-2027-01-04`,
		Args: cobra.ExactArgs(1),
	}
	flags, program := addJobFlags(cmd), addProgramFlags(cmd)
	wait := cmd.Flags().Bool("wait", false, "wait for the end, and exit as the job did; the default for a folder")
	// This runs a failed or cancelled job again under its request id. It is off because a mere repeat of a request
	// must not undo a cancel, so turn it on once the cause of the failure is mended. The gain was not measured. See
	// journal/client.md.
	cmd.Flags().BoolVar(&flags.retry, "retry", false, "if --request-id finds a job that failed or was cancelled, start it again")
	// This lets a running total take one date twice, or only some dates. It is off because either is more often a mistake, which
	// spoils the total for good. Turn it on for a job that replaces a date's rows, or samples dates. See journal/own-output.md.
	cmd.Flags().BoolVar(&flags.anyDates, "any-dates", false, "let a job that reads its own last output repeat a night, or pass over dates")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		read, waitForAll := flags.read, *wait || !cmd.Flags().Changed("wait")
		if program.given() {
			read = func(table string) (*api.SubmitRequest, error) { return program.request(flags, table) }
		} else if info, err := os.Stat(args[0]); err == nil && info.IsDir() {
			return s.submitNight(ctx, flags, waitForAll, func(f *jobFlags) ([]*entry, error) { return readNight(args[0], f) })
		} else if flags.hasRange() && args[0] == "-" {
			return usageError("a range of dates needs its SQL in an argument, a file or a folder")
		} else if flags.hasRange() {
			return s.submitNight(ctx, flags, waitForAll, func(f *jobFlags) ([]*entry, error) { return []*entry{readEntry(args[0], f, nil)}, nil })
		}
		req, err := read(args[0])
		if err != nil {
			if name, isFile := jobNameOf(args[0]); isFile || flags.name != "" {
				_, _ = s.Submit(ctx, flags.refused(name, err)) // it can only repeat the error
			}
			return err
		}
		job, err := s.submit(ctx, req, flags.retry, *wait, chain{})
		if err != nil {
			return err
		}
		if *wait {
			return s.waitFor(ctx, job.Id)
		}
		unconfirmed := s.confirm(ctx, req, job)
		return cmp.Or(s.saySubmitted(job, flags.requestID != ""), unconfirmed)
	})
}

func (s *session) saySubmitted(job *api.Job, hasRequestID bool) error {
	if hasRequestID && job.State.Ended() {
		return s.say(job, "%s\nthat is the job of this request id; --retry starts it again, unless it has finished", headline(&api.JobStatus{Job: job}))
	}
	if job.State == api.State_WAITING && job.Reason != "" {
		return s.say(job, "%s is submitted, and is waiting: %s\nnext: `braid wait %s`", label(job), job.Reason, job.Id)
	}
	return s.say(job, "%s is submitted\nnext: `braid wait %s`", label(job), job.Id)
}

// submit gives the new job or, for a request id that has been used, the old one.
func (s *session) submit(ctx context.Context, req *api.SubmitRequest, retry, wait bool, c chain) (*api.Job, error) {
	job, err := s.Submit(ctx, req)
	if c = c.of(job); err == nil && retry && (c.name != "" || c.changesTables) && job.NameTakenBy != "" {
		err = s.repeatOldNight(ctx, job, req, c)
	}
	if err == nil && req.RequestId != "" {
		err = c.checkFound(job, req, wait)
	}
	restart := err == nil && retry && isUnfinished(job)
	if err == nil && job.AllowPartial && !req.AllowPartial && (restart || !job.State.Ended()) {
		return job, fmt.Errorf("the request id %s belongs to %s, which was started with --allow-partial, and so may finish without a late site's rows; "+
			"give that flag, or use a new request id", req.RequestId, label(job))
	}
	// A job of this request id that still waits has to be started again for the flag to count.
	release := req.AllowPartial && job.GetState() == api.State_WAITING && !job.AllowPartial
	if err != nil || !release && !restart {
		return job, err
	}
	change, err := s.retry(ctx, job.Id, req.AllowPartial)
	return change.GetJob(), err
}

// checkFound fails if the job that a request id has found cannot give what the command
// promises. One that waits promises that the rows are then there under the job's name.
func checkFound(job *api.Job, req *api.SubmitRequest, wait bool) error {
	return chain{}.of(job).checkFound(job, req, wait)
}

func (c chain) checkFound(job *api.Job, req *api.SubmitRequest, wait bool) error {
	if c.changesTables && job.State == api.State_FINISHED && job.Statement != "" && (len(job.Partial) == 0 || req.AllowPartial) {
		return nil // it has taken effect, and the folder's later statements may well have changed what it read
	}
	if job.State == api.State_FINISHED && job.ChangedInput != "" && job.ReplacedInput == "" && job.RemovedInput == "" {
		fmt.Fprintf(os.Stderr, "braid: warning: %s had finished under this request id, and is not run again, though table %s has changed since; %s\n",
			label(job), job.ChangedInput, c.advice("a new request id runs it afresh"))
	}
	var why string
	switch {
	case job.ReplacedInput != "":
		why = fmt.Sprintf("read rows of %s that have been replaced since", job.ReplacedInput)
	case job.RemovedInput != "":
		why = fmt.Sprintf("read rows of %s that have been dropped or changed since", job.RemovedInput)
	case len(job.Partial) > 0 && job.State == api.State_FINISHED && !req.AllowPartial:
		why = "is partial: " + job.Shortfalls()
	case wait && job.State == api.State_FINISHED && job.Reason != "" && hasOutput(job):
		why = "has no output any more (" + job.Reason + ")"
	case job.NameTakenBy == "":
		return nil
	default:
		if why = "has lost its name to the later job " + job.NameTakenBy; !wait {
			fmt.Fprintf(os.Stderr, "braid: warning: %s %s\n", label(job), why)
			return nil
		}
	}
	remedy := "to run it again, use a new request id"
	if job.State == api.State_FINISHED && job.Table != "" && !strings.HasPrefix(job.Statement, "CREATE") {
		remedy = fmt.Sprintf("it has changed the table %s, so undo that if it must not count twice; then, %s", job.Table, remedy)
	}
	return fmt.Errorf("the request id %s belongs to %s, which %s; %s", req.RequestId, label(job), why, c.advice(remedy))
}
