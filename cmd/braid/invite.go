package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

func inviteVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "invite [SITE]",
		Short: "Print a line with which machines can join",
		Long: `Print a line with which any number of machines can join, until its token expires.
With a site, new or old, they can join only that one. A token cannot be revoked,
and a node can read all of the cluster's data, so keep it secret and brief.`,
		Example: "  braid invite lagos --valid 30m",
		Args:    cobra.MaximumNArgs(1),
	}
	valid := cmd.Flags().Duration("valid", time.Hour, "how long the token works, up to a week")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		site := append(args, "")[0]
		in, err := s.Invite(ctx, site, *valid)
		if err != nil {
			return err
		}
		return s.say(in, "%s", joinHint(in.Address, in.Token, site, in.Expires.AsTime()))
	})
}

func joinHint(address, token, site string, expires time.Time) string {
	return fmt.Sprintf("Until %s, other machines can join with:\n  braid join %s --token %s --name %s/NAME --address HOST:PORT",
		expires.Local().Format("2 Jan 15:04 MST"), address, token, cmp.Or(site, "SITE"))
}
