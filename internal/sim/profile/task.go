package profile

import (
	"encoding/binary"
	"math"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

// A content is what is in a file. It is the file's hash.
type content struct {
	id          uint64
	sites       piece.Cover // whose rows it has
	first, last uint32      // the places of its keys
	// apart is the bytes of its rows as each site's own pieces. For a split or a
	// part it is the size, unrounded.
	apart float64
}

func (c content) file(size float64) (f piece.File) {
	b := binary.BigEndian.AppendUint64(f.Hash[:0], c.id)
	b = binary.BigEndian.AppendUint64(b, uint64(c.sites))
	b = binary.BigEndian.AppendUint64(b, uint64(c.first)<<32|uint64(c.last))
	binary.BigEndian.AppendUint64(b, math.Float64bits(c.apart))
	f.Size = max(1, int64(size))
	return f
}

func source(id uint64, size float64) piece.File { return content{id: id, apart: size}.file(size) }

func contentOf(f piece.File) content {
	word := func(i int) uint64 { return binary.BigEndian.Uint64(f.Hash[8*i:]) }
	return content{word(0), piece.Cover(word(1)), uint32(word(2) >> 32), uint32(word(2)), math.Float64frombits(word(3))}
}

// gathered is the content of all a task's inputs together.
func gathered(t *lead.Task) content {
	all := content{id: idOf(t.Outputs[0].Of), last: places - 1}
	for _, in := range t.Inputs {
		c := contentOf(in.File)
		all = content{all.id + c.id, all.sites | c.sites, max(all.first, c.first), min(all.last, c.last), all.apart + c.apart}
	}
	return all
}

// CPU is the seconds of processor time that the kernel takes for a task.
func (p *Profile) CPU(t *lead.Task) float64 {
	st := p.byID[t.Stage.ID]
	cost := st.Costs[t.Op.String()]
	if t.Op == lead.Map {
		cost = st.Sides[t.Side].Cost
	}
	return cost.Task + cost.Byte*float64(t.Bytes())
}

// Run gives what a task writes at a site. The same task gives the same files.
func (p *Profile) Run(t *lead.Task, at piece.Site) []lead.Product {
	st, site := p.byID[t.Stage.ID], slices.Index(p.Sites, at)
	product := lead.Product{Label: t.Outputs[0]}
	switch t.Op {
	case lead.Map:
		return []lead.Product{st.mapped(t, site)}
	case lead.Reduce:
		id, share := mix(idOf(product.Label.Of), uint64(product.Label.Group)), 1.0
		if all := st.pieceBytes(); all > 0 {
			share = gathered(t).apart / all
		}
		product.File, product.Rows, product.Sum = source(id, share*st.Parts.Bytes), int64(share*st.Parts.Rows), piece.Fingerprint(id)
	case lead.Pack:
		product.Recipe, product.Slices = t.RecipeOf(0), t.Sliced.Set()
		part := float64(t.Inputs[0].File.Size)
		size := max(st.Packs*part-st.Saves*(float64(t.Bytes())-part), part/20)
		product.File, product.Rows, product.Sum = content{id: mix(gathered(t).id)}.file(size), t.Product.Rows, t.Product.Sum
	case lead.Unpack:
		product.File, product.Rows, product.Sum = t.Product.Recipe[0], t.Product.Rows, t.Product.Sum
	default:
		return st.deal(t, site)
	}
	return []lead.Product{product}
}

func (st *Stage) mapped(t *lead.Task, site int) lead.Product {
	side, label := st.Sides[t.Side], t.Outputs[0]
	flow := min(site, len(side.Flows)-1)
	f, batch := side.Flows[flow], gathered(t).apart/max(1e-9, side.read[flow])
	c := content{id: mix(idOf(label.Of), uint64(t.Share), uint64(label.Batch)), sites: piece.Share(site), last: places - 1, apart: batch * f.Pieces.Bytes}
	// However large a batch is, it has no more keys than its site.
	share := min(batch, f.Pieces.Rows/max(1, f.Mapped.Rows))
	product := lead.Product{
		Label: label, File: c.file(share * f.Mapped.Bytes), Sum: piece.Fingerprint(c.id),
		Rows: int64(math.Ceil(share * f.Mapped.Rows)), Tight: int64(math.Ceil(share * f.Tight)),
	}
	if product.Rows > 0 {
		// As many as kernel.Result says, less most of those that a lead would thin out or leave out of its site's sample.
		oneIn := max(1, f.Pieces.Rows/float64(product.Rows))
		marks := min(max(min(product.Tight>>14, 1024, int64(batch*(1<<19)), int64(usefulMarks(f)/oneIn)), 32), product.Rows)
		product.Sample = side.keys.sample(site, label.Batch, oneIn, int(marks))
	}
	return product
}

// usefulMarks is twice the most keys that sample.Merge keeps of a flow.
func usefulMarks(f Flow) float64 { return 2 * max(1536, f.Pieces.Bytes/(8<<20)) }

// deal divides a task's rows at its bounds.
func (st *Stage) deal(t *lead.Task, site int) []lead.Product {
	all, spread := gathered(t), st.spread[site]
	if t.Excerpt != nil {
		if keys := t.Excerpt.Keys; len(keys.From) > 0 {
			all.first = placeOf(keys.From)
		}
		if keys := t.Excerpt.Keys; len(keys.Before) > 0 {
			all.last = placeOf(keys.Before)
		}
		all.apart *= max(0, spread.before(all.last)-spread.before(all.first))
	}
	size := all.apart * st.shrink(all.sites) * st.repeats(all, site)
	products := make([]lead.Product, len(t.Outputs))
	for i, label := range t.Outputs {
		c, share := all, 1.0
		if i > 0 {
			c.first = placeOf(t.Bounds[i-1])
		}
		if i < len(t.Bounds) {
			c.last = placeOf(t.Bounds[i])
		}
		if len(t.Bounds) > 0 {
			share = max(0, spread.before(c.last)-spread.before(c.first)) / max(spread.before(all.last)-spread.before(all.first), 1e-12)
		}
		c.id, c.apart = mix(all.id, uint64(site), uint64(label.Kind), uint64(label.Group)), share*all.apart
		products[i] = lead.Product{Label: label, File: c.file(share * size), Rows: 1}
	}
	return products
}

// repeats is how much more than its share of a site's keys is in some of its
// batches, because each key is in several.
func (st *Stage) repeats(c content, site int) float64 {
	if len(st.Sides) != 1 || st.Spec.Sides[0].Scan == nil || c.sites != piece.Share(site) || c.apart == 0 {
		return 1
	}
	f, spread := st.Sides[0].Flows[site], st.spread[site]
	share := min(1, c.apart/f.Pieces.Bytes/(spread.before(c.last)-spread.before(c.first)))
	return (1 - math.Pow(1-share, max(1, f.Mapped.Rows/f.Pieces.Rows))) / share
}

// shrink is what merging leaves of these sites' pieces.
func (st *Stage) shrink(sites piece.Cover) float64 {
	apart, together := 1e-9, 1e-9
	for _, o := range st.Overlaps {
		if n := (o.Cover & sites).Len(); n > 0 {
			apart, together = apart+o.Share*float64(n), together+o.Share
		}
	}
	return together / apart
}

func (st *Stage) pieceBytes() (n float64) {
	for _, side := range st.Sides {
		for _, f := range side.Flows {
			n += f.Pieces.Bytes
		}
	}
	return n
}
