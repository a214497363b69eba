package ninetieth

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/client"
	"braid/internal/lab/cluster"
	"braid/internal/piece"
	"braid/internal/pki"
)

const lookEvery = 50 * time.Millisecond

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

// start submits jobs at once, and returns how long the slowest took to its first task. That is when the
// largest site says that it has found its splits and cut them into tasks: whether a slot is then free
// depends on this machine, and not on the history. The jobs are cancelled, since their rows are not there.
func (r *run) start(outer context.Context, queries ...string) (slowest time.Duration, err error) {
	ctx, cancel := context.WithTimeout(outer, r.Patience)
	defer cancel()
	took, jobs, began := make([]time.Duration, len(queries)), make([]*api.Job, len(queries)), time.Now()
	at := r.at[r.sites[0].name]
	var all errgroup.Group
	for i, sql := range queries {
		all.Go(func() (err error) {
			if jobs[i], err = at.Submit(ctx, &api.SubmitRequest{Sql: sql}); err != nil {
				return err
			}
			took[i], err = until(ctx, began, func() (bool, error) {
				status, err := at.Status(ctx, jobs[i].Id)
				if err == nil && status.Job.State == api.State_FAILED {
					err = fmt.Errorf("job %s failed: %s", jobs[i].Id, status.Job.Reason)
				}
				return err == nil && (status.Job.State == api.State_FINISHED || hasTasks(status, r.sites[0].name)), err
			})
			return err
		})
	}
	err, slowest = all.Wait(), never
	if time.Since(began) < r.Patience-time.Second { // a node may tell of the deadline a moment before it has passed here
		slowest = slices.Max(took)
	} else {
		err = nil
	}
	return slowest, errors.Join(err, r.cancelAll(outer, jobs))
}

func hasTasks(status *api.JobStatus, site piece.Site) bool {
	return slices.ContainsFunc(status.Stages, func(stage *api.StageStatus) bool {
		return slices.ContainsFunc(stage.Sites, func(s *api.SiteProgress) bool { return s.Site == string(site) && s.Batches > 0 })
	})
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
	profile, err := client.ReadProfile(r.Profile(node.Name.Site()))
	if err != nil {
		return 0, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(profile.Authority))
	transport := &http.Transport{DialContext: r.Dialer(node.Name.Site()), TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: pki.ServerName}}
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+node.Addr+page, nil)
	if err != nil {
		return 0, err
	}
	request.Header.Set("Authorization", "Bearer "+profile.Token)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, fmt.Errorf("read the metrics of %s: %w", node.Name, err)
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if value, found := strings.CutPrefix(lines.Text(), name+" "); found {
			return strconv.ParseFloat(value, 64)
		}
	}
	return 0, fmt.Errorf("%s of %s (%s) has no %s", page, node.Name, response.Status, name)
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

// copiesMade counts the synced files that nodes gain during a step, for owners that had files before it.
func copiesMade(nodes []*cluster.Node, step func() error) (made int, err error) {
	had, owners := map[string]bool{}, map[string]bool{}
	visit := func(each func(path, owner string)) {
		for _, n := range nodes {
			_ = filepath.WalkDir(n.Data, func(path string, entry fs.DirEntry, err error) error { // files come and go meanwhile
				if owner := filepath.Dir(path); err == nil && !entry.IsDir() && filepath.Base(filepath.Dir(owner)) == "kept" {
					each(path, filepath.Base(owner))
				} else if err == nil && entry.Name() == "scratch" {
					return fs.SkipDir
				}
				return nil
			})
		}
	}
	if visit(func(path, owner string) { had[path], owners[owner] = true, true }); len(had) == 0 {
		return 0, errors.New("the nodes have no synced file; the store's layout must have changed")
	}
	err = step()
	visit(func(path, owner string) {
		if owners[owner] && !had[path] {
			made++
		}
	})
	return made, err
}
