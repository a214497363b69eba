package site

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/base/readsum"
	"braid/internal/kernel"
	"braid/internal/source/lake"
	"braid/internal/source/origin"
)

// fetchInPlace copies splits from where they lie into a task's folder, which
// goes when the task ends. Rule 3 holds for them too: the version spares a
// useless transfer, but it is the hash that decides.
func (w *Worker) fetchInPlace(ctx context.Context, splits []piece.Split, dir string, made *copies) ([]kernel.Plain, error) {
	files := make([]kernel.Plain, len(splits))
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(fetches)
	fetchOnce := w.deletesFetcher(ctx, dir, made)
	for i, split := range splits {
		files[i] = kernel.Plain{Path: filepath.Join(dir, fmt.Sprint("attached-", i)), Fixed: split.Origin.Fixed}
		all.Go(func() (err error) {
			if split.Origin.Table != nil {
				files[i].Table, err = w.fetchTableFile(ctx, split, files[i].Path, made, fetchOnce)
				return err
			}
			got, err := w.fetchCopy(ctx, split.Origin.Name, split.Origin.Version, files[i].Path, made)
			if err == nil && got != split.File {
				err = fmt.Errorf("%s %w", split.Origin.Name, origin.ErrChanged)
			}
			return err
		})
	}
	return files, all.Wait()
}

// copies has the hashes of a task's local copies of attached files.
type copies struct {
	byPath sync.Map
	// unwitnessed has, by tableFile, those of a table's files that some witness does not know yet.
	unwitnessed sync.Map
}

func (w *Worker) fetchCopy(ctx context.Context, name, version, to string, made *copies) (piece.File, error) {
	got, err := w.places.Fetch(ctx, name, version, to)
	if err == nil {
		made.byPath.Store(to, got)
	}
	return got, err
}

func (c *copies) paths() (paths []string) {
	for path := range c.byPath.Range {
		paths = append(paths, path.(string))
	}
	return paths
}

// check finds a copy that this node's disk has changed since it was fetched, or has given the task other bytes of.
func (c *copies) check(reads *readsum.Log) error {
	for path, fetched := range c.byPath.Range {
		if err := kernel.CheckFile(path.(string), fetched.(piece.File), reads); err != nil {
			return err
		}
	}
	return nil
}

// fetchTableFile copies a data file of an Iceberg or Delta table, and what says which of its rows are deleted. The table has no hash of
// these. They are held to the versions that were pinned, to the store's checksum if it keeps one, to what the table's log
// says of them, and to the bytes that the site first read (journal/table-formats.md).
func (w *Worker) fetchTableFile(ctx context.Context, split piece.Split, to string, made *copies, fetchOnce func(table string, _ piece.Deletes) (string, error)) (*kernel.TableFile, error) {
	file := &kernel.TableFile{Name: split.Origin.Name, TableFile: *split.Origin.Table}
	got, err := w.fetchWitnessed(ctx, tableFile{file.Schema.Table, file.Name}, split.Origin.Version, to, made)
	if err == nil && got.Size != split.Size {
		err = fmt.Errorf("%s %w", file.Name, origin.ErrChanged)
	}
	for i := 0; i < len(file.Deletes) && err == nil; i++ {
		deletes, local := file.Deletes[i], ""
		if deletes.Name != "" {
			local, err = fetchOnce(file.Schema.Table, deletes)
		}
		if places := fmt.Sprint(to, "-deleted-", i); err == nil && deletes.IsVector() {
			written, err := lake.WriteVector(deletes, local, places)
			if local = places; err != nil {
				return nil, fmt.Errorf("the deletion vector of %s %w", file.Name, err)
			}
			made.byPath.Store(places, written)
		}
		file.Deleted = append(file.Deleted, local)
	}
	if errors.Is(err, origin.ErrChanged) {
		err = fmt.Errorf("%w (it may have been vacuumed, or its snapshot expired; if it was restored or touched, first repeat `braid attach` at its site)", err)
	}
	return file, err
}

// deletesFetcher returns a function that gives a local copy of a file of deletes. Many data files may share one.
func (w *Worker) deletesFetcher(ctx context.Context, dir string, made *copies) func(table string, _ piece.Deletes) (string, error) {
	var begun sync.Map
	return func(table string, deletes piece.Deletes) (string, error) {
		id := piece.Name(deletes.Name, deletes.Version)
		local := filepath.Join(dir, fmt.Sprintf("deletes-%x", id[:]))
		fetch, _ := begun.LoadOrStore(id, sync.OnceValue(func() error {
			_, err := w.fetchWitnessed(ctx, tableFile{table, deletes.Name}, deletes.Version, local, made)
			return err
		}))
		return local, fetch.(func() error)()
	}
}
