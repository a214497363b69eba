// Package kv gives the ledger its transactions on etcd. It knows nothing of tables or jobs.
//
// A change is a function that reads and writes through a Txn, and is applied by compare-and-swap. It reads from the
// nearest voter, which may be behind, and the swap proves that the read was current. So a change costs one round of
// consensus. A refusal is always confirmed against the leader. The function may run many times, and must recognise its own effect.
//
// Every value has checksums of itself and of its key, and no write erases a field that a newer release has stored.
package kv

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
)

// Callers branch on these with errors.Is.
var (
	ErrUnavailable = errors.New("the ledger did not answer; most of its voters must be up and in reach")
	ErrNotFound    = errors.New("not found")
	ErrInvalid     = errors.New("refused")
	// ErrTooLarge is an ErrInvalid.
	ErrTooLarge = fmt.Errorf("%w: this is more than the ledger can take in one step, and nothing was changed; do it in parts, such as one site or one partition at a time", ErrInvalid)
)

// The limits of one request, which every voter has.
const MostBytes, MostOps = 8 << 20, 1 << 16

const (
	// A try that went to a dead leader is never answered, so it is given up
	// early. Later tries wait longer, in case the links are only slow.
	firstPatience = 2500 * time.Millisecond
	lastPatience  = 20 * time.Second
	urgeEvery     = 2 * time.Second

	// RetryPause follows a request that got no answer, and RewatchPause a watch that broke.
	RetryPause, RewatchPause = 100 * time.Millisecond, 300 * time.Millisecond
	// longestRetryPause is what Try's pauses grow to. Each is drawn around its length, so that the shippers who have
	// waited for an election or a shut gate do not all return together.
	longestRetryPause = 400 * time.Millisecond
	// RecordsPerRead keeps one answer to about a megabyte, which the slowest link carries well within a try.
	RecordsPerRead = 256
)

// Voters finds a voter to talk to.
type Voters interface {
	// Pick returns a client of the best voter that is known.
	Pick(ctx context.Context) (*clientv3.Client, error)
	// Urge says that someone is waiting on the ledger just now, so that a voter
	// at another site is better than none.
	Urge()
}

// A Store is one node's handle on the records.
type Store struct {
	Voters Voters
	// Node names the writer in a queue.
	Node func() piece.Node
	// Local reads come from the nearest voter alone. They are quick and need no quorum, but may be behind. ErrNotFound is still certain.
	Local bool
	// Floor is the oldest revision that a local read may give. A voter that is behind it asks the leader.
	Floor int64
	// Idle says that nobody waits for its reads.
	Idle bool
	// Unavailable, if set, takes the place of ErrUnavailable's words, for records that are not the ledger's.
	Unavailable string
	// InSite says that all its members are at one site, so that its rounds of consensus cross no link.
	InSite bool
}

// errBusy is for a read that ran out of time after the leader had answered it, so that most voters were up.
const errBusy = reworded("a node ran out of time while it read braid's records, and may be overloaded")

type reworded string

func (r reworded) Error() string { return string(r) }
func (reworded) Unwrap() error   { return ErrUnavailable }

func (s Store) errUnavailable() error {
	if s.Unavailable != "" {
		return reworded(s.Unavailable)
	}
	return ErrUnavailable
}

// Pick returns a client of the best voter that is known.
func (s Store) Pick(ctx context.Context) (*clientv3.Client, error) {
	if !s.Idle {
		s.Voters.Urge()
	}
	return s.Voters.Pick(ctx)
}

// Unanswered marks a failure to get an answer, which is worth another try.
type Unanswered struct{ Err error }

func (u Unanswered) Error() string { return u.Err.Error() }

// Try runs op until a voter answers it. If the context ends first, the error is ErrUnavailable.
func (s Store) Try(ctx context.Context, op func(context.Context, *clientv3.Client) error) error {
	for patience, pause := firstPatience, RetryPause; ; pause = min(pause*5/4, longestRetryPause) {
		client, err := s.Pick(ctx)
		if err == nil {
			once, cancel := context.WithTimeout(ctx, patience)
			began := time.Now()
			err = op(once, client)
			slog.Debug("ledger call", "took", time.Since(began))
			if once.Err() != nil {
				patience = min(patience*3/2, lastPatience)
			}
			cancel()
			if !errors.As(err, new(Unanswered)) {
				return err
			}
		}
		slog.Debug("ledger: no answer", "err", err)
		if ctxtime.Sleep(ctx, pause/2+rand.N(pause)); ctx.Err() != nil {
			return fmt.Errorf("%w (%v): %w", s.errUnavailable(), err, ctx.Err())
		}
	}
}

// View runs a read.
func View[T any](ctx context.Context, s Store, read func(*Txn) (T, error)) (result T, err error) {
	fresh, doubted, answered := !s.Local, false, false
	whole := ctx
	err = s.Try(ctx, func(ctx context.Context, client *clientv3.Client) (err error) {
		t := &Txn{Ctx: ctx, client: client, inSite: s.InSite, fresh: fresh, Doubted: doubted}
		result, err = read(t)
		cause, _ := errors.AsType[Unanswered](err) // which may be another store's
		doubted, answered = true, fresh && t.Revision != 0 && whole.Err() != nil && !errors.Is(cause.Err, ErrUnavailable)
		if !fresh && (errors.Is(err, ErrNotFound) || t.Revision < s.Floor) {
			fresh = true
			result, err = read(&Txn{Ctx: ctx, client: client, inSite: s.InSite, fresh: fresh})
		}
		return err
	})
	if answered && errors.Is(err, ErrUnavailable) {
		err = fmt.Errorf("%w: %w", errBusy, ctx.Err())
	}
	return result, err
}

// Update runs a change until it applies, or until it declines on a current
// read. The change must recognise its own effect, and then write nothing.
func (s Store) Update(ctx context.Context, change func(*Txn) error) error {
	var fresh, unsure bool
	var place turn
	for {
		done, due := false, true
		err := s.Try(ctx, func(ctx context.Context, client *clientv3.Client) error {
			t := &Txn{Ctx: ctx, client: client, inSite: s.InSite, fresh: fresh, Unsure: unsure}
			err := change(t)
			if err == nil && len(t.Writes) > 0 {
				err = checkReplaced(t)
			}
			if errors.As(err, new(Unanswered)) {
				return err
			}
			if err != nil || len(t.Writes) == 0 {
				done, fresh = fresh, true
				return err
			}
			if due, err = place.take(t, s.Node()); !due {
				done = false
				return err
			}
			resp, err := t.commit()
			if err != nil {
				unsure, done, place.queued = true, true, len(t.otherwise) > 0
				return err
			}
			// The voter that refused the swap has applied what made it fail.
			done, fresh, place.queued = resp.Succeeded, false, !resp.Succeeded && len(t.otherwise) > 0
			if done && t.Applied != nil {
				t.Applied(resp.Header.Revision)
			}
			return nil
		})
		if !due && err == nil {
			fresh, err = false, place.await(ctx, s)
		}
		if done || errors.Is(err, ErrUnavailable) {
			place.leave(ctx, s)
			return err
		}
	}
}

// Create sends new records without reading first. It gives the revision at which they were written, or 0 if a guard failed.
// The guards must show that no record is replaced.
func (s Store) Create(ctx context.Context, write func(*Txn)) (revision int64, err error) {
	err = s.Try(ctx, func(ctx context.Context, client *clientv3.Client) error {
		t := &Txn{Ctx: ctx, client: client, inSite: s.InSite}
		write(t)
		resp, err := t.commit()
		if err == nil && resp.Succeeded {
			revision = resp.Header.Revision
		}
		return err
	})
	return revision, err
}

// Watch calls back for each change under a prefix after a revision. It returns
// when the callback says that it is done, or when the watch breaks.
func (s Store) Watch(ctx context.Context, prefix string, after int64, each func(*clientv3.Event) (done bool)) (done bool) {
	client, err := s.Pick(ctx)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	changes := client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(after+1))
	for {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(urgeEvery):
			if !s.Idle {
				s.Voters.Urge()
			}
		case resp, open := <-changes:
			if !open {
				ctxtime.Sleep(ctx, RewatchPause)
				return false
			}
			if slices.ContainsFunc(resp.Events, each) {
				return true
			}
		}
	}
}
