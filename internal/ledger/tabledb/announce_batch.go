package tabledb

// This file records the notices of commands that have not succeeded. A site that was cut off may bring thousands, and jobs
// wait for them all, so any number go in one write.

import (
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

// successesAtOnce is how many of a batch's successes are recorded side by side. Few need a write, since a commit ends its command.
const successesAtOnce = 32

// A Batch is some notices, at least one, of one table and one site.
type Batch []Notice

// Record does what Announce would do for each notice. It gives ErrTooLarge if their debts do not fit in one write.
func (b Batch) Record(ctx context.Context, l *Ledger) error {
	_, err := b.record(ctx, l)
	return err
}

// record also gives the balance of the first notice.
func (b Batch) record(ctx context.Context, l *Ledger) (left Balance, _ error) {
	regions, err := nearbyRegions(ctx, l, TableID(b[0].Table))
	if err != nil {
		return left, err
	}
	var owing Batch
	var succeeding errgroup.Group
	succeeding.SetLimit(successesAtOnce)
	for i, n := range b.latest() {
		if n.Found = withoutRestrictedNames(regions, n.Found); n.Stage != Loaded {
			owing = append(owing, n)
			continue
		}
		succeeding.Go(func() error {
			balance, err := n.succeed(ctx, l)
			if i == 0 {
				left = balance
			}
			return err
		})
	}
	if err := succeeding.Wait(); err != nil || len(owing) == 0 && !b.isDelayed() {
		return left, err
	}
	debts, err := owing.debts(ctx, l)
	if err != nil {
		return left, err
	}
	return left, l.update(ctx, func(t *Txn) error {
		if err := owing.recordDebts(t, debts); err != nil {
			return err
		}
		return b.noteDelay(t)
	})
}

// latest has the last stage of each command, after which its earlier ones would count for nothing.
func (b Batch) latest() (latest Batch) {
	places := map[piece.Owner]int{}
	for _, n := range b {
		if i, known := places[n.Announcement]; !known {
			places[n.Announcement], latest = len(latest), append(latest, n)
		} else if n.Stage > latest[i].Stage {
			latest[i] = n
		}
	}
	return latest
}

// debts compares each notice with the table.
func (b Batch) debts(ctx context.Context, l *Ledger) ([]Debt, error) {
	if len(b) == 0 {
		return nil, nil
	}
	if err := b.interruptLoads(ctx, l); err != nil {
		return nil, err
	}
	h, err := view(ctx, l.Local(), func(t *Txn) (History, error) { return t.PeekHistory(TableID(b[0].Table)) })
	table, debts := h.Latest(), make([]Debt, len(b))
	for i := 0; i < len(b) && err == nil; i++ {
		debts[i], err = b[i].debt(ctx, l, table)
	}
	return debts, err
}

// interruptLoads ends the loads that failed commands have left open, as one does if a node dies at the wrong moment.
func (b Batch) interruptLoads(ctx context.Context, l *Ledger) error {
	failed := map[piece.Owner]bool{}
	for _, n := range b {
		if n.Stage == GaveUp {
			failed[n.Announcement] = true
		}
	}
	if len(failed) == 0 {
		return nil
	}
	h, err := view(ctx, l, func(t *Txn) (History, error) { return t.PeekHistory(TableID(b[0].Table)) })
	for _, open := range h.open {
		if err == nil && failed[open.Announcement] && !open.Announces && open.Site == b[0].Loader.Site() {
			err = l.InterruptLoad(ctx, open.ID)
		}
	}
	return err
}

// recordDebts takes one notice of each command, with its debt.
func (b Batch) recordDebts(t *Txn, debts []Debt) error {
	if len(b) == 0 {
		return nil
	}
	runs, err := b.readRuns(t)
	if err != nil || !slices.ContainsFunc(runs, func(r *openRun) bool { return !r.ended }) {
		return err
	}
	h, site := runs[0].h, b[0].Loader.Site()
	if err := admitDebt(t, site); err != nil {
		return err
	}
	var announced []string
	var failures []failure
	for i, r := range runs {
		switch {
		case r.ended:
		case b[i].Stage == GaveUp:
			failures = append(failures, failure{r, debts[i]})
		case debts[i].Known > r.Known:
			r.announce(b[i], debts[i])
			announced = append(announced, loadKey(h.Id, r.id), knownKey(r.id))
		}
	}
	if len(announced) > 0 {
		err = b[0].admitAnnounced(t, h, announced)
	}
	if err == nil && len(failures) > 0 {
		err = b[0].fail(failures, payNothing)
	}
	t.Writes = withLastPuts(t.Writes)
	return err
}

// withLastPuts leaves out each put of a key that is put again, since etcd takes only one.
func withLastPuts(writes []clientv3.Op) (kept []clientv3.Op) {
	put := map[string]bool{}
	for _, write := range slices.Backward(writes) {
		if key := string(write.KeyBytes()); !write.IsPut() || !put[key] {
			kept, put[key] = append(kept, write), put[key] || write.IsPut()
		}
	}
	slices.Reverse(kept)
	return kept
}

// readRuns reads each notice's command. It guards only the proofs that they have ended.
func (b Batch) readRuns(t *Txn) (runs []*openRun, _ error) {
	h, err := t.PeekHistory(TableID(b[0].Table))
	if err != nil {
		return nil, err
	}
	for some := range slices.Chunk(b, kv.RecordsPerRead) {
		var keys []string
		for _, n := range some {
			if open, found := h.Load(n.Announcement); found && (!open.Announces || open.Site != n.Loader.Site()) {
				return nil, fmt.Errorf("%w: %s is the id of another load; ask AnnounceLoad for a new one", core.ErrInvalid, open.ID)
			}
			keys = append(keys, GonePrefix+string(n.Announcement), runKey(h.Id, n.Announcement), knownKey(n.Announcement))
		}
		kvs, err := t.Peek(keys...)
		if err != nil {
			return nil, err
		}
		for i, n := range some {
			r := &openRun{t: t, h: h, id: n.Announcement, ended: kvs[3*i] != nil}
			if err := r.fill(kvs[3*i+1], kvs[3*i+2]); err != nil {
				return nil, err
			}
			t.Guard(keys[3*i], kvs[3*i].GetModRevision())
			runs = append(runs, r)
		}
	}
	return runs, nil
}

// announce opens the command's announcement, or narrows it. The write must also have admitAnnounced.
func (r *openRun) announce(n Notice, debt Debt) {
	load := Load{ID: r.id, Site: n.Loader.Site(), Loader: n.Loader, Began: time.Now().UTC(), Run: n.Run, Announces: true, Listed: true}
	load.Files = piece.Name(load.ID) // no other load brings those
	for _, name := range Brief(debt.partitions()) {
		load.Partitions = AddPartition(load.Partitions, Partition{Name: name})
	}
	r.Debt, r.loads = debt, append(r.loads, load)
	r.save()
	r.t.Put(loadKey(r.h.Id, load.ID), load)
}

// admitAnnounced completes a write of announcements, which depend on some keys, for the notice's site and table.
func (n Notice) admitAnnounced(t *Txn, h History, keys []string) error {
	site := n.Loader.Site()
	if err := t.refuseIfRemoved(site); err != nil { // only that site's lead would ever give them up
		return err
	}
	if h.Name == "" {
		h.Name = n.Table
		t.Put(TablePrefix+h.Id, h.Head)
	}
	t.Put(h.begunKey(site), true)
	return t.commute(h, append(keys, h.sealedKey(site))...)
}

// A failure is a command that has given up, and what its last notice owes.
type failure struct {
	*openRun
	debt Debt
}

// fail ends some commands of the notice's site and table, and leaves their loaders the debts. If BeginLoad has already said what one is,
// that stands. The site's earlier debts are paid first.
func (n Notice) fail(failures []failure, pay func(Debt) Debt) error {
	t, h := failures[0].t, failures[0].h
	t.Guard(VersionPrefix+h.Id, h.Version)
	if t.Commutes = false; h.Name == "" {
		h.Name = n.Table
	}
	a, err := readAccount(t, h, n.Loader.Site())
	if err != nil {
		return err
	}
	a.reduce(pay)
	for _, f := range failures {
		if f.debt.Known >= f.Known {
			err = a.add(f.id, f.debt)
		} else if len(f.Parts) > 0 {
			err = a.add(f.id, f.Debt)
		}
		if err != nil {
			return err
		}
		if f.id != "" {
			f.end()
		}
	}
	next, _ := a.save()
	t.extend(next)
	return nil
}
