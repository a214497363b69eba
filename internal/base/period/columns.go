package period

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Columns are those, in lower case, that give the dates of a table's partitions. Nil allows any.
type Columns []string

// Has reports whether a column is listed.
func (c Columns) Has(column string) bool { return slices.Contains(c, strings.ToLower(column)) }

// Columns lists those of the period's Name.
func (p Period) Columns() (columns Columns) {
	for _, t := range p.terms {
		columns = append(columns, strings.ToLower(t.column))
	}
	return columns
}

// ClockColumns lists those of its Columns that hold only an hour or a minute.
func (p Period) ClockColumns() (columns Columns) {
	for _, t := range p.terms {
		if slices.Contains(fields[hour].layouts, t.layout) || slices.Contains(fields[minute].layouts, t.layout) {
			columns = append(columns, strings.ToLower(t.column))
		}
	}
	return columns
}

// ColumnsOf decides which columns give the dates of a table's partitions. It is empty, and not nil, if none does.
//
// One name cannot show that store=20100315 is no date, but the other stores' numbers do. So a column must hold a date in
// most of the partitions that have it or, if only its digits suggest one, in all of them.
func ColumnsOf(partitions []string) Columns {
	partitions = slices.Compact(slices.Sorted(slices.Values(partitions)))
	counts := map[string]int{}
	for _, name := range partitions {
		for _, t := range Columns(nil).termsOf(name) {
			counts[t.column+"="+t.value]++
		}
	}
	dates, others, sure := map[string]int{}, map[string]int{}, map[string]bool{}
	for text, n := range counts {
		t := Columns(nil).termsOf(text)[0]
		column := strings.ToLower(t.column)
		if _, _, whole := t.date(); whole || t.isField() {
			dates[column] += n
			sure[column] = sure[column] || !whole || rankOf(t, whole, day) != bareNumber
		} else if t.value != "NULL" && t.value != "__HIVE_DEFAULT_PARTITION__" {
			others[column] += n
		}
	}
	possible := slices.DeleteFunc(slices.AppendSeq(Columns{}, maps.Keys(dates)), func(c string) bool { return others[c] > dates[c] || others[c] > 0 && !sure[c] })
	return possible.usedBy(partitions).withoutOtherDates(possible, partitions)
}

// withoutOtherDates leaves out the columns of a second date. One name cannot show them: in due=2027-01-04/made=2027-01-04/hour=6,
// made seems only to repeat the day. But a partition in which the two disagree does.
func (c Columns) withoutOtherDates(possible Columns, partitions []string) Columns {
	for _, name := range partitions {
		all := readings(possible.termsOf(name))
		if len(all) < 2 {
			continue
		}
		p, _ := c.Parse(name)
		own := readings(c.termsOf(name))
		i := slices.IndexFunc(own, func(q Period) bool { return q.Start.Equal(p.Start) && q.End.Equal(p.End) })
		for _, other := range all {
			if i < 0 || other.unit == year || other.Contains(p) || p.Contains(other) {
				continue
			}
			for j, t := range other.terms {
				if t.layout != "" && own[i].terms[j].layout == "" {
					c = slices.DeleteFunc(c, func(column string) bool { return strings.EqualFold(column, t.column) })
				}
			}
		}
	}
	return c
}

// usedBy lists the columns by which partitions are read, beginning with the surest. One that has such a column
// and no date in it, as day=NULL/cohort=2019-03-01 does, is undated: its other date must not come to stand for the table's.
func (c Columns) usedBy(partitions []string) Columns {
	type reading struct {
		Period
		partition string
		place     int // of its first term in the name
	}
	var all []reading
	for _, name := range partitions {
		if p, dated := c.Parse(name); dated {
			all = append(all, reading{p, name, strings.Count(name[:strings.Index("/"+name, "/"+p.terms[0].column+"=")], "/")})
		}
	}
	slices.SortStableFunc(all, func(a, b reading) int { return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(a.place, b.place)) })
	used := Columns{}
	for _, r := range all {
		own := slices.DeleteFunc(r.Columns(), used.Has)
		if len(own) < len(r.terms) || !slices.ContainsFunc(c.termsOf(r.partition), func(t term) bool { return used.Has(t.column) }) {
			used = append(used, own...)
		}
	}
	return used
}

func (t term) isField() bool {
	for u := year; u <= minute; u++ {
		if _, _, ok := t.field(u); ok {
			return true
		}
	}
	return false
}

// LatestEnd is the time by which a partition has ended, whichever of its dates is meant. What only repeats a
// part of the date is no other date, and nor is a year alone, such as model_year=2027, beside a day.
func (c Columns) LatestEnd(partition string) (end time.Time, dated bool) {
	p, dated := c.Parse(partition)
	terms := Columns(nil).termsOf(partition)
	ends := []time.Time{p.endInAnyCalendar(terms)}
	for _, other := range readings(terms) {
		if !other.Contains(p) && (other.unit > year || p.unit < day) {
			ends = append(ends, other.endInAnyCalendar(terms))
		}
	}
	for _, t := range terms {
		if at, s, whole := t.date(); whole {
			ends = append(ends, t.endByName(at, s.unit))
		} else if _, _, isDay := t.field(day); isDay && namesWeek.MatchString(t.column) {
			ends = append(ends, t.endByName(p.Start, day))
		} else if t.isFarOff() {
			ends = append(ends, never)
		}
	}
	return slices.MaxFunc(ends, time.Time.Compare), dated
}

// endInAnyCalendar allows for years and months that are not the calendar's. The terms are all of the partition's.
//
// A fiscal year may be named for the year in which it begins, so it and its months may end up to a year later than they read.
// And a numbered week may be filed under the year or month in which it begins, and run six days into the next.
func (p Period) endInAnyCalendar(terms []term) time.Time {
	isShifted := func(t term) bool {
		_, _, isYear := t.field(year)
		return t.layout != "" && (namesFiscal.MatchString(t.column) && (isYear || p.unit < day) || p.unit == year && !calendarPrefix.MatchString(prefixOf(t.column)))
	}
	has := func(name *regexp.Regexp) bool {
		return slices.ContainsFunc(terms, func(t term) bool { return name.MatchString(t.column) })
	}
	// Whatever its column is called, such a number may be that of the week which runs into the next year.
	mayBeLastWeek := p.End.YearDay() == 1 && slices.ContainsFunc(terms, func(t term) bool { return lastWeek.MatchString(t.value) })
	switch {
	case slices.ContainsFunc(p.terms, isShifted), p.unit == year && has(namesFiscal):
		return p.End.AddDate(1, 0, 0)
	case p.unit < day && (has(namesWeek) || has(namesISOYear) || mayBeLastWeek):
		return p.End.AddDate(0, 0, 6)
	}
	return p.End
}

var (
	never = time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC)

	namesWeek      = regexp.MustCompile(`(?i)week|wk|woche|semaine|semana|settimana|(^|_)[ckw]?w$`)
	lastWeek       = regexp.MustCompile(`^\pL{0,2}5[2-4]$`)
	namesMonth     = regexp.MustCompile(`(?i)month|mth|(^|_)(mon|ym|yyyymm)(_|$)`)
	namesQuarter   = regexp.MustCompile(`(?i)quarter|qtr`)
	namesYear      = regexp.MustCompile(`(?i)year|(^|_)(yr|fy)(_|$)`)
	namesISOYear   = regexp.MustCompile(`(?i)^iso_y`)
	namesFiscal    = regexp.MustCompile(`(?i)(^|_)(fisc(al)?|fin(ancial)?|fy|tax|budget|accounting|academic|school|season|crop)_?(y|m|q|period)`)
	calendarPrefix = regexp.MustCompile(`^(calendar_|cal_|iso_|week_)?$`)

	// Without separators most such values are ids, so only the last day of a year counts there.
	farOff = regexp.MustCompile(`(?i)^\+?(infinity$|(2[2-9]\d\d|[3-9]\d{3}|[1-9]\d{4,5})[-_./]\d\d?[-_./]\d\d?($|[-T ])|[2-9]\d{3}1231(\d\d){0,3}$|9999([-_./]?\d\d){1,2}$)`)
)

// isFarOff reports whether a value that is read as no date is one all the same, as valid_to=9999-12-31 is for rows that are still in force.
func (t term) isFarOff() bool { return farOff.MatchString(unescaper.Replace(t.value)) }

// endByName is zero unless a column's name says that its value stands for a longer time than it spells, as in month=2026-12-01.
func (t term) endByName(start time.Time, spelled unit) (end time.Time) {
	switch {
	case namesWeek.MatchString(t.column):
		return start.AddDate(0, 0, 7)
	case namesMonth.MatchString(t.column):
		if spelled > month {
			return start.AddDate(0, 1, 0)
		}
	case namesQuarter.MatchString(t.column):
		months := 3
		if spelled == month && start.Month() <= 4 { // quarter=202604 may be the fourth
			months = max(3, 2*int(start.Month())+1)
		}
		return start.AddDate(0, months, 0)
	case namesYear.MatchString(t.column):
		return start.AddDate(1, 0, 0)
	}
	return end
}

// HasColumnsOf reports whether two periods are named by the same columns.
func (p Period) HasColumnsOf(other Period) bool {
	return slices.EqualFunc(p.terms, other.terms, func(a, b term) bool { return a.column == b.column })
}

// ReadAlike reads a partition by the period's own columns if it has them, so that a seal of one of its two dates
// says nothing of the other. The result has no Name if the partition has no date.
func (p Period) ReadAlike(partition string) Period {
	other, dated := p.Columns().Parse(partition)
	if !dated {
		other, _ = Parse(partition)
	}
	return other
}
