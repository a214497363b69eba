package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"braid/api"
	"braid/client"
)

// residencyFlags are the part of `braid declare` that says where values must stay.
type residencyFlags struct {
	cmd  *cobra.Command
	rule api.Residency
	end  bool
}

var residencyFlagNames = []string{"stay-in", "columns", "end-stay-in"}

func addResidencyFlags(cmd *cobra.Command) *residencyFlags {
	f := &residencyFlags{cmd: cmd}
	cmd.Flags().StringSliceVar(&f.rule.Sites, "stay-in", nil, "the only sites that may have the table's values")
	cmd.Flags().StringSliceVar(&f.rule.Columns, "columns", nil, "with --stay-in: the columns whose values must stay; all by default")
	cmd.Flags().BoolVar(&f.end, "end-stay-in", false, "let the table's values, and all outputs that have them, go anywhere")
	for _, own := range residencyFlagNames {
		for _, other := range []string{"sites", "seal-by", "date", "irregular", "watermark", "end", "end-stay-in"} {
			if own != other {
				cmd.MarkFlagsMutuallyExclusive(own, other)
			}
		}
	}
	return f
}

func (f *residencyFlags) given() bool {
	return slices.ContainsFunc(residencyFlagNames, f.cmd.Flags().Changed)
}

func (f *residencyFlags) declare(ctx context.Context, s *session, table string) error {
	req := &api.RestrictRequest{Table: table, End: f.end}
	switch { // a script's unset variable must not change the rule
	case f.end:
	case len(f.rule.Sites) == 0:
		return usageError("--stay-in is empty; name the sites, or end the rule with --end-stay-in")
	case f.cmd.Flags().Changed("columns") && len(f.rule.Columns) == 0:
		return usageError("--columns is empty; name the columns, or leave it out")
	default:
		req.Residency = &f.rule
	}
	res, err := client.Restrict(ctx, s.Client, req)
	if err != nil {
		return err
	} else if f.end {
		return s.say(res, "values of %s may go to any site", table)
	}
	return s.say(res, "%s: %s", table, strings.Join(append([]string{describeResidency(res.Residency)}, res.Notes...), "\n"))
}

func describeResidency(r *api.Residency) string {
	columns := "all columns"
	if len(r.Columns) > 0 {
		columns = strings.Join(r.Columns, ", ")
	}
	return fmt.Sprintf("values of %s stay at %s", columns, strings.Join(r.Sites, ", "))
}

func releaseVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release JOB | NAME | TABLE",
		Short: "Let an output, or a table made in SQL, leave its region",
		Long: `Let an output, or a table that was made in SQL, be read at and copied to any site,
although it was computed from values that must stay in a region. That also holds for
what later jobs compute from it. It takes an administrator, and cannot be undone.

It applies to the rows that are there. The name's next output, and rows that are
written to the table later, are restricted again.`,
		Example: "  braid release revenue_by_country",
		Args:    cobra.ExactArgs(1),
	}
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		req := &api.ReleaseRequest{Output: args[0]}
		if err := client.Release(ctx, s.Client, req); err != nil {
			return err
		}
		return s.say(req, "released %s: its rows may go to any site", req.Output)
	})
}
