package voter

// This file ends an epoch of a site's log whose disks have all been put back from snapshots, with the files by which
// a node tells an old disk. Only the ledger shows that (see sitelog.Log.Prove). The voters then count as lost, as old disks do.

import (
	"context"
	"sync"

	"braid/internal/mesh"
)

const disownMethod = "ledger.disown"

// Disown has every member of an epoch stop for good. If one misses the call and the log goes on, the proof fails again.
func (l *SiteLog) Disown(epoch uint64) {
	v := l.voter
	ctx, cancel := context.WithTimeout(v.ctx, greetTimeout)
	defer cancel()
	l.prepared.Store(nil)
	memberList, _ := v.known()
	var calls sync.WaitGroup
	for _, node := range memberList.nodes() {
		calls.Go(func() { _, _ = mesh.Call[uint64, struct{}](ctx, v.mesh, node, siteGroup.name(disownMethod), &epoch) })
	}
	calls.Wait()
}

func (l *SiteLog) standDown(_ context.Context, epoch *uint64) (*struct{}, error) {
	v := l.voter
	v.seating.Lock()
	defer v.seating.Unlock()
	if memberList, t := v.known(); t != nil && memberList.Epoch == *epoch {
		t.end()
		t.set(func() { t.lost, t.unfit = true, true })
		t.log.Warn("ledger: not voting, since the log is older than what the ledger has from it")
	}
	return &struct{}{}, nil
}
