package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"braid/api"
)

func retainVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retain TABLE --days N [--drop-now] | --forever",
		Short: "Say for how many days a table keeps its partitions",
		Long: `Say for how many days a table keeps its partitions. By default it keeps them for
ever. A partition expires by the date in its name, such as day=2027-01-04, and is
then dropped at every site, with its seals. Those without a date, and attached
files, never expire. The command fixes which columns give the date, and prints them.
A partition whose name has several dates expires only when all of them are old.

The days are whole days in UTC before today. If nothing has been loaded lately,
they are counted back from the table's newest date instead, so the table never
empties by itself.

Jobs that are running keep the rows that they have pinned. A later job that names
an expired date fails, unless it has --allow-partial. Any other whose filters do not
rule out the expired rows runs without them, and has a warning that says so. A load
passes over files that would expire at once.`,
		Example: "  braid retain scans --days 90",
		Args:    cobra.ExactArgs(1),
	}
	var req api.RetainRequest
	cmd.Flags().Int32Var(&req.Days, "days", 0, "how many days to keep")
	// This frees the space of old partitions at once. It is off because a mistyped --days would delete rows for good,
	// so turn it on after reading what the refusal says would expire. The gain was not measured. See
	// journal/bugs/C3.md.
	cmd.Flags().BoolVar(&req.DropNow, "drop-now", false, "allow it although older rows then expire at once")
	forever := cmd.Flags().Bool("forever", false, "end the policy; what has expired stays gone")
	cmd.MarkFlagsOneRequired("days", "forever")
	cmd.MarkFlagsMutuallyExclusive("days", "forever")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		if req.Table = args[0]; !*forever && req.Days < 1 {
			return usageError("--days must be 1 or more; --forever ends the policy")
		}
		if err := s.Retain(ctx, &req); err != nil {
			return err
		}
		if *forever {
			return s.say(&req, "table %s keeps its partitions for ever", req.Table)
		}
		by := ""
		tables, _ := s.Tables(ctx) // the policy is set, whether or not it can be read back
		for _, table := range tables {
			if strings.EqualFold(table.Name, req.Table) && len(table.RetentionBy) > 0 {
				by = ", by the date in " + strings.Join(table.RetentionBy, "/")
			}
		}
		return s.say(&req, "table %s keeps its partitions for %s%s", req.Table, count(int(req.Days), "day"), by)
	})
}
