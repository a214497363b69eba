package tabledb

// This file stores debts (debt.go) in a site's log.
//
// An open command's debt is under owed/TABLE/run/, for as long as the command has an open load. It is written with that load,
// and jobs wait for the load. When one of those loads is given up, the debt is copied into its loader's, under owed/TABLE/by/.
// A failure writes the table's head, so that no payment misses it. A payment guards only the pages that it changes, so many go side by side.

import (
	"cmp"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"braid/internal/base/partition"
	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

func runKey(table string, run piece.Owner) string { return owedPrefix + table + "/run/" + string(run) }

func loadersPrefix(table string) string { return owedPrefix + table + "/by/" }

// endedKey is the proof that a command has ended. Those of a table sort by age.
func endedKey(table string, run piece.Owner) string { return endedPrefix + table + "/" + string(run) }

// knownKey says how much a command had told when its debt was last deleted. It lies among those proofs, and is deleted with them.
func knownKey(table string, run piece.Owner) string { return endedKey(table, run) + "/known" }

// run is the command of an open load. A load that was not announced is one by itself.
func (l Load) run() piece.Owner { return cmp.Or(l.Announcement, l.ID) }

// An openRun is a command's debt and its open loads, as one transaction has read them.
type openRun struct {
	Debt
	t  *LogTxn
	id piece.Owner
	// loads leaves out heals, which add no rows.
	loads []Load
	// written is the revision of its record, or 0 if it has none.
	written int64
	// ended is set by readCommand, if the command has left the proof of that.
	ended bool
}

// readRun guards nothing, or loaders that run side by side would undo each other's writes.
func (t *LogTxn) readRun(id piece.Owner) (*openRun, error) {
	kvs, err := t.Peek(runKey(t.log.Id, id), knownKey(t.log.Id, id))
	if err != nil {
		return nil, err
	}
	r := &openRun{t: t, id: id}
	return r, r.fill(kvs[0], kvs[1])
}

// readCommand is readRun for a command's own notice. It guards the proofs of how far that has come.
func (t *LogTxn) readCommand(id piece.Owner) (*openRun, error) {
	keys := []string{runKey(t.log.Id, id), knownKey(t.log.Id, id), endedKey(t.log.Id, id)}
	kvs, err := t.Peek(keys...)
	if err != nil {
		return nil, err
	}
	t.Guard(keys[1], kvs[1].GetModRevision())
	t.Guard(keys[2], kvs[2].GetModRevision())
	r := &openRun{t: t, id: id, ended: kvs[2] != nil}
	return r, r.fill(kvs[0], kvs[1])
}

// fill takes the records under the command's runKey and knownKey, either of which may be nil.
func (r *openRun) fill(debt, known *mvccpb.KeyValue) (err error) {
	for i := range r.t.log.open {
		if open := &r.t.log.open[i]; open.run() == r.id && !open.Healed {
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

// narrowOthers pays the site's other open commands that a payment concerns: its own loader's in its partitions, and any that owes one of its files.
// The rest are mostly running, and a write to their records would lose its swap or make them lose theirs.
// It also notes whether the payment is intact.
func (t *LogTxn) narrowOthers(paid *payment) (runs []*openRun, err error) {
	p, err := t.publication()
	if err != nil {
		return nil, err
	}
	paid.intact = p.revised <= paid.seen.version
	h := t.log
	var own, foreign []piece.Owner
	seen, overlaps := map[piece.Owner]bool{paid.Announcement: true}, overlapsAny(Brief(slices.Clone(paid.partitions)))
	for i := range h.open {
		open := &h.open[i]
		if open.LoaderName != paid.LoaderName && !paid.mayPayAny(open.OwedMarks) {
			continue
		}
		if !open.Listed || seen[open.run()] || !slices.ContainsFunc(open.Partitions, func(p Partition) bool { return overlaps(p.Name) }) {
			continue
		}
		if seen[open.run()] = true; open.LoaderName == paid.LoaderName {
			own = append(own, open.run())
		} else {
			foreign = append(foreign, open.run())
		}
	}
	if foreign, err = paid.reducesAmong(t, foreign); err != nil {
		return nil, err
	}
	for _, id := range append(own, foreign...) {
		r, err := t.readRun(id)
		if err != nil {
			return nil, err
		}
		r.narrow(paid.pay(r.Debt))
		runs = append(runs, r)
	}
	return runs, nil
}

// reducesAmong lists those of some open commands whose debts the payment makes smaller.
func (p payment) reducesAmong(t *LogTxn, runs []piece.Owner) (reduced []piece.Owner, _ error) {
	for some := range slices.Chunk(runs, kv.RecordsPerRead) {
		keys := make([]string, len(some))
		for i, id := range some {
			keys[i] = runKey(t.log.Id, id)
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

func (r *openRun) guard() { r.t.Guard(runKey(r.t.log.Id, r.id), r.written) }

// save writes the debt or, if the command has no open load left, only how much it had told.
func (r *openRun) save() {
	if r.guard(); len(r.loads) > 0 {
		r.t.Put(runKey(r.t.log.Id, r.id), r.Debt)
		return
	}
	r.t.Delete(runKey(r.t.log.Id, r.id))
	r.t.Put(knownKey(r.t.log.Id, r.id), r.Known)
}

// lose notes that one of its loads is no longer open.
func (r *openRun) lose(id piece.Owner) {
	r.loads = Except(r.loads, func(l Load) bool { return l.ID == id })
}

// end makes every later notice of the command count for nothing. Any real load stays open.
func (r *openRun) end() {
	r.t.erase(r.t.log, r.id)
	r.t.Put(endedKey(r.t.log.Id, r.id), true)
	r.t.Delete(runKey(r.t.log.Id, r.id))
	r.t.Delete(knownKey(r.t.log.Id, r.id))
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
			r.t.erase(r.t.log, load.ID)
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
