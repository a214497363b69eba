package mesh

import (
	"context"
	"slices"
	"sync"
	"time"

	"braid/internal/base/piece"
)

// A lead listens to one node of each other site. Silence may be that node's
// failure or the link's, so it tries other nodes before it blames the link.
const (
	linkTick = 500 * time.Millisecond
	// doubtTicks and downTicks are the silences after which other nodes are
	// tried, and after which the link is called down.
	doubtTicks = 4
	downTicks  = 9
	// probeLimit lets a handshake finish over a link with a second of queue.
	probeLimit = 5 * time.Second
)

// watchLinks watches each other site, as it becomes known, until the leadership ends.
func (r *leadership) watchLinks(tasks *sync.WaitGroup) {
	watched := map[piece.Site]bool{r.mesh.Self().Site(): true}
	for {
		changed := r.mesh.Changed()
		for _, site := range r.mesh.Sites() {
			if !watched[site] {
				watched[site] = true
				w := &linkWatch{leadership: r, site: site, probes: make(chan *conn)}
				tasks.Go(w.run)
			}
		}
		select {
		case <-changed:
		case <-r.ctx.Done():
			return
		}
	}
}

type linkWatch struct {
	*leadership
	site   piece.Site
	stream *Stream[news, news] // nil while there is none
	quiet  int                 // ticks since the site was last heard
	heard  int64               // the stream's, at the last tick
	probes chan *conn          // nil for a probe that failed
	// running counts probes under way, and turn all that were started.
	running, turn int
	greeting      sync.Map // of the nodes with which a handshake is under way
}

func (w *linkWatch) run() {
	ticks := time.NewTicker(linkTick)
	defer ticks.Stop()
	if !w.mesh.LinkUp(w.site) {
		w.quiet = downTicks
	}
	for w.probe(); ; {
		var broken <-chan struct{}
		if w.stream != nil {
			broken = w.stream.Done()
		}
		select {
		case <-ticks.C:
			if w.mesh.SiteStanding(w.site) == Removed {
				return
			}
			w.tick()
		case c := <-w.probes:
			w.running--
			w.adopt(c)
		case <-broken:
			w.stream = nil
			if w.quiet > 0 {
				w.probe()
			}
		case <-w.ctx.Done():
			return
		}
	}
}

func (w *linkWatch) tick() {
	w.quiet++
	if w.stream != nil && w.stream.heard.Load() > w.heard {
		w.quiet, w.heard = 0, w.stream.heard.Load()
	}
	w.setDown(w.quiet >= downTicks)
	// Fresh probes, because TCP's own retries are too far apart to see an outage end.
	if w.quiet >= doubtTicks || w.stream == nil && w.running == 0 {
		w.probe()
	}
}

// probe dials the site's next contact, over the direct link.
func (w *linkWatch) probe() {
	v := w.mesh.view
	v.mu.Lock()
	contacts := v.contacts(w.site)
	var exit []piece.Site
	if v.self.WideAddr == "" {
		exit = []piece.Site{v.site}
	}
	var p path
	if len(contacts) > 0 {
		p = v.leadOut(v.pathThrough(exit, w.turn, contacts[w.turn%len(contacts)].Node))
	}
	v.mu.Unlock()
	if p == nil {
		return
	}
	w.turn++
	w.running++
	go func() {
		ctx, cancel := context.WithTimeout(w.ctx, probeLimit)
		defer cancel()
		c := w.shakeHands(ctx, p)
		select {
		case w.probes <- c:
		case <-w.ctx.Done():
			if c != nil {
				c.Close()
			}
		}
	}()
}

// shakeHands returns nil if the probe fails. Only one at a time gets as far as a
// handshake with any one node, since more would only slow a starved node or a full link.
func (w *linkWatch) shakeHands(ctx context.Context, p path) *conn {
	s, bytes, err := w.mesh.open(ctx, p)
	if err != nil {
		return nil
	}
	if _, busy := w.greeting.LoadOrStore(p.target(), true); busy {
		s.Close()
		return nil
	}
	defer w.greeting.Delete(p.target())
	c, err := w.mesh.greet(ctx, s, bytes, p.target(), linkService)
	if err != nil {
		w.mesh.noteRefusal(p.target(), err)
		s.Close()
	}
	return c
}

// adopt listens to a probe's node from now on, unless the present one is doing well.
func (w *linkWatch) adopt(c *conn) {
	if c == nil {
		return
	}
	if w.stream != nil && w.quiet < doubtTicks {
		c.Close()
		return
	}
	if w.stream != nil {
		w.stream.fail(errSilent)
	}
	w.stream, w.quiet, w.turn = newStream[news, news](w.mesh, c), 0, 0
	w.setDown(false)
	go (&gossip{mesh: w.mesh, stream: w.stream}).run(w.ctx)
}

func (w *linkWatch) setDown(down bool) {
	if w.mesh.LinkUp(w.site) != down {
		return
	}
	w.mesh.log.Info("a link changed", "to", w.site, "up", !down)
	w.edit(func(*view) {
		w.down = slices.DeleteFunc(w.down, func(site piece.Site) bool { return site == w.site })
		if down {
			w.down = append(w.down, w.site)
		}
	})
}
