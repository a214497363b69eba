// Package ledger is the one replicated record of tables, jobs and manifests.
//
// Every change is a pure function on a record, which package kv applies by
// compare-and-swap in one round of consensus. No key is shared by all jobs.
//
// Every method tries again until its context ends, and is safe to repeat. If the
// context ends first the error is ErrUnavailable, and a write may or may not
// have happened.
//
// Package voter runs the etcd members that hold the records.
package ledger

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"braid/internal/base/fair"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/base/splitlist"
	"braid/internal/decide/access"
	"braid/internal/ledger/kv"
)

// Callers branch on these with errors.Is.
var (
	ErrUnavailable = kv.ErrUnavailable
	ErrNotFound    = kv.ErrNotFound
	ErrInvalid     = kv.ErrInvalid
	ErrTooLarge    = kv.ErrTooLarge
	ErrUndecodable = kv.ErrUndecodable
	ErrFinished    = errors.New("finished is final")
	// ErrFenced tells a driver or a loader that its work is no longer wanted.
	ErrFenced = errors.New("superseded")
	// ErrChanged means that what the caller read is out of date: read it again.
	ErrChanged = errors.New("changed since it was read")
	// ErrLoading means that a load is in the way. It passes by itself, so clients try again.
	ErrLoading = errors.New("the site is still loading")
	// ErrForged means that a record lacks its site's signature: some node's key is in wrong hands.
	ErrForged = errors.New("a record in the ledger is forged")
)

// IsFinal reports whether every node would get the same error at every try, so that a job which meets it should fail at once.
func IsFinal(err error) bool {
	return errors.Is(err, ErrForged) || errors.Is(err, splitlist.ErrMalformed) || errors.Is(err, ErrUnits) || errors.Is(err, ErrTooLarge)
}

const (
	// So many submissions, pins or claims are under a second of the slowest link. The rest
	// of a burst waits here, where it delays no publishing write, and no other user.
	submitWindow = 96
	cachedBlobs  = 1024
	// A table's mirror takes about 4 KB for each load. Most tables have few, and a node that
	// lists the tables needs them all.
	cachedTables = 4096
	cachedSums   = 4096
	cachedProofs = 1 << 16
)

// Voters finds a voter to talk to.
type Voters interface {
	kv.Voters
	// Lopsided reports whether one site has most of the votes, though the cluster has others.
	Lopsided() bool
	// AwaitSecondSite returns once a member at one of those others has a revision, or the ledger is no longer lopsided.
	AwaitSecondSite(ctx context.Context, revision int64) error
	// GraceLeft is how much longer this node must spare files because of the ledger's last restore.
	GraceLeft() time.Duration
	// OriginID tells this ledger from those that restores have made, or will make.
	OriginID() piece.ID
	// Era rises with each restore, and has at most 28 bits. It is zero before the first.
	Era() uint64
	// FromOwnCopy reports whether the last restore was of a member's database, and not of a backup.
	FromOwnCopy() bool
}

// A Ledger is one node's handle on the ledger. Its reads see every write that
// ended before they began, at the cost of a round trip to the leader.
type Ledger struct {
	voters  Voters
	store   kv.Store
	self    *pki.Identity
	files   Files
	sites   func() int
	submits *fair.Semaphore
	blobs   *lru.Cache[piece.Hash, []byte]
	tables  *lru.Cache[string, *tableMirror]
	sums    *statSums
	kept    *digest[Job, keptJobs]
	names   *digest[string, Names]
	defined *digest[Definition, Defined]
	granted *digest[grantRecord, access.Policy]
	sliced  sliceMirrors
	logs    logMirrors
	proven  *lru.Cache[pki.Statement, struct{}]
	told    *atomic.Int64 // the latest revision that FollowFates has told of

	clusterClock *clusterClock
	holds        *holdCache
}

// New makes a node's handle. Sites counts the cluster's sites, for Manifest.Check.
func New(voters Voters, self *pki.Identity, files Files, sites func() int) *Ledger {
	blobs, _ := lru.New[piece.Hash, []byte](cachedBlobs) // fails only for a size below 1
	tables, _ := lru.New[string, *tableMirror](cachedTables)
	proven, _ := lru.New[pki.Statement, struct{}](cachedProofs)
	return &Ledger{
		voters: voters, store: kv.Store{Voters: voters, Node: self.Node},
		self: self, files: files, sites: sites, submits: fair.NewSemaphore(submitWindow), blobs: blobs, proven: proven,
		tables: tables, sums: newStatSums(), kept: newKeptJobs(), names: newNames(), defined: newDefined(), told: new(atomic.Int64),
		granted: newGranted(), sliced: newSliceMirrors(), logs: newLogMirrors(), clusterClock: new(clusterClock), holds: new(holdCache),
	}
}

// Local returns a handle whose reads come from the nearest voter alone. They
// are quick and need no quorum, but may be behind. ErrNotFound is still certain.
func (l *Ledger) Local() *Ledger {
	local := *l
	local.store.Local = true
	return &local
}

// CaughtUp returns a handle whose reads see every write that had ended before the call. The call costs
// one read by the leader, and the reads then come from the nearest voter.
func CaughtUp(ctx context.Context, l *Ledger) (_ *Ledger, err error) {
	local := l.Local()
	local.store.Floor, err = view(ctx, l.current(), func(t *txn) (int64, error) {
		_, err := t.Peek(namedPrefix) // any key will do
		return t.Revision, err
	})
	return local, err
}

// current returns a handle whose reads go by the leader.
func (l *Ledger) current() *Ledger {
	current := *l
	current.store.Local = false
	return &current
}
