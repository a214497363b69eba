package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"braid/api"
	"braid/client"
)

func forecastVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forecast",
		Short: "Say when the open jobs are expected to have ended, and what sets that time",
		Long: `Say when the open jobs are expected to have ended, with the chain of jobs and the
link or site that sets that time. Jobs that wait for other jobs count. Those that
wait for data or for a site cannot be foreseen, and are listed apart. Jobs that
have yet to be submitted do not count.`,
		Args: cobra.NoArgs,
	}
	return withSession(cmd, func(ctx context.Context, s *session, _ []string) error {
		f, err := client.Forecast(ctx, s.Client)
		if err != nil {
			return err
		}
		return s.say(f, "%s", describeForecast(f, time.Now()))
	})
}

// heldShown is how many held jobs a forecast names. Its JSON has all.
const heldShown = 10

func describeForecast(f *api.ForecastResponse, now time.Time) string {
	if f.End == nil && len(f.Held) == 0 {
		return "no job is open"
	}
	var lines []string
	if f.End != nil {
		end := f.End.AsTime()
		lines = append(lines, fmt.Sprintf("%s should end by %s, in %v",
			count(f.Jobs, "open job"), end.In(now.Location()).Format(time.DateTime), max(0, end.Sub(now)).Round(time.Second)))
		if f.ToSite != "" {
			lines = append(lines, fmt.Sprintf("the link from %s to %s sets the pace", f.Site, f.ToSite))
		} else if f.Site != "" {
			lines = append(lines, fmt.Sprintf("the slots at %s set the pace", f.Site))
		}
		var chain []string
		for _, j := range f.Chain {
			chain = append(chain, cmp.Or(j.Name, j.Id))
		}
		lines = append(lines, "last to end: "+strings.Join(chain, ", then "))
	}
	if f.Guessed > 0 {
		lines = append(lines, fmt.Sprintf("there is neither a plan nor an earlier run for %s, so a typical job's time was taken", count(f.Guessed, "job")))
	}
	if len(f.Held) > 0 {
		lines = append(lines, fmt.Sprintf("%s cannot be foreseen:", count(len(f.Held), "held job")))
	}
	for _, j := range f.Held[:min(len(f.Held), heldShown)] {
		lines = append(lines, fmt.Sprintf("  %s: %s", cmp.Or(j.Name, j.Id), j.Why))
	}
	if more := len(f.Held) - heldShown; more > 0 {
		lines = append(lines, fmt.Sprintf("  and %d more", more))
	}
	return strings.Join(lines, "\n")
}
