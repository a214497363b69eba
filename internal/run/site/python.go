package site

import (
	"context"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/kernel/python"
)

// OpenEnvironment lends an unpacked environment until the context ends.
type OpenEnvironment func(context.Context, piece.Owner) (python.Environment, error)

// furnish gives a task the environments of its Python functions, for as long as its context lasts, and a folder, which the caller must delete.
func (w *Worker) furnish(ctx context.Context, task *kernel.Task) (err error) {
	ids := task.Python().Environments()
	task.Environments = make(map[piece.Owner]python.Environment, len(ids))
	for i := 0; i < len(ids) && err == nil; i++ {
		task.Environments[ids[i]], err = w.Environments(ctx, ids[i])
	}
	if err == nil {
		task.Dir, err = w.store.TempDir()
	}
	return err
}
