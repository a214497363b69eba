package sim

import (
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/lead/explain"
	"braid/internal/decide/lead/schedule"
	"braid/internal/decide/order"
	"braid/internal/decide/replica"
	"braid/internal/ledger"
)

// These are package site's times.
const (
	settleFor  = 1500 * time.Millisecond
	sweepEvery = 2 * time.Second
	postEvery  = 400 * time.Millisecond
)

// These are what a lead spends on each file that a node names, in which time it decides nothing (BenchmarkTakeOver).
const (
	costOfCataloguing = time.Microsecond
	costOfAuditing    = 400 * time.Nanosecond
)

// costOfListing is what it takes to read one split from its load's list: 1.1 s for 722,000 in `braid lab ninetieth`. The lead decides meanwhile.
const costOfListing = 1500 * time.Nanosecond

// A leadership is one term as a site's lead. It stands for site.LeadService.
type leadership struct {
	*process
	began   time.Duration
	over    bool
	settled bool
	kicked  bool
	decider *lead.Lead
	office  *office

	workers  map[piece.Node]*shift
	drivers  []*line // by site number
	posted   order.Bulletin
	postedAt time.Duration

	unjudged  map[piece.Owner]bool
	survivors map[uint64]map[*node]time.Duration // by Trim, and when each confirmed
	busyUntil time.Duration
}

func copies(owner piece.Owner) int {
	if owner == loads {
		return 3
	}
	return 2
}

func newTerm(p *process) *leadership {
	var scheduler lead.Scheduler = schedule.New()
	if p.wildScheduler != nil {
		scheduler = p.wildScheduler()
	}
	t := &leadership{
		process: p, began: p.now, decider: lead.New(lead.Config{Site: p.site.name, Copies: copies, Scheduler: scheduler, Stalls: explain.Stalls}),
		workers: map[piece.Node]*shift{}, drivers: make([]*line, len(p.sites)), unjudged: map[piece.Owner]bool{},
		survivors: map[uint64]map[*node]time.Duration{},
	}
	if p.grace > 0 {
		t.decider.Replicas.SetGrace(p.grace)
	}
	p.say("%s leads", p.name)
	if slices.ContainsFunc(p.site.nodes, func(n *node) bool { return n.process != nil && n.process.term != nil }) {
		p.reach("a site had two leads")
	}
	t.office = newOffice(t)
	t.every(p.pace.tick, t.decide)
	t.every(sweepEvery, t.sweep)
	return t
}

func (t *leadership) clock() time.Duration { return t.now - t.began }

// after is a timer that ends with the term.
func (t *leadership) after(d time.Duration, do func()) {
	t.process.after(d, func() {
		if !t.over {
			do()
		}
	})
}

func (t *leadership) every(d time.Duration, do func()) {
	t.after(d, func() {
		do()
		t.every(d, do)
	})
}

func (t *leadership) finish() {
	t.say("%s steps down", t.name)
	for _, e := range t.ends {
		if e.process == t.process && (t.shift == nil || e != t.shift.end) {
			e.close()
		}
	}
	t.over, t.process.term = true, nil
}

func (t *leadership) keepUp() {
	var roster, gateways, draining []piece.Node
	var sites []piece.Site
	for _, n := range t.site.nodes {
		if roster = append(roster, n.name); len(gateways) < 3 && t.workers[n.name] != nil {
			gateways = append(gateways, n.name)
		}
		if n.draining > 0 {
			draining = append(draining, n.name)
		}
	}
	for _, s := range t.sites {
		sites = append(sites, s.name)
	}
	t.decider.Members(roster, gateways, sites)
	t.decider.Drain(draining)
	t.settled = t.settled || t.clock() > settleFor || t.decider.View().Nodes().Len() == len(roster)
	t.office.connect()
}

// kick has the decider look at what it has just been told.
func (t *leadership) kick() {
	if !t.kicked {
		t.kicked = true
		t.after(max(t.pace.rest, t.busyUntil-t.now), func() {
			t.kicked = false
			t.decide()
		})
	}
}

func (t *leadership) decide() {
	if !t.settled || t.now < t.busyUntil {
		return
	}
	decisions := t.decider.Decide(t.clock())
	t.witness.overhear(&decisions)
	for _, why := range decisions.Refusals {
		if t.reach("refused to " + why); t.wildScheduler == nil {
			t.violate("%s refused its scheduler's proposal to %s", t.name, why)
		}
	}
	for _, d := range decisions.Directives {
		s := t.workers[d.Node]
		for _, task := range d.Start {
			if task.Op == lead.Trim {
				t.noteSurvivors(task)
			}
		}
		t.receive(&d)
		s.peer.send(func() { s.obey(d) })
	}
	for _, r := range decisions.Reports {
		if l := t.drivers[t.byName[r.To].number]; l != nil {
			l.peer.send(func() { l.hear(order.Update{Report: &r.Report}) })
		}
	}
	for _, r := range decisions.Resolve {
		t.after(t.between(0, 20*time.Millisecond)+costOfListing*time.Duration(t.splitsOf(r)), func() { t.resolve(r) })
	}
	for _, found := range decisions.Found.Owners {
		if found.Unjudged {
			t.unjudged[found.Owner] = true
		}
	}
	t.post()
}

func (t *leadership) post() {
	if t.now-t.postedAt < postEvery {
		return
	}
	now, was := explain.Bulletin(t.decider.View()), t.posted
	now.Loads = t.office.loads
	if now.Slots == was.Slots && now.Full == was.Full && now.Queue == was.Queue && maps.Equal(now.Links, was.Links) && (len(now.Loads)+len(was.Loads) == 0 || t.now-t.postedAt < time.Second) {
		return
	}
	t.posted, t.postedAt = now, t.now
	for _, l := range t.drivers {
		if l != nil {
			l.peer.send(func() { l.hear(order.Update{Bulletin: &now}) })
		}
	}
}

func (t *leadership) splitsOf(r lead.Resolve) (count int) {
	for _, side := range r.Feed.Stage.Sides {
		if side.Scan != nil {
			count += len(t.tables[side.Scan.Table].pinned(r.Feed.Versions[side.Scan.Table], t.site))
		}
	}
	return count
}

func (t *leadership) resolve(r lead.Resolve) {
	splits, sliced := make([][]piece.Split, len(r.Feed.Stage.Sides)), t.lookUpSlices(&r)
	for i, side := range r.Feed.Stage.Sides {
		if side.Scan != nil {
			if r.Feed.MakesSlice {
				sliced[i] = t.queryOf(r.Attempt).makes.Units
			}
			for _, s := range t.tables[side.Scan.Table].pinned(r.Feed.Versions[side.Scan.Table], t.site) {
				if r.Feed.MakesSlice == (len(sliced[i]) > 0 && slices.Contains(sliced[i], s.unit())) {
					splits[i] = append(splits[i], piece.Split{File: s.File, Rows: s.rows, Home: s.home, Owner: loads})
				}
			}
			splits[i] = t.kernel.prune(r.Feed.Stage, i, t.site, splits[i])
		}
	}
	t.decider.Resolved(r, splits, nil)
	t.kick()
}

func (t *leadership) acceptNode(e *end, s *shift) {
	if old := t.workers[s.name]; old != nil {
		old.peer.close()
	}
	t.workers[s.name] = s
	e.broke = func() {
		if t.workers[s.name] == s {
			delete(t.workers, s.name)
			t.decider.Left(s.name)
			t.kick()
		}
	}
}

func (t *leadership) hear(s *shift, news lead.News) {
	t.receive(&news)
	t.decider.Heard(s.name, news)
	for _, a := range news.Answers {
		cost := costOfAuditing
		if a.Purpose == replica.Lookup {
			cost = costOfCataloguing
		}
		t.busyUntil = max(t.busyUntil, t.now) + cost*time.Duration(a.Count())
	}
	t.kick()
}

func (t *leadership) acceptDriver(e *end, l *line) {
	from := l.site.number
	if old := t.drivers[from]; old != nil {
		old.peer.close()
	}
	t.drivers[from] = l
	e.broke = func() { t.drivers[from] = nil }
	bulletin := explain.Bulletin(t.decider.View())
	e.send(func() { l.hear(order.Update{Bulletin: &bulletin}) })
}

// sweep goes on asking about an unjudged owner that lives, which stands for following the ledger.
func (t *leadership) sweep() {
	owners := slices.AppendSeq(t.decider.Owners(), maps.Keys(t.unjudged))
	for i := 0; t.tidying && i < len(t.queries); i++ {
		owners = append(owners, t.queries[i].Attempt)
	}
	for _, s := range t.slices {
		if s.dropped {
			owners = append(owners, s.Attempt)
		}
	}
	slices.Sort(owners)
	for _, owner := range slices.Compact(owners) {
		t.judge(owner)
	}
}

func (t *leadership) judge(owner piece.Owner) {
	if fate := t.fate(owner, t.site.applied); fate.Life > ledger.Alive {
		if fate.Life == ledger.Dead || t.tidying {
			t.decider.Unshelve(owner)
		}
		t.decider.Release(owner, fate.Keeps)
		delete(t.unjudged, owner)
		t.kick()
	}
}
