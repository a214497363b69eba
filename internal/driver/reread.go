package driver

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"braid/internal/ledger"
	"braid/internal/piece"
)

// leastReread is how long a job waits for a dark site before it reads elsewhere. A lead is replaced well within it.
const leastReread = 10 * time.Second

// A rereading moves a job off a dark site whose parts of earlier outputs are all at other sites too. Where each part is
// read is fixed with the pin (rule 1), so that takes a new attempt. It is only for jobs that read nothing but outputs: those
// never change, so the new attempt has the very same input, and no loaded table can need the dark site after all.
type rereading struct {
	// readAt has the sites that the attempt reads at, if it reads only outputs.
	readAt []piece.Site
	// movingAt is when it was last seen not to be held up, and began when it was first.
	began, movingAt time.Duration
	asking          bool
}

func rereadingOf(j ledger.Job, tables []ledger.Table) (r rereading) {
	if len(j.Inputs) < len(j.Tables) {
		return r
	}
	for _, table := range tables {
		for _, h := range table.Holdings() {
			r.readAt = append(r.readAt, h.Site)
		}
	}
	return r
}

// rereadIfDue waits as long as the attempt had run, so that starting again costs at most twice what foresight would have.
func (a *attempt) rereadIfDue() {
	r, now := &a.rereading, a.term.now()
	if r.began == 0 {
		r.began = now
	}
	dark := slices.IndexFunc(r.readAt, func(site piece.Site) bool { return !a.term.Mesh.Reachable(site) })
	if !a.heldUp || dark < 0 || r.movingAt == 0 {
		r.movingAt = now
	} else if !r.asking && now-r.movingAt >= max(leastReread, r.movingAt-r.began) {
		r.asking = true
		site := r.readAt[dark]
		a.term.work.Go(func() {
			a.reread(site)
			a.term.with(func() { r.asking = false })
		})
	}
}

// reread starts the job again, if a new pin would read at no dark site.
func (a *attempt) reread(dark piece.Site) {
	tables, missing, err := a.readInput(a.ctx, a.term.Ledger.Local())
	if err != nil || missing != "" || slices.ContainsFunc(rereadingOf(a.record, tables).readAt, func(site piece.Site) bool { return !a.term.Mesh.Reachable(site) }) {
		return
	}
	slog.Info("job starts again, to read other copies of its input", "job", a.record.ID, "dark", dark)
	warning := fmt.Sprintf("job %s started again, to read its input at other sites than %s, which was dark", a.record.ID, dark)
	if _, err := a.term.Ledger.StartOver(a.ctx, a.record.Attempt, a.record.Epoch, warning); err != nil && a.ctx.Err() == nil {
		slog.Warn("start a job again", "job", a.record.ID, "err", err)
	}
}
