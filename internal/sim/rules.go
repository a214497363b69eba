package sim

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/ledger"
)

// This file holds every run to those of the design's rules that need no rows.

// A copyAt is a file that a site keeps for an owner.
type copyAt struct {
	site  piece.Site
	owner piece.Owner
	hash  piece.Hash
}

// confirmedWithin is the oldest that a site's word on its disks may be.
const confirmedWithin = 15 * time.Second

// checkManifest is rule 5, at the moment when a driver asks to publish.
func (w *world) checkManifest(a *attempt, m piece.Manifest) {
	for i, part := range m.Parts {
		safe := 0
		for _, s := range w.sites {
			lostAt, lost := w.lost[copyAt{s.name, a.record.Attempt, part.Hash}]
			if slices.Contains(part.Sites, s.name) && (s.keepers(a.record.Attempt, part.Hash) > 0 || lost && w.now-lostAt < confirmedWithin) {
				safe++
			}
		}
		// The files of an attempt that has ended are rightly gone.
		if safe < min(2, len(w.sites)) && a.query.Life(a.record.Attempt) == ledger.Alive {
			w.violate("rule 5: part %d of %s is to be published at %v, but is synced at %d of them", i, a.record.Name, part.Sites, safe)
		}
	}
	if err := m.Check(len(w.sites)); err != nil {
		w.violate("rule 5: %v", err)
	}
}

// checkPublished is the first promise, at the moment when the ledger takes a manifest.
func (w *world) checkPublished(a *attempt, was ledger.Job, m piece.Manifest) {
	if was.State != ledger.Running || was.Attempt != a.record.Attempt || was.Epoch != a.record.Epoch {
		w.violate("rule 5: %s published in epoch %d, while the job was %s as %s in epoch %d", a.record.Attempt, a.record.Epoch, was.State, was.Attempt, was.Epoch)
	}
	w.kernel.checkOutput(a.query, was.Pin, m)
	w.witness.published(a, was)
}

func (w *world) checkRecord(was, now ledger.Job) {
	switch {
	case was.State == ledger.Finished:
		w.violate("rule 5: %s had finished, and became %s", was.Name, now.State)
	case was.Attempt == now.Attempt && was.Pin != nil && !reflect.DeepEqual(was.Pin, now.Pin):
		w.violate("rule 1: %s was pinned twice", was.Attempt)
	}
}

// checkRelease is rule 6.
func (w *world) checkRelease(n *node, h lead.Hold) {
	if s := w.sliceOf(h.Owner); s != nil && s.dropped {
		return
	}
	q := w.queryOf(h.Owner)
	if q == nil || q.Attempt == h.Owner && (!q.State.Ended() || q.manifest != nil && h.Durable && q.published[h.File.Hash]) {
		w.violate("rule 6: %s deleted %.8v, which %s still needs", n.name, h.File.Hash, h.Owner)
	}
}

// A copyOn is a file that a node keeps for an owner.
type copyOn struct {
	node  *node
	owner piece.Owner
	hash  piece.Hash
}

type vouch struct {
	copyOn
	to *leadership
}

// awaitConfirmation voids what the node told the same lead before.
func (w *world) awaitConfirmation(r *run) {
	for _, in := range r.Inputs {
		delete(w.vouched, vouch{copyOn{r.node, r.Owner, in.File.Hash}, r.shift.lead})
	}
}

func (w *world) confirmed(r *run, hash piece.Hash) {
	w.vouched[vouch{copyOn{r.node, r.Owner, hash}, r.shift.lead}] = w.now
}

// noteSurvivors records who has confirmed the file, at the moment when a lead sends a Trim. A paused
// victim may carry it out after later rounds have asked the same nodes again.
func (t *leadership) noteSurvivors(trim lead.Task) {
	t.survivors[trim.ID] = map[*node]time.Duration{}
	for _, n := range t.site.nodes {
		if at, vouched := t.vouched[vouch{copyOn{n, trim.Owner, trim.Inputs[0].File.Hash}, t}]; vouched {
			t.survivors[trim.ID][n] = at
		}
	}
}

// checkTrim is the exception to rule 6, just after a copy was deleted: the file has not fallen below its
// copies. The only excuse is a fault that struck a survivor after it had confirmed its copy to this lead.
func (w *world) checkTrim(r *run, h lead.Hold) {
	left := 0
	for _, n := range r.site.nodes {
		c := copyOn{n, h.Owner, h.File.Hash}
		vouchedAt, vouched := r.shift.lead.survivors[r.ID][n]
		if destroyedAt, destroyed := w.destroyed[c]; n.keeps(h.Owner, h.File.Hash) || n != r.node && vouched && destroyed && destroyedAt >= vouchedAt {
			left++
		}
	}
	if left < copies(h.Owner) && w.fate(h.Owner, len(w.log)).Keeps(h.File.Hash) {
		w.violate("rule 6: %s deleted %.8v of %s as surplus, which leaves %d copies", r.name, h.File.Hash, h.Owner, left)
	}
	// Two leads seldom race closely enough for a missing fence to cost a copy, so the fence is checked for itself.
	fenced := 0
	for n, vouchedAt := range r.shift.lead.survivors[r.ID] {
		if n != r.node && vouchedAt >= r.shift.since {
			fenced++
		}
	}
	if fenced < copies(h.Owner) {
		w.violate("rule 6: %s deleted %.8v of %s, though only %d survivors confirmed during its session", r.name, h.File.Hash, h.Owner, fenced)
	}
	if r.site.keepers(h.Owner, h.File.Hash) == 0 { // every survivor has been destroyed, which no number of copies outlives
		w.reach("faults took all survivors before a surplus copy went")
		w.lost[copyAt{r.site.name, h.Owner, h.File.Hash}] = w.now
	}
}

// checkDiscard is rule 6 too: a job that lives may give up only its own scratch.
func (w *world) checkDiscard(n *node, h lead.Hold) {
	if h.Durable || w.queryOf(h.Owner) == nil {
		w.violate("rule 6: %s discarded %.8v, which is no scratch of %s", n.name, h.File.Hash, h.Owner)
	}
}

// checkFailure allows only failures that the job or its input really has.
func (w *world) checkFailure(a *attempt, reason string) {
	var cause string
	switch q := a.query; {
	case reason == badRow && w.kernel.refuses(q):
		cause = "a bad row"
	case strings.HasPrefix(reason, "the deadline passed") && !a.record.Deadline.IsZero() && !epoch.Add(w.now).Before(a.record.Deadline):
		cause = "its deadline"
	case strings.HasPrefix(reason, "it does not fit") && w.kernel.mayNotFit(q):
		cause = "its size"
	case w.namesLostSplit(reason):
		cause = "a lost split"
	case w.rules != nil && strings.Contains(reason, "its data may"):
		cause = "a rule on where data may go"
	case w.namesOwnLimit(a, reason):
		cause = "a limit"
	default:
		w.violate("%s failed without cause: %s", q.Name, reason)
	}
	w.reach("a job failed for " + cause)
}

// namesOwnLimit reports whether the reason is a limit that the job set. However many sites
// and drivers have counted its running time, that cannot be more than the attempt's age.
func (w *world) namesOwnLimit(a *attempt, reason string) bool {
	began := slices.IndexFunc(w.log, func(j ledger.Job) bool { return j.Attempt == a.record.Attempt })
	return slices.ContainsFunc(piece.Resources, func(r piece.Resource) bool {
		limit := a.record.Limits[r]
		tooSoon := r == piece.Time && w.now-w.logged[began] < time.Duration(limit)
		return limit > 0 && !tooSoon && strings.HasPrefix(reason, fmt.Sprintf("it went over its %v limit of %s", r, r.Format(limit)))
	})
}

func (w *world) namesLostSplit(reason string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(w.lost)), func(c copyAt) bool {
		return c.owner == loads && strings.Contains(reason, fmt.Sprint("split ", c.hash))
	})
}
