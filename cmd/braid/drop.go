package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"braid/api"
)

const dropHelp = `Remove an output, given by its name or its job's id; or a table, or some of it.
A partition is dropped at every site, unless --site names one. "braid loads" lists
a table's loads. Jobs that are running still read the rows, and the disk space
is freed when they end. A drop cannot be undone.

--site takes the rows that the site loaded, and leaves those that it holds as
another's heir. --load takes a load's rows even if they have since been healed or
handed to an heir, and so have a new id. Those that were replaced go too, so that
no revert can bring them back.

A partition's seals go with it. So does any other seal of a site that covered
some of the dropped rows; seal those again once they are complete.

A dropped column's values stay on disk until their rows are dropped, but no job can
read them again, even if a later load brings a column of that name.`

func dropVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drop JOB | --table TABLE [--partition PARTITION] [--site SITE] [--load LOAD] [--column COLUMN]",
		Short: "Remove an output, a table, or a table's partition, load or column",
		Long:  dropHelp,
		Example: `  braid drop rollup
  braid drop --table scans --partition day=2027-01-04 --site lagos
  braid drop --table scans --column note`,
		Args: cobra.MaximumNArgs(1),
	}
	var req api.DropRequest
	table := cmd.Flags().String("table", "", "the table to drop from")
	narrowing := []struct {
		flag, usage, words string
		value              *string
	}{
		{"column", "drop only this column of the table", "column %s of ", &req.Column},
		{"site", "drop only this site's rows", "%s's rows of ", &req.Site},
		{"partition", "drop only this partition", "%s of ", &req.Partition},
		{"load", "drop only the rows of this load", "%s of ", &req.Load},
	}
	for _, n := range narrowing {
		cmd.Flags().StringVar(n.value, n.flag, "", n.usage)
	}
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		what := ""
		for _, n := range narrowing {
			if *n.value != "" {
				what += fmt.Sprintf(n.words, *n.value)
			} else if cmd.Flags().Changed(n.flag) { // as from a script's unset variable
				return usageError("--%s is empty; leave it out to drop more", n.flag)
			}
		}
		switch {
		case len(args) == 1 && *table == "" && what == "":
			req.Subject, what = &api.DropRequest_Output{Output: args[0]}, "the output of "+args[0]
		case len(args) == 1 || *table == "":
			return usageError("name either an output, or a table with --table")
		default:
			req.Subject, what = &api.DropRequest_Table{Table: *table}, what+"table "+*table
		}
		if req.Partition != "" && req.Site+req.Load == "" {
			what += ", at every site"
		}
		redeclare, err := s.declarationLost(ctx, &req)
		if err == nil {
			err = s.Drop(ctx, &req, func(sites []string) {
				if req.Load == "" && req.Partition+req.Site != "" && (req.Site == "" || slices.Contains(sites, req.Site)) {
					fmt.Fprintf(os.Stderr, "warning: no answer from %s; if rows were loaded there and not yet reported, jobs will "+
						"wait until you drop or forgo those, and its seals must be made again\n", strings.Join(sites, ", "))
				}
			})
		}
		if err != nil {
			return err
		}
		if req.Load != "" {
			fmt.Fprintln(os.Stderr, "its files now count as new: if they are to stay out, move them away before their folder is next loaded")
		}
		if redeclare != "" {
			fmt.Fprintf(os.Stderr, "its declaration goes with it, so jobs will not wait for its sites; before loading it again, run `%s`\n", redeclare)
		}
		return s.say(&req, "dropped %s", what)
	})
}
