package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"braid/api"
)

// A costLine sums up some jobs.
type costLine struct {
	Key        string  `json:"key"`
	Jobs       int     `json:"jobs"`
	LinkBytes  int64   `json:"link_bytes"`
	EgressCost float64 `json:"egress_cost"`
	ProbeBytes int64   `json:"probe_bytes"`
	ProbeCost  float64 `json:"probe_cost"`
}

func (l costLine) cost() float64 { return l.EgressCost + l.ProbeCost }

// costKeys has the values of --by.
var costKeys = map[string]func(*api.Job) string{
	"user": (*api.Job).GetUser,
	"name": func(job *api.Job) string { return cmp.Or(job.Name, job.Table, "(unnamed)") },
	"job":  (*api.Job).GetId,
}

func costVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cost",
		Short: "Sum up what jobs have sent between sites, and what that cost",
		Long: `Sum up what the jobs that have ended sent between sites, and what that cost, the
dearest first. PROBES is what they sent only to measure links, and COST is of both.
An administrator sets the prices with "braid policy --egress-price".
Other users' jobs count only if you may read what they read.`,
		Example: "  braid cost --since 168h\n  braid cost --by name",
		Args:    cobra.NoArgs,
	}
	by := cmd.Flags().String("by", "user", "user, name or job")
	since := cmd.Flags().Duration("since", 0, "count only the jobs that ended within this time (default all in the history)")
	return withSession(cmd, func(ctx context.Context, s *session, _ []string) error {
		if costKeys[*by] == nil || *since < 0 {
			return usageError("--by must be user, name or job, and --since more than 0")
		}
		jobs, err := s.Jobs(ctx, new(api.JobsRequest))
		if err != nil {
			return err
		}
		jobs = slices.DeleteFunc(jobs, func(job *api.Job) bool {
			return job.LinkBytes == 0 || job.Ended == nil || *since > 0 && time.Since(job.Ended.AsTime()) > *since
		})
		rows := [][]string{{strings.ToUpper(*by), "JOBS", "SENT", "PROBES", "COST"}}
		for _, line := range sumCosts(jobs, costKeys[*by]) {
			if rows = append(rows, []string{line.Key, fmt.Sprint(line.Jobs), size(line.LinkBytes), size(line.ProbeBytes), money(line.cost())}); s.json {
				err = cmp.Or(err, printJSON(line))
			}
		}
		if !s.json {
			_, err = fmt.Print(align(rows))
		}
		return err
	})
}

func sumCosts(jobs []*api.Job, keyOf func(*api.Job) string) []costLine {
	lines := map[string]costLine{}
	for _, job := range jobs {
		key := keyOf(job)
		l := lines[key]
		lines[key] = costLine{key, l.Jobs + 1, l.LinkBytes + job.LinkBytes, l.EgressCost + job.EgressCost, l.ProbeBytes + job.ProbeBytes, l.ProbeCost + job.ProbeCost}
	}
	return slices.SortedFunc(maps.Values(lines), func(a, b costLine) int {
		return cmp.Or(cmp.Compare(b.cost(), a.cost()), cmp.Compare(b.LinkBytes, a.LinkBytes), cmp.Compare(a.Key, b.Key))
	})
}

// money has more than two places where those would show nothing.
func money(cost float64) string {
	if cost > 0 && cost < 0.1 {
		return fmt.Sprintf("%.6f", cost)
	}
	return fmt.Sprintf("%.2f", cost)
}

// sentLine is for `braid status`.
func sentLine(status *api.JobStatus) string {
	switch {
	case status.EgressCost > 0:
		return fmt.Sprintf("it has sent %s between sites, at a cost of %s\n", size(status.LinkBytes), money(status.EgressCost))
	case status.LinkBytes > 0:
		return fmt.Sprintf("it has sent %s between sites\n", size(status.LinkBytes))
	}
	return ""
}

func parsePrices(given map[string]string) (map[string]float64, error) {
	prices := map[string]float64{}
	for site, text := range given {
		var err error
		if prices[site], err = strconv.ParseFloat(text, 64); err != nil {
			return nil, usageError("%q is not a price; write --egress-price %s=0.08", text, site)
		}
	}
	return prices, nil
}

// priceRows are the policy's prices, as `braid policy` lists them.
func priceRows(prices map[string]float64) (rows [][]string) {
	for _, site := range slices.Sorted(maps.Keys(prices)) {
		rows = append(rows, []string{"egress-price", fmt.Sprint(prices[site]), "each GB that jobs send from " + site})
	}
	return rows
}
