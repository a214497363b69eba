package keep

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"braid/internal/ledger"
	"braid/internal/piece"
)

// A peer is what one lead knows of a site, which may be its own.
type peer struct {
	serving bool // package permit lets it keep the output
	linked  bool // the direct link to it works
	silent  bool // its lead did not answer just now
	lost    bool // nor for as long as the policy allows
	lacks   map[piece.Hash]bool
}

// A repair sends one part from this site to another.
type repair struct {
	piece.File
	to piece.Site
}

// repairs lists what this site must send to bring an output back to two sites.
// Of the sites that could send a part, the first that its manifest names does.
func repairs(self piece.Site, sites map[piece.Site]peer, m piece.Manifest) (due []repair) {
	serving := 0
	for _, s := range sites {
		if s.serving {
			serving++
		}
	}
	for _, part := range m.Parts {
		var sender piece.Site
		var safe []piece.Site
		for _, name := range part.Sites {
			s, known := sites[name]
			if !known || s.lost || s.lacks[part.Hash] {
				continue
			}
			if sender == "" && !s.silent {
				sender = name
			}
			if s.serving && !slices.Contains(safe, name) {
				safe = append(safe, name)
			}
		}
		if short := min(2, serving) - len(safe); sender == self && short > 0 {
			to := receivers(sites, part, safe)
			for _, site := range to[:min(short, len(to))] {
				due = append(due, repair{part.File, site})
			}
		}
	}
	return due
}

// receivers lists the sites that could take a part: first those that should have
// it already, then the others in an order that spreads parts over the links.
func receivers(sites map[piece.Site]peer, part piece.Part, safe []piece.Site) []piece.Site {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(sites)), func(name piece.Site) bool {
		s := sites[name]
		return !s.serving || !s.linked || s.silent || slices.Contains(safe, name)
	})
	lot := func(name piece.Site) []byte {
		id, named := piece.Name(part.Hash, name), byte(1)
		if slices.Contains(part.Sites, name) {
			named = 0
		}
		return append([]byte{named}, id[:]...)
	}
	slices.SortFunc(names, func(a, b piece.Site) int { return bytes.Compare(lot(a), lot(b)) })
	return names
}

// expiry says why a finished job's output must go, if it must.
func (p Policy) expiry(j ledger.Job, now time.Time, replacedFor time.Duration) (reason string) {
	limit := p.Outputs
	if j.Name == "" {
		limit = p.Unnamed
	}
	switch {
	case replacedFor >= p.Replaced:
		return fmt.Sprintf("a newer job took the name %s", j.Name)
	case now.Sub(j.Ended) >= limit:
		return fmt.Sprintf("it expired after %v; see `braid policy`", limit)
	}
	return ""
}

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

// superseded lists the kept outputs that do not have their names any more.
func superseded(jobs []ledger.Job, names map[string]ledger.JobID) (ids []ledger.JobID) {
	for _, j := range jobs {
		if j.Life(j.Attempt) == ledger.Kept && j.Name != "" && names[j.Name] != j.ID {
			ids = append(ids, j.ID)
		}
	}
	return ids
}

// outdates reports whether a job is newer than the output that has its name. Its
// record must then stay, or that output would pass for the name's newest.
func outdates(j ledger.Job, oldestFirst []ledger.Job, names map[string]ledger.JobID) bool {
	holder, named := names[j.Name]
	i := slices.IndexFunc(oldestFirst, func(other ledger.Job) bool { return named && other.ID == holder })
	return named && (i < 0 || oldestFirst[i].Seq < j.Seq) // an output that is not listed has only just come
}
