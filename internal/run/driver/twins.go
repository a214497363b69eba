package driver

// This file keeps a job from counting a file that two sites have confirmed before either had heard of the other's load.
//
// If the pinned version has one of the two loads, the site of the later one finds that before it answers, and owes a debt (tabledb.FindTwins).
// If it has neither, only the driver sees both cuts. It then has one site publish, and starts again, so that the next pin has one.
// That debt holds a job with AllowPartial too, which may lack rows but must never count one twice.

import (
	"context"
	"errors"
	"slices"
	"sync"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// findTwins gives ErrChanged if it has left a debt, so that the site looks at its log again.
func (c *cutting) findTwins(ctx context.Context) error {
	if len(c.tail.Loads) == 0 {
		return nil
	}
	h, err := tabledb.Publications{Ledger: &c.book.TableDB}.Table(ctx, c.tail.ID, max(c.pin.Version, c.tail.Gate.Floor))
	if err != nil {
		return err
	}
	found, err := c.book.Log.FindTwins(ctx, c.tail, h, c.LeftOut...)
	if found {
		return core.ErrChanged
	}
	return err
}

// mayHaveDroppedTwin reports whether the table has lost rows since a job was pinned that has then waited for a twin. The user has
// probably dropped one of the two loads, and the job would read both. It asks the ledger's leader, since that may have just happened.
func (c *cutting) mayHaveDroppedTwin(ctx context.Context) (bool, error) {
	if !c.cut.Doubled {
		return false, nil
	}
	table, err := c.book.Table(ctx, c.pin.Table)
	if errors.Is(err, core.ErrNotFound) {
		return true, nil
	}
	return err == nil && !tabledb.OnlyGrewSince(table, c.pin.Version), err
}

func (c *cutting) listContents(ctx context.Context) (err error) {
	if !c.outdated && c.cut.End > c.cut.After && !slices.Contains(c.Sole, c.pin.Table) {
		c.contents, err = c.book.Log.Contents(ctx, c.tail.ID, c.cut.LoadsIn(c.tail))
	}
	return err
}

// A twinFinder has the files of the cuts that an attempt's sites have made. The zero one has none.
type twinFinder struct {
	mu    sync.Mutex
	sites map[cutFile]piece.Site
}

type cutFile struct {
	table   string
	content uint64
}

// find reports whether another site's cut has one of a site's files, and then names its table.
func (f *twinFinder) find(site piece.Site, contents map[string][]uint64, twinned *string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.sites == nil {
		f.sites = map[cutFile]piece.Site{}
	}
	for table, hashes := range contents {
		for _, hash := range hashes {
			if other, known := f.sites[cutFile{table, hash}]; known && other != site {
				*twinned = table
				return true
			}
			f.sites[cutFile{table, hash}] = site
		}
	}
	return false
}
