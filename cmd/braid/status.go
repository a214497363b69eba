package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"
)

func statusVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status JOB",
		Short: "Show a job's progress by site, and what it waits for",
		Long: `Show a job's progress by site, and what it waits for. JOB is an id, or a name,
which means the newest job of that name. The exit code is 0 whatever the job's
state; "braid wait" exits as the job did.

Only a seal shows that a site has loaded all it has. So unless the job's input is
sealed, this also gives the time of each site's last load.

If a finished job's output can be reached at only one site, this says so, and
when it will be copied again.`,
		Args: cobra.ExactArgs(1),
	}
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		status, err := s.Status(ctx, args[0])
		if err != nil {
			return err
		}
		defer warnOfInput(status.Job)
		return s.say(status, "%s", strings.TrimSpace(strings.TrimSpace(progress(status)+lastLoads(status))+"\n"+status.Exposure))
	})
}
