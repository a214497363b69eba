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
	v.marked = append(v.marked, markedTable{table, search})
	var ask func()
	ask = func() {
		q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: search.Candidates(), Ends: true}, func(asked plan.PartitionAnswer) {
			search.Take(asked)
			if !search.Done() {
				ask()
			} else if !slices.ContainsFunc(v.marked, func(m markedTable) bool { return !m.search.Done() }) {
				v.noteWatermarks(in.Spec.AllowPartial, !in.Spec.AllowPartial && !in.IsProgram)
			}
		})
	}
	ask()
}

// A markedTable has watermarks.
type markedTable struct {
	table  tabledb.Table
	search *await.BoundSearch
}

// noteWatermarks judges all of the job's tables that have watermarks, once each one's search is done.
func (v *MissingInput) noteWatermarks(readsAll, cutsOff bool) {
	var searches []*await.BoundSearch
	for _, m := range v.marked {
		searches = append(searches, m.search)
	}
	for i, verdict := range await.Judge(searches, readsAll, cutsOff) {
		table := v.marked[i].table
		for _, lag := range verdict.Behind {
			d := delay{table: table.Name, site: lag.Site, lack: behind, watermark: lag.Time, bound: lag.Bound, label: lag.Sink}
			if !slices.ContainsFunc(v.delays, d.sameSource) {
				v.delays = append(v.delays, d)
			}
		}
		cutoff := verdict.Cutoff
		if cutoff.Time.IsZero() {
			continue
		}
		whose, what := string(cutoff.Site), "the job read later rows too, of which more may come"
		if cutoff.Table != i {
			whose += " in table " + v.marked[cutoff.Table].table.Name
		}
		if cutsOff {
			what, v.cutoffs[table.Name] = "the job read no later rows", cutoff.Time
		}
		v.Warnings = append(v.Warnings, fmt.Sprintf("%s%s %s UTC, the watermark of site %s; %s",
			noteOn(table.Name), table.Watermark.Column, cutoff.Time.Format(markFormat), whose, what))
	}
	v.marked = nil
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
	text := fmt.Sprintf("site %s has delivered table %s only up to %s UTC, and the job needs it up to %s", d.site, d.table, d.watermark.Format(markFormat), d.bound.Format(markFormat))
	if d.label != "" {
		text += "; its slowest Kafka sink is " + d.label
	}
	return text
}

func remedyForWatermark(d delay) string {
	switch {
	case d.lack == unmarked:
		return fmt.Sprintf("name another with `braid declare %s --watermark COLUMN`; ", d.table)
	case d.bound.IsZero():
		return fmt.Sprintf("the job starts once site %s has one; to state it, run `braid load %s --through TIME` there; ", d.site, d.table)
	case d.bound.After(time.Now()):
		return fmt.Sprintf("that time has not come; to read what has, leave out the upper bound; if site %s has nothing more before then, run `%s` there; ", d.site, throughCommand(d.table, d.bound))
	case d.label != "":
		return fmt.Sprintf("the job starts once that sink has caught up; if it has nothing more, run `%s` at site %s; "+
			"if it is retired, also repeat `braid attach` there once its snapshots have expired; ", throughCommand(d.table, d.bound), d.site)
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
		if !feeds { // a stated time stands in only for the gap that a date without rows would leave
			dates = slices.DeleteFunc(dates, func(name string) bool { return hasRowsOf(table, s.Site, name) })
		}
		dropped[s.Site] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(dropped[s.Site], dates))))
	}
	return dropped
}

func hasRowsOf(table tabledb.Table, site piece.Site, date string) bool {
	return slices.ContainsFunc(table.Loads, func(load tabledb.Load) bool {
		return load.Origin() == site && slices.ContainsFunc(load.Partitions, func(p tabledb.Partition) bool {
			return p.HasTrueRows() && tabledb.Overlap(date, p.Name)
		})
	})
}
