package tabledb

// This file reads a table's records in a site's log (journal/site-ingest.md).
//
// The log has the ledger's keys and records, so the same code mirrors it. Its head has only the table's name and a LogHead.

import (
	"context"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

// A LogHead is what a site's log has of a table, besides its loads and debts.
type LogHead struct {
	Gate Gate `cbor:"1,keyasint,omitzero"`
	// Events are the oldest first. They stay until they have been published.
	Events []Event `cbor:"2,keyasint,omitempty"`
	// HasFailed says that the log may have debts. Failed is where one last began or grew.
	HasFailed bool           `cbor:"3,keyasint,omitempty"`
	Failed    piece.Position `cbor:"4,keyasint,omitempty"`
	// Relied and Twinned are for the checks of afterwards.go. Twinned has the loads for which FindTwins has left a debt.
	Relied  Reliance         `cbor:"20,keyasint,omitzero"`
	Twinned []piece.Position `cbor:"22,keyasint,omitempty"`
	// Rewound is where the log last followed a restored ledger, or found that it had itself been put back (restore.go).
	Rewound piece.Position `cbor:"23,keyasint,omitempty"`

	_ struct{} `retired:"21"`
}

// A Gate says whether a site may confirm loads of a table by itself.
type Gate struct {
	// Granted says that the ledger has the site's grant, so every job asks the site for its tail.
	Granted bool `cbor:"1,keyasint,omitempty"`
	// Floor is the oldest revision of the ledger that an offer, a commit or a seal may be judged against.
	Floor int64 `cbor:"2,keyasint,omitempty"`
	// Paused is set during a barrier, and Load while that load is being written to the ledger. Offers, commits and seals wait for both.
	Paused bool        `cbor:"3,keyasint,omitempty"`
	Load   piece.Owner `cbor:"4,keyasint,omitempty"`
	// Trimmed is the position of the last load that has left the log.
	Trimmed piece.Position `cbor:"5,keyasint,omitempty"`
	// Claim is where the gate was last shut for a Load, and Claimant tells the call that did so from another try at that load.
	Claim    piece.Position `cbor:"6,keyasint,omitempty"`
	Claimant string         `cbor:"8,keyasint,omitempty"`
	// LastAsked is the version of the table in which the site was last asked to pause, as it is for a drop.
	LastAsked int64 `cbor:"20,keyasint,omitempty"`
	// MergedBefore stands for the proofs of the merged loads whose ids have an earlier version (life.go).
	MergedBefore int64 `cbor:"7,keyasint,omitempty"`
}

// IsShut reports whether offers, commits and seals must wait.
func (g Gate) IsShut() bool { return g.Paused || g.Load != "" }

// An Event is a seal of a partition, or a time before which the site has delivered everything.
type Event struct {
	// At is not stored until the head is written again. Until then it is the head's revision.
	At      piece.Position `cbor:"1,keyasint,omitempty"`
	Sealed  string         `cbor:"2,keyasint,omitempty"`
	Through time.Time      `cbor:"3,keyasint,omitzero"`
	// Judged is the version of the table that a seal was checked against.
	Judged int64 `cbor:"4,keyasint,omitempty"`
}

// Positions say where in its site's log a load was confirmed, or the first and the last of those that it was merged from.
type Positions struct {
	First piece.Position `cbor:"1,keyasint,omitempty"`
	Last  piece.Position `cbor:"2,keyasint,omitempty"`
}

// A Tail is one table's records in a site's log, as of one position. Do not change what it points to.
type Tail struct {
	// ID is the table's. Name is empty if the log has never heard of it.
	ID, Name string
	// Position is that of the read, and Changed that of the last write about the table.
	Position, Changed piece.Position
	LogHead
	// Loads are confirmed, and in the order of their Positions. The first of them may have been published.
	// Their Since is their position too, and so must not be compared with a version of the table.
	Loads []Load
	// Open has the commands' announcements, and the loads that have begun and not ended.
	Open []Load
	// Owed sums up the site's debts. It has no partitions if there are none.
	Owed FailedLoad
}

// After gives the loads that were confirmed after a position.
func (t Tail) After(position piece.Position) []Load {
	return t.Loads[committedBy(t.Loads, int64(position)):]
}

// A Span is the part of a site's log after one position, up to and with another.
type Span struct{ After, End piece.Position }

// Has reports whether a position lies in it.
func (s Span) Has(at piece.Position) bool { return s.After < at && at <= s.End }

// Within gives the loads that were confirmed in a span.
func (t Tail) Within(s Span) []Load {
	loads := t.After(s.After)
	return slices.Clip(loads[:committedBy(loads, int64(s.End))])
}

// OpenedAt is where in its site's log an open load began.
func (l Load) OpenedAt() piece.Position { return piece.Position(l.created) }

// ForLedger gives a load of the log as the ledger is to have it, but for its Since, and the writes that must go with its record.
func (l Load) ForLedger() (Load, []clientv3.Op) {
	var blobs []clientv3.Op
	if len(l.Listing) > 0 {
		blobs = SourceDraft{l.Sources, l.ID, l.Listing}.Writes()
	}
	l.Listing, l.Judged, l.Unchecked, l.Appends = nil, 0, false, false
	return l, blobs
}

// A Publisher moves what a site has confirmed into the ledger.
type Publisher interface {
	// Flush returns once the ledger has all that the site's log had of a table at the call: loads, events, and the summary of debts.
	Flush(ctx context.Context, tableID string) error
	// Commit confirms a load that needs the ledger. It shuts the gate, flushes, writes Staged.CommitIn, and opens the gate with LogTxn.EndCommitted.
	Commit(ctx context.Context, s Staged) (Load, error)
}

// An Intake is one node's handle on its site's log.
type Intake struct {
	// Ledger is the cluster's.
	Ledger *Ledger
	// Log has the same records on the site's log. Only its store and its mirrors may be used.
	Log       *Ledger
	Publisher Publisher
	// InReach reports whether the ledger is likely to take a write. Only waits that could be left out depend on it.
	InReach func() bool

	mirrors *lru.Cache[string, *tailMirror]
}

// NewIntake makes a node's handle. The caller sets the Publisher.
func NewIntake(store kv.Store, ledger *Ledger) *Intake {
	log := New(ledger.Core, ledger.Files)
	log.Store, log.Sums, log.Proven, log.isLog = store, ledger.Sums, ledger.Proven, true
	mirrors, _ := lru.New[string, *tailMirror](CachedTables) // fails only for a size below 1
	return &Intake{Ledger: ledger, Log: &log, InReach: func() bool { return true }, mirrors: mirrors}
}

// Site is the log's.
func (in *Intake) Site() piece.Site { return in.Ledger.Self.Node().Site() }

// A tailMirror is what a node keeps of a table's log, besides the mirror of its loads.
type tailMirror struct {
	latch core.Latch
	debts *core.Mirror[debtPage]
	twins twinSearch
	files filesIndex

	mu sync.Mutex
	// index has so many published loads, which are those of a version, and then a tail.
	index     *indexBuilder
	published int
	version   int64
	// These are for briefOwed.
	owed, owedInBrief []string
}

func (in *Intake) mirrorOf(id string) *tailMirror {
	if m, ok := in.mirrors.Get(id); ok {
		return m
	}
	m := &tailMirror{latch: core.NewLatch(), debts: newDebtMirror(id), twins: twinSearch{latch: core.NewLatch()}}
	if earlier, ok, _ := in.mirrors.PeekOrAdd(id, m); ok {
		return earlier
	}
	return m
}

// A LogTxn is one try at a read or a change of a table's records in a site's log. It guards nothing unless it is told to.
type LogTxn struct {
	*Txn
	errand *errand
	log    History
}

func (in *Intake) open(t *Txn, id string) (*LogTxn, error) {
	log, err := t.PeekHistory(id)
	if n := len(log.Log.Events); n > 0 && log.Log.Events[n-1].At == 0 {
		log.Log.Events = slices.Clone(log.Log.Events)
		log.Log.Events[n-1].At = piece.Position(log.headRevision)
	}
	return &LogTxn{Txn: t, log: log}, err
}

// Read goes by the log's leader, so it shows every write that had ended before the call.
func (in *Intake) Read(ctx context.Context, tableID string) (tail Tail, err error) {
	e := &errand{Intake: in, id: tableID}
	err = e.read(ctx, func(t *LogTxn) (err error) {
		tail, err = t.Tail()
		return err
	})
	return tail, err
}

// Change runs a change as kv.Store.Update does. So what it reads is current only if it writes nothing, or as far as it guards.
func (in *Intake) Change(ctx context.Context, tableID string, change func(*LogTxn) error) error {
	e := &errand{Intake: in, id: tableID}
	return e.change(ctx, change)
}

// Records is Tail without the debts, and so needs no ledger.
func (t *LogTxn) Records() Tail {
	h := t.log
	return Tail{ID: h.Id, Name: h.Name, Position: piece.Position(t.Revision), Changed: piece.Position(h.Version), LogHead: h.Log, Loads: slices.Clip(h.Committed), Open: h.open}
}

// Tail reads no more, unless the site has debts. The ledger's nearest member then says which of them have been settled.
func (t *LogTxn) Tail() (Tail, error) {
	tail := t.Records()
	if !tail.mayOwe() {
		return tail, nil
	}
	a, err := t.readAccount()
	if err == nil {
		tail.Owed = a.summary()
	}
	return tail, err
}

// GuardAll has the change fail if anything about the table has been written since its read.
func (t *LogTxn) GuardAll() { t.Guard(VersionPrefix+t.log.Id, t.log.Version) }

// GuardHead has it fail if the gate or the events have changed, or a load has failed.
func (t *LogTxn) GuardHead() { t.Guard(TablePrefix+t.log.Id, t.log.headRevision) }

// PutHead guards the head, and writes it. Every offer, commit and seal that is under way then reads the log again.
func (t *LogTxn) PutHead(table string, head LogHead) {
	t.GuardHead()
	t.Put(TablePrefix+t.log.Id, Head{Name: table, Log: head})
	t.log.Name, t.log.Log = table, head
	t.touch(t.log.Head)
}

// Trim deletes the record of a load that has been published. The change must also raise the gate's Floor to where the ledger has it.
func (t *LogTxn) Trim(load Load) { t.Delete(loadKey(t.log.Id, load.ID)) }
