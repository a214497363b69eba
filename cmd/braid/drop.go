package main

import (
	"context"

	"github.com/spf13/cobra"

	"braid/api"
)

func dropVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drop JOB | --table TABLE [--partition PARTITION]",
		Short: "Remove an output, a table or a table's partition",
		Long: `Remove an output, given by its name or its job's id; or a table, or one of its
partitions, at every site. Jobs that have pinned those rows still read them, and
the disk space is freed when they end.`,
		Example: `  braid drop rollup
  braid drop --table scans --partition day=2027-01-04`,
		Args: cobra.MaximumNArgs(1),
	}
	table := cmd.Flags().String("table", "", "the table to drop from")
	partition := cmd.Flags().String("partition", "", "drop only this partition of the table")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		req, what := &api.DropRequest{Subject: &api.DropRequest_Table{Table: *table}, Partition: *partition}, "table "+*table
		switch some := cmd.Flags().Changed("partition"); {
		case len(args) == 1 && *table == "" && !some:
			req.Subject, what = &api.DropRequest_Output{Output: args[0]}, "the output of "+args[0]
		case len(args) == 1 || *table == "":
			return usageError("name either an output, or a table with --table")
		case some && *partition == "":
			return usageError("--partition is empty; leave it out to drop the whole table")
		case some:
			what = *partition + " of " + what
		}
		if err := s.Drop(ctx, req); err != nil {
			return err
		}
		return s.say(req, "dropped %s", what)
	})
}
