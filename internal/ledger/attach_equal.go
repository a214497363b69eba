package ledger

// This file keeps a file from counting both as an attached one and in some other way. Attached files are known only by the
// hash of their content, and are not compared with others of the same attachment, as those of one load are not.

import (
	"context"
	"fmt"
	"slices"

	"braid/internal/piece"
)

func (l Load) isAttached() bool { return l.Attached != 0 }

// byContent gives the files of some loads that may have the bytes of one of the sources, as far as relatedFiles looks.
func (l *Ledger) byContent(ctx context.Context, loads []Load, site piece.Site, sources []Source) (map[piece.ID]*loadedFile, error) {
	files, err := l.relatedFiles(ctx, loads, site, Offer{Sources: sources})
	found := map[piece.ID]*loadedFile{}
	for _, f := range files {
		if !f.Fingerprint.Empty && !f.Fingerprint.Tombstone {
			found[f.content()] = f
		}
	}
	return found, err
}

func (t Table) describeFile(f *loadedFile) string {
	if at, _ := t.Attachment(f.load.Site); f.load.isAttached() {
		return fmt.Sprintf("a file that site %s had in %s, which it has attached to table %s, when that was last listed", at.Site, at.Location, t.Name)
	}
	return f.describe()
}

// apartFromAttached deals, as the intent says, with those of a load's files whose bytes the table has in an attached file.
func (l *Ledger) apartFromAttached(ctx context.Context, t Table, site piece.Site, intent Intent, begun *Loading) error {
	attached, err := l.byContent(ctx, slices.DeleteFunc(slices.Clone(t.Loads), func(l Load) bool { return !l.isAttached() }), site, begun.Sources)
	if err != nil {
		return err
	}
	var kept []Source
	for _, s := range begun.Sources {
		switch f := attached[s.content()]; {
		case f == nil:
		case intent.SkipLoaded:
			continue
		case intent.Append:
			begun.Appended++
		default:
			return fmt.Errorf("%w: %s has the same bytes as %s.\n"+
				"  If it is that file: load with --skip-loaded; or, to load it instead, first `braid detach %s --site %s`.\n"+
				"  If it has left that place since: repeat `braid attach` there, which lists it again.\n"+
				"  If its rows are new, and only equal: load with --append", ErrInvalid, s.Path, t.describeFile(f), t.Name, f.load.Site)
		}
		kept = append(kept, s)
	}
	begun.Sources = kept
	return nil
}

// CheckListing refuses a new file of a site's attachment whose bytes the table has already, loaded or attached elsewhere.
// After the first listing a refusal fails jobs, so then only the same partition counts: a list may be the same every day.
func (l *Ledger) CheckListing(ctx context.Context, t Table, site piece.Site, sources []Source) error {
	others := slices.DeleteFunc(slices.Clone(t.Loads), func(l Load) bool { return l.Site == site && l.isAttached() })
	files, err := l.relatedFiles(ctx, others, site, Offer{Sources: sources})
	_, later := t.Attachment(site)
	keyOf := func(s Source) identity {
		if later {
			return placeOf(s)
		}
		return identity{id: s.content()}
	}
	has := map[identity]*loadedFile{}
	for _, f := range files {
		if !f.Fingerprint.Empty && !f.Fingerprint.Tombstone {
			has[keyOf(f.Source)] = f
		}
	}
	for _, s := range sources {
		if f := has[keyOf(s)]; f != nil {
			undo := fmt.Sprintf("braid drop --table %s --load %s", t.Name, f.load.ID)
			if f.load.isAttached() {
				undo = fmt.Sprintf("braid detach %s --site %s", t.Name, f.load.Site)
			}
			return fmt.Errorf("%w: %s has the same bytes as %s.\n"+
				"  If it is that file: move it away; or, to read it from here instead, first `%s`, which takes out all the files that came with it.\n"+
				"  If its rows are new, and only equal: run `braid attach` at %s with --append, which holds for later files too", ErrInvalid, s.Path, t.describeFile(f), undo, site)
		}
	}
	return err
}
