package keep

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"braid/internal/base/sqltext"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// expiry says why a finished job's output must go, if it must.
func (p Policy) expiry(j ledger.Job, now time.Time, replacedFor time.Duration) (reason string) {
	limit := p.Outputs
	if j.Name == "" {
		limit = p.Unnamed
	}
	switch {
	case j.Creates != nil && replacedFor >= p.Replaced:
		return "its table was replaced or dropped"
	case j.Writes != nil && replacedFor >= p.Replaced:
		return "its table no longer needs its files"
	case j.Creates != nil || j.Writes != nil: // a table does not expire
	case replacedFor >= p.Replaced:
		return fmt.Sprintf("a newer job took the name %s", j.Name)
	case now.Sub(j.Ended) >= limit:
		return fmt.Sprintf("it expired after %v; see `braid policy`", limit)
	}
	return ""
}

// compactedFor is how long files stay after a compaction has taken their rows. A download or a direct read has no job to hold
// them, and nobody has asked for them to go, so it gets far longer than after a replacement: an hour, by default.
func (p Policy) compactedFor() time.Duration { return min(p.Unnamed/60, p.Replaced) * 60 }

// forgets reports whether a job's record has served its time.
func (p Policy) forgets(j ledger.Job, now time.Time) bool {
	return j.Life(j.Attempt) == ledger.Dead && now.Sub(j.Ended) >= p.History
}

// spells times how long each thing has been seen without a break, by this node's
// own clock. A new lead starts them all again, and so only ever acts later.
type spells[K comparable] map[K]time.Time

// see returns the spells of those things that are seen now.
func (s spells[K]) see(now time.Time, things []K) spells[K] {
	next := spells[K]{}
	for _, thing := range things {
		if next[thing] = s[thing]; next[thing].IsZero() {
			next[thing] = now
		}
	}
	return next
}

func (s spells[K]) length(now time.Time, thing K) time.Duration {
	if began, ok := s[thing]; ok {
		return now.Sub(began)
	}
	return 0
}

// superseded lists the kept outputs that do not have their names any more. One whose name is held in another case stays until it
// expires, since up to disk format 9 those were two names.
func superseded(jobs []ledger.Job, names ledger.Names) (ids []tabledb.JobID) {
	heldAs := map[string]string{}
	for _, j := range jobs {
		if names.HeldBy(j) {
			heldAs[sqltext.Fold(j.Name)] = j.Name
		}
	}
	for _, j := range jobs {
		if cmp.Or(heldAs[sqltext.Fold(j.Name)], j.Name) == j.Name && j.Life(j.Attempt) == ledger.Kept && j.Name != "" && !names.HeldBy(j) {
			ids = append(ids, j.ID)
		}
	}
	return ids
}

// byName groups jobs in the order in which the ledger lets them be forgotten: each name's oldest first. A job without a name is alone.
func byName(jobs []ledger.Job) (groups [][]ledger.Job) {
	places := map[string]int{}
	for _, j := range slices.SortedFunc(slices.Values(jobs), func(a, b ledger.Job) int { return cmp.Compare(a.Seq, b.Seq) }) {
		name := sqltext.Fold(j.Name)
		if _, seen := places[name]; !seen || name == "" {
			places[name], groups = len(groups), append(groups, nil)
		}
		groups[places[name]] = append(groups[places[name]], j)
	}
	return groups
}
