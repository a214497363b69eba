package service

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

// longestLateness keeps sums of times far from overflowing. No job would wait that long.
const longestLateness = 366 * 24 * time.Hour

func watermarkOf(w *api.Watermark) (tabledb.Watermark, error) {
	lateness := w.GetLateness().AsDuration()
	switch {
	case w == nil:
	case w.Column == "" || len(w.Column) > maxPartition || strings.ContainsAny(w.Column, "/="):
		return tabledb.Watermark{}, invalid("a watermark needs the name of a column, without / or =")
	case lateness < 0 || lateness > longestLateness:
		return tabledb.Watermark{}, invalid("a watermark's lateness must be between zero and a year")
	}
	return tabledb.Watermark{Column: w.GetColumn(), ByRows: w.GetLateness() != nil, Lateness: lateness}, nil
}

// shownWatermarks gives each site's. On a table that is declared to have none, that is what the site has stated.
func shownWatermarks(t tabledb.Table) map[piece.Site]time.Time {
	marks := map[piece.Site]time.Time{}
	for _, at := range t.Attachments {
		marks[at.Site] = tabledb.StatedThrough(t, at.Site)
	}
	for site := range t.Through {
		marks[site] = tabledb.StatedThrough(t, site)
	}
	for _, mark := range tabledb.WatermarksOf(t).Sites {
		marks[mark.Site] = mark.Time
	}
	return marks
}

func describeWatermarks(table *api.Table, t tabledb.Table) {
	if w := t.Watermark; w.ByRows {
		table.Watermark = &api.Watermark{Column: w.Column, Lateness: durationpb.New(w.Lateness)}
	} else if w.Column != "" {
		table.Watermark = &api.Watermark{Column: w.Column}
	}
	marks := shownWatermarks(t)
	for _, site := range table.Sites {
		site.Watermark = timeOf(marks[piece.Site(site.Site)])
	}
}

// withTimes adds the times of a load's rows to what stands for one of its partitions, and reports whether it did. A stream
// adds rows all day, and only those that a job's bound or its cutoff lets in make its output stale.
func withTimes(s piece.Split, load tabledb.Load, t tabledb.Table) (piece.Split, bool) {
	isTheColumn := func(stats piece.Stats) bool { return strings.EqualFold(stats.Column, t.Watermark.Column) }
	if t.Watermark.Column == "" || slices.ContainsFunc(s.Stats, isTheColumn) {
		return s, false
	}
	times := load.StandIn(s.Partition, []string{t.Watermark.Column})
	s.Rows, s.Stats = times.Rows, slices.Concat(s.Stats, times.Stats)
	return s, true
}
