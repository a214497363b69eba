package lead

import (
	"braid/internal/order"
	"braid/internal/piece"
)

// This file finds the parts of earlier stages that a map or a reduce reads.

// sourcePart finds a part of an earlier stage, of the very run that the feed names.
func (p planner) sourcePart(source *order.Source, group int) *Product {
	for _, part := range p.catalog.held(Label{Attempt: p.attempt.owner, Kind: Part, Of: source.Layout, Group: group}) {
		if part.Sum == source.Sums[group] {
			return part
		}
	}
	return nil
}

// hasWholes is asked for every batch, so it looks at a whole's parts once in a plan.
func (p planner) hasWholes(stages []piece.ID) bool {
	for _, id := range stages {
		here, known := p.stage.wholeIsHere[id]
		if !known {
			source := p.stage.feed.Source(id)
			here = true
			for g := 0; g < len(source.Sums) && here; g++ {
				here = p.sourcePart(source, g) != nil
			}
			p.stage.wholeIsHere[id] = here
		}
		if !here {
			return false
		}
	}
	return true
}

func (p planner) wholes(stages []piece.ID) (wholes []Whole) {
	for _, id := range stages {
		source := p.stage.feed.Source(id)
		var files []piece.File
		for g := range source.Sums {
			files = append(files, p.sourcePart(source, g).File)
		}
		wholes = append(wholes, Whole{id, p.catalog.inputs(files)})
	}
	return wholes
}
