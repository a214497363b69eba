package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"braid/api"
)

func declareVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "declare TABLE [--sites SITE,... [--seal-by COLUMN,...]] [--irregular] | TABLE --end",
		Short: "Say which sites a table has, so that jobs wait for late logs",
		Long: `Say which sites a table has. With --seal-by, a job on the table waits until each
of them has sealed every partition that the job's filter names, or that any site
has begun and the filter does not exclude. See "braid seal".

Without --seal-by, a job on a table that is partitioned by date waits for a site
that loads it and lacks a date. --sites limits that to the sites named,
and extends it to one that has never loaded. --irregular ends it, for a table
that sites do not load date by date; jobs then wait only for loads under way.

A new declaration replaces the old one, and --end ends it.`,
		Example: "  braid declare scans --sites hamburg,lagos,osaka --seal-by day",
		Args:    cobra.ExactArgs(1),
	}
	var req api.DeclareRequest
	cmd.Flags().StringSliceVar(&req.Sites, "sites", nil, "the sites that hold the table's rows")
	cmd.Flags().StringSliceVar(&req.SealBy, "seal-by", nil, "the partition columns that seals go by, such as day")
	// This keeps jobs from waiting for dates that a site will never have. It is off because it also hides a site that
	// is late, so turn it on only for a table that is not loaded date by date. The gain was not measured. See
	// journal/late-sites.md.
	cmd.Flags().BoolVar(&req.Irregular, "irregular", false, "a site that lacks a date is not late")
	end := cmd.Flags().Bool("end", false, "end the table's declaration")
	cmd.MarkFlagsOneRequired("sites", "irregular", "end")
	for _, other := range []string{"sites", "seal-by", "irregular"} {
		cmd.MarkFlagsMutuallyExclusive("end", other)
	}
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		req.Table = args[0]
		// A script's unset variable must not end the wait for sites or for seals.
		switch {
		case cmd.Flags().Changed("seal-by") && len(req.SealBy) == 0:
			return usageError("--seal-by is empty; name the columns, or leave it out")
		case len(req.Sites) == 0 && (cmd.Flags().Changed("sites") || !req.Irregular && !*end):
			return usageError("--sites is empty; name the sites, or end the declaration with --end")
		}
		if err := s.Declare(ctx, &req); err != nil {
			return err
		}
		if *end {
			return s.say(&req, "ended the declaration of %s", req.Table)
		} else if req.Irregular {
			return s.say(&req, "declared %s irregular: no job will wait for a site that lacks a date", req.Table)
		}
		return s.say(&req, "declared %s at %s", req.Table, strings.Join(req.Sites, ", "))
	})
}
