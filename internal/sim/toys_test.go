package sim

import (
	"encoding/binary"
	"math"
	"strings"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

// This file is the kernel of toy rows.

func (w *trial) prune(_ *piece.Stage, _ int, _ *site, all []piece.Split) []piece.Split { return all }

func (w *trial) duration(r *run) time.Duration {
	// One slot's bytes of input a second.
	rate := 10e6
	if r.Op == lead.Map {
		rate = 8e6
	}
	least := 30 * time.Millisecond
	if w.hasty && r.Op == lead.Map && r.Stage.Sides[r.Side].Scan != nil {
		least = 500 * time.Millisecond // so that some sites fall far behind
	}
	size := float64(r.Bytes())
	for _, whole := range r.Wholes {
		size += float64(lead.Task{Inputs: whole.Parts}.Bytes())
	}
	return least + seconds(size/rate*(0.8+0.4*r.rng.Float64()))
}

func (w *trial) run(r *run) lead.Fault {
	switch s := w.audit.steps[r.Stage.ID]; {
	case r.Op == lead.Reduce && s.poisoned:
		return lead.Refused
	case r.Op == lead.Pack, r.Op == lead.Unpack:
		return w.repack(r)
	case r.Op.IsAsking():
		return w.outline(r, s)
	default:
		if !w.compute(r, s) {
			return lead.Full
		}
		return lead.None
	}
}

// compute stands for the kernel. It sees files and bounds, and no labels. It reports whether its files fitted.
func (w *trial) compute(r *run, s *step) bool {
	var wholes, rows []row
	for _, whole := range r.Wholes {
		for _, part := range whole.Parts {
			wholes = append(wholes, w.files[part.File.Hash].rows...)
		}
	}
	heads := r.chance(50)
	toss := func(uint64) bool { return heads }
	for _, in := range r.Inputs {
		if input := w.files[in.File.Hash].rows; r.Op == lead.Map && !readsSlices(r) {
			rows = append(rows, s.mapRows(r.Side, coded(input, r.Stored), digest(wholes), toss)...)
		} else if r.Excerpt != nil {
			rows = append(rows, within(input, r.Excerpt.Keys)...)
		} else {
			rows = append(rows, input...)
		}
	}
	if rows = combine(rows); r.Op != lead.Map {
		w.checkJudged(r)
	}
	switch r.Op {
	case lead.Map:
		w.checkMapped(r, rows)
		return w.keep(r, s, r.Outputs[0], rows, s.rowBytes)
	case lead.Reduce:
		w.checkReduce(r, rows)
		return w.keep(r, s, r.Outputs[0], s.reduceRows(rows, digest(wholes), toss), s.partBytes)
	default:
		if len(r.Outputs) != len(r.Bounds)+1 {
			r.violate("%s has %d labels for %d files", describeTask(r.Task), len(r.Outputs), len(r.Bounds)+1)
			return true
		}
		// A task keeps all its files or none.
		if !r.hasRoom(piece.File{Size: int64(float64(len(rows))*s.rowBytes) + header*int64(len(r.Outputs))}) {
			return false
		}
		for i, label := range r.Outputs {
			w.checkPiece(r, label, within(rows, r.Bounds.Range(i)))
			w.keep(r, s, label, within(rows, r.Bounds.Range(i)), s.rowBytes)
		}
		return true
	}
}

// readsSlices goes by the task's SQL, since a toy side has none of its own.
func readsSlices(r *run) bool { return strings.Contains(r.Stage.Sides[r.Side].Map, "FROM input") }

func (w *trial) keep(r *run, s *step, label lead.Label, rows []row, rowBytes float64) (fitted bool) {
	var salt uint64
	if s.loose && len(rows) > 0 {
		salt = r.rng.Uint64N(3)
	}
	if label.Kind == lead.Pruned {
		salt = mix(salt, uint64(label.Run))
	}
	sliced := r.Excerpt != nil && r.Excerpt.Slices > 0
	stays := sliced && len(rows) > 1
	if stays {
		salt = mix(salt, 1) // it is coded in another way than the piece that crosses a link
	}
	file := w.write(rows, rowBytes, salt)
	if label.Kind == lead.Pruned {
		w.audit.judged[file.Hash] = judged{run: label.Run}
	}
	if w.largestFile = max(w.largestFile, file.Size); !r.hasRoom(file.File) {
		return false
	}
	if r.Recipe != nil {
		r.process.memo[*r.Recipe] = file.File
	}
	product := lead.Product{Label: label, File: file.File, Rows: int64(len(rows)) * s.scale, IsBase: sliced && len(rows)%4 > 0}
	if stays {
		product.Tight = file.Size
	} else if r.Op == lead.Combine && r.Excerpt == nil && len(r.Inputs) == 1 {
		r.reach("a piece was coded again for a link")
	}
	if r.Op == lead.Map || r.Op == lead.Reduce {
		product.Sum = fingerprint(rows)
	}
	if r.Op == lead.Map {
		// Each toy row is the one with the lowest lot among the real rows it stands for.
		product.Tight = file.Size
		for _, row := range rows {
			product.Sample = append(product.Sample, piece.Mark{Key: row.Key(), Side: row.side, Lot: uint32(mix(uint64(row.key)) % (math.MaxUint32 / uint64(s.scale))), Rows: 1})
		}
		if s.rethink >= 0 && !w.hasty && len(rows) > 0 { // a plan that changes has a hot key to show for it
			product.Sample = append(product.Sample, piece.Mark{Key: row{}.Key(), Side: r.Side, Rows: product.Rows / 4})
		}
	}
	w.tamper(&product)
	r.hold(r.Owner, file.File, r.Durable)
	r.announce(product)
	return true
}

// reuse stands for the node's cache, which forgets now and then.
func (w *trial) reuse(r *run) {
	switch {
	case !r.remembered() || r.chance(10):
		r.reach("a map had been forgotten")
		r.finish(lead.Lost)
	case !r.hasRoom(r.process.memo[*r.Recipe]):
		r.finish(lead.Full)
	default:
		r.reach("a map was reused")
		s, known := w.audit.steps[r.Stage.ID], w.files[r.process.memo[*r.Recipe].Hash]
		r.Op = lead.Map
		w.checkMapped(r, known.rows)
		w.keep(r, s, r.Outputs[0], known.rows, s.rowBytes)
		r.finish(lead.None)
	}
}

// repack stands for the kernel's Pack and Unpack, and now and then gives up.
func (w *trial) repack(r *run) lead.Fault {
	if r.chance(2) {
		r.reach("a part could not go packed")
		return lead.Refused
	}
	product := lead.Product{Label: r.Outputs[0], Rows: r.Product.Rows, Sum: r.Product.Sum}
	var file *content
	if r.Op == lead.Unpack {
		file = w.files[r.Product.Recipe[0].Hash]
	} else {
		if product.Recipe, product.Slices = r.RecipeOf(0), r.Sliced.Set(); r.Sliced != nil && r.Sliced.InPiece {
			r.reach("a piece stood for its slices")
		}
		part := w.files[r.Inputs[0].File.Hash]
		file = w.write(part.rows, w.packedShare(r)*float64(part.Size)/float64(max(1, len(part.rows))), binary.BigEndian.Uint64(part.Hash[:])+uint64(len(r.Inputs)))
	}
	if product.File = file.File; !r.hasRoom(file.File) {
		return lead.Full
	}
	r.hold(r.Owner, file.File, r.Durable)
	r.announce(product)
	return lead.None
}

// packedShare is what packing leaves of a part. The codec alone saves an eighth,
// and bases save in proportion to their share of the group's rows.
func (w *trial) packedShare(r *run) float64 {
	label := r.Outputs[0]
	layout := w.naming(label, w.audit.layouts[label.Of].Whole())
	var known, all float64
	for share := range layout.Runs {
		rows := float64(len(within(w.share(layout, share), layout.Bounds.Range(label.Group))))
		if all += rows; len(r.Inputs) > 1 && label.Cover.Contains(piece.Share(share)) {
			known += rows
		}
	}
	return 0.875 * (1 - 0.95*known/max(all, 1))
}
