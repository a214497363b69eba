package profile

import (
	"cmp"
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
	first, last uint32      // the places of its keys; a split has its load's number in first
	// apart is the bytes of its rows as each site's own pieces. For a split or a
	// part it is the size, unrounded, and for a slice's part that of the splits which it stands for.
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
	if t.Op == lead.Map && t.Stored != nil {
		cost = st.Sides[t.Side].KeptCost
	} else if t.Op == lead.Map {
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
		if t.Stored != nil {
			return []lead.Product{p.mappedCopy(st, t, site)}
		}
		return []lead.Product{st.mapped(t, site)}
	case lead.Reduce:
		return []lead.Product{st.reduced(t)}
	case lead.Pack:
		product.Recipe, product.Slices = t.RecipeOf(0), t.Sliced.Set()
		part := float64(t.Inputs[0].File.Size)
		size := max(st.Packs*part-st.Saves*st.unpruned(t.Inputs[1:]), part/20)
		if t.Sliced != nil {
			size = st.Differs * part
		}
		product.File, product.Rows, product.Sum = content{id: mix(gathered(t).id)}.file(size), t.Product.Rows, t.Product.Sum
	case lead.Unpack:
		product.File, product.Rows, product.Sum = t.Product.Recipe[0], t.Product.Rows, t.Product.Sum
	case lead.MakeOutline, lead.Judge, lead.Deliver, lead.Rebuild:
		return st.ask(t)
	default:
		return st.deal(t, site, p.stretches)
	}
	return []lead.Product{product}
}

func (st *Stage) reduced(t *lead.Task) lead.Product {
	label, all, share := t.Outputs[0], gathered(t), 1.0
	if st.readsCopies() { // the size of its pieces depends on how much is copied
		share = st.blend.between(all.first, all.last)
	} else if size := st.pieceBytes(); size > 0 {
		share = all.apart / size
	}
	part := content{id: mix(idOf(label.Of), uint64(label.Group)), first: all.first, last: all.last, apart: share * cmp.Or(st.raw, st.Parts.Bytes)}
	return lead.Product{Label: label, File: part.file(share * st.Parts.Bytes), Rows: int64(share * st.Parts.Rows), Sum: piece.Fingerprint(part.id)}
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
func (st *Stage) deal(t *lead.Task, site int, stretches map[uint64][]stretch) []lead.Product {
	all, spread := gathered(t), st.spread[site]
	var kept []stretch
	for i := 0; len(stretches) > 0 && i < len(t.Inputs); i++ {
		for _, s := range stretches[contentOf(t.Inputs[i].File).id] {
			kept, all.apart = append(kept, s), max(0, all.apart-s.bytes)
		}
	}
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
		own, copied := st.clip(kept, c.first, c.last)
		c.id, c.apart = mix(all.id, uint64(site), uint64(label.Kind), uint64(label.Group)), share*all.apart+copied
		if label.Kind != lead.Piece && copied > 0 {
			stretches[c.id] = own
		}
		products[i] = lead.Product{Label: label, File: c.file(share*size + copied), Rows: 1}
	}
	return products
}

// repeats is how much more than its share of a site's keys is in some of its
// batches, because each key is in several.
func (st *Stage) repeats(c content, site int) float64 {
	if len(st.Sides) != 1 || st.Spec.Sides[0].Scan == nil || c.sites != piece.Share(site) || c.apart == 0 || len(st.Sides[0].Flows) == 1 || st.readsCopies() || st.raw > 0 {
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
