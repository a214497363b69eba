package tabledb

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/drift"
	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/base/textfile"
	"braid/internal/decide/intact"
	"braid/internal/ledger/core"
)

// This file records attached tables. A site's listing is the loads that carry its
// attachment's mark, so a job pins a listing as it pins any version of a table.

// An Attachment says that a site reads a table's files where they lie.
type Attachment struct {
	Site     piece.Site `cbor:"Site"`
	Location string     `cbor:"Location"`
	// Types override those that would be inferred, by column.
	Types map[string]string `cbor:"Types,omitempty"`
	// Text says how its CSV and JSON lines files are written.
	Text textfile.Options `cbor:"Text,omitzero"`
	// Append says that its files hold new rows even where the table has their bytes.
	Append bool `cbor:"Append,omitempty"`
	// DoubtsCopies is unset in one from before disk format 15, in which only equal bytes make a copy. See copiesAmong.
	DoubtsCopies bool `cbor:"440,keyasint,omitempty"`
	// Format is set if the location is an Iceberg or Delta table, and Snapshot then once it has been listed.
	Format   string    `cbor:"Format,omitempty"`
	Snapshot *Snapshot `cbor:"Snapshot,omitempty"`
	// TrustNewest says that an Iceberg table's newest metadata file may be taken for its present state.
	TrustNewest bool `cbor:"TrustNewest,omitempty"`
	// WriterZone is the zone of those of a Delta table's partition times that have no offset.
	WriterZone string `cbor:"20,keyasint,omitempty"`
	// TrustTimes says that a file's size and time may be taken for its version, on a mount that has no inodes to go by.
	TrustTimes bool `cbor:"TrustTimes,omitempty"`
	// Incomplete names the partitions that have lost rows or a _SUCCESS file, as brief does. Jobs that may read them wait.
	Incomplete []string `cbor:"Incomplete,omitempty"`
	// OldIncomplete takes the oldest dates out of Incomplete.
	OldIncomplete intact.Spans `cbor:"1,keyasint,omitempty"`
	// Lost says which files those are.
	Lost LostFiles `cbor:"Lost,omitzero"`
	// Vacated says that a listing has found no files since the last that was recorded.
	Vacated bool `cbor:"Vacated,omitempty"`
	Waits
	// Since is the table's first version with it, and marks its loads.
	Since int64 `cbor:"Since"`
	// Listings counts those that were recorded. Each was begun after the one before it had been.
	Listings int64 `cbor:"Listings"`
	// Asked is the number of the last of them that a job or a user asked for.
	Asked int64 `cbor:"40,keyasint,omitempty"`
	// Narrowed counts the latest listings in a row that passed over some folders.
	Narrowed int64 `cbor:"41,keyasint,omitempty"`
	// Signature is that of the node that recorded the last listing.
	Signature pki.Signature `cbor:"Signature"`
}

// Attachment finds a site's attachment.
func (t Table) Attachment(site piece.Site) (Attachment, bool) {
	return AttachmentAt(t.Attachments, site)
}

func AttachmentAt(all []Attachment, site piece.Site) (Attachment, bool) {
	if i := slices.IndexFunc(all, func(a Attachment) bool { return a.Site == site }); i >= 0 {
		return all[i], true
	}
	return Attachment{}, false
}

// Without is the head with some attachments taken out.
func (h Head) Without(ended func(Attachment) bool) Head {
	h.Attachments = slices.DeleteFunc(slices.Clone(h.Attachments), ended)
	return h
}

// A Listing is how a location's files differ from what the ledger has of them.
type Listing struct {
	// Attachment is as it was read before the files were listed. If Since is 0, it is new.
	Attachment
	// Retired are the partitions, by load, in which a file has changed or gone.
	Retired map[piece.Owner][]string
	// Changed are those partitions, less the ones that are retired only because braid lost what it had made of them.
	Changed []string
	// Unseen are those of them that no job's listing has shown. Their dates are still to come, and were not withdrawn.
	Unseen []string
	// Load is from BeginEmpty. It takes the new files, and the good ones of retired partitions.
	Load    piece.Owner
	Sources []Source
	Splits  []piece.Split
	Columns []piece.Column
	// Widenings are those that the table, as it was read, and the new files allow.
	Widenings drift.Widenings
	// New has the files that must not repeat rows which the table has, and Old the others that the
	// location still has. Both have their paths.
	New, Old []Source
	// Rewritten has those of New whose paths the last listing had too.
	Rewritten []Source
	// Overwritten marks those of them that have other rows than their last versions had.
	Overwritten map[piece.ID]bool
	// Deliveries has Partition.Deliveries, by name.
	Deliveries map[string]int

	lost *intact.Record // from SetLost
}

// CommitListing applies a listing in one write, so no version of the table has
// a part of it. It gives ErrChanged if another was recorded since the attachment
// was read, for that one may be the newer.
func (l *Ledger) CommitListing(ctx context.Context, listing Listing) (after Attachment, err error) {
	listed, err := l.Lists().Write(ctx, listing.Load, listing.Columns, nil, listing.Splits)
	if err != nil {
		return after, err
	}
	load, blobs, err := l.stageLoad(ctx, Load{ID: listing.Load, Site: listing.Site}, listing.Sources, listed)
	if err != nil {
		return after, err
	}
	lost, err := listing.stageLost(ctx, l)
	if err != nil {
		return after, err
	}
	// A job has all sites list at once. So a file that has appeared at two of them is seen only by the second to commit.
	id, _ := ParseLoad(load.ID)
	compared := map[piece.Owner]int64{}
	compare := func(ctx context.Context, h History) error {
		table := h.Latest()
		others := listing.uncompared(table.Loads, compared)
		err := l.checkListing(ctx, table, others, listing)
		for i := 0; i < len(others) && err == nil; i++ {
			compared[others[i].ID] = table.Version
		}
		return err
	}
	for from := l.Local(); ; from = l {
		h, err := view(ctx, from, func(t *Txn) (History, error) { return t.History(id) })
		if err != nil {
			return after, err
		}
		if err := compare(ctx, h); err != nil && from == l {
			return after, err
		} else if err != nil { // the nearest voter may not have heard that the other file is gone
			continue
		}
		if err := l.update(ctx, func(t *Txn) (err error) {
			// The site before it in the table's queue has just added a load. Leaving the queue to compare that would hold up all behind it.
			if h, err := t.PeekHistory(id); err == nil && len(listing.uncompared(h.Latest().Loads, compared)) > 0 {
				briefly, cancel := context.WithTimeout(t.Ctx, compareInTurn)
				defer cancel()
				_ = compare(briefly, h) // what it cannot compare, or refuses, is still uncompared
			}
			after, err = t.commitListing(listing, load, blobs, lost, compared)
			return err
		}); !errors.Is(err, errUncompared) {
			return after, err
		}
	}
}

// compareInTurn is well within the time for which a writer may be first in a table's queue.
const compareInTurn = 500 * time.Millisecond

var errUncompared = errors.New("a load has come since the listing's files were compared")

func (t *Txn) commitListing(listing Listing, load Load, blobs, lost []clientv3.Op, compared map[piece.Owner]int64) (Attachment, error) {
	table, _ := ParseLoad(load.ID)
	h, err := t.History(table)
	after := listing.Attachment
	after.Listings++
	open, found := h.Load(load.ID)
	if err != nil || open.Since != 0 {
		after.Since = open.Attached
		return after, err
	}
	now, _ := AttachmentAt(h.Attachments, listing.Site)
	if after.Vacated = now.Vacated && !listing.Vacated; !found || now.Since != listing.Since || now.Listings != listing.Listings {
		return after, fmt.Errorf("the listing of %s has %w", listing.Location, core.ErrChanged)
	}
	// A later listing is part of a job, and waits for no site. Each judges its tail against that afterwards (missed.go).
	if listing.Since == 0 && len(listing.New) > 0 {
		if _, err := h.WholeInReach(); err != nil {
			return after, err
		}
	}
	if slices.ContainsFunc(listing.uncompared(h.Latest().Loads, compared), listing.mayRepeat) {
		return after, errUncompared
	}
	// A seal says that the files are all there, which may be before they are first listed.
	if err := (History{Head: h.Head}).accepts(load); err != nil {
		return after, err
	}
	if after.Snapshot != nil {
		h.Head, err = h.withSnapshot(after, load.Stats)
	} else {
		h.Head, err = h.agreed(drift.Schema{Columns: listing.Columns, Widenings: listing.Widenings}, load)
	}
	if err == nil {
		load, err = underRule(t, h, load, after.Snapshot.renamesSince(now.Snapshot)...)
	}
	if err != nil {
		return after, err
	}
	if after.Since == 0 {
		after.Since = h.Version + 1
	}
	load.Partitions = listing.withDeliveries(load.Partitions, h)
	for old := range h.All {
		if retired := listing.Retired[old.ID]; len(retired) > 0 {
			t.DropFrom(h, old, func(p Partition) bool { return slices.Contains(retired, p.Name) })
		}
	}
	if load.Loader, load.Began, load.Since, load.Attached = open.Loader, open.Began, h.Version+1, after.Since; len(load.Partitions) == 0 {
		t.Bury(h, load.ID)
	} else {
		t.PutCommitted(table, load)
		t.Writes = append(t.Writes, blobs...)
	}
	t.Writes = append(t.Writes, lost...)
	t.unsealEmptied(h, listing, load)
	h.Head = h.withWithdrawn(Except(listing.Changed, func(p string) bool { return load.Has(p) || slices.Contains(listing.Unseen, p) })).withRemoval(listing.Changed)
	after.Signature = t.Ledger.Self.Sign(after.statement(table))
	h.Attachments = append(h.Without(func(a Attachment) bool { return a.Site == after.Site }).Attachments, after)
	if len(listing.Retired) > 0 || listing.Since == 0 {
		t.Advance(h.Head)
	} else {
		t.extend(h.Head)
	}
	return after, nil
}

// unsealEmptied takes back the site's seals of partitions whose last rows go with a listing, as a drop does. Such a seal
// vouched for those files, and would now say that the site has nothing.
func (t *Txn) unsealEmptied(h History, listing Listing, load Load) {
	unseal(t, h, func(seal Seal) bool {
		covers := sealedBy(h.Declaration, h.types(), []Seal{seal}, listing.Site)
		keepsRows := func(l Load) bool {
			return l.Site == listing.Site && slices.ContainsFunc(l.Partitions, func(p Partition) bool {
				return p.Rows > 0 && covers(p.Name) && !slices.Contains(listing.Retired[l.ID], p.Name)
			})
		}
		return slices.ContainsFunc(listing.Changed, covers) && !keepsRows(load) && !slices.ContainsFunc(h.Latest().Loads, keepsRows)
	})
}

// Detach ends the attachment that began with the given version, and takes its
// rows out of the table. Jobs that have pinned them still read them.
func (l *Ledger) Detach(ctx context.Context, table string, since int64) error {
	return l.update(ctx, func(t *Txn) error {
		h, err := t.History(TableID(table))
		ended := func(a Attachment) bool { return a.Since == since }
		if err != nil || !slices.ContainsFunc(h.Attachments, ended) {
			return err
		}
		all, err := h.WholeInReach()
		if err != nil {
			return err
		}
		var removed []string
		lost, at := Losses{}, h.Attachments[slices.IndexFunc(h.Attachments, ended)]
		for load := range h.All {
			if load.Attached == since {
				t.dropLoad(h, load)
				for _, p := range load.Partitions {
					if removed = append(removed, p.Name); p.Until == 0 && load.Since != 0 {
						lost.Add(load, p.Name)
					}
				}
			}
		}
		before := h.Head
		h = t.Lose(h, Selection{Site: at.Site}, lost, func(Seal) bool { return false })
		h.LastDropped, h.Retention = before.LastDropped, before.Retention // unlike a drop, this says that the site will bring no more
		h.Head = h.withRemoval(removed).Without(ended)
		h.Through = withThrough(h.Through, at.Site, time.Time{})
		// With no columns, a table that has nothing left is refused, and not taken for empty.
		if len(h.Attachments) == 0 && !slices.ContainsFunc(h.Latest().Loads, func(l Load) bool { return l.Attached == 0 }) {
			if _, err := h.Whole(); err != nil {
				return err
			}
			h.Grants.endAll(t.Txn, h.Id)
			h.Head = h.reshaped(nil)
			if len(h.Sites) == 0 { // the table is gone, so no drop could clear these, and the next of its name would inherit them
				h.Through, h.Watermark = nil, Watermark{}
				h.Losers, h.Withdrawn, h.FailedLoads = nil, nil, slices.DeleteFunc(slices.Clone(h.FailedLoads), func(s FailedLoad) bool { return s.Dropped })
			}
		} else if h.hasOnlySnapshots(h.Attachments) {
			h.Head, _ = h.shapedBy(h.Attachments) // if they disagree, the columns stay, and their next listing says so
		}
		h.MissedDrops = t.noteMissed(all, Selection{}, lost)
		t.Advance(h.Head)
		return nil
	})
}

// refuseAttached stops the drop of partitions that the next listing would bring back.
func (h History) refuseAttached(s Selection) error {
	for _, load := range h.Latest().Loads {
		if load.Attached != 0 && s != (Selection{}) && slices.ContainsFunc(load.Partitions, func(p Partition) bool { return s.selects(load, p) }) {
			at, _ := AttachmentAt(h.Attachments, load.Site)
			return fmt.Errorf("%w: %s has these rows of table %s in %s; remove those files and attach it again first, or `braid detach %[3]s --site %[2]s`", core.ErrInvalid, load.Site, h.Name, at.Location)
		}
	}
	return nil
}

// AgedOut divides vanished partitions into those that are older than every date which any site still has, oldest first, and the others.
func (t Table) AgedOut(vanished []string) (aged, others []string) {
	var oldest time.Time
	for i := 0; i < len(t.Loads) && len(vanished) > 0; i++ {
		for _, partition := range t.Loads[i].Partitions {
			if p, dated := period.Parse(partition.Name); dated && partition.Rows > 0 && (oldest.IsZero() || p.Start.Before(oldest)) {
				oldest = p.Start
			}
		}
	}
	starts := map[string]time.Time{}
	for _, name := range vanished {
		if p, dated := period.Parse(name); dated && !p.End.After(oldest) {
			aged, starts[name] = append(aged, name), p.Start
		} else {
			others = append(others, name)
		}
	}
	slices.SortStableFunc(aged, func(a, b string) int { return starts[a].Compare(starts[b]) })
	return aged, others
}
