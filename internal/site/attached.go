package site

import (
	"context"
	"fmt"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"braid/internal/kernel"
	"braid/internal/origin"
	"braid/internal/piece"
)

// fetchInPlace copies splits from where they lie into a task's folder, which
// goes when the task ends. Rule 3 holds for them too: the version spares a
// useless transfer, but it is the hash that decides.
func (w *Worker) fetchInPlace(ctx context.Context, splits []piece.Split, dir string) ([]kernel.Plain, error) {
	files := make([]kernel.Plain, len(splits))
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(fetches)
	for i, split := range splits {
		files[i] = kernel.Plain{Path: filepath.Join(dir, fmt.Sprint("attached-", i)), Fixed: split.Origin.Fixed}
		all.Go(func() error {
			got, err := w.places.Fetch(ctx, split.Origin.Name, split.Origin.Version, files[i].Path)
			if err == nil && got != split.File {
				err = fmt.Errorf("%s %w", split.Origin.Name, origin.ErrChanged)
			}
			return err
		})
	}
	return files, all.Wait()
}
