package main

import (
	"context"

	"github.com/spf13/cobra"

	"braid/api"
	"braid/internal/base/period"
)

func sealVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "seal TABLE PARTITION...",
		Short: "Say that this site has loaded all of a partition",
		Long: `Say that this site has loaded all of a partition, so that jobs which wait for it
can start. This is also how a site says that it has nothing today. Afterwards the
site can load no more into it. While a load of it is under way there, the seal
waits, for as long as --patience. Attached files belong to their writer, whom a
seal cannot stop, and jobs go on reading them as they are.

A table that is partitioned by date needs no declaration. Give the date alone,
without columns such as region. Sealing a day seals all of its hours.
On a table with a watermark, the seal moves that, and later rows are accepted.
FIRST..LAST names every day or hour from the one to the other, both included.`,
		Example: "  braid seal scans day=2027-01-04\n  braid seal scans day=2027-01-04/hour=06..day=2027-01-04/hour=23",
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
		var partitions []string
		for _, word := range args[1:] {
			named, err := period.Expand(word)
			if err != nil {
				return usageError("%v", err)
			}
			partitions = append(partitions, named...)
		}
		for _, partition := range partitions {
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
