package driver

// This file keeps a job from finishing without the files of a load that only its own site had heard of (rule 1).
//
// A site that is cut off keeps its loaders' notices on its disks (package outbox), so the pin may not have seen them. To ask every
// site before the pin would cost each job a round trip, and keep it from starting while a site is dark. So the job works ahead on a
// provisional pin while the sites are asked, and is reported as waiting until they have answered. If one of them has delivered a
// delayed notice since the job's submission, or a load has failed since the pin, the job drops its pin whole and goes back to the gate.
// Nobody was told of that pin, so it does no harm if the load began after it. The job passes over only those that surely did (tabledb.Notice.Due).
// See journal/provisional-pins.md.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/storage/outbox"
)

const (
	// strangerPatience is how long a job waits for the answer of a site that has never loaded its tables, and so is unlikely to owe rows.
	strangerPatience = 3 * time.Second
	// answerPatience is ample for a sound site. One that takes longer holds the job up, as a late site does at the gate.
	answerPatience = 5 * time.Second
	// briefJob is longer than a small job takes. A write to its record meanwhile would make its publishing write lose the swap.
	briefJob = 2 * time.Second
	// Between near sites it takes less: so many times as long as asking them did. Until that write, the job is reported as waiting.
	briefInquiries = 3
)

// An inquiry asks the sites for one attempt.
type inquiry struct {
	mesh  *mesh.Mesh
	began time.Time
	// tables names those that the job has pinned, without the outputs of jobs, and sites are those that it asks.
	tables []string
	sites  []piece.Site

	mu      sync.Mutex
	unheard map[piece.Site]concern
	// answered has the sites that have answered. They are heard once the ledger's leader has shown no delayed notice of theirs.
	answered []piece.Site
	heard    chan struct{} // closed and replaced whenever a site has answered, or has been heard
	// final says that there has been a moment at which the job waited for no site.
	final bool
	// blocked is since when the job has waited for some site without a break, and inVain says that it has had nothing else to do meanwhile.
	blocked time.Time
	inVain  bool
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

// concernOf is what one table makes of a site. One that is being drained and has handed its rows over is not waited for while it
// is dark, since its machines may have been switched off.
func concernOf(site piece.Site, standing mesh.Standing, table tabledb.Table, j ledger.Job) concern {
	hasRows := slices.ContainsFunc(table.Loads, func(l tabledb.Load) bool { return l.Site == site })
	declared := slices.Contains(table.Sites, site)
	sealed := slices.ContainsFunc(table.Seals, func(s tabledb.Seal) bool { return s.Site == site })
	expected := declared || len(table.Sites) == 0 && (sealed || hasLoaded(site, table))
	owes := hasRows || expected && !j.AllowPartial && (standing == mesh.Serving || declared && !sealed)
	switch {
	case owes:
		return debtor
	case expected:
		return loader
	}
	return stranger
}

// hasLoaded also finds a load that is still open, and rows that lie at an heir, or have been dropped or have expired.
func hasLoaded(site piece.Site, table tabledb.Table) bool {
	isOwn := func(l tabledb.Load) bool { return l.Origin() == site }
	return table.LastDropped[site] != "" || table.Retention.Began[site] != "" || slices.Contains(table.Losers, site) ||
		slices.ContainsFunc(table.Loads, isOwn) || slices.ContainsFunc(table.Loading, isOwn)
}

// newInquiry leaves out the sites that have been removed, and those whose answers the job's record has.
func newInquiry(m *mesh.Mesh, j ledger.Job, pinned []tabledb.Table) *inquiry {
	q := &inquiry{mesh: m, began: time.Now(), unheard: map[piece.Site]concern{}, heard: make(chan struct{}), final: !j.Provisional}
	for _, table := range pinned {
		if table.IsOutput() {
			continue
		}
		q.tables = append(q.tables, table.Name)
		for _, site := range m.Sites() {
			if !slices.Contains(j.Heard, site) && m.SiteStanding(site) != mesh.Removed {
				q.unheard[site] = max(q.unheard[site], concernOf(site, m.SiteStanding(site), table, j))
			}
		}
	}
	q.sites = slices.Sorted(maps.Keys(q.unheard))
	return q
}

// inquire begins to ask.
func (a *attempt) inquire(j ledger.Job, pinned []tabledb.Table) *inquiry {
	q := newInquiry(a.term.Mesh, j, pinned)
	answered := make(chan piece.Site, len(q.sites))
	for _, site := range q.sites {
		a.term.work.Go(func() { a.ask(q, j.Pin, site, answered) })
	}
	a.term.work.Go(func() { a.followUp(q, j.Pin, answered) })
	a.term.work.Go(func() { a.remember(q, j.Provisional) })
	return q
}

// answers lists the sites that have been heard.
func (q *inquiry) answers() []piece.Site {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(q.sites), func(site piece.Site) bool { _, unheard := q.unheard[site]; return unheard })
}

// remember records which sites have been heard, and that the pin is final once it is. It pauses first, so that a brief job costs no write.
// It also ends the wait for a site, as the gate ends one for a late site.
func (a *attempt) remember(q *inquiry, provisional bool) {
	if _, ok := a.awaitRecord(a.ctx); !ok {
		return
	}
	briefly, cancel := context.WithTimeout(a.ctx, briefJob)
	q.await(briefly)
	asking := time.Since(q.began)
	if ctxtime.Sleep(a.ctx, lookEvery-asking); a.looksSmall() {
		ctxtime.Sleep(briefly, briefInquiries*asking)
	}
	cancel()
	for recorded := 0; a.ctx.Err() == nil && (provisional || recorded < len(q.sites)); ctxtime.Sleep(a.ctx, lookEvery) {
		now := q.look() // before the answers, so that those which have made it final are in the same write
		heard := q.answers()
		if (len(heard) > recorded || provisional && now.final) && a.term.Ledger.Hear(a.ctx, a.record.Attempt, a.record.Epoch, heard, now.final) == nil {
			recorded, provisional = len(heard), provisional && !now.final
			continue
		}
		if w, at := now.wait(a.record), a.term.Ledger.Now(); w.remedy != "" {
			if reason := w.giveUp(a.record, at.Add(-now.waited), at); reason != nil {
				a.failForGood(reason.Error())
			}
		}
	}
}

// ask goes on until a site has told the ledger all that it knows of the job's tables, but for loads that have only just begun.
// One that has been removed has no more to tell.
func (a *attempt) ask(q *inquiry, pin []tabledb.Pin, site piece.Site, answered chan<- piece.Site) {
	due := int64(math.MaxInt64) // a job that runs ahead of its record asks once without that
	for first := true; a.ctx.Err() == nil; first = false {
		if a.ahead == nil || !first {
			record, ok := a.awaitRecord(a.ctx)
			if !ok {
				return
			}
			record.Pin = pin
			due = record.AwaitsNoticesTo()
		}
		switch err := outbox.AskUpTo(a.ctx, q.mesh, site, due, q.tables...); {
		case err == nil, q.mesh.SiteStanding(site) == mesh.Removed:
			q.note(func() { q.answered = append(q.answered, site) })
			answered <- site
			return
		case errors.Is(err, outbox.ErrKept) && !a.record.AllowPartial:
			q.mu.Lock()
			q.unheard[site] = debtor
			q.mu.Unlock()
		}
		ctxtime.Sleep(a.ctx, outbox.RetryEvery)
	}
}

// followUp looks for delayed notices and failed loads after each answer, or once for several, and only then counts those sites as heard.
func (a *attempt) followUp(q *inquiry, pin []tabledb.Pin, answered chan piece.Site) {
	record, ok := a.awaitRecord(a.ctx)
	if !ok {
		return
	}
	record.Pin = pin // the record of a job that has waited at the gate is from before its pin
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
		news, ok := persist(a, "look for loads that were recorded late", func(ctx context.Context) (ledger.LateNews, error) {
			return a.term.Ledger.ToldLate(ctx, record, q.tables, sites)
		})
		if !ok {
			return
		}
		restart := ledger.Restart{Outdated: news.Delayed, Heard: append(q.answers(), sites...), NoticesSeen: news.Revision}
		if len(news.Delayed) > 0 {
			restart.Warning = fmt.Sprintf("job %s started again, since a site that had been cut off told of a load of table %s", a.record.ID, news.Delayed[0])
		}
		if len(news.Delayed) > 0 || len(news.Failed) > 0 && !q.look().final {
			a.startOver(restart)
			return
		}
		q.note(func() {
			for _, site := range sites {
				delete(q.unheard, site)
			}
		})
		left -= len(sites)
	}
}

// note changes the inquiry, and wakes those who wait for it.
func (q *inquiry) note(change func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	change()
	close(q.heard)
	q.heard = make(chan struct{})
}

func (a *attempt) looksSmall() bool {
	a.term.mu.Lock()
	defer a.term.mu.Unlock()
	return a.small
}

// A standing is how far an inquiry has come.
type standing struct {
	// awaited is a site that the job waits for, if there is any, and waited is for how long there has been one.
	awaited       piece.Site
	waited        time.Duration
	final, inVain bool
	// silent says that some site which the job waits for has not even answered.
	silent bool
	heard  <-chan struct{}
}

func (q *inquiry) look() standing {
	q.mu.Lock()
	defer q.mu.Unlock()
	var now standing
	for _, site := range slices.Sorted(maps.Keys(q.unheard)) {
		if concern := q.unheard[site]; concern == debtor || q.mesh.Reachable(site) && (concern == loader || time.Since(q.began) < strangerPatience) {
			now.awaited, now.silent = cmp.Or(now.awaited, site), now.silent || !slices.Contains(q.answered, site)
		}
	}
	if now.awaited == "" {
		q.final, q.blocked, q.inVain = true, time.Time{}, false
		return standing{final: true}
	}
	if q.blocked.IsZero() {
		q.blocked = time.Now()
	}
	now.waited, now.final, now.inVain, now.heard = time.Since(q.blocked), q.final, q.inVain, q.heard
	return now
}

// await reports whether the job waits for no site, once that is so or the context has ended.
func (q *inquiry) await(ctx context.Context) bool {
	return q.awaitWhile(ctx, func(now standing) bool { return now.awaited != "" })
}

// errUnanswered says that a site's answer has not come in time.
var errUnanswered = errors.New("a site has yet to answer")

// whenFinal makes a write that needs a final pin. Once the sites have answered, it does not wait for followUp's two round trips.
// The write is given the job's tables instead, and must itself give ErrChanged if a site has told late of one.
func (q *inquiry) whenFinal(ctx context.Context, write func(undelayed []string) error) error {
	if q == nil { // a slice asks no site
		return write(nil)
	}
	if !q.awaitWhile(ctx, func(now standing) bool { return now.silent }) {
		return errUnanswered
	}
	if q.look().awaited != "" {
		if err := write(q.tables); !errors.Is(err, core.ErrChanged) {
			return err
		}
	}
	if !q.await(ctx) {
		return errUnanswered
	}
	return write(nil)
}

func (q *inquiry) awaitWhile(ctx context.Context, waits func(standing) bool) bool {
	for now := q.look(); waits(now); now = q.look() {
		select {
		case <-now.heard:
		case <-time.After(lookEvery): // a site may have gone dark
		case <-ctx.Done():
			q.mu.Lock()
			defer q.mu.Unlock()
			q.inVain = true
			return false
		}
	}
	return true
}

// wait is for the job's status. It has a remedy once the site is slower than a sound one.
func (s standing) wait(j ledger.Job) (w wait) {
	if s.awaited == "" {
		return w
	}
	w.why = fmt.Sprintf("site %s has yet to say whether a load failed there while it could not reach the ledger", s.awaited)
	if j.FailedAhead != "" && !s.final {
		w.why += "; the job runs again once it has, since it failed on the input that is known so far: " + j.FailedAhead
	} else if !s.inVain {
		w.why += "; the other sites work ahead"
	}
	if s.waited >= answerPatience {
		w.remedy = fmt.Sprintf("see `braid doctor`, and bring site %s back in reach", s.awaited)
		w.causes = []piece.Cause{{Kind: piece.ForDark, Site: s.awaited}}
	}
	return w
}

// fail ends the attempt. A failure on a provisional pin counts only once that is final, since other input might not cause it.
// If a site holds that up, the pin is dropped so that the failed work gives its slots and disk space back.
func (a *attempt) fail(reason string) {
	overdue := !a.record.Deadline.IsZero() && a.term.Ledger.Now().After(a.record.Deadline)
	if q := a.inquiry; q != nil && !overdue && !q.look().final {
		ctx, cancel := context.WithTimeout(a.ctx, answerPatience)
		defer cancel()
		if !q.await(ctx) && !q.look().final {
			a.startOver(ledger.Restart{Failure: reason, Heard: q.answers()})
			return
		}
	}
	a.failForGood(reason)
}

// startOver tries until the ledger has answered, or the job is no longer this driver's.
func (a *attempt) startOver(why ledger.Restart) {
	if _, ok := a.awaitRecord(a.ctx); !ok {
		return
	}
	slog.Info("job starts again", "job", a.record.ID, "reason", why.Warning+why.Failure)
	if _, err := a.term.Ledger.StartOver(a.ctx, a.record.Attempt, a.record.Epoch, why); err != nil && a.ctx.Err() == nil {
		slog.Warn("start a job again", "job", a.record.ID, "err", err)
	}
}
