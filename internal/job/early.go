package job

import (
	"math"
	"slices"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
	"braid/internal/place"
	"braid/internal/sample"
)

// This file keeps the links from waiting for the map, in two ways. A site whose
// links will take longest sends its head while it maps the rest. And when a site is
// dark or far behind, the others' pieces go on to their reducers without it.
//
// Either way a group takes a route for only some of its cover, and is matched
// again afterwards from wherever that left its pieces. That sends more bytes in all, so it
// is only for links that would be idle: with no rival job, or while a dark site holds all up.

const (
	// lateBy is how far behind a share must be for others to go without it.
	lateBy = 4 * time.Second
	// headHorizon is short, lest whole groups queue behind heads.
	headHorizon = 1500 * time.Millisecond
)

// waves asks for heads only in a plan of one stage with one side. Any other may change
// once its map has been seen, and what was sent before that would be wasted.
func (d *Driver) waves(st *stage, sites []piece.Site) (waves []int) {
	if d.eager(st) && len(d.stages) == 1 && len(st.spec.Sides) == 1 {
		for _, site := range sites {
			waves = append(waves, max(1, d.Atlas.bulletin(site).Slots))
		}
	}
	return waves
}

func (d *Driver) eager(st *stage) bool {
	return d.Rule == place.Priced && !d.Frozen && !d.Patient && !st.spec.Single
}

// ripe reports whether to lay out a stage though some shares are open.
func (d *Driver) ripe(st *stage, open piece.Cover) bool {
	unknown := open
	for i, sh := range st.shares {
		if sh.foresight != nil {
			unknown &^= piece.Share(i)
		}
	}
	if !d.eager(st) || !d.lagging(st, open).Contains(unknown) || d.readWhole(st) {
		return false
	}
	samples := st.samples(open)
	return bytesOf(samples) >= st.feed.Limited().Early &&
		!slices.ContainsFunc(sample.Observe(len(st.spec.Sides), samples), func(side piece.ObservedSide) bool { return len(side.Hot) > 0 })
}

// lagging picks the open shares that are dark or far from done, once most of the stage is mapped.
func (d *Driver) lagging(st *stage, open piece.Cover) (late piece.Cover) {
	var ahead, batches int
	alone := !slices.ContainsFunc(st.shares, func(sh *share) bool { return sh.Rivals })
	for i, sh := range st.shares {
		if batches += sh.Batches; !open.Contains(piece.Share(i)) {
			ahead += sh.Batches
		} else if waited := d.now - sh.fed; !d.sites[sh.site].live || alone && waited > lateBy && (sh.Mapped < 2 || sh.left(d.now) > lateBy) {
			late |= piece.Share(i)
		}
	}
	if 2*ahead <= batches {
		return 0
	}
	return late
}

// samples has the best that is known of each share. One that has told nothing is
// taken to be like the largest of the others.
func (st *stage) samples(open piece.Cover) []sample.Share {
	samples, largest := make([]sample.Share, len(st.shares)), 0
	for i, sh := range st.shares {
		if samples[i] = sh.sample; open.Contains(piece.Share(i)) {
			samples[i] = sh.foresight
		}
		if samples[largest] == nil || samples[i].Bytes() > samples[largest].Bytes() {
			largest = i
		}
	}
	for i := range open.Shares() {
		if like := float64(max(st.shares[largest].Batches, 1)); samples[i] == nil && st.shares[i].Batches > 0 {
			samples[i] = samples[largest].Times(float64(st.shares[i].Batches) / like)
		} else if samples[i] == nil {
			samples[i] = samples[largest]
		}
	}
	return samples
}

// pressed is the shares that will take longest to leave their sites.
func (d *Driver) pressed(st *stage, samples []sample.Share) (cover piece.Cover) {
	times := d.sendingTimes(st, samples)
	for i, seconds := range times {
		if seconds >= slices.Max(times)/2 {
			cover |= piece.Share(i)
		}
	}
	return cover
}

// chooseHeads counts heads apart at the sites that are pressed, in as many
// bands as their links can carry before the rest is ready. Each such band costs a task
// and a parcel more, and sends twice the keys that are in both.
func (d *Driver) chooseHeads(st *stage, layout *order.Layout, samples []sample.Share, held [][]int64) {
	if st.keysRecur() {
		return
	}
	net := d.network()
	for i := range (layout.Open & d.pressed(st, samples)).Shares() {
		sh := st.shares[i]
		if sh.Head == nil || sh.foresight == nil || len(layout.Runs) == piece.MaxShares {
			continue
		}
		// The rest is mapped at about the head's pace, less the head's start.
		idle, room := 0.8*(d.now-sh.fed).Seconds()*(1/st.headShare(i)-1), 0.0
		for _, link := range net.links[sh.site] {
			room += max(0, link.Rate*idle-float64(link.Backlog))
		}
		head := order.Head{Share: i}
		for _, band := range layout.Order(i) {
			if room <= 0 {
				break
			}
			for g, end := layout.Span(i, band); g < end; g++ {
				room -= float64(held[g][i]) * st.headShare(i)
			}
			head.Bands = append(head.Bands, band)
		}
		if slices.Sort(head.Bands); len(head.Bands) > 0 {
			layout.Heads, layout.Runs = append(layout.Heads, head), append(layout.Runs, *sh.Head)
		}
	}
}

// keysRecur reports whether the rest of some share is likely to have a quarter of its head's keys
// too, going by those that the head's own batches have in common. Heads then cost more than they save.
func (st *stage) keysRecur() bool {
	for i, sh := range st.shares {
		if sh.foresight == nil {
			continue
		}
		side, head := sh.foresight[0], st.headShare(i)
		shrinks := 1 - float64(side.Bytes)/float64(max(side.Mapped, 1))
		if 1-math.Exp(-2*shrinks*(1-head)/head) > 0.25 {
			return true
		}
	}
	return false
}

// headShare is how much of a share its head is.
func (st *stage) headShare(share int) float64 {
	batches := st.shares[share].Batches
	return float64(st.feed.Head(share, batches)) / float64(max(batches, 1))
}

// guesses divides what each share holds between its head and its rest, where they go apart.
func (st *stage) guesses(layout *order.Layout, held [][]int64) [][]int64 {
	for g := range held {
		for _, head := range layout.Heads {
			var size int64
			if len(layout.Pieces(head.Share, g)) > 1 {
				size = int64(float64(held[g][head.Share]) * st.headShare(head.Share))
			}
			held[g][head.Share] -= size
			held[g] = append(held[g], size)
		}
	}
	return held
}

// commitEarly sends ahead what it can of groups that lack some piece: all the
// others if only late shares are missing, or else those of the sites that have heads and are still pressed.
func (d *Driver) commitEarly(st *stage, view func() *network) {
	st.late = (st.late | d.lagging(st, st.layout.Open)) &^ st.begun
	var late, pressed piece.Cover
	for i, sh := range st.shares {
		if st.late.Contains(piece.Share(i)) || !d.sites[sh.site].live {
			late |= st.layout.Own(i)
		}
		if _, has := st.layout.Head(i); has && st.pressed.Contains(piece.Share(i)) {
			pressed |= st.layout.Own(i)
		}
	}
	if late|pressed == 0 || len(st.groups) <= fewGroups || !d.eager(st) {
		return
	}
	ahead := headHorizon
	if late != 0 {
		ahead = horizon
	}
	var gate *place.Gate
	st.queue = slices.DeleteFunc(st.queue, func(g *group) bool {
		cover := g.seen & g.offer.cover()
		if cover == st.layout.Whole() {
			return false
		} else if cover|late != st.layout.Whole() {
			cover &= pressed
		}
		if g.gathered.Contains(cover) {
			return false
		}
		if gate == nil {
			gate = d.gate(view(), ahead)
		}
		some := g.offer.only(cover)
		return len(some.hops(st, g, view())) > 0 && gate.Admit(some.group, some.Route) && d.bind(st, g, some, view())
	})
}

// only is the offer for the tiles within a cover. They make no part, so no copy.
func (o *offer) only(cover piece.Cover) *offer {
	some := &offer{Route: o.Route, group: place.Group{Held: make([]int64, len(o.group.Held))}}
	some.Copy = nil
	for _, t := range o.tiles {
		if cover.Contains(t.cover) {
			some.tiles = append(some.tiles, t)
			some.group.Held[t.site] += t.size
		}
	}
	return some
}
