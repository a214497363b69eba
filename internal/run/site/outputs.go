package site

import (
	"context"
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/ledger"
)

// lookUpOutput is for a feed that reads an output's parts at their homes. It gives all those parts, and the masks and the units
// of the ones that are read so. The masks are the pin's own, and every other pinned file is scanned, so no proposal decides which rows count.
func (t *leadership) lookUpOutput(ctx context.Context, r lead.Resolve, read order.SliceRead) (parts []piece.Part, masks []*piece.Mask, units []piece.Unit, _ error) {
	scan := r.Feed.Stage.Sides[read.Side].Scan
	table, err := t.pinnedTable(ctx, r, scan.Table)
	if err != nil {
		return nil, nil, nil, err
	}
	if parts, err = t.ledger.Copies().PartsOf(ctx, read.Attempt); err != nil {
		return nil, nil, nil, err
	}
	files, self := ledger.FilesByOutput(table)[read.Attempt], t.mesh.Self().Site()
	if r.Feed.Stage.LeadsByRow(read.Side) {
		parts = ledger.ByRow(parts, files)
	}
	pinned := map[int]piece.Split{}
	for _, file := range files {
		pinned[file.Part] = file
	}
	var own []piece.Split
	masks = make([]*piece.Mask, len(parts))
	for i, part := range parts[:min(len(parts), len(read.Readers))] {
		if read.Readers[i] == order.NoReader {
			continue
		}
		file, found := pinned[i]
		if !found {
			return nil, nil, nil, fmt.Errorf("%w: part %d of %s is not pinned", ledger.ErrUnits, i, read.Attempt)
		}
		masks[i], units = file.Mask, append(units, ledger.UnitOfPart(file))
		if slices.Contains(part.Sites, self) || int(read.Readers[i]) == slices.Index(r.Feed.Sites, self) {
			own = append(own, file)
		}
	}
	if err := t.vectors.Resolve(ctx, own, scan.Numbered); err != nil {
		return nil, nil, nil, err
	}
	for _, file := range own {
		masks[file.Part] = file.Mask
	}
	return parts, masks, units, nil
}
