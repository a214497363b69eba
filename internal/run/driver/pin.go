package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

const (
	// lookEvery is how often the tables of waiting jobs are read. That asks only the nearest voter.
	lookEvery   = 500 * time.Millisecond
	longestWait = job.LongestWait
	// A site that attaches its files shows a late partition only when it lists them
	// again. Each listing is a write to the ledger, so a long wait asks more seldom.
	relistSoonest, relistLatest = 2 * time.Second, time.Minute
	// mostRaces is how often in a row a table may change under a look before that counts as a failed try.
	mostRaces = 20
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
	warned     *ledger.Job // the record, if this driver has changed its warnings

	// members stands in for the mesh in tests.
	members   Members
	judgement judgement
	// sight is what made it wait at the last look. It is nil if that depends on more than a watcher can see, such as a listing or a pause.
	sight *sight
	// backlogged says that it has waited or was taken over, so that thousands may be ready together.
	backlogged bool
	// parked says that it has left the term's running attempts until its turn to be planned.
	parked bool
	// lateAt is when it first had to wait for a late site, if it has.
	lateAt   time.Time
	settling settling
}

// pinned returns the job's input, once all that it waits for is there (rule 1). Its loads are those of the pin, wherever the rows lie by now.
func (g *gate) pinned(ctx context.Context) ([]tabledb.Table, error) {
	j, book := g.record, g.term.Ledger
	for from, races := book.Local(), 0; j.State == ledger.Waiting; {
		if err := book.CheckClock(ctx); err != nil {
			return nil, err
		}
		began := time.Now()
		pinned, w, err := g.look(ctx, from)
		switch {
		case errors.Is(err, core.ErrChanged) && races < mostRaces:
			from, races = book, races+1 // the nearest voter may be behind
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
			g.park(w)
			from, races = book.Local(), 0
			if g.sight == nil {
				ctxtime.Sleep(ctx, lookEvery-time.Since(began)) // a look at a listing has itself waited
			} else {
				g.sight.until = w.limit(g.record, g.lateAt)
				g.term.watcher.sleep(ctx, g.term, g.sight)
			}
		}
	}
	g.running = j
	j.MovedBy = nil
	return book.Input(ctx, j)
}

// look pins the job, or says what it waits for.
func (g *gate) look(ctx context.Context, from *ledger.Ledger) (pinned ledger.Job, w wait, err error) {
	ctx, release := g.turnToLook(ctx)
	defer release()
	g.sight = nil
	tables, without, w, err := g.input(ctx, from)
	if err != nil || w.why != "" {
		return pinned, w, err
	}
	if err := g.record.Values.Check(tables); err != nil {
		return pinned, w, refusal{err}
	}
	if err := refuseSkippedNight(ctx, g.term.Pool, from, g.record, tables); err != nil {
		return pinned, w, err
	}
	tables, doubts, err := ChooseSegments(ctx, from, g.term.Pool, g.record.Spec, tables, g.term.isLeaving, g.term.isDarkNow)
	if err != nil {
		return pinned, w, err
	}
	if err := g.warnAtLast(ctx, from, tables, doubts...); err != nil {
		return pinned, w, err
	}
	columns, err := traceAgain(ctx, from, g.term.Pool, g.record, tables)
	if err != nil {
		return pinned, w, err
	}
	pinned, err = ledger.LineagesOf(g.term.Ledger).Pin(ctx, g.record.Attempt, g.record.Epoch, tables, columns, without...)
	return pinned, w, err
}

// located gives the pinned tables with their rows where this attempt reads them.
func (g *gate) located(ctx context.Context, pinned []tabledb.Table) ([]tabledb.Table, error) {
	if len(g.running.MovedBy) == 0 {
		return pinned, nil
	}
	return g.term.Ledger.Input(ctx, g.running)
}

// giveUp gives the reason to fail a job that has waited long enough, or nil.
func (g *gate) giveUp(w wait, now time.Time) error { return w.giveUp(g.record, g.lateAt, now) }

// limit is when a job gives the wait up, or zero if it never does.
func (w wait) limit(j ledger.Job, lateAt time.Time) time.Time {
	if j.Deadline.IsZero() && w.remedy != "" {
		return lateAt.Add(longestWait)
	}
	return j.Deadline
}

func (w wait) giveUp(j ledger.Job, lateAt, now time.Time) error {
	if limit := w.limit(j, lateAt); limit.IsZero() || !now.After(limit) {
		return nil
	}
	reason := job.Overdue(!j.Deadline.IsZero(), w.why)
	if w.remedy != "" {
		reason += fmt.Sprintf("\n%s; once the input is there, run `braid retry %s`", w.remedy, j.ID)
	}
	return refusal{errors.New(reason)}
}

// input reads the job's tables and what it may go without, or says what it waits
// for: another job, a listing or a late site.
func (g *gate) input(ctx context.Context, from *ledger.Ledger) (tables []tabledb.Table, without []tabledb.Shortfall, w wait, err error) {
	if tables, w.why, err = g.readInput(ctx, from); err != nil {
		return nil, nil, w, err
	} else if w.why != "" {
		return nil, nil, waitForJob(g.sight.unfinished, w.why), nil
	}
	reachable, dark := g.byReach(tables)
	if !g.record.AllowPartial {
		reachable = tables
	}
	if w.why, err = g.listed.unlisted(ctx, g.term.Mesh, reachable, readsOf{g.term.Pool, g.record.Spec, tables}); err != nil || w.why != "" {
		for _, table := range attachedTables(reachable) {
			w.causes = append(w.causes, piece.Cause{Kind: piece.ForInput, Table: table})
		}
		if w.remedy = g.listed.remedy(); len(dark) > 0 && !g.record.AllowPartial {
			w.causes = MissingInput{delays: dark}.causes()
			w.remedy = MissingInput{delays: dark}.Remedy(g.record.ID)
		}
		return nil, nil, w, err
	}
	if !g.record.AllowPartial {
		dark = nil // they have answered, whatever the mesh thinks
	}
	if tables, err = g.keeping(ctx, tables); err != nil {
		return nil, nil, w, err
	}
	if i := slices.IndexFunc(tables, func(t tabledb.Table) bool { return len(t.Columns) == 0 && len(t.SealBy) > 0 }); i >= 0 {
		g.see(tables)
		return nil, nil, wait{why: fmt.Sprintf("no site has loaded table %s yet", tables[i].Name), remedy: "load it at one of its sites",
			causes: []piece.Cause{{Kind: piece.ForInput, Table: tables[i].Name}}}, nil
	}
	v, err := g.judge(ctx, tables)
	v.delays = g.listed.nameUnread(v.delays, tables)
	if v.delays = append(dark, v.delays...); err == nil && len(v.delays) == 0 {
		w.why, w.causes = g.settling.why(tables, time.Now(), func(d delay) activity { return askForActivity(ctx, g.term.Mesh, d.site, d.table) }), MissingInput{delays: g.settling.late}.causes()
	}
	if err != nil || len(v.delays) == 0 || g.record.AllowPartial {
		return v.CutOff(tables), v.shortfalls(func(site piece.Site) bool {
			return g.term.Mesh.Reachable(site) && !slices.ContainsFunc(dark, func(d delay) bool { return d.site == site })
		}), w, err
	}
	if v.isHopeless() {
		return nil, nil, w, refusal{fmt.Errorf("%s\n%s", v.Why(), v.Remedy(g.record.ID))}
	}
	g.relist(v, tables)
	g.settling.note(v)
	g.see(tables)
	return nil, nil, wait{why: v.Why(), remedy: v.Remedy(g.record.ID), causes: v.causes()}, nil
}

// see notes that only a change to the tables or the sites can end the wait. Attached files change without a write to the ledger,
// and a job that keeps an earlier pin goes by more than these tables, so those go on looking.
func (g *gate) see(tables []tabledb.Table) {
	if len(attachedTables(tables))+len(g.record.Kept) == 0 {
		g.sight = sightOf(tables)
		g.sight.sites = siteView{seen: maps.Clone(g.judgement.sites.seen)}
	}
}

// byReach takes the attachments of dark sites out of the tables, and lists them. A
// job that may be partial does without them.
func (g *gate) byReach(tables []tabledb.Table) (reachable []tabledb.Table, dark []delay) {
	for _, table := range tables {
		table.Attachments = slices.DeleteFunc(slices.Clone(table.Attachments), func(at tabledb.Attachment) bool {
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

// judge finds the sites that are behind. The first look fixes which partitions are in the future, so that loads which never stop cannot hold it.
func (g *gate) judge(ctx context.Context, tables []tabledb.Table) (_ MissingInput, err error) {
	if slices.ContainsFunc(tables, func(t tabledb.Table) bool { return ledger.OlderThan(t, g.record) }) {
		return MissingInput{}, core.ErrChanged // it might miss a load that began before the job
	}
	if !g.looked {
		g.looked = true
		// The later of two clocks, so that one which is behind does not put today in the future.
		now := slices.MaxFunc([]time.Time{g.record.Now, g.term.Ledger.Latest()}, time.Time.Compare)
		g.inspection = Inspection{Pool: g.term.Pool, Mesh: cmp.Or[Members](g.members, g.term.Mesh), Spec: g.record.Spec, Now: now, IsProgram: g.record.Program != (core.Blob{})}
	}
	v, err := g.judgement.renew(ctx, g.inspection, tables)
	if err != nil {
		return MissingInput{}, err
	}
	if err := g.warn(ctx, v.expired); err != nil {
		return MissingInput{}, err
	}
	v.delays = slices.DeleteFunc(slices.Clone(v.delays), func(d delay) bool { // a kept version has passed the gate already
		return slices.ContainsFunc(tables, func(t tabledb.Table) bool { return t.Name == d.table && t.IsKept() })
	})
	return v, nil
}

// warnAtLast records the warnings of the input that the job is about to pin, and of the jobs whose outputs it reads.
// Any that it gave sooner might have been made untrue by the wait. So it withdraws those of missing rows that it would not give now,
// unless it has been reported as running, and may keep rows of that time.
func (g *gate) warnAtLast(ctx context.Context, from *ledger.Ledger, tables []tabledb.Table, ofSegments ...string) error {
	inherited, err := inheritedWarnings(ctx, g.term.Pool, from, g.record, tables)
	if err != nil {
		return err
	}
	// A running total would otherwise gain a note of a watermark each night.
	inherited = slices.DeleteFunc(inherited, func(w string) bool { return isWatermarkNote(w, tables) })
	warnings := slices.Concat(g.judgement.verdict.Warnings, g.judgement.rejects, withFewRejectsNotes(inherited), ofSegments)
	kept := slices.DeleteFunc(slices.Clone(tables), func(t tabledb.Table) bool { return !t.IsKept() })
	warnings = slices.DeleteFunc(warnings, func(w string) bool { return isWatermarkNote(w, kept) })
	untrue := slices.DeleteFunc(slices.Clone(g.warnings()), func(w string) bool {
		mayGo := len(g.record.Kept) == 0 && (doubtForm.MatchString(w) || rejectsForm.MatchString(w)) || isWatermarkNote(w, tables) && !isWatermarkNote(w, kept)
		return !mayGo || slices.Contains(warnings, w)
	})
	return g.warn(ctx, warnings, untrue...)
}

// warnings are the job's, as this driver last recorded them.
func (g *gate) warnings() []string {
	if g.warned != nil {
		return g.warned.Warnings
	}
	return g.record.Warnings
}

func (g *gate) warn(ctx context.Context, warnings []string, untrue ...string) error {
	if len(untrue) == 0 && !slices.ContainsFunc(warnings, func(w string) bool { return !slices.Contains(g.warnings(), w) }) {
		return nil
	}
	j, err := g.term.Ledger.Warn(ctx, g.record.Attempt, g.record.Epoch, warnings, untrue...)
	if err == nil {
		g.warned = &j
	}
	return err
}

// relist has late sites list their files again when that is due.
func (g *gate) relist(v MissingInput, tables []tabledb.Table) {
	now := time.Now()
	if now.Before(g.relistAt) {
		return
	}
	g.relistAt = now.Add(min(max(now.Sub(cmp.Or(g.lateAt, now))/10, relistSoonest), relistLatest))
	for _, table := range tables {
		for _, at := range table.Attachments {
			if slices.ContainsFunc(v.delays, func(d delay) bool {
				return slices.Contains([]lack{unloaded, partly, unfinished, behind, incomplete}, d.lack) && d.table == table.Name && d.site == at.Site
			}) {
				delete(g.listed, listingKey{table.Name, at.Since})
			}
		}
	}
}

// readInput reads the job's tables, or says which other job it must wait for.
func (g *gate) readInput(ctx context.Context, from *ledger.Ledger) (tables []tabledb.Table, missing string, err error) {
	for _, name := range g.record.Tables {
		var table tabledb.Table
		if id, isOutput := g.record.Inputs[name]; isOutput {
			if table, missing, err = g.readOutput(ctx, from, name, id); missing != "" {
				g.sight = sightOf(tables)
				g.sight.unfinished = id // if it has finished and its output cannot be read, the watcher ends each sleep
			}
		} else if table, err = from.Table(ctx, name); errors.Is(err, core.ErrNotFound) {
			err = refusal{fmt.Errorf("table %s has been dropped; load it again, then retry the job", name)}
			if slices.ContainsFunc(g.record.Kept, func(p tabledb.Pin) bool { return strings.EqualFold(p.Table, name) }) {
				table, err = tabledb.Table{Name: name}, nil // see keeping
			}
		}
		if err != nil || missing != "" {
			return nil, missing, err
		}
		tables = append(tables, table)
	}
	return tables, "", nil
}

func (a *attempt) readOutput(ctx context.Context, from *ledger.Ledger, name string, id tabledb.JobID) (table tabledb.Table, missing string, err error) {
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
		if snapshot, err := ledger.SegmentsOf(from).CreatedBy(ctx, j); err != nil {
			return table, "", err
		} else if snapshot != nil {
			return snapshot.Outline(name), "", nil
		}
		table, err = from.OutputTable(ctx, name, j, toAvoid(j.Output.Sites, a.term.isLeaving, a.term.isDarkNow))
	}
	if errors.Is(err, ledger.ErrManifestUnread) {
		return table, fmt.Sprintf("it reads the output of job %s (%s), and %v", id, name, err), nil
	}
	if errors.Is(err, core.ErrNotFound) {
		err = refusal{fmt.Errorf("the output of job %s (%s), which it reads, has been dropped; submit both again", id, name)}
	}
	return table, "", err
}
