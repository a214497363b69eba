package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/node"
	"braid/internal/serve/membership"
)

func inviteVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "invite [SITE]",
		Short: "Print a line with which machines can join",
		Long: `Print a line with which any number of machines can join, until its token expires.
With a site, new or old, they can join only that one. A token cannot be revoked,
and a node can read all of the cluster's data, so keep it secret and brief.

A token also lets back a node whose certificate has expired. If the cluster is
down for that reason, give --config on a signer's machine.`,
		Example: "  braid invite lagos --valid 30m",
		Args:    cobra.MaximumNArgs(1),
	}
	valid := cmd.Flags().Duration("valid", time.Hour, "how long the token works, up to a week")
	config := cmd.Flags().String("config", "", "make the token with the key beside this signer's configuration file, and ask no node")
	withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		site := append(args, "")[0]
		in, err := s.Invite(ctx, site, *valid)
		if err != nil {
			return err
		}
		return s.say(in, "%s", joinHint(in.Address, in.Token, site, in.Expires.AsTime()))
	})
	askCluster := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *config == "" {
			return askCluster(cmd, args)
		}
		asJSON, _ := cmd.Flags().GetBool("json") // withSession has defined it
		return inviteWithKey(&session{json: asJSON}, *config, append(args, "")[0], *valid)
	}
	return cmd
}

// inviteWithKey needs no profile, since a node that reaches no member of the ledger cannot check a user's token.
func inviteWithKey(s *session, path, site string, valid time.Duration) error {
	c, err := node.ReadConfig(path)
	if err != nil {
		return err
	}
	authority, err := pki.LoadAuthority(c.Identity)
	if err != nil {
		return fmt.Errorf("%w; run this on a machine that has %s, as the node's user or root", err, pki.AuthorityKeyFile)
	}
	token, err := membership.NewToken(authority, piece.Site(site), valid)
	if err != nil {
		return err
	}
	in := &api.Invitation{Token: token.String(), Expires: timestamppb.New(token.Expires), Address: cmp.Or(c.WideAddress, c.Address)}
	return s.say(in, "%s", joinHint(in.Address, in.Token, site, token.Expires))
}

func joinHint(address, token, site string, expires time.Time) string {
	return fmt.Sprintf("Until %s, other machines can join with:\n  braid join %s --token %s --name %s/NAME --address HOST:PORT",
		expires.Local().Format("2 Jan 15:04 MST"), address, token, cmp.Or(site, "SITE"))
}
