package load

import (
	"context"
	"slices"

	"braid/client"
)

// announcedFrom, in bytes of input, is what takes about a quarter of a second to fingerprint. An
// announcement takes two writes to the ledger, and so would not reach it much sooner than a smaller load itself.
const announcedFrom = 32 << 20

// fileCost is what it costs to open a file on a file server, in bytes that could be read meanwhile.
const fileCost = 64 << 10

// announce makes jobs wait while a large load's files are fingerprinted, and until withdraw is called.
func announce(ctx context.Context, c *client.Client, table string, sources []*source) (withdraw func(failed bool), err error) {
	var size int64
	for _, s := range sources {
		size += s.weight() + fileCost
	}
	var open *client.Load
	if size >= announcedFrom {
		open, err = c.AnnounceLoad(ctx, table, partitionsOf(sources))
	}
	if open == nil {
		return func(bool) {}, err
	}
	holding, release := context.WithCancel(ctx)
	go open.Hold(holding)
	return func(failed bool) {
		release()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortLimit)
		defer cancel()
		if failed {
			_ = open.Interrupt(ctx) // or else the site does the same
		} else {
			_ = open.Abort(ctx)
		}
	}, nil
}

// noteFailure tells the site of a load that failed before it could begin, so that jobs on those dates are warned.
func noteFailure(ctx context.Context, c *client.Client, table string, partitions ...string) {
	ctx, cancel := context.WithTimeout(ctx, abortLimit)
	defer cancel()
	if open, _ := c.AnnounceLoad(ctx, table, partitions); open != nil { // the load's own error is the one to tell
		_ = open.Interrupt(ctx)
	}
}

func partitionsOf(sources []*source) (partitions []string) {
	for _, s := range sources {
		partitions = append(partitions, s.partition)
	}
	return slices.Compact(slices.Sorted(slices.Values(partitions)))
}
