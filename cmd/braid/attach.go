package main

import (
	"context"

	"github.com/spf13/cobra"

	"braid/api"
)

func attachVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "attach TABLE s3://BUCKET/PREFIX|FOLDER|iceberg://CATALOG/NAMESPACE/TABLE",
		Short: "Read a table's files where they lie, at this site",
		Long: `Make the files below a prefix in this site's store, or in a folder that its nodes
share, part of a table. The site's operator must have allowed the place. Formats,
partitions, types and the flags for text are as for braid load, and the flags
hold for files that come later, too. A refused file fails the jobs that may read
its partition.

Each job has the site list the files again, and reads them as they were then.
Parquet stays where it is. A text file is converted once for each version of it.

Repeat the command to list the files now, as when they have gained a column.
That is also how to say that files were deleted, cut or compacted on purpose.
Until then, jobs wait for their rows to come back. See docs/attaching.md.

If the place is the root of an Iceberg or Delta table, or a table in one of the
site's Iceberg REST catalogs, each job reads the snapshot that is current when it
starts. Columns and partitions are then the table's own. See docs/table-formats.md.`,
		Example: `  braid attach scans s3://logs/scans
  braid attach depots /mnt/shared/depots --type zip=VARCHAR
  braid attach shipments iceberg://lake/freight/shipments`,
		Args: cobra.ExactArgs(2),
	}
	readTypes, readText := typeFlag(cmd), textFlags(cmd)
	// This attaches files that have the same bytes as the table's. It is off because a copied file would count twice,
	// so turn it on only if equal files really hold new rows. The gain was not measured. See journal/reloading.md.
	appending := cmd.Flags().Bool("append", false, "files whose bytes the table has already hold new rows: attach them all the same")
	// This reads a table whose catalog is out of reach. It is off because the newest metadata file may be of a commit
	// that failed, so turn it on only if no writer can have left one. The gain was not measured. See
	// journal/table-formats.md.
	writerZone := cmd.Flags().String("writer-zone", "", "the `zone` of the Spark session that wrote a Delta table's timestamp partitions, such as UTC or Europe/Berlin")
	trusting := cmd.Flags().Bool("trust-newest", false, "read an Iceberg table without its catalog, by its newest metadata file, which a failed commit may have left")
	// This attaches a folder on a FUSE, SMB or 9p mount. It is off because two files with one size and time look the same there,
	// so turn it on only if no file or folder is swapped for one that was written with it. See journal/attached-rows.md.
	byTimes := cmd.Flags().Bool("trust-times", false, "on a FUSE, SMB or 9p mount, take a file with the same size and time for unchanged")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		types, err := readTypes()
		if err != nil {
			return err
		}
		text, err := readText()
		if err != nil {
			return err
		}
		var live display
		done, err := s.Attach(ctx, &api.AttachRequest{
			Table: args[0], Location: args[1], Types: types, Text: text, Append: *appending, TrustNewest: *trusting, TrustTimes: *byTimes, WriterZone: *writerZone,
		}, live.show)
		if live.show(""); err != nil {
			return err
		}
		return s.say(done, "attached %s at %s to %s, which has %s%s", args[0], s.Site(), done.Location, count(done.Files, "file"), belowIt(done.Notes))
	})
}
