package attach

// This file tells package intact what a location had and has, and notes its decision in the listing.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"path"
	"slices"

	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/decide/intact"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/load"
	"braid/internal/source/origin"
)

// An audit compares one listing with the last.
type audit struct {
	intact.Listing
	lost intact.Record
	// stored is the attachment's blob, or nil if that is to be replaced whatever this listing finds.
	stored  *intact.Record
	listed  []file // with those that are not to be read yet
	known   map[piece.ID]tabledb.Fingerprint
	refused []string // partitions
}

// newAudit starts from what the ledger has or, if the user says that the files are as they should be, from nothing.
func (l *lister) newAudit(ctx context.Context, at tabledb.Attachment, records []record, found survey, accepted bool) (_ *audit, err error) {
	a := &audit{Listing: intact.Listing{Top: topOf(at.Location), Markers: found.markers, Vacated: at.Vacated}, listed: found.files}
	a.known, a.refused = map[piece.ID]tabledb.Fingerprint{}, slices.Collect(maps.Keys(l.refused))
	a.BeginsWith = func(f intact.File, m intact.Missing) bool {
		listed := a.listed[slices.IndexFunc(a.listed, func(listed file) bool { return listed.Name == f.Path })]
		return beginsWith(ctx, l.Places, listed.File, m)
	}
	if accepted {
		return a, nil
	}
	if err := found.checkCountedMarkers(at, records); err != nil {
		return nil, err
	}
	if a.lost, err = at.ReadLost(ctx, &l.Ledger.TableDB); err != nil {
		return nil, err
	}
	if at.Lost != (tabledb.LostFiles{}) {
		a.stored = new(a.lost)
	}
	for _, r := range records {
		for _, s := range r.sources {
			a.known[s.ID] = s.Fingerprint
		}
		if r.unlisted && len(r.sources) == 0 { // nothing says which files it had
			for _, p := range r.load.Partitions {
				a.lost.Unlisted = append(slices.Clip(a.lost.Unlisted), p.Name)
			}
		}
		sources, err := l.placed(ctx, r)
		if err != nil {
			return nil, err
		}
		for _, s := range sources {
			if !isAhead(at, s) {
				a.Before = append(a.Before, intactFile(s))
			}
		}
	}
	for i, f := range a.listed {
		if was := a.known[f.source().ID].MarkedIn; found.markers.Lacks(was) { // a marker further up does not stand in for it
			a.listed[i].markedIn = was
		}
	}
	return a, nil
}

// beginsWith reads a file once more, to see whether it is a missing one that has grown.
func beginsWith(ctx context.Context, places *origin.Places, f origin.File, m intact.Missing) bool {
	from, to := io.Pipe()
	defer from.Close()
	go func() { to.CloseWithError(places.ReadVersion(ctx, f.Name, f.Version, to)) }()
	content, err := load.ContentOfFirst(m.Size, f.Name, from)
	if err != nil {
		slog.Warn("cannot tell whether a file is a rotated log, so jobs wait", "file", f.Name, "err", err)
	}
	return err == nil && binary.BigEndian.Uint64(content[:]) == m.Content
}

// placed gives a load's sources. Those that commit 571efa79 listed have no place or size until this listing is
// recorded, so those are taken from the names and versions in their splits.
func (l *lister) placed(ctx context.Context, r record) ([]tabledb.Source, error) {
	if !slices.ContainsFunc(r.sources, func(s tabledb.Source) bool { return s.Fingerprint.Place == 0 }) {
		return r.sources, nil
	}
	splits, err := l.Ledger.Splits(ctx, r.load)
	if errors.Is(err, tabledb.ErrListLost) { // then only their bytes or a new marker can account for them
		return r.sources, nil
	}
	return placedBy(splits, r.sources), err
}

func placedBy(splits []piece.Split, sources []tabledb.Source) (placed []tabledb.Source) {
	origins := map[piece.ID]*piece.Origin{}
	for _, s := range splits {
		origins[sourceOf(s)] = s.Origin
	}
	for _, s := range sources {
		switch from := origins[s.ID]; {
		case from == nil:
			s.Fingerprint.Empty = true
		case load.IsHiddenFile(path.Base(from.Name)): // no listing shows it, so it cannot come back
			continue
		default:
			size, _, hasSize := origin.ParseVersion(from.Name, from.Version)
			if !hasSize {
				size = math.MaxInt64
			}
			s.Fingerprint.Place, s.Fingerprint.Size = intact.Key(from.Name), size
		}
		placed = append(placed, s)
	}
	return placed
}

func intactFile(s tabledb.Source) intact.File {
	f := s.Fingerprint
	return intact.File{
		Partition: s.Partition, Version: binary.BigEndian.Uint64(s.ID[:]), Content: binary.BigEndian.Uint64(f.Content[:]),
		Place: f.Place, Size: f.Size, FirstRow: f.FirstRow, Empty: f.Empty, MarkedIn: f.MarkedIn,
	}
}

// describe sets Files, given the fingerprints of the files that have been read.
func (a *audit) describe(read map[piece.ID]tabledb.Fingerprint) {
	a.Files = make([]intact.File, len(a.listed))
	for i, f := range a.listed {
		s := f.source()
		content, isRead := read[s.ID]
		if !isRead {
			content = a.known[s.ID]
		}
		s.Fingerprint = asListed(content, s.Fingerprint)
		a.Files[i] = intactFile(s)
		a.Files[i].Path, a.Files[i].Changed = f.Name, f.Changed
		a.Files[i].Whole = origin.InStore(f.Name) || fileformat.ByName(f.Name) == fileformat.Parquet
	}
}

// readable leaves out the new files of the partitions that wait for a marker.
func (a *audit) readable() []file {
	a.describe(nil)
	unfinished := a.lost.Unfinished(a.Listing)
	return slices.DeleteFunc(slices.Clone(a.listed), func(f file) bool {
		if !unfinished[f.Partition] {
			return false
		}
		_, isKnown := a.known[f.source().ID]
		return !isKnown
	})
}

// judge notes the decision in the listing, and reports whether the ledger has another. All readable files must be known or read.
func (a *audit) judge(listing *tabledb.Listing, read map[piece.ID]tabledb.Fingerprint) (changed bool) {
	a.describe(read)
	lost, incomplete := a.lost.Judge(a.Listing)
	incomplete = slices.Compact(slices.Sorted(slices.Values(slices.Concat(incomplete, a.refused))))
	if a.stored != nil && lost.Equal(*a.stored) {
		return listing.SetLost(nil, incomplete, lost.Old...)
	}
	return listing.SetLost(&lost, incomplete, lost.Old...)
}

// checkTrust stops a listing in which a swap of two folders could go unseen.
func checkTrust(at tabledb.Attachment, listed []file) error {
	i := slices.IndexFunc(listed, func(f file) bool { return f.Inode == 0 })
	if i < 0 || at.TrustTimes {
		return nil
	}
	return fmt.Errorf("%s is on a FUSE, SMB or 9p mount, where braid cannot tell two files apart that have the same size and time; "+
		"if no file or folder is ever swapped for one that was written at the same instant, run `braid attach` at %s with --trust-times",
		listed[i].Name, at.Site)
}
