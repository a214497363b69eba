package plan

import (
	"slices"
	"strconv"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// A Table is what the planner knows of a table's pinned splits.
type Table struct {
	Name    string
	Columns []piece.Column
	Sites   []SiteStats
	// Copied has, by the folded name of each column that the table is copied by, the share of the query's rows that are in the copy.
	Copied map[string]float64
	// Cutoff holds wherever the query reads the table. A program reads all of it.
	Cutoff piece.Cutoff `json:",omitzero"`

	numbered bool // its last column is piece.RowColumn
	// separated says that the query's tree has been through separateRejects, and hidesRejects that it reads the true rows among some.
	separated, hidesRejects bool
}

// SiteStats sum up a table's splits at one site. They guide choices and need
// not be exact.
type SiteStats struct {
	Site  piece.Site
	Rows  int64
	Bytes int64
	Stats []piece.Stats
}

// addUp sums statistics of one table.
func addUp(parts ...SiteStats) (sum SiteStats) {
	type tally struct{ distinct, sketched float64 } // if no two parts had a value in common
	index, apart := map[string]int{}, []tally{}
	for _, part := range parts {
		sum.Rows, sum.Bytes = sum.Rows+part.Rows, sum.Bytes+part.Bytes
		for _, s := range part.Stats {
			i, seen := index[s.Column]
			if !seen {
				i, index[s.Column] = len(apart), len(apart)
				sum.Stats, apart = append(sum.Stats, piece.Stats{Column: s.Column, Sketch: s.Sketch}), append(apart, tally{})
			}
			widen(&sum.Stats[i], s)
			apart[i] = tally{apart[i].distinct + float64(s.Distinct), apart[i].sketched + s.Sketch.Count()}
		}
	}
	for i, s := range sum.Stats {
		// Without sketches: the more the parts repeat their values, the likelier that they share them.
		fresh := 1.25 * apart[i].distinct / float64(max(1, sum.Rows))
		if all := s.Sketch.Count(); all > 0 {
			fresh = all / apart[i].sketched
		}
		sum.Stats[i].Distinct = max(s.Distinct, int64(apart[i].distinct*min(1, fresh)))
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
	sum.Distinct, sum.Sketch = max(sum.Distinct, s.Distinct), sum.Sketch.With(s.Sketch)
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

func rowsBySite(tables []Table) map[string]map[piece.Site]float64 {
	rows := map[string]map[piece.Site]float64{}
	for _, t := range tables {
		rows[t.Name] = map[piece.Site]float64{}
		for _, s := range t.Sites {
			rows[t.Name][s.Site] += float64(s.Rows)
		}
	}
	return rows
}

func statsOf(all []piece.Stats, column string) (piece.Stats, bool) {
	i := slices.IndexFunc(all, func(st piece.Stats) bool { return syntax.Fold(st.Column) == syntax.Fold(column) })
	if i < 0 {
		return piece.Stats{}, false
	}
	return all[i], true
}

// shaped guesses from the statistics what the table's columns are like.
func (t Table) shaped() *rel.Table {
	sum := addUp(t.Sites...)
	table := &rel.Table{Name: t.Name, Columns: t.Columns, Rows: float64(sum.Rows), Numbered: t.numbered}
	for _, c := range t.Columns {
		shape := rel.Shape{Distinct: max(1, table.Rows), Uncounted: true, TableRows: table.Rows, Width: rel.TypeWidth(c.Type)}
		shape.Copied = t.Copied[syntax.Fold(c.Name)]
		if stats, ok := statsOf(sum.Stats, c.Name); ok {
			t.refine(&shape, c, stats)
		}
		if t.numbered && c.Name == piece.RowColumn {
			shape.Uncounted, shape.Width = false, rowWidth
		}
		table.Shapes = append(table.Shapes, shape)
	}
	return table
}

func (t Table) refine(shape *rel.Shape, c piece.Column, sum piece.Stats) {
	if sum.Bytes > 0 {
		shape.Width = float64(sum.Bytes) / max(1, shape.TableRows)
	}
	shape.Placement = rel.Placement{}
	for _, site := range t.Sites {
		stats, _ := statsOf(site.Stats, c.Name)
		shape.AtSites, shape.Placement[site.Site] = shape.AtSites+float64(stats.Distinct), stats.Sketch
	}
	distinct := float64(sum.Distinct)
	if shape.Local = t.isLocal(c.Name); shape.Local {
		distinct = shape.AtSites
	}
	if distinct > 0 {
		shape.Distinct, shape.Uncounted = min(shape.Distinct, distinct), false
	}
	low, okLow := rel.Measure(sum.Min)
	high, okHigh := rel.Measure(sum.Max)
	if okLow && okHigh && c.Type != "VARCHAR" {
		shape.Min, shape.Max = low, high
		if rel.IsInteger(c.Type) {
			shape.Distinct = min(shape.Distinct, high-low+1)
		}
	}
}

// isLocal reports whether most pairs of sites hold ranges of a column that do not overlap.
func (t Table) isLocal(column string) bool {
	pairs, apart := 0, 0
	for i, site := range t.Sites {
		for _, other := range t.Sites[:i] {
			a, _ := statsOf(site.Stats, column)
			b, _ := statsOf(other.Stats, column)
			if pairs++; a.Min != "" && b.Min != "" && (less(a.Max, b.Min) || less(b.Max, a.Min)) {
				apart++
			}
		}
	}
	return 2*apart > pairs
}
