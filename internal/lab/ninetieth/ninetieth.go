// Package ninetieth measures whether a cluster's ninetieth night costs what its first did.
//
// It ages a cluster of real processes through the API, with the reference night's counts of
// loads, splits, jobs and outputs. Only bytes are shrunk: a split's statistics are those of a
// true one, and its file is a stand-in of one row. So a job over the splits is timed to its first
// task and then cancelled, and the jobs that finish read a small table. bench/README.md says
// what else differs from a true cluster.
package ninetieth

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/scenario"
)

// Options say how old and how large the cluster is.
type Options struct {
	// Program, Logs and Env are as for cluster.Config.
	Program, Logs string
	Env           []string

	Nights int
	// Sites is at least 2 and at most 7. Nodes is the largest site's, and each other has OtherNodes.
	Sites, Nodes, OtherNodes int
	// Scale multiplies a night's rows, and so its splits.
	Scale float64
	// SplitBytes is 0 for the size that `braid load` would choose on the true cluster.
	SplitBytes int64
	// Loads is for each table, site and night, Sources for each load, and Jobs for each night.
	Loads, Sources, Jobs int
	// Tonight's jobs are all submitted at once, for the lead's memory.
	Tonight int
	// AtOnce jobs are timed together, in each of so many Rounds.
	AtOnce, Rounds int
	// Files is the most stand-ins that are stored in all.
	Files int
	// Unshaped runs on loopback, which needs no root, and leaves out what needs links.
	Unshaped bool
	// Watch is for how long to look for idle work and for needless copies, and Outage how long the largest site is dark.
	Watch, Outage time.Duration
	// Patience is when a job that has not started is given up.
	Patience time.Duration
	// Profiles, if set, is a folder for Go's profiles of the largest site's lead.
	Profiles string
	// Progress is told of each step.
	Progress io.Writer
}

// never is the time of what was given up.
const never = time.Duration(math.MaxInt64)

// A Night is what is measured on the first night and again on the last.
type Night struct {
	// Starts has, for each round of jobs over that night, the slowest one's time until its tasks were ready.
	Starts []time.Duration
	// Alone is the time of one such job until its first task had finished.
	Alone time.Duration
	// StartWork is the bytes that the largest site's lead allocated for the first round.
	StartWork int64
	// Ledger is the bytes in use.
	Ledger int64
	// Idle is the CPU of the largest site's nodes, and IdleWork the least that its lead allocated in such a time.
	Idle     Idle
	IdleWork int64
}

// Idle is in cores, each node with its children. The plain nodes are all but the lead and the member of the ledger.
type Idle struct{ BusiestPlain, Lead, Member float64 }

// A Report has zero for what was left out.
type Report struct {
	Options
	First, Last Night
	// Loaded counts what the cluster was given.
	Loaded struct{ Loads, Splits, Files int64 }
	Ageing time.Duration
	// AllNights is the time until the first task of a job over the largest table had finished.
	AllNights time.Duration
	// AllNightsMemory is the lead's peak meanwhile, and LeadMemory its peak just after, with all of a night's jobs submitted at once.
	AllNightsMemory, LeadMemory int64
	// FarLoad is the time of a load at the farthest site beside a hundred elsewhere, and FarLoads that of a hundred there.
	FarLoad, FarLoads time.Duration
	// TakeOver is from killing the largest site's lead until a new job's first task there had finished.
	TakeOver                     time.Duration
	TakeOverCopies, OutageCopies int
	// Revote is from wiping the farthest site's voter until that site votes again.
	Revote time.Duration
}

type run struct {
	Options
	*cluster.Cluster
	sites        []site
	at           map[piece.Site]*client.Client
	began, today time.Time
	loaded       struct{ loads, splits, files atomic.Int64 }
	finished     atomic.Int64 // jobs
	profiling    sync.WaitGroup
	report       Report
}

// Run ages a new cluster and measures it. With an error, the report has what was measured before it.
func Run(ctx context.Context, o Options) (_ Report, err error) {
	if o.Nights < 2 || o.Sites < 2 || o.Sites > len(sites) || min(o.Nodes, o.OtherNodes) < 2 || min(o.Loads, o.Sources, o.Jobs, o.Tonight, o.Files, o.AtOnce, o.Rounds) < 1 || o.Scale <= 0 || o.SplitBytes < 0 {
		return Report{}, fmt.Errorf("it takes at least 2 nights, 2 to %d sites of 2 nodes or more, and other counts above 0", len(sites))
	}
	r := &run{Options: o, at: map[piece.Site]*client.Client{}, began: time.Now(), today: time.Now().UTC().Truncate(24 * time.Hour), report: Report{Options: o}}
	r.sites = append(slices.Clone(sites[:o.Sites-1]), sites[len(sites)-1])
	if r.Cluster, err = cluster.Start(ctx, r.config()); err != nil {
		return r.report, err
	}
	defer r.Close()
	defer r.profiling.Wait()
	for _, s := range r.sites {
		if r.at[s.name], err = r.Client(s.name); err != nil {
			return r.report, err
		}
		defer r.at[s.name].Close()
	}
	for _, step := range []struct {
		what string
		do   func(context.Context) error
	}{
		{"load the depots", r.loadDepots},
		{"play the first night", func(ctx context.Context) error { return r.age(ctx, 1, 1) }},
		{"measure the first night", func(ctx context.Context) error { return r.measure(ctx, 1, &r.report.First) }},
		{"play the other nights", r.ageToTheLast},
		{"measure the last night", func(ctx context.Context) error { return r.measure(ctx, r.Nights, &r.report.Last) }},
		{"start a job over all nights", r.allNights},
		{"submit a whole night", r.wholeNight},
		{"kill the lead", r.takeOver},
		{"crowd a table with loaders", r.crowd},
		{"wipe a voter", r.wipeVoter},
		{"cut off the largest site", r.outage},
	} {
		r.say("%s", step.what)
		if err := step.do(ctx); err != nil {
			return r.report, fmt.Errorf("%s: %w", step.what, err)
		}
	}
	return r.report, nil
}

func (r *run) say(format string, args ...any) {
	fmt.Fprintf(r.Progress, "%4.0f s  %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) farthest() piece.Site { return r.sites[len(r.sites)-1].name }

// config puts the farthest site behind the brief's slowest links.
func (r *run) config() cluster.Config {
	c := cluster.Config{Program: r.Options.Program, Logs: r.Options.Logs, Env: r.Options.Env}
	for _, s := range r.sites {
		c.Sites = append(c.Sites, scenario.Site{Name: s.name, Nodes: r.OtherNodes})
	}
	if c.Sites[0].Nodes = r.Options.Nodes; r.Unshaped {
		return c
	}
	c.Links = scenario.FullMesh(c.Sites, 1000, 100)
	for i, link := range c.Links {
		if slices.Contains(link.Between[:], r.farthest()) {
			c.Links[i].Mbps, c.Links[i].RTTms = 40, 200
		}
	}
	return c
}

func (r *run) ageToTheLast(ctx context.Context) error {
	began := time.Now()
	err := r.age(ctx, 2, r.Nights-1)
	if err == nil { // by itself, so that it is the newest in every cache, as tonight is
		err = r.age(ctx, r.Nights, r.Nights)
	}
	r.report.Ageing = time.Since(began)
	r.report.Loaded.Loads, r.report.Loaded.Splits, r.report.Loaded.Files = r.loaded.loads.Load(), r.loaded.splits.Load(), r.loaded.files.Load()
	return err
}

const idleTries = 3

func (r *run) measure(ctx context.Context, night int, into *Night) error {
	lead, err := r.await(ctx, r.sites[0].name, "lead")
	if err != nil {
		return err
	}
	cluster.Sleep(ctx, r.Watch) // for what the night has left to do
	r.profile(ctx, lead, "heap", fmt.Sprint("heap-idle-night-", night))
	r.profile(ctx, lead, fmt.Sprintf("allocs?seconds=%.0f", r.Watch.Seconds()), fmt.Sprint("allocs-idle-night-", night))
	r.profiling.Wait()
	if into.IdleWork, err = r.allocated(ctx, lead, func() (err error) {
		into.Idle, err = r.idle(ctx)
		return err
	}); err != nil {
		return err
	}
	// Upkeep that comes once a minute, or once after the ageing, is not what an idle lead does all the time.
	for try := 0; try < idleTries && into.IdleWork > r.report.First.IdleWork*3/2 && err == nil; try++ {
		var again int64
		again, err = r.allocated(ctx, lead, func() error { cluster.Sleep(ctx, r.Watch); return nil })
		into.IdleWork = min(into.IdleWork, again)
	}
	if err != nil {
		return err
	}
	used, err := r.metric(ctx, r.Cluster.Nodes(string(r.sites[1].name))[0], "/metrics/cluster", "braid_ledger_used_bytes")
	if into.Ledger = int64(used); err != nil {
		return err
	}
	for round := range r.Rounds {
		ready, err := hasTasks(lead)
		if err != nil {
			return err
		}
		if round == 0 {
			r.profile(ctx, lead, "profile?seconds=5", fmt.Sprint("cpu-start-night-", night))
		}
		work, err := r.allocated(ctx, lead, func() error {
			took, err := r.start(ctx, ready, r.tonight(night, r.AtOnce)...)
			into.Starts = append(into.Starts, took)
			return err
		})
		if err != nil {
			return err
		}
		if round == 0 {
			into.StartWork = work
		}
		cluster.Sleep(ctx, r.Watch/10) // for the cancelled tasks to end
	}
	into.Alone, err = r.start(ctx, r.hasMapped, r.tonight(night, 1)...)
	return err
}

func (r *run) idle(ctx context.Context) (idle Idle, err error) {
	listed, err := r.at[r.sites[0].name].Nodes(ctx)
	if err != nil {
		return idle, err
	}
	before := r.Usage()
	began := time.Now()
	cluster.Sleep(ctx, r.Watch)
	after := r.Usage()
	for _, n := range listed.Nodes {
		name := piece.Node(n.Name)
		into := &idle.BusiestPlain
		if name.Site() != r.sites[0].name {
			continue
		} else if slices.Contains(n.Duties, "lead") {
			into = &idle.Lead
		} else if slices.Contains(n.Duties, "voter") || slices.Contains(n.Duties, "learner") {
			into = &idle.Member
		}
		*into = max(*into, float64(after[name].CPU-before[name].CPU)/float64(time.Since(began)))
	}
	return idle, nil
}

func (r *run) allNights(ctx context.Context) error {
	lead, err := r.await(ctx, r.sites[0].name, "lead")
	if err != nil {
		return err
	}
	r.report.AllNightsMemory, err = peakMemory(lead, func() (err error) {
		r.report.AllNights, err = r.start(ctx, r.hasMapped, tables[0].rollup(time.Time{}, 0))
		return err
	})
	r.profile(ctx, lead, "heap", "heap-all-nights")
	r.profiling.Wait()
	return err
}

// wholeNight lets the jobs run for a while. Most wait for admission, as on a true night.
func (r *run) wholeNight(ctx context.Context) error {
	lead, err := r.await(ctx, r.sites[0].name, "lead")
	if err != nil {
		return err
	}
	jobs := make([]*api.Job, r.Tonight)
	r.report.LeadMemory, err = peakMemory(lead, func() error {
		var all errgroup.Group
		for i, sql := range r.tonight(r.Nights, r.Tonight) {
			all.Go(func() (err error) {
				jobs[i], err = r.at[r.sites[0].name].Submit(ctx, &api.SubmitRequest{Sql: sql})
				return err
			})
		}
		defer cluster.Sleep(ctx, r.Watch)
		return all.Wait()
	})
	r.profile(ctx, lead, "heap", "heap-tonight")
	r.profiling.Wait()
	return errors.Join(err, r.cancelAll(ctx, jobs))
}

// takeOver brings the old lead back as a reboot would, well within the time that an absent node is given.
func (r *run) takeOver(ctx context.Context) error {
	lead, err := r.await(ctx, r.sites[0].name, "lead")
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(r.Cluster.Nodes(string(r.sites[0].name)), func(n *cluster.Node) bool { return n == lead })
	// A file that is down to one copy should be copied at once.
	r.report.TakeOverCopies, err = copiesMade(others, func(_ hold, copies int) bool { return copies > 1 }, func() (err error) {
		if err := lead.Kill(); err != nil {
			return err
		}
		r.report.TakeOver, err = r.start(ctx, r.hasMapped, r.tonight(r.Nights, 1)...)
		cluster.Sleep(ctx, r.Watch)
		return errors.Join(err, lead.Restart(), r.AwaitReady(ctx))
	})
	return err
}

const loaders = 100

// crowd loads into today's partition of the largest table, which no job here reads.
func (r *run) crowd(ctx context.Context) error {
	if r.Unshaped {
		return nil
	}
	file, err := newStandIn(r.Dir(), tables[0], r.today)
	if err != nil {
		return err
	}
	atOnce := func(count int, among []site, took *time.Duration) error {
		var all errgroup.Group
		began := time.Now()
		for i := range count {
			all.Go(func() error {
				return r.load(ctx, r.at[among[i%len(among)].name], batch{tables[0], r.today, file, 1, 1, 1})
			})
		}
		defer func() { *took = time.Since(began) }()
		return all.Wait()
	}
	near, far := r.sites[:len(r.sites)-1], r.sites[len(r.sites)-1:]
	var both errgroup.Group
	both.Go(func() error { return atOnce(loaders, near, new(time.Duration)) })
	both.Go(func() error { return atOnce(1, far, &r.report.FarLoad) })
	if err := both.Wait(); err != nil {
		return err
	}
	return atOnce(loaders, far, &r.report.FarLoads)
}

func (r *run) wipeVoter(ctx context.Context) error {
	if r.Unshaped {
		return nil
	}
	voter, err := r.await(ctx, r.farthest(), "voter")
	if err != nil {
		return err
	}
	began := time.Now()
	if err := voter.Wipe(); err != nil {
		return err
	}
	// It stays down until it is missed, so that its old vote is not taken for the new one.
	if _, err := until(ctx, began, func() (bool, error) {
		now, err := r.withDuty(ctx, r.farthest(), "voter")
		return now != voter, err
	}); err != nil {
		return err
	}
	if err := voter.Restart(); err != nil {
		return err
	}
	_, err = r.await(ctx, r.farthest(), "voter")
	r.report.Revote = time.Since(began)
	return err
}

// outage leaves out the farthest site, whose wiped node may still be getting its files back.
func (r *run) outage(ctx context.Context) (err error) {
	if r.Unshaped || r.Outage == 0 {
		return nil
	}
	dark := r.sites[0].name
	others := slices.DeleteFunc(r.Cluster.Nodes(""), func(n *cluster.Node) bool { return n.Name.Site() == dark || n.Name.Site() == r.farthest() })
	r.report.OutageCopies, err = copiesMade(others, func(h hold, _ int) bool { return strings.HasPrefix(h.owner, "job-") }, func() error {
		if err := r.Network.Cut(dark); err != nil {
			return err
		}
		cluster.Sleep(ctx, r.Outage)
		defer cluster.Sleep(ctx, r.Watch)
		return r.Network.Mend(dark)
	})
	return err
}
