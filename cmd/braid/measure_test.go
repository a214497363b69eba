package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"braid/api"
	"braid/internal/lab/labtest"
)

// These give the figures of journal/client.md. Run them as root, with -benchtime 1x.

func farApart(b *testing.B) *labtest.Cluster {
	c := labtest.StartShaped(b, labtest.Sites(3, 3), 10, 200)
	c.Load("a", "t", "SELECT range % 10 AS k FROM range(1000)")
	return c
}

func seconds(b *testing.B, unit string, do func()) {
	began := time.Now()
	do()
	b.ReportMetric(time.Since(began).Seconds(), unit)
}

// submitAll submits n jobs at once.
func submitAll(b *testing.B, c *labtest.Cluster, n int, sql string) []*api.Job {
	at, jobs := c.At("b"), make([]*api.Job, n)
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() {
			var err error
			if jobs[i], err = at.Submit(c.Context(), &api.SubmitRequest{Sql: fmt.Sprint(sql, i)}); err != nil {
				b.Error(err)
			}
		})
	}
	all.Wait()
	return jobs
}

func BenchmarkSubmit(b *testing.B) {
	c := farApart(b)
	const sql = "SELECT k, count(*) FROM t GROUP BY k HAVING count(*) > "
	c.Wait(submitAll(b, c, 1, sql)[0])
	var jobs []*api.Job
	seconds(b, "s/submit", func() { jobs = submitAll(b, c, 1, sql) })
	seconds(b, "s/wait", func() { c.Wait(jobs[0]) })
	seconds(b, "s/2000-submits", func() { jobs = submitAll(b, c, 2000, sql) })
	seconds(b, "s/2000-waits", func() {
		at := c.At("b")
		for _, job := range jobs {
			if ended, err := at.Wait(c.Context(), job.Id, nil); ended.GetState() != api.State_FINISHED {
				b.Fatal(ended, err)
			}
		}
	})
}

func BenchmarkWaiters(b *testing.B) {
	c := farApart(b)
	c.Do("a", "declare", "late", "--sites", "a", "--seal-by", "day")
	jobs := submitAll(b, c, 200, "FROM late LIMIT ")
	measure := func(unit string, jobs []*api.Job, progress func(*api.JobStatus)) {
		const window = 10 * time.Second
		ctx, stop := context.WithTimeout(c.Context(), window)
		defer stop()
		before, at := wideBytes(c), c.At("c")
		for _, job := range jobs {
			go at.Wait(ctx, job.Id, progress)
		}
		<-ctx.Done()
		b.ReportMetric(float64(wideBytes(c)-before)/window.Seconds(), unit)
	}
	measure("B/s-settling", nil, nil)
	measure("B/s-idle", nil, nil)
	measure("B/s-quiet", jobs, nil)
	measure("B/s-progress", jobs, func(*api.JobStatus) {})
}

func wideBytes(c *labtest.Cluster) (all int64) {
	links, err := c.Network.Bytes()
	c.Must(err)
	for _, n := range links {
		all += int64(n)
	}
	return all
}

// BenchmarkFailover reports the slowest of twelve clients, some of which were
// talking to the node.
func BenchmarkFailover(b *testing.B) {
	c := farApart(b)
	for _, fault := range []string{"kill", "pause"} {
		var calls []func()
		for range 12 {
			at := c.At("b")
			call := func() {
				if _, err := at.Tables(c.Context()); err != nil {
					b.Error(err)
				}
			}
			call()
			calls = append(calls, call)
		}
		undo := c.Fault(fault + ": b/2")
		seconds(b, "s/"+fault, func() {
			var all sync.WaitGroup
			for _, call := range calls {
				all.Go(call)
			}
			all.Wait()
		})
		undo()
		c.Must(c.AwaitReady(c.Context()))
	}
}

func BenchmarkLoad(b *testing.B) {
	c := labtest.Start(b, labtest.Sites(1, 4))
	tiny, huge := b.TempDir(), filepath.Join(b.TempDir(), "huge.csv")
	rows := func(from, to int) []byte {
		text := []byte("id,depot,at,kg\n")
		for i := from; i < to; i++ {
			text = fmt.Appendf(text, "%d,depot-%d,2027-01-04 03:%02d:%02d,%d.5\n", i, i%977, i%60, i%59, i%1013)
		}
		return text
	}
	for i := range 5000 {
		c.Must(os.WriteFile(filepath.Join(tiny, fmt.Sprint(i, ".csv")), rows(20*i, 20*i+20), 0o600))
	}
	c.Must(os.WriteFile(huge, rows(0, 10_000_000), 0o600))
	seconds(b, "s/5000-files", func() { b.Log(c.Do("a", "load", "tiny", tiny)) })
	seconds(b, "s/again", func() { c.Do("a", "load", "tiny", tiny) })
	seconds(b, "s/10M-rows", func() { b.Log(c.Do("a", "load", "huge", huge)) })
}

func BenchmarkRead(b *testing.B) {
	c := labtest.Start(b, labtest.Sites(2, 2))
	c.Load("a", "t", "SELECT range AS id, md5(range::TEXT) AS text, range / 7 AS kg FROM range(2000000)")
	seconds(b, "s/job", func() { c.Do("a", "submit", "--wait", "--name", "rows", "FROM t") })
	seconds(b, "s/get", func() { c.Do("b", "get", "rows", filepath.Join(b.TempDir(), "rows")) })
	seconds(b, "s/get-csv", func() { c.Do("b", "get", "rows", filepath.Join(b.TempDir(), "rows.csv")) })
}
