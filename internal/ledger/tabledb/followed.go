package tabledb

// This file tells a follower which bytes of its files the site has. See journal/following-by-ranges.md.
//
// A follower loads copies of a file's new rows, and each copy's fingerprint says which bytes it has. A file that any
// other command has loaded stands for its own first bytes. The site only finds the candidates, since it has hashes
// and no files.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// A StreamID names a followed file, under whatever paths it has had. Zero names none.
type StreamID uint64

// A Part is the bytes of a followed file from From up to To, once decompressed.
type Part struct {
	Stream StreamID `cbor:"1,keyasint,omitempty"`
	From   int64    `cbor:"2,keyasint,omitempty"`
	To     int64    `cbor:"3,keyasint,omitempty"`
	// Content is that of the file's first To bytes.
	Content piece.ID `cbor:"4,keyasint,omitzero"`
	// Path and FirstRow are the file's, as its Fingerprint would have them.
	Path     uint64 `cbor:"5,keyasint,omitempty"`
	FirstRow uint64 `cbor:"9,keyasint,omitempty"`
	// Sent rises from one of the follower's loads to the next.
	Sent int64 `cbor:"6,keyasint,omitempty"`
	// Checked and CheckedAt are the moment at which the follower found that no other command had loaded these bytes.
	Checked   int64          `cbor:"7,keyasint,omitempty"`
	CheckedAt piece.Position `cbor:"8,keyasint,omitempty"`
	// Epoch is that moment's. Only an offer has it.
	Epoch Epoch `cbor:"-"`
}

func (s Source) isPart() bool { return s.Fingerprint.Part != nil }

// sought has the hashes by which an offered file looks for others, but is not itself looked for.
func (s Source) sought() []uint64 {
	if !s.isPart() {
		return s.Fingerprint.Narrower
	}
	return append(slices.Clip(s.Fingerprint.Narrower), s.Fingerprint.Part.Path)
}

// loadedBesideFollower lists the parts whose file another command has loaded since their follower last asked.
func (c *comparison) loadedBesideFollower(sources []Source) (found []Lookalike) {
	for _, s := range sources {
		part := s.Fingerprint.Part
		if part == nil {
			continue
		}
		for _, f := range c.byPath[part.Path] {
			wasSeen := f.holder().Since != 0 && moment{part.Checked, part.CheckedAt}.had(f.holder(), c.site)
			if !wasSeen && f.Partition == s.Partition {
				refusal := "another command has just loaded a followed file"
				found = append(found, Lookalike{Source: s.ID, Of: f.Source, Refusal: refusal})
			}
		}
	}
	return found
}

// refuseOutdatedParts gives ErrChanged unless all that a follower has learned of its files still holds.
func (c *comparison) refuseOutdatedParts(now Epoch) error {
	if slices.ContainsFunc(c.Sources, func(s Source) bool { return s.isPart() && s.Fingerprint.Part.Epoch != now }) {
		return fmt.Errorf("the site may have forgotten some of this follower's loads: table %s %w", c.table, core.ErrChanged)
	} else if late := c.loadedBesideFollower(c.Sources); len(late) > 0 {
		return fmt.Errorf("%s: table %s %w", late[0].Refusal, c.table, core.ErrChanged)
	}
	return nil
}

// A FollowedFile is what a follower asks about.
type FollowedFile struct {
	Partition string
	// Paths and FirstRow are as in a Fingerprint.
	Paths    []uint64
	FirstRow uint64
	Stream   StreamID
}

// An Inquiry asks which bytes of some files a site has.
type Inquiry struct {
	Files []FollowedFile
	// Parts asks for what followers have loaded too. That reads the list of every load of those partitions.
	Parts bool
	// Lost is as in an Offer, and may be nil.
	Lost func(context.Context, []Load) ([]LoadPartition, error)
}

// A KnownFile is a loaded file, or some adjacent parts of one.
type KnownFile struct {
	Source
	Lost bool
	// Replacing is the table's version with which a replacement brought it, if one did.
	Replacing int64
}

// KnownFiles answer an Inquiry, as of a version of the table and a position of the site's log.
type KnownFiles struct {
	Files    []KnownFile
	Version  int64
	Position piece.Position
	// Revised is the version with which the table last lost rows.
	Revised int64
	// Forgotten has the partitions of the debts that no command has left, as those of a restore. It needs Parts.
	Forgotten []string
}

// LoadedFiles answers an inquiry. Without Parts, it costs what an offer of those files would.
func (in *Intake) LoadedFiles(ctx context.Context, table string, q Inquiry) (known KnownFiles, err error) {
	e := in.about(table)
	var h History
	if err := e.read(ctx, func(t *LogTxn) (err error) {
		if h, err = t.siteView(); err != nil {
			return err
		}
		known = KnownFiles{Version: t.moment().version, Position: t.moment().position, Revised: e.published.revised}
		if !q.Parts {
			return nil
		}
		a, err := t.readAccount()
		if err != nil {
			return err
		}
		for _, d := range a.debts {
			forgotten := d.without(func(part OwedPart) bool { return part.Why == "" })
			known.Forgotten = Brief(append(known.Forgotten, forgotten.partitions()...))
		}
		return nil
	}); err != nil || len(q.Files) == 0 {
		return known, err
	}
	now := h.Latest()
	offer := q.offer()
	offer.table, offer.types = table, typesOf(now)
	lost, err := q.lostIn(ctx, now, offer, e.Site())
	if err != nil {
		return known, err
	}
	compare := offer.compareIn
	if q.Parts = q.Parts || len(lost) > 0; q.Parts {
		compare = offer.compareWithAll
	}
	c, err := compare(ctx, e.Ledger, now, e.Site())
	if err != nil {
		return known, fmt.Errorf("compare the followed files with table %s: %w", table, err)
	}
	files := q.selected(Except(c.loaded, func(f *loadedFile) bool { return !f.load.knownAt(c.site) }))
	for _, f := range files {
		file := KnownFile{Source: f.Source, Lost: lost[f.held()]}
		if f.holder().Replacing {
			file.Replacing = f.holder().FirstVersion()
		}
		known.Files = append(known.Files, file)
	}
	known.Files = joinParts(known.Files)
	return known, nil
}

// offer stands for the files in a search. Append and dark spare it the lists of other partitions and sites.
func (q Inquiry) offer() Offer {
	offer := Offer{Intent: Intent{Append: true}, nearby: true, dark: true}
	for _, f := range q.Files {
		print := Fingerprint{Paths: f.Paths, FirstRow: f.FirstRow}
		offer.Sources = append(offer.Sources, Source{Partition: f.Partition, Fingerprint: print})
	}
	return offer
}

// selected keeps the files that have a path or a first row of the inquiry's, and the parts of such files.
func (q Inquiry) selected(loaded []*loadedFile) []*loadedFile {
	clues, streams := map[clue]bool{}, map[StreamID]bool{}
	for _, f := range q.Files {
		for _, hash := range append([]uint64{f.FirstRow}, f.Paths...) {
			clues[clue{f.Partition, hash}] = hash != 0
		}
		streams[f.Stream] = true
	}
	return Except(loaded, func(f *loadedFile) bool {
		isSought := func(hash uint64) bool { return clues[clue{f.Partition, hash}] }
		if part := f.Fingerprint.Part; part != nil {
			return !q.Parts || part.Stream == 0 || !streams[part.Stream] && !isSought(cmp.Or(part.FirstRow, part.Path))
		}
		return f.Fingerprint.Empty || !isSought(f.Fingerprint.FirstRow) && !slices.ContainsFunc(f.Fingerprint.Paths, isSought)
	})
}

// lostIn asks about the site's loads of an offer's partitions.
func (q Inquiry) lostIn(ctx context.Context, t Table, offer Offer, site piece.Site) (map[LoadPartition]bool, error) {
	if q.Lost == nil {
		return nil, nil
	}
	var loads []Load
	asked := offer.partitions()
	for _, load := range t.Loads {
		if load.Site != site || load.IsAttached() {
			continue
		} else if load = load.Only(func(p Partition) bool { return asked.Has(p.Name) }); len(load.Partitions) > 0 {
			loads = append(loads, load)
		}
	}
	if len(loads) == 0 {
		return nil, nil
	}
	units, err := q.Lost(ctx, loads)
	lost := map[LoadPartition]bool{}
	for _, unit := range units {
		lost[unit] = true
	}
	return lost, err
}

// joinParts keeps the answer as short as the list of files. A lost part stays by itself, since only its very bytes
// heal it.
func joinParts(files []KnownFile) (joined []KnownFile) {
	partOf := func(f KnownFile) Part { return *cmp.Or(f.Fingerprint.Part, new(Part)) }
	slices.SortStableFunc(files, func(a, b KnownFile) int {
		return cmp.Or(cmp.Compare(partOf(a).Stream, partOf(b).Stream), cmp.Compare(partOf(a).From, partOf(b).From))
	})
	for _, f := range files {
		if len(joined) > 0 && f.isPart() {
			last := &joined[len(joined)-1]
			if was, next := partOf(*last), partOf(f); was.Stream == next.Stream && was.To == next.From && !last.Lost && !f.Lost {
				was.To, was.Content, was.Sent = next.To, next.Content, max(was.Sent, next.Sent)
				last.Fingerprint.Part = &was
				continue
			}
		}
		joined = append(joined, f)
	}
	return joined
}
