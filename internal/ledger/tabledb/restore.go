package tabledb

// This file brings a table's records in a site's log in line with a ledger that has been restored.
//
// What the site has confirmed is never forgotten in silence. The site keeps the loads that continue the restored table,
// and owes the files of all others, so that jobs wait for them.

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

const (
	lostByRestore = "the ledger was restored without loads that the site had confirmed; load those files again"
	// mostOwedAtOnce keeps the write to a few megabytes. Older files are owed by their partitions.
	mostOwedAtOnce = 8192
)

// A restoredTable says which of a site's loads a restored ledger has.
type restoredTable struct {
	upTo confirmation
	// wasOwed is for a ledger that had itself been restored before it was saved, and so may lack loads at any position.
	wasOwed func(partition string) bool
}

func (r restoredTable) mayLack(c confirmation, partitions []string) bool {
	return !c.isWithin(r.upTo) || slices.ContainsFunc(partitions, r.wasOwed)
}

// owedAfterRestore gives the partitions of the site's published debts, if one of those is for confirmed loads.
func owedAfterRestore(h History, site piece.Site) []string {
	for _, s := range h.FailedLoads {
		if s.sumsUp(site) && slices.ContainsFunc(s.Owing, func(o Owing) bool { return o.Why != "" && !o.Doubles }) {
			return s.Partitions
		}
	}
	return nil
}

// FollowRestore is for a log that nobody uses yet. The caller must see to it that this happens once for each restore.
// It reads the table as the restored ledger has it, so the head's floor must be valid there.
func (t *LogTxn) FollowRestore() error {
	published, err := t.publication()
	if err != nil {
		return err
	}
	g := published.Grants.Of(t.errand.Site())
	has := restoredTable{confirmation{g.Published, g.Claim}, overlapsAny(owedAfterRestore(published.History, g.Site))}
	var lacking []receipt
	if err := t.eachReceipt(func(r receipt) bool {
		if has.mayLack(r.confirmation, r.Files.partitions()) {
			lacking = append(lacking, r)
		}
		return true
	}); err != nil {
		return err
	}
	has.upTo.Plain = t.keptUpTo(published.History, lacking)
	t.ForgetAfter(has.upTo.Plain)
	debts, err := t.debtsTo(has, lacking)
	if err != nil {
		return err
	}
	head := t.log.Log
	if len(debts) > 0 { // a seal must not vouch for forgotten loads
		head.Events = nil
	}
	head.Gate.Trimmed = min(head.Gate.Trimmed, g.Published)
	head.Rewound = piece.Position(t.Revision)
	t.PutHead(t.log.Name, head)
	return t.oweLacking(debts)
}

// ForgetAfter deletes the loads that were confirmed after a position. The same change must owe them.
func (t *LogTxn) ForgetAfter(position piece.Position) {
	kept := committedBy(t.log.Committed, int64(position))
	for _, load := range t.log.Committed[kept:] {
		slog.Warn("site log: a load does not continue the ledger's history, and is owed", "table", t.log.Name, "load", load.ID)
		t.Trim(load)
	}
	t.log.Committed = t.log.Committed[:kept]
}

// keptUpTo gives the position up to which the restored table and the loads that stay in the log have all plain loads.
//
// Those loads follow the table's without a gap, since a load may have only the part of a file that has grown since the one before.
// Each was judged against the restored table, or against one that differs only by added loads. Any other might repeat
// a file that has come back, or have columns that have gone. So might all, if the table is from before an earlier restore.
func (t *LogTxn) keptUpTo(h History, lacking []receipt) piece.Position {
	g, head := h.Grants.Of(t.errand.Site()), t.log.Log
	if g.State == GrantEnded || head.Gate.Trimmed > g.Published || head.Rewound > max(g.Published, g.Claim) {
		return g.Published
	}
	heads, barrier := map[piece.Position]int64{}, piece.Position(t.Revision)+1
	for _, r := range lacking {
		if heads[r.confirmation.Plain] = r.Head; r.Claim > g.Claim {
			barrier = min(barrier, r.Claim)
		}
	}
	kept := g.Published
	for _, load := range t.log.Committed[committedBy(t.log.Committed, int64(kept)):] {
		at := load.Positions.Last
		mayBeDropped := load.Judged < head.Gate.LastAsked && !hasHadVersion(h, head.Gate.LastAsked) // with its files
		if at > barrier || mayBeDropped || !hasHadVersion(h, load.Judged) && heads[at] != h.headRevision {
			break
		}
		kept = at
	}
	return kept
}

// hasHadVersion reports whether a restored table surely had a version. Those that have been written since the restore are far above all from before.
func hasHadVersion(h History, version int64) bool {
	covers := func(known int64) bool { return version <= known && known < version+core.RevisionJump/2 }
	return covers(h.Version) || slices.ContainsFunc(h.Grants, func(g Grant) bool { return covers(g.Written) })
}

// CheckNotRewound gives ErrChanged for an open load whose files were compared with a history that has since been given up.
func (h LogHead) CheckNotRewound(open Load) error {
	if h.Rewound != 0 && open.Pending != nil && open.Pending.CheckedAt <= h.Rewound {
		return fmt.Errorf("the ledger or the site's log was restored while %s ran, so its table has %w", open.ID, core.ErrChanged)
	}
	return nil
}

// debtsTo gives a debt for each loader whose confirmed loads a table may lack.
func (t *LogTxn) debtsTo(table restoredTable, receipts []receipt) (debts []Debt, _ error) {
	byLoader, room, replaced := map[string][]OwedPart{}, mostOwedAtOnce, map[string]bool{}
	for _, r := range slices.Backward(receipts) {
		if !table.mayLack(r.confirmation, r.Files.partitions()) {
			continue
		}
		r.Files = r.Files.without(func(part OwedPart) bool { return replaced[part.Partition] })
		for _, part := range r.Files.Parts {
			replaced[part.Partition], room = part.Replaces, room-1-len(part.Files)
		}
		if room < 0 {
			r.Files = unknownIn(r.Files.partitions())
		}
		byLoader[r.Files.Loader] = append(byLoader[r.Files.Loader], r.Files.Parts...)
	}
	sum, err := t.readReceiptSum()
	maps.DeleteFunc(sum, func(name string, c confirmation) bool { return !table.mayLack(c, []string{name}) })
	if len(sum) > 0 {
		byLoader[""] = append(byLoader[""], unknownIn(slices.Collect(maps.Keys(sum))).Parts...)
	}
	for _, loader := range slices.Sorted(maps.Keys(byLoader)) {
		debts = append(debts, Debt{Loader: loader, Parts: byPartition(byLoader[loader])})
	}
	return debts, err
}

// byPartition makes one part of the named files that are owed to a partition with the same flags. A digest must stay apart.
func byPartition(parts []OwedPart) (joined []OwedPart) {
	type kind struct {
		partition        string
		appends, unknown bool
	}
	places := map[kind]int{}
	for _, part := range parts {
		of := kind{part.Partition, part.Appends, part.Unknown}
		i, found := places[of]
		if part.Unlisted > 0 || !found {
			if joined = append(joined, part); part.Unlisted == 0 {
				places[of] = len(joined) - 1
			}
			continue
		}
		all := &joined[i]
		all.Files, all.Paths, all.Versions = append(all.Files, part.Files...), all.Paths+part.Paths, all.Versions+part.Versions
	}
	return joined
}

// oweLacking records some debts, less the files that the table has. Those also pay what an earlier restore has left owed.
func (t *LogTxn) oweLacking(debts []Debt) error {
	a, err := t.readAccount()
	if err != nil {
		return err
	}
	earlier := slices.Collect(maps.Values(a.debts))
	if len(debts)+len(earlier) == 0 {
		return nil
	}
	had := a.inventoryIn(slices.Concat(debts, earlier))
	pay := func(part OwedPart) OwedPart {
		if strings.HasPrefix(part.Why, lostByRestore) {
			part.Files = Except(part.Files, func(f OwedFile) bool { return had[f.Version] > 0 })
		}
		return part
	}
	a.reduce(func(d Debt) Debt { return d.each(pay) })
	for _, d := range debts {
		a.record(d.each(func(part OwedPart) OwedPart {
			if part.Why = lostByRestore; part.Replaces {
				part.Why += " with --replace"
			} else if part.Appends {
				part.Why += " with --append"
			}
			return pay(part)
		}))
	}
	a.save()
	return nil
}
