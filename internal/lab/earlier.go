package lab

// This file gives a night the outputs of earlier ones, and counts how many its faults have copied again.

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/ledger/tabledb"
)

// lookEvery is shorter than any copy lasts: a site must have been back for ten seconds before one is surplus.
const lookEvery = 3 * time.Second

// An EarlierReport is about the outputs that were there at time 0.
type EarlierReport struct {
	Outputs int `json:"outputs"`
	// CopiedAgain counts those of which a file appeared at a site that did not have it.
	CopiedAgain int `json:"copied_again"`
	// WANBytes is what their nights sent. It is not part of the report's other figures.
	WANBytes int64 `json:"wan_bytes"`
}

// playEarlier runs all the jobs once for each earlier night, at once and without faults, and returns their ids.
func (n *night) playEarlier(ctx context.Context) (map[tabledb.JobID]bool, error) {
	meter, err := startMeter(n.cluster)
	if err != nil {
		return nil, err
	}
	ids := map[tabledb.JobID]bool{}
	for i := 1; i <= n.EarlierNights && err == nil; i++ {
		earlier, story := *n, *n.Scenario
		story.Jobs, story.Events = nil, nil
		for _, job := range n.Jobs {
			job.Name, job.At = fmt.Sprint("earlier-", i, "-", job.Name), 0
			story.Jobs = append(story.Jobs, job)
		}
		earlier.Scenario, earlier.report, earlier.zero = &story, new(Report), time.Now()
		running, end := context.WithTimeout(ctx, n.Timeout)
		earlier.followJobs(running)
		end()
		for _, job := range earlier.report.Jobs {
			if job.State == finished {
				ids[tabledb.JobID(job.ID)] = true
			}
		}
		slog.Info("an earlier night is over", "night", i, "seconds", secondsSince(earlier.zero), "outputs", len(ids))
		err = ctx.Err()
	}
	var traffic Report
	if err := meter.stop(&traffic); err != nil {
		return nil, err
	}
	n.report.Earlier = &EarlierReport{Outputs: len(ids)}
	for _, link := range traffic.Links {
		n.report.Earlier.WANBytes += link.Bytes
	}
	return ids, err
}

type fileAt struct {
	job  tabledb.JobID
	file string
	site piece.Site
}

// watchCopies reads the disks until stop is called, which counts the jobs that had a file at a new site.
// The nodes' own word would be no test of them, and the disks at the end would miss what was deleted again.
func watchCopies(c *cluster.Cluster, jobs map[tabledb.JobID]bool) (stop func() int) {
	look := func(each func(fileAt)) {
		for _, n := range c.Nodes("") {
			kept := filepath.Join(n.Data, "store", "kept")
			owners, _ := os.ReadDir(kept) // a disk that is being wiped has nothing
			for _, owner := range owners {
				if id, _ := tabledb.JobOf(piece.Owner(owner.Name())); jobs[id] {
					files, _ := os.ReadDir(filepath.Join(kept, owner.Name()))
					for _, file := range files {
						each(fileAt{id, file.Name(), n.Name.Site()})
					}
				}
			}
		}
	}
	had, copied := map[fileAt]bool{}, map[tabledb.JobID]bool{}
	look(func(f fileAt) { had[f] = true })
	ctx, cancel := context.WithCancel(context.Background())
	count := make(chan int, 1)
	go func() {
		for watching := true; watching; {
			watching = cluster.Sleep(ctx, lookEvery)
			look(func(f fileAt) {
				if !had[f] {
					copied[f.job] = true
				}
			})
		}
		count <- len(copied)
	}()
	return func() int {
		cancel()
		return <-count
	}
}
