package main

import (
	"context"
	"fmt"
	"runtime"

	"braid/api"
	"braid/client"
	"braid/internal/kernel"
	"braid/internal/source/lake"
	"braid/internal/source/origin"
)

// mostRewrites bounds the memory of the processes that rewrite parts as a table's files.
const mostRewrites = 8

// saveToTable fetches the parts as any get does, so grants and residency rules hold alike.
func (s *session) saveToTable(ctx context.Context, out *api.Output, to string, replace bool) error {
	table, err := origin.OpenTableAsUser(to)
	if err != nil {
		return usageError("%v", err)
	}
	pool := kernel.NewPool(kernel.Config{Slots: min(runtime.GOMAXPROCS(0), mostRewrites)})
	defer pool.Close()
	var fetched *client.Download
	write := lake.Write{
		Location: to, Catalog: table, Job: out.Job.Id, Submitted: out.Job.Submitted.AsTime(), Version: out.TableVersion,
		Columns: api.Columns(out.Columns), Partial: out.Job.Shortfalls(), Warnings: out.Job.Warnings, Replace: replace, Pool: pool,
		Fetch: func(ctx context.Context) (parts []string, dir string, err error) {
			go kernel.StartClerk(ctx, pool)
			if fetched, err = s.Download(ctx, out, "", to); err != nil {
				return nil, "", err
			}
			return fetched.Parts, fetched.Dir, nil
		},
	}
	written, err := write.Run(ctx)
	if fetched != nil {
		err = fetched.Close(err)
	}
	switch {
	case err != nil:
		return fmt.Errorf("write to %s: %w", to, err)
	case written.Before:
		return s.say(out, "%s was already written to %s, in snapshot %d; nothing has changed", label(out.Job), to, written.Snapshot)
	case replace:
		return s.say(out, "replaced %s with %s of %s, in snapshot %d", to, count(out.Job.Rows, "row"), label(out.Job), written.Snapshot)
	}
	return s.say(out, "appended %s of %s to %s, in snapshot %d", count(out.Job.Rows, "row"), label(out.Job), to, written.Snapshot)
}
