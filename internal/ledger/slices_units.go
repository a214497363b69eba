package ledger

import (
	"errors"
	"fmt"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

// ErrUnits says that some slices do not fit a pinned table.
var ErrUnits = errors.New("slices do not fit the pinned table")

// DivideLoads puts each partition of some loads, or each range of a fold's rows, either within the units or without. It refuses
// units that would not stand for their rows exactly once: one that is given twice, or that the loads do not have.
func DivideLoads(loads []tabledb.Load, units []piece.Unit) (within, without []tabledb.Load, err error) {
	if len(units) == 0 {
		return nil, loads, nil
	}
	given, found := make(map[piece.Unit]bool, len(units)), 0
	for _, unit := range units {
		given[unit] = true
	}
	for _, load := range loads {
		in, out, n := load.Divided(func(id piece.Owner, partition string) bool {
			unit := UnitOf(load, partition)
			unit.Load = id
			return given[unit]
		})
		if found += n; len(in.Partitions) > 0 {
			within = append(within, in)
		}
		if len(out.Partitions) > 0 {
			without = append(without, out)
		}
	}
	if found != len(units) {
		return nil, nil, fmt.Errorf("%w: it has %d of their %d units", ErrUnits, found, len(units))
	}
	return within, without, nil
}
