package tabledb

// This file keeps a load's lists out of the ledger, which would otherwise grow with every split and source file.
//
// The list of splits is in files (package splitlist). They are held for the load, on three nodes of its site, just
// as the splits are, and are written before the commit that points to them. Nobody needs the list if the splits
// are gone, so it need not outlive them. The pointer is signed and the files are named by their hashes, so a list is
// either read whole and true, or gives an error. It never reads as shorter than it is.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/drift"
	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
	"braid/internal/ledger/core"
)

// Files keeps what is too large for the ledger on the nodes' disks.
type Files interface {
	// Put syncs a file on nodes of this node's site, for an owner.
	Put(ctx context.Context, owner piece.Owner, data []byte) error
	// Replacing gives a handle for the files of a load that takes the place of others. Its Put fails unless all the copies that
	// the site should have are there and have been read back, since a node that is down may hold those of the old loads.
	Replacing() Files
	// Mirror has another site sync a file that Put has stored, if the cluster has another.
	Mirror(ctx context.Context, owner piece.Owner, file piece.File) error
	// PutManifest has a site sync a file for an attempt, and names a node that has.
	PutManifest(ctx context.Context, attempt piece.Owner, data []byte, site piece.Site) (piece.Node, error)
	// Get reads a file at a site. GetAnywhere tries this site, then that one, then the rest. They give
	// ErrListLost if no live node there has a sound copy. Do not change what they return.
	// The owner only says where to look first, and is empty for a file that Put did not store.
	Get(ctx context.Context, owner piece.Owner, file piece.File, site piece.Site) ([]byte, error)
	GetAnywhere(ctx context.Context, owner piece.Owner, file piece.File, site piece.Site) ([]byte, error)
}

var (
	// ErrListLost means that no live node has a file of one of a load's lists. That is enough for a job to wait or fail,
	// and for a heal, which gives nothing up.
	ErrListLost = errors.New("no live node has a sound copy")
	// ErrHoldersDown is an ErrListLost while a node of this site is down, and may bring the file back. Forget nothing because of it.
	ErrHoldersDown = fmt.Errorf("%w, but a node that is down may have one", ErrListLost)
)

// A ListError says which file of a load's list of splits could not be read.
type ListError struct {
	Load piece.Owner
	File piece.File
	Err  error
}

func (e *ListError) Error() string {
	return fmt.Sprintf("read the list of the splits of %s (file %v): %v", e.Load, e.File.Hash, e.Err)
}

func (e *ListError) Unwrap() error { return e.Err }

// A SplitList points to a load's index. It is zero if the load has no splits.
type SplitList struct {
	_     struct{}   `was:"array"`
	Index piece.File `cbor:"1,keyasint"`
	// Rows is what the load's Stats are of. It includes partitions that have been dropped since.
	Rows int64 `cbor:"2,keyasint"`
	// Files counts the index and its pages.
	Files int `cbor:"3,keyasint"`
}

// filesAtOnce bounds the files of lists that one call reads or writes at a time.
const filesAtOnce = 8

func FileOf(data []byte) piece.File {
	return piece.File{Hash: sha256.Sum256(data), Size: int64(len(data))}
}

// Lists writes and reads lists of splits.
type Lists struct{ l *Ledger }

// Lists goes by this handle.
func (l *Ledger) Lists() Lists { return Lists{l} }

// PutPage stores a page of an open load's splits, which have these columns, at this node's site.
func (ls Lists) PutPage(ctx context.Context, load piece.Owner, columns []piece.Column, splits []piece.Split) (piece.File, error) {
	if len(splits) == 0 || len(splits) > splitlist.PageSplits {
		return piece.File{}, fmt.Errorf("%w: a page has 1 to %d splits, not %d", core.ErrInvalid, splitlist.PageSplits, len(splits))
	}
	data := splitlist.EncodePage(columns, splits)
	if err := ls.l.Files.Put(ctx, load, data); err != nil {
		return piece.File{}, fmt.Errorf("store a page of the splits of %s: %w", load, err)
	}
	return FileOf(data), nil
}

// A Listed is an open load's list of splits, stored and ready to be committed.
type Listed struct {
	// Splits have no statistics.
	Splits []piece.Split
	// Files are those of the list itself.
	Files []piece.File
	// Discounted is for the caller to set: the LeavingNodes, without which it has found a copy of each of those.
	Discounted []piece.Node
	// EndsRun is too. It says that the load's command has no more to load.
	EndsRun bool
	// Widenings are too. They are those that all the splits allow.
	Widenings drift.Widenings

	columns []piece.Column
	pointer SplitList
	summary splitlist.Summary
}

// Write stores the index of an open load: of the splits in some pages from PutPage, and then of any number more.
func (ls Lists) Write(ctx context.Context, load piece.Owner, columns []piece.Column, pages []piece.File, more []piece.Split) (Listed, error) {
	pages = slices.Clone(pages)
	for ; len(more) > splitlist.PageSplits; more = more[splitlist.PageSplits:] {
		page, err := ls.PutPage(ctx, load, columns, more[:splitlist.PageSplits])
		if err != nil {
			return Listed{}, err
		}
		pages = append(pages, page)
	}
	builder, here := splitlist.Builder{Columns: columns}, Load{ID: load, Site: ls.l.Self.Node().Site()}
	for some := range slices.Chunk(pages, filesAtOnce) {
		read, err := InParallel(ctx, some, func(ctx context.Context, file piece.File) (*splitlist.Page, error) {
			return readList(ctx, ls.l, here, file, splitlist.DecodePage)
		})
		if err != nil {
			return Listed{}, err
		}
		for i, page := range read {
			builder.AddPage(some[i], page)
		}
	}
	index, summary := builder.Finish(more)
	listed := Listed{Splits: index.Splits(), columns: columns, summary: summary}
	if len(listed.Splits) == 0 {
		return listed, nil
	}
	data := index.Encode()
	if len(data) > splitlist.MaxSize/2 { // so that it also decodes to less than MaxSize
		return Listed{}, fmt.Errorf("%w: %d splits are too many for one load; load the files in several", core.ErrInvalid, len(listed.Splits))
	}
	if err := ls.l.Files.Put(ctx, load, data); err != nil {
		return Listed{}, fmt.Errorf("store the list of the splits of %s: %w", load, err)
	}
	listed.pointer = SplitList{Index: FileOf(data), Rows: summary.Rows, Files: len(pages) + 1}
	listed.Files = append(pages, listed.pointer.Index)
	return listed, nil
}

func InParallel[In, Out any](ctx context.Context, items []In, do func(context.Context, In) (Out, error)) ([]Out, error) {
	return inParallelBy(ctx, filesAtOnce, items, do)
}

func inParallelBy[In, Out any](ctx context.Context, atOnce int, items []In, do func(context.Context, In) (Out, error)) ([]Out, error) {
	results := make([]Out, len(items))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i, item := range items {
		group.Go(func() (err error) {
			results[i], err = do(ctx, item)
			return err
		})
	}
	return results, group.Wait()
}

func readList[T any](ctx context.Context, l *Ledger, load Load, file piece.File, decode func([]byte) (T, error)) (decoded T, err error) {
	if err := checkMayRead(ctx, l, load); err != nil {
		return decoded, &ListError{load.ID, file, err}
	}
	data, err := l.Files.Get(ctx, load.ID, file, load.Site)
	if err == nil {
		decoded, err = decode(data)
	}
	if err != nil {
		return decoded, &ListError{load.ID, file, err}
	}
	return decoded, nil
}

func (ls Lists) index(ctx context.Context, load Load) (*splitlist.Index, error) {
	if load.Parts != nil { // an index would lose their masks
		return nil, fmt.Errorf("%w: a site scans its parts as one load", core.ErrInvalid)
	}
	if err := ls.l.CheckLoad(load); err != nil || load.Splits == (SplitList{}) {
		return new(splitlist.Index), err
	}
	return readList(ctx, ls.l, load, load.Splits.Index, splitlist.DecodeIndex)
}

// own keeps those of a list's splits that are in the load's partitions, and hides the columns that were dropped.
func (l Load) own(splits []piece.Split) []piece.Split {
	splits = slices.DeleteFunc(splits, func(s piece.Split) bool { return !l.Has(s.Partition) })
	for i, s := range splits {
		splits[i].Owner, splits[i].Hidden, splits[i].Stats = l.ID, l.Hidden, withoutStats(s.Stats, l.Hidden)
	}
	return splits
}

// Splits lists the splits of a load's partitions, without their statistics, always in the same order.
func (l *Ledger) Splits(ctx context.Context, load Load) ([]piece.Split, error) {
	if load.Parts != nil {
		return slices.Clone(load.Parts), nil
	}
	index, err := l.Lists().index(ctx, load)
	if err != nil {
		return nil, err
	}
	return load.own(index.Splits()), nil
}

// WithStats is Ledger.Splits with all the statistics, which may be a hundred times as large.
func (ls Lists) WithStats(ctx context.Context, load Load) ([]piece.Split, error) {
	index, err := ls.index(ctx, load)
	if err != nil {
		return nil, err
	}
	return ls.allWithStats(ctx, load, index)
}

func (ls Lists) allWithStats(ctx context.Context, load Load, index *splitlist.Index) ([]piece.Split, error) {
	sections, err := index.Sections([]string{})
	if err != nil {
		return nil, err
	}
	all, err := InParallel(ctx, sections, func(ctx context.Context, s splitlist.Section) ([]piece.Split, error) {
		return ls.withStats(ctx, load, s, nil)
	})
	return slices.Concat(all...), err
}

func (ls Lists) withStats(ctx context.Context, load Load, s splitlist.Section, columns []string) (splits []piece.Split, err error) {
	switch decode := func(page []byte) ([]piece.Split, error) { return s.SplitsWithStats(page, columns) }; {
	case !s.HasAny(load.Has):
	case s.HasPage():
		splits, err = readList(ctx, ls.l, load, s.Page, decode)
	default:
		splits, err = decode(nil)
	}
	return load.own(splits), err
}

// StoredFiles are what Stored gives for one load.
type StoredFiles struct {
	Splits []piece.Split
	Lists  []piece.File
	// IsLost says that its list is.
	IsLost bool
}

// storedAtOnce lists are read side by side. Where the lead must be asked for them, it asks its nodes for all in one question.
const storedAtOnce = 32

// AllStored is Stored for many loads. It stops at any error but ErrListLost.
func (ls Lists) AllStored(ctx context.Context, loads []Load) ([]StoredFiles, error) {
	return inParallelBy(ctx, storedAtOnce, loads, func(ctx context.Context, load Load) (StoredFiles, error) {
		splits, lists, err := ls.Stored(ctx, load)
		if errors.Is(err, ErrListLost) {
			return StoredFiles{IsLost: true}, nil
		}
		return StoredFiles{Splits: splits, Lists: lists}, err
	})
}

// Stored lists the files that a load's site must hold for jobs to read it: its splits, less those
// that are read in place, and the files that list them. Every partition depends on the latter.
// A list that cannot be decoded gives ErrListLost too, since the remedy is the same: a heal, or a new listing.
func (ls Lists) Stored(ctx context.Context, load Load) (splits []piece.Split, lists []piece.File, err error) {
	index, err := ls.index(ctx, load)
	if errors.Is(err, splitlist.ErrMalformed) {
		err = fmt.Errorf("%w, so %w", err, ErrListLost)
	}
	if err != nil || load.Splits == (SplitList{}) {
		return nil, nil, err
	}
	return slices.DeleteFunc(load.own(index.Splits()), piece.Split.InPlace), append(index.PageFiles(), load.Splits.Index), nil
}

// FilesOf gives the files that this node's site must hold for a committed load's partitions.
func (ls Lists) FilesOf(ctx context.Context, load Load) (map[piece.Hash]bool, error) {
	if err := ls.l.CheckLoad(load); err != nil {
		return nil, err
	}
	files := map[piece.Hash]bool{}
	if file, isFile := load.Sources.File(); isFile {
		files[file.Hash] = true
	}
	if load.Site != ls.l.Self.Node().Site() { // that is all that other sites have of a load
		return files, nil
	}
	splits, lists, err := ls.Stored(ctx, load)
	for _, s := range splits {
		files[s.Hash] = true
	}
	for _, file := range lists {
		files[file.Hash] = true
	}
	return files, err
}
