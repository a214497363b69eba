package tabledb

// This file judges a site's log against what was published without it: another site's load of the same file, a revert
// or a listing that brought that file, and a drop (missed.go). Each leaves a debt, which holds jobs until the user has decided.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// comparedAtOnce is the most loads whose comparison is lost when a caller gives up.
const comparedAtOnce = 1024

// A twinSearch is how far a node has compared a table's log with the other sites' loads. All its jobs share that.
type twinSearch struct {
	// latch guards the rest, and makes callers wait for each other's work instead of repeating it.
	latch core.Latch
	// The loads up to done's position have been compared with its version.
	done moment
	// failed and readAt are the Failed and the Position of the tail that it last went by.
	failed, readAt piece.Position
}

// FindTwins compares the loads in the site's log with what other sites had published before them. It reports whether
// the log has a debt that the tail lacks. It must come before a load is trimmed, and before a job reads it.
// A job names the sites that it leaves out, whose lists of files may be out of reach.
func (in *Intake) FindTwins(ctx context.Context, tail Tail, h History, leftOut ...piece.Site) (found bool, _ error) {
	search := &in.mirrorOf(h.Id).twins
	if err := search.latch.Lock(ctx); err != nil {
		return false, err
	}
	defer search.latch.Unlock()
	if tail.Failed < search.failed && tail.Position < search.readAt { // another call has recorded a debt since
		return true, nil
	}
	done := search.done
	compare := func(loads, suspects []Load, after int64, next moment) (bool, error) {
		isExcused := func(l Load) bool { return l.Appends || slices.Contains(tail.Twinned, l.Positions.Last) }
		twins, err := in.twinsOf(ctx, h, Except(suspects, isExcused), after, leftOut)
		twins = append(twins, h.escapees(in.Site(), loads, after, tail.Twinned)...)
		if err == nil && len(twins) > 0 {
			err = in.Change(ctx, h.Id, func(t *LogTxn) error { return t.oweTwins(twins) })
			return err == nil, err
		} else if err == nil && len(leftOut) == 0 {
			search.done, search.failed, search.readAt = next, tail.Failed, tail.Position
		}
		return false, err
	}
	fresh := tail.After(done.position)
	if h.Version > done.version {
		earlier := tail.Loads[:len(tail.Loads)-len(fresh)]
		suspects := in.suspects(ctx, earlier, in.othersSince(h, done.version, leftOut))
		found, err := compare(earlier, suspects, done.version, moment{h.Version, min(done.position, tail.Position)})
		if found || err != nil {
			return found, err
		}
	}
	for some := range slices.Chunk(fresh, comparedAtOnce) {
		if found, err := compare(some, some, 0, moment{h.Version, some[len(some)-1].Positions.Last}); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// othersSince gives the loads that have brought rows after a version, other than through this site's log.
// It leaves out the listings of an attachment whose files are all said to be new.
func (in *Intake) othersSince(h History, version int64, leftOut []piece.Site) []Load {
	return Except(recentLoads(h.Latest(), version), func(l Load) bool {
		at, _ := AttachmentAt(h.Attachments, l.Site)
		isBack := slices.ContainsFunc(l.Partitions, func(p Partition) bool { return p.Since > version })
		isExcused := l.IsAttached() && at.Append || !l.IsAttached() && l.Origin() == in.Site()
		return isExcused || l.Since <= version && !isBack || slices.Contains(leftOut, l.Site)
	})
}

// suspects has each of the log's loads that has the bytes of a file of some others, and seldom another.
// It takes a list that it cannot read to have any bytes.
func (in *Intake) suspects(ctx context.Context, loads, others []Load) (found []Load) {
	if len(loads) == 0 || len(others) == 0 {
		return nil
	}
	marks := map[uint32]bool{}
	for _, other := range others {
		for _, mark := range slices.Concat(other.Marks, other.Contents) {
			marks[mark] = true
		}
		if len(other.Marks) == mostMarks && len(other.Contents) == 0 {
			hashes, err := in.Ledger.knownHashes(ctx, other, false)
			if err != nil {
				return loads
			}
			for _, hash := range hashes {
				marks[markOfHash(hash)] = true
			}
		}
	}
	for i := range loads {
		hashes, err := in.hashesOf(ctx, &loads[i])
		if err != nil || slices.ContainsFunc(hashes, func(hash uint64) bool { return marks[markOfHash(hash)] }) {
			found = append(found, loads[i])
		}
	}
	return found
}

// markOfHash gives a source's contentMark from its contentHash.
func markOfHash(hash uint64) uint32 { return uint32(hash >> 32) }

// A twin is a partition of one of the log's loads that perhaps should not count, as when another site has loaded its file too.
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
	inLog := Tail{Loads: t.log.Committed}
	head.Twinned = Except(head.Twinned, func(p piece.Position) bool { return len(inLog.Within(Span{p - 1, p})) == 0 })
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
	others := in.othersSince(h, seen, leftOut)
	if len(others) == 0 {
		return nil, nil
	}
	offer, brought := Offer{types: typesOf(now)}, map[piece.ID]*Load{}
	for i, load := range loads {
		files, err := in.filesWithRows(ctx, load)
		if err != nil && publishedIn(h, &load) != 0 { // one that has been dropped is nobody's twin
			return nil, err
		}
		for _, s := range files {
			offer.Sources, brought[s.content()] = append(offer.Sources, s), &loads[i]
		}
	}
	offer.sieve = sieveOf(offer)
	c, err := in.Ledger.compareWith(ctx, others, in.Site(), offer)
	if err != nil {
		return nil, err
	}
	attached, err := in.attachedTwins(ctx, others, offer)
	if err != nil {
		return nil, err
	}
	for _, s := range offer.Sources {
		own := brought[s.content()]
		for _, f := range []*loadedFile{c.byContent[s.content()], attached(s)} {
			if f != nil && f.arrival() < publishedIn(h, own) {
				why := fmt.Sprintf("%s has the same bytes as %s, and neither site had heard of the other's; if that is one file, run `%s`",
					own.ID, now.describeFile(f), DropCommand(now.Name, LoadPartition{own.ID, s.Partition}))
				twins = append(twins, twin{own.Positions.Last, s.Partition, why})
			}
		}
	}
	return twins, ctx.Err()
}

// attachedTwins gives the search for a listed file that would have been refused, had the listing seen an offered one.
func (in *Intake) attachedTwins(ctx context.Context, loads []Load, offer Offer) (func(Source) *loadedFile, error) {
	loads = Except(loads, func(l Load) bool { return !l.IsAttached() })
	files, err := in.Ledger.RelatedFiles(ctx, loads, in.Site(), Offer{Sources: offer.Sources, types: offer.types})
	has := newLikeness(in.Site(), files)
	return func(s Source) *loadedFile {
		if f := has.byContent[s.content()]; f != nil && f.load.Since == f.load.Attached { // see checkListing
			return f
		}
		return has.byPlace[placeOf(s.plainly())]
	}, err
}

// arrival is the version in which the table got the file, or got it back by a revert.
func (f *loadedFile) arrival() int64 {
	at, _ := findPartition(f.load.Partitions, f.unit().Partition)
	return max(f.load.FirstVersion(), f.load.Partitions[at].Since)
}

// filesWithRows checks no signature, since the load is of this site's own log, and a dark site's tail has tens of
// thousands.
func (in *Intake) filesWithRows(ctx context.Context, load Load) ([]Source, error) {
	sources, err := in.Ledger.readSources(ctx, load)
	return Except(sources, func(s Source) bool { return s.Fingerprint.Empty || s.Fingerprint.Content == piece.ID{} }), err
}

// IsUnreadList reports whether an error says that no site has given a load's list of files. It names the remedy.
func IsUnreadList(err error) bool { return errors.As(err, new(unreadSources)) }

// hashesOf reads the list of one of the log's loads only the first time. Do not change what it gives.
func (in *Intake) hashesOf(ctx context.Context, load *Load) (hashes []uint64, _ error) {
	known, key := &in.Log.MirrorOf(TableOfLoad(load.ID)).contents, contentsKey{load: load.ID}
	if hashes, found := known.Load(key); found {
		return hashes.([]uint64), nil
	}
	files, err := in.filesWithRows(ctx, *load)
	if err != nil {
		return nil, err
	}
	for _, s := range files {
		hashes = append(hashes, s.contentHash())
	}
	known.Store(key, hashes)
	return hashes, nil
}

// Contents has a hash of the bytes of each file of some of the log's loads, but for those that were loaded with --append.
// A job's driver compares the sites' with each other, since FindTwins sees no other site's tail.
func (in *Intake) Contents(ctx context.Context, table string, loads []Load) (all []uint64, _ error) {
	latch := in.mirrorOf(table).twins.latch
	if err := latch.Lock(ctx); err != nil {
		return nil, err
	}
	defer latch.Unlock()
	for i := range loads {
		if !loads[i].Appends {
			hashes, err := in.hashesOf(ctx, &loads[i])
			if err != nil {
				return nil, err
			}
			all = append(all, hashes...)
		}
	}
	return all, nil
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
