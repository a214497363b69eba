package tabledb

// This file stores debts (debt.go), and keeps a table's head in step with them.
//
// An open command's debt is under owed/TABLE/run/, for as long as the command has an open load. It is written with that load,
// and jobs wait for the load. When one of those loads is given up, the debt is copied into its loader's, under owed/TABLE/by/.
// Jobs and seals read neither record. They read the site's FailedLoad in the head, which every write of a loader's debt rewrites.

import (
	"cmp"
	"context"
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/partition"
	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

// mostLoaders bounds a site's records of a table. The debts of any more loaders are kept as those of one without a name.
const mostLoaders = 1024

func runKey(table string, run piece.Owner) string { return owedPrefix + table + "/run/" + string(run) }

func loadersPrefix(table string) string { return owedPrefix + table + "/by/" }

// knownKey says how much a command had told when its debt was last deleted. It lies among the proofs of loads that are gone, and is deleted with them.
func knownKey(run piece.Owner) string { return GonePrefix + string(run) + "/known" }

// run is the command of an open load. A load that was not announced is one by itself.
func (l Load) run() piece.Owner { return cmp.Or(l.Announcement, l.ID) }

// An openRun is a command's debt and its open loads, as one transaction has read them.
type openRun struct {
	Debt
	t  *Txn
	h  History
	id piece.Owner
	// loads leaves out heals, which add no rows.
	loads []Load
	// written is the revision of its record, or 0 if it has none.
	written int64
	// ended is set by Batch.readRuns, if the command has left the proof of that.
	ended bool
}

// readRun guards nothing, or loaders that run side by side would undo each other's writes.
func readRun(t *Txn, h History, id piece.Owner) (*openRun, error) {
	kvs, err := t.Peek(runKey(h.Id, id), knownKey(id))
	if err != nil {
		return nil, err
	}
	r := &openRun{t: t, h: h, id: id}
	return r, r.fill(kvs[0], kvs[1])
}

// fill takes the records under the command's runKey and knownKey, either of which may be nil.
func (r *openRun) fill(debt, known *mvccpb.KeyValue) (err error) {
	for i := range r.h.open {
		if open := &r.h.open[i]; open.run() == r.id && !open.Healed {
			r.loads = append(r.loads, *open)
		}
	}
	if debt != nil {
		r.written, err = debt.ModRevision, kv.Decode(debt.Value, &r.Debt)
	} else if known != nil {
		err = kv.Decode(known.Value, &r.Known)
	}
	r.Debt = r.notedAt(r.written)
	return err
}

// othersIn reads the site's other open commands that a payment concerns: its own loader's in its partitions, and any that owes one of its files.
// The rest are mostly running, and a write to their records would lose its swap or make them lose theirs.
func othersIn(t *Txn, h History, site piece.Site, paid payment) (runs []*openRun, err error) {
	var own, foreign []piece.Owner
	seen, overlaps := map[piece.Owner]bool{paid.Announcement: true}, overlapsAny(Brief(slices.Clone(paid.partitions)))
	for i := range h.open {
		open := &h.open[i]
		if open.Site != site || !open.Listed || seen[open.run()] || !slices.ContainsFunc(open.Partitions, func(p Partition) bool { return overlaps(p.Name) }) {
			continue
		}
		if seen[open.run()] = true; open.LoaderName == paid.LoaderName {
			own = append(own, open.run())
		} else {
			foreign = append(foreign, open.run())
		}
	}
	if foreign, err = paid.reducesAmong(t, h, foreign); err != nil {
		return nil, err
	}
	for _, id := range append(own, foreign...) {
		r, err := readRun(t, h, id)
		if err != nil {
			return nil, err
		}
		runs = append(runs, r)
	}
	return runs, nil
}

// reducesAmong lists those of some open commands whose debts the payment makes smaller.
func (p payment) reducesAmong(t *Txn, h History, runs []piece.Owner) (reduced []piece.Owner, _ error) {
	for some := range slices.Chunk(runs, kv.RecordsPerRead) {
		keys := make([]string, len(some))
		for i, id := range some {
			keys[i] = runKey(h.Id, id)
		}
		kvs, err := t.Peek(keys...)
		if err != nil {
			return nil, err
		}
		for i, stored := range kvs {
			var d Debt
			if stored == nil {
				continue
			} else if err := kv.Decode(stored.Value, &d); err != nil {
				return nil, err
			}
			if d = d.notedAt(stored.ModRevision); p.pay(d).size() < d.size() {
				reduced = append(reduced, some[i])
			}
		}
	}
	return reduced, nil
}

// notedAt dates the parts that have no date yet.
func (d Debt) notedAt(version int64) Debt {
	return d.each(func(part OwedPart) OwedPart {
		part.Noted = cmp.Or(part.Noted, version)
		return part
	})
}

func (r *openRun) guard() { r.t.Guard(runKey(r.h.Id, r.id), r.written) }

// save writes the debt or, if the command has no open load left, only how much it had told.
func (r *openRun) save() {
	if r.guard(); len(r.loads) > 0 {
		r.t.Put(runKey(r.h.Id, r.id), r.Debt)
		return
	}
	r.t.Delete(runKey(r.h.Id, r.id))
	r.t.Put(knownKey(r.id), r.Known)
}

// lose notes that one of its loads is no longer open.
func (r *openRun) lose(id piece.Owner) {
	r.loads = Except(r.loads, func(l Load) bool { return l.ID == id })
}

// end makes every later notice of the command count for nothing. Any real load stays open.
func (r *openRun) end() {
	r.t.Bury(r.h, r.id)
	r.t.Delete(runKey(r.h.Id, r.id))
	r.t.Delete(knownKey(r.id))
}

// narrow leaves the command a smaller debt, and leaves its loads only the partitions of that. Its announcement ends with the last
// of them. A real load stays open, since its loader may only be slow, and can still commit.
func (r *openRun) narrow(left Debt) {
	changed, owed := left.size() < r.size(), overlapsAny(Brief(left.partitions()))
	for _, load := range r.loads {
		narrower := load.Only(func(p Partition) bool { return owed(p.Name) })
		if !load.Listed || len(narrower.Partitions) == len(load.Partitions) {
			continue
		}
		if changed = true; load.Announces && len(narrower.Partitions) == 0 {
			r.t.erase(r.h, load.ID)
			r.lose(load.ID)
		} else {
			r.t.Guard(load.key, load.written)
			r.t.Put(load.key, narrower)
		}
	}
	if r.Debt = left; changed {
		r.save()
	}
}

// overlapsAny gives the test of whether a partition has an Overlap with one of some others.
func overlapsAny(names []string) func(name string) bool {
	var all []partition.Partition
	for _, name := range names {
		all = append(all, partition.Guess(name))
	}
	return func(name string) bool { return slices.ContainsFunc(all, partition.Guess(name).Overlaps) }
}

// An account has the debts of one site's loaders to one table, as one transaction changes them.
type account struct {
	t    *Txn
	h    History
	site piece.Site
	// debts, changed and written are by the loader's name. The last has the revision of its record.
	debts   map[string]Debt
	changed map[string]bool
	written map[string]int64
	// since is the Since of the site's FailedLoad.
	since int64
}

func (a *account) key(loader string) string {
	name := piece.Name(loader)
	return a.prefix() + hex.EncodeToString(name[:])
}

func (a *account) prefix() string { return loadersPrefix(a.h.Id) + string(a.site) + "/" }

// readAccount needs no guard but the head's. It leaves out what a seal, an expiry or a drop has taken from the site's FailedLoad, so
// that none of that comes back with a later failure.
func readAccount(t *Txn, h History, site piece.Site) (*account, error) {
	a := &account{t: t, h: h, site: site, debts: map[string]Debt{}, changed: map[string]bool{}, written: map[string]int64{}}
	kvs, err := t.List(a.prefix())
	if err != nil || len(kvs) == 0 {
		return a, err
	}
	now, entry := h.Latest(), FailedLoad{}
	for _, s := range now.unsettled() {
		if s.sumsUp(site) {
			entry, a.since = s, s.Since
		}
	}
	for _, stored := range kvs {
		var d Debt
		if err := kv.Decode(stored.Value, &d); err != nil {
			return nil, err
		}
		a.debts[d.Loader], a.written[d.Loader] = d, stored.ModRevision
	}
	isSettled, isNamed := now.settles(entry), anySelects(entry.Partitions)
	a.strike(func(_ string, part OwedPart) bool { return isSettled(part.Partition) || !isNamed(part.Partition) })
	return a, nil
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

// add records a command's debt as a failure, less the files that the table has gained meanwhile.
func (a *account) add(run piece.Owner, d Debt) error {
	now, checked := a.h.Latest(), a.h.Version
	for _, part := range d.Parts {
		if len(part.Files) > 0 { // a load pays for nothing else
			checked = min(checked, part.Checked)
		}
	}
	owed := Brief(d.partitions())
	gained, err := InventoryOf(a.t.Ctx, a.t.Ledger, Except(recentLoads(now, checked), func(l Load) bool { return l.FirstVersion() <= checked }), a.site, overlapsAny(owed))
	if err != nil {
		return kv.Unanswered{Err: err}
	}
	a.strikeRun(run)
	isSettled := now.settles(FailedLoad{Site: a.site, Since: a.h.Version + 1})
	if d = gained.pay(d).without(func(part OwedPart) bool { return isSettled(part.Partition) }); len(d.Parts) == 0 {
		return nil
	}
	if _, known := a.debts[d.Loader]; !known && len(a.debts) >= mostLoaders {
		d.Loader = ""
	}
	a.since, a.changed[d.Loader] = a.h.Version+1, true
	a.debts[d.Loader] = Debt{Loader: d.Loader, Parts: a.debts[d.Loader].Parts}.plus(d.notedAt(a.since))
	return nil
}

// save writes the debts that have changed, and gives the head that must be written with them if any has.
func (a *account) save() (_ Head, changed bool) {
	if len(a.changed) == 0 {
		return a.h.Head, false
	}
	for _, loader := range slices.Sorted(maps.Keys(a.changed)) {
		if d := a.debts[loader]; len(d.Parts) > 0 {
			a.t.Put(a.key(loader), d)
		} else {
			a.t.Delete(a.key(loader))
		}
	}
	a.t.Guard(VersionPrefix+a.h.Id, a.h.Version)
	if a.since > a.h.Version { // add has recorded a failure
		a.t.Put(FailedKey(a.h.Id), true)
	}
	h := a.h.Head
	h.FailedLoads = Except(h.FailedLoads, func(s FailedLoad) bool { return s.sumsUp(a.site) })
	if entry := failedLoadOf(a.site, a.since, a.debts); len(entry.Partitions) > 0 {
		h.FailedLoads = append(h.FailedLoads, entry)
	}
	return h, true
}

// InventoryOf reads the files that a site has loaded or inherited in some partitions. A list that cannot be had proves nothing, and is passed over.
func InventoryOf(ctx context.Context, l *Ledger, loads []Load, site piece.Site, matters func(partition string) bool) (inventory, error) {
	loads = Except(loads, func(load Load) bool {
		return !load.knownAt(site) || load.IsAttached() || !slices.ContainsFunc(load.Partitions, func(p Partition) bool { return matters(p.Name) })
	})
	lists, err := InParallel(ctx, loads, func(ctx context.Context, load Load) ([]Source, error) {
		sources, _ := l.Sources(ctx, load)
		return sources, ctx.Err()
	})
	all := inventory{}
	for i, sources := range lists {
		all.add(sources, loads[i].FirstVersion())
	}
	return all, err
}

// payByCommit takes the files of a load that is being committed out of its site's debts, and empties its own command's.
// A command's last load ends it, so that its notice of success need write nothing. If that changes the head, the caller must write it.
func payByCommit(t *Txn, h History, open Load, sources []Source, isLast bool) (_ Head, changed bool, err error) {
	r, err := readRun(t, h, open.run())
	if err != nil {
		return h.Head, false, err
	}
	r.Debt = Debt{Loader: open.LoaderName, Known: byOffer}
	switch r.lose(open.ID); {
	case isLast && len(r.loads) == 1 && r.loads[0].Announces && r.loads[0].Site == open.Site:
		r.end()
	case open.Announcement != "":
		r.save()
	default:
		t.Delete(runKey(h.Id, r.id))
	}
	if !h.hasDebts(open.Site) {
		return h.Head, false, nil
	}
	a, err := readAccount(t, h, open.Site)
	if err != nil {
		return h.Head, false, err
	}
	brought := inventory{}
	brought.add(sources, h.Version+1)
	a.strikeRun(r.id)
	a.reduce(brought.pay)
	next, changed := a.save()
	return next, changed, nil
}

// payByAttaching takes out what a site failed to load from a folder that it attaches, as a refused Delta or Iceberg table is.
// The caller must write the head.
func payByAttaching(t *Txn, h History, at Attachment) (Head, error) {
	if !h.hasDebts(at.Site) {
		return h.Head, nil
	}
	a, err := readAccount(t, h, at.Site)
	if err != nil {
		return h.Head, err
	}
	a.strike(func(_ string, part OwedPart) bool { return at.holds(part.Folder + "/") })
	next, _ := a.save()
	return next, nil
}

func (a Attachment) holds(path string) bool {
	return strings.HasPrefix(path, strings.TrimSuffix(a.Location, "/")+"/")
}

// deleteDebts goes with the drop of a table's FailedLoads.
func deleteDebts(t *Txn, table string) { t.Delete(loadersPrefix(table), clientv3.WithPrefix()) }
