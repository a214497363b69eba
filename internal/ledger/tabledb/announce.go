package tabledb

// This file records a loader's command from before it has looked for any file.
//
// The record is an announcement: an open load that will never have rows. Jobs and seals wait for it as for any open load, and if
// it is given up, by the loader or for the loader's silence, it leaves a debt (debt.go). So nothing depends on a failure being reported.
// It begins with the partitions that the command's arguments name, and is narrowed to those in which the search has found a file
// that the table lacks.
//
// A notice may come late, twice or out of order, since a loader repeats it until it is answered. So
// a command only moves forward through the stages, and one that has ended leaves a proof.

import (
	"context"
	"fmt"
	"slices"
	"strconv"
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
	// Announcement is its id. That has a moment from before the command began to search.
	Announcement piece.Owner `cbor:"Announcement,omitempty"`
	// LoaderName is shared by commands that see the same files at the same paths.
	LoaderName string `cbor:"32,keyasint,omitempty"`
	// Appends and Replaces say that it was given --append and --replace.
	Appends  bool `cbor:"33,keyasint,omitempty"`
	Replaces bool `cbor:"Replaces,omitempty"`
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

	_ struct{} `retired:"Arguments,Began,Delayed,Disks,Likeness,Places,Roots,SearchEnded,Searched"`
}

// A Balance is what a successful command has left owed.
type Balance struct {
	// Owing tells of its site's debts in the partitions of its files.
	Owing []Owing
	// Again is set if its loader has a debt that it would have paid had it begun later. It is the id for one more run.
	Again piece.Owner
	// Paid says that it has changed what the site owes.
	Paid bool
}

// NewRun gives an id for a command's announcement, and writes nothing.
//
// A replacement may take out only rows that came before that id, and a batch could have both those and later ones. So the site first publishes.
func (in *Intake) NewRun(ctx context.Context, table string, replaces bool) (id piece.Owner, err error) {
	e := in.about(table)
	if replaces && e.InReach() {
		briefly, cancel := context.WithTimeout(ctx, ledgerPause)
		defer cancel()
		_ = e.flush(briefly) // or else such a batch has the replacement refused
	}
	err = e.read(ctx, func(t *LogTxn) error {
		_, err := t.publication()
		if err == nil {
			id = runID(e.id, t.moment())
		}
		return err
	})
	return id, err
}

// A command's id is a load's, with a position of the site's log between the version and the nonce. That has so many digits of base 36.
const positionDigits = 12

func runID(table string, at moment) piece.Owner {
	return piece.Owner(fmt.Sprintf("%s%0*s%s", loadIDsFrom(table, at.version), positionDigits, strconv.FormatInt(int64(at.position), 36), Nonce()))
}

// beginningOf reads a command's id. What is malformed is taken to have seen nothing, and so only pays fewer debts.
func beginningOf(run piece.Owner) (at moment) {
	if digits := string(run[strings.LastIndex(string(run), "-")+1:]); len(digits) == VersionDigits+positionDigits+nonceLength {
		at.version, _ = strconv.ParseInt(digits[:VersionDigits], 36, 64)
		position, _ := strconv.ParseInt(digits[VersionDigits:][:positionDigits], 36, 64)
		at.position = piece.Position(position)
	}
	return at
}

// IsRunOf reports whether an id has the form that NewRun gives for a table.
func IsRunOf(id piece.Owner, table string) bool {
	own, ok := ParseLoad(id)
	isOdd := func(r rune) bool { return r != '-' && (r < '0' || r > '9') && (r < 'a' || r > 'z') }
	return ok && own == TableID(table) && len(id) == len(runID(own, moment{})) && !slices.ContainsFunc([]rune(id), isOdd)
}

// Announce records a notice. It is bounded, however much the notice holds. Only a success has a balance.
func (in *Intake) Announce(ctx context.Context, n Notice) (left Balance, err error) {
	e := in.about(n.Table)
	var h History
	var done bool
	succeed := func(t *LogTxn) (err error) {
		left, err = n.recordSuccess(t)
		return err
	}
	err = e.readNearby(ctx, func(t *LogTxn) (err error) {
		if h, err = t.siteView(); err != nil {
			return err
		}
		if n.Found = withoutRestrictedNames(e.published.regions(), n.Found); n.Stage == Loaded {
			// Mostly its last commit has ended it, and it has nothing to pay. A member that shows that is at least as new as the commit.
			err = succeed(t)
			done = len(t.Writes) == 0
		}
		return err
	})
	switch {
	case err != nil || done:
	case n.Stage == Loaded:
		err = e.change(ctx, succeed)
	default:
		err = e.recordDebt(ctx, n, h)
	}
	return left, err
}

// recordDebt records the notice of a command that has not succeeded.
func (e *errand) recordDebt(ctx context.Context, n Notice, h History) error {
	debt, err := n.debt(ctx, e.Ledger, h.Latest())
	if err == nil && n.Stage == GaveUp {
		err = e.interruptLoadsOf(ctx, n.Announcement)
	}
	if err != nil {
		return err
	}
	return e.change(ctx, func(t *LogTxn) error {
		r, err := t.readCommand(n.Announcement)
		switch {
		case err != nil || r.ended:
			return err
		case n.Stage == GaveUp:
			return r.fail(debt, payNothing)
		case debt.Known <= r.Known:
			return nil
		}
		r.announce(n, debt)
		return e.refuseIfRemoved() // only that site's lead would ever give it up
	})
}

// interruptLoadsOf ends the loads that a failed command has left open, as one does if a node dies at the wrong moment.
func (e *errand) interruptLoadsOf(ctx context.Context, run piece.Owner) error {
	var open []Load
	err := e.read(ctx, func(t *LogTxn) error {
		open = t.log.open
		return nil
	})
	for _, load := range open {
		if err == nil && load.Announcement == run && !load.Announces {
			err = e.giveUp(ctx, load.ID, true)
		}
	}
	return err
}

// announce opens the command's announcement, or narrows it.
func (r *openRun) announce(n Notice, debt Debt) {
	load := Load{ID: r.id, Site: n.Loader.Site(), Loader: n.Loader, Began: time.Now().UTC(), Run: n.Run, Announces: true, Listed: true}
	load.Files = piece.Name(load.ID) // no other load brings those
	load.OwedMarks = debt.marks()
	for _, name := range Brief(debt.partitions()) {
		load.Partitions = AddPartition(load.Partitions, Partition{Name: name})
	}
	t, key := r.t, loadKey(r.t.log.Id, load.ID)
	earlier, _ := t.log.Load(load.ID)
	r.Debt, r.loads = debt, append(r.loads, load)
	r.save()
	t.Guard(key, earlier.written)
	t.Put(key, load)
	t.commute()
}

// fail ends the command, and leaves its loader a debt. If BeginLoad has already said what that is, that stands. The site's earlier debts are paid first.
func (r *openRun) fail(debt Debt, pay func(Debt) Debt) error {
	a, err := r.t.readAccount()
	if err != nil {
		return err
	}
	if a.reduce(pay); debt.Known >= r.Known {
		err = a.add(r.id, debt)
	} else if len(r.Parts) > 0 {
		err = a.add(r.id, r.Debt)
	}
	if r.id != "" {
		r.end()
	}
	a.save()
	r.t.GuardAll()
	r.t.touch(r.t.log.Head)
	return err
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
	briefly, cancel := context.WithTimeout(ctx, ledgerPause)
	defer cancel()
	if l.notePassedOver(briefly, table, n.Loader.Site(), searched, today) != nil { // then jobs would take those dates for empty
		found = n.Found
	}
	offer := offerOf(found)
	offer.sieve = sieveOf(offer)
	loaded, err := offer.inventoryOf(ctx, l, loadsToCompare(table, n.Loader.Site(), offer), n.Loader.Site(), func(partition string) bool { return partitions[partition] })
	known := bySearch
	if n.Stage == GaveUp {
		known = byReading
	}
	return debtOf(n.Run, known, found, table.Version, func(partition string, f FoundFile) bool { return loaded.lacks(n.Run, partition, f) }), err
}

// recordSuccess ends a command that has loaded all that it found, with any load of its own that is still open, as one is if the
// answer to its beginning was lost. It pays the site's debts, and those of open commands, since they may have been killed.
// It pays even if its last commit has ended it. A payment says which debts it came after, so it may be made twice, and at any time.
func (n Notice) recordSuccess(t *LogTxn) (left Balance, err error) {
	own, err := t.readCommand(n.Announcement)
	if err != nil {
		return left, err
	}
	paid := paymentOf(n)
	others, err := t.narrowOthers(&paid)
	if err != nil {
		return left, err
	}
	a, err := t.readAccount()
	if err != nil {
		return left, err
	}
	if !own.ended {
		own.end()
		for _, load := range t.log.open {
			if load.Announcement == own.id && !load.Announces && load.ID != t.log.Log.Gate.Load {
				t.Bury(t.log, load.ID)
			}
		}
	}
	a.reduce(paid.pay)
	if slices.ContainsFunc(others, func(r *openRun) bool { return paid.missed(r.Debt) }) || paid.missed(a.debts[n.LoaderName]) {
		left.Again = runID(t.log.Id, t.moment())
	}
	if left.Paid = a.save(); len(t.Writes) > 0 {
		t.commute()
	}
	found := Brief(slices.Clone(paid.partitions))
	for _, s := range a.table().Failures(t.errand.Site()) {
		left.Owing = append(left.Owing, s.OwingIn(found)...)
	}
	return left, nil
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
// If the log is out of reach for that, the loader must ask again, since its other notices may owe files that the table has.
func (e *errand) noteRefusal(ctx context.Context, v decision) error {
	c := v.compared
	attachment, attached := AttachmentAt(e.published.Attachments, c.site)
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
	n := Notice{Run: c.Run, Table: c.table, Found: findingsOf(had)}
	if len(lacking) == 0 {
		n.Covered = c.Covered
	}
	debt, paid := c.debt(n.Announcement, lacking, v.at.version), paymentOf(n)
	paid.refused = true
	return e.change(ctx, func(t *LogTxn) error {
		if n.Announcement == "" { // nothing shows that it came after those tries
			if len(lacking) == 0 || e.published.Name == "" {
				return nil
			}
			return (&openRun{t: t}).fail(debt, payNothing)
		}
		r, err := t.readCommand(n.Announcement)
		if err != nil || r.ended {
			return err
		}
		if _, err := t.narrowOthers(&paid); err != nil {
			return err
		}
		return r.fail(debt, paid.pay)
	})
}

func payNothing(d Debt) Debt { return d }
