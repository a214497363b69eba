package lead

import (
	"strings"

	"braid/internal/piece"
)

// Jobs often ask the same of the same splits, such as one rollup over periods
// that overlap. Nodes remember small map outputs by their recipe, and the lead
// remembers which node has which. That is only a hint: a node that has forgotten
// says so, and the batch is mapped after all.

// hintsKept bounds each of the two generations of hints.
const hintsKept = 1 << 15

type hints struct{ recent, older map[piece.ID]piece.Node }

func (h *hints) add(recipe piece.ID, n piece.Node) {
	if h.recent == nil || len(h.recent) >= hintsKept {
		h.recent, h.older = map[piece.ID]piece.Node{}, h.recent
	}
	h.recent[recipe] = n
}

func (h *hints) find(recipe piece.ID) piece.Node {
	if n, ok := h.recent[recipe]; ok {
		return n
	}
	return h.older[recipe]
}

// recipe names all that decides a map's output, or is zero if that may be more
// than its SQL and its files. Terms of the filter that every row meets decide nothing.
func (w work) recipe() piece.ID {
	var t Task
	for _, f := range w.inputs {
		t.Inputs = append(t.Inputs, Input{File: f})
	}
	w.fill(&t)
	st, spec := w.stage, w.stage.feed.Stage
	side := spec.Sides[t.Side]
	if side.Scan == nil || side.Map == "" || spec.Program != nil || len(t.InPlace) > 0 || side.IsTagged() {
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
	return piece.Name(t.Side, sql, side.Scan.Table, side.Scan.Columns, t.Hidden, side.Key, side.Columns, side.Wholes, files, spec.TimeZone)
}

// noteTerms keeps, for each side, the terms that each of its splits meets.
func (st *stage) noteTerms(bySide [][]piece.Split) {
	st.meets = make([]map[piece.Hash]uint64, len(bySide))
	for s, splits := range bySide {
		st.meets[s] = map[piece.Hash]uint64{}
		for _, split := range splits {
			if split.Meets != 0 {
				st.meets[s][split.Hash] = split.Meets
			}
		}
	}
}

// reuse has a node give a map's output from memory, if one has it. It takes no slot.
func (l *Lead) reuse(a *attempt, w work) bool {
	t := w.tries
	if w.key.op != Map || t.started > 0 {
		return false
	}
	if t.recipe == nil {
		t.recipe = new(w.recipe())
	}
	n := l.node(l.hints.find(*t.recipe))
	if n == nil || l.spared(n) {
		return false
	}
	task := l.task(a, w)
	task.Op = Reuse
	l.startWork(a, w, n, task)
	return true
}
