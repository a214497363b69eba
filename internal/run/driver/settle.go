package driver

import (
	"fmt"
	"slices"
	"time"

	"braid/internal/ledger/tabledb"
)

const (
	// quietFor is several times the gap between two runs of `braid load` in a shell's loop.
	quietFor = 5 * time.Second
	// longestSettling keeps loads that never stop from holding a job.
	longestSettling = time.Minute
)

// A settling keeps a job from starting on a late site's first file. A site that catches up
// often loads a day in several commands, and the job has waited so long that a few more
// seconds cost nothing. A seal ends the wait at once.
type settling struct {
	late         []delay // of the sites that the job has waited for
	loads        int     // that those sites had at the last look
	began, quiet time.Time
}

// note remembers the sites that are behind now.
func (s *settling) note(v MissingInput) {
	s.began = time.Time{}
	for _, d := range slices.Concat(v.delays, v.outranked) {
		late := d.lack == unloaded || d.lack == partly || d.lack == unreached
		if late && slices.ContainsFunc(v.delays, d.sameSource) && !slices.ContainsFunc(s.late, d.sameSource) {
			s.late = append(s.late, d)
		}
	}
}

// why says which site may still be catching up, once none is behind. It is empty if the job may start.
func (s *settling) why(tables []tabledb.Table, now time.Time) (why string) {
	loads, open := 0, false
	for _, d := range s.late {
		table := tables[slices.IndexFunc(tables, func(t tabledb.Table) bool { return t.Name == d.table })]
		if len(slices.DeleteFunc(slices.Clone(d.partitions), table.SealedAt(d.site))) == 0 {
			continue
		}
		why = fmt.Sprintf("site %s was late with table %s, and is given a few seconds to load the rest", d.site, d.table)
		for _, load := range slices.Concat(table.Loads, table.Loading) {
			if load.Site == d.site {
				loads, open = loads+1, open || load.Since == 0
			}
		}
	}
	if s.began.IsZero() {
		s.began, s.quiet = now, now
	}
	if open || loads != s.loads {
		s.loads, s.quiet = loads, now
	}
	if now.Sub(s.quiet) >= quietFor || now.Sub(s.began) >= longestSettling {
		return ""
	}
	return why
}
