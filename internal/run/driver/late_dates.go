package driver

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"braid/internal/base/partition"
	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/decide/await"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/plan"
)

// This file finds the dates that sites have yet to load, and those that have expired.

// lowerBounds says which of a job's filters on a table have a lower bound on the date.
type lowerBounds struct {
	calendar *await.Calendar
	byScan   []bool
	// any also counts the filters that stay above the scans.
	any bool
}

func lowerBoundsOf(calendar *await.Calendar, filters await.Filters) lowerBounds {
	b := lowerBounds{calendar: calendar, any: slices.ContainsFunc(filters.Asked, calendar.HasLowerBound)}
	for _, scan := range filters.Read {
		b.byScan = append(b.byScan, calendar.HasLowerBound(scan))
	}
	return b
}

// askWhichAreNamed finds those of some bygone partitions that a filter with a lower bound passes, wherever in the query it stands.
// Blank says that some filter passes no date at all, so that it may name a time between those that were tried.
func (b lowerBounds) askWhichAreNamed(q *questionnaire, table string, partitions []string, judge func(named []string, blank bool)) {
	if !b.any {
		return
	}
	bygone := slices.Sorted(slices.Values(partitions))
	q.ask(plan.PartitionQuestion{Table: table, Partitions: slices.Concat(bygone, b.calendar.Candidates()), Asked: true}, func(asked plan.PartitionAnswer) {
		blank := slices.ContainsFunc(asked, func(passed []string) bool { return len(passed) == 0 })
		named := passedByAny(slices.DeleteFunc(asked, func(passed []string) bool { return !b.calendar.HasLowerBound(passed) }))
		judge(slices.DeleteFunc(named, func(name string) bool { _, found := slices.BinarySearch(bygone, name); return !found }), blank)
	})
}

// askAboutDates finds the dates that sites owe. That holds under seals too, which alone know nothing of a date that no site has begun.
func (in Inspection) askAboutDates(q *questionnaire, v *MissingInput, outline *tabledb.Outline, bounded *lowerBounds) {
	calendar := in.calendarOf(outline)
	if !calendar.Dated {
		return
	}
	table, sites, dates := outline.Table, calendar.Sites, calendar.Dates
	filters := await.Filters{Until: slices.MaxFunc([]time.Time{in.Now.Add(longestWait), in.Spec.Deadline}, time.Time.Compare)}
	_, seconds := in.localNow().Zone()
	filters.Offset = time.Duration(seconds) * time.Second
	candidates, beyond := calendar.Candidates, calendar.Beyond
	q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: candidates}, func(read plan.PartitionAnswer) { filters.Read = read })
	q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: candidates, Asked: true, Beyond: beyond}, func(asked plan.PartitionAnswer) {
		filters.Asked = asked
		if *bounded = lowerBoundsOf(dates.First, filters); !table.WaitsByPartitions() {
			return
		}
		found := dates.Judge(filters, table.Retention.HasExpired)
		doubtUnsealable(table, dates, &found)
		for site, partitions := range found.Late {
			advice := adviceOn(table, partitions, in.Now)
			if i := slices.IndexFunc(partitions, dates.First.IsStray); i >= 0 {
				advice += fmt.Sprintf("if %s is a mistyped date, run `braid drop --table %s --partition %s`; ", partitions[i], table.Name, shellWords(partitions[i:i+1]))
			}
			if columns := dates.Undeclared(); columns != nil {
				advice = askForDate(table.Name, columns) + "; " + advice
			}
			key := tabledb.Shortfall{Table: table.Name, Site: site}
			v.advice[key], v.retirement[key] = advice, howToRetire(table, sites, site, partitions, in.Now)
		}
		if v.add(table, unloaded, found.Late); len(found.LateLabels) > 0 && sealsDates(table) {
			v.add(table, partly, found.LateLabels)
		}
		if len(table.SealBy) == 0 { // or else the job waits for their seals
			v.add(table, unfinished, found.Open)
			v.noteUnreached(table, found.Unreached, in.Spec.AllowPartial)
		}
		v.explain(table, dates, found)
		v.doubt(table, found.Doubts)
	})
}

// sealsDates reports whether a seal of the table can name a date.
func sealsDates(table tabledb.Table) bool {
	return len(table.SealBy) == 0 || slices.ContainsFunc(table.Begun(), func(seal string) bool { _, dated := period.Parse(seal); return dated })
}

// doubtUnsealable only warns of a date that all sites have passed over, if the table's seals have no date. Nothing could end that wait.
func doubtUnsealable(table tabledb.Table, dates await.Dates, found *await.Judgement) {
	if len(found.Late) == 0 || sealsDates(table) {
		return
	}
	for _, site := range slices.Sorted(maps.Keys(found.Late)) {
		if i := slices.IndexFunc(found.Late[site], dates.First.WasPassedOver); i >= 0 {
			found.Doubts = slices.Compact(append(found.Doubts, "no site has loaded "+found.Late[site][i]))
		}
		if found.Late[site] = slices.DeleteFunc(found.Late[site], dates.First.WasPassedOver); len(found.Late[site]) == 0 {
			delete(found.Late, site)
		}
	}
}

// explain adds to a table's delays what their partitions alone do not tell.
func (v *MissingInput) explain(table tabledb.Table, dates await.Dates, found await.Judgement) {
	for i, d := range v.delays {
		switch {
		case d.table != table.Name:
		case d.lack == partly:
			v.delays[i].label = found.Labels[d.site]
		case d.lack == unloaded:
			v.delays[i].passedOver = !slices.ContainsFunc(d.partitions, func(name string) bool { return !dates.First.WasPassedOver(name) })
		}
	}
}

// sealsFor names the seals that cover some periods. A table that is sealed by declared columns takes no others,
// so an hour may need its day's seal, and a column that a period lacks takes each value that has been begun.
func sealsFor(begun, periods []string) (seals []string) {
	var examples []partition.Partition
	for _, name := range begun {
		examples = append(examples, partition.Guess(name))
	}
	listed := map[string]bool{}
	for _, name := range periods[:min(len(periods), remediedAtOnce)] {
		own := partition.Guess(name)
		for _, like := range examples {
			var terms []string
			for _, term := range like {
				if given, has := own.Term(term.Column); has {
					term = given
				}
				terms = append(terms, term.Spelled)
			}
			if seal := strings.Join(terms, "/"); !listed[seal] {
				seals, listed[seal] = append(seals, seal), true
			}
		}
	}
	return seals
}

// adviceOn gives the remedy for a site's lack where a seal is not the likely one.
func adviceOn(table tabledb.Table, partitions []string, now time.Time) string {
	last, _ := period.Parse(partitions[len(partitions)-1])
	switch source := tabledb.RangedColumn(table.Columns, last.Name); {
	case source != "" && last.End.After(now):
		return fmt.Sprintf("the job's filter may reach %s, which is not over; if that is not meant, add an upper bound such as %s < current_date, "+
			"since braid cannot tell which dates a pattern of %[2]s names; ", last.Name, source)
	case len(partitions) > 1 && last.Start.After(now):
		return fmt.Sprintf("the job's filter reaches %s, which has not begun in UTC, so end the filter sooner if that is not meant; ", last.Name)
	}
	return ""
}

// seemsStopped is how far behind a site must be before a message suggests that it has stopped for good. Some hours are only a late night.
const seemsStopped = 5 * 24 * time.Hour

// howToRetire gives the remedy for a site that may no longer load a table.
func howToRetire(table tabledb.Table, sites []await.Site, site piece.Site, partitions []string, now time.Time) string {
	var others []string
	emptied := false // as after a load into the wrong table
	for _, other := range sites {
		emptied = emptied || other.Name == site && len(other.Empty) > 0 && len(other.Loaded) == 0
		if other.Name != site && !other.Excused {
			others = append(others, string(other.Name))
		}
	}
	first, _ := period.Parse(partitions[0])
	last, _ := period.Parse(partitions[len(partitions)-1])
	if stopped := last.Start.Sub(first.Start) >= seemsStopped && !last.Start.After(now); !stopped && !emptied || len(others) == 0 || len(table.SealBy) > 0 {
		return ""
	}
	slices.Sort(others)
	return fmt.Sprintf("if site %s no longer loads the table, run `braid declare %s --sites %s`; ", site, table.Name, strings.Join(others, ","))
}

// remedyForUnfinished names the ways to close a date that a site delivers piece by piece.
func remedyForUnfinished(d delay) string {
	last, _ := period.Parse(d.partitions[len(d.partitions)-1])
	return fmt.Sprintf("the job starts once site %s has later rows; if it has delivered all of that, run `%s` there; "+
		"for a stream, `braid declare %s --watermark COLUMN --lateness 15m` tells that from the rows' times; ", d.site, throughCommand(d.table, last.End), d.table)
}

func throughCommand(table string, through time.Time) string {
	return fmt.Sprintf("braid load %s --through %s", table, through.UTC().Format("2006-01-02T15:04"))
}

func askForDate(table string, columns []string) string {
	return fmt.Sprintf("table %s has the dates %s, and jobs wait for the values of each until `braid declare %[1]s --date COLUMN` "+
		"names the one that comes with each night's load", table, strings.Join(columns, " and "))
}

// UndeclaredDate is a sentence that asks for a declaration, if the table has several dates and jobs wait by each.
func UndeclaredDate(table tabledb.Table, now time.Time) string {
	if !table.WaitsByPartitions() {
		return ""
	}
	if columns := loadedDates(table, now).Undeclared(); columns != nil {
		return askForDate(table.Name, columns)
	}
	return ""
}

// CheckDate fails if the table has partitions, and its declared date is in none of their dates.
func CheckDate(table tabledb.Table, now time.Time) error {
	if table.Date == "" || len(table.Loads) == 0 || loadedDates(table, now).GoesBy(table.Date) {
		return nil
	}
	example := slices.Max(append(partitionsOf(table.Loads...), ""))
	return fmt.Errorf("table %s has partitions such as %q, in which no column %q holds a date", table.Name, example, table.Date)
}

func loadedDates(table tabledb.Table, now time.Time) await.Dates {
	bySite := map[piece.Site][]string{}
	for _, load := range table.Loads {
		bySite[loadedAt(load)] = append(bySite[loadedAt(load)], partitionsOf(load)...)
	}
	var sites []await.Site
	for _, name := range slices.Sorted(maps.Keys(bySite)) {
		sites = append(sites, await.Site{Name: name, Loaded: bySite[name]})
	}
	dates, _ := await.NewDates(sites, now, table.Date) // without a date it has no readings
	return dates
}

// noteExpired warns a job whose filters do not rule out all that has expired. A scan without a lower bound asks for
// the table as it stands. One with a bound among the expired dates asks for rows that are gone, so the job lacks input.
func (v *MissingInput) noteExpired(q *questionnaire, table tabledb.Table, passed plan.PartitionAnswer, bounded lowerBounds) {
	if len(passedByAny(passed)) == 0 {
		return
	}
	newest := table.Retention.Expired[len(table.Retention.Expired)-1].Partition
	warning := fmt.Sprintf("some rows of table %s up to %s have expired and were not read, though the job's filters do not rule them out", table.Name, newest)
	v.Warnings, v.expired = append(v.Warnings, warning), append(v.expired, warning)
	suspect := false
	for scan, names := range bounded.byScan {
		suspect = suspect || names && len(passed[scan]) > 0
	}
	fail := sync.OnceFunc(func() {
		v.delays = slices.Insert(v.delays, 0, delay{table: table.Name, lack: expired, partitions: []string{newest}})
	})
	// Statistics cannot rule out make_date(year, month, day) = current_date, so it takes the dates themselves to fail a job.
	bounded.askWhichAreNamed(q, table.Name, table.Retention.StillGone(), func(named []string, blank bool) {
		if len(named) > 0 || blank && suspect {
			fail()
		}
	})
	for _, column := range tabledb.ColumnsOfTheDate(table) {
		askWhetherTimesAreNamed(q, table, column, passed, fail)
	}
}

// askWhetherTimesAreNamed calls named if a scan may read expired rows, and has a lower bound on a column of times that lets in an
// expired day. The statistics alone could be those of one row from a wrong clock.
func askWhetherTimesAreNamed(q *questionnaire, table tabledb.Table, column string, mayRead plan.PartitionAnswer, named func()) {
	dayOf := func(at time.Time) string { return column + "_@=" + at.Format(time.DateOnly) }
	var longAgo, gone []string
	// A bound from long before the table began, such as 1970, only keeps out wrong clocks.
	for i := range 366 { // every month, day of the month and day of the week
		longAgo = append(longAgo, dayOf(table.Retention.Gone[0].From.UTC().AddDate(-2, 0, i)))
	}
	for _, name := range table.Retention.StillGone() {
		p, _ := table.Retention.By.Parse(name)
		for at := p.Start; at.Before(p.End); at = at.AddDate(0, 0, 1) {
			gone = append(gone, dayOf(at))
		}
	}
	q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: slices.Concat(longAgo, slices.Compact(gone))}, func(scans plan.PartitionAnswer) {
		for i, passed := range scans { // each in the order of the question
			if len(passed) > 0 && !slices.Contains(longAgo, passed[0]) && len(mayRead[i]) > 0 {
				named()
			}
		}
	})
}

// askAboutReloaded warns a job that may read a date which had expired, and of which only some rows have been loaded again.
func (in Inspection) askAboutReloaded(q *questionnaire, v *MissingInput, outline *tabledb.Outline) {
	table, bySite := outline.Table, outline.PartlyBack
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		// A site that cannot seal could never end the warning.
		if len(bySite[site]) == 0 || in.sites.standing(site) == mesh.Removed || len(table.Sites) > 0 && !slices.Contains(table.Sites, site) {
			continue
		}
		q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: bySite[site]}, func(passed plan.PartitionAnswer) {
			if read := passedByAny(passed); len(read) > 0 {
				v.doubt(table, []string{fmt.Sprintf("not all the expired rows of %s are known to be back, and site %s has not sealed that since", read[0], site)})
			}
		})
	}
}

// noteUnreached only warns a job that may be partial, which would otherwise go without all the rows that those sites have.
func (v *MissingInput) noteUnreached(table tabledb.Table, bySite map[piece.Site][]string, allowPartial bool) {
	if !allowPartial {
		v.add(table, unreached, bySite)
		return
	}
	var doubts []string
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		doubts = append(doubts, fmt.Sprintf("site %s was out of reach, and has not sealed %s", site, bySite[site][0]))
	}
	v.doubt(table, doubts)
}

// calendarOf adds what the mesh knows to the sites' histories.
func (in Inspection) calendarOf(outline *tabledb.Outline) tabledb.Calendar {
	var gone, dark []piece.Site
	for _, site := range outline.Partitions().Sites {
		state := in.sites.state(site.Name)
		// A drain says nothing of the rows that the site has yet to load, and may be undone.
		if state.standing == mesh.Removed {
			gone = append(gone, site.Name)
		}
		if !state.reachable {
			dark = append(dark, site.Name)
		}
	}
	return outline.Calendar(in.Now, gone, dark)
}
