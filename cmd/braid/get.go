package main

import (
	"cmp"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"braid/api"
	"braid/internal/kernel"
	"braid/internal/origin"
	"braid/internal/piece"
)

func init() { verbs = append(verbs, getVerb) }

var formats = []kernel.Format{kernel.Parquet, kernel.CSV, kernel.JSONLines}

func getVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get JOB [FOLDER | FILE | s3://BUCKET/KEY | -]",
		Short: "Fetch a finished job's output",
		Long: `Fetch a finished job's output. JOB is an id, or a name, which means the output
of the last job to be submitted under it, of those that have finished.

A folder gets Parquet files whose name order is their row order; the default is
a new folder named JOB. A path that ends in .parquet, .csv or .jsonl gets one
file, and - prints CSV. Every byte is checked against its hash, and nothing
appears until all of it is there.

In an S3-compatible store, a prefix is whole once it has the object _SUCCESS.
The store and your keys are taken from $AWS_ENDPOINT_URL, $AWS_REGION, and
$AWS_ACCESS_KEY_ID with $AWS_SECRET_ACCESS_KEY, or ~/.aws/credentials.`,
		Example: `  braid get rollup
  braid get rollup rollup.csv
  braid get rollup s3://reports/rollup/2027-01-04
  braid get rollup - --format jsonl`,
		Args: cobra.RangeArgs(1, 2),
	}
	flag := cmd.Flags().String("format", "", "write one file of parquet, csv or jsonl, whatever its name")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		to := args[len(args)-1]
		format := kernel.Format(cmp.Or(*flag, strings.TrimPrefix(filepath.Ext(to), ".")))
		oneFile := slices.Contains(formats, format)
		if *flag != "" && !oneFile {
			return usageError("there is no format %q; choose one of %v", *flag, formats)
		}
		if oneFile && len(args) == 1 && *flag != "" {
			to += "." + *flag
		}
		if to == "-" && s.json {
			format = cmp.Or(format, kernel.JSONLines)
		}
		out, err := s.get(ctx, args[0], to, cmp.Or(format, kernel.CSV), oneFile || to == "-")
		if err != nil || to == "-" {
			return err
		}
		return s.say(out, "saved %s of %s in %s", count(out.Job.Rows, "row"), label(out.Job), to)
	})
}

func (s *session) get(ctx context.Context, job, to string, format kernel.Format, oneFile bool) (*api.Output, error) {
	if origin.InStore(to) {
		return s.getToStore(ctx, job, to, format, oneFile)
	}
	if !oneFile {
		return s.Get(ctx, job, to)
	}
	near := filepath.Dir(to) // so that the file can be renamed into place
	if to == "-" {
		near = ""
	}
	d, err := s.download(ctx, job, near)
	if err != nil {
		return nil, err
	}
	defer d.close()
	return d.Output, d.export(ctx, format, to)
}

// getToStore has the whole output, checked, before it writes any of it.
func (s *session) getToStore(ctx context.Context, job, to string, format kernel.Format, oneFile bool) (*api.Output, error) {
	bucket, err := origin.OpenAsUser(to)
	if err != nil {
		return nil, usageError("%v", err)
	}
	d, err := s.download(ctx, job, "")
	if err != nil {
		return nil, err
	}
	defer d.close()
	if !oneFile {
		return d.Output, bucket.PutFolder(ctx, d.parts)
	}
	file := filepath.Join(d.dir, "output."+string(format))
	if err := d.export(ctx, format, file); err != nil {
		return nil, err
	}
	return d.Output, bucket.PutFile(ctx, file)
}

// A download is an output whose parts are in a temporary folder.
type download struct {
	*api.Output
	dir     string
	parts   []string
	columns []piece.Column
	pool    *kernel.Pool
}

func (s *session) download(ctx context.Context, job, near string) (*download, error) {
	out, err := s.Output(ctx, job)
	if err != nil {
		return nil, err
	}
	d := &download{Output: out, pool: kernel.NewPool(kernel.Config{})}
	d.columns = api.Columns(out.Columns)
	if d.dir, err = os.MkdirTemp(near, ".braid-get-"); err == nil {
		d.parts, err = s.SaveParts(ctx, out, d.dir)
	}
	if err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

func (d *download) close() {
	d.pool.Close()
	os.RemoveAll(d.dir)
}

// export writes all the rows as one file, or for - to standard output.
func (d *download) export(ctx context.Context, format kernel.Format, to string) error {
	whole := filepath.Join(d.dir, "whole")
	if err := d.pool.Export(ctx, d.parts, d.columns, format, whole); err != nil {
		return err
	}
	if to != "-" {
		return os.Rename(whole, to)
	}
	file, err := os.Open(whole)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.RemoveAll(d.dir); err != nil { // now, since a closed pipe kills the process
		return err
	}
	_, err = io.Copy(os.Stdout, file)
	return err
}
