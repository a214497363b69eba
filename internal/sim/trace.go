package sim

import (
	"fmt"
	"strings"

	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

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
		fmt.Fprintf(&b, " | layout %v of feed %v, %d groups, open %v", l.ID, l.Feed, l.Groups(), l.Open)
	}
	for _, s := range o.Steps {
		fmt.Fprintf(&b, " | %v/%d send=%v reduce=%t part=%v via=%s pass=%s standing=%d", s.Stage, s.Group, s.Sends, s.Reduce, s.PartTo, s.Via, s.PassTo, s.Standing)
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
	if r.Shortage != nil {
		fmt.Fprintf(&b, " | short of disk: %+v", *r.Shortage)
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
