package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"braid/internal/ledger"
	"braid/internal/outbox"
	"braid/internal/piece"
)

const (
	// lookEvery is how often a waiting job looks at its tables. It asks only the
	// nearest voter.
	lookEvery = 500 * time.Millisecond
	// longestWait ends the wait for a late site of a job that has no deadline. It is
	// one night: by then someone must be told, and a mistyped date never arrives.
	longestWait = 6 * time.Hour
	// A site that attaches its files shows a late partition only when it lists them
	// again. Each listing is a write to the ledger, so a long wait asks more seldom.
	relistSoonest, relistLatest = 2 * time.Second, time.Minute
)

// A gate holds an attempt until its input is there. It times its waits by this
// node's monotonic clock, so a new driver begins them again.
type gate struct {
	*attempt
	listed   listings
	relistAt time.Time
	running  ledger.Job // the record, once it is pinned

	// These are set at the first look, once the jobs and listings that it needs are there.
	inspection Inspection
	looked     bool
	awaited    []ledger.AwaitedLoad
	warned     []string
	// firstSeen has each table's version then, and passed the loads that have opened since and are not waited for.
	firstSeen map[string]int64
	passed    []piece.Owner

	// partitions is the verdict on the versions that judged names, without the loads.
	partitions Verdict
	judged     string
	// lateAt is when it first had to wait for a late site, if it has.
	lateAt   time.Time
	settling settling
}

// pinned returns the job's input, once all that it waits for is there (rule 1). Its loads are those of the pin, wherever the rows lie by now.
func (g *gate) pinned(ctx context.Context) ([]ledger.Table, error) {
	j, book := g.record, g.term.Ledger
	for from := book.Local(); j.State == ledger.Waiting; {
		if err := book.CheckClock(ctx); err != nil {
			return nil, err
		}
		tables, without, w, err := g.input(ctx, from)
		if err == nil && w.why == "" {
			err = g.warnAtLast(ctx, from)
		}
		var pinned ledger.Job
		if err == nil && w.why == "" {
			pinned, err = book.Pin(ctx, j.Attempt, j.Epoch, tables, without...)
		}
		switch {
		case errors.Is(err, ledger.ErrChanged):
			from = book // the nearest voter may be behind
		case err != nil:
			return nil, err
		case w.why == "":
			j = pinned
		default:
			if w.remedy != "" && g.lateAt.IsZero() {
				g.lateAt = book.Now()
			}
			if err := g.giveUp(w, book.Now()); err != nil {
				return nil, err
			}
			g.term.with(func() { g.waiting = w })
			from = book.Local()
			pause(ctx, lookEvery)
		}
	}
	g.running = j
	j.MovedBy = nil
	return book.Input(ctx, j)
}

// located gives the pinned tables with their rows where this attempt reads them.
func (g *gate) located(ctx context.Context, pinned []ledger.Table) ([]ledger.Table, error) {
	if len(g.running.MovedBy) == 0 {
		return pinned, nil
	}
	return g.term.Ledger.Input(ctx, g.running)
}

// giveUp gives the reason to fail a job that has waited long enough, or nil.
func (g *gate) giveUp(w wait, now time.Time) error { return w.giveUp(g.record, g.lateAt, now) }

func (w wait) giveUp(j ledger.Job, lateAt, now time.Time) error {
	var reason string
	switch {
	case !j.Deadline.IsZero() && now.After(j.Deadline):
		reason = "the deadline passed while " + w.why
	case w.remedy == "":
		return nil
	case j.Deadline.IsZero() && now.Sub(lateAt) > longestWait:
		reason = fmt.Sprintf("it has waited %v, the most without a --deadline, and still %s", longestWait, w.why)
	default:
		return nil
	}
	if w.remedy != "" {
		reason += fmt.Sprintf("\n%s; once the input is there, run `braid retry %s`", w.remedy, j.ID)
	}
	return refusal{errors.New(reason)}
}

// input reads the job's tables and what it may go without, or says what it waits
// for: another job, a listing or a late site.
func (g *gate) input(ctx context.Context, from *ledger.Ledger) (tables []ledger.Table, without []ledger.Shortfall, w wait, err error) {
	if tables, w.why, err = g.readInput(ctx, from); err != nil || w.why != "" {
		return nil, nil, wait{why: w.why, inTurn: true}, err
	}
	reachable, dark := g.byReach(tables)
	if !g.record.AllowPartial {
		reachable = tables
	}
	if w.why, err = g.listed.unlisted(ctx, g.term.Mesh, reachable); err != nil || w.why != "" {
		if w.remedy = g.listed.remedy(); len(dark) > 0 && !g.record.AllowPartial {
			w.remedy = Verdict{delays: dark}.Remedy(g.record.ID)
		}
		return nil, nil, w, err
	}
	if !g.record.AllowPartial {
		dark = nil // they have answered, whatever the mesh thinks
	}
	if tables, err = g.keeping(ctx, from, tables); err != nil {
		return nil, nil, w, err
	}
	if i := slices.IndexFunc(tables, func(t ledger.Table) bool { return len(t.Columns) == 0 && len(t.SealBy) > 0 }); i >= 0 {
		return nil, nil, wait{why: fmt.Sprintf("no site has loaded table %s yet", tables[i].Name), remedy: "load it at one of its sites"}, nil
	}
	v, err := g.judge(ctx, tables)
	if v.delays = append(dark, v.delays...); err == nil && len(v.delays) == 0 {
		w.why = g.settling.why(tables, time.Now())
	}
	if err != nil || len(v.delays) == 0 || g.record.AllowPartial {
		return tables, v.shortfalls(func(site piece.Site) bool {
			return g.term.Mesh.Reachable(site) && !slices.ContainsFunc(dark, func(d delay) bool { return d.site == site })
		}), w, err
	}
	if v.isHopeless() {
		return nil, nil, w, refusal{fmt.Errorf("%s\n%s", v.Why(), v.Remedy(g.record.ID))}
	}
	g.relist(v, tables)
	g.settling.note(v)
	return nil, nil, wait{why: v.Why(), remedy: v.Remedy(g.record.ID)}, nil
}

// byReach takes the attachments of dark sites out of the tables, and lists them. A
// job that may be partial does without them.
func (g *gate) byReach(tables []ledger.Table) (reachable []ledger.Table, dark []delay) {
	for _, table := range tables {
		table.Attachments = slices.DeleteFunc(slices.Clone(table.Attachments), func(at ledger.Attachment) bool {
			skip := !g.term.Mesh.Reachable(at.Site)
			if skip {
				dark = append(dark, delay{table: table.Name, site: at.Site, lack: unlisted})
			}
			return skip
		})
		reachable = append(reachable, table)
	}
	return reachable, dark
}

// judge finds the sites that are behind. The first look fixes which loads the job
// waits for, and which partitions are in the future, so that loads which never
// stop cannot hold it.
func (g *gate) judge(ctx context.Context, tables []ledger.Table) (_ Verdict, err error) {
	if slices.ContainsFunc(tables, func(t ledger.Table) bool { return t.OlderThan(g.record) }) {
		return Verdict{}, ledger.ErrChanged // it might miss a load that began before the job
	}
	first := !g.looked
	if first {
		// The later of two clocks, so that one which is behind does not put today in the future.
		now := slices.MaxFunc([]time.Time{g.record.Now, g.term.Ledger.Latest()}, time.Time.Compare)
		g.inspection = Inspection{Pool: g.term.Pool, Mesh: g.term.Mesh, Spec: g.record.Spec, Now: now}
	}
	if state := g.stateOf(tables); state != g.judged {
		if g.partitions, err = g.inspection.judgePartitions(ctx, tables); err != nil {
			g.judged = ""
			return Verdict{}, err
		}
		g.judged = state
	}
	if err := g.warn(ctx, g.partitions.expired); err != nil {
		return Verdict{}, err
	}
	if first {
		if g.awaited, err = g.await(ctx, g.partitions.open); err != nil {
			return Verdict{}, err
		}
		g.looked, g.firstSeen = true, map[string]int64{}
		for _, table := range tables {
			g.firstSeen[table.Name] = table.Seen()
		}
	}
	if err := g.awaitDelayed(ctx, tables); err != nil {
		return Verdict{}, err
	}
	return g.partitions.withLoads(g.awaited, tables, g.term.Mesh.SiteStanding), nil
}

// warnAtLast records the warnings of the input that the job is about to pin, and of the jobs whose outputs it reads.
// Any that it gave sooner might have been made untrue by the wait.
func (g *gate) warnAtLast(ctx context.Context, from *ledger.Ledger) error {
	warnings := slices.Clone(g.partitions.Warnings)
	for _, id := range g.record.Inputs {
		j, err := from.Job(ctx, id)
		if err != nil {
			return err
		}
		warnings = append(warnings, j.Warnings...)
	}
	return g.warn(ctx, warnings)
}

func (g *gate) warn(ctx context.Context, warnings []string) (err error) {
	if slices.ContainsFunc(warnings, func(w string) bool { return !slices.Contains(g.record.Warnings, w) && !slices.Contains(g.warned, w) }) {
		if _, err = g.term.Ledger.Warn(ctx, g.record.Attempt, g.record.Epoch, warnings); err == nil {
			g.warned = append(g.warned, warnings...)
		}
	}
	return err
}

// await gives the loads to wait for: those that an earlier driver recorded, or else the open ones.
func (g *gate) await(ctx context.Context, open []ledger.AwaitedLoad) ([]ledger.AwaitedLoad, error) {
	j := g.record
	if len(j.Awaited) > 0 || len(open) == 0 {
		return j.Awaited, nil
	}
	j, err := g.term.Ledger.Await(ctx, j.Attempt, j.Epoch, open)
	return j.Awaited, err
}

// awaitDelayed adds the open loads that the first look may have missed because their site could not record them. The inquiry
// does not find those, since the pin will have seen them. They are few: each began before its site saw a later version than that look.
func (g *gate) awaitDelayed(ctx context.Context, tables []ledger.Table) error {
	for _, table := range tables {
		for _, load := range table.Loading {
			i := slices.IndexFunc(g.partitions.open, func(open ledger.AwaitedLoad) bool { return open.ID == load.ID })
			awaited := slices.ContainsFunc(g.awaited, func(a ledger.AwaitedLoad) bool { return a.ID == load.ID || a.ID == load.Announcement })
			if i < 0 || awaited || !load.MayPrecede(g.firstSeen[table.Name]) || slices.Contains(g.passed, load.ID) {
				continue
			}
			// The site comes first, since a loader may overtake its notice. One that does not answer may keep such a notice.
			delayed := outbox.Ask(ctx, g.term.Mesh, load.Site, table.Name) != nil
			if !delayed {
				var err error
				if delayed, err = g.term.Ledger.WasDelayed(ctx, table.Name, load); err != nil {
					return err
				}
			}
			if delayed {
				g.awaited = append(slices.Clip(g.awaited), g.partitions.open[i])
			} else {
				g.passed = append(g.passed, load.ID)
			}
		}
	}
	return nil
}

// stateOf names all that a verdict on partitions depends on, so that 200 waiting
// jobs do not each judge ninety days of partitions twice a second.
func (g *gate) stateOf(tables []ledger.Table) string {
	var state []any
	for _, table := range tables {
		state = append(state, table.Version, table.Seen())
	}
	for _, site := range g.term.Mesh.Sites() {
		state = append(state, site, g.term.Mesh.SiteStanding(site), g.term.Mesh.Reachable(site))
	}
	return fmt.Sprintln(state...)
}

// relist has late sites list their files again when that is due.
func (g *gate) relist(v Verdict, tables []ledger.Table) {
	now := time.Now()
	if now.Before(g.relistAt) {
		return
	}
	g.relistAt = now.Add(min(max(now.Sub(cmp.Or(g.lateAt, now))/10, relistSoonest), relistLatest))
	for _, table := range tables {
		for _, at := range table.Attachments {
			if slices.ContainsFunc(v.delays, func(d delay) bool {
				return slices.Contains([]lack{unloaded, partly, unfinished, vanished, thinned}, d.lack) && d.table == table.Name && d.site == at.Site
			}) {
				delete(g.listed, listingKey{table.Name, at.Since})
			}
		}
	}
}

// readInput reads the job's tables, or says which other job it must wait for.
func (a *attempt) readInput(ctx context.Context, from *ledger.Ledger) (tables []ledger.Table, missing string, err error) {
	for _, name := range a.record.Tables {
		var table ledger.Table
		if id, isOutput := a.record.Inputs[name]; isOutput {
			table, missing, err = a.readOutput(ctx, from, name, id)
		} else if table, err = from.Table(ctx, name); errors.Is(err, ledger.ErrNotFound) {
			err = refusal{fmt.Errorf("table %s has been dropped; load it again, then retry the job", name)}
			if slices.ContainsFunc(a.record.Kept, func(p ledger.Pin) bool { return strings.EqualFold(p.Table, name) }) {
				table, err = ledger.Table{Name: name}, nil // see keeping
			}
		}
		if err != nil || missing != "" {
			return nil, missing, err
		}
		tables = append(tables, table)
	}
	return tables, "", nil
}

func (a *attempt) readOutput(ctx context.Context, from *ledger.Ledger, name string, id ledger.JobID) (table ledger.Table, missing string, err error) {
	j, err := from.Job(ctx, id)
	if err == nil && j.State.Ended() && j.State != ledger.Finished {
		j, err = a.term.Ledger.Job(ctx, id) // the nearest voter may not have heard of a retry
	}
	switch {
	case err != nil:
	case !j.State.Ended():
		return table, fmt.Sprintf("job %s (%s), whose output it reads, has not finished", id, name), nil
	case j.State != ledger.Finished:
		return table, "", refusal{fmt.Errorf("it reads the output of job %s (%s), which is %s; retry that job, then this one", id, name, j.State)}
	default:
		table, err = from.OutputTable(ctx, name, j, toAvoid(j.Output.Sites, a.term.isLeaving, a.term.isDarkNow))
	}
	if errors.Is(err, ledger.ErrManifestUnread) {
		return table, fmt.Sprintf("it reads the output of job %s (%s), and %v", id, name, err), nil
	}
	if errors.Is(err, ledger.ErrNotFound) {
		err = refusal{fmt.Errorf("the output of job %s (%s), which it reads, has been dropped; submit both again", id, name)}
	}
	return table, "", err
}
