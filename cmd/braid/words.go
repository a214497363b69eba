package main

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"braid/api"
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

// align lays rows out in columns.
func align(rows [][]string) string {
	var padded, trimmed strings.Builder
	w := tabwriter.NewWriter(&padded, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintln(w, strings.Join(row, "\t"))
	}
	w.Flush()
	for line := range strings.Lines(padded.String()) {
		trimmed.WriteString(strings.TrimRight(line, " \n") + "\n")
	}
	return trimmed.String()
}
