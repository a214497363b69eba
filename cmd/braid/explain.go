package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"braid/api"
	"braid/internal/serve/render"
)

func explainVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "explain JOB | QUERY | FILE.sql | -",
		Short: "Show a query's stages, or where a job's groups went and why",
		Long: `Show the stages of a query without running it, with a guess at the bytes on each
link. For a job that has begun, show which groups of keys were reduced at which
site, and why.`,
		Example: `  braid explain 'SELECT route, sum(kg) FROM shipments GROUP BY route'
  braid explain rollup --groups`,
		Args: cobra.ExactArgs(1),
	}
	every := cmd.Flags().Bool("groups", false, fmt.Sprintf("list every group, not only the first %d of a stage", groupsShown))
	var values params
	values.addFlag(cmd)
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		req := &api.ExplainRequest{Subject: &api.ExplainRequest_Job{Job: args[0]}}
		if isQuery(args[0]) {
			sql, _, err := readQuery(args[0])
			if err == nil {
				sql, err = values.bind(sql)
			}
			if err != nil {
				return err
			}
			req.Subject = &api.ExplainRequest_Sql{Sql: sql}
		}
		explanation, err := s.Explain(ctx, req)
		if err != nil {
			return err
		}
		return s.say(explanation, "%s", strings.TrimSpace(explainRun(explanation.Run, *every)+render.Plan(explanation)))
	})
}

// groupsShown keeps a stage to one screen.
const groupsShown = 16

func explainRun(run *api.JobStatus, every bool) string {
	if run == nil {
		return ""
	}
	text := headline(run) + "\n"
	for i, stage := range run.Stages {
		text += fmt.Sprintf("\nstage %d: %s\n", i+1, stage.Title)
		if stage.Residency != "" {
			text += "  " + stage.Residency + "\n"
		}
		text += render.Reuse(stage.Reuse) + explainSites(stage)
		groups := stage.Groups
		if !every {
			groups = groups[:min(len(groups), groupsShown)]
		}
		if len(groups) > 0 {
			text += "\n" + explainGroups(groups)
		}
		if more := len(stage.Groups) - len(groups); more > 0 {
			text += fmt.Sprintf("  and %d more; --groups lists them\n", more)
		}
	}
	return text
}

func explainSites(stage *api.StageStatus) string {
	reduces, copies := map[string]int64{}, map[string]int{}
	var all int64
	for _, group := range stage.Groups {
		reduces[group.Reducer] += sum(group.BytesHeld)
		all += sum(group.BytesHeld)
		copies[group.Copy]++
	}
	rows := [][]string{{"", "SITE", "HELD", "GROUPS", "REDUCED", "", "SECOND COPIES"}}
	for _, site := range stage.Sites {
		rows = append(rows, []string{"", site.Site, size(site.BytesHeld), fmt.Sprint(site.GroupsPlaced),
			size(reduces[site.Site]), bar(reduces[site.Site], all), fmt.Sprint(copies[site.Site])})
	}
	return align(rows)
}

func explainGroups(groups []*api.Group) string {
	rows := [][]string{{"", "GROUP", "PIECES", "REDUCER", "COPY", "WHY"}}
	for i, group := range groups {
		why := group.Why
		if len(group.Via) > 0 {
			why += "; by way of " + strings.Join(group.Via, ", ")
		}
		for _, move := range group.Moves {
			why += fmt.Sprintf("; moved from %s to %s after %v: %s", move.From, move.To, move.After.AsDuration().Round(time.Second), move.Why)
		}
		rows = append(rows, []string{"", fmt.Sprint(i), size(sum(group.BytesHeld)), group.Reducer, group.Copy, why})
	}
	return align(rows)
}

func sum(values []int64) (total int64) {
	for _, v := range values {
		total += v
	}
	return total
}
