// Package chaos runs real nodes under load and random faults, and checks what
// their clients are told against braid's promises.
//
// The seed draws the cluster, the data, the clients' choices and the faults; the
// timing is the machine's. The faults come in rounds, and stay within what braid
// promises to survive, so no job may fail, but for the mistakes that one more client
// keeps making, which must. Each fault must show that it landed.
// After the last round every job must end, every output must survive the loss of
// a site, a site that returns must leave no surplus copy, and the disks must return to holding just the input.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/freight"
	"braid/internal/lab/scenario"
	"braid/internal/source/origin"
)

// Options say what to run.
type Options struct {
	Seed uint64
	// Faults is the least number of faults.
	Faults int
	// Program is the braid binary.
	Program string
	// Out gets history.jsonl, the nodes' logs, the input, and any wrong output.
	Out string
	// Patience bounds each wait for a cluster that has no fault.
	Patience time.Duration
}

const (
	analysts    = 4
	rowsPerNode = 40_000
)

// A run is one seed's cluster, clients and record.
type run struct {
	Options
	*record
	cluster *cluster.Cluster
	shared  string // a folder that the nodes may read
	user    *cluster.User
	sites   []scenario.Site
	holders []scenario.Site // those with input; the others may be wiped whole
	data    []scenario.Folder
	input   map[piece.Site][]string // the hashes that each site stored at first
	// firstBatch has those that each site must keep for the first batch of arrivals.
	firstBatch map[piece.Site][]string

	arrivals arrivals
	diary    diary
	finished atomic.Int64 // jobs
	kept     sync.Map     // the output that each name has now, as a *question
	wiped    sync.Map     // the nodes and sites that have lost their disks
	trapped  sync.Map     // processes that died at a crash point
}

// Run returns a summary, and an error if any promise was broken or any fault missed.
func Run(ctx context.Context, o Options) (summary Summary, err error) {
	r := &run{Options: o}
	if r.record, err = newRecord(o.Out); err != nil {
		return Summary{}, err
	}
	defer r.close()
	draw := rand.New(rand.NewPCG(o.Seed, 0))
	if err := r.start(ctx, draw); err != nil {
		return Summary{}, err
	}
	defer r.cluster.Close()
	if err := r.load(ctx); err != nil {
		return Summary{}, fmt.Errorf("load the data: %w", err)
	}
	if r.user, err = r.cluster.NewUser(); err != nil {
		return Summary{}, err
	}
	defer r.user.Close()
	if r.storm(ctx, r.drawRounds(draw)); r.verdict() == nil {
		r.broke(r.aftermath(ctx, draw))
	}
	r.broke(r.strayCrashes())
	for _, n := range r.cluster.Nodes("") {
		r.summary.Recoveries += n.Recoveries()
	}
	return r.summary, errors.Join(r.verdict(), ctx.Err())
}

func (r *run) start(ctx context.Context, draw *rand.Rand) (err error) {
	for i := range 3 + draw.IntN(3) {
		r.sites = append(r.sites, scenario.Site{Name: piece.Site(rune('a' + i)), Nodes: 3 + draw.IntN(2)})
	}
	r.holders = r.sites[:max(3, len(r.sites)-1)]
	links := scenario.FullMesh(r.sites, 0, 0)
	for i := range links {
		links[i].Mbps, links[i].RTTms = []float64{4, 8, 16, 40}[draw.IntN(4)], float64(20+draw.IntN(180))
	}
	r.note(Entry{Who: "lab", What: "start", Sent: map[string]any{"seed": r.Seed, "sites": r.sites, "links": links}})
	if r.shared, err = filepath.Abs(filepath.Join(r.Out, "shared")); err != nil {
		return err
	}
	attach := map[piece.Site]origin.Config{}
	for _, site := range r.holders {
		attach[site.Name] = origin.Config{Folders: []string{r.shared}}
	}
	r.cluster, err = cluster.Start(ctx, cluster.Config{
		Sites: r.sites, Links: links, Program: r.Program, Logs: filepath.Join(r.Out, "logs"), MemoryDisks: true, Programs: true, Attach: attach,
	})
	return err
}

func (r *run) load(ctx context.Context) (err error) {
	night := &scenario.Scenario{Dir: r.Out, Sites: r.holders}
	if err := freight.Write(night, r.Seed, rowsPerNode); err != nil {
		return err
	}
	if r.data, err = night.Data(); err != nil {
		return err
	}
	if err := r.cluster.Load(ctx, r.data); err != nil {
		return err
	}
	// Replaced outputs and expired days are then deleted among the faults, and not a minute after them. Likewise, sites
	// that are dark for a few seconds have their outputs copied again, and leave a surplus when they return.
	// An interrupted load's splits last long enough to be resumed, and go before the run looks for leftovers.
	if _, err := r.cluster.Braid(ctx, r.sites[0].Name, "policy", "--replaced", "2s", "--dark-site", "1s", "--absent-node", "10s", "--interrupted-load", "20s"); err != nil {
		return err
	}
	r.input = map[piece.Site][]string{}
	for hash, nodes := range r.soundCopies() {
		r.input[nodes[0].Site()] = append(r.input[nodes[0].Site()], hash)
	}
	if err := r.arrive(ctx, r.holders[0].Name, 0); err != nil {
		return err
	}
	if err := r.noteFirstBatch(); err != nil {
		return err
	}
	if err := r.openDiary(ctx); err != nil {
		return err
	}
	return cluster.Each(r.cluster.Nodes(""), (*cluster.Node).Snapshot)
}

// storm plays the rounds while the clients work, and then lets them finish.
func (r *run) storm(ctx context.Context, rounds [][]fault) {
	working, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	var calm atomic.Bool
	var clients sync.WaitGroup
	archivist := &analyst{run: r, name: "archivist", draw: rand.New(rand.NewPCG(r.Seed, archiveStream))}
	filling, cancel := context.WithTimeout(ctx, r.Patience)
	archive, err := archivist.fillArchive(filling)
	cancel()
	r.broke(err)
	clients.Go(func() {
		for len(archive) > 0 && !calm.Load() && working.Err() == nil {
			r.broke(archivist.browse(working, archive))
		}
	})
	for i := range analysts {
		a := &analyst{run: r, name: fmt.Sprint("analyst-", i), draw: rand.New(rand.NewPCG(r.Seed, uint64(1+i)))}
		clients.Go(func() {
			for !calm.Load() && working.Err() == nil {
				r.broke(a.work(working))
			}
		})
	}
	clients.Go(func() {
		for batch := 1; !calm.Load() && working.Err() == nil; batch++ {
			r.broke(r.turnOver(working, batch))
		}
	})
	clients.Go(func() {
		for !calm.Load() && cluster.Sleep(working, time.Second) {
			r.broke(r.writeDay(working, r.diary.written.Load()+1))
		}
	})
	historian := &analyst{run: r, name: "historian", draw: rand.New(rand.NewPCG(r.Seed, diaryStream))}
	clients.Go(func() {
		for !calm.Load() && cluster.Sleep(working, time.Second) {
			_, err := historian.readDiary(working)
			r.broke(err)
		}
	})
	clients.Go(func() {
		m := &modeller{analyst: &analyst{run: r, name: "modeller", draw: rand.New(rand.NewPCG(r.Seed, modelStream))}}
		r.broke(m.work(working, &calm))
	})
	intern := &analyst{run: r, name: "intern", draw: rand.New(rand.NewPCG(r.Seed, mistakeStream))}
	clients.Go(func() {
		for !calm.Load() && working.Err() == nil {
			r.broke(intern.blunder(working))
		}
	})
	for _, round := range rounds {
		if ctx.Err() == nil && r.verdict() == nil {
			r.play(ctx, round)
		}
	}
	calm.Store(true)
	defer time.AfterFunc(r.Patience, func() { abandon(fmt.Errorf("no end in %v without faults", r.Patience)) }).Stop()
	clients.Wait()
}

// play runs a round's faults at once, and waits for the cluster to get over them.
func (r *run) play(ctx context.Context, round []fault) {
	var faults sync.WaitGroup
	for _, f := range round {
		faults.Go(func() {
			began := r.now()
			proof, err := f.strike(ctx)
			r.note(Entry{Began: began, Who: "lab", What: f.kind, Sent: f.target, Got: proof, Error: text(err)})
			if err != nil {
				r.broke(fmt.Errorf("the fault %s %s did not land: %w", f.kind, f.target, err))
			} else {
				r.count(f.kind)
			}
		})
	}
	faults.Wait()
	began, before := r.now(), r.finished.Load()
	err := r.eventually(ctx, func() error {
		if r.finished.Load() == before {
			return errors.New("no job has finished since the last faults ended")
		}
		return nil
	})
	r.note(Entry{Began: began, Who: "lab", What: "recover", Error: text(err)})
	r.broke(err)
}

// eventually returns check's last error, unless it passes within the patience.
func (r *run) eventually(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	for pause := 5 * time.Millisecond; ; pause = min(2*pause, 200*time.Millisecond) {
		if err := check(); err == nil {
			return nil
		} else if !cluster.Sleep(ctx, pause) {
			return fmt.Errorf("after %v: %w", r.Patience, err)
		}
	}
}

func (r *run) strayCrashes() (err error) {
	for _, n := range r.cluster.Nodes("") {
		for _, crash := range n.Crashes() {
			if _, meant := r.trapped.Load(crash.PID); !meant {
				err = errors.Join(err, fmt.Errorf("node %s died by itself (%s); see %s", n.Name, crash.How, n.Log()))
			}
		}
		if n.Panicked() {
			err = errors.Join(err, fmt.Errorf("a job's driver panicked on node %s; see %s", n.Name, n.Log()))
		}
	}
	return err
}

// scratch names a new folder that does not exist yet.
func (r *run) scratch() (string, error) {
	dir, err := os.MkdirTemp(r.Out, "output-")
	return dir, errors.Join(err, os.Remove(dir))
}
