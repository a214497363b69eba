package ledger

// This file keeps the removal of a site or a node from crossing a write that relies on it, and takes a site out of the tables.
//
// A site is removed by one write, that of its status change. Unless the removal is forced, that write must not cross one that gives
// the site rows. A revert, a move or a listing of attached files first opens a load there, and a site without a grant commits its loads here.
// So each of those writes the site's key under gained/ and guards its status change, and the removal guards that key and demands that no
// load is open and no grant. Whichever comes second is refused. The tables forget the site afterwards, in writes that can be repeated.
//
// Publishing an output guards the status changes of its sites too, and writes that key for one that is draining. The removal demands
// that the key is as it was before the outputs were checked.
//
// The same goes for the nodes on whose word those sites confirmed it, and their own keys under gained/.
//
// For a load, a node needs no such key, since the fence is at the start of its drain. A load that is committed before that is among those whose
// files are read back. One that is committed later has been confirmed without the node's copies.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

// admitOutput is part of the write that publishes an output. It gives ErrChanged if that counts on a site or a node which has been removed.
func (t *txn) admitOutput(out Output, witnesses []piece.Node) error {
	var names, keys []string
	for _, site := range out.Sites {
		names = append(names, string(site))
	}
	for _, node := range slices.Compact(slices.Sorted(slices.Values(witnesses))) {
		names = append(names, string(node))
	}
	for _, name := range names {
		keys = append(keys, core.StatusChangePrefix+name)
	}
	kvs, err := t.Peek(keys...)
	if err != nil {
		return err
	}
	var gone []piece.Site
	for i, stored := range kvs {
		var d core.StatusChange
		if t.Guard(keys[i], stored.GetModRevision()); stored != nil {
			if err := kv.Decode(stored.Value, &d); err != nil {
				return err
			}
		}
		switch {
		case d.Standing == mesh.Draining:
			t.Put(core.GainedPrefix+names[i], true)
		case d.Standing == mesh.Removed && i < len(out.Sites):
			gone = append(gone, out.Sites[i])
		case d.Standing == mesh.Removed:
			return fmt.Errorf("the output counts on a copy on %s, and the cluster's nodes have %w", names[i], core.ErrChanged)
		}
	}
	for _, s := range out.Spread {
		left := slices.DeleteFunc(slices.Clone(s.Sites), func(site piece.Site) bool { return slices.Contains(gone, site) })
		if len(left) < len(s.Sites) && len(left) < min(2, t.Ledger.Sites()) {
			return fmt.Errorf("the output counts on copies at %v, and the cluster's sites have %w", gone, core.ErrChanged)
		}
	}
	return nil
}

// LeavingNodes lists the nodes of a site that are draining or removed. The drain of a whole site does not count.
func (l *Ledger) LeavingNodes(ctx context.Context, site piece.Site) ([]piece.Node, error) {
	return view(ctx, l, func(t *txn) ([]piece.Node, error) { return t.LeavingNodes(site) })
}

// A Stake names the tables in which a site has something to lose.
type Stake struct {
	Rows, Attached, Loading []string
	// Granted are those of which it may confirm loads by itself.
	Granted []string
	// Readers are the jobs that have pinned rows which the site alone has, and no table any more. ReadersInPlace are
	// those whose rows are attached files, which no heir can take.
	Readers, ReadersInPlace []tabledb.JobID
}

// StakeOf includes tables that are being loaded for the first time. It fails if any table cannot be read.
func (l *Ledger) StakeOf(ctx context.Context, site piece.Site) (Stake, error) {
	return view(ctx, l, func(t *txn) (Stake, error) { return t.stakeOf(site) })
}

func (t *txn) stakeOf(site piece.Site) (stake Stake, err error) {
	all, err := t.PeekHistories(kv.PassOverNone)
	if err != nil {
		return stake, err
	}
	open, err := t.openJobs(kv.PassOverNone)
	slices.SortFunc(all, func(a, b tabledb.History) int { return cmp.Compare(a.Name, b.Name) })
	there := func(load tabledb.Load) bool { return load.Site == site }
	for _, h := range all {
		table := h.Latest()
		if slices.ContainsFunc(table.Loads, there) {
			stake.Rows = append(stake.Rows, h.Name)
		}
		if _, attached := table.Attachment(site); attached {
			stake.Attached = append(stake.Attached, h.Name)
		}
		if slices.Contains(h.Grants.Sites(), site) {
			stake.Granted = append(stake.Granted, h.Name)
		}
		if slices.ContainsFunc(table.Loading, there) { // a move, a revert or a listing
			stake.Loading = append(stake.Loading, h.Name)
		}
		stake.addReaders(h, site, open)
	}
	return stake, err
}

func (s *Stake) addReaders(h tabledb.History, site piece.Site, open []Job) {
	var ended []tabledb.Load
	for _, load := range h.ToMove(h.CommittedAt(site), pinnedVersions(h, open...)) {
		if load = load.Only(tabledb.Partition.HasEnded); len(load.Partitions) > 0 {
			ended = append(ended, load)
		}
	}
	for i := 0; i < len(open) && len(ended) > 0; i++ {
		versions := pinnedVersions(h, open[i])
		for _, load := range ended {
			readers := &s.Readers
			if load.IsAttached() {
				readers = &s.ReadersInPlace
			}
			if !slices.Contains(*readers, open[i].ID) && len(load.PinnedIn(versions).Partitions) > 0 {
				*readers = append(*readers, open[i].ID)
			}
		}
	}
}

// LastGain is the revision at which a site last opened a load, or at which a site or a node was last relied on for an output while it drained.
func (l *Ledger) LastGain(ctx context.Context, name string) (int64, error) {
	return view(ctx, l, func(t *txn) (int64, error) { return t.LastGain(name) })
}

// UpdateIfEmpty is Update for the record that removes a site. It gives ErrInvalid if the site has a Stake or owes files at the
// moment of the write, and ErrChanged if its LastGain is not the one from before its outputs were checked.
func UpdateIfEmpty[T any](ctx context.Context, l *Ledger, s core.Collection[T], site piece.Site, checkedGain int64, change func(old *T) (*T, error)) error {
	return l.update(ctx, func(t *txn) error {
		gain, err := t.LastGain(string(site))
		if err != nil {
			return err
		}
		stake, err := t.stakeOf(site)
		if err != nil {
			return err
		}
		if tables := slices.Concat(stake.Rows, stake.Attached, stake.Loading, stake.Granted); len(tables) > 0 {
			return fmt.Errorf("%w: site %s has gained rows or a load of table %s; run `braid drain %[2]s` again", core.ErrInvalid, site, tables[0])
		} else if gain != checkedGain || len(stake.Readers)+len(stake.ReadersInPlace) > 0 {
			return fmt.Errorf("what site %s holds has %w", site, core.ErrChanged)
		}
		if err := tabledb.CheckOwesNothing(t.TableTxn, site); err != nil {
			return err
		}
		return s.UpdateIn(t.CoreTxn, string(site), change)
	})
}

// A KeptLoad is a load whose files its site may have to keep.
type KeptLoad struct {
	Table string
	ID    piece.Owner
	// Open says that it has yet to be committed.
	Open bool
	// Record points to its lists, which the ledger lacks for as long as only the site's log has it.
	Record tabledb.Load
}

// LoadsKeptHere includes the loads whose rows have been replaced or are only pinned, and leaves out
// those of attached files, which can be made again. It fails if any table cannot be read.
// The site's log is read first, since loads move from there to the ledger.
func (l *Ledger) LoadsKeptHere(ctx context.Context, tails []tabledb.Tail) (loads []KeptLoad, err error) {
	site, seen := l.Log.Site(), map[piece.Owner]bool{}
	add := func(table string, load tabledb.Load) {
		if load.Site == site && !load.Announces && !load.IsAttached() && !seen[load.ID] {
			loads, seen[load.ID] = append(loads, KeptLoad{table, load.ID, load.Since == 0, load}), true
		}
	}
	all, err := view(ctx, l, func(t *txn) ([]tabledb.History, error) { return t.PeekHistories(kv.PassOverNone) })
	for _, h := range all {
		for load := range h.All {
			add(h.Name, load)
		}
	}
	for _, tail := range tails {
		for _, load := range slices.Concat(tail.Loads, tail.Open) {
			add(tail.Name, load)
		}
	}
	return loads, err
}

const (
	// forgottenAtOnce is the tables that are written side by side.
	forgottenAtOnce = 128
	// forgottenBytes bounds one write, at about what the slowest link carries well within a try.
	forgottenBytes = 1 << 20
)

// ForgetSite drops the rows that a site holds of every table, and stops any table from waiting for its seals.
// Jobs that have pinned the rows still need them. A table of many loads takes several writes, so remove the
// site first: a job that is pinned between two of them then cannot finish with a part of its rows.
func (l *Ledger) ForgetSite(ctx context.Context, site piece.Site) error {
	all, err := view(ctx, l, (*txn).Histories)
	if err != nil {
		return err
	}
	var forgetting errgroup.Group
	forgetting.SetLimit(forgottenAtOnce)
	for _, h := range all {
		if !h.Names(site) && !slices.Contains(h.Grants.Sites(), site) {
			continue
		}
		forgetting.Go(func() (err error) {
			for more := true; more && err == nil; {
				err = l.update(ctx, func(t *txn) error {
					h, err := t.History(h.Id)
					more = err == nil && t.forgetSite(h, site)
					return err
				})
			}
			return err
		})
	}
	return forgetting.Wait()
}

// forgetSite reports whether there is more than one write could take.
func (t *txn) forgetSite(h tabledb.History, site piece.Site) (more bool) {
	size, counted, inherited := 0, 0, tabledb.Losses{}
	var dropped []string // which makes the outputs that have read them stale
	// The sites that handed rows to this one may be in service again, and their seals must not vouch for what has gone.
	noteLosses := func() tabledb.History {
		// Nobody knows what a site with a tail was loading. One that was being drained has none, and may still have had rows.
		unknown := tabledb.FailedLoad{Site: site, Partitions: []string{""}, Since: h.Version + 1}
		isNoted := func(s tabledb.FailedLoad) bool {
			return s.Site == site && !s.Dropped && len(s.Owing) == 0 && slices.Contains(s.Partitions, "")
		}
		if (len(dropped) > 0 || h.Grants.Of(site).MayHaveTail()) && !slices.ContainsFunc(h.FailedLoads, isNoted) {
			h.FailedLoads = append(slices.Clip(h.FailedLoads), unknown)
		}
		if h.Head = h.WithDroppedRows(dropped); len(inherited) == 0 {
			return h
		}
		return t.Lose(h, tabledb.Selection{Site: site}, inherited, func(tabledb.Seal) bool { return false })
	}
	for load := range h.All {
		switch {
		case load.Site != site:
		case size > forgottenBytes || counted > core.BuriedAtOnce:
			t.Advance(noteLosses().Head)
			return true
		case load.Since == 0:
			t.Bury(h, load.ID)
			if owed := tabledb.Brief(tabledb.PartitionNames(load.Partitions)); len(owed) > 0 && load.Origin() == site && !load.Healed && !load.IsAttached() { // jobs were waiting for it
				h.FailedLoads = append(slices.Clip(h.FailedLoads), tabledb.FailedLoad{Site: site, Partitions: owed, Since: h.Version + 1})
			}
		default:
			t.Rewrite(load, func(p tabledb.Partition) tabledb.Partition {
				if p.Until == 0 && load.Origin() != site {
					inherited.Add(load, p.Name)
				}
				if h.Head = h.WithReleased(load, p); p.Until == 0 && p.Rows > 0 {
					dropped = append(dropped, p.Name)
				}
				p.Until, p.Replaced = cmp.Or(p.Until, h.Version+1), nil
				return p
			})
		}
		for ; counted < len(t.Writes); counted++ {
			size += len(t.Writes[counted].ValueBytes())
		}
	}
	h.Grants.Of(site).End(t.Txn, h.Id)
	if _, attached := tabledb.AttachmentAt(h.Attachments, site); len(t.Writes) == 0 && !slices.Contains(h.Sites, site) && !attached {
		return false
	}
	h.Head = noteLosses().Without(func(a tabledb.Attachment) bool { return a.Site == site })
	if slices.Contains(h.Sites, site) {
		h.FailedLoads = tabledb.MarkDeclared(h.FailedLoads, site)
	}
	h.Sites = h.DeclaredAfter(t.TableTxn, site)
	t.Advance(h.Head)
	return false
}
