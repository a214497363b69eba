// Package lab plays a scenario on a cluster of real nodes, through the ordinary
// client, and reports what the client saw. bench/lab.md is its manual.
//
// Run plays a whole night. Serve keeps a loaded cluster up for a person to try
// things on. Package scenario reads the folder, network shapes the links and
// cluster runs the nodes.
package lab

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/scenario"
)

// fetchLimit ends the wait for an output that will never be readable.
const fetchLimit = 5 * time.Minute

// confirmLimit outlasts an election and the replacing of a voter.
const confirmLimit = 50 * time.Second

// Options say how to play a night.
type Options struct {
	// Program is the braid binary.
	Program string
	// Out gets results/, logs/ and report.json, in place of any that it has.
	Out string
	// Placement is the rule for every job; empty is the cluster's default.
	Placement string
	// Timeout counts from time 0.
	Timeout time.Duration
	// EarlierNights are played before time 0, without faults, and their outputs are kept.
	EarlierNights int
	// ForecastEvery, unless it is 0, is how often the report notes the forecast. It is off because each question
	// crosses the links. Turn it on to measure the forecast; see journal/night-forecast.md.
	ForecastEvery time.Duration
}

// Run starts the scenario's cluster, loads its data, plays its night and fetches
// the outputs. A job that fails is no error of the lab's: the report has it.
func Run(ctx context.Context, s *scenario.Scenario, o Options) (*Report, error) {
	if err := emptyOut(o.Out); err != nil {
		return nil, err
	}
	report := new(Report)
	c, err := start(ctx, s, cluster.Config{Sites: s.Sites, Links: s.Links, Program: o.Program, Programs: s.HasPrograms(), Logs: filepath.Join(o.Out, "logs")}, report)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	n := &night{Scenario: s, Options: o, cluster: c, report: report}
	if n.data, err = s.Data(); err != nil {
		return nil, err
	}
	if err := c.ExpectNoMore(ctx, n.data); err != nil {
		return nil, fmt.Errorf("end the loading: %w", err)
	}
	if err := cluster.Each(rewound(c, s), (*cluster.Node).Snapshot); err != nil {
		return nil, fmt.Errorf("keep the disks of time 0: %w", err)
	}
	if err := n.play(ctx); err != nil {
		return nil, err
	}
	fetched := n.fetch(ctx)
	report.countCrashes(c)
	return report, errors.Join(report.write(o.Out), fetched)
}

// emptyOut removes what an earlier run left.
func emptyOut(out string) (err error) {
	for _, name := range []string{"results", "logs", reportFile} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(out, name)))
	}
	return err
}

// start brings a cluster up with the scenario's data loaded.
func start(ctx context.Context, s *scenario.Scenario, config cluster.Config, report *Report) (*cluster.Cluster, error) {
	folders, err := s.Data()
	if err != nil {
		return nil, err
	}
	began := time.Now()
	c, err := cluster.Start(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("start the cluster: %w", err)
	}
	report.StartS = secondsSince(began)
	slog.Info("the cluster is up", "sites", len(s.Sites), "nodes", len(c.Nodes("")), "seconds", report.StartS)
	began = time.Now()
	if err := c.Load(ctx, folders); err != nil {
		c.Close()
		return nil, fmt.Errorf("load the data: %w", err)
	}
	report.LoadS = secondsSince(began)
	slog.Info("the data is loaded", "seconds", report.LoadS)
	return c, nil
}

// rewound lists the nodes whose disks the night will turn back.
func rewound(c *cluster.Cluster, s *scenario.Scenario) []*cluster.Node {
	return slices.DeleteFunc(c.Nodes(""), func(n *cluster.Node) bool {
		return !slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return n.Is(e.Rewind) })
	})
}

// loseSite kills a site at random, if the cluster should survive that.
func loseSite(c *cluster.Cluster) (piece.Site, error) {
	up := c.SitesUp()
	if len(up) < 3 || len(up) < len(c.Sites) {
		return "", nil
	}
	site := up[rand.N(len(up))]
	return site, cluster.Each(c.Nodes(string(site)), (*cluster.Node).Kill)
}

// fetch saves the output of each finished job.
func (n *night) fetch(ctx context.Context) error {
	user, err := n.cluster.NewUser(n.cluster.SitesUp()...)
	if err != nil {
		return err
	}
	defer user.Close()
	ctx, cancel := context.WithTimeout(ctx, fetchLimit)
	defer cancel()
	errs := make([]error, len(n.report.Jobs))
	var group errgroup.Group
	group.SetLimit(16)
	for i, job := range n.report.Jobs {
		if job.State != finished {
			continue
		}
		group.Go(func() error {
			err := user.Do(ctx, i, func(ctx context.Context, c *client.Client) error {
				return fetchOutput(ctx, c, job.ID, filepath.Join(n.Out, "results", job.Name), confirmLimit)
			})
			if err != nil {
				errs[i] = fmt.Errorf("fetch the output of %s: %w", job.Name, err)
			}
			return nil
		})
	}
	group.Wait()
	return errors.Join(append(errs, os.MkdirAll(filepath.Join(n.Out, "results"), 0o755))...)
}

// fetchOutput does as an operator would: if the ledger stays silent, it asks for the output unconfirmed. A site is
// killed as soon as the night is over, so a voter that a fault took may not have been replaced, and the majority is then gone.
func fetchOutput(ctx context.Context, c *client.Client, id, dir string, patience time.Duration) error {
	confirming, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	out, err := c.Output(confirming, id)
	if err != nil && ctx.Err() == nil && (confirming.Err() != nil || client.IsUnavailable(err)) {
		slog.Warn("the ledger does not answer, so an output is fetched unconfirmed", "job", id)
		out, err = c.FindOutput(ctx, &api.OutputRequest{Job: id, Unconfirmed: true})
	}
	if err != nil {
		return err
	}
	return c.Save(ctx, out, dir)
}
