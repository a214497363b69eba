package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
)

const declareHelp = `Say which sites a table has. With --seal-by, a job on the table waits until each
of them has sealed every partition that the job's filter names, or that any site
has begun and the filter does not exclude. See "braid seal".

Without --seal-by, a job on a table that is partitioned by date waits for a site
that loads it and lacks a date. --sites limits that to the sites named,
and extends it to one that has never loaded. --irregular ends it, for a table
that sites do not load date by date; jobs then wait only for loads under way.

--watermark is for a table that streams feed, and replaces all of that. Each site then
has a time before which it has delivered everything. With --lateness, that is the time
of its latest rows less the lateness. A site can also state it, by "braid load --through",
by a seal, or in its Iceberg snapshots. A job with an upper bound on the column, or on the
partitions' date, waits until every site has passed that. Any other job waits until
yesterday is whole, reads up to the lowest watermark, and says so. Rows that come later are
accepted, and make outputs stale.

If partitions have two dates, as in due=.../made=..., a site owes the values of
both until --date names the one that comes with each night's load. The other then
counts only where a filter bounds it. For year=/month=/day=, name any of the three.

A new declaration replaces the old one, but --date and --watermark are kept apart: alone
they leave the sites as they are, and without them they stay. Of --watermark, --seal-by and
--irregular, the newest ends the others. --end ends all of it, and forgets each --through.

--stay-in keeps the values of the table's columns, and all that is computed from them
except counts, at two or more sites. Declare it before the first load. Declared later,
it says what has left, and removes what it can. When it is repeated, the sites are
replaced and the columns add up. It outlasts --end, other declarations and a drop of
the table. Only --end-stay-in ends it. docs/residency.md has its limits.`

func declareVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "declare TABLE [--sites SITE,... [--seal-by COLUMN,...]] [--watermark COLUMN [--lateness DURATION]] [--date COLUMN] [--irregular] | TABLE --end | TABLE --stay-in SITE,... [--columns COLUMN,...] | TABLE --end-stay-in",
		Short: "Say which sites a table has, so that jobs wait for late logs; or where its values must stay",
		Long:  declareHelp,
		Example: "  braid declare scans --sites hamburg,lagos,osaka --seal-by day\n  braid declare clicks --watermark ts --lateness 15m\n  braid declare forecasts --date made\n" +
			"  braid declare customers --stay-in hamburg,rotterdam --columns name,email,iban",
		Args: cobra.ExactArgs(1),
	}
	var req api.DeclareRequest
	cmd.Flags().StringSliceVar(&req.Sites, "sites", nil, "the sites that hold the table's rows")
	cmd.Flags().StringSliceVar(&req.SealBy, "seal-by", nil, "the partition columns that seals go by, such as day")
	cmd.Flags().StringVar(&req.Date, "date", "", "of two dates in the partitions, the column of the one that comes with each night")
	// This keeps jobs from waiting for dates that a site will never have. It is off because it also hides a site that
	// is late, so turn it on only for a table that is not loaded date by date. The gain was not measured. See
	// journal/late-sites.md.
	cmd.Flags().BoolVar(&req.Irregular, "irregular", false, "a site that lacks a date is not late")
	watermark := cmd.Flags().String("watermark", "", "the `column` that holds each row's time")
	lateness := cmd.Flags().Duration("lateness", 0, "with --watermark, how far rows may come out of order; without it, each site must state its watermark")
	end := cmd.Flags().Bool("end", false, "end the table's declaration")
	residency := addResidencyFlags(cmd)
	copies := addCopyFlags(cmd)
	cmd.MarkFlagsOneRequired("sites", "watermark", "date", "irregular", "end", "stay-in", "end-stay-in", "copy-by", "end-copy-by")
	for _, other := range []string{"sites", "seal-by", "date", "irregular", "watermark"} {
		cmd.MarkFlagsMutuallyExclusive("end", other)
	}
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		if residency.given() {
			return residency.declare(ctx, s, args[0])
		} else if copies.given() {
			return copies.declare(ctx, s, args[0])
		}
		req.Table = args[0]
		// A script's unset variable must not end the wait for sites or for seals.
		switch {
		case cmd.Flags().Changed("seal-by") && len(req.SealBy) == 0:
			return usageError("--seal-by is empty; name the columns, or leave it out")
		case cmd.Flags().Changed("date") && req.Date == "":
			return usageError("--date is empty; name the column, or leave it out")
		case *watermark == "" && (cmd.Flags().Changed("watermark") || cmd.Flags().Changed("lateness")):
			return usageError("name the column that holds each row's time with --watermark")
		case len(req.Sites) == 0 && (cmd.Flags().Changed("sites") || !req.Irregular && req.Date == "" && *watermark == "" && !*end):
			return usageError("--sites is empty; name the sites, or end the declaration with --end")
		case cmd.Flags().Changed("lateness"):
			req.Watermark = &api.Watermark{Column: *watermark, Lateness: durationpb.New(*lateness)}
		case *watermark != "":
			req.Watermark = &api.Watermark{Column: *watermark}
		}
		if err := s.Declare(ctx, &req); err != nil {
			return err
		}
		if *end {
			return s.say(&req, "ended the declaration of %s", req.Table)
		} else if req.Watermark != nil {
			return s.say(&req, "declared a watermark for %s: %s", req.Table, describeWatermark(req.Watermark))
		} else if req.Irregular {
			return s.say(&req, "declared %s irregular: no job will wait for a site that lacks a date", req.Table)
		} else if len(req.Sites) == 0 {
			return s.say(&req, "declared that the nights of %s go by %s", req.Table, req.Date)
		}
		return s.say(&req, "declared %s at %s", req.Table, strings.Join(req.Sites, ", "))
	})
}

func describeWatermark(w *api.Watermark) string {
	if w.Lateness == nil {
		return w.Column + ", as each site states it"
	}
	return fmt.Sprintf("%s of each site's latest rows, less %s", w.Column, w.Lateness.AsDuration())
}
