package driver

// This file asks a job's sites for their cuts (rule 1). Each site's side of that is in cut.go.
//
// A site confirms loads in its own log, where the pin cannot see them. To ask every site before the pin would cost each job a round
// trip, and keep it from starting while a site is dark. So the job is pinned first, and each site maps its share as soon as it has made
// its cut. The job is reported as waiting until its sites have answered, since one of them may find that it needs a newer pin.
// See journal/site-ingest.md.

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

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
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
	// soundInquiry is longer than sound sites take to answer, with a brief wait for their open loads.
	soundInquiry = 2 * firstWord
	// askAgainAfter is the pause after a question that has failed.
	askAgainAfter = 250 * time.Millisecond
	// recheckEvery is how often a job that is held up asks whether its sites still have their cuts.
	recheckEvery = 15 * time.Second
)

// An inquiry asks the sites for one attempt.
type inquiry struct {
	mesh  *mesh.Mesh
	began time.Time
	// sites are those whose answers the job's record lacks.
	sites []piece.Site
	// concerns has each site's at the start. No failed load holds a job that mayBePartial.
	concerns     map[piece.Site]concern
	mayBePartial bool
	// recompared are the sites that an earlier driver had heard before it could compare their files with all the others' (twins.go).
	recompared []piece.Site
	twins      twinFinder

	mu      sync.Mutex
	unheard map[piece.Site]concern
	// held has what each site says that it waits for before it can answer.
	held    map[piece.Site]wait
	answers ledger.Answers
	// heardAt has the sites that load the job's tables, and have answered. It is nil once again has been closed; see askOnceMore.
	heardAt map[piece.Site]time.Time
	again   chan struct{}
	// heldAt is when a site that the job must wait for last failed to answer, or said that it waits.
	heldAt time.Time
	heard  chan struct{} // closed and replaced whenever a site has answered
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
	// A debtor is waited for while it is dark too: it has a share that the job needs anyway, is expected to load one of the
	// tables, or has said that it waits for a load.
	debtor
)

// concernOf is what one table makes of a site. One that is being drained and has handed its rows over is not waited for while it
// is dark, since its machines may have been switched off.
func concernOf(site piece.Site, standing mesh.Standing, table tabledb.Table, j ledger.Job) concern {
	hasShare := slices.Contains(table.Grants.Sites(), site) || slices.ContainsFunc(table.Loads, func(l tabledb.Load) bool { return l.Site == site })
	declared := slices.Contains(table.Sites, site)
	sealed := slices.ContainsFunc(table.Seals, func(s tabledb.Seal) bool { return s.Site == site })
	expected := declared || len(table.Sites) == 0 && (sealed || hasLoaded(site, table))
	owes := hasShare || expected && !j.AllowPartial && (standing == mesh.Serving || declared && !sealed)
	switch {
	case owes:
		return debtor
	case expected:
		return loader
	}
	return stranger
}

// hasLoaded also finds a first load that is open or has failed, and rows that lie at an heir, or have been dropped or have expired.
func hasLoaded(site piece.Site, table tabledb.Table) bool {
	isOwn := func(l tabledb.Load) bool { return l.Origin() == site }
	return table.LastDropped[site] != "" || table.Retention.Began[site] != "" || slices.Contains(table.Losers, site) ||
		slices.ContainsFunc(table.Loads, isOwn) || table.Grants.Of(site).Opening || len(table.Failures(site)) > 0
}

// newInquiry leaves out the sites that have been removed or left out. It waits for those whose answers the job's record has only if
// that lacks some site's cut, since one driver must compare the files of all cuts.
func newInquiry(m *mesh.Mesh, j ledger.Job, pinned []tabledb.Table) *inquiry {
	q := &inquiry{mesh: m, began: time.Now(), unheard: map[piece.Site]concern{}, held: map[piece.Site]wait{}, heard: make(chan struct{}), final: !j.Asking}
	q.concerns, q.heardAt, q.again = map[piece.Site]concern{}, map[piece.Site]time.Time{}, make(chan struct{})
	q.mayBePartial = j.AllowPartial
	hasCut := map[piece.Site]bool{}
	for _, table := range pinned {
		for _, site := range m.Sites() {
			if !table.IsOutput() && !j.LeavesOut(site) && m.SiteStanding(site) != mesh.Removed {
				q.concerns[site] = max(q.concerns[site], concernOf(site, m.SiteStanding(site), table, j))
				hasCut[site] = hasCut[site] || slices.Contains(table.Grants.Sites(), site)
			}
		}
	}
	q.sites = tabledb.Except(slices.Sorted(maps.Keys(q.concerns)), func(site piece.Site) bool { return slices.Contains(j.Heard, site) })
	lacksCut := slices.ContainsFunc(q.sites, func(site piece.Site) bool { return hasCut[site] })
	for site, concern := range q.concerns {
		switch {
		case slices.Contains(q.sites, site):
			q.unheard[site] = concern
		case hasCut[site] && lacksCut:
			q.unheard[site], q.recompared = concern, append(q.recompared, site)
		case concern != stranger && j.Asking:
			q.heardAt[site] = time.Time{}
		}
	}
	return q
}

// inquire begins to ask. A site that has been heard is asked again if it has a cut, which its log may have lost.
func (a *attempt) inquire(j ledger.Job, pinned []tabledb.Table) *inquiry {
	q := newInquiry(a.term.Mesh, j, pinned)
	for _, site := range a.term.Mesh.Sites() {
		hasCut := slices.ContainsFunc(pinned, func(t tabledb.Table) bool { return slices.Contains(t.Grants.Sites(), site) })
		if hasCut || slices.Contains(q.sites, site) || j.Asking && q.concerns[site] != stranger {
			a.term.work.Go(func() { a.ask(q, site, questionFor(site, j, pinned)) })
		}
	}
	a.term.work.Go(func() { a.remember(q, j.Asking) })
	return q
}

// answered gives what the sites have answered so far. It gives nothing until the files of those in the job's record have been compared too.
func (q *inquiry) answered() ledger.Answers {
	if q == nil { // a slice asks no site
		return ledger.Answers{}
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if slices.ContainsFunc(q.recompared, func(site piece.Site) bool { return q.unheard[site] == debtor }) {
		return ledger.Answers{}
	}
	return ledger.Answers{Sites: slices.Clip(q.answers.Sites), Cuts: slices.Clip(q.answers.Cuts), Without: slices.Clip(q.answers.Without), Warnings: slices.Clip(q.answers.Warnings)}
}

// remember records which sites have been heard, and when the job may be reported as running. It pauses first, so that a brief job costs no write.
// It also ends the wait for a site, as the gate ends one for a late site.
func (a *attempt) remember(q *inquiry, asking bool) {
	if _, ok := a.awaitRecord(a.ctx); !ok {
		return
	}
	briefly, cancel := context.WithTimeout(a.ctx, briefJob)
	q.await(briefly)
	took := time.Since(q.began)
	if ctxtime.Sleep(a.ctx, lookEvery-took); a.looksSmall() {
		ctxtime.Sleep(briefly, briefInquiries*took)
	}
	cancel()
	for recorded := 0; a.ctx.Err() == nil && (asking || recorded < len(q.sites)); ctxtime.Sleep(a.ctx, lookEvery) {
		now := q.look() // before the answers, so that those which have made it final are in the same write
		heard := q.answered()
		if (len(heard.Sites) > recorded || asking && now.final) && a.term.Ledger.Hear(a.ctx, a.record.Attempt, a.record.Epoch, heard, now.final) == nil {
			recorded, asking = len(heard.Sites), asking && !now.final
			continue
		}
		if w, at := now.wait(), a.term.Ledger.Now(); w.remedy != "" {
			if reason := w.giveUp(a.record, at.Add(-now.waited), at); reason != nil {
				a.failForGood(reason.Error())
			}
		}
	}
}

// ask goes on until a site has answered, or has been removed. After that it asks only for askOnceMore, or if the job is held up.
func (a *attempt) ask(q *inquiry, site piece.Site, question cutQuestion) {
	for again := q.again; a.ctx.Err() == nil; {
		question.Asking = !q.look().final
		answer, err := askForCut(a.ctx, q.mesh, site, question)
		switch {
		case q.mesh.SiteStanding(site) == mesh.Removed:
			q.hear(site, cutAnswer{}, false)
			return
		case err != nil:
			slog.Debug("ask a site for its cut", "job", a.record.ID, "site", site, "err", err)
			question.Told = ""
			q.hold(site, wait{})
			ctxtime.Sleep(a.ctx, askAgainAfter)
		case len(answer.Outdated) > 0:
			warning := fmt.Sprintf("job %s started again, since site %s had loads of table %s that it could not add to its input", a.record.ID, site, answer.Outdated[0])
			a.startOver(ledger.Restart{Warning: warning, Outdated: answer.Outdated, Overtook: map[piece.Site]piece.Position{site: answer.Position}})
			ctxtime.Sleep(a.ctx, askAgainAfter)
		case answer.Why != "":
			question.Told = answer.Why
			q.hold(site, wait{why: answer.Why, remedy: answer.Remedy, causes: answer.Causes})
		case q.twins.find(site, answer.Contents, &question.Twinned):
		default:
			q.hear(site, answer, true)
			for question.Heard = true; ; {
				select {
				case <-again:
					again = nil
				case <-a.ctx.Done():
				case <-time.After(recheckEvery):
					if !a.isHeldUp() {
						continue
					}
				}
				break
			}
		}
	}
}

// hold notes what a site waits for. The job then waits for that site, even if it goes dark.
func (q *inquiry) hold(site piece.Site, w wait) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if _, unheard := q.unheard[site]; unheard && w.why != "" {
		q.unheard[site] = debtor
	}
	if q.held[site] = w; q.unheard[site] == debtor {
		q.heldAt = time.Now()
	}
}

// hear ends the wait for a site.
func (q *inquiry) hear(site piece.Site, answer cutAnswer, answered bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	concern, unheard := q.unheard[site]
	if !unheard {
		return
	}
	if answered && concern != stranger && q.heardAt != nil {
		q.heardAt[site] = time.Now()
	}
	if delete(q.unheard, site); answered && slices.Contains(q.sites, site) && !slices.Contains(q.answers.Sites, site) {
		q.answers.Sites = append(q.answers.Sites, site)
		q.answers.Cuts, q.answers.Without = append(q.answers.Cuts, answer.Cuts...), append(q.answers.Without, answer.Without...)
		q.answers.Warnings = append(q.answers.Warnings, answer.Warnings...)
	}
	close(q.heard)
	q.heard = make(chan struct{})
}

func (a *attempt) isHeldUp() bool {
	a.term.mu.Lock()
	defer a.term.mu.Unlock()
	return a.heldUp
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
	// held joins what the sites say that they wait for.
	held  wait
	heard <-chan struct{}
}

// awaited needs the lock.
func (q *inquiry) awaited() (now standing) {
	for _, site := range slices.Sorted(maps.Keys(q.unheard)) {
		if concern := q.unheard[site]; concern == debtor || q.mesh.Reachable(site) && (concern == loader || time.Since(q.began) < strangerPatience) {
			now.awaited, now.held = cmp.Or(now.awaited, site), now.held.and(q.held[site])
		}
	}
	return now
}

// askOnceMore is for a job that has had to wait for some site. A load that has failed meanwhile at another must hold it too,
// as it would at the gate. So the job waits for each site's second answer as it did for the first, even if that site is dark. It needs the lock.
func (q *inquiry) askOnceMore() {
	for site, at := range q.heardAt {
		if !q.mayBePartial && (at.Before(q.heldAt) || time.Since(at) > soundInquiry) {
			q.unheard[site] = max(q.concerns[site], loader)
		}
	}
	if q.heardAt = nil; q.awaited().awaited != "" {
		close(q.again)
	}
}

func (q *inquiry) look() standing {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := q.awaited()
	if now.awaited == "" && !q.final && q.heardAt != nil {
		q.askOnceMore()
		now = q.awaited()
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

// and joins two waits, and keeps the first remedy.
func (w wait) and(other wait) wait {
	if w.why == "" || other.why == "" {
		return wait{why: w.why + other.why, remedy: w.remedy + other.remedy, causes: slices.Concat(w.causes, other.causes)}
	}
	return wait{why: w.why + "; " + other.why, remedy: cmp.Or(w.remedy, other.remedy), causes: slices.Concat(w.causes, other.causes)}
}

// errUnanswered says that a site's answer has not come in time.
var errUnanswered = errors.New("a site has yet to answer")

// await reports whether the job waits for no site, once that is so or the context has ended.
func (q *inquiry) await(ctx context.Context) bool {
	if q == nil {
		return true
	}
	for now := q.look(); now.awaited != ""; now = q.look() {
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

// wait is for the job's status. It has a remedy if a site waits for a load, or is slower than a sound one.
func (s standing) wait() (w wait) {
	if s.awaited == "" || s.held.why != "" {
		return s.held
	}
	w.why = fmt.Sprintf("site %s has yet to say whether a load failed there, and which ones it has confirmed", s.awaited)
	if !s.inVain {
		w.why += "; the other sites work ahead"
	}
	if s.waited >= answerPatience {
		w.remedy = fmt.Sprintf("see `braid doctor`, and bring site %s back in reach", s.awaited)
		w.causes = []piece.Cause{{Kind: piece.ForDark, Site: s.awaited}}
	}
	return w
}

// fail ends the attempt. It gives the sites a moment to answer first, since a newer pin might not cause the failure.
func (a *attempt) fail(reason string) {
	overdue := !a.record.Deadline.IsZero() && a.term.Ledger.Now().After(a.record.Deadline)
	if q := a.inquiry; q != nil && !overdue && !q.look().final {
		ctx, cancel := context.WithTimeout(a.ctx, answerPatience)
		defer cancel()
		q.await(ctx)
	}
	a.failForGood(reason)
}

// startOver tries until the ledger has answered, or the job is no longer this driver's.
func (a *attempt) startOver(why ledger.Restart) {
	if _, ok := a.awaitRecord(a.ctx); !ok {
		return
	}
	slog.Info("job starts again", "job", a.record.ID, "reason", why.Warning)
	if _, err := a.term.Ledger.StartOver(a.ctx, a.record.Attempt, a.record.Epoch, why); err != nil && a.ctx.Err() == nil {
		slog.Warn("start a job again", "job", a.record.ID, "err", err)
	}
}
