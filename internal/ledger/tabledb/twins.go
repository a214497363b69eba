package tabledb

// This file finds a file that two sites have each confirmed before they heard of the other's load. That leaves a debt,
// which holds jobs until the user has decided.

import (
	"context"
	"fmt"
	"slices"

	"braid/internal/base/piece"
)

// FindTwins compares the loads in the site's log with what other sites had published before them. Two sites may each confirm a file
// before they hear of the other. It reports whether the log has a debt that the tail lacks. It must come before a load is trimmed, and before a job reads it.
// A job names the sites that it leaves out, whose lists of files may be out of reach.
func (in *Intake) FindTwins(ctx context.Context, tail Tail, h History, leftOut ...piece.Site) (found bool, _ error) {
	m, isExcused := in.mirrorOf(h.Id), func(l Load) bool { return l.Appends || slices.Contains(tail.Twinned, l.Positions.Last) }
	m.mu.Lock()
	done, failed := m.compared, m.comparedAfter
	if m.mu.Unlock(); tail.Failed < failed && tail.Position < done.position { // another call may have recorded a debt since this tail was read
		return true, nil
	}
	fresh := tail.After(done.position)
	twins, err := in.twinsOf(ctx, h, Except(fresh, isExcused), 0, leftOut)
	if err == nil && h.Version > done.version {
		var more []twin
		more, err = in.twinsOf(ctx, h, Except(tail.Loads[:len(tail.Loads)-len(fresh)], isExcused), done.version, leftOut)
		twins = append(twins, more...)
	}
	if err != nil {
		return false, err
	} else if len(twins) > 0 {
		err = in.Change(ctx, h.Id, func(t *LogTxn) error { return t.oweTwins(twins) })
		return err == nil, err
	} else if len(leftOut) > 0 {
		return false, nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	// Another call may have gone further, but each of these is true by itself.
	m.compared, m.comparedAfter = moment{h.Version, tail.Position}, tail.Failed
	return false, nil
}

// A twin is a file of one of the log's loads that another site has loaded too.
type twin struct {
	load           piece.Position
	partition, why string
}

// oweTwins records a debt once for each load, so that it does not come back after `braid forgo`.
func (t *LogTxn) oweTwins(twins []twin) error {
	head := t.log.Log
	if twins = Except(twins, func(tw twin) bool { return slices.Contains(head.Twinned, tw.load) }); len(twins) == 0 {
		return nil
	}
	head.Twinned = Except(head.Twinned, func(p piece.Position) bool { return p <= head.Gate.Trimmed })
	var partitions []string
	for _, tw := range twins {
		head.Twinned, partitions = append(head.Twinned, tw.load), append(partitions, tw.partition)
	}
	head.Twinned = slices.Compact(slices.Sorted(slices.Values(head.Twinned)))
	t.PutHead(t.log.Name, head)
	t.errand.table = t.log.Name
	return t.oweUnknown(partitions, twins[0].why, true)
}

// twinsOf finds the files of some loads that have the bytes of another site's earlier one. They have been compared with a version already.
func (in *Intake) twinsOf(ctx context.Context, h History, loads []Load, compared int64, leftOut []piece.Site) (twins []twin, _ error) {
	now, seen := h.Latest(), h.Version
	for _, load := range loads {
		if seen = min(seen, load.Judged); load.Unchecked {
			seen = 0
		}
	}
	seen = max(seen, compared)
	others := Except(recentLoads(now, seen), func(l Load) bool {
		return l.Origin() == in.Site() || l.Since <= seen || slices.Contains(leftOut, l.Site)
	})
	if len(others) == 0 {
		return nil, nil
	}
	offer, brought := Offer{types: typesOf(now)}, map[piece.ID]*Load{}
	for i, load := range loads {
		for _, s := range in.filesWithRows(ctx, load) {
			offer.Sources, brought[s.content()] = append(offer.Sources, s), &loads[i]
		}
	}
	offer.sieve = sieveOf(offer)
	c, err := in.Ledger.compareWith(ctx, others, in.Site(), offer)
	if err != nil {
		return nil, err
	}
	for _, s := range offer.Sources {
		if own, f := brought[s.content()], c.byContent[s.content()]; f != nil && f.load.FirstVersion() < publishedIn(h, own) {
			twins = append(twins, twin{own.Positions.Last, s.Partition, fmt.Sprintf("%s has the same bytes as %s, and neither site had heard of the other's; if that is one file, run `%s`",
				own.ID, f.describe(), DropCommand(now.Name, LoadPartition{own.ID, s.Partition}))})
		}
	}
	return twins, ctx.Err()
}

// filesWithRows passes over a list that is lost, which must not hold up the other loads. It checks no signature, since
// the load is of this site's own log, and a dark site's tail has tens of thousands.
func (in *Intake) filesWithRows(ctx context.Context, load Load) []Source {
	sources, _ := in.Ledger.readSources(ctx, load)
	return Except(sources, func(s Source) bool { return s.Fingerprint.Empty || s.Fingerprint.Content == piece.ID{} })
}

// Contents has a hash of the bytes of each file of some of the log's loads, but for those that were loaded with --append.
// A job's driver compares the sites' with each other, since FindTwins sees no other site's tail.
func (in *Intake) Contents(ctx context.Context, loads []Load) (hashes []uint64, _ error) {
	for _, load := range loads {
		if load.Appends {
			continue
		}
		for _, s := range in.filesWithRows(ctx, load) {
			hashes = append(hashes, s.contentHash())
		}
	}
	return hashes, ctx.Err()
}

// publishedIn gives the version in which a load of the log came into the ledger, or 0 if it has been dropped since.
// One that has yet to be published comes after every version.
func publishedIn(h History, load *Load) int64 {
	if load.Positions.Last > h.Grants.Of(load.Site).Published {
		return unpublished
	}
	for _, holder := range slices.Backward(recentLoads(h.Latest(), load.Judged)) {
		if at := holder.Positions; holder.Origin() == load.Site && at.First <= load.Positions.Last && load.Positions.Last <= at.Last {
			return holder.FirstVersion()
		}
	}
	return 0
}
