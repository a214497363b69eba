package lead

import (
	"maps"
	"slices"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
	"braid/internal/sample"
)

// progressEvery spaces out news of an unfinished map, which only informs.
const progressEvery = 500 * time.Millisecond

// rivalWork is the least Rank.Work of a job that has a use for links that another leaves idle.
const rivalWork = 26

// progress is what the driver has been told of a share.
type progress struct {
	told    order.Progress
	toldAt  time.Duration
	begun   bool
	missing *order.Missing // as the planner last found it
}

func (l *Lead) report(a *attempt) {
	for _, st := range a.stages {
		if st.resolved {
			l.reportProgress(a, st)
		}
		if st.layout != nil {
			l.reportHoldings(a, st)
		}
	}
	r := a.report
	if r.Fresh || r.Failure != "" || r.Confirmed != nil || len(r.Progress)+len(r.Holdings) > 0 {
		r.Attempt, r.Epoch = a.owner, a.epoch
		l.out.Reports = append(l.out.Reports, Report{a.driver, r})
		a.report = order.Report{}
	}
}

// noteEffort rides with the report of the part that was made.
func (a *attempt) noteEffort(w work, took time.Duration) {
	effort := order.Effort{Layout: w.key.of, Took: took}
	for _, in := range w.inputs {
		effort.Bytes += in.Size
	}
	a.report.Efforts = append(a.report.Efforts, effort)
}

func (l *Lead) reportProgress(a *attempt, st *stage) {
	p := &st.progress
	if !p.begun {
		p.begun, p.toldAt = true, l.now
	}
	now := order.Progress{Feed: st.feed.ID, Batches: len(st.batches), Missing: p.missing}
	now.Mapped, now.Bytes = len(st.batches)-st.all.unmapped, st.all.bytes
	now.Rivals = slices.ContainsFunc(l.attempts, func(b *attempt) bool { return b != a && b.rank.Work >= rivalWork })
	if now.Missing != nil {
		now.Missing.Absent = l.Absent()
	}
	run, known := st.run()
	now.Run = run
	// A layout that names this run has no more use for the sample.
	laid := st.layout != nil && st.layout.Names(st.share, run)
	if st.headBatches() > 0 && st.head.unmapped == 0 {
		now.Head = new(st.head.run)
	}
	switch {
	case known && !laid && (p.told.Sample == nil || p.told.Run != run):
		now.Sample = st.sample()
	case now.Head != nil && (p.told.Head == nil || *p.told.Head != *now.Head):
		if st.layout == nil && !known && !now.Rivals {
			now.Foresight = st.foresee()
		}
	case !sameMissing(now.Missing, p.told.Missing):
		if known && !laid {
			now.Sample = p.told.Sample
		}
	case now.Mapped == p.told.Mapped:
		return
	case !known && l.now < p.toldAt+progressEvery:
		a.wake = min(a.wake, p.toldAt+progressEvery)
		return
	}
	p.told, p.toldAt = now, l.now
	a.report.Progress = append(a.report.Progress, now)
}

func sameMissing(a, b *order.Missing) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Split == b.Split && (a.Unread == "") == (b.Unread == "") && slices.Equal(a.Absent, b.Absent)
}

func (st *stage) sample() sample.Share {
	share := make(sample.Share, len(st.feed.Stage.Sides))
	for s, side := range st.feed.Stage.Sides {
		share[s] = sample.Merge(sampled(st.batches, s), side.Combine != "")
	}
	return share
}

// foresee returns the sample to expect of the whole share, unless its head
// is too small for that to be of use, or no guide to the rest.
func (st *stage) foresee() sample.Share {
	files := sampled(st.batches[:st.headBatches()], 0)
	if st.head.bytes < st.feed.Limited().Early/128 || !sample.Alike(files) {
		return nil
	}
	return sample.Share{sample.Merge(files, st.feed.Stage.Sides[0].Combine != "")}.Times(float64(len(st.batches)) / float64(len(files)))
}

func sampled(batches []*batch, side int) (files []sample.File) {
	for _, b := range batches {
		if b.side == side {
			files = append(files, sample.File{Rows: b.output.Rows, Bytes: b.output.Tight, Marks: b.output.Sample})
		}
	}
	return files
}

func (l *Lead) reportHoldings(a *attempt, st *stage) {
	if st.unreportedAll {
		for g := range st.layout.Groups() {
			st.unreported[g] = true
		}
	}
	p, changed := planner{&l.catalog, a, st}, slices.Sorted(maps.Keys(st.unreported))
	p.discardSpent(changed)
	for _, g := range changed {
		h := order.Holding{Layout: st.layout.ID, Group: g, Plain: st.plain[g]}
		for _, q := range l.catalog.held(p.label(Piece, g)) {
			h.Pieces = append(h.Pieces, order.HeldPiece{Cover: q.Label.Cover, Size: q.File.Size})
		}
		for _, q := range l.catalog.held(p.label(Part, g)) {
			key := holdKey{a.owner, q.File.Hash}
			kept := l.kept(key)
			if st.feed.Publish && !kept {
				l.suspect(key)
			}
			h.Parts = append(h.Parts, order.HeldPart{File: q.File, Rows: q.Rows, Sum: q.Sum, Kept: kept})
		}
		if packed := first(l.catalog.held(p.label(Packed, g))); packed != nil {
			h.Packed = packed.File.Size
		}
		if was := st.reported[g]; was.Packed != h.Packed || was.Plain != h.Plain || !slices.Equal(was.Pieces, h.Pieces) || !slices.Equal(was.Parts, h.Parts) {
			st.reported[g] = h
			a.report.Holdings = append(a.report.Holdings, h)
		}
	}
	if len(changed) > 0 {
		st.unreported = map[int]bool{} // a cleared map would stay as slow to go through as when it had every group
	}
	st.unreportedAll = false
}

// A confirmation is one round of asking nodes to read their disks (rule 5).
type confirmation struct {
	round   int
	unseen  map[piece.Hash]bool
	waiting int // for so many nodes
}

func (l *Lead) startConfirming(a *attempt, ask *order.Confirm) {
	c := &confirmation{round: ask.Round, unseen: map[piece.Hash]bool{}}
	a.confirm = c
	byNode := map[*node][]Input{}
	for _, f := range ask.Files {
		if !c.unseen[f.Hash] {
			c.unseen[f.Hash] = true
			for _, n := range l.catalog.keepers(holdKey{a.owner, f.Hash}) {
				byNode[n] = append(byNode[n], Input{File: f})
			}
		}
	}
	for _, n := range l.nodes {
		inputs := byNode[n]
		if inputs == nil {
			continue
		}
		c.waiting++
		l.start(n, Task{Op: Confirm, Owner: a.owner, Inputs: inputs}, a, func(_ *run, o Outcome) {
			c.waiting--
			if o.Fault == None {
				for _, in := range inputs {
					delete(c.unseen, in.File.Hash)
				}
			}
			a.answer(c)
		})
	}
	a.answer(c)
}

// answer ends a confirmation as soon as its result is certain.
func (a *attempt) answer(c *confirmation) {
	if a.confirm == c && (len(c.unseen) == 0 || c.waiting == 0) {
		a.confirm = nil
		a.report.Confirmed = &order.Confirmed{Round: c.round, All: len(c.unseen) == 0}
	}
}
