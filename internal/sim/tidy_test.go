package sim

import (
	"fmt"
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/ledger"
)

// announced notes the files of wholes. It goes by the program, and not by what a lead was told of it.
func (w *trial) announced(p lead.Product) {
	layout := w.audit.layouts[p.Label.Of]
	if layout == nil || p.Label.Kind != lead.Piece && p.Label.Kind != lead.Part {
		return
	}
	s := w.audit.steps[w.audit.feeds[layout.Feed].Stage.ID]
	if s != nil && s.isReadWhole() {
		w.audit.wholes[ownedFile{p.Label.Attempt, p.File.Hash}] = true
	}
}

// untidy says what is left to do on the disks once every job has ended.
func (w *trial) untidy() string {
	for _, s := range w.sites {
		if !s.quorate {
			continue
		}
		for _, n := range s.nodes {
			if why := w.leftover(n); why != "" {
				return why
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(w.tables)) {
		for _, split := range w.tables[name].splits {
			if why := w.shortfall(split.site, loads, split.Hash, 3); why != "" {
				return why
			}
		}
	}
	for _, q := range w.queries {
		for i := 0; q.manifest != nil && i < len(q.manifest.Parts); i++ {
			for _, at := range q.manifest.Parts[i].Sites {
				if why := w.shortfall(w.byName[at], q.Attempt, q.manifest.Parts[i].Hash, 2); why != "" {
					return why
				}
			}
		}
	}
	return ""
}

func (w *trial) leftover(n *node) string {
	if !n.inTouch() {
		return ""
	}
	for _, file := range n.disk.sorted() {
		for _, h := range file.holds {
			fate := w.fate(h.Owner, len(w.log))
			shelved := !w.tidying && fate.Life == ledger.Kept && w.audit.wholes[ownedFile{h.Owner, file.Hash}]
			if h.Owner != loads && !shelved && (!h.Durable || !fate.Keeps(file.Hash)) {
				return fmt.Sprintf("%s still holds %.8v for %s", n.name, file.Hash, h.Owner)
			}
		}
	}
	if left := n.process.labels.inOrder(); len(left) > 0 {
		return fmt.Sprintf("%s still remembers the labels of %s", n.name, left[0].Label.Attempt)
	}
	if left := n.memos(); len(left) > 0 {
		return fmt.Sprintf("%s still has the memo of %s", n.name, left[0].Attempt)
	}
	return ""
}

// shortfall says whether a file is on fewer nodes than it should and could be, or on more.
func (w *trial) shortfall(s *site, owner piece.Owner, hash piece.Hash, copies int) string {
	var has, could int
	for _, n := range s.nodes {
		if n.inTouch() && n.keeps(owner, hash) {
			has++
		} else if n.inTouch() && n.full == 0 {
			could++
		}
	}
	_, lost := w.lost[copyAt{s.name, owner, hash}]
	if has > copies {
		return fmt.Sprintf("%.8v of %s is still on %d nodes at %s", hash, owner, has, s.name)
	}
	if has == copies || has > 0 && could == 0 || has == 0 && (lost || s.keepers(owner, hash) > 0) {
		return ""
	}
	return fmt.Sprintf("%.8v of %s is on only %d nodes at %s", hash, owner, has, s.name)
}
