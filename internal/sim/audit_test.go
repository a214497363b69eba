package sim

import (
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/ledger/tabledb"
)

// An audit is a trial's own account.
type audit struct {
	steps   map[piece.ID]*step
	layouts map[piece.ID]*order.Layout
	feeds   map[piece.ID]*order.Feed
	fed     map[stageOf]fedBy // the latest
	// mapped has every run of every batch, by share and then batch.
	mapped  map[shareOf]map[int][][]row
	batches map[shareOf]int // as leads count them
	// namings has every form in which a layout was sent, since its runs are named and replaced under one ID.
	namings map[piece.ID][]*order.Layout
	// runs has the combined rows of each run that a layout has named.
	runs map[runOf][]row
	// wholes has the pieces and parts of the steps that a later one reads whole.
	wholes map[ownedFile]bool
	// outlineRuns has, by layout, the run of all shares that its latest outline bore.
	outlineRuns map[piece.ID]piece.Fingerprint
	judged      map[piece.Hash]judged
	// laid has the last layout that each driver sent.
	laid map[*attempt]*order.Layout
	// laidAt says when each layout was last sent.
	laidAt map[piece.ID]time.Duration
	// glimpsed has the stage of which a driver's latest report gave a glimpse.
	glimpsed map[*attempt]piece.ID
}

type shareOf struct {
	id    piece.ID // of the feed
	share int
}

type runOf struct {
	shareOf
	run piece.Fingerprint
}

type ownedFile struct {
	owner piece.Owner
	hash  piece.Hash
}

func newAudit() audit {
	return audit{
		fed:         map[stageOf]fedBy{},
		namings:     map[piece.ID][]*order.Layout{},
		wholes:      map[ownedFile]bool{},
		outlineRuns: map[piece.ID]piece.Fingerprint{},
		judged:      map[piece.Hash]judged{},
		steps:       map[piece.ID]*step{},
		laidAt:      map[piece.ID]time.Duration{},
		glimpsed:    map[*attempt]piece.ID{},
		layouts:     map[piece.ID]*order.Layout{}, feeds: map[piece.ID]*order.Feed{},
		mapped: map[shareOf]map[int][][]row{}, batches: map[shareOf]int{}, runs: map[runOf][]row{}, laid: map[*attempt]*order.Layout{},
	}
}

func (w *trial) checkMapped(r *run, rows []row) {
	label := r.Outputs[0]
	share := shareOf{label.Of, r.Share}
	if w.audit.mapped[share] == nil {
		w.audit.mapped[share] = map[int][][]row{}
	}
	runs := w.audit.mapped[share][label.Batch]
	if len(runs) > 0 {
		w.reach("a batch was mapped again")
	}
	if slices.ContainsFunc(runs, func(run []row) bool { return slices.Equal(run, rows) }) {
		return
	}
	if len(runs) > 0 && !w.audit.steps[r.Stage.ID].shakyMap {
		w.violate("rule 1: batch %d of share %d of %q is not what it was before", label.Batch, r.Share, r.Stage.Title)
	}
	w.audit.mapped[share][label.Batch] = append(runs, rows)
}

// share finds the one run of each batch that the layout's fingerprint names.
func (w *trial) share(layout *order.Layout, share int) []row {
	of := shareOf{layout.Feed, share}
	if rows, known := w.audit.runs[runOf{of, layout.Runs[share]}]; known {
		return rows
	}
	batches := w.audit.mapped[of]
	var search func(batch int, left piece.Fingerprint) ([]row, bool)
	search = func(batch int, left piece.Fingerprint) ([]row, bool) {
		if batch == w.audit.batches[of] {
			return nil, left == 0
		}
		for _, run := range batches[batch] {
			if rest, ok := search(batch+1, left-fingerprint(run)); ok {
				return append(rest, run...), true
			}
		}
		return nil, false
	}
	rows, ok := search(0, layout.Runs[share])
	if !ok {
		w.violate("rule 4: layout %v names a run of share %d that never was", layout.ID, share)
	}
	rows = combine(rows)
	w.audit.runs[runOf{of, layout.Runs[share]}] = rows
	return rows
}

// naming finds a form of the layout that named the run which a label claims.
func (w *trial) naming(label lead.Label, cover piece.Cover) *order.Layout {
	for _, layout := range w.audit.namings[label.Of] {
		var run piece.Fingerprint
		for share := range cover.Shares() {
			run += layout.Runs[share]
		}
		if layout.Open&cover == 0 && run == label.Run {
			return layout
		}
	}
	if layout := w.expecting(label, cover); layout != nil {
		return layout
	}
	w.violate("rule 4: shares %v were combined in a run that layout %v has never named", cover, label.Of)
	return w.audit.layouts[label.Of]
}

// checkCover holds rows against what a group and a cover mean.
func (w *trial) checkCover(r *run, label lead.Label, cover piece.Cover, rows []row) {
	layout := w.naming(label, cover)
	var want []row
	for share := range cover.Shares() {
		want = append(want, within(w.share(layout, share), layout.Bounds.Range(label.Group))...)
	}
	if !slices.Equal(rows, combine(want)) {
		w.violate("rules 2 and 4: at %s, the rows of %s are not shares %v of group %d, each once", r.name, describeTask(r.Task), cover, label.Group)
	}
}

func (w *trial) checkPiece(r *run, label lead.Label, rows []row) {
	if label.Kind == lead.Pruned {
		label = w.asPiece(label)
	}
	if label.Kind == lead.Piece {
		w.checkCover(r, label, label.Cover, rows)
	}
	if label.Cover.Len() > 1 {
		w.reach("pieces were merged on the way")
	}
}

func (w *trial) checkReduce(r *run, rows []row) {
	label := r.Outputs[0]
	w.checkCover(r, label, w.audit.layouts[label.Of].Whole(), rows)
}

func (w *trial) checkOutput(q *query, pins []tabledb.Pin, m piece.Manifest) {
	var rows []row
	for i, part := range m.Parts {
		mine := w.files[part.Hash].rows
		if len(within(mine, part.Range)) != len(mine) || part.Rows != int64(len(mine))*w.programs[q].scale {
			w.violate("rule 5: part %d of %s is not as the manifest says", i, q.Name)
		}
		rows = append(rows, mine...)
	}
	fell := digest(rows).coins
	if fell.heads&fell.tails != 0 {
		w.violate("rule 4: the output of %s descends from two runs of the same work", q.Name)
	}
	if !slices.Equal(rows, w.answer(w.programs[q], pins, func(bit uint64) bool { return fell.heads&bit != 0 })) {
		w.violate("the output of %s is not that of a single-site run", q.Name)
	}
}
