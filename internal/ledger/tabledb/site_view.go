package tabledb

// This file shows a table as its site knows it: the ledger's nearest member has what is published, and the site's log has the rest.
//
// The log is read first. A load leaves it only in a write that raises the gate's floor to a revision which has the load, and
// the ledger is then read at that floor or later. So the two leave no gap, and the grant's position says where they overlap.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/mesh"
)

const (
	// unpublished is added to its position to give the Since of a load that only the log has. So it comes after every version of the table.
	unpublished = 1 << 62
	// ledgerPause is all that a load waits for a ledger that it can do without.
	ledgerPause = 3 * time.Second
)

// errShut has a change tried again, for as long as its caller waits.
var errShut = kv.Unanswered{Err: shutError{}}

// A shutError is an ErrUnavailable, although the log has answered.
type shutError struct{}

func (shutError) Error() string {
	return "this site's loads of the table wait for a change that needs the other sites, such as a drop or a replacement"
}

func (shutError) Unwrap() error { return core.ErrUnavailable }

// A moment is how far a site has seen a table.
type moment struct {
	version  int64
	position piece.Position
}

// had reports whether a load's rows were surely in the table by then, as a site saw it.
func (m moment) had(load *Load, site piece.Site) bool {
	return load.FirstVersion() <= m.version || m.confirmed(load, site)
}

func (m moment) confirmed(load *Load, site piece.Site) bool {
	return load.Site == site && load.Origin() == site && 0 < load.Positions.Last && load.Positions.Last <= m.position
}

// gainedIn is Table.GainedSince for a site, which had seen its own loads before they were published.
func (m moment) gainedIn(t Table, site piece.Site) []Load {
	all := t.Loads
	t.Loads = all[:committedBy(all, unpublished)]
	seen := func(l Load) bool {
		return m.confirmed(&l, site) && !slices.ContainsFunc(l.Partitions, func(p Partition) bool { return p.Since > m.version })
	}
	return append(slices.DeleteFunc(t.GainedSince(m.version), seen), all[committedBy(all, unpublished+int64(m.position)):]...)
}

// A publication is what one read of the ledger shows of a table, for one site.
type publication struct {
	History
	// revision is that of the read, and revised that of the table's last loss of rows.
	revision, revised int64
	rules             Rules
	standing          mesh.Standing
}

// An errand is one call about a table. It reads the ledger once, unless the gate's floor rises meanwhile.
type errand struct {
	*Intake
	id, table string
	published *publication
	// wasUnanswered says that the ledger's leader did not answer catchUp.
	wasUnanswered bool
	// wasShut says that the last try which read the log ended with errShut.
	wasShut bool
}

func (in *Intake) about(table string) *errand {
	return &errand{Intake: in, id: TableID(table), table: table}
}

// readLedger asks the leader only if the nearest member is behind the floor, or if it is told to.
func (e *errand) readLedger(ctx context.Context, floor int64, byLeader bool) (*publication, error) {
	l := *e.Ledger
	l.Store.Local, l.Store.Floor = !byLeader, floor
	return view(ctx, &l, func(t *Txn) (*publication, error) {
		kvs, err := t.Peek(VersionPrefix+e.id, RevisedPrefix+e.id, ResidencyKey, core.StatusChangePrefix+string(e.Site()))
		if err != nil {
			return nil, err
		}
		p, status := &publication{History: History{Head: Head{Id: e.id}}, revision: t.Revision, revised: kvs[1].GetModRevision()}, core.StatusChange{}
		if kvs[0] != nil {
			p.History, err = t.HistoryAt(e.id, kvs[0].ModRevision, false)
		}
		if err == nil && kvs[2] != nil {
			err = kv.Decode(kvs[2].Value, &p.rules)
		}
		if err == nil && kvs[3] != nil {
			err = kv.Decode(kvs[3].Value, &status)
		}
		p.standing = status.Standing
		return p, err
	})
}

// catchUp reads the ledger at its leader, if that is in reach. It is for what is rare, and would confuse a user if it were a moment behind.
func (e *errand) catchUp(ctx context.Context) {
	if e.wasUnanswered = true; !e.InReach() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerPause)
	defer cancel()
	if current, err := e.readLedger(ctx, 0, true); err == nil {
		e.published, e.wasUnanswered = current, false
	}
}

// regions are those of the table's residency rule.
func (p *publication) regions() piece.Regions {
	_, regions := p.rules.ruleOf(p.Id)
	return regions
}

// read goes by the log's leader.
func (e *errand) read(ctx context.Context, read func(*LogTxn) error) error {
	_, err := view(ctx, e.Log, func(raw *Txn) (none struct{}, _ error) { return none, e.within(raw, read) })
	return e.explained(err)
}

// readNearby asks the log's nearest member, and its leader only to confirm an ErrNotFound.
func (e *errand) readNearby(ctx context.Context, read func(*LogTxn) error) error {
	_, err := view(ctx, e.Log.Local(), func(raw *Txn) (none struct{}, _ error) { return none, e.within(raw, read) })
	return err
}

func (e *errand) change(ctx context.Context, change func(*LogTxn) error) error {
	return e.explained(e.Log.update(ctx, func(raw *Txn) error {
		err := e.within(raw, change)
		raw.Writes = withLastPuts(raw.Writes)
		return err
	}))
}

func (e *errand) within(raw *Txn, do func(*LogTxn) error) error {
	t, err := e.open(raw, e.id)
	if err != nil {
		return err
	}
	t.errand = e
	err = do(t)
	e.wasShut = errors.Is(err, errShut)
	return err
}

// explained keeps a call that has waited at a shut gate from blaming the log.
func (e *errand) explained(err error) error {
	if e.wasShut && errors.Is(err, core.ErrUnavailable) {
		return shutError{}
	}
	return err
}

// flush has the site publish all that it has of the table.
func (e *errand) flush(ctx context.Context) error {
	e.published = nil
	return e.Publisher.Flush(core.ApartFromCall(ctx), e.id)
}

// publication reads the ledger, unless the errand has done so at the gate's floor or later.
func (t *LogTxn) publication() (*publication, error) {
	e, floor := t.errand, t.log.Log.Gate.Floor
	if e.published == nil || e.published.revision < floor {
		p, err := e.readLedger(t.Ctx, floor, false)
		if errors.Is(err, core.ErrUnavailable) {
			return nil, kv.Unanswered{Err: err}
		} else if err != nil {
			return nil, err
		}
		e.published = p
	}
	return e.published, nil
}

// moment is that of the site's view. It may be asked for only after that has been.
func (t *LogTxn) moment() moment {
	return moment{t.errand.published.Version, piece.Position(t.log.Version)}
}

// siteView is the published table with the site's tail, open loads and events. Its failed loads are the published ones; see account.
func (t *LogTxn) siteView() (History, error) {
	p, err := t.publication()
	if err != nil {
		return History{}, err
	}
	h, site := p.History, t.errand.Site()
	h.Name, h.open, h.outlined = cmp.Or(h.Name, t.log.Name, t.errand.table), t.log.open, nil
	after := h.Grants.Of(site).Published
	if tail := t.log.Committed[committedBy(t.log.Committed, int64(after)):]; len(tail) > 0 {
		h.index = t.errand.mirrorOf(h.Id).indexOf(p.History, tail)
		h.withTail = slices.Clip(h.index.loads[:committedBy(h.index.loads, unpublished+tail[len(tail)-1].Since)])
	}
	for _, event := range t.log.Log.Events {
		if event.At > after && !h.voids(site, event) {
			h = h.with(site, event)
		}
	}
	return h, nil
}

// with applies one of a site's events.
func (h History) with(site piece.Site, event Event) History {
	if event.Through.After(h.Through[site]) {
		h.Through = withThrough(h.Through, site, event.Through)
	} else if seal := (Seal{site, event.Sealed}); event.Sealed != "" && !slices.Contains(h.seals, seal) {
		h.seals = append(slices.Clip(h.seals), seal)
	}
	return h
}

// putEvent writes the head with one more event.
func (t *LogTxn) putEvent(event Event) {
	head := t.log.Log
	head.Events = append(slices.Clip(head.Events), event)
	t.PutHead(cmp.Or(t.log.Name, t.errand.table), head)
}

// indexOf gives an index of a table's published loads and at least a tail of it. That costs one step for each
// load that is new, unless the ledger has another version of the table, as it has a few times a minute.
func (m *tailMirror) indexOf(published History, tail []Load) *loadIndex {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.fits(published, tail) {
		loads := published.Latest().Loads
		m.version, m.published, m.index = published.Version, len(loads), newIndexBuilder(published.onlyAddedSince())
		m.index.extend(append(make([]Load, 0, len(loads)+2*len(tail)), loads...))
	}
	loads := m.index.loads
	for _, load := range tail[min(len(tail), len(loads)-m.published):] {
		load.Since += unpublished
		loads = append(loads, load)
	}
	m.index.extend(loads)
	return new(m.index.loadIndex)
}

// fits reports whether the index is of that version, and its tail is the same as far as both go.
func (m *tailMirror) fits(published History, tail []Load) bool {
	if m.index == nil || m.version != published.Version {
		return false
	}
	own := m.index.loads[m.published:]
	last := min(len(own), len(tail)) - 1
	return own[last].ID == tail[last].ID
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
