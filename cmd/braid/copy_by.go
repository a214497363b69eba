package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"braid/api"
	"braid/client"
)

// copyFlags are the part of `braid declare` that has a table copied by key.
type copyFlags struct {
	cmd  *cobra.Command
	keys []string
	end  bool
}

// addCopyFlags must follow the command's other flags, with none of which its own may be given.
func addCopyFlags(cmd *cobra.Command) *copyFlags {
	f := &copyFlags{cmd: cmd}
	cmd.Use += " | TABLE --copy-by COLUMN,... | TABLE --end-copy-by"
	cmd.Long += `

--copy-by sends the table's rows, as they arrive, to two sites for each range of a
column. Jobs that group or join by that column then send little. Each column named
gets a whole copy of its own, and a new list replaces the old one. It outlasts --end
and a drop of the table. docs/slices.md says what a copy costs.`
	cmd.Example += "\n  braid declare scans --copy-by shipment"
	cmd.Flags().StringSliceVar(&f.keys, "copy-by", nil, "the columns by each of which the table's rows are copied to other sites ahead of jobs")
	cmd.Flags().BoolVar(&f.end, "end-copy-by", false, "drop the copies that were declared")
	cmd.Flags().VisitAll(func(other *pflag.Flag) {
		for _, own := range []string{"copy-by", "end-copy-by"} {
			if own != other.Name {
				cmd.MarkFlagsMutuallyExclusive(own, other.Name)
			}
		}
	})
	return f
}

func (f *copyFlags) given() bool {
	return f.cmd.Flags().Changed("copy-by") || f.cmd.Flags().Changed("end-copy-by")
}

func (f *copyFlags) declare(ctx context.Context, s *session, table string) error {
	if len(f.keys) == 0 && !f.end { // a script's unset variable must not drop the copies
		return usageError("--copy-by is empty; name the columns, or drop the copies with --end-copy-by")
	}
	req := &api.CopyByRequest{Table: table, Keys: f.keys}
	if err := (client.Copies{Client: s.Client}).Declare(ctx, req); err != nil {
		return err
	} else if f.end {
		return s.say(req, "ended the declared copies of %s", table)
	}
	return s.say(req, "declared that %s is copied by %s", table, strings.Join(f.keys, " and by "))
}
