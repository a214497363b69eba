package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"braid/api"
	"braid/client"
	"braid/internal/base/ddl"
	"braid/internal/base/sqltext"
	"braid/internal/kernel"
	"braid/internal/serve/render"
)

func sqlVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sql [QUERY | FILE.sql | -]",
		Short: "Run a query and print its rows, or open a prompt",
		Long: `Run one SELECT in DuckDB's dialect over all sites, and print its rows: a table on
a terminal, CSV in a pipe. Ctrl-C cancels the job. Its output is dropped once it
has been printed, unless --name is given. A query that only selects, filters or
limits one finished output or created table is answered with no job.

It also takes CREATE [OR REPLACE] TABLE ... AS, CREATE VIEW, MACRO and SCHEMA, DROP,
ALTER ... RENAME TO, INSERT, MERGE, UPDATE, DELETE, EXPLAIN, DESCRIBE, SHOW TABLES,
and queries on information_schema. Several statements run in turn, each by itself, until
one fails. With --request-id ID, they have the ids ID/1, ID/2 and so on.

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
		return q.script(ctx, sql)
	})
}

// script runs statements in turn, and stops at the first that fails. Each has a request id of its own.
func (q *querier) script(ctx context.Context, sql string) error {
	statements := splitStatements(sql)
	if len(statements) < 2 {
		return q.query(ctx, sql)
	} else if q.name != "" {
		return q.refuse(ctx, sql, exitError{exitRefused, fmt.Errorf("a named job must be one statement, and this is %d", len(statements))})
	} else if _, err := q.bind(sql); err != nil { // so that none has run
		return err
	}
	requestID := q.requestID
	q.inScript = true
	for i, statement := range statements {
		if requestID != "" {
			q.requestID = fmt.Sprintf("%s/%d", requestID, i+1)
		}
		if err := q.query(ctx, statement); err != nil {
			return exitError{exitCode(err), fmt.Errorf("statement %d of %d: %s", i+1, len(statements), message(err))}
		}
	}
	return nil
}

func splitStatements(sql string) []string {
	statements, rest := sqltext.Split(sql)
	if rest != "" {
		statements = append(statements, rest)
	}
	return statements
}

const tableFormat kernel.Format = "table"

// A querier runs queries and prints their rows.
type querier struct {
	*session
	*jobFlags
	format  kernel.Format
	maxRows int
	// inScript says that the command has several statements.
	inScript bool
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
	if on, err := ddl.ShownGrants(sql); err != nil {
		return exitError{exitRefused, err}
	} else if on != nil {
		return showGrants(ctx, q.session, &api.GrantsRequest{Schema: on.Schema, Table: on.Name, SearchPath: q.searchPath})
	}
	if statements := splitStatements(sql); len(statements) == 1 && q.name == "" {
		if err := q.askCatalog(ctx, statements[0]); !errors.Is(err, client.ErrNeedsJob) {
			return err
		}
	}
	if err := q.readDirectly(ctx, req); !errors.Is(err, client.ErrNeedsJob) {
		return err
	}
	return q.runJob(ctx, req)
}

// readDirectly prints the rows of a query that needs no job. It has them all before it prints
// any, so a job can still answer if the table is replaced meanwhile or a later part fails.
func (q *querier) readDirectly(ctx context.Context, req *api.SubmitRequest) error {
	began, rows := time.Now(), int64(0)
	pool := kernel.NewPool(kernel.Config{})
	defer pool.Close()
	asFetched := func(ctx context.Context, part client.Fetched) (client.Fetched, error) {
		kernel.Warm(ctx, pool) // while the ledger's leader is still being asked
		return part, nil
	}
	parts, err := client.Streaming[client.Fetched]{Client: q.Client, Keep: true, Convert: asFetched}.Query(ctx, req)
	if err != nil {
		return err
	}
	defer parts.Close()
	d := &download{&client.Download{Dir: parts.Dir}, parts.Job, parts.Columns, pool}
	for part, err := parts.Next(ctx); err != io.EOF; part, err = parts.Next(ctx) {
		if err != nil {
			return cmp.Or(context.Cause(ctx), client.ErrNeedsJob)
		}
		d.Parts, rows = append(d.Parts, part.Path), rows+part.Rows
	}
	defer warnOfInput(parts.Job)
	return q.print(ctx, d, rows, fmt.Sprintf("read from %s in %v", label(parts.Job), time.Since(began).Round(10*time.Millisecond)))
}

func (q *querier) runJob(ctx context.Context, req *api.SubmitRequest) error {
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
	} else if q.requestID != "" && job.ChangedInput+job.NameTakenBy != "" {
		if err := checkFound(job, req, true); err != nil {
			return err
		}
	}
	var d *download
	out, err := q.FindOutput(ctx, &api.OutputRequest{Job: job.Id, JustRun: q.requestID == ""})
	if err == nil && q.requestID != "" && out.Job.ReplacedInput != "" {
		return checkFound(out.Job, &api.SubmitRequest{RequestId: q.requestID}, true)
	}
	if err == nil {
		defer warnOfInput(out.Job)
		d, err = q.download(ctx, out, "", "")
	}
	if err == nil {
		defer d.close(nil)
		err = q.print(ctx, d, d.job.Rows, fmt.Sprintf("%s took %v", label(d.job), age(d.job)))
	}
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w\n%s has finished, so `braid get %s -` can try again", err, label(job), job.Id)
	}
	if q.name == "" && q.requestID == "" { // nobody will ask for it again
		q.Discard(job)
	}
	return err
}

// print writes the rows in the chosen format. A table ends with their count and their origin.
func (q *querier) print(ctx context.Context, d *download, rows int64, origin string) error {
	if q.format != tableFormat {
		return d.export(ctx, q.format, "-")
	}
	return printTable(ctx, d, q.maxRows, rows, origin)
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
		if err := (chain{changesTables: q.inScript}).checkFound(job, &api.SubmitRequest{RequestId: q.requestID, AllowPartial: job.AllowPartial}, true); err != nil {
			return err
		}
	}
	if warnOfInput(job); job.Table == "" {
		return q.say(job, "%s", job.Statement)
	}
	return q.say(job, "%s %s: %s, by %s", job.Statement, job.Table, count(job.Rows, "row"), label(job))
}
