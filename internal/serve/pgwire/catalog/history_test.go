package catalog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"braid/api"
	"braid/internal/kernel"
	"braid/internal/lab/tier"
)

func askHistory(t testing.TB, pool *kernel.Pool, jobs []*api.JobStatus, sql string) string {
	t.Helper()
	reads, err := Inspect(t.Context(), pool, sql)
	if err != nil {
		t.Fatal(err)
	}
	history, err := HistoryOf(reads, jobs)
	if err != nil {
		t.Fatal(err)
	}
	_, rows, err := RunAsText(t.Context(), pool, Query{SQL: sql, History: history, Now: time.Now()})
	if err != nil {
		t.Fatal(err)
	}
	return *rows[0][0]
}

// manyJobs have each used all the links of seven sites.
func manyJobs(count int) (jobs []*api.JobStatus) {
	began := time.Date(2027, 1, 4, 1, 0, 0, 0, time.UTC)
	for i := range count {
		job := &api.JobStatus{Job: &api.Job{Id: fmt.Sprintf("%012x", i), Sql: strings.Repeat("'é\"", 1000), State: api.State_FAILED,
			Submitted: timestamppb.New(began), Ended: timestamppb.New(began.Add(90 * time.Second))}}
		for link := range 42 {
			job.Links = append(job.Links, &api.LinkTraffic{From: fmt.Sprint("site", link/6), To: fmt.Sprint("site", link%6), Bytes: 1 << 40})
		}
		jobs = append(jobs, job)
	}
	return jobs
}

func TestAQuerySeesOnlyTheHistoryThatItWasGiven(t *testing.T) {
	tier.Slow(t)
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	defer pool.Close()
	const sql = `SELECT concat_ws(' ', count(*), max(bytes), max(state), max(seconds), max(ended), max(strlen(query)), count(cpu_seconds))
		FROM information_schema.jobs JOIN information_schema.job_links USING (job_id)`
	if got := askHistory(t, pool, manyJobs(130), sql); got != "5460 1099511627776 failed 90.0 2027-01-04 01:01:30+00 2000 0" {
		t.Errorf("the first caller sees %s", got)
	}
	if got := ask(t, pool, nil, "SELECT count(*)::VARCHAR FROM information_schema.jobs"); got != "0" {
		t.Errorf("the next caller sees %s of those jobs", got)
	}
}

func BenchmarkHistory(b *testing.B) {
	pool := kernel.NewPool(kernel.Config{Dir: b.TempDir()})
	defer pool.Close()
	for _, nights := range []int{30, 90} {
		b.Run(fmt.Sprint(nights, "nights"), func(b *testing.B) {
			for jobs := manyJobs(200 * nights); b.Loop(); {
				askHistory(b, pool, jobs, "SELECT sum(bytes) FROM information_schema.jobs JOIN information_schema.job_links USING (job_id)")
			}
		})
	}
}
