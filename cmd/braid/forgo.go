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

A job's status names the loader that owes the files. With --loader, the failed
loads of other loaders go on holding jobs. Without it, this also ends the
warnings about failed loads of sites that have been removed.

A load that is still open counts as failed if its loader has been silent for
10 s, so the command may take that long. One that is running is left alone.`,
		Example: `  braid forgo scans day=2027-01-04
  braid forgo scans day=2027-01-04 --loader dock1`,
		Args: cobra.MinimumNArgs(1),
	}
	loader := cmd.Flags().String("loader", "", "do without the files of only the loader of this `name`")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		if *loader == "" && cmd.Flags().Changed("loader") { // as from a script's unset variable
			return usageError("--loader is empty; leave it out to do without the files of every loader")
		}
		if err := s.Forgo(ctx, args[0], args[1:], *loader); err != nil {
			return err
		}
		return s.say(&api.ForgoRequest{Table: args[0], Site: s.Site(), Partitions: args[1:], Loader: *loader}, "jobs no longer wait for those failed loads of %s at %s", args[0], s.Site())
	})
}
