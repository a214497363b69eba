package tabledb

// This file records a loader's command from before it has looked for any file.
//
// The record is an announcement: an open load that will never have rows. Jobs and seals wait for it as for any open load, and if
// it is given up, by the loader or for the loader's silence, it leaves a debt (debt.go). So nothing depends on a failure being reported.
// It begins with the partitions that the command's arguments name, and is narrowed to those in which the search has found a file
// that the table lacks.
//
// A notice may come late, twice or out of order, since a site that is cut off keeps them on several disks (package outbox). So
// a command only moves forward through the stages, and one that has ended leaves a proof.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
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

// A Run is one run of a loader's command.
type Run struct {
	// Announcement is its id. That has a version which the table had before the command began to search.
	Announcement piece.Owner `cbor:"Announcement,omitempty"`
	// LoaderName is shared by commands that see the same files at the same paths.
	LoaderName string `cbor:"32,keyasint,omitempty"`
	// Appends and Replaces say that it was given --append and --replace.
	Appends  bool `cbor:"33,keyasint,omitempty"`
	Replaces bool `cbor:"Replaces,omitempty"`
	// Started is when its site gave it the id, if the loader says. It comes with each request, and is not stored.
	Started time.Time `cbor:"-"`
}

// longestLoaderName, in bytes, allows the longest name of a host, and a token.
const longestLoaderName = 128

// CheckLoaderName refuses a name that messages could not show.
func CheckLoaderName(name string) error {
	if len(name) > longestLoaderName || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("%w: a loader's name must be one line of at most %d bytes of UTF-8", core.ErrInvalid, longestLoaderName)
	}
	return nil
}

// A Notice is what a loader says of its command.
type Notice struct {
	Run
	Table  string     `cbor:"Table"`
	Loader piece.Node `cbor:"Loader"`
	Stage  Stage      `cbor:"Stage"`
	Found  []Finding  `cbor:"Found"`
	// Covered has, once it has Loaded, a hash of every file and folder of which it has loaded all.
	Covered []uint64 `cbor:"1,keyasint,omitempty"`
	// Delayed says that the ledger could not be told at once.
	Delayed bool `cbor:"Delayed"`
	// Recent says that it has been kept for only a moment, as when the ledger is busy. It is not stored.
	Recent bool `cbor:"-"`

	_ struct{} `retired:"Arguments,Began,Disks,Likeness,Places,Roots,SearchEnded,Searched"`
}

// A Balance is what a successful command has left owed.
type Balance struct {
	// Owing tells of its site's debts in the partitions of its files.
	Owing []Owing
	// Again is set if its loader has a debt that it would have paid had it begun later. It is the id for one more run.
	Again piece.Owner
}

// NewRun gives an id for a command's announcement, and writes nothing. It needs no voter,
// since an id with too early a version only pays fewer debts.
func (l *Ledger) NewRun(ctx context.Context, table string) piece.Owner {
	version, _ := l.Local().versionOf(ctx, TableID(table))
	return LoadID(TableID(table), version)
}

// versionOf takes one read, however large the table is. It gives 0 for a table that has never been written.
func (l *Ledger) versionOf(ctx context.Context, id string) (int64, error) {
	return view(ctx, l, func(t *Txn) (int64, error) {
		kvs, err := t.Peek(VersionPrefix + id)
		if err != nil {
			return 0, err
		}
		return kvs[0].GetModRevision(), nil
	})
}

// IsRunOf reports whether an id has the form that NewRun gives for a table.
func IsRunOf(id piece.Owner, table string) bool {
	own, ok := ParseLoad(id)
	isOdd := func(r rune) bool { return r != '-' && (r < '0' || r > '9') && (r < 'a' || r > 'z') }
	return ok && own == TableID(table) && len(id) == len(LoadID(own, 0)) && !slices.ContainsFunc([]rune(id), isOdd)
}

// Announce records a notice. It is bounded, however much the notice holds. Only a success has a balance.
// With an error, that is what the last try would have left.
func (l *Ledger) Announce(ctx context.Context, n Notice) (left Balance, err error) {
	return Batch{n}.record(ctx, l)
}

// succeed asks only the nearest voter if that shows that the command has ended, as its last commit mostly has it, and that it has nothing to pay.
func (n Notice) succeed(ctx context.Context, l *Ledger) (left Balance, err error) {
	paid := paymentOf(n)
	record := func(t *Txn) error {
		balance, err := n.recordSuccess(t, paid)
		if err == nil {
			left = balance
		}
		return err
	}
	ended, err := view(ctx, l.Local(), func(t *Txn) (bool, error) {
		if ended, err := t.Get(GonePrefix+string(n.Announcement), new(bool)); err != nil || !ended {
			return false, err
		}
		err := record(t)
		return len(t.Writes) == 0, err
	})
	if err == nil && !ended {
		err = l.update(ctx, record)
	}
	return left, err
}

// debt compares what a command has found with a table. It spares the first notice that, which must be recorded at once.
func (n Notice) debt(ctx context.Context, l *Ledger, table Table) (Debt, error) {
	today := timeOfLoads(ctx, l, table.Retention)
	old, whole := table.wouldExpire(today), table.hasAllDates()
	found := Except(n.Found, func(f Finding) bool { return old(f.Partition) && whole(f.Partition) })
	if n.Stage == Searching {
		return debtOf(n.Run, byArguments, found, 0, func(string, FoundFile) bool { return true }), nil
	}
	var searched []Partition // the command may fail before it offers them
	partitions := map[string]bool{}
	for _, f := range n.Found {
		if partitions[f.Partition] = true; len(f.Unsearched) == 0 {
			searched = append(searched, Partition{Name: f.Partition, Files: len(f.Listed)})
		}
	}
	if err := l.notePassedOver(ctx, table, n.Loader.Site(), searched, today); err != nil {
		return Debt{}, err
	}
	loaded, err := InventoryOf(ctx, l, loadsToCompare(table, n.Loader.Site(), offerOf(found)), n.Loader.Site(), func(partition string) bool { return partitions[partition] })
	known := bySearch
	if n.Stage == GaveUp {
		known = byReading
	}
	return debtOf(n.Run, known, found, table.Version, func(partition string, f FoundFile) bool { return loaded.lacks(n.Run, partition, f) }), err
}

// readRun reads a notice's command.
func (n Notice) readRun(t *Txn) (*openRun, error) {
	runs, err := Batch{n}.readRuns(t)
	if err != nil {
		return nil, err
	}
	return runs[0], nil
}

// recordSuccess ends a command that has loaded all that it found, with any load of its own that is still open, as one is if the
// answer to its beginning was lost. It pays the site's debts, and those of open commands, since they may have been killed.
// It pays even if its last commit has ended it. A payment says which debts it came after, so it may be made twice, and at any time.
func (n Notice) recordSuccess(t *Txn, paid payment) (left Balance, err error) {
	own, err := n.readRun(t)
	if err != nil {
		return left, err
	}
	h, site, found := own.h, n.Loader.Site(), Brief(slices.Clone(paid.partitions))
	if paid.intact, err = isIntactSince(t, h, paid.seen); err != nil {
		return left, err
	}
	a, err := readAccount(t, h, site)
	if err != nil {
		return left, err
	}
	others, err := othersIn(t, h, site, paid)
	if err != nil {
		return left, err
	}
	if !own.ended {
		own.end()
		for _, load := range h.Latest().Loading {
			if load.Announcement == own.id && !load.Announces && load.Site == site {
				t.Bury(h, load.ID)
			}
		}
	}
	for _, r := range others {
		r.narrow(paid.pay(r.Debt))
	}
	a.reduce(paid.pay)
	missed := slices.ContainsFunc(others, func(r *openRun) bool { return paid.missed(r.Debt) })
	if missed || paid.missed(a.debts[n.LoaderName]) {
		left.Again = LoadID(h.Id, h.Version)
	}
	next, changed := a.save()
	if changed {
		t.extend(next)
	} else if len(t.Writes) > 0 {
		err = t.commute(h)
	}
	h.Head = next
	for _, s := range h.Latest().Failures(site) {
		left.Owing = append(left.Owing, s.OwingIn(found)...)
	}
	return left, err
}

// isIntactSince reports whether a table has lost no rows since a version.
func isIntactSince(t *Txn, h History, version int64) (bool, error) {
	revised, err := t.Peek(RevisedPrefix + h.Id)
	return err == nil && revised[0].GetModRevision() <= version, err
}

// debt gives what an offer's command owes if the table lacks some of its files.
func (c *comparison) debt(run piece.Owner, lacking []Source, checked int64) Debt {
	owed := map[uint64]bool{}
	for _, s := range lacking {
		owed[s.asOffered().versionIn(s.Partition)] = true
	}
	as := Run{Announcement: run, LoaderName: c.Run.LoaderName, Appends: c.Append, Replaces: len(c.Replace) > 0}
	return debtOf(as, byOffer, findingsOf(c.Sources), checked, func(partition string, f FoundFile) bool { return owed[f.versionIn(partition)] })
}

// noteRefusal ends a refused command, which then owes the files that the table lacks. It pays for the others, which an earlier
// try owes if a fault kept it from getting this answer.
// If the ledger is out of reach for that, the loader must ask again, since its other notices may owe files that the table has.
func (c *comparison) noteRefusal(ctx context.Context, l *Ledger, table Table, loader piece.Node) error {
	attachment, attached := table.Attachment(c.site)
	var lacking, had []Source
	for i := range c.Sources {
		s := &c.Sources[i]
		isNew, _ := c.judge(s)
		known := c.same[s] != nil || c.byContent[s.content()] != nil || c.tombstones.of(*s) != nil
		if !s.Fingerprint.Empty && (isNew || !known) && !(attached && attachment.holds(s.Path)) {
			lacking = append(lacking, *s)
		} else {
			had = append(had, *s)
		}
	}
	n := Notice{Run: c.Run, Table: c.table, Loader: loader, Found: findingsOf(had)}
	if len(lacking) == 0 {
		n.Covered = c.Covered
	}
	debt, paid := c.debt(n.Announcement, lacking, table.Version), paymentOf(n)
	paid.refused = true
	return l.update(ctx, func(t *Txn) error {
		h, err := t.PeekHistory(TableID(c.table))
		r := &openRun{t: t, h: h}
		if err == nil && n.Announcement != "" {
			r, err = n.readRun(t)
		}
		if err != nil || r.ended || h.Name == "" || n.Announcement == "" && len(lacking) == 0 {
			return err
		}
		if n.Announcement == "" { // nothing shows that it came after those tries
			return n.fail([]failure{{r, debt}}, payNothing)
		}
		if paid.intact, err = isIntactSince(t, r.h, paid.seen); err != nil {
			return err
		}
		others, err := othersIn(t, r.h, c.site, paid)
		if err != nil {
			return err
		}
		for _, other := range others {
			other.narrow(paid.pay(other.Debt))
		}
		return n.fail([]failure{{r, debt}}, paid.pay)
	})
}

func payNothing(d Debt) Debt { return d }
