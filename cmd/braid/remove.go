package main

import (
	"context"

	"github.com/spf13/cobra"

	"braid/api"
)

func removeVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NODE|SITE",
		Short: "Take a drained node or site out of the cluster, for good",
		Long: `Take a drained node or site out of the cluster. Its processes stop, its
certificates are refused, and its name can never be used again. First the copies
that stay are read back from their disks, which this waits for.

Use --force for one that is stolen, or lost for good. Whatever only it holds is
lost. For a site that includes its rows of every table: later jobs answer
without them.`,
		Args: cobra.ExactArgs(1),
	}
	// This removes what can no longer be drained, so that nothing waits for it. It is off because whatever only that
	// node or site holds is lost, so turn it on only for one that is stolen or gone for good. The gain was not
	// measured. See journal/bugs/C5.md.
	force := cmd.Flags().Bool("force", false, "do not wait for a drain, and give up whatever only it holds")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := s.Remove(ctx, args[0], *force); err != nil {
			return err
		}
		return s.say(&api.RemoveRequest{Name: args[0], Force: *force}, "removed %s", args[0])
	})
}
