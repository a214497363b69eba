package follow

// This file tells the site what the follower lacks, so that jobs wait for it. See tabledb/follower.go for the site's
// part.

import (
	"context"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"braid/api"
	"braid/internal/run/load"
)

const (
	// reportEvery bounds the writes to the site's log by a follower that has nothing to load, and looks often.
	reportEvery = 10 * time.Second
	// longestRound is how long a follower vouches for itself beyond its pause. A slower one is behind.
	longestRound = time.Minute
	// noEpoch is that of a report which pays no debt.
	noEpoch = ^uint64(0)
)

// A trouble is something that may hold rows of a partition which the table lacks.
type trouble struct {
	partition, path string
	// words say what is wrong, and what to do.
	words string
}

// troubles are by keys that stay the same from round to round.
type troubles map[uint64]trouble

func (all troubles) add(name string, t trouble) { all[xxh3.HashString(t.partition+"\x00"+name)] = t }

// A reporter speaks for one follower.
type reporter struct {
	follower *follower
	// release ends the renewal of the last report, which was made at last.
	release context.CancelFunc
	last    time.Time
	// isCatchingUp says that the site may hold jobs for all its folders, and isBehind that this run has asked for that.
	isCatchingUp, isBehind bool
	// awaited has the files that keep it from having caught up. It is nil until a round has been through all files.
	awaited map[inode]time.Time
	// held has the partitions with held copies, as last reported.
	held []string
}

func (p *reporter) hasBegun() bool { return p.release != nil }

func (p *reporter) stop() {
	if p.hasBegun() {
		p.release()
	}
}

// begin comes before the first load, so that this moves no watermark.
func (p *reporter) begin(ctx context.Context) error {
	if p.hasBegun() {
		return nil
	}
	return p.send(ctx, &api.FollowRequest{Epoch: noEpoch}, nil, p.follower.state.Told)
}

// behind holds every job on the folders until the follower has caught up.
func (p *reporter) behind(ctx context.Context, known troubles) error {
	req := &api.FollowRequest{Epoch: noEpoch}
	if !p.isBehind {
		req.Lacks = p.folders("its follower is behind; see that one's messages")
	}
	err := p.send(ctx, req, known, p.follower.state.Told)
	p.isCatchingUp, p.isBehind, p.awaited = true, p.isBehind || err == nil, nil
	return err
}

// caughtUp pays for all but a round's troubles and the copies that are held. After a backlog it first lets the round's
// waiting files settle, since any amount may be in those.
func (p *reporter) caughtUp(ctx context.Context, r *round) error {
	f := p.follower
	held, err := f.heldPartitions()
	if err != nil {
		return err
	}
	if p.isCatchingUp && p.awaits(r) {
		return p.send(ctx, &api.FollowRequest{Epoch: noEpoch}, r.troubles, f.state.Told)
	}
	keys := slices.Sorted(maps.Keys(r.troubles))
	isSame := slices.Equal(keys, f.state.Told) && slices.Equal(held, p.held) && len(r.copies) == 0
	if isSame && !p.isCatchingUp && time.Since(p.last) < reportEvery {
		return nil
	}
	err = p.send(ctx, &api.FollowRequest{Epoch: f.state.Epoch, KeptPaths: keys, KeptPartitions: held}, r.troubles, nil)
	if err == nil {
		p.isCatchingUp, p.isBehind, p.held, p.awaited = false, false, held, nil
	}
	return err
}

// awaits reports whether a round has yet to settle the files that waited when the backlog ended. Later ones are no part of that.
func (p *reporter) awaits(r *round) bool {
	if p.awaited == nil {
		p.awaited = maps.Clone(r.waiting)
		return len(r.unsettled) > 0
	}
	maps.DeleteFunc(p.awaited, func(key inode, since time.Time) bool {
		_, waits := r.waiting[key]
		return !waits || r.now().Sub(since) >= longestWait
	})
	return len(p.awaited) > 0
}

// send adds to a request the troubles that the site has not heard of. Afterwards it has heard of those, and of some
// earlier ones.
func (p *reporter) send(ctx context.Context, req *api.FollowRequest, known troubles, earlier []uint64) error {
	f := p.follower
	req.Table, req.Command = f.Table, &api.LoadCommand{Loader: f.Loader}
	req.Folders = p.folders("its follower has stopped; start it again")
	keys := slices.Sorted(maps.Keys(known))
	for _, key := range keys {
		t := known[key]
		if _, isTold := slices.BinarySearch(f.state.Told, key); !isTold {
			req.Lacks = append(req.Lacks, load.Owing(t.partition, t.path, key, t.words))
			f.warnOnce("jobs wait for " + t.path + ": " + t.words)
		}
	}
	hold, err := f.Site.Report(ctx, req)
	if err != nil {
		p.isCatchingUp = true
		return err
	}
	p.stop()
	holding, release := context.WithTimeout(ctx, f.Every+reportEvery+longestRound)
	p.release, p.last = release, time.Now()
	go hold(holding)
	next := f.state.clone()
	next.Told = slices.Compact(slices.Sorted(slices.Values(slices.Concat(keys, earlier))))
	return f.save(next)
}

// folders stands for all that the follower may find.
func (p *reporter) folders(words string) (owed []*api.FoundPartition) {
	for _, folder := range p.follower.Paths {
		owed = append(owed, load.Owing(load.PartitionOf(folder), folder, xxh3.HashString(filepath.Clean(folder)), words))
	}
	return owed
}
