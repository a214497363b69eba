package waves

import (
	"slices"
	"time"

	"braid/internal/base/piece"
)

// This file keeps all work ahead out of the way of users' jobs. A slice has the lowest priority, but its orders, its records and
// the bytes that it has in flight still cost the night time.

const (
	// longestYield bounds every wait for users' jobs.
	longestYield = time.Hour
	// lull is the longest pause between two jobs of a chain, or two statements of a client.
	lull = 2 * time.Second
	// leastDusk is how long a scheduler is given to start the night, once a date is complete.
	leastDusk = 15 * time.Second
	// outlastShare: loads of such a share of a day show that a cluster is simply busy.
	outlastShare = 32
)

// A Spell is a time in which users' jobs have run with no more than a lull between them. It is zero if there is none.
type Spell struct{ Since, idleSince time.Time }

// After returns the spell after a look at the jobs.
func (s Spell) After(isBusy bool, now time.Time) Spell {
	switch {
	case isBusy && s.Since.IsZero():
		return Spell{Since: now}
	case isBusy:
		return Spell{Since: s.Since}
	case s.Since.IsZero() || !s.idleSince.IsZero() && now.Sub(s.idleSince) >= lull:
		return Spell{}
	case s.idleSince.IsZero():
		s.idleSince = now
	}
	return s
}

// Yields reports whether a table's slices wait for the jobs that have been running since some time, which may be the night.
// A cluster that is always busy would get no slices so, and they go on once a site has loaded twice more. One load shows
// nothing, since the night's own jobs list the attached tables.
func Yields(units []Unit, busySince, now time.Time) bool {
	if busySince.IsZero() || now.Sub(busySince) >= longestYield {
		return false
	}
	var size int64
	twice, loads := false, map[piece.Site]piece.Owner{}
	for _, u := range units {
		if u.Arrived.After(busySince) {
			size, twice = size+u.Bytes, twice || loads[u.Site] != "" && loads[u.Site] != u.Load
			loads[u.Site] = u.Load
		}
	}
	return !twice || size < dailyBytes(units, now)/outlastShare
}

// isDusk reports whether some units have just completed their date. The night would then send their rows before a slice could.
func (r rhythm) isDusk(units []Unit, now time.Time) bool {
	return slices.ContainsFunc(units, func(u Unit) bool {
		endsDate := u.isDated() && u.To%day == 0 && u.To-u.From < day
		return (u.Sealed || endsDate) && now.Sub(u.Arrived) < min(max(r.gap/2, leastDusk), longestYield)
	})
}
