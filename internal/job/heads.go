package job

import (
	"math"
	"slices"

	"braid/internal/order"
	"braid/internal/piece"
	"braid/internal/sample"
)

// A head is the first batches of a share. Its sample foretells the share's, so the
// stage can be cut before the rest is mapped. And at a site whose links will take
// longest, it makes pieces of its own, which leave while the rest is being mapped.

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
		for band := range len(layout.Bands[i]) + 1 {
			if room <= 0 {
				break
			}
			for g, end := layout.Span(i, band); g < end; g++ {
				room -= float64(held[g][i]) * st.headShare(i)
			}
			head.Bands = append(head.Bands, band)
		}
		if len(head.Bands) > 0 {
			layout.Heads, layout.Runs = append(layout.Heads, head), append(layout.Runs, *sh.Head)
		}
	}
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

// notePressed goes by the rates of the matching that is being made, once none is a guess.
func (d *Driver) notePressed(st *stage) {
	st.early.pressed = 0
	if len(st.layout.Heads) > 0 && !d.network().guessed {
		st.early.pressed = d.pressed(st, st.samples(st.layout.Open))
	}
}

// keysRecur reports whether the rest of some share is likely to have a quarter of its
// head's keys too. Those would be sent twice, so heads then cost more than they save.
func (st *stage) keysRecur() bool {
	for i, sh := range st.shares {
		if sh.foresight == nil {
			continue
		}
		// If combining takes a small part off the head, a key recurs there twice that
		// often. The rest has as many more chances as it is larger.
		side, head := sh.foresight[0], st.headShare(i)
		shrinks := 1 - float64(side.Bytes)/float64(max(side.Mapped, 1))
		recurrences := 2 * shrinks * (1 - head) / head
		if 1-math.Exp(-recurrences) > 0.25 {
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
