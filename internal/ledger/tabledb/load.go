package tabledb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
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
	Checked int64           `cbor:"Checked"`
	Heals   []LoadPartition `cbor:"Heals,omitempty"`
	// Relied is set if files were passed over because the table had them.
	Relied earlierRows `cbor:"Relied,omitzero"`
	// Inherits says that some of those were inherited from another site.
	Inherits  bool `cbor:"Inherits,omitempty"`
	Resumable bool `cbor:"Resumable,omitempty"`

	_ struct{} `retired:"Sample,SearchEnded"`
}

// BeginLoad begins a load at the loader's site. End it with CommitLoad or AbandonLoad.
// It gives ErrInvalid, with the flag for each meaning, if it cannot tell whether a file is new.
func (l *Ledger) BeginLoad(ctx context.Context, table string, loader piece.Node, offer Offer) (Loading, error) {
	return beginNearby(ctx, l, table, loader, offer)
}

// allPassedOver answers an offer whose files would all expire at once: with nothing to load if it is a repeat, and else with a refusal.
func allPassedOver(t Table, offer Offer, partitions []Partition, repeat Loading) (Loading, error) {
	if len(offer.Replace) == 0 && offer.OnlyHeal == nil && endsWith(t, repeat.Site, partitions) {
		return repeat, nil
	}
	return Loading{}, fmt.Errorf("%w: nothing is left to load: %s", core.ErrInvalid, repeat.Notes[0])
}

func beginFrom(ctx context.Context, l *Ledger, h History, table string, loader piece.Node, offer Offer) (_ Loading, err error) {
	id, site, now := TableID(table), loader.Site(), h.Latest()
	offer.Sources, offer.table, offer.types = distinct(offer.Sources), table, typesOf(now)
	for i, s := range offer.Sources {
		offer.Sources[i].Fingerprint.Branch = branchOf(s.Path)
	}
	partitions, today := PartitionsOf(offer.Sources, nil), timeOfLoads(ctx, l, now.Retention)
	if err := refuseRestrictedNames(ctx, l, id, partitions); err != nil {
		return Loading{}, err
	} else if err := l.notePassedOver(ctx, now, site, partitions, today); err != nil {
		return Loading{}, err
	}
	var passedOver []string
	offered := len(offer.Sources)
	if offer.Sources, passedOver = now.passOverExpired(offer.Sources, today); len(offer.Sources) == 0 && len(passedOver) > 0 {
		return allPassedOver(now, offer, partitions, Loading{Table: table, Site: site, Notes: passedOver, Expired: offered})
	} else if len(passedOver) > 0 && len(offer.Replace) > 0 {
		offer.Replace = stillToReplace(now, site, offer, today)
	}
	c, err := offer.compareIn(ctx, l, now, site)
	if err != nil {
		return Loading{}, err
	}
	defer func() {
		if errors.Is(err, core.ErrInvalid) || err != nil && errors.Is(err, offer.OnlyHeal) {
			if failed := c.noteRefusal(ctx, l, now, loader); failed != nil && (errors.Is(failed, core.ErrUnavailable) || ctx.Err() != nil) {
				err = fmt.Errorf("record that the load is refused: %w", core.ErrUnavailable)
			}
		}
	}()
	lost, err := c.findLost(ctx)
	if err != nil {
		return Loading{}, err
	}
	c.matchMoved(lost)
	if err := c.refuseAppendToLost(lost); err != nil {
		return Loading{}, err
	}
	begun, heals, err := c.heal(lost, h)
	if err == nil && !begun.Heals && offer.OnlyHeal != nil {
		return Loading{}, offer.OnlyHeal
	} else if err == nil && !begun.Heals {
		begun.Columns, begun.Widenings, begun.PartitionedBy = now.Columns, now.Widenings, PartitionedBy(typicalLoads(now))
		if begun.Sources, begun.Appended, err = c.fresh(); err == nil {
			err = l.apartFromAttached(ctx, now, c, &begun)
		}
	}
	if begun.Table, begun.Site, begun.Notes, begun.Expired = table, site, passedOver, offered-len(offer.Sources); err != nil || len(begun.Sources) == 0 {
		return begun, err
	}
	begun.ID = LoadID(id, h.Version)
	begun.Notes = slices.Concat(h.returning(begun), passedOver, now.changedOptions(site, offer.Intent))
	load := Load{ID: begun.ID, Site: site, Loader: loader, Began: time.Now().UTC(), Partitions: PartitionsOf(begun.Sources, nil), Files: digestOf(begun.Sources)}
	load.Run, load.Listed, load.Appended = offer.Run, !begun.Heals, begun.Appended > 0
	load.Pending, load.Healed = &Pending{Intent: c.Intent, Checked: h.Version, Heals: heals, Resumable: offer.Resumable}, begun.Heals
	load.Pending.Inherits, load.SharesFolder = c.offersInherited(), sharesFolder(c, now, begun.Sources)
	if !begun.Heals && len(begun.Sources) < len(offer.Sources) {
		load.Pending.Relied = now.earlierRows(load, h.Version)
	}
	if !begun.Heals {
		if err := cmp.Or(now.checkPaths(site, begun.Sources), c.refuseNewerRows(h)); err != nil {
			return Loading{}, err
		}
		if err := now.foresee(&begun, load, c); err != nil {
			return Loading{}, err
		}
	}
	begun.SourcesHash, err = l.beginWith(ctx, table, load, begun.Sources, c.debt(load.run(), begun.Sources, h.Version))
	return begun, err
}

// foresee checks where a load's new files would go, and what they would replace, before they are converted.
func (t Table) foresee(begun *Loading, load Load, c *comparison) (err error) {
	if err := t.checkNames(load, c.Replace); err != nil && !c.Append {
		if len(c.Replace) > 0 { // its own refusal has the better remedy
			err = cmp.Or(t.checkReplace(foreseen(load, begun.Sources), c.Replace), err)
		}
		return err
	}
	if begun.Lookalikes, err = c.lookalikes(begun.Sources); err != nil || len(c.Replace) == 0 {
		return err
	}
	return t.foreseeReplacement(begun, load, c)
}

// changedOptions has a sentence if a load is read otherwise than its site's last. That may be meant, or be a forgotten --null.
func (t Table) changedOptions(site piece.Site, intent Intent) []string {
	for _, last := range slices.Backward(t.Loads) {
		if last.Origin() != site || last.IsAttached() {
			continue
		}
		if last.Options == intent.Options || len(intent.Replace) > 0 {
			break
		}
		return []string{fmt.Sprintf("the last load of %s at %s was read with %s, and this one with %s", t.Name, site, cmp.Or(last.Options, "no options"), cmp.Or(intent.Options, "no options"))}
	}
	return nil
}

// beginWith records an open load with its sources, so that its commit need not bring them again, and with what it owes if it fails.
func (l *Ledger) beginWith(ctx context.Context, table string, load Load, sources []Source, debt Debt) (piece.Hash, error) {
	draft := DraftSources(load.ID, sources)
	load.Sources = draft.SourceList
	writes := draft.Writes()
	if load.Listed {
		writes = append(writes, kv.Putting(runKey(TableID(table), load.run()), debt))
	}
	if err := l.begin(ctx, table, []Load{load}, History.accepts, writes...); err != nil {
		return draft.Hash, err
	}
	// The file comes second, since one whose owner the ledger never hears of would be kept for ever.
	err := draft.put(ctx, l.Files)
	if err != nil {
		_ = l.AbandonLoad(ctx, load.ID) // or else it expires
	}
	return draft.Hash, err
}

func (l *Ledger) compareWith(ctx context.Context, loads []Load, site piece.Site, offer Offer) (*comparison, error) {
	loads = slices.DeleteFunc(slices.Clone(loads), Load.IsAttached) // see apartFromAttached
	loaded, err := l.RelatedFiles(ctx, loads, site, offer)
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

// begin records open loads that differ only in their ids, if they pass the check. One write has them all, so the first stands for the rest.
func (l *Ledger) begin(ctx context.Context, table string, loads []Load, check func(History, Load) error, blobs ...clientv3.Op) error {
	id, load := TableID(table), loads[0]
	return l.update(ctx, func(t *Txn) error {
		h, err := t.PeekHistory(id)
		if _, found := h.Load(load.ID); err != nil || found {
			return err
		}
		if err := check(h, load); err != nil {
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
		t.Writes = append(t.Writes, blobs...)
		t.Put(h.begunKey(load.Site), true)
		return t.commute(h, h.sealedKey(load.Site), loadKey(id, load.ID))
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

// CommitLoad lists a load's splits, which have these columns, and commits them.
func (l *Ledger) CommitLoad(ctx context.Context, begun Loading, columns []piece.Column, splits []piece.Split) (Load, error) {
	listed, err := l.Lists().Write(ctx, begun.ID, columns, nil, splits)
	if err != nil {
		return Load{}, err
	}
	return l.CommitListed(ctx, begun, listed)
}

// CommitListed adds all of a load's splits to its table, in one write, and takes out what it
// replaces or heals. They must be safely stored, and their columns must Agree with the table's. It gives
// ErrChanged if another load has meanwhile added one of the sources, or one like it: abandon this one and begin again.
func (l *Ledger) CommitListed(ctx context.Context, begun Loading, listed Listed) (load Load, err error) {
	h, err := historyAfter(ctx, l, begun.Table, begun.ID, Load.onlyAdds)
	open, found := h.Load(begun.ID)
	switch {
	case err != nil || open.Since != 0:
		return open, err
	case !found:
		return load, givenUp(begun.ID)
	case open.Pending == nil || open.Sources.Hash != begun.SourcesHash: // nobody has signed an open load
		return load, fmt.Errorf("%w: %s was not begun with these files; load them again", core.ErrInvalid, begun.ID)
	}
	begun.Site = open.Site
	if begun.Sources, err = l.readSources(ctx, open); err != nil {
		return load, err
	}
	recorded, err := l.sourcesToRecord(ctx, h, open, begun.Sources)
	if err != nil {
		return load, err
	}
	staged, blobs, err := l.stageLoad(ctx, open, recorded, listed)
	if err != nil {
		return load, err
	}
	if len(open.Pending.Heals) == 0 {
		if err := refuseCompacted(ctx, l, h.Latest(), open.Pending.Intent, staged, begun.Sources, listed.columns); err != nil {
			return load, err
		}
	}
	rivals := l.rivalsOf(ctx, h, open, begun.Sources)
	err = l.update(ctx, func(t *Txn) (err error) {
		if load, err = t.commitLoad(begun, staged, listed, rivals); len(t.Writes) > 0 {
			t.Writes, t.Applied = append(t.Writes, blobs...), load.writtenAt
			if err == nil {
				err = t.checkDiscounted(open.Site, listed.Discounted)
			}
		}
		return err
	})
	return load, err
}

func givenUp(load piece.Owner) error {
	return fmt.Errorf("%s is %w: it was given up; load the files again", load, core.ErrFenced)
}

// sourcesToRecord adds what a load must remember of the files that it heals or replaces.
func (l *Ledger) sourcesToRecord(ctx context.Context, h History, open Load, sources []Source) ([]Source, error) {
	switch {
	case len(open.Pending.Heals) > 0:
		lost, err := h.lostLoad(open.Site, open.Pending.Heals)
		if err != nil {
			return nil, err
		}
		return l.healedSources(ctx, lost, sources)
	case len(open.Pending.Replace) > 0:
		named := open.Pending.Replace
		notes, err := l.tombstonesOf(ctx, h.Latest().within(open.Site, named...), sources, h.types(), named)
		return slices.Concat(sources, notes), err
	}
	return sources, nil
}

// stageLoad sums up an open load and secures its sources. The write that commits it must include the blobs.
func (l *Ledger) stageLoad(ctx context.Context, open Load, sources []Source, listed Listed) (load Load, blobs []clientv3.Op, err error) {
	partitions := PartitionsOf(sources, listed.Splits)
	if err := refuseRestrictedNames(ctx, l, TableOfLoad(open.ID), partitions); err != nil {
		return load, nil, err
	}
	for _, p := range partitions {
		if !utf8.ValidString(p.Name) { // no answer that lists the table could be sent
			return load, nil, fmt.Errorf("%w: the name of the partition %q is not UTF-8; write those rows again with a value that is", core.ErrInvalid, p.Name)
		}
	}
	draft := DraftSources(open.ID, sources)
	load = Load{
		ID: open.ID, Site: open.Site, Partitions: partitions, Stats: publicStats(listed.columns, listed.summary), Values: listed.summary.Values,
		Splits: listed.pointer, Sources: draft.SourceList, Marks: marksOf(sources), Names: lowest(namesOf(sources)),
	}
	load.RowMarks, load.Contents, load.FileMarks = rowMarksOf(sources), contentsOf(sources, load.Marks), fileMarksOf(sources)
	if draft.SourceList != open.Sources {
		blobs = draft.Writes()
	}
	return load, blobs, draft.Secure(ctx, l.Files)
}

func (t *Txn) commitLoad(begun Loading, load Load, listed Listed, rivals []piece.Owner) (Load, error) {
	h, err := t.PeekHistory(TableID(begun.Table))
	if err != nil {
		return load, err
	}
	open, found := h.Load(load.ID)
	if !found {
		return load, givenUp(load.ID)
	}
	if open.Since != 0 {
		return open, nil
	}
	p := cmp.Or(open.Pending, new(Pending))
	load.Loader, load.Began, load.Files, load.Appended, load.Options, load.Pending = open.Loader, open.Began, open.Files, open.Appended, p.Options, p
	load.SharesFolder = open.SharesFolder
	if err := h.accepts(load); err != nil {
		return load, err
	}
	if len(p.Heals) > 0 {
		load, err = t.swapHealed(h, load, p.Heals)
	} else if err = cmp.Or(t.stillNew(h, begun, p), h.Latest().checkMeanwhile(load, p), h.checkNotNarrowed(p.Checked, listed.columns)); err == nil && len(p.Replace) > 0 {
		err = t.swapReplaced(h, load, p.Replace)
	}
	if err != nil {
		return load, err
	}
	before := h.Head
	if h.Head, err = h.agreed(drift.Schema{Columns: without(listed.columns, load.Hidden), Widenings: listed.Widenings}, load); err != nil {
		return load, err
	}
	if load, err = underRule(t, h, load); err != nil {
		return load, err
	}
	load.Since, load.Pending, load.Replacing = h.Version+1, nil, len(p.Replace) > 0
	if !load.Healed {
		load.Corrects = h.Latest().CorrectedBy(load, p)
	}
	t.Delete(rivalPrefix + string(load.ID))
	var pays bool
	if !load.Healed {
		if h.Head, pays, err = payByCommit(t, h, open, begun.Sources, listed.EndsRun); err != nil {
			return load, err
		}
	}
	if open.onlyAdds() && len(h.Shapes) == len(before.Shapes) && slices.Equal(h.Widenings, before.Widenings) && !pays {
		load.Since = SinceItsWrite
		return t.PutCommitted(h.Id, load), t.commuteCommit(h, open, rivals)
	}
	if t.Guard(VersionPrefix+h.Id, h.Version); len(p.Heals)+len(p.Replace) > 0 {
		t.Advance(h.Head)
	} else {
		t.extend(h.Head)
	}
	return t.PutCommitted(h.Id, load), nil
}

// earlierRows counts a site's rows from before a load began: all, and those that share its partitions' top folders.
type earlierRows struct {
	All    int64 `cbor:"All"`
	Beside int64 `cbor:"Beside"`
}

func (t Table) earlierRows(load Load, version int64) (rows earlierRows) {
	tops := typesOf(t).Set()
	for _, p := range load.Partitions {
		top, _, _ := strings.Cut(p.Name, "/")
		tops.Add(top)
	}
	var name string
	beside := tops.Covers(name)
	for i := range t.Loads {
		if old := &t.Loads[i]; old.knownAt(load.Site) && old.FirstVersion() <= version {
			for _, p := range old.Partitions {
				if p.Name != name { // loads in a row mostly have the same
					name, beside = p.Name, tops.Covers(p.Name)
				}
				if rows.All += p.Rows; beside {
					rows.Beside += p.Rows
				}
			}
		}
	}
	return rows
}

// checkMeanwhile refuses a commit that would mix with another change into what neither order of the two gives.
//
// If a drop took files that the load passed over, and would have taken its new ones too, the load must begin again. A drop of
// other days need not disturb it, since that might as well have come later. And a replacement must not take out rows that its
// user cannot have known of.
func (t Table) checkMeanwhile(load Load, p *Pending) error {
	if p.Relied.All > 0 {
		if now := t.earlierRows(load, p.Checked); now.Beside < p.Relied.Beside || now.All == 0 {
			return fmt.Errorf("rows beside this load's were dropped while it ran: table %s %w", t.Name, core.ErrChanged)
		}
	}
	if len(p.Replace) == 0 {
		return nil
	}
	for _, other := range t.within(load.Site, p.Replace...) {
		switch {
		case slices.ContainsFunc(other.Partitions, func(back Partition) bool { return back.Since > p.Checked }): // its files were not matched with these
			return fmt.Errorf("a revert brought back rows of these partitions while this load ran: table %s %w", t.Name, core.ErrChanged)
		case other.FirstVersion() <= p.Checked || other.Sum().Rows == 0:
		case len(t.ReplacedBy(other.ID)) > 0:
			return fmt.Errorf("another load replaced these partitions while this one ran: table %s %w", t.Name, core.ErrChanged)
		default:
			return addedMeanwhile(LoadPartition{other.ID, other.Partitions[0].Name})
		}
	}
	return nil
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

// stillNew compares a load's files with those that the table has gained since it began, be they loaded or attached.
func (t *Txn) stillNew(h History, begun Loading, p *Pending) error {
	since := h.Latest()
	if at, _ := since.Attachment(begun.Site); at.Since > p.Checked { // only the loader has the paths to compare with its location
		return fmt.Errorf("%s was attached while this load ran: table %s %w", at.Location, h.Name, core.ErrChanged)
	}
	if since.Loads = since.GainedSince(p.Checked); len(since.Loads) == 0 {
		return nil
	}
	c, err := t.Ledger.compareWith(t.Ctx, since.Loads, begun.Site, Offer{Sources: begun.Sources, Intent: p.Intent, types: h.types()})
	if err != nil {
		return unansweredUnlessForged(err)
	}
	var left Loading
	left.Sources, _, _ = c.fresh()
	err = t.Ledger.apartFromAttached(t.Ctx, since, c, &left)
	if errors.Is(err, core.ErrInvalid) || len(left.Sources) != len(begun.Sources) || len(c.beginnings(begun.Sources)) > 0 {
		return fmt.Errorf("another load added some of these files: table %s %w", h.Name, core.ErrChanged)
	}
	return unansweredUnlessForged(err)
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
	t.DeleteBlobs(load)
	t.Delete(rivalPrefix + string(load))
}
