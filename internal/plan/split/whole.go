package split

import (
	"math"

	"braid/internal/piece"
	"braid/internal/plan/rel"
)

const (
	// Every map task reads a whole and holds it in memory, so it may not be much
	// larger than a task's own rows.
	maxWholeRows, maxWholeBytes = 8e6, 128 << 20
	// copyPenalty weighs a copied byte against an exchanged one. A copy must reach
	// the worst connected site too, and all else waits for it.
	copyPenalty = 2
)

func (s *splitter) copyCost(bytes float64) float64 { return bytes * float64(s.sites-1) * copyPenalty }

func (s *splitter) moved(bytes float64) float64 { return bytes * float64(s.sites-1) / float64(s.sites) }

// gather makes a flow the output of a stage, for SQL to read as a whole. It
// gives the whole's bytes, or infinity if it is too
// large for one. It corrects the flow's size by what that stage has shown.
func (s *splitter) gather(f *flow, what string, key []*rel.Column, distinct bool) (whole branch, bytes float64) {
	gathered := *f
	fresh := f.draft == nil && (len(f.branches) > 1 || f.branches[0].rows != "input")
	switch {
	case fresh && distinct && len(f.columns) > 0:
		rows, combine := s.condense(*f, f.columns, nil)
		gathered = s.exchange(rows, "gather "+what, rel.Merge(key), combine).query(f.columns, "DISTINCT "+list(f.columns), "")
	case fresh:
		gathered = s.exchange(*f, "gather "+what, rel.Merge(key), "")
	}
	id := s.close(gathered).branches[0].from
	rows := gathered.size.Rows
	bytes = rows * rel.Width(f.columns)
	switch seen := s.Observed[id]; {
	case fresh && len(seen.Sides) > 0: // and it stays that, so that no choice changes later
		rows, bytes = 0, 0
		for _, side := range seen.Sides {
			rows, bytes = rows+float64(side.Rows), bytes+float64(side.Bytes)
		}
		f.size = rel.Exactly(rows)
	case seen.Reduced:
		rows, bytes = float64(seen.Rows), float64(seen.Bytes)
		f.size = rel.Exactly(rows)
	}
	if rows > maxWholeRows || bytes > maxWholeBytes {
		bytes = math.Inf(1)
	}
	return branch{rows: piece.WholeView(id), wholes: []piece.ID{id}}, bytes
}

// source names a flow's rows for people.
func source(f flow) string {
	if scan := f.branches[0].scan; scan != nil {
		return scan.Table
	}
	return "rows"
}
