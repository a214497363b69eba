package load

// This file tells the site how a command is going, so that no job takes a date for complete
// while its files are still being read, or after they have failed to load.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"braid/client"
	"braid/internal/ledger"
)

// announcedFrom, in bytes of input, is what takes about a quarter of a second to fingerprint. An
// announcement takes two writes to the ledger, and so would not reach it much sooner than a smaller load itself.
const announcedFrom = 32 << 20

// fileCost is what it costs to open a file on a file server, in bytes that could be read meanwhile.
const fileCost = 64 << 10

// A notice speaks for one command.
type notice struct {
	client  *client.Client
	table   string
	found   *finder
	began   time.Time
	open    *client.Load // its announcement, if it has one
	release context.CancelFunc
	// known says that the site itself knows of any failure.
	known bool
}

// announceIfLarge makes jobs wait until end is called.
func (n *notice) announceIfLarge(ctx context.Context) (err error) {
	var size int64
	for _, s := range n.found.sources {
		size += s.weight() + fileCost
	}
	if size >= announcedFrom {
		err = n.announce(ctx)
	}
	if n.open != nil {
		ctx, n.release = context.WithCancel(ctx)
		go n.open.Hold(ctx)
	}
	return err
}

func (n *notice) announce(ctx context.Context) (err error) {
	if partitions, names := n.files(); len(partitions) > 0 {
		n.open, err = n.client.AnnounceLoad(ctx, n.table, partitions, n.found.roots, names)
	}
	return err
}

// files describes all that was found, as far as that can be done without reading it.
func (n *notice) files() (partitions []string, names []uint32) {
	for _, s := range slices.Concat(n.found.sources, n.found.unreadable) {
		partitions, names = append(partitions, s.partition), append(names, ledger.NameMark(s.partition, s.nameInPartition()))
	}
	return slices.Compact(slices.Sorted(slices.Values(partitions))), names
}

// announceFailure tells the site of a failure that it has not heard of. Nothing else would, so this has as much patience with a
// site that is cut off as the load would have had. A command that was interrupted, or has used its patience up, tries only briefly.
func (n *notice) announceFailure(ctx context.Context, failure error) error {
	if ctx.Err() != nil || client.IsUnavailable(failure) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), abortLimit)
		defer cancel()
	}
	if err := n.announce(ctx); err != nil && (ctx.Err() != nil || client.IsUnavailable(err)) {
		return fmt.Errorf("%w\nthis failure could not be recorded, so it will hold no job and stop no seal; repeat the command when the site is in reach", failure)
	}
	return failure
}

// end returns the command's outcome. If an announcement cannot be ended, the site gives it up, and jobs ask for the command to be repeated.
func (n *notice) end(ctx context.Context, failure error) error {
	if n.release != nil {
		n.release()
	}
	if failure != nil && n.open == nil && !n.known {
		failure = n.announceFailure(ctx, failure)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortLimit)
	defer cancel()
	if failure == nil {
		partitions, names := n.files()
		_ = n.client.SettleLoad(ctx, n.table, partitions, slices.Concat(n.found.roots, n.found.folders), names, n.began)
	}
	switch {
	case n.open == nil:
	case failure == nil, n.known && connect.CodeOf(failure) == connect.CodeInvalidArgument: // the site has noted what it lacks, if anything
		_ = n.open.Abort(ctx)
	default:
		_ = n.open.Interrupt(ctx)
	}
	return failure
}
