package rules

import (
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// This file is the rule for slices. For each side of a stage, the chosen slices have that side's recipe. Their units are
// disjoint, are pinned, and meet the terms that the recipe leaves out. Every other pinned unit is scanned.
//
// A slice was published under rules 2 to 5, so its parts are Combine(Map(its units)), and Combine may run any number of times.
// Each part is put in exactly one share. A site scans its pinned units but for those of the slices that the feed names
// (ledger.DivideLoads), so no proposal says what is scanned. Each pinned row therefore enters the stage once.
// A slice of a copy holds its units' own rows. The side maps those with its whole filter, so it needs no recipe and no terms.
// The choice is part of the feed's ID, so nothing that was made under one choice counts under another (rule 4).

// An Offer is what the ledger and the plan say of one side's slices. It is trusted as they are, and nobody changes it.
type Offer struct {
	Recipe piece.ID
	// Needs has a bit for each of the side's terms that the recipe leaves out.
	Needs uint64
	// Pinned has each pinned unit of the side's table, with a bit for each term that all its rows meet.
	Pinned map[piece.Unit]uint64
	// Slices have been published. Any of them may be unfit for this job.
	Slices []Published
}

// Published is a slice with its manifest's parts.
type Published struct {
	piece.Slice
	Parts []piece.Part
	// Stored is set if the parts hold the units' own rows, with every column that the side scans.
	Stored piece.Stored
}

// A Choice proposes that a side reads a slice. Readers has the number of a site for each part. It is ignored for a part with no rows.
type Choice struct {
	Side    int
	Slice   piece.Owner
	Readers []int
}

// Offer takes what a stage may read from its next feed on, by side.
func (j *Job) Offer(st *Stage, sides []Offer) { st.offers = sides }

func (st *Stage) offered(side int, attempt piece.Owner) *Published {
	if side >= 0 && side < len(st.offers) {
		all := st.offers[side].Slices
		if at := slices.IndexFunc(all, func(s Published) bool { return s.Attempt == attempt }); at >= 0 {
			return &all[at]
		}
	}
	return nil
}

// checkSlices says why the choices would not give each pinned row once.
func (st *Stage) checkSlices(choices []Choice) error {
	type sideUnit struct {
		side int
		piece.Unit
	}
	taken := map[sideUnit]bool{}
	for _, c := range choices {
		slice := st.offered(c.Side, c.Slice)
		if slice == nil || len(slice.Units) == 0 {
			return fmt.Errorf("side %d has no slice %s", c.Side, c.Slice)
		}
		offer := st.offers[c.Side]
		if slice.Stored != nil {
			offer.Needs = 0
		} else if slice.Recipe != offer.Recipe {
			return fmt.Errorf("slice %s has another recipe than side %d", c.Slice, c.Side)
		}
		for _, unit := range slice.Units {
			switch meets, pinned := offer.Pinned[unit]; {
			case !pinned:
				return fmt.Errorf("slice %s has %v, which is not pinned", c.Slice, unit)
			case offer.Needs&^meets != 0:
				return fmt.Errorf("slice %s has %v, some of whose rows the filter may drop", c.Slice, unit)
			case taken[sideUnit{c.Side, unit}]:
				return fmt.Errorf("slice %s would count %v twice", c.Slice, unit)
			}
			taken[sideUnit{c.Side, unit}] = true
		}
	}
	return nil
}

// readSlices puts each part that has rows at one site, and returns those sites. Any site will do: one that lacks its part says so.
func (j *Job) readSlices(st *Stage, choices []Choice) (reads []order.SliceRead, used SiteSet, err error) {
	if err := st.checkSlices(choices); err != nil {
		return nil, 0, err
	}
	for _, c := range choices {
		slice := st.offered(c.Side, c.Slice)
		read := order.SliceRead{Side: c.Side, Attempt: c.Slice, Stored: slice.Stored}
		for i, part := range slice.Parts {
			if part.Rows == 0 {
				read.Readers = append(read.Readers, order.NoReader)
				continue
			}
			if i >= len(c.Readers) || !j.isSite(c.Readers[i]) {
				return nil, 0, fmt.Errorf("no site reads part %d of slice %s", i, c.Slice)
			}
			read.Readers, used = append(read.Readers, byte(c.Readers[i])), used|1<<c.Readers[i]
		}
		reads = append(reads, read)
	}
	return reads, used, nil
}
