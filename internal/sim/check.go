package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/lead"
	"braid/internal/ledger"
	"braid/internal/order"
	"braid/internal/piece"
)

// An audit is the world's own account.
type audit struct {
	queries map[ledger.JobID]*query
	steps   map[piece.ID]*step
	layouts map[piece.ID]*order.Layout
	feeds   map[piece.ID]*order.Feed
	// mapped has every run of every batch, by share and then batch.
	mapped  map[shareOf]map[int][][]row
	batches map[shareOf]int // as leads count them
	// runs has the combined rows of each share that a layout names.
	runs map[shareOf][]row
	// wholes has the pieces and parts of the steps that a later one reads whole.
	wholes map[ownedFile]bool
	// lost says when a fault destroyed a site's last synced copy of a file.
	lost map[copyAt]time.Duration
}

type shareOf struct {
	id    piece.ID // of a feed, or of a layout
	share int
}

type copyAt struct {
	site  piece.Site
	owner piece.Owner
	hash  piece.Hash
}

type ownedFile struct {
	owner piece.Owner
	hash  piece.Hash
}

func newAudit() audit {
	return audit{
		wholes:  map[ownedFile]bool{},
		queries: map[ledger.JobID]*query{}, steps: map[piece.ID]*step{},
		layouts: map[piece.ID]*order.Layout{}, feeds: map[piece.ID]*order.Feed{},
		mapped: map[shareOf]map[int][][]row{}, batches: map[shareOf]int{}, runs: map[shareOf][]row{}, lost: map[copyAt]time.Duration{},
	}
}

func (w *world) checkMapped(r *run, rows []row) {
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

// checkNaming is rule 4 for a layout that is sent more than once.
func (w *world) checkNaming(was, now *order.Layout) {
	for share := range (was.Whole() &^ was.Open &^ now.Open).Shares() {
		if was.Runs[share] != now.Runs[share] {
			w.violate("rule 4: layout %v names two runs of share %d", was.ID, share)
		}
	}
}

// stretch says which batches a number in a cover stands for, and what their runs add up to.
func (w *world) stretch(layout *order.Layout, number int) (share, from, before int, run piece.Fingerprint) {
	if share = number; number >= len(layout.Bands) {
		share = layout.Heads[number-len(layout.Bands)].Share
	}
	all := w.audit.batches[shareOf{layout.Feed, share}]
	edge := w.audit.feeds[layout.Feed].Head(share, all)
	switch head, has := layout.Head(share); {
	case !has:
		return share, 0, all, layout.Runs[share]
	case number == head:
		return share, 0, edge, layout.Runs[head]
	default:
		return share, edge, all, layout.Runs[share] - layout.Runs[head]
	}
}

// share finds the one run of each batch that the layout's fingerprint names.
func (w *world) share(layout *order.Layout, share int) []row {
	if rows, known := w.audit.runs[shareOf{layout.ID, share}]; known {
		return rows
	}
	if layout.Open.Contains(piece.Share(share)) {
		w.violate("rule 4: share %d was combined before layout %v named its run", share, layout.ID)
	}
	of, from, before, run := w.stretch(layout, share)
	batches := w.audit.mapped[shareOf{layout.Feed, of}]
	var search func(batch int, left piece.Fingerprint) ([]row, bool)
	search = func(batch int, left piece.Fingerprint) ([]row, bool) {
		if batch == before {
			return nil, left == 0
		}
		for _, run := range batches[batch] {
			if rest, ok := search(batch+1, left-fingerprint(run)); ok {
				return append(rest, run...), true
			}
		}
		return nil, false
	}
	rows, ok := search(from, run)
	if !ok {
		w.violate("rule 4: layout %v names a run of share %d that never was", layout.ID, share)
	}
	rows = combine(rows)
	w.audit.runs[shareOf{layout.ID, share}] = rows
	return rows
}

// checkCover holds rows against what a group and a cover mean.
func (w *world) checkCover(r *run, label lead.Label, cover piece.Cover, rows []row) {
	layout := w.audit.layouts[label.Of]
	var want []row
	for share := range cover.Shares() {
		want = append(want, within(w.share(layout, share), layout.Bounds.Range(label.Group))...)
	}
	if !slices.Equal(rows, combine(want)) {
		w.violate("rules 2 and 4: at %s, the rows of %s are not shares %v of group %d, each once", r.name, describeTask(r.Task), cover, label.Group)
	}
}

func (w *world) checkPiece(r *run, label lead.Label, rows []row) {
	if label.Kind == lead.Piece {
		w.checkCover(r, label, label.Cover, rows)
	}
	if label.Cover.Len() > 1 {
		w.reach("pieces were merged on the way")
	}
}

func (w *world) checkReduce(r *run, rows []row) {
	label := r.Outputs[0]
	w.checkCover(r, label, w.audit.layouts[label.Of].Whole(), rows)
}

// confirmedWithin is the oldest that a site's word on its disks may be.
const confirmedWithin = 15 * time.Second

// checkManifest is rule 5, at the moment when a driver asks to publish.
func (w *world) checkManifest(a *attempt, m piece.Manifest) {
	for i, part := range m.Parts {
		safe := 0
		for _, s := range w.sites {
			lostAt, lost := w.audit.lost[copyAt{s.name, a.record.Attempt, part.Hash}]
			if slices.Contains(part.Sites, s.name) && (s.keepers(a.record.Attempt, part.Hash) > 0 || lost && w.now-lostAt < confirmedWithin) {
				safe++
			}
		}
		// The files of an attempt that has ended are rightly gone.
		if safe < min(2, len(w.sites)) && a.query.Life(a.record.Attempt) == ledger.Alive {
			w.violate("rule 5: part %d of %s is to be published at %v, but is synced at %d of them", i, a.record.Name, part.Sites, safe)
		}
	}
	if err := m.Check(len(w.sites)); err != nil {
		w.violate("rule 5: %v", err)
	}
}

// checkPublished is the first promise, at the moment when the ledger takes a manifest.
func (w *world) checkPublished(a *attempt, was ledger.Job, m piece.Manifest) {
	if was.State != ledger.Running || was.Attempt != a.record.Attempt || was.Epoch != a.record.Epoch {
		w.violate("rule 5: %s published in epoch %d, while the job was %s as %s in epoch %d", a.record.Attempt, a.record.Epoch, was.State, was.Attempt, was.Epoch)
	}
	w.kernel.checkOutput(a.query, was.Pin, m)
	w.notePublished(a, was)
}

func (w toys) checkOutput(q *query, pins []ledger.Pin, m piece.Manifest) {
	var rows []row
	for i, part := range m.Parts {
		mine := w.files[part.Hash].rows
		if len(within(mine, part.Range)) != len(mine) || part.Rows != int64(len(mine))*q.scale {
			w.violate("rule 5: part %d of %s is not as the manifest says", i, q.Name)
		}
		rows = append(rows, mine...)
	}
	fell := digest(rows).coins
	if fell.heads&fell.tails != 0 {
		w.violate("rule 4: the output of %s descends from two runs of the same work", q.Name)
	}
	if !slices.Equal(rows, w.answer(q, pins, func(bit uint64) bool { return fell.heads&bit != 0 })) {
		w.violate("the output of %s is not that of a single-site run", q.Name)
	}
}

func (w *world) checkRecord(was, now ledger.Job) {
	switch {
	case was.State == ledger.Finished:
		w.violate("rule 5: %s had finished, and became %s", was.Name, now.State)
	case was.Attempt == now.Attempt && was.Pin != nil && !slices.Equal(was.Pin, now.Pin):
		w.violate("rule 1: %s was pinned twice", was.Attempt)
	}
}

// checkRelease is rule 6.
func (w *world) checkRelease(n *node, h lead.Hold) {
	q := w.queryOf(h.Owner)
	if q == nil || q.Attempt == h.Owner && (!q.State.Ended() || q.manifest != nil && h.Durable && q.published[h.File.Hash]) {
		w.violate("rule 6: %s deleted %.8v, which %s still needs", n.name, h.File.Hash, h.Owner)
	}
}

// checkDiscard is rule 6 too: a job that lives may give up only its own scratch.
func (w *world) checkDiscard(n *node, h lead.Hold) {
	if h.Durable || w.queryOf(h.Owner) == nil {
		w.violate("rule 6: %s discarded %.8v, which is no scratch of %s", n.name, h.File.Hash, h.Owner)
	}
}

// checkFailure allows only failures that the job or its input really has.
func (w *world) checkFailure(a *attempt, reason string) {
	var cause string
	switch q := a.query; {
	case reason == badRow && slices.ContainsFunc(q.steps, func(s *step) bool { return s.poisoned }):
		cause = "a bad row"
	case strings.HasPrefix(reason, "the deadline passed") && !a.record.Deadline.IsZero() && !epoch.Add(w.now).Before(a.record.Deadline):
		cause = "its deadline"
	case w.namesLostSplit(reason):
		cause = "a lost split"
	default:
		w.violate("%s failed without cause: %s", q.Name, reason)
	}
	w.reach("a job failed for " + cause)
}

func (w *world) namesLostSplit(reason string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(w.audit.lost)), func(c copyAt) bool {
		return c.owner == loads && strings.Contains(reason, fmt.Sprint("split ", c.hash))
	})
}

// noteWhole goes by the query, and not by what a lead was told of it.
func (w *world) noteWhole(p lead.Product) {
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
func (w *world) untidy() string {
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

func (w *world) leftover(n *node) string {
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
	return ""
}

// shortfall says whether a file is on fewer nodes than it should and could be.
func (w *world) shortfall(s *site, owner piece.Owner, hash piece.Hash, copies int) string {
	var has, could int
	for _, n := range s.nodes {
		if n.inTouch() && n.keeps(owner, hash) {
			has++
		} else if n.inTouch() && n.full == 0 {
			could++
		}
	}
	_, lost := w.audit.lost[copyAt{s.name, owner, hash}]
	if has >= copies || has > 0 && could == 0 || has == 0 && (lost || s.keepers(owner, hash) > 0) {
		return ""
	}
	return fmt.Sprintf("%.8v of %s is on only %d nodes at %s", hash, owner, has, s.name)
}
