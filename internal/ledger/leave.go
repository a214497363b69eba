package ledger

// This file keeps the removal of a site or a node from crossing a write that relies on it, and takes a site out of the tables.
//
// A site is removed by one write, that of its status change. Unless the removal is forced, that write must not cross one that gives
// the site rows. Every way of doing so, be it a load, a revert, a move or a listing of attached files, first opens a load there.
// So opening one writes the site's key under gained/ and guards its status change, and the removal guards that key and demands that no
// load is open. Whichever comes second is refused. The tables forget the site afterwards, in writes that can be repeated.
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
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger/kv"
	"braid/internal/mesh"
)

// StatusChangeCollection is the kind of the collection on which package membership records who is leaving, by name.
const StatusChangeCollection = "decree"

const statusChangePrefix = collectionPrefix + StatusChangeCollection + "/"

// A StatusChange is the record of a node's or a site's standing. Package membership writes it.
type StatusChange struct {
	mesh.StatusChange
	// Began is when it got this standing.
	Began time.Time `cbor:"Began,omitzero"`
	// Heir is the site that takes a draining site's input, if any may.
	Heir piece.Site `cbor:"Heir"`
	// Warrant shows the heir that an administrator named it.
	Warrant pki.Warrant `cbor:"Warrant,omitempty"`
	// Forgets says that the site has been removed, and that the tables are to forget it.
	Forgets bool `cbor:"Forgets,omitempty"`
	// Forced says that it was removed whether or not it had been drained.
	Forced bool `cbor:"Forced,omitempty"`

	_ struct{} `retired:"LastJob"`
}

// ErrLeaving refuses a commit that may have counted a copy on a node that is leaving. Confirm the splits again.
var ErrLeaving = errors.New("a node of the site has just begun to drain")

// standingOf reads and guards a site's standing.
func (t *txn) standingOf(site piece.Site) (mesh.Standing, error) {
	var d StatusChange
	_, err := t.Get(statusChangePrefix+string(site), &d)
	return d.Standing, err
}

// refuseIfRemoved reads and guards.
func (t *txn) refuseIfRemoved(site piece.Site) error {
	standing, err := t.standingOf(site)
	if err == nil && standing == mesh.Removed {
		return fmt.Errorf("%w: site %s has been removed; load the files at another", ErrInvalid, site)
	}
	return err
}

// admit is part of the write that opens a load at a site.
func (t *txn) admit(site piece.Site) error {
	if err := t.refuseIfRemoved(site); err != nil {
		return err
	}
	t.Put(gainedPrefix+string(site), true)
	return nil
}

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
		keys = append(keys, statusChangePrefix+name)
	}
	kvs, err := t.Peek(keys...)
	if err != nil {
		return err
	}
	var gone []piece.Site
	for i, stored := range kvs {
		var d StatusChange
		if t.Guard(keys[i], stored.GetModRevision()); stored != nil {
			if err := kv.Decode(stored.Value, &d); err != nil {
				return err
			}
		}
		switch {
		case d.Standing == mesh.Draining:
			t.Put(gainedPrefix+names[i], true)
		case d.Standing == mesh.Removed && i < len(out.Sites):
			gone = append(gone, out.Sites[i])
		case d.Standing == mesh.Removed:
			return fmt.Errorf("the output counts on a copy on %s, and the cluster's nodes have %w", names[i], ErrChanged)
		}
	}
	for _, s := range out.Spread {
		left := slices.DeleteFunc(slices.Clone(s.Sites), func(site piece.Site) bool { return slices.Contains(gone, site) })
		if len(left) < len(s.Sites) && len(left) < min(2, t.sites()) {
			return fmt.Errorf("the output counts on copies at %v, and the cluster's sites have %w", gone, ErrChanged)
		}
	}
	return nil
}

// LeavingNodes lists the nodes of a site that are draining or removed. The drain of a whole site does not count.
func (l *Ledger) LeavingNodes(ctx context.Context, site piece.Site) ([]piece.Node, error) {
	return view(ctx, l, func(t *txn) ([]piece.Node, error) { return t.leavingNodes(site) })
}

// leavingNodes reads and guards.
func (t *txn) leavingNodes(site piece.Site) (nodes []piece.Node, err error) {
	prefix := statusChangePrefix + string(site) + "/"
	kvs, err := t.List(prefix)
	t.Guards = append(t.Guards, clientv3.Compare(clientv3.ModRevision(prefix), "<", t.Revision+1).WithPrefix())
	for _, stored := range kvs {
		var d StatusChange
		if err := kv.Decode(stored.Value, &d); err != nil {
			return nil, err
		} else if d.Standing != mesh.Serving {
			nodes = append(nodes, piece.Node(strings.TrimPrefix(string(stored.Key), statusChangePrefix)))
		}
	}
	return nodes, err
}

// checkDiscounted is part of the write that commits a load. It gives ErrLeaving unless each node that is leaving is among the given.
func (t *txn) checkDiscounted(site piece.Site, discounted []piece.Node) error {
	leaving, err := t.leavingNodes(site)
	if slices.ContainsFunc(leaving, func(node piece.Node) bool { return !slices.Contains(discounted, node) }) {
		return ErrLeaving
	}
	return err
}

// A Stake names the tables in which a site has something to lose.
type Stake struct {
	Rows, Attached, Loading []string
	// Readers are the jobs that have pinned rows which the site alone has, and no table any more. ReadersInPlace are
	// those whose rows are attached files, which no heir can take.
	Readers, ReadersInPlace []JobID
}

// StakeOf includes tables that are being loaded for the first time. It fails if any table cannot be read.
func (l *Ledger) StakeOf(ctx context.Context, site piece.Site) (Stake, error) {
	return view(ctx, l, func(t *txn) (Stake, error) { return t.stakeOf(site) })
}

func (t *txn) stakeOf(site piece.Site) (stake Stake, err error) {
	all, err := t.peekHistories(kv.PassOverNone)
	if err != nil {
		return stake, err
	}
	open, err := t.openJobs(kv.PassOverNone)
	slices.SortFunc(all, func(a, b history) int { return cmp.Compare(a.Name, b.Name) })
	there := func(load Load) bool { return load.Site == site }
	for _, h := range all {
		table := h.latest()
		if slices.ContainsFunc(table.Loads, there) {
			stake.Rows = append(stake.Rows, h.Name)
		}
		if _, attached := table.Attachment(site); attached {
			stake.Attached = append(stake.Attached, h.Name)
		}
		// An announcement has no rows, and a draining site refuses the load that would bring them.
		if slices.ContainsFunc(table.Loading, func(load Load) bool { return there(load) && !load.Announces }) {
			stake.Loading = append(stake.Loading, h.Name)
		}
		stake.addReaders(h, site, open)
	}
	return stake, err
}

func (s *Stake) addReaders(h history, site piece.Site, open []Job) {
	var ended []Load
	for _, load := range h.toMove(h.committedAt(site), h.pinnedVersions(open...)) {
		if load = load.Only(Partition.hasEnded); len(load.Partitions) > 0 {
			ended = append(ended, load)
		}
	}
	for i := 0; i < len(open) && len(ended) > 0; i++ {
		versions := h.pinnedVersions(open[i])
		for _, load := range ended {
			readers := &s.Readers
			if load.isAttached() {
				readers = &s.ReadersInPlace
			}
			if !slices.Contains(*readers, open[i].ID) && len(load.pinnedIn(versions).Partitions) > 0 {
				*readers = append(*readers, open[i].ID)
			}
		}
	}
}

// LastGain is the revision at which a site last opened a load, or at which a site or a node was last relied on for an output while it drained.
func (l *Ledger) LastGain(ctx context.Context, name string) (int64, error) {
	return view(ctx, l, func(t *txn) (int64, error) { return t.lastGain(name) })
}

// lastGain reads and guards.
func (t *txn) lastGain(name string) (int64, error) {
	kvs, err := t.Peek(gainedPrefix + name)
	if err != nil {
		return 0, err
	}
	t.Guard(gainedPrefix+name, kvs[0].GetModRevision())
	return kvs[0].GetModRevision(), nil
}

// UpdateIfEmpty is Update for the record that removes a site. It gives ErrInvalid if the site has a Stake or owes files at the
// moment of the write, and ErrChanged if its LastGain is not the one from before its outputs were checked.
func (s Collection[T]) UpdateIfEmpty(ctx context.Context, site piece.Site, checkedGain int64, change func(old *T) (*T, error)) error {
	return s.ledger.update(ctx, func(t *txn) error {
		gain, err := t.lastGain(string(site))
		if err != nil {
			return err
		}
		stake, err := t.stakeOf(site)
		if err != nil {
			return err
		}
		if tables := slices.Concat(stake.Rows, stake.Attached, stake.Loading); len(tables) > 0 {
			return fmt.Errorf("%w: site %s has gained rows or a load of table %s; run `braid drain %[2]s` again", ErrInvalid, site, tables[0])
		} else if gain != checkedGain || len(stake.Readers)+len(stake.ReadersInPlace) > 0 {
			return fmt.Errorf("what site %s holds has %w", site, ErrChanged)
		}
		if err := checkOwesNothing(t, site); err != nil {
			return err
		}
		return s.update(t, string(site), change)
	})
}

// UpdateIfNoGain is Update for the record that removes a node. It gives ErrChanged if its LastGain is not the one from before its files were checked.
func (s Collection[T]) UpdateIfNoGain(ctx context.Context, node piece.Node, checkedGain int64, change func(old *T) (*T, error)) error {
	return s.ledger.update(ctx, func(t *txn) error {
		if gain, err := t.lastGain(string(node)); err != nil {
			return err
		} else if gain != checkedGain {
			return fmt.Errorf("what node %s holds has %w", node, ErrChanged)
		}
		return s.update(t, string(node), change)
	})
}

// A KeptLoad is a load whose files its site may have to keep.
type KeptLoad struct {
	Table string
	ID    piece.Owner
	// Open says that it has yet to be committed.
	Open bool
}

// LoadsKeptAt includes the loads whose rows have been replaced or are only pinned, and leaves out
// those of attached files, which can be made again. It fails if any table cannot be read.
func (l *Ledger) LoadsKeptAt(ctx context.Context, site piece.Site) (loads []KeptLoad, err error) {
	all, err := view(ctx, l, func(t *txn) ([]history, error) { return t.peekHistories(kv.PassOverNone) })
	for _, h := range all {
		for load := range h.all {
			if load.Site == site && !load.Announces && !load.isAttached() {
				loads = append(loads, KeptLoad{h.Name, load.ID, load.Since == 0})
			}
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
	all, err := view(ctx, l, (*txn).histories)
	if err != nil {
		return err
	}
	var forgetting errgroup.Group
	forgetting.SetLimit(forgottenAtOnce)
	for _, h := range all {
		if !h.names(site) {
			continue
		}
		forgetting.Go(func() (err error) {
			for more := true; more && err == nil; {
				err = l.update(ctx, func(t *txn) error {
					h, err := t.history(h.id)
					more = err == nil && t.forgetSite(h, site)
					return err
				})
			}
			return err
		})
	}
	return forgetting.Wait()
}

// names reports whether a table has anything of a site to forget.
func (h history) names(site piece.Site) bool {
	_, attached := attachmentAt(h.Attachments, site)
	isThere := func(load Load) bool { return load.Site == site && !load.hasEnded() }
	return attached || slices.Contains(h.Sites, site) || slices.ContainsFunc(h.open, isThere) || slices.ContainsFunc(h.committed, isThere)
}

// forgetSite reports whether there is more than one write could take.
func (t *txn) forgetSite(h history, site piece.Site) (more bool) {
	size, counted, inherited := 0, 0, losses{}
	var dropped []string // which makes the outputs that have read them stale
	// The sites that handed rows to this one may be in service again, and their seals must not vouch for what has gone.
	noteLosses := func() history {
		if h.head = h.withDroppedRows(dropped); len(inherited) == 0 {
			return h
		}
		return t.lose(h, Selection{Site: site}, inherited, func(Seal) bool { return false })
	}
	for load := range h.all {
		switch {
		case load.Site != site:
		case size > forgottenBytes || counted > buriedAtOnce:
			t.advance(noteLosses().head)
			return true
		case load.Since == 0:
			t.bury(h, load.ID)
			if owed := brief(partitionNames(load.Partitions)); len(owed) > 0 && load.Origin() == site && !load.Healed && !load.isAttached() { // jobs were waiting for it
				h.FailedLoads = append(slices.Clip(h.FailedLoads), FailedLoad{Site: site, Partitions: owed, Since: h.Version + 1})
			}
		default:
			t.rewrite(load, func(p Partition) Partition {
				if p.Until == 0 && load.Origin() != site {
					inherited.add(load, p.Name)
				}
				if h.head = h.withReleased(load, p); p.Until == 0 && p.Rows > 0 {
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
	if _, attached := attachmentAt(h.Attachments, site); len(t.Writes) == 0 && !slices.Contains(h.Sites, site) && !attached {
		return false
	}
	h.head = noteLosses().without(func(a Attachment) bool { return a.Site == site })
	if slices.Contains(h.Sites, site) {
		h.FailedLoads = markDeclared(h.FailedLoads, site)
	}
	if h.Sites = slices.DeleteFunc(slices.Clone(h.Sites), func(s piece.Site) bool { return s == site }); len(h.Sites) == 0 {
		h.SealBy = nil // nobody is left to seal
	}
	t.advance(h.head)
	return false
}
