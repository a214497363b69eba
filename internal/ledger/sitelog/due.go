package sitelog

// This file says which loads are published at once. Only a busy site saves its small loads up, to publish them as one.

import (
	"context"
	"slices"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/ledger/tabledb"
)

const (
	// PublishedWithin is how long a busy site's loads wait. They stay in the log for as long again, for the jobs that run ahead of their records.
	PublishedWithin = time.Minute
	// busyLoads in that time make a site busy with a table.
	busyLoads = 20
	// promptly is two writes over slow links: one that was under way, and the next.
	promptly = 3 * time.Second
	// lookAfter is the pause between two reads by a node whose loads wait for that.
	lookAfter = 10 * time.Millisecond
)

// IsBusy goes by the loads that the log still has.
func (s Standing) IsBusy(now time.Time) bool {
	n := len(s.Tail.Loads)
	return n >= busyLoads && now.Sub(s.Tail.Loads[n-busyLoads].Committed) < PublishedWithin
}

// IsDue reports whether something should be published at once. A job's gate goes by which partitions each site has, by their first pieces, and by its watermark.
func (s Standing) IsDue(now time.Time) bool {
	loads := s.Unpublished()
	if s.HasNews() || len(loads) > 0 && !s.IsBusy(now) {
		return true
	}
	for i := max(1, len(s.Tail.Loads)-len(loads)); i < len(s.Tail.Loads) && s.Table.Watermark.ByRows; i++ {
		if s.Table.Watermark.PassesAnHour(&s.Tail.Loads[i-1], &s.Tail.Loads[i]) {
			return true
		}
	}
	isNew := tabledb.NewAt(s.Table.Latest(), s.Grant.Site)
	return slices.ContainsFunc(loads, func(load tabledb.Load) bool {
		return !load.MayMerge() || slices.ContainsFunc(load.Partitions, isNew)
	})
}

// Lull is for how long a busy site must have had no load for its loads to seem at an end. At a steady rate that happens to one gap in 3,000.
func (s Standing) Lull() time.Duration {
	const gaps = 8
	recent := s.Tail.Loads[max(0, len(s.Tail.Loads)-busyLoads):]
	if len(recent) < 2 {
		return time.Second
	}
	return max(time.Second, gaps*recent[len(recent)-1].Committed.Sub(recent[0].Committed)/time.Duration(len(recent)-1))
}

// AwaitDue gives the lead a moment to publish what is due, so that a script's next command finds it in the ledger.
// It does not wait at a site that seems to be dark.
func (p *Publisher) AwaitDue(ctx context.Context, table string) {
	ctx, cancel := context.WithTimeout(ctx, promptly)
	defer cancel()
	now := p.log.Ledger.Latest()
	s, err := p.Read(ctx, table)
	if err != nil || !s.IsDue(now) || p.isStuck(table, s) {
		return
	}
	for {
		if s.Table, err = p.nextLook(ctx, table); err != nil {
			break
		}
		if s.Grant = s.Table.Grants.Of(s.Grant.Site); len(s.Unpublished()) == 0 && !s.HasNews() {
			return
		}
	}
	p.stuck.Store(table, s.Grant.Published)
}

// nextLook reads the table a moment from now, once for all of the node's loads that wait. At the top of an hour, hundreds may.
func (p *Publisher) nextLook(ctx context.Context, table string) (tabledb.History, error) {
	look := p.looks.DoChan(table, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), promptly)
		defer cancel()
		ctxtime.Sleep(ctx, lookAfter)
		return p.ledger.Table(ctx, table, 0)
	})
	select {
	case <-ctx.Done():
		return tabledb.History{}, ctx.Err()
	case seen := <-look:
		return seen.Val.(tabledb.History), seen.Err
	}
}

// isStuck reports whether nothing has been published since this node last waited in vain.
func (p *Publisher) isStuck(table string, s Standing) bool {
	at, _ := p.stuck.Load(table)
	return at == s.Grant.Published
}
