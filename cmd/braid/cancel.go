package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"braid/api"
)

func cancelVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel JOB",
		Short: "Stop a job; none of its output is ever seen",
		Long: `Stop a job; none of its output is ever seen. Finished is final: cancelling a
finished job changes nothing, says so, and exits with 3.`,
		Args: cobra.ExactArgs(1),
	}
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		change, err := s.Cancel(ctx, args[0])
		if err != nil {
			return err
		}
		return s.sayChange(change)
	})
}

// sayChange reports a cancel or a retry, which a finished job refuses.
func (s *session) sayChange(change *api.Change) (err error) {
	job := change.Job
	if job.State != api.State_FINISHED || s.json {
		err = s.say(change, "%s", headline(&api.JobStatus{Job: job}))
	}
	if job.State == api.State_FINISHED && !change.Changed {
		final := fmt.Errorf("%s has finished, which is final, so nothing was changed", label(job))
		err = errors.Join(err, exitError{exitRefused, final})
	}
	return err
}
