package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"braid/api"
	"braid/client"
	"braid/internal/base/durable"
	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/source/origin"
)

var formats = []kernel.Format{kernel.Parquet, kernel.CSV, kernel.JSONLines}

// otherFormats end the names of those who want a file, and would not expect a folder.
var otherFormats = []string{"json", "tsv", "txt", "xlsx", "gz", "zst"}

const aboutGet = `Fetch a finished job's output. JOB is an id, or a name, which means the newest
job of that name. If that job has failed, was cancelled or has not ended, this
says so and exits with 3. --last-finished, or the older job's id, then fetches
the older output.

A folder gets Parquet files whose name order is their row order; the default is
a new folder named JOB. A path that ends in .parquet, .csv or .jsonl gets one
file, and - prints CSV. Every byte is checked against its hash, and nothing
appears until all of it is there. After a failure or an interrupt, what has
arrived stays in a hidden folder, and the same command resumes from it. A folder
or a prefix must be empty, or hold only this output, so a repeat succeeds.

In JSON lines, floats that are not finite are the strings "NaN", "Infinity" and
"-Infinity".

The ledger confirms that the output is still kept, which takes most of its
voters. While they are out of reach, --unconfirmed fetches the output all the
same: whole and right, but perhaps dropped or replaced since.

In a store (s3://, gs:// or abfss://), each object appears whole, and a prefix
is whole once it has the object _SUCCESS. If the command is killed before that,
repeat it. The store and your keys are taken from the variables of each cloud's
own tools, such as $AWS_ENDPOINT_URL, $AWS_ACCESS_KEY_ID and $AWS_PROFILE,
$GOOGLE_APPLICATION_CREDENTIALS, or $AZURE_STORAGE_KEY. See docs/stores.md.

A partial output goes to a store or an Iceberg table only with --allow-partial.

An Iceberg table gets the rows in one commit, and is created if it is missing.
They are appended or, with --replace, take the place of all its rows. A job is
written to a table only once, however often this is repeated or killed. The REST
catalog named lake is at $PYICEBERG_CATALOG__LAKE__URI. See docs/table-formats.md.`

func getVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get JOB [FOLDER | FILE | s3://BUCKET/KEY | iceberg://CATALOG/NAMESPACE/TABLE | -]",
		Short: "Fetch a finished job's output",
		Long:  aboutGet,
		Example: `  braid get rollup
  braid get rollup rollup.csv
  braid get rollup s3://reports/rollup/2027-01-04
  braid get rollup iceberg://lake/reports/rollup
  braid get rollup - --format jsonl`,
		Args: cobra.RangeArgs(1, 2),
	}
	flag := cmd.Flags().String("format", "", "write one file of parquet, csv or jsonl, whatever its name")
	replace := cmd.Flags().Bool("replace", false, "replace all the rows of an Iceberg table, and do not append")
	allowPartial := cmd.Flags().Bool("allow-partial", false, "write a partial output to a store or an Iceberg table")
	var req api.OutputRequest
	// This reads an output at a site that cannot reach the ledger. It is off because the output may have been dropped
	// or replaced since, so turn it on only in an outage, when old rows are better than none. The gain was not
	// measured. See journal/bugs/B10.md.
	cmd.Flags().BoolVar(&req.Unconfirmed, "unconfirmed", false, "do without the ledger's majority")
	// This gives rows while a name's newest job runs or has failed. It is off because they are an older night's, so
	// turn it on for a reader that prefers those to an error. The gain was not measured. See journal/bugs/M150.md.
	cmd.Flags().BoolVar(&req.LastFinished, "last-finished", false, "take a name's last output, even if a newer job of that name has not finished")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		to := args[len(args)-1]
		suffix := strings.ToLower(strings.TrimPrefix(filepath.Ext(to), "."))
		if origin.InCatalog(to) && *flag != "" || !origin.InCatalog(to) && *replace {
			return usageError("--replace is only for an iceberg:// table, and --format only for a file")
		} else if origin.InCatalog(to) {
			suffix = ""
		}
		format := kernel.Format(cmp.Or(*flag, suffix))
		oneFile := slices.Contains(formats, format)
		if *flag != "" && !oneFile {
			return usageError("there is no format %q; choose one of %v", *flag, formats)
		}
		if !oneFile && len(args) == 2 && slices.Contains(otherFormats, suffix) {
			return usageError("braid writes no .%s files; end the name in one of %v, pass --format, or end it in / for a folder", suffix, formats)
		}
		if oneFile && len(args) == 1 && *flag != "" {
			to += "." + *flag
		}
		if to == "-" && s.json {
			format = cmp.Or(format, kernel.JSONLines)
		}
		req.Job = args[0]
		out, err := s.findOutput(ctx, &req)
		if err != nil {
			return err
		}
		if err := refusePartial(out.Job, to); err != nil && !*allowPartial {
			return err
		}
		warnIfPartial(out.Job)
		warnOfInput(out.Job)
		if origin.InCatalog(to) {
			return s.saveToTable(ctx, out, to, *replace)
		}
		if err := s.save(ctx, out, to, cmp.Or(format, kernel.CSV), oneFile || to == "-"); err != nil || to == "-" {
			return err
		}
		return s.say(out, "saved %s of %s in %s", count(out.Job.Rows, "row"), label(out.Job), to)
	})
}

// refusePartial keeps a partial output from where others would read it, since they would not see this command's warning.
func refusePartial(job *api.Job, to string) error {
	if len(job.Partial) == 0 || !origin.InCatalog(to) && !origin.InStore(to) {
		return nil
	}
	return exitError{exitRefused,
		fmt.Errorf("the output of %s is partial: %s; run it again once its input is whole, or add --allow-partial to publish it as it is", label(job), job.Shortfalls())}
}

func (s *session) findOutput(ctx context.Context, req *api.OutputRequest) (*api.Output, error) {
	out, err := s.FindOutput(ctx, req)
	if client.IsUnavailable(err) && !req.Unconfirmed {
		err = fmt.Errorf("%w; `braid get --unconfirmed` does without the ledger's majority", err)
	}
	return out, err
}

func (s *session) save(ctx context.Context, out *api.Output, to string, format kernel.Format, oneFile bool) error {
	if origin.InStore(to) {
		return s.saveToStore(ctx, out, to, format, oneFile)
	}
	if !oneFile {
		return s.Save(ctx, out, to)
	}
	near, destination := filepath.Dir(to), filepath.Base(to) // so that the file can be renamed into place
	if to == "-" {
		near, destination = "", out.Job.Id
	} else if err := client.CheckFile(to); err != nil {
		return fmt.Errorf("save the output: %w", err)
	}
	d, err := s.download(ctx, out, near, destination)
	if err != nil {
		return err
	}
	return d.close(d.export(ctx, format, to))
}

// saveToStore has the whole output, checked, before it writes any of it.
func (s *session) saveToStore(ctx context.Context, out *api.Output, to string, format kernel.Format, oneFile bool) error {
	bucket, err := origin.OpenAsUser(to)
	if err != nil {
		return usageError("%v", err)
	}
	d, err := s.download(ctx, out, "", to)
	if err != nil {
		return err
	}
	if !oneFile {
		if _, err = d.Folder(); err == nil {
			err = bucket.PutFolder(ctx, contentID(out), d.Parts)
		}
		return d.close(err)
	}
	file := filepath.Join(d.Dir, "output."+string(format))
	if err = d.export(ctx, format, file); err == nil {
		err = bucket.PutFile(ctx, file)
	}
	return d.close(err)
}

// contentID is the same for two outputs only if they have the same parts.
func contentID(out *api.Output) string {
	sum := sha256.New()
	for _, part := range out.Parts {
		sum.Write(part.File.Hash)
	}
	return hex.EncodeToString(sum.Sum(nil))
}

// A download is an output whose parts have been fetched, with the means to read them.
type download struct {
	*client.Download
	job     *api.Job
	columns []piece.Column
	pool    *kernel.Pool
}

func (s *session) download(ctx context.Context, out *api.Output, near, destination string) (*download, error) {
	fetched, err := s.Download(ctx, out, near, destination)
	if err != nil {
		return nil, err
	}
	return &download{fetched, out.Job, api.Columns(out.Columns), kernel.NewPool(kernel.Config{})}, nil
}

func (d *download) close(failure error) error {
	d.pool.Close()
	return d.Close(failure)
}

// export writes all the rows as one file, or for - to standard output.
func (d *download) export(ctx context.Context, format kernel.Format, to string) error {
	whole := filepath.Join(d.Dir, "whole")
	if err := d.pool.Export(ctx, d.Parts, d.columns, format, whole); err != nil {
		return err
	}
	if to != "-" {
		if err := client.SyncFile(whole); err != nil {
			return err
		}
		return durable.Rename(whole, to)
	}
	file, err := os.Open(whole)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.RemoveAll(d.Dir); err != nil { // now, since a closed pipe kills the process
		return err
	}
	_, err = io.Copy(os.Stdout, file)
	return err
}
