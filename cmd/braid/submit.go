package main

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
)

func init() { verbs = append(verbs, submitVerb) }

func submitVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "submit QUERY | FILE.sql | -",
		Short: "Start a job, which outlives this command",
		Long: `Start a job: one SELECT in DuckDB's dialect. It outlives this command.

The job's output takes its name, which for a file defaults to the file's. Using
a name again makes a new job, whose output replaces the old one when it finishes.
A scheduler that may run this command twice should pass --request-id.`,
		Example: `  braid submit rollup.sql --priority 10 --deadline 2h
  braid submit --name counts --wait 'SELECT depot, count(*) FROM scans GROUP BY ALL'`,
		Args: cobra.ExactArgs(1),
	}
	flags := addJobFlags(cmd)
	wait := cmd.Flags().Bool("wait", false, "wait for the end, and exit as the job did")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		sql, name, err := readQuery(args[0])
		if err != nil {
			return err
		}
		job, err := s.Submit(ctx, flags.request(sql, name))
		if err != nil {
			return err
		}
		if *wait {
			return s.waitFor(ctx, job.Id)
		}
		return s.say(job, "%s is submitted\nnext: `braid wait %s`", label(job), job.Id)
	})
}

// jobFlags are how a job is to be run.
type jobFlags struct {
	name, requestID, placement string
	priority                   int32
	deadline                   time.Duration
}

func addJobFlags(cmd *cobra.Command) *jobFlags {
	f, flags := new(jobFlags), cmd.Flags()
	flags.StringVar(&f.name, "name", "", "the name of the job and of its output")
	flags.Int32Var(&f.priority, "priority", 0, "higher goes first")
	flags.DurationVar(&f.deadline, "deadline", 0, "when the job is due, such as 6h; it goes before later ones, and stops waiting for missing input then")
	flags.StringVar(&f.placement, "placement", "", "how reducers are chosen: priced (the default), matching, single or hash")
	flags.StringVar(&f.requestID, "request-id", "", "a submission that repeats this id gives the first one's job")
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
