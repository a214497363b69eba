package ledger

// This file lets a job read another's output as a copy of itself. The output's parts are ranges of its last stage's key,
// so a stage with the same key finds each range at two sites already. See journal/chains.md.

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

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

// UnitOfPart is the unit that is one part of an output.
func UnitOfPart(part piece.Split) piece.Unit {
	return piece.Unit{Load: part.Owner, Partition: strconv.Itoa(part.Part)}
}

// WithoutParts is DivideLoads for the loads of an output or a SQL table, and gives those that are left. It refuses a unit that they lack.
func WithoutParts(loads []tabledb.Load, units []piece.Unit) (rest []tabledb.Load, _ error) {
	if len(units) == 0 {
		return loads, nil
	}
	given, found := map[piece.Unit]bool{}, 0
	for _, unit := range units {
		given[unit] = true
	}
	for _, load := range loads {
		all := len(load.Parts)
		load.Parts = tabledb.Except(load.Parts, func(part piece.Split) bool { return given[UnitOfPart(part)] })
		found += all - len(load.Parts)
		if len(load.Parts) > 0 {
			rest = append(rest, load)
		}
	}
	if found != len(units) {
		return nil, fmt.Errorf("%w: it has %d of their %d parts", ErrUnits, found, len(units))
	}
	return rest, nil
}

// ByRow gives an output's parts with the ranges of piece.RowColumn that its pinned files have. So any table is a copy of itself by that column.
func ByRow(parts []piece.Part, files []piece.Split) []piece.Part {
	key := func(place int) piece.Key { // as the kernel writes that of its first row
		return append(binary.BigEndian.AppendUint64([]byte{1}, 1<<63|uint64(place)<<piece.RowBits), 2)
	}
	files = slices.SortedFunc(slices.Values(files), func(a, b piece.Split) int { return a.Part - b.Part })
	parts = slices.Clone(parts)
	for i, edge := 0, 0; i < len(parts); i++ {
		if len(files) > 0 {
			edge = files[0].Place
		}
		if parts[i].Range.From = key(edge); len(files) > 0 && files[0].Part == i {
			files, edge = files[1:], edge+1
		}
		parts[i].Range.Before = key(edge)
	}
	return parts
}
