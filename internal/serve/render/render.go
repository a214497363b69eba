// Package render writes a plan as text, for `braid explain` and for EXPLAIN.
package render

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"braid/api"
)

// Plan shows a query's stages, and the bytes that they are expected to send.
func Plan(plan *api.Explanation) string {
	var text strings.Builder
	numbers := map[string]int{}
	for i, stage := range plan.Stages {
		numbers[stage.Id] = i + 1
		fmt.Fprintf(&text, "\nstage %d: %s\n", i+1, stage.Title)
		var rows [][]string
		add := func(step, detail string) {
			if detail != "" {
				rows = append(rows, []string{"", step, strings.Join(strings.Fields(detail), " ")})
			}
		}
		for _, side := range stage.Sides {
			if add("read", side.GetTable()); side.GetTable() == "" {
				add("read", fmt.Sprint("stage ", numbers[side.GetStage()]))
			}
			add("map", side.Map)
			add("combine", side.Combine)
			add("key", strings.Join(side.Key, ", "))
		}
		if add("reduce", stage.Reduce); stage.Single {
			add("groups", "one: all of these rows go to one reducer")
		}
		add("region", stage.Residency)
		if stage.Bytes > 0 {
			add("pieces", "about "+size(stage.Bytes)+" at all sites together, by a guess")
		}
		text.WriteString(Columns(rows) + Reuse(stage.Reuse))
	}
	if len(plan.Rules) > 0 {
		fmt.Fprintf(&text, "\nrules: %s\n", strings.Join(plan.Rules, ", "))
	}
	text.WriteString(traffic(plan))
	if len(plan.Columns) > 0 {
		fmt.Fprintf(&text, "\noutput: %s\n", columnList(plan.Columns))
	}
	for _, warning := range plan.Warnings {
		fmt.Fprintf(&text, "warning: %s\n", warning)
	}
	return text.String()
}

// Reuse has a line for each side of a stage, on what it reads from slices.
func Reuse(sides []*api.Reuse) (text string) {
	for _, r := range sides {
		if r.Slices == 0 {
			text += fmt.Sprintf("  reuses nothing of %s: %s\n", r.Table, cmp.Or(r.WhyNot, "it reads no rows"))
			continue
		}
		what := fmt.Sprintf("reuses %s of %s", english.Plural(int(r.Slices), "slice", ""), r.Table)
		if r.CopyKey != "" {
			what = fmt.Sprintf("reads the copy of %s by %s", r.Table, r.CopyKey)
		}
		text += fmt.Sprintf("  %s, for %s of the %s that it reads", what, size(r.ReusedBytes), size(r.InputBytes))
		if r.WhyNot != "" {
			text += "; it scans the rest, since " + r.WhyNot
		}
		text += "\n"
	}
	return text
}

// traffic draws a row for each sender and a column for each receiver.
func traffic(plan *api.Explanation) string {
	links := plan.Expected
	if len(links) == 0 {
		return ""
	}
	var sites []string
	bytes := map[[2]string]string{}
	for _, link := range links {
		sites, bytes[[2]string{link.From, link.To}] = append(sites, link.From, link.To), size(link.Bytes)
	}
	sites = slices.Compact(slices.Sorted(slices.Values(sites)))
	rows := [][]string{append([]string{"", "FROM \\ TO"}, sites...)}
	for _, from := range sites {
		row := []string{"", from}
		for _, to := range sites {
			row = append(row, cmp.Or(bytes[[2]string{from, to}], "-"))
		}
		rows = append(rows, row)
	}
	basis := "some links have not been measured yet, and count as typical"
	if plan.ExpectedTime != nil {
		basis = fmt.Sprintf("at their last measured rates, idle links would take %v", plan.ExpectedTime.AsDuration().Round(100*time.Millisecond))
	}
	reuses := func(stage *api.Stage) bool {
		return slices.ContainsFunc(stage.Reuse, func(r *api.Reuse) bool { return r.Slices > 0 })
	}
	if slices.ContainsFunc(plan.Stages, reuses) {
		basis += "\n  this guess is for a run without slices"
	}
	return "\na guess at the bytes on each link, from the tables' statistics:\n" + Columns(rows) + "  " + basis + "\n"
}

func columnList(columns []*api.Column) string {
	var each []string
	for _, c := range columns {
		each = append(each, c.Name+" "+c.Type)
	}
	return strings.Join(each, ", ")
}

// Columns lays rows out in columns.
func Columns(rows [][]string) string {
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

func size(bytes int64) string { return humanize.Bytes(uint64(bytes)) }
