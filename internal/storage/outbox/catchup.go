package outbox

// A node with a new disk lacks the notices that it kept before, just as if it had delivered them. So its word does not end a pointer
// until it has seen the other keepers keep nothing. Once it has seen that of its whole site, a file says so for as long as the disk lasts.

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
)

const caughtUpFile = "caught-up"

// mayHaveLost reports whether an earlier disk of this node may have had a notice that one of some nodes has yet to deliver.
func (o *Outbox) mayHaveLost(nodes ...piece.Node) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.caughtUp && slices.ContainsFunc(nodes, func(node piece.Node) bool { return node != o.mesh.Self() && !o.seenEmpty[node] })
}

// tryCatchUp asks the nodes that have not yet been seen to keep nothing, and reports whether none is left.
func (o *Outbox) tryCatchUp(ctx context.Context) bool {
	var site []piece.Node
	for _, member := range o.mesh.Roster() {
		if site = append(site, member.Node); !member.Alive || !o.mayHaveLost(member.Node) {
			continue
		}
		if theirs, err := call[bool, backlog](ctx, o, member.Node, listMethod, new(true)); err == nil && len(theirs.Tables) == 0 {
			o.mu.Lock()
			o.seenEmpty[member.Node] = true
			o.mu.Unlock()
		}
	}
	// A site with pointers has more nodes than a notice has copies, so a shorter roster may not be whole yet.
	return len(site) > copies && !o.mayHaveLost(site...)
}

// catchUp returns once this node cannot have lost a notice that is still to be delivered, or the context has ended.
func (o *Outbox) catchUp(ctx context.Context) {
	o.mu.Lock()
	done := o.caughtUp
	o.mu.Unlock()
	if done {
		return
	}
	for !o.tryCatchUp(ctx) {
		if !pause(ctx) {
			return
		}
	}
	o.mu.Lock()
	o.caughtUp = true
	o.mu.Unlock()
	if err := pki.WriteSecret(filepath.Join(o.dir, caughtUpFile), nil); err != nil {
		slog.Debug("the outbox will catch up again after a restart", "err", err)
	}
}
