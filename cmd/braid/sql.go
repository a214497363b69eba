package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"braid/api"
	"braid/internal/ddl"
	"braid/internal/kernel"
	"braid/internal/render"
)

func sqlVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sql [QUERY | FILE.sql | -]",
		Short: "Run a query and print its rows, or open a prompt",
		Long: `Run one SELECT in DuckDB's dialect over all sites, and print its rows: a table on
a terminal, CSV in a pipe. Ctrl-C cancels the job. Its output is dropped once it
has been printed, unless --name is given.

It also takes CREATE [OR REPLACE] TABLE ... AS, CREATE VIEW, MACRO and SCHEMA, DROP,
ALTER ... RENAME TO, and EXPLAIN, one at a time.

With no query it opens a prompt, or in a pipe reads the query from standard input.`,
		Example: `  braid sql 'SELECT route, sum(kg) FROM shipments GROUP BY route ORDER BY 2 DESC LIMIT 5'
  braid sql rollup.sql > rollup.csv
  braid sql 'CREATE OR REPLACE TABLE heavy AS FROM shipments WHERE kg > 100'`,
		Args: cobra.MaximumNArgs(1),
	}
	q := querier{jobFlags: addJobFlags(cmd)}
	cmd.Flags().StringVar((*string)(&q.format), "format", "", "table, csv, jsonl or parquet")
	cmd.Flags().IntVar(&q.maxRows, "max-rows", 40, "how many rows a table shows")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		q.session = s
		if len(args) == 0 && isTerminal(os.Stdin) {
			if err := q.chooseFormat(); err != nil {
				return err
			}
			return q.shell(context.WithoutCancel(ctx)) // an interrupt ends only a query
		}
		sql, _, err := readQuery(append(args, "-")[0])
		if err := cmp.Or(q.chooseFormat(), err); err != nil {
			return q.refuse(ctx, sql, err)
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

// refuse tells the cluster of a named query that will not be submitted, so that its name does not go on giving last night's rows.
func (q *querier) refuse(ctx context.Context, sql string, why error) error {
	if explained, _ := ddl.Explained(sql); q.name != "" && explained == "" {
		_, _ = q.Submit(ctx, q.refused("", why)) // it can only repeat the error
	}
	return why
}

func (q *querier) query(ctx context.Context, given string) error {
	sql, err := q.bind(given)
	if err != nil {
		return q.refuse(ctx, given, err)
	}
	req, err := q.withSettings(sql, "")
	if err != nil {
		return q.refuse(ctx, given, err)
	}
	if explained, err := ddl.Explained(sql); err != nil {
		return exitError{exitRefused, err}
	} else if explained != "" {
		return q.explain(ctx, explained)
	}
	show, clear := liveProgress()
	job, err := q.Run(ctx, req, show)
	if clear(); err == nil {
		err = outcome(job)
	}
	if err != nil {
		return err
	}
	if q.requestID != "" && (job.ReplacedInput+job.RemovedInput != "" || len(job.Partial) > 0 && job.AllowPartial && !req.AllowPartial) {
		return checkFound(job, req, true)
	}
	defer warnIfPartial(job) // last, so that it does not scroll away
	if job.Statement != "" {
		return q.reportStatement(job)
	}
	var d *download
	out, err := q.Output(ctx, job.Id)
	if err == nil && q.requestID != "" && out.Job.ReplacedInput != "" {
		return checkFound(out.Job, &api.SubmitRequest{RequestId: q.requestID}, true)
	}
	if err == nil {
		defer warnOfInput(out.Job)
		d, err = q.download(ctx, out, "", "")
	}
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w\n%s has finished, so `braid get %s -` can try again", err, label(job), job.Id)
	}
	if q.name == "" && q.requestID == "" { // nobody will ask for it again
		var dropping sync.WaitGroup
		dropping.Go(func() { q.Discard(job) })
		defer dropping.Wait()
	}
	if err != nil {
		return err
	}
	defer d.close(nil)
	if q.format != tableFormat {
		return d.export(ctx, q.format, "-")
	}
	return printTable(ctx, d, q.maxRows)
}

func (q *querier) explain(ctx context.Context, sql string) error {
	explanation, err := q.Explain(ctx, &api.ExplainRequest{Subject: &api.ExplainRequest_Sql{Sql: sql}, SearchPath: q.searchPath, TimeZone: q.timeZone})
	if err != nil {
		return err
	}
	return q.say(explanation, "%s", strings.TrimSpace(render.Plan(explanation)))
}

// reportStatement tells of a CREATE, DROP or ALTER that has been carried out.
func (q *querier) reportStatement(job *api.Job) error {
	if q.requestID != "" {
		if err := checkFound(job, &api.SubmitRequest{RequestId: q.requestID, AllowPartial: job.AllowPartial}, true); err != nil {
			return err
		}
	}
	if warnOfInput(job); job.Table == "" {
		return q.say(job, "%s", job.Statement)
	}
	return q.say(job, "%s %s: %s, by %s", job.Statement, job.Table, count(job.Rows, "row"), label(job))
}
