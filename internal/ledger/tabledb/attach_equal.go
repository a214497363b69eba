package tabledb

// This file keeps a file's rows from counting both as an attached one's and in some other way. A listing is treated as a
// load is: its new files are compared with those that the table has, and with each other only for being equal.
// A file that has changed in place counts as both.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"braid/internal/base/fileformat"
	"braid/internal/base/partition"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

func (l Load) IsAttached() bool { return l.Attached != 0 }

// A likeness index finds the file that a new one at a site may be a copy or a version of.
type likeness struct {
	site      piece.Site
	byContent map[piece.ID]*loadedFile
	byPlace   map[identity]*loadedFile
	byClue    map[clue][]*loadedFile // of the site's own files, since sites may well have rows in common
}

func newLikeness(site piece.Site, files []*loadedFile) likeness {
	k := likeness{site, map[piece.ID]*loadedFile{}, map[identity]*loadedFile{}, map[clue][]*loadedFile{}}
	for _, f := range files {
		if f.Fingerprint.Empty || f.Fingerprint.Tombstone {
			continue
		}
		plain := &loadedFile{Source: f.plainly(), load: f.load}
		if k.byContent[f.content()], k.byPlace[placeOf(plain.Source)] = f, f; f.load.knownAt(site) {
			addClues(k.byClue, plain)
		}
	}
	return k
}

// plainly spells the partition so that hour=05 and hour=5 are one.
func (s Source) plainly() Source {
	s.Partition = partition.Guess(s.Partition).Key()
	return s
}

const (
	sameBytes   = "has the same bytes as"
	otherFormat = "may be another format of"
)

// find looks in the source's partition and, if anywhere is set, for its bytes in any other.
// A name counts only between a loaded file and an attached one: two that lie in one location are two files.
func (k likeness) find(s Source, attached, anywhere bool) (_ *loadedFile, how string) {
	switch s = s.plainly(); {
	case s.Fingerprint.Empty:
		return nil, ""
	case k.byPlace[placeOf(s)] != nil:
		return k.byPlace[placeOf(s)], sameBytes
	case anywhere && k.byContent[s.content()] != nil:
		return k.byContent[s.content()], sameBytes
	}
	for _, clue := range cluesOf(s) {
		for _, f := range k.byClue[clue] {
			if s.Fingerprint.SharesRows(f.Fingerprint) {
				return f, "has rows in common with"
			} else if s.Fingerprint.hasOutlineOf(f.Fingerprint) {
				return f, sameOutline
			} else if s.Partition != "" && f.load.IsAttached() != attached && f.Fingerprint.Name == s.Fingerprint.Name && clue.hash == s.Fingerprint.Name {
				return f, sameName
			} else if f.Path != "" && isConversion(s.Path, f.Path) {
				return f, otherFormat
			}
		}
	}
	return nil, ""
}

func (t Table) describeFile(f *loadedFile) string {
	switch at, _ := t.Attachment(f.load.Site); {
	case f.Path != "":
		return f.Path
	case f.load.IsAttached():
		return fmt.Sprintf("a file that site %s had in %s, which it has attached to table %s, when that was last listed", at.Site, at.Location, t.Name)
	}
	return f.describe()
}

// apartFromAttached deals, as the intent says, with those of a load's files whose rows the table may have in an attached file.
func (l *Ledger) apartFromAttached(ctx context.Context, t Table, c *comparison, begun *Loading) error {
	site, intent := c.site, c.Intent
	loads := slices.DeleteFunc(slices.Clone(loadsMarked(t, attachedMark)), func(l Load) bool { return !l.IsAttached() })
	files, err := l.RelatedFiles(ctx, loads, site, Offer{Sources: begun.Sources, types: typesOf(t)})
	if err != nil {
		return err
	}
	attached := newLikeness(site, files)
	for content, f := range attached.byContent { // so that a refusal is not taken to leave those rows out
		c.byContent[content] = cmp.Or(c.byContent[content], f)
	}
	var kept []Source
	for _, s := range begun.Sources {
		f, how := attached.find(s, false, true)
		// A small file of another partition may be equal by chance, and a script keeps SkipLoaded for good.
		isThatFile := how == sameBytes && (f.plainly().Partition == s.plainly().Partition || s.Fingerprint.hasManyRows())
		switch {
		case f == nil:
		case intent.SkipLoaded && isThatFile:
			continue
		case intent.Append:
			begun.Appended++
		default:
			remedy := "If it is that file, corrected or grown: put it in that one's place"
			if isThatFile {
				remedy = "If it is that file: load with --skip-loaded"
			}
			return fmt.Errorf("%w: %s %s %s.\n"+
				"  %s; or, to load it instead, first `braid detach %s --site %s`.\n"+
				"  If it has left that place since: repeat `braid attach` there, which lists it again.\n"+
				"  If all its rows are new: load with --append", core.ErrInvalid, s.Path, how, t.describeFile(f), remedy, t.Name, f.load.Site)
		}
		kept = append(kept, s)
	}
	begun.Sources = kept
	return nil
}

// checkListing refuses a new file of a listing whose rows the table may have already: in one of some loads, or in a file
// that was listed before. After the first listing a refusal fails jobs, so then only the same partition counts. A list may be
// the same every day, and its rows still differ by that day. See copiesAmong for the exception.
func (l *Ledger) checkListing(ctx context.Context, t Table, loads []Load, listing Listing) error {
	site := listing.Site
	files, err := l.RelatedFiles(ctx, loads, site, Offer{Sources: listing.New, nearby: listing.Since != 0, types: typesOf(t)})
	own := &Load{Site: site, Attached: listing.Since}
	for _, s := range listing.Old {
		files = append(files, &loadedFile{Source: s, load: own})
	}
	// Nobody is there to be told of a later listing's equal files, as a load's user is. A first listing's all count.
	if one, other := EqualFiles(listing.New); other != "" && listing.Since != 0 {
		return fmt.Errorf("%w: %s and %s seem to have the same rows.\n  If one is a copy: move it away.\n"+
			"  If both should count: run `braid attach` at %s with --append, which holds for later files too", core.ErrInvalid, one, other, site)
	}
	has, copyOf := newLikeness(site, files), copiesAmong(files[len(files)-len(listing.Old):], listing.Attachment)
	originalOf := originalsAmong(listing.Rewritten, listing.Overwritten, own)
	for _, s := range listing.New {
		f, how := has.find(s, true, listing.Since == 0)
		if f == nil {
			f, how = originalOf(s)
		}
		if f == nil {
			f, how = copyOf(s)
		}
		if f == nil {
			continue
		}
		remedy := "move one of them away"
		if f.load != own {
			undo := DropCommand(t.Name, f.unit())
			if f.load.IsAttached() {
				undo = fmt.Sprintf("braid detach %s --site %s", t.Name, f.load.Site)
			}
			remedy = fmt.Sprintf("move it away; or, to read it from here instead, first `%s`, which takes out all the files that came with it", undo)
		}
		return fmt.Errorf("%w: %s %s %s.\n"+
			"  If it is that file, or a version of it: %s.\n"+
			"  If all its rows are new, as a daily snapshot's are: run `braid attach` at %s with --append, which holds for later files too", core.ErrInvalid, s.Path, how, t.describeFile(f), remedy, site)
	}
	return err
}

// originalsAmong gives the search, among files that have changed in place, for the one that a new file repeats.
// One that was overwritten with other rows is new too, and is compared with those that have kept theirs.
func originalsAmong(rewritten []Source, overwritten map[piece.ID]bool, own *Load) func(Source) (_ *loadedFile, how string) {
	var files []*loadedFile
	continues := map[piece.ID]bool{}
	for _, s := range rewritten {
		files, continues[s.ID] = append(files, &loadedFile{Source: s, load: own}), !overwritten[s.ID]
	}
	all, continuing := newLikeness(own.Site, files), newLikeness(own.Site, Except(files, func(f *loadedFile) bool { return overwritten[f.ID] }))
	return func(s Source) (*loadedFile, string) {
		index := all
		if overwritten[s.ID] {
			index = continuing
		}
		f, how := index.find(s, true, false)
		isRotated := how == otherFormat && fileformat.UncompressedName(s.Path) == f.Path // it shares only its name with the new log
		// What is left of a file that was cut may be among a large one's rows by chance.
		isRemnant := f != nil && !f.Fingerprint.hasManyRows() && s.Fingerprint.hasManyRows()
		if continues[s.ID] || isRotated || isRemnant {
			return nil, ""
		}
		return f, how
	}
}

// copiesAmong gives the search for the one file that a later one is a copy of, in another partition. Where
// files come again day after day, that one resembles its own forerunners, and so it is not found.
func copiesAmong(old []*loadedFile, at Attachment) func(Source) (_ *loadedFile, how string) {
	rows, earlier := indexRows(old, at.Site), sync.OnceValue(func() seriesIndex { return seriesAmong(old) })
	return func(s Source) (*loadedFile, string) {
		switch f := rows.lookalike(s); {
		case f == nil || rows.recurs(f.Source):
		case !earlier().showsCopy(s, f, rows) && !(at.DoubtsCopies && s.isRenamedCopyOf(f.Source)):
		case f.content() == s.content():
			return f, sameBytes
		case at.DoubtsCopies:
			return f, "has nearly all the rows of"
		}
		return nil, ""
	}
}

// EqualFiles finds two files of many rows in one partition that have the same bytes or the same outline.
func EqualFiles(sources []Source) (one, other string) {
	seen := map[identity]string{}
	for _, s := range sources {
		if !s.Fingerprint.hasManyRows() {
			continue
		}
		key := placeOf(s.plainly())
		if s.Fingerprint.Outline != 0 {
			key.id, key.path = piece.ID{}, s.Fingerprint.Outline
		}
		if seen[key] != "" {
			return seen[key], s.Path
		}
		seen[key] = s.Path
	}
	return "", ""
}

// uncompared lists the loads, other than the listing's own site's attached ones, that its new files have yet to be compared with.
// Compared has the version in which each was, since a revert may have given it more files.
func (listing Listing) uncompared(loads []Load, compared map[piece.Owner]int64) []Load {
	return slices.DeleteFunc(slices.Clone(loads), func(l Load) bool {
		gained := slices.ContainsFunc(l.Partitions, func(p Partition) bool { return max(l.Since, p.Since) > compared[l.ID] })
		return len(listing.New) == 0 || !gained || l.Site == listing.Site && l.IsAttached()
	})
}

// mayRepeat reports whether checkListing could find one of the listing's new files in a load. A first listing is compared with
// all partitions, and a later one with those of its new files.
func (listing Listing) mayRepeat(load Load) bool {
	offered := scope{}
	for _, p := range PartitionsOf(listing.New, nil) {
		offered[partition.Guess(p.Name).Key()] = true
	}
	return listing.Since == 0 || slices.ContainsFunc(load.Partitions, func(p Partition) bool { return offered[partition.Guess(p.Name).Key()] })
}
