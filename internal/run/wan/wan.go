// Package wan carries files over the direct links between sites, and keeps those
// links full without letting their queues grow.
//
// Every node has a Carrier, which receives from anyone, and sends on the links
// that it is told to use. A link in use has one session with one gateway of the
// other site: a control connection, and several lanes. Parcels are cut into
// small numbered batches, which take whichever lane has room and are put back in
// order at the far end. So the choice of what goes next is made every few
// milliseconds, and nothing waits for an answer unless it asked a question. A
// batch that is late is sent again by another lane.
//
// The pacer decides when a batch may go, from the one-way delay of pings on the
// control connection. It also learns the link's rate, which under a shared uplink
// is the link's present share of it.
package wan

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"braid/internal/base/piece"
	"braid/internal/mesh"
	"braid/internal/storage/store"
)

const service = "wan"

var (
	// ErrDown says that no gateway of the other site can be reached directly.
	ErrDown   = errors.New("the direct link is down")
	errClosed = errors.New("the carrier is closed")
)

// A Parcel is a file on its way to be held at another site.
type Parcel struct {
	store.Hold
	To piece.Site
	// A link sends the highest priority first, and shares itself equally between the users
	// who have parcels of that priority. A user's go in the order of Rank, then Seq. An
	// owner's latest Rank.Work holds for all its parcels.
	Rank piece.Rank
	Seq  int64
	// Urgent puts a small file before its user's others, because the receiver's links wait for it.
	Urgent bool
	// Label is passed to the receiver as it is.
	Label []byte
	// About is for the debug log.
	About string
	// Again says that the file may be there already, and is worth a round trip to ask.
	Again bool
	// Carried, if it is set, counts the bytes that are put on the link.
	Carried *atomic.Int64
}

// LinkStats is what one carrier knows of one outgoing link.
type LinkStats struct {
	Rate    float64       // bytes a second that the link gives braid; 0 if unknown
	AtLeast bool          // it has not been filled, and may give far more
	Age     time.Duration // since Rate was last measured
	RTT     time.Duration // without queues

	Flow float64 // bytes a second arriving just now
	Full bool    // Flow is all that the link gives

	Queued    int64 // bytes of parcels that have yet to be sent
	Begun     int64 // bytes of unfinished parcels that have been sent
	Delivered int64 // bytes that have arrived, probes included
	Down      bool  // cut in either direction, or no gateway answers
	Carriers  int   // how many nodes share the link, of which all the rest speaks only for this one

	Held Holdups `cbor:"-"` // for this node's log only
}

// A Carrier is one node's end of the wide-area links. It is safe for concurrent use.
type Carrier struct {
	depot  *depot
	mesh   *mesh.Mesh
	store  *store.Store
	ctx    context.Context
	cancel context.CancelFunc
	wg     sync.WaitGroup
	filler atomic.Int64

	mu     sync.Mutex
	links  map[piece.Site]*link
	caps   map[piece.Site]float64
	shares map[piece.Site]share
}

// New starts to receive. It calls arrived, concurrently, for each parcel that
// is verified and held here, before the sender learns of it. A broken connection
// can make a parcel arrive twice. When a sender asks whether a file is here, find
// may first bring it from nearby.
func New(m *mesh.Mesh, s *store.Store, arrived func(Parcel), find func(context.Context, store.Hold)) *Carrier {
	c := &Carrier{mesh: m, store: s, links: map[piece.Site]*link{}, caps: map[piece.Site]float64{}, shares: map[piece.Site]share{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	d := newDepot(m.Self().Site(), s, arrived, func(h store.Hold) { find(c.ctx, h) })
	c.depot = d
	r, listener := newReceiver(d), m.Listen(service)
	c.wg.Go(func() { r.serve(c.ctx, listener) })
	return c
}

// TakeRefused lists the owners whose parcels this node has had no space for, since it was last asked.
func (c *Carrier) TakeRefused() []piece.Owner {
	c.depot.mu.Lock()
	defer c.depot.mu.Unlock()
	defer clear(c.depot.refused)
	return slices.Collect(maps.Keys(c.depot.refused))
}

// Close fails what is being sent, and returns once nothing more can arrive.
func (c *Carrier) Close() {
	c.mu.Lock()
	c.cancel()
	c.mu.Unlock()
	c.wg.Wait()
}

// Send carries a file of the local store to a gateway of the parcel's site, and
// returns once it is held there. It outlasts broken connections and dead
// gateways, but not a link that is down. Ending the context withdraws the
// parcel; sending the file again soon resumes where it stopped.
//
// Errors wrap ErrDown, store.ErrFull (there) or store.ErrMissing or ErrCorrupt (here).
func (c *Carrier) Send(ctx context.Context, p Parcel) error {
	err := c.send(ctx, p)
	if errors.Is(err, errSpoiled) {
		err = c.send(ctx, p) // verifies the local copy again
	}
	if err != nil {
		return fmt.Errorf("send %v to %s: %w", p.Hash, p.To, err)
	}
	return nil
}

func (c *Carrier) send(ctx context.Context, p Parcel) error {
	if err := checkParcel(p); err != nil {
		return err
	}
	file, err := c.store.Open(p.Hash)
	if err != nil {
		return err
	}
	defer file.Close()
	t, l := newTransfer(p, file), c.link(p.To)
	if !l.do(func() { l.add(t) }) {
		return errClosed
	}
	defer func() { slog.Debug("parcel", "to", p.To, "about", p.About, "size", p.Size, "sent", t.sent.Load()) }()
	select {
	case err := <-t.result:
		return err
	case <-c.ctx.Done():
		return errClosed
	case <-ctx.Done():
		l.do(func() { l.queue.withdraw(t) })
		return ctx.Err()
	}
}

// Share says how many nodes carry a link together, and gives this one its number from 0. Each takes its own gateway at the far
// end, and its share of the link's cap. It also connects the link ahead of its first parcel, and keeps Down and RTT up to date
// from then on, for about 3 kbit/s. Send, Probe and Seed connect it too.
func (c *Carrier) Share(to piece.Site, number, of int) {
	c.mu.Lock()
	c.shares[to] = share{number, of}
	c.mu.Unlock()
	c.link(to)
	c.refit(to)
}

type share struct{ number, of int }

// fitting returns a function that gives a link its present cap and share. It is called with the lock held.
func (c *Carrier) fitting(l *link) func() {
	limit, s := c.caps[l.dialer.to], c.shares[l.dialer.to]
	return func() {
		l.carriers, l.pacer.least = max(s.of, 1), 0
		l.pacer.limit, l.dialer.offset = limit/float64(l.carriers), max(s.number, 0)
	}
}

func (c *Carrier) refit(to piece.Site) {
	c.mu.Lock()
	l := c.links[to]
	if l == nil {
		c.mu.Unlock()
		return
	}
	fit := c.fitting(l)
	c.mu.Unlock()
	l.do(fit)
}

// Probe measures a link's rate, by filling it until a queue just begins to
// form, or until it has given enough bytes a second. Parcels take the place of
// the filler. Probe does not wait.
func (c *Carrier) Probe(to piece.Site, enough float64) {
	l := c.link(to)
	l.do(func() { l.pacer.probe(l.now(), enough) })
}

// Seed hands over the rate that another carrier learned, unless this one knows better. Where several share the link, it is
// this one's share, and the pace stays above half of that. Otherwise the one that tolerates the longest queue would starve the others.
func (c *Carrier) Seed(to piece.Site, known LinkStats) {
	l := c.link(to)
	l.do(func() {
		l.pacer.seed(l.now(), known.Rate, known.Age)
		if l.carriers > 1 {
			l.pacer.least = known.Rate / 2
		}
	})
}

// Cap keeps a link's parcels under so many bytes a second. 0 lifts the cap.
func (c *Carrier) Cap(to piece.Site, rate float64) {
	c.mu.Lock()
	c.caps[to] = rate
	c.mu.Unlock()
	c.refit(to)
}

// TakeFiller returns the bytes of filler that probes have sent since it was last called.
func (c *Carrier) TakeFiller() int64 { return c.filler.Swap(0) }

// Stats describes the open links.
func (c *Carrier) Stats() map[piece.Site]LinkStats {
	c.mu.Lock()
	defer c.mu.Unlock()
	stats := make(map[piece.Site]LinkStats, len(c.links))
	for to, l := range c.links {
		stats[to] = l.stats()
	}
	return stats
}

func (c *Carrier) link(to piece.Site) *link {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.links[to] == nil {
		l := newLink(c.ctx, c.mesh, to)
		l.filler = &c.filler
		c.fitting(l)()
		if c.links[to] = l; c.ctx.Err() == nil {
			c.wg.Go(l.run)
		}
	}
	return c.links[to]
}

// BBRRemedy is for a node at which CheckBBR fails.
const BBRRemedy = "as root on that machine, or on the container's host, run `modprobe tcp_bbr`, add bbr to the sysctl " +
	"net.ipv4.tcp_allowed_congestion_control if it is not there then, and restart the node; docs/install.md says how to make that last"
