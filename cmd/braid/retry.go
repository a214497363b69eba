package main

import (
	"context"

	"github.com/spf13/cobra"
)

func retryVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retry JOB",
		Short: "Start a job again from the beginning",
		Long: `Start a failed, cancelled or running job again from the beginning, under the same
id. Finished is final: retrying a finished job changes nothing, says so, and
exits with 3. To run its SQL again, submit it again.`,
		Args: cobra.ExactArgs(1),
	}
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		change, err := s.Retry(ctx, args[0])
		if err != nil {
			return err
		}
		return s.sayChange(change)
	})
}
