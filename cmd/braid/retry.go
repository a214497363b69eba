package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"braid/api"
)

func retryVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retry JOB",
		Short: "Start a job again from the beginning",
		Long: `Start a failed, cancelled or running job again from the beginning, under the same
id. Finished is final: retrying a finished job changes nothing, says so, and
exits with 3. To run its SQL again, submit it again.

With --allow-partial, a job that waits for a late site goes on without it.`,
		Args: cobra.ExactArgs(1),
	}
	var allowPartial bool
	addPartialFlag(cmd.Flags(), &allowPartial)
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		change, err := s.retry(ctx, args[0], allowPartial)
		if err != nil {
			return err
		}
		if name := change.Job.RemovedInput; name != "" {
			fmt.Fprintf(os.Stderr, "braid: warning: %s reads the output that %s meant when it was submitted, though that name has been taken since; for the new rows, submit it again\n", label(change.Job), name)
		}
		return s.sayChange(change)
	})
}

func (s *session) retry(ctx context.Context, job string, allowPartial bool) (*api.Change, error) {
	if allowPartial {
		return s.RetryPartial(ctx, job)
	}
	return s.Retry(ctx, job)
}
