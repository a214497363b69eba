package tabledb

// This file keeps a node's copy of a table up to date, at a cost that does not grow with the table while loads are only added.
//
// Readers share the slices of a version, and never change them. A version that only adds loads appends to the same arrays, beyond the
// end that earlier readers know. Any other change builds new arrays from the records, as the first reading does.

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

const (
	// recentVersions are kept for the transactions that another reader has just overtaken.
	recentVersions = 16
	// auditedKeys is how many keys are listed for each version on average, though the changes are known. That finds the
	// records which a damaged voter once failed to show.
	auditedKeys = 16
	// leastLogKeys has a site's log read as a large table is, however few its keys. It changes hundreds of times a second, and a listing takes four requests.
	leastLogKeys = 1 << 12
)

// A tableMirror is what this node has read of a table.
type tableMirror struct {
	latch    core.Latch
	loads    *core.Mirror[*Load] // the committed ones point into last.committed, unless they are amended
	seals    *core.Mirror[Seal]
	contents knownContents
	outlined lastOutline

	last History
	// lastRead is a revision at which last was the table's latest version.
	lastRead int64
	// recent are versions before last that share its arrays.
	recent []History

	// version is the record of last's version key, or nil if the mirrors may have left that version. listed counts that key's writes up to the last listing.
	version *mvccpb.KeyValue
	listed  int64
	// LeastKeys has a small table read as a large one is.
	LeastKeys int
	// unplaced has the keys of the loads that have changed since last, and disturbed says that one of those is in last.committed.
	unplaced  map[string]bool
	disturbed bool
	index     *indexBuilder
}

func newTableMirror(id string, isLog bool) *tableMirror {
	m := &tableMirror{latch: core.NewLatch(), seals: core.NewMirror(SealPrefix+id+"/", DecodeSeal), unplaced: map[string]bool{}, disturbed: true}
	if isLog {
		m.LeastKeys = leastLogKeys
	}
	previous := map[piece.Node]Load{}
	m.loads = core.NewMirror(LoadPrefix+id+"/", func(stored *mvccpb.KeyValue) (*Load, error) {
		load, err := DecodeLoad(stored)
		if err == nil && load.Since != 0 {
			if isLog {
				load.Positions = Positions{piece.Position(load.Since), piece.Position(load.Since)}
			}
			load.shareMemory(previous[load.Loader])
			previous[load.Loader] = load
		}
		return &load, err
	})
	m.loads.Changed = func(key string, existed bool) {
		m.disturbed = m.disturbed || existed && !m.unplaced[key] && m.loads.Records[key].Value.Since != 0
		m.unplaced[key] = true
	}
	return m
}

// shareMemory points to another load's copy of what a loader's records repeat.
func (l *Load) shareMemory(like Load) {
	if slices.Equal(l.Signature.Certificate, like.Signature.Certificate) {
		l.Signature.Certificate = like.Signature.Certificate
	}
	if reflect.DeepEqual(l.Values, like.Values) {
		l.Values = like.Values
	}
	for i := range min(len(l.Stats), len(like.Stats)) {
		if l.Stats[i].Column == like.Stats[i].Column {
			l.Stats[i].Column = like.Stats[i].Column
		}
	}
}

// read makes last the version that the table has at the transaction's revision.
func (m *tableMirror) read(t *Txn, id string) error {
	found, err := t.Fetch(t.Reading(TablePrefix+id), t.Reading(VersionPrefix+id), t.Reading(GrantPrefix+id+"/", clientv3.WithPrefix()))
	if err != nil {
		return err
	}
	kvs := []*mvccpb.KeyValue{firstOf(found[0]), firstOf(found[1])}
	h := History{Head: Head{Id: id}, headRevision: kvs[0].GetModRevision(), seals: m.last.seals, sums: t.Ledger.Sums, outlined: &m.outlined}
	if kvs[0] != nil {
		if err := kv.Decode(kvs[0].Value, &h.Head); err != nil {
			return err
		}
	}
	if h.Grants, err = decodeGrants(found[2].Kvs); err != nil {
		return err
	}
	sameSeals, err := m.sync(t, kvs[1])
	if err != nil {
		return err
	}
	if h.Version = kvs[1].GetModRevision(); !sameSeals {
		h.seals = m.seals.Sorted(func(a, b *Seal) int {
			return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Partition, b.Partition))
		})
	}
	if m.extend(&h) {
		m.recent = append(m.recent[max(0, len(m.recent)-recentVersions+1):], m.last)
	} else {
		m.recent = nil
		m.rebuild(&h)
	}
	m.unplaced, m.disturbed = map[string]bool{}, false
	m.last, m.lastRead, m.version = h, t.Revision, kvs[1]
	return nil
}

func firstOf(found *clientv3.GetResponse) *mvccpb.KeyValue {
	if len(found.Kvs) == 0 {
		return nil
	}
	return found.Kvs[0]
}

// sync brings the records to the transaction's revision.
func (m *tableMirror) sync(t *Txn, version *mvccpb.KeyValue) (sameSeals bool, err error) {
	from, keys := m.version, int64(max(m.LeastKeys, len(m.loads.Records)+len(m.seals.Records)))
	if t.Revision < m.lastRead+core.FarBehind && (version.GetVersion()-m.listed)*auditedKeys < keys {
		c, complete := changesBetween(*t.Txn, from, version, keys/keysPerRead)
		if complete {
			err = cmp.Or(m.loads.SyncOnly(t.CoreTxn, c.Loads), m.seals.SyncOnly(t.CoreTxn, c.Seals))
		}
		// A reader that runs out of time must not leave the next one all the keys to list, or each would run out of time in turn.
		if len(m.unplaced)+len(c.Seals) > 0 {
			m.version = nil
		}
		if complete {
			return len(c.Seals) == 0, err
		} else if t.Ctx.Err() != nil {
			return false, kv.Unanswered{Err: t.Ctx.Err()}
		}
	}
	m.version = nil
	if _, err := m.loads.Sync(t.CoreTxn); err != nil {
		return false, err
	}
	m.listed = version.GetVersion()
	_, err = m.seals.Sync(t.CoreTxn)
	return false, err
}

// inOrder gives the records under some keys, as far as they exist.
func (m *tableMirror) inOrder(keys []string) (open []Load, committed []*core.Record[*Load]) {
	for _, key := range keys {
		if r := m.loads.Records[key]; r != nil && r.Value.Since == 0 {
			open = append(open, *r.Value)
		} else if r != nil {
			committed = append(committed, r)
		}
	}
	slices.SortFunc(open, func(a, b Load) int { return BySince(&a, &b) })
	slices.SortFunc(committed, func(a, b *core.Record[*Load]) int { return BySince(a.Value, b.Value) })
	return slices.Clip(open), committed
}

// extend gives a version its loads, and reports true, if those are the last version's with some more at the end.
func (m *tableMirror) extend(h *History) bool {
	last := m.last
	sameAmendments := h.headRevision == last.headRevision || len(h.Amendments)+len(last.Amendments) == 0
	if m.disturbed || h.Version < last.Version || m.index.since > last.Version || !sameAmendments || !slices.Equal(h.DroppedColumns, last.DroppedColumns) {
		return false
	}
	opened, added := m.inOrder(slices.Collect(maps.Keys(m.unplaced)))
	isOdd := func(r *core.Record[*Load]) bool {
		load := *r.Value
		return load.Since <= last.Version || load.Since > h.Version || len(load.Partitions) == 0 || len(h.HideDropped(load, h.Version).Hidden) > 0 ||
			slices.ContainsFunc(load.Partitions, func(p Partition) bool { return p.HasEnded() || p.IsReplaced() || p.Since != 0 })
	}
	if len(added) > cap(last.Committed)-len(last.Committed) || slices.ContainsFunc(added, isOdd) {
		return false
	}
	h.open, h.Committed, h.places, h.replaced, h.Amendments = m.openWith(opened), last.Committed, last.places, last.replaced, last.Amendments
	for _, r := range added {
		shared := len(m.index.loads) == len(h.Committed) && isPrefix(m.index.loads, h.Committed)
		if h.place(r); shared {
			m.index.extend(h.Committed)
		} else {
			m.index.extend(append(m.index.loads, *r.Value))
		}
	}
	h.index = new(m.index.loadIndex)
	return true
}

// openWith gives the last version's open loads that have not changed, with some others among them.
func (m *tableMirror) openWith(others []Load) []Load {
	if len(m.unplaced) == 0 {
		return m.last.open
	}
	open := make([]Load, 0, len(m.last.open)+len(others))
	for i := range m.last.open {
		load := &m.last.open[i]
		for ; len(others) > 0 && BySince(&others[0], load) < 0; others = others[1:] {
			open = append(open, others[0])
		}
		if !m.unplaced[load.key] {
			open = append(open, *load)
		}
	}
	if open = append(open, others...); len(open) == 0 {
		return nil
	}
	return slices.Clip(open)
}

// rebuild gives a version its loads, in new arrays with room to grow.
func (m *tableMirror) rebuild(h *History) {
	open, committed := m.inOrder(slices.Collect(maps.Keys(m.loads.Records)))
	h.open, h.Committed = open, make([]Load, 0, len(committed)+len(committed)/16+4)
	h.places = &loadPlaces{byID: make(map[piece.Owner]int, len(committed))}
	for _, r := range committed {
		h.place(r)
	}
	h.amend(m.loads)
	m.contents.keepOnly(*h)
	for i := range h.Committed {
		if load := &h.Committed[i]; slices.ContainsFunc(load.Partitions, Partition.IsReplaced) {
			h.replaced = append(h.replaced, load.Only(Partition.IsReplaced))
		}
	}
	m.index = newIndexBuilder(h.onlyAddedSince())
	m.index.extend(h.loadsAt(h.Version))
	h.index = new(m.index.loadIndex)
}

// place moves a record's load to the end of the committed ones, which must have room for it.
func (h *History) place(r *core.Record[*Load]) {
	h.places.add(r.Value.ID, len(h.Committed))
	h.Committed = append(h.Committed, *r.Value)
	r.Value = &h.Committed[len(h.Committed)-1]
}

// onlyAddedSince is a version from which on the records show no change but whole loads that were added.
func (h History) onlyAddedSince() (version int64) {
	for _, d := range h.DroppedColumns {
		version = max(version, d.Since)
	}
	for i := range h.Committed {
		if since := h.Committed[i].Since; since > h.Version { // which only a forged record has
			version = max(version, since)
		}
		for _, p := range h.Committed[i].Partitions {
			version = max(version, p.Since, p.Until)
		}
	}
	return version
}

// loadPlaces finds committed loads by id. All versions that share an array share it, so it may know places beyond one's end.
type loadPlaces struct {
	mu   sync.RWMutex
	byID map[piece.Owner]int
}

func (p *loadPlaces) add(id piece.Owner, place int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, taken := p.byID[id]; !taken {
		p.byID[id] = place
	}
}

// placeOf finds a load among the committed ones.
func (h History) placeOf(id piece.Owner) (place int, found bool) {
	if h.places == nil {
		return 0, false
	}
	h.places.mu.RLock()
	defer h.places.mu.RUnlock()
	place, found = h.places.byID[id]
	return place, found && place < len(h.Committed)
}
