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
can start. This is also how a site says that it has nothing today. Afterwards the
site can load no more into it. While a load of it is under way there, the seal
waits, for as long as --patience.

A table that is partitioned by date needs no declaration. Give the date alone,
without columns such as region. Sealing a day seals all of its hours.`,
		Example: "  braid seal scans day=2027-01-04",
		Args:    cobra.MinimumNArgs(2),
	}
	// This releases the jobs that wait for a failed load. It is off because they then finish without its rows, so turn
	// it on only when those files will never be loaded. The gain was not measured. See journal/second-tester.md.
	despiteFailure := cmd.Flags().Bool("despite-failure", false, "seal it although a load into it has failed, and do without those files")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		seal := s.Seal
		if *despiteFailure {
			seal = s.SealDespiteFailure
		}
		for _, partition := range args[1:] {
			if err := seal(ctx, args[0], partition); err != nil {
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
