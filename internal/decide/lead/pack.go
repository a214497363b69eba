package lead

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// A part's second site often sent some of the pieces that it was reduced from, or holds the slices that were read.
// Packing leaves out what those say, and unpacking makes the very same file
// again. It only saves bytes: if anything is amiss, the part goes as it is.

// A PartSet has a bit for each part of the feed's slices that may have rows of one group, in the feed's order.
// It crosses a link with the packed part, and the hashes of a month's slices could be longer than that.
type PartSet []byte

func (s PartSet) has(i int) bool { return i/8 < len(s) && s[i/8]>>(i%8)&1 != 0 }

// Sliced says that the last inputs of a Pack or an Unpack are parts of slices.
type Sliced struct {
	Parts PartSet
	Runs  [][]piece.StoredRun // by side
	Keys  piece.Range         // the group's
	// InPiece says that a Pack's last input is the site's own piece, in place of those parts.
	InPiece bool `cbor:",omitempty"`
}

// Set is what the packed part is to name as its Slices.
func (s *Sliced) Set() PartSet {
	if s == nil {
		return nil
	}
	return s.Parts
}

// against picks among the parts that a PartSet has bits for. It gives nil if it picks none.
func (st *Stage) against(group int, picks func(bit int, part slicePart) bool) (_ *Sliced, files []piece.File) {
	if st.sliced == nil {
		return nil, nil
	}
	s, bit := Sliced{Runs: make([][]piece.StoredRun, len(st.sliced)), Keys: st.layout.Bounds.Range(group)}, 0
	rest := slices.Clone(st.sliced)
	for _, read := range st.feed.Slices {
		side, parts := read.Side, rest[read.Side][:len(read.Readers)]
		rest[side] = rest[side][len(parts):]
		for _, part := range overlapping(parts, s.Keys) {
			if bit%8 == 0 {
				s.Parts = append(s.Parts, 0)
			}
			if part.Rows > 0 && part.reader != order.NoReader && picks(bit, part) {
				s.Parts[bit/8] |= 1 << (bit % 8)
				s.Runs[side], files = withPart(s.Runs[side], part), append(files, part.File)
			}
			bit++
		}
	}
	if files == nil {
		return nil, nil
	}
	return &s, files
}

// wholesFor lists the earlier stages that the sides' Maps read, where a base is made by running those on a copy's rows.
// It adds those of the Reduce if they are small, so that the columns which a join takes from them need not cross a link.
func (st *Stage) wholesFor(s *Sliced) (stages []piece.ID) {
	if s == nil {
		return nil
	}
	for side, runs := range s.Runs {
		if slices.ContainsFunc(runs, func(run piece.StoredRun) bool { return run.Stored != nil }) {
			stages = append(stages, st.feed.Stage.Sides[side].Wholes...)
		}
	}
	if all := st.feed.Stage.Wholes; !slices.ContainsFunc(all, func(id piece.ID) bool { return st.feed.Source(id).Rows > batchRows }) {
		stages = append(stages, all...)
	}
	return stages
}

func withPart(runs []piece.StoredRun, part slicePart) []piece.StoredRun {
	if n := len(runs); n == 0 || part.compareReading(slicePart{stored: runs[n-1].Stored, mask: runs[n-1].Masks.First()}) != 0 {
		runs = append(runs, piece.StoredRun{Stored: part.stored})
	}
	last := &runs[len(runs)-1]
	last.Parts, last.Masks = last.Parts+1, last.Masks.With(last.Parts, part.mask)
	return runs
}

// overlapping finds those of one slice's parts that may have some of the keys.
func overlapping(parts []slicePart, keys piece.Range) []slicePart {
	parts = parts[sort.Search(len(parts), func(i int) bool { return !endsBy(parts[i].Range, keys.From) }):]
	return parts[:sort.Search(len(parts), func(i int) bool { return endsBy(keys, parts[i].Range.From) })]
}

func endsBy(r piece.Range, key piece.Key) bool {
	return len(r.Before) > 0 && bytes.Compare(r.Before, key) <= 0
}

func (p slicePart) isAt(sites []piece.Site) bool {
	return !slices.ContainsFunc(sites, func(site piece.Site) bool { return !slices.Contains(p.Sites, site) })
}

// Apart divides a task's inputs, or their paths, into the parts of slices by side, and those before them. A piece that stands for the parts is the only side.
func Apart[T any](s *Sliced, inputs []T) (before []T, bySide [][]T) {
	if s == nil {
		return inputs, nil
	} else if at := len(inputs) - 1; s.InPiece && at >= 0 {
		return inputs[:at], [][]T{inputs[at:]}
	}
	bySide = make([][]T, len(s.Runs))
	for side, runs := range slices.Backward(s.Runs) {
		n := 0
		for _, run := range runs {
			n += run.Parts
		}
		at := len(inputs) - min(max(n, 0), len(inputs))
		inputs, bySide[side] = inputs[:at], inputs[at:]
	}
	return inputs, bySide
}

// locateBases brings the site's parts of a last stage's slices into the catalog, even those that are read elsewhere.
func (s *lookups) locateBases(a *Job, st *Stage) {
	if !st.feed.Publish || st.sliced == nil {
		return
	}
	var question uint64
	for _, read := range st.feed.Slices {
		question = max(question, s.pin(a.owner, read.Attempt))
	}
	s.await(lookup{question: question, then: func() {
		st.located, a.dirty = true, true
		clear(st.plans)
	}})
}

func (st *Stage) goPlain(group int) {
	st.plain[group], st.unreported[group] = true, true
}

func (p planner) planDelivery(steps order.Steps, part *Product, pieces []*Product) {
	if steps.Pack {
		part = p.packed(steps, part, pieces)
	}
	if part != nil {
		for _, to := range steps.PartTo {
			p.planSend(part, cmp.Or(steps.Via, to), steps.Seq)
		}
	}
}

// packed returns the packed part, or wants it made.
func (p planner) packed(steps order.Steps, part *Product, pieces []*Product) *Product {
	label, recipe := p.output(Packed, steps.Group, 0), []piece.File{part.File}
	for _, cover := range steps.Bases {
		label.Cover |= cover
		if at := slices.IndexFunc(pieces, covering(cover)); at >= 0 {
			recipe = append(recipe, pieces[at].File)
		}
	}
	sliced, parts := p.slicesToPackAgainst(steps, label.Cover, pieces)
	for _, packed := range p.held(Packed, steps.Group) {
		_, unshared := p.stage.against(steps.Group, func(i int, q slicePart) bool { return packed.Slices.has(i) && !q.isAt(steps.PartTo) })
		if packed.Label == label && packed.Recipe[0] == part.File && len(unshared) == 0 {
			return packed
		}
	}
	if !p.stage.plain[steps.Group] {
		key := workKey{op: Pack, of: label.Of, index: label.Group, cover: label.Cover, run: label.Run, file: part.File.Hash}
		n := p.want(key, append(recipe, parts...), func(t *Task) {
			t.Product, t.Sliced, t.Outputs, t.Wholes = part, sliced, []Label{label}, p.wholes(p.stage.wholesFor(sliced))
		})
		if sliced != nil {
			n.near = append(parts, part.File)
		}
	}
	return nil
}

// slicesToPackAgainst picks the parts that the receivers hold too, and gives the files that the task must read for them.
func (p planner) slicesToPackAgainst(steps order.Steps, bases piece.Cover, pieces []*Product) (*Sliced, []piece.File) {
	justOwn := true
	sliced, parts := p.stage.against(steps.Group, func(_ int, q slicePart) bool {
		// The rows of one that went into a base would count twice.
		picked := q.isAt(steps.PartTo) && p.catalog.files[q.Hash] != nil && !bases.Contains(piece.Share(q.reader))
		picked = picked && (q.stored == nil || !p.stage.feed.Stage.CallsPython()) // a copy's rows would be mapped again, and no Pack calls Python
		justOwn = justOwn && picked == (q.reader == p.stage.share)
		return picked
	})
	if sliced == nil || !p.hasWholes(p.stage.wholesFor(sliced)) {
		return nil, nil
	}
	own := slices.IndexFunc(pieces, func(q *Product) bool { return justOwn && q.IsBase && q.Label.Cover == piece.Share(p.stage.share) })
	if own >= 0 {
		sliced.InPiece, parts = true, []piece.File{pieces[own].File}
	}
	return sliced, parts
}

func (p planner) planUnpack(group int, parts []*Product) {
	for _, packed := range p.held(Packed, group) {
		sliced, others := p.stage.against(group, func(i int, _ slicePart) bool { return packed.Slices.has(i) })
		part, bases := packed.Recipe[0], slices.Concat(packed.Recipe[1:], others)
		switch {
		case p.stage.plain[group], slices.ContainsFunc(parts, func(q *Product) bool { return q.File == part }):
		case packed.Slices != nil && !p.stage.located:
			if p.stage.lacks != nil { // the slices' records could not be read, so there is nothing to wait for
				p.stage.goPlain(group)
			}
		case slices.ContainsFunc(bases, func(f piece.File) bool { return p.catalog.files[f.Hash] == nil }), !p.hasWholes(p.stage.wholesFor(sliced)):
			p.stage.goPlain(group)
		default:
			label := p.output(Part, group, 0)
			key := workKey{op: Unpack, of: label.Of, index: group, run: label.Run, file: packed.File.Hash}
			p.want(key, append([]piece.File{packed.File}, bases...), func(t *Task) {
				t.Product, t.Sliced, t.Durable, t.Outputs = packed, sliced, true, []Label{label}
				t.Wholes = p.wholes(p.stage.wholesFor(sliced))
			}).near = others
		}
	}
}
