package sim

import (
	"fmt"
	"slices"
	"time"

	"braid/internal/base/piece"
)

// These are the mesh's own times.
const (
	beat         = 250 * time.Millisecond
	nearSilence  = 2500 * time.Millisecond
	farSilence   = 5 * time.Second
	linkDownTime = 4500 * time.Millisecond
	nearDelay    = 200 * time.Microsecond
)

type site struct {
	name   piece.Site
	number int
	nodes  []*node
	links  []*link // outgoing, by site number; nil to itself
	uplink float64 // the bytes a second that its links share, each way; 0 is no limit

	lead     *node
	leadSeen time.Duration
	// rival leads some of the nodes and some of the drivers, in a split election.
	rival *node
	dark  int // faults that drop all its wide-area packets
	// island is equal for sites that can reach each other, through others if need be.
	island  int
	quorate bool // it can reach the ledger
	applied int  // how much of the ledger's log it has
}

func (w *world) addSite(name string, nodes, slots int) *site {
	s := &site{name: piece.Site(name), number: len(w.sites)}
	for i := range nodes {
		n := &node{world: w, name: piece.Node(fmt.Sprintf("%s/%d", name, i)), number: len(w.nodes), site: s, slots: slots, disk: disk{}, notebook: newNotebook()}
		s.nodes, w.nodes[n.name] = append(s.nodes, n), n
	}
	s.lead = s.nodes[0]
	w.sites, w.byName[s.name] = append(w.sites, s), s
	return s
}

// start joins all sites with links, and starts every node.
func (w *world) start(between func(a, b *site) (rate float64, rtt time.Duration)) {
	for _, s := range w.sites {
		s.links = make([]*link, len(w.sites))
		for _, t := range w.sites[:s.number] {
			rate, rtt := between(t, s)
			s.links[t.number], t.links[s.number] = newLink(w, s, t, rate, rtt), newLink(w, t, s, rate, rtt)
		}
		for _, n := range s.nodes {
			n.start()
		}
	}
	w.rewire()
	w.heartbeat()
}

func (s *site) awake() bool { return slices.ContainsFunc(s.nodes, (*node).inTouch) }

// rewire works out who can reach whom, after a fault or its end.
func (w *world) rewire() {
	voters := (len(w.sites) - 1) | 1
	for _, s := range w.sites {
		s.island = s.number
	}
	for range w.sites {
		w.eachLink(func(l *link) {
			if l.open() {
				l.to.island = min(l.to.island, l.from.island)
			}
		})
	}
	for _, s := range w.sites {
		votes := 0
		for _, voter := range w.sites[:voters] {
			if voter.island == s.island && voter.awake() {
				votes++
			}
		}
		s.quorate = 2*votes > voters
	}
	w.eachLink((*link).changed)
}

func (w *world) eachLink(visit func(*link)) {
	for _, s := range w.sites {
		for _, l := range s.links {
			if l != nil {
				visit(l)
			}
		}
	}
}

// joined reports whether packets pass between two nodes.
func joined(a, b *node) bool {
	return a == b || a.isolated == 0 && b.isolated == 0 && a.site.island == b.site.island
}

func (w *world) delay(from, to *site) time.Duration {
	if from == to {
		return nearDelay
	}
	l := from.links[to.number]
	if l.cut > 0 {
		return l.rtt // by a detour
	}
	return l.rtt / 2
}

// leadOf is the node that this one takes for a site's lead.
func (n *node) leadOf(s *site) *node {
	switch {
	case n.site == s && n.isolated > 0, n == s.lead && n.site == s:
		return n
	case s.rival != nil && (n == s.rival || n.number%2 == s.rival.number%2):
		return s.rival
	}
	return s.lead
}

// heartbeat does what the mesh's timers do: it elects, breaks silent streams,
// and dials again.
func (w *world) heartbeat() {
	w.after(beat, w.heartbeat)
	w.ends = slices.DeleteFunc(w.ends, func(e *end) bool { return e.closed || e.dead })
	for _, e := range w.ends {
		e.listen()
	}
	for _, s := range w.sites {
		if s.lead.inTouch() {
			s.leadSeen = w.now
		} else if i := slices.IndexFunc(s.nodes, (*node).inTouch); i >= 0 && w.now-s.leadSeen > nearSilence {
			s.lead = s.nodes[i]
			w.say("%s is elected", s.lead.name)
		}
		w.catchUp(s)
		for _, n := range s.nodes {
			if n.running() {
				n.process.keepUp()
			}
		}
	}
}

// An end is one end of a stream. Messages arrive in order, or the stream breaks.
type end struct {
	*process
	peer    *end
	closed  bool
	broke   func()
	inbox   []func()
	arrival time.Duration // of the latest message to it
	heard   time.Duration
}

func (w *world) dial(from, to *process) (near, far *end) {
	near, far = &end{process: from, heard: w.now}, &end{process: to, heard: w.now}
	near.peer, far.peer = far, near
	w.ends = append(w.ends, near, far)
	return near, far
}

// send has the other end do something, if the message gets there.
func (e *end) send(message func()) {
	if e.closed {
		return
	}
	to := e.peer
	delay := e.delay(e.site, to.site)
	to.arrival = max(to.arrival, e.now+delay+e.between(0, delay/4)+e.witness.lag())
	e.world.after(to.arrival-e.now, func() {
		to.inbox = append(to.inbox, message)
		to.drain()
	})
}

// receive demands that a message passes the check that a real stream makes.
func (w *world) receive(message interface{ Check() error }) {
	w.witness.overhear(message)
	if err := message.Check(); err != nil {
		w.violate("a decider's own message is refused: %v", err)
	}
}

func (e *end) drain() {
	for len(e.inbox) > 0 && !e.closed && e.runs() && joined(e.node, e.peer.node) {
		message := e.inbox[0]
		e.inbox = e.inbox[1:]
		message()
	}
}

func (e *end) close() {
	if e != nil && !e.closed {
		e.send(e.peer.close)
		e.closed = true
		e.broke()
	}
}

func (e *end) listen() {
	e.drain()
	patience := farSilence
	if e.site == e.peer.site {
		patience = nearSilence
	}
	switch {
	case !e.runs():
	case e.now-e.heard > patience:
		e.close()
	case e.peer.runs() && !e.peer.closed && joined(e.node, e.peer.node):
		e.heard = e.now
	}
}
