package lead

import (
	"strings"

	"braid/internal/base/piece"
)

// Jobs often ask the same of the same splits, such as one rollup over periods that
// overlap. Nodes remember small map outputs by their recipe. Which node has which is
// only a hint, and is the scheduler's to track. The recipe itself is not: two maps that
// could give different rows must never have the same one.

// recipe names all that decides a map's output, or is zero if that may be more
// than its SQL and its files. Terms of the filter that every row meets decide nothing.
func (w need) recipe() piece.ID {
	if w.key.op != Map {
		return piece.ID{}
	}
	t := Task{Inputs: unlocated(w.inputs)}
	w.fill(&t)
	st, spec := w.stage, t.Stage
	side := spec.Sides[t.Side]
	if side.Scan == nil || side.Map == "" || spec.Program != nil || len(t.InPlace) > 0 || side.IsTagged() || side.Python().MayVary() {
		return piece.ID{}
	}
	met := ^uint64(0)
	var files [][]byte // the hashes of the splits, then of each whole
	for _, whole := range append([]Whole{{Parts: t.Inputs}}, t.Wholes...) {
		var hashes []byte
		for _, in := range whole.Parts {
			hashes = append(hashes, in.File.Hash[:]...)
		}
		files = append(files, hashes)
	}
	for _, split := range t.Inputs {
		met &= st.meets[t.Side][split.File.Hash]
	}
	sql := side.Map
	for i, term := range side.Scan.Terms {
		// If the text is there twice, one may be about other rows, such as an outer join's.
		if met>>i&1 == 1 && strings.Count(side.Map, term.SQL) == 1 {
			sql = strings.Replace(sql, term.SQL, "true", 1)
		}
	}
	// Statistics are their loader's word, which must count for no other table that has the same file.
	return piece.Name(t.Side, sql, side.Scan.Table, side.Scan.Columns, t.Hidden, t.Masks, t.Stored, side.Key, side.Folds, side.Columns, side.Wholes, files, spec.TimeZone)
}

// noteTerms keeps, for each side, the terms that each of its splits meets. A file that is there twice
// may be read in two ways, as from before and after a column was dropped, and meets only what both do.
func (st *Stage) noteTerms(bySide [][]piece.Split) {
	st.meets = make([]map[piece.Hash]uint64, len(bySide))
	for s, splits := range bySide {
		meets := map[piece.Hash]uint64{}
		for _, split := range splits {
			if split.Meets != 0 {
				meets[split.Hash] = split.Meets
			}
		}
		for _, split := range splits {
			if _, some := meets[split.Hash]; some {
				meets[split.Hash] &= split.Meets
			}
		}
		st.meets[s] = meets
	}
}
