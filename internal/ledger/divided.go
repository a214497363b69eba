package ledger

// This file lets a job read another's output as a copy of itself. The output's parts are ranges of its last stage's key,
// so a stage with the same key finds each range at two sites already. See journal/chains.md.

import (
	"context"
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

// FilesByOutput lists the pinned files of an output or a SQL table, by the attempt that wrote them.
func FilesByOutput(table tabledb.Table) map[piece.Owner][]piece.Split {
	files := map[piece.Owner][]piece.Split{}
	for _, load := range table.Loads {
		for _, part := range load.Parts {
			files[part.Owner] = append(files[part.Owner], part)
		}
	}
	return files
}

// PartsOf gives the parts of an attempt's output, with the sites that hold them.
func (c Copies) PartsOf(ctx context.Context, attempt piece.Owner) ([]piece.Part, error) {
	l := c.l
	jobs, err := readKept(ctx, l.Local(), []piece.Owner{attempt})
	if err != nil { // the nearest voter may be behind
		if jobs, err = readKept(ctx, l.current(), []piece.Owner{attempt}); err != nil {
			return nil, err
		}
	}
	manifest, err := l.Local().Manifest(ctx, jobs[0])
	return manifest.Parts, err
}

// UnitOfPart is the unit that is one file of an output.
func UnitOfPart(attempt piece.Owner, file piece.File) piece.Unit {
	return piece.Unit{Load: attempt, Partition: file.Hash.String()}
}

// WithoutParts is DivideLoads for the loads of an output or a SQL table, and gives those that are left. Two parts with the same rows
// are one file, so a unit takes away one part each time that it is given. It refuses a unit that has no part left to take.
func WithoutParts(loads []tabledb.Load, units []piece.Unit) (rest []tabledb.Load, _ error) {
	if len(units) == 0 {
		return loads, nil
	}
	given, found := map[piece.Unit]int{}, 0
	for _, unit := range units {
		given[unit]++
	}
	for _, load := range loads {
		load.Parts = slices.DeleteFunc(slices.Clone(load.Parts), func(part piece.Split) bool {
			unit := UnitOfPart(part.Owner, part.File)
			taken := given[unit] > 0
			if taken {
				given[unit], found = given[unit]-1, found+1
			}
			return taken
		})
		if len(load.Parts) > 0 {
			rest = append(rest, load)
		}
	}
	if found != len(units) {
		return nil, fmt.Errorf("%w: it has %d of their %d parts", ErrUnits, found, len(units))
	}
	return rest, nil
}
