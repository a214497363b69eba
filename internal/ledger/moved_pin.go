package ledger

// This file lets a job outlive the site at which it pinned its rows.
//
// A pin names a version of a table, and so the loads of that time. When one of those is moved, the heir's load has the same
// splits, and names the old one in Was. Three things keep a drain from depending on how long the job lives:
//
//   - Rows that have left the table are moved too, for as long as a job has pinned them (history.toMove).
//   - The heir keeps its copy for every pin that has those rows, though the pin is older than the copy (Load.carries).
//   - A new attempt can read each pinned partition from the load that had it last, as of a later version (Job.MovedBy).
//
// The pin alone says which rows the job reads, and the later version only says where. Each pinned partition is looked up once,
// so none is lost or counted twice, however far the drain had got by then.

import (
	"context"
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// pinnedVersions lists the versions of the table that some jobs have pinned.
func pinnedVersions(h tabledb.History, jobs ...Job) (versions []int64) {
	for _, j := range jobs {
		for _, pin := range slices.Concat(j.Pin, j.Kept) {
			if pin.Reading == nil && tabledb.TableID(pin.Table) == h.Id && !slices.Contains(versions, pin.Version) {
				versions = append(versions, pin.Version)
			}
		}
	}
	return versions
}

// Input reads the tables that a running job has pinned, with each load where the job's present attempt reads it.
func (l *Ledger) Input(ctx context.Context, j Job) ([]tabledb.Table, error) {
	tables := make([]tabledb.Table, len(j.Pin))
	for i, pin := range j.Pin {
		var err error
		if tables[i], err = l.inputOf(ctx, j, pin); err != nil {
			return nil, err
		}
	}
	return tables, nil
}

// WithMoves is the job as it would be if it read its loaded rows where they lie now. Pass that to Input, or to Reread.
func (l *Ledger) WithMoves(ctx context.Context, j Job) (Job, error) {
	j.MovedBy = map[string]int64{}
	for _, pin := range j.Pin {
		if pin.Reading != nil {
			continue
		}
		h, err := view(ctx, l, func(t *txn) (tabledb.History, error) { return t.History(tabledb.TableID(pin.Table)) })
		if err != nil {
			return j, err
		}
		j.MovedBy[pin.Table] = h.Version
	}
	return j, nil
}

// LeavesOut reports whether the job reads none of a site's rows.
func (j Job) LeavesOut(site piece.Site) bool {
	return slices.ContainsFunc(j.Partial, func(s tabledb.Shortfall) bool { return s.LeftOut && s.Site == site })
}

// tailsIn has the grants of the sites whose tails the attempt reads. One that follows moved rows needs no site that is known to have added nothing.
func (j Job) tailsIn(pin tabledb.Pin) tabledb.Grants {
	return slices.DeleteFunc(pin.Grants(), func(g tabledb.Grant) bool {
		return j.LeavesOut(g.Site) || j.MovedBy[pin.Table] != 0 && slices.Contains(j.Heard, g.Site) && j.CutAt(pin.Table, g.Site) == 0
	})
}

func (l *Ledger) inputOf(ctx context.Context, j Job, pin tabledb.Pin) (tabledb.Table, error) {
	if pin.Reading != nil {
		return l.readingTable(ctx, pin)
	}
	return view(ctx, l.Local(), func(t *txn) (tabledb.Table, error) {
		h, err := t.History(tabledb.TableID(pin.Table))
		movedBy := j.MovedBy[pin.Table]
		table := h.At(pin.Version)
		table.Cutoff, table.CutName, table.Grants = pin.Cutoff, pin.CutName, j.tailsIn(pin)
		for _, g := range h.Grants { // a site that has begun to load since has no share, but the job waits for its answer
			if _, pinned := pin.Published[g.Site]; !pinned && (g.Opening || g.State != tabledb.GrantEnded) {
				table.Grants = append(table.Grants, tabledb.Grant{Site: g.Site, State: tabledb.GrantEnded, Opening: true})
			}
		}
		if need := max(pin.Version, movedBy); err == nil && h.Version < need {
			err = fmt.Errorf("version %d of table %s: %w", need, pin.Table, core.ErrNotFound)
		}
		// A site that was left out stays so wherever its rows go, and does not hide those that it inherits.
		isLeftOut := func(load tabledb.Load) bool { return j.LeavesOut(load.Site) }
		if slices.ContainsFunc(table.Loads, isLeftOut) {
			table.Loads = slices.DeleteFunc(slices.Clone(table.Loads), isLeftOut)
		}
		if movedBy > pin.Version {
			table.Loads = h.Relocate(table.Loads, pin.Version, movedBy)
		}
		return table, err
	})
}
