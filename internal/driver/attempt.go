package driver

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime/pprof"
	"time"

	"github.com/fxamacker/cbor/v2"

	"braid/internal/crash"
	"braid/internal/fair"
	"braid/internal/job"
	"braid/internal/ledger"
	"braid/internal/mesh"
	"braid/internal/piece"
	"braid/internal/plan"
)

const (
	// publishWithin is how long the sites' confirmation stays good for.
	publishWithin = 5 * time.Second
	checkEvery    = 2 * time.Second
)

// An attempt is a job that this office drives. It is pinned first, then queued,
// and then given a decider.
type attempt struct {
	term   *term
	ctx    context.Context
	cancel context.CancelFunc
	record ledger.Job // as it was when this driver began

	// The term's lock guards the rest.
	waiting wait

	// These are set once it is pinned.
	config    *job.Config
	query     plan.Query
	small     bool // by its first plan
	rereading rereading
	queuedAt  time.Duration
	starvedAt time.Duration // when it got one of the places for those that were queued too long
	inquiry   *inquiry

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
}

func (t *term) begin(j ledger.Job, recall bool) *attempt {
	slog.Debug("job begins", "job", j.ID, "epoch", j.Epoch)
	a := &attempt{term: t, record: j}
	a.ctx, a.cancel = context.WithCancel(labelled(fair.For(t.ctx, j.User, j.Priority), j))
	t.running[j.Attempt] = a
	t.work.Go(func() { a.prepare(recall) })
	return a
}

// prepare pins the job's input, plans it once to see how large it looks, and queues it.
func (a *attempt) prepare(recall bool) {
	pprof.SetGoroutineLabels(a.ctx)
	if _, ok := persist(a, "check the clock", func(ctx context.Context) (any, error) { return nil, a.term.Ledger.CheckClock(ctx) }); !ok {
		return
	}
	gate := &gate{attempt: a, listed: listings{}}
	tables, ok := persist(a, "pin its input", gate.pinned)
	if !ok {
		return
	}
	inquiry := a.inquire(tables)
	tables, ok = persist(a, "find its input", func(ctx context.Context) ([]ledger.Table, error) { return gate.located(ctx, tables) })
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
	query := Query(a.record.Spec, tables)
	query.Program, query.Forgo = program, config.Forgone(a.term.Mesh.Rules())
	first, ok := a.planned(query)
	if !ok {
		return
	}
	rereading := rereadingOf(tables)
	tables, ok = persist(a, "skip the loads that it does not read", func(ctx context.Context) ([]ledger.Table, error) {
		return Narrow(ctx, a.term.Pool, first.Stages, tables)
	})
	if !ok || !a.term.policy.await(a.ctx) {
		return
	}
	query.Tables = Query(a.record.Spec, tables).Tables
	a.term.with(func() {
		a.inquiry = inquiry
		a.query, a.config, a.small = query, config, job.LooksSmall(a.term.atlas, first.Stages)
		a.rereading = rereading
		a.waiting = wait{why: "it is queued behind other jobs", inTurn: true}
	})
}

func (a *attempt) configure(pin string, tables []ledger.Table, recall bool) (*job.Config, error) {
	j := a.record
	c := &job.Config{
		Attempt: j.Attempt, Epoch: j.Epoch, Self: a.term.self, Atlas: a.term.atlas, Recall: recall,
		Pin: pin, Holders: map[string][]piece.Site{}, Versions: map[string]int64{},
		Rank: piece.Rank{Priority: j.Priority, Seq: j.Seq, User: j.User},
	}
	if !j.Deadline.IsZero() {
		c.Rank.Deadline, c.Deadline = j.Deadline.Unix(), max(1, j.Deadline.Sub(a.term.Ledger.Now())+time.Since(a.term.began))
	}
	for _, table := range tables {
		c.Versions[table.Name] = table.Version
		for _, h := range table.Holdings() {
			c.Holders[table.Name] = append(c.Holders[table.Name], h.Site)
		}
	}
	return c, c.Place(j.Placement)
}

// Query is what a job is planned from.
func Query(spec ledger.Spec, tables []ledger.Table) plan.Query {
	q := plan.Query{SQL: spec.Query(), Now: spec.Now, TimeZone: spec.TimeZone, User: spec.User, MakesTable: spec.Creates != nil}
	for _, t := range tables {
		table := plan.Table{Name: t.Name, Columns: t.Columns}
		for _, h := range t.Holdings() {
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
	t.noteCongestion()
	decisions := a.driver.Decide(t.now())
	for _, o := range decisions.Orders {
		t.lines[o.To].stream.Send(o.Orders)
		if o.To == t.self {
			a.profileMemo(o.Memo)
		}
	}
	if len(decisions.Refused) > 0 {
		slog.Warn("a job's router made proposals that were refused", "job", a.record.ID, "count", len(decisions.Refused), "first", decisions.Refused[0])
	}
	if decisions.Plan != nil {
		query := a.query
		query.Observed = decisions.Plan
		t.work.Go(func() { a.plan(query) })
	}
	if manifest := decisions.Publish; manifest != nil {
		story, detail := a.driver.Status(false), a.driver.Status(!a.slowToPublish)
		t.work.Go(func() { a.publish(*manifest, story, detail) })
	}
	if decisions.Fail != "" {
		a.driver, a.config, a.waiting = nil, nil, wait{why: decisions.Fail}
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
	a.checkedAt, a.heldUp = a.term.now(), a.driver.Stalled() || a.inquiry.holdUp() != ""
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
	if p, ok := a.planned(query); ok {
		slog.Debug("job planned", "job", a.record.ID, "stages", len(p.Stages))
		a.profile("plan", p.Stages)
		a.tell(func(d *job.Driver) { d.Planned(p.Stages) })
	}
}

func (a *attempt) tell(what func(*job.Driver)) {
	a.term.with(func() {
		a.use(what)
		a.stirred = true
	})
}

func (a *attempt) publish(manifest piece.Manifest, status, detail job.Status) {
	ctx, cancel := context.WithTimeout(a.ctx, publishWithin+time.Duration(len(manifest.Parts))*10*time.Millisecond)
	defer cancel()
	if !a.inquiry.await(ctx) {
		if reason := a.inquiry.giveUp(a.record, a.term.Ledger.Now()); reason != nil && a.ctx.Err() == nil {
			a.fail(reason.Error())
		}
		a.tell((*job.Driver).Unpublished)
		return
	}
	slog.Debug("job confirmed", "job", a.record.ID, "parts", len(manifest.Parts))
	story, err := cbor.Marshal(status)
	if err == nil {
		manifest.Detail, err = cbor.Marshal(detail)
	}
	if len(manifest.Detail) > mesh.MaxMessage/2 { // the manifest goes to each site in one message
		manifest.Detail = nil
	}
	if err == nil {
		crash.BeforePublish.Reach()
		_, err = a.term.Ledger.Publish(ctx, a.record.Attempt, a.record.Epoch, manifest, story)
		crash.Published.Reach()
	}
	slog.Debug("job written", "job", a.record.ID, "err", err)
	if err != nil && a.ctx.Err() == nil && !errors.Is(err, ledger.ErrFenced) {
		slog.Warn("publish a job; will try again", "job", a.record.ID, "err", err)
		a.tell(func(d *job.Driver) {
			a.slowToPublish = a.slowToPublish || ctx.Err() != nil
			d.Unpublished()
		})
	}
}

// fail tries until the ledger has answered, or the job is no longer this driver's.
func (a *attempt) fail(reason string) {
	if a.term.isRemoved(a.term.self) {
		return // the fault is likely this site's own, and another takes the job over
	}
	slog.Info("job failed", "job", a.record.ID, "reason", reason)
	if _, err := a.term.Ledger.Fail(a.ctx, a.record.Attempt, a.record.Epoch, reason); err != nil && a.ctx.Err() == nil {
		slog.Warn("record a job's failure", "job", a.record.ID, "err", err)
	}
}

// relistTries ends a job at a site that loses its files as fast as they are converted.
const relistTries = 4

// relist begins a new attempt, which lists the attached files again and converts those whose splits are lost.
func (a *attempt) relist(lost string) {
	if a.record.Try()-a.record.Rereads >= relistTries {
		a.fail(lost + "; look at that site's disks with `braid doctor`, then `braid retry` the job, which converts the attached files again")
		return
	}
	slog.Info("job starts again", "job", a.record.ID, "reason", lost)
	warning := "job " + string(a.record.ID) + " started again, on a new listing of the attached files, since " + lost
	if _, err := a.term.Ledger.StartOver(a.ctx, a.record.Attempt, a.record.Epoch, warning, attachedTables(a.inquiry.tables)...); err != nil && a.ctx.Err() == nil {
		slog.Warn("start a job again", "job", a.record.ID, "err", err)
	}
}

// A refusal is a reason to fail a job that no second try would change.
type refusal struct{ error }

// persist tries a step until it works, or fails the job if the fault is the
// job's own. Faults of the cluster never use up anything of the job's.
func persist[T any](a *attempt, step string, try func(context.Context) (T, error)) (result T, ok bool) {
	for a.ctx.Err() == nil {
		result, err := try(a.ctx)
		switch {
		case err == nil:
			return result, true
		case errors.As(err, new(*plan.Refusal)), errors.As(err, new(refusal)):
			a.fail(err.Error())
			return result, false
		case a.ctx.Err() == nil:
			slog.Warn("drive a job; will try again", "job", a.record.ID, "step", step, "err", err)
		}
		pause(a.ctx, time.Second)
	}
	return result, false
}
