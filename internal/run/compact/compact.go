// Package compact merges the small segments of SQL tables, and frees the files of rows that have been overwritten or deleted.
//
// A compaction is a job of the table's owner, at a priority that gets only what other jobs leave idle. It always yields: no statement
// waits for it or fails because of it, and it is cancelled if one has changed any of its rows, or may yet (ledger/segment_publish.go).
// One site's lead begins them. It remembers nothing that matters, and two at once only waste work. See journal/segments.md.
package compact

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/driver"
	"braid/internal/storage/keep"
)

const (
	lookEvery, lookWithin = 5 * time.Second, time.Minute
	peekEvery             = 100 * time.Millisecond
	// A table that has not changed is looked at again after this long, since its outputs age.
	reviewAfter = time.Hour
	// The wait doubles with each compaction in a row that has not finished, at most so many times.
	mostDoublings = 10
	// A table that never rests is compacted after so many times the wait.
	mostWaits  = 30
	background = -1
)

// A Compactor is a node's readiness to begin compactions.
type Compactor struct {
	book     *ledger.Ledger
	site     piece.Site
	inCharge func() bool
}

// New is told how to find out whether this site is the one that begins them.
func New(book *ledger.Ledger, site piece.Site, inCharge func() bool) Compactor {
	return Compactor{book, site, inCharge}
}

// Run does a lead's duty until the context ends.
func (c Compactor) Run(ctx context.Context) {
	tables := map[tabledb.JobID]*progress{}
	for c.rest(ctx, tables) {
		if !c.inCharge() {
			continue
		}
		looking, cancel := context.WithTimeout(ctx, lookWithin)
		err := c.round(looking, tables, time.Now())
		if cancel(); err != nil && ctx.Err() == nil {
			slog.Info("compact tables; will try again", "err", err) // which costs only time, and so is no warning
		}
	}
}

// rest lasts until the next look, or until a statement has ended for which a compaction waits. It is false once the context has ended.
func (c Compactor) rest(ctx context.Context, tables map[tabledb.JobID]*progress) bool {
	for range lookEvery / peekEvery {
		if !ctxtime.Sleep(ctx, peekEvery) {
			return false
		}
		for _, p := range tables {
			if p.behind == "" {
				continue
			}
			if j, err := c.book.Local().Job(ctx, p.behind); err != nil || j.State != ledger.Running {
				p.behind = ""
				return true
			}
		}
	}
	return true
}

func (c Compactor) round(ctx context.Context, tables map[tabledb.JobID]*progress, now time.Time) error {
	from := c.book.Local()
	logged, err := ledger.SegmentsOf(from).Tables(ctx)
	if err != nil || len(logged) == 0 {
		return err
	}
	defined, err := from.Definitions().List(ctx)
	if err != nil {
		return err
	}
	destinations, err := destinationsOf(ctx, from) // without them, tables are still compacted
	maps.DeleteFunc(tables, func(id tabledb.JobID, _ *progress) bool { _, isDefined := defined.Tables[id]; return !isDefined })
	for _, d := range defined.All {
		if _, hasLog := slices.BinarySearch(logged, d.Job); hasLog {
			tables[d.Job] = cmp.Or(tables[d.Job], new(progress))
			err = errors.Join(err, c.tend(ctx, d, destinations[d.Job], tables[d.Job], now))
		}
	}
	return err
}

// tend begins a compaction once the table has rested for as long as a replaced output is kept, so that a backfill is compacted once.
func (c Compactor) tend(ctx context.Context, d ledger.Definition, to destination, p *progress, now time.Time) error {
	from := c.book.Local()
	if busy, err := p.follow(ctx, from, now); busy || err != nil {
		return err
	}
	table, err := ledger.SegmentsOf(from).Latest(ctx, d.Job)
	if err != nil || table == nil || table.Version == p.tidyVersion && to == p.tidyFor && now.Sub(p.tidyAt) < reviewAfter {
		return err
	}
	outputs, err := outputsOf(ctx, from, table)
	if err != nil {
		return err
	}
	strays, err := to.strays(ctx, from, outputs)
	if err != nil {
		return err
	} else if len(strays) > 0 && p.moves.areDue(now) {
		return c.begin(ctx, to.move(strays).spec(table, d), p)
	}
	next := choose(outputs, d.PartitionBy)
	if len(next.segments) == 0 {
		*p = progress{tidyVersion: table.Version, tidyFor: to, tidyAt: now, moves: p.moves}
		return nil
	}
	if policy, err := keep.ReadPolicy(ctx, from); err != nil || p.waited(table.Version, now) < policy.Replaced {
		return err
	}
	return c.begin(ctx, p.fit(next).spec(table, d), p)
}

func (c compaction) spec(table *ledger.TableSnapshot, d ledger.Definition) ledger.Spec {
	spec := table.Compaction(d, c.segments, c.order)
	if c.family != (piece.ID{}) {
		spec.Writes.Family = &c.family
	}
	return spec
}

// follow reports whether the table's last compaction is still open.
func (p *progress) follow(ctx context.Context, from *ledger.Ledger, now time.Time) (busy bool, _ error) {
	if p.job == "" {
		return false, nil
	}
	j, err := from.Job(ctx, p.job)
	if err != nil && !errors.Is(err, core.ErrNotFound) || !j.State.Ended() {
		return true, err
	}
	p.ended(j, now)
	return false, nil
}

func outputsOf(ctx context.Context, from *ledger.Ledger, table *ledger.TableSnapshot) (outputs []output, _ error) {
	kept, err := from.KeptJobs(ctx)
	if err != nil {
		return nil, err
	}
	rules, err := ledger.ResidencyOf(from).Rules(ctx)
	jobs := map[piece.Owner]*ledger.Job{}
	for i := range kept {
		jobs[kept[i].Attempt] = &kept[i]
	}
	isDoubted := func(a piece.Owner) bool {
		return jobs[a] != nil && len(jobs[a].Partial)+len(driver.DoubtsOf(*jobs[a])) > 0
	}
	for _, live := range table.Outputs() {
		if j := jobs[live.Segments[0].Attempt]; j != nil {
			outputs = append(outputs, output{
				LiveOutput: live, age: from.Now().Sub(j.Ended), doubted: slices.ContainsFunc(live.Needs(), isDoubted),
				whole: j.ReplacesAll(), restricted: ledger.RegionsOf(rules, *j).Whole().Restricts(), movedTo: *cmp.Or(j.Family(), new(piece.ID)),
			})
		}
	}
	return outputs, err
}

// begin submits a compaction, unless the table has one already that an earlier lead began, or a statement that it would give way to.
func (c Compactor) begin(ctx context.Context, spec ledger.Spec, p *progress) error {
	open, err := c.book.Local().OpenJobs(ctx)
	if err != nil {
		return err
	}
	for _, j := range open {
		switch {
		case j.TableID() != spec.Writes.Table:
		case j.Does(ledger.Compact):
			p.job = j.ID
			return nil
		case j.Does(ledger.Rewrite) && j.State == ledger.Running && len(spec.Writes.PartitionBy) == 0:
			p.behind = j.ID
			return nil
		}
	}
	spec.RequestID, spec.Now, spec.Priority = "compact-"+rand.Text(), c.book.Now(), background
	j, err := c.book.Submit(ctx, spec, c.site, nil, false)
	if p.job = j.ID; err == nil {
		slog.Info("compacting a table", "table", spec.Writes.Key.String(), "segments", len(spec.Writes.Segments), "job", j.ID, "moves", spec.Family() != nil)
	}
	return err
}
