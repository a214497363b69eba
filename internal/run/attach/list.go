package attach

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/decide/intact"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/run/load"
	"braid/internal/run/site"
	"braid/internal/source/origin"
	"braid/internal/storage/deal"
	"braid/internal/storage/keep"
	"braid/internal/storage/store"
)

const (
	// hashesAtOnce keeps a question about files well within a message.
	hashesAtOnce = 10_000
	// topUpsAtOnce bounds the splits that pass through this node's disk together.
	topUpsAtOnce = 4
)

// A lister makes one listing.
type lister struct {
	*desk
	tell          func(doing string)
	holders       map[piece.Hash][]piece.Node // of the converted splits, and of lists
	notes         []string                    // for the user, about columns
	partitionedBy []string
	endsLines     bool
	contents      map[piece.ID]tabledb.Fingerprint // of the files that were read, by their sources' IDs
	byUser        bool                             // and not for a job
	archived      []file                           // that are new, or must be read again
	*memory
	unread  []file
	refused map[string]error // by partition; see aside.go
	skipped *narrowing
	tabledb.Listing
}

// tableFor reads the table. For a new attachment it has all of this site's loads, which refuseLoaded goes by.
func (d *desk) tableFor(ctx context.Context, q Question) (tabledb.Table, error) {
	table, err := d.Ledger.Table(ctx, q.Table)
	if _, attached := table.Attachment(d.site); err != nil || attached || q.New == nil || !table.Grants.Of(d.site).MayHaveTail() {
		return table, err
	} else if err := d.Ledger.Log.Publisher.Flush(core.ApartFromCall(ctx), tabledb.TableID(q.Table)); err != nil {
		return table, err
	}
	return d.Ledger.Table(ctx, q.Table)
}

func (d *desk) list(ctx context.Context, q Question, known *memory, tell func(string)) (Answer, error) {
	table, err := d.tableFor(ctx, q) // before the files, so that a commit proves their order
	if err != nil && !errors.Is(err, core.ErrNotFound) {
		return Answer{}, err
	}
	at, attached := table.Attachment(d.site)
	if attached {
		if err := d.Ledger.CheckAttachment(q.Table, at); err != nil {
			return Answer{}, err
		}
	}
	switch {
	case !attached && q.New == nil:
		return Answer{}, nil
	case !attached:
		at = *q.New
		at.DoubtsCopies = true
		if err := d.checkFormat(ctx, &at); err != nil {
			return Answer{}, err
		}
	case q.New != nil && (q.New.Location != at.Location || !maps.Equal(q.New.Types, at.Types) || q.New.Text.String() != at.Text.String()):
		return Answer{}, refusal{fmt.Errorf("table %s is attached at %s already, to %s with the types %v and the flags [%s]; repeat those, or detach it first", table.Name, d.site, at.Location, at.Types, at.Text)}
	case q.New != nil: // flags that only settle a doubt change no file's rows, and so may be added
		at.Text.Quote, at.Text.Escape = cmp.Or(q.New.Text.Quote, at.Text.Quote), cmp.Or(q.New.Text.Escape, at.Text.Escape)
		at.Text.TrustRows, at.Text.SkipDuplicates = at.Text.TrustRows || q.New.Text.TrustRows, at.Text.SkipDuplicates || q.New.Text.SkipDuplicates
		at.Text.MaxRejects = cmp.Or(q.New.Text.MaxRejects, at.Text.MaxRejects)
	}
	if q.New != nil && q.New.WriterZone != "" && origin.Format(at.Format) != origin.Delta {
		return Answer{}, refusal{fmt.Errorf("--writer-zone is for a Delta table, and %s is none; leave the flag out", at.Location)}
	}
	newLister := func(skipped *narrowing) *lister {
		return &lister{desk: d, tell: tell, memory: known, refused: map[string]error{}, byUser: q.New != nil, contents: map[piece.ID]tabledb.Fingerprint{}, skipped: skipped}
	}
	if at.Format != "" {
		return newLister(nil).listSnapshot(ctx, q, table, at)
	} else if q.New != nil && q.New.TrustNewest { // as plain files, an Iceberg table's would give its deleted rows too
		return Answer{}, refusal{fmt.Errorf("--trust-newest is for an Iceberg table, and %s has no Iceberg files in metadata/; "+
			"attach a table that keeps them elsewhere through its REST catalog, or leave out the flag if these are plain files", at.Location)}
	}
	if known.aside.renew(table, at); q.New != nil {
		clear(known.aside.refused)
	}
	if skipped, rest := narrow(table, at, d.site, q); skipped != nil {
		answer, err := newLister(skipped).listFiles(ctx, q, rest, at)
		if err == nil || errors.Is(err, errLeftToJobs) || errors.Is(err, core.ErrChanged) {
			return answer, err
		}
		slog.Debug("a narrow listing is made whole", "table", q.Table, "err", err)
	}
	for try := 1; ; try++ {
		l := newLister(nil)
		if answer, err := l.listFiles(ctx, q, table, at); err == nil || try == mostTries || !l.blame(err) {
			return answer, err
		}
	}
}

func (l *lister) listFiles(ctx context.Context, q Question, table tabledb.Table, at tabledb.Attachment) (Answer, error) {
	before, byUser := at, q.New != nil
	at.Append, at.TrustTimes = at.Append || q.Append, at.TrustTimes || byUser && q.New.TrustTimes
	found, err := l.survey(ctx, at)
	if errors.Is(err, origin.ErrNoFolder) && !byUser && !q.Ahead {
		err = errors.Join(err, at.NoteVacated(ctx, &l.Ledger.TableDB, q.Table))
	}
	if err != nil {
		return Answer{}, unseen{err}
	}
	if at.Since == 0 {
		if err := cmp.Or(refuseIdleFlags(at, found.files), l.refuseLoaded(ctx, table, found.files)); err != nil {
			return Answer{}, err
		}
	}
	records, err := l.records(ctx, table)
	if err != nil {
		return Answer{}, err
	}
	if found, err = l.settled(ctx, q, at, found, records); err != nil {
		return Answer{}, err
	}
	found.files = l.withoutSetAside(found.files, records)
	audit, err := l.newAudit(ctx, at, records, found, byUser)
	if err != nil {
		return Answer{}, err
	}
	if q.Ahead && audit.disturbs(at, records) {
		return Answer{}, errLeftToJobs
	} else if err := l.findArchived(ctx, audit, records); err != nil {
		return Answer{}, err
	}
	listed := audit.readable()
	change, kept, unread := compare(listed, records, l.holders)
	change.Attachment, change.Deliveries = at, deliveriesOfFiles(listed)
	// A user's listing is recorded even if nothing has changed, so that one which began before it is refused.
	isNew := byUser || at.Since == 0 || at.Vacated || at.Append != before.Append || confirmsAhead(q, at, records)
	if l.Listing, l.unread = change, unread; isNew || len(l.Retired)+len(unread) > 0 || audit.judge(&l.Listing, nil) {
		if err := l.prepare(ctx, q, records, kept, unread); err != nil {
			return Answer{}, err
		}
		l.Columns, l.Widenings, l.partitionedBy = table.Columns, table.Widenings, l.partitionColumns(table, listed)
		l.endsLines = tabledb.EndsLines(table.Loads, l.site)
		at, err = l.record(ctx, q.Table, unread, func() error {
			listed = l.leaveOutCopies(audit, l.leaveOutArchived(audit, listed), records)
			l.recordLengthsRead(audit)
			audit.judge(&l.Listing, l.contents) // only now is it known what the new files hold
			return errors.Join(l.refuseDoubles(listed, records, audit.Before), l.finishNarrow(audit))
		})
		l.notes = append(load.Changes(table.Columns, l.Columns), l.notes...)
	}
	if err == nil && len(l.notes) > 0 {
		slog.Info("a listing changed or missed columns", "table", q.Table, "notes", l.notes)
	}
	answer := Answer{Since: at.Since, Listings: at.Listings, Files: len(listed), Archived: namesByPartition(l.archived), Refusals: l.refusals(q)}
	if byUser { // then the asker is at this site
		answer.Notes = l.notes
	}
	return answer, err
}

// settled looks again until every change since the last listing has been confirmed.
func (l *lister) settled(ctx context.Context, q Question, at tabledb.Attachment, found survey, records []record) (_ survey, err error) {
	found.keepRecordedVersions(records)
	last := found
	if found.files, err = settle(at.Location, found.files, records, func() (_ []file, err error) {
		found.markers = last.markers // of the listing that counts, which is the one before the last
		last, err = l.survey(ctx, at)
		last.keepRecordedVersions(records)
		return last.files, err
	}); err != nil {
		return found, err
	}
	if len(found.files) == 0 {
		if err := l.doubtEmpty(ctx, q, at, records); err != nil {
			return found, unseen{err}
		}
	}
	return found, nil
}

// doubtEmpty is for a listing without files. A share that is not mounted looks empty, and so does a folder that is about to be
// written anew. The site would then have no history, and nothing would show that it is late.
func (l *lister) doubtEmpty(ctx context.Context, q Question, at tabledb.Attachment, records []record) error {
	if q.Ahead {
		return errLeftToJobs
	} else if len(records)+len(at.Lacks()) > 0 && !l.byUser {
		err := fmt.Errorf("%s had files and now has none; mount or refill it or, if that is meant, repeat `braid attach` at %s, or `braid detach %s --site %[2]s`", at.Location, l.site, q.Table)
		return errors.Join(err, at.NoteVacated(ctx, &l.Ledger.TableDB, q.Table))
	} else if q.Deputed && !origin.InStore(at.Location) { // the lead has found something else there
		return fmt.Errorf("%s may not be mounted at %s", at.Location, l.Mesh.Self())
	}
	return nil
}

// marker is the file with which Hadoop and Spark say that a folder is whole.
const marker = "_SUCCESS"

// A survey is one look at a location.
type survey struct {
	files   []file
	markers intact.Markers
}

func (l *lister) survey(ctx context.Context, at tabledb.Attachment) (s survey, err error) {
	l.tell("listing " + at.Location)
	before, err := l.Places.LookAbove(ctx, at.Location)
	if err != nil {
		return s, err
	}
	found, err := l.Places.List(ctx, at.Location, func(name string) bool {
		return name != marker && (load.IsHidden(name) || at.Text.Excludes(name))
	}, l.skipped.paths(at.Location)...)
	if err != nil {
		return s, err
	}
	after, err := l.Places.LookAbove(ctx, at.Location) // a write may have begun or ended meanwhile
	if err != nil {
		return s, err
	}
	s.markers = intact.Markers{}
	for folder, changed := range before { // the earlier time, since a marker does not vouch for files that were listed before it came
		if _, stays := after[folder]; stays {
			s.markers[intact.Key(folder+"/")] = changed
		}
	}
	seen := map[piece.ID]bool{} // a store may list a file twice
	for _, f := range found {
		if folder, name := path.Split(f.Name); name == marker {
			s.markers[intact.Key(folder)] = f.Changed
		} else if load.IsHiddenFile(name) || load.IsFolderMarker(name, f.Size) {
			continue
		} else if err := fileformat.CheckName(f.Name, at.Text.Format); err != nil && l.byUser {
			return s, refusal{err}
		} else if err != nil {
			l.refused[partitionOf(at.Location, f.Name)] = refusal{err}
		} else if id := sourceID(f.Name, f.Version); !seen[id] {
			seen[id], s.files = true, append(s.files, file{File: f, Partition: partitionOf(at.Location, f.Name), place: intact.Key(f.Name)})
		}
	}
	for i, f := range s.files {
		s.files[i].markedIn = s.markers.Nearest(f.Name)
	}
	return s, cmp.Or(l.skipped.checkFound(s.files), checkTrust(at, s.files))
}

// refuseLoaded stops the attaching of a folder from which the site has loaded files. They would count twice.
func (l *lister) refuseLoaded(ctx context.Context, table tabledb.Table, listed []file) error {
	sources := make([]tabledb.Source, len(listed))
	for i, f := range listed {
		sources[i] = tabledb.Source{Partition: f.Partition, Path: f.Name, Fingerprint: tabledb.Fingerprint{Paths: []uint64{load.PathHash(f.Name)}}}
	}
	loaded, drop, err := l.Ledger.LoadedFrom(ctx, table, l.site, sources)
	if loaded != nil {
		return refusal{fmt.Errorf("%s has loaded %s into table %s, and its rows would count twice; first drop what was loaded from this folder, as with `%s`", l.site, loaded.Path, table.Name, drop)}
	}
	return err
}

// partitionColumns goes by the files as they are now, and not by the last listing, so that a location may be rearranged.
func (l *lister) partitionColumns(table tabledb.Table, listed []file) []string {
	var names []string
	for _, f := range listed {
		names = append(names, f.Partition)
	}
	others := slices.DeleteFunc(slices.Clone(table.Loads), func(each tabledb.Load) bool { return each.Site == l.site && each.Attached != 0 })
	if l.skipped != nil {
		others = append(others, l.skipped.loads...)
	}
	return tabledb.PartitionedBy(others, names...)
}

// records reads the last listing, and finds who holds its converted splits and its lists.
func (l *lister) records(ctx context.Context, table tabledb.Table) (records []record, err error) {
	stored := map[piece.Owner][]piece.Hash{}
	for _, each := range table.Loads {
		if each.Site != l.site || each.Attached == 0 {
			continue
		}
		r := record{load: each}
		if r.sources, err = l.Ledger.Sources(ctx, each); errors.Is(err, tabledb.ErrHoldersDown) {
			return nil, err // without that list, a file that has vanished would never be missed
		} else if err == nil {
			r.converted, r.lists, err = l.Ledger.Lists().Stored(ctx, each)
		}
		if r.unlisted = errors.Is(err, tabledb.ErrListLost); err != nil && !r.unlisted {
			return nil, err
		}
		for _, split := range r.converted {
			stored[each.ID] = append(stored[each.ID], split.Hash)
		}
		for _, file := range r.lists {
			stored[each.ID] = append(stored[each.ID], file.Hash)
		}
		records = append(records, r)
	}
	l.holders, err = site.LocateOwned(ctx, l.Mesh, l.site, stored)
	return records, err
}

// prepare completes a listing that is to be recorded, but for the files that must be read.
func (l *lister) prepare(ctx context.Context, q Question, records []record, kept map[piece.Owner]map[piece.ID]bool, fresh []file) error {
	asked := l.Asked
	if err := noteAhead(q, &l.Listing, records, fresh); err != nil {
		return err
	} else if err := l.prepareNarrow(ctx, q, asked); err != nil {
		return err
	}
	return l.addKeptSplits(ctx, records, kept)
}

// addKeptSplits gives the listing the splits of the good files in retired partitions, with their statistics.
func (l *lister) addKeptSplits(ctx context.Context, records []record, kept map[piece.Owner]map[piece.ID]bool) error {
	for _, r := range records {
		if len(kept[r.load.ID]) == 0 {
			continue
		}
		retired := r.load.Only(func(p tabledb.Partition) bool { return slices.Contains(l.Retired[r.load.ID], p.Name) })
		splits, err := l.Ledger.Lists().WithStats(ctx, retired)
		if err != nil {
			return err
		}
		l.Splits = append(l.Splits, slices.DeleteFunc(splits, func(s piece.Split) bool { return !kept[r.load.ID][sourceOf(s)] })...)
	}
	return nil
}

// record reads the new files, has them checked, and writes the listing.
// Until then, all that it has
// stored is an open load's, and goes when that is given up.
func (l *lister) record(ctx context.Context, table string, unread []file, check func() error) (at tabledb.Attachment, err error) {
	if l.Load, err = l.Ledger.BeginEmpty(ctx, table, l.Mesh.Self()); err != nil {
		return at, err
	}
	renewing, stop := context.WithCancel(ctx)
	defer stop()
	go keep.Hold(renewing, l.Mesh, l.site, l.Load)
	if err = l.carryOver(ctx); err == nil {
		err = l.readAll(ctx, table, unread)
	}
	if l.Since != 0 && isRefusal(err) && strings.Contains(strings.ReplaceAll(err.Error(), " --max-rejects", ""), " --") {
		err = fmt.Errorf("%w\nTo give a flag, first `braid detach %s --site %s`, and then attach it with that flag too", err, table, l.site)
	}
	if isRefusal(err) && load.HowToReject(err, l.Text) != "" {
		err = fmt.Errorf("%w%s; a repeated `braid attach` can add that flag", err, load.HowToReject(err, l.Text))
	}
	if isRefusal(err) && strings.Contains(err.Error(), "does not fit TIMESTAMP: digits") {
		err = fmt.Errorf("%w\nTo keep those digits, attach the files with TIMESTAMP_NS in that --type: to a new table, or to this one once it is detached at every site and has no loaded rows", err)
	}
	if err == nil {
		err = check()
	}
	if err == nil && len(l.Columns) == 0 {
		err = refusal{fmt.Errorf("there are no files with rows in %s, so the columns of table %s are unknown", l.Location, table)}
	}
	if err == nil {
		l.tell("recording the listing of " + l.Location)
		at, err = l.Ledger.CommitListing(ctx, l.Listing)
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(ctx, askLimit)
		defer cancel()
		_ = l.Ledger.AbandonLoad(ctx, l.Load) // or else it expires
		return at, err
	}
	slog.Info("listed an attached table", "table", table, "location", l.Location, "read", len(unread))
	return at, nil
}

// carryOver has the holders of converted splits keep them for the new load too. No byte moves unless a split
// has too few. That cannot be left to repair, which spares a new load for some seconds: in a table that is
// listed more often than that, a split would pass from load to load and never get a copy back.
func (l *lister) carryOver(ctx context.Context) error {
	if err := l.holdAgain(ctx); err != nil {
		return err
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(topUpsAtOnce)
	for _, split := range l.Splits {
		if holders := l.holders[split.Hash]; len(holders) > 0 && len(holders) < deal.Copies {
			all.Go(func() error {
				return deal.TopUp(ctx, l.Mesh, l.Store, store.Hold{Owner: l.Load, File: split.File, Durable: true}, slices.Clone(holders))
			})
		}
	}
	return all.Wait()
}

func (l *lister) holdAgain(ctx context.Context) error {
	holds := map[piece.Node][]store.Hold{}
	for _, split := range l.Splits {
		holders := l.holders[split.Hash]
		for _, node := range holders[:min(deal.Copies, len(holders))] {
			holds[node] = append(holds[node], store.Hold{Owner: l.Load, File: split.File, Durable: true})
		}
	}
	all, ctx := errgroup.WithContext(ctx)
	for node, list := range holds {
		all.Go(func() error {
			for some := range slices.Chunk(list, hashesAtOnce) {
				if _, err := call[[]store.Hold, struct{}](ctx, l.Mesh, node, holdMethod, some); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return all.Wait()
}

func (d *desk) hold(ctx context.Context, holds *[]store.Hold) (*struct{}, error) {
	if mesh.Caller(ctx).Site() != d.site {
		return nil, errOtherSite
	}
	for _, hold := range *holds {
		if found, err := d.Store.Link(hold); !found || err != nil {
			return nil, errors.Join(fmt.Errorf("keep split %v: %w", hold.Hash, store.ErrMissing), err)
		}
	}
	return &struct{}{}, nil
}

// call waits for as long as the node lives.
func call[Q, A any](ctx context.Context, m *mesh.Mesh, node piece.Node, method string, question Q) (*A, error) {
	ctx, cancel := m.WhileAlive(ctx, node)
	defer cancel()
	return mesh.Call[Q, A](ctx, m, node, method, &question)
}

func refuseIdleFlags(at tabledb.Attachment, listed []file) error {
	var names []string
	for _, f := range listed {
		names = append(names, f.Name)
	}
	if err := load.RefuseIdleFlags(at.Text, names); err != nil {
		return refusal{err}
	}
	return nil
}
