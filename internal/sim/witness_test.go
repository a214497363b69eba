package sim

import (
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/ledger"
)

// A trial watches what passes, to count the rare things that it reached, and to let
// faults strike at telling moments.

func (w *trial) overhear(decision any) { w.tamper(decision) }

func (w *trial) ordered(a *attempt, o job.Orders) {
	for _, feed := range o.Feeds {
		w.audit.feeds[feed.ID] = feed
		w.noteSlices(a, feed)
	}
	for _, layout := range o.Layouts {
		w.noteLayout(a, layout)
	}
	if !o.Fresh && slices.ContainsFunc(o.Observed, func(seen order.Observation) bool { return seen.Stage == w.audit.glimpsed[a] }) {
		w.reach("a hot key was foreseen")
	}
}

func (w *trial) noteLayout(a *attempt, layout *order.Layout) {
	if last := w.audit.laid[a]; last != nil && last.Open != 0 && last.Feed == layout.Feed && last.ID != layout.ID {
		w.reach("an early layout missed a hot range")
	} else if last != nil && last.Open != 0 && last.ID == layout.ID && layout.Again && !last.Again {
		w.reach("a rerun differed under an early layout")
	} else if last == nil && a.entry.claimed == a.record.Epoch && layout.Open != 0 && w.audit.layouts[layout.ID] != nil {
		w.reach("a new driver took up a layout with a run left open")
	}
	w.noteShortWay(a, w.audit.laid[a], layout)
	w.audit.laid[a], w.audit.laidAt[layout.ID] = layout, w.now
	if slices.ContainsFunc(w.audit.namings[layout.ID], func(was *order.Layout) bool { return was.Open == layout.Open && slices.Equal(was.Runs, layout.Runs) }) {
		return
	}
	w.audit.namings[layout.ID] = append(w.audit.namings[layout.ID], layout)
	if layout.Again {
		w.reach("a rerun differed, and its stage was laid out again")
	}
	if layout.Open != 0 {
		w.reach("a stage was laid out before all was mapped")
	}
	w.audit.layouts[layout.ID] = layout
}

func (w *trial) reported(a *attempt, from piece.Site, r *order.Report) {
	delete(w.audit.glimpsed, a)
	if r.Shortage != nil && r.Shortage.State != order.Enough {
		w.reach("short of disk: " + [...]string{"", "held back", "evicted", "blocked", "exhausted", "too large"}[r.Shortage.State])
	}
	for _, p := range r.Progress {
		if p.Lacks != nil && len(p.Lacks.Records) > 0 {
			w.reach("a site could not look up a slice")
		} else if p.Lacks != nil {
			w.reach("a site lacked a slice's part")
		}
		if feed := w.audit.feeds[p.Feed]; feed != nil {
			if p.Glimpse != nil {
				w.audit.glimpsed[a] = feed.Stage.ID
			}
			w.audit.batches[shareOf{p.Feed, slices.Index(feed.Sites, from)}] = p.Batches
		}
	}
	if r.Recalled != nil && slices.ContainsFunc(r.Recalled.Layouts, func(l *order.Layout) bool { return l.Open != 0 }) {
		w.reach("a new driver found a run left open")
	}
	if r.Recalled != nil && len(r.Recalled.Layouts) > 0 {
		w.reach("a new driver recalled a layout")
		if !slices.ContainsFunc(w.sites, func(s *site) bool { return s.leadSince(w.audit.laidAt[r.Recalled.Layouts[0].ID]) }) {
			w.reach("a new driver recalled a layout from the disks")
		}
	}
	if r.Confirmed != nil && !r.Confirmed.All {
		w.reach("a site could not confirm its parts")
	}
}

// leadSince reports whether the site has a lead that was there at that time already.
func (s *site) leadSince(then time.Duration) bool {
	return slices.ContainsFunc(s.nodes, func(n *node) bool { return n.process != nil && n.process.term != nil && n.process.term.began <= then })
}

func (w *trial) began(r *run) {
	if r.Aside {
		w.reach("a task ran beside the slots")
	}
	w.noteExcerpt(r)
	w.storm.moment(r.node, r.Op.String())
	if len(r.Wholes) > 0 || r.Op == lead.Map && r.Stage.Sides[r.Side].Scan == nil {
		w.storm.moment(r.node, "reread")
	}
}

// noteExcerpt aims at a node that a combine reads from.
func (w *trial) noteExcerpt(r *run) {
	if r.Excerpt == nil || len(r.Inputs) == 0 {
		return
	}
	if keys := r.Excerpt.Keys; len(r.Inputs) > 1 && len(keys.From) > 0 && len(keys.Before) > 0 {
		w.reach("a combine read a range of several batches")
	}
	if from := r.Inputs[int(r.ID)%len(r.Inputs)].From; len(from) > 0 {
		w.storm.moment(w.nodes[from[0]], "excerpt")
	}
}

// relays reports whether a send passes on another site's piece.
func (w *trial) relays(r *run) bool {
	label := r.Product.Label
	layout := w.audit.layouts[label.Of]
	own := slices.Index(w.audit.feeds[layout.Feed].Sites, r.site.name)
	return label.Kind == lead.Piece && (own < 0 || label.Cover != piece.Share(own))
}

func (w *trial) delivered(r *run, to *node) {
	label := r.Product.Label
	layout := w.audit.layouts[label.Of]
	if layout.Open != 0 {
		w.reach("a share arrived before another was mapped")
		w.storm.moment(pick(w.rng, pick(w.rng, []*site{r.site, to.site}).nodes), "early")
	}
	if w.relays(r) {
		w.reach("a piece was relayed")
		w.storm.moment(r.node, "relay")
	}
	w.storm.moment(to, "arrival")
}

func (w *trial) stranded(r *run) {
	if w.relays(r) {
		w.reach("a relay died with a piece under way")
	}
}

func (w *trial) found(r *run, at *site) {
	shelved := func(h lead.Hold) bool {
		return !h.Durable && h.Owner != r.Owner && w.queryOf(h.Owner).State == ledger.Finished
	}
	for _, n := range at.nodes {
		if file := n.disk[r.Product.File.Hash]; file != nil && slices.ContainsFunc(file.holds, shelved) {
			w.reach("a whole was taken from the shelf")
		}
	}
}

func (w *trial) publishing(a *attempt) { w.storm.moment(a.node, "publish") }

func (w *trial) published(a *attempt, was ledger.Job) {
	w.reach("a job finished")
	if was.Try() > 1 {
		w.reach("a retried job finished")
	}
	if slices.ContainsFunc(w.sites, func(s *site) bool { return s.island != a.site.island }) {
		w.reach("a job finished while a site was dark")
	}
	if a.driver == nil {
		return
	}
	for _, stage := range a.driver.Status(true).Stages {
		for _, group := range stage.Groups {
			for _, move := range group.Moves {
				w.reach("a committed group moved")
				if w.byName[move.From].island != a.site.island {
					w.reach("a group moved from a site that stayed dark")
				}
			}
		}
	}
}
