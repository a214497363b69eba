package driver

// This file keeps a job from finishing without the files of a load that only its own site had heard of.
//
// A site that is cut off keeps its loaders' notices on its disks (package outbox), so the pin may not have seen them. To ask every
// site before the pin would cost each job a round trip, and keep it from starting while a site is dark. So the sites are asked
// while the job runs, and it publishes only when they have answered. If the ledger then has a load which would have held the job,
// the job starts again, and waits for that like any other.

import (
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
	// all is the input as it was pinned, and tables leaves the outputs of jobs out of that.
	all, tables []ledger.Table

	mu      sync.Mutex
	unheard map[piece.Site]concern
	heard   chan struct{} // closed and replaced whenever a site has been heard
	blocker piece.Site    // the site that the last try at publishing waited for in vain
}

// A concern says for how long a job waits for a site's answer.
type concern int

const (
	stranger concern = iota
	// A loader has loaded one of the tables, or is declared for it. It is waited for while it is in reach. Whether a dark one may
	// have rows for the job, although the job reads none of those that it has, was for the pin to judge.
	loader
	// A holder has rows that the job reads. The job cannot finish before that site has been in reach anyway.
	holder
)

// inquire begins to ask.
func (a *attempt) inquire(pinned []ledger.Table) *inquiry {
	q := &inquiry{mesh: a.term.Mesh, began: time.Now(), all: pinned, unheard: map[piece.Site]concern{}, heard: make(chan struct{})}
	var names []string
	for _, table := range pinned {
		if table.IsOutput() {
			continue
		}
		q.tables, names = append(q.tables, table), append(names, table.Name)
		for _, site := range q.mesh.Sites() {
			q.unheard[site] = max(q.unheard[site], stranger)
			if slices.Contains(table.Sites, site) || slices.ContainsFunc(table.Loads, func(l ledger.Load) bool { return l.Site == site }) {
				q.unheard[site] = loader
			}
		}
	}
	answered := make(chan piece.Site, len(q.unheard))
	for site := range q.unheard {
		a.term.work.Go(func() {
			if outbox.Flush(a.ctx, q.mesh, site, names...) == nil {
				answered <- site
			}
		})
	}
	a.term.work.Go(func() { a.followUp(q, answered) })
	return q
}

// insistOn makes holders of the sites that have the job's rows. A driver that has taken over
// does not, since a site may have done its part, and have answered the last driver, before it went dark.
func (q *inquiry) insistOn(read []ledger.Table) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, table := range read {
		for _, load := range table.Loads {
			if q.unheard[load.Site] == loader && slices.ContainsFunc(q.tables, func(t ledger.Table) bool { return t.Name == table.Name }) {
				q.unheard[load.Site] = holder
			}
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
		why, ok := persist(a, "look for loads that were recorded late", func(ctx context.Context) (string, error) { return a.overlooked(ctx, q) })
		if !ok {
			return
		} else if why != "" {
			slog.Info("job starts again", "job", a.record.ID, "reason", why)
			warning := fmt.Sprintf("job %s started again, since a site that had been cut off told of a load that began before it", a.record.ID)
			if _, err := a.term.Ledger.StartOver(a.ctx, a.record.Attempt, a.record.Epoch, warning); err != nil && a.ctx.Err() == nil {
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

// overlooked says which loads would have held the job, had their sites been able to record them before its pin.
func (a *attempt) overlooked(ctx context.Context, q *inquiry) (why string, err error) {
	late := map[string]ledger.Table{}
	for _, pinned := range q.tables {
		now, err := a.term.Ledger.Table(ctx, pinned.Name)
		if errors.Is(err, ledger.ErrNotFound) {
			continue
		} else if err != nil {
			return "", err
		}
		inTime := func(c ledger.Command, began time.Time) bool {
			return c.DelayedUntil <= pinned.Version || began.After(q.began)
		}
		pinned.Setbacks = slices.DeleteFunc(now.OpenSetbacks(), func(s ledger.Setback) bool { return inTime(s.Command, s.At) })
		pinned.Loading = slices.DeleteFunc(slices.Clone(now.Loading), func(l ledger.Load) bool { return inTime(l.Command, l.Began) })
		if len(pinned.Setbacks)+len(pinned.Loading) > 0 {
			late[pinned.Name] = pinned
		}
	}
	if len(late) == 0 {
		return "", nil
	}
	tables := slices.Clone(q.all)
	for i, table := range tables {
		tables[i].Setbacks, tables[i].Loading = late[table.Name].Setbacks, late[table.Name].Loading
	}
	v, err := Inspection{Pool: a.term.Pool, Mesh: q.mesh, Spec: a.record.Spec, Now: q.began.UTC()}.Judge(ctx, tables)
	v.delays = slices.DeleteFunc(v.delays, func(d delay) bool { return d.lack != abandoned && d.lack != loading })
	return v.Why(), err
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
			q.blocker = site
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
		case concern == holder, q.mesh.Reachable(site) && (concern == loader || time.Since(q.began) < strangerPatience):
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
