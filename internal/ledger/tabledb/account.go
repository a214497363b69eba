package tabledb

// This file keeps the debts of a site's failed commands, by loader. debt_pages.go stores them.

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

// mostLoaders bounds a site's records of a table. The debts of any more loaders are kept as those of one without a name.
const mostLoaders = 1024

// An account has the debts of one site's loaders to one table, as one transaction changes them.
type account struct {
	t *LogTxn
	// h is the site's view.
	h    History
	site piece.Site
	// debts, changed and stored are by the loader's name.
	debts   map[string]Debt
	changed map[string]bool
	stored  map[string]debtPages
	// failed says that add has recorded a failure, and endsReliance that oweIfDropped has.
	failed, endsReliance bool
}

// readAccount needs no guard but the head's.
func (t *LogTxn) readAccount() (*account, error) {
	h, err := t.siteView()
	a := &account{t: t, h: h, site: t.errand.Site(), debts: map[string]Debt{}, changed: map[string]bool{}, stored: map[string]debtPages{}}
	if err != nil || !t.log.Log.mayOwe() {
		return a, err
	}
	m := t.errand.mirrorOf(h.Id)
	if err := m.latch.Lock(t.Ctx); err != nil {
		return nil, err
	}
	defer m.latch.Unlock()
	if _, err := m.debts.Sync(t.CoreTxn); err != nil {
		return nil, err
	}
	for _, r := range m.debts.Records {
		if a.stored[r.Value.Loader] == nil {
			a.stored[r.Value.Loader] = debtPages{}
		}
		a.stored[r.Value.Loader][r.Value.number] = r.Value
	}
	for loader, pages := range a.stored {
		a.debts[loader] = pages.joined()
	}
	a.strikeSettled()
	return a, a.oweIfDropped()
}

// strikeSettled leaves out what a seal, an expiry or the table's drop has ended. It also leaves out what the site
// failed to load from a folder that it has attached since, as a refused Delta or Iceberg table is.
func (a *account) strikeSettled() {
	now := a.h.Latest()
	settles := a.settling(now, a.since())
	at, attached := now.Attachment(a.site)
	a.strike(func(_ string, part OwedPart) bool {
		return settles(part) || 0 < part.Failed && part.Failed <= a.h.DroppedAt || attached && part.Failed <= at.Since && at.holds(part.Folder+"/")
	})
}

// settling gives the test of whether a seal or an expiry has ended a part of a debt.
func (a *account) settling(now Table, since int64) func(OwedPart) bool {
	tests, settled := map[string]func(string) bool{}, map[[2]string]bool{}
	return func(part OwedPart) bool {
		if tests[part.Why] == nil {
			tests[part.Why] = now.settles(FailedLoad{Site: a.site, Since: since, Owing: []Owing{{Why: part.Why}}})
		}
		key := [2]string{part.Partition, part.Why}
		is, known := settled[key]
		if !known {
			is = tests[part.Why](part.Partition)
			settled[key] = is
		}
		return is
	}
}

// since is the table's first version after the newest failure.
func (a *account) since() (version int64) {
	for _, d := range a.debts {
		for _, part := range d.Parts {
			version = max(version, part.Failed)
		}
	}
	return version
}

// summary has no partitions if nothing is owed.
func (a *account) summary() FailedLoad {
	return failedLoadOf(a.site, a.since(), a.debts, a.t.errand.mirrorOf(a.h.Id).briefOwed)
}

// briefOwed is Brief for the partitions of the site's debts. Every read of the tail asks for it, and they seldom differ from the last read's.
func (m *tailMirror) briefOwed(partitions []string) []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !slices.Equal(partitions, m.owed) {
		m.owed, m.owedInBrief = partitions, Brief(partitions)
	}
	return slices.Clone(m.owedInBrief)
}

// table is the site's view, with the debts as they are now in the place of the published ones.
func (a *account) table() Table {
	now := a.h.Latest()
	now.FailedLoads = Except(now.FailedLoads, func(s FailedLoad) bool { return s.sumsUp(a.site) })
	if own := a.summary(); len(own.Partitions) > 0 {
		now.FailedLoads = append(now.FailedLoads, own)
	}
	return now
}

// reduce applies a payment to every debt.
func (a *account) reduce(pay func(Debt) Debt) {
	for loader, d := range a.debts {
		if left := pay(d); left.size() < d.size() {
			a.debts[loader], a.changed[loader] = left, true
		}
	}
}

func (a *account) strike(goes func(loader string, part OwedPart) bool) {
	a.reduce(func(d Debt) Debt { return d.without(func(part OwedPart) bool { return goes(d.Loader, part) }) })
}

// strikeRun takes out what a command has left before, since it has said more or has loaded its files.
func (a *account) strikeRun(run piece.Owner) {
	a.strike(func(_ string, part OwedPart) bool { return part.Run == run && run != "" })
}

// InventoryOf reads the files that a site has loaded or inherited in some partitions. A list that cannot be had proves nothing, and is passed over.
func InventoryOf(ctx context.Context, l *Ledger, loads []Load, site piece.Site, matters func(partition string) bool) (inventory, error) {
	return Offer{}.inventoryOf(ctx, l, loads, site, matters)
}

// inventoryOf has, of merged loads, only the files that the offer's sieve keeps.
func (o Offer) inventoryOf(ctx context.Context, l *Ledger, loads []Load, site piece.Site, matters func(partition string) bool) (inventory, error) {
	loads = Except(loads, func(load Load) bool {
		return o.sieve.passesOver(l, &load) || !load.knownAt(site) || load.IsAttached() || !slices.ContainsFunc(load.Partitions, func(p Partition) bool { return matters(p.Name) })
	})
	sourceReader{l}.readShort(ctx, loads)
	lists, err := InParallel(ctx, loads, func(ctx context.Context, load Load) ([]Source, error) {
		sources, _ := o.sieve.sourcesOf(ctx, l, load, false)
		return sources, ctx.Err()
	})
	all := inventory{}
	for i, sources := range lists {
		all.add(sources, loads[i].FirstVersion())
	}
	return all, err
}

func (a Attachment) holds(path string) bool {
	return strings.HasPrefix(path, strings.TrimSuffix(a.Location, "/")+"/")
}

// add records a command's debt as a failure, less the files that the table has gained meanwhile. The change must guard all.
func (a *account) add(run piece.Owner, d Debt) error {
	now, checked := a.h.Latest(), int64(math.MaxInt64)
	for _, part := range d.Parts {
		if len(part.Files) > 0 { // a load pays for nothing else
			checked = min(checked, part.Checked)
		}
	}
	owed := Brief(d.partitions())
	payers := sourceReader{a.t.errand.Ledger}.withPaths(a.t.Ctx, d.mayBePaidBy(recentLoads(now, checked), checked), d)
	gained, err := InventoryOf(a.t.Ctx, a.t.errand.Ledger, payers, a.site, overlapsAny(owed))
	if err != nil {
		return kv.Unanswered{Err: err}
	}
	a.strikeRun(run)
	a.record(gained.pay(d))
	return nil
}

// record is add for a debt whose files the table is known to lack.
func (a *account) record(d Debt) {
	if d = d.without(a.settling(a.h.Latest(), a.h.Version+1)); len(d.Parts) == 0 {
		return
	}
	if _, known := a.debts[d.Loader]; !known && len(a.debts) >= mostLoaders {
		d.Loader = ""
	}
	d = d.notedAt(a.t.log.Version + 1).each(func(part OwedPart) OwedPart {
		part.Failed = a.h.Version + 1
		return part
	})
	a.failed, a.changed[d.Loader] = true, true
	a.debts[d.Loader] = Debt{Loader: d.Loader, Parts: a.debts[d.Loader].Parts}.plus(d)
}

// pathMarks has a mark for each of the debt's files, and says whether the path of one is not known.
func (d Debt) pathMarks() (owed map[uint32]bool, lacksPath bool) {
	owed = map[uint32]bool{}
	for _, part := range d.Parts {
		for _, f := range part.Files {
			owed[uint32(f.Path)] = true // as in Load.FileMarks
			lacksPath = lacksPath || f.Path == FoundFile{}.pathIn(part.Partition)
		}
	}
	return owed, lacksPath
}

// mayBePaidBy keeps those of some loads that came after a version, and may have a file at one of the debt's paths. A dark site's
// whole tail comes after every version, and to read all its lists for each failure would have more commands fail.
func (d Debt) mayBePaidBy(loads []Load, version int64) (kept []Load) {
	owed, lacksPath := d.pathMarks()
	for i := range loads {
		load := &loads[i]
		if (lacksPath || len(load.FileMarks) == 0 || slices.ContainsFunc(load.FileMarks, func(mark uint32) bool { return owed[mark] })) && load.FirstVersion() > version {
			kept = append(kept, *load)
		}
	}
	return kept
}

// save writes the debts that have changed, and reports whether any has.
func (a *account) save() bool {
	t := a.t
	for _, loader := range slices.Sorted(maps.Keys(a.changed)) {
		a.stored[loader].save(t, loader, a.debts[loader])
	}
	if head := t.log.Log; a.failed {
		head.HasFailed, head.Failed = true, piece.Position(t.Revision+1)
		if t.GuardAll(); a.endsReliance {
			head = t.endReliance(head)
		}
		t.PutHead(cmp.Or(t.log.Name, a.h.Name), head)
	} else if len(a.changed) > 0 {
		t.GuardHead()
		t.touch(t.log.Head)
	}
	return len(a.changed) > 0
}

// payByCommit takes the files of a load that is being committed out of its site's debts, and empties its own command's. It also writes the receipt.
// A command's last load ends it, so that its notice of success need write nothing.
func (t *LogTxn) payByCommit(open Load, sources []Source, isLast bool) error {
	r, err := t.readRun(open.run())
	if err != nil {
		return err
	}
	t.putReceipt(open, sources)
	r.Debt = Debt{Loader: open.LoaderName, Known: byOffer}
	switch r.lose(open.ID); {
	case isLast && len(r.loads) == 1 && r.loads[0].Announces:
		r.end()
	case open.Announcement != "":
		r.save()
	default:
		t.Delete(runKey(t.log.Id, r.id))
	}
	if !t.log.Log.HasFailed {
		return nil
	}
	a, err := t.readAccount()
	if err != nil {
		return err
	}
	brought := inventory{}
	brought.add(sources, unpublished)
	a.strikeRun(r.id)
	a.reduce(brought.pay)
	a.save()
	return nil
}

// OweUnknown records a debt that only `braid forgo` ends, with words that stand for its files. The empty name stands for all partitions.
func (t *LogTxn) OweUnknown(table string, partitions []string, why string) error {
	t.errand.table = table
	return t.oweUnknown(partitions, why, false)
}

func (t *LogTxn) oweUnknown(partitions []string, why string, doubles bool) error {
	a, err := t.readAccount()
	if err != nil {
		return err
	}
	err = a.addUnknown(partitions, why, doubles)
	a.save()
	return err
}

func (a *account) addUnknown(partitions []string, why string, doubles bool) error {
	return a.add("", unknownIn(partitions).each(func(part OwedPart) OwedPart {
		part.Why, part.Doubles = why, doubles
		return part
	}))
}

func (h LogHead) mayOwe() bool { return h.HasFailed || h.Relied.Version != 0 }
