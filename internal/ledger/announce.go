package ledger

// This file records a loader's command from before it has looked for any file.
//
// The record is an announcement: an open load that will never have rows. Jobs and seals wait for it as for any open load, and if
// it is given up, by the loader or for the loader's silence, it leaves a setback. So nothing depends on a failure being reported.
// It begins with the partitions that the command's arguments name, and is narrowed to those in which the search has found a file
// that the table lacks. Only success ends it without a setback, or a real load or a refusal that knows better which files are new.
//
// A notice may come late, twice or out of order, since a site that is cut off keeps them on several disks (package outbox). So
// an announcement only moves forward through the stages, and one that has ended leaves a proof.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"braid/internal/piece"
)

// A Stage is how far a loader's command has come.
type Stage int

const (
	// Searching has not found its files yet.
	Searching Stage = iota
	// Found has found them, and is reading or loading them.
	Found
	// GaveUp has failed, or was refused.
	GaveUp
	// Loaded has loaded all that it found.
	Loaded
)

// A Notice is what a loader says of its command.
type Notice struct {
	Run
	Table  string
	Loader piece.Node
	Stage  Stage
	// Began is from before its search for files, and SearchEnded from after that, or zero. Both are by the site's time (outbox.Now).
	Began, SearchEnded time.Time
	Found              []Finding
	// Searched has, once it has Loaded, a hash of every file and folder of which it has loaded all.
	Searched []uint32
	// Delayed says that the ledger could not be told at once.
	Delayed bool
}

// A Finding is what a loader knows of a partition before it has read any file.
type Finding struct {
	// Partition may lack columns that are not known, and is empty if none is.
	Partition string
	// Folder is the lowest that holds all its files.
	Folder string
	// Files has the OwedName of each, and Written is when the newest was written.
	Files   []uint32
	Written time.Time
	// Unsure says that something there has not been searched, or cannot be loaded.
	Unsure bool
	// Paths has a hash of each file's real path, and Changed its own time in nanoseconds. A loader of an earlier release sends neither.
	Paths   []uint32
	Changed []int64
}

// A fileKey is a file's OwedName and a hash of its path, or 0 for any path.
type fileKey struct{ name, path uint32 }

// lacked has the key of each of its files that a site has not loaded as it is now, given when the site last loaded each.
func (f Finding) lacked(loaded map[fileKey]time.Time) (files []fileKey) {
	for i, name := range f.Files {
		key, changed, unsure := fileKey{name: name}, f.Written, f.Unsure
		if len(f.Paths) == len(f.Files) && len(f.Changed) == len(f.Files) {
			key.path, changed, unsure = f.Paths[i], time.Unix(0, f.Changed[i]), false
		}
		if at, found := loaded[key]; !found || unsure || changed.After(at) {
			files = append(files, key)
		}
	}
	return files
}

// NewRun gives an id for a command's announcement, and writes nothing. It needs no voter,
// since the table's version only decides how long the proof of the announcement's end is kept.
func (l *Ledger) NewRun(ctx context.Context, table string) piece.Owner {
	version, _ := l.Local().versionOf(ctx, tableID(table))
	return loadID(tableID(table), version)
}

// versionOf takes one read, however large the table is. It gives 0 for a table that has never been written.
func (l *Ledger) versionOf(ctx context.Context, id string) (int64, error) {
	return view(ctx, l, func(t *txn) (int64, error) {
		kvs, err := t.peek(versionPrefix + id)
		if err != nil {
			return 0, err
		}
		return kvs[0].GetModRevision(), nil
	})
}

// IsRunOf reports whether an id has the form that NewRun gives for a table.
func IsRunOf(id piece.Owner, table string) bool {
	own, ok := parseLoad(id)
	isOdd := func(r rune) bool { return r != '-' && (r < '0' || r > '9') && (r < 'a' || r > 'z') }
	return ok && own == tableID(table) && len(id) == len(loadID(own, 0)) && !slices.ContainsFunc([]rune(id), isOdd)
}

// Announce records a notice. It is bounded, however much the notice holds.
func (l *Ledger) Announce(ctx context.Context, n Notice) error {
	if err := l.recordNotice(ctx, n); err != nil || !n.Delayed {
		return err
	}
	return l.noteDelay(ctx, n)
}

func (l *Ledger) recordNotice(ctx context.Context, n Notice) error {
	h, err := view(ctx, l.Local(), func(t *txn) (history, error) { return t.peekHistory(tableID(n.Table)) })
	if err != nil {
		return err
	}
	if n.Stage == Loaded {
		return l.settle(ctx, h.latest(), n)
	}
	if n.Stage == GaveUp {
		if err := l.interruptOwn(ctx, n); err != nil {
			return err
		}
	}
	var found []string // the command may fail before it offers them
	for _, f := range n.Found {
		if !f.Unsure && n.Stage != Searching {
			found = append(found, f.Partition)
		}
	}
	if err := l.notePassedOver(ctx, h.latest(), n.Loader.Site(), found); err != nil {
		return err
	}
	owed, files, err := l.lacking(ctx, h.latest(), n)
	if err != nil {
		return err
	}
	load := Load{ID: n.Announcement, Site: n.Loader.Site(), Loader: n.Loader, Began: laterOf(n.Began, n.SearchEnded), Announces: true, Searched: n.Stage != Searching}
	load.Files = piece.Name(load.ID) // no other load brings those
	var names, paths []uint32
	for _, file := range files {
		if names = append(names, file.name); file.path != 0 {
			paths = append(paths, file.path)
		}
	}
	load.Command = Command{Run: n.Run, ByName: setOf(names), ByPath: setOf(paths), Landmarks: n.landmarksOf(names), Folders: n.foldersOf(owed)}
	for _, name := range brief(partitionNames(partitionsOf(owed, nil))) {
		load.Partitions = addPartition(load.Partitions, Partition{Name: name})
	}
	return l.update(ctx, func(t *txn) error { return t.announce(n, load) })
}

// interruptOwn ends the loads that a failed command has left open, as it does if a node dies at the wrong moment. They
// would otherwise fail a minute later, and hold jobs again after an operator has given up the command's files.
func (l *Ledger) interruptOwn(ctx context.Context, n Notice) error {
	h, err := view(ctx, l, func(t *txn) (history, error) { return t.peekHistory(tableID(n.Table)) })
	for _, open := range h.latest().Loading {
		if err == nil && open.isOf(n.Run) && !open.Announces && open.Site == n.Loader.Site() {
			err = l.InterruptLoad(ctx, open.ID)
		}
	}
	return err
}

func (t *txn) announce(n Notice, load Load) error {
	h, open, ended, err := t.announcement(n)
	// A loader that was given its time in a hurry says again that it is searching, with a later one.
	known := open.Announces && (open.Searched || !load.Searched && !load.Began.After(open.Began))
	if err != nil || ended || n.Stage < GaveUp && known {
		return err
	}
	var answered time.Time
	if found, err := t.get(dismissedKey(load.ID), &answered); err != nil || found && !load.Began.After(answered) {
		return err
	}
	owes := len(load.Partitions) > 0
	if load, err = t.lessMadeGood(h, load); err != nil {
		return err
	} else if owes && len(load.Partitions) == 0 && n.Stage < GaveUp {
		t.dismiss(h, load, load.Began)
		return t.commute(h, loadKey(h.id, load.ID))
	}
	named := h.Name != ""
	if !named {
		h.Name = n.Table
	}
	if n.Stage == GaveUp {
		t.guard(versionPrefix+h.id, h.Version)
		if t.bury(h, load.ID); !h.hasBegun(load) {
			h.head = h.withSetback(load.setback())
		}
		t.extend(h.head)
		return nil
	}
	if err := t.refuseIfRemoved(load.Site); err != nil { // only that site's lead would ever give it up
		return err
	}
	if !named {
		t.put(tablePrefix+h.id, h.head)
	}
	t.put(loadKey(h.id, load.ID), load)
	t.put(h.begunKey(load.Site), true)
	return t.commute(h, h.sealedKey(load.Site), loadKey(h.id, load.ID))
}

// dismiss ends an open load without its loader's word, because a repeat or a setback stands for what it had found by some time.
// A loader that was still searching may only be slow, and may yet find newer files. So its notices count again if its search ends later.
func (t *txn) dismiss(h history, open Load, at time.Time) {
	if !open.Announces || open.Searched {
		t.bury(h, open.ID)
		return
	}
	t.erase(h, open.ID)
	t.put(dismissedKey(open.ID), laterOf(at, open.Began))
}

// dismissedKey lies among the proofs of loads that are gone, and is deleted with them.
func dismissedKey(id piece.Owner) string { return gonePrefix + string(id) + "/search" }

// announcement reads a notice's table, and its announcement if that is open. It guards only the proof of its end.
func (t *txn) announcement(n Notice) (h history, open Load, ended bool, err error) {
	if h, err = t.peekHistory(tableID(n.Table)); err != nil || n.Announcement == "" {
		return h, open, true, err
	}
	open, found := h.load(n.Announcement)
	if found && (!open.Announces || open.Site != n.Loader.Site()) {
		return h, open, true, fmt.Errorf("%w: %s is the id of another load; ask AnnounceLoad for a new one", ErrInvalid, open.ID)
	}
	ended, err = t.get(gonePrefix+string(n.Announcement), new(bool))
	return h, open, ended, err
}

// hasBegun reports whether an announcement's command has got as far as a real load or a refusal, which say exactly what the table lacks.
// A setback from before the end of its search is neither.
func (h history) hasBegun(announcement Load) bool {
	run := announcement.Run
	return slices.ContainsFunc(h.Setbacks, func(s Setback) bool { return s.isOf(run) && !s.At.Before(announcement.Began) }) ||
		slices.ContainsFunc(h.latest().Loading, func(l Load) bool { return l.isOf(run) && !l.Announces && !l.Healed })
}

// lacking has a stand-in for each partition in which a notice may have files that the table lacks, and the keys of those. No bytes
// have been read, so it goes by each file's name, path and time.
// Only the site's own loads count, wherever they lie now, since sites give their files the same names.
func (l *Ledger) lacking(ctx context.Context, table Table, n Notice) (owed []Source, files []fileKey, err error) {
	found := map[string]bool{}
	for _, f := range n.Found {
		found[f.Partition] = true
	}
	var beside []Load
	for _, load := range table.Loads {
		if n.Stage == Searching || load.Origin() != n.Loader.Site() || load.isAttached() {
			continue
		}
		if load = load.Only(func(p Partition) bool { return found[p.Name] }); len(load.Partitions) > 0 {
			beside = append(beside, load)
		}
	}
	lists, err := l.filesOf(ctx, beside)
	loaded := lastLoaded(beside, lists)
	byPartition := map[string][]fileKey{}
	for _, f := range n.Found {
		lacked := f.lacked(loaded)
		if len(lacked) > 0 {
			owed, byPartition[f.Partition] = append(owed, Source{Partition: f.Partition, Path: f.Folder + "/"}), lacked
		}
	}
	old, whole := table.wouldExpire(time.Now()), table.hasAllDates()
	owed = slices.DeleteFunc(owed, func(s Source) bool { return old(s.Partition) && whole(s.Partition) })
	for _, s := range owed {
		files = append(files, byPartition[s.Partition]...)
	}
	return owed, files, err
}

// filesOf lists the files of each of some loads. A list that cannot be had proves nothing, and is passed over.
func (l *Ledger) filesOf(ctx context.Context, loads []Load) ([][]Source, error) {
	return inParallel(ctx, loads, func(ctx context.Context, load Load) ([]Source, error) {
		sources, _ := l.Sources(ctx, load)
		return slices.DeleteFunc(sources, func(s Source) bool { return s.Fingerprint.Tombstone }), ctx.Err()
	})
}

// lastLoaded says when the last load of each file began. A heal does not show that, since it has read only the old bytes.
func lastLoaded(loads []Load, lists [][]Source) map[fileKey]time.Time {
	loaded := map[fileKey]time.Time{}
	for i, sources := range lists {
		began := loads[i].Began
		if loads[i].Healed {
			began = time.Time{}
		}
		for _, s := range sources {
			for _, path := range append([]uint64{0}, s.Fingerprint.Paths...) {
				key := fileKey{s.owedName(), uint32(path)}
				loaded[key] = laterOf(loaded[key], began)
			}
		}
	}
	return loaded
}

// settle ends the announcement of a command that has loaded all that it found, and whatever that makes good: the setbacks
// of earlier commands that it repeats, and their announcements, since they may have been killed. It also ends any load
// of its own that is still open, as one is if the answer to its beginning was lost. The earlier commands' loads may
// still be running, so those stay open, and are only marked for ExpireLoad.
func (l *Ledger) settle(ctx context.Context, table Table, n Notice) error {
	arrived, err := l.arrived(ctx, table, n.Loader.Site())
	if err != nil {
		return err
	}
	return l.update(ctx, func(t *txn) error {
		h, _, ended, err := t.announcement(n)
		if err != nil {
			return err
		}
		now, done := h.latest(), repeatOf(n)
		for _, open := range now.Loading {
			owed := open.unrepeated().setback()
			if left := done.leaves(owed); open.ID == n.Announcement || len(left) == len(owed.Partitions) {
				continue
			} else if t.guard(open.key, open.written); !open.Announces && !open.isOf(n.Run) {
				t.put(open.key, open.repeatedBut(left))
			} else if len(left) == 0 {
				t.dismiss(h, open, n.Began)
			} else {
				t.put(open.key, open.Only(func(p Partition) bool { return slices.Contains(left, p.Name) }))
			}
		}
		if !ended {
			t.bury(h, n.Announcement)
			t.noteSuccess(h, done)
		}
		var left []Setback
		for _, s := range now.unsettled() {
			if s.Site == done.site {
				s = s.withoutRun(done)
			}
			if s.Partitions = done.leaves(s); len(s.Partitions) > 0 && !slices.ContainsFunc(arrived, s.isSame) {
				left = append(left, s)
			}
		}
		if !slices.EqualFunc(left, h.Setbacks, func(a, b Setback) bool { return len(a.Partitions) == len(b.Partitions) && len(a.Runs) == len(b.Runs) }) {
			h.Setbacks = left
			t.guard(versionPrefix+h.id, h.Version)
			t.extend(h.head)
		} else if len(t.writes) > 0 {
			return t.commute(h)
		}
		return nil
	})
}

// arrived lists the setbacks whose files a site has loaded since, in any number of loads and with any others beside them.
func (l *Ledger) arrived(ctx context.Context, table Table, site piece.Site) (arrived []Setback, err error) {
	for _, s := range table.unsettled() {
		if !s.ByContent.isListed() && (s.Site != site || !s.ByName.isListed()) {
			continue
		}
		later := slices.DeleteFunc(slices.Clone(table.Loads), func(load Load) bool {
			return load.Origin() != site || load.Healed || load.isAttached() || !s.precedes(load)
		})
		later = later[max(0, len(later)-loadsSearched):]
		lists, err := l.filesOf(ctx, later)
		if err != nil {
			return nil, err
		}
		names, contents := namesAndContents(slices.Concat(lists...))
		if s.ByContent.isAmong(contents) || s.Site == site && s.ByName.isAmong(names) && s.hasVersionsIn(later, lists) {
			arrived = append(arrived, s)
		}
	}
	return arrived, nil
}

// namesAndContents gives the OwedName and the contentMark of some files. Two versions of a file count as one name.
func namesAndContents(files []Source) (names, contents []uint32) {
	seen := map[fileKey]bool{}
	for _, s := range files {
		key := fileKey{name: s.owedName()}
		if len(s.Fingerprint.Paths) > 0 {
			key.path = uint32(s.Fingerprint.Paths[0])
		}
		if contents = append(contents, s.contentMark()); !seen[key] {
			names, seen[key] = append(names, key.name), true
		}
	}
	return names, contents
}

// loadsSearched keeps a failure that nobody attends to from making every later load read more lists.
const loadsSearched = 8

// noteRefusal ends a refused command's announcement, and records in its place the files that the table lacks.
// If the ledger is out of reach for that, the loader must ask again: the announcement goes by names alone, and may owe files that the table has.
func (l *Ledger) noteRefusal(ctx context.Context, table Table, loader piece.Node, c *comparison) error {
	attachment, attached := table.Attachment(c.site)
	var lacking []Source
	for i := range c.Sources {
		s := &c.Sources[i]
		isNew, _ := c.judge(s)
		known := c.same[s] != nil || c.byContent[s.content()] != nil || c.tombstones[tombstoneID(*s)] != nil
		if !s.Fingerprint.Empty && (isNew || !known) && !(attached && attachment.holds(s.Path)) {
			lacking = append(lacking, *s)
		}
	}
	n := Notice{Run: c.Run, Table: c.table, Loader: loader, Began: c.Began, Searched: c.Run.soleRoot()}
	if len(lacking) == 0 { // then an earlier try that lost a race for these files has left nothing undone
		for _, p := range partitionsOf(c.Sources, nil) {
			n.Found = append(n.Found, Finding{Partition: p.Name})
		}
		return l.settle(ctx, table, n)
	}
	setback := Setback{Site: c.site, At: laterOf(time.Now().UTC(), c.SearchEnded), Partitions: partitionNames(partitionsOf(lacking, nil)), Command: c.command(lacking)}
	return l.update(ctx, func(t *txn) error {
		h, _, ended, err := t.announcement(n)
		if err != nil || h.Name == "" {
			return err
		}
		if t.guard(versionPrefix+h.id, h.Version); !ended {
			t.bury(h, n.Announcement)
		}
		t.extend(h.withSetback(setback))
		return nil
	})
}

func (a Attachment) holds(path string) bool {
	return strings.HasPrefix(path, strings.TrimSuffix(a.Location, "/")+"/")
}
