package site

import (
	"context"
	"fmt"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/ledger"
)

// lookUpOutput is for a feed that reads an output's parts at their homes. It gives all those parts, and the masks and the units
// of the ones that are read so. The masks are the pin's own, and every other pinned file is scanned, so no proposal decides which rows count.
func (t *leadership) lookUpOutput(ctx context.Context, r lead.Resolve, read order.SliceRead) (parts []piece.Part, masks []*piece.Mask, units []piece.Unit, _ error) {
	table, err := t.pinnedTable(ctx, r, r.Feed.Stage.Sides[read.Side].Scan.Table)
	if err != nil {
		return nil, nil, nil, err
	}
	if parts, err = t.ledger.Copies().PartsOf(ctx, read.Attempt); err != nil {
		return nil, nil, nil, err
	}
	pinned := map[piece.File]*piece.Mask{}
	for _, file := range ledger.FilesByOutput(table)[read.Attempt] {
		pinned[file.File] = file.Mask
	}
	masks = make([]*piece.Mask, len(parts))
	for i, part := range parts[:min(len(parts), len(read.Readers))] {
		if read.Readers[i] == order.NoReader {
			continue
		}
		mask, found := pinned[part.File]
		if !found {
			return nil, nil, nil, fmt.Errorf("%w: part %d of %s is not pinned", ledger.ErrUnits, i, read.Attempt)
		}
		masks[i], units = mask, append(units, ledger.UnitOfPart(read.Attempt, part.File))
	}
	return parts, masks, units, nil
}
