package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"braid/internal/lab"
	"braid/internal/lab/scenario"
	"braid/internal/sim"
	"braid/internal/sim/profile"
)

func labPredictVerb() *cobra.Command {
	var night sim.Night
	var traced, each bool
	var diskMB, portMbps, gatewayMbps float64
	var out string
	cmd := &cobra.Command{
		Use:   "predict DIR",
		Short: "Simulate a scenario's night, with the real deciders and no data",
		Long: `Simulate a scenario's night. The real deciders drive modelled nodes and links, so
it needs neither root nor data. DIR has scenario.yaml, jobs/ and profile.json, as
bench/model.py writes them from the logs of a real run. If the profile has a day,
as from bench/model_day.py, its tables are copied first.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if traced {
				night.Trace = cmd.ErrOrStderr()
			}
			night.Hardware = sim.Hardware{Disk: diskMB * 1e6, Port: portMbps * 1e6 / 8, Gateway: gatewayMbps * 1e6 / 8}
			p, err := predict(cmd.Context(), args[0], &night)
			if err != nil {
				return err
			}
			if each {
				for _, job := range slices.Sorted(maps.Keys(p.Waits)) {
					fmt.Printf("%s wait_s=%.2f\n", job, p.Waits[job].Seconds())
				}
			}
			if p.Copying > 0 {
				fmt.Printf("by day: loads=%d wan_mb=%.1f longest_copying_s=%.0f\n", night.Played, float64(p.DayBytes)/1e6, p.Copying.Seconds())
			}
			waits := slices.Sorted(maps.Values(p.Waits))
			fmt.Printf("simulated: jobs=%d wan_mb=%.1f cpu_s=%.0f median_wait_s=%.2f makespan_s=%.2f scanned_mb=%d scan_fetched_mb=%d fetched_mb=%d written_mb=%d\n",
				len(waits), float64(p.WANBytes)/1e6, p.CPU.Seconds(), waits[len(waits)/2].Seconds(), p.Makespan.Seconds(),
				p.Inside.Scanned/1e6, p.Inside.ScanFetched/1e6, p.Inside.Fetched/1e6, p.Inside.Written/1e6)
			if out == "" {
				return nil
			}
			return writePrediction(out, night.Jobs, p)
		},
	}
	flags := cmd.Flags()
	flags.BoolVar(&each, "waits", false, "also print how long each job took")
	flags.StringVar(&night.Placement, "placement", "", "the rule for every job, as for submit")
	flags.IntVar(&night.Machine.Cores, "cores", 0, "of each machine (default: one for each slot)")
	flags.IntVar(&night.Machine.Nodes, "nodes-per-machine", 0, "that share those cores (default: all)")
	flags.Float64Var(&diskMB, "disk-mb", 1500, "that each machine's disk reads or writes in a second; 0 for no limit")
	flags.Float64Var(&portMbps, "port-mbps", 10_000, "of each machine inside its site; 0 for no limit")
	flags.Float64Var(&gatewayMbps, "gateway-mbps", 1100, "the most that a link's gateway carries; 0 for no limit")
	flags.IntVar(&night.Played, "loads", 2, "how many of the day's loads before the last are copied by simulated jobs; earlier ones are put in place")
	flags.DurationVar(&night.Step, "step", 0, "the least time between decisions; a long one is quicker, and makes braid look slower")
	flags.StringVar(&out, "out", "", "a folder for report.json, with jobs and links as in a real run's")
	flags.BoolVar(&traced, "trace", false, "print every order, report and task")
	return cmd
}

func predict(ctx context.Context, dir string, night *sim.Night) (p sim.Prediction, err error) {
	if night.Scenario, err = scenario.Read(dir); err != nil {
		return p, err
	}
	if len(night.Jobs) == 0 {
		return p, fmt.Errorf("%s has no jobs", dir)
	}
	if night.Profile, err = profile.Read(filepath.Join(dir, "profile.json")); err != nil {
		return p, err
	}
	return sim.Predict(ctx, *night)
}

// writePrediction writes a report that the benchmark's scripts read like a real run's.
func writePrediction(dir string, jobs []scenario.Job, p sim.Prediction) error {
	report := lab.Report{CPUS: p.CPU.Seconds()}
	for _, j := range jobs {
		report.Jobs = append(report.Jobs, lab.JobReport{Name: j.Name, SubmittedS: j.At.Seconds(), EndedS: (j.At + p.Waits[j.Name]).Seconds()})
	}
	for _, use := range p.Links {
		link := lab.LinkReport{From: use.From, To: use.To, BySecond: use.Carried}
		for second, bytes := range use.Carried {
			link.Bytes, link.MbpsBySecond = link.Bytes+bytes, append(link.MbpsBySecond, float64(use.Capacity[second])*8/1e6)
		}
		report.Links = append(report.Links, link)
	}
	text, err := json.Marshal(report)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "report.json"), text, 0o644)
}
