package tabledb

// This file compares a loader's offer with the table as its site knows it, and opens a load in the site's log.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/mesh"
)

// BeginLoad begins a load at this site. End it with CommitLoad or AbandonLoad.
// It gives ErrInvalid, with the flag for each meaning, if it cannot tell whether a file is new.
func (in *Intake) BeginLoad(ctx context.Context, table string, loader piece.Node, offer Offer) (Loading, error) {
	e := in.about(table)
	if len(offer.Replace) > 0 { // so that no batch has both rows that it may replace and rows that came later
		if err := e.flush(ctx); err != nil {
			return Loading{}, fmt.Errorf("a replacement needs the cluster's ledger: %w", err)
		}
	}
	v, err := e.judge(ctx, loader, offer)
	if (v.ID == "" || len(v.publishedAmong()) > 0) && !errors.Is(err, core.ErrUnavailable) && e.isBehind(ctx) {
		v, err = e.judge(ctx, loader, offer)
	}
	if err == nil && v.compared != nil && (v.compared.dark || e.wasUnanswered) {
		err = e.noteReliance(ctx, v)
	}
	switch {
	case v.compared != nil && (errors.Is(err, core.ErrInvalid) || err != nil && errors.Is(err, offer.OnlyHeal)):
		if failed := e.noteRefusal(ctx, v); failed != nil && (errors.Is(failed, core.ErrUnavailable) || ctx.Err() != nil) {
			err = fmt.Errorf("record that the load is refused: %w", core.ErrUnavailable)
		}
	case err == nil && v.ID != "":
		v.SourcesHash, err = e.begin(ctx, v.load, v.Sources, v.compared.debt(v.load.run(), v.Sources, v.at.version))
	}
	return v.Loading, err
}

// isBehind reports whether the ledger's leader, if that is in reach, has another head of the table than the errand has read. Whatever
// takes rows away or lifts a rule writes the head. A load is checked again when it commits, but a refusal is final, and so is passing over a file.
func (e *errand) isBehind(ctx context.Context) bool {
	read := e.published
	if read == nil {
		return false
	}
	e.catchUp(ctx)
	return e.published.headRevision != read.headRevision
}

// A decision is what becomes of an offer.
type decision struct {
	Loading
	// load is to be opened, if Loading has an id.
	load     Load
	compared *comparison
	at       moment
}

// judge writes nothing to the log.
func (e *errand) judge(ctx context.Context, loader piece.Node, offer Offer) (v decision, err error) {
	var h History
	if err := e.read(ctx, func(t *LogTxn) (err error) {
		if t.log.Log.Gate.IsShut() {
			return errShut
		} else if h, err = t.siteView(); err == nil {
			v.at = t.moment()
		}
		return err
	}); err != nil {
		return v, err
	}
	l, site, now := e.Ledger, e.Site(), h.Latest()
	offer.Sources, offer.table, offer.types, offer.dark = distinct(offer.Sources), e.table, typesOf(now), !e.InReach()
	for i, s := range offer.Sources {
		offer.Sources[i].Fingerprint.Branch = branchOf(s.Path)
	}
	partitions, today := PartitionsOf(offer.Sources, nil), timeOfLoads(ctx, l, now.Retention)
	if err := CheckPartitionNames(e.published.regions(), PartitionNames(partitions)); err != nil {
		return v, err
	} else if err := l.notePassedOver(ctx, now, site, partitions, today); err != nil {
		return v, err
	}
	var passedOver []string
	offered, follows := len(offer.Sources), slices.ContainsFunc(offer.Sources, Source.isPart)
	if offer.Sources, passedOver = now.passOverExpired(offer.Sources, today); len(offer.Sources) == 0 && len(passedOver) > 0 {
		repeat := Loading{Table: e.table, Site: site, Notes: passedOver, Expired: offered}
		v.Loading, err = allPassedOver(now, offer, partitions, follows, repeat)
		return v, err
	} else if len(passedOver) > 0 && len(offer.Replace) > 0 {
		offer.Replace = stillToReplace(now, site, offer, today)
	}
	if v.compared, err = offer.compareIn(ctx, l, now, site); err != nil {
		return decision{}, err
	}
	if err := v.compared.refuseOutdatedParts(e.EpochAt(v.at.position)); err != nil {
		return decision{}, err
	}
	begun, heals, err := v.compared.choose(ctx, l, h)
	begun.Table, begun.Site, begun.Notes, begun.Expired = e.table, site, passedOver, offered-len(offer.Sources)
	begun.Notes = append(begun.Notes, v.compared.notes...)
	if v.Loading = begun; err != nil || len(begun.Sources) == 0 {
		return v, err
	}
	if err := v.plan(h, loader, heals); err != nil {
		v.Loading = Loading{}
		return v, err
	}
	return v, nil
}

// choose gives the files to read: those that heal a lost load, or else those that are new.
func (c *comparison) choose(ctx context.Context, l *Ledger, h History) (begun Loading, heals []LoadPartition, err error) {
	lost, err := c.findLost(ctx)
	if err == nil && len(lost) > 0 && c.sieve != nil { // a heal needs all the files of a lost load
		var whole *comparison
		if whole, err = c.compareWithAll(ctx, l, h.Latest(), c.site); err == nil {
			*c = *whole
		}
	}
	if err == nil && len(lost) > 0 {
		c.inParts, err = l.Lists().filesIn(ctx, partsAmong(h.replaced, func(unit LoadPartition) bool { return lost[unit] }))
	}
	if err != nil {
		return begun, nil, err
	}
	c.matchMoved(lost)
	if err := c.refuseAppendToLost(lost); err != nil {
		return begun, nil, err
	}
	if begun, heals, err = c.heal(lost, h); err != nil || begun.Heals {
		return begun, heals, err
	} else if c.OnlyHeal != nil {
		return Loading{}, nil, c.OnlyHeal
	}
	now := h.Latest()
	begun.Columns, begun.Widenings, begun.PartitionedBy = now.Columns, now.Widenings, PartitionedBy(typicalLoads(now))
	if begun.Sources, begun.Appended, err = c.fresh(); err == nil {
		err = l.apartFromAttached(ctx, now, c, &begun)
	}
	begun.EndsLines = lastLinesOf(begun.Sources)&Unended != 0 && EndsLines(now.Loads, c.site)
	return begun, nil, err
}

// plan makes the record of the load, and checks where its rows would go.
func (v *decision) plan(h History, loader piece.Node, heals []LoadPartition) error {
	c, now := v.compared, h.Latest()
	v.ID = LoadID(h.Id, h.Version)
	v.Notes = slices.Concat(h.returning(v.Loading), v.Notes, now.changedOptions(c.site, c.Intent))
	load := Load{ID: v.ID, Site: c.site, Loader: loader, Began: time.Now().UTC(), Partitions: PartitionsOf(v.Sources, nil), Files: digestOf(v.Sources)}
	load.Run, load.Listed, load.Appended, load.Healed = c.Run, !v.Heals, v.Appended > 0, v.Heals
	load.Pending = &Pending{Intent: c.Intent, Checked: v.at.version, CheckedAt: v.at.position, Heals: heals, Resumable: c.Resumable, Dark: c.dark}
	load.Pending.Inherits, load.SharesFolder = c.offersInherited(), sharesFolder(c, now, v.Sources)
	if v.load = load; v.Heals {
		return nil
	}
	if len(v.Sources) < len(c.Sources) {
		load.Pending.Relied = now.earlierRows(load, v.at)
	}
	if err := cmp.Or(now.checkPaths(c.site, v.Sources), c.refuseNewerRows()); err != nil {
		return err
	}
	return now.foresee(&v.Loading, load, c)
}

// allPassedOver answers an offer whose files would all expire at once: with nothing to load if it is a repeat or a follower's,
// and else with a refusal.
func allPassedOver(t Table, offer Offer, partitions []Partition, follows bool, repeat Loading) (Loading, error) {
	if len(offer.Replace) == 0 && offer.OnlyHeal == nil && (follows || endsWith(t, repeat.Site, partitions)) {
		return repeat, nil
	}
	return Loading{}, fmt.Errorf("%w: nothing is left to load: %s", core.ErrInvalid, repeat.Notes[0])
}

// foresee checks where a load's new files would go, and what they would replace, before they are converted.
func (t Table) foresee(begun *Loading, load Load, c *comparison) (err error) {
	if err := t.checkNames(load, c.Replace); err != nil && !c.Append {
		if len(c.Replace) > 0 { // its own refusal has the better remedy
			err = cmp.Or(t.checkReplace(foreseen(load, begun.Sources), c.Replace), err)
		}
		return err
	}
	if begun.Lookalikes, err = c.lookalikes(t, begun.Sources); err != nil || len(c.Replace) == 0 {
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

// begin records an open load with its sources, so that its commit need not bring them again, and with what it owes if it fails.
func (e *errand) begin(ctx context.Context, load Load, sources []Source, debt Debt) (piece.Hash, error) {
	draft := DraftSources(load.ID, sources)
	load.Sources, load.Listing, load.OwedMarks = draft.SourceList, draft.listing(), debt.marks()
	err := e.change(ctx, func(t *LogTxn) error {
		if _, found := t.log.Load(load.ID); found {
			return nil
		}
		h, err := t.siteView()
		if err != nil {
			return err
		}
		if err := cmp.Or(h.accepts(load), e.refuseIfRemoved(), t.refuseGivenUp(load.ID)); err != nil {
			return err
		}
		if t.Put(loadKey(e.id, load.ID), load); load.Listed {
			t.Put(runKey(e.id, load.run()), debt)
		}
		t.Guard(loadKey(e.id, load.ID), 0)
		t.commute()
		return nil
	})
	if err != nil {
		return draft.Hash, err
	}
	// The file comes second, since one whose owner the log never hears of would be kept for ever.
	if err = draft.put(ctx, e.Ledger.Files); err != nil {
		_ = e.AbandonLoad(ctx, load.ID) // or else it expires
	}
	return draft.Hash, err
}

// refuseIfRemoved goes by the errand's read of the ledger.
func (e *errand) refuseIfRemoved() error {
	if e.published.standing == mesh.Removed {
		return siteRemoved(e.Site())
	}
	return nil
}

// refuseGivenUp stops a try at beginning a load that an earlier try has begun, and that has been given up since.
func (t *LogTxn) refuseGivenUp(load piece.Owner) error {
	if !t.Unsure {
		t.Guard(GonePrefix+string(load), 0)
		return nil
	}
	return t.refuseGone(t.log, load)
}
