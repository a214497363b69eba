package rules

import (
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// This file is rule 5: a manifest is drawn up, its sites confirm it from their disks, and only
// then is it handed over to be written.
//
// Reports alone would not do. A site says that it keeps a part once, when that becomes true, and
// may then lose the disk and go dark before it can say so. Confirming makes the evidence fresh. A
// site may still be lost between its answer and the write, but that is the single loss which two
// copies are there to survive.

const (
	// asleepAfter is a gap between decisions that shows that the driver was paused, so that what
	// sites confirmed before it is no longer fresh. It is fifty times the usual gap.
	asleepAfter = 5 * time.Second
	// republishAfter gives a site that has denied a part the time to report what it has lost.
	republishAfter = 500 * time.Millisecond
	// unaskedWithin bounds the age of a confirmation that was not asked for. It is counted from when this driver
	// ordered the layout, which came before any part. So a report that was held up cannot look fresh.
	unaskedWithin = 3 * time.Second
)

type publishing struct {
	// round tells the answers to one manifest from those to an earlier one.
	round     int
	manifest  *piece.Manifest
	asked     map[int]*order.Confirm // by site, until it answers
	confirmed bool                   // by all, and not yet handed over
	notBefore time.Duration
	// unasked has what each site last read back by itself, which is good until a time. Unpublished ends that.
	unasked      map[int]order.Confirmed
	unaskedUntil time.Duration
}

// ReadyToConfirm reports whether every part of the output is kept at enough sites, and no
// manifest is being confirmed or written.
func (j *Job) ReadyToConfirm() bool {
	st := j.Output()
	return !j.confirming && j.now >= j.publishing.notBefore && st != nil && st.layout != nil && st.done == len(st.groups)
}

// Confirm draws up the manifest, and asks each of its sites to read its parts back.
//
// The manifest is a right answer from this moment on, whatever becomes of the stages: it names
// files by their hashes. So nothing withdraws it but doubt that its sites still have them.
func (j *Job) Confirm() {
	assert(!j.unsettled && j.ReadyToConfirm(), "a manifest is drawn up before the output is done")
	j.checkLineage()
	st, p := j.Output(), &j.publishing
	p.round, p.asked, j.confirming = p.round+1, map[int]*order.Confirm{}, true
	p.manifest = &piece.Manifest{Columns: st.spec.Columns, Shares: len(st.shares), DividedBy: st.spec.DividedBy}
	for _, g := range st.groups {
		part, keepers := piece.Part{File: g.part.File, Range: st.layout.Bounds.Range(g.number), Rows: g.part.Rows}, g.keepers()
		for site, name := range j.sites {
			if !keepers.Has(site) {
				continue
			}
			assert(st.accepts(g.held[site]), "part %d at %s is not of the runs that layout %v names", g.number, name, st.layout.ID)
			if p.asked[site] == nil {
				p.asked[site] = &order.Confirm{Round: p.round}
				j.unsent[site].Confirm = p.asked[site]
			}
			p.asked[site].Files = append(p.asked[site].Files, part.File)
			part.Sites, part.Cover = append(part.Sites, name), g.held[site].Cover(st.Whole())
		}
		p.manifest.Parts = append(p.manifest.Parts, part)
	}
	err := p.manifest.Check(len(j.sites))
	assert(err == nil, "%v", err)
	j.awaitConfirmations()
}

// keepers are the live sites that have the group's part synced.
func (g *Group) keepers() (sites SiteSet) {
	for site := range g.held {
		if g.holders.Has(site) && g.copyAt(site).Kept {
			sites |= 1 << site
		}
	}
	return sites
}

// checkLineage asserts rule 4 between stages: each reads exactly the parts that the job goes by.
func (j *Job) checkLineage() {
	for _, st := range j.stages {
		assert(st.feed == nil || j.fits(st, st.feed), "stage %v reads parts that the job has since replaced", st.spec.ID)
	}
}

func (j *Job) confirmed(site int, c order.Confirmed) {
	p := &j.publishing
	switch {
	case c.Round == order.Unasked && p.unasked != nil:
		p.unasked[site] = c
	case c.Round != p.round || p.asked[site] == nil:
	case !c.All:
		j.Unpublished()
	default:
		delete(p.asked, site)
		p.manifest.Witnesses = append(p.manifest.Witnesses, c.Witnesses...)
		p.confirmed = len(p.asked) == 0
	}
}

// awaitConfirmations gives up on a site that has gone dark. Its parts will be copied elsewhere.
// A site that has just read back the very files by itself need not be asked.
func (j *Job) awaitConfirmations() {
	for site := range j.sites {
		p := &j.publishing
		if ask, c := p.asked[site], p.unasked[site]; ask != nil && !j.live.Has(site) {
			j.Unpublished()
		} else if ask != nil && c.All && j.now < p.unaskedUntil && slices.Equal(c.Files, ask.Files) {
			c.Round, j.unsent[site].Confirm = p.round, nil
			j.confirmed(site, c)
		}
	}
}

// Unpublished says that the manifest may not be in the ledger. Its sites are asked again before
// the next try, since a confirmation goes stale.
func (j *Job) Unpublished() {
	j.confirming, j.publishing = false, publishing{round: j.publishing.round, notBefore: j.now + republishAfter}
}

// Outcome returns, once each, a manifest that may be written now, and why the job must fail.
func (j *Job) Outcome() (manifest *piece.Manifest, failure string) {
	if j.publishing.confirmed {
		manifest, j.publishing.confirmed = j.publishing.manifest, false
	}
	failure, j.failure = j.failure, ""
	return manifest, failure
}
