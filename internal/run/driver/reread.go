package driver

// Each part of an output is at two sites, and a job that reads it picks one. That choice is fixed with the pin (rule 1),
// so to go on from the other copy takes a new attempt. It has the very same input, as outputs never change and the pins of
// loaded tables are carried over.
//
// A job whose loaded rows have been handed to an heir goes on in the same way. It does so only when it has to, once the drained site
// has gone, so a drain neither waits for a job nor throws its work away.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/decide/order"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/run/site"
)

const (
	// leastReread is how long a job waits for a site before it reads elsewhere. A lead is replaced well within it.
	leastReread = 10 * time.Second
	// A job that finds no better place looks again after a tenth of its wait, but within these bounds.
	lookAgainSoonest, lookAgainLatest = 2 * time.Second, time.Minute
	// goneLooks in a row must find a part nowhere, since a node that has just started may not have listed its files.
	goneLooks = 3
	// namedWithin is ample for the sites that stay to name copies which a ledger from an old backup does not know.
	namedWithin = 30 * time.Second
	// overviewLimit is how long a lead may take to say which of its nodes are down.
	overviewLimit = 5 * time.Second
)

// A rereading is what an attempt knows of whether it should read at other sites.
type rereading struct {
	// readAt has the sites at which it reads outputs, and loadedAt those that hold its other rows.
	readAt, loadedAt []piece.Site
	// began is when it was first checked, and soundAt when it last had no reason to read elsewhere.
	began, soundAt time.Duration
	lookAt         time.Duration
	looking        bool
	goneLooks      int
}

func rereadingOf(tables []tabledb.Table) (r rereading) {
	for _, table := range tables {
		for _, h := range tabledb.SharesOf(table) {
			if table.Version < 0 {
				r.readAt = append(r.readAt, h.Site)
			} else {
				r.loadedAt = append(r.loadedAt, h.Site)
			}
		}
	}
	return r
}

// isDark reports whether a site is of no use to this one's jobs: it cannot be reached, or nothing can leave it. It needs the term's lock.
func (t *term) isDark(s piece.Site) bool {
	return !t.Mesh.Reachable(s) || s != t.self && t.atlas.Stranded(s, t.now()) > 0
}

// isDarkNow is isDark for callers that do not hold the lock.
func (t *term) isDarkNow(s piece.Site) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.isDark(s)
}

func (t *term) isLeaving(s piece.Site) bool { return t.Mesh.SiteStanding(s) != mesh.Serving }

// toAvoid lists the sites that have a flaw, for tabledb.Reading. The flaws are given with the worst last.
func toAvoid(sites []piece.Site, flaws ...func(piece.Site) bool) (avoid []piece.Site) {
	for _, flawed := range flaws {
		for _, s := range sites {
			if flawed(s) {
				avoid = append(slices.DeleteFunc(avoid, func(listed piece.Site) bool { return listed == s }), s)
			}
		}
	}
	return avoid
}

func (t *term) isRemoved(s piece.Site) bool { return t.Mesh.SiteStanding(s) == mesh.Removed }

// A trouble is a reason to read elsewhere.
type trouble struct {
	why     string // as a warning ends
	missing *order.Missing
	// final says that a site has been removed, so that no wait can bring it back.
	final bool
}

func (a *attempt) trouble() trouble {
	at, used := a.rereading.readAt, slices.Concat(a.rereading.loadedAt, a.rereading.readAt)
	if i := slices.IndexFunc(used, a.term.isRemoved); i >= 0 && a.heldUp {
		return trouble{why: fmt.Sprintf("at other sites than %s, which has been removed", used[i]), final: true}
	}
	for _, s := range a.rereading.loadedAt {
		if a.term.isLeaving(s) {
			at = append(slices.Clip(at), s)
		}
	}
	if i := slices.IndexFunc(at, a.term.isDark); i >= 0 && a.heldUp {
		return trouble{why: fmt.Sprintf("at other sites than %s, which was dark", at[i])}
	}
	if m := a.driver.MissingPart(); m != nil {
		return trouble{why: "from other copies, since a site had lost a part of " + m.Table, missing: m}
	}
	return trouble{}
}

// rereadIfDue waits as long as the attempt had run, so that starting again costs at most twice what foresight would have.
func (a *attempt) rereadIfDue() {
	r, now, trouble := &a.rereading, a.term.now(), a.trouble()
	if r.began == 0 {
		r.began, r.soundAt = now, now
	}
	if trouble.why == "" {
		r.soundAt, r.goneLooks = now, 0
		return
	}
	waited, patience := now-r.soundAt, leastReread
	if !trouble.final {
		patience = max(leastReread, r.soundAt-r.began)
	}
	if r.looking || now < r.lookAt || waited < patience {
		return
	}
	r.looking = true
	a.term.work.Go(func() {
		gone, err := a.reread(trouble, waited)
		if err != nil && a.ctx.Err() == nil && !errors.Is(err, core.ErrFenced) {
			slog.Warn("find other copies of a job's input; will try again", "job", a.record.ID, "err", err)
		}
		hopeless := false
		a.term.with(func() {
			r.looking, r.lookAt = false, a.term.now()+min(max(waited/10, lookAgainSoonest), lookAgainLatest)
			if r.goneLooks++; !gone {
				r.goneLooks = 0
			}
			hopeless = r.goneLooks >= goneLooks
		})
		if m := trouble.missing; hopeless {
			a.fail(fmt.Sprintf("every copy of part %v of %s is gone, at every site that held it; %s", m.Split, m.Table, howToRemake(a.record, m.Table)))
		}
	})
}

// howToRemake is the remedy for an input of which a part is lost.
func howToRemake(j ledger.Job, input string) string {
	remedy := fmt.Sprintf("run the SQL of job %s again, then submit this job again", j.Inputs[input])
	if slices.ContainsFunc(j.Uses, func(use ledger.Use) bool { return use.Key.String() == input }) {
		remedy += "; if the table has been written to since that job, overwrite only the partitions that cannot be read"
	}
	return remedy
}

// reread starts the job again if all of its input can be had, and some of it at other sites
// than now. It reports whether the part that the job waits for is at no site.
func (a *attempt) reread(trouble trouble, waited time.Duration) (gone bool, err error) {
	crash.BeforeReread.Reach()
	book := a.term.Ledger
	j, err := book.Job(a.ctx, a.record.ID)
	if err != nil {
		return false, err
	}
	j.Attempt, j.Epoch = a.record.Attempt, a.record.Epoch
	j, differs, ok, err := a.followMoves(j)
	if !ok || err != nil {
		return false, err
	}
	var outputs []tabledb.Table
	whole := true
	for _, pin := range j.Pin {
		if pin.Reading == nil {
			continue
		}
		maker, err := book.Job(a.ctx, j.Inputs[pin.Table])
		if err != nil {
			return false, err
		}
		s, err := a.term.takeStock(a.ctx, maker, pin)
		if err != nil {
			return false, err
		}
		isOrphan := func(p piece.Part) bool {
			return !slices.ContainsFunc(p.Sites, func(at piece.Site) bool { return !a.term.isRemoved(at) })
		}
		if i := slices.IndexFunc(s.parts, isOrphan); i >= 0 && waited >= namedWithin { // such a site never says that it lacks a part
			a.fail(fmt.Sprintf("a part of %s was only at the sites %v, which have been removed; %s", pin.Table, s.parts[i].Sites, howToRemake(j, pin.Table)))
			return false, nil
		}
		gone = gone || trouble.missing != nil && trouble.missing.Table == pin.Table && s.isGone(trouble.missing.Split)
		avoid, except, found := s.choose(a.term.isLeaving)
		next, err := s.readAt(avoid, except)
		if err != nil {
			return false, err
		}
		now, err := book.Pinned(a.ctx, pin)
		if err != nil {
			return false, err
		}
		outputs, whole, differs = append(outputs, next), whole && found, differs || !next.ReadsAlike(now[0])
	}
	if !whole || !differs {
		return gone, nil
	}
	slog.Info("job starts again, to read other copies of its input", "job", a.record.ID, "where", trouble.why)
	warning := fmt.Sprintf("job %s started again, to read its input %s", a.record.ID, trouble.why)
	_, err = book.Reread(a.ctx, j, outputs, warning)
	return false, err
}

// followMoves has a job read its loaded rows at their heirs, if a site at which it reads them now is dark. It reports whether that
// changes anything, and whether all of them can then be had: a new attempt would need those of a dark site again, and this one may not.
//
// It fails a job whose rows are only at a site that has been removed, by force or before the ledger was restored from a backup.
func (a *attempt) followMoves(j ledger.Job) (_ ledger.Job, differs, ok bool, err error) {
	isAway := func(s piece.Site) bool { return a.term.isRemoved(s) || a.term.isDarkNow(s) }
	if !slices.ContainsFunc(a.rereading.loadedAt, isAway) {
		return j, false, true, nil
	}
	if j, err = a.term.Ledger.WithMoves(a.ctx, j); err != nil {
		return j, false, false, err
	}
	loaded := j
	loaded.Pin = slices.DeleteFunc(slices.Clone(j.Pin), func(p tabledb.Pin) bool { return p.Reading != nil })
	tables, err := a.term.Ledger.Input(a.ctx, loaded)
	if err != nil {
		return j, false, false, err
	}
	if handed, err := handedOver(a.ctx, a.term.Ledger, j, tables, isAway); err != nil || len(handed) > 0 {
		if err == nil {
			a.startOver(ledger.Restart{Outdated: handed, Warning: fmt.Sprintf("job %s started again, since a drained site had handed over its newest rows of table %s", j.ID, handed[0])})
		}
		return j, false, false, err
	}
	sites := rereadingOf(tables).loadedAt
	if i := slices.IndexFunc(sites, a.term.isRemoved); i >= 0 {
		a.fail(fmt.Sprintf("its input has rows at site %s, which has been removed; do what `braid doctor` says, if anything, and then `braid retry %s`", sites[i], j.ID))
	}
	return j, !slices.Equal(sites, a.rereading.loadedAt), !slices.ContainsFunc(sites, isAway), nil
}

// handedOver names the tables whose tails the job reads at a site that is away, and has since published them and given up its grant.
// An heir has those rows, but only in a later version.
func handedOver(ctx context.Context, book *ledger.Ledger, j ledger.Job, pinned []tabledb.Table, isAway func(piece.Site) bool) (tables []string, _ error) {
	for _, table := range pinned {
		for _, site := range slices.DeleteFunc(table.Grants.Sites(), func(s piece.Site) bool { return !isAway(s) }) {
			latest, err := book.Table(ctx, table.Name)
			if err != nil && !errors.Is(err, core.ErrNotFound) {
				return nil, err
			}
			hasRows := slices.ContainsFunc(table.Loads, func(l tabledb.Load) bool { return l.Site == site })
			if grant := latest.Grants.Of(site); !hasRows && grant.State == tabledb.GrantEnded && grant.Published >= j.CutAt(table.Name, site) {
				tables = append(tables, table.Name)
			}
		}
	}
	return tables, nil
}

// A stock is what the sites of an output have of it just now.
type stock struct {
	parts []piece.Part // that have rows
	sites []piece.Site
	// has is nil for a site that did not answer.
	has map[piece.Site]map[piece.Hash][]piece.Node
	// complete says that a site can have no other copy, as none of its nodes is down or it has been removed.
	complete map[piece.Site]bool
	// readAt gives the pinned rows as a table that is read at other sites.
	readAt func(avoid []piece.Site, except []tabledb.PartAt) (tabledb.Table, error)
}

// partsOf gives a stock that no site has been asked about yet, and the owner of each part.
func partsOf(ctx context.Context, book *ledger.Ledger, output ledger.Job, pin tabledb.Pin) (s stock, owners []piece.Owner, _ error) {
	if pin.Reading.Segments != nil {
		located, err := ledger.SegmentsOf(book).LocatePinned(ctx, pin.Reading.Segments)
		for _, part := range located.Parts {
			s.parts, owners = append(s.parts, part.Part), append(owners, part.Attempt)
		}
		s.readAt = func(avoid []piece.Site, except []tabledb.PartAt) (tabledb.Table, error) {
			return located.AsTable(pin.Table, avoid, except...), nil
		}
		return s, owners, err
	}
	m, err := book.Manifest(ctx, output)
	s.parts = slices.DeleteFunc(m.Parts, func(part piece.Part) bool { return part.Rows == 0 })
	s.readAt = func(avoid []piece.Site, except []tabledb.PartAt) (tabledb.Table, error) {
		return book.OutputTable(ctx, pin.Table, output, avoid, except...)
	}
	return s, slices.Repeat([]piece.Owner{output.Attempt}, len(s.parts)), err
}

func (t *term) takeStock(ctx context.Context, output ledger.Job, pin tabledb.Pin) (stock, error) {
	s, owners, err := partsOf(ctx, t.Ledger, output, pin)
	if err != nil {
		return stock{}, err
	}
	s.has, s.complete = map[piece.Site]map[piece.Hash][]piece.Node{}, map[piece.Site]bool{}
	named := map[piece.Site]map[piece.Owner][]piece.Hash{}
	for i, part := range s.parts {
		for _, at := range part.Sites {
			if named[at] == nil {
				named[at], s.sites = map[piece.Owner][]piece.Hash{}, append(s.sites, at)
			}
			named[at][owners[i]] = append(named[at][owners[i]], part.Hash)
		}
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for at, hashes := range named {
		asking.Go(func() {
			has, complete := t.stockAt(ctx, at, hashes)
			mu.Lock()
			defer mu.Unlock()
			s.has[at], s.complete[at] = has, complete
		})
	}
	asking.Wait()
	return s, nil
}

func (t *term) stockAt(ctx context.Context, at piece.Site, hashes map[piece.Owner][]piece.Hash) (has map[piece.Hash][]piece.Node, complete bool) {
	if t.isDarkNow(at) {
		return nil, t.isRemoved(at)
	}
	has, err := site.LocateOwned(ctx, t.Mesh, at, hashes)
	if err != nil {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, overviewLimit)
	defer cancel()
	view, err := site.Overview(ctx, t.Mesh, at)
	return has, err == nil && len(view.MayBringBack) == 0
}

// choose says where to read, and reports whether that is, for every part, a site which has it.
func (s stock) choose(isLeaving func(piece.Site) bool) (avoid []piece.Site, except []tabledb.PartAt, found bool) {
	isShort := func(at piece.Site) bool {
		return slices.ContainsFunc(s.parts, func(p piece.Part) bool { return slices.Contains(p.Sites, at) && len(s.has[at][p.Hash]) == 0 })
	}
	avoid = toAvoid(s.sites, isLeaving, isShort, func(at piece.Site) bool { return s.has[at] == nil })
	for _, part := range s.parts {
		holders := slices.DeleteFunc(slices.Clone(part.Sites), func(at piece.Site) bool { return len(s.has[at][part.Hash]) == 0 })
		if len(holders) == 0 {
			return avoid, nil, false
		}
		if at := tabledb.FirstChoice(holders, avoid); at != tabledb.FirstChoice(part.Sites, avoid) {
			except = append(except, tabledb.PartAt{Part: part.Hash, Site: at})
		}
	}
	return avoid, except, true
}

// isGone reports whether no site has a part, or could have it on a node that is down.
func (s stock) isGone(hash piece.Hash) bool {
	return !slices.ContainsFunc(s.parts, func(p piece.Part) bool {
		return p.Hash == hash && slices.ContainsFunc(p.Sites, func(at piece.Site) bool { return !s.complete[at] || len(s.has[at][hash]) > 0 })
	})
}
