// Package keep looks after what jobs and loads leave behind.
//
// Each site's lead runs a Keeper. It keeps every file of an output at two sites, no fewer
// and in the end no more. It gives up loads whose loader has gone, applies the cluster's
// Policy to outputs and to the history of jobs, and keeps the ledger within its quota.
//
//	audit.go     which files this site should hold, and does not
//	adopt.go     which it holds, and is not named for
//	sites.go     which other sites are dark, which are lost, and what they lack
//	repair.go    what to copy where, and which copies are surplus
//	mend.go      doing that
//	clock.go     the time by which things expire
//	exposure.go  telling people what is short of copies meanwhile
//	slices.go    which slices must go, and slices_space.go which do not fit
//
// A Keeper deletes no file. It only writes to the ledger that an owner is dead or that a
// copy is surplus, and package site does the rest. It remembers nothing that matters, and two
// at once do no harm: ledger/copies.go has the argument.
package keep

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

const (
	renewMethod, silenceMethod = "keep.Renew", "keep.Silence"

	// SilentAfter is how long a loader must go without renewing its load to be taken for dead, at the least.
	SilentAfter  = 2 * api.RenewEvery
	silenceEvery = 250 * time.Millisecond

	roundEvery = 3 * time.Second
	askTimeout = 5 * time.Second
)

// Config is what a node lends to its keeper.
type Config struct {
	Mesh   *mesh.Mesh
	Ledger *ledger.Ledger
	// Locate lists the live nodes of a site that hold each file.
	Locate func(context.Context, *mesh.Mesh, piece.Site, map[piece.Owner][]piece.Hash) (map[piece.Hash][]piece.Node, error)
	// Ship sends a file from this site to another, and returns once it is synced there. Unless it
	// is urgent, it gets only what jobs leave of the link.
	Ship func(ctx context.Context, owner piece.Owner, file piece.File, to piece.Site, urgent bool) error
	// Stock counts the files that the site's live nodes have for each attempt. Its version changes after any
	// loss, and is 0 until there is a count.
	Stock func() (files map[piece.Owner]int, version uint64)
	// Links are the site's outgoing ones, and Room is the share of its disks that is free.
	Links func() map[piece.Site]order.Link
	Room  func() float64
	// Space describes the site's disks, and says what they mean for each running attempt.
	Space func() (lead.Space, map[piece.Owner]order.ShortageState)
	// SetHoldsSlices tells the lead whether slices take space at the site, in which case it fails no job for lack of it.
	SetHoldsSlices func(bool)
}

// A Keeper is a node's readiness to keep its site.
type Keeper struct {
	Config
	site  piece.Site
	clock func() time.Time // the machine's
	began time.Time
	term  atomic.Pointer[leadership]
}

// A leadership is one unbroken term as the lead.
type leadership struct {
	*Keeper
	id uint64
	// These count changes to jobs' records and to loads', so that duties can rest while there are none.
	changes, loadChanges atomic.Int64
	// noOpenLoad is when the site was last seen to have none.
	expired, noOpenLoad look
	outputs             index
	auditor             auditor
	adopter             adopter
	holdings            atomic.Pointer[holdings]
	counted             atomic.Pointer[map[piece.Owner]int] // the stock that holdings account for; nil until they do for any
	watcher             watcher
	situation           atomic.Pointer[situation] // empty, and so calling for nothing, while the site has no output
	queues              [tasks]queue
	underWay            [trim]*semaphore.Weighted // bytes, for each kind of copy

	replaced         spells[tabledb.JobID]
	unclaimed        spells[tabledb.JobID] // the programs that have no job
	tidied, released time.Time
	// quiet has the position at which each table of the site's log was seen to have no open load.
	quiet     map[string]piece.Position
	toCompact checkpoint

	mu   sync.Mutex
	idle spells[piece.Owner]
}

// A look is when a duty last went through the records, and how many changes they had had by then.
type look struct {
	changes int64
	at      time.Time
}

var errNotLead = errors.New("this node does not lead its site now; ask again")

// New offers the keeper's services on the node's port.
func New(config Config) *Keeper {
	k := &Keeper{Config: config, site: config.Mesh.Self().Site(), clock: time.Now, began: time.Now()}
	mesh.Serve(k.Mesh, clockMethod, func(context.Context, *struct{}) (*time.Time, error) { return new(k.clock()), nil })
	mesh.Serve(k.Mesh, sureTimeMethod, k.sureTime)
	mesh.Serve(k.Mesh, siteClocksMethod, k.siteClocks)
	mesh.Serve(k.Mesh, reportMethod, k.report)
	mesh.Serve(k.Mesh, confirmMethod, k.confirm)
	mesh.Serve(k.Mesh, renewMethod, k.renewed)
	mesh.Serve(k.Mesh, silenceMethod, k.silence)
	return k
}

// A lull is for how long a lead has had no word of an open load. Each term counts from its own beginning.
type lull struct {
	Term   uint64
	Length time.Duration
}

func (k *Keeper) silence(_ context.Context, load *piece.Owner) (*lull, error) {
	t := k.term.Load()
	if t == nil {
		return nil, errNotLead
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, known := t.idle[*load]; !known {
		t.idle[*load] = time.Now()
	}
	return &lull{t.id, t.idle.length(time.Now(), *load)}, nil
}

// Silent gives those of a site's open loads that nobody renews. It waits until each has been renewed, has ended,
// or has been silent for SilentAfter.
func Silent(ctx context.Context, m *mesh.Mesh, site piece.Site, loads []piece.Owner) (silent []piece.Owner, err error) {
	for last := map[piece.Owner]lull{}; len(loads) > 0; time.Sleep(silenceEvery) {
		var undecided []piece.Owner
		for _, load := range loads {
			switch now, err := ask[piece.Owner, lull](ctx, m, site, silenceMethod, load); {
			case err != nil:
				return nil, err
			case now.Length >= SilentAfter:
				silent = append(silent, load)
			case now.Length >= last[load].Length || now.Term != last[load].Term:
				last[load], undecided = now, append(undecided, load)
			}
		}
		loads = undecided
	}
	return silent, nil
}

func ask[Q, A any](ctx context.Context, m *mesh.Mesh, site piece.Site, method string, question Q) (A, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return mesh.CallLead[Q, A](ctx, m, site, method, question)
}

func (k *Keeper) newTerm() *leadership {
	t := &leadership{Keeper: k, id: rand.Uint64(), idle: spells[piece.Owner]{}}
	t.auditor = auditor{counts: map[tabledb.JobID]int{}, suspects: map[tabledb.JobID]bool{}, missing: map[tabledb.JobID]gap{}}
	t.adopter.seen = map[piece.Owner]int{}
	t.watcher.heard = map[piece.Site]holdings{}
	t.holdings.Store(new(holdings))
	t.situation.Store(new(situation))
	for i := range t.underWay {
		t.underWay[i] = semaphore.NewWeighted(bytesUnderWay)
	}
	return t
}

// Run keeps the site until the context ends.
func (k *Keeper) Run(ctx context.Context) {
	t := k.newTerm()
	k.term.Store(t)
	defer k.term.CompareAndSwap(t, nil)
	mend := func(kind task) func(context.Context, Policy) error {
		return func(ctx context.Context, _ Policy) error { return t.mend(ctx, kind) }
	}
	var duties sync.WaitGroup
	defer duties.Wait()
	var calls []chan Policy
	for name, duty := range map[string]func(context.Context, Policy) error{
		"check this site's files": t.audit, "name this site's copies": t.adopt, "watch the other sites": t.watch,
		"replace lost copies": mend(rescue), "replace absent copies": mend(relocate), "drop surplus copies": mend(trim),
		"give up idle loads": t.abandon, "tidy the site's log": t.tidyLog, "expire": t.expire, "free space in the ledger": t.reclaim,
		"look after slices": (&sliceKeeper{Keeper: k}).round,
	} {
		call := make(chan Policy)
		calls = append(calls, call)
		duties.Go(func() {
			for policy := range call {
				warn(ctx, name, duty(ctx, policy))
			}
		})
		defer close(call)
	}
	duties.Go(func() { k.Ledger.FollowFates(ctx, t.noteChange, t.noteAnyChange) })
	// The duties share one timer and one read of the policy, since waking up is most of an idle lead's work.
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(roundEvery):
		}
		policy, err := ReadPolicy(ctx, k.Ledger.Local())
		warn(ctx, "read the policy", err)
		for i := 0; i < len(calls) && err == nil; i++ {
			select {
			case calls[i] <- policy:
			default: // it is still busy with an earlier round
			}
		}
	}
}

func (t *leadership) noteChange(owner piece.Owner) {
	if _, isAttempt := tabledb.JobOf(owner); isAttempt {
		t.changes.Add(1)
	} else {
		t.loadChanges.Add(1)
	}
}

func (t *leadership) noteAnyChange() {
	t.changes.Add(1)
	t.loadChanges.Add(1)
}

func warn(ctx context.Context, step string, err error) {
	if err != nil && ctx.Err() == nil {
		slog.Warn("keep: "+step, "err", err)
	}
}
