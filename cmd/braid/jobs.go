package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/charmbracelet/x/ansi"
	"github.com/spf13/cobra"

	"braid/api"
)

func jobsVerb() *cobra.Command {
	cmd := &cobra.Command{Use: "jobs", Short: "List the newest jobs", Args: cobra.NoArgs}
	var req api.JobsRequest
	cmd.Flags().Int32Var(&req.Limit, "limit", 250, "list at most this many; 0 lists all")
	cmd.Flags().BoolVar(&req.UnfinishedOnly, "active", false, "list only jobs that are waiting or running")
	return withSession(cmd, func(ctx context.Context, s *session, _ []string) error {
		jobs, err := s.Jobs(ctx, &req)
		if err != nil {
			return err
		}
		header := []string{"ID", "NAME", "STATE", "USER", "PRIORITY", "SUBMITTED", "TIME", "REASON"}
		return list(s, jobs, header, func(job *api.Job) [][]string {
			reason, _, _ := strings.Cut(cmp.Or(job.Reason, job.Shortfalls()), "\n")
			return [][]string{{job.Id, job.Name, stateOf(job), job.User, fmt.Sprint(job.Priority),
				job.Submitted.AsTime().Local().Format(time.DateTime), age(job).String(), ansi.Truncate(reason, 60, "…")}}
		})
	})
}
