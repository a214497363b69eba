package catalog

// This file fills the tables of jobs' history, which catalog.sql defines in information_schema.

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"braid/api"
)

// longestText bounds a job's SQL and its reason, since a child process holds those of all jobs at once.
const longestText = 2000

// historyRows gives, by table, one job's rows without their first column, which is its id.
var historyRows = map[string]func(*api.JobStatus) [][]any{
	"jobs": func(s *api.JobStatus) [][]any {
		j := s.Job
		return [][]any{{orNull(j.Name), orNull(j.Table), j.User, j.State.Word(), j.Priority, timeOrNull(j.Submitted), timeOrNull(j.Deadline),
			timeOrNull(j.Ended), j.Ended.AsTime().Sub(j.Submitted.AsTime()).Seconds(), ifKnown(s, s.Cpu.AsDuration().Seconds()),
			ifKnown(s, s.LinkBytes), ifKnown(s, s.EgressCost), ifKnown(s, j.Rows), ifKnown(s, j.Bytes), orNull(j.Reason), orNull(j.Sql)}}
	},
	"job_waits": func(s *api.JobStatus) (rows [][]any) {
		for _, w := range s.Waits {
			rows = append(rows, []any{w.Cause, orNull(w.Site), orNull(w.ToSite), orNull(w.Table), orNull(w.Job),
				timeOrNull(w.Began), timeOrNull(w.Ended), w.Length.AsDuration().Seconds()})
		}
		return rows
	},
	"job_stages": func(s *api.JobStatus) (rows [][]any) {
		for _, stage := range s.StageTimes {
			rows = append(rows, []any{stage.Title, timeOrNull(stage.Began), timeOrNull(stage.Mapped), timeOrNull(stage.Ended)})
		}
		return rows
	},
	"job_links": func(s *api.JobStatus) (rows [][]any) {
		for _, link := range s.Links {
			rows = append(rows, []any{link.From, link.To, link.Bytes})
		}
		return rows
	},
}

func orNull(text string) any {
	if text == "" {
		return nil
	}
	return strings.ToValidUTF8(text[:min(len(text), longestText)], "")
}

func timeOrNull(t *timestamppb.Timestamp) any {
	if t == nil {
		return nil
	}
	return t.AsTime().Format(time.RFC3339Nano)
}

// ifKnown keeps a figure that was withheld from reading as 0. Only a status that was redacted has no CPU time.
func ifKnown[N int64 | float64](s *api.JobStatus, figure N) any {
	if s.Cpu == nil && figure == 0 {
		return nil
	}
	return figure
}

// A History has, by table, batches of rows. Each batch is a JSON array of arrays.
type History map[string][]string

// HistoryOf has only the tables that a query Reads.
func HistoryOf(reads Reads, jobs []*api.JobStatus) (History, error) {
	const jobsAtOnce = 128 // DuckDB needs many times the size of the JSON
	h := History{}
	for _, table := range reads.History {
		for some := range slices.Chunk(jobs, jobsAtOnce) {
			rows := [][]any{}
			for _, s := range some {
				for _, row := range historyRows[table](s) {
					rows = append(rows, append([]any{s.Job.Id}, row...))
				}
			}
			batch, err := json.Marshal(rows)
			if err != nil {
				return nil, err
			}
			h[table] = append(h[table], string(batch))
		}
	}
	return h, nil
}

// setHistory first takes out the last caller's rows, which this one may have no right to see.
func (d *database) setHistory(h History) error {
	for _, table := range d.history {
		if err := d.Exec(fmt.Sprintf("CREATE OR REPLACE TABLE info.%s AS FROM info.%[1]s LIMIT 0", table)); err != nil {
			return err
		}
	}
	d.history = slices.Sorted(maps.Keys(h))
	for _, table := range d.history {
		columns, err := d.Describe("FROM info." + table)
		if err != nil {
			return err
		}
		var values []string
		for i := range columns {
			values = append(values, fmt.Sprintf("r[%d]", i+1))
		}
		insert := fmt.Sprintf(`INSERT INTO info.%s SELECT %s FROM (SELECT unnest(from_json($1::VARCHAR, '[["VARCHAR"]]')) AS r)`,
			table, strings.Join(values, ", "))
		for _, batch := range h[table] {
			if _, err := d.Query(insert, batch); err != nil {
				return err
			}
		}
	}
	return nil
}
