package driver

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/order"
	"braid/internal/mesh"
)

const (
	redialAfter = 200 * time.Millisecond
	// congestedFrom is the backlog at which a line takes no more jobs. A fast link sends it between two ticks.
	congestedFrom = 4 << 20
)

// A line is the one stream to a site's lead, which all jobs share.
type line struct {
	hangUp context.CancelFunc // for good
	to     piece.Node         // being dialled, or connected
	redial context.CancelFunc
	stream *mesh.Stream[order.Orders, order.Update] // nil unless connected
}

// connect keeps a line to the present lead of every site.
func (t *term) connect() (changed <-chan struct{}) {
	changed = t.Mesh.Changed()
	// In this order, since a job that still counted on a site which the rules already bar could be failed for it.
	rules, sites := t.Mesh.Rules(), t.Mesh.Sites()
	serving := slices.DeleteFunc(slices.Clone(sites), t.isLeaving)
	t.with(func() {
		t.atlas.Rules = rules
		if len(t.lines) == 1 && len(sites) > 1 || slices.ContainsFunc(serving, func(s piece.Site) bool { return !slices.Contains(t.serving, s) }) {
			t.startOver()
		}
		t.serving = serving
		for site, l := range t.lines {
			if !slices.Contains(sites, site) {
				t.startOver()
				l.hangUp()
				delete(t.lines, site)
				t.atlas.Remove(site)
			} else if to, _ := t.Mesh.Lead(site); to != l.to && l.redial != nil {
				l.redial()
			}
		}
		for _, site := range sites {
			if t.lines[site] == nil {
				ctx, cancel := context.WithCancel(t.ctx)
				l := &line{hangUp: cancel}
				t.lines[site] = l
				t.atlas.Add(site, t.now())
				t.work.Go(func() { t.hold(ctx, site, l) })
			}
		}
	})
	return changed
}

// noteCongestion tells the deciders which lines have no room for another job's orders.
func (t *term) noteCongestion() {
	for site, l := range t.lines {
		t.atlas.SetCongested(site, l.stream != nil && l.stream.Backlog() >= congestedFrom)
	}
}

func (t *term) hold(ctx context.Context, site piece.Site, l *line) {
	for ctx.Err() == nil {
		call, cancel := context.WithCancel(ctx)
		t.mu.Lock()
		to, known := t.Mesh.Lead(site)
		l.to, l.redial = to, cancel
		t.mu.Unlock()
		if known {
			t.call(call, site, l, to)
		}
		cancel()
		ctxtime.Sleep(ctx, redialAfter)
	}
}

func (t *term) call(ctx context.Context, site piece.Site, l *line, to piece.Node) {
	opening, cancel := context.WithTimeout(ctx, 5*time.Second)
	stream, err := mesh.OpenStream[order.Orders, order.Update](opening, t.Mesh, to, order.Service)
	if cancel(); err != nil {
		return
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	for err == nil {
		var update order.Update
		update, err = stream.Recv()
		t.with(func() {
			switch {
			case t.lines[site] != l:
			case err == nil:
				t.hear(site, l, stream, update)
			case l.stream != nil:
				slog.Info("lost a site's lead", "lead", to, "err", err)
				l.stream = nil
				t.atlas.Disconnected(site, t.now())
			}
		})
	}
}

func (t *term) hear(site piece.Site, l *line, stream *mesh.Stream[order.Orders, order.Update], update order.Update) {
	// A node that does not lead hangs up without a word, so only a word counts.
	if l.stream == nil {
		l.stream = stream
		t.atlas.Connected(site)
	}
	if update.Bulletin != nil {
		t.atlas.Heard(site, *update.Bulletin, t.now())
	}
	if r := update.Report; r != nil {
		if a := t.running[r.Attempt]; a != nil {
			a.use(func(d *job.Driver) { d.Reported(site, *r) })
			a.stirred = true
		}
	}
}
