package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"braid/internal/lab/chaos"
)

func labChaosVerb() *cobra.Command {
	var o chaos.Options
	cmd := &cobra.Command{
		Use:   "chaos --seed N",
		Short: "Run jobs, loads and drops under random faults, and check every promise",
		Long: `Run jobs, loads, cancels and drops on a small cluster while nodes, disks, links
and sites fail, and check what the clients are told against single-machine DuckDB.
One more client submits runaway jobs, each of which must fail by its limit.
It prints the faults that landed, as JSON. The exit code is 0 if no promise was
broken and every fault landed.

--out gets history.jsonl, with every call and fault, and the nodes' logs. Without
it they are kept only if the run fails.`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().Uint64Var(&o.Seed, "seed", 0, "draws the cluster, the data and the faults")
	cmd.Flags().IntVar(&o.Faults, "faults", 24, "how many faults, at least")
	cmd.Flags().StringVar(&o.Out, "out", "", "a new folder for the record")
	cmd.Flags().DurationVar(&o.Patience, "patience", 90*time.Second, "how long a cluster without faults may take over any one thing")
	cmd.MarkFlagRequired("seed")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.Program, err = os.Executable(); err != nil {
			return err
		}
		if o.Out == "" {
			if o.Out, err = os.MkdirTemp("", "braid-chaos-"); err != nil {
				return err
			}
			defer func() {
				if err == nil {
					os.RemoveAll(o.Out)
				}
			}()
		}
		summary, err := chaos.Run(cmd.Context(), o)
		if err != nil {
			return fmt.Errorf("%w\nthe record is in %s; `braid lab chaos --seed %d --faults %d` draws the same faults", err, o.Out, o.Seed, o.Faults)
		}
		return printJSON(summary)
	}
	return cmd
}
