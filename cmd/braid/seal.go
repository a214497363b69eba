package main

import (
	"context"

	"github.com/spf13/cobra"

	"braid/api"
)

func sealVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "seal TABLE PARTITION...",
		Short: "Say that this site has loaded all of a partition",
		Long: `Say that this site has loaded all of a partition, so that jobs which wait for it
can start. A site with no rows for it seals it too. Afterwards the site can load
no more into it.`,
		Example: "  braid seal scans day=2027-01-04",
		Args:    cobra.MinimumNArgs(2),
	}
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		for _, partition := range args[1:] {
			if err := s.Seal(ctx, args[0], partition); err != nil {
				return err
			}
			sealed := &api.SealRequest{Table: args[0], Site: s.Site(), Partition: partition}
			if err := s.say(sealed, "sealed %s of %s at %s", partition, args[0], s.Site()); err != nil {
				return err
			}
		}
		return nil
	})
}
