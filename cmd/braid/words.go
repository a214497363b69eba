package main

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"braid/api"
	"braid/internal/serve/render"
)

func size(bytes int64) string { return humanize.Bytes(uint64(bytes)) }

// count is a number with its noun, such as "1,200 rows".
func count[N int | int32 | int64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(n)) + " " + noun
}

// label names a job, such as "job 12 (fraud)".
func label(job *api.Job) string {
	if job.Name == "" {
		return "job " + job.Id
	}
	return fmt.Sprintf("job %s (%s)", job.Id, job.Name)
}

// hasOutput is false for a statement that only changes definitions, or the rows of a table.
func hasOutput(job *api.Job) bool {
	return job.Statement == "" || job.Statement == "CREATE TABLE" && job.Table != ""
}

// age is how long a job took, or has taken so far.
func age(job *api.Job) time.Duration {
	end := time.Now()
	if job.Ended != nil {
		end = job.Ended.AsTime()
	}
	took := max(0, end.Sub(job.Submitted.AsTime()))
	if took > time.Minute {
		return took.Round(time.Second)
	}
	return took.Round(100 * time.Millisecond)
}

func align(rows [][]string) string { return render.Columns(rows) }
