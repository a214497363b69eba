package plan

import (
	"strconv"

	"braid/internal/piece"
)

// A Table is what the planner knows of a table's pinned splits.
type Table struct {
	Name    string
	Columns []piece.Column
	Sites   []SiteStats
}

// SiteStats sum up a table's splits at one site. They guide choices and need
// not be exact.
type SiteStats struct {
	Site  piece.Site
	Rows  int64
	Bytes int64
	Stats []piece.Stats
}

// Summarize adds up the splits of one table at one site.
func Summarize(site piece.Site, splits []piece.Split) SiteStats {
	parts := make([]SiteStats, len(splits))
	for i, s := range splits {
		parts[i] = SiteStats{Rows: s.Rows, Bytes: s.Size, Stats: s.Stats}
	}
	sum := Sum(parts...)
	sum.Site = site
	return sum
}

// Sum adds up statistics of one table, such as those of a site's loads. The
// sum has the site of the first.
func Sum(parts ...SiteStats) (sum SiteStats) {
	index := map[string]int{}
	var apart []float64 // distinct values, if no two parts had one in common
	for _, part := range parts {
		if sum.Site == "" {
			sum.Site = part.Site
		}
		sum.Rows += part.Rows
		sum.Bytes += part.Bytes
		for _, s := range part.Stats {
			i, seen := index[s.Column]
			if !seen {
				i, index[s.Column] = len(apart), len(apart)
				sum.Stats, apart = append(sum.Stats, piece.Stats{Column: s.Column}), append(apart, 0)
			}
			widen(&sum.Stats[i], s)
			// The more a part repeats its values, the likelier that others have them too.
			fresh := min(1, 1.25*float64(s.Distinct)/float64(max(1, part.Rows)))
			apart[i] += float64(s.Distinct) * fresh
		}
	}
	for i := range sum.Stats {
		sum.Stats[i].Distinct = max(sum.Stats[i].Distinct, int64(apart[i]))
	}
	return sum
}

func widen(sum *piece.Stats, s piece.Stats) {
	if sum.Min == "" || s.Min != "" && less(s.Min, sum.Min) {
		sum.Min = s.Min
	}
	if sum.Max == "" || s.Max != "" && less(sum.Max, s.Max) {
		sum.Max = s.Max
	}
	sum.Nulls += s.Nulls
	sum.Bytes += s.Bytes
	sum.Distinct = max(sum.Distinct, s.Distinct)
}

// less orders numbers by value and all else as text, which suits dates too.
func less(a, b string) bool {
	x, errX := strconv.ParseFloat(a, 64)
	y, errY := strconv.ParseFloat(b, 64)
	if errX == nil && errY == nil {
		return x < y
	}
	return a < b
}
