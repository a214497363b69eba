package driver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

const (
	// quietFor is several times the gap between two runs of `braid load` in a shell's loop.
	quietFor = 5 * time.Second
	// longestSettling keeps loads that never stop from holding a job.
	longestSettling = time.Minute
)

// A settling keeps a job from starting on a late site's first file. A site that catches up
// often loads a day in several commands, and the job has waited so long that a few more
// seconds cost nothing. A seal ends the wait at once. A site that was only out of reach, and has gone on
// loading meanwhile, is not catching up: its shippers would hold every job for the longest time.
type settling struct {
	late         []delay        // of the sites that the job has waited for
	newest       piece.Position // the sum of those sites' at the last look
	began, quiet time.Time
}

// note remembers the sites that are behind now.
func (s *settling) note(v MissingInput) {
	s.began = time.Time{}
	for _, d := range slices.Concat(v.delays, v.outranked) {
		late := d.lack == unloaded || d.lack == partly || d.lack == unreached
		if !late || !slices.ContainsFunc(v.delays, d.sameSource) {
			continue
		}
		if i := slices.IndexFunc(s.late, d.sameSource); i < 0 {
			s.late = append(s.late, d)
		} else if d.lack != unreached {
			s.late[i].lack = d.lack
		}
	}
}

// why says which site may still be catching up, once none is behind. It is empty if the job may start.
func (s *settling) why(tables []tabledb.Table, now time.Time, ask func(delay) activity) (why string) {
	newest, open := piece.Position(0), false
	for _, d := range s.late {
		table := tables[slices.IndexFunc(tables, func(t tabledb.Table) bool { return t.Name == d.table })]
		if len(slices.DeleteFunc(slices.Clone(d.partitions), table.SealedAt(d.site))) == 0 {
			continue
		}
		at := ask(d)
		if d.lack == unreached && at.Steady {
			continue
		}
		why = fmt.Sprintf("site %s was late with table %s, and is given a few seconds to load the rest", d.site, d.table)
		newest, open = newest+at.Newest, open || at.Open
	}
	if s.began.IsZero() {
		s.began, s.quiet = now, now
	}
	if open || newest != s.newest {
		s.newest, s.quiet = newest, now
	}
	if now.Sub(s.quiet) >= quietFor || now.Sub(s.began) >= longestSettling {
		return ""
	}
	return why
}

const activityMethod = "driver.Activity"

// An activity is what a site's log shows of a table's loads. The ledger hears of most only a minute later.
type activity struct {
	// Newest is the position of the last load, and Open says that a load is under way.
	Newest piece.Position
	Open   bool
	// Steady says that the site has loaded without a quiet spell for as long as a job would let it.
	Steady bool
}

func isSteady(loads []tabledb.Load, now time.Time) bool {
	next := now
	for i := len(loads) - 1; i >= 0 && next.Sub(loads[i].Committed) < quietFor; i-- {
		if next = loads[i].Committed; now.Sub(next) >= longestSettling {
			return true
		}
	}
	return false
}

// askForActivity gives none for a site that does not answer. The job's cut waits for that site anyway.
func askForActivity(ctx context.Context, m *mesh.Mesh, site piece.Site, table string) activity {
	ctx, cancel := context.WithTimeout(ctx, quietFor)
	defer cancel()
	answer, _ := mesh.CallLead[string, activity](ctx, m, site, activityMethod, table)
	return answer
}

func (c cutter) activity(ctx context.Context, table *string) (*activity, error) {
	tail, err := c.book.Log.Read(ctx, tabledb.TableID(*table))
	isOpen := slices.ContainsFunc(tail.Open, func(l tabledb.Load) bool { return !tabledb.IsStandby(l) })
	at := activity{Newest: tail.Gate.Trimmed, Open: isOpen, Steady: isSteady(tail.Loads, c.book.Latest())}
	if len(tail.Loads) > 0 {
		at.Newest = max(at.Newest, tail.Loads[len(tail.Loads)-1].Positions.Last)
	}
	return &at, err
}
