package sim

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/job"
	"braid/internal/lead"
	"braid/internal/ledger"
	"braid/internal/order"
	"braid/internal/piece"
)

// This file watches what passes, to write the trace, to count the rare things
// that a run reached, and to let faults strike at telling moments.

func (w *world) noteOrders(a *attempt, o job.Orders) {
	for _, feed := range o.Feeds {
		w.audit.feeds[feed.ID] = feed
	}
	for _, layout := range o.Layouts {
		w.noteLayout(a, layout)
	}
	if w.trace != nil {
		w.say("%s orders %s for %s:%s", a.name, o.To, a.record.Name, describeOrders(o.Orders))
	}
}

func (w *world) noteLayout(a *attempt, layout *order.Layout) {
	if last := a.laid; last != nil && last.Open != 0 && last.Feed == layout.Feed && last.ID != layout.ID {
		w.reach(map[bool]string{false: "an early layout missed a hot range", true: "a rerun differed under an early layout"}[layout.Again])
	}
	a.laid = layout
	if was := w.audit.layouts[layout.ID]; was != nil {
		if w.checkNaming(was, layout); was.Open.Contains(layout.Open) {
			w.audit.layouts[layout.ID] = layout
		}
		return
	}
	if layout.Again {
		w.reach("a rerun differed, and its stage was laid out again")
	}
	if layout.Open != 0 {
		w.reach("a stage was laid out before all was mapped")
	}
	w.audit.layouts[layout.ID] = layout
}

func (w *world) noteReport(a *attempt, from piece.Site, r *order.Report) {
	for _, p := range r.Progress {
		if feed := w.audit.feeds[p.Feed]; feed != nil {
			w.audit.batches[shareOf{p.Feed, slices.Index(feed.Sites, from)}] = p.Batches
		}
	}
	if r.Recalled != nil && slices.ContainsFunc(r.Recalled.Layouts, func(l *order.Layout) bool { return l.Open != 0 }) {
		w.reach("a new driver found a run left open")
	}
	if r.Recalled != nil && len(r.Recalled.Layouts) > 0 {
		w.reach("a new driver recalled a layout")
	}
	if r.Confirmed != nil && !r.Confirmed.All {
		w.reach("a site could not confirm its parts")
	}
	if w.trace != nil {
		w.say("%s hears %s on %s:%s", a.name, from, a.record.Name, describeReport(r))
	}
}

func (w *world) noteTask(t lead.Task) {
	switch {
	case t.Op != lead.Cut:
	case t.Outputs[0].Round > 2:
		w.reach("rows were cut a third time")
	case t.Outputs[0].Round > 1:
		w.reach("rows were cut a second time")
	case len(t.Inputs) > 1:
		w.reach("a cut read several batches")
	}
}

// relays reports whether a send passes on another site's piece.
func (w *world) relays(r *run) bool {
	label := r.Product.Label
	layout := w.audit.layouts[label.Of]
	own := slices.Index(w.audit.feeds[layout.Feed].Sites, r.site.name)
	return label.Kind == lead.Piece && (own < 0 || !layout.Own(own).Contains(label.Cover))
}

func (w *world) delivered(r *run, to *node) {
	label := r.Product.Label
	layout := w.audit.layouts[label.Of]
	if layout.Open != 0 && label.Cover>>len(layout.Bands) != 0 {
		w.reach("a head arrived before all was mapped")
		w.storm.moment(pick(w, pick(w, []*site{r.site, to.site}).nodes), "head")
	}
	if layout.Open != 0 && label.Cover&piece.Whole(len(layout.Bands)) != 0 {
		w.reach("a share arrived before another was mapped")
	}
	if w.relays(r) {
		w.reach("a piece was relayed")
		w.storm.moment(r.node, "relay")
	}
	w.storm.moment(to, "arrival")
}

// noteFound is for a parcel that its receiver had already.
func (l *link) noteFound(r *run) {
	shelved := func(h lead.Hold) bool {
		return !h.Durable && h.Owner != r.Owner && l.queryOf(h.Owner).State == ledger.Finished
	}
	for _, n := range l.to.nodes {
		if file := n.disk[r.Product.File.Hash]; file != nil && slices.ContainsFunc(file.holds, shelved) {
			l.reach("a whole was taken from the shelf")
		}
	}
}

func (w *world) notePublished(a *attempt, was ledger.Job) {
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

func describeTask(t lead.Task) string {
	label := lead.Label{}
	switch {
	case t.Product != nil:
		label = t.Product.Label
	case len(t.Outputs) > 0:
		label = t.Outputs[0]
	default:
		return fmt.Sprintf("%v of %d files for %s", t.Op, len(t.Inputs), t.Owner)
	}
	text := fmt.Sprintf("%v %v batch %d group %d%v for %s", t.Op, label.Of, label.Batch, label.Group, label.Cover, t.Owner)
	if t.To != "" {
		text += " to " + string(t.To)
	}
	return text
}

func describeOrders(o order.Orders) string {
	var b strings.Builder
	fmt.Fprintf(&b, " epoch=%d fresh=%t recall=%t rest=%v", o.Epoch, o.Fresh, o.Recall, o.Rest)
	for _, f := range o.Feeds {
		fmt.Fprintf(&b, " | feed %v of %v (%s) at %v", f.ID, f.Stage.ID, f.Stage.Title, f.Sites)
	}
	for _, l := range o.Layouts {
		fmt.Fprintf(&b, " | layout %v of feed %v, %d groups, open %v, heads %v", l.ID, l.Feed, l.Groups(), l.Open, l.Heads)
	}
	for _, s := range o.Steps {
		fmt.Fprintf(&b, " | %v/%d send=%v reduce=%t part=%v standing=%d", s.Stage, s.Group, s.Sends, s.Reduce, s.PartTo, s.Standing)
	}
	if o.Confirm != nil {
		fmt.Fprintf(&b, " | confirm round %d", o.Confirm.Round)
	}
	return b.String()
}

func describeReport(r *order.Report) string {
	var b strings.Builder
	fmt.Fprintf(&b, " epoch=%d fresh=%t %s", r.Epoch, r.Fresh, r.Failure)
	for _, p := range r.Progress {
		fmt.Fprintf(&b, " | feed %v mapped %d/%d run=%.4x sample=%t missing=%v", p.Feed, p.Mapped, p.Batches, uint16(p.Run), p.Sample != nil, p.Missing)
	}
	for _, h := range r.Holdings {
		fmt.Fprintf(&b, " | %v/%d", h.Layout, h.Group)
		for _, p := range h.Pieces {
			fmt.Fprintf(&b, " %v", p.Cover)
		}
		for _, p := range h.Parts {
			fmt.Fprintf(&b, " part(%.4v sum=%.4x kept=%t)", p.File.Hash, uint16(p.Sum), p.Kept)
		}
	}
	if r.Confirmed != nil {
		fmt.Fprintf(&b, " | confirmed %+v", *r.Confirmed)
	}
	return b.String()
}

// stuck describes the jobs that have not ended.
func (w *world) stuck() string {
	var b strings.Builder
	for _, q := range w.queries {
		if q.State.Ended() {
			continue
		}
		fmt.Fprintf(&b, "%s is %s at %s in epoch %d", q.Name, q.State, q.Driver, q.Epoch)
		if p := w.byName[q.Driver].lead.process; p != nil && p.term != nil {
			for _, e := range p.term.office.cases {
				if a := e.attempt; a != nil && a.query == q && a.driver != nil {
					fmt.Fprintf(&b, " (%s)", a.driver.Waiting())
				}
			}
		}
		b.WriteString("; ")
	}
	return b.String()
}
