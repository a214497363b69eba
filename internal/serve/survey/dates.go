package survey

import (
	"context"
	"maps"
	"slices"
	"time"

	"braid/internal/ledger"
	"braid/internal/run/driver"
)

// Undeclared has a sentence for each table that has two dates, and no declaration of which comes with the nights.
type Undeclared map[string]string

// findUndeclared gives nothing if the ledger cannot be read, of which the picture's Unread tells.
func findUndeclared(ctx context.Context, l *ledger.Ledger) Undeclared {
	u := Undeclared{}
	tables, _ := l.Local().Tables(ctx)
	for _, table := range tables {
		if sentence := driver.UndeclaredDate(table, time.Now()); sentence != "" {
			u[table.Name] = sentence
		}
	}
	return u
}

func (u Undeclared) tell(tell tell) {
	for _, table := range slices.Sorted(maps.Keys(u)) {
		tell(Warning, "declare it, or jobs may wait for dates that a site will never have; see docs/waiting.md", "%s", u[table])
	}
}
