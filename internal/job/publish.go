package job

import (
	"time"

	"braid/internal/order"
	"braid/internal/piece"
)

const (
	// asleepAfter is a gap between decisions that shows the driver was paused. What
	// sites confirmed before it may no longer be true.
	asleepAfter    = 5 * time.Second
	republishAfter = 500 * time.Millisecond
)

// publishing is rule 5: a manifest is drawn up, its sites confirm it from their
// disks, and only then is it written.
type publishing struct {
	round     int
	manifest  *piece.Manifest
	asked     map[int]*order.Confirm // by site, until it answers
	notBefore time.Duration
}

// publish draws up the manifest once every part is kept at enough sites, and asks them to confirm it.
func (d *Driver) publish() {
	p := &d.publishing
	for i, s := range d.sites {
		if p.asked[i] != nil && !s.live {
			d.Unpublished()
		}
	}
	st := d.output()
	if p.manifest != nil || d.now < p.notBefore || st.layout == nil || st.done < len(st.groups) {
		return
	}
	if why := outputFailure(st, d.Allowance, d.Atlas.defaultOutput()); why != "" {
		d.out.Fail = why
		return
	}
	p.round++
	p.manifest = &piece.Manifest{Columns: st.spec.Columns, Shares: len(st.layout.Runs)}
	p.asked = map[int]*order.Confirm{}
	for _, g := range st.groups {
		// A lead labels a file as a part only if it reduced the whole cover.
		part := piece.Part{File: g.part.File, Range: st.layout.Bounds.Range(g.number), Cover: st.layout.Whole(), Rows: g.part.Rows}
		keepers := d.keepers(g)
		for i, s := range d.sites {
			if !keepers.has(i) {
				continue
			}
			if p.asked[i] == nil {
				p.asked[i] = &order.Confirm{Round: p.round}
				s.orders.Confirm = p.asked[i]
			}
			p.asked[i].Files = append(p.asked[i].Files, part.File)
			part.Sites = append(part.Sites, s.name)
		}
		p.manifest.Parts = append(p.manifest.Parts, part)
	}
}

func (d *Driver) confirmed(site int, c *order.Confirmed) {
	p := &d.publishing
	if c.Round != p.round || p.asked[site] == nil {
		return
	}
	if !c.All {
		d.Unpublished()
		return
	}
	if delete(p.asked, site); len(p.asked) == 0 {
		d.out.Publish = p.manifest
	}
}

// Unpublished says that the manifest may not be in the ledger. Its sites are
// asked again before the next try, since a confirmation goes stale.
func (d *Driver) Unpublished() {
	d.out.Publish = nil
	d.publishing = publishing{round: d.publishing.round, notBefore: d.now + republishAfter}
}
