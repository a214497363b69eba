package driver

import (
	"context"
	"hash/fnv"
	"log/slog"
	"slices"
	"time"

	"braid/internal/fair"
	"braid/internal/ledger"
	"braid/internal/permit"
	"braid/internal/piece"
)

// This file follows which jobs are this office's to drive. A job is its own if the
// ledger names its site; but if another lead may have driven it in the present
// epoch, it is claimed first, which fences that driver.

const (
	// claimAfter is how long a site may be silent before its jobs are taken. Each
	// later heir waits heirGap longer, in case the one before is gone too.
	claimAfter = 4 * time.Second
	heirGap    = 3 * time.Second
)

// An entry is a job that has not ended.
type entry struct {
	record ledger.Job
	// inherited says that it names this site, but another lead may have driven it.
	inherited bool
	// claimed is the epoch that this office took it at.
	claimed  int64
	claiming bool
	// claimAgain keeps two leads of one site from taking a job from each other without pause.
	claimAgain time.Duration
	attempt    *attempt
}

// recorded takes the ledger's latest word on a job.
func (t *term) recorded(j ledger.Job, before bool) {
	t.with(func() {
		e := t.cases[j.ID]
		if e == nil {
			e = &entry{record: j, inherited: before}
			t.cases[j.ID] = e
		}
		if j.Epoch < e.record.Epoch {
			return
		}
		if j.Attempt != e.record.Attempt || j.State.Ended() {
			t.Ended(e.record.Attempt)
		}
		if j.Epoch != e.record.Epoch || j.State.Ended() {
			t.stop(e)
			e.inherited = j.Attempt == e.record.Attempt && j.Epoch != e.claimed
		}
		if e.record = j; j.State.Ended() {
			delete(t.cases, j.ID)
		}
	})
}

// heardSites lists the sites that are in touch, and notes the time if they are too few.
func (t *term) heardSites() []piece.Site {
	sites := t.atlas.Sites()
	heard := slices.DeleteFunc(slices.Clone(sites), func(s piece.Site) bool { return t.atlas.Silent(s, t.now()) > 0 })
	if 2*len(heard) < len(sites) {
		t.outnumbered = t.now()
	}
	return heard
}

// takeUp starts this site's jobs, and claims those whose driver is gone.
func (t *term) takeUp(ticked bool) {
	heard := t.heardSites()
	for _, e := range t.cases {
		switch mine := e.record.Driver == t.self; {
		case e.attempt != nil, e.claiming:
		case mine && !e.inherited:
			e.attempt = t.begin(e.record, e.claimed == e.record.Epoch && e.claimed != 0)
		case t.now() < e.claimAgain:
		case mine, ticked && t.isHeir(e.record, heard):
			t.claim(e)
		}
	}
	t.admit()
}

// isHeir reports whether it is this site's turn to take a job from a silent site.
// Each job has its own order of heirs, so that they share the work.
func (t *term) isHeir(j ledger.Job, heard []piece.Site) bool {
	silent := min(max(t.atlas.Silent(j.Driver, t.now()), t.atlas.Stranded(j.Driver, t.now())), t.now()-t.outnumbered)
	me := slices.Index(heard, t.self)
	if silent < claimAfter || me < 0 || t.atlas.Stranded(t.self, t.now()) > 0 || t.atlas.Rules.Ask(j.Data(), t.self, permit.Work) == permit.No {
		return false
	}
	lot := fnv.New32a()
	lot.Write([]byte(j.ID))
	turn := (me + int(lot.Sum32()>>1)) % len(heard)
	return silent >= claimAfter+time.Duration(turn)*heirGap
}

// claim fences the job's present driver, and makes this site the next.
func (t *term) claim(e *entry) {
	from := e.record
	e.claiming, e.claimAgain = true, t.now()+2*time.Second
	t.work.Go(func() {
		ctx, cancel := context.WithTimeout(fair.For(t.ctx, from.User, from.Priority), 5*time.Second)
		defer cancel()
		j, err := t.Ledger.Claim(ctx, from.ID, from.Epoch, t.self)
		if err != nil {
			t.with(func() { e.claiming = false })
			return
		}
		slog.Info("took over a job", "job", j.ID, "from", from.Driver, "epoch", j.Epoch)
		t.with(func() {
			e.claiming, e.claimed = false, j.Epoch
			if j.Epoch >= e.record.Epoch {
				e.record, e.inherited = j, false
			}
		})
	})
}

func (t *term) stop(e *entry) {
	if a := e.attempt; a != nil {
		a.cancel()
		delete(t.running, a.record.Attempt)
		e.attempt = nil
	}
}

// startOver drives every job afresh, from the pieces that exist. A driver knows
// only the sites that there were when it began, and may find none of them fit
// for a second copy. So it is replaced whenever a site leaves, or comes into service.
func (t *term) startOver() {
	for _, e := range t.cases {
		if e.attempt != nil {
			t.stop(e)
			e.inherited = true
		}
	}
}
