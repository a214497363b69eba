package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/charmbracelet/x/ansi"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"braid/api"
	"braid/client"
)

func jobsVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "jobs",
		Short: "List the newest jobs",
		Long: `List the newest jobs. In a terminal, a list with open jobs ends with what
"braid forecast" says.

An output is stale if a table that went into it has gained or lost rows since,
in partitions that its filters do not rule out.`,
		Example: "  braid jobs --state failed --user etl\n  braid jobs --name rollup\n  braid jobs --stale",
		Args:    cobra.NoArgs,
	}
	var req api.JobsRequest
	cmd.Flags().Int32Var(&req.Limit, "limit", 250, "list at most this many; 0 lists all")
	cmd.Flags().BoolVar(&req.UnfinishedOnly, "active", false, "list only jobs that are waiting or running")
	cmd.Flags().BoolVar(&req.StaleOnly, "stale", false, "list only the outputs that are stale")
	cmd.Flags().StringVar(&req.Name, "name", "", "list only jobs of this name, and statements that make or write to this table")
	cmd.Flags().StringVar(&req.User, "user", "", "list only this user's jobs")
	state := cmd.Flags().String("state", "", "list only jobs that are waiting, running, finished, failed or cancelled")
	return withSession(cmd, func(ctx context.Context, s *session, _ []string) error {
		if req.State = api.State(api.State_value[strings.ToUpper(*state)]); *state != "" && req.State == api.State_STATE_UNSPECIFIED {
			return usageError("--state must be waiting, running, finished, failed or cancelled")
		}
		jobs, err := s.Jobs(ctx, &req)
		if err != nil {
			return err
		}
		header := []string{"ID", "NAME", "STATE", "USER", "PRIORITY", "SUBMITTED", "TIME", "REASON"}
		defer tellForecast(ctx, s, jobs)
		return list(s, jobs, header, func(job *api.Job) [][]string {
			reason, _, _ := strings.Cut(cmp.Or(job.Reason, whyStale(job), job.Shortfalls()), "\n")
			return [][]string{{job.Id, cmp.Or(job.Name, job.Table), stateOf(job), job.User, fmt.Sprint(job.Priority),
				job.Submitted.AsTime().Local().Format(time.DateTime), age(job).String(), ansi.Truncate(reason, 60, "…")}}
		})
	})
}

// tellForecast is only for people, since it asks every site, and a dark one takes seconds.
func tellForecast(ctx context.Context, s *session, listed []*api.Job) {
	if s.json || !term.IsTerminal(int(os.Stdout.Fd())) || !slices.ContainsFunc(listed, func(job *api.Job) bool { return !job.State.Ended() }) {
		return
	}
	if f, err := client.Forecast(ctx, s.Client); err == nil { // the list stands without it
		fmt.Println("\n" + describeForecast(f, time.Now()))
	}
}
