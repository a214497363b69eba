package lead

import (
	"fmt"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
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

// wholeFiles lists the parts of a whole, as far as the first that the site lacks. It is asked for
// every batch, and a large Bloom filter has hundreds of parts, so it looks at them once in a plan.
func (p planner) wholeFiles(id piece.ID) (files []piece.File, complete bool) {
	source := p.stage.feed.Source(id)
	files, known := p.stage.wholeFiles[id]
	if !known {
		for g := range source.Sums {
			part := p.sourcePart(source, g)
			if part == nil {
				break
			}
			files = append(files, part.File)
		}
		p.stage.wholeFiles[id] = files
	}
	return files, len(files) == len(source.Sums)
}

func (p planner) hasWholes(stages []piece.ID) bool {
	for _, id := range stages {
		if _, complete := p.wholeFiles(id); !complete {
			return false
		}
	}
	return true
}

// wholes leaves out the parts' holders, which are looked up only when a task starts.
func (p planner) wholes(stages []piece.ID) (wholes []Whole) {
	for _, id := range stages {
		files, complete := p.wholeFiles(id)
		if !complete {
			panic(fmt.Sprintf("a task was filled in with only %d parts of stage %v", len(files), id))
		}
		wholes = append(wholes, Whole{id, unlocated(files)})
	}
	return wholes
}
