package driver

import (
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
	if d.lack == unfinished && what == "" {
		what = "its files"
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
	// setbacks has, by table, those in such partitions.
	setbacks map[string][]ledger.Setback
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
	case unsealed:
		atSite = fmt.Sprintf("once site %s has loaded all it has, run `braid seal %s %s` there; ", d.site, d.table, shellWords(d.partitions))
	case unfinished:
		atSite = fmt.Sprintf("let their writer finish or, if the files are complete as they are, repeat `braid attach` at %s; ", d.site)
	case abandoned:
		atSite = fmt.Sprintf("at site %s, repeat that `braid load` until it succeeds or, to do without its files, run `braid forgo %s %s`; ", d.site, d.table, shellWords(d.partitions))
	}
	return fmt.Sprintf("%sto go on without it, run `braid retry %s --allow-partial`, or submit with that flag", atSite, id)
}

// shellWords spells the first few partitions for a command line.
func shellWords(partitions []string) string {
	var words []string
	for _, p := range partitions[:min(len(partitions), namedAtMost)] {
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

// gaps has, by site, old dates of a table that lack rows, and that the job's filters on the partition do not name.
type gaps struct{ skipped, failed map[piece.Site][]string }

// judgePartitions finds the partitions that sites have not loaded or sealed.
func (in Inspection) judgePartitions(ctx context.Context, tables []ledger.Table) (v Verdict, err error) {
	var q questionnaire
	old := make([]gaps, len(tables))
	v.setbacks = map[string][]ledger.Setback{}
	for i, table := range tables {
		in.askAbout(&q, &v, table, &old[i])
	}
	if len(q.asked) == 0 {
		return v, nil
	}
	answers, err := plan.Partitions(ctx, in.Pool, Query(in.Spec, tables), q.asked)
	for i, answer := range answers {
		q.judges[i](answer)
	}
	for i, table := range tables {
		if err == nil && len(old[i].skipped)+len(old[i].failed) > 0 {
			err = in.judgeGaps(ctx, &v, tables, table, old[i])
		}
		v.doubt(table, v.describeSetbacks(table))
	}
	return v, err
}

// askAbout adds one table's questions. Their answers go into the verdict, and into old.
func (in Inspection) askAbout(q *questionnaire, v *Verdict, table ledger.Table, old *gaps) {
	bySeals := len(table.SealBy) > 0
	if bySeals {
		q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: table.Begun(), Naming: table.SealBy}, func(passed plan.PartitionAnswer) {
			v.add(table, unsealed, missingSeals(table, passed))
		})
	}
	// This holds under seals too, which alone know nothing of a date that no site has begun.
	var bounded []bool // by scan: its filter has a lower bound on the date
	sites := in.sitesOf(table)
	if calendar, dated := await.NewCalendar(sites, in.Now); dated {
		q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: calendar.Candidates()}, func(passed plan.PartitionAnswer) {
			for _, scan := range passed {
				bounded = append(bounded, calendar.HasLowerBound(scan))
			}
			var failed map[piece.Site][]string
			failed, old.failed = calendar.Failed(passed)
			if v.add(table, abandoned, failed); table.Irregular {
				return
			}
			if v.add(table, unloaded, calendar.Late(passed)); !bySeals {
				v.add(table, partly, calendar.LateLabels(passed))
				v.noteUnreached(table, calendar.Unreached(passed), in.Spec.AllowPartial)
				old.skipped = calendar.Gaps(passed)
				v.doubt(table, calendar.Doubts(passed))
			}
		})
	}
	if calendar, dated := await.NewCalendar(await.BySecondDate(sites), in.Now); dated {
		q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: calendar.Candidates()}, func(passed plan.PartitionAnswer) {
			passed = slices.DeleteFunc(passed, func(scan []string) bool { return !calendar.HasLowerBound(scan) })
			failed, _ := calendar.Failed(passed)
			if v.add(table, abandoned, failed); !table.Irregular {
				v.add(table, unloaded, calendar.Late(passed))
			}
		})
	}
	if setbacks := table.OpenSetbacks(); len(setbacks) > 0 {
		q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: datedAmong(setbacks)}, func(passed plan.PartitionAnswer) { v.noteSetbacks(table, setbacks, passed) })
	}
	if gone := slices.DeleteFunc(slices.Clone(table.Retention.Expired), func(s piece.Split) bool { return s.Rows == 0 }); len(gone) > 0 {
		question := plan.PartitionQuestion{Table: table.Name, StandIns: gone}
		if still, someAreBack := table.Retention.StillGone(); someAreBack {
			question = plan.PartitionQuestion{Table: table.Name, Partitions: still}
		}
		q.ask(question, func(passed plan.PartitionAnswer) { v.noteExpired(table, passed, bounded) })
	}
	v.askAboutColumns(q, table)
	for _, at := range table.Attachments {
		if len(at.Unfinished) > 0 {
			q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: at.Unfinished}, func(passed plan.PartitionAnswer) {
				v.add(table, unfinished, map[piece.Site][]string{at.Site: passedByAny(passed)})
			})
		}
	}
	if bySeals {
		return // a seal comes after its site's loads
	}
	v.doubt(table, undatedLoads(table))
	if partitions := beingLoaded(table); len(partitions) > 0 {
		q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: partitions}, func(passed plan.PartitionAnswer) { v.open = append(v.open, openLoads(table, passed)...) })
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

// judgeGaps deals with old dates that some sites have skipped or failed to load. A filter on a timestamp may name them, though
// no filter on the partition does. That shows in the rows which they have: it passes those of the gap, and rules out the table's oldest.
// The job waits for such a gap, and is warned of any other that it reads.
func (in Inspection) judgeGaps(ctx context.Context, v *Verdict, tables []ledger.Table, table ledger.Table, old gaps) error {
	standIns, oldest := timesOf(table, slices.Concat(slices.AppendSeq(slices.Collect(maps.Values(old.skipped)), maps.Values(old.failed))...))
	answers, err := plan.Partitions(ctx, in.Pool, Query(in.Spec, tables), []plan.PartitionQuestion{{Table: table.Name, StandIns: standIns}})
	if err != nil {
		return err
	}
	read := passedByAny(answers[0])
	named := passedByAny(slices.DeleteFunc(answers[0], func(passed []string) bool { return slices.Contains(passed, oldest) }))
	among := func(dates, some []string) []string {
		return slices.DeleteFunc(slices.Clone(dates), func(name string) bool { return !slices.Contains(some, name) })
	}
	for site, dates := range old.failed {
		old.failed[site] = among(dates, named)
	}
	v.add(table, abandoned, old.failed)
	var doubts []string
	for _, site := range slices.Sorted(maps.Keys(old.skipped)) {
		if late := among(old.skipped[site], named); len(late) > 0 {
			v.add(table, unloaded, map[piece.Site][]string{site: late})
		} else if skipped := among(old.skipped[site], read); len(skipped) > 0 {
			doubts = append(doubts, fmt.Sprintf("site %s has neither loaded nor sealed %s", site, skipped[len(skipped)-1]))
		}
	}
	v.doubt(table, doubts)
	return nil
}

// timesOf has a stand-in for each load of the periods, and of the table's oldest period. It has only the bounds of
// dates and timestamps, since a filter on any other column might rule out the oldest rows by chance.
func timesOf(table ledger.Table, periods []string) (standIns []piece.Split, oldest string) {
	isTime := map[string]bool{}
	for _, c := range table.Columns {
		isTime[c.Name] = c.Type == "DATE" || strings.HasPrefix(c.Type, "TIMESTAMP")
	}
	var first time.Time
	for _, load := range table.Loads {
		for _, p := range load.Partitions {
			if whole, dated := period.Parse(p.Name); dated && p.Rows > 0 {
				if oldest == "" || whole.Start.Before(first) {
					oldest, first = whole.Name, whole.Start
				}
				standIns = append(standIns, piece.Split{Rows: 1, Partition: whole.Name, Stats: load.Stats})
			}
		}
	}
	standIns = slices.DeleteFunc(standIns, func(s piece.Split) bool { return s.Partition != oldest && !slices.Contains(periods, s.Partition) })
	for i, s := range standIns {
		standIns[i].Stats = slices.DeleteFunc(slices.Clone(s.Stats), func(bounds piece.Stats) bool { return !isTime[bounds.Column] })
	}
	return standIns, oldest
}

// noteExpired warns a job whose filters do not rule out all that has expired. A scan without a lower bound asks for
// the table as it stands. One with a bound among the expired dates asks for rows that are gone, so the job lacks input.
func (v *Verdict) noteExpired(table ledger.Table, passed plan.PartitionAnswer, bounded []bool) {
	if len(passedByAny(passed)) == 0 {
		return
	}
	newest := table.Retention.Expired[len(table.Retention.Expired)-1].Partition
	warning := fmt.Sprintf("some rows of table %s up to %s have expired and were not read, though the job's filters do not rule them out", table.Name, newest)
	v.Warnings, v.expired = append(v.Warnings, warning), append(v.expired, warning)
	for scan, names := range bounded {
		if names && len(passed[scan]) > 0 {
			v.delays = slices.Insert(v.delays, 0, delay{table: table.Name, lack: expired, partitions: []string{newest}})
			return
		}
	}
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
// Nobody is late with what has expired.
func (v *Verdict) add(table ledger.Table, lack lack, bySite map[piece.Site][]string) {
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		d := delay{table.Name, site, lack, slices.DeleteFunc(bySite[site], table.Retention.HasExpired)}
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
			mayLoad := slices.Contains(members, name) && in.Mesh.SiteStanding(name) == mesh.Serving && (declared || len(table.Sites) == 0)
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
				site.Loaded = append(site.Loaded, p.Name)
			} else { // an export that fails often leaves an empty file
				site.Empty = append(site.Empty, p.Name)
			}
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
	for _, s := range table.OpenSetbacks() {
		if !s.Dropped {
			site := at(s.Site)
			site.Failed = append(site.Failed, s.Partitions...)
		}
	}
	return sites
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

// beingLoaded lists the dated partitions of a table's open loads.
func beingLoaded(table ledger.Table) (partitions []string) {
	for _, load := range table.Loading {
		for _, p := range load.Partitions {
			if _, dated := period.Parse(p.Name); dated {
				partitions = append(partitions, p.Name)
			}
		}
	}
	return partitions
}

func datedAmong(setbacks []ledger.Setback) (partitions []string) {
	for _, setback := range setbacks {
		for _, name := range setback.Partitions {
			if _, dated := period.Parse(name); dated {
				partitions = append(partitions, name)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(partitions)))
}

// noteSetbacks keeps those that touch a partition which the job may read.
func (v *Verdict) noteSetbacks(table ledger.Table, setbacks []ledger.Setback, passed plan.PartitionAnswer) {
	read := passedByAny(passed)
	for _, s := range setbacks {
		if s.Partitions = slices.DeleteFunc(s.Partitions, func(name string) bool { return !slices.Contains(read, name) }); len(s.Partitions) > 0 {
			v.setbacks[table.Name] = append(v.setbacks[table.Name], s)
		}
	}
}

// describeSetbacks tells of those that the job does not wait for. A warning stays with the job, and would be untrue after the wait.
func (v Verdict) describeSetbacks(table ledger.Table) (doubts []string) {
	for _, s := range v.setbacks[table.Name] {
		awaited := slices.ContainsFunc(v.delays, func(d delay) bool {
			return d.table == table.Name && d.site == s.Site && d.lack == abandoned && slices.ContainsFunc(d.partitions, s.Touches)
		})
		if s.Dropped {
			doubts = append(doubts, fmt.Sprintf("site %s's rows of %s were dropped, and it has loaded none since", s.Site, s.Partitions[0]))
		} else if !awaited {
			doubts = append(doubts, fmt.Sprintf("site %s's load into %s failed, and it has not loaded those files since", s.Site, s.Partitions[0]))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(doubts)))
}

// undatedLoads tells of the open loads that no job waits for, since they have no date.
func undatedLoads(table ledger.Table) (doubts []string) {
	for _, load := range table.Loading {
		if slices.ContainsFunc(load.Partitions, func(p ledger.Partition) bool { _, dated := period.Parse(p.Name); return !dated }) {
			doubts = append(doubts, fmt.Sprintf("site %s was still loading it", load.Site))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(doubts)))
}

func openLoads(table ledger.Table, passed plan.PartitionAnswer) (open []ledger.AwaitedLoad) {
	reached := passedByAny(passed)
	for _, load := range table.Loading {
		awaited := ledger.AwaitedLoad{Table: table.Name, Site: load.Site, ID: load.ID, Files: load.Files}
		for _, p := range load.Partitions {
			if _, found := slices.BinarySearch(reached, p.Name); found {
				whole, _ := period.Parse(p.Name) // so that a thousand depots of one day are one entry in the job's record
				awaited.Partitions = append(awaited.Partitions, whole.Name)
			}
		}
		if awaited.Partitions = slices.Compact(slices.Sorted(slices.Values(awaited.Partitions))); len(awaited.Partitions) > 0 {
			open = append(open, awaited)
		}
	}
	return open
}

// withLoads adds the awaited loads that have not arrived. One has arrived once
// the site has committed the same files, in that load or in another try at it, or
// has sealed its partitions. Other files, however much later, prove nothing.
// One that has ended without arriving left a failure in the same write, and holds the job for as long as that stands.
// The load of a site that has been removed can never arrive, and nobody is left to give it up.
func (v Verdict) withLoads(awaited []ledger.AwaitedLoad, tables []ledger.Table, standing func(piece.Site) mesh.Standing) Verdict {
	v.delays = slices.Clone(v.delays)
	for _, load := range awaited {
		table := tables[slices.IndexFunc(tables, func(t ledger.Table) bool { return strings.EqualFold(t.Name, load.Table) })]
		same := func(l ledger.Load) bool { return l.ID == load.ID || l.Brings(load.Files) && loadedAt(l) == load.Site }
		d := delay{table.Name, load.Site, loading, slices.DeleteFunc(slices.Clone(load.Partitions), table.SealedAt(load.Site))}
		d.partitions = slices.DeleteFunc(d.partitions, table.Retention.HasExpired) // which took the load and the seal with it
		if len(d.partitions) == 0 || slices.ContainsFunc(table.Loads, same) || standing(load.Site) == mesh.Removed {
			continue
		}
		if !slices.ContainsFunc(table.Loading, same) {
			failures := table.Failures(load.Site)
			d.lack, d.partitions = abandoned, slices.DeleteFunc(d.partitions, func(name string) bool {
				return !slices.ContainsFunc(failures, func(s ledger.Setback) bool { return s.Touches(name) })
			})
			if len(d.partitions) == 0 {
				continue
			}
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
