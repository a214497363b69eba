package tabledb

// This file has the two checks that a site cannot make before it answers a loader, since they need another site's word.
// It makes them when it has heard from the ledger again. Either leaves a debt, which holds jobs until the user has decided.

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"braid/internal/base/piece"
)

// A Reliance says that a site has passed over files as loaded while it could not hear of a drop.
type Reliance struct {
	// Version is the oldest of the table that it went by.
	Version    int64    `cbor:"1,keyasint,omitempty"`
	Partitions []string `cbor:"2,keyasint,omitempty"`
}

// noteReliance comes before the loader hears that some of its files are loaded already.
func (e *errand) noteReliance(ctx context.Context, d decision) error {
	var partitions []string
	for s, f := range d.compared.same {
		if f.load.FirstVersion() < unpublished && !f.Fingerprint.Empty {
			partitions = append(partitions, s.Partition)
		}
	}
	if len(partitions) == 0 {
		return nil
	}
	return e.change(ctx, func(t *LogTxn) error {
		head := t.log.Log
		was := head.Relied
		head.Relied = Reliance{min(d.at.version, cmp.Or(was.Version, math.MaxInt64)), Brief(slices.Concat(was.Partitions, partitions))}
		if head.Relied.Version != was.Version || !slices.Equal(head.Relied.Partitions, was.Partitions) {
			t.PutHead(cmp.Or(t.log.Name, e.table), head)
		}
		return nil
	})
}

// oweIfDropped turns the site's reliance into a debt if a drop has gone on without the site since. Nothing shows which of the two came first.
func (a *account) oweIfDropped() error {
	relied := a.t.log.Log.Relied
	if relied.Version == 0 || a.h.Grants.Of(a.site).Missed <= relied.Version {
		return nil
	}
	dropped, all := a.h.Latest().RemovedSince(relied.Version).Dropped().Partitions()
	wasDropped := overlapsAny(dropped)
	owed := Except(relied.Partitions, func(name string) bool { return !all && !wasDropped(name) })
	if len(owed) == 0 {
		return nil
	}
	a.endsReliance = true
	return a.addUnknown(owed, "this site passed over files as loaded while it was cut off, and rows of that partition were dropped meanwhile; load again those that should be there")
}

// FindTwins compares the loads that the site has published after a position with what other sites had published before them. Two
// sites may each confirm a file before they hear of the other. It gives the position to go on from, and must come before those loads are trimmed.
func (in *Intake) FindTwins(ctx context.Context, tail Tail, h History, after piece.Position) (piece.Position, error) {
	upTo, loads := h.Grants.Of(in.Site()).Published, tail.After(max(after, tail.Compared))
	partitions, why, err := in.twinsOf(ctx, h.Latest(), Except(loads[:committedBy(loads, int64(upTo))], func(l Load) bool { return l.Appends }))
	if err == nil && len(partitions) > 0 {
		err = in.Change(ctx, h.Id, func(t *LogTxn) error {
			head := t.log.Log
			if head.Compared >= upTo {
				return nil
			}
			head.Compared = upTo
			t.PutHead(t.log.Name, head)
			return t.OweUnknown(t.log.Name, partitions, why)
		})
	}
	if err != nil {
		return after, err
	}
	return upTo, nil
}

// twinsOf gives the partitions in which some loads have the bytes of another site's earlier file, and tells of one.
func (in *Intake) twinsOf(ctx context.Context, now Table, loads []Load) (partitions []string, why string, _ error) {
	seen := now.Version
	for _, load := range loads {
		if seen = min(seen, load.Judged); load.Unchecked {
			seen = 0
		}
	}
	others := Except(recentLoads(now, seen), func(l Load) bool { return l.Origin() == in.Site() || l.FirstVersion() <= seen })
	if len(others) == 0 {
		return nil, "", nil
	}
	offer, brought := Offer{types: typesOf(now)}, map[piece.ID]*Load{}
	for i, load := range loads {
		sources, _ := in.Ledger.Sources(ctx, load) // a list that is lost must not hold up the rest
		for _, s := range Except(sources, func(s Source) bool { return s.Fingerprint.Empty }) {
			offer.Sources, brought[s.content()] = append(offer.Sources, s), &loads[i]
		}
	}
	offer.sieve = sieveOf(offer)
	c, err := in.Ledger.compareWith(ctx, others, in.Site(), offer)
	if err != nil {
		return nil, "", err
	}
	for _, s := range offer.Sources {
		if own, twin := brought[s.content()], c.byContent[s.content()]; twin != nil && twin.load.FirstVersion() < publishedIn(now, own) {
			partitions = append(partitions, s.Partition)
			why = fmt.Sprintf("%s has the same bytes as %s, and neither site had heard of the other's; if that is one file, run `%s`",
				own.ID, twin.describe(), DropCommand(now.Name, LoadPartition{own.ID, s.Partition}))
		}
	}
	return partitions, why, nil
}

// publishedIn gives the version in which a load of the log came into the ledger, or 0 if it has been dropped since.
func publishedIn(t Table, load *Load) int64 {
	for _, holder := range slices.Backward(recentLoads(t, load.Judged)) {
		if at := holder.Positions; holder.Origin() == load.Site && at.First <= load.Positions.Last && load.Positions.Last <= at.Last {
			return holder.FirstVersion()
		}
	}
	return 0
}
