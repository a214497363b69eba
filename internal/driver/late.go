package driver

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/await"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/mesh"
	"braid/internal/period"
	"braid/internal/piece"
	"braid/internal/plan"
)

// This file finds which sites are behind with a job's input. Package await makes
// the decision that needs judgement; the rest is what the ledger says outright.

// A lack is one way for a site to be behind, in the words that tell of it.
type lack string

const (
	unloaded  lack = "has not loaded"
	partly    lack = "has loaded only what the job's filter rules out in"
	unreached lack = "is out of reach, and may have more to load of"
	unsealed  lack = "has not sealed"
	loading   lack = "is still loading"
	// This is said of any load that failed, was refused or was killed.
	abandoned  lack = "gave up a load of"
	unfinished lack = "has lost the _SUCCESS file of"
	vanished   lack = "no longer has the files of"
	thinned    lack = "has lost some of the files of"
	unlisted   lack = "cannot be asked to list its files"
	// Rows that have expired are no site's fault, and will never come.
	expired lack = "have expired"
)

// A delay is what one site lacks of one table.
type delay struct {
	table      string
	site       piece.Site
	lack       lack
	partitions []string
}

// namedAtMost is how many delays, and partitions of each, a message spells out.
const namedAtMost = 5

func (d delay) String() string {
	if d.lack == expired {
		return fmt.Sprintf("the rows of table %s up to %s have expired, and the job's filter names some of their dates", d.table, d.partitions[0])
	}
	what := strings.Join(d.partitions[:min(len(d.partitions), namedAtMost)], ", ")
	if len(d.partitions) > 0 && d.partitions[0] == "" { // which stands for any partition
		return fmt.Sprintf("site %s %s its files of table %s", d.site, d.lack, d.table)
	}
	if more := len(d.partitions) - namedAtMost; more > 0 {
		what += fmt.Sprintf(" and %d more partitions", more)
	}
	return fmt.Sprintf("site %s %s of table %s", d.site, strings.TrimSpace(string(d.lack)+" "+what), d.table)
}

// A Verdict says what a job's input lacks.
type Verdict struct {
	// Warnings tell of missing data that the job does not wait for.
	Warnings []string
	// expired are those of the Warnings that tell of rows which a retention policy has dropped.
	expired []string
	delays  []delay
	// open are the loads under way that add to partitions which the job may read.
	open []ledger.AwaitedLoad
	// advice has a further remedy for some tables and sites that have not loaded.
	advice map[ledger.Shortfall]string
}

// Why says which sites are behind. It is empty if none is.
func (v Verdict) Why() string {
	var sentences []string
	for _, d := range v.delays[:min(len(v.delays), namedAtMost)] {
		sentences = append(sentences, d.String())
	}
	if more := len(v.delays) - namedAtMost; more > 0 {
		sentences = append(sentences, fmt.Sprintf("and %d more are behind", more))
	}
	return strings.Join(sentences, "; ")
}

// Remedy says what would let the job go on. Some site must be behind.
func (v Verdict) Remedy(id ledger.JobID) string {
	d := v.delays[0]
	atSite := ""
	switch d.lack {
	case expired:
		atSite = "raise the filter's lower bound; "
	case unloaded, partly:
		atSite = fmt.Sprintf("if site %s has nothing to load, run `braid seal %s %s` there; ", d.site, d.table, shellWords(d.partitions))
		atSite = v.advice[ledger.Shortfall{Table: d.table, Site: d.site}] + atSite
	case unsealed:
		atSite = fmt.Sprintf("once site %s has loaded all it has, run `braid seal %s %s` there; ", d.site, d.table, shellWords(d.partitions))
	case unfinished:
		atSite = fmt.Sprintf("let their writer finish or, if the files are complete as they are, repeat `braid attach` at %s; ", d.site)
	case vanished, thinned:
		atSite = fmt.Sprintf("bring those files back or, if they are meant to be gone, repeat `braid attach` at %s; ", d.site)
	case abandoned:
		atSite = fmt.Sprintf("at site %s, repeat that `braid load` until it succeeds or, to do without its files, run `braid forgo %s`; ", d.site, strings.TrimSpace(d.table+" "+shellWords(d.partitions)))
	}
	return fmt.Sprintf("%sto go on without it, run `braid retry %s --allow-partial`, or submit with that flag", atSite, id)
}

// remediedAtOnce is how many partitions a remedy names: a quarter's days.
const remediedAtOnce = 92

// shellWords spells partitions for a command line. It names none if one of them stands for all.
func shellWords(partitions []string) string {
	if slices.Contains(partitions, "") {
		return ""
	}
	var words []string
	for _, p := range partitions[:min(len(partitions), remediedAtOnce)] {
		if strings.Contains(p, " ") {
			p = "'" + p + "'"
		}
		words = append(words, p)
	}
	return strings.Join(words, " ")
}

// An Inspection judges a job's input.
type Inspection struct {
	Pool *kernel.Pool
	Mesh *mesh.Mesh
	Spec ledger.Spec
	// Now tells which partitions are in the future.
	Now time.Time
}

// Judge finds the sites that are behind, and counts every open load as one to
// wait for. All the tables must have columns.
func (in Inspection) Judge(ctx context.Context, tables []ledger.Table) (Verdict, error) {
	v, err := in.judgePartitions(ctx, tables)
	return v.withLoads(v.open, tables, in.Mesh.SiteStanding), err
}

// A questionnaire gathers what the planner is asked about a job's filters, so that the job is planned once for all of it.
type questionnaire struct {
	asked  []plan.PartitionQuestion
	judges []func(plan.PartitionAnswer)
}

func (q *questionnaire) ask(question plan.PartitionQuestion, judge func(plan.PartitionAnswer)) {
	q.asked, q.judges = append(q.asked, question), append(q.judges, judge)
}

// judgePartitions finds the partitions that sites have not loaded or sealed.
func (in Inspection) judgePartitions(ctx context.Context, tables []ledger.Table) (v Verdict, err error) {
	var q questionnaire
	v.advice = map[ledger.Shortfall]string{}
	for _, table := range tables {
		in.askAbout(&q, &v, table)
	}
	for len(q.asked) > 0 && err == nil { // an answer may raise a further question
		round := q
		q = questionnaire{}
		var answers []plan.PartitionAnswer
		answers, err = plan.Partitions(ctx, in.Pool, Query(in.Spec, tables), round.asked)
		for i, answer := range answers {
			round.judges[i](answer)
		}
	}
	return v, err
}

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
	q.ask(plan.PartitionQuestion{Table: table, Partitions: slices.Concat(bygone, b.calendar.Candidates()), Asked: true, Due: bygone}, func(asked plan.PartitionAnswer) {
		blank := slices.ContainsFunc(asked, func(passed []string) bool { return len(passed) == 0 })
		named := passedByAny(slices.DeleteFunc(asked, func(passed []string) bool { return !b.calendar.HasLowerBound(passed) }))
		judge(slices.DeleteFunc(named, func(name string) bool { _, found := slices.BinarySearch(bygone, name); return !found }), blank)
	})
}

// askAbout adds one table's questions. Their answers go into the verdict.
func (in Inspection) askAbout(q *questionnaire, v *Verdict, table ledger.Table) {
	if len(table.SealBy) > 0 {
		q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: table.Begun(), Naming: table.SealBy}, func(passed plan.PartitionAnswer) {
			v.add(table, unsealed, missingSeals(table, passed))
		})
	}
	if setbacks := table.OpenSetbacks(); len(setbacks) > 0 {
		var partitions []string
		for _, s := range setbacks {
			partitions = append(partitions, s.Partitions...)
		}
		q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: partitions}, func(passed plan.PartitionAnswer) {
			v.noteSetbacks(table, setbacks, passedByAny(passed), in.Mesh.SiteStanding)
		})
	}
	var bounded lowerBounds
	gone := slices.DeleteFunc(slices.Clone(table.Retention.Expired), func(s piece.Split) bool { return s.Rows == 0 })
	passedOver := table.Retention.NeverLoaded()
	if !table.Irregular || len(gone)+len(passedOver) > 0 {
		in.askAboutDates(q, v, table, &bounded)
	}
	if len(gone)+len(passedOver) > 0 {
		question := plan.PartitionQuestion{Table: table.Name, StandIns: gone, Partitions: passedOver}
		if table.Retention.SomeAreBack() {
			question = plan.PartitionQuestion{Table: table.Name, Partitions: table.Retention.StillGone()}
		}
		q.ask(question, func(passed plan.PartitionAnswer) { v.noteExpired(q, table, passed, bounded) })
	}
	v.askAboutColumns(q, table)
	for _, at := range table.Attachments {
		if len(at.Unfinished) > 0 {
			q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: at.Unfinished}, func(passed plan.PartitionAnswer) {
				v.add(table, unfinished, map[piece.Site][]string{at.Site: passedByAny(passed)})
			})
		}
		if len(at.Vanished) > 0 {
			q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: at.Vanished}, func(passed plan.PartitionAnswer) { v.noteVanished(table, at, passedByAny(passed)) })
		}
		if short := slices.AppendSeq(table.PartlyBack(at), maps.Keys(at.Thinned)); len(short) > 0 {
			q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: short}, func(passed plan.PartitionAnswer) {
				v.add(table, thinned, map[piece.Site][]string{at.Site: passedByAny(passed)})
			})
		}
	}
	if partitions := partitionsOf(table.Loading...); len(partitions) > 0 {
		q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: partitions}, func(passed plan.PartitionAnswer) { v.open = append(v.open, openLoads(table, passed)...) })
	}
}

// askAboutDates finds the dates that sites owe. That holds under seals too, which alone know nothing of a date that no site has begun.
func (in Inspection) askAboutDates(q *questionnaire, v *Verdict, table ledger.Table, bounded *lowerBounds) {
	sites := in.sitesOf(table)
	calendar, dated := await.NewCalendar(sites, in.Now)
	if !dated {
		return
	}
	until := slices.MaxFunc([]time.Time{in.Now.Add(longestWait), in.Spec.Deadline}, time.Time.Compare)
	askOf := func(calendar *await.Calendar, judge func(await.Filters)) {
		var read plan.PartitionAnswer
		candidates := calendar.Candidates()
		q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: candidates}, func(passed plan.PartitionAnswer) { read = passed })
		ranked, due := calendar.Ranked()
		q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: candidates, Asked: true, Ranked: ranked, Due: due}, func(asked plan.PartitionAnswer) { judge(await.Filters{Read: read, Asked: asked, Until: until}) })
	}
	// Rows expire by the first of two dates, whichever of them comes with the nights.
	first, calendar := calendar, calendar.Nightly()
	if first != calendar {
		askOf(first, func(filters await.Filters) { *bounded = lowerBoundsOf(first, filters) })
	}
	askOf(calendar, func(filters await.Filters) {
		if first == calendar {
			*bounded = lowerBoundsOf(first, filters)
		}
		if table.Irregular {
			return
		}
		late := calendar.Late(filters)
		v.advise(table, sites, late, in.Now)
		if v.add(table, unloaded, late); len(table.SealBy) == 0 {
			v.add(table, partly, calendar.LateLabels(filters))
			v.noteUnreached(table, calendar.Unreached(filters), in.Spec.AllowPartial)
			v.doubt(table, calendar.Doubts(filters))
		}
	})
	if second, dated := calendar.BySecondDate(); dated && !table.Irregular {
		askOf(second, func(filters await.Filters) { v.add(table, unloaded, second.LateBeside(calendar, filters)) })
	}
}

// advise notes the remedy for a site's lack where a seal is not the likely one.
func (v *Verdict) advise(table ledger.Table, sites []await.Site, late map[piece.Site][]string, now time.Time) {
	for site, partitions := range late {
		var others []string
		for _, other := range sites {
			if other.Name != site && !other.Excused {
				others = append(others, string(other.Name))
			}
		}
		last, _ := period.Parse(partitions[len(partitions)-1])
		switch key := (ledger.Shortfall{Table: table.Name, Site: site}); {
		case len(partitions) > 1 && last.Start.After(now):
			v.advice[key] = fmt.Sprintf("the job's filter reaches %s, which has not begun in UTC, so end the filter sooner if that is not meant; ", last.Name)
		case len(partitions) > namedAtMost && len(others) > 0 && len(table.SealBy) == 0:
			v.advice[key] = fmt.Sprintf("if site %s no longer loads the table, run `braid declare %s --sites %s`; ", site, table.Name, strings.Join(slices.Sorted(slices.Values(others)), ","))
		}
	}
}

// askAboutColumns warns a job that reads a column in rows which have lost their values of it, or never had any.
func (v *Verdict) askAboutColumns(q *questionnaire, table ledger.Table) {
	for _, gap := range table.ColumnGaps() {
		v.Warnings = append(v.Warnings, fmt.Sprintf("table %s: %s", table.Name, gap))
	}
	emptied := table.EmptiedIn()
	for _, column := range slices.Sorted(maps.Keys(emptied)) {
		q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: emptied[column], Column: column}, func(passed plan.PartitionAnswer) {
			if len(passedByAny(passed)) > 0 {
				v.Warnings = append(v.Warnings, fmt.Sprintf("column %s of table %s is NULL in rows that were loaded before it was dropped; "+
					"`braid tables %[2]s` counts them, and `braid load --replace` reads their files again", column, table.Name))
			}
		})
	}
}

// noteExpired warns a job whose filters do not rule out all that has expired. A scan without a lower bound asks for
// the table as it stands. One with a bound among the expired dates asks for rows that are gone, so the job lacks input.
func (v *Verdict) noteExpired(q *questionnaire, table ledger.Table, passed plan.PartitionAnswer, bounded lowerBounds) {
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
	// Statistics cannot rule out make_date(year, month, day) = current_date, so it takes the dates themselves to fail a job.
	bounded.askWhichAreNamed(q, table.Name, table.Retention.StillGone(), func(named []string, blank bool) {
		if len(named) > 0 || blank && suspect {
			v.delays = slices.Insert(v.delays, 0, delay{table: table.Name, lack: expired, partitions: []string{newest}})
		}
	})
}

// noteVanished holds the job for attached rows that have gone, unless their site has sealed the partition since.
func (v *Verdict) noteVanished(table ledger.Table, at ledger.Attachment, read []string) {
	resealed := func(name string) bool {
		return slices.Contains(table.Seals, ledger.Seal{Site: at.Site, Partition: name})
	}
	v.add(table, vanished, map[piece.Site][]string{at.Site: slices.DeleteFunc(read, resealed)})
}

// noteUnreached only warns a job that may be partial, which would otherwise go without all the rows that those sites have.
func (v *Verdict) noteUnreached(table ledger.Table, bySite map[piece.Site][]string, allowPartial bool) {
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

// isHopeless reports whether the job lacks rows that no wait would bring.
func (v Verdict) isHopeless() bool {
	return slices.ContainsFunc(v.delays, func(d delay) bool { return d.lack == expired })
}

// add keeps one reason for each site and table: one that no seal would get past, or else the first.
// Nobody is late with what has expired, unless a load of it has failed since.
func (v *Verdict) add(table ledger.Table, lack lack, bySite map[piece.Site][]string) {
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		d := delay{table.Name, site, lack, bySite[site]}
		if lack != abandoned {
			d.partitions = slices.DeleteFunc(d.partitions, table.Retention.HasExpired)
		}
		switch i := slices.IndexFunc(v.delays, func(known delay) bool { return known.table == table.Name && known.site == site }); {
		case len(d.partitions) == 0:
		case i < 0:
			v.delays = append(v.delays, d)
		case (lack == abandoned || lack == unfinished) && v.delays[i].lack != abandoned:
			v.delays[i] = d
		}
	}
}

func (v *Verdict) doubt(table ledger.Table, doubts []string) {
	if len(doubts) > 0 {
		v.Warnings = append(v.Warnings, fmt.Sprintf("table %s may lack rows that the job should have read: %s", table.Name, strings.Join(doubts[:min(len(doubts), namedAtMost)], "; ")))
	}
}

// sitesOf tells package await what each site has done with a table.
func (in Inspection) sitesOf(table ledger.Table) []await.Site {
	members := in.Mesh.Sites()
	var sites []await.Site
	at := func(name piece.Site) *await.Site {
		i := slices.IndexFunc(sites, func(s await.Site) bool { return s.Name == name })
		if i < 0 {
			declared := slices.Contains(table.Sites, name)
			// A drain says nothing of the rows that the site has yet to load, and may be undone.
			mayLoad := slices.Contains(members, name) && in.Mesh.SiteStanding(name) != mesh.Removed && (declared || len(table.Sites) == 0)
			i, sites = len(sites), append(sites, await.Site{Name: name, Declared: declared, Excused: !mayLoad, Dark: !in.Mesh.Reachable(name)})
		}
		return &sites[i]
	}
	for _, name := range table.Sites {
		at(name)
	}
	for _, load := range table.Loads {
		site := at(loadedAt(load))
		for _, p := range load.Partitions {
			if p.Rows > 0 {
				site.Loaded, site.Arrived = append(site.Loaded, p.Name), append(site.Arrived, arrivalOf(load))
			} else { // an export that fails often leaves an empty file
				site.Empty = append(site.Empty, p.Name)
			}
		}
	}
	for i, site := range sites {
		for _, partition := range table.BetweenCorrections(site.Name) {
			sites[i].Loaded, sites[i].Arrived = append(sites[i].Loaded, partition), append(sites[i].Arrived, time.Time{})
		}
	}
	for name, partition := range table.LastDropped {
		site := at(name)
		site.Empty = append(site.Empty, partition)
	}
	for _, seal := range table.Seals {
		site := at(seal.Site)
		site.Sealed = append(site.Sealed, seal.Partition)
	}
	for name, partition := range table.Retention.Began {
		if site := at(name); len(site.Loaded)+len(site.Empty) > 0 {
			site.Empty = append(site.Empty, partition)
		}
	}
	return sites
}

// arrivalOf is when a load's partitions first had its rows, or zero if they may have had rows sooner.
func arrivalOf(load ledger.Load) time.Time {
	if load.Replacing || load.Healed || load.First != 0 || load.Attached != 0 {
		return time.Time{}
	}
	return load.Committed
}

// loadedAt is the site where a load was made. The heir of a retired site holds its
// rows, but has not taken on its habit of loading.
func loadedAt(load ledger.Load) piece.Site {
	if load.Loader == "" {
		return load.Site
	}
	return load.Loader.Site()
}

func passedByAny(passed plan.PartitionAnswer) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(passed...))))
}

func missingSeals(table ledger.Table, passed plan.PartitionAnswer) map[piece.Site][]string {
	missing := map[piece.Site][]string{}
	for _, seal := range table.Unsealed(passedByAny(passed)) {
		missing[seal.Site] = append(missing[seal.Site], seal.Partition)
	}
	return missing
}

func partitionsOf(loads ...ledger.Load) (partitions []string) {
	for _, load := range loads {
		for _, p := range load.Partitions {
			partitions = append(partitions, p.Name)
		}
	}
	return partitions
}

// mostAwaited bounds the partitions of one load in a job's record. With more, the job waits for all of that load.
const mostAwaited = 100

// datesAmong keeps the partitions that are in a sorted list, and reduces each to its date if it has
// one, so that a thousand depots of one day are one entry.
func datesAmong(partitions, sorted []string) (dates []string) {
	for _, name := range partitions {
		if _, found := slices.BinarySearch(sorted, name); found {
			whole, _ := period.Parse(name)
			dates = append(dates, cmp.Or(whole.Name, name))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(dates)))
}

// noteSetbacks holds the job for each failed load into a partition that it may read. That is a fact and no habit, so
// only the site's removal excuses it. A drop may be meant, and only warns, for as long as there is a site that could end the warning.
func (v *Verdict) noteSetbacks(table ledger.Table, setbacks []ledger.Setback, read []string, standing func(piece.Site) mesh.Standing) {
	var doubts []string
	failed := map[piece.Site][]string{}
	for _, s := range setbacks {
		dates := datesAmong(s.Partitions, read)
		i := slices.IndexFunc(dates, func(name string) bool { _, dated := period.Parse(name); return dated })
		switch stays := standing(s.Site) != mesh.Removed; {
		case !s.Dropped && stays:
			failed[s.Site] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(failed[s.Site], dates))))
		case i >= 0 && s.Heir != "" && standing(s.Heir) != mesh.Removed:
			doubts = append(doubts, fmt.Sprintf("site %s's rows of %s were dropped, and its heir %s has neither loaded nor sealed that since", s.Site, dates[i], s.Heir))
		case i >= 0 && stays:
			doubts = append(doubts, fmt.Sprintf("site %s's rows of %s were dropped, and it has neither loaded nor sealed that since", s.Site, dates[i]))
		}
	}
	v.add(table, abandoned, failed)
	v.doubt(table, slices.Compact(slices.Sorted(slices.Values(doubts))))
}

func openLoads(table ledger.Table, passed plan.PartitionAnswer) (open []ledger.AwaitedLoad) {
	reached := passedByAny(passed)
	for _, load := range table.Loading {
		awaited := ledger.AwaitedLoad{Table: table.Name, Site: load.Site, ID: load.ID, Files: load.Files}
		if awaited.Partitions = datesAmong(partitionsOf(load), reached); len(awaited.Partitions) > mostAwaited {
			awaited.Partitions = []string{""}
		}
		if len(awaited.Partitions) > 0 {
			open = append(open, awaited)
		}
	}
	return open
}

// withLoads adds the awaited loads that have not arrived. One has arrived once
// the site has committed the same files, in that load or in another try at it, or
// has sealed its partitions. Other files, however much later, prove nothing.
// One that has ended without arriving left a failure in the same write, which the verdict has already.
// The load of a site that has been removed can never arrive, and nobody is left to give it up.
func (v Verdict) withLoads(awaited []ledger.AwaitedLoad, tables []ledger.Table, standing func(piece.Site) mesh.Standing) Verdict {
	v.delays = slices.Clone(v.delays)
	for _, load := range awaited {
		table := tables[slices.IndexFunc(tables, func(t ledger.Table) bool { return strings.EqualFold(t.Name, load.Table) })]
		same := func(l ledger.Load) bool { return l.ID == load.ID || l.Brings(load.Files) && loadedAt(l) == load.Site }
		// A job that first looked during the search knows only the announcement, which leaves no failure once its real load has begun.
		began := func(l ledger.Load) bool {
			return l.Announcement == load.ID && !slices.ContainsFunc(table.Loads, func(rerun ledger.Load) bool { return rerun.Brings(l.Files) && loadedAt(rerun) == load.Site })
		}
		var owed []string // a search may since have shown that it has nothing which the job reads, or it may have been forgone
		for _, now := range v.open {
			if slices.ContainsFunc(table.Loading, func(l ledger.Load) bool { return l.ID == now.ID && (same(l) || began(l)) }) {
				owed = append(owed, now.Partitions...)
			}
		}
		d := delay{table.Name, load.Site, loading, slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(owed))), table.SealedAt(load.Site))}
		if !table.Retention.Reopened { // or else the load brings them back
			d.partitions = slices.DeleteFunc(d.partitions, table.OwedInVain())
		}
		if len(d.partitions) == 0 || slices.ContainsFunc(table.Loads, same) || standing(load.Site) == mesh.Removed {
			continue
		}
		// What the load brings need not be told twice.
		v.delays = slices.DeleteFunc(v.delays, func(known delay) bool {
			return known.table == d.table && known.site == d.site && (known.lack == unloaded || known.lack == d.lack) && slices.Equal(known.partitions, d.partitions)
		})
		v.delays = append(v.delays, d)
	}
	return v
}

// shortfalls gives what a job goes without if it runs now. A site that is behind
// and dark is left out altogether, or the job would wait for its older rows.
func (v Verdict) shortfalls(reachable func(piece.Site) bool) (all []ledger.Shortfall) {
	for _, d := range v.delays {
		if slices.ContainsFunc(all, func(s ledger.Shortfall) bool { return s.Table == d.table && s.Site == d.site }) {
			continue
		}
		s := ledger.Shortfall{Table: d.table, Site: d.site, Why: d.String(), LeftOut: d.lack != expired && !reachable(d.site)}
		if s.LeftOut {
			s.Why += ", and was out of reach, so none of its rows were read"
		}
		all = append(all, s)
	}
	return all
}
