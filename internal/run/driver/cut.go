package driver

// This file is a site's answer to a job's driver (inquiry.go). It has three outcomes for each table:
//
//   - The job waits, for a load that was open when it first asked, or for a debt.
//   - The site makes its cut. That has every load which it has confirmed beyond the pinned version.
//   - The job starts again, since one of those loads cannot be added to that version.
//
// A job starts again only once for each site, unless it has waited for a debt. Its next pin has all that the site had confirmed by
// then, and so all from before the submission. The next cut may therefore end before a load that does not fit.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/plan"
)

const (
	cutMethod = "driver.Cut"
	// A site that waits says why after firstWord, and again when that changes or after lastWord. It answers at once when the wait is over.
	firstWord, lastWord = 500 * time.Millisecond, 15 * time.Second
	// Meanwhile it looks at each change of its log, but less often the longer it has waited. The ledger may end the wait too.
	longestPause, lookAtLeastEvery = 500 * time.Millisecond, 2 * time.Second
	// cutWithin is ample for a site that must first publish its tail.
	cutWithin = 30 * time.Second
	// largeTail is the least for which a job is planned again, if it outweighs what the plan was made for.
	largeTail = 256 << 20
)

// A cutQuestion asks a site for its cuts of all a job's loaded tables.
type cutQuestion struct {
	Attempt piece.Owner
	// Spec has only what the planner needs to tell which partitions the job reads, and Outputs the columns of its other tables.
	Spec      ledger.Spec
	IsProgram bool
	Outputs   []plan.Table
	Pins      []tabledb.Pin
	// Overtook is the site's entry in the job's record. Heard says that it has answered before, and Told has what it last said that it waits for.
	Overtook piece.Position
	Heard    bool
	Told     string
	// Asking says that the job has yet to be reported as running.
	Asking bool
	// Twinned names a table of which its cut and another site's have the same file (twins.go).
	Twinned string
	// LeftOut are the sites of which the job reads no rows.
	LeftOut []piece.Site
	// Sole names the tables of which no other site makes a cut, so that the driver has no files to compare.
	Sole []string
}

// A cutAnswer has the Cuts, unless it has Outdated or Why.
type cutAnswer struct {
	Cuts     []ledger.Cut
	Without  []tabledb.Shortfall
	Warnings []string
	// Contents has, by table, a hash of each file in the cut.
	Contents map[string][]uint64
	// Outdated names tables of which the job needs a newer version. That must have the site's loads up to the Position.
	Outdated []string
	Position piece.Position
	// These are as in a wait.
	Why, Remedy string
	Causes      []piece.Cause
}

func questionFor(site piece.Site, j ledger.Job, pinned []tabledb.Table) cutQuestion {
	q := cutQuestion{Attempt: j.Attempt, IsProgram: j.Program != (core.Blob{}), Overtook: j.Overtook[site], Heard: slices.Contains(j.Heard, site)}
	q.Spec = ledger.Spec{SQL: j.Query(), Now: j.Now, TimeZone: j.TimeZone, User: j.User, Creates: j.Creates, Writes: j.Writes, AllowPartial: j.AllowPartial}
	for _, s := range j.Partial {
		if s.LeftOut {
			q.LeftOut = append(q.LeftOut, s.Site)
		}
	}
	for _, table := range pinned {
		if table.IsOutput() {
			q.Outputs = append(q.Outputs, plan.Table{Name: table.Name, Columns: table.Columns})
			continue
		}
		// A pin from before there were cuts has no name for them.
		pin := tabledb.Pin{Table: table.Name, Version: table.Version, CutName: cmp.Or(table.CutName, string(j.Attempt))}
		if slices.Contains(table.Grants.Sites(), site) {
			pin.Published = map[piece.Site]piece.Position{site: table.Grants.Of(site).Published}
			if len(table.Grants.Sites()) == 1 {
				q.Sole = append(q.Sole, table.Name)
			}
		}
		q.Pins = append(q.Pins, pin)
	}
	return q
}

func askForCut(ctx context.Context, m *mesh.Mesh, site piece.Site, q cutQuestion) (cutAnswer, error) {
	ctx, cancel := whileInReach(ctx, m, site, cutWithin)
	defer cancel()
	return mesh.CallLead[cutQuestion, cutAnswer](ctx, m, site, cutMethod, q)
}

// whileInReach also ends when the site goes dark or has another lead, since a call to the old one may never be answered.
func whileInReach(ctx context.Context, m *mesh.Mesh, site piece.Site, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	asked, _ := m.Lead(site)
	go func() {
		defer cancel()
		for ctxtime.Sleep(ctx, lookEvery) {
			if lead, _ := m.Lead(site); lead != asked || !m.Reachable(site) {
				return
			}
		}
	}()
	return ctx, cancel
}

// A cutter answers for a site. It keeps nothing, so two leads at once do no harm.
type cutter struct {
	book    *ledger.Ledger
	pool    *kernel.Pool
	members Members
}

func (c cutter) serve(m *mesh.Mesh) {
	mesh.Serve(m, cutMethod, c.answer)
	mesh.Serve(m, activityMethod, c.activity)
}

func (c cutter) answer(ctx context.Context, q *cutQuestion) (*cutAnswer, error) {
	hasShare := slices.ContainsFunc(q.Pins, func(pin tabledb.Pin) bool { return len(pin.Published) > 0 }) // then the job waits in any case
	if site := c.book.Log.Site(); len(q.Pins) > 0 && !hasShare && !q.Heard && !q.Spec.AllowPartial && c.book.Log.MayHideFailures(ctx) {
		return &cutAnswer{
			Why:    fmt.Sprintf("site %s has yet to say whether a load failed there while it was cut off, since its log does not answer", site),
			Remedy: fmt.Sprintf("see `braid doctor`, and start most nodes of site %s again", site), Causes: []piece.Cause{{Kind: piece.ForDark, Site: site}},
		}, nil
	}
	cuts := make([]cutting, len(q.Pins))
	all, ctx := errgroup.WithContext(ctx)
	for i, pin := range q.Pins {
		cuts[i] = cutting{cutter: c, cutQuestion: q, pin: pin, site: c.book.Log.Site()}
		all.Go(func() error { return cmp.Or(cuts[i].run(ctx), cuts[i].listContents(ctx), cuts[i].noteRejects(ctx)) })
	}
	if err := all.Wait(); err != nil {
		return c.explain(err)
	}
	answer := cutAnswer{Contents: map[string][]uint64{}}
	var lacks []MissingInput
	for _, each := range cuts {
		if each.outdated {
			answer.Outdated, answer.Position = append(answer.Outdated, each.pin.Table), max(answer.Position, each.tail.Position)
		} else if each.cut.End > each.cut.After {
			answer.Cuts = append(answer.Cuts, ledger.Cut{Table: each.pin.Table, Site: each.site, End: each.cut.End})
			answer.Contents[each.pin.Table], answer.Warnings = each.contents, append(answer.Warnings, each.warnings...)
		}
		if answer.Without = append(answer.Without, each.cut.Without...); len(each.lacks.delays) > 0 {
			lacks = append(lacks, each.lacks)
		}
	}
	if len(lacks) > 0 { // it starts again only when it has waited for all, since it will not insist a second time
		id, _ := tabledb.JobOf(q.Attempt)
		answer = cutAnswer{Remedy: lacks[0].Remedy(id)}
		for _, v := range lacks {
			w := wait{why: answer.Why, causes: answer.Causes}.and(wait{why: v.Why(), causes: v.causes()})
			answer.Why, answer.Causes = w.why, w.causes
		}
	}
	return &answer, nil
}

// A cutting is a site's work on one table of one question.
type cutting struct {
	cutter
	*cutQuestion
	pin       tabledb.Pin
	site      piece.Site
	judgement judgement
	// pinned are the tables of the question's pins, once they have been read.
	pinned []tabledb.Table

	// These are of its last look.
	cut      sitelog.Cut
	tail     tabledb.Tail
	lacks    MissingInput
	outdated bool
	contents []uint64
	warnings []string
}

func (c *cutting) key() sitelog.CutKey {
	return sitelog.CutKey{TableID: tabledb.TableID(c.pin.Table), Name: c.pin.CutName}
}

// run looks until the job need not wait, or it is time to tell the driver that it must.
func (c *cutting) run(ctx context.Context) error {
	for began := time.Now(); ; {
		if err := c.look(ctx); errors.Is(err, core.ErrChanged) && ctx.Err() == nil {
			continue
		} else if err != nil || len(c.lacks.delays) == 0 {
			return err
		}
		waited, limit := time.Since(began), c.patience(c.lacks.Why())
		if waited >= limit {
			return nil
		}
		waiting, cancel := context.WithTimeout(ctx, min(limit-waited, lookAtLeastEvery))
		if ctxtime.Sleep(waiting, min(waited/8, longestPause)) {
			c.book.Log.Follow(waiting, c.tail.ID, c.tail.Position, func(string) bool { return true })
		}
		cancel()
	}
}

func (c *cutting) look(ctx context.Context) (err error) {
	cuts := sitelog.CutsOf(c.book.Log)
	if c.cut, c.tail, err = cuts.Read(ctx, c.key()); err != nil {
		return err
	}
	after, hasShare := c.pin.Published[c.site]
	if c.lacks = (MissingInput{}); c.Twinned == c.pin.Table {
		c.outdated = true
		return c.flush(ctx)
	} else if c.cut.Made || c.Heard {
		return c.lookAgain(ctx, hasShare)
	} else if err := c.yieldToMerges(ctx); err != nil {
		return err
	} else if err := c.book.Log.ProveAt(ctx, c.tail, c.pin.Version); err != nil {
		return err
	} else if err := c.findTwins(ctx); err != nil {
		return err
	}
	was := c.cut
	if err := c.findLacks(ctx); err != nil {
		return err
	}
	if c.cut.Attempt = c.Attempt; c.Spec.AllowPartial && !c.lacks.hasDoubles() {
		c.cut.Without, c.lacks = c.lacks.shortfalls(func(piece.Site) bool { return true }), MissingInput{}
	} else if len(c.lacks.delays) > 0 {
		if c.cut.Exists() && c.cut.Owed == was.Owed && c.cut.Doubled == was.Doubled {
			return nil
		}
		return cuts.Write(ctx, c.key(), c.cut)
	}
	if c.outdated, err = c.mayHaveDroppedTwin(ctx); err != nil {
		return err
	}
	if c.cut.After, c.cut.End = after, after; !c.outdated && (c.tail.Name != "" || hasShare) {
		if err := c.findEnd(ctx); err != nil {
			return err
		}
	}
	if c.outdated {
		return c.flush(ctx)
	} else if c.cut.Made = true; !hasShare {
		return nil
	}
	return cuts.Make(ctx, c.key(), c.cut)
}

// lookAgain is for a job that the site has answered before. Its cut cannot change, so it starts again if that is lost, or if a load
// has failed before it is reported as running. That load may have been repeated since, and then its rows lie beyond the cut.
func (c *cutting) lookAgain(ctx context.Context, hasShare bool) error {
	if c.outdated = hasShare && (!c.cut.Made || c.cut.HasLeft(c.tail)); c.outdated || !c.Asking || c.Spec.AllowPartial {
		return nil
	}
	c.tail.Open, c.cut.Owed = nil, false
	err := c.findLacks(ctx)
	c.outdated, c.lacks = c.cut.Owed || c.cut.Made && c.Overtook == 0 && c.tail.Failed > c.cut.Written, MissingInput{}
	return err
}

// latest reads the table as of the newest revision that the log has gone by. One that is not there has only its name.
func (c *cutting) latest(ctx context.Context) (table tabledb.Table, err error) {
	judged := c.book.Log.NewestJudged(c.tail)
	for _, from := range []*ledger.Ledger{c.book.Local(), c.book} {
		table, err = from.Table(ctx, c.pin.Table)
		if errors.Is(err, core.ErrNotFound) {
			return tabledb.Table{Name: c.pin.Table}, nil
		} else if err != nil || table.Version >= c.pin.Version && table.ReadAt >= c.tail.Gate.Floor && table.Version >= judged {
			break
		}
	}
	return table, err
}

// inspection gives what the planner needs. The cut's own table is the first.
func (c *cutting) inspection(ctx context.Context) (in Inspection, tables []tabledb.Table, _ error) {
	if c.pinned == nil {
		pinned, err := c.book.Pinned(ctx, c.Pins...)
		if err != nil {
			return in, nil, err
		}
		c.pinned = pinned
	}
	for _, table := range c.pinned {
		if table.Name == c.pin.Table {
			tables = slices.Insert(tables, 0, table)
		} else {
			tables = append(tables, tabledb.Table{Name: table.Name, Columns: table.Columns})
		}
	}
	for _, output := range c.Outputs {
		tables = append(tables, tabledb.Table{Name: output.Name, Columns: output.Columns})
	}
	now := slices.MaxFunc([]time.Time{c.Spec.Now, c.book.Latest()}, time.Time.Compare)
	return Inspection{Pool: c.pool, Mesh: c.members, Spec: c.Spec, Now: now, IsProgram: c.IsProgram, sites: viewOf(c.members)}, tables, nil
}

// findLacks finds the debts and the open loads in partitions that the job may read. The first look fixes which loads those can be.
func (c *cutting) findLacks(ctx context.Context) error {
	if len(c.tail.Open)+len(c.tail.Owed.Partitions) == 0 {
		return nil
	}
	in, tables, err := c.inspection(ctx)
	if err != nil {
		return err
	}
	table, err := c.latest(ctx)
	if err != nil {
		return err
	}
	committed := c.book.Log.LoadsRepeating(table, c.tail, c.unsettledLoads())
	table.Loading, table.FailedLoads = c.tail.Open, []tabledb.FailedLoad{c.tail.Owed}
	table.FailedLoads[0].Site, table.FailedLoads[0].Since = c.site, table.Version+1
	asked := slices.Compact(slices.Sorted(slices.Values(partitionsOf(table.Loading...))))
	if slices.ContainsFunc(slices.Concat(asked, c.tail.Owed.Partitions), table.Retention.HasExpired) {
		table = tabledb.WithTail(table, c.tail.Loads) // whose partitions may show that the retention goes by a second date
	}
	failed := table.OpenFailedLoads()
	for _, debts := range failed {
		asked = append(asked, debts.Partitions...)
	}
	var q questionnaire
	q.ask(plan.PartitionQuestion{Table: c.pin.Table, Partitions: slices.Compact(slices.Sorted(slices.Values(asked)))}, func(passed plan.PartitionAnswer) {
		read := passedByAny(passed)
		if !c.cut.Exists() {
			c.cut.Awaited = openLoads(table, read)
		}
		c.lacks.noteFailedLoads(table, failed, read, in.sites.standing)
		c.cut.Owed, c.cut.Doubled = c.cut.Owed || len(c.lacks.delays) > 0, c.cut.Doubled || c.lacks.hasDoubles()
		c.lacks.noteOpenLoads(table, committed, c.site, c.cut.Awaited, read)
	})
	return c.judgement.settle(ctx, in, tables, &q)
}

// unsettledLoads gives the Files of the open and the awaited loads, by their ids.
func (c *cutting) unsettledLoads() map[piece.Owner]piece.ID {
	files := make(map[piece.Owner]piece.ID, len(c.tail.Open))
	for _, load := range c.cut.Awaited {
		files[load.ID] = load.Files
	}
	for i := range c.tail.Open {
		files[c.tail.Open[i].ID] = c.tail.Open[i].Files
	}
	return files
}

// findEnd sets the cut's end, or finds the pin outdated.
func (c *cutting) findEnd(ctx context.Context) error {
	var loads []tabledb.Load
	if _, hasShare := c.pin.Published[c.site]; hasShare {
		loads = c.tail.After(c.cut.After)
		// In a new epoch the log may have lost a cut that has been read, and the loads in it.
		isOfOldEpoch := max(c.cut.After, c.Overtook).Epoch() < c.tail.Position.Epoch()
		if c.outdated = c.tail.Gate.Trimmed > c.cut.After || isOfOldEpoch; c.outdated {
			return nil
		}
	}
	if len(loads) == 0 && c.tail.Gate.Floor <= c.pin.Version {
		return nil
	}
	latest, err := c.latest(ctx)
	if err != nil {
		return err
	}
	fitting, overtaken := loads, tabledb.HasUnloggedChange(latest, c.site, c.pin, c.tail)
	if i := slices.IndexFunc(loads, func(l tabledb.Load) bool { return l.Judged > c.pin.Version }); i >= 0 && (overtaken || !tabledb.OnlyGrewSince(latest, c.pin.Version)) {
		fitting = loads[:i] // or the job might read both a dropped file and its second load
	}
	fitting, outweighs, err := c.passingTheGate(ctx, fitting)
	if err != nil {
		return err
	}
	if insists, left := c.Overtook == 0 || c.cut.Owed, loads[len(fitting):]; insists {
		c.outdated = overtaken || len(left) > 0 || outweighs && c.Overtook == 0
	} else {
		c.outdated = len(left) > 0 && left[0].Positions.Last <= c.Overtook
	}
	if len(fitting) > 0 {
		c.cut.End, c.cut.Loads = fitting[len(fitting)-1].Positions.Last, len(fitting)
	}
	return nil
}

// passingTheGate leaves out the loads from the first that is among a partition's first pieces, if the gate would have judged otherwise with those: the
// job might read one site's rows of a date that the others have yet to load or seal. It also reports whether the loads would upset the job's plan.
func (c *cutting) passingTheGate(ctx context.Context, loads []tabledb.Load) (_ []tabledb.Load, outweighs bool, _ error) {
	if len(loads) == 0 {
		return nil, false, nil
	}
	in, tables, err := c.inspection(ctx)
	if err != nil {
		return nil, false, err
	}
	pinned, isNew := tables[0], tabledb.NewAt(tables[0], c.site)
	first := slices.IndexFunc(loads, func(l tabledb.Load) bool {
		return slices.ContainsFunc(l.Partitions, func(p tabledb.Partition) bool { return p.Rows > 0 && isNew(p) })
	})
	if first < 0 {
		return loads, outweigh(loads, pinned), nil
	}
	tables[0].FailedLoads = nil // each site answers for its own
	before, err := c.judgement.renew(ctx, in, tables)
	if err != nil {
		return nil, false, err
	}
	published, err := c.asPublished(ctx, loads)
	if err != nil {
		return nil, false, err
	}
	tables[0] = tabledb.WithTail(tables[0], published)
	with, err := c.judgement.renew(ctx, in, tables)
	if with.addsTo(before) {
		loads = loads[:first]
	}
	return loads, outweigh(loads, pinned), err
}

// addsTo reports whether a verdict has a delay or a doubt that another lacks.
func (v MissingInput) addsTo(other MissingInput) bool {
	isNew := func(d delay) bool {
		return !slices.ContainsFunc(other.delays, func(known delay) bool { return known.String() == d.String() })
	}
	return slices.ContainsFunc(v.delays, isNew) || slices.ContainsFunc(v.Warnings, func(w string) bool { return doubtForm.MatchString(w) && !slices.Contains(other.Warnings, w) })
}

// outweigh reports whether some loads are large, and larger than all that the sites together have in their partitions.
func outweigh(loads []tabledb.Load, pinned tabledb.Table) bool {
	var bytes int64
	partitions := map[string]bool{}
	for _, load := range loads {
		for _, p := range load.Partitions {
			bytes, partitions[p.Name] = bytes+p.Bytes, true
		}
	}
	if bytes < largeTail {
		return false
	}
	for _, load := range pinned.Loads {
		bytes -= load.Only(func(p tabledb.Partition) bool { return partitions[p.Name] }).Sum().Bytes
	}
	return bytes > 0
}
