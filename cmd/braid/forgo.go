package main

import (
	"context"

	"github.com/spf13/cobra"

	"braid/api"
)

func forgoVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forgo TABLE [PARTITION...]",
		Short: "Do without the files of this site's failed loads",
		Long: `A job that needs a date waits while a site's load into that date has failed and
has not been repeated with success. If those files are not to be loaded, this
says so, for some partitions or for the whole table. Jobs then go on without
them, and are not marked as partial. Unlike a seal, it leaves the date open to
later loads.

A load that is still open counts as failed if its loader has been silent for
10 s, so the command may take that long. One that is running is left alone.`,
		Example: "  braid forgo scans day=2027-01-04",
		Args:    cobra.MinimumNArgs(1),
	}
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := s.Forgo(ctx, args[0], args[1:]); err != nil {
			return err
		}
		return s.say(&api.ForgoRequest{Table: args[0], Site: s.Site(), Partitions: args[1:]}, "jobs no longer wait for those failed loads of %s at %s", args[0], s.Site())
	})
}
