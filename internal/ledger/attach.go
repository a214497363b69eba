package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/period"
	"braid/internal/piece"
	"braid/internal/pki"
	"braid/internal/textfile"
)

// This file records attached tables. A site's listing is the loads that carry its
// attachment's mark, so a job pins a listing as it pins any version of a table.

// An Attachment says that a site reads a table's files where they lie.
type Attachment struct {
	Site     piece.Site
	Location string
	// Types override those that would be inferred, by column.
	Types map[string]string `cbor:",omitempty"`
	// Text says how its CSV and JSON lines files are written.
	Text textfile.Options `cbor:",omitzero"`
	// Append says that its files hold new rows even where the table has their bytes.
	Append bool `cbor:",omitempty"`
	// Format is set if the location is an Iceberg or Delta table, and Snapshot then once it has been listed.
	Format   string    `cbor:",omitempty"`
	Snapshot *Snapshot `cbor:",omitempty"`
	// TrustNewest says that an Iceberg table's newest metadata file may be taken for its present state.
	TrustNewest bool `cbor:",omitempty"`
	// Unfinished are the partitions that had a _SUCCESS file, and at the last listing had files but not that. Jobs that may
	// read them wait. The one without a name stands for all.
	Unfinished []string `cbor:",omitempty"`
	// Awaited has the number of _SUCCESS files that a partition or a folder had in or above it, by a hash of its name, while it has
	// fewer or has no files. Files that come with fewer are unfinished.
	Awaited map[uint64]uint8 `cbor:",omitempty"`
	// Emptied is what earlier releases kept in its place: some partitions that had one, and have no files now.
	Emptied []string `cbor:",omitempty"`
	// Vanished are the partitions, or whole dates, that had rows and have no files now. The one without a name stands for all.
	Vanished []string `cbor:",omitempty"`
	// Thinned has the partitions that were complete and have lost some files, with the number that each had. Here too no name means all.
	Thinned map[string]int `cbor:",omitempty"`
	// Had has the rows of what has vanished, until as many are back.
	Had map[string]Partition `cbor:",omitempty"`
	// Folders has hashes of the folders in which a partition or date had its nearest _SUCCESS files, if it had several, until all those
	// are back. Zero stands for files that had none. Here too no name means all.
	Folders map[string][]uint64 `cbor:",omitempty"`
	// Since is the table's first version with it, and marks its loads.
	Since int64
	// Listings counts those that were recorded. Each was begun after the one before it had been.
	Listings int64
	// Signature is that of the node that recorded the last listing.
	Signature pki.Signature
}

// Attachment finds a site's attachment.
func (t Table) Attachment(site piece.Site) (Attachment, bool) {
	return attachmentAt(t.Attachments, site)
}

func attachmentAt(all []Attachment, site piece.Site) (Attachment, bool) {
	if i := slices.IndexFunc(all, func(a Attachment) bool { return a.Site == site }); i >= 0 {
		return all[i], true
	}
	return Attachment{}, false
}

// PartlyBack lists the partitions of an attachment that had vanished, and now have files, but fewer rows than before,
// and those that lack one of their marked folders.
// The number of files shows nothing, since the last may be half copied.
func (t Table) PartlyBack(at Attachment) (names []string) {
	for name, had := range at.Had {
		if slices.Contains(at.Vanished, name) {
			continue
		}
		if has := t.Listed(at.Site, name); has.Files > 0 && has.Rows < had.Rows {
			names = append(names, name)
		}
	}
	for name := range at.Folders {
		if !slices.Contains(at.Vanished, name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Listed counts the files and rows that a site's last listing found in a partition, or in all those of a date.
func (t Table) Listed(site piece.Site, name string) (sum Partition) {
	for _, load := range t.Loads {
		if load.Site == site && load.isAttached() {
			sum = sum.plus(load.Only(func(p Partition) bool { return selects(name, p.Name) }).Sum())
		}
	}
	return Partition{Files: sum.Files, Rows: sum.Rows}
}

// without is the head with some attachments taken out.
func (h head) without(ended func(Attachment) bool) head {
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
	// Load is from BeginEmpty. It takes the new files, and the good ones of retired partitions.
	Load    piece.Owner
	Sources []Source
	Splits  []piece.Split
	Columns []piece.Column
	// New has the files that must not repeat rows which the table has, and Old the others that the
	// location still has. Both have their paths.
	New, Old []Source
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
	// A job has all sites list at once. So a file that has appeared at two of them is seen only by the second to commit.
	id, _ := parseLoad(load.ID)
	for compared := map[piece.Owner]int64{}; ; {
		h, err := view(ctx, l, func(t *txn) (history, error) { return t.history(id) })
		if err != nil {
			return after, err
		}
		table := h.latest()
		others := listing.uncompared(table.Loads, compared)
		if err := l.checkListing(ctx, table, others, listing); err != nil {
			return after, err
		}
		for _, other := range others {
			compared[other.ID] = table.Version
		}
		if err := l.update(ctx, func(t *txn) (err error) {
			after, err = t.commitListing(listing, load, blobs, compared)
			return err
		}); !errors.Is(err, errUncompared) {
			return after, err
		}
	}
}

var errUncompared = errors.New("a load has come since the listing's files were compared")

func (t *txn) commitListing(listing Listing, load Load, blobs []clientv3.Op, compared map[piece.Owner]int64) (Attachment, error) {
	table, _ := parseLoad(load.ID)
	h, err := t.history(table)
	after := listing.Attachment
	after.Listings++
	open, found := h.load(load.ID)
	if err != nil || open.Since != 0 {
		after.Since = open.Attached
		return after, err
	}
	if now, _ := attachmentAt(h.Attachments, listing.Site); !found || now.Since != listing.Since || now.Listings != listing.Listings {
		return after, fmt.Errorf("the listing of %s has %w", listing.Location, ErrChanged)
	}
	if slices.ContainsFunc(listing.uncompared(h.latest().Loads, compared), listing.mayRepeat) {
		return after, errUncompared
	}
	// A seal says that the files are all there, which may be before they are first listed.
	if err := (history{head: h.head}).accepts(load); err != nil {
		return after, err
	}
	if after.Snapshot != nil {
		h.head, err = h.withSnapshot(after, load.Stats)
	} else {
		h.head, err = h.agreed(listing.Columns, load.Stats)
	}
	if err != nil {
		return after, err
	}
	if after.Since == 0 {
		after.Since = h.Version + 1
	}
	for _, old := range h.loads {
		if retired := listing.Retired[old.ID]; len(retired) > 0 {
			t.dropFrom(h, old, func(p Partition) bool { return slices.Contains(retired, p.Name) })
		}
	}
	if load.Loader, load.Began, load.Since, load.Attached = open.Loader, open.Began, h.Version+1, after.Since; len(load.Partitions) == 0 {
		t.bury(h, load.ID)
	} else {
		t.putCommitted(table, load)
		t.writes = append(t.writes, blobs...)
	}
	t.unsealEmptied(h, listing, load)
	h.head = h.withRemoval(listing.Changed)
	after.Signature = t.self.Sign(after.statement(table))
	h.Attachments = append(h.without(func(a Attachment) bool { return a.Site == after.Site }).Attachments, after)
	if len(listing.Retired) > 0 || listing.Since == 0 {
		t.advance(h.head)
	} else {
		t.extend(h.head)
	}
	return after, nil
}

// unsealEmptied takes back the site's seals of partitions whose last rows go with a listing, as a drop does. Such a seal
// vouched for those files, and would now say that the site has nothing.
func (t *txn) unsealEmptied(h history, listing Listing, load Load) {
	for _, seal := range h.seals {
		covers := sealedBy(h.Declaration, []Seal{seal}, listing.Site)
		keepsRows := func(l Load) bool {
			return l.Site == listing.Site && slices.ContainsFunc(l.Partitions, func(p Partition) bool {
				return p.Rows > 0 && covers(p.Name) && !slices.Contains(listing.Retired[l.ID], p.Name)
			})
		}
		if slices.ContainsFunc(listing.Changed, covers) && !keepsRows(load) && !slices.ContainsFunc(h.latest().Loads, keepsRows) {
			t.delete(sealKey(h.Name, seal))
		}
	}
}

// Detach ends the attachment that began with the given version, and takes its
// rows out of the table. Jobs that have pinned them still read them.
func (l *Ledger) Detach(ctx context.Context, table string, since int64) error {
	return l.update(ctx, func(t *txn) error {
		h, err := t.history(tableID(table))
		ended := func(a Attachment) bool { return a.Since == since }
		if err != nil || !slices.ContainsFunc(h.Attachments, ended) {
			return err
		}
		var removed []string
		lost, at := losses{}, h.Attachments[slices.IndexFunc(h.Attachments, ended)]
		for _, load := range h.loads {
			if load.Attached == since {
				t.dropLoad(h, load)
				for _, p := range load.Partitions {
					if removed = append(removed, p.Name); p.Until == 0 && load.Since != 0 {
						lost.add(load, p.Name)
					}
				}
			}
		}
		h = t.lose(h, Selection{Site: at.Site}, lost, func(Seal) bool { return false })
		h.head = h.withRemoval(removed).without(ended)
		// With no columns, a table that has nothing left is refused, and not taken for empty.
		if len(h.Attachments) == 0 && !slices.ContainsFunc(h.latest().Loads, func(l Load) bool { return l.Attached == 0 }) {
			h.head = h.reshaped(nil)
			if len(h.Sites) == 0 { // the table is gone, so no drop could clear these, and the next of its name would inherit them
				h.Losers, h.Setbacks = nil, slices.DeleteFunc(slices.Clone(h.Setbacks), func(s Setback) bool { return s.Dropped })
			}
		} else if h.hasOnlySnapshots(h.Attachments) {
			h.head, _ = h.shapedBy(h.Attachments) // if they disagree, the columns stay, and their next listing says so
		}
		t.advance(h.head)
		return nil
	})
}

// refuseAttached stops the drop of partitions that the next listing would bring back.
func (h history) refuseAttached(s Selection) error {
	for _, load := range h.latest().Loads {
		if load.Attached != 0 && s != (Selection{}) && slices.ContainsFunc(load.Partitions, func(p Partition) bool { return s.selects(load, p) }) {
			at, _ := attachmentAt(h.Attachments, load.Site)
			return fmt.Errorf("%w: %s has these rows of table %s in %s; remove those files and attach it again first, or `braid detach %[3]s --site %[2]s`", ErrInvalid, load.Site, h.Name, at.Location)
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
