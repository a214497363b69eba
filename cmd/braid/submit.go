package main

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
	"braid/internal/sqltext"
)

func init() { verbs = append(verbs, submitVerb) }

const aboutSubmit = `Start a job: one SELECT in DuckDB's dialect. It outlives this command.

The job's output takes its name, which for a file defaults to the file's. Using
a name again makes a new job, whose output replaces the old one when it finishes.
An older job that finishes later does not take the name back.
A scheduler that may run this command twice should pass --request-id.

A query may read another job's output as a table, by that job's name. It waits
for that job, and fails if that one does. A table of the same name comes first.

Given a folder, it submits every .sql file in it and waits for them all. The exit
code is 0 if all finished, else that of the first that did not. A file may have
its own "-- priority: 10" and "-- deadline: 2h" lines.

With --mapper and --reducer the job is a program over a table, as in Hadoop
Streaming. An operator must have allowed programs. See docs/programs.md.`

func submitVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "submit QUERY | FILE.sql | FOLDER | - | TABLE --mapper CMD --reducer CMD",
		Short: "Start a job, or a folder of jobs",
		Long:  aboutSubmit,
		Example: `  braid submit rollup.sql --priority 10 --deadline 2h
  braid submit --name counts --wait 'SELECT depot, count(*) FROM scans GROUP BY ALL'
  braid submit night/ --param day=2027-01-04 --request-id night-2027-01-04`,
		Args: cobra.ExactArgs(1),
	}
	flags, program := addJobFlags(cmd), addProgramFlags(cmd)
	wait := cmd.Flags().Bool("wait", false, "wait for the end, and exit as the job did; the default for a folder")
	cmd.Flags().BoolVar(&flags.retry, "retry", false, "if --request-id finds a job that failed or was cancelled, start it again")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		read := flags.read
		if program.given() {
			read = func(table string) (*api.SubmitRequest, error) { return program.request(flags, table) }
		} else if info, err := os.Stat(args[0]); err == nil && info.IsDir() {
			return s.submitNight(ctx, args[0], flags, *wait || !cmd.Flags().Changed("wait"))
		}
		req, err := read(args[0])
		if err != nil {
			return err
		}
		job, err := s.submit(ctx, req, flags.retry)
		if err != nil {
			return err
		}
		if *wait {
			return s.waitFor(ctx, job.Id)
		}
		return s.say(job, "%s is submitted\nnext: `braid wait %s`", label(job), job.Id)
	})
}

func (s *session) submit(ctx context.Context, req *api.SubmitRequest, retry bool) (*api.Job, error) {
	job, err := s.Submit(ctx, req)
	if err != nil || !retry || !job.State.Ended() || job.State == api.State_FINISHED {
		return job, err
	}
	change, err := s.Retry(ctx, job.Id)
	return change.GetJob(), err
}

// jobFlags are how a job is to be run.
type jobFlags struct {
	name, requestID, placement string
	priority                   int32
	deadline                   time.Duration
	retry                      bool
	params
}

func addJobFlags(cmd *cobra.Command) *jobFlags {
	f, flags := new(jobFlags), cmd.Flags()
	flags.StringVar(&f.name, "name", "", "the name of the job and of its output")
	flags.Int32Var(&f.priority, "priority", 0, "higher goes first")
	flags.DurationVar(&f.deadline, "deadline", 0, "when the job is due, such as 6h; it goes before later ones, and stops waiting for missing input then")
	flags.StringVar(&f.placement, "placement", "", "how reducers are chosen: priced (the default), matching, single or hash")
	flags.StringVar(&f.requestID, "request-id", "", "a submission that repeats this id gives the first one's job")
	f.params.addFlag(cmd)
	return f
}

// request is the job for a query, whose name is used unless a flag gave one.
func (f *jobFlags) request(sql, name string) *api.SubmitRequest {
	req := &api.SubmitRequest{Sql: sql, Name: name, RequestId: f.requestID, Priority: f.priority, Placement: f.placement}
	if f.name != "" {
		req.Name = f.name
	}
	if f.deadline != 0 {
		req.Deadline = durationpb.New(f.deadline)
	}
	return req
}

// setting is a line such as "-- priority: 10" in a job's SQL.
var setting = regexp.MustCompile(`(?m)^--\s*(priority|deadline):\s*(\S+)\s*$`)

// read makes the job for an argument. Its own settings come before the flags.
func (f *jobFlags) read(arg string) (*api.SubmitRequest, error) {
	sql, name, err := readQuery(arg)
	if err == nil {
		sql, err = f.bind(sql)
	}
	if err != nil {
		return nil, err
	}
	own := *f
	settings := pflag.NewFlagSet(arg, pflag.ContinueOnError)
	settings.Int32Var(&own.priority, "priority", f.priority, "")
	settings.DurationVar(&own.deadline, "deadline", f.deadline, "")
	for _, line := range setting.FindAllStringSubmatch(sql, -1) {
		if settings.Set(line[1], line[2]) != nil {
			return nil, usageError("%q is not a %s; write it as in `braid submit --help`", line[2], line[1])
		}
	}
	return own.request(sql, name), nil
}

// params are the values of $name in SQL, as name=value.
type params []string

func (p *params) addFlag(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar((*[]string)(p), "param", nil, "give $NAME in the SQL a value, as NAME=VALUE: a number, or else text")
}

func (p params) bind(sql string) (string, error) {
	return sqltext.Bind(sql, func(name string) (string, error) {
		for _, pair := range slices.Backward(p) {
			if value, ok := strings.CutPrefix(pair, name+"="); ok {
				return sqltext.Guess(value), nil
			}
		}
		return "", usageError("the SQL uses $%s; pass --param %[1]s=VALUE", name)
	})
}

// readQuery reads an argument that is SQL, a file of it, or - for standard
// input. Only a file has a name.
func readQuery(arg string) (sql, name string, err error) {
	var text []byte
	switch {
	case arg == "-":
		text, err = io.ReadAll(os.Stdin)
	case strings.HasSuffix(arg, ".sql"):
		text, err = os.ReadFile(arg)
		name = strings.TrimSuffix(filepath.Base(arg), ".sql")
	default:
		text = []byte(arg)
	}
	return string(text), name, err
}
