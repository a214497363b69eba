package survey

import (
	"context"
	"maps"
	"slices"
	"time"

	"braid/internal/ledger"
	"braid/internal/serve/auth"
)

// withheld stands for the note or the SQL of a job that the user may not see.
const withheld = "the details are shown only to those who may read all that the job reads"

// redactLimit is short, since people look when the ledger is in trouble. What could not be checked in time is withheld.
const redactLimit = 2 * time.Second

// redact takes out of a picture what the context's user may not see. A note may quote rows, keys and partitions' names.
func (s *Surveyor) redact(ctx context.Context, p Picture, past history) Picture {
	ctx, cancel := context.WithTimeout(ctx, redactLimit)
	defer cancel()
	c := auth.ClearanceOf(ctx, s.Ledger.Local())
	if c.Unlimited() {
		return p
	}
	c.Remember(slices.Collect(maps.Values(past.jobs)))
	for i := range p.Jobs {
		if j := &p.Jobs[i]; j.Note+j.Partial != "" && (c.Details(ctx, j.ID) != nil || j.heldBy != "" && c.Details(ctx, j.heldBy) != nil) {
			for _, text := range []*string{&j.Note, &j.Partial} {
				if *text != "" {
					*text = withheld
				}
			}
		}
	}
	maps.DeleteFunc(p.Undeclared, func(table, _ string) bool { return c.Name(table) != nil })
	maps.DeleteFunc(p.Keys, func(table string, _ []Finding) bool { return c.Name(table) != nil })
	return p
}

// mayDetail reports whether the context's user may see a job's SQL and keys.
func (s *Surveyor) mayDetail(ctx context.Context, j ledger.Job) bool {
	ctx, cancel := context.WithTimeout(ctx, redactLimit)
	defer cancel()
	c := auth.ClearanceOf(ctx, s.Ledger.Local())
	c.Remember([]ledger.Job{j})
	return c.Details(ctx, j.ID) == nil
}
