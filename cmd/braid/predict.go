package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"braid/internal/lab/scenario"
	"braid/internal/sim"
)

func labPredictVerb() *cobra.Command {
	var placement string
	var traced bool
	cmd := &cobra.Command{
		Use:   "predict DIR",
		Short: "Simulate a scenario's night, with the real deciders and no data",
		Long: `Simulate a scenario's night. The real deciders drive modelled nodes and links, so
it needs neither root nor data. DIR has scenario.yaml, jobs/ and sizes.json, as
bench/sizes.py writes them. Each job is modelled as one stage.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var trace io.Writer
			if traced {
				trace = cmd.ErrOrStderr()
			}
			p, err := predict(cmd.Context(), args[0], placement, trace)
			if err != nil {
				return err
			}
			waits := slices.Sorted(maps.Values(p.Waits))
			fmt.Printf("simulated: jobs=%d wan_mb=%.1f median_wait_s=%.2f makespan_s=%.2f\n",
				len(waits), float64(p.WANBytes)/1e6, waits[len(waits)/2].Seconds(), p.Makespan.Seconds())
			return nil
		},
	}
	cmd.Flags().StringVar(&placement, "placement", "", "the rule for every job, as for submit")
	cmd.Flags().BoolVar(&traced, "trace", false, "print every order, report and task")
	return cmd
}

func predict(ctx context.Context, dir, placement string, trace io.Writer) (sim.Prediction, error) {
	s, err := scenario.Read(dir)
	if err != nil {
		return sim.Prediction{}, err
	}
	if len(s.Jobs) == 0 {
		return sim.Prediction{}, fmt.Errorf("%s has no jobs", dir)
	}
	var sizes map[string]sim.Size
	text, err := os.ReadFile(filepath.Join(dir, "sizes.json"))
	if err == nil {
		err = json.Unmarshal(text, &sizes)
	}
	if err != nil {
		return sim.Prediction{}, fmt.Errorf("read the jobs' sizes, which bench/sizes.py writes: %w", err)
	}
	return sim.Predict(ctx, s, sizes, placement, trace)
}
