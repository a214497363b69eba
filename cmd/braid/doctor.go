package main

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"braid/api"
	"braid/client"
	"braid/internal/serve/survey"
)

func doctorVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check reachability, quorum, copies, disks and clocks, and say what to do",
		Long: `Check reachability, versions, copies, disks, machines, clocks, certificates and
jobs at every site, and the ledger's quorum and size. Name the members of each
site's log, and count its unpublished loads. Say what to do about each thing that
is wrong. It changes nothing, and works while the ledger has no quorum.

The exit code is 0 if all is well, 1 after any warning or failure, and 5 if no
node answered. A job that is held or has failed is a warning, so a script that
waits only for the cluster should give --skip-jobs.`,
		Args: cobra.NoArgs,
	}
	skipJobs := cmd.Flags().Bool("skip-jobs", false, "leave out the findings on jobs")
	withSession(cmd, func(ctx context.Context, s *session, _ []string) error {
		report, err := s.Doctor(ctx)
		if client.IsUnavailable(err) {
			return fmt.Errorf("%w; check that braid runs at %s, and that this machine can reach it", err, strings.Join(s.profile.Addresses, ", "))
		} else if err != nil {
			return err
		}
		report.Findings = slices.DeleteFunc(report.Findings, func(f *api.Finding) bool { return *skipJobs && f.Check == "jobs" })
		findings, wrong := append(checkProfile(s.profile.Addresses), report.Findings...), 0
		err = list(s, findings, []string{"CHECK", "RESULT", "FINDING"}, func(f *api.Finding) [][]string {
			if f.Advice == "" {
				return [][]string{{f.Check, f.Level, f.Text}}
			}
			return [][]string{{f.Check, strings.ToUpper(f.Level), f.Text}, {"", "", "next: " + f.Advice}}
		})
		for _, f := range findings {
			if f.Level != string(survey.OK) {
				wrong++
			}
		}
		if err == nil && wrong > 0 {
			err = fmt.Errorf("found %s", count(wrong, "problem"))
		}
		return err
	})
	cobra.CheckErr(cmd.Flags().Set("patience", "10s"))
	cmd.Flag("patience").DefValue = "10s"
	return cmd
}

// checkProfile finds the addresses that this machine could not fall back on.
func checkProfile(addresses []string) (findings []*api.Finding) {
	errs := make([]error, len(addresses))
	var dialing sync.WaitGroup
	for i, address := range addresses {
		dialing.Go(func() {
			var conn net.Conn
			if conn, errs[i] = net.DialTimeout("tcp", address, 3*time.Second); errs[i] == nil {
				conn.Close()
			}
		})
	}
	dialing.Wait()
	for _, err := range errs {
		if err != nil {
			findings = append(findings, &api.Finding{Check: "reach", Level: string(survey.Warning),
				Text: "this machine cannot reach a node of its profile: " + err.Error(), Advice: "start that node, open its port, or take it out of the profile"})
		}
	}
	return findings
}
