package sim

import (
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/decide/replica"
)

// A node's process may die; its disk stays.
type node struct {
	*world
	name     piece.Node
	number   int
	site     *site
	slots    int
	machine  *machine
	worked   time.Duration
	sessions uint64 // with leads, so far
	disk     disk
	notebook
	size    int64    // of the disk, in bytes; 0 for no limit
	process *process // nil while it is down

	// These count the faults that are on it.
	killed, paused, isolated, slow, full, draining int

	deadForGood bool
}

// keeps reports whether a good copy is synced for the owner.
func (n *node) keeps(owner piece.Owner, hash piece.Hash) bool {
	s := n.disk[hash]
	return s != nil && !s.corrupt && s.find(owner) >= 0 && s.holds[s.find(owner)].Durable
}

func (s *site) keepers(owner piece.Owner, hash piece.Hash) (count int) {
	for _, n := range s.nodes {
		if n.keeps(owner, hash) {
			count++
		}
	}
	return count
}

// space is what the node says of its disk.
func (n *node) space() *lead.Disk {
	const boundless = 1 << 50
	d := &lead.Disk{Free: boundless, Size: boundless}
	switch {
	case n.full > 0:
		d.Free = 0
	case n.crowded:
		d.Free = 1 << 20
	case n.size > 0:
		d.Free, d.Size = max(0, n.size-n.disk.used()), n.size
	}
	return d
}

// hasRoom reports whether the node can store a file.
func (n *node) hasRoom(file piece.File) bool {
	return n.full == 0 && (n.size == 0 || n.disk[file.Hash] != nil || n.disk.used()+file.Size <= n.size)
}

func (n *node) running() bool { return n.process != nil && n.paused == 0 }
func (n *node) inTouch() bool { return n.running() && n.isolated == 0 }

func (n *node) hold(owner piece.Owner, file piece.File, durable bool) {
	if !n.verify(file.Hash) {
		n.disk[file.Hash] = &stored{File: file}
	}
	s, hold := n.disk[file.Hash], lead.Hold{Owner: owner, File: file, Durable: durable}
	switch i := s.find(owner); {
	case i < 0:
		s.holds = append(s.holds, hold)
	case durable && !s.holds[i].Durable:
		s.holds[i] = hold
	default:
		return
	}
	n.process.note(hold)
}

// verify reads a file, and drops it if it has gone bad.
func (n *node) verify(hash piece.Hash) bool {
	s := n.disk[hash]
	if s != nil && s.corrupt {
		n.reach("a corrupt file was found")
		delete(n.disk, hash)
		for _, h := range s.holds {
			n.process.note(h)
		}
	}
	return s != nil && !s.corrupt
}

// A process is one life of a node, and its worker.
type process struct {
	*node
	dead   bool
	parked []func() // what came due while it was paused

	memo      map[piece.ID]piece.File // by recipe
	synced    replica.Inventory
	questions []replica.Question
	changed   []lead.Hold
	news      lead.News
	telling   bool
	toldDisk  lead.Disk

	restartedUntil time.Duration

	shift *shift
	term  *leadership
}

// A shift is a worker's time on one stream to a lead.
type shift struct {
	*end
	lead    *leadership
	session uint64
	since   time.Duration
	runs    map[uint64]*run
	carries map[piece.Site]int // how many carriers each of its links has
	// These are the tasks that hold a slot, and those that wait for one.
	slotted, queue []*run
}

func (n *node) start() {
	n.process = &process{node: n, memo: map[piece.ID]piece.File{}}
	n.process.recoverWork()
	for _, file := range n.disk.sorted() {
		for _, h := range file.holds {
			n.process.note(h)
		}
	}
}

// stop kills the process. Only a kill that leaves the machine up closes streams, and spares all that is unsynced.
func (n *node) stop(closing bool) {
	p := n.process
	if p == nil {
		return
	}
	for _, e := range n.ends {
		if e.process == p && closing {
			e.send(e.peer.close)
		}
	}
	if p.dead, n.process = true, nil; !closing {
		n.cutPower()
	}
}

func (p *process) runs() bool { return !p.dead && p.paused == 0 }

// after is a timer that dies with the process, and waits while it is paused.
func (p *process) after(d time.Duration, do func()) {
	p.world.after(d, func() {
		if p.runs() {
			do()
		} else if !p.dead {
			p.parked = append(p.parked, do)
		}
	})
}

func (p *process) wake() {
	for _, do := range p.parked {
		p.after(0, do)
	}
	p.parked = nil
}

// keepUp follows the election.
func (p *process) keepUp() {
	to := p.leadOf(p.site)
	switch leads := to == p.node; {
	case leads && p.term == nil:
		p.term = newTerm(p)
	case !leads && p.term != nil && p.chance(50): // it may be a while in noticing
		p.term.finish()
	}
	if p.shift != nil && p.shift.lead.node != to {
		p.shift.close()
	}
	if p.shift == nil && to.running() && to.process.term != nil && joined(p.node, to) {
		p.serve(to.process.term)
	}
	if p.shift != nil && *p.space() != p.toldDisk {
		p.tell()
	}
	if p.term != nil {
		p.term.keepUp()
	}
}

func (p *process) serve(t *leadership) {
	near, far := p.dial(p, t.process)
	p.sessions++
	s := &shift{end: near, lead: t, session: p.sessions, since: p.now, runs: map[uint64]*run{}, carries: map[piece.Site]int{}}
	near.broke = func() {
		p.shift = nil
		for _, id := range slices.Sorted(maps.Keys(s.runs)) {
			if s.runs[id].suspended {
				p.reach("a node lost its lead with a task paused")
			}
			s.runs[id].cancel()
		}
	}
	t.acceptNode(far, s)
	p.shift, p.changed, p.questions = s, nil, nil
	p.news = lead.News{
		Slots: p.slots, Session: s.session, Recipes: slices.Collect(maps.Keys(p.memo)),
		Products: p.labels.inOrder(), Memos: p.memos(), Restarted: p.now < p.restartedUntil,
	}
	for _, file := range p.disk.sorted() {
		for _, h := range file.holds {
			if !h.Durable || p.labels[h.Owner] != nil {
				p.changed = append(p.changed, h)
			}
		}
	}
	p.tell()
}

// note records that a hold came or went.
func (p *process) note(h lead.Hold) {
	if p == nil {
		return
	}
	if now, held := p.disk.hold(h.Owner, h.File.Hash); held && now.Durable {
		p.synced.Add(h.Owner, h.File)
	} else {
		p.synced.Remove(h.Owner, h.File.Hash)
	}
	if p.shift != nil {
		p.changed = append(p.changed, h)
		p.tell()
	}
}

func (p *process) announce(product lead.Product) {
	p.witness.announced(product)
	p.labels.add(product, p.now)
	p.news.Products = append(p.news.Products, product)
	p.tell()
}

// tell sends the lead all news, a moment from now.
func (p *process) tell() {
	if p.telling {
		return
	}
	p.telling = true
	p.after(0, func() {
		news, s := p.news, p.shift
		p.toldDisk = *p.space()
		news.Disk = new(p.toldDisk)
		news.Disk.Synced = p.synced.Bytes()
		for _, h := range p.changed {
			now, held := p.disk.hold(h.Owner, h.File.Hash)
			if held {
				news.Gained = append(news.Gained, now)
			}
			if !held || h.Durable && !now.Durable {
				news.Dropped = append(news.Dropped, h)
			}
		}
		for _, q := range p.questions {
			news.Answers = append(news.Answers, p.synced.Answer(q))
		}
		p.telling, p.news, p.changed, p.questions = false, lead.News{}, nil, nil
		if s != nil {
			s.send(func() { s.lead.hear(s, news) })
		}
	})
}

func (s *shift) obey(d lead.Directive) {
	for _, to := range slices.Sorted(maps.Keys(d.Carry)) {
		s.carries[to] = d.Carry[to].Of
		s.site.links[s.byName[to].number].remeasure()
	}
	for _, id := range d.Pause {
		if r := s.runs[id]; r != nil {
			r.suspend()
		}
	}
	for _, id := range d.Resume {
		if r := s.runs[id]; r != nil {
			r.resume()
		}
	}
	for _, task := range d.Start {
		s.begin(task)
	}
	for _, id := range d.Cancel {
		if r := s.runs[id]; r != nil {
			r.cancel()
		}
	}
	if len(d.Questions) > 0 {
		s.questions = append(s.questions, d.Questions...)
		s.tell()
	}
	for _, m := range d.Save {
		s.saved[m.Attempt] = m
	}
	for _, r := range d.Release {
		s.release(r)
	}
	if len(d.Discard) > 0 {
		s.discard(d.Discard)
	}
}

func (p *process) discard(holds []lead.Hold) {
	for _, h := range holds {
		p.labels.discard(h)
		p.checkDiscard(p.node, h)
		p.reach("a spent file was discarded")
		p.drop(h)
	}
}

// drop ends a hold, if it is still just so.
func (p *process) drop(h lead.Hold) {
	if file := p.disk[h.File.Hash]; file != nil && slices.Contains(file.holds, h) {
		if file.holds = slices.DeleteFunc(file.holds, func(other lead.Hold) bool { return other == h }); len(file.holds) == 0 {
			delete(p.disk, h.File.Hash)
		}
		p.note(h)
	}
}

func (p *process) release(r lead.Release) {
	delete(p.labels, r.Owner)
	delete(p.saved, r.Owner)
	for _, h := range r.Holds {
		if file := p.disk[h.File.Hash]; file != nil && slices.Contains(file.holds, h) {
			p.checkRelease(p.node, h)
			p.drop(h)
		}
	}
}

// measured tells the lead of a link that this node carries.
func (p *process) measured(to piece.Site, link order.Link) {
	if p.shift == nil || p.shift.carries[to] == 0 {
		return
	}
	if p.news.Links == nil {
		p.news.Links = map[piece.Site]order.Link{}
	}
	if of := int64(p.shift.carries[to]); of > 1 { // the link has one queue here, so each sees an equal share
		link.Rate, link.Flow, link.Begun = link.Rate/of, link.Flow/of, link.Begun/of
	}
	p.news.Links[to] = link
	p.tell()
}
