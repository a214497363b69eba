package lead

import (
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// This file is a site's part in the short way of a small stage (job/route/short.go).
//
// Such a stage's layout comes with its feed, and so names no run. The site does not wait a round trip for the names. It works on
// the runs that it expects the driver to name: that of its own map, and those of the pieces that other sites have sent.
// Rule 4 is untouched. Every label is still true, since verify checks each task against those runs. A file counts only once
// the driver has named the runs that it bears, so one that was made on a wrong guess is passed over like any other of an old run.

// expectRuns fills in the runs of a layout that names none yet, as far as the site can tell them. It comes before each list of work.
func (p planner) expectRuns() {
	st := p.stage
	if st.unnamed == nil {
		return
	}
	expected := *st.unnamed
	expected.Runs = slices.Clone(expected.Runs)
	for _, q := range p.catalog.held(p.label(Piece, 0)) {
		for share := range (q.Label.Cover & expected.Whole()).Shares() {
			if q.Label.Cover.Len() == 1 && share != st.share {
				expected.Runs[share], expected.Open = q.Label.Run, expected.Open&^q.Label.Cover
			}
		}
	}
	if st.resolved {
		p.adoptOutputs()
	}
	if run, known := st.run(); known && st.all.bytes <= expected.Ahead {
		expected.Runs[st.share], expected.Open = run, expected.Open&^piece.Share(st.share)
	}
	if expected.Open != st.layout.Open || !slices.Equal(expected.Runs, st.layout.Runs) {
		st.layout, st.unreportedAll = &expected, true
	}
}

// confirmUnasked has a small output's part read back as soon as it is kept, which spares the driver a round trip to ask for that.
func (r reporter) confirmUnasked(part piece.File) {
	if st := r.stage; st.layout.Ahead > 0 && r.attempt.confirm == nil && !slices.Contains(st.readBack, part) {
		st.readBack = append(st.readBack, part)
		r.lead.startConfirming(r.attempt, &order.Confirm{Round: order.Unasked, Files: []piece.File{part}})
	}
}
