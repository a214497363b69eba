package sitelog

// This file confirms a load that needs the ledger: a table's first at this site, one with a new column or a wider type, a replacement, a heal.
//
// The node that commits it first claims the gate, so that no other load is confirmed meanwhile and nobody gives this one up. It publishes the tail,
// and has the ledger check the load against all that. The write that opens the gate ends the load in the log. If the node
// dies in between, the lead has the ledger decide whether the load came in, and does the rest.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

const (
	// LongestClaim allows for a barrier that waits in vain.
	LongestClaim = tabledb.LongestPause
	claimEvery   = 20 * time.Millisecond
	releaseLimit = 3 * time.Second
)

var errClaimed = errors.New("another load has the gate")

// Commit gives tabledb.ErrGateMoved if it has had to wait for another such load. The load may then no longer need the ledger.
func (p *Publisher) Commit(ctx context.Context, s tabledb.Staged) (tabledb.Load, error) {
	table := tabledb.TableID(s.Table)
	// A dark site must not shut its gate, which only the ledger could open again.
	if err := p.ledger.Reach(ctx, table); err != nil {
		return tabledb.Load{}, fmt.Errorf("a replacement, a heal, a new column or type, and a site's first load of a table need the other sites: %w", err)
	}
	if err := s.Secure(ctx, p.log.Ledger.Files); err != nil {
		return tabledb.Load{}, err
	}
	claim, err := p.claim(ctx, table, s)
	if err != nil {
		return tabledb.Load{}, err
	}
	if err := p.Flush(ctx, table); err != nil {
		return tabledb.Load{}, errors.Join(err, p.release(ctx, table, claim, tabledb.Grant{}, false))
	}
	load, g, err := p.ledger.Enter(ctx, s, claim)
	if errors.Is(err, core.ErrUnavailable) { // a write may be on its way
		return load, err
	} else if err != nil {
		return load, cmp.Or(p.settle(ctx, table, claim), err)
	}
	return load, p.release(ctx, table, claim, g, s.EndsRun())
}

// claim shuts the gate for a load.
func (p *Publisher) claim(ctx context.Context, table string, s tabledb.Staged) (claim piece.Position, err error) {
	for waited, claimant := false, tabledb.Nonce(); ; waited = true {
		var sent piece.Position
		err = p.changeGate(ctx, table, s.Table, func(t *tabledb.LogTxn, gate tabledb.Gate) (tabledb.Gate, error) {
			tail, _ := t.Tail()
			switch {
			case gate.Load != "" && gate.Claimant == claimant: // the answer was lost
				sent = gate.Claim
				return gate, nil
			case gate.Load != "": // even for this load, since that may be by another node
				return gate, errClaimed
			case waited || !slices.ContainsFunc(tail.Open, func(open tabledb.Load) bool { return open.ID == s.Load.ID }):
				return gate, tabledb.ErrGateMoved
			}
			if err := tail.CheckNotRewound(s.Load); err != nil {
				return gate, err
			}
			t.GuardAll() // so its position is after every load's, and the load is still open
			sent = tail.Position + 1
			gate.Load, gate.Claim, gate.Claimant = s.Load.ID, sent, claimant
			return gate, nil
		})
		if !errors.Is(err, errClaimed) {
			return sent, err
		} else if !ctxtime.Sleep(ctx, claimEvery) {
			return 0, fmt.Errorf("%w: %w", err, core.ErrUnavailable)
		}
	}
}

// release opens the gate. The grant says whether the load has entered, and is zero if no write of it was sent.
func (p *Publisher) release(ctx context.Context, table string, claim piece.Position, g tabledb.Grant, endsRun bool) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseLimit)
	defer cancel()
	return p.changeGate(ctx, table, "", func(t *tabledb.LogTxn, gate tabledb.Gate) (_ tabledb.Gate, err error) {
		if gate.Load == "" || gate.Claim != claim {
			return gate, nil
		}
		if g.Claim == claim && g.Entered {
			err, gate = t.EndCommitted(gate.Load, endsRun), following(gate, g)
		}
		gate.Load = ""
		return gate, err
	})
}

// Settle opens a gate that a load has claimed and left shut.
func (p *Publisher) Settle(ctx context.Context, tail tabledb.Tail) error {
	return p.settle(ctx, tail.ID, tail.Gate.Claim)
}

func (p *Publisher) settle(ctx context.Context, table string, claim piece.Position) error {
	g, err := p.ledger.Decide(ctx, table, claim)
	if err != nil {
		return err
	}
	return p.release(ctx, table, claim, g, false)
}
