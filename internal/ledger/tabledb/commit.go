package tabledb

// This file commits a load.
//
// A plain load only adds rows, in the columns and types that the table has, at a site that has its grant. The site's log confirms that.
// Any other load is written to the ledger, after all that the site has confirmed before it. Both pass the same checks.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/drift"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

var errNotPlain = errors.New("this load needs the ledger")

// CommitLoad lists a load's splits, which have these columns, and commits them.
func (in *Intake) CommitLoad(ctx context.Context, begun Loading, columns []piece.Column, splits []piece.Split) (Load, error) {
	listed, err := in.Ledger.Lists().Write(ctx, begun.ID, columns, nil, splits)
	if err != nil {
		return Load{}, err
	}
	return in.CommitListed(ctx, begun, listed)
}

// CommitListed adds all of a load's splits to its table, in one write, and takes out what it
// replaces or heals. They must be safely stored, and their columns must Agree with the table's. It gives
// ErrChanged if another load has meanwhile added one of the sources, or one like it: abandon this one and begin again.
func (in *Intake) CommitListed(ctx context.Context, begun Loading, listed Listed) (Load, error) {
	for {
		if load, err := in.about(begun.Table).commit(ctx, begun, listed); !errors.Is(err, ErrGateMoved) {
			return load, err
		}
	}
}

func (e *errand) commit(ctx context.Context, begun Loading, listed Listed) (Load, error) {
	open, h, err := e.find(ctx, begun.ID)
	switch {
	case errors.Is(err, core.ErrNotFound):
		return open, givenUp(begun.ID)
	case err != nil || open.Since != 0:
		return open, err
	case open.Pending == nil || open.Sources.Hash != begun.SourcesHash: // nobody has signed an open load
		return Load{}, fmt.Errorf("%w: %s was not begun with these files; load them again", core.ErrInvalid, begun.ID)
	}
	s, err := e.stage(ctx, h, open, listed)
	if err != nil {
		return Load{}, err
	}
	if open.onlyAdds() {
		if load, err := e.confirm(ctx, s, e.rivalsOf(ctx, h, open, s.offerTo(h))); !errors.Is(err, errNotPlain) {
			return load, err
		}
	}
	return e.Publisher.Commit(ctx, s)
}

// Load reads a load that this site has begun, and may have committed.
func (in *Intake) Load(ctx context.Context, id piece.Owner) (load Load, err error) {
	e := &errand{Intake: in, id: TableOfLoad(id)}
	err = e.readNearby(ctx, func(t *LogTxn) (err error) {
		load, err = t.find(id)
		return err
	})
	return load, err
}

func (e *errand) find(ctx context.Context, id piece.Owner) (load Load, h History, err error) {
	err = e.readNearby(ctx, func(t *LogTxn) (err error) {
		if load, err = t.find(id); err == nil {
			h, err = t.siteView()
		}
		return err
	})
	return load, h, err
}

// find looks in the ledger too, since a load leaves the log once it has been published.
func (t *LogTxn) find(id piece.Owner) (Load, error) {
	if load, found := t.log.Load(id); found {
		return load, nil
	}
	p, err := t.publication()
	if err != nil {
		return Load{}, err
	}
	if load, found := p.answering(id); found && load.Since != 0 {
		return load, nil
	}
	return Load{}, fmt.Errorf("load %q: %w; if it was given up, load the files again", id, core.ErrNotFound)
}

// A Staged is a load whose splits and lists are stored, and that only lacks its commit.
type Staged struct {
	Table string
	// Load is as it is to be recorded, but for what the commit decides.
	Load Load

	open    Load
	sources []Source
	draft   SourceDraft
	listed  Listed
}

func (e *errand) stage(ctx context.Context, h History, open Load, listed Listed) (s Staged, err error) {
	s = Staged{Table: e.table, open: open, listed: listed}
	if s.sources, err = e.Ledger.readSources(ctx, open); err != nil {
		return s, err
	}
	recorded, err := e.Ledger.sourcesToRecord(ctx, h, open, s.sources)
	if err != nil {
		return s, err
	}
	if s.Load, s.draft, err = summed(open, recorded, listed, e.published.regions()); err != nil {
		return s, err
	}
	load, p := &s.Load, open.Pending
	load.Loader, load.Began, load.Files, load.Appended, load.Options, load.Pending = open.Loader, open.Began, open.Files, open.Appended, p.Options, p
	if load.SharesFolder = open.SharesFolder; len(p.Heals) > 0 {
		return s, nil
	}
	return s, refuseCompacted(ctx, e.Ledger, h.Latest(), p.Intent, s.Load, s.sources, listed.columns)
}

// confirm commits a plain load in the log, and gives errNotPlain for any other.
func (e *errand) confirm(ctx context.Context, s Staged, rivals []piece.Owner) (load Load, err error) {
	if err := s.draft.put(ctx, e.Ledger.Files); err != nil { // again, in case its holders have gone since the load began
		return load, err
	}
	err = e.change(ctx, func(t *LogTxn) (err error) {
		if load, err = t.find(s.Load.ID); errors.Is(err, core.ErrNotFound) {
			return givenUp(s.Load.ID)
		} else if err != nil || load.Since != 0 {
			return err
		}
		open := load
		h, err := t.siteView()
		if err = cmp.Or(err, t.log.Log.CheckNotRewound(open)); err != nil {
			return err
		}
		if load, err = t.plain(h, s); err != nil {
			return err
		}
		if err := t.payByCommit(open, s.sources, s.listed.EndsRun); err != nil {
			return err
		}
		load.Since, load.Judged, load.Listing = SinceItsWrite, h.Version, s.draft.listing()
		load, t.Applied = t.PutCommitted(h.Id, load), load.writtenAt
		return t.commuteCommit(open, rivals)
	})
	return load, err
}

// plain checks a load against the site's view, and gives its record.
func (t *LogTxn) plain(h History, s Staged) (Load, error) {
	e := t.errand
	s.Load.Appends, s.Load.Unchecked = s.Load.Pending.Append, s.Load.Pending.Dark || !e.InReach()
	load := s.Load
	switch gate := t.log.Log.Gate; {
	case gate.IsShut():
		return load, errShut
	case !gate.Granted:
		return load, errNotPlain
	}
	if err := cmp.Or(h.accepts(load), e.refuseIfRemoved(), s.checkStillNew(t.Ctx, e.Ledger, h, e.published.revised, e.unlike(t.Ctx, s.offerTo(h)))); err != nil {
		return load, err
	}
	next, err := h.agreed(s.schema(load), load)
	if err != nil || len(next.Shapes) != len(h.Shapes) {
		return load, errNotPlain // even a refusal for its types is the ledger's to give, which may have newer ones
	}
	if _, err := view(t.Ctx, e.nearLedger(), func(t *Txn) (none struct{}, _ error) { return none, t.checkDiscounted(load.Site, s.listed.Discounted) }); err != nil {
		return load, err
	}
	load.Ends = Except(h.Widenings, func(w string) bool { return slices.Contains(next.Widenings, w) })
	regions := e.published.regions()
	load.Stats, _ = withhold(regions, load.Stats)
	load.Corrects, load.Pending = h.Latest().CorrectedBy(load, load.Pending), nil
	return load, CheckPartitionNames(regions, PartitionNames(load.Partitions))
}

// nearLedger reads nothing older than the errand has.
func (e *errand) nearLedger() *Ledger {
	near := e.Ledger.Local()
	near.Store.Floor = e.published.revision
	return near
}

func (s Staged) schema(load Load) drift.Schema {
	return drift.Schema{Columns: without(s.listed.columns, load.Hidden), Widenings: s.listed.Widenings}
}

// EndsRun reports whether its command has no more to load.
func (s Staged) EndsRun() bool { return s.listed.EndsRun }

// Secure copies a long list of files to a second site. It must come before CommitIn.
func (s Staged) Secure(ctx context.Context, files Files) error { return s.draft.Secure(ctx, files) }

// CommitIn checks the load against the ledger, which must have all of the site's earlier loads, and writes it there with the table's version.
// It writes nothing if the ledger has the load already.
func (s Staged) CommitIn(t *Txn) (load Load, err error) {
	h, err := t.History(TableID(s.Table))
	if load, found := h.Load(s.Load.ID); err != nil || found {
		return load, err
	}
	revised, err := t.Peek(RevisedPrefix + h.Id)
	if err != nil {
		return load, err
	}
	load, p := s.Load, s.Load.Pending
	h.Name = cmp.Or(h.Name, s.Table)
	if err := cmp.Or(h.accepts(load), t.checkDiscounted(load.Site, s.listed.Discounted)); err != nil {
		return load, err
	}
	if len(p.Heals) > 0 {
		load, err = t.commitHeal(h, s)
	} else if err = s.checkStillNew(t.Ctx, t.Ledger, h, revised[0].GetModRevision(), func(Load) bool { return false }); err == nil && len(p.Replace) > 0 {
		err = t.swapReplaced(h, load, p.Replace)
	}
	if err != nil {
		return load, err
	}
	if h.Head, err = h.agreed(s.schema(load), load); err != nil {
		return load, err
	}
	if load, err = underRule(t, h, load); err != nil {
		return load, err
	}
	if load.Since, load.Pending, load.Replacing = h.Version+1, nil, len(p.Replace) > 0; !load.Healed {
		load.Corrects = h.Latest().CorrectedBy(load, p)
	}
	if t.Writes = append(t.Writes, s.draft.Writes()...); len(p.Heals)+len(p.Replace) > 0 {
		t.Advance(h.Head)
	} else {
		t.extend(h.Head)
	}
	return t.PutCommitted(h.Id, load), nil
}

// EndCommitted ends an open load that the ledger now has, and pays its debts. The change must also raise the gate's floor.
func (t *LogTxn) EndCommitted(id piece.Owner, endsRun bool) error {
	open, found := t.log.Load(id)
	if !found || open.Since != 0 {
		return nil
	}
	if t.erase(t.log, id); open.Healed {
		return nil
	}
	sources, _ := t.errand.Ledger.readSources(t.Ctx, open) // without them it pays only its own debt, and its command's success pays the rest
	return t.payByCommit(open, sources, endsRun)
}

// checkStillNew compares a load's files with those that the table has gained since it began, be they loaded or attached.
// It passes over the loads that a test shows to be unlike it.
func (s Staged) checkStillNew(ctx context.Context, l *Ledger, h History, revised int64, isUnlike func(Load) bool) error {
	since, site, p := h.Latest(), s.Load.Site, s.Load.Pending
	if at, _ := since.Attachment(site); at.Since > p.Checked { // only the loader has the paths to compare with its location
		return fmt.Errorf("%s was attached while this load ran: table %s %w", at.Location, h.Name, core.ErrChanged)
	}
	if since.Loads = slices.DeleteFunc(p.checked().gainedIn(since, site), isUnlike); len(since.Loads) > 0 {
		c, err := l.compareWith(ctx, since.Loads, site, s.offerTo(h))
		if err != nil {
			return unansweredUnlessForged(err)
		}
		var left Loading
		left.Sources, _, _ = c.fresh()
		err = l.apartFromAttached(ctx, since, c, &left)
		if errors.Is(err, core.ErrInvalid) || len(left.Sources) != len(s.sources) || len(c.beginnings(s.sources)) > 0 {
			return fmt.Errorf("another load added some of these files: table %s %w", h.Name, core.ErrChanged)
		} else if err != nil {
			return unansweredUnlessForged(err)
		}
	}
	return cmp.Or(h.Latest().checkMeanwhile(s.Load, p, revised), h.checkNotNarrowed(p.Checked, s.listed.columns))
}

func (s Staged) offerTo(h History) Offer {
	offer := Offer{Sources: s.sources, Intent: s.open.Pending.Intent, types: h.types(), dark: s.Load.Unchecked}
	offer.sieve = sieveOf(offer)
	return offer
}

// sourcesToRecord adds what a load must remember of the files that it heals or replaces.
func (l *Ledger) sourcesToRecord(ctx context.Context, h History, open Load, sources []Source) ([]Source, error) {
	switch {
	case len(open.Pending.Heals) > 0:
		lost, err := h.lostLoad(open.Site, open.Pending.Heals)
		if err != nil {
			return nil, err
		}
		return l.healedSources(ctx, h, lost, sources)
	case len(open.Pending.Replace) > 0:
		named := open.Pending.Replace
		notes, err := l.tombstonesOf(ctx, h.Latest().within(open.Site, named...), sources, h.types(), named)
		return slices.Concat(sources, notes), err
	}
	return sources, nil
}

// earlierRows counts a site's rows from before a load began: all, and those that share its partitions' top folders.
type earlierRows struct {
	All    int64 `cbor:"All"`
	Beside int64 `cbor:"Beside"`
}

func (t Table) earlierRows(load Load, by moment) (rows earlierRows) {
	tops := typesOf(t).Set()
	for _, p := range load.Partitions {
		top, _, _ := strings.Cut(p.Name, "/")
		tops.Add(top)
	}
	var name string
	beside := tops.Covers(name)
	for i := range t.Loads {
		if old := &t.Loads[i]; old.knownAt(load.Site) && by.had(old, load.Site) {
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
// user cannot have known of. Revised is the version in which the table last lost anything.
func (t Table) checkMeanwhile(load Load, p *Pending, revised int64) error {
	if p.Relied.All > 0 && revised > p.Checked {
		if now := t.earlierRows(load, p.checked()); now.Beside < p.Relied.Beside || now.All == 0 {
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
		case p.checked().had(&other, load.Site) || other.Sum().Rows == 0:
		case len(t.ReplacedBy(other.ID)) > 0:
			return fmt.Errorf("another load replaced these partitions while this one ran: table %s %w", t.Name, core.ErrChanged)
		default:
			return addedMeanwhile(LoadPartition{other.ID, other.Partitions[0].Name})
		}
	}
	return nil
}
