// Package period reads the span of time that a partition's name stands for.
//
// It goes by the name alone, and knows the spellings that are usual in Hive
// tables: day=2027-01-04, dt=20270104, month=2027-01, ts=2027-01-04 05:00:00,
// year=2027/month=1/day=4, and any of the dates followed by hour= and minute=.
// A name has no time zone, so all times are UTC. Where a name can be read in
// several ways, the columns' names decide (see rank), and ColumnsOf rules out the
// columns whose other values show that they hold no dates.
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
	rank  rank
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
	barred        bool   // its column is known to hold no date
}

// A spelling is one way to write a whole date or time as a value.
type spelling struct {
	layout string
	unit   unit
}

var spellings = []spelling{
	{"2006-01-02", day}, {"20060102", day}, {"2006-1-2", day}, {"2006_01_02", day}, {"2006.01.02", day}, {"2006/01/02", day},
	{"2006-01-02 15:04:05", second}, {"2006-01-02T15:04:05", second}, {"2006-01-02T15:04:05Z07:00", second}, {"2006-01-02 15:04:05Z07", second},
	{"2006-01-02 15:04:05Z07:00", second}, {"2006-01-02T15:04:05Z07", second}, {"2006-01-02 15:04:05Z0700", second}, {"2006-01-02T15:04:05Z0700", second},
	{"2006-01-02 15:04:05 UTC", second},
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
	aboutTime  = regexp.MustCompile(`(?i)year|quarter|month|week|day|date|hour|time|period|batch|run|shift|^(dt|ds|ts|ym|yyyymm)$`)
	fractionOf = regexp.MustCompile(`:\d\d\.(\d+)`)
	word       = regexp.MustCompile(`^\pL`)
	// unescaper undoes Hive's escapes of the characters that a time can have.
	unescaper = strings.NewReplacer("%3A", ":", "%3a", ":", "%2F", "/", "%2f", "/", "%2B", "+", "%2b", "+", "%20", " ")
)

// Parse reads a partition's name. It reports false if the name has no date.
func Parse(partition string) (Period, bool) { return Columns(nil).Parse(partition) }

// Parse reads a partition's name by these columns alone.
func (c Columns) Parse(partition string) (Period, bool) {
	all := readings(c.termsOf(partition))
	if len(all) == 0 {
		return Period{}, false
	}
	p := all[0]
	for _, other := range all[1:] {
		if other.rank > p.rank {
			p = other
		}
	}
	for _, other := range all {
		if other.narrows(p) {
			other.rank = p.rank
			p = other
		}
	}
	terms := p.terms
	p.terms = nil
	var name, labels []string
	for _, t := range terms {
		if t.layout == "" {
			t.layout = p.repeatedBy(t, terms)
		}
		if t.layout != "" {
			p.terms, name = append(p.terms, t), append(name, t.column+"="+t.value)
		} else if word.MatchString(t.value) && !aboutTime.MatchString(t.column) {
			labels = append(labels, t.column+"="+t.value)
		}
	}
	p.Name, p.Labels = strings.Join(name, "/"), strings.Join(labels, "/")
	return p, true
}

func (c Columns) termsOf(partition string) (terms []term) {
	for text := range strings.SplitSeq(partition, "/") {
		column, value, _ := strings.Cut(text, "=")
		terms = append(terms, term{column: column, value: value, barred: c != nil && !c.Has(column)})
	}
	return terms
}

// A rank says how surely a reading is the partition's date. Among equals the first counts.
type rank int

const (
	loneSuffixedYear rank = iota // model_year=2019
	bareNumber                   // store=20100315
	loneYear                     // year=2027
	ofARun                       // run=2027010202
	anyDate                      // shipped=2027-01-04
	byFields                     // year=2027/month=1
	byUsualName                  // day=2027-01-04
)

// RanksWith reports whether the columns' names give no reason to take one of two periods for a partition's date.
func (p Period) RanksWith(other Period) bool { return p.rank == other.rank }

// MayBeAnID reports whether only its digits make the value a date.
func (p Period) MayBeAnID() bool { return p.rank == bareNumber }

var (
	usualName = regexp.MustCompile(`(?i)^(day|date|dt|ds|ts)$`)
	timeOfDay = regexp.MustCompile(`(?i)^(ts|time|timestamp|datetime|hour|hr|minute)$`)
	aboutRun  = regexp.MustCompile(`(?i)batch|run|shift`)
)

// readings lists the ways to read a name: from each whole date, and from each year, with the fields
// that follow. Each has all the terms, of which those that it used have a layout.
func readings(terms []term) (all []Period) {
	for i, t := range terms {
		p, prefix := Period{}, prefixOf(t.column)
		at, s, whole := t.date()
		if !whole {
			var isYear bool
			if at, s.layout, isYear = t.field(year); !isYear {
				continue
			}
		}
		p.Start, p.unit, p.terms = at, s.unit, slices.Clone(terms)
		p.terms[i].layout = s.layout
		// Beside another year, the month goes with the one that is named like it.
		strict := !whole && slices.ContainsFunc(terms, func(other term) bool { _, _, isYear := other.field(year); return isYear && other != t })
		for p.unit < minute && (p.readField(func(column string) bool { return prefixOf(column) == prefix }) || p.readField(func(string) bool { return !strict || p.unit >= day })) {
		}
		p.End, p.rank = p.unit.after(p.Start), rankOf(t, whole, p.unit)
		all = append(all, p)
	}
	return all
}

func prefixOf(column string) string {
	return strings.ToLower(column[:strings.LastIndex(column, "_")+1])
}

func rankOf(first term, whole bool, u unit) rank {
	switch {
	case !whole && u > year:
		return byFields
	case !whole && prefixOf(first.column) == "":
		return loneYear
	case !whole:
		return loneSuffixedYear
	case usualName.MatchString(first.column):
		return byUsualName
	case aboutRun.MatchString(first.column):
		return ofARun
	case strings.Trim(first.value, "0123456789") == "" && !aboutTime.MatchString(first.column):
		return bareNumber
	}
	return anyDate
}

// narrows reports whether a reading says more exactly what another does. A time of day must be
// named as one: the hour of a run or of a departure may fall within the day only by chance.
func (p Period) narrows(other Period) bool {
	return p.unit > other.unit && other.Contains(p) &&
		(other.unit < day || slices.ContainsFunc(p.terms, func(t term) bool {
			_, _, whole := t.date()
			return whole && t.layout != "" && timeOfDay.MatchString(t.column)
		}))
}

// date reads a term whose value is a whole date or time.
func (t term) date() (time.Time, spelling, bool) {
	value := unescaper.Replace(t.value)
	if t.barred || len(value) < len("200601") || value[:4] < "1900" || value[:4] > "2199" { // every spelling begins with the year
		return time.Time{}, spelling{}, false
	}
	for _, s := range spellings {
		if (s.layout == "200601" || s.layout == "2006010215") && !aboutTime.MatchString(t.column) {
			continue
		}
		if at, err := time.Parse(s.layout, value); err == nil {
			if fraction := fractionOf.FindStringSubmatch(value); s.unit == second && fraction != nil { // which any layout reads, and none prints
				s.layout = strings.Replace(s.layout, ":05", ":05."+strings.Repeat("0", len(fraction[1])), 1)
			}
			if !strings.HasSuffix(value, "Z") {
				s.layout = strings.Replace(s.layout, "Z07", "-07", 1)
			}
			return at.UTC(), s, true
		}
	}
	return time.Time{}, spelling{}, false
}

// field reads a term such as month=1 or event_month=01.
func (t term) field(u unit) (at time.Time, layout string, ok bool) {
	column := strings.ToLower(t.column)
	if t.barred || !slices.Contains(fields[u].columns, column[strings.LastIndex(column, "_")+1:]) {
		return at, "", false
	}
	for _, layout := range fields[u].layouts {
		if at, err := time.Parse(layout, t.value); err == nil {
			return at, layout, true
		}
	}
	return at, "", false
}

// readField narrows the period by one unit, if a term in a fit column gives that field.
func (p *Period) readField(fits func(column string) bool) bool {
	for i, t := range p.terms {
		if at, layout, ok := t.field(p.unit + 1); ok && t.layout == "" && fits(t.column) {
			p.Start = p.Start.AddDate(0, int(at.Month())-1, at.Day()-1).Add(time.Duration(at.Hour())*time.Hour + time.Duration(at.Minute())*time.Minute)
			p.terms[i].layout, p.unit = layout, p.unit+1
			return true
		}
	}
	return false
}

// repeatedBy gives the layout of a term that only repeats a part of the time, as
// year=2027 does beside date=2027-01-04. For any other term it gives "".
func (p Period) repeatedBy(t term, terms []term) string {
	if at, s, ok := t.date(); ok && s.unit < p.unit && !p.Start.Before(at) && p.Start.Before(s.unit.after(at)) {
		return s.layout
	}
	for u := year; u <= min(p.unit, minute); u++ {
		given := func(other term) bool { _, _, ok := other.field(u); return ok && other.layout != "" }
		if at, layout, ok := t.field(u); ok && at.Format(layout) == p.Start.Format(layout) && !slices.ContainsFunc(terms, given) {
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
		name = append(name, t.column+"="+strings.ReplaceAll(t.format(start), "/", "%2F"))
	}
	p.Name, p.Labels, p.Start, p.End = strings.Join(name, "/"), "", start, p.unit.after(start)
	return p
}

// format spells another time as the term spells its own.
func (t term) format(at time.Time) string {
	text := at.In(t.zone()).Format(t.layout)
	if t.layout == "15" && len(t.value) == 1 { // no layout gives an hour without its leading zero
		return strings.TrimPrefix(text, "0")
	}
	return text
}

// zone has the offset that a term's value spells, if any.
func (t term) zone() *time.Location {
	if !strings.Contains(t.layout, "-07") {
		return time.UTC
	}
	at, _ := time.Parse(t.layout, unescaper.Replace(t.value)) // it has been read by that layout
	_, offset := at.Zone()
	return time.FixedZone("", offset)
}

// SpellsAlike is Spells for a period whose Start may have been moved since it was read.
func (p Period) SpellsAlike(other Period) bool {
	return slices.EqualFunc(p.terms, other.terms, func(own, t term) bool {
		value := unescaper.Replace(t.value)
		at, err := time.Parse(t.layout, value)
		return err == nil && own.format(at) == value
	})
}

// Spells reports whether At gives another period's name, escapes aside. A filter on text tells month=01 from month=1.
func (p Period) Spells(other Period) bool {
	return unescaper.Replace(p.At(other.Start).Name) == unescaper.Replace(other.Name)
}

// Contains reports whether all of another period lies within this one.
func (p Period) Contains(other Period) bool {
	return !other.Start.Before(p.Start) && !other.End.After(p.End)
}
