package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
)

// policyTimes names the fields of a policy.
var policyTimes = []struct {
	flag, meaning string
	field         func(*api.Policy) **durationpb.Duration
}{
	{"outputs", "an output with a name, from its job's end", func(p *api.Policy) **durationpb.Duration { return &p.Outputs }},
	{"unnamed", "an output without one", func(p *api.Policy) **durationpb.Duration { return &p.Unnamed }},
	{"replaced", "an output whose name a newer one took", func(p *api.Policy) **durationpb.Duration { return &p.Replaced }},
	{"history", "the record of a job without an output, from its end", func(p *api.Policy) **durationpb.Duration { return &p.History }},
	{"dark-site", "trust in the copies at a site that does not answer", func(p *api.Policy) **durationpb.Duration { return &p.DarkSite }},
	{"idle-load", "an open load whose loader has gone", func(p *api.Policy) **durationpb.Duration { return &p.IdleLoad }},
}

func policyVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "policy",
		Short: "Show or change how long things are kept",
		Long: `Show how long the cluster keeps things or, as an administrator, change it. A
change applies to what is there already. Tables never expire.`,
		Example: "  braid policy\n  braid policy --outputs 168h --history 2160h",
		Args:    cobra.NoArgs,
	}
	for _, t := range policyTimes {
		cmd.Flags().Duration(t.flag, 0, "how long to keep "+t.meaning)
	}
	return withSession(cmd, func(ctx context.Context, s *session, _ []string) error {
		change := new(api.Policy)
		for _, t := range policyTimes {
			if d, _ := cmd.Flags().GetDuration(t.flag); d > 0 {
				*t.field(change) = durationpb.New(d)
			} else if cmd.Flags().Changed(t.flag) {
				return usageError("--%s must be more than 0", t.flag)
			}
		}
		policy, err := s.Policy(ctx, change)
		if err != nil {
			return err
		}
		return list(s, []*api.Policy{policy}, []string{"SETTING", "TIME", "KEEPS"}, func(p *api.Policy) (rows [][]string) {
			for _, t := range policyTimes {
				rows = append(rows, []string{t.flag, fmt.Sprint((*t.field(p)).AsDuration()), t.meaning})
			}
			return rows
		})
	})
}
