package lead

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"braid/internal/base/piece"
)

// This file is rules 2 and 4 at a site. Every task of a job passes verify just before it starts.
//
// # The invariant: every label is true
//
// A file holds exactly the rows that its label says: those of some run of some shares' maps, whose
// keys lie in some groups, each row counted once. A run is named by its Fingerprint, which is a sum over
// rows. So the run of several files together is the sum of theirs, and a file that is left out, read
// twice, or taken from another run changes that sum, but for a chance of one in 2^64 or a file of no rows.
//
// By induction over tasks:
//
//   - A map reads exactly one batch, and its node labels the output with the fingerprint of what it wrote.
//     The batches hold each split of the share, or each part of the earlier stage, once (verifyBatches), and
//     every lead divides a share alike. So one output of each batch is one whole run of the share.
//   - A combine or a reduce reads pieces of one group, or else the rows of some groups in mapped files. It keeps all
//     those rows, and divides them at the layout's own bounds into files that cover those groups without a gap or an overlap,
//     and that bear the sum of the inputs' runs. That sum must be what the layout names for the output's shares,
//     which for a part are all the shares.
//   - A send, a pack and an unpack pass a file on with its label. The receiver checks the hash (rule 3).
//   - A Pruned piece may lack minimums and maximums that lose, and so bears the run of every share. outlines.go has that argument.
//
// Nothing here depends on which node ran a task, how often, or under which lead. A label says what a file
// is and never who made it, so two tasks that raced, or two leads that each started one, have made
// two true files, and a later task reads one of them: reading both would fail the sum.
//
// # Why it is checked, and not only planned so
//
// The planners (plan.go) are meant to list only such tasks, but they are long, and are written for
// speed, with caches. verify shares no state with them but the layout, the batches and what labels mean. So the way
// from split to piece can be rewritten with no new argument: a mistake in it fails the job, and cannot give a wrong answer.

// verify says why a task would write a file with a false label.
func (n need) verify(t *Task) error {
	switch n.key.op {
	case Map:
		return n.stage.verifyMap(t, n.reads)
	case Combine, Reduce:
		return n.stage.verifyMerge(t, n.reads)
	case MakeOutline, Judge, Deliver, Rebuild:
		return n.stage.verifyAsking(t, n.reads)
	}
	return n.stage.verifyPassing(t)
}

func filesOf(products []*Product) []piece.File {
	files := make([]piece.File, len(products))
	for i, p := range products {
		files[i] = p.File
	}
	return files
}

func hasInputs(t *Task, files []piece.File) bool {
	return slices.EqualFunc(t.Inputs, files, func(in Input, f piece.File) bool { return in.File == f })
}

// verifyBatches says why the batches are not the share: these splits, and the parts of slices and earlier stages that are read here.
// A share may have a million splits, so it compares sums of their hashes, and builds no set.
func (st *Stage) verifyBatches(splits [][]piece.Split) error {
	lot := func(f piece.File) uint64 { return binary.BigEndian.Uint64(f.Hash[:]) + uint64(f.Size) }
	for s, side := range st.feed.Stage.Sides {
		var left uint64
		var here, batched []int
		if side.Scan != nil {
			for _, split := range splits[s] {
				left += lot(split.File)
			}
		} else {
			for g, home := range st.feed.Source(side.From).Homes {
				if home == st.share {
					here = append(here, g)
				}
			}
		}
		if st.own != nil {
			for _, part := range st.own[s] {
				left += lot(part.File)
			}
		}
		for _, b := range st.batchesOf(s) {
			for _, f := range b.splits {
				left -= lot(f)
			}
			for _, split := range b.inPlace {
				left -= lot(split.File)
			}
			batched = append(batched, b.groups...)
		}
		if slices.Sort(batched); left != 0 || !slices.Equal(batched, here) {
			return fmt.Errorf("some input of side %d is not in exactly one batch", s)
		}
	}
	return nil
}

// verifyMap takes the parts of the earlier stage that the task reads. Each must be of the
// run that the feed names, since another site may be reading the other parts of that run.
func (st *Stage) verifyMap(t *Task, parts []*Product) error {
	if len(t.Outputs) != 1 || t.Outputs[0] != (Label{Attempt: t.Owner, Kind: Mapped, Of: st.feed.ID, Batch: t.Outputs[0].Batch}) {
		return fmt.Errorf("it labels its output %+v", t.Outputs)
	}
	b := st.batches[t.Outputs[0].Batch]
	named := slices.EqualFunc(parts, b.groups, func(part *Product, g int) bool {
		source, l := st.feed.Source(st.feed.Stage.Sides[b.side].From), part.Label
		return l.Kind == Part && l.Of == source.Layout && l.Group == g && part.Sum == source.Sums[g]
	})
	if !named || t.Side != b.side || !slices.Equal(t.Stored, b.stored) || len(t.InPlace) != len(b.inPlace) || !hasInputs(t, slices.Concat(b.splits, filesOf(parts))) {
		return fmt.Errorf("it does not read batch %d", t.Outputs[0].Batch)
	}
	return nil
}

// verifyMerge is for a combine and a reduce.
func (st *Stage) verifyMerge(t *Task, reads []*Product) error {
	lo, hi, err := st.verifyBounds(t)
	if err != nil {
		return err
	}
	if !hasInputs(t, filesOf(reads)) {
		return errors.New("its inputs are not the files whose labels it goes by")
	}
	// Mapped files have all keys, so the task must take from them exactly those of its groups.
	kind := Piece
	if t.Excerpt != nil {
		if kind = Mapped; !sameKeys(t.Excerpt.Keys, st.keysOf(lo, hi)) || t.Op != Combine {
			return fmt.Errorf("it does not read the keys of groups %d to %d", lo, hi-1)
		}
	}
	var sum piece.Piece
	for _, p := range reads {
		l := p.Label
		if l.Kind == Pruned && t.Outputs[0].Kind != Piece {
			l = st.asPiece(l)
		}
		run := l.Run
		ours := kind == Mapped && l.Of == st.feed.ID || kind == Piece && st.isUnder(l.Of) && l.Group == lo && hi == lo+1
		if l.Attempt != t.Owner || l.Kind != kind || !ours {
			return fmt.Errorf("it reads %+v to write groups %d to %d", l, lo, hi-1)
		}
		if l.Kind == Mapped {
			run = p.Sum
		}
		if sum, err = piece.Merge(sum, piece.Piece{Cover: l.Cover, Run: run}); err != nil {
			return err
		}
	}
	if kind == Mapped {
		sum.Cover = piece.Share(st.share)
	}
	for _, l := range t.Outputs {
		if l.Kind == Pruned {
			l = st.asPiece(l)
		}
		if l.Attempt != t.Owner || l.Run != sum.Run || st.sharesOf(l) != sum.Cover || !st.accepts(l) || l.Kind > Part {
			return fmt.Errorf("it reads shares %v in run %x, and labels that %+v", sum.Cover, sum.Run, l)
		}
	}
	return nil
}

// asPiece gives the label of the Piece that a Pruned one stands for, if the layout names all the runs that it was pruned by.
func (st *Stage) asPiece(l Label) Label {
	if st.accepts(l) {
		l.Kind, l.Run = Piece, st.layout.Run(l.Cover)
	}
	return l
}

func sameKeys(a, b piece.Range) bool {
	return slices.Equal(a.From, b.From) && slices.Equal(a.Before, b.Before)
}

// verifyBounds returns the groups that a task's outputs cover between them: from lo, and before hi.
func (st *Stage) verifyBounds(t *Task) (lo, hi int, err error) {
	if len(t.Outputs) != len(t.Bounds)+1 {
		return 0, 0, fmt.Errorf("it has %d bounds for %d files", len(t.Bounds), len(t.Outputs))
	}
	lo = t.Outputs[0].Group
	for i, l := range t.Outputs {
		if l.Kind == Mapped || !st.isUnder(l.Of) || l.Group < 0 || l.Group >= st.layout.Groups() {
			return 0, 0, fmt.Errorf("%+v is not of the stage's layout", l)
		}
		if l.Group != lo+i || i > 0 && !slices.Equal(t.Bounds[i-1], st.layout.Bounds[l.Group-1]) {
			return 0, 0, fmt.Errorf("its file of group %d does not begin where the one before ends, or at its bound", l.Group)
		}
	}
	return lo, lo + len(t.Outputs), nil
}

// verifyPassing is for a send, a pack and an unpack.
func (st *Stage) verifyPassing(t *Task) error {
	if t.Inputs[0].File != t.Product.File {
		return errors.New("its first input is not the file whose label it goes by")
	}
	for _, l := range append([]Label{t.Product.Label}, t.Outputs...) {
		if l.Attempt != t.Owner || l.Group != t.Product.Label.Group || !st.accepts(l) {
			return fmt.Errorf("it passes on %+v as %+v, under layout %v", t.Product.Label, l, st.layout.ID)
		}
	}
	return nil
}

// sharesOf returns the shares whose rows a file has all of, in its groups.
func (st *Stage) sharesOf(l Label) piece.Cover {
	if l.Kind > Piece {
		return st.layout.Whole()
	}
	return l.Cover
}

// accepts reports whether a piece, a part or a packed part is of the runs that the stage's layout names (rule 4).
func (st *Stage) accepts(l Label) bool {
	return st.isUnder(l.Of) && st.layout.Accepts(st.sharesOf(l), l.Run)
}
