package driver

// This file keeps a job from finishing without the files of a load that only its own site had heard of.
//
// A site that is cut off keeps its loaders' notices on its disks (package outbox), so the pin may not have seen them. To ask every
// site before the pin would cost each job a round trip, and keep it from starting while a site is dark. So the sites are asked
// while the job runs, and it publishes only when they have answered. If the ledger then has a load which would have held the job,
// the job starts again, and waits for that like any other. A load that began after the pin would not have. To tell which came first,
// each site says what its own time is, and the driver counts back from that, so no two sites' clocks are compared.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"braid/internal/ledger"
	"braid/internal/mesh"
	"braid/internal/outbox"
	"braid/internal/piece"
)

// strangerPatience is how long a job waits for the answer of a site that has never loaded its tables, and so is unlikely to owe rows.
const strangerPatience = 3 * time.Second

// An inquiry asks the sites for one attempt.
type inquiry struct {
	mesh  *mesh.Mesh
	began time.Time
	// clocks is the job's Clocks, if an earlier driver has recorded them.
	clocks map[piece.Site]time.Time
	// all is the input as it was pinned, and tables leaves the outputs of jobs out of that.
	all, tables []ledger.Table

	mu      sync.Mutex
	unheard map[piece.Site]concern
	heard   chan struct{} // closed and replaced whenever a site has been heard
	blocker piece.Site    // the site that the last try at publishing waited for in vain
	blocked time.Time     // when the first did
}

// A concern says for how long a job waits for a site's answer.
type concern int

const (
	stranger concern = iota
	// A loader has loaded one of the tables, or is declared for it. It is waited for while it is in reach.
	loader
	// A debtor is waited for while it is dark too: it has rows that the job needs anyway, is expected to load one of the
	// tables, or has said that it keeps a notice.
	debtor
)

// concernOf is what one table makes of a site. One that has answered an earlier driver may have done its part too, and is not waited for if it goes dark.
// Nor is one that is being drained and has handed its rows over, since its machines may have been switched off.
func concernOf(site piece.Site, standing mesh.Standing, table ledger.Table, j ledger.Job) concern {
	hasRows := slices.ContainsFunc(table.Loads, func(l ledger.Load) bool { return l.Site == site })
	declared := slices.Contains(table.Sites, site)
	sealed := slices.ContainsFunc(table.Seals, func(s ledger.Seal) bool { return s.Site == site })
	expected := declared || len(table.Sites) == 0 && (sealed || hasLoaded(site, table))
	owes := hasRows || expected && !j.AllowPartial && (standing == mesh.Serving || declared && !sealed)
	switch {
	case owes && !slices.Contains(j.Heard, site):
		return debtor
	case hasRows, expected:
		return loader
	}
	return stranger
}

// hasLoaded also finds rows that lie at an heir, or have been dropped or have expired.
func hasLoaded(site piece.Site, table ledger.Table) bool {
	return table.LastDropped[site] != "" || table.Retention.Began[site] != "" || slices.Contains(table.Losers, site) ||
		slices.ContainsFunc(table.Loads, func(l ledger.Load) bool { return l.Origin() == site })
}

// inquire begins to ask.
func (a *attempt) inquire(pinned []ledger.Table) *inquiry {
	q := &inquiry{mesh: a.term.Mesh, began: time.Now(), clocks: a.record.Clocks, all: pinned, unheard: map[piece.Site]concern{}, heard: make(chan struct{})}
	var names []string
	for _, table := range pinned {
		if table.IsOutput() {
			continue
		}
		q.tables, names = append(q.tables, table), append(names, table.Name)
		for _, site := range q.mesh.Sites() {
			q.unheard[site] = max(q.unheard[site], concernOf(site, q.mesh.SiteStanding(site), table, a.record))
		}
	}
	answered, sites := make(chan piece.Site, len(q.unheard)), q.left()
	for _, site := range sites {
		a.term.work.Go(func() { a.ask(q, site, names, answered) })
	}
	a.term.work.Go(func() { a.followUp(q, answered) })
	a.term.work.Go(func() { a.remember(q, sites) })
	a.term.work.Go(func() { a.datePin(q) })
	return q
}

// left lists the sites that have yet to be heard.
func (q *inquiry) left() []piece.Site {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Sorted(maps.Keys(q.unheard))
}

// remember records for the job's next driver which sites have been heard. It pauses first, so that a brief job costs no write.
func (a *attempt) remember(q *inquiry, unrecorded []piece.Site) {
	for pause(a.ctx, lookEvery); len(unrecorded) > 0 && a.ctx.Err() == nil; pause(a.ctx, lookEvery) {
		unheard := q.left()
		heard := slices.DeleteFunc(slices.Clone(unrecorded), func(site piece.Site) bool { return slices.Contains(unheard, site) })
		if len(heard) > 0 && a.term.Ledger.Hear(a.ctx, a.record.Attempt, a.record.Epoch, heard) == nil {
			unrecorded = slices.DeleteFunc(unrecorded, func(site piece.Site) bool { return slices.Contains(heard, site) })
		}
	}
}

// clocksKept is how many sites' times date a pin. Two must agree on its age, so that one clock which is set forward cannot hide a load.
const clocksKept = 3

// datePin records for the job's next driver when the pin was, by the times of some sites. That driver cannot count back to it by its own clock,
// and needs to for the sites that are still unheard.
func (a *attempt) datePin(q *inquiry) {
	for pause(a.ctx, lookEvery); len(q.clocks) == 0 && a.ctx.Err() == nil; pause(a.ctx, lookEvery) {
		unheard, clocks := q.left(), map[piece.Site]time.Time{}
		if len(unheard) == 0 {
			return
		}
		heard := slices.DeleteFunc(slices.Clone(q.mesh.Sites()), func(site piece.Site) bool { return slices.Contains(unheard, site) })
		for _, site := range heard {
			if since := time.Since(q.began); len(heard) > 1 && len(clocks) < clocksKept {
				if now, err := outbox.TimeAt(a.ctx, q.mesh, site); err == nil {
					clocks[site] = now.Add(-since)
				}
			}
		}
		if len(clocks) > 1 && a.term.Ledger.NoteClocks(a.ctx, a.record.Attempt, a.record.Epoch, clocks) == nil {
			return
		}
	}
}

// age is no more than the time since the pin.
func (q *inquiry) age(ctx context.Context) time.Duration {
	var ages []time.Duration
	for site, then := range q.clocks {
		if now, err := outbox.TimeAt(ctx, q.mesh, site); err == nil {
			ages = append(ages, now.Sub(then))
		}
	}
	if len(ages) < 2 {
		return time.Since(q.began)
	}
	return max(slices.Min(ages), time.Since(q.began))
}

// ask goes on until a site has told the ledger all that it knows of some tables.
func (a *attempt) ask(q *inquiry, site piece.Site, tables []string, answered chan<- piece.Site) {
	for ; a.ctx.Err() == nil; pause(a.ctx, outbox.RetryEvery) {
		switch err := outbox.Ask(a.ctx, q.mesh, site, tables...); {
		case err == nil:
			answered <- site
			return
		case errors.Is(err, outbox.ErrKept) && !a.record.AllowPartial:
			q.mu.Lock()
			q.unheard[site] = debtor
			q.mu.Unlock()
		}
	}
}

// followUp reads the tables again after each answer, or once for several, and only then counts those sites as heard.
func (a *attempt) followUp(q *inquiry, answered chan piece.Site) {
	for left := cap(answered); left > 0; {
		var sites []piece.Site
		select {
		case <-a.ctx.Done():
			return
		case site := <-answered:
			for sites = append(sites, site); len(answered) > 0; {
				sites = append(sites, <-answered)
			}
		}
		v, ok := persist(a, "look for loads that were recorded late", func(ctx context.Context) (Verdict, error) { return a.overlooked(ctx, q, sites) })
		if !ok {
			return
		} else if len(v.delays) > 0 {
			slog.Info("job starts again", "job", a.record.ID, "reason", v.Why())
			owed := map[string][]string{}
			for _, d := range v.delays {
				owed[d.table] = append(owed[d.table], d.partitions...)
			}
			warning := fmt.Sprintf("job %s started again, since a site that had been cut off told of a load that it may read", a.record.ID)
			if _, err := a.term.Ledger.StartOverFor(a.ctx, a.record.Attempt, a.record.Epoch, warning, owed); err != nil && a.ctx.Err() == nil {
				slog.Warn("start a job again", "job", a.record.ID, "err", err)
			}
			return
		}
		q.mu.Lock()
		for _, site := range sites {
			delete(q.unheard, site)
		}
		close(q.heard)
		q.heard, left = make(chan struct{}), left-len(sites)
		q.mu.Unlock()
	}
}

// overlooked says which loads of some sites would have held the job, had those been able to record them before its pin.
func (a *attempt) overlooked(ctx context.Context, q *inquiry, sites []piece.Site) (Verdict, error) {
	late := map[string]ledger.Table{}
	sites = slices.DeleteFunc(slices.Clone(sites), func(site piece.Site) bool { return slices.Contains(a.record.Heard, site) })
	for _, pinned := range q.tables {
		now, began, err := a.term.Ledger.DelayedPast(ctx, pinned, sites)
		if err != nil {
			return Verdict{}, err
		}
		maps.DeleteFunc(began, func(site piece.Site, at time.Time) bool { return q.precedes(ctx, site, at) })
		earlier := slices.Collect(maps.Keys(began))
		lapsed, err := a.term.Ledger.Lapsed(ctx, pinned, now, earlier)
		if err != nil {
			return Verdict{}, err
		}
		pinned.Setbacks, pinned.Loading = now.Overlooked(pinned.Version, earlier)
		pinned.Setbacks = append(pinned.Setbacks, lapsed...)
		if len(pinned.Setbacks)+len(pinned.Loading) > 0 {
			late[pinned.Name] = pinned
		}
	}
	if len(late) == 0 {
		return Verdict{}, nil
	}
	tables := slices.Clone(q.all)
	for i, table := range tables {
		tables[i].Setbacks, tables[i].Loading = late[table.Name].Setbacks, late[table.Name].Loading
		tables[i].Retention = ledger.Retention{} // nothing expires from a pin
	}
	v, err := Inspection{Pool: a.term.Pool, Mesh: q.mesh, Spec: a.record.Spec, Now: q.began.UTC()}.Judge(ctx, tables)
	v.delays = slices.DeleteFunc(v.delays, func(d delay) bool { return d.lack != abandoned && d.lack != loading })
	return v, err
}

// precedes reports whether the pin surely came before a time that a site has given. An answer that is slow, or missing, errs towards no.
func (q *inquiry) precedes(ctx context.Context, site piece.Site, at time.Time) bool {
	since := q.age(ctx)
	now, err := outbox.TimeAt(ctx, q.mesh, site)
	return err == nil && now.Add(-since).Before(at)
}

// await reports whether the job may publish, once it may or the context has ended.
func (q *inquiry) await(ctx context.Context) bool {
	for {
		site, heard := q.awaited()
		if site == "" {
			return true
		}
		select {
		case <-heard:
		case <-time.After(lookEvery): // a site may have gone dark
		case <-ctx.Done():
			q.mu.Lock()
			defer q.mu.Unlock()
			q.blocker, q.blocked = site, cmp.Or(q.blocked, time.Now())
			return false
		}
	}
}

func (q *inquiry) awaited() (piece.Site, <-chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, site := range slices.Sorted(maps.Keys(q.unheard)) {
		switch concern := q.unheard[site]; {
		case q.mesh.SiteStanding(site) == mesh.Removed:
		case concern == debtor, q.mesh.Reachable(site) && (concern == loader || time.Since(q.began) < strangerPatience):
			return site, q.heard
		}
	}
	return "", q.heard
}

// holdUp is for the job's status.
func (q *inquiry) holdUp() string {
	q.mu.Lock()
	defer q.mu.Unlock()
	if _, still := q.unheard[q.blocker]; !still {
		return ""
	}
	return fmt.Sprintf("site %s has yet to say whether a load failed there while it could not reach the ledger; see `braid doctor`", q.blocker)
}

// giveUp ends the wait as the gate ends one for a late site.
func (q *inquiry) giveUp(j ledger.Job, now time.Time) error {
	w := wait{why: q.holdUp(), remedy: "bring that site back in reach"}
	if w.why == "" {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	return w.giveUp(j, now.Add(-time.Since(q.blocked)), now)
}
