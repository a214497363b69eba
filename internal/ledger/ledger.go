// Package ledger is the one replicated record of tables, jobs and manifests.
//
// Every change is a pure function on a record, applied by compare-and-swap. It
// reads from the nearest voter, which may be behind, and the swap proves that
// the read was current. So a change costs one round of consensus, and no key is
// shared by all jobs. A refusal is always confirmed against the leader.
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
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/fair"
	"braid/internal/piece"
	"braid/internal/pki"
)

// Callers branch on these with errors.Is.
var (
	ErrUnavailable = errors.New("the ledger did not answer; most of its voters must be up and in reach")
	ErrNotFound    = errors.New("not found")
	ErrInvalid     = errors.New("refused")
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

const (
	// A try that went to a dead leader is never answered, so it is given up
	// early. Later tries wait longer, in case the links are only slow.
	firstPatience = 2500 * time.Millisecond
	lastPatience  = 20 * time.Second
	retryPause    = 100 * time.Millisecond
	urgeEvery     = 2 * time.Second
	rewatchPause  = 300 * time.Millisecond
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
	// Pick returns a client of the best voter that is known.
	Pick(ctx context.Context) (*clientv3.Client, error)
	// Urge says that someone is waiting on the ledger just now, so that a voter
	// at another site is better than none.
	Urge()
	// Lopsided reports whether one site has most of the votes, though the cluster has others.
	Lopsided() bool
	// AwaitSecondSite returns once a member at one of those others has a revision, or the ledger is no longer lopsided.
	AwaitSecondSite(ctx context.Context, revision int64) error
	// Restored is when the ledger was last restored, or long ago if it never was.
	Restored() time.Time
}

// A Ledger is one node's handle on the ledger. Its reads see every write that
// ended before they began, at the cost of a round trip to the leader.
type Ledger struct {
	voters  Voters
	self    *pki.Identity
	files   Files
	sites   func() int
	local   bool
	idle    bool // nobody waits for its reads
	submits *fair.Semaphore
	blobs   *lru.Cache[piece.Hash, []byte]
	tables  *lru.Cache[string, *tableMirror]
	sums    *statSums
	kept    *digest[Job, []Job]
	names   *digest[JobID, map[string]JobID]
	defined *digest[Definition, Defined]
	proven  *lru.Cache[pki.Statement, struct{}]
	told    *atomic.Int64 // the latest revision that FollowFates has told of

	timepiece *timepiece
}

// New makes a node's handle. Sites counts the cluster's sites, for Manifest.Check.
func New(voters Voters, self *pki.Identity, files Files, sites func() int) *Ledger {
	blobs, _ := lru.New[piece.Hash, []byte](cachedBlobs) // fails only for a size below 1
	tables, _ := lru.New[string, *tableMirror](cachedTables)
	proven, _ := lru.New[pki.Statement, struct{}](cachedProofs)
	return &Ledger{
		voters: voters, self: self, files: files, sites: sites, submits: fair.NewSemaphore(submitWindow), blobs: blobs, proven: proven,
		tables: tables, sums: newStatSums(), kept: newKeptJobs(), names: newNames(), defined: newDefined(), told: new(atomic.Int64),
		timepiece: new(timepiece),
	}
}

// Local returns a handle whose reads come from the nearest voter alone. They
// are quick and need no quorum, but may be behind. ErrNotFound is still certain.
func (l *Ledger) Local() *Ledger {
	local := *l
	local.local = true
	return &local
}

func (l *Ledger) pick(ctx context.Context) (*clientv3.Client, error) {
	if !l.idle {
		l.voters.Urge()
	}
	return l.voters.Pick(ctx)
}

// unanswered marks a failure to get an answer from etcd, which is worth another try.
type unanswered struct{ error }

// try runs op until a voter answers it.
func (l *Ledger) try(ctx context.Context, op func(context.Context, *clientv3.Client) error) error {
	for patience := firstPatience; ; {
		client, err := l.pick(ctx)
		if err == nil {
			once, cancel := context.WithTimeout(ctx, patience)
			err = op(once, client)
			if once.Err() != nil {
				patience = min(patience*3/2, lastPatience)
			}
			cancel()
			if !errors.As(err, new(unanswered)) {
				return err
			}
		}
		slog.Debug("ledger: no answer", "err", err)
		if pause(ctx, retryPause); ctx.Err() != nil {
			return fmt.Errorf("%w (%v): %w", ErrUnavailable, err, ctx.Err())
		}
	}
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
