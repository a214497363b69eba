package sim

import (
	"reflect"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/permit"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// The ledger is modelled as one log that never loses a write. A site that cannot
// reach most voters can neither write to it nor learn from it.

// epoch is time 0 of every run.
var epoch = time.Unix(1e9, 0)

// A query is a job as its user sees it.
type query struct {
	ledger.Job // the latest record

	submitted, ended time.Duration
	manifest         *piece.Manifest
	published        map[piece.Hash]bool // its files
	makes            *slice              // if it is a slice's job
	chain            int                 // as in piece.Rank
	then             []func()            // are called once it has ended
}

func (w *world) queryOf(attempt piece.Owner) *query {
	id, _ := tabledb.JobOf(attempt)
	return w.byID[id]
}

func (w *world) pins(j ledger.Job) (pins []tabledb.Pin) {
	for _, name := range j.Tables {
		pins = append(pins, tabledb.Pin{Table: name, Version: w.tables[name].version})
	}
	return pins
}

// submit writes a job with its input pinned, as a node's service does.
func (w *world) submit(q *query, spec ledger.Spec, driver *site) {
	spec.RequestID, spec.Now = spec.Name, epoch.Add(w.now)
	j := ledger.NewJob(spec, driver.name, "sim")
	j.Seq = int64(len(w.log) + 1)
	j, _ = j.WithPin(j.Attempt, j.Epoch, w.pins(j))
	w.queries, w.byID[j.ID] = append(w.queries, q), q
	w.record(q, j)
}

func (w *world) cancel(q *query) {
	if j, err := q.Cancel("by its user", epoch.Add(w.now)); err == nil {
		w.record(q, j)
	}
}

// retry passes over a site that may not drive the job, as a node's service does.
func (w *world) retry(q *query, driver *site) {
	for w.rules.Ask(q.Data(), driver.name, permit.Work) == permit.No {
		driver = w.sites[(driver.number+1)%len(w.sites)]
	}
	if j, err := q.Retry(driver.name, "sim", epoch.Add(w.now)); err == nil {
		w.record(q, j)
	}
}

func (w *world) allEnded() bool {
	return !slices.ContainsFunc(w.queries, func(q *query) bool { return !q.State.Ended() })
}

func (w *world) record(q *query, j ledger.Job) {
	if reflect.DeepEqual(q.Job, j) {
		return
	}
	w.checkRecord(q.Job, j)
	w.say("ledger: %s is %s, as %s at %s in epoch %d %s", j.Name, j.State, j.Attempt, j.Driver, j.Epoch, j.Reason)
	q.Job, q.ended, w.log = j, w.now, append(w.log, j)
	w.logged = append(w.logged, w.now)
	for _, s := range w.sites {
		w.after(w.ledgerDelay(s), func() { w.catchUp(s) })
	}
	for ; j.State.Ended() && len(q.then) > 0; q.then = q.then[1:] {
		q.then[0]()
	}
}

// ledgerDelay is the way from a site to the ledger's leader, or back.
func (w *world) ledgerDelay(s *site) time.Duration {
	return w.delay(s, w.sites[0]) + w.delay(w.sites[0], w.sites[len(w.sites)/2]) + w.witness.lag()
}

func (w *world) catchUp(s *site) {
	if s.quorate {
		s.applied = len(w.log)
	}
	for _, n := range s.nodes {
		if n.inTouch() && n.process.term != nil {
			n.process.term.office.follow(false)
		}
	}
}

// change makes one compare-and-swap. It gives up after a while, and a write that
// it has given up on, or whose writer has died, may still be made.
func (t *leadership) change(q *query, write func(ledger.Job) (ledger.Job, error), then func(ledger.Job, error)) {
	answered := false
	answer := func(j ledger.Job, err error) {
		if !answered {
			answered = true
			then(j, err)
		}
	}
	t.after(publishWithin, func() { answer(ledger.Job{}, core.ErrUnavailable) })
	var try func()
	try = func() {
		if answered {
			return
		}
		if !t.site.quorate || t.isolated > 0 {
			t.after(beat, try)
			return
		}
		t.world.after(t.ledgerDelay(t.site), func() {
			j, err := write(q.Job)
			if err == nil {
				t.record(q, j)
			}
			if t.site.quorate {
				t.after(t.ledgerDelay(t.site), func() { answer(j, err) })
			}
		})
	}
	try()
}

// fate is what a voter with so much of the log says of an owner.
func (w *world) fate(owner piece.Owner, applied int) (fate ledger.Fate) {
	if s := w.sliceOf(owner); s != nil {
		return s.fate()
	}
	q := w.queryOf(owner)
	if q == nil {
		return ledger.Fate{Life: ledger.Alive}
	}
	for _, j := range slices.Backward(w.log[:applied]) {
		if j.ID == q.ID {
			fate.Life = j.Life(owner)
			break
		}
	}
	if fate.Life == ledger.Kept {
		fate.Files = q.published
	}
	return fate
}

func (q *query) setManifest(m piece.Manifest) {
	q.manifest, q.published = &m, map[piece.Hash]bool{}
	for _, p := range m.Parts {
		q.published[p.Hash] = true
	}
}
