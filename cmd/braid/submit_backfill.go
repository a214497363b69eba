package main

// This file repeats a submission for each date of a range.

import (
	"slices"
	"time"

	"braid/internal/base/lazy"
)

// mostBackfilled is the number of waiting jobs with which the cluster has been measured.
const mostBackfilled = 10_000

var dateRange = lazy.Regexp(`^([^=]*=)(\d{4}-\d\d?-\d\d?)\.\.(\d{4}-\d\d?-\d\d?)$`)

func (p params) hasRange() bool { return slices.ContainsFunc(p, dateRange.MatchString) }

// byDate gives the flags for each date of the parameter that is a range, or these flags alone if none is.
func (f *jobFlags) byDate() (each []*jobFlags, err error) {
	i := slices.IndexFunc(f.params, dateRange.MatchString)
	if i < 0 {
		return []*jobFlags{f}, nil
	}
	parts := dateRange.FindStringSubmatch(f.params[i])
	first, badFirst := time.Parse(time.DateOnly, parts[2])
	last, badLast := time.Parse(time.DateOnly, parts[3])
	switch {
	case badFirst != nil || badLast != nil || last.Before(first):
		return nil, usageError("--param %s is no range of dates; write the first and the last, as in 2027-01-01..2027-01-07", f.params[i])
	case f.params[i+1:].hasRange():
		return nil, usageError("only one --param may be a range of dates; compute the other from it in the SQL")
	}
	for day := first; !day.After(last); day = day.AddDate(0, 0, 1) {
		own := *f
		own.date, own.params = day.Format(time.DateOnly), slices.Clone(f.params)
		if own.params[i] = parts[1] + own.date; own.requestID != "" {
			own.requestID += "-" + own.date
		}
		each = append(each, &own)
	}
	return each, nil
}

// followDay has one date's jobs submitted after those of the date before, so that the last date keeps the names.
// Its statements also wait for that date's, so a failure stops the backfill where it can be taken up again.
func followDay(entries, before []*entry) {
	isDeferred := func(e *entry) bool { return e.req.Deferral != nil }
	for _, e := range entries {
		if e.dayBefore = before; isDeferred(e) && !slices.ContainsFunc(slices.Concat(e.reads, e.after), isDeferred) {
			e.after = slices.DeleteFunc(slices.Clone(before), func(other *entry) bool { return !isDeferred(other) })
		}
	}
}
