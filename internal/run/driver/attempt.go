package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/pprof"
	"sync"
	"time"

	"braid/internal/base/codec"
	"braid/internal/base/crash"
	"braid/internal/base/fair"
	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/order"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/plan"
)

const (
	// publishWithin is how long the sites' confirmation stays good for.
	publishWithin = 5 * time.Second
	checkEvery    = 2 * time.Second
	// farthestDeadline stands for any later one, so that sums of durations cannot overflow.
	farthestDeadline = 100 * 365 * 24 * time.Hour
)

// An attempt is a job that this office drives. It is pinned first, then queued,
// and then given a decider.
type attempt struct {
	term   *term
	ctx    context.Context
	cancel context.CancelFunc
	record ledger.Job // as it was when this driver began
	ahead  *headStart // nil unless that was before the job was recorded

	// censuses has those of its output's parts so far, by the name of each request.
	censuses sync.Map
	counting earlyCensus

	// The term's lock guards the rest.
	waiting wait
	notes   notes
	// setbacks has the steps whose last try has failed.
	setbacks map[string]setback
	// sent is its decider's traffic, as last seen.
	sent piece.Traffic

	// These are set once it is pinned.
	config    *job.Config
	query     plan.Query
	small     bool          // by its first plan
	unrouted  int64         // the bytes that it will send, by that plan
	slices    *SliceFinder  // nil if it reads none, and asks for none
	stages    []piece.Stage // of its latest plan
	input     int64         // the stored bytes of its units, if it makes a slice
	family    piece.ID      // of its series, if it makes a slice
	rereading rereading
	queuedAt  time.Duration
	starvedAt time.Duration // when it got one of the places for those that were queued too long
	inquiry   *inquiry
	attached  []string // the tables that a new listing may change

	// These are set once it is admitted.
	driver    *job.Driver
	overtook  bool // it has one of the small jobs' places
	stirred   bool // something has happened since it last decided
	checkedAt time.Duration
	heldUp    bool // the last check found it waiting for something other than disk space
	late      int  // checks in a row that expected it to miss its deadline
	// slowToPublish says that a try ran out of time. The next go without the account of each group,
	// which may be far larger than the manifest, and must never keep a job from finishing.
	slowToPublish bool
}

// A wait is why an attempt has no decider.
type wait struct {
	why string
	// remedy says how to go on, if it waits for a late site.
	remedy string
	// inTurn says that it is only behind other jobs, which is no trouble.
	inTurn bool
	// causes are for the job's history.
	causes []piece.Cause
}

// begin goes on with the notes of the job's last attempt, if this term drove that.
func (t *term) begin(j ledger.Job, recall bool, ahead *headStart, earlier *notes) *attempt {
	slog.Debug("job begins", "job", j.ID, "name", j.ListedName(), "epoch", j.Epoch)
	a := &attempt{term: t, record: j, ahead: ahead, notes: *cmp.Or(earlier, newNotes(t, j, recall))}
	a.ctx, a.cancel = context.WithCancel(labelled(fair.For(t.ctx, j.User, j.Priority), j))
	t.running[j.Attempt] = a
	if j.IsUnbound() {
		t.work.Go((&gate{attempt: a}).bindInTurn)
	} else {
		t.work.Go(func() { a.prepare(recall) })
	}
	return a
}

// prepare pins the job's input, plans it once to see how large it looks, and queues it.
func (a *attempt) prepare(recall bool) {
	pprof.SetGoroutineLabels(a.ctx)
	if a.record.IsSlice() {
		a.prepareSlice(recall)
		return
	}
	if _, ok := persist(a, "check the clock", func(ctx context.Context) (any, error) { return nil, a.term.Ledger.CheckClock(ctx) }); !ok {
		return
	}
	if a.record.HasOldPin() {
		a.startOver(ledger.Restart{Warning: fmt.Sprintf("job %s started again on its tables as they were after an upgrade of braid", a.record.ID)})
		return
	}
	gate := &gate{attempt: a, listed: listings{}, backlogged: recall}
	tables, ok := persist(a, "pin its input", gate.pinned)
	if !ok {
		return
	}
	inquiry := a.inquire(gate.running, tables)
	a.term.with(func() {
		a.inquiry, a.attached = inquiry, attachedTables(tables)
		a.setWaiting(wait{})
	})
	defer gate.turnToPlan()()
	tables, ok = persist(a, "find its input", func(ctx context.Context) ([]tabledb.Table, error) { return gate.located(ctx, tables) })
	if !ok {
		return
	}
	program, ok := persist(a, "read its program", func(ctx context.Context) (*piece.Program, error) { return a.term.Ledger.Program(ctx, a.record) })
	if !ok {
		return
	}
	config, err := a.configure(gate.running.PinID, tables, recall)
	if err != nil {
		a.fail(err.Error())
		return
	}
	var finder *SliceFinder
	if !config.Unsliced && len(tables) > 0 {
		finder = FindSlices(a.ctx, a.term.Ledger, a.term.Pool, tables)
	}
	query := Query(a.record.Spec, tables)
	query.Program, query.Forgo = program, config.Forgone(a.term.Mesh.Rules())
	query.Regions, config.Regions = gate.running.Regions, gate.running.Regions
	first, ok := a.planned(query)
	if !ok {
		return
	}
	rereading := rereadingOf(tables)
	tables, ok = persist(a, "skip the loads that it does not read", func(ctx context.Context) ([]tabledb.Table, error) {
		return Narrow(ctx, a.term.Pool, first.Stages, tables)
	})
	if !ok || !a.term.policy.await(a.ctx) {
		return
	}
	query.Tables = finder.WithCopies(a.ctx, Query(a.record.Spec, tables).Tables, first.Stages)
	a.term.with(func() { config.Small = readsLittle(a.term.atlas, query) })
	if !config.Small { // it would gain little by going ahead, and might waste much
		if _, ok := a.awaitRecord(a.ctx); !ok {
			return
		}
	}
	a.term.with(func() {
		a.query, a.config, a.small = query, config, job.LooksSmall(a.term.atlas, first.Stages)
		a.rereading, a.slices, config.Rank.Seq = rereading, finder, a.seq()
		a.unrouted = job.Unrouted(a.term.atlas, first.Stages)
		a.setWaiting(queued)
	})
}

func (a *attempt) configure(pin string, tables []tabledb.Table, recall bool) (*job.Config, error) {
	j := a.record
	c := &job.Config{
		Attempt: j.Attempt, Epoch: j.Epoch, Self: a.term.self, Atlas: a.term.atlas, Recall: recall, SolvesApartAbove: fewSites,
		Pin: pin, Holders: holdersOf(tables), Versions: map[string]int64{}, Cuts: map[string]order.Cut{},
		Rank: rankOf(j), Frugal: j.Does(ledger.Compact),
	}
	if !j.Deadline.IsZero() {
		c.Deadline = max(1, min(j.Deadline.Sub(a.term.Ledger.Now()), farthestDeadline)+time.Since(a.term.began))
	}
	for _, table := range tables {
		c.Versions[table.Name] = table.Version
		if sites := table.Grants.Sites(); len(sites) > 0 {
			c.Cuts[table.Name] = order.Cut{Name: table.CutName, Sites: sites}
		}
	}
	if err := c.Place(j.Placement); err != nil || j.Family() == nil {
		return c, err
	}
	a.family = *j.Family()
	return c, joinFamily(a.ctx, ledger.SlicesOf(a.term.Ledger.Local()), c, a.family)
}

func holdersOf(tables []tabledb.Table) map[string][]piece.Site {
	holders := map[string][]piece.Site{}
	for _, table := range tables {
		for _, h := range tabledb.SharesOf(table) {
			holders[table.Name] = append(holders[table.Name], h.Site)
		}
	}
	return holders
}

// Query is what a job is planned from.
func Query(spec ledger.Spec, tables []tabledb.Table) plan.Query {
	q := plan.Query{SQL: spec.Query(), Now: spec.Now, TimeZone: spec.TimeZone, User: spec.User, MakesTable: spec.Creates != nil, PartitionBy: spec.PartitionBy(), Target: spec.Target()}
	for _, t := range tables {
		table := plan.Table{Name: t.Name, Columns: t.Columns, Cutoff: t.Cutoff}
		for _, h := range tabledb.SharesOf(t) {
			table.Sites = append(table.Sites, plan.SiteStats{Site: h.Site, Rows: h.Rows, Bytes: h.Bytes, Stats: h.Stats})
		}
		q.Tables = append(q.Tables, table)
	}
	return q
}

// decide runs within use.
func (a *attempt) decide() {
	t := a.term
	a.stirred = false
	a.driver.Allowance = piece.Allowance{Own: a.record.Limits, Policy: *t.policy.limits.Load()}
	a.driver.Prices = *t.policy.prices.Load()
	t.noteCongestion()
	decisions := a.driver.Decide(t.now())
	a.noteProgress()
	for _, o := range decisions.Orders {
		if o.Fresh && t.unrecorded[a.record.ID] == a {
			o.Unrecorded = a.ahead.pins
		}
		t.lines[o.To].stream.Send(o.Orders)
		if o.To == t.self {
			a.profileMemo(o.Memo)
		}
	}
	if len(decisions.Refused) > 0 {
		slog.Warn("a job's router made proposals that were refused", "job", a.record.ID, "count", len(decisions.Refused), "first", decisions.Refused[0])
	}
	if decisions.Plan != nil && a.record.IsSlice() {
		a.profile("plan", a.stages)
		t.work.Go(func() { a.tell(func(d *job.Driver) { d.Planned(a.stages) }) })
	} else if decisions.Plan != nil {
		query := a.query
		query.Observed = decisions.Plan
		t.work.Go(func() { a.plan(query) })
	}
	if decisions.Homes != nil {
		t.work.Go(func() { a.storeHomes(*decisions.Homes) })
	}
	for _, draft := range decisions.Drafts {
		t.work.Go(func() { solve(a, draft) })
	}
	if decisions.Reduced != nil && a.record.HasSegments() {
		a.counting.begin(a, *decisions.Reduced)
	}
	if manifest := decisions.Publish; manifest != nil {
		var finalStatus, detail job.Status
		if !a.record.IsSlice() { // nobody can ask about a slice's job, and its final status would cross every link
			finalStatus, detail = a.driver.Status(false), a.driver.Status(!a.slowToPublish)
		}
		published := a.finished()
		manifest.Account = piece.Account{Sent: a.driver.Traffic(), History: a.notes.history(t.now())}
		t.work.Go(func() { a.publish(*manifest, finalStatus, detail, published) })
	}
	if decisions.Fail != "" {
		a.sent, a.driver, a.config = a.driver.Traffic(), nil, nil
		a.setWaiting(wait{why: decisions.Fail})
		end := a.fail
		if decisions.Relist {
			end = a.relist
		}
		t.work.Go(func() { end(decisions.Fail) })
	} else if t.now()-a.checkedAt > checkEvery {
		a.check()
	}
}

// check looks at what is too costly to look at for every decision.
func (a *attempt) check() {
	if a.checkedAt, a.heldUp = a.term.now(), a.driver.Stalled(); a.record.IsSlice() {
		a.abandonIfStuck()
		return
	}
	asked := a.inquiry.look()
	a.heldUp = a.heldUp || asked.inVain || asked.held.why != "" && asked.waited >= answerPatience
	a.watchDeadline()
	a.rereadIfDue()
}

// lateChecks in a row must agree, since the first estimates go by links not yet measured.
const lateChecks = 2

// watchDeadline logs when a job comes to look late, and when it no longer does.
func (a *attempt) watchDeadline() {
	outlook := a.driver.Outlook()
	slog.Debug("outlook", "job", a.record.ID, "left", outlook.Left.Seconds())
	by := a.record.Late(a.term.Ledger.Now(), outlook.Left)
	if by == 0 {
		if a.late >= lateChecks {
			slog.Info("job is expected to meet its deadline after all", "job", a.record.ID)
		}
		a.late = 0
	} else if a.late++; a.late == lateChecks {
		slog.Warn("job is expected to miss its deadline", "job", a.record.ID, "name", a.record.Name,
			"deadline", a.record.Deadline, "by", by.Round(time.Second), "why", cmp.Or(a.driver.Waiting(), outlook.Pace))
	}
}

func (a *attempt) planned(query plan.Query) (*plan.Plan, bool) {
	return persist(a, "plan it", func(ctx context.Context) (*plan.Plan, error) { return plan.Make(ctx, a.term.Pool, query) })
}

func (a *attempt) plan(query plan.Query) {
	query, forgo := a.slices.WithFindings(a.ctx, query), query.Forgo
	p, ok := persist(a, "plan it", func(ctx context.Context) (p *plan.Plan, err error) {
		if a.slices == nil || a.small && !a.slices.hasOwnSeries() {
			return plan.Make(ctx, a.term.Pool, query)
		}
		p, forgo, err = a.slices.Plan(ctx, query)
		return p, err
	})
	if !ok {
		return
	}
	slog.Debug("job planned", "job", a.record.ID, "stages", len(p.Stages))
	a.profile("plan", p.Stages)
	offers := make([][]job.Offer, len(p.Stages))
	for i := 0; i < len(offers) && a.slices != nil; i++ {
		offers[i] = a.slices.Offers(a.ctx, &p.Stages[i], a.small)
	}
	a.tell(func(d *job.Driver) {
		for i, stage := range p.Stages {
			d.Offered(stage.ID, offers[i])
		}
		a.query.Forgo, a.stages = forgo, p.Stages // a later plan must not go back to a saving, and so drop the stages that have begun
		d.Planned(p.Stages)
	})
}

func (a *attempt) tell(what func(*job.Driver)) {
	a.term.with(func() {
		a.use(what)
		a.stirred = true
	})
}

func (a *attempt) publish(manifest piece.Manifest, status, detail job.Status, published func()) {
	ctx, cancel := context.WithTimeout(a.ctx, publishWithin+time.Duration(len(manifest.Parts))*10*time.Millisecond)
	defer cancel()
	if _, ok := a.awaitRecord(ctx); !ok {
		a.tell((*job.Driver).Unpublished)
		return
	}
	slog.Debug("job confirmed", "job", a.record.ID, "parts", len(manifest.Parts))
	a.counting.await()
	finalStatus, err := codec.Canonical.Marshal(status)
	if err == nil {
		manifest.Detail, err = codec.Canonical.Marshal(detail)
	}
	if len(manifest.Detail) > mesh.MaxMessage/2 { // the manifest goes to each site in one message
		manifest.Detail = nil
	}
	var write func(context.Context, ledger.Answers) (ledger.Job, error)
	if err == nil {
		write, err = a.writer(manifest, finalStatus)
	}
	if errors.As(err, new(refusal)) {
		a.fail(err.Error())
		return
	} else if err == nil && (ctx.Err() != nil || !a.inquiry.await(ctx)) {
		err = errUnanswered
	} else if err == nil {
		crash.BeforePublish.Reach()
		_, err = write(ctx, a.inquiry.answered())
		crash.Published.Reach()
	}
	if errors.Is(err, errUnanswered) {
		a.tell((*job.Driver).Unpublished)
		return
	}
	slog.Debug("job written", "job", a.record.ID, "err", err)
	if err == nil || a.ctx.Err() != nil { // news of the write may end the attempt before its answer comes
		published()
	}
	if !errors.Is(err, core.ErrFenced) && a.shouldTryAgain("publish its output", err) {
		a.tell(func(d *job.Driver) {
			a.slowToPublish = a.slowToPublish || ctx.Err() != nil
			d.Unpublished()
		})
	}
}

// failForGood tries until the ledger has answered, or the job is no longer this driver's.
func (a *attempt) failForGood(reason string) {
	if a.term.isRemoved(a.term.self) {
		return // the fault is likely this site's own, and another takes the job over
	}
	if _, ok := a.awaitRecord(a.ctx); !ok {
		return
	}
	slog.Info("job failed", "job", a.record.ID, "reason", reason)
	a.term.mu.Lock()
	account := a.account()
	a.term.mu.Unlock()
	if _, err := a.term.Ledger.Fail(a.ctx, a.record.Attempt, a.record.Epoch, reason, account); err != nil && a.ctx.Err() == nil {
		slog.Warn("record a job's failure", "job", a.record.ID, "err", err)
	}
}

// mostRelists ends a job at a site that loses its files as fast as they are converted.
const mostRelists = 3

// relist begins a new attempt, which lists the attached files again and converts those whose splits are lost.
func (a *attempt) relist(lost string) {
	if a.record.Relists >= mostRelists {
		a.fail(lost + "; look at that site's disks with `braid doctor`, then `braid retry` the job, which converts the attached files again")
		return
	}
	warning := "job " + string(a.record.ID) + " started again, on a new listing of the attached files, since " + lost
	a.startOver(ledger.Restart{Warning: warning, Outdated: a.attached, Relists: true})
}
