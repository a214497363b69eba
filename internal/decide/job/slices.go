package job

import (
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/decide/job/explain"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/slicing"
)

// This file proposes which slices a stage reads, and where. The rules check that. A job never waits or fails for a slice: as soon as
// one cannot be read, the stage is fed again, with the twin's copy or with the rows themselves (journal/slices-reading.md).

// An Offer is what one side of a stage could read in place of its table's rows.
type Offer struct {
	rules.Offer
	// Eligible has the pinned units that meet the terms which the recipe needs, with the bytes that the side would scan of each.
	Eligible map[piece.Unit]int64
	// Bytes is all that it would scan.
	Bytes int64
	// CopyKey is set if the slices are those of the table's copies by that column.
	CopyKey string
	// WhyNot, if it is set, says why the side has no slices, or lacks some.
	WhyNot string
}

// NewOffer returns one that has no units and no slices yet.
func NewOffer(recipe slicing.Recipe) Offer {
	return Offer{Offer: rules.Offer{Recipe: recipe.ID, Needs: recipe.Needs, Pinned: map[piece.Unit]uint64{}}, Eligible: map[piece.Unit]int64{}}
}

// Pin adds a pinned unit of so many bytes, with what its statistics say of the side's filter.
func (o *Offer) Pin(unit piece.Unit, bytes int64, verdict piece.FilterMatch) {
	if verdict.Skip {
		bytes = 0
	}
	if o.Pinned[unit], o.Bytes = verdict.Meets, o.Bytes+bytes; o.Needs&^verdict.Meets == 0 {
		o.Eligible[unit] = bytes
	}
}

// BetterOffers picks the offers of a stage's own slices, or those of its tables' copies if they leave less to send.
// A copy takes more processor time, since its rows are still to be mapped. A side that reads neither gives both reasons.
func BetterOffers(stage *piece.Stage, own, copied []Offer) []Offer {
	var gain float64
	for side := range stage.Sides {
		gain += float64(slicing.SideBytes(stage, side)+1) * (copied[side].Share() - own[side].Share())
	}
	best, other := slices.Clone(own), copied
	if gain > 0 {
		best, other = slices.Clone(copied), own
	}
	for side, offer := range best {
		switch whyNot := other[side].Reuse("", nil, "").WhyNot; {
		case len(offer.Slices) > 0:
		case len(other[side].Slices) > 0:
			best[side] = Offer{WhyNot: "the stage's other input lies at other sites, and is the larger"}
		case whyNot != "" && whyNot != offer.WhyNot:
			best[side].WhyNot = strings.TrimPrefix(offer.Reuse("", nil, "").WhyNot+"; "+whyNot, "; ")
		}
	}
	return best
}

// choosing is what a driver knows of slices.
type choosing struct {
	offers map[piece.ID][]Offer // by stage and side
	// lacks has the slices that a site could not read. An empty site stands for all.
	lacks map[lack]bool
	// forgone, once it is set, says why the job reads no slices.
	forgone string
	last    map[piece.ID]choice // by stage
}

type lack struct {
	slice piece.Owner
	site  piece.Site
}

// A choice stands while its grounds do. A stage that waits for a dark site asks for one at every decision.
type choice struct {
	grounds grounds
	slices  []rules.Choice
}

type grounds struct {
	usable rules.SiteSet
	lacks  int
}

// Offered tells of the slices for a stage, by side. It comes before the plan that has the stage. Only a stage's first offer counts.
func (d *Driver) Offered(stage piece.ID, sides []Offer) {
	c := &d.choosing
	if c.offers == nil {
		c.offers, c.last = map[piece.ID][]Offer{}, map[piece.ID]choice{}
	}
	if c.offers[stage] == nil {
		c.offers[stage] = sides
	}
}

// passOffers leaves out of each part's sites those that lack it, so that the router sends them no copy for the sake of their slices.
func (d *Driver) passOffers() {
	for _, st := range d.rules.Stages() {
		var sides []rules.Offer
		for _, offer := range d.choosing.offers[st.Spec().ID] {
			offer.Slices = slices.Clone(offer.Slices)
			for i, s := range offer.Slices {
				offer.Slices[i].Parts, _ = d.withinReach(s, ^rules.SiteSet(0))
			}
			sides = append(sides, offer.Offer)
		}
		d.rules.Offer(st, sides)
	}
}

// A Chooser is a Router that also proposes slices.
type Chooser interface {
	Choose(st *rules.Stage, offers []Offer, usual []rules.Choice) []rules.Choice
}

// feed does without slices if the rules refuse those that were proposed.
func (d *Driver) feed(st *rules.Stage) {
	home, possible := d.homesOf(st)
	if !possible {
		return
	}
	chosen := d.chooseSlices(st)
	err := d.rules.Feed(st, home, chosen...)
	if d.note(err); err != nil && len(chosen) > 0 {
		d.note(d.rules.Feed(st, home))
	}
}

func (d *Driver) chooseSlices(st *rules.Stage) []rules.Choice {
	c, id := &d.choosing, st.Spec().ID
	if len(c.offers[id]) == 0 || c.forgone != "" || st.Spec().Region.Restricts() {
		return nil
	}
	now := grounds{d.rules.Live() &^ d.rules.Barred(), len(c.lacks)}
	if last, known := c.last[id]; !known || last.grounds != now {
		if c.last[id] = (choice{now, d.chooseAnew(c.offers[id], now.usable)}); now.lacks > 0 {
			d.passOffers()
		}
	}
	if other, chooses := d.proposer.(Chooser); chooses {
		return other.Choose(st, c.offers[id], c.last[id].slices)
	}
	return c.last[id].slices
}

func (d *Driver) chooseAnew(offers []Offer, usable rules.SiteSet) (choices []rules.Choice) {
	var parts [][]piece.Part
	for side, offer := range offers {
		var whole []piece.Slice
		partsOf := map[piece.Owner][]piece.Part{}
		for _, s := range offer.Slices {
			if within, ok := d.withinReach(s, usable); ok && (s.Recipe == offer.Recipe || s.Stored != nil) {
				whole, partsOf[s.Attempt] = append(whole, s.Slice), within
			}
		}
		for _, s := range slicing.Choose(whole, offer.Eligible) {
			choices, parts = append(choices, rules.Choice{Side: side, Slice: s.Attempt}), append(parts, partsOf[s.Attempt])
		}
	}
	if len(choices) > 0 {
		for i, readers := range d.router.Homing.Readers(parts) {
			choices[i].Readers = readers
		}
	}
	return choices
}

// withinReach gives a slice's parts with only the sites that can read them, and reports whether all that have rows have one.
func (d *Driver) withinReach(s rules.Published, usable rules.SiteSet) (parts []piece.Part, ok bool) {
	cannot := func(site piece.Site) bool {
		number := d.rules.Number(site)
		return number < 0 || !usable.Has(number) || d.choosing.lacks[lack{s.Attempt, site}]
	}
	ok = !d.choosing.lacks[lack{slice: s.Attempt}]
	for _, part := range s.Parts {
		part.Sites = slices.DeleteFunc(slices.Clone(part.Sites), cannot)
		parts, ok = append(parts, part), ok && (len(part.Sites) > 0 || part.Rows == 0)
	}
	return parts, ok
}

// lacksSlices notes the slices that sites cannot read, and reports whether the stage should be fed again for those.
func (d *Driver) lacksSlices(st *rules.Stage) (again bool) {
	if !st.ReadsSlices() || !st.UnderWay() {
		return false
	}
	for _, sh := range st.Shares() {
		if sh.Lacks == nil {
			continue
		}
		if again = true; d.choosing.lacks == nil {
			d.choosing.lacks = map[lack]bool{}
		}
		for _, slice := range sh.Lacks.Parts {
			d.choosing.lacks[lack{slice, d.sites[sh.Site].name}] = true
		}
		for _, slice := range sh.Lacks.Records {
			d.choosing.lacks[lack{slice: slice}] = true
		}
	}
	return again
}

// forgoSlices begins the job again without slices if it reads some, and reports whether it does.
// Slices put a job's work at other sites than its rows do, so it may well succeed without them where it would fail with them.
func (d *Driver) forgoSlices(why string) (some bool) {
	if some = slices.ContainsFunc(d.rules.Stages(), (*rules.Stage).ReadsSlices); some {
		d.choosing.forgone = why
		d.relieve(d.watch.Restart())
	}
	return some
}

// Status describes the job. Without groups it is small, whatever the job's size.
func (d *Driver) Status(withGroups bool) Status {
	status := d.Job.Status(withGroups)
	for i, st := range d.rules.Stages() {
		reads := st.Slices()
		for side, offer := range d.choosing.offers[st.Spec().ID] {
			scan := st.Spec().Sides[side].Scan
			if scan == nil || !st.IsFed() {
				continue
			}
			var read []piece.Slice
			for _, r := range reads {
				if r.Side == side {
					read = append(read, r.Slice)
				}
			}
			status.Stages[i].Reuse = append(status.Stages[i].Reuse, offer.Reuse(scan.Table, read, d.choosing.forgone))
		}
	}
	return status
}

// Fitting lists the slices that the side would read if all were within reach.
func (o Offer) Fitting() []piece.Slice {
	var all []piece.Slice
	for _, s := range o.Slices {
		all = append(all, s.Slice)
	}
	return slicing.Choose(all, o.Eligible)
}

// Share is how much of what the side would scan, from 0 to 1, those slices stand for.
func (o Offer) Share() float64 {
	return float64(slicing.Covered(o.Fitting(), o.Eligible)) / float64(max(o.Bytes, 1))
}

// Reuse describes a side that reads these slices. Forgone, if it is set, is why the job reads none.
func (o Offer) Reuse(table string, read []piece.Slice, forgone string) Reuse {
	r := explain.Reuse{Table: table, Slices: len(read), Covered: slicing.Covered(read, o.Eligible), Input: o.Bytes, CopyKey: o.CopyKey}
	var eligible int64
	for _, bytes := range o.Eligible {
		eligible += bytes
	}
	switch {
	case o.WhyNot != "" || r.Covered == r.Input:
		r.WhyNot = o.WhyNot
	case forgone != "":
		r.WhyNot = forgone
	case slicing.Covered(o.Fitting(), o.Eligible) > r.Covered:
		r.WhyNot = "some slices could not be read at either of their sites"
	case o.CopyKey != "":
		r.WhyNot = "those loads are not copied by " + o.CopyKey + " yet"
	case r.Input-eligible > eligible-r.Covered:
		r.WhyNot = "its filter on time takes only some rows of those loads"
	default:
		r.WhyNot = "those loads are new, or their slices have rows that it does not read"
	}
	return r
}
