package intact

// A store's lifecycle rule removes one more date every night, for years. This file keeps the names of those dates from piling up.

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/base/period"
)

const (
	// mostNamed dates keep their names, so that the loss of a recent one does not hold the jobs of those before it.
	mostNamed = 64
	// mostSpans allows for a few spellings. Folders such as month=1/day=4 take up to four, since day=14 may be padded or not.
	mostSpans = 8
	// mostSteps, eleven years of hours, bounds the names that a job's filter is tried on.
	mostSteps = 100_000
)

// A Span stands for the dates from First to Last, Step apart. It may stand for some that have lost nothing. Its times are Unix seconds.
type Span struct {
	// Like is the name of one of them. The others are spelled in the same way.
	Like  string `cbor:"1,keyasint,omitempty"`
	First int64  `cbor:"2,keyasint,omitempty"`
	Last  int64  `cbor:"3,keyasint,omitempty"`
	Step  int64  `cbor:"4,keyasint,omitempty"`
}

// Spans are replaced, and never changed in place.
type Spans []Span

// Names lists the dates, as partitions that may lack their other columns.
func (all Spans) Names() (names []string) {
	for _, s := range all {
		like, _ := period.Parse(s.Like)
		for at := s.First; at <= s.Last; at += max(s.Step, 1) {
			names = append(names, like.At(time.Unix(at, 0).UTC()).Name)
		}
	}
	return sortedSet(names)
}

// Absorb takes all but the newest dates out of a long list of partitions. Between them, its results stand for every one.
func (all Spans) Absorb(partitions []string) (wider Spans, left []string) {
	if len(partitions) <= mostNamed {
		return all, partitions
	}
	dates := map[string]period.Period{}
	for _, name := range partitions {
		if p, dated := dateOf(name); dated {
			dates[p.Name] = p
		} else {
			left = append(left, name)
		}
	}
	wider = slices.Clone(all)
	oldestFirst := slices.SortedFunc(maps.Values(dates), func(a, b period.Period) int {
		return cmp.Or(a.Start.Compare(b.Start), cmp.Compare(a.Name, b.Name))
	})
	for i, p := range oldestFirst {
		if i >= len(oldestFirst)-mostNamed || !wider.add(p) {
			left = append(left, p.Name)
		}
	}
	return wider, sortedSet(left)
}

// add reports false if there is no room for the date.
func (all *Spans) add(p period.Period) bool {
	at := p.Start.Unix()
	for i, s := range *all {
		like, _ := period.Parse(s.Like)
		s.First, s.Last, s.Step = min(s.First, at), max(s.Last, at), gcd(s.Step, max(at-s.First, s.First-at))
		if like.Spells(p) && s.Last-s.First <= s.Step*mostSteps {
			(*all)[i] = s
			return true
		}
	}
	if len(*all) >= mostSpans || !p.Spells(p) {
		return false
	}
	*all = append(*all, Span{Like: p.Name, First: at, Last: at})
	return true
}

// dateOf reads a partition without its columns that hold only an hour or a minute.
func dateOf(partition string) (period.Period, bool) {
	p, _ := period.Parse(partition)
	clock := p.ClockColumns()
	return period.Parse(strings.Join(slices.DeleteFunc(strings.Split(p.Name, "/"), func(term string) bool {
		column, _, _ := strings.Cut(term, "=")
		return clock.Has(column)
	}), "/"))
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
