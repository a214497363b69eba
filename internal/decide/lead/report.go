package lead

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
	"braid/internal/decide/sample"
)

// progress is what the driver has been told of a share.
type progress struct {
	told     order.Progress
	toldAt   time.Duration
	begun    bool
	glimpsed bool
	missing  *order.Missing // as the planner last found it
}

// A reporter tells a driver of one stage.
type reporter struct {
	lead *Lead
	planner
}

func (l *Lead) report(a *Job) {
	for _, st := range a.stages {
		r := reporter{l, planner{&l.catalog, a, st}}
		if st.resolved {
			r.reportProgress()
		} else {
			r.reportUnlisted()
		}
		if st.layout != nil {
			r.reportHoldings()
		}
	}
	if a.shortage.State != a.shortageTold {
		a.report.Shortage, a.shortageTold = new(a.shortage), a.shortage.State
	}
	l.recallFromDisks(a)
	a.reportUsage(l.catalog.usage[a.owner])
	a.sent.tell(&a.report)
	if !a.report.Empty() {
		if a.cpu != a.cpuTold {
			a.report.CPU, a.cpuTold = piece.MillisOf(a.cpu), a.cpu
		}
		if a.filler != a.fillerTold {
			a.report.Filler, a.fillerTold = a.filler, a.filler
		}
		a.report.Attempt, a.report.Epoch = a.owner, a.epoch
		l.out.Reports = append(l.out.Reports, Report{a.driver, a.report})
		a.report = order.Report{}
	}
}

// reportUsage adds the attempt's disk usage to a report that is going anyway. It is
// worth a message of its own only when it has changed much.
func (a *Job) reportUsage(now order.Usage) {
	change := max(now.Total()-a.usageTold.Total(), a.usageTold.Total()-now.Total())
	if now != a.usageTold && (!a.report.Empty() || change > max(a.usageTold.Total()/usageParts, usageStep)) {
		a.report.Usage, a.usageTold = &now, now
	}
}

// reportProgress tells at once of a run or a missing split, and now and then of more batches.
func (r reporter) reportProgress() {
	a, st, p := r.attempt, r.stage, &r.stage.progress
	if !p.begun {
		p.begun, p.toldAt = true, r.lead.now
	}
	now := r.progress()
	mapped := now.Mapped == now.Batches
	// A layout that names this run and all others has no more use for the sample.
	sampling := mapped && (st.layout == nil || st.unnamed != nil || st.layout.Open != 0 || !st.layout.Accepts(piece.Share(st.share), now.Run))
	switch {
	case sampling && (p.told.Sample == nil || p.told.Run != now.Run):
		now.Sample = st.sample()
	case !sameMissing(now.Missing, p.told.Missing), now.Lacks != p.told.Lacks:
		if sampling {
			now.Sample = p.told.Sample
		}
	case now.Mapped == p.told.Mapped:
		return
	case !mapped && r.lead.now < p.toldAt+progressEvery:
		a.wake = min(a.wake, p.toldAt+progressEvery)
		return
	}
	if !p.glimpsed && !mapped && st.layout == nil {
		now.Glimpse, p.glimpsed = st.glimpse()
	}
	p.told, p.toldAt = now, r.lead.now
	a.report.Progress = append(a.report.Progress, now)
}

// reportUnlisted tells when a share cannot be divided for want of a list, and when that is over.
// Its batches are not known yet, and count as one that is not mapped.
func (r reporter) reportUnlisted() {
	a, st := r.attempt, r.stage
	now := order.Progress{Feed: st.feed.ID, Batches: 1, Lacks: st.lacks}
	if r.lead.now < st.unlistedUntil {
		now.Missing = new(st.unlisted)
		now.Missing.Absent = r.lead.View().MayBringBack()
	}
	if !sameMissing(now.Missing, st.progress.told.Missing) || now.Lacks != st.progress.told.Lacks {
		st.progress.told, a.report.Progress = now, append(a.report.Progress, now)
	}
}

// progress leaves out the samples, which are costly.
func (r reporter) progress() order.Progress {
	a, st := r.attempt, r.stage
	now := order.Progress{
		Feed: st.feed.ID, Mapped: len(st.batches) - st.all.unmapped, Batches: len(st.batches), Bytes: st.all.bytes, Missing: st.progress.missing,
		Lacks:  st.lacks,
		Took:   st.took[Map].median,
		Rivals: slices.ContainsFunc(r.lead.attempts, func(b *Job) bool { return b != a && b.rank.Rivals(a.rank) }),
	}
	now.Run, _ = st.run()
	if now.Missing != nil {
		now.Missing.Absent = r.lead.View().MayBringBack()
	}
	return now
}

func sameMissing(a, b *order.Missing) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Split == b.Split && (a.Unread == "") == (b.Unread == "") && slices.Equal(a.Absent, b.Absent)
}

func (st *Stage) sample() sample.Share {
	share := make(sample.Share, len(st.feed.Stage.Sides))
	for s, side := range st.feed.Stage.Sides {
		share[s] = sample.Merge(sampled(st.batchesOf(s)), side.Combine != "", len(share))
		if st.feed.Stage.Hashed {
			share[s] = share[s].WithoutKeys()
		}
	}
	return share
}

func sampled(batches []*batch) (files []sample.File) {
	for _, b := range batches {
		files = append(files, sample.File{Rows: b.output.Rows, Bytes: b.output.Tight, Marks: b.output.Sample})
	}
	return files
}

func (r reporter) reportHoldings() {
	a, st := r.attempt, r.stage
	if st.unreportedAll {
		for g := range st.layout.Groups() {
			st.unreported[g] = true
		}
	}
	changed := slices.Sorted(maps.Keys(st.unreported))
	r.discardSpent(changed)
	for _, g := range changed {
		if h := r.holding(g); !h.SaysTheSame(st.reported[g]) {
			st.reported[g] = h
			a.report.Holdings = append(a.report.Holdings, h)
		}
	}
	if len(changed) > 0 {
		st.unreported = map[int]bool{} // a cleared map would stay as slow to go through as when it had every group
	}
	st.unreportedAll = false
}

// holding is all that the site has of a group. A part of the job's output that is
// on too few nodes is put up for repair.
func (r reporter) holding(group int) order.Holding {
	st := r.stage
	h := order.Holding{Layout: st.layout.ID, Group: group, Plain: st.plain[group]}
	for _, q := range r.pieces(group) {
		h.Pieces = append(h.Pieces, order.HeldPiece{Cover: q.Label.Cover, Size: cmp.Or(q.Tight, q.File.Size)})
	}
	for _, q := range r.held(Part, group) {
		key := holdKey{r.attempt.owner, q.File.Hash}
		kept := r.lead.kept(key)
		if st.feed.Publish && !kept {
			r.lead.suspect(key)
		} else if st.feed.Publish {
			r.confirmUnasked(q.File)
		}
		h.Parts = append(h.Parts, order.HeldPart{File: q.File, Rows: q.Rows, Sum: q.Sum, Kept: kept, Summary: q.Summary})
	}
	if packed := r.held(Packed, group); len(packed) > 0 {
		h.Packed = packed[0].File.Size
	}
	h.Run = st.layout.Run(h.Cover(st.layout.Whole()))
	return h
}
