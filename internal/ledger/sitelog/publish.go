package sitelog

// This file moves a table's tail into the ledger, and keeps the site's gate in step with its grant. Any node of the site may do either.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// The slowest link carries a write of bytesAtOnce well within a try. Each of its loads may have a list to copy first.
const loadsAtOnce, bytesAtOnce = 128, 2 << 20

// A Publisher is a node's tabledb.Publisher.
type Publisher struct {
	// CheckRoom, if set, must pass before the ledger is told of a table that it lacks. A table's failures take little room, but there is no end of new tables.
	CheckRoom func(context.Context) error
	// BatchLoads is how many loads the lead merges without waiting for the minute to end.
	BatchLoads int

	log    *Log
	ledger tabledb.Publications
	// turns has a core.Latch for each table, since a node's second write would only lose to its first.
	turns sync.Map
	// stuck has, by table, the published position at which AwaitDue last gave up.
	stuck sync.Map
	// urgent has an urgentLoad for each table.
	urgent sync.Map
	looks  singleflight.Group
}

func newPublisher(l *Log) *Publisher {
	return &Publisher{BatchLoads: batchLoads, log: l, ledger: tabledb.Publications{Ledger: l.Ledger}}
}

// A Standing is a table as the site's log has it, and as the ledger had it no earlier than the gate's Floor.
type Standing struct {
	Tail  tabledb.Tail
	Table tabledb.History
	Grant tabledb.Grant

	ledgerEra uint64
	urgent    *urgentLoad
}

// Read needs no other site, unless this one has no member of the ledger that is up to date.
func (p *Publisher) Read(ctx context.Context, table string) (s Standing, err error) {
	urgent, _ := p.urgent.LoadOrStore(table, new(urgentLoad))
	s.ledgerEra, s.urgent = p.log.Ledger.Voters.Era(), urgent.(*urgentLoad)
	if s.Tail, err = p.log.Read(ctx, table); err != nil {
		return s, err
	}
	if s.Table, err = p.ledger.Table(ctx, table, s.Tail.Gate.Floor); err != nil {
		return s, err
	}
	s.Grant = s.Table.Grants.Of(p.log.Site())
	return s, p.log.Prove(ctx, s.Tail, s.Grant)
}

// Unpublished gives the loads that the ledger lacks.
func (s Standing) Unpublished() []tabledb.Load { return s.Tail.After(s.Grant.Published) }

// HasNews reports whether the ledger lacks a seal, a watermark, a change of the site's debts or the start of its first load, or waits for the site to pause.
func (s Standing) HasNews() bool {
	isNew := func(e tabledb.Event) bool { return e.At > s.Grant.Published }
	opens := s.Table.Name != "" && s.Grant.State == tabledb.GrantEnded && len(s.Tail.Open) > 0
	return s.Grant.State == tabledb.GrantAsked || slices.ContainsFunc(s.Tail.Events, isNew) ||
		s.Tail.Changed > s.Grant.Published && (!tabledb.ShowsOwed(s.Table, s.Grant.Site, s.Tail.Owed) || opens != s.Grant.Opening && s.Tail.Gate.Load == "")
}

// FlushUpTo leaves the loads after a position for a later batch, unless there is news and no backlog.
// It gives ErrBehind if it is asked for the WholeTail of a backlog.
func (p *Publisher) FlushUpTo(ctx context.Context, table string, last piece.Position) error {
	turn, _ := p.turns.LoadOrStore(table, core.NewLatch())
	if err := turn.(core.Latch).Lock(ctx); err != nil {
		return fmt.Errorf("%w: %w", core.ErrUnavailable, err)
	}
	defer turn.(core.Latch).Unlock()
	var goal, published piece.Position
	for {
		s, err := p.Read(ctx, table)
		if err != nil {
			return err
		}
		if goal == 0 {
			goal = min(last, s.Tail.Changed)
		}
		if !s.IsInStep() {
			if err := p.Follow(ctx, s); err != nil {
				return err
			}
			continue
		}
		s.Grant.Published = max(s.Grant.Published, published) // the nearest member may not have the last write yet
		loads := s.Unpublished()
		if behind := p.IsBacklog(loads); behind && last == WholeTail {
			return ErrBehind
		} else if behind || !s.HasNews() {
			if loads = loads[:max(0, len(loads)-len(s.Tail.After(last)))]; len(loads) == 0 {
				return nil
			}
		}
		g, err := p.publish(ctx, s, loads)
		if err != nil && !errors.Is(err, core.ErrChanged) {
			return err
		} else if published = g.Published; err == nil && published >= goal && g.State != tabledb.GrantAsked {
			return nil
		}
	}
}

// publish makes one write of the first unpublished loads, which may leave some of those for the next.
func (p *Publisher) publish(ctx context.Context, s Standing, loads []tabledb.Load) (tabledb.Grant, error) {
	if s.Table.Name == "" && p.CheckRoom != nil {
		if err := p.CheckRoom(ctx); err != nil {
			return s.Grant, err
		}
	}
	timeline, err := p.log.currentTimeline(ctx)
	if err != nil {
		return s.Grant, err
	}
	next := tabledb.Publication{Tail: s.Tail, Loads: loads, UpTo: s.Tail.Changed, LedgerEra: s.ledgerEra, Timeline: timeline}
	if all := s.Unpublished(); len(loads) > 0 && len(all) > 1 {
		batches, err := p.log.Batches().List(ctx, s.Tail.ID)
		if err != nil {
			return s.Grant, err
		}
		mixed, upTo := firstWrite(next.Loads, batches)
		if upTo < all[len(all)-1].Positions.Last {
			next.UpTo = upTo
		}
		next.Loads = mixed
	}
	// Each copy takes several round trips, and a site that returns has a batch for every minute of its outage.
	copying, while := errgroup.WithContext(ctx)
	for _, load := range next.Loads {
		copying.Go(func() error { return p.mirror(while, load) })
	}
	if err := copying.Wait(); err != nil {
		return s.Grant, err
	}
	return p.ledger.Publish(ctx, next)
}

// firstWrite gives the first of some loads, or their batches, that one write can take, and the position that those cover.
// That is at least one load, which fits, since the site's log has taken it.
func firstWrite(loads []tabledb.Load, batches []tabledb.Batched) (mixed []tabledb.Load, upTo piece.Position) {
	for most := loadsAtOnce; ; {
		mixed, upTo = tabledb.WithBatches(loads, batches, most)
		fit, bytes := 0, 0
		for ; fit < len(mixed); fit++ {
			if bytes += len(kv.Encode(mixed[fit])); bytes > bytesAtOnce && fit > 0 {
				break
			}
		}
		switch {
		case fit == len(mixed):
			return mixed, upTo
		case fit < most:
			most = fit
		case most > 1: // a batch takes along all the loads between its members
			most /= 2
		default:
			most, batches = loadsAtOnce, nil
		}
	}
}

// mirror gives a second site a long list of files, since every site compares its offers with that, even while this one is dark.
func (p *Publisher) mirror(ctx context.Context, load tabledb.Load) error {
	file, isFile := load.Sources.File()
	if !isFile {
		return nil
	}
	if _, err := p.log.Ledger.Files.Get(ctx, load.ID, file, load.Site); errors.Is(err, tabledb.ErrListLost) {
		return nil // it must not hold up the loads after it; the other sites fetch it once a holder is back (lists.Mirror)
	}
	if err := p.log.Ledger.Files.Mirror(ctx, load.ID, file); err != nil {
		return fmt.Errorf("copy the list of the files of %s to a second site: %w", load.ID, err)
	}
	return nil
}

// IsInStep reports whether the gate is as the grant would have it.
func (s Standing) IsInStep() bool {
	gate, want := s.Tail.Gate, following(s.Tail.Gate, s.Grant)
	if s.Grant.State != tabledb.GrantAsked && s.Grant.Missed <= gate.Floor { // only an answer needs the very revision
		want.Floor = gate.Floor
	}
	return gate == want
}

// following gives the gate for a grant, unless it has followed a later one.
func following(gate tabledb.Gate, g tabledb.Grant) tabledb.Gate {
	if g.Written >= gate.Floor {
		gate.Floor, gate.Granted = g.Written, g.State != tabledb.GrantEnded
		gate.Paused = g.State == tabledb.GrantAsked || g.State == tabledb.GrantPaused
		if g.State == tabledb.GrantAsked {
			gate.LastAsked = max(gate.LastAsked, g.Written)
		}
	}
	return gate
}

// Follow opens or shuts the gate as the grant says.
func (p *Publisher) Follow(ctx context.Context, s Standing) error {
	return p.changeGate(ctx, s.Tail.ID, s.Table.Name, func(_ *tabledb.LogTxn, gate tabledb.Gate) (tabledb.Gate, error) {
		return following(gate, s.Grant), nil
	})
}

func (p *Publisher) changeGate(ctx context.Context, id, name string, change func(*tabledb.LogTxn, tabledb.Gate) (tabledb.Gate, error)) error {
	return p.log.Change(ctx, id, func(t *tabledb.LogTxn) error {
		tail, err := t.Tail()
		if err != nil {
			return err
		}
		head := tail.LogHead
		if head.Gate, err = change(t, head.Gate); err == nil && head.Gate != tail.Gate {
			t.PutHead(cmp.Or(tail.Name, name), head)
		}
		return err
	})
}

// Resume ends a pause that nobody has used.
func (p *Publisher) Resume(ctx context.Context, table string) error {
	return p.ledger.Resume(ctx, table)
}
