package tabledb

// This file decides what becomes of each file that a loader offers. The rule is that no file
// is doubled or skipped on a guess:
//
//	the table has                                           so the file is
//	its path and bytes, in this partition at this site      skipped, or read to heal lost splits
//	its bytes from another path, in a partition that is     read to heal them
//	  lost at this site
//	its bytes in any other way                              refused, without Append or SkipLoaded
//	replaced its path and bytes, in this partition at this  skipped, with a note; and so is its correction, at that path
//	  site
//	replaced its bytes from another path                    refused, without Replace, Append or SkipLoaded
//	other bytes from its path; or, in this partition        refused, without Append or Replace
//	  at this site, its name, most of its rows, or a
//	  file that has gone from its folder
//	its first bytes, in this partition at this site         refused, without Replace (see offer_known.go)
//	none of these                                           loaded
//
// "This site" takes in the rows that it has handed to an heir, and those that it has inherited (but see markNamesakes).
//
// But for SkipDuplicates, offered files are never compared with each other, so equal files within one load all count.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"braid/internal/base/fileformat"
	"braid/internal/base/partition"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// An Offer is a request to load some files.
type Offer struct {
	Sources []Source
	Intent
	// Resumable says that a rerun could reuse the load's splits, should it be interrupted.
	Resumable bool
	// OnlyHeal, if set, is why the site takes no new files. It is given before any load is opened.
	OnlyHeal error
	// Present has the hashed paths of all the files, offered or not, in the sources' Folders or, with Append, in all of their folders.
	// If it is empty, no loaded file is taken to have gone.
	Present []uint64
	// Run is the loader's command, if that was announced.
	Run Run
	// Covered is as in a Notice, if Sources has all that the command has found.
	Covered []uint64
	// HasHealed says that the command has already committed a load.
	HasHealed bool
	// Lost says which partitions of some loads have a split that no live node holds.
	// If it is nil, nothing is healed.
	Lost func(context.Context, []Load) ([]LoadPartition, error)

	table string // for errors
	types partition.Types
	// nearby says that equal bytes in other partitions do not matter.
	nearby bool
	// sieve, if set, chooses the files of merged loads to compare it with.
	sieve *sieve
	// shared has those of Present that other sites may have loaded too.
	shared []uint64
	// dark says that other sites' lists which this site lacks are passed over. See FindTwins.
	dark bool
}

// An Intent is what a loader asks for, apart from its files.
type Intent struct {
	// Options spells the flags that decide how files are read, the same way for the same flags.
	Options string `cbor:"Options,omitempty"`
	// Append says that files which resemble loaded ones hold new rows.
	Append bool `cbor:"Append,omitempty"`
	// SkipLoaded says that files whose bytes the table has are those very files.
	SkipLoaded bool `cbor:"SkipLoaded,omitempty"`
	// SkipDuplicates passes over a file whose bytes its partition has at this site, or gets from another of the files.
	SkipDuplicates bool `cbor:"420,keyasint,omitempty"`
	// Replace lists, in order, partitions whose rows at this site give way to the files', with the partitions below them.
	Replace []string `cbor:"Replace,omitempty"`
	// DropUnmatched says that replaced files may go although no offered file stands for them.
	DropUnmatched bool `cbor:"DropUnmatched,omitempty"`
	// Administrator allows it to replace sealed partitions.
	Administrator bool `cbor:"Administrator,omitempty"`
}

// A LoadPartition is one partition of one load: the least that can be dropped, replaced or healed.
type LoadPartition struct {
	Load      piece.Owner `cbor:"Load"`
	Partition string      `cbor:"Partition"`
}

// A loadedFile is a source that the table has.
type loadedFile struct {
	// Source has its partition in the offer's spelling. If the load has another, that is storedAs.
	Source
	storedAs string
	// load is the one that brought it. If that has been merged, it has only its own id and time, and the rest is of mergedIn.
	load, mergedIn *Load
	// offered is the offered file that is taken to be this one, if any.
	offered *Source
	// hasNamesake says that it is inherited, and that the heir has a file of its own with its name or path.
	hasNamesake bool
	// hasOwnAtPath and hasOwnInFolder say that the heir uses even its path, or its folder, for files of its own.
	hasOwnAtPath, hasOwnInFolder bool
}

func (f *loadedFile) unit() LoadPartition {
	return LoadPartition{f.load.ID, cmp.Or(f.storedAs, f.Partition)}
}

// holder is the load whose splits have its rows.
func (f *loadedFile) holder() *Load { return cmp.Or(f.mergedIn, f.load) }

// held is the unit that would have to be healed for it.
func (f *loadedFile) held() LoadPartition { return LoadPartition{f.holder().ID, f.unit().Partition} }

// filesOf gives each source the load that brought it, so that advice names no more than that.
func filesOf(load *Load, sources []Source) (files []*loadedFile) {
	members := map[piece.Owner]*Load{}
	for _, s := range sources {
		f := &loadedFile{Source: s, load: load}
		if of := s.Fingerprint.Member; of != nil {
			if members[of.ID] == nil {
				members[of.ID] = new(*load)
				members[of.ID].ID, members[of.ID].Began = of.ID, of.Began
			}
			f.load, f.mergedIn = members[of.ID], load
		}
		files = append(files, f)
	}
	return files
}

// partitions has those of the offer's files.
func (o Offer) partitions() partition.Set {
	all := o.types.Set()
	for _, s := range o.Sources {
		all.Add(s.Partition)
	}
	return all
}

// respell gives loaded files the offer's names for their partitions, so that files can then be compared by those names.
func (o Offer) respell(files []*loadedFile) { o.speller()(files) }

// speller gives respell, for many calls.
func (o Offer) speller() func([]*loadedFile) {
	partitions, names := o.partitions(), scope{}
	for _, s := range o.Sources {
		names[s.Partition] = true
	}
	return func(files []*loadedFile) {
		for _, f := range files {
			if name, offered := partitions.Find(f.Partition); offered && !names[f.Partition] {
				f.Partition, f.storedAs = name, f.Partition
			}
		}
	}
}

const (
	// Loads of other partitions and sites are searched for changed files, newest first, for this many files
	// plus as many as are offered. It is a second or so of work, on any night. Loads that show an offered
	// file's rows have as much again to themselves, so that they are found however old they are.
	searchedFiles = 100_000
	// filesPerRead is what it costs to fetch a load's list at all, so at most some 100 are fetched.
	filesPerRead = 1000
	// mostCandidates bounds the files that are compared by one row, which all of them may have.
	mostCandidates = 32
)

// RelatedFiles reads the files of those loads that an offer must be compared with, newest first.
//
// That is every load of the offer's partitions at its site, and every load that has an offered file's bytes. To read all
// others too would cost ninety nights' lists on the ninetieth, so they are searched for changed versions of a file only
// if their marks or rows match or, where the marks are only a sample, if they are recent.
func (l *Ledger) RelatedFiles(ctx context.Context, loads []Load, site piece.Site, offer Offer) (files []*loadedFile, err error) {
	partitions, contents, paths := offer.partitions(), map[uint32]bool{}, map[uint32]bool{}
	for _, s := range offer.Sources {
		contents[s.contentMark()] = true
		for _, path := range s.Fingerprint.Paths {
			paths[uint32(path)] = true
		}
	}
	replaced, budget := offer.types.Set(offer.Replace...), searchedFiles+len(offer.Sources)
	names, forAlike := lowest(namesOf(offer.Sources)), budget
	isBeside := func(p Partition) bool { return partitions.Has(p.Name) || replaced.Covers(p.Name) }
	isSifted := func(load Load) bool { return offer.sieve != nil && load.Members > 0 }
	withBytes, alike := l.searchHistory(ctx, Except(loads, isSifted), site, offer, isBeside)
	var chosen []Load
	essential := map[piece.Owner]bool{}
	for _, load := range slices.Backward(loads) {
		here := load.knownAt(site)
		beside := slices.ContainsFunc(load.Partitions, isBeside)
		samePath := slices.ContainsFunc(load.Marks, func(mark uint32) bool { return paths[mark] })
		related := here && (beside || samePath) || withBytes[load.ID] || slices.ContainsFunc(load.Marks, func(mark uint32) bool { return contents[mark] })
		sharesName := slices.ContainsFunc(load.Names, func(name uint32) bool { return slices.Contains(names, name) })
		mayBe := len(load.Marks) == mostMarks || beside && (samePath || sharesName || len(offer.Replace) > 0)
		switch cost := max(load.Sum().Files, filesPerRead); {
		case related, isSifted(load):
			related = true
		case alike[load.ID] && (beside || here) && forAlike > 0:
			related, forAlike, budget = true, forAlike-cost, budget-cost
		case mayBe && cost <= budget:
			related, budget = true, budget-cost
		}
		if related {
			chosen, essential[load.ID] = append(chosen, load), here && beside
		}
	}
	sourceReader{l}.readShort(ctx, chosen)
	lists, err := InParallel(ctx, chosen, func(ctx context.Context, load Load) ([]Source, error) {
		return offer.sourcesOf(ctx, l, load, site, essential[load.ID])
	})
	if err != nil {
		return nil, err
	}
	for i, sources := range lists {
		files = append(files, filesOf(&chosen[i], sources)...)
	}
	offer.respell(files)
	markNamesakes(files, site)
	return files, nil
}

// sourcesOf reads one of the lists that the offer is compared with. An essential one is of its own site and partitions.
func (o Offer) sourcesOf(ctx context.Context, l *Ledger, load Load, site piece.Site, essential bool) (sources []Source, err error) {
	sources, err = o.sieve.sourcesOf(ctx, l, load, essential)
	switch unread := errors.As(err, new(unreadSources)); {
	case errors.Is(err, core.ErrForged) && load.Site != site:
		return nil, nil // jobs fail on it, but it must not stop another site's loads
	case unread && !essential && (o.Append || o.dark && !load.knownAt(site)):
		return nil, nil // the loader has said what such files would mean, or they are looked for later
	case unread && !essential:
		return nil, fmt.Errorf("%w. If you know that these files are new, give --append", err)
	}
	return sources, err
}

// searchHistory finds the loads, of any age, that have an offered file's bytes, and those that have its rows. Rows
// count only at the offer's site or in its partitions.
func (l *Ledger) searchHistory(ctx context.Context, loads []Load, site piece.Site, offer Offer, isBeside func(Partition) bool) (withBytes, withRows map[piece.Owner]bool) {
	if offer.Append && !offer.SkipLoaded { // then like files elsewhere are only counted
		return nil, sharingRows(loads, offer.Sources)
	}
	isFar := func(load Load) bool { return !slices.ContainsFunc(load.Partitions, isBeside) }
	loads = slices.DeleteFunc(slices.Clone(loads), func(load Load) bool { return offer.nearby && isFar(load) })
	withBytes = l.loadsWithBytes(ctx, loads, offer.Sources)
	// A load that is both at the site and in those partitions is read in any case.
	return withBytes, l.loadsWithRows(ctx, slices.DeleteFunc(loads, func(load Load) bool { return load.knownAt(site) != isFar(load) }), offer.Sources)
}

// A comparison matches one offer with the files that the table has.
type comparison struct {
	Offer
	site   piece.Site
	loaded []*loadedFile
	// The indexes are of loaded.
	byIdentity map[identity][]*loadedFile
	byContent  map[piece.ID]*loadedFile // the newest, anywhere
	byInode    map[identity]*loadedFile // by inodeOf
	byPlace    map[identity]*loadedFile // the newest with some content, in a partition of this site
	byPath     map[uint64][]*loadedFile
	byClue     map[clue][]*loadedFile
	elsewhere  map[clue][]*loadedFile // of other sites
	gone       map[clue][]*loadedFile // by the Folder that they are no longer in; one of each origin
	tombstones tombstones
	// replacedPaths has the paths of those, in the offer's partitions.
	replacedPaths map[clue]bool
	// departed has files that have gone from the offer's folders, if loaded may lack those. They are in no other index.
	departed []*loadedFile
	// replacing lists the files that the offer would replace. They are in no index.
	replacing []*loadedFile
	// same has the loaded file that an offered one is taken to be, and moved marks
	// those of them that only the bytes speak for.
	same  map[*Source]*loadedFile
	moved map[*Source]bool
	// movedLoads are the loads of those.
	movedLoads map[*Load]bool
	// passed is loadedElsewhere, once the files have been paired.
	passed map[*Source]bool
	paths  whereabouts
	// inParts has the lost files that earlier commands have brought back.
	inParts map[mergedFile]bool
	// notes are sentences for the user.
	notes []string
}

// An identity is a source's ID, or its content with one of its paths, in a partition of this site.
type identity struct {
	partition string
	id        piece.ID
	path      uint64
}

// placeOf leaves out the path.
func placeOf(s Source) identity { return identity{partition: s.Partition, id: s.content()} }

// inodeOf is the same for a file that has only been renamed.
func inodeOf(s Source) identity {
	return identity{s.Partition, s.content(), uint64(s.Fingerprint.Inode)}
}

func identitiesOf(s Source) []identity {
	all := []identity{{partition: s.Partition, id: s.ID}}
	for _, path := range s.Fingerprint.Paths {
		all = append(all, identity{s.Partition, s.content(), path})
	}
	return all
}

// A clue is the hash of a file's name or of one of its rows, in a partition of this site.
type clue struct {
	partition string
	hash      uint64
}

func cluesOf(s Source) (all []clue) {
	for _, hash := range append([]uint64{s.Fingerprint.Name, s.Fingerprint.FirstRow, s.Fingerprint.Outline}, s.Fingerprint.Sample...) {
		if hash != 0 {
			all = append(all, clue{s.Partition, hash})
		}
	}
	return all
}

// compare finds the offered files that the site has loaded from the same path.
func compare(offer Offer, site piece.Site, loaded []*loadedFile) *comparison {
	c := &comparison{
		Offer: offer, site: site, same: map[*Source]*loadedFile{}, moved: map[*Source]bool{}, movedLoads: map[*Load]bool{},
		byIdentity: map[identity][]*loadedFile{}, byContent: map[piece.ID]*loadedFile{}, byPlace: map[identity]*loadedFile{},
		byPath: map[uint64][]*loadedFile{}, byClue: map[clue][]*loadedFile{}, tombstones: tombstones{},
		elsewhere: map[clue][]*loadedFile{}, byInode: map[identity]*loadedFile{}, paths: offer.whereabouts(),
		replacedPaths: map[clue]bool{},
	}
	offered := map[string]bool{}
	for _, s := range offer.Sources {
		offered[s.Partition] = true
	}
	for _, f := range loaded {
		c.index(f, offered[f.Partition])
	}
	for i := range c.Sources {
		s := &c.Sources[i]
		for _, id := range identitiesOf(*s) {
			for _, f := range c.byIdentity[id] {
				if was := c.same[s]; was == nil || was.offered != s && f.offered == nil {
					c.same[s], f.offered = f, cmp.Or(f.offered, s)
				}
			}
		}
	}
	return c
}

// index notes a loaded file. Places, identities and clues are looked up only in the offer's partitions,
// and would be most of the memory that last night's files take.
func (c *comparison) index(f *loadedFile, beside bool) {
	if f.Fingerprint.Tombstone {
		if f.load.knownAt(c.site) {
			c.tombstones[f.Fingerprint.Content] = append(c.tombstones[f.Fingerprint.Content], f)
			for i := 0; beside && i < len(f.Fingerprint.Paths); i++ {
				c.replacedPaths[clue{f.Partition, f.Fingerprint.Paths[i]}] = true
			}
		}
		return
	}
	c.loaded = append(c.loaded, f)
	if f.Fingerprint.Content != (piece.ID{}) {
		c.byContent[f.content()] = cmp.Or(c.byContent[f.content()], f)
	}
	if !f.load.knownAt(c.site) {
		if beside {
			addClues(c.elsewhere, f)
		}
		return
	}
	if beside {
		if f.Fingerprint.Inode != 0 {
			c.byInode[inodeOf(f.Source)] = f
		}
		c.byPlace[placeOf(f.Source)] = cmp.Or(c.byPlace[placeOf(f.Source)], f)
		for _, id := range identitiesOf(f.Source) {
			c.byIdentity[id] = append(c.byIdentity[id], f)
		}
	}
	if f.Fingerprint.Empty {
		return // whatever it has become, no row of it can be doubled
	}
	for _, path := range f.Fingerprint.Paths {
		if !f.hasOwnAtPath {
			c.byPath[path] = append(c.byPath[path], f)
		}
	}
	if beside {
		addClues(c.byClue, f)
	}
}

func addClues(index map[clue][]*loadedFile, f *loadedFile) {
	for _, clue := range cluesOf(f.Source) {
		if len(index[clue]) < mostCandidates {
			index[clue] = append(index[clue], f)
		}
	}
}

// findGone notes the loaded files that are neither offered, under any name, nor still in their folder.
func (c *comparison) findGone() {
	c.gone = map[clue][]*loadedFile{}
	foldersNow := c.foldersNow()
	for _, f := range slices.Concat(c.departed, c.loaded) {
		if print := f.Fingerprint; len(c.Present) > 0 && f.load.knownAt(c.site) && !f.hasOwnInFolder && f.offered == nil && print.Folder != 0 && !print.Empty && !c.paths.isPresent(f) {
			for _, hash := range foldersNow(f) {
				folder := clue{f.Partition, hash}
				if i := slices.IndexFunc(c.gone[folder], func(other *loadedFile) bool { return other.load.Origin() == f.load.Origin() }); i >= 0 {
					c.gone[folder][i] = f
				} else {
					c.gone[folder] = append(c.gone[folder], f)
				}
			}
		}
	}
}

// readAlike reports whether a loaded file was read as this offer would read it.
func (c *comparison) readAlike(f *loadedFile) bool {
	return f.load.Options == c.Options || f.Fingerprint.Empty || f.Fingerprint.Content == piece.ID{}
}

// fresh returns the files to load, and counts those of them that are new only by the loader's
// word. It refuses the offer if it cannot tell for some file.
func (c *comparison) fresh() (sources []Source, appended int, err error) {
	var doubts []string
	taken := map[identity]bool{}
	c.findGone()
	c.passed = c.loadedElsewhere()
	for i := range c.Sources {
		s := &c.Sources[i]
		isNew, doubt := c.judge(s)
		isCopy := c.SkipDuplicates && !s.Fingerprint.Empty && (taken[placeOf(*s)] || (c.same[s] == nil || c.moved[s]) && c.byPlace[placeOf(*s)] != nil)
		switch taken[placeOf(*s)] = true; {
		case isCopy:
		case doubt != "" && !isNew:
			doubts = append(doubts, doubt)
		case doubt != "":
			sources, appended = append(sources, *s), appended+1
		case isNew:
			sources = append(sources, *s)
		}
	}
	if len(doubts) > 1 {
		doubts[0] += fmt.Sprintf("\nThat is the first of %d such files.", len(doubts))
	}
	if len(doubts) > 0 {
		return nil, 0, fmt.Errorf("%w: %s", core.ErrInvalid, doubts[0])
	}
	return sources, appended, nil
}

// judge says whether to load a file, and why it may be one that the table has, if it may.
func (c *comparison) judge(s *Source) (isNew bool, doubt string) {
	same, beside, equal := c.same[s], c.byPlace[placeOf(*s)], c.byContent[s.content()]
	tombstone := c.tombstones.of(*s)
	switch {
	case s.Fingerprint.Empty: // equal every night, and harmless
		return same == nil && beside == nil, ""
	case same != nil && (!c.moved[s] || c.Append) && c.readAlike(same), c.SkipLoaded && cmp.Or(same, tombstone) != nil, c.passed[s]:
		return false, ""
	case same != nil && c.readAlike(same) && c.tookAReplacedFilesPlace(s):
		return false, ""
	case same != nil && !c.readAlike(same):
		return false, c.otherOptions(s, same)
	case beside != nil && !c.readAlike(beside) && !c.Append && !c.SkipLoaded:
		return false, c.otherOptions(s, beside)
	case tombstone != nil && s.sharesPath(tombstone.Source):
		c.noteReplaced(s, tombstone)
		return false, ""
	case tombstone != nil:
		return c.Append, fmt.Sprintf("%s has the bytes of a file whose rows in %s were replaced or reverted, by %s.\n"+
			"  To keep the partition as it is: load with --skip-loaded, or move the old file away.\n"+
			"  To have its rows again: load all the files of its partition with --replace.", s.Path, partitionWords(s.Partition), tombstone.load.ID)
	case equal != nil:
		return c.judgeEqual(s, cmp.Or(beside, equal))
	}
	if f := c.shorterVersion(s); f != nil {
		how := "seems to have been rotated, and has"
		if s.sharesPath(f.Source) {
			how = "has the path,"
		}
		return false, fmt.Sprintf("%s %s the first row and most of the other rows of %s.\n"+
			"  If it is that file, grown or corrected: %s.\n"+
			"  To add only its later rows: load them from a file of their own, and move this one away.\n"+
			"  If it is another file, whose rows should all count: rename it, and load it by itself with --append.", s.Path, how, f.describe(), c.howToReplace(f))
	}
	if f, how := c.earlierVersion(s); f != nil {
		return c.Append, c.changed(s, f, how)
	}
	if gone := c.gone[clue{s.Partition, s.Fingerprint.Folder}]; gone != nil {
		return c.Append, c.leftFolder(s, gone)
	}
	if f := c.versionElsewhere(s); f != nil {
		return c.Append, fmt.Sprintf("%s has rows in common with %s.\n"+
			"  If it is that file, corrected or grown: load it with --replace at site %s, since a site replaces only its own rows.\n"+
			"  If all its rows are new: load with --append.", s.Path, f.describe(), f.load.Origin())
	}
	return true, ""
}

// shorterVersion finds a file that the offered one has surely grown from. Append does not let that pass: a
// script for a reused name such as today.csv must always give the flag, and would double the file by running twice.
// This needs no length, so it also finds a file that was edited as well, or that was loaded before lengths were kept.
func (c *comparison) shorterVersion(s *Source) *loadedFile {
	for _, f := range c.byClue[clue{s.Partition, s.Fingerprint.FirstRow}] {
		if was := f.Fingerprint; f.offered == nil && !f.hasNamesake && c.paths.isReused(f) && was.FirstRow == s.Fingerprint.FirstRow && was.hasManyRows() && s.Fingerprint.SharesRows(was) {
			return f
		}
	}
	return nil
}

func (c *comparison) howToReplace(f *loadedFile) string {
	if f.load.Origin() != c.site {
		return fmt.Sprintf("`%s` and load those files again, since --replace leaves the rows that %s loaded", DropCommand(c.table, f.unit()), f.load.Origin())
	}
	if f.Partition == "" {
		return fmt.Sprintf("`braid drop --table %s --load %s` and load that load's files again; or load all of this site's files of the table with --replace", c.table, f.load.ID)
	}
	return "load all the files of its partition with --replace, which swaps all of this site's rows there for theirs"
}

func (c *comparison) changed(s *Source, f *loadedFile, how string) string {
	return fmt.Sprintf("%s %s %s.\n  If it is that file, corrected, grown or written again: %s.\n  If all its rows are new: load with --append.", s.Path, how, f.describe(), c.howToReplace(f))
}

// versionElsewhere finds an earlier version of a file at another site. Sites may well have rows in
// common, so it takes a second sign: the same path, a replacement that finds nothing to replace here, or many
// rows of which very nearly all are the same.
func (c *comparison) versionElsewhere(s *Source) *loadedFile {
	for _, clue := range cluesOf(*s) {
		for _, f := range c.elsewhere[clue] {
			sign := s.sharesPath(f.Source) || len(c.Replace) > 0 && len(c.replacing) == 0 || s.Fingerprint.hasNearlyAllRowsOf(f.Fingerprint)
			if sign && s.Fingerprint.SharesRows(f.Fingerprint) {
				return f
			}
		}
	}
	return nil
}

func (s Source) sharesPath(other Source) bool {
	return slices.ContainsFunc(s.Fingerprint.Paths, func(path uint64) bool { return slices.Contains(other.Fingerprint.Paths, path) })
}

const sameName = "has the name, but not the bytes, of"

// earlierVersion finds a loaded file of which an offered one may be a corrected or a longer version.
// A path or a name says nothing if the file that had it is offered too. Nor does a name without a partition,
// since each night's folder may have a scans.csv, unless other files show that its folder has moved.
func (c *comparison) earlierVersion(s *Source) (_ *loadedFile, how string) {
	for _, path := range s.Fingerprint.Paths {
		for _, f := range c.byPath[path] {
			if f.offered == nil {
				return f, "has the path, but not the bytes, of"
			}
		}
	}
	for _, clue := range cluesOf(*s) {
		for _, f := range c.byClue[clue] {
			if s.Fingerprint.SharesRows(f.Fingerprint) {
				return f, "has rows in common with"
			} else if s.Fingerprint.hasOutlineOf(f.Fingerprint) {
				return f, sameOutline
			} else if f.offered == nil && !f.hasNamesake && s.Fingerprint.Name != 0 && f.Fingerprint.Name == s.Fingerprint.Name && (s.Partition != "" || c.movedLoads[f.load]) {
				return f, sameName
			} else if f.offered != nil && isConversion(s.Path, f.offered.Path) {
				return f, "lies beside, and may be another format of,"
			}
		}
	}
	for _, row := range s.Fingerprint.Narrower {
		for _, f := range c.byClue[clue{s.Partition, row}] {
			if f.Fingerprint.FirstRow == row {
				return f, "has more columns than, but begins with the same row as,"
			}
		}
	}
	return nil, ""
}

// isConversion reports whether two paths differ only in their format, as a.csv and a.parquet do. Rows are spelled
// too differently in those for their samples to agree.
func isConversion(a, b string) bool {
	return a != b && fileformat.Stem(a) == fileformat.Stem(b)
}

func (f *loadedFile) describe() string {
	return fmt.Sprintf("a file that site %s loaded into %s at %s (%s)", f.load.Origin(), partitionWords(f.unit().Partition), f.load.Began.Format(time.DateTime+" MST"), f.load.ID)
}

func partitionWords(name string) string { return cmp.Or(name, "the table's top level") }

func (c *comparison) otherOptions(s *Source, f *loadedFile) string {
	words := func(options string) string { return cmp.Or(options, "no options") }
	return fmt.Sprintf("%s is %s, but that was read with %s and this load has %s.\n"+
		"  To heal it or to repeat that load: give the same options.\n"+
		"  To keep its rows as they were read: load with --skip-loaded.\n"+
		"  To read it anew: load all the files of its partition with --replace.", s.Path, f.describe(), words(f.load.Options), words(c.Options))
}

func (c *comparison) equalBytes(s *Source, f *loadedFile) string {
	doubt := fmt.Sprintf("%s has the same bytes as %s.\n"+
		"  If it is that file, moved or copied: load with --skip-loaded.\n"+
		"  If its rows are new, and only equal: load with --append.", s.Path, f.describe())
	if !f.load.knownAt(c.site) || f.unit().Partition != s.Partition {
		doubt += fmt.Sprintf("\n  If that load was the mistake: first `%s`, which drops all the files that it put there; load those again that did belong.\n"+
			"  If that load is lost: heal it at its own site, from folders that name its own partition.", DropCommand(c.table, f.unit()))
	}
	return doubt
}

// checkPaths refuses new files for where they lie: in a folder that the site has attached, so that jobs read them
// already, or below the folder of a partition that they would not get, so that filters on it would miss them.
func (t Table) checkPaths(site piece.Site, sources []Source) error {
	attachment, attached := t.Attachment(site)
	partitionedBy := t.PartitionColumns()
	for _, s := range sources {
		if attached && strings.HasPrefix(s.Path, strings.TrimSuffix(attachment.Location, "/")+"/") {
			return fmt.Errorf("%w: %s is in %s, which %s has attached to table %s; to load it instead, first `braid detach %[5]s --site %[4]s`", core.ErrInvalid, s.Path, attachment.Location, site, t.Name)
		}
		own := strings.Split(layout(s.Partition), "/")
		for folder := range strings.SplitSeq(path.Dir(s.Path), "/") {
			if column := layout(folder); strings.Contains(folder, "=") && partitionedBy[column] && !slices.Contains(own, column) {
				return fmt.Errorf("%w: table %s is partitioned by %s, but %s would get none, because it was named from further down; name the folder %s, or one above it",
					core.ErrInvalid, t.Name, column, s.Path, folder)
			}
		}
	}
	return nil
}

// LoadedFrom finds a source from whose path, in any partition, a site has loaded rows that the table still has. It also gives the
// command that drops those rows. That takes all of the site's only if the sources have a path for each of its files.
func (l *Ledger) LoadedFrom(ctx context.Context, table Table, site piece.Site, sources []Source) (found *Source, drop string, err error) {
	c, err := l.compareWith(ctx, table.Loads, site, Offer{Sources: sources, nearby: true})
	if err != nil {
		return nil, "", err
	}
	others := 0
	for _, load := range table.Loads {
		if load.Origin() == site {
			others += load.Sum().Files
		}
	}
	for i, s := range sources {
		if j := slices.IndexFunc(s.Fingerprint.Paths, func(path uint64) bool { return len(c.byPath[path]) > 0 }); j >= 0 {
			f := c.byPath[s.Fingerprint.Paths[j]][0]
			if found == nil {
				found, drop = &sources[i], DropCommand(table.Name, f.unit())
			}
			if f.load.Origin() == site {
				others--
			}
		}
	}
	if found != nil && others == 0 && !slices.ContainsFunc(table.Loads, func(load Load) bool { return load.inheritedBy(site) }) {
		drop = Selection{Site: site}.dropCommand(table.Name)
	}
	return found, drop, nil
}

// distinct lists each source once.
func distinct(sources []Source) []Source {
	seen := map[identity]bool{}
	return slices.DeleteFunc(slices.Clone(sources), func(s Source) bool {
		key := identity{partition: s.Partition, id: s.ID}
		defer func() { seen[key] = true }()
		return seen[key]
	})
}
