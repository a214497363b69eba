// Package period reads the span of time that a partition's name stands for.
//
// It goes by the name alone, and knows the spellings that are usual in Hive
// tables: day=2027-01-04, dt=20270104, month=2027-01, ts=2027-01-04 05:00:00,
// year=2027/month=1/day=4, and any of the dates followed by hour= and minute=.
// A name has no time zone, so all times are UTC.
package period

import (
	"regexp"
	"slices"
	"strings"
	"time"
)

// A Period is the time that one partition covers.
type Period struct {
	// Start is in the period, and End is not.
	Start, End time.Time
	// Name is the partition's terms that give the time, as it spells them.
	Name string
	// Labels are its terms that say what a site has day after day, such as
	// region=eu. Terms that may change with time, such as week=2 or batch=17, are
	// in neither.
	Labels string

	unit  unit
	terms []term
}

// A unit is the length of a period.
type unit int

const (
	year unit = iota
	month
	day
	hour
	minute
	second
)

// A term is one column=value of a name.
type term struct {
	column, value string
	layout        string // for time.Format; empty unless the term gives the time
}

// A spelling is one way to write a whole date or time as a value.
type spelling struct {
	layout string
	unit   unit
}

var spellings = []spelling{
	{"2006-01-02", day}, {"20060102", day}, {"2006-1-2", day}, {"2006_01_02", day}, {"2006.01.02", day}, {"2006/01/02", day},
	{"2006-01-02 15:04:05", second}, {"2006-01-02T15:04:05", second}, {"2006-01-02T15:04:05Z07:00", second}, {"2006-01-02 15:04:05Z07", second},
	{"2006-01-02 15:04", minute}, {"2006-01-02T15:04", minute}, {"2006-01-02-15-04", minute},
	{"2006-01-02 15", hour}, {"2006-01-02T15", hour}, {"2006-01-02-15", hour}, {"2006010215", hour},
	{"2006-01", month}, {"200601", month},
}

// fields says, by unit, which columns hold one field of a date, and how it is
// written with and without a leading zero.
var fields = [...]struct {
	columns []string
	layouts []string
}{
	year:   {[]string{"year", "yyyy", "yr", "y"}, []string{"2006"}},
	month:  {[]string{"month", "mon", "mm", "m"}, []string{"01", "1"}},
	day:    {[]string{"day", "dd", "d"}, []string{"02", "2"}},
	hour:   {[]string{"hour", "hr", "hh", "h"}, []string{"15"}},
	minute: {[]string{"minute", "min", "mi"}, []string{"04", "4"}},
}

var (
	// Many numbers of six or ten digits would pass for a month or an hour, so those
	// count only in a column whose name speaks of time.
	aboutTime = regexp.MustCompile(`(?i)year|quarter|month|week|day|date|hour|time|period|batch|run|shift|^(dt|ds|ts|ym|yyyymm)$`)
	word      = regexp.MustCompile(`^\pL`)
	// unescaper undoes Hive's escapes of the characters that a time can have.
	unescaper = strings.NewReplacer("%3A", ":", "%3a", ":", "%2F", "/", "%2f", "/", "%2B", "+", "%2b", "+", "%20", " ")
)

// Parse reads a partition's name. It reports false if the name has no date.
func Parse(partition string) (p Period, ok bool) {
	var terms []term
	for text := range strings.SplitSeq(partition, "/") {
		column, value, _ := strings.Cut(text, "=")
		terms = append(terms, term{column: column, value: value})
	}
	if !p.readDate(terms) && !p.readField(terms, year) {
		return Period{}, false
	}
	for p.unit < minute && p.readField(terms, p.unit+1) {
	}
	var name, labels []string
	for _, t := range terms {
		if t.layout == "" {
			t.layout = p.repeatedBy(t)
		}
		if t.layout != "" {
			p.terms, name = append(p.terms, t), append(name, t.column+"="+t.value)
		} else if word.MatchString(t.value) && !aboutTime.MatchString(t.column) {
			labels = append(labels, t.column+"="+t.value)
		}
	}
	p.Name, p.Labels, p.End = strings.Join(name, "/"), strings.Join(labels, "/"), p.unit.after(p.Start)
	return p, true
}

// date reads a term whose value is a whole date or time.
func (t term) date() (time.Time, spelling, bool) {
	value := unescaper.Replace(t.value)
	if len(value) < len("200601") || value[0] != '1' && value[0] != '2' {
		return time.Time{}, spelling{}, false
	}
	for _, s := range spellings {
		if (s.layout == "200601" || s.layout == "2006010215") && !aboutTime.MatchString(t.column) {
			continue
		}
		if at, err := time.Parse(s.layout, value); err == nil && at.Year() >= 1900 && at.Year() < 2200 {
			return at.UTC(), s, true
		}
	}
	return time.Time{}, spelling{}, false
}

var usualName = regexp.MustCompile(`(?i)^(day|date|dt|ds|ts)$`)

// readDate takes the most exact of the whole dates. Among equals it takes the first that has a usual name, or else the first.
func (p *Period) readDate(terms []term) bool {
	best, layout := -1, ""
	for i, t := range terms {
		if at, s, ok := t.date(); ok && (best < 0 || s.unit > p.unit || s.unit == p.unit && usualName.MatchString(t.column) && !usualName.MatchString(terms[best].column)) {
			best, layout, p.Start, p.unit = i, s.layout, at, s.unit
		}
	}
	if best >= 0 {
		terms[best].layout = layout
	}
	return best >= 0
}

// field reads a term such as month=1 or event_month=01.
func (t term) field(u unit) (at time.Time, layout string, ok bool) {
	column := strings.ToLower(t.column)
	if !slices.Contains(fields[u].columns, column[strings.LastIndex(column, "_")+1:]) {
		return at, "", false
	}
	for _, layout := range fields[u].layouts {
		if at, err := time.Parse(layout, t.value); err == nil {
			return at, layout, true
		}
	}
	return at, "", false
}

// readField narrows the period to the unit, if a term gives that field.
func (p *Period) readField(terms []term, u unit) bool {
	for i, t := range terms {
		at, layout, ok := t.field(u)
		if !ok || t.layout != "" {
			continue
		}
		if u == year {
			p.Start = at
		} else {
			p.Start = p.Start.AddDate(0, int(at.Month())-1, at.Day()-1).Add(time.Duration(at.Hour())*time.Hour + time.Duration(at.Minute())*time.Minute)
		}
		terms[i].layout, p.unit = layout, u
		return true
	}
	return false
}

// repeatedBy gives the layout of a term that only repeats a part of the time, as
// year=2027 does beside date=2027-01-04. For any other term it gives "".
func (p Period) repeatedBy(t term) string {
	if at, s, ok := t.date(); ok && s.unit < p.unit && !p.Start.Before(at) && p.Start.Before(s.unit.after(at)) {
		return s.layout
	}
	for u := year; u <= min(p.unit, minute); u++ {
		if at, layout, ok := t.field(u); ok && at.Format(layout) == p.Start.Format(layout) {
			return layout
		}
	}
	return ""
}

func (u unit) after(start time.Time) time.Time {
	switch u {
	case year:
		return start.AddDate(1, 0, 0)
	case month:
		return start.AddDate(0, 1, 0)
	}
	return start.Add([...]time.Duration{day: 24 * time.Hour, hour: time.Hour, minute: time.Minute, second: time.Second}[u])
}

// At gives the period that begins at another time, spelled as this one is.
func (p Period) At(start time.Time) Period {
	var name []string
	for _, t := range p.terms {
		name = append(name, t.column+"="+strings.ReplaceAll(start.Format(t.layout), "/", "%2F"))
	}
	p.Name, p.Labels, p.Start, p.End = strings.Join(name, "/"), "", start, p.unit.after(start)
	return p
}

// Contains reports whether all of another period lies within this one.
func (p Period) Contains(other Period) bool {
	return !other.Start.Before(p.Start) && !other.End.After(p.End)
}
