package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"braid/api"
	"braid/internal/lab"
	"braid/internal/lab/cluster"
	"braid/internal/lab/freight"
	"braid/internal/lab/network"
	"braid/internal/lab/oracle"
	"braid/internal/lab/scenario"
)

func demoVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run four jobs on a small seven-site cluster on this machine",
		Long: `Start a small Tallowmere Freight on this machine, with seven sites and generated
data. Run a rollup, a join, a count and a sort, check each against single-machine
DuckDB, and show where its merge ran. Nothing is left behind.

It prints the address of the cluster's dashboard. As root, the links between the
sites have real limits and delays, and one slows in mid-run, so that work moves.

With --stay the cluster then stays up as a lab. The demo prints the "braid lab"
commands that submit your own jobs, cut a site off and slow a link.`,
		Args: cobra.NoArgs,
	}
	rows := cmd.Flags().Int("rows", 150_000, "the rows of each table, for each node")
	stay := cmd.Flags().Bool("stay", false, "afterwards, keep the cluster up for your own jobs and faults, until interrupted")
	listen, name := listenFlag(cmd), addLabName(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx := cmd.Context()
		if !*stay {
			return runDemo(ctx, *rows, *listen, func(*demo) error {
				_, err := fmt.Printf("next: `%s demo --stay` keeps the cluster up, to run your own jobs and break things\n", os.Args[0])
				return err
			})
		}
		control, err := lab.Listen(*name) // first, so that a name which is taken wastes no time
		if err != nil {
			return err
		}
		defer control.Close()
		return runDemo(ctx, *rows, *listen, func(d *demo) error { return d.stay(ctx, *name, control) })
	}
	return cmd
}

var demoSites = []scenario.Site{
	{Name: "hamburg", Nodes: 4}, {Name: "chicago", Nodes: 3}, {Name: "osaka", Nodes: 2}, {Name: "mumbai", Nodes: 2},
	{Name: "santiago", Nodes: 1}, {Name: "lagos", Nodes: 1}, {Name: "sydney", Nodes: 1},
}

var demoJobs = []scenario.Job{freight.RouteRollup, freight.FraudJoin, freight.InventoryCount, freight.ReceiptIndex}

const demoLegend = `
In each job, every site first reduces its own rows; HELD is what is left. The keys are cut into ranges, called GROUPS,
and one site merges each group from all sites' pieces. REDUCED is the bytes that a site merged, and the bar is its
share of them all. Each group's output gets a SECOND COPY at another site.
`

// demoLinks are so slow that even this small data takes long enough to watch.
func demoLinks() []scenario.Link {
	links, draw := scenario.FullMesh(demoSites, 0, 0), rand.New(rand.NewPCG(1, 4))
	for i := range links {
		links[i].Mbps, links[i].RTTms = []float64{1, 1, 2, 2, 5}[draw.IntN(5)], float64(30+draw.IntN(220))
	}
	return links
}

// A demo is a loaded cluster, and a session at its first site.
type demo struct {
	*cluster.Cluster
	data      []scenario.Folder
	session   session
	dashboard string
	slowed    string // what was last done to a link
}

func runDemo(ctx context.Context, rows int, listen string, afterwards func(*demo) error) (err error) {
	var d demo
	if d.Cluster, err = startDemoCluster(ctx); err != nil {
		return err
	}
	defer d.Close()
	if d.session.Client, err = d.Client(demoSites[0].Name); err != nil {
		return err
	}
	defer d.session.Close()
	if d.dashboard, err = d.session.ShowDashboard(ctx, listen); err != nil {
		return err
	}
	fmt.Printf("\nWatch it on the dashboard: %s\n\n", d.dashboard)
	if err := d.load(ctx, rows); err != nil {
		return err
	}
	fmt.Print(demoLegend)
	for _, job := range demoJobs {
		if err := d.run(ctx, job); err != nil {
			return fmt.Errorf("%s: %w", job.Name, err)
		}
	}
	fmt.Println("\nAll four answers are right.")
	return afterwards(&d)
}

func startDemoCluster(ctx context.Context) (*cluster.Cluster, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	fmt.Println("Starting Tallowmere Freight: seven sites, and a process for each node.")
	config := cluster.Config{Sites: demoSites, Links: demoLinks(), Program: program}
	c, err := cluster.Start(ctx, config)
	if errors.Is(err, network.ErrNotPermitted) {
		fmt.Printf("The links are unshaped, with no limits or delays, because %v.\n", err)
		config.Links = nil
		return cluster.Start(ctx, config)
	} else if err == nil {
		fmt.Println("The links carry 1 to 5 Mbps, with round trips of 30 to 250 ms.")
	}
	return c, err
}

func (d *demo) load(ctx context.Context, rows int) (err error) {
	fmt.Print("Generating the day's logs, and loading each site's at that site.\n\n")
	night := &scenario.Scenario{Dir: d.Dir(), Sites: demoSites}
	if err := freight.Write(night, 1, rows); err != nil {
		return err
	}
	if d.data, err = night.Data(); err != nil {
		return err
	}
	if err := d.Load(ctx, d.data); err != nil {
		return err
	}
	tables, err := d.Braid(ctx, demoSites[0].Name, "tables")
	fmt.Print(tables)
	return err
}

func (d *demo) run(ctx context.Context, spec scenario.Job) error {
	fmt.Printf("\n== %s\n%s\n\n", spec.Name, spec.SQL)
	began := time.Now()
	job, err := d.session.Submit(ctx, &api.SubmitRequest{Name: spec.Name, Sql: spec.SQL})
	if err != nil {
		return err
	}
	if err := d.await(ctx, job, func(ctx context.Context) error {
		ended, err := d.session.follow(ctx, job.Id)
		if err != nil {
			return err
		}
		return outcome(ended)
	}); err != nil {
		return err
	}
	took := time.Since(began).Round(100 * time.Millisecond)
	if err := d.explain(ctx, job); err != nil {
		return err
	}
	return d.check(ctx, job, took)
}

func (d *demo) explain(ctx context.Context, job *api.Job) error {
	explanation, err := d.session.Explain(ctx, &api.ExplainRequest{Subject: &api.ExplainRequest_Job{Job: job.Id}})
	if err != nil {
		return err
	}
	for i, stage := range explanation.GetRun().GetStages() {
		if stage.GroupCount > 0 {
			fmt.Printf("stage %d: %s; its merge ran here:\n%s\n", i+1, stage.Title, explainSites(stage))
		}
		if d.slowed != "" {
			fmt.Printf("%s\nFor that and other reasons, %d of %s left their first match; the dashboard says when and why.\n", d.slowed, moved(stage), count(stage.GroupCount, "group"))
			d.slowed = ""
		}
	}
	return nil
}

func (d *demo) check(ctx context.Context, job *api.Job, took time.Duration) error {
	dir := filepath.Join(d.Dir(), "results", job.Name)
	if err := d.setLinks(100); err != nil { // hauling a whole output to one site is only for the check
		return err
	}
	output, err := d.session.Get(ctx, job.Id, dir)
	if err = errors.Join(err, d.setLinks(1)); err != nil {
		return err
	}
	if err := oracle.Check(d.data, job.Sql, dir, oracle.AnyOrder); err != nil {
		return err
	}
	var rows int64
	for _, part := range output.Parts {
		rows += part.Rows
	}
	fmt.Printf("Finished in %v. Its %s are stored at two sites, and equal single-machine DuckDB's.\n", took, count(rows, "row"))
	return nil
}
