package sitelog

// This file says which loads are published at once. Only a busy site saves its small loads up, to publish them as one.

import (
	"context"
	"slices"
	"sync"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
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
	return s.HasNews() || len(loads) > 0 && (!s.IsBusy(now) || s.urgent.isAmong(s))
}

// An urgentLoad is the first of a table's unpublished loads that a job's gate goes by. Every commit asks whether there
// is one, so a node looks at each load once for each version of the table.
type urgentLoad struct {
	mu sync.Mutex
	// version and published say what it has gone by, and isNew is of that version.
	version   int64
	published piece.Position
	isNew     func(tabledb.Partition) bool
	// seen is the position of the last load that it has looked at, and found says that this one is urgent.
	seen  piece.Position
	found bool
}

func (u *urgentLoad) isAmong(s Standing) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.isNew == nil || u.version != s.Table.Version || u.published != s.Grant.Published {
		u.version, u.published, u.seen, u.found = s.Table.Version, s.Grant.Published, s.Grant.Published, false
		u.isNew = tabledb.NewAt(s.Table.Latest(), s.Grant.Site)
	}
	loads, mark := s.Tail.Loads, s.Table.Watermark
	for i := len(loads) - len(s.Tail.After(u.seen)); i < len(loads) && !u.found; i++ {
		load := &loads[i]
		passesAnHour := i > 0 && mark.ByRows && mark.PassesAnHour(&loads[i-1], load)
		u.seen, u.found = load.Positions.Last, passesAnHour || !load.MayMerge() || slices.ContainsFunc(load.Partitions, u.isNew)
	}
	return u.found && u.seen <= s.Tail.Position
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
// It does not wait at a site that seems to be dark, or has a backlog.
func (p *Publisher) AwaitDue(ctx context.Context, table string) {
	ctx, cancel := context.WithTimeout(ctx, promptly)
	defer cancel()
	now := p.log.Ledger.Latest()
	s, err := p.Read(ctx, table)
	if err != nil || p.isStuck(table, s) || p.IsBacklog(s.Unpublished()) || !s.IsDue(now) {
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
