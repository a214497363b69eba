package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"braid/internal/lab/ninetieth"
)

func labNinetiethVerb() *cobra.Command {
	o := ninetieth.Options{AtOnce: 20, Rounds: 3, Progress: os.Stderr}
	cmd := &cobra.Command{
		Use:   "ninetieth",
		Short: "Age a cluster by ninety nights, and measure what the history costs",
		Long: `Age a cluster with the reference night's counts of loads, splits, jobs and
outputs, and print what its last night costs beside its first, and beside the
targets. The splits' files are stand-ins of one row. See bench/README.md.

The nodes' disks go under $TMPDIR, which is best in memory, such as /dev/shm.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Nights, "nights", 90, "how many nights are kept")
	splitMB := flags.Int64("split-mb", 0, "the size of every split, such as 8; by default as a load would choose")
	flags.Float64Var(&o.Scale, "scale", 1, "multiplies a night's 60 TB")
	flags.IntVar(&o.Loads, "loads", 1, "loads a night, for each of five tables at each site")
	flags.IntVar(&o.Sources, "sources", 40, "input files in a load")
	flags.IntVar(&o.Jobs, "jobs", 200, "jobs a night")
	flags.IntVar(&o.Tonight, "tonight", 200, "jobs that are submitted at once on the last night, for the lead's memory")
	flags.IntVar(&o.Files, "files", 240_000, "the most stand-in files to store; each takes 12 KB with its copies")
	flags.IntVar(&o.Sites, "sites", 7, "how many sites")
	flags.IntVar(&o.Nodes, "nodes", 8, "nodes at the largest site")
	flags.IntVar(&o.OtherNodes, "other-nodes", 3, "nodes at each other site")
	// This runs a lab without root. It is off because the links then have no rate or delay and cannot be cut, so turn
	// it on only where they do not matter. The gain was not measured. See journal/lab-network.md.
	flags.BoolVar(&o.Unshaped, "unshaped", false, "run on loopback, which needs no root, and leave out what needs links")
	flags.DurationVar(&o.Watch, "watch", 30*time.Second, "how long to look for idle work and for needless copies")
	flags.DurationVar(&o.Outage, "outage", 2*time.Minute, "how long the largest site is dark; 0 leaves that out")
	flags.DurationVar(&o.Patience, "patience", 2*time.Minute, "when to give up a job that has not started")
	flags.StringVar(&o.Logs, "logs", "", "a folder that keeps the nodes' logs")
	flags.StringVar(&o.Profiles, "profiles", "", "a folder for Go's profiles of the largest site's lead")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.Program, err = os.Executable(); err != nil {
			return err
		}
		o.SplitBytes = *splitMB << 20
		report, err := ninetieth.Run(cmd.Context(), o)
		report.Print(os.Stdout)
		return err
	}
	return cmd
}
