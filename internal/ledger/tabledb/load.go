package tabledb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/drift"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

// A Loading is a load that has begun. Hold its splits for ID.
type Loading struct {
	ID    piece.Owner // empty if there is nothing to load
	Table string
	Site  piece.Site
	// Sources are the files to load: exactly these.
	Sources []Source
	// SourcesHash names their stored list. Of all these fields, a commit needs only this, ID and Table.
	SourcesHash piece.Hash
	// Columns are the table's at present; none if it is new.
	Columns []piece.Column
	// Widenings are those that its values allow.
	Widenings drift.Widenings
	// PartitionedBy is as the function of that name gives it.
	PartitionedBy []string
	// EndsLines is as the function of that name gives it, if some source lacks its last line break.
	EndsLines bool
	// Heals says that the sources are those of lost splits, and add no row. Later
	// then has the files to offer again once this load has been committed.
	Heals bool
	Later []Source
	// LaterHeals has the lengths of the runs with which Later begins. Each heals one more load, if it is offered by itself.
	// To offer all of Later for each of those would take time as the square of their number.
	LaterHeals []int
	// Appended counts the sources that would have been refused without Intent.Append.
	Appended int
	// Replaces sums up the rows that would give way, if the load were committed now.
	Replaces Partition
	// Unmatched counts those of their files that no source resembles.
	Unmatched int
	// ReadsAnew says that they are all of the table's rows, or were read with other options.
	ReadsAnew bool
	// Lookalikes are for the loader to check.
	Lookalikes []Lookalike
	// Expired counts the files that were passed over because they would expire at once.
	Expired int
	// Notes are sentences for the user.
	Notes []string
}

// A pending is what BeginLoad decided, and leaves in the load's record for CommitLoad.
type Pending struct {
	Intent
	// Checked is the version of the table that the files were compared with.
	Checked int64 `cbor:"Checked"`
	// CheckedAt is how far the site's log had come then.
	CheckedAt piece.Position  `cbor:"1,keyasint,omitempty"`
	Heals     []LoadPartition `cbor:"Heals,omitempty"`
	// Relied is set if files were passed over because the table had them.
	Relied earlierRows `cbor:"Relied,omitzero"`
	// Inherits says that some of those were inherited from another site.
	Inherits  bool `cbor:"Inherits,omitempty"`
	Resumable bool `cbor:"Resumable,omitempty"`
	// Dark says that its site seemed to be cut off.
	Dark bool `cbor:"2,keyasint,omitempty"`

	_ struct{} `retired:"Sample,SearchEnded"`
}

func (l *Ledger) compareWith(ctx context.Context, loads []Load, site piece.Site, offer Offer) (*comparison, error) {
	var kept []Load
	for i := range loads {
		if load := &loads[i]; !load.IsAttached() && !offer.sieve.passesOver(l, load) { // see apartFromAttached
			kept = append(kept, *load)
		}
	}
	loaded, err := l.RelatedFiles(ctx, kept, site, offer)
	switch {
	case err != nil:
		return nil, err
	case len(offer.Replace) > 0:
		return compareReplacing(offer, site, loaded), nil
	}
	return compare(offer, site, loaded), nil
}

// BeginEmpty opens a load without sources at the loader's site, for which splits
// can be held. End it with CommitMoves, CommitListing or AbandonLoad.
func (l *Ledger) BeginEmpty(ctx context.Context, table string, loader piece.Node) (piece.Owner, error) {
	ids, err := BeginMoves(ctx, l, table, loader, 1)
	if len(ids) == 0 {
		return "", err
	}
	return ids[0], err
}

// beginEmpty records open loads that differ only in their ids. One write has them all, so the first stands for the rest.
func (l *Ledger) beginEmpty(ctx context.Context, table string, loads []Load) error {
	id, load := TableID(table), loads[0]
	return l.update(ctx, func(t *Txn) error {
		h, err := t.PeekHistory(id)
		if _, found := h.Load(load.ID); err != nil || found {
			return err
		}
		if err := t.refuseGone(h, load.ID); err != nil {
			return err
		}
		if err := t.admit(load.Site); err != nil {
			return err
		}
		if h.Name == "" {
			t.Put(TablePrefix+id, Head{Name: table})
		}
		for _, load := range loads {
			t.Put(loadKey(id, load.ID), load)
		}
		// It does not guard the version, so that it goes side by side with the sites' batches.
		t.Commutes = true
		t.Guard(loadKey(id, load.ID), 0)
		t.Guard(TablePrefix+id, h.headRevision)
		t.touch(h.Head)
		return nil
	})
}

// AbandonLoad makes a load of BeginEmpty dead for good, so that its splits are deleted. One that has been committed stays as it is.
func (l *Ledger) AbandonLoad(ctx context.Context, id piece.Owner) error {
	table, ok := ParseLoad(id)
	if !ok {
		return fmt.Errorf("%w: %q is not a load", core.ErrInvalid, id)
	}
	return l.update(ctx, func(t *Txn) error {
		h, err := t.History(table)
		if load, found := h.Load(id); err == nil && found && load.Since == 0 {
			t.Bury(h, id)
			t.extend(h.Head)
		}
		return err
	})
}

// Load reads a load that has begun, and may have been committed.
func (l *Ledger) Load(ctx context.Context, id piece.Owner) (Load, error) {
	table, _ := ParseLoad(id)
	return view(ctx, l, func(t *Txn) (Load, error) {
		kvs, err := t.Peek(loadKey(table, id))
		if err != nil {
			return Load{}, err
		}
		if kvs[0] == nil {
			return Load{}, fmt.Errorf("load %q: %w; if it was given up, load the files again", id, core.ErrNotFound)
		}
		return DecodeLoad(kvs[0])
	})
}

// Repeats reports whether l may be another try at the load with this id and these Files. It is not if it was in the table
// before that one began, which then reads the same files anew to replace it.
func (l Load) Repeats(id piece.Owner, files piece.ID) bool {
	return l.Files == files && (l.Since == 0 || l.Since > versionIn(id))
}

// IsGone reports whether a load that has no record is dead, and not merely unknown to this voter.
func (t *Txn) IsGone(h History, load piece.Owner) (bool, error) {
	if versionIn(load) < h.BegunBefore {
		return true, nil
	}
	return t.Get(GonePrefix+string(load), new(bool))
}

func (t *Txn) refuseGone(h History, load piece.Owner) error {
	gone, err := t.IsGone(h, load)
	if gone {
		return givenUp(load)
	}
	return err
}

func PartitionsOf(sources []Source, splits []piece.Split) (partitions []Partition) {
	for _, s := range sources {
		if !s.Fingerprint.Tombstone {
			partitions = AddPartition(partitions, Partition{Name: s.Partition, Files: 1, Contents: s.contentMark()})
		}
	}
	for _, s := range splits {
		partitions = AddPartition(partitions, Partition{Name: s.Partition, Rows: s.Rows, Bytes: s.Size, Splits: 1})
	}
	return partitions
}

func (h History) Load(id piece.Owner) (Load, bool) {
	for i := range h.open {
		if h.open[i].ID == id {
			return h.open[i], true
		}
	}
	if i, ok := h.placeOf(id); ok {
		return h.Committed[i], true
	}
	return Load{}, false
}

// accepts checks a load against the table's declaration and seals. One that heals changes no row, and passes.
func (h History) accepts(load Load) error {
	p := cmp.Or(load.Pending, new(Pending))
	if len(p.Heals) > 0 {
		return nil
	}
	if err := h.checkHasSealer(); err != nil {
		return err
	}
	if len(h.Sites) > 0 && !slices.Contains(h.Sites, load.Site) {
		return fmt.Errorf("%w: table %s is declared for %v; declare %s too, to load it there", core.ErrInvalid, h.Name, h.Sites, load.Site)
	}
	touched, sealed := slices.Clone(load.Partitions), sealedBy(h.Declaration, h.types(), h.seals, load.Site)
	if len(p.Replace) > 0 {
		for _, old := range h.Latest().within(load.Site, p.Replace...) {
			touched = append(touched, old.Partitions...)
		}
	}
	for i, partition := range touched {
		switch _, ok := h.sealName(partition.Name); {
		case len(h.SealBy) > 0 && !ok && i < len(load.Partitions):
			return fmt.Errorf("%w: table %s is sealed by %v; put its files in folders such as %s=VALUE", core.ErrInvalid, h.Name, h.SealBy, h.SealBy[0])
		case !sealed(partition.Name):
		case len(p.Replace) == 0 && h.Watermark.Column != "": // a stream's late row must not get its whole batch refused
		case len(p.Replace) == 0:
			return fmt.Errorf("%w: %s has sealed %s of table %s; to change it, an administrator loads all of its files with --replace", core.ErrInvalid, load.Site, partition.Name, h.Name)
		case !p.Administrator:
			return h.needsAdministrator(load.Site, partition.Name)
		}
	}
	return nil
}

func (h History) needsAdministrator(site piece.Site, partition string) error {
	return fmt.Errorf("%w: %s has sealed %s of table %s, and jobs rely on that; ask an administrator to run this command", core.ErrInvalid, site, partition, h.Name)
}

func givenUp(load piece.Owner) error {
	return fmt.Errorf("%s is %w: it was given up; load the files again", load, core.ErrFenced)
}

// stageLoad sums up a load that the ledger commits, and secures its sources. The write that commits it must include the blobs.
func (l *Ledger) stageLoad(ctx context.Context, open Load, sources []Source, listed Listed) (load Load, blobs []clientv3.Op, err error) {
	regions, err := nearbyRegions(ctx, l, TableOfLoad(open.ID))
	if err != nil {
		return load, nil, err
	}
	load, draft, err := summed(open, sources, listed, regions)
	if err != nil {
		return load, nil, err
	}
	return load, draft.Writes(), draft.Secure(ctx, l.Files)
}

// summed makes the record of an open load's splits and files.
func summed(open Load, sources []Source, listed Listed, regions piece.Regions) (load Load, draft SourceDraft, _ error) {
	partitions := PartitionsOf(sources, listed.Splits)
	if err := CheckPartitionNames(regions, PartitionNames(partitions)); err != nil {
		return load, draft, err
	}
	for i, p := range partitions {
		if partitions[i].Rejected = listed.summary.Rejected[p.Name]; !utf8.ValidString(p.Name) { // no answer that lists the table could be sent
			return load, draft, fmt.Errorf("%w: the name of the partition %q is not UTF-8; write those rows again with a value that is", core.ErrInvalid, p.Name)
		}
	}
	draft = DraftSources(open.ID, sources)
	load = Load{
		ID: open.ID, Site: open.Site, Partitions: partitions, Stats: publicStats(listed.columns, listed.summary), Values: listed.summary.Values,
		Splits: listed.pointer, Sources: draft.SourceList, Marks: marksOf(sources), Names: lowest(namesOf(sources)), LastLines: lastLinesOf(sources),
	}
	load.Recurs = slices.ContainsFunc(sources, func(s Source) bool { return s.Fingerprint.Recurs })
	load.RowMarks, load.Contents, load.FileMarks = rowMarksOf(sources), contentsOf(sources, load.Marks), fileMarksOf(sources)
	return load, draft, nil
}

// GainedSince lists the loads with only the partitions that they have brought, or brought back, after a version.
func (t Table) GainedSince(version int64) (gained []Load) {
	for _, load := range recentLoads(t, version) {
		if isNew := func(part Partition) bool { return max(load.Since, part.Since) > version }; slices.ContainsFunc(load.Partitions, isNew) {
			gained = append(gained, load.Only(isNew))
		}
	}
	return gained
}

// unansweredUnlessForged has a transaction tried again if it could not read a list of files.
func unansweredUnlessForged(err error) error {
	if err == nil || errors.Is(err, core.ErrForged) {
		return err
	}
	return kv.Unanswered{Err: err}
}

// Bury deletes a load's records, and leaves the proof that it is dead.
func (t *Txn) Bury(h History, load piece.Owner) {
	t.erase(h, load)
	t.Put(GonePrefix+string(load), true)
}

func (t *Txn) erase(h History, load piece.Owner) {
	// Every member checks this for itself. So one that has lost the load's commit cannot have the others delete it.
	if open, found := h.Load(load); found && open.Since == 0 {
		t.Guard(open.key, open.written)
	}
	t.Delete(loadKey(h.Id, load))
	if t.Ledger.isLog {
		t.Delete(rivalPrefix + string(load))
	} else {
		t.DeleteBlobs(load)
	}
}

func (p *Pending) checked() moment { return moment{p.Checked, p.CheckedAt} }
