package ninetieth

// This file makes a cluster old, through the API alone.

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/client"
	"braid/internal/run/load"
)

const (
	// So many are under way at once, which hides the links' round trips.
	nightsAtOnce, jobsAtOnce, putsAtOnce = 4, 200, 8
)

// dayOf counts nights from 1. The last is yesterday's.
func (r *run) dayOf(night int) time.Time { return r.today.AddDate(0, 0, night-r.Nights-1) }

// splitsOf gives the count and the rows of the splits in one load of a table at a site.
func (o Options) splitsOf(t table, s site) (count int, rowsEach int64) {
	share := o.Scale * t.share * s.share / float64(o.Loads)
	size := o.SplitBytes
	if size == 0 {
		sizer := load.Sizer{Slots: int(clusterSlots * s.share)}
		sizer.Add("", "night.parquet", int64(nightBytes*share))
		size = cmp.Or(sizer.SplitBytes(""), smallSplit)
	}
	count = int(math.Ceil(nightBytes * share / float64(size)))
	return count, max(1, int64(nightRows*share)/int64(count))
}

func (r *run) splitsANight() (all float64) {
	for _, t := range tables {
		for _, s := range r.sites {
			count, _ := r.splitsOf(t, s)
			all += float64(count * r.Loads)
		}
	}
	return all
}

// filesPerSplit shares out the stand-in files. The first night and the last are measured, and may take a quarter each.
func (r *run) filesPerSplit(night int) float64 {
	splits := r.splitsANight()
	measured := min(splits, float64(r.Files)/4)
	if night == 1 || night == r.Nights {
		return measured / splits
	}
	return min(1, (float64(r.Files)-2*measured)/float64(r.Nights-2)/splits)
}

// age plays the nights from one to another: their loads, their seals and their jobs.
func (r *run) age(ctx context.Context, from, to int) error {
	all, ctx := errgroup.WithContext(ctx)
	all.Go(func() error {
		nights, ctx := errgroup.WithContext(ctx)
		nights.SetLimit(nightsAtOnce)
		for night := from; night <= to; night++ {
			nights.Go(func() error { return r.loadNight(ctx, night) })
		}
		return nights.Wait()
	})
	all.Go(func() error {
		jobs, ctx := errgroup.WithContext(ctx)
		jobs.SetLimit(jobsAtOnce)
		for n := (from - 1) * r.Jobs; n < to*r.Jobs && ctx.Err() == nil; n++ {
			jobs.Go(func() error { return r.finishJob(ctx, n) })
		}
		return jobs.Wait()
	})
	return all.Wait()
}

func (r *run) loadNight(ctx context.Context, night int) error {
	loads, ctx := errgroup.WithContext(ctx)
	day := r.dayOf(night)
	for _, t := range tables {
		file, err := newStandIn(r.Dir(), t, day)
		if err != nil {
			return err
		}
		for _, s := range r.sites {
			splits, rows := r.splitsOf(t, s)
			each := batch{t, day, file, splits, int(math.Ceil(float64(splits) * r.filesPerSplit(night))), rows}
			loads.Go(func() error {
				for range r.Loads {
					if err := r.load(ctx, r.at[s.name], each); err != nil {
						return fmt.Errorf("load night %d of %s at %s: %w", night, t.name, s.name, err)
					}
				}
				return r.at[s.name].Seal(ctx, t.name, partitionOf(day))
			})
		}
	}
	if night%10 == 0 {
		defer r.say("night %d is loaded", night)
	}
	return loads.Wait()
}

func partitionOf(day time.Time) string { return "day=" + day.Format(time.DateOnly) }

// A batch is what one load brings. If it has fewer files than splits, its list names each file several times.
type batch struct {
	table
	day           time.Time
	file          standIn
	splits, files int
	rowsEach      int64
}

func (r *run) load(ctx context.Context, at *client.Client, b batch) error {
	partition := partitionOf(b.day)
	open, err := at.BeginLoad(ctx, &api.BeginLoadRequest{Table: b.name, Sources: sourcesOf(partition, min(r.Sources, b.splits))})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go open.Hold(ctx)
	files := make([]*api.Split, b.files)
	var puts errgroup.Group
	puts.SetLimit(putsAtOnce)
	for i := range files {
		puts.Go(func() (err error) {
			files[i], err = open.Put(ctx, i, bytes.NewReader(b.file.another()))
			return err
		})
	}
	if err := puts.Wait(); err != nil {
		return err
	}
	splits := make([]*api.Split, b.splits)
	for i := range splits {
		stored := files[i%len(files)]
		splits[i] = &api.Split{File: stored.File, Home: stored.Home, Rows: b.rowsEach, Partition: partition, Stats: statsOf(b.table, b.day, i, len(splits), b.rowsEach)}
	}
	r.loaded.loads.Add(1)
	r.loaded.splits.Add(int64(b.splits))
	r.loaded.files.Add(int64(b.files))
	return open.Commit(ctx, b.apiColumns(), splits)
}

// loadDepots gives every site a row of the table.
func (r *run) loadDepots(ctx context.Context) error {
	file, err := newStandIn(r.Dir(), depots, r.today)
	for i := 0; i < len(r.sites) && err == nil; i++ {
		err = r.load(ctx, r.at[r.sites[i].name], batch{depots, r.today, file, 1, 1, 1})
	}
	return err
}

// finishJob runs a job at every site. Its name has its night, so its output is kept.
func (r *run) finishJob(ctx context.Context, n int) error {
	night := n/r.Jobs + 1
	job, err := r.at[r.sites[n%len(r.sites)].name].Run(ctx, &api.SubmitRequest{
		Name: fmt.Sprintf("rollup-%d-%s", n%r.Jobs, r.dayOf(night).Format(time.DateOnly)),
		Sql: fmt.Sprintf(`SELECT depot, date_trunc('hour', opened_at) AS hour, count(*) AS depots, sum(docks) + %d AS docks, max(opened_at) AS last_at
FROM depots WHERE docks < %d AND depot <> 'closed' GROUP BY ALL`, n, 2+rand.IntN(1e6)),
	}, nil)
	if err == nil && job.State != api.State_FINISHED {
		err = fmt.Errorf("job %s is %v: %s", job.Id, job.State, job.Reason)
	}
	if done := r.finished.Add(1); done%1000 == 0 {
		r.say("%d jobs have finished", done)
	}
	return err
}
