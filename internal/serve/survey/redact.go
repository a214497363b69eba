package survey

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/base/piece"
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
		j := &p.Jobs[i]
		if (j.Note+j.Partial != "" || j.Warnings != nil) && (c.Details(ctx, j.ID) != nil || j.heldBy != "" && c.Details(ctx, j.heldBy) != nil) {
			j.withhold(p.dark())
		}
	}
	maps.DeleteFunc(p.Undeclared, func(table, _ string) bool { return c.Name(table) != nil })
	maps.DeleteFunc(p.Keys, func(table string, _ []Finding) bool { return c.Name(table) != nil })
	return p
}

// withhold keeps of a job's texts only which dark sites it waits for, since everyone is shown those sites.
func (j *Job) withhold(dark []piece.Site) {
	var waits []string
	for _, site := range dark {
		if named := "site " + string(site); j.Held && strings.Contains(j.Note+" ", named+" ") {
			waits = append(waits, named+" is dark")
		}
	}
	if j.Note != "" {
		j.Note = cmp.Or(strings.Join(waits, "; "), withheld)
	}
	if j.Partial != "" {
		j.Partial = withheld
	}
	if j.Warnings != nil {
		j.Warnings = []string{withheld}
	}
}

// mayDetail reports whether the context's user may see a job's SQL and keys.
func (s *Surveyor) mayDetail(ctx context.Context, j ledger.Job) bool {
	ctx, cancel := context.WithTimeout(ctx, redactLimit)
	defer cancel()
	c := auth.ClearanceOf(ctx, s.Ledger.Local())
	c.Remember([]ledger.Job{j})
	return c.Details(ctx, j.ID) == nil
}
