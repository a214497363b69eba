package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"braid/api"
)

func detachVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "detach TABLE",
		Short: "Take a site's attached files out of a table",
		Long: `Take a site's attached files out of a table. The files are not touched, and jobs
that are running still read them. A table that has nothing else is gone.
A detach also takes the seals that covered its rows, as a drop does. If you attach
or load those partitions again, seal them again.`,
		Args: cobra.ExactArgs(1),
	}
	site := cmd.Flags().String("site", "", "the site that attached them, which need not be up (default: this site)")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		req := &api.DetachRequest{Table: args[0], Site: cmp.Or(*site, s.Site())}
		if err := s.Detach(ctx, req.Table, req.Site); err != nil {
			return err
		}
		return s.say(req, "detached %s at %s", req.Table, req.Site)
	})
}
