package mesh

import (
	"context"
	"slices"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
)

const (
	followService = "mesh.follow"
	linkService   = "mesh.link"
	// newsGap gathers a burst of changes, such as a site starting, into few messages.
	newsGap = 50 * time.Millisecond
)

// news is what has changed since the last message on a stream. Members never cross a link.
type news struct {
	Notices []notice `cbor:"1,keyasint,omitempty"`
	// Members is the roster's changes from a lead, and a follower's own entry from a follower.
	Members []Member `cbor:"2,keyasint,omitempty"`
	Term    uint64   `cbor:"3,keyasint,omitempty"`
	// StatusChanges are few and rare, so all are sent when any changes.
	StatusChanges []StatusChange `cbor:"4,keyasint,omitempty"`
	// Sites are all sent when any is new. A site whose nodes have all been removed has no notice to be known by.
	Sites []piece.Site `cbor:"5,keyasint,omitempty"`
}

// A gossip is one end of a stream over which two nodes keep each other up to date.
type gossip struct {
	mesh   *Mesh
	stream *Stream[news, news]
	// leading is set at a lead's end of a follower's stream, following at the other.
	leading   *leadership
	following bool

	// What the peer has. The view's lock guards these.
	notices                  map[piece.Site]version
	edits, statusChangeEdits uint64
	self                     Member
	sites                    []piece.Site
}

// run returns when the stream breaks or the context ends.
func (g *gossip) run(ctx context.Context) {
	defer g.stream.Close()
	defer context.AfterFunc(ctx, g.stream.Close)()
	g.notices = map[piece.Site]version{}
	go g.tellAll()
	for {
		heard, err := g.stream.Recv()
		if err != nil {
			g.mesh.noteRefusal(g.stream.Peer(), err)
			return
		}
		g.absorb(heard)
		if g.leading != nil && len(heard.Members) == 1 {
			g.leading.update(heard.Members[0], g.stream)
		}
	}
}

func (g *gossip) tellAll() {
	for {
		changed := g.mesh.Changed()
		if fresh := g.compose(); len(fresh.Notices)+len(fresh.Members)+len(fresh.StatusChanges)+len(fresh.Sites) > 0 {
			g.stream.Send(fresh)
			ctxtime.Sleep(g.stream.ended, newsGap)
		}
		select {
		case <-changed:
		case <-g.stream.Done():
			return
		}
	}
}

func (g *gossip) compose() news {
	v := g.mesh.view
	v.mu.Lock()
	defer v.mu.Unlock()
	var fresh news
	for site, n := range v.notices {
		if n.Version.after(g.notices[site]) {
			g.notices[site] = n.Version
			fresh.Notices = append(fresh.Notices, n)
		}
	}
	if g.statusChangeEdits != v.statusChangeEdits {
		fresh.StatusChanges, g.statusChangeEdits = v.allStatusChanges(), v.statusChangeEdits
	}
	if sites := v.sites(); !slices.Equal(sites, g.sites) {
		fresh.Sites, g.sites = sites, sites
	}
	if g.following && g.self != v.self {
		fresh.Members, g.self = []Member{v.self}, v.self
	}
	if g.leading != nil && g.edits != v.edits {
		for _, entry := range v.roster {
			if entry.edit > g.edits {
				fresh.Members = append(fresh.Members, entry.Member)
			}
		}
		fresh.Term, g.edits = v.term, v.edits
	}
	return fresh
}

func (g *gossip) absorb(heard news) {
	v := g.mesh.view
	v.mu.Lock()
	defer v.mu.Unlock()
	v.putStatusChanges(heard.StatusChanges)
	for _, n := range heard.Notices {
		if n.Version.after(g.notices[n.site()]) {
			g.notices[n.site()] = n.Version
		}
		v.putNotice(n)
	}
	v.putSites(heard.Sites)
	if !g.following || len(heard.Members) == 0 {
		return
	}
	for _, member := range heard.Members {
		v.putMember(member)
	}
	v.term = heard.Term
	if v.lead != g.stream.Peer() {
		v.lead = g.stream.Peer()
		v.signal()
	}
}

// follow keeps a stream to the lead until it breaks.
func (m *Mesh) follow(lead piece.Node) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(m.ctx, missLimit*m.asker.patience())
	defer cancel()
	if s, err := OpenStream[news, news](ctx, m, lead, followService); err == nil {
		m.following.Store(s)
		m.view.mu.Lock()
		self := m.view.self
		m.view.mu.Unlock()
		s.Send(news{Members: []Member{self}})
		(&gossip{mesh: m, stream: s, following: true, self: self}).run(m.ctx)
		m.log.Debug("lost the lead", "lead", lead, "err", context.Cause(s.ended))
	}
	ctxtime.Sleep(m.ctx, askAgain-time.Since(began)) // a lead that turns this node away must not make it spin
}

func (m *Mesh) serveFollower(s *Stream[news, news]) {
	hello, err := s.Recv()
	r := m.currentLeadership()
	if err != nil || r == nil || len(hello.Members) != 1 {
		return
	}
	member := hello.Members[0]
	if member.Node != s.Peer() || member.Node.Site() != m.Self().Site() {
		return
	}
	r.attach(member, s)
	defer r.detach(s)
	(&gossip{mesh: m, stream: s, leading: r}).run(r.ctx)
}

// serveLink talks to another site's lead. Any node can, since it has its own lead's news.
func (m *Mesh) serveLink(s *Stream[news, news]) {
	(&gossip{mesh: m, stream: s}).run(m.ctx)
}
