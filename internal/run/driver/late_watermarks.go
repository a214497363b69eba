package driver

// This file holds a job until the watermarks of a table have passed its bound, or has it read up to the lowest.

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/decide/await"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/plan"
)

const markFormat = "2006-01-02 15:04"

// localNow is the job's clock in its own zone. A zone that only DuckDB knows says nothing.
func (in Inspection) localNow() time.Time {
	if zone, err := time.LoadLocation(in.Spec.TimeZone); err == nil {
		return in.Now.In(zone)
	}
	return in.Now.UTC()
}

func (in Inspection) askAboutWatermarks(q *questionnaire, v *MissingInput, outline *tabledb.Outline) {
	table, marks := outline.Table, outline.Watermarks
	if tabledb.CheckWatermark(table) != nil {
		v.delays = slices.Insert(v.delays, 0, delay{table: table.Name, lack: unmarked, label: marks.Column})
		return
	}
	marks.Sites = slices.DeleteFunc(slices.Clone(marks.Sites), func(m await.Mark) bool { return in.sites.standing(m.Site) == mesh.Removed })
	search := await.NewBoundSearch(marks, in.localNow())
	var ask func()
	ask = func() {
		candidates, beyond := search.Candidates()
		q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: candidates, Asked: true, Beyond: beyond}, func(asked plan.PartitionAnswer) {
			if search.Take(asked); !search.Done() {
				ask()
				return
			}
			v.noteWatermarks(table, search.Verdict(in.Spec.AllowPartial), !in.Spec.AllowPartial && !in.IsProgram)
		})
	}
	ask()
}

func (v *MissingInput) noteWatermarks(table tabledb.Table, verdict await.Verdict, cutsOff bool) {
	for _, mark := range verdict.Behind {
		if d := (delay{table: table.Name, site: mark.Site, lack: behind, watermark: mark.Time, bound: verdict.Bound}); !slices.ContainsFunc(v.delays, d.sameSource) {
			v.delays = append(v.delays, d)
		}
	}
	lowest := verdict.Lowest
	if lowest.Time.IsZero() {
		return
	}
	what := "the job read later rows too, of which more may come"
	if cutsOff {
		what, v.cutoffs[table.Name] = "the job read no later rows", lowest.Time
	}
	v.Warnings = append(v.Warnings, fmt.Sprintf("%s%s %s UTC, the watermark of site %s; %s", noteOn(table.Name), table.Watermark.Column, lowest.Time.Format(markFormat), lowest.Site, what))
}

func noteOn(table string) string { return "table " + table + " is complete before " }

// isWatermarkNote reports whether a warning says how far one of some tables was complete.
func isWatermarkNote(warning string, tables []tabledb.Table) bool {
	return slices.ContainsFunc(tables, func(t tabledb.Table) bool { return strings.HasPrefix(warning, noteOn(t.Name)) })
}

// CutOff gives the tables that were judged, as the job is to pin them. One that an earlier attempt had pinned keeps its cutoff.
func (v MissingInput) CutOff(tables []tabledb.Table) []tabledb.Table {
	tables = slices.Clone(tables)
	for i, table := range tables {
		if lowest, found := v.cutoffs[table.Name]; found && !table.IsKept() {
			tables[i].Cutoff = tabledb.CutoffAt(table, lowest)
		}
	}
	return tables
}

func describeWatermark(d delay) string {
	switch {
	case d.lack == unmarked:
		return fmt.Sprintf("table %s has no column %q that is a date or a timestamp, as its watermark's must be", d.table, d.label)
	case d.watermark.IsZero():
		return fmt.Sprintf("site %s has no watermark for table %s yet", d.site, d.table)
	}
	return fmt.Sprintf("site %s has delivered table %s only up to %s UTC, and the job needs it up to %s", d.site, d.table, d.watermark.Format(markFormat), d.bound.Format(markFormat))
}

func remedyForWatermark(d delay) string {
	switch {
	case d.lack == unmarked:
		return fmt.Sprintf("name another with `braid declare %s --watermark COLUMN`; ", d.table)
	case d.bound.IsZero():
		return fmt.Sprintf("the job starts once site %s has one; to state it, run `braid load %s --through TIME` there; ", d.site, d.table)
	case d.bound.After(time.Now()):
		return fmt.Sprintf("that time has not come; to read what has, leave out the upper bound; if site %s has nothing more before then, run `%s` there; ", d.site, throughCommand(d.table, d.bound))
	}
	return fmt.Sprintf("the job starts once site %s has delivered the rest; if it has nothing more, run `%s` there; ", d.site, throughCommand(d.table, d.bound))
}

// droppedBehindWatermarks gives the dates that a job may read, and of which sites have lost rows that their watermarks still vouch for.
// A drop may be the first half of a correction, and on other tables the gap in a site's dates holds the job.
func droppedBehindWatermarks(outline *tabledb.Outline, failedLoads []tabledb.FailedLoad, read []string, standing func(piece.Site) mesh.Standing) map[piece.Site][]string {
	table, dropped := outline.Table, map[piece.Site][]string{}
	for _, s := range failedLoads {
		feeds := slices.ContainsFunc(outline.Watermarks.Sites, func(m await.Mark) bool { return m.Site == s.Site })
		if !s.Dropped || table.Irregular || standing(s.Site) == mesh.Removed || !feeds && table.Through[s.Site].IsZero() {
			continue
		}
		dates := slices.DeleteFunc(datesAmong(s.Partitions, read), func(name string) bool { _, dated := period.Parse(name); return !dated })
		dropped[s.Site] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(dropped[s.Site], dates))))
	}
	return dropped
}
