package ninetieth

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
)

const lookEvery = 20 * time.Millisecond

// until polls, and returns how long it took since a moment.
func until(ctx context.Context, since time.Time, holds func() (bool, error)) (time.Duration, error) {
	for {
		if done, err := holds(); done || err != nil {
			return time.Since(since), err
		}
		if !cluster.Sleep(ctx, max(lookEvery, time.Since(since)/50)) {
			return time.Since(since), ctx.Err()
		}
	}
}

// A milestone reports whether a job has come so far.
type milestone func(context.Context, *api.Job) (bool, error)

// start submits jobs at once, and returns how long the slowest took to a milestone.
// Each is then cancelled, since its rows are not there.
func (r *run) start(outer context.Context, reached milestone, queries ...string) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(outer, r.Patience)
	defer cancel()
	took, began := make([]time.Duration, len(queries)), time.Now()
	var all errgroup.Group
	for i, sql := range queries {
		all.Go(func() error {
			job, err := r.at[r.sites[0].name].Submit(ctx, &api.SubmitRequest{Sql: sql})
			if err == nil {
				took[i], err = until(ctx, began, func() (bool, error) { return reached(ctx, job) })
			}
			if time.Since(began) > r.Patience-time.Second { // a node may tell of the deadline a moment before it has passed here
				took[i], err = never, nil
			}
			return errors.Join(err, r.cancelAll(outer, []*api.Job{job}))
		})
	}
	err := all.Wait()
	return slices.Max(took), err
}

// hasMapped is reached when a task has finished at the largest site. It serves only for a job that has the cluster to itself.
func (r *run) hasMapped(ctx context.Context, job *api.Job) (bool, error) {
	status, err := r.at[r.sites[0].name].Status(ctx, job.Id)
	if err != nil {
		return false, err
	} else if status.Job.State == api.State_FAILED {
		return false, fmt.Errorf("job %s failed: %s", job.Id, status.Job.Reason)
	}
	return status.Job.State == api.State_FINISHED || slices.ContainsFunc(status.Stages, func(stage *api.StageStatus) bool {
		return slices.ContainsFunc(stage.Sites, func(s *api.SiteProgress) bool { return s.Site == string(r.sites[0].name) && s.BatchesMapped > 0 })
	}), nil
}

// hasTasks is reached when the lead logs that it has found the job's splits, and so has cut them into tasks. Among
// twenty jobs, when one then gets a slot depends on the others' work and on this machine, and not on the history.
func hasTasks(lead *cluster.Node) (milestone, error) {
	before, err := os.Stat(lead.Log())
	if err != nil {
		return nil, err
	}
	return func(_ context.Context, job *api.Job) (bool, error) {
		log, err := os.Open(lead.Log())
		if err != nil {
			return false, err
		}
		defer log.Close()
		lines := bufio.NewScanner(io.NewSectionReader(log, before.Size(), math.MaxInt32))
		for lines.Scan() {
			if strings.Contains(lines.Text(), "found a job's splits") && strings.Contains(lines.Text(), job.Id) {
				return true, nil
			}
		}
		return false, lines.Err()
	}, nil
}

func (r *run) cancelAll(ctx context.Context, jobs []*api.Job) error {
	var all errgroup.Group
	for _, job := range jobs {
		if job != nil {
			all.Go(func() error {
				_, err := r.at[r.sites[0].name].Cancel(ctx, job.Id)
				return err
			})
		}
	}
	return all.Wait()
}

// tonight gives so many different jobs over one night.
func (r *run) tonight(night, count int) (queries []string) {
	for i := range count {
		queries = append(queries, tables[i%len(tables)].rollup(r.dayOf(night), i/len(tables)%24))
	}
	return queries
}

// withDuty finds a node of a site by one of its duties, such as lead or voter. It gives nil if none has it.
func (r *run) withDuty(ctx context.Context, site piece.Site, duty string) (*cluster.Node, error) {
	listed, err := r.at[r.sites[1].name].Nodes(ctx)
	for _, n := range listed.GetNodes() {
		if piece.Node(n.Name).Site() == site && n.Alive && slices.Contains(n.Duties, duty) {
			return r.Cluster.Nodes(n.Name)[0], nil
		}
	}
	return nil, err
}

func (r *run) await(ctx context.Context, site piece.Site, duty string) (node *cluster.Node, err error) {
	_, err = until(ctx, time.Now(), func() (_ bool, err error) {
		node, err = r.withDuty(ctx, site, duty)
		return node != nil, err
	})
	return node, err
}

// metric reads one of a node's metrics from the given page.
func (r *run) metric(ctx context.Context, node *cluster.Node, page, name string) (float64, error) {
	scraper, err := node.NewScraper()
	if err != nil {
		return 0, err
	}
	defer scraper.Close()
	values, err := scraper.Read(ctx, page)
	value, found := values[name]
	if err == nil && !found {
		err = fmt.Errorf("%s of %s has no %s", page, node.Name, name)
	}
	return value, err
}

// allocated counts the bytes that a node allocates during a step. Unlike a time, it is the same on a busy machine.
func (r *run) allocated(ctx context.Context, node *cluster.Node, step func() error) (int64, error) {
	const counter = "go_memstats_alloc_bytes_total"
	before, err := r.metric(ctx, node, "/metrics", counter)
	if err == nil {
		err = step()
	}
	after, unread := r.metric(ctx, node, "/metrics", counter)
	return int64(after - before), errors.Join(err, unread)
}

// profile saves one of a node's Go profiles in the background, if they are wanted.
func (r *run) profile(ctx context.Context, node *cluster.Node, page, name string) {
	if r.Profiles == "" {
		return
	}
	r.profiling.Go(func() {
		scraper, err := node.NewScraper()
		if err == nil {
			defer scraper.Close()
			err = errors.Join(os.MkdirAll(r.Profiles, 0o755), scraper.Save(ctx, "/debug/pprof/"+page, filepath.Join(r.Profiles, name+".pprof")))
		}
		if err != nil {
			r.say("no profile %s: %v", name, err)
		}
	})
}

// peakMemory samples the node's own process, without its tasks and its member of the ledger.
func peakMemory(node *cluster.Node, step func() error) (peak int64, err error) {
	done := make(chan error, 1)
	go func() { done <- step() }()
	for {
		if process, err := procfs.NewProc(node.PID()); err == nil {
			stat, _ := process.Stat() // one that has ended has none
			peak = max(peak, int64(stat.ResidentMemory()))
		}
		select {
		case err := <-done:
			return peak, err
		case <-time.After(lookEvery):
		}
	}
}

// A hold is a synced file of one owner's, as a path below a node's store.
type hold struct{ owner, hash string }

// holders counts, for each hold, the nodes that have it.
func holders(nodes []*cluster.Node) map[hold]int {
	counts := map[hold]int{}
	for _, n := range nodes {
		_ = filepath.WalkDir(n.Data, func(path string, entry fs.DirEntry, err error) error { // files come and go meanwhile
			if owner := filepath.Dir(path); err == nil && !entry.IsDir() && filepath.Base(filepath.Dir(owner)) == "kept" {
				counts[hold{filepath.Base(owner), entry.Name()}]++
			} else if err == nil && entry.Name() == "scratch" {
				return fs.SkipDir
			}
			return nil
		})
	}
	return counts
}

// copiesMade counts the copies that the nodes gain during a step, of the holds that are chosen by how many they had.
func copiesMade(nodes []*cluster.Node, chosen func(h hold, copies int) bool, step func() error) (made int, err error) {
	before := holders(nodes)
	if len(before) == 0 {
		return 0, errors.New("the nodes have no synced file; the store's layout must have changed")
	}
	err = step()
	for h, now := range holders(nodes) {
		if chosen(h, before[h]) {
			made += max(0, now-before[h])
		}
	}
	return made, err
}
