package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"braid/api"
)

func waitVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "wait JOB",
		Short: "Wait for a job to end, showing its progress by site",
		Long: `Wait for a job to end, showing its progress by site. JOB is an id, or a name,
which means the newest job of that name. Interrupting this leaves the job running.
It says so as soon as the job is expected to miss its deadline.

The exit code is 0 if the job finished, 1 if it failed, 4 if it was cancelled,
and 5 if --timeout came first.`,
		Args: cobra.ExactArgs(1),
	}
	timeout := cmd.Flags().Duration("timeout", 0, "stop waiting after this long; the job goes on")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		if *timeout > 0 {
			var cancel context.CancelFunc
			late := exitError{exitUnavailable, fmt.Errorf("job %s has not ended after %v; see `braid status %[1]s`", args[0], *timeout)}
			ctx, cancel = context.WithTimeoutCause(ctx, *timeout, late)
			defer cancel()
		}
		return s.waitFor(ctx, args[0])
	})
}

// waitFor follows a job, and reports its end.
func (s *session) waitFor(ctx context.Context, ref string) error {
	job, err := s.follow(ctx, ref)
	if err != nil {
		return err
	}
	if job.State == api.State_FINISHED && !hasOutput(job) {
		return s.say(job, "%s", headline(&api.JobStatus{Job: job}))
	}
	if job.State == api.State_FINISHED || s.json {
		err = s.say(job, "%s\nnext: `braid get %s`", headline(&api.JobStatus{Job: job}), job.Id)
	}
	warnOfInput(job)
	return errors.Join(err, outcome(job))
}

// follow waits for a job's end, with live progress on a terminal.
func (s *session) follow(ctx context.Context, ref string) (*api.Job, error) {
	show, clear := liveProgress()
	defer clear()
	if show == nil {
		watching, stop := context.WithCancel(ctx)
		defer stop()
		go s.warnIfLate(watching, ref)
	}
	return s.Wait(ctx, ref, show)
}

// warnIfLate tells a script's log once that a job will miss its deadline. It asks
// seldom, since the driver may be over a link.
func (s *session) warnIfLate(ctx context.Context, ref string) {
	for gap := 2 * time.Second; ; gap = min(gap+time.Second, 30*time.Second) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(gap):
		}
		switch status, err := s.Status(ctx, ref); {
		case err != nil:
		case status.Job.Deadline == nil:
			return
		case status.Late != nil:
			fmt.Fprintln(os.Stderr, "braid: warning:", headline(status))
			return
		}
	}
}

// liveProgress gives what shows a job's progress, or nil if there is no terminal.
func liveProgress() (show func(*api.JobStatus), clear func()) {
	live := new(display)
	if isTerminal(os.Stderr) {
		show = func(status *api.JobStatus) { live.show(progress(status)) }
	}
	return show, func() { live.show("") }
}

// outcome is nil for a job that has finished, and otherwise says how it ended.
func outcome(job *api.Job) error {
	text := errors.New(headline(&api.JobStatus{Job: job}))
	switch job.State {
	case api.State_FINISHED:
		return nil
	case api.State_CANCELLED:
		return exitError{exitCancelled, text}
	}
	return exitError{exitFailed, text}
}
