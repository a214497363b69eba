package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/order"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// publishWithin is as in package driver.
const publishWithin = 5 * time.Second

// An office drives a site's jobs. It stands for driver.Supervisor.
type office struct {
	*leadership
	atlas    *job.Atlas
	lines    []*line // by site number
	cases    []*entry
	followed int // of the ledger's log
	loads    []order.Load
	stirred  bool
}

// An entry is a job that has not ended.
type entry struct {
	record    ledger.Job
	inherited bool  // another lead of this site may have driven it
	claimed   int64 // the epoch that this office took it at
	claiming  bool
	attempt   *attempt
}

// A line is the office's stream to one site's lead.
type line struct {
	*end
	office    *office
	lead      *leadership
	connected bool
}

func newOffice(t *leadership) *office {
	o := &office{leadership: t, atlas: job.NewAtlas(), lines: make([]*line, len(t.sites))}
	o.atlas.Rules = t.rules
	for _, s := range t.sites {
		o.atlas.Add(s.name, 0)
	}
	o.follow(true)
	t.every(2*t.pace.tick, func() { o.decide(true) })
	return o
}

func (o *office) connect() {
	for i, s := range o.sites {
		to := o.leadOf(s)
		if l := o.lines[i]; l != nil && l.lead.node != to {
			l.close()
		}
		if o.lines[i] != nil || !to.running() || !joined(o.node, to) || to.process.term == nil || !to.process.term.settled {
			continue
		}
		near, far := o.dial(o.process, to.process)
		o.lines[i] = &line{end: near, office: o, lead: to.process.term}
		near.broke = func() {
			o.lines[i] = nil
			o.atlas.Disconnected(s.name, o.clock())
		}
		to.process.term.acceptDriver(far, o.lines[i])
	}
}

func (l *line) hear(u order.Update) {
	o, from := l.office, l.lead.site.name
	o.receive(&u)
	if !l.connected {
		l.connected = true
		o.atlas.Connected(from)
	}
	if u.Bulletin != nil {
		if o.trace != nil {
			o.say("%s hears %s's links: %v", o.name, from, u.Bulletin.Links)
		}
		o.atlas.Heard(from, *u.Bulletin, o.clock())
		return
	}
	for _, e := range o.cases {
		if a := e.attempt; a != nil && u.Report != nil && a.record.Attempt == u.Report.Attempt {
			o.witness.reported(a, from, u.Report)
			if o.trace != nil {
				o.say("%s hears %s on %s:%s", o.name, from, a.record.Name, describeReport(u.Report))
			}
			a.tell(func(d *job.Driver) { d.Reported(from, *u.Report) })
		}
	}
}

// follow takes what the site's voter has learned. A new office gets only each
// job's latest record.
func (o *office) follow(before bool) {
	fresh := o.log[o.followed:o.site.applied]
	o.followed = o.site.applied
	for i, j := range fresh {
		if !before || !slices.ContainsFunc(fresh[i+1:], func(later ledger.Job) bool { return later.ID == j.ID }) {
			o.recorded(j, before)
		}
	}
	if len(fresh) > 0 {
		o.stir()
	}
}

func (o *office) recorded(j ledger.Job, before bool) {
	at := slices.IndexFunc(o.cases, func(e *entry) bool { return e.record.ID == j.ID })
	if at < 0 {
		at, o.cases = len(o.cases), append(o.cases, &entry{record: j, inherited: before})
	}
	e := o.cases[at]
	if j.Epoch < e.record.Epoch {
		return
	}
	if j.Attempt != e.record.Attempt || j.State.Ended() {
		o.decider.Ended(e.record.Attempt)
		o.judge(e.record.Attempt)
	}
	if j.Epoch != e.record.Epoch || j.State.Ended() {
		e.attempt, e.inherited = nil, j.Attempt == e.record.Attempt && j.Epoch != e.claimed
	}
	if e.record = j; j.State.Ended() {
		o.cases = slices.Delete(o.cases, at, at+1)
	}
}

func (o *office) stir() {
	if !o.stirred {
		o.stirred = true
		o.after(o.pace.rest, func() {
			o.stirred = false
			o.decide(false)
		})
	}
}

func (o *office) decide(ticked bool) {
	inTouch := o.atlas.InTouch(o.clock())
	var loads []order.Load
	for _, e := range o.cases {
		switch a, mine := e.attempt, e.record.Driver == o.site.name; {
		case a != nil && a.driver != nil && (ticked || a.stirred):
			a.decide()
		case a != nil, e.claiming:
		case mine && !e.inherited:
			o.begin(e)
		case mine, ticked && o.atlas.MayTakeOver(string(e.record.ID), e.record.Data(), e.record.Driver, o.site.name, inTouch, o.clock()):
			o.claim(e)
		}
		if a := e.attempt; ticked && a != nil && a.driver != nil {
			if load, large := a.driver.Load(); large {
				loads = append(loads, load)
			}
		}
	}
	if ticked {
		o.loads = loads
	}
}

func (o *office) claim(e *entry) {
	from := e.record
	e.claiming = true
	o.change(o.queryOf(from.Attempt), func(j ledger.Job) (ledger.Job, error) { return j.Claim(from.Epoch, o.site.name) }, func(j ledger.Job, err error) {
		if err != nil {
			o.after(time.Second, func() { e.claiming = false })
			return
		}
		o.reach("a job was taken over")
		if e.claiming, e.claimed = false, j.Epoch; j.Epoch >= e.record.Epoch {
			e.record, e.inherited = j, false
		}
		o.stir()
	})
}

// An attempt is a job that an office drives.
type attempt struct {
	*office
	entry   *entry
	query   *query
	record  ledger.Job // as it was when this driver began
	pins    []tabledb.Pin
	driver  *job.Driver
	stirred bool
}

func (o *office) begin(e *entry) {
	a := &attempt{office: o, entry: e, query: o.queryOf(e.record.Attempt), record: e.record}
	e.attempt = a
	recall := e.claimed == e.record.Epoch
	if a.record.State == ledger.Running {
		a.start(a.record.Pin, recall)
		return
	}
	pin := func(j ledger.Job) (ledger.Job, error) { return j.WithPin(a.record.Attempt, a.record.Epoch, o.pins(j)) }
	a.persist(pin, func(j ledger.Job) { a.start(j.Pin, recall) })
}

// persist repeats a write until it is made or fenced.
func (a *attempt) persist(write func(ledger.Job) (ledger.Job, error), then func(ledger.Job)) {
	a.change(a.query, write, func(j ledger.Job, err error) {
		if err == nil {
			then(j)
		} else if a.entry.attempt == a && !errors.Is(err, core.ErrFenced) {
			a.persist(write, then)
		}
	})
}

func (a *attempt) start(pins []tabledb.Pin, recall bool) {
	j := a.record
	c := job.Config{
		Attempt: j.Attempt, Epoch: j.Epoch, Self: a.site.name, Atlas: a.atlas, Recall: recall, Options: job.Options{Limits: a.limits}, NewRouter: a.wildRouter,
		Allowance: piece.Allowance{Own: j.Limits},
		Holders:   map[string][]piece.Site{}, Versions: map[string]int64{}, Rank: piece.Rank{Priority: j.Priority, Seq: j.Seq, User: j.User, Turn: epoch.Add(a.now).UnixMilli()},
	}
	c.Rank.Chain = a.query.chain
	if a.pace.solve > 0 {
		c.SolvesApartAbove = 1
	}
	if !j.Deadline.IsZero() {
		c.Rank.Deadline, c.Deadline = j.Deadline.Unix(), max(1, j.Deadline.Sub(epoch)-a.began)
	}
	for _, pin := range pins {
		c.Versions[pin.Table] = pin.Version
		for _, s := range a.tables[pin.Table].pinned(pin.Version, nil) {
			if !slices.Contains(c.Holders[pin.Table], s.site.name) {
				c.Holders[pin.Table] = append(c.Holders[pin.Table], s.site.name)
			}
		}
	}
	if c.Small = a.small; a.query.makes != nil {
		a.query.makes.configure(&c, a.world)
	}
	if err := c.Place(j.Placement); err != nil {
		a.violate("%v", err)
	}
	a.say("%s drives %s in epoch %d", a.name, j.Name, j.Epoch)
	a.pins, a.driver, a.stirred = pins, job.New(c, a.clock()), true
	a.stir()
}

func (a *attempt) tell(what func(*job.Driver)) {
	if a.driver != nil {
		what(a.driver)
		a.stirred = true
		a.stir()
	}
}

func (a *attempt) decide() {
	a.stirred = false
	decisions := a.driver.Decide(a.clock())
	a.witness.overhear(&decisions)
	for _, refusal := range decisions.Refused {
		// A site may have been barred since a route was chosen, and the router finds that out only at its next review.
		if why := refusal.Error(); a.wildRouter != nil {
			a.reach("refused: " + why)
		} else if a.rules == nil || !strings.Contains(why, "may not go to") {
			a.violate("%s refused its router's proposal: %s", a.name, why)
		}
	}
	for _, orders := range decisions.Orders {
		l := a.lines[a.byName[orders.To].number]
		a.witness.ordered(a, orders)
		if a.trace != nil {
			a.say("%s orders %s for %s:%s", a.name, orders.To, a.record.Name, describeOrders(orders.Orders))
		}
		l.send(func() {
			a.receive(&orders.Orders)
			l.lead.decider.Ordered(a.site.name, orders.Orders)
			l.lead.kick()
		})
	}
	for _, draft := range decisions.Drafts {
		a.reach("a matching was solved between decisions")
		placements := draft.Solve()
		a.after(a.pace.solve, func() { a.tell(func(*job.Driver) { draft.Answer(placements) }) })
	}
	if decisions.Plan != nil {
		a.after(a.pace.plan, func() { a.tell(func(d *job.Driver) { a.plan(d, decisions.Plan) }) })
	}
	if decisions.Homes != nil {
		*a.query.makes.series.homes = *decisions.Homes
	}
	if decisions.Publish != nil {
		a.publish(*decisions.Publish)
	}
	if reason := decisions.Fail; reason != "" {
		a.checkFailure(a, reason)
		a.driver = nil
		a.persist(func(j ledger.Job) (ledger.Job, error) {
			return j.Fail(a.record.Attempt, a.record.Epoch, reason, epoch.Add(a.now))
		}, func(ledger.Job) {})
	}
}

func (a *attempt) plan(d *job.Driver, observed map[piece.ID]piece.Observed) {
	stages := a.kernel.plan(a.query, observed)
	for i := 0; i < len(stages) && a.offer != nil && a.query.makes == nil; i++ {
		d.Offered(stages[i].ID, a.offer(&stages[i], a.pins))
	}
	d.Planned(stages)
}

// A publication is the write that finishes a job.
type publication struct {
	attempt piece.Owner
	epoch   int64
	record  ledger.Job // that it meets
}

func (a *attempt) publish(m piece.Manifest) {
	a.checkManifest(a, m)
	a.change(a.query, func(j ledger.Job) (ledger.Job, error) {
		p := publication{a.record.Attempt, a.record.Epoch, j}
		a.witness.overhear(&p)
		after, err := j.Publish(p.attempt, p.epoch, ledger.Output{}, epoch.Add(a.now))
		if errors.Is(err, core.ErrFenced) {
			a.reach("a stale driver was refused")
		} else if err == nil && j.State != ledger.Finished {
			a.checkPublished(a, j, m)
			a.query.setManifest(m)
		}
		return after, err
	}, func(_ ledger.Job, err error) {
		if err != nil && !errors.Is(err, core.ErrFenced) {
			a.tell((*job.Driver).Unpublished)
		}
	})
	a.witness.publishing(a)
}
