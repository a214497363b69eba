package main

import (
	"braid/api"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

func statusVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status JOB",
		Short: "Show a job's progress by site, and what it waits for",
		Long: `Show a job's progress by site, and what it waits for. JOB is an id, or a name,
which means the newest job of that name. The exit code is 0 whatever the job's
state; "braid wait" exits as the job did.

It also says what the job has waited for and for how long, even once it has ended,
and warns if its output is stale. --json adds each stage's times and each link's bytes.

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
		return s.say(status, "%s", strings.TrimSpace(strings.TrimSpace(progress(status)+waitLines(status)+sentLine(status)+lastLoads(status))+"\n"+status.Exposure))
	})
}

// waitLines says where a job's time has gone. A job that has taken a moment has none.
func waitLines(status *api.JobStatus) (text string) {
	for _, w := range status.Waits {
		text += fmt.Sprintf("it waited %v for %s\n", w.Length.AsDuration().Round(time.Second), w.Text)
	}
	if cpu := status.Cpu.AsDuration().Round(time.Second); cpu > 0 {
		text += fmt.Sprintf("its tasks used %v of CPU time\n", cpu)
	}
	return text
}
