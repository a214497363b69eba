package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/node"
)

// policyTimes names the fields of a policy.
var policyTimes = []struct {
	flag, meaning string
	field         func(*api.Policy) **durationpb.Duration
}{
	{"outputs", "an output with a name, from its job's end", func(p *api.Policy) **durationpb.Duration { return &p.Outputs }},
	{"unnamed", "an output without one", func(p *api.Policy) **durationpb.Duration { return &p.Unnamed }},
	{"replaced", "an output whose name a newer one took, or the rows of a replaced or dropped SQL table", func(p *api.Policy) **durationpb.Duration { return &p.Replaced }},
	{"history", "the record of a job without an output, from its end", func(p *api.Policy) **durationpb.Duration { return &p.History }},
	{"dark-site", "trust in the copies at a site that does not answer", func(p *api.Policy) **durationpb.Duration { return &p.DarkSite }},
	{"absent-node", "trust in the copies on a node that is down", func(p *api.Policy) **durationpb.Duration { return &p.AbsentNode }},
	{"idle-load", "an open load whose loader has gone", func(p *api.Policy) **durationpb.Duration { return &p.IdleLoad }},
	{"interrupted-load", "the splits of a load that was given up, for a rerun to reuse", func(p *api.Policy) **durationpb.Duration { return &p.InterruptedLoad }},
	{"backups", "the files that only the newest backup names, from when it was taken", func(p *api.Policy) **durationpb.Duration { return &p.Backups }},
}

const sliceBytesMeaning, sliceDiskMeaning = "what slices send over all links in a day", "the disk space that slices take at each site"

// A sizeOrDefault is a flag for a cap. It is negative for "default", as the API has that.
type sizeOrDefault struct{ node.Bytes }

func (s *sizeOrDefault) Set(text string) error {
	if text == "default" {
		s.Bytes = -1
		return nil
	}
	err := s.Bytes.Set(text)
	if err == nil && s.Bytes == 0 {
		return errors.New(`it must be more than 0, or "default"; to have no slices, use --slices off`)
	}
	return err
}

func sizeOr(bytes int64, unset string) string {
	if bytes == 0 {
		return unset
	}
	return humanize.IBytes(uint64(bytes))
}

func policyVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "policy",
		Short: "Show or change how long things are kept, and how much a job may use",
		Long: `Show how long the cluster keeps things and how much a job may use or, as an
administrator, change that. A change applies to what is there already, and to
jobs that are running. None of this expires a table; only "braid retain" does.

A job may ask for lower limits than those that are set here, but not for higher
ones. The value "default" takes a limit or a cap out of the policy again.`,
		Example: "  braid policy\n  braid policy --outputs 168h --history 2160h\n  braid policy --max-time 2h --max-output default",
		Args:    cobra.NoArgs,
	}
	for _, t := range policyTimes {
		cmd.Flags().Duration(t.flag, 0, "how long to keep "+t.meaning)
	}
	var ledgerQuota node.Bytes
	cmd.Flags().Var(&ledgerQuota, "ledger-quota", "the size of the ledger above which it takes no new job or load")
	slicing := cmd.Flags().String("slices", "", "on, to exchange recurring jobs' rows as they arrive, or off, which drops all slices")
	copies := cmd.Flags().String("copies", "", "auto, to have tables copied by the keys that jobs shuffle most, or declared, for only those of \"braid declare\"")
	var sliceBytes, sliceDisk sizeOrDefault
	cmd.Flags().Var(&sliceBytes, "slice-bytes-per-day", "a cap on "+sliceBytesMeaning)
	cmd.Flags().Var(&sliceDisk, "slice-disk", "a cap on "+sliceDiskMeaning)
	prices := cmd.Flags().StringToString("egress-price", nil, "SITE=PRICE for each GB that jobs send from that site; 0 takes it away")
	var limits piece.Limits
	addLimitFlags(cmd.Flags(), &limits)
	return withSession(cmd, func(ctx context.Context, s *session, _ []string) (err error) {
		change := &api.Policy{
			Limits: new(api.Limits), LedgerQuota: int64(ledgerQuota), Slices: *slicing, SliceBytesPerDay: int64(sliceBytes.Bytes), SliceDisk: int64(sliceDisk.Bytes),
			Copies: *copies,
		}
		if change.EgressPrices, err = parsePrices(*prices); err != nil {
			return err
		}
		if cmd.Flags().Changed("slices") && *slicing != "on" && *slicing != "off" {
			return usageError("--slices must be on or off")
		}
		if cmd.Flags().Changed("copies") && *copies != "auto" && *copies != "declared" {
			return usageError("--copies must be auto or declared")
		}
		if cmd.Flags().Changed("ledger-quota") && ledgerQuota == 0 {
			return usageError("--ledger-quota must be more than 0")
		}
		for _, r := range piece.Resources {
			if cmd.Flags().Changed(r.Flag()) {
				change.Limits.Set(r, limits[r])
			}
		}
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
		return list(s, []*api.Policy{policy}, []string{"SETTING", "VALUE", "APPLIES TO"}, policyRows)
	})
}

func policyRows(p *api.Policy) (rows [][]string) {
	for _, t := range policyTimes {
		rows = append(rows, []string{t.flag, fmt.Sprint((*t.field(p)).AsDuration()), t.meaning})
	}
	rows = append(rows, []string{"ledger-quota", humanize.IBytes(uint64(p.LedgerQuota)), "the ledger, which above this takes no new job or load"})
	rows = append(rows, []string{"slices", p.Slices, "recurring jobs, whose rows are exchanged as they arrive"},
		[]string{"slice-bytes-per-day", sizeOr(p.SliceBytesPerDay, "none"), sliceBytesMeaning}, []string{"slice-disk", sizeOr(p.SliceDisk, "20%"), sliceDiskMeaning})
	rows = append(rows, []string{"copies", p.Copies, "the keys by which tables' rows are sent to other sites as they arrive"})
	return slices.Concat(rows, limitRows(p.Limits), priceRows(p.EgressPrices))
}
