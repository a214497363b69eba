package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"braid/api"
	"braid/internal/kernel"
)

func init() { verbs = append(verbs, sqlVerb) }

// tidyLimit bounds the cancel or drop after a query.
const tidyLimit = 10 * time.Second

func sqlVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sql QUERY | FILE.sql | -",
		Short: "Run a query and print its rows",
		Long: `Run one SELECT in DuckDB's dialect over all sites, and print its rows: a table on
a terminal, CSV in a pipe. Ctrl-C cancels the job. Its output is dropped once it
has been printed, unless --name is given.`,
		Example: `  braid sql 'SELECT route, sum(kg) FROM shipments GROUP BY route ORDER BY 2 DESC LIMIT 5'
  braid sql rollup.sql > rollup.csv`,
		Args: cobra.ExactArgs(1),
	}
	q := querier{jobFlags: addJobFlags(cmd)}
	cmd.Flags().StringVar((*string)(&q.format), "format", "", "table, csv, jsonl or parquet")
	cmd.Flags().IntVar(&q.maxRows, "max-rows", 40, "how many rows a table shows")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		q.session = s
		if err := q.chooseFormat(); err != nil {
			return err
		}
		sql, _, err := readQuery(args[0])
		if err != nil {
			return err
		}
		return q.query(ctx, sql)
	})
}

const tableFormat kernel.Format = "table"

// A querier runs queries and prints their rows.
type querier struct {
	*session
	*jobFlags
	format  kernel.Format
	maxRows int
}

func (q *querier) chooseFormat() error {
	switch {
	case q.format == tableFormat || slices.Contains(formats, q.format):
	case q.format != "":
		return usageError("there is no format %q; choose %s or one of %v", q.format, tableFormat, formats)
	case q.json:
		q.format = kernel.JSONLines
	case isTerminal(os.Stdout):
		q.format = tableFormat
	default:
		q.format = kernel.CSV
	}
	return nil
}

func (q *querier) query(ctx context.Context, sql string) error {
	req := q.request(sql, "")
	// Without a name or a request id, nobody can ask for the output again.
	fleeting := req.Name == "" && req.RequestId == ""
	if req.RequestId == "" {
		req.RequestId = rand.Text()
	}
	// An interrupt waits a little for the submission, or there is no id to cancel.
	graceful, stop := afterGrace(ctx)
	defer stop()
	job, err := q.Submit(graceful, req)
	if err != nil {
		return err
	}
	ended, err := q.follow(ctx, job.Id)
	if ctx.Err() != nil {
		if _, err := q.Cancel(graceful, job.Id); err != nil {
			fmt.Fprintf(os.Stderr, "braid: %s may still run; see `braid cancel %s`\n", label(job), job.Id)
		}
		return ctx.Err()
	}
	if err == nil {
		err = outcome(ended)
	}
	if err != nil {
		return err
	}
	return q.print(ctx, job.Id, fleeting)
}

func (q *querier) print(ctx context.Context, job string, drop bool) error {
	d, err := q.download(ctx, job, "")
	if err != nil {
		return err
	}
	defer d.close()
	if drop {
		limited, cancel := context.WithTimeout(ctx, tidyLimit)
		defer cancel()
		dropped := make(chan error)
		go func() { dropped <- q.Drop(limited, &api.DropRequest{Subject: &api.DropRequest_Output{Output: job}}) }()
		defer func() { <-dropped }() // if that failed, the output expires in time
	}
	if q.format != tableFormat {
		return d.export(ctx, q.format, "-")
	}
	return printTable(ctx, d, q.maxRows)
}

// afterGrace gives a context that ends a little after its parent.
func afterGrace(ctx context.Context) (context.Context, context.CancelFunc) {
	graceful, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(tidyLimit, cancel) })
	return graceful, func() {
		stop()
		cancel()
	}
}
